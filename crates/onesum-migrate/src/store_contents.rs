//! What the volume of an earlier release's store shows about its owner.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{Certificate, Document, Outcome, RoundNumber, Task};
use onesum_state::blobs::build_outcome_directory;
use onesum_storage::{Backend, BackendError, StoreId, Volume, VolumeLabel};

use crate::binding::StoreBinding;
use crate::error::Result;

/// Bounds one small read or listing.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct StoreContents {
    pub label: Option<VolumeLabel>,
    /// Whether an aggregator has used the volume. An empty one may be a missing mount.
    pub is_used: bool,
    /// Only release 0.4 wrote them. There are several only while one replaces another.
    pub bindings: Vec<StoreBinding>,
    pub token_digests: BTreeSet<[u8; 32]>,
    /// Whether a binding, or else the first certificate, is of another task.
    pub has_other_task: bool,
}

impl StoreContents {
    pub async fn read(volume: &dyn Volume, task: &Task) -> Result<Self> {
        let (label, blobs) = open_blobs(volume).await?;
        let bindings: Vec<StoreBinding> = read_documents(&*blobs, "binding").await?;
        let certificates: Vec<Certificate<Outcome>> =
            read_documents(&*blobs, &build_outcome_directory(RoundNumber::FIRST)).await?;
        let has_other_task = match bindings.is_empty() {
            true => {
                !certificates.is_empty() && !certificates.iter().any(|one| one.has_votes_of(task))
            }
            false => (bindings.iter()).any(|one| one.task_digest != task.root().digest()),
        };
        // Every release has written a health check to each store that it reached.
        let health_checks = apply_timeout(blobs.list("health-check")).await?;
        let tokens = apply_timeout(blobs.list("tokens")).await?;
        Ok(Self {
            label,
            is_used: !(health_checks.is_empty() && bindings.is_empty() && certificates.is_empty()),
            bindings,
            token_digests: tokens.into_iter().map(|name| name.digest).collect(),
            has_other_task,
        })
    }

    pub fn list_bound_ids(&self) -> BTreeSet<StoreId> {
        self.bindings.iter().map(|one| one.store_id).collect()
    }

    /// Says why the volume cannot be store `id`, whatever an operator declares.
    pub fn find_mismatch(&self, id: StoreId) -> Option<String> {
        if self.has_other_task {
            return Some("it holds the data of another task".to_owned());
        }
        let bound_ids = self.list_bound_ids();
        let other_id = bound_ids.first().filter(|_| !bound_ids.contains(&id))?;
        Some(format!("it is bound as {other_id}"))
    }
}

/// Returns the label of `volume`, which it has only after an interrupted migration, and its blobs.
pub(crate) async fn open_blobs(
    volume: &dyn Volume,
) -> Result<(Option<VolumeLabel>, Arc<dyn Backend>)> {
    let label = volume.read_label().await?;
    Ok((label, volume.open_backend(label)))
}

pub(crate) async fn apply_timeout<T>(
    call: impl Future<Output = Result<T, BackendError>>,
) -> Result<T> {
    let result = tokio::time::timeout(CALL_TIMEOUT, call).await;
    Ok(result.map_err(|_| BackendError::Timeout(CALL_TIMEOUT))??)
}

/// Returns the intact documents in `directory`.
async fn read_documents<T: Document>(blobs: &dyn Backend, directory: &str) -> Result<Vec<T>> {
    let mut documents = Vec::new();
    for name in apply_timeout(blobs.list(directory)).await? {
        let content = apply_timeout(blobs.get(&name)).await?;
        if onesum_protocol::Digest::hash_bytes(&content).0 == name.digest {
            documents.extend(T::from_bytes(&content).ok());
        }
    }
    Ok(documents)
}
