//! Checks on a round's result, from the certificate to the full audit.
//!
//! A device runs [`VerifiedOutcome::new`], [`verify_sum`](VerifiedOutcome::verify_sum) or a
//! [sample of rows](crate::RowIndex), and [`verify_inclusion`](VerifiedOutcome::verify_inclusion). An
//! auditor also runs [`audit_members`](VerifiedOutcome::audit_members) and
//! [`audit_commitments`](VerifiedOutcome::audit_commitments), and so does not rely on the enclave for
//! the validity of the entries or for the sums of their commitments.

use onesum_crypto::v1::OpeningError;
use onesum_crypto::v2::ResultError;

use crate::codec::HEADER_SIZE;
use crate::{
    AbortReason, Certificate, CertificateError, DecodeError, DeviceId, Digest, Document, Entry,
    Epoch, EpochError, FraudProof, Hashable, InclusionProof, InvalidEntry, MemberList, ModelDigest,
    Outcome, ReceiptStatement, Round, RoundNumber, Task, Verdict, Version, compute_max_result_size,
    legacy,
};

/// Entries validated at a time, which bounds an audit's memory beyond the list itself.
const AUDIT_BATCH_SIZE: usize = 4096;

/// An outcome that a quorum of the task's replicas certified.
#[derive(Clone, Debug)]
pub struct VerifiedOutcome {
    certificate: Certificate<Outcome>,
    round: Round,
}

/// A sum that opens the certified commitments. Only verification constructs one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedSum(Vec<i64>);

impl VerifiedSum {
    /// The exact integer sum of the members' updates.
    pub fn values(&self) -> &[i64] {
        &self.0
    }

    /// Takes the values.
    pub fn into_values(self) -> Vec<i64> {
        self.0
    }
}

impl VerifiedOutcome {
    /// Checks the votes, the round number, the member count and the release that an abort names.
    ///
    /// The count is at most `max_clients` after an abort too, so it bounds the list's download.
    pub fn new(
        certificate: Certificate<Outcome>,
        task: &Task,
        expected_round: RoundNumber,
    ) -> Result<Self, VerificationError> {
        let outcome = certificate.verify(task)?;
        if outcome.round() != expected_round {
            return Err(VerificationError::WrongRound {
                expected: expected_round,
                actual: outcome.round(),
            });
        }
        let task =
            (task.for_descriptor(&outcome.descriptor)).ok_or(VerificationError::UnknownSpec)?;
        let member_count = outcome.members.count;
        let is_count_permitted = match outcome.verdict {
            Verdict::Published { .. } => task.is_releasable(member_count),
            Verdict::Aborted { .. } => member_count <= task.parameters().max_clients,
        };
        if !is_count_permitted {
            return Err(VerificationError::MemberCountOutOfRange(member_count));
        }
        if let (Version::V2 | Version::V3, Verdict::Aborted { reason, released }) =
            (outcome.version, outcome.verdict)
            && !(reason.permits_release(outcome.members, released)
                && released.is_none_or(|set| task.is_releasable(set.count)))
        {
            return Err(VerificationError::ImpossibleRelease);
        }
        let round = Round::from_trusted_descriptor(task.clone(), outcome.descriptor)
            .with_model(outcome.model_digest);
        Ok(Self { certificate, round })
    }

    /// The outcome.
    pub fn outcome(&self) -> &Outcome {
        &self.certificate.statement
    }

    /// The outcome with its votes.
    pub fn certificate(&self) -> &Certificate<Outcome> {
        &self.certificate
    }

    /// The outcome's round, with its model.
    pub fn round(&self) -> &Round {
        &self.round
    }

    /// The size of the encoded member list, in bytes.
    pub fn list_size(&self) -> usize {
        let entry_size = match self.outcome().version {
            Version::V1 | Version::V2 => legacy::Entry::SIZE,
            Version::V3 => Entry::SIZE,
        };
        HEADER_SIZE + size_of::<u32>() + self.outcome().members.count as usize * entry_size
    }

    /// An upper bound on the size of a valid result file, in bytes.
    pub fn max_result_size(&self) -> usize {
        compute_max_result_size(self.round.task())
    }

    /// Whether the chain check needs no previous outcome: this is round 1, or begins an epoch.
    pub fn starts_chain(&self) -> bool {
        self.round.number() == RoundNumber::FIRST || self.find_started_epoch().is_some()
    }

