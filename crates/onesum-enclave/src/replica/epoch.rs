//! Moves a replica to a later epoch.
//!
//! The owners' signatures do not suffice, since an epoch erases the ratchet and voids the unfinished
//! rounds. So the replica's own host must permit it. Only a replica with no secret to erase may instead
//! follow two peers that hold the epoch's ratchet: such peers can belong to a copy of the deployment.
//! No epoch may number a round that the replica may have described.

use std::collections::BTreeSet;
use std::sync::Arc;

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, EpochChain, Signed, Task};

use super::Replica;
use crate::message::{MIN_PEER_COUNT, Refusal, Reply, Role, Status};

impl Replica {
    /// Erases all of the present epoch but its ledger mark, so that none of its rounds can be continued.
    pub(super) fn enter_epoch(
        &mut self,
        chain: &EpochChain,
        peer_statuses: &[Signed<Status>],
    ) -> Result<Reply, Refusal> {
        let trust = (self.boot.trust.advance_to(chain))
            .map_err(|error| Refusal::InvalidEpoch(error.to_string()))?;
        if trust.task.digest() == self.task().digest() {
            return Ok(Reply::Done);
        }
        self.check_first_rounds(chain)?;
        let may_follow_peers = !self.state.has_secret()
            && self.count_ratchet_holders(&trust.task, peer_statuses) >= MIN_PEER_COUNT;
        if self.permitted_epoch != Some(trust.task.digest()) && !may_follow_peers {
            return Err(Refusal::NotPermitted);
        }
        self.boot = Arc::new(self.boot.replace_trust(trust));
        self.state = self.state.to_next_epoch();
        self.role = Role::Starting;
        self.accumulators.clear();
        self.step_generation_seed();
        Ok(Reply::Done)
    }

    /// Requires each epoch that `chain` adds to begin after the rounds that it would take from an earlier one.
    fn check_first_rounds(&self, chain: &EpochChain) -> Result<(), Refusal> {
        let own_links = self.task().to_chain().0;
        let shared_count = (own_links.iter().zip(&chain.0))
            .take_while(|(own, offered)| own.epoch == offered.epoch)
            .count();
        let next_round = (self.state.as_active())
            .map_or(self.task().parameters().first_round, |state| {
                state.next_round()
            });
        // After a fork, the last shared epoch keeps the rounds that it had when the replica left it.
        let shared_next_round =
            (own_links.get(shared_count)).map_or(next_round, |link| link.epoch.gap_start);
        for (link, next_round) in [
            (chain.0.get(shared_count), shared_next_round),
            (chain.0.last(), next_round),
        ] {
            let min_first_round = next_round.advance_by(DESCRIPTOR_LOOKAHEAD);
            if link.is_some_and(|link| link.epoch.parameters.first_round < min_first_round) {
                return Err(Refusal::RoundsDescribed { min_first_round });
            }
        }
        Ok(())
    }

    /// Counts the peers that signed one of `statuses` in the epoch `task`. A status of any age counts.
    fn count_ratchet_holders(&self, task: &Task, statuses: &[Signed<Status>]) -> usize {
        let peer_indexes = (statuses.iter().take(MIN_PEER_COUNT))
            .filter_map(|signed| Status::verify(signed, task, signed.statement.challenge))
            .map(|status| status.replica_index)
            .filter(|&index| index != self.boot.replica_index());
        BTreeSet::from_iter(peer_indexes).len()
    }
}
