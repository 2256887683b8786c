//! The checks of one upload, and the enclave's reply.

use curve25519_dalek::Scalar;
use num_bigint::BigUint;
use onesum_crypto::testing::{Fault, Part, prepare_dropout_header, prepare_faulty_upload};
use onesum_crypto::*;
use rand::prelude::*;

use crate::harness::{CHALLENGE_SEED, CONTEXT, TestRound};
use crate::reference::Model;

const PROOF_ERROR: Option<UploadError> = Some(UploadError::Invalid(InvalidUpload::Proof));

#[test]
fn each_fault_is_refused_by_its_check() {
    for round in [
        TestRound::new(1, 2, 1000, None),
        TestRound::new(1000, 16, 500_000, Some(1)),
        TestRound::new(100_000, 32, 65_535, None),
    ] {
        let values = round.sample_update(&mut StdRng::seed_from_u64(1));
        for fault in Fault::ALL {
            let upload = round.prepare_with(&values, |round, id, seed, update, body| {
                prepare_faulty_upload(round, id, seed, update, body, fault)
            });
            let staged = round.stage_upload(upload);
            if fault.has_valid_proof() {
                let outcome =
                    check_batch(&round.parameters, vec![staged.as_ref().unwrap()]).unwrap();
                assert_eq!(outcome.refused[0].1, InvalidUpload::Commitment.into());
            } else {
                assert_eq!(staged.err(), PROOF_ERROR, "{fault:?}");
            }
        }
    }
}

#[test]
fn chunk_size_does_not_change_the_verdict() {
    let round = TestRound::new(163_840, 32, 65_535, None);
    let upload = round.prepare_honest(&vec![5; 163_840]);
    let reply = round.query_enclave(&upload).unwrap();
    for chunk_size in [1, 95, 96, 97, 959, 960, 961, 4096, usize::MAX] {
        assert!(
            round
                .receive_upload(&upload, chunk_size)
                .unwrap()
                .check_reply(&reply)
                .is_ok()
        );
    }
}

#[test]
fn change_in_transit_is_damage_even_if_it_is_not_canonical() {
    let round = TestRound::new(2, 32, 1000, None);
    let upload = round.prepare_honest(&[1, 2]);
    let size = upload.body.len();
    for offset in (0..96)
        .step_by(32)
        .chain((96..size).step_by(500))
        .chain([size - 4])
    {
        let mut damaged = upload.clone();
        damaged.body[offset..][..4].fill(0xff);
        assert_eq!(
            round.receive_upload(&damaged, 1000).err(),
            Some(UploadError::Damaged)
        );
    }
    for length in [0, 95, 96, 1000, size - 1, size + 1] {
        let mut damaged = upload.clone();
        damaged.body.resize(length, 0);
        assert_eq!(
            round.receive_upload(&damaged, 1000).err(),
            Some(UploadError::Damaged)
        );
    }
}

#[test]
fn dropout_header_gets_a_reply_but_no_verdict() {
    let round = TestRound::new(2, 32, 1000, None);
    let mut upload = round.prepare_honest(&[1, 2]);
    let header =
        prepare_dropout_header(&round.parameters, &upload.id, Seed::from_bytes(upload.seed));
    upload.body[..Header::SIZE].copy_from_slice(&header.to_bytes());
    upload.claim.body_digest = header.compute_body_digest();
    assert!(round.query_enclave(&upload).is_ok());
    assert_eq!(round.stage_upload(upload).err(), Some(UploadError::Damaged));
}

#[test]
fn value_outside_int32_verifies_within_the_bound_and_is_refused_at_three_times_it() {
    let round = TestRound::new(65_536, 32, 1000, None);
    let [within, above] = [1 << 39, 3 << 39].map(|value| {
        round.stage_upload(round.prepare_altered(&vec![0; 65_536], |part| {
            if let Part::Slots(slots) = part {
                slots[5] = value;
            }
        }))
    });
    assert_eq!(
        round
            .publish_sum([vec![&within.unwrap()]])
            .verify_result()
            .unwrap()[5],
        1 << 39
    );
    assert_eq!(above.err(), PROOF_ERROR);
}

#[test]
fn error_in_any_one_prime_is_refused() {
    let round = TestRound::new(7, 32, 65_535, None);
    for prime_index in 0..3 {
        let upload = round.prepare_altered(&[1; 7], |part| {
            if let Part::Masked(bytes) = part {
                assert_eq!(bytes.len(), 3 * 960);
                bytes[960 * prime_index] ^= 1;
            }
        });
        assert_eq!(round.stage_upload(upload).err(), PROOF_ERROR);
    }
}

#[test]
fn non_canonical_encodings_are_refused() {
    let round = TestRound::new(2, 32, 1000, None);
    let group_order = BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1_u8;
    for case in 0..2 {
        let upload = round.prepare_altered(&[1, 2], |part| match (case, part) {
            (0, Part::Masked(bytes)) => {
                bytes[..4].copy_from_slice(&1_073_643_521_u32.to_le_bytes())
            }
            (1, Part::Products(bytes)) => {
                let congruent = BigUint::from_bytes_le(&bytes[..32]) + &group_order;
                bytes[..32].copy_from_slice(&congruent.to_bytes_le());
            }
            _ => {}
        });
        assert_eq!(
            round.stage_upload(upload).err(),
            Some(InvalidUpload::Encoding.into()),
            "case {case}"
        );
    }
}

