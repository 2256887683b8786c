//! What an aggregator can try against a published round, alone or with a colluding member.

use aes::cipher::{KeyIvInit, StreamCipher};
use onesum_crypto::Commitment;
use onesum_crypto::v1::{Blinding, OpeningError, commit_update, verify_opening};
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
    let sum = verify_outcome(&FIXTURE, PUBLISHED.outcome).verify_sum(&encode_sum(&PUBLISHED.sum));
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
            genuine.verify_sum(&altered),
            Err(VerificationError::SumDigestMismatch)
        );
        let verdict = ResultInput::certify_sum(PUBLISHED.outcome, altered).check(&FIXTURE.trust);
        assert!(
            matches!(verdict, Err(Step::Decode | Step::Range | Step::Opening)),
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
    let members = build_list(PUBLISHED.members.entries()[..999].to_vec());
    let last_update = build_update(list_selected(&ROUND).nth(999).unwrap());
    let sum: [i64; DIMENSION] =
        std::array::from_fn(|index| PUBLISHED.sum[index] - i64::from(last_update[index]));
    let outcome = FIXTURE.build_published_outcome(&ROUND, Digest::default(), &members, &sum);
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
        verdict: Verdict::Aborted(AbortReason::StorageLost),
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
fn a_member_that_cancels_the_other_commitments_fails_the_certified_blinding_sum() {
    let (layout, target) = (ROUND.task().layout(), [42; DIMENSION]);
    let (&last_entry, others) = PUBLISHED.members.entries().split_last().unwrap();
    let valid_entries = ROUND.validate_entries(others).unwrap();
    let others_commitment: Commitment = valid_entries.iter().map(ValidEntry::commitment).sum();
    let round_key = FIXTURE.derive_round_key(ROUND.number());
    let own_secrets =
        round_key.decapsulate(&ROUND, last_entry.device_id(), &last_entry.encapsulation);
    let own_blinding = own_secrets.unwrap().blinding;
    let total = commit_update(layout, &target, &own_blinding).unwrap();
    let device = FIXTURE.derive_device(list_selected(&ROUND).nth(999).unwrap());
    let commitment = (total - others_commitment).to_bytes();
    let rogue_entry = sign_again(
        &device,
        &Entry {
            commitment,
            ..last_entry
        },
    );
    let members = build_list([others, &[rogue_entry]].concat());
    let sum = target.map(i64::from);

    // With a blinding sum of the aggregator's choice, the forgery would pass every check.
    assert_eq!(
        verify_opening(layout, 1000, &sum, &own_blinding, &total),
        Ok(())
    );
    let outcome = FIXTURE.build_published_outcome(&ROUND, Digest::default(), &members, &sum);
    assert_eq!(
        outcome.to_release().unwrap().commitment_sum,
        total.to_bytes()
    );
    let outcome = verify_outcome(&FIXTURE, outcome);
    assert!(outcome.audit_members(&members.to_bytes()).is_ok());
    assert_eq!(
        outcome.verify_sum(&encode_sum(&sum)),
        Err(OpeningError::Mismatch.into())
    );
}

#[test]
fn a_collision_of_the_linear_hash_fails_the_range_check() {
    let collision = build_hash_collision();
    let fixture = Fixture::new(collision.len() as u32);
    let (layout, blinding) = (fixture.trust.task.layout(), Blinding::default());

    // Its values do not fit an i32, so show by linearity that it commits to the identity.
    let commit_bits = |extract: fn(i64) -> i64| {
        let values: Vec<_> = collision
            .iter()
            .map(|&value| extract(value) as i32)
            .collect();
        commit_update(layout, &values, &blinding).unwrap()
    };
    let high_part = (0..30).fold(commit_bits(|value| value >> 30), |point, _| point + point);
    assert_eq!(
        high_part + commit_bits(|value| value & ((1 << 30) - 1)),
        Commitment::default()
    );

    // The true sum of the empty list is zero. The largest count gives the widest range.
    let round = fixture.derive_round(RoundNumber::FIRST);
    let verify_sum = |sum: &[i64]| {
        let mut outcome =
            fixture.build_published_outcome(&round, Digest::default(), &MemberList::default(), sum);
        outcome.members.count = layout.max_clients();
        verify_outcome(&fixture, outcome).verify_sum(&encode_sum(sum))
    };
    assert!(verify_sum(&vec![0; collision.len()]).is_ok());
    assert!(matches!(
        verify_sum(&collision),
        Err(VerificationError::Opening(OpeningError::Range { .. }))
    ));
}

/// Builds `(g_1, -g_0, 0, 0)` from the polynomials' definition in `docs/cryptography-v1.md`.
fn build_hash_collision() -> Vec<i64> {
    const DEGREE: usize = 4096;
    let key = blake3::derive_key("onesum v1 commitment polynomial", &[]);
    let mut bytes = vec![0; 2 * DEGREE * 8];
    ctr::Ctr32BE::<aes::Aes256>::new(&key.into(), &[0; 16].into()).apply_keystream(&mut bytes);
    let words = bytes.as_chunks().0.iter();
    let coefficients: Vec<_> = words.map(|&word| i64::from_le_bytes(word) >> 6).collect();
    let (first, second) = coefficients.split_at(DEGREE);
    let negated_first = first.iter().map(|value| -value);
    second
        .iter()
        .copied()
        .chain(negated_first)
        .chain([0; 2 * DEGREE])
        .collect()
}
