//! Reads what a replica holds in its own epoch, and changes nothing.

use onesum_enclave::message::{Refusal, Reply, Request};
use onesum_protocol::{Certificate, Digest, Outcome, Signed, Task};

use crate::{LedgerMark, Quorum, ReplicaError};

/// What a recovery must know of a replica before it ends the replica's epoch.
#[derive(Clone, Debug)]
pub struct ReplicaRecords {
    /// The replica's epoch, whose chain is verified.
    pub task: Task,
    /// Whether it holds that epoch's ratchet. It need not be a voter.
    pub has_state: bool,
    /// Its ledger mark, whose signature the caller must verify.
    pub ledger_mark: Option<Signed<LedgerMark>>,
    /// Its latest outcome, which is verified.
    pub last_outcome: Option<Certificate<Outcome>>,
}

impl Quorum {
    /// Reads one replica's records, whichever epoch it is in.
    pub async fn inspect_replica(&self, replica_index: u8) -> Result<ReplicaRecords, ReplicaError> {
        let request = &Request::GetStatus {
            challenge: Digest::default(),
            recipient: None,
        };
        let mut client = self.clone();
        let mut result = client.send_request(replica_index, request).await;
        if let Err(ReplicaError::Refused(Refusal::OtherEpoch(chain))) = &result {
            let trust = self.0.trust.with_epochs(chain);
            client = self.with_trust(trust.map_err(ReplicaError::from_invalid)?);
            result = client.send_request(replica_index, request).await;
        }
        let Reply::Status(reply) = result? else {
            return Err(ReplicaError::from_unexpected_reply());
        };
        let (task, has_state) = (client.task().clone(), reply.status.is_some());
        let (ledger_mark, last_outcome) = (reply.status)
            .map(|status| (status.statement.ledger_mark, status.statement.last_outcome))
            .unwrap_or_default();
        Ok(ReplicaRecords {
            last_outcome: last_outcome.filter(|outcome| outcome.verify(&task).is_ok()),
            task,
            has_state,
            ledger_mark,
        })
    }
}
