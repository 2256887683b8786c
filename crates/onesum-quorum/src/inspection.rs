//! Reads what a replica holds in its own history, and changes nothing.

use onesum_enclave::message::{Role, Status};
use onesum_log::VerifiedState;
use onesum_protocol::{Certificate, Digest, Outcome, Signed, Trust, generate_secret};

use crate::{LedgerMark, Quorum, ReplicaError};

/// What a recovery must know of a replica before it ends the replica's history.
#[derive(Clone, Debug)]
pub struct ReplicaRecords {
    /// The replica's certified state.
    pub state: Option<VerifiedState>,
    /// The trust with the chain of that state, or else the client's.
    pub trust: Trust,
    /// Whether its ballot key is a member's in that state.
    pub is_member: bool,
    /// Whether it has also caught up since its start.
    pub is_voter: bool,
    /// The digest of its binary, as its platform attests it.
    pub measurement: Digest,
    /// Its ledger mark, whose signature the caller must verify.
    pub ledger_mark: Option<Signed<LedgerMark>>,
    /// Its ledger marks of the other tasks, whose signatures the caller must verify.
    pub other_ledger_marks: Vec<Signed<LedgerMark>>,
    /// The last outcome in that state.
    pub last_outcome: Option<Certificate<Outcome>>,
}

impl Quorum {
    /// Reads one replica's records, whichever history it is in.
    pub async fn inspect_replica(&self, replica_index: u8) -> Result<ReplicaRecords, ReplicaError> {
        let certified = self.read_state(replica_index).await?;
        let state = (certified.map(|certified| self.verify_state(&certified))).transpose()?;
        let trust = match &state {
            Some(state) => {
                (state.to_trust(&self.get_trust())).map_err(ReplicaError::from_invalid)?
            }
            None => self.get_trust(),
        };
        let client = self.with_trust(trust.clone());
        let challenge = Digest(*generate_secret());
        let reply = client.fetch_status(replica_index, challenge).await?;
        let ballot_key = reply.attestation.statement.ballot_key;
        let Status {
            mut ledger_marks,
            role,
            ..
        } = reply.status.statement;
        Ok(ReplicaRecords {
            is_member: (state.iter())
                .any(|state| state.state().has_member(replica_index, ballot_key)),
            is_voter: role == Role::Voter,
            last_outcome: (state.as_ref())
                .and_then(|state| state.certified().outcomes.get(&self.0.task_id).cloned()),
            measurement: reply.attestation.statement.measurement,
            state,
            trust,
            ledger_mark: ledger_marks.remove(&self.0.task_id),
            other_ledger_marks: ledger_marks.into_values().collect(),
        })
    }
}
