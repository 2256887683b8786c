//! Clears the mark of replicas whose hosts could not show that their disks were not reverted.

use futures::future::try_join_all;
use onesum_enclave::message::{Request, Status};
use onesum_protocol::Digest;

use crate::{Quorum, QuorumError};

impl Quorum {
    /// Confirms the state of each replica in `starts`, unless its `unconfirmed_start` has changed.
    /// The caller must have evidence from outside the replicas that their disks were not reverted.
    pub async fn confirm_states(&self, starts: &[(u8, Digest)]) -> Result<(), QuorumError> {
        let confirm_state = |(index, unconfirmed_start)| async move {
            let request = Request::ConfirmState {
                task_id: self.0.task_id,
                unconfirmed_start,
            };
            let reply = self.send_request(index, request).await;
            reply.map_err(|error| QuorumError::from_failures([(index, error)]))
        };
        try_join_all(starts.iter().copied().map(confirm_state)).await?;
        Ok(())
    }

    /// Catches a replica up from [`Self::peer_count`] of the replicas `confirmed_indexes`, which
    /// confirms its state in this client's task.
    pub async fn confirm_from_peers(
        &self,
        replica_index: u8,
        confirmed_indexes: &[u8],
    ) -> Result<(), QuorumError> {
        let is_confirmed = |status: &Status| {
            confirmed_indexes.contains(&status.replica_index)
                && (status.tasks.get(&self.0.task_id))
                    .is_some_and(|task| task.unconfirmed_start.is_none())
        };
        let confirm_state = async {
            let own = self.fetch_member_status(replica_index, Digest::default());
            (self.catch_up(replica_index, own.await?.boot_nonce, is_confirmed)).await
        };
        (confirm_state.await).map_err(|error| QuorumError::from_failures([(replica_index, error)]))
    }
}
