//! Brings replicas into a client's epoch.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use onesum_enclave::message::{MIN_PEER_COUNT, Refusal, Reply, Request, Status};
use onesum_protocol::Digest;

use crate::quorum::list_replicas;
use crate::{Quorum, ReplicaError};

impl Quorum {
    /// Brings the replica into this client's epoch, by its host's permit or else by its peers' statuses.
    pub(crate) async fn enter_epoch(&self, replica_index: u8) -> Result<(), ReplicaError> {
        let send_entry = async |peer_statuses| {
            let request = Request::EnterEpoch {
                chain: self.task().to_chain(),
                peer_statuses,
            };
            self.send_request(replica_index, &request).await.map(drop)
        };
        let refusal = match send_entry(Vec::new()).await {
            Err(refusal @ ReplicaError::Refused(Refusal::NotPermitted)) => refusal,
            result => return result,
        };
        let request = &Request::GetStatus {
            challenge: Digest::default(),
            recipient: None,
        };
        let mut calls = FuturesUnordered::new();
        for index in list_replicas().filter(|&index| index != replica_index) {
            calls.push(self.send_request(index, request));
        }
        let mut statuses = Vec::new();
        while let Some(reply) = calls.next().await {
            if let Ok(Reply::Status(reply)) = reply {
                statuses.extend(reply.status.filter(|signed| {
                    Status::verify(signed, self.task(), Digest::default()).is_some()
                }));
            }
            if statuses.len() == MIN_PEER_COUNT {
                return send_entry(statuses).await;
            }
        }
        Err(refusal)
    }
}
