//! What the replicas hold before `onesum recover` ends their epoch.

use onesum_quorum::{LinkRequest, RecoveryBase, ReplicaError, ReplicaRecords, VerifiedState};
use onesum_state::ledger::Links;

/// The result of [`Admin::inspect_replicas`](crate::Admin::inspect_replicas).
pub struct ReplicaInspection {
    pub(crate) results: Vec<Result<ReplicaRecords, ReplicaError>>,
    pub(crate) quorum_size: usize,
}

impl ReplicaInspection {
    /// Whether a replica outside `absent_indexes` has a state of the log.
    pub fn has_state(&self, absent_indexes: &[u8]) -> bool {
        (self.list_records())
            .any(|(index, records)| !absent_indexes.contains(&index) && records.state.is_some())
    }

    /// Whether every quorum includes a replica outside `absent_indexes` that has kept its state. Fewer replicas may
    /// all have missed the latest change.
    pub fn has_latest_state(&self, absent_indexes: &[u8]) -> bool {
        let survivors = (self.list_records())
            .filter(|(index, records)| !absent_indexes.contains(index) && records.is_member);
        survivors.count() + self.quorum_size > self.results.len()
    }

    /// Lists the indexes of the replicas that gave no reply.
    pub fn list_unreachable_replicas(&self) -> impl Iterator<Item = u8> {
        ((0..).zip(&self.results))
            .filter(|(_, result)| matches!(result, Err(ReplicaError::Link(_))))
            .map(|(index, _)| index)
    }

    /// Whether a quorum of replicas are members of the log.
    pub fn has_quorum(&self) -> bool {
        (self.list_records().filter(|(_, one)| one.is_member)).count() >= self.quorum_size
    }

    /// Returns the replicas' latest state.
    pub fn find_latest_state(&self) -> Option<&VerifiedState> {
        select_latest((self.list_records()).filter_map(|(_, records)| records.state.as_ref()))
    }

    /// Whether a replica that must sign the recovery `request` holds a later state than its base, and so refuses it.
    pub fn has_outdated_base(&self, request: &LinkRequest) -> bool {
        let LinkRequest::Recovery {
            base:
                RecoveryBase::State {
                    certified,
                    absent_indexes,
                    ..
                },
            recovery_count,
            ..
        } = request
        else {
            return false;
        };
        (self.list_records())
            .filter(|(index, _)| !absent_indexes.contains(index))
            .filter_map(|(_, records)| Some(records.state.as_ref()?.state()))
            .any(|state| {
                state.recovery_count < *recovery_count && state.is_later_than(&certified.state)
            })
    }

    /// Returns the records of a replica in the latest epoch, if that follows the epoch of `links`.
    pub(crate) fn find_later_epoch(&self, links: &Links) -> Option<&ReplicaRecords> {
        (self.list_records().map(|(_, records)| records))
            .max_by_key(|records| records.trust.task.to_chain().rank())
            .filter(|records| links.precedes_epoch_of(&records.trust.task))
    }

    /// Lists the replies, each with its replica index.
    pub fn list_records(&self) -> impl Iterator<Item = (u8, &ReplicaRecords)> {
        ((0..).zip(&self.results))
            .filter_map(|(index, result)| Some((index, result.as_ref().ok()?)))
    }
}

pub(crate) fn select_latest<'a>(
    states: impl Iterator<Item = &'a VerifiedState>,
) -> Option<&'a VerifiedState> {
    states.reduce(
        |latest, other| match other.state().is_later_than(latest.state()) {
            true => other,
            false => latest,
        },
    )
}
