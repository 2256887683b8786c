//! Makes a start a voter: it claims an incarnation, and its peers register that.
//!
//! A start with the state or on the host of the latest voter needs two peers, so that one replica
//! may be down. Any other begins a generation and needs all three, because the process that it
//! replaces may still run. With two, replacements 0' and 1' could form the quorums {0', 1, 2} and
//! {0, 1', 3}, which never exchange a message.
//!
//! Only admitted peers count, so replacements are admitted one at a time. If 0' and 1' admitted each
//! other, neither 0 nor 1 would learn of it, and the two could admit a third replica that lost its state.

use onesum_protocol::{REPLICA_COUNT, Signed};

use super::Replica;
use crate::message::{
    IncarnationVector, MIN_PEER_COUNT, Refusal, Registration, Registry, Reply, Role, Status,
};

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
            let peer_count = count_admitted_peers(&current_peers);
            if peer_count == REPLICA_COUNT - 1 || (is_restart && peer_count >= MIN_PEER_COUNT) {
                registry.record_registration(claim);
                registry.is_admitted = true;
                if is_restart {
                    return Role::Voter;
                }
                // The claim of a restart shows a later, empty start on this host that the generation
                // was admitted.
                self.claim_incarnation(registry);
                return self.sign_claim(registry);
            }
        } else if let peer_count @ MIN_PEER_COUNT.. = count_admitted_peers(&current_peers) {
            let mut claimed = registry.clone();
            self.claim_incarnation(&mut claimed);
            // A new generation supersedes the old process at each peer that registers it, so it is
            // claimed only while all three answer. Otherwise neither process could vote.
            if claimed.own_incarnation.restart_count == 0 && peer_count < REPLICA_COUNT - 1 {
                return claim.map_or(Role::Learner, |_| self.role.clone());
            }
            *registry = claimed;
            return self.sign_claim(registry);
        }
        match &self.role {
            Role::Starting => Role::Learner,
            role => role.clone(),
        }
    }

    /// Fences replies that carry no [`Ack`](crate::message::Ack). A caller that has one from a peer of a
    /// superseded process knows the successor, and gets none from that process.
    pub(super) fn check_incarnations(&self, known: IncarnationVector) -> Result<(), Refusal> {
        let registry = &self.require_caught_up()?.registry;
        if self.role != Role::Voter {
            return Err(Refusal::NotRegistered);
        }
        if known[usize::from(self.boot.replica_index())] > registry.own_incarnation {
            return Err(Refusal::Superseded);
        }
        if (registry.to_vector().into_iter().zip(known))
            .any(|(registered, known)| registered > known)
        {
            return Err(Refusal::LaterIncarnation(Box::new(registry.clone())));
        }
        Ok(())
    }

    fn claim_incarnation(&self, registry: &mut Registry) {
        let boot = &self.boot;
        registry.claim_incarnation(
            boot.replica_index(),
            boot.host_id,
            boot.evidence.is_predecessor_stopped,
        );
    }

    fn sign_claim(&self, registry: &Registry) -> Role {
        let registration = Registration {
            task_digest: self.boot.task().digest(),
            replica_index: self.boot.replica_index(),
            incarnation: registry.own_incarnation,
            host_id: self.boot.host_id,
            boot_nonce: self.boot.derive_nonce(),
        };
        Role::Candidate(Box::new(Signed::sign(registration, &self.boot.voting_key)))
    }
}

/// A peer that is not admitted may have missed a decision or a registration, so it does not count.
fn count_admitted_peers(peers: &[&Status]) -> usize {
    let admitted_peers = peers.iter().filter(|peer| peer.registry.is_admitted);
    admitted_peers.count()
}
