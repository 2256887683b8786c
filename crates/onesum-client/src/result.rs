//! Verifies a round's result from downloaded bytes. Every way of fetching one ends here.

use std::borrow::Cow;

use bytes::Bytes;
use onesum_protocol::{
    AbortReason, Certificate, Document, EpochChain, EpochError, InclusionProof, MemberList,
    MemberSet, ModelDigest, Receipt, ReceiptError, ReceiptStatement, RoundNumber, Task, Trust,
    VerificationError, VerifiedOutcome, VerifiedSum, Version,
};

use crate::ClientError;

/// The unverified bodies of a round's result requests.
#[derive(Clone, Debug, Default)]
pub struct ResultFiles {
    /// `BASE/epochs`, unless the trust that verifies the round already has its link.
    pub epochs: Option<Bytes>,
    /// `BASE/rounds/R/outcome`.
    pub outcome: Bytes,
    /// The previous round's outcome, unless this is the first round of the task or of an epoch.
    pub previous_outcome: Option<Bytes>,
    /// `BASE/rounds/R/sum`, the result file, unless the round was aborted.
    pub sum: Option<Bytes>,
    /// `BASE/rounds/R/members/DEVICE`, to check a receipt without the member list.
    pub inclusion_proof: Option<Bytes>,
    /// `BASE/rounds/R/members`, for the full audit.
    pub members: Option<Bytes>,
}

/// A round's verified result.
#[derive(Clone, Debug)]
pub struct RoundResult {
    /// The certified outcome.
    pub outcome: VerifiedOutcome,
    /// The sum, unless the round was aborted.
    pub sum: Option<VerifiedSum>,
    /// The member list, after a full audit.
    pub members: Option<MemberList>,
    /// Whether the members' commitments were added, and are what the sum opens. Without that, the check
    /// relies on the replicas' sums of them. Only an audit adds them, and only until they expire.
    pub are_commitments_added: bool,
    /// Whether a receipt was given and is proven to be in the member list. With a receipt, this is
    /// false only after an abort for lost storage.
    pub is_receipt_included: bool,
}

impl RoundResult {
    /// The round's number.
    pub fn round(&self) -> RoundNumber {
        self.outcome.outcome().round()
    }

    /// The number of members.
    pub fn member_count(&self) -> u32 {
        self.outcome.outcome().members.count
    }

    /// Why the round has no sum, or `None` if it has one.
    pub fn abort_reason(&self) -> Option<AbortReason> {
        get_abort_reason(&self.outcome)
    }

    /// The certified model that every member signed.
    pub fn model_digest(&self) -> ModelDigest {
        self.outcome.outcome().model_digest
    }

    /// The set whose sum the aggregator could unmask although the round was aborted, if any. A
    /// version 1 abort does not record it.
    pub fn released_set(&self) -> Option<MemberSet> {
        self.outcome.outcome().verdict.released_set()
    }
}

impl ResultFiles {
    /// Checks the certificate, the chain, every row of the sum, and the inclusion of
    /// `receipt`. With [`Self::members`] it also runs the full audit. Blocks on the CPU.
    pub fn verify(
        &self,
        trust: &Trust,
        round: RoundNumber,
        receipt: Option<&Receipt>,
    ) -> Result<RoundResult, ClientError> {
        self.verify_with(trust, round, receipt, |outcome| {
            match (&self.sum, get_abort_reason(outcome)) {
                (Some(bytes), _) => Ok(Some(outcome.verify_sum(bytes)?)),
                (None, Some(_)) => Ok(None),
                (None, None) => Err(ClientError::MissingFile("sum")),
            }
        })
    }

