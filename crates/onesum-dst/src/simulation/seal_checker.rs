//! Checks that an aggregator proposes a release only once a quorum holds its final watermark. No I/O.
//!
//! A lost receipt would show the same defect, but only if a restore also evades every probe.

use std::collections::{BTreeMap, BTreeSet};

use onesum_enclave::message::{Reply, Request, Value};
use onesum_protocol::{MemberSet, QUORUM_SIZE, RoundNumber};
use onesum_sim::history::ReplicaExchange;

#[derive(Default)]
pub(super) struct SealChecker {
    /// Each final watermark that a replica has confirmed, with the replica's index.
    seals: BTreeMap<RoundNumber, Vec<(MemberSet, u8)>>,
    unsealed_rounds: BTreeSet<RoundNumber>,
}

impl SealChecker {
    /// Takes the exchanges in the order of their ends.
    pub fn add_exchange(&mut self, exchange: &ReplicaExchange) {
        match (&exchange.request, &exchange.reply) {
            (_, Reply::Watermark(Some(held))) if held.statement.exclusion.is_final() => {
                let seals = self.seals.entry(held.statement.round).or_default();
                seals.push((held.statement.members, exchange.replica_index));
            }
            (Request::CastVote(request), _) => {
                // A proposer that adopts a lock relies on the seal of the first.
                if let (Value::Release(Some(release)), None) = (request.value, &request.lock)
                    && self.count_holders(request.round, release.members) < QUORUM_SIZE
                {
                    self.unsealed_rounds.insert(request.round);
                }
            }
            _ => {}
        }
    }

    pub fn list_violations(&self) -> impl Iterator<Item = String> {
        self.unsealed_rounds.iter().map(|round| {
            format!(
                "P1, round {round}: a release was proposed before a quorum held its final watermark"
            )
        })
    }

    fn count_holders(&self, round: RoundNumber, members: MemberSet) -> usize {
        let seals = self.seals.get(&round).into_iter().flatten();
        let holders = seals.filter_map(|&(sealed, index)| (sealed == members).then_some(index));
        holders.collect::<BTreeSet<_>>().len()
    }
}
