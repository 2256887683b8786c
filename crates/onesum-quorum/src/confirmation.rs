//! Clears the mark of replicas whose hosts could not show that their disks were not reverted.

use futures::future::try_join_all;
use onesum_enclave::message::{MIN_PEER_COUNT, Request};
use onesum_protocol::Digest;

use crate::error::Failures;
use crate::gather::gather_matching;
use crate::{Quorum, QuorumError, ReplicaError};

impl Quorum {
    /// Confirms the state of each replica in `starts`, unless its `unconfirmed_start` has changed.
    /// The caller must have evidence from outside the replicas that their disks were not reverted.
    pub async fn confirm_states(&self, starts: &[(u8, Digest)]) -> Result<(), QuorumError> {
        let confirm_state = |(index, start)| async move {
            let reply = self
                .call_replica(index, &Request::ConfirmState(start))
                .await;
            reply.map_err(|error| Failures(vec![(index, error)]))
        };
        try_join_all(starts.iter().copied().map(confirm_state)).await?;
        Ok(())
    }

    /// Catches a replica up from two of the replicas `confirmed_indexes`, which confirms its state.
    pub async fn confirm_from_peers(
        &self,
        replica_index: u8,
        confirmed_indexes: &[u8],
    ) -> Result<(), QuorumError> {
        let name_replica = |error| Failures(vec![(replica_index, error)]);
        let own = self.fetch_status(replica_index, Digest::default()).await;
        let boot_nonce = own.map_err(name_replica)?.boot_nonce;
        let fetch_confirmed_status = |index| async move {
            let unconfirmed = || ReplicaError::from_invalid("the replica's state is unconfirmed");
            if !confirmed_indexes.contains(&index) {
                return Err(unconfirmed());
            }
            let status = self.fetch_status(index, boot_nonce).await?.status;
            let status = status.filter(|status| status.statement.unconfirmed_start.is_none());
            Ok(((), status.ok_or_else(unconfirmed)?))
        };
        let (_, statuses) = gather_matching(MIN_PEER_COUNT, fetch_confirmed_status).await?;
        let request = Request::CatchUp(statuses.into_iter().map(|(_, status)| status).collect());
        (self.call_replica(replica_index, &request).await).map_err(name_replica)?;
        Ok(())
    }
}
