//! Reads the evidence of receipts that release 0.1.0 kept in the stores.

use std::path::Path;
use std::time::{Duration, Instant};

use onesum_aggregator::AggregatorConfig;
use onesum_migrate::{LedgerSnapshot, StoredProgress};
use onesum_protocol::RoundNumber;
use onesum_storage::{BackendConfig, BlobStore};
use onesum_transport::ClientTls;
use tokio::time::sleep;

use super::MigrationError;
use crate::{ClusterError, Deployment, Role, files, layout};

/// How long a majority of the stores may take to start.
const STORE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Deployment {
    /// On one host, `program` runs the stopped stores during the call.
    pub(super) async fn read_stored_progress(
        &self,
        program: &Path,
        tls: &ClientTls,
    ) -> Result<StoredProgress, ClusterError> {
        let _stores = match self.spec.topology.has_separate_hosts() {
            true => Vec::new(),
            false => self.start_stopped_nodes(program, Role::Store)?,
        };
        let blobs = BlobStore::open(&self.configure_stores()?, Some(tls))
            .map_err(|error| MigrationError::StoresUnavailable(error.to_string()))?;
        let deadline = Instant::now() + STORE_TIMEOUT;
        loop {
            match StoredProgress::read_from_stores(&blobs).await {
                Ok(progress) => return Ok(progress),
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                Err(error) => {
                    return Err(MigrationError::StoresUnavailable(error.to_string()).into());
                }
            }
        }
    }

    /// Returns the `stores` of an aggregator whose config is in the deployment's directory, or else
    /// those from `init`.
    fn configure_stores(&self) -> Result<Vec<BackendConfig>, ClusterError> {
        let Some(directory) = self.find_aggregator_directory()? else {
            let stores = self.spec.topology.select_nodes(Role::Store);
            return stores
                .map(|store| {
                    Ok(BackendConfig::Store {
                        url: self.spec.describe_node(store)?.url,
                    })
                })
                .collect();
        };
        let mut config: AggregatorConfig = files::read_toml(&directory.join(layout::CONFIG_FILE))?;
        for store in &mut config.stores {
            let paths = match store {
                BackendConfig::Directory { path } => [Some(path), None],
                BackendConfig::S3(s3) => {
                    [Some(&mut s3.secret_access_key_file), s3.authority.as_mut()]
                }
                BackendConfig::Store { .. } => [None, None],
            };
            for path in paths.into_iter().flatten() {
                *path = directory.join(&path);
            }
        }
        Ok(config.stores)
    }
}

/// Compares a version 1 ledger with its stores. Fails if they show a later round, and returns the
/// refusal that `--abandon-unfinished-rounds` overrides if the open round may have receipts.
pub(super) fn find_unconfirmed_round(
    snapshot: Option<&LedgerSnapshot>,
    stored: StoredProgress,
) -> Result<Option<MigrationError>, MigrationError> {
    let open_round = snapshot.map_or(RoundNumber::FIRST, |snapshot| snapshot.open_round);
    if stored.open_round > open_round || (snapshot.is_none() && stored.has_receipts) {
        return Err(MigrationError::StaleLedger);
    }
    Ok((stored.open_round < open_round || stored.has_receipts)
        .then_some(MigrationError::UnconfirmedRound(open_round)))
}
