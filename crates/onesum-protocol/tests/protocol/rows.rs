//! The check of single rows, and proofs of fraud.

use std::sync::LazyLock;

use onesum_crypto::Fraud;
use onesum_protocol::testing::Fixture;
use onesum_protocol::*;
use serde::{Deserialize, Serialize};

use crate::case::{Case, Hex, Input, Step, alter, assert_cases, flip_each_byte};
use crate::scenario::*;

#[derive(Serialize, Deserialize)]
pub struct FraudInput {
    proof: Hex,
}

impl Input for FraudInput {
    fn check(&self, trust: &Trust) -> Result<(), Step> {
        Ok(self.proof.decode::<FraudProof>()?.verify(trust).map(drop)?)
    }
}

/// A task with several rows, and an outcome and its result file.
static WIDE: LazyLock<(Fixture, Outcome, Vec<u8>)> = LazyLock::new(|| {
    let fixture = Fixture::new(20_000);
    let round = fixture.derive_round(RoundNumber::FIRST);
    let submission = fixture.prepare(&round, 0, &Vec::from_iter(0..20_000));
    let cheap_entries = (1..1000).map(|index| fixture.sign_cheap_entry(&round, index));
    let members = build_list(cheap_entries.chain([submission.entry]));
    let (outcome, result) = fixture.publish_sum(&round, Digest::default(), &members, &[submission]);
    (fixture, outcome, result)
});

fn check_each_row(outcome: &VerifiedOutcome, result: &[u8]) -> Vec<Result<(), VerificationError>> {
    let index = outcome
        .verify_index(&result[outcome.locate_index().unwrap()])
        .unwrap();
    assert_eq!(
        (index.result_size(), index.locate_row(index.row_count())),
        (result.len(), None)
    );
    (0..index.row_count())
        .map(|row| index.check_row(row, &result[index.locate_row(row).unwrap()]))
        .collect()
}

/// Returns the proof against [`PUBLISHED`] with one altered value, as `fixture` certifies it.
pub fn prove_fraud(fixture: &Fixture) -> FraudProof {
    let (outcome, result) = FIXTURE.forge_result(&PUBLISHED.outcome, &PUBLISHED.result, |values| {
        values[6] += 1
    });
    match verify_outcome(fixture, outcome).verify_sum(&result) {
        Err(VerificationError::Fraud(proof)) => *proof,
        verdict => panic!("expected a proof of fraud; got {verdict:?}"),
    }
}

pub fn build_cases() -> Vec<Case<FraudInput>> {
    let valid = prove_fraud(&FIXTURE);
    let edit = |edit: &dyn Fn(&mut FraudProof)| FraudInput {
        proof: Hex::encode(&alter(&valid, edit)),
    };
    let genuine = verify_outcome(&FIXTURE, PUBLISHED.outcome);
    let index_bytes = &PUBLISHED.result[genuine.locate_index().unwrap()];
    let first_row = genuine
        .verify_index(index_bytes)
        .unwrap()
        .locate_row(0)
        .unwrap();
    let correct_row = [&index_bytes[5..], &[0; 4], &PUBLISHED.result[first_row]].concat();
    let changed = FIXTURE.change_roster(None, replace_first_replica);
    let (accept, reject) = (Case::accept, Case::reject);
    vec![
        accept("wrong row", edit(&|_| ())),
        accept(
            "wrong row under a later link",
            edit(&|proof| *proof = prove_fraud(&changed)),
        ),
        reject(
            "votes by the receipt key",
            Step::Certificate,
            edit(&|proof| {
                proof.certificate = certify_with_receipt_key(proof.certificate.statement)
            }),
        ),
        reject(
            "aborted outcome",
            Step::SumDigest,
            edit(&|proof| proof.certificate = FIXTURE.certify(ABORTED.outcome)),
        ),
        reject(
            "row of another outcome",
            Step::Fraud,
            edit(&|proof| proof.certificate = genuine.certificate().clone()),
        ),
        reject(
            "uncertified row",
            Step::Fraud,
            edit(&|proof| proof.evidence.push(0)),
        ),
        reject(
            "correct row",
            Step::Fraud,
            edit(&|proof| {
                (proof.certificate, proof.evidence) =
                    (genuine.certificate().clone(), correct_row.clone())
            }),
        ),
    ]
}

