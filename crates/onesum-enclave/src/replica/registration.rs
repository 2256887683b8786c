//! Makes a start a voter: it claims an incarnation, and its peers register that.
//!
//! A start with the state or on the host of the latest voter needs two peers, so that one replica
//! may be down. Any other begins a generation and needs all three, because the process that it
//! replaces may still run. With two, replacements 0' and 1' could form the quorums {0', 1, 2} and
//! {0, 1', 3}, which never exchange a message.

use onesum_protocol::{REPLICA_COUNT, Signed};

use super::Replica;
use crate::message::{MIN_PEER_COUNT, Refusal, Registration, Registry, Reply, Role, Status};

impl Replica {
    /// Served before catch-up, or four replicas that start together would wait for each other.
    pub(super) fn register_peer(
        &mut self,
        registration: &Signed<Registration>,
    ) -> Result<Reply, Refusal> {
        let peer_index = registration.statement.replica_index.into();
        if !Registration::is_authentic(registration, self.boot.task(), peer_index) {
            return Err(Refusal::InvalidRegistration);
        }
        if let Some(state) = self.state.as_active_mut() {
            state.registry.record_registration(registration);
        }
        self.report_status(registration.statement.boot_nonce, None)
    }

    /// Returns the role that the statuses of `peers` justify. `registry` includes their registrations.
    pub(super) fn advance_role(&self, registry: &mut Registry, peers: &[&Status]) -> Role {
        let claim = match &self.role {
            // A voter never claims again: a superseded process would displace its successor.
            Role::Voter => return Role::Voter,
            Role::Candidate(claim) => Some(&**claim),
            Role::Starting | Role::Learner => None,
        };
        let own_index = self.boot.replica_index();
        let get_held_claim =
            |peer: &Status| peer.registry.registrations[usize::from(own_index)].clone();
        // A peer that holds another start's claim to this incarnation will never register this one.
        let viable_claim = claim.filter(|&claim| {
            (peers.iter().filter_map(|peer| get_held_claim(peer))).all(|held| {
                held == *claim || held.statement.incarnation < claim.statement.incarnation
            })
        });
        let mut current_peers = peers.to_vec();
        current_peers
            .retain(|peer| !registry.supersedes(peer.replica_index, peer.registry.own_incarnation));

        if let Some(claim) = viable_claim {
            current_peers.retain(|peer| get_held_claim(peer).as_ref() == Some(claim));
            let is_restart = claim.statement.incarnation.restart_count > 0;
            if intersect_every_quorum(&current_peers)
                && (is_restart || current_peers.len() == REPLICA_COUNT - 1)
            {
                registry.record_registration(claim);
                registry.is_admitted = true;
                return Role::Voter;
            }
        } else if intersect_every_quorum(&current_peers) {
            let mut claimed = registry.clone();
            claimed.claim_incarnation(own_index, self.boot.host_id);
            // A new generation supersedes the old process at each peer that registers it, so it is
            // claimed only while all three answer. Otherwise neither process could vote.
            if claimed.own_incarnation.restart_count == 0 && peers.len() < REPLICA_COUNT - 1 {
                return claim.map_or(Role::Learner, |_| self.role.clone());
            }
            *registry = claimed;
            let registration = Registration {
                task_digest: self.boot.task().digest(),
                replica_index: own_index,
                incarnation: registry.own_incarnation,
                host_id: self.boot.host_id,
                boot_nonce: self.boot.derive_nonce(),
            };
            return Role::Candidate(Box::new(Signed::sign(registration, &self.boot.voting_key)));
        }
        match &self.role {
            Role::Starting => Role::Learner,
            role => role.clone(),
        }
    }
}

/// Whether `peers` include a member of every quorum. One that is not admitted may have missed a
/// decision, so it does not count.
fn intersect_every_quorum(peers: &[&Status]) -> bool {
    let admitted_peers = peers.iter().filter(|peer| peer.registry.is_admitted);
    admitted_peers.count() >= MIN_PEER_COUNT
}
