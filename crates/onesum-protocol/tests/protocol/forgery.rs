//! What an aggregator can try against a published round.

use onesum_protocol::*;

use crate::case::{Hex, Input, Step, alter, flip_each_byte};
use crate::results::ResultInput;
use crate::scenario::*;

#[test]
fn the_verified_sum_is_the_plain_sum() {
    let mut expected = [0_i64; DIMENSION];
    for update in list_selected(&ROUND).take(1000).map(build_update) {
        expected = std::array::from_fn(|index| expected[index] + i64::from(update[index]));
    }
    let sum = verify_outcome(&FIXTURE, PUBLISHED.outcome).verify_sum(&PUBLISHED.result);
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
    for (index, bit) in (0..DIMENSION).flat_map(|index| (0..48).map(move |bit| (index, bit))) {
        let (outcome, result) =
            FIXTURE.forge_result(&PUBLISHED.outcome, &PUBLISHED.result, |values| {
                values[index] ^= 1 << bit
            });
        assert_eq!(
            genuine.verify_sum(&result),
            Err(VerificationError::SumDigestMismatch)
        );
        let verdict = ResultInput::certify_result(outcome, result).check(&FIXTURE.trust);
        assert_eq!(verdict, Err(Step::Row), "bit {bit} of value {index}");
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
        &|entries| entries[500].header_digest = non_member.header_digest,
        &|entries| entries[500].proof_digest = non_member.proof_digest,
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