#[test]
fn each_case_fails_at_its_step() {
    assert_cases(&build_cases(), &FIXTURE.trust);
}

#[test]
fn exactly_the_row_of_an_altered_value_gives_a_proof() {
    let (fixture, outcome, result) = &*WIDE;
    let verdicts = check_each_row(&verify_outcome(fixture, *outcome), result);
    assert!(
        verdicts.len() > 1 && verdicts.iter().all(Result::is_ok),
        "{verdicts:?}"
    );
    for (value_index, offset, fraud) in [
        (0, 1, Fraud::Opening),
        (19_999, -1, Fraud::Opening),
        (9_999, 1 << 52, Fraud::Range),
    ] {
        let (outcome, result) =
            fixture.forge_result(outcome, result, |values| values[value_index] += offset);
        let outcome = verify_outcome(fixture, outcome);
        let verdicts = check_each_row(&outcome, &result).into_iter().enumerate();
        let errors =
            Vec::from_iter(verdicts.filter_map(|(row, verdict)| Some((row, verdict.err()?))));
        let [(row_index, error @ VerificationError::Fraud(proof))] = &errors[..] else {
            panic!("expected one proof of fraud; got {errors:?}");
        };
        assert_eq!(outcome.verify_sum(&result).as_ref(), Err(error));
        let expected = ProvenFraud {
            round: RoundNumber::FIRST,
            row_index: *row_index,
            fraud,
        };
        let proof = FraudProof::from_bytes(&proof.to_bytes()).unwrap();
        assert_eq!(proof.verify(&fixture.without_genesis().trust), Ok(expected));
    }
}

#[test]
fn an_uncertified_byte_is_no_verdict() {
    let outcome = verify_outcome(&FIXTURE, PUBLISHED.outcome);
    let index_range = outcome.locate_index().unwrap();
    for (offset, bytes) in flip_each_byte(&PUBLISHED.result).enumerate() {
        let error = match outcome.verify_index(&bytes[index_range.clone()]) {
            Ok(_) => check_each_row(&outcome, &bytes)
                .into_iter()
                .find_map(Result::err),
            Err(error) => Some(error),
        };
        assert_eq!(
            error,
            Some(VerificationError::SumDigestMismatch),
            "byte {offset}"
        );
        assert_eq!(outcome.verify_sum(&bytes).err(), error, "byte {offset}");
    }
}

#[test]
fn a_false_sum_digest_hides_no_proof() {
    let (mut outcome, result) =
        FIXTURE.forge_result(&PUBLISHED.outcome, &PUBLISHED.result, |values| {
            values[0] += 1
        });
    if let Verdict::Published { sum_digest, .. } = &mut outcome.verdict {
        *sum_digest = Digest::default();
    }
    let verdict = verify_outcome(&FIXTURE, outcome).verify_sum(&result);
    assert!(
        matches!(verdict, Err(VerificationError::Fraud(_))),
        "{verdict:?}"
    );
}

#[test]
fn a_removed_roster_cannot_accuse_the_service_before_a_device_that_knows_of_its_removal() {
    let changed = FIXTURE.change_roster(None, replace_first_replica);
    assert_eq!(
        prove_fraud(&FIXTURE).verify(&changed.trust),
        Err(CertificateError::WrongLink.into())
    );
}

#[test]
fn an_abort_has_no_index() {
    let outcome = verify_outcome(&FIXTURE, ABORTED.outcome);
    assert_eq!(outcome.locate_index(), None);
    assert_eq!(
        outcome.verify_index(&PUBLISHED.result).err(),
        Some(VerificationError::Aborted(AbortReason::TooFewMembers))
    );
}
