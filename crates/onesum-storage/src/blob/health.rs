//! The checks that decide whether a store is usable.
//!
//! Invariant: no two processes write the same key. Some object stores take one write per second and
//! key, so a shared key would make readiness depend on the number of aggregators.
//!
//! A process rewrites a key for at most [`KEY_LIFETIME`], and then lists the directory. A key that was
//! already in its previous listing is older than that, so it is unused and the process deletes it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::Instant;

use super::name::{HEALTH_DIRECTORY, MAP_DIRECTORY};
use super::store_client::StoreClient;
use super::{BackendError, BackendFailure, BlobName, StoreSet};
use crate::StoreId;

const KEY_LIFETIME: Duration = Duration::from_secs(600);

/// The result of a test write to one store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackendHealth {
    /// The store's id.
    pub id: StoreId,
    /// The store's address.
    pub name: String,
    /// The cause of the failure, or `None` if the write succeeded. For a wrong label it is the whole
    /// text of the [`BackendFailure`], with the remedy.
    pub error: Option<String>,
    /// Whether that cause is a volume without this store's label.
    pub has_wrong_label: bool,
    /// The cause of the latest other write that has failed since the previous check. A full disk can
    /// still take the test write.
    pub write_error: Option<String>,
    /// The duration of the test write.
    pub latency: std::time::Duration,
}

/// The state of one process's health key on one store.
#[derive(Default)]
pub(super) struct HealthKey {
    generation: u64,
    /// When this generation was first written.
    start_time: Option<Instant>,
    /// When the latest listing of the health keys ended, and its names.
    listing: Option<(Instant, Vec<BlobName>)>,
}

impl StoreSet {
    /// Makes a small durable write to each store that `is_selected`, in the order of their ids.
    pub async fn check_backends(
        &self,
        is_selected: impl Fn(StoreId) -> bool,
    ) -> Vec<BackendHealth> {
        let stores = self.get_list();
        let clients = stores.iter().flat_map(|stores| &stores.clients);
        let selected = clients.filter(|client| is_selected(client.id));
        join_all(selected.map(|client| async {
            let describe_error = |error| match error {
                BackendError::WrongLabel(_) => client.describe_failure(error).to_string(),
                _ => error.to_string(),
            };
            let write_error = client.take_write_error().map(describe_error);
            let start_time = tokio::time::Instant::now();
            let result = write_health_blob(client, self.probe_id()).await;
            BackendHealth {
                id: client.id,
                name: client.name.clone(),
                has_wrong_label: matches!(result, Err(BackendError::WrongLabel(_))),
                error: result.err().map(describe_error),
                write_error,
                latency: start_time.elapsed(),
            }
        }))
        .await
    }

    /// Returns whether the stores that are `is_working` suffice for a result, in number and in zones.
    pub fn can_store_results(&self, is_working: impl Fn(StoreId) -> bool) -> bool {
        self.get_list().is_ok_and(|stores| {
            let working = stores.archive.iter().filter(|client| is_working(client.id));
            (stores.archive_requirement).is_met(&Vec::from_iter(working.map(|client| &client.zone)))
        })
    }

    /// Like [`Self::can_store_results`], for the two copies of a checkpoint. A draining store takes none.
    pub fn can_replicate_checkpoints(&self, is_working: impl Fn(StoreId) -> bool) -> bool {
        self.get_list().is_ok_and(|stores| {
            let working = (stores.clients.iter())
                .filter(|client| is_working(client.id) && !stores.is_draining(client));
            (stores.checkpoint_requirement)
                .is_met(&Vec::from_iter(working.map(|client| &client.zone)))
        })
    }

    /// Returns the failure of each store that does not answer or has a wrong label. It writes nothing.
    pub async fn check_labels(&self) -> Vec<BackendFailure> {
        let stores = self.get_list();
        let clients = stores.iter().flat_map(|stores| &stores.clients);
        let checks = clients.map(|client| async {
            let error = client.list_small_directory(MAP_DIRECTORY).await.err()?;
            Some(client.describe_failure(error))
        });
        join_all(checks).await.into_iter().flatten().collect()
    }
}

async fn write_health_blob(client: &Arc<StoreClient>, probe_id: u64) -> Result<(), BackendError> {
    let content = {
        let mut key = client.health_key.lock();
        if key.start_time.get_or_insert_with(Instant::now).elapsed() >= KEY_LIFETIME {
            key.generation += 1;
            key.start_time = Some(Instant::now());
            // The client logs a failure, and the next generation tries again.
            tokio::spawn(delete_unused_keys(client.clone()));
        }
        format!("onesum health check {probe_id:016x} {}\n", key.generation)
    };
    let name = BlobName {
        directory: HEALTH_DIRECTORY.to_owned(),
        digest: blake3::hash(content.as_bytes()).into(),
    };
    client.clone().put(name, Bytes::from(content)).await
}

async fn delete_unused_keys(client: Arc<StoreClient>) -> Result<(), BackendError> {
    let previous = client.health_key.lock().listing.take();
    let names = client.clone().list(HEALTH_DIRECTORY.to_owned()).await?;
    client.health_key.lock().listing = Some((Instant::now(), names.clone()));
    if let Some((listing_time, previous_names)) = previous {
        tokio::time::sleep_until(listing_time + KEY_LIFETIME).await;
        for name in names.into_iter().filter(|one| previous_names.contains(one)) {
            client.clone().delete(name).await?;
        }
    }
    Ok(())
}
