//! Result verification, from the certificate to the receipt.

use onesum_crypto::v1::OpeningError;
use onesum_crypto::v2::ResultError;
use onesum_protocol::*;
use serde::{Deserialize, Serialize};

use crate::case::{Hex, Input, Step, alter, assert_cases};
use crate::result_cases::build_cases;
use crate::scenario::*;

/// A result. The steps that need an absent field are skipped.
#[derive(Clone, Serialize, Deserialize)]
pub struct ResultInput {
    pub round: RoundNumber,
    pub outcome: Hex,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub epochs: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub previous_outcome: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub result: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub members: Option<Members>,
    /// Changes the commitment list of [`PUBLISHED`], which is too long to repeat in each vector.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub commitments: Option<CommitmentEdit>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Hex>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inclusion_proof: Option<Hex>,
}

/// Replaces the bytes from `start` to `end`.
#[derive(Clone, Serialize, Deserialize)]
pub struct CommitmentEdit {
    pub start: usize,
    pub end: usize,
    pub replacement: Hex,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Members {
    /// The list of [`PUBLISHED`], which is too long to repeat in each vector.
    #[serde(rename = "protocol-members.bin")]
    Published,
    #[serde(untagged)]
    Inline(Hex),
}

impl ResultInput {
    /// Holds only `outcome`, with genuine votes.
    pub fn certify(outcome: Outcome) -> Self {
        Self {
            round: outcome.round(),
            outcome: Hex::encode(&FIXTURE.certify(outcome)),
            epochs: None,
            previous_outcome: None,
            result: None,
            members: None,
            commitments: None,
            receipt: None,
            inclusion_proof: None,
        }
    }

    /// Holds `result`, and genuine votes for its digest instead of the `sum_digest` of `outcome`.
    pub fn certify_result(mut outcome: Outcome, result: Vec<u8>) -> Self {
        if let Verdict::Published { sum_digest, .. } = &mut outcome.verdict {
            *sum_digest = Digest::hash_bytes(&result);
        }
        Self {
            result: Some(Hex(result)),
            ..Self::certify(outcome)
        }
    }

