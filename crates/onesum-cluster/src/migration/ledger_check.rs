//! Checks that a deployment is stopped, and that its ledger is as recent as its replicas.

use std::fs::File;

use onesum_launcher::read_next_round;
use onesum_migrate::{ConversionError, LedgerSnapshot};
use onesum_protocol::{RoundNumber, Version};
use onesum_storage::{Ledger, LedgerError};
use tokio::time::sleep;

use super::{MigrationError, MigrationOptions};
use crate::readiness::is_listening;
use crate::{ClusterError, Deployment, Role, files, layout};

impl Deployment {
    /// Returns the lock that keeps `onesum up` from starting.
    pub(super) async fn require_stopped_nodes(&self) -> Result<File, ClusterError> {
        let lock = files::lock_host_directory(&self.directory)?;
        // Nodes under systemd or on other hosts do not hold that lock.
        for placement in &self.spec.topology.nodes {
            let node = self.spec.describe_node(placement)?;
            if matches!(node.role, Role::Aggregator | Role::Enclave)
                && is_listening((placement.host.address.as_str(), placement.port)).await
            {
                let (url, node) = (node.format_url(), node.name);
                return Err(MigrationError::StillRunning { node, url }.into());
            }
        }
        Ok(lock)
    }

    /// Returns `None` for an empty ledger.
    pub(super) async fn read_idle_ledger(
        &self,
        ledger: &dyn Ledger,
        options: &MigrationOptions,
    ) -> Result<Option<LedgerSnapshot>, ClusterError> {
        let snapshot = match LedgerSnapshot::read(ledger, &self.trust).await {
            Err(ConversionError::Ledger(LedgerError::Missing(_))) => None,
            result => result?,
        };
        if snapshot.is_none() && self.spec.topology.has_separate_hosts() {
            let key_prefix = self.spec.aggregator.resolve_key_prefix();
            return Err(MigrationError::LedgerMissing(key_prefix).into());
        }
        // A firewall, or a changed `listen`, hides an aggregator's port.
        if let Some(earlier) = &snapshot
            && (earlier.is_version_1 || self.spec.topology.has_separate_hosts())
        {
            sleep(options.clock_observation_time).await;
            let later = LedgerSnapshot::read(ledger, &self.trust).await?;
            if later.is_none_or(|later| later.has_clock_changed(earlier)) {
                return Err(ConversionError::LedgerInUse.into());
            }
        }
        // A ledger that is behind would put first_round before rounds of version 1.
        let is_current = match &snapshot {
            Some(snapshot) if snapshot.is_version_1 => (self.read_replica_rounds().into_iter())
                .all(|next_round| next_round <= Some(snapshot.open_round)),
            None if self.trust.task.version() == Version::V1 => (self.read_replica_rounds())
                .into_iter()
                .all(|next_round| next_round == Some(RoundNumber::FIRST)),
            _ => true,
        };
        match is_current {
            true => Ok(snapshot),
            false => Err(MigrationError::StaleLedger.into()),
        }
    }

    /// Returns each replica's first round without an outcome, if its state is on this host.
    fn read_replica_rounds(&self) -> Vec<Option<RoundNumber>> {
        let replicas = self.spec.topology.select_nodes(Role::Enclave);
        replicas
            .map(|replica| {
                let directory = replica.resolve_directory(&self.directory);
                read_next_round(
                    &self.trust.task,
                    &directory.join(layout::PLATFORM_SECRET_FILE),
                    &directory.join(layout::DATA_DIRECTORY),
                )
            })
            .collect()
    }
}
