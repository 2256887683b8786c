//! What an aggregator can try against a published round, alone or with a colluding member.

use onesum_crypto::testing::{commit_hash, get_result_parts, hash_masked_sum};
use onesum_crypto::{ResultError, RoundResult};
use onesum_protocol::testing::Fixture;
use onesum_protocol::*;

use crate::case::{Hex, Input, Step, alter, flip_each_byte};
use crate::results::ResultInput;
use crate::scenario::*;

fn verify_outcome(fixture: &Fixture, outcome: Outcome) -> VerifiedOutcome {
    VerifiedOutcome::new(
        fixture.certify(outcome),
        &fixture.trust.task,
        outcome.round(),
    )
    .unwrap()
}

#[test]
fn the_verified_sum_is_the_plain_sum() {
    let mut expected = [0_i64; DIMENSION];
    for update in list_selected(&ROUND).take(1000).map(build_update) {
        expected = std::array::from_fn(|index| expected[index] + i64::from(update[index]));
    }
    let sum = verify_outcome(&FIXTURE, PUBLISHED.outcome)
        .verify_sum(&join_result(&PUBLISHED.sum, &PUBLISHED.opening));
    assert_eq!(sum.unwrap().into_values(), expected);
}

#[test]
fn an_altered_certificate_is_rejected_even_when_signed_with_the_receipt_key() {
    let genuine = ResultInput::certify(PUBLISHED.outcome);
    for (index, bytes) in flip_each_byte(&genuine.outcome.0).enumerate() {
        let Ok(altered) = Certificate::<Outcome>::from_bytes(&bytes) else {
            continue;
        };
        for certificate in [certify_with_receipt_key(altered.statement), altered] {
            let round = certificate.statement.round();
            let input = ResultInput {
                round,
                outcome: Hex::encode(&certificate),
                ..genuine.clone()
            };
            assert_eq!(
                input.check(&FIXTURE.trust),
                Err(Step::Certificate),
                "byte {index}"
            );
        }
    }
}

/// The enclave never sees the sum, so it certifies whichever digest the aggregator names.
#[test]
fn an_altered_sum_is_rejected_even_when_its_digest_is_certified() {
    let genuine = verify_outcome(&FIXTURE, PUBLISHED.outcome);
    let encoded_sum = encode_sum(&PUBLISHED.sum);
    for bit in 0..8 * encoded_sum.len() {
        let altered = alter(&encoded_sum, |entries| entries[bit / 8] ^= 1 << (bit % 8));
        assert_eq!(
            genuine.verify_sum(&[&altered[..], &PUBLISHED.opening].concat()),
            Err(VerificationError::SumDigestMismatch)
        );
        let verdict = ResultInput::certify_sum(PUBLISHED.outcome, altered).check(&FIXTURE.trust);
        assert!(
            matches!(verdict, Err(Step::Decode | Step::Range | Step::Hash)),
            "bit {bit}"
        );
    }
}

/// The enclave computes the root itself, but takes the list's digest from the aggregator.
#[test]
fn an_altered_list_is_rejected_even_when_its_digest_is_certified() {
    let genuine = verify_outcome(&FIXTURE, PUBLISHED.outcome);
    let non_member = prepare(&ROUND, list_selected(&ROUND).nth(1000).unwrap()).entry;
    type Edit<'a> = &'a dyn Fn(&mut Vec<Entry>);
    let edits: [Edit; 7] = [
        &|entries| entries.truncate(999),
        &|entries| entries.push(non_member),
        &|entries| entries.swap(0, 999),
        &|entries| entries[500] = non_member,
        &|entries| entries[500].commitment = non_member.commitment,
        &|entries| entries[500].body_digest = non_member.body_digest,
        &|entries| entries[500].signature = non_member.signature,
    ];
    for edit in edits {
        let list = build_list(alter(&PUBLISHED.members.entries().to_vec(), edit)).to_bytes();
        assert_eq!(
            genuine.verify_members(&list).err(),
            Some(VerificationError::MemberListMismatch)
        );
        let input = ResultInput::certify_list(PUBLISHED.outcome, list);
        assert_eq!(input.check(&FIXTURE.trust), Err(Step::List));
    }
}

#[test]
fn a_consistent_result_of_999_members_is_rejected() {
    let members = build_list(
        list_selected(&ROUND)
            .take(999)
            .map(|index| FIXTURE.sign_cheap_entry(&ROUND, index)),
    );
    let (outcome, _) = FIXTURE.publish_sum(&ROUND, Digest::default(), &members, &[]);
    let verdict = VerifiedOutcome::new(FIXTURE.certify(outcome), ROUND.task(), ROUND.number());
    assert_eq!(
        verdict.err(),
        Some(VerificationError::MemberCountOutOfRange(999))
    );
}

#[test]
fn an_omission_is_no_proof_of_misbehaviour_after_lost_storage() {
    let receipt = FIXTURE.sign_receipt(RoundNumber::FIRST, &PUBLISHED.members.entries()[999]);
    let outcome = Outcome {
        verdict: STORAGE_LOST,
        ..ABORTED.outcome
    };
    let verdict =
        verify_outcome(&FIXTURE, outcome).verify_listed(&receipt.statement, &ABORTED.members);
    assert_eq!(
        verdict,
        Err(VerificationError::Aborted(AbortReason::StorageLost))
    );
}

#[test]
fn a_member_that_cancels_the_other_commitments_fails_the_masked_sum_digest() {
    // The forger is given the key sum in advance, which a real one learns only after the release.
    let target = vec![42; DIMENSION];
    let (header, opening) = PUBLISHED.opening.split_at(5);
    let mut forged =
        RoundResult::from_opening(&ROUND.to_parameters(), target.clone(), opening).unwrap();
    let hash: Vec<u64> = hash_masked_sum(&forged)
        .0
        .into_iter()
        .map(u64::from)
        .collect();
    get_result_parts(&mut forged)
        .hash_sum
        .copy_from_slice(&hash);
    let result = join_result(&target, &[header, &forged.encode_opening()].concat());

    let (&last_entry, others) = PUBLISHED.members.entries().split_last().unwrap();
    let total = commit_hash(ROUND.task().layout(), &hash);
    let device = FIXTURE.derive_device(list_selected(&ROUND).nth(999).unwrap());
    let commitment = (total - sum_commitments(others).unwrap()).to_bytes();
    let members = build_list(
        [
            others,
            &[sign_again(
                &device,
                &Entry {
                    commitment,
                    ..last_entry
                },
            )],
        ]
        .concat(),
    );
    let verdict = alter(&PUBLISHED.outcome.verdict, |verdict| {
        if let Verdict::Published {
            commitment_sum,
            sum_digest,
            ..
        } = verdict
        {
            (*commitment_sum, *sum_digest) = (total.to_bytes(), Digest::hash_bytes(&result));
        }
    });
    let outcome = verify_outcome(
        &FIXTURE,
        Outcome {
            verdict,
            ..FIXTURE.build_aborted_outcome(&ROUND, Digest::default(), &members)
        },
    );
    assert!(outcome.audit_members(&members.to_bytes()).is_ok());
    assert_eq!(
        outcome.verify_sum(&result),
        Err(ResultError::MaskedSumDigest.into())
    );
}