    /// Holds `encoded_list`, and genuine votes for its digest instead of the digest in `outcome`.
    pub fn certify_list(outcome: Outcome, encoded_list: Vec<u8>) -> Self {
        let outcome = Outcome {
            list_digest: Digest::hash_bytes(&encoded_list),
            ..outcome
        };
        Self {
            members: Some(Members::Inline(Hex(encoded_list))),
            ..Self::certify(outcome)
        }
    }
}

impl Input for ResultInput {
    fn check(&self, trust: &Trust) -> Result<(), Step> {
        let trust = &match &self.epochs {
            Some(epochs) => trust.with_epochs(&epochs.decode()?).unwrap(),
            None => trust.clone(),
        };
        let outcome = VerifiedOutcome::new(self.outcome.decode()?, &trust.task, self.round)?;
        if let Some(previous) = &self.previous_outcome {
            let certificate: Certificate<Outcome> = previous.decode()?;
            let round = certificate.statement.round();
            outcome.verify_chain(Some(&VerifiedOutcome::new(
                certificate,
                &trust.task,
                round,
            )?))?;
        } else if outcome.starts_chain() {
            outcome.verify_chain(None)?;
        }
        if let Some(result) = &self.result {
            outcome.verify_sum(&result.0)?;
        }
        let members = match &self.members {
            Some(Members::Published) => Some(outcome.audit_members(&PUBLISHED.members.to_bytes())?),
            Some(Members::Inline(list)) => Some(outcome.audit_members(&list.0)?),
            None => None,
        };
        if let Some((members, edit)) = members.as_ref().zip(self.commitments.as_ref()) {
            let mut document = PUBLISHED.commitments.clone();
            document.splice(edit.start..edit.end, edit.replacement.0.iter().copied());
            outcome.audit_commitments(members, &document)?;
        }
        let Some(receipt) = &self.receipt else {
            return Ok(());
        };
        let receipt: Receipt = receipt.decode()?;
        let statement = receipt.verify_receipt(trust).map_err(|error| match error {
            ReceiptError::WrongTask => Step::ReceiptTask,
            ReceiptError::Signature(_) => Step::ReceiptSignature,
        })?;
        if let Some(proof) = &self.inclusion_proof {
            outcome.verify_inclusion(statement, &proof.decode()?)?;
        }
        if let Some(members) = &members {
            match outcome.verify_listed(statement, members) {
                Err(VerificationError::Aborted(AbortReason::StorageLost)) => {}
                result => result?,
            }
        }
        Ok(())
    }
}

impl From<VerificationError> for Step {
    fn from(error: VerificationError) -> Self {
        use VerificationError::*;
        match error {
            Decode(_) => Self::Decode,
            Certificate(_) | UnknownSpec => Self::Certificate,
            WrongRound { .. } => Self::Round,
            MemberCountOutOfRange(_) => Self::MemberCount,
            BrokenChain(_) => Self::Chain,
            Aborted(_) | SumDigestMismatch | NoRows => Self::SumDigest,
            Fraud(_) => Self::Row,
            RunNorm => Self::RunNorm,
            NoFraud => Self::Fraud,
            Epoch(error) => error.into(),
            MalformedOpening => Self::OpeningEncoding,
            Opening(OpeningError::Range { .. }) => Self::Range,
            Opening(_) => Self::Opening,
            ImpossibleRelease => Self::Released,
            ModelMismatch(_) => Self::Model,
            InvalidResult(error) => match error {
                ResultError::Encoding(_) => Self::Decode,
                ResultError::MemberCount(_) => Self::MemberCount,
                ResultError::KeyDigest => Self::KeyDigest,
                ResultError::SlotRange => Self::Range,
                ResultError::NoiseNorm => Self::NoiseNorm,
                ResultError::SumNorm => Self::SumNorm,
                ResultError::HashRange => Self::HashRange,
                ResultError::Commitment => Self::Opening,
                ResultError::Hash => Self::Hash,
                ResultError::MaskedSumDigest => Self::MaskedSumDigest,
            },
            MemberListMismatch => Self::List,
            InvalidEntry(_) => Self::Entries,
            CommitmentListMismatch | CommitmentsMissing(_) => Self::CommitmentList,
            CommitmentSumMismatch => Self::CommitmentSum,
            FalseAbortReason(_) => Self::AbortReason,
            ReceiptForOtherRound { .. } => Self::ReceiptRound,
            InvalidInclusionProof => Self::InclusionProof,
            ReceiptOmitted(_) => Self::ReceiptedEntry,
        }
    }
}

#[test]
fn each_case_fails_at_its_step() {
    assert_cases(&build_cases(), &FIXTURE.trust);
}

#[test]
fn an_audit_names_the_invalid_entry_in_a_long_list() {
    let template = PUBLISHED.members.entries()[0];
    let sign_entry = |index| sign_again(&FIXTURE.derive_device(index), &template);
    let mut entries: Vec<_> = list_selected(&ROUND).take(4200).map(sign_entry).collect();
    entries[4199].proof_digest.0[0] ^= 1;
    let members = build_list(entries);
    let outcome = FIXTURE.build_aborted_outcome(&ROUND, Digest::default(), &members);
    let outcome = VerifiedOutcome::new(FIXTURE.certify(outcome), ROUND.task(), ROUND.number());
    let expected = InvalidEntry {
        index: 4199,
        source: EntryError::InvalidSignature,
    };
    assert_eq!(
        outcome.unwrap().audit_members(&members.to_bytes()).err(),
        Some(expected.into())
    );
}

#[test]
fn an_outcome_certificate_belongs_to_one_task() {
    let certificate = FIXTURE.certify(PUBLISHED.outcome);
    assert_eq!(certificate.verify(ROUND.task()), Ok(&certificate.statement));
    let other_task = testing::Fixture::new(8).trust.task;
    assert_eq!(
        certificate.verify(&other_task),
        Err(CertificateError::WrongTask)
    );
    assert_eq!(ABORTED.outcome.to_release(), None);
}

#[test]
fn a_list_keeps_the_first_entry_of_a_device() {
    let first = ABORTED.members.entries()[1];
    let mut members = ABORTED.members.clone();
    let second = alter(&first, |entry| entry.proof_digest.0[0] ^= 1);
    assert_eq!(
        members.push(second),
        Err(DuplicateDevice(first.device_id()))
    );
    assert_eq!(members.find_entry(first.device_id()), Some(&first));
    assert_eq!(members.find_entry(DeviceId([0xff; 16])), None);
    assert_eq!(members.to_set(), ABORTED.outcome.members);
}

#[test]
fn an_abort_must_name_the_decided_release() {
    let release = PUBLISHED.outcome.to_release().unwrap();
    let abort = |reason, released| Outcome {
        verdict: Verdict::Aborted { reason, released },
        ..PUBLISHED.outcome
    };
    let other_rows = alter(&release, |release| release.row_sums_digest.0[0] ^= 1);
    assert!(!PUBLISHED.outcome.is_consistent_with(Some(&other_rows)));
    let named = Some(release.members);
    for (outcome, expected) in [
        (PUBLISHED.outcome, [false, true]),
        (abort(AbortReason::StorageLost, None), [true, false]),
        (abort(AbortReason::StorageLost, named), [false, true]),
        (
            abort(AbortReason::StorageLost, Some(ABORTED.outcome.members)),
            [false, false],
        ),
        (abort(AbortReason::TooFewMembers, None), [true, false]),
        (abort(AbortReason::TooFewMembers, named), [false, false]),
        (abort(AbortReason::CommitmentMismatch, None), [false, false]),
        (abort(AbortReason::CommitmentMismatch, named), [false, true]),
    ] {
        let actual = [None, Some(&release)].map(|release| outcome.is_consistent_with(release));
        assert_eq!(actual, expected, "{:?}", outcome.verdict);
    }
}

#[test]
fn min_member_count_raises_the_floor() {
    let fixture =
        testing::Fixture::with_parameters(|parameters| parameters.min_member_count = 1500);
    let round = fixture.derive_round(ROUND.number());
    for (count, expected) in [
        (1499, Some(VerificationError::MemberCountOutOfRange(1499))),
        (1500, None),
    ] {
        let outcome = alter(&PUBLISHED.outcome, |outcome| {
            (outcome.descriptor, outcome.members.count) = (*round.descriptor(), count)
        });
        assert_eq!(
            VerifiedOutcome::new(fixture.certify(outcome), round.task(), round.number()).err(),
            expected
        );
    }
}

#[test]
fn an_audit_refuses_a_certified_sum_of_other_updates() {
    let members = &PUBLISHED.members;
    let audit = |outcome: Outcome, result: &[u8]| {
        let outcome = verify_outcome(&FIXTURE, outcome);
        outcome.verify_sum(result)?;
        outcome.audit_commitments(
            &outcome.audit_members(&members.to_bytes())?,
            &PUBLISHED.commitments,
        )
    };
    assert_eq!(audit(PUBLISHED.outcome, &PUBLISHED.result), Ok(()));
    let (outcome, result) = publish_other_sum();
    assert_eq!(
        audit(outcome, &result),
        Err(VerificationError::CommitmentSumMismatch)
    );
}

#[test]
fn only_a_later_recovery_or_a_new_binary_excuses_missing_commitments() {
    let is_excused = |signer: &testing::Fixture, round: u64, latest: &testing::Fixture| {
        abort_round(signer, round, Digest::default()).may_lack_commitments(&latest.trust.task)
    };
    let last = Some(&PUBLISHED.outcome);
    assert!(!is_excused(&FIXTURE, 2, &FIXTURE));

    let replaced = FIXTURE.change_roster(last, replace_first_replica);
    assert!(!is_excused(&FIXTURE, 2, &replaced) && !is_excused(&replaced, 3, &replaced));

    let upgraded =
        FIXTURE.change_roster(last, |next| next.trust.measurements.push(Digest([1; 32])));
    assert!(is_excused(&FIXTURE, 2, &upgraded));
    assert!(is_excused(&upgraded, 2 + DESCRIPTOR_LOOKAHEAD, &upgraded));
    assert!(!is_excused(&upgraded, 3 + DESCRIPTOR_LOOKAHEAD, &upgraded));

    let recovered = FIXTURE.recover(last, 1);
    assert!(is_excused(&FIXTURE, 2, &recovered));
    assert!(!is_excused(&recovered, RECOVERED_ROUND.0, &recovered));
}
