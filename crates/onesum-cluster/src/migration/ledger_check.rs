//! Checks that a deployment is stopped, and that its ledger is as recent as its replicas.

use onesum_launcher::{StateSummary, inspect_state};
use onesum_migrate::{ConversionError, LedgerOf0_5, LedgerSnapshot};
use onesum_protocol::Version;
use onesum_storage::{Ledger, LedgerError};
use tokio::time::sleep;

use super::{MigrationError, MigrationOptions};
use crate::readiness::is_listening;
use crate::{ClusterError, Deployment, Role, layout};

impl Deployment {
    /// Nodes under systemd or on other hosts do not hold the lock of `onesum up`.
    pub(super) async fn require_stopped_nodes(&self, role: Role) -> Result<(), ClusterError> {
        for placement in self.spec.topology.select_nodes(role) {
            let node = self.spec.describe_node(placement)?;
            if is_listening((placement.host.address.as_str(), placement.port)).await {
                let (url, node) = (node.format_url(), node.name);
                return Err(MigrationError::StillRunning { node, url }.into());
            }
        }
        Ok(())
    }

    /// Returns the ledger unless the deployment is up to date, or from before release 0.5.0.
    pub(super) async fn read_ledger_of_0_5(
        &self,
        ledger: &dyn Ledger,
    ) -> Result<Option<LedgerOf0_5>, ClusterError> {
        let found = match LedgerOf0_5::read(ledger).await {
            Err(ConversionError::Ledger(LedgerError::Missing(_))) => None,
            result => result?,
        };
        match (found, self.spec.is_of_release_0_5()) {
            (None, true) => Err(MigrationError::UnfinishedEarlierStart.into()),
            (found, has_earlier_files) => {
                Ok(found.filter(|ledger| has_earlier_files || !ledger.is_migrated()))
            }
        }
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
        Ok(snapshot)
    }

    /// Compares an earlier release's ledger with the replicas on this host. Fails if one is past the open
    /// round, and returns the refusal that `--abandon-unfinished-rounds` overrides if one has used that round.
    pub(super) fn compare_with_replicas(
        &self,
        snapshot: Option<&LedgerSnapshot>,
    ) -> Result<Option<MigrationError>, MigrationError> {
        let first_round = self.trust.task.parameters().first_round;
        let open_round = snapshot.map_or(first_round, |snapshot| snapshot.open_round);
        let (mut refusal, is_version_1) = (None, self.trust.task.version() == Version::V1);
        for summary in self.inspect_replica_states() {
            match summary {
                None if snapshot.is_some() || !is_version_1 => {}
                Some(StateSummary::Earlier(state)) if state.first_unused_round <= open_round => {}
                // Release 0.1.0 could serve a round's result before any replica had its outcome.
                Some(StateSummary::Earlier(state))
                    if state.next_round <= open_round && state.format_version > 1 =>
                {
                    refusal = Some(MigrationError::UnconfirmedRound(open_round));
                }
                _ => return Err(MigrationError::StaleLedger),
            }
        }
        Ok(refusal)
    }

    /// Returns each replica's progress, if its state is on this host.
    pub(super) fn inspect_replica_states(&self) -> Vec<Option<StateSummary>> {
        let replicas = self.spec.topology.select_nodes(Role::Enclave);
        replicas
            .map(|replica| {
                let directory = replica.resolve_directory(&self.directory);
                inspect_state(
                    &self.trust,
                    &directory.join(layout::PLATFORM_SECRET_FILE),
                    &directory.join(layout::DATA_DIRECTORY),
                )
            })
            .collect()
    }
}
