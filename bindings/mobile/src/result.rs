//! Verifies a round from its stored files, without the network.

use std::sync::Arc;

use onesum_client::{ClientError, Gap, ResultFiles};
use onesum_protocol::{ModelDigest, RoundNumber, VerificationError};
use onesum_tensors::Schema;

use crate::buffer::copy_to_output;
use crate::error::Result;
use crate::operation::ResultFile;
use crate::{OnesumError, Participant};

/// Why a round has no sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, uniffi::Enum)]
pub enum AbortReason {
    /// Fewer than the task's `minMemberCount` devices joined.
    TooFewMembers,
    /// The unmasked sum failed verification.
    CommitmentMismatch,
    /// The service lost the round's records.
    StorageLost,
    /// The round is in the gap of a recovery, and has no certificate. A receipt for it is void.
    RoundInGap,
}

/// A set of a round's members.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct MemberSet {
    /// The number of members.
    pub count: u32,
    /// The Merkle root of their entries, in hexadecimal.
    pub root: String,
}

/// A round's verified result. It holds the sum in native memory, 8 bytes a value.
#[derive(Debug, uniffi::Object)]
pub struct RoundResult {
    result: Result<onesum_client::RoundResult, Gap>,
    pub(crate) schema: Option<Arc<Schema>>,
}

#[uniffi::export]
impl Participant {
    /// Checks the certificate, the chain, every row of the sum, and the inclusion of the stored
    /// receipt. If the member list was downloaded, it also audits that. An abort is not an error.
    /// After `VerificationFailed`, call `getFraudProof`.
    pub fn verify_result(&self, round: u64) -> Result<Arc<RoundResult>, OnesumError> {
        let (round, trust) = (RoundNumber(round), self.load_trust()?);
        let result = match self.find_gap(&trust.task, round)? {
            Some(gap) => Err(gap),
            None => {
                let (files, receipt) = (self.read_result_files(round)?, self.find_receipt(round)?);
                Ok(self.save_fraud_proof(round, files.verify(&trust, round, receipt.as_ref()))?)
            }
        };
        let schema = match &result {
            Ok(result) => self.load_schema(result.outcome.round().task()),
            Err(_) => self.load_schema(&trust.task),
        };
        Ok(Arc::new(RoundResult::new(result, schema)))
    }
}

impl Participant {
    pub(crate) fn read_result_files(&self, round: RoundNumber) -> Result<ResultFiles> {
        let [outcome, previous_outcome, sum, inclusion_proof, members] = ResultFile::ALL
            .map(|file| Ok::<_, OnesumError>(self.read_result_file(round, file)?.map(Into::into)));
        Ok(ResultFiles {
            epochs: None,
            outcome: outcome?.ok_or(ClientError::MissingFile("outcome"))?,
            previous_outcome: previous_outcome?,
            sum: sum?,
            inclusion_proof: inclusion_proof?,
            members: members?,
        })
    }
}

#[uniffi::export]
impl RoundResult {
    /// Returns the round's number.
    pub fn get_round(&self) -> u64 {
        (self.result.as_ref())
            .map_or_else(|gap| gap.round, |result| result.round())
            .0
    }

    /// Returns the number of members.
    pub fn get_member_count(&self) -> u32 {
        (self.result.as_ref()).map_or(0, |result| result.member_count())
    }

    /// Returns why the round has no sum, or nothing if it has one.
    pub fn get_abort_reason(&self) -> Option<AbortReason> {
        let Ok(result) = &self.result else {
            return Some(AbortReason::RoundInGap);
        };
        result.abort_reason().map(|reason| match reason {
            onesum_protocol::AbortReason::TooFewMembers => AbortReason::TooFewMembers,
            onesum_protocol::AbortReason::CommitmentMismatch => AbortReason::CommitmentMismatch,
            onesum_protocol::AbortReason::StorageLost => AbortReason::StorageLost,
        })
    }

    /// Returns the certified digest of the model that every member named, if the round had one.
    pub fn get_model_digest(&self) -> Option<String> {
        let digest = self.result.as_ref().ok()?.model_digest();
        (digest != ModelDigest::NONE).then(|| digest.to_string())
    }

    /// Returns the set whose sum the service could unmask although the round was aborted, if any.
    pub fn get_released_set(&self) -> Option<MemberSet> {
        self.result
            .as_ref()
            .ok()?
            .released_set()
            .map(|set| MemberSet {
                count: set.count,
                root: set.root.to_string(),
            })
    }

    /// Whether the device has a receipt for the round that is proven to be in the member list.
    pub fn is_receipt_included(&self) -> bool {
        (self.result.as_ref()).is_ok_and(|result| result.is_receipt_included)
    }

    /// Whether every member's entry was audited. The members' commitments are never added.
    pub fn is_audited(&self) -> bool {
        (self.result.as_ref()).is_ok_and(|result| result.members.is_some())
    }

    /// Writes the sum as 64-bit integers in the machine's byte order. `output` must have exactly
    /// 8 bytes for each value.
    pub fn copy_sum(&self, output: &mut [u8]) -> Result<(), OnesumError> {
        copy_to_output("the sum", bytemuck::cast_slice(self.get_sum()?), output)
    }
}

impl RoundResult {
    pub(crate) fn new(
        result: Result<onesum_client::RoundResult, Gap>,
        schema: Option<Arc<Schema>>,
    ) -> Self {
        Self { result, schema }
    }

    pub(crate) fn get_sum(&self) -> Result<&[i64]> {
        let result =
            (self.result.as_ref()).map_err(|gap| OnesumError::RoundAborted(gap.to_string()))?;
        match (&result.sum, result.abort_reason()) {
            (Some(sum), _) => Ok(sum.values()),
            (None, reason) => {
                let reason = reason.expect("a result without a sum is an abort");
                let message = VerificationError::Aborted(reason).to_string();
                Err(OnesumError::RoundAborted(message))
            }
        }
    }
}
