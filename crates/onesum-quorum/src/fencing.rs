//! Keeps superseded processes out of the quorums that hold watermarks, ledger marks and outcomes.
//!
//! The client remembers the latest incarnation of each replica that any peer has shown it. So a peer
//! either answered before it registered a new process, which then inherits what the peer held, or
//! the client knows the new process and no longer counts the old one.

use futures::TryFutureExt;
use onesum_enclave::message::{
    Incarnation, Refusal, Registration, Registry, Reply, Request, Status,
};

use crate::gather::gather_matching;
use crate::{Quorum, QuorumError, ReplicaError};

/// An attempt fails only if it reveals a start of some replica.
const MAX_ATTEMPT_COUNT: usize = 4;

impl Quorum {
    /// Sends a swap, which only the latest known voter of the replica carries out.
    pub(crate) async fn call_current_voter(
        &self,
        replica_index: u8,
        request: &Request,
    ) -> Result<Reply, ReplicaError> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let incarnation = self.get_incarnation(replica_index);
            match self.call_caught_up(replica_index, request).await {
                Err(ReplicaError::Refused(Refusal::LaterIncarnation(registry))) => {
                    self.observe_registry(&registry);
                }
                Ok(_) if self.get_incarnation(replica_index) > incarnation => {}
                result => return result,
            }
        }
        Err(Refusal::Superseded.into())
    }

    /// Gathers `required_count` statuses, none of a process that another of them supersedes.
    /// `fetch_status` must fail for a status that [`Self::require_current`] refuses.
    pub(crate) async fn gather_current_statuses<F>(
        &self,
        required_count: usize,
        fetch_status: impl Fn(u8) -> F,
    ) -> Result<Vec<(u8, Status)>, QuorumError>
    where
        F: Future<Output = Result<Status, ReplicaError>>,
    {
        loop {
            let fetch_with_unit_key = |index| fetch_status(index).map_ok(|status| ((), status));
            let (_, statuses) = gather_matching(required_count, fetch_with_unit_key).await?;
            if (statuses.iter()).all(|(_, status)| self.require_current(status).is_ok()) {
                return Ok(statuses);
            }
        }
    }

    /// Fails if a later incarnation than that of the voter which signed `status` is known.
    pub(crate) fn require_current(&self, status: &Status) -> Result<(), Refusal> {
        let is_current =
            status.registry.own_incarnation >= self.get_incarnation(status.replica_index);
        is_current.then_some(()).ok_or(Refusal::Superseded)
    }

    /// Remembers the authentic incarnations in `registry` that are later than the known ones.
    pub(crate) fn observe_registry(&self, registry: &Registry) {
        let mut incarnations = self.0.incarnations.lock();
        for (index, registration) in registry.registrations.iter().enumerate() {
            if let Some(signed) = registration
                && signed.statement.incarnation > incarnations[index]
                && Registration::is_authentic(signed, self.task(), index)
            {
                incarnations[index] = signed.statement.incarnation;
            }
        }
    }

    fn get_incarnation(&self, replica_index: u8) -> Incarnation {
        self.0.incarnations.lock()[usize::from(replica_index)]
    }
}
