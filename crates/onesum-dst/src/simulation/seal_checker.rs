//! Checks that an aggregator proposes a release only once a quorum of one epoch's members holds its
//! final watermark. No I/O.
//!
//! A lost receipt would show the same defect, but only if a restore also evades every probe.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use onesum_enclave::message::{EpochId, Reply, Request, Watermark};
use onesum_log::{self as log, Command};
use onesum_protocol::{MemberSet, RoundNumber, TaskId};
use onesum_sim::history::ReplicaExchange;

type TaskRound = (TaskId, RoundNumber);

pub(super) struct SealChecker {
    quorum_size: usize,
    /// The indexes of the replicas that have confirmed each final watermark, in each epoch.
    seals: BTreeMap<TaskRound, HashMap<(MemberSet, EpochId), BTreeSet<u8>>>,
    unsealed_rounds: BTreeSet<RoundNumber>,
}

impl SealChecker {
    pub fn new(quorum_size: usize) -> Self {
        Self {
            quorum_size,
            seals: BTreeMap::new(),
            unsealed_rounds: BTreeSet::new(),
        }
    }

    /// Takes the exchanges in the order of their ends.
    pub fn add_exchange(&mut self, exchange: &ReplicaExchange) {
        match (&exchange.request, &exchange.reply) {
            (Request::SwapWatermark { epoch, .. }, Reply::Watermark(Some(held))) => {
                self.record_watermark(exchange.replica_index, *epoch, &held.statement);
            }
            (Request::SwapWatermarks(swaps), Reply::Watermarks(results)) => {
                for (swap, result) in swaps.iter().zip(results) {
                    if let Ok(Some(held)) = result {
                        self.record_watermark(exchange.replica_index, swap.epoch, &held.statement);
                    }
                }
            }
            // A proposer that adopts a lock relies on the seal of the first.
            (
                Request::Log(log::Request::CastVote {
                    command,
                    lock: None,
                    ..
                }),
                _,
            ) => {
                for part in command.list_parts() {
                    if let &Command::Release {
                        task_id,
                        round,
                        release: Some(release),
                    } = part
                        && !self.is_sealed((task_id, round), release.members)
                    {
                        self.unsealed_rounds.insert(round);
                    }
                }
            }
            _ => {}
        }
    }

    /// Requests of the rounds before `first_round` are replays from an earlier epoch.
    pub fn list_violations(&self, first_round: RoundNumber) -> impl Iterator<Item = String> {
        self.unsealed_rounds.range(first_round..).map(|round| {
            format!(
                "P1, round {round}: a release was proposed before a quorum held its final watermark"
            )
        })
    }

    fn record_watermark(&mut self, replica_index: u8, epoch: EpochId, watermark: &Watermark) {
        if watermark.exclusion.is_final() {
            let seals = self
                .seals
                .entry((watermark.task_id, watermark.round))
                .or_default();
            (seals.entry((watermark.members, epoch)).or_default()).insert(replica_index);
        }
    }

    fn is_sealed(&self, round: TaskRound, members: MemberSet) -> bool {
        let mut seals = self.seals.get(&round).into_iter().flatten();
        seals.any(|(&(sealed, _), holders)| sealed == members && holders.len() >= self.quorum_size)
    }
}