    /// Like [`Self::verify`], with `check_sum` in place of the check of [`Self::sum`].
    pub(crate) fn verify_with(
        &self,
        trust: &Trust,
        round: RoundNumber,
        receipt: Option<&Receipt>,
        check_sum: impl FnOnce(&VerifiedOutcome) -> Result<Option<VerifiedSum>, ClientError>,
    ) -> Result<RoundResult, ClientError> {
        let trust = &*self.apply_epochs(trust)?;
        let receipt = receipt
            .map(|receipt| check_receipt(trust, round, receipt))
            .transpose()?;
        let outcome = verify_outcome(&trust.task, round, &self.outcome)?;
        let previous = match (find_previous_round(&outcome), &self.previous_outcome) {
            (Some(previous_round), Some(bytes)) => {
                Some(verify_outcome(&trust.task, previous_round, bytes)?)
            }
            (Some(_), None) => return Err(ClientError::MissingFile("previous outcome")),
            (None, _) => None,
        };
        outcome.verify_chain(previous.as_ref())?;
        let sum = check_sum(&outcome)?;
        let members = self
            .members
            .as_ref()
            .map(|bytes| outcome.audit_members(bytes))
            .transpose()?;
        let receipt = receipt.filter(|_| requires_inclusion_proof(&outcome));
        if let Some(receipt) = receipt {
            match (&members, &self.inclusion_proof) {
                (Some(members), _) => outcome.verify_listed(receipt, members)?,
                (None, Some(proof)) => verify_proof(&outcome, receipt, proof)?,
                (None, None) => {
                    return Err(ClientError::MissingFile("inclusion proof or member list"));
                }
            }
        }
        Ok(RoundResult {
            // The entries of earlier versions contain their commitments.
            are_commitments_added: sum.is_some()
                && members.is_some()
                && outcome.outcome().version != Version::V3,
            outcome,
            sum,
            members,
            is_receipt_included: receipt.is_some(),
        })
    }

    /// Returns `trust` at the later of its own epoch and the last of [`Self::epochs`].
    fn apply_epochs<'a>(&self, trust: &'a Trust) -> Result<Cow<'a, Trust>, ClientError> {
        let Some(bytes) = &self.epochs else {
            return Ok(Cow::Borrowed(trust));
        };
        match trust.advance_to(&EpochChain::from_bytes(bytes).map_err(VerificationError::from)?) {
            Err(EpochError::Outdated { .. }) => Ok(Cow::Borrowed(trust)),
            result => result.map(Cow::Owned).map_err(ClientError::Epoch),
        }
    }
}

/// Returns the round whose outcome the chain check of `outcome` needs, if any.
pub fn find_previous_round(outcome: &VerifiedOutcome) -> Option<RoundNumber> {
    (outcome.outcome().round().previous()).filter(|_| !outcome.starts_chain())
}

/// Checks the encoded outcome certificate of `round`, but not its link to the previous one.
pub fn verify_outcome(
    task: &Task,
    round: RoundNumber,
    bytes: &[u8],
) -> Result<VerifiedOutcome, VerificationError> {
    VerifiedOutcome::new(Certificate::from_bytes(bytes)?, task, round)
}

/// Checks the encoded proof that the receipted entry is a member.
pub fn verify_proof(
    outcome: &VerifiedOutcome,
    receipt: &ReceiptStatement,
    bytes: &[u8],
) -> Result<(), VerificationError> {
    outcome.verify_inclusion(receipt, &InclusionProof::from_bytes(bytes)?)
}

/// Returns the statement of an authentic receipt for `round`.
pub fn check_receipt<'a>(
    trust: &Trust,
    round: RoundNumber,
    receipt: &'a Receipt,
) -> Result<&'a ReceiptStatement, ClientError> {
    let is_superseded = || {
        let ReceiptStatement {
            task_digest, round, ..
        } = receipt.statement;
        trust.task.for_round(round).epoch().is_some()
            && trust.task.for_round(round).descends_from(task_digest)
            && receipt.verify(&trust.list_known_receipt_keys()).is_ok()
    };
    let statement = match receipt.verify_receipt(trust) {
        Err(ReceiptError::WrongTask) if is_superseded() => {
            return Err(ClientError::ReceiptSuperseded(receipt.statement.round));
        }
        result => result?,
    };
    if statement.round != round {
        let receipt_round = statement.round;
        return Err(VerificationError::ReceiptForOtherRound {
            receipt_round,
            round,
        }
        .into());
    }
    Ok(statement)
}

pub(crate) fn get_abort_reason(outcome: &VerifiedOutcome) -> Option<AbortReason> {
    outcome.outcome().verdict.abort_reason()
}

/// A round whose storage was lost may have lost entries too, so an omission proves nothing.
pub fn requires_inclusion_proof(outcome: &VerifiedOutcome) -> bool {
    get_abort_reason(outcome) != Some(AbortReason::StorageLost)
}

/// Bounds the size of an encoded member list of any release: a header, a count and the entries.
pub fn compute_list_size(member_count: u32) -> usize {
    // Entries had 32 more bytes before release 0.5.
    9 + (onesum_protocol::Entry::SIZE + 32) * member_count as usize
}
