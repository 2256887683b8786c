//! Checks the history of an epoch that a disaster ended. No I/O.
//!
//! After a revert, the replicas decide a round again unless a witness arrives first, or their hosts have
//! rebooted. So the checks of an intact epoch do not apply, and these take their place.

use std::collections::{BTreeMap, BTreeSet};

use onesum_enclave::message::{Reply, Request};
use onesum_log::{self as log, Command};
use onesum_protocol::{Certificate, Digest, Document, Hashable, Outcome, RoundNumber, TaskId};
use onesum_sim::checker::find_task_part;
use onesum_sim::history::{DocumentKind, Event, Timestamp};

use crate::devices::WitnessDelivery;
use crate::trace;

#[derive(Clone, Copy)]
pub(super) struct Revert {
    pub time: Timestamp,
    pub delivery: Option<WitnessDelivery>,
    /// The first round without an outcome in the snapshot.
    pub first_removed_round: RoundNumber,
    pub reboots_hosts: bool,
}

/// One of a round's two decisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Release,
    Outcome,
}

pub(super) struct GapChecker {
    task_id: TaskId,
    revert: Option<Revert>,
    served_outcomes: BTreeMap<RoundNumber, BTreeSet<Digest>>,
    /// For each decided value, when a replica first signed the state that has it.
    decisions: BTreeMap<(RoundNumber, Subject), BTreeMap<Digest, Timestamp>>,
    failures: Vec<String>,
}

impl GapChecker {
    pub fn new(task_id: TaskId, revert: Option<Revert>) -> Self {
        Self {
            task_id,
            revert,
            served_outcomes: BTreeMap::new(),
            decisions: BTreeMap::new(),
            failures: Vec::new(),
        }
    }

    pub fn add_event(&mut self, event: Event) {
        match event {
            Event::Document(document) if document.kind == DocumentKind::Outcome => {
                match Certificate::<Outcome>::from_bytes(&document.bytes) {
                    Ok(certificate) => {
                        let served = self.served_outcomes.entry(document.round).or_default();
                        served.insert(certificate.statement.digest());
                    }
                    Err(error) => self.failures.push(error.to_string()),
                }
            }
            Event::Replica(exchange) => {
                let (
                    Request::Log(log::Request::SignState(confirmation)),
                    Reply::Log(log::Response(Ok(_))),
                ) = (&exchange.request, &exchange.reply)
                else {
                    return;
                };
                let (key, digest) =
                    match find_task_part(&confirmation.proposal.command, self.task_id) {
                        Command::Release {
                            round,
                            release: Some(release),
                            ..
                        } => ((*round, Subject::Release), release.digest()),
                        Command::Outcome { outcome, .. } => {
                            ((outcome.round(), Subject::Outcome), outcome.digest())
                        }
                        _ => return,
                    };
                self.decisions
                    .entry(key)
                    .or_default()
                    .entry(digest)
                    .or_insert(exchange.end);
            }
            Event::RecoveryFailure(detail) => self.failures.push(detail),
            _ => {}
        }
    }

    pub fn list_violations(&self) -> Vec<String> {
        let mut violations = self.failures.clone();
        let delivery = self.revert.and_then(|revert| revert.delivery);
        for (&(round, subject), values) in &self.decisions {
            // No seed has enough devices to confirm the reboot, and the operator knows of the revert.
            if let Some(revert) = self.revert.filter(|revert| revert.reboots_hosts)
                && values.values().any(|&time| time > revert.time)
            {
                violations.push(format!(
                    "round {round}: its {subject:?} was decided after a revert with a reboot"
                ));
            }
            let Some(&last_time) = values.values().max().filter(|_| values.len() > 1) else {
                continue;
            };
            let is_served_twice = (self.served_outcomes.get(&round))
                .is_some_and(|served| subject == Subject::Outcome && served.len() > 1);
            // A finalization that is in flight cannot be recalled, but its outcome is not served.
            let follows_witness = delivery.is_some_and(|delivery| {
                round >= delivery.open_round || (is_served_twice && last_time > delivery.time)
            });
            if self.revert.is_none_or(|revert| revert.reboots_hosts) {
                violations.push(format!("round {round}: its {subject:?} was decided twice"));
            } else if follows_witness {
                violations.push(format!(
                    "round {round}: its {subject:?} was decided again after a witness arrived"
                ));
            } else if subject == Subject::Outcome {
                trace::add_count("rounds decided again before a witness arrived", 1);
            }
        }
        violations
    }

    /// Lists the outcomes that were served, unless a revert has removed them.
    pub fn list_durable_outcomes(&self) -> impl Iterator<Item = (RoundNumber, Digest)> {
        (self.served_outcomes.iter())
            .filter(|&(&round, _)| {
                self.revert
                    .is_none_or(|revert| round < revert.first_removed_round)
            })
            .flat_map(|(&round, digests)| digests.iter().map(move |&digest| (round, digest)))
    }

    /// Whether the round got its outcome between the snapshot and the revert.
    pub fn is_removed_by_revert(&self, round: RoundNumber) -> bool {
        self.revert.is_some_and(|revert| {
            round >= revert.first_removed_round
                && self
                    .list_outcome_times(round)
                    .any(|time| time <= revert.time)
        })
    }

    /// Whether the round has an outcome that may lack a submission that began at `submitted_at`. After
    /// a reboot, the replicas must not decide one.
    pub fn may_lack_submission(&self, round: RoundNumber, submitted_at: Timestamp) -> bool {
        self.revert.is_some_and(|revert| {
            !revert.reboots_hosts
                && submitted_at <= revert.time
                && (self.list_outcome_times(round)).any(|time| time > revert.time)
        })
    }

    fn list_outcome_times(&self, round: RoundNumber) -> impl Iterator<Item = Timestamp> {
        let times = self.decisions.get(&(round, Subject::Outcome));
        times.into_iter().flat_map(BTreeMap::values).copied()
    }
}
