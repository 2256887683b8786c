//! Decides which answers each receipt may get, and which changes of a task a loss may undo. No I/O.

use std::collections::BTreeMap;

use onesum_client::{ClientError, RoundResult};
use onesum_enclave::message::{Reply, Request};
use onesum_log::{self as log, Command};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::TaskEntry;
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Digest, Hashable, Outcome, RoundNumber, TaskId};
use onesum_sim::history::Event;

use crate::plan::DiskLoss;
use crate::trace;

#[derive(Default)]
pub(super) struct TaskChecker {
    tasks: BTreeMap<TaskId, TaskModel>,
    /// Each outcome whose state a replica has signed.
    outcomes: BTreeMap<(TaskId, RoundNumber), Outcome>,
    /// The rounds with a receipt.
    rounds: BTreeMap<(TaskId, RoundNumber), RoundModel>,
}

struct TaskModel {
    /// What the service has acknowledged.
    entry: TaskEntry,
    /// What the backup or the authority's directory has.
    saved_entry: Option<TaskEntry>,
    is_in_backup: bool,
    /// Whether a loss has removed it from the catalogue.
    is_dropped: bool,
}

#[derive(Default)]
struct RoundModel {
    /// The digest of the outcome that a device has verified.
    served_digest: Option<Digest>,
    /// Whether the round had a result or had expired when it was last requested.
    is_finished: bool,
    is_in_backup: bool,
    may_lose_members: bool,
    /// A later result does not reset this, since a cache may have served a certificate that no store has.
    may_lose_outcome: bool,
    may_be_in_gap: bool,
}

impl TaskChecker {
    pub fn add_event(&mut self, event: Event) {
        match event {
            Event::Replica(exchange) => {
                if let Request::Log(log::Request::SignState(confirmation)) = exchange.request
                    && let Reply::Log(log::Response(Ok(_))) = exchange.reply
                {
                    for command in confirmation.proposal.command.list_parts() {
                        let Command::Outcome { outcome, .. } = command else {
                            continue;
                        };
                        let key = (outcome.descriptor.task_id(), outcome.round());
                        let earlier = self.outcomes.insert(key, **outcome);
                        if earlier.is_some_and(|earlier| earlier.digest() != outcome.digest()) {
                            self.report_round(key, "its outcome was decided twice");
                        }
                    }
                }
            }
            Event::RecoveryFailure(detail) => trace::record_violation(detail),
            _ => {}
        }
    }

    /// Lists the entry of each task that no loss has removed.
    pub fn list_entries(&self) -> impl Iterator<Item = &TaskEntry> {
        (self.tasks.values()).filter_map(|task| (!task.is_dropped).then_some(&task.entry))
    }

    /// Lists the rounds with a receipt that no device has seen finished.
    pub fn list_unfinished_rounds(&self) -> Vec<(TaskId, RoundNumber)> {
        let unfinished = self.rounds.iter().filter(|(_, round)| !round.is_finished);
        unfinished.map(|(&key, _)| key).collect()
    }

    pub fn record_entry(&mut self, entry: TaskEntry) {
        let task = self.tasks.entry(entry.task_id).or_insert(TaskModel {
            entry: entry.clone(),
            saved_entry: None,
            is_in_backup: false,
            is_dropped: false,
        });
        task.entry = entry;
    }

    pub fn record_receipt(&mut self, task_id: TaskId, round: RoundNumber) {
        self.rounds.entry((task_id, round)).or_default();
    }

    /// Records that the authority's directory or a backup has every acknowledged change.
    pub fn record_saved_tasks(&mut self) {
        for task in self.tasks.values_mut().filter(|task| !task.is_dropped) {
            task.saved_entry = Some(task.entry.clone());
        }
    }

    pub fn record_backup(&mut self) {
        self.record_saved_tasks();
        (self.tasks.values_mut()).for_each(|task| task.is_in_backup = true);
        for round in self.rounds.values_mut() {
            round.is_in_backup |= round.is_finished && !round.may_lose_outcome;
        }
    }

    pub fn record_loss(&mut self, loss: DiskLoss) {
        for round in self.rounds.values_mut().filter(|round| !round.is_in_backup) {
            round.may_lose_outcome |= loss.includes_stores();
            round.may_lose_members |= !round.is_finished && loss != DiskLoss::AllReplicas;
            round.may_be_in_gap |= loss == DiskLoss::EveryDisk
                || (loss == DiskLoss::AllReplicas && !round.is_finished);
        }
    }

