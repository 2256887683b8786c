//! Checks on a round's result, from the certificate to the full audit.
//!
//! A device runs [`VerifiedOutcome::new`], [`verify_sum`](VerifiedOutcome::verify_sum) and
//! [`verify_inclusion`](VerifiedOutcome::verify_inclusion). An auditor also runs
//! [`audit_members`](VerifiedOutcome::audit_members), and so does not rely on the enclave for the
//! validity of the entries or the sum of their commitments.

use onesum_crypto::Commitment;
use onesum_crypto::v1::{Blinding, OpeningError, verify_opening};

use crate::{
    AbortReason, Certificate, CertificateError, DecodeError, DeviceId, Digest, Document, Hashable,
    InclusionProof, InvalidEntry, MIN_MEMBER_COUNT, MemberList, Outcome, ReceiptStatement, Round,
    RoundNumber, Task, Verdict, decode_sum,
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
    /// Checks the votes, the round number and the member count.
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
        let member_count = outcome.members.count;
        let is_count_permitted = match outcome.verdict {
            Verdict::Published { .. } => task.is_releasable(member_count),
            Verdict::Aborted(_) => member_count <= task.parameters().max_clients,
        };
        if !is_count_permitted {
            return Err(VerificationError::MemberCountOutOfRange(member_count));
        }
        let round = Round::from_trusted_descriptor(task.clone(), outcome.descriptor);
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

    /// Checks that this outcome directly follows `previous`, which is `None` for the first round.
    pub fn verify_chain(&self, previous: Option<&Self>) -> Result<(), VerificationError> {
        let expected = match previous.map(Self::outcome) {
            Some(previous) => (previous.round().next(), previous.digest()),
            None => (RoundNumber::FIRST, Digest::default()),
        };
        if (self.round.number(), self.outcome().previous_digest) != expected {
            return Err(VerificationError::BrokenChain(self.round.number()));
        }
        Ok(())
    }

    /// Checks the encoded sum's digest and range, and that it opens the certified commitments.
    pub fn verify_sum(&self, encoded_sum: &[u8]) -> Result<VerifiedSum, VerificationError> {
        let (commitment_sum, blinding_sum, sum_digest) = match self.outcome().verdict {
            Verdict::Published {
                commitment_sum,
                blinding_sum,
                sum_digest,
            } => (commitment_sum, blinding_sum, sum_digest),
            Verdict::Aborted(reason) => return Err(VerificationError::Aborted(reason)),
        };
        if Digest::hash_bytes(encoded_sum) != sum_digest {
            return Err(VerificationError::SumDigestMismatch);
        }
        let (commitment, blinding) = Commitment::from_bytes(&commitment_sum)
            .zip(Blinding::from_bytes(&blinding_sum))
            .ok_or(VerificationError::MalformedOpening)?;
        let layout = self.round.task().layout();
        let values = decode_sum(encoded_sum, layout.dimension())?;
        verify_opening(
            layout,
            self.outcome().members.count,
            &values,
            &blinding,
            &commitment,
        )?;
        Ok(VerifiedSum(values))
    }

    /// Checks that the receipted entry is a member, from its Merkle path alone.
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

    /// Runs [`Self::verify_members`], validates every entry, and adds up their commitments.
    pub fn audit_members(&self, encoded_list: &[u8]) -> Result<MemberList, VerificationError> {
        let members = self.verify_members(encoded_list)?;
        let mut total = Commitment::default();
        for (batch_index, batch) in members.entries().chunks(AUDIT_BATCH_SIZE).enumerate() {
            let valid_entries =
                self.round
                    .validate_entries(batch)
                    .map_err(|invalid| InvalidEntry {
                        index: batch_index * AUDIT_BATCH_SIZE + invalid.index,
                        ..invalid
                    })?;
            total += valid_entries
                .iter()
                .map(|entry| entry.commitment())
                .sum::<Commitment>();
        }
        let is_releasable = self.round.task().is_releasable(members.count());
        match self.outcome().verdict {
            Verdict::Published { commitment_sum, .. } if commitment_sum != total.to_bytes() => {
                Err(VerificationError::CommitmentSumMismatch)
            }
            Verdict::Aborted(AbortReason::TooFewMembers) if is_releasable => {
                Err(VerificationError::FalseAbortReason(members.count()))
            }
            Verdict::Aborted(AbortReason::CommitmentMismatch) if !is_releasable => {
                Err(VerificationError::FalseAbortReason(members.count()))
            }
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
        match self.outcome().verdict {
            Verdict::Aborted(reason @ AbortReason::StorageLost) => {
                VerificationError::Aborted(reason)
            }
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
        "the outcome has {0} members; a sum needs at least {MIN_MEMBER_COUNT}, and no round exceeds the task's max_clients"
    )]
    MemberCountOutOfRange(u32),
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
    #[error("the member list differs from the certified list")]
    MemberListMismatch,
    #[error("the member list's {0}")]
    InvalidEntry(#[from] InvalidEntry),
    #[error("the members' commitments do not add up to the certified commitment sum")]
    CommitmentSumMismatch,
    #[error(
        "the round's abort reason is impossible with {0} members; the floor is {MIN_MEMBER_COUNT}"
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
    #[error(transparent)]
    Decode(#[from] DecodeError),
}
