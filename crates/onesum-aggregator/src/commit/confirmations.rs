//! Decides whether a quorum of replicas has held a watermark at one time.
//!
//! Acknowledgements alone do not show that: a replica can lose its state before the last one arrives,
//! and then catch up from peers that lack the watermark. So each replica of the quorum must confirm
//! the watermark in reply to a request that began after all of them had acknowledged it.

use onesum_protocol::{QUORUM_SIZE, REPLICA_COUNT};
use onesum_state::ledger::Extent;

/// How much of a log each replica's last reply covered. `None` is less than every extent.
pub(super) type ReplicaExtents = [Option<Extent>; REPLICA_COUNT];

/// For each replica, the extents that were known when its last answered request began.
#[derive(Clone, Copy, Default)]
pub(super) struct Confirmations([ReplicaExtents; REPLICA_COUNT]);

impl Confirmations {
    /// Notes the reply to a request that began when the replicas had reported `acknowledged`.
    pub fn record_reply(&mut self, replica_index: usize, acknowledged: ReplicaExtents) {
        self.0[replica_index] = acknowledged;
    }

    /// Whether a quorum has confirmed `extent`. `held` is from the last replies.
    pub fn is_confirmed(&self, held: &ReplicaExtents, extent: Extent) -> bool {
        let list_indexes = |set: u32| (0..REPLICA_COUNT).filter(move |index| set >> index & 1 == 1);
        let has_confirmed = |index: usize, set: u32| {
            held[index] >= Some(extent)
                && list_indexes(set).all(|other| self.0[index][other] >= Some(extent))
        };
        (0_u32..1 << REPLICA_COUNT)
            .filter(|set| set.count_ones() as usize == QUORUM_SIZE)
            .any(|set| list_indexes(set).all(|index| has_confirmed(index, set)))
    }

    /// Whether a quorum has acknowledged `extent`, and a new reply of the replica can help to confirm it.
    pub fn needs_reply(&self, replica_index: usize, held: &ReplicaExtents, extent: Extent) -> bool {
        let mut holders = (0..REPLICA_COUNT).filter(|&index| held[index] >= Some(extent));
        holders.clone().count() >= QUORUM_SIZE
            && holders.any(|index| self.0[replica_index][index] < Some(extent))
            && !self.is_confirmed(held, extent)
    }
}