    /// Requires `entries`, which is the catalogue after `loss`, to have each change that survives it.
    /// Returns the violations, and adopts `entries` if there are none.
    pub fn compare_catalogue(&mut self, loss: DiskLoss, entries: &[TaskEntry]) -> Vec<String> {
        let find_entry = |task_id| entries.iter().find(|entry| entry.task_id == task_id);
        let describe_loss = |task: &TaskModel| {
            let expected = match loss {
                DiskLoss::EveryDisk => task.saved_entry.as_ref()?,
                _ => &task.entry,
            };
            let actual = find_entry(expected.task_id);
            // The log keeps only the id of a task that it has deleted.
            if loss == DiskLoss::LedgerAndStores
                && actual.is_none()
                && expected.last_round.is_some()
                && !task.is_in_backup
            {
                return None;
            }
            let is_kept = actual.is_some_and(|actual| {
                actual.last_round.is_some() >= expected.last_round.is_some()
                    && actual.round_settings == expected.round_settings
                    && (expected.last_round.is_some()
                        || get_spec_version(actual) >= get_spec_version(expected))
            });
            (!is_kept).then(|| format!("the loss of {loss} changed {expected:?} to {actual:?}"))
        };
        let tasks = self.tasks.values().filter(|task| !task.is_dropped);
        let violations = Vec::from_iter(tasks.filter_map(describe_loss));
        if violations.is_empty() {
            for (&task_id, task) in &mut self.tasks {
                match find_entry(task_id) {
                    Some(entry) => task.entry = entry.clone(),
                    None => task.is_dropped = true,
                }
            }
        }
        violations
    }

    /// Checks the result of the full check of a receipt for the round `key`.
    pub fn check_answer(
        &mut self,
        key: (TaskId, RoundNumber),
        answer: &Result<RoundResult, ClientError>,
    ) {
        let may_expire = self.may_expire(key);
        let round = self.rounds.get_mut(&key).expect("the round has a receipt");
        let (kind, is_permitted) = match answer {
            Ok(result) => {
                let digest = result.outcome.outcome().digest();
                let is_same = *round.served_digest.get_or_insert(digest) == digest;
                round.may_be_in_gap = false;
                match (is_same, result.is_receipt_included) {
                    (false, _) => ("another outcome", false),
                    (true, true) if result.sum.is_some() => ("a sum", true),
                    (true, true) => ("an abort", true),
                    (true, false) => ("storage_lost", round.may_lose_members),
                }
            }
            Err(ClientError::RoundInGap(_)) => ("round_in_gap", round.may_be_in_gap),
            Err(error) => match error.code() {
                Some(ErrorCode::OutcomeLost) => ("outcome_lost", round.may_lose_outcome),
                Some(ErrorCode::ResultExpired) => ("result_expired", may_expire),
                _ => return self.report_round(key, &format!("a receipt got no answer: {error}")),
            },
        };
        round.is_finished = true;
        // A backup has nothing of such a round, so later losses may change the answer.
        round.may_lose_outcome |= matches!(answer, Err(ClientError::RoundInGap(_)));
        trace::record_event(format_args!("{}: {kind}", self.describe_round(key)));
        trace::add_count(format!("receipts of several tasks with {kind}"), 1);
        if !is_permitted {
            self.report_round(
                key,
                &format!("a receipt got {kind}, which no loss explains"),
            );
        }
    }

    /// Whether `retained_rounds` later rounds have finished. The empty rounds that a retirement aborts do not count.
    fn may_expire(&self, (task_id, round): (TaskId, RoundNumber)) -> bool {
        let entry = &self.tasks[&task_id].entry;
        let is_counted = |outcome: &&Outcome| {
            outcome.members.count > 0
                || (entry.last_round)
                    .is_none_or(|last| outcome.round().0 + DESCRIPTOR_LOOKAHEAD <= last.0 + 1)
        };
        let later_rounds = (task_id, round.next())..=(task_id, RoundNumber(u64::MAX));
        let later = (self.outcomes.range(later_rounds)).map(|(_, outcome)| outcome);
        later.filter(is_counted).count() as u64 >= entry.round_settings.retained_rounds
    }

    fn describe_round(&self, (task_id, round): (TaskId, RoundNumber)) -> String {
        let name = (self.tasks.get(&task_id)).map_or("?", |task| &task.entry.name);
        format!("task {name} ({task_id}), round {round}")
    }

    fn report_round(&self, key: (TaskId, RoundNumber), detail: &str) {
        trace::record_violation(format!("{}: {detail}", self.describe_round(key)));
    }
}

pub(super) fn get_spec_version(entry: &TaskEntry) -> u32 {
    (entry.latest_definition()).map_or(1, |latest| latest.spec.version)
}
