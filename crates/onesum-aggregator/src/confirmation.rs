//! Delays decisions after a reboot of the replicas' hosts, which may have been the revert of a snapshot.
//!
//! A device uploads, or signs the wait's nonce, only if the open round follows its witness, and otherwise
//! halts the task. So `min_member_count` devices confirm the replicas' states, and so does an operator.
//! The replicas keep the mark; the ledger only counts the devices.

use std::sync::Arc;

use onesum_protocol::{Digest, Entry};
use onesum_quorum::Quorum;
use onesum_state::ledger::{Head, LedgerView, UnconfirmedStart};
use onesum_state::retry::{FailureLog, RETRY_INTERVAL};
use onesum_storage::{CommitStatus, Ledger};

use crate::error::Result;
use crate::replica_probe::{ReplicaProbe, ReplicaReport};

/// Why the task decides no round while the ledger has an [`UnconfirmedStart`].
pub(crate) const DELAY_REASON: &str = "the replicas' hosts have rebooted or were upgraded, and cannot tell that from a reverted snapshot; results wait until min_member_count devices have confirmed the open round, or uploaded, which does not suffice if the ledger has lost receipts. If no replica's disk was reverted, `onesum confirm` ends the wait; otherwise run `onesum recover --force`";

pub(crate) struct StateConfirmer {
    pub ledger: Arc<dyn Ledger>,
    pub quorum: Quorum,
    pub view: Arc<LedgerView>,
    pub replica_probe: Arc<ReplicaProbe>,
    pub failures: FailureLog,
}

impl StateConfirmer {
    /// Returns once a quorum of replicas is confirmed, or the view delays decisions.
    pub async fn check_replicas(&self) -> Result<()> {
        let mut report = self.replica_probe.wait_for_report(None).await;
        loop {
            match self.check_report(&report).await {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(error) => self.failures.back_off("confirm", error).await?,
            }
            report = self.replica_probe.wait_for_report(Some(&report)).await;
        }
    }

    /// Follows the periodic probes, until a fatal error.
    pub async fn run(&self) -> Result<()> {
        loop {
            let report = self.replica_probe.get_report();
            self.check_replicas().await?;
            self.replica_probe.wait_for_report(report.as_ref()).await;
        }
    }

    /// Returns whether the view now agrees with `report`.
    async fn check_report(&self, report: &ReplicaReport) -> Result<bool> {
        if !report.has_quorum() {
            return Ok(false);
        }
        let (mut confirmed, mut starts) = (Vec::new(), Vec::new());
        for (index, state) in (0..).zip(&report.states) {
            match state.as_ref().map(|state| state.unconfirmed_start) {
                Ok(None) => confirmed.push(index),
                Ok(Some(start)) => starts.push((index, start)),
                Err(_) => {}
            }
        }
        let mut confirmed_count = confirmed.len();
        if confirmed_count >= self.quorum.peer_count() {
            for &(index, _) in &starts {
                match self.quorum.confirm_from_peers(index, &confirmed).await {
                    Ok(()) => confirmed_count += 1,
                    Err(error) => self.failures.report_failure("confirm", &error),
                }
            }
        }
        if confirmed_count < report.quorum_size {
            return self.count_devices(report, &starts).await;
        }
        let head = self.view.wait_for(|_| true).await;
        if head.unconfirmed_start.is_some()
            && self
                .ledger
                .commit(head.build_unconfirmed_start(None))
                .await?
                != CommitStatus::Conflict
        {
            tracing::info!("the replicas' states are confirmed");
        }
        Ok(true)
    }

    /// Begins the count of devices for `starts`, or confirms them if it is complete. Returns whether
    /// the view has that count.
    async fn count_devices(&self, report: &ReplicaReport, starts: &[(u8, Digest)]) -> Result<bool> {
        let head = self.view.refresh().await?;
        let recorded = head.unconfirmed_start.as_ref().map(|record| &record.value);
        // A snapshot may hold the count of an earlier reboot.
        let is_current = |recorded: &&UnconfirmedStart| {
            let new_starts =
                (starts.iter()).filter(|(_, start)| !recorded.replica_starts.contains(start));
            report.count_working_replicas() - new_starts.count() >= self.quorum.peer_count()
        };
        if let Some(recorded) = recorded.filter(is_current) {
            // No receipt of a lost round shows whether the replicas were reverted together with the ledger.
            if head.lost_rounds.is_empty() && self.has_enough_devices(&head, recorded).await? {
                self.quorum.confirm_states(starts).await?;
            }
            return Ok(true);
        }
        let start = UnconfirmedStart {
            replica_starts: starts.iter().map(|(_, start)| *start).collect(),
            open_round: head.open_round(),
            member_count: self.view.get_log(head.open_round())?.count_members(),
        };
        if self
            .ledger
            .commit(head.build_unconfirmed_start(Some(&start)))
            .await?
            == CommitStatus::Conflict
        {
            return Ok(false);
        }
        tracing::warn!(pending_round = %head.pending_round(), "{DELAY_REASON}");
        self.view.refresh().await?;
        Ok(true)
    }

    /// Whether `min_member_count` distinct devices have confirmed `start`, or have uploaded since.
    async fn has_enough_devices(&self, head: &Head, start: &UnconfirmedStart) -> Result<bool> {
        let min_count = head.get_open_parameters().min_member_count as usize;
        let mut device_ids = head.list_confirming_devices(&*self.ledger).await?;
        for log in self.view.list_logs_from(start.open_round) {
            let earlier_count = match log.round() == start.open_round {
                true => start.member_count as usize,
                false => 0,
            };
            let members = log.members().read();
            let entries = members.entries().iter().skip(earlier_count);
            device_ids.extend(entries.take(min_count).map(Entry::device_id));
        }
        Ok(device_ids.len() >= min_count)
    }
}

/// Returns once fresh replies show that every quorum has a confirmed replica. The ledger's [`UnconfirmedStart`] can
/// lag behind a reboot by a probe, if the aggregators kept running.
pub(crate) async fn wait_for_confirmed_replicas(quorum: &Quorum) -> Result<()> {
    loop {
        let states = quorum.fetch_replica_states(quorum.quorum_size()).await?;
        let confirmed = (states.iter()).filter(|(_, state)| state.unconfirmed_start.is_none());
        if confirmed.count() >= quorum.peer_count() {
            return Ok(());
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
