//! `onesum revoke`, and the merge of a backup's revocations. A command returns only once a quorum of replicas
//! has counted it, so that no restore of the ledger undoes it unnoticed.

use std::sync::Arc;

use onesum_protocol::{DeviceId, Task};
use onesum_state::StateError;
use onesum_state::ledger::{
    CommandHistory, DecisionVersion, Decisions, Head, compute_epoch_ordinal, has_uncounted_merge,
    merge_decisions, read_decisions, read_latest_version, read_shards, run_transaction,
    set_uncounted_merge, write_command,
};
use onesum_state::recovery::{LedgerMarks, LedgerSummary};
use onesum_storage::CommitStatus;

use crate::error::{AdminError, Result};
use crate::verified_ledger::MAX_ATTEMPT_COUNT;
use crate::{Admin, VerifiedLedger};

impl VerifiedLedger<'_> {
    /// Refuses the devices' uploads from now on. Updates that are already receipted stay.
    pub async fn revoke_devices(&self, device_ids: &[DeviceId]) -> Result<()> {
        self.set_revoked(device_ids, true).await
    }

    /// Undoes [`Self::revoke_devices`].
    pub async fn reinstate_devices(&self, device_ids: &[DeviceId]) -> Result<()> {
        self.set_revoked(device_ids, false).await
    }

    /// Counts as one command any change of the revoked devices that no command stands for.
    pub(crate) async fn count_uncounted_merge(&self) -> Result<()> {
        let ledger = &*self.marks.ledger;
        for _ in 0..MAX_ATTEMPT_COUNT {
            if !has_uncounted_merge(ledger).await? {
                return Ok(());
            }
            if self.confirm_revocations(&[], true).await? {
                return Ok(set_uncounted_merge(ledger, false).await?);
            }
        }
        Err(StateError::LedgerContended.into())
    }

    async fn set_revoked(&self, device_ids: &[DeviceId], is_revoked: bool) -> Result<()> {
        // A command that changes nothing must not count, or a restore would report it as lost.
        if device_ids.is_empty() {
            return Ok(());
        }
        for _ in 0..MAX_ATTEMPT_COUNT {
            let commands = self.read_head().await?.get_lineage().commands;
            (self
                .admin
                .write_revocations(&self.marks, device_ids, is_revoked, &commands))
            .await?;
            let confirmation = self.confirm_revocations(device_ids, is_revoked).await;
            if confirmation.map_err(|error| AdminError::RevocationUnconfirmed(error.into()))? {
                return Ok(());
            }
        }
        Err(StateError::LedgerContended.into())
    }

    /// Counts one more command, in the ledger and then at the replicas. Returns `false` if another
    /// command, or a restore, came between.
    async fn confirm_revocations(&self, device_ids: &[DeviceId], is_revoked: bool) -> Result<bool> {
        // Counting on a ledger that has lost a command would hide that loss.
        let (head, ledger) = (self.fetch_head().await?, &*self.marks.ledger);
        let first_bytes = device_ids.iter().map(|device_id| device_id.0[0]).collect();
        let revoked = read_shards(ledger, first_bytes).await?;
        if (device_ids.iter()).any(|id| revoked.binary_search(id).is_ok() != is_revoked) {
            return Ok(false);
        }
        let mut lineage = head.get_lineage();
        let version = self.admin.choose_version(
            &self.get_task(),
            read_latest_version(ledger).await?,
            &lineage.commands,
        );
        lineage.commands.add_command(version);
        let change = head.build_lineage_change(lineage.clone());
        if ledger.commit(change).await? == CommitStatus::Conflict {
            return Ok(false);
        }
        let head = self.read_head().await?;
        if (head.get_lineage().commands).count_lost_commands(&lineage.commands) > 0 {
            return Ok(false);
        }
        self.marks.persist_head(&head).await?;
        Ok(true)
    }
}

impl Admin {
    /// Writes a command that is later than all `commands`, without counting it.
    pub(crate) async fn write_revocations(
        &self,
        marks: &LedgerMarks,
        device_ids: &[DeviceId],
        is_revoked: bool,
        commands: &CommandHistory,
    ) -> Result<()> {
        if device_ids.is_empty() {
            return Ok(());
        }
        let choose_version =
            |latest| self.choose_version(&marks.trust.get().task, latest, commands);
        Ok(write_command(self.get_ledger(), device_ids, is_revoked, choose_version).await?)
    }

    /// Returns a version that is later than `latest` and than all `commands`, which include any that
    /// the ledger has lost for good.
    fn choose_version(
        &self,
        task: &Task,
        latest: DecisionVersion,
        commands: &CommandHistory,
    ) -> DecisionVersion {
        let time = (self.dependencies.wall_clock)();
        (latest.join(commands.find_last_version())).advance_to(compute_epoch_ordinal(task), time)
    }
}

/// Gives each device the later of its decisions in the ledger and in a backup, and then adds the
/// backup's commands. `summaries` are the replicas' marks, as far as they are known.
pub(crate) async fn merge_revocations(
    marks: &LedgerMarks,
    summaries: &[LedgerSummary],
    saved_decisions: &Decisions,
    saved_commands: &CommandHistory,
) -> Result<()> {
    let ledger = &*marks.ledger;
    let old_commands = marks.read_head().await?.get_lineage().commands;
    let mut commands = old_commands.clone();
    commands.merge(saved_commands);
    let old_decisions = read_decisions(ledger).await?;
    let decisions = old_decisions.merge(saved_decisions);
    // No history may stand for two sets of devices, or a later restore would take one for the other.
    let devices = decisions.list_revoked_devices();
    if (commands == old_commands && devices != old_decisions.list_revoked_devices())
        || (commands == *saved_commands && devices != saved_decisions.list_revoked_devices())
    {
        set_uncounted_merge(ledger, true).await?;
    }
    if decisions != old_decisions {
        merge_decisions(ledger, saved_decisions).await?;
    }
    // The ledger now includes two lists of an earlier release, and names the one that the replicas know.
    let marked_digest = saved_commands.uncounted_digest.filter(|&digest| {
        (summaries.iter()).any(|marked| marked.lineage.commands.uncounted_digest == Some(digest))
    });
    let plan_merge = |head: Arc<Head>| async move {
        let mut lineage = head.get_lineage();
        lineage.commands.merge(saved_commands);
        lineage.commands.uncounted_digest = marked_digest.or(lineage.commands.uncounted_digest);
        Ok((lineage != head.get_lineage()).then(|| head.build_lineage_change(lineage)))
    };
    (run_transaction(ledger, &marks.trust, plan_merge).await).map(drop)
}