/// A gap entry modulo the group order could complete any norm. A 64-bit share cannot, and the check
/// does not wrap at a power of two.
#[test]
fn gap_entries_are_bounded_integers() {
    let round = TestRound::new(7, 32, 65_535, None);
    let upload = round.prepare_altered(&[1; 7], |part| {
        if let Part::Shares(bytes) = part {
            // Two rows and two gap rows, all of 64-bit integers.
            assert_eq!(bytes.len(), 4 * 256 * 8);
            // Four zeros of the gap row become 2^63 in magnitude, which adds 2^128 to the squares.
            (100..104).for_each(|index| bytes[(256 + index) * 8 + 7] ^= 0x80);
        }
    });
    assert_eq!(round.stage_upload(upload).err(), PROOF_ERROR);
}

#[test]
fn altered_query_gets_no_reply() {
    let round = TestRound::new(2, 32, 1000, None);
    let upload = round.prepare_honest(&[1, 2]);
    for case in 0..5 {
        let mut altered = upload.clone();
        match case {
            0..3 => altered.body[32 * case] ^= 1,
            3 => altered.id[0] ^= 1,
            _ => altered.seed[0] ^= 1,
        }
        assert_eq!(
            round.query_enclave(&altered).err(),
            Some(TagError),
            "case {case}"
        );
    }
    let mut other_context = TestRound::new(2, 32, 1000, None);
    other_context.parameters = RoundParameters::new(&round.layout, &[8; 32]);
    for other in [
        other_context,
        TestRound::new(3, 32, 1000, None),
        TestRound::new(2, 31, 1000, None),
        TestRound::new(2, 32, 1001, None),
        TestRound::new(2, 32, 1000, Some(9)),
    ] {
        assert_eq!(other.query_enclave(&upload).err(), Some(TagError));
    }
}

#[test]
fn replay_gets_identical_bytes_and_a_chosen_challenge_reveals_only_what_the_upload_does() {
    let mut round = TestRound::new(7, 32, 65_535, None);
    let upload = round.prepare_honest(&[1; 7]);
    let expected = round.query_enclave(&upload).unwrap().to_bytes();
    for challenge_seed in [[0; 32], [0xff; 32]] {
        let seed = Seed::from_bytes(upload.seed);
        let reply = round
            .responder
            .answer_query(
                &round.parameters,
                &upload.id,
                &seed,
                &upload.get_header(),
                &challenge_seed,
            )
            .unwrap();
        assert!(
            reply.to_bytes()[..24] != expected[..24] && reply.to_bytes()[24..] == expected[24..]
        );
        // The aggregator computes the 24 bytes that changed from the upload alone.
        round.challenge = Challenge::new(&round.parameters, &challenge_seed);
        assert!(
            round
                .receive_upload(&upload, 4096)
                .unwrap()
                .check_reply(&reply)
                .is_ok()
        );
        assert!(round.query_enclave(&upload).unwrap().to_bytes() == expected);
    }
}

#[test]
fn corrupt_reply_fails_and_a_second_reply_passes() {
    let round = TestRound::new(7, 32, 65_535, None);
    let upload = round.prepare_honest(&[1; 7]);
    let (received, bytes) = (
        round.receive_upload(&upload, 4096).unwrap(),
        round.query_enclave(&upload).unwrap().to_bytes(),
    );
    let parse_reply = |bytes: &[u8]| Reply::from_bytes(&round.layout, bytes);
    for offset in (0..24)
        .step_by(4)
        .chain([0, 256, 512, 513, 769, 1025].map(|index| 24 + 32 * index))
    {
        let mut corrupt = bytes.clone();
        corrupt[offset] ^= 1;
        assert_eq!(
            received.check_reply(&parse_reply(&corrupt).unwrap()).err(),
            Some(InvalidUpload::Proof)
        );
        corrupt[offset + if offset < 24 { 3 } else { 31 }] = 0xff;
        assert!(parse_reply(&corrupt).is_none());
    }
    assert!(parse_reply(&bytes[..bytes.len() - 32]).is_none());
    assert!(received.check_reply(&parse_reply(&bytes).unwrap()).is_ok());
}

#[test]
fn leaked_challenge_lets_an_error_pass_only_its_own_pair() {
    let round = TestRound::new(163_840, 32, 65_535, None);
    let model = Model::new(&round.layout, &CONTEXT);
    let [(_, leaked), (row_weights, other)] =
        [0, 1].map(|pair| model.sample_challenge(&CHALLENGE_SEED, pair));
    // The message is zero except for `(r_1, -r_0)`, and the device claims that it is all zero.
    let upload = round.prepare_altered(&vec![0; 163_840], |part| match part {
        Part::Slots(slots) => {
            (slots[0], slots[model.slot_count * model.block_length]) = (leaked[1], -leaked[0])
        }
        Part::Noise(noise) => noise.fill(0),
        Part::Projections(projections) => projections.fill(0),
        _ => {}
    });
    let (received, reply) = (
        round.receive_upload(&upload, 4096).unwrap(),
        round.query_enclave(&upload).unwrap(),
    );
    assert!(received.check_reply(&reply).is_err());

    // Correcting only the second pair's residues makes the whole check pass.
    let column = model.sample_matrix(&upload.id, &upload.body[..32])[0];
    let weight: i64 = column
        .iter()
        .zip(row_weights)
        .map(|(entry, weight)| i64::from(*entry) * weight)
        .sum();
    let error = i128::from(weight) * i128::from(other[0] * leaked[1] - other[1] * leaked[0]);
    let mut bytes = reply.to_bytes();
    for (residue, (prime, _)) in bytes.as_chunks_mut().0[model.primes.len()..]
        .iter_mut()
        .zip(model.primes)
    {
        *residue = ((i128::from(u32::from_le_bytes(*residue)) + error).rem_euclid((*prime).into())
            as u32)
            .to_le_bytes();
    }
    assert!(
        received
            .check_reply(&Reply::from_bytes(&round.layout, &bytes).unwrap())
            .is_ok()
    );
}
