//! Orders the processes that have run as one replica, so that only the latest one counts.
//!
//! Each start registers its incarnation at its peers and inherits their state. Every
//! acknowledgement lists the incarnations that its signer knows. So a peer either acknowledged
//! before the registration, and the new process inherits that, or after it, and then its
//! acknowledgement forms no quorum with one of the old process.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Hashable, REPLICA_COUNT, Signed, Task};

/// The position of one start among all starts of its replica. A greater one supersedes a lesser.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Incarnation {
    /// Rises when a start has neither the state nor the host of the latest one.
    pub generation: u64,
    /// Rises at each later start of that generation.
    pub restart_count: u64,
}

/// The latest incarnation of each replica that some replica knows, by replica index.
pub type IncarnationVector = [Incarnation; REPLICA_COUNT];

/// One start's claim to an incarnation, signed with its replica's voting key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Registration {
    /// The task.
    pub task_digest: Digest,
    /// The signer's index.
    pub replica_index: u8,
    /// The claimed incarnation.
    pub incarnation: Incarnation,
    /// See [`Provision::host_id`](crate::Provision::host_id).
    pub host_id: Digest,
    /// Distinguishes two starts that claim the same incarnation.
    pub boot_nonce: Digest,
}

impl Hashable for Registration {
    const CONTEXT: &'static str = "onesum v1 replica registration";
}

impl Registration {
    /// Whether replica `replica_index` of `task` signed the registration for itself.
    pub fn is_authentic(signed: &Signed<Self>, task: &Task, replica_index: usize) -> bool {
        let voting_keys = &task.parameters().voting_keys;
        signed.statement.task_digest == task.digest()
            && usize::from(signed.statement.replica_index) == replica_index
            && (voting_keys.get(replica_index)).is_some_and(|key| signed.verify(&[*key]).is_ok())
    }
}

/// What a replica durably knows about its own and its peers' incarnations.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Registry {
    /// The incarnation that was last claimed with this state.
    pub own_incarnation: Incarnation,
    /// Whether this state is from the key ceremony, or a start with it has become a voter.
    pub is_admitted: bool,
    /// By replica index, the first registration seen of the greatest incarnation.
    pub registrations: [Option<Signed<Registration>>; REPLICA_COUNT],
}

impl Registry {
    /// Returns the greatest registered incarnation of each replica.
    pub fn to_vector(&self) -> IncarnationVector {
        (self.registrations.each_ref()).map(|held| {
            held.as_ref()
                .map(|held| held.statement.incarnation)
                .unwrap_or_default()
        })
    }

    /// Whether an incarnation of `replica_index` after `incarnation` is registered.
    pub(crate) fn supersedes(&self, replica_index: u8, incarnation: Incarnation) -> bool {
        self.to_vector()[usize::from(replica_index)] > incarnation
    }

    /// Whether this is an admitted state of `own_index`, of which a later generation is registered.
    pub fn is_replaced(&self, own_index: u8) -> bool {
        let latest = self.to_vector().get(usize::from(own_index)).copied();
        self.is_admitted
            && latest.is_some_and(|latest| latest.generation > self.own_incarnation.generation)
    }

    /// Keeps an authentic `registration` if it is the greatest. The first of two equal claims
    /// stays, so the withheld registration of a dead process cannot displace its successor's.
    pub(crate) fn record_registration(&mut self, registration: &Signed<Registration>) {
        let index = usize::from(registration.statement.replica_index);
        if registration.statement.incarnation > self.to_vector()[index] {
            self.registrations[index] = Some(registration.clone());
        }
    }

    /// Moves to the incarnation after the greatest registered one of `own_index`.
    pub(crate) fn claim_incarnation(
        &mut self,
        own_index: u8,
        host_id: Digest,
        is_predecessor_stopped: bool,
    ) {
        let index = usize::from(own_index);
        let Incarnation {
            generation,
            restart_count,
        } = self.to_vector()[index];
        // The peers of a replaced state may have been replaced after it, and know nothing of that.
        let is_replaced = self.is_replaced(own_index);
        self.is_admitted &= !is_replaced;
        // Only a generation that has had a voter can have restarted.
        let has_voter_host = restart_count > 0
            && (self.registrations[index].iter()).any(|latest| latest.statement.host_id == host_id);
        self.own_incarnation = if self.is_admitted || has_voter_host {
            Incarnation {
                generation,
                restart_count: restart_count + 1,
            }
        } else {
            Incarnation {
                generation: generation + 1,
                // A restart needs only two peers.
                restart_count: (is_predecessor_stopped && !is_replaced).into(),
            }
        };
    }
}
