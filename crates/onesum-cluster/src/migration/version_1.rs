//! The move from protocol version 1, which only release 0.1.0 ran, to a task of version 2.
//!
//! While the ledger names the version 1 task, every call computes `first_round` again and rewrites the
//! files, so a crash or a postponement leaves nothing stale. The exception is a task that may have run
//! since: a restored version 1 ledger must neither replace it nor permit a second ratchet.

use onesum_migrate::{LedgerSnapshot, StoredProgress};
use onesum_protocol::{Digest, RoundNumber, Task, TaskParameters, Trust, Version};

use super::MigrationError;
use super::writes::{MigrationWrite, WriteReporter};
use crate::files::Mode;
use crate::permits::write_permit;
use crate::task_keys::TaskKeys;
use crate::{ClusterError, Deployment, Role, layout};

impl Deployment {
    /// Whether any release has written a version 2 task, and the ledger has nothing past its start.
    /// This one writes the permits first.
    pub(super) fn is_task_final(&self, snapshot: Option<&LedgerSnapshot>) -> bool {
        let task = &self.trust.task;
        task.version() == Version::V2
            && snapshot.is_none_or(|snapshot| {
                (snapshot.open_round, snapshot.member_count) <= (task.parameters().first_round, 0)
            })
    }

    /// Describes the version 1 rounds that have closed or have receipts, and lack an outcome.
    pub(super) fn find_unfinished_rounds(
        &self,
        snapshot: Option<&LedgerSnapshot>,
    ) -> Option<MigrationError> {
        let &LedgerSnapshot {
            is_version_1,
            pending_round,
            open_round,
            member_count,
            ..
        } = snapshot?;
        let first_round = self.trust.task.parameters().first_round;
        if pending_round < first_round {
            Some(MigrationError::UnfinishedMigration {
                pending_round,
                first_round,
            })
        } else if is_version_1 && (pending_round < open_round || member_count > 0) {
            Some(MigrationError::UnfinishedRounds {
                pending_round,
                open_round,
                member_count,
            })
        } else {
            None
        }
    }

    /// Gives the trust file `task` and the keys of version 2, and the replicas their binary and permit.
    pub(super) fn upgrade_from_0_1(
        &mut self,
        task: Task,
        binary: &[u8],
        writes: &mut WriteReporter,
    ) -> Result<(), ClusterError> {
        if self.trust.task.version() == Version::V1 {
            let keys = TaskKeys::generate().store_if_absent(&self.authority_directory)?;
            let path = self.directory.join(layout::VERSION_1_TRUST_FILE);
            writes.replace_file(&path, self.trust.to_toml(), Mode::Public)?;
            self.trust.version = Trust::VERSION;
            self.trust.url_key = Some(keys.url_key);
            self.trust.owner_keys = keys.list_owner_public_keys();
            self.trust.trainer_keys = vec![keys.trainer_key.public_key()];
        }
        self.trust.task = task;
        // Results and sealed states name no measurement, and the old announcements are deleted.
        self.trust.measurements = vec![Digest::hash_bytes(binary)];
        self.replace_enclave_binary(binary, writes)?;
        for replica in self.spec.topology.select_nodes(Role::Enclave) {
            let directory = replica.resolve_directory(&self.directory);
            let path = write_permit(&directory, &self.spec, &self.trust.task)?;
            writes.report_write(MigrationWrite::File(path))?;
        }
        Ok(())
    }

    /// Reports the permits of an interrupted call, which the hosts have yet to get.
    pub(super) fn report_permits(&self, writes: &mut WriteReporter) -> Result<(), ClusterError> {
        (self
            .list_node_paths(Role::Enclave, layout::PLATFORM_SECRET_FILE)
            .into_iter())
        .map(|platform_secret| platform_secret.with_extension("permit"))
        .filter(|path| path.exists())
        .try_for_each(|path| writes.report_write(MigrationWrite::File(path)))
    }
}

/// Version 2 takes over the open round, unless that is abandoned: its receipts must still verify.
pub(super) fn choose_first_round(
    task: &Task,
    snapshot: Option<&LedgerSnapshot>,
    has_gap: bool,
) -> Result<Task, ClusterError> {
    let open_round = snapshot.map_or(RoundNumber::FIRST, |snapshot| snapshot.open_round);
    let first_round = open_round.advance_by(has_gap.into());
    Ok(Task::new(TaskParameters {
        first_round: first_round.max(task.parameters().first_round),
        ..task.parameters().clone()
    })?)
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
