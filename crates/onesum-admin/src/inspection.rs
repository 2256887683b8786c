//! What the replicas hold before `onesum recover` ends their epoch.

use onesum_protocol::{Certificate, EpochChain, Outcome, QUORUM_SIZE, Trust};
use onesum_quorum::{ReplicaError, ReplicaRecords};

/// The result of [`Admin::inspect_replicas`](crate::Admin::inspect_replicas).
pub struct ReplicaInspection(pub(crate) Vec<Result<ReplicaRecords, ReplicaError>>);

impl ReplicaInspection {
    /// Lists the indexes of the replicas that gave no reply.
    pub fn list_unreachable_replicas(&self) -> impl Iterator<Item = u8> {
        ((0..).zip(&self.0))
            .filter(|(_, result)| matches!(result, Err(ReplicaError::Link(_))))
            .map(|(index, _)| index)
    }

    /// Whether a quorum of replicas has state.
    pub fn has_quorum(&self) -> bool {
        (self.list_records().filter(|(_, one)| one.has_state)).count() >= QUORUM_SIZE
    }

    /// Returns the replicas' latest outcome.
    pub fn find_last_outcome(&self) -> Option<&Certificate<Outcome>> {
        (self.list_records())
            .filter_map(|(_, records)| records.last_outcome.as_ref())
            .max_by_key(|last| last.statement.round())
    }

    /// Returns the replicas' latest epoch, if that follows the epoch of `trust`.
    pub fn find_later_epoch(&self, trust: &Trust) -> Option<EpochChain> {
        (self.list_records())
            .map(|(_, records)| records.task.to_chain())
            .max_by_key(EpochChain::recovery_count)
            .filter(|chain| chain.recovery_count() > trust.task.recovery_count())
    }

    /// Lists the replies, each with its replica index.
    pub fn list_records(&self) -> impl Iterator<Item = (u8, &ReplicaRecords)> {
        ((0..).zip(&self.0)).filter_map(|(index, result)| Some((index, result.as_ref().ok()?)))
    }
}