    /// Checks that this outcome directly follows `previous`, which may be `None` if it
    /// [starts a chain](Self::starts_chain).
    ///
    /// The first outcome of an epoch follows the one that the epoch names, or any in a gap. Recoveries
    /// without an outcome between them each have their own gap.
    pub fn verify_chain(&self, previous: Option<&Self>) -> Result<(), VerificationError> {
        let (round, digest) = (self.round.number(), self.outcome().previous_digest);
        let is_linked = match (self.find_started_epoch(), previous.map(Self::outcome)) {
            (Some(epoch), previous) => {
                digest == epoch.get_previous_digest()
                    && previous.is_none_or(|previous| {
                        epoch.follows_outcome(previous)
                            || self.round.task().find_gap(previous.round()).is_some()
                    })
            }
            (None, Some(previous)) => {
                (round, digest) == (previous.round().next(), previous.digest())
            }
            (None, None) => (round, digest) == (RoundNumber::FIRST, Digest::default()),
        };
        (is_linked.then_some(())).ok_or(VerificationError::BrokenChain(round))
    }

    fn find_started_epoch(&self) -> Option<&Epoch> {
        let epoch = self.round.task().epoch();
        epoch.filter(|epoch| epoch.first_round == self.round.number())
    }

    /// Checks the digest of the `result` file, and that its sum opens the certified commitments.
    pub fn verify_sum(&self, result: &[u8]) -> Result<VerifiedSum, VerificationError> {
        let (binding, sum_digest) = match self.outcome().verdict {
            Verdict::Published {
                binding,
                sum_digest,
            } => (binding, sum_digest),
            Verdict::Aborted { reason, .. } => return Err(VerificationError::Aborted(reason)),
        };
        let is_certified = Digest::hash_bytes(result) == sum_digest;
        let values = match self.outcome().version {
            // The rows come first, so that a false `sum_digest` cannot hide a proof of fraud.
            Version::V3 => Some(self.verify_rows(result)?).filter(|_| is_certified),
            Version::V1 | Version::V2 => is_certified
                .then(|| legacy::verify_sum(&self.round, self.outcome(), binding, result))
                .transpose()?,
        };
        values
            .map(VerifiedSum)
            .ok_or(VerificationError::SumDigestMismatch)
    }

    /// Checks from its Merkle path that the receipted entry is a member, and that it signed the
    /// outcome's model.
    ///
    /// `receipt` comes from [`Receipt::verify_receipt`](crate::Receipt::verify_receipt).
    pub fn verify_inclusion(
        &self,
        receipt: &ReceiptStatement,
        proof: &InclusionProof,
    ) -> Result<(), VerificationError> {
        self.check_receipt_round(receipt)?;
        if !proof.is_valid_for(self.outcome().members)
            || proof.entry.device_id() != receipt.device_id
        {
            return Err(VerificationError::InvalidInclusionProof);
        }
        if proof.entry.digest() != receipt.entry_digest {
            return Err(self.explain_omission(receipt));
        }
        if !proof.entry.is_signed_for(&self.round) {
            return Err(VerificationError::ModelMismatch(self.round.model_digest()));
        }
        Ok(())
    }

    /// Checks that the receipted entry is in `members`, the list from [`Self::verify_members`].
    pub fn verify_listed(
        &self,
        receipt: &ReceiptStatement,
        members: &MemberList,
    ) -> Result<(), VerificationError> {
        self.check_receipt_round(receipt)?;
        match members.prove_inclusion(receipt.device_id) {
            Some(proof) => self.verify_inclusion(receipt, &proof),
            None => Err(self.explain_omission(receipt)),
        }
    }

    /// Checks that the encoded list is the certified one. Its entries are not validated.
    pub fn verify_members(&self, encoded_list: &[u8]) -> Result<MemberList, VerificationError> {
        if Digest::hash_bytes(encoded_list) != self.outcome().list_digest {
            return Err(VerificationError::MemberListMismatch);
        }
        let members = MemberList::from_bytes(encoded_list)?;
        if members.to_set() != self.outcome().members {
            return Err(VerificationError::MemberListMismatch);
        }
        Ok(members)
    }

