//! The move from protocol version 1, which only release 0.1.0 ran, to a trust file of version 2.
//!
//! While the ledger names the version 1 task, every call computes `first_round` again and rewrites the
//! files, so a crash or a postponement leaves nothing stale. The exception is a task that may have run
//! since: a restored version 1 ledger must neither replace it nor permit a second genesis.

use onesum_migrate::{LedgerSnapshot, StoredProgress};
use onesum_protocol::{RoundNumber, Task, TaskParameters, Version, legacy};

use super::MigrationError;
use super::writes::WriteReporter;
use crate::files::Mode;
use crate::task_keys::TaskKeys;
use crate::{ClusterError, Deployment, layout};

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

    /// Gives the trust `task` and the keys of version 2. The caller writes the file.
    pub(super) fn upgrade_from_0_1(
        &mut self,
        task: Task,
        writes: &mut WriteReporter,
    ) -> Result<(), ClusterError> {
        if self.trust.task.version() == Version::V1 {
            let keys = TaskKeys::generate().store_if_absent(&self.authority_directory)?;
            let path = self.directory.join(layout::VERSION_1_TRUST_FILE);
            writes.replace_file(&path, self.trust.to_toml(), Mode::Public)?;
            self.trust.version = Version::V2 as u32;
            self.trust.url_key = Some(keys.url_key);
            self.trust.owner_keys = keys.list_owner_public_keys();
            self.trust.trainer_keys = vec![keys.trainer_key.public_key()];
        }
        self.trust.task = task;
        Ok(())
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
    Ok(legacy::build_task(TaskParameters {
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