    /// Runs [`Self::verify_members`], and validates every entry. In versions 1 and 2, it also adds up their commitments.
    pub fn audit_members(&self, encoded_list: &[u8]) -> Result<MemberList, VerificationError> {
        let members = self.verify_members(encoded_list)?;
        for (batch_index, batch) in members.entries().chunks(AUDIT_BATCH_SIZE).enumerate() {
            self.round
                .audit_entries(batch)
                .map_err(|invalid| InvalidEntry {
                    index: batch_index * AUDIT_BATCH_SIZE + invalid.index,
                    ..invalid
                })?;
        }
        let is_releasable = self.round.task().is_releasable(members.count());
        match self.outcome().verdict {
            Verdict::Published { binding, .. }
                if binding.get_commitment_sum() != legacy::sum_commitments(members.entries()) =>
            {
                Err(VerificationError::CommitmentSumMismatch)
            }
            Verdict::Aborted {
                reason: AbortReason::TooFewMembers,
                ..
            } if is_releasable => Err(VerificationError::FalseAbortReason(members.count())),
            Verdict::Aborted {
                reason: AbortReason::CommitmentMismatch,
                ..
            } if !is_releasable => Err(VerificationError::FalseAbortReason(members.count())),
            _ => Ok(members),
        }
    }

    fn check_receipt_round(&self, receipt: &ReceiptStatement) -> Result<(), VerificationError> {
        if receipt.round != self.round.number() {
            return Err(VerificationError::ReceiptForOtherRound {
                receipt_round: receipt.round,
                round: self.round.number(),
            });
        }
        Ok(())
    }

    /// An omission is misbehaviour, unless the outcome itself declares that records were lost.
    fn explain_omission(&self, receipt: &ReceiptStatement) -> VerificationError {
        match self.outcome().verdict.abort_reason() {
            Some(reason @ AbortReason::StorageLost) => VerificationError::Aborted(reason),
            _ => VerificationError::ReceiptOmitted(receipt.device_id),
        }
    }
}

/// Why a result was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum VerificationError {
    #[error("the outcome is not certified: {0}")]
    Certificate(#[from] CertificateError),
    #[error("the outcome is for round {actual}; expected round {expected}")]
    WrongRound {
        expected: RoundNumber,
        actual: RoundNumber,
    },
    #[error(
        "the outcome has {0} members; a sum needs the task's min_member_count, and no round exceeds its max_clients"
    )]
    MemberCountOutOfRange(u32),
    #[error(
        "the released set that the abort names contradicts its reason or the task's member limits"
    )]
    ImpossibleRelease,
    #[error("the round's spec is none of the task's known versions")]
    UnknownSpec,
    #[error("the outcome of round {0} does not follow the previous round's outcome")]
    BrokenChain(RoundNumber),
    #[error("the round was aborted: {0}")]
    Aborted(AbortReason),
    #[error("the sum differs from the certified sum")]
    SumDigestMismatch,
    #[error("the certified commitment sum or blinding sum is not a canonical encoding")]
    MalformedOpening,
    #[error("the sum is not the sum of the members' updates: {0}")]
    Opening(#[from] OpeningError),
    #[error("the sum is not the sum of the members' updates: {0}")]
    InvalidResult(#[from] ResultError),
    #[error("the outcome certifies a wrong row of the sum; keep the proof of fraud")]
    Fraud(Box<FraudProof>),
    #[error(
        "the certified sum is longer than the members' updates can add up to; keep the result as proof"
    )]
    RunNorm,
    #[error("the proof shows no wrong row in its outcome")]
    NoFraud,
    #[error("the result of a round before protocol version 3 has no rows; check all of it")]
    NoRows,
    #[error("the chain is invalid: {0}")]
    Epoch(#[from] EpochError),
    #[error("the member list differs from the certified list")]
    MemberListMismatch,
    #[error("the member list's {0}")]
    InvalidEntry(#[from] InvalidEntry),
    #[error("the commitment list is not the one that the members signed")]
    CommitmentListMismatch,
    #[error(
        "the service does not provide the members' commitments, although they have not expired and no upgrade or recovery explains that: {0}"
    )]
    CommitmentsMissing(String),
    #[error("the members' commitments do not add up to the certified commitment sum")]
    CommitmentSumMismatch,
    #[error(
        "the round's abort reason is impossible with {0} members and the task's min_member_count"
    )]
    FalseAbortReason(u32),
    #[error("the receipt is for round {receipt_round}, but the result is for round {round}")]
    ReceiptForOtherRound {
        receipt_round: RoundNumber,
        round: RoundNumber,
    },
    #[error("the inclusion proof does not lead from this device to the certified member list")]
    InvalidInclusionProof,
    #[error(
        "the result omits the receipted update of device {0}; keep the receipt and the result as proof"
    )]
    ReceiptOmitted(DeviceId),
    #[error("the outcome certifies model {0}, which the receipted entry did not sign")]
    ModelMismatch(ModelDigest),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}
