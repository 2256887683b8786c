//! Decoding and verifying a result.

use num_bigint::BigInt;
use onesum_crypto::testing::{Part, ResultParts, commit_hash, get_result_parts, hash_masked_sum};
use onesum_crypto::*;

use crate::harness::{CONTEXT, Published, TestRound, Upload};
use crate::reference::{DEGREE, Model};

fn publish_pair(round: &TestRound) -> Published {
    let staged = [1, 20].map(|value| round.stage_honest(&vec![value; round.layout.dimension()]));
    round.publish_sum([staged.iter().collect()])
}

#[test]
fn nonzero_padding_verifies_only_if_it_is_published() {
    let round = TestRound::new(2, 32, 1000, None);
    let upload = round.prepare_altered(&[1, 2], |part| {
        if let Part::Slots(slots) = part {
            slots[255] = 9;
        }
    });
    let published = round.publish_sum([vec![&round.stage_upload(upload).unwrap()]]);
    assert_eq!(published.verify_result().unwrap(), [1, 2]);
    let truncated = published.alter_result(|parts| parts.slots[2..].fill(0));
    assert_eq!(
        truncated.verify(&published.certified),
        Err(ResultError::Hash)
    );
}

#[test]
fn each_altered_field_fails_its_check() {
    let published = publish_pair(&TestRound::new(1000, 32, 1000, None));
    let verify_altered = |alter_parts: fn(ResultParts)| {
        published
            .alter_result(alter_parts)
            .verify(&published.certified)
            .unwrap_err()
    };
    assert_eq!(
        verify_altered(|parts| parts.slots[0] += 1),
        ResultError::Hash
    );
    assert_eq!(
        verify_altered(|parts| parts.noise[0] += 1),
        ResultError::Hash
    );
    assert_eq!(
        verify_altered(|parts| parts.key_sum[0] += 1),
        ResultError::KeyDigest
    );
    assert_eq!(
        verify_altered(|parts| parts.hash_sum[parts.hash_sum.len() - 1] ^= 1),
        ResultError::Commitment
    );
    // The squares add up to 2^128.
    assert_eq!(
        verify_altered(|parts| parts.noise[..4].fill(i64::MIN)),
        ResultError::NoiseNorm
    );
    // Slots and hash fields both have 42 bits here. A carry leaves the packed integer unchanged.
    let carry_slot = |parts: ResultParts| {
        parts.slots[0] += 1 << 42;
        parts.slots[parts.noise.len()] -= 1;
    };
    assert_eq!(verify_altered(carry_slot), ResultError::SlotRange);
    let carry_field = |parts: ResultParts| {
        parts.hash_sum[0] += 1 << 42;
        parts.hash_sum[1] -= 1;
    };
    assert_eq!(verify_altered(carry_field), ResultError::HashRange);

    let verify_count = |member_count| {
        published.parse_result().verify(&CertifiedSum {
            member_count,
            ..published.certified
        })
    };
    assert!(matches!(
        verify_count(1001),
        Err(ResultError::MemberCount(_))
    ));
    assert!(verify_count(0).is_err());
}

#[test]
fn result_has_one_encoding() {
    let round = TestRound::new(2, 32, 1000, None);
    let published = publish_pair(&round);
    let bytes = &published.bytes;
    let verify_bytes = |bytes: &[u8]| {
        RoundResult::from_bytes(&round.parameters, bytes)?.verify(&published.certified)
    };
    assert!(published.parse_result().to_bytes() == *bytes);
    assert!((0..bytes.len()).all(|length| verify_bytes(&bytes[..length]).is_err()));
    assert_eq!(
        verify_bytes(&[bytes.as_slice(), &[0]].concat()),
        Err(ResultError::Encoding("size"))
    );
    for offset in (0..14).chain((14..bytes.len()).step_by(211)) {
        let mut altered = bytes.clone();
        altered[offset] ^= 0x80;
        assert!(verify_bytes(&altered).is_err(), "offset {offset}");
    }
    assert_eq!(bytes[0], 1);
    let (slots, rest) = bytes[1..].split_at(256 * 6);
    let wide_noise: Vec<_> = rest[..256]
        .iter()
        .flat_map(|byte| i16::from(byte.cast_signed()).to_le_bytes())
        .collect();
    assert_eq!(
        verify_bytes(&[&[2], slots, &wide_noise, &rest[256..]].concat()),
        Err(ResultError::Encoding("noise_size"))
    );
}

#[test]
fn kernel_vectors_of_the_hash_fail_the_noise_check() {
    let round = TestRound::new(163_840, 32, 65_535, None);
    let (model, published) = (Model::new(&round.layout, &CONTEXT), publish_pair(&round));
    assert_eq!((model.block_count, model.block_length), (2, DEGREE));
    let multiple_of_modulus = vec![vec![model.modulus.clone()]];
    let swapped_multipliers = [(1, 1), (0, -1)].map(|(block, sign)| {
        model.multiply_public("hash polynomial", block, &[BigInt::from(sign)])
    });
    for blocks in [multiple_of_modulus, swapped_multipliers.to_vec()] {
        assert!(model.hash_blocks(&blocks).iter().all(|value| *value == 0));
        let forged = published.alter_result(|parts| {
            for (block, values) in blocks.into_iter().enumerate() {
                for (index, value) in values.into_iter().enumerate() {
                    model.add_to_coefficient(parts.slots, parts.noise, (block, index), value);
                }
            }
        });
        let forged = RoundResult::from_bytes(&round.parameters, &forged.to_bytes()).unwrap();
        assert_eq!(
            forged.verify(&published.certified),
            Err(ResultError::NoiseNorm)
        );
    }
}

/// A member that signs `target - sum(other commitments)` makes the enclave certify `target`.
#[test]
fn cancelled_commitments_do_not_open_to_a_chosen_sum() {
    let round = TestRound::new(2, 32, 1000, None);
    let published = publish_pair(&round);
    let forge_result = || published.alter_result(|parts| parts.slots[..2].fill(-5));
    let certify_target = |target: &RoundResult| {
        let (hash, masked_sum_digest) = hash_masked_sum(target);
        let hash: Vec<_> = hash.into_iter().map(u64::from).collect();
        let mut forged = forge_result();
        get_result_parts(&mut forged)
            .hash_sum
            .copy_from_slice(&hash);
        (
            forged,
            CertifiedSum {
                commitment_sum: commit_hash(&round.layout, &hash),
                masked_sum_digest,
                ..published.certified
            },
        )
    };

    // Before the release, the aggregator must guess the key sum. One wrong coefficient is enough.
    let mut guess = forge_result();
    get_result_parts(&mut guess).key_sum[0] += 1;
    let (forged, guessed) = certify_target(&guess);
    assert_eq!(forged.verify(&guessed), Err(ResultError::Hash));

    // Even a correct prediction of the hash fails, unless the whole masked sum was predicted too.
    for masked_sum_digest in [
        guessed.masked_sum_digest,
        published.certified.masked_sum_digest,
    ] {
        let (forged, certified) = certify_target(&forge_result());
        assert_eq!(
            forged.verify(&CertifiedSum {
                masked_sum_digest,
                ..certified
            }),
            Err(ResultError::MaskedSumDigest)
        );
    }
}

/// Every member sends the same upload, so that the keys, the noise and the hash errors all align.
#[test]
fn worst_case_members_decode_exactly_at_max_clients() {
    for (dimension, value_bits, max_clients) in [
        (3, 2, 1024),
        (1000, 32, 65_536),
        (81_920, 32, 65_535),
        (2000, 16, 262_144),
        (700, 32, MAX_CLIENTS),
    ] {
        for (value, sign) in [(i32::MIN, -1), (i32::MAX, 1)] {
            let (round, value) = (
                TestRound::new(dimension, value_bits, max_clients, None),
                value >> (32 - value_bits),
            );
            // The largest single noise value that the proof accepts, to within 2%.
            let staged = (0..60)
                .rev()
                .find_map(|step| {
                    let upload =
                        round.prepare_altered(&vec![value; dimension], |part| match part {
                            Part::Noise(noise) => {
                                noise.fill(0);
                                noise[0] = sign * 20 * step;
                            }
                            Part::Hash(hash) => hash
                                .iter_mut()
                                .for_each(|value| *value = value.wrapping_sub(1)),
                            _ => {}
                        });
                    round.stage_upload(upload).ok()
                })
                .unwrap();

            let single = round.sum_batch(vec![&staged]);
            let (mut sum, mut commitment_sum) =
                (RunningSum::new(&round.parameters), Commitment::default());
            for bit_index in (0..=max_clients.ilog2()).rev() {
                sum.merge(sum.clone()).unwrap();
                commitment_sum += commitment_sum;
                if max_clients >> bit_index & 1 == 1 {
                    sum.merge(single.clone()).unwrap();
                    commitment_sum += staged.upload.claim.commitment;
                }
            }
            let mut key = KeySum::default();
            key.add_seed(&Seed::from_bytes(staged.upload.seed));
            let mut bytes = key.to_bytes();
            for bytes in bytes.as_chunks_mut().0 {
                *bytes = (i32::from_le_bytes(*bytes) * max_clients.cast_signed()).to_le_bytes();
            }
            let published =
                round.release_sum(sum, commitment_sum, &KeySum::from_bytes(&bytes).unwrap());
            assert!(
                get_result_parts(&mut published.parse_result()).noise[0].abs()
                    > 800 * i64::from(max_clients)
            );
            assert!(
                published.verify_result().unwrap()
                    == vec![i64::from(value) * i64::from(max_clients); dimension]
            );
        }
    }
}

/// The aggregator skips the proof check of one member, so everything but the norm is consistent.
#[test]
fn sum_that_no_accepted_members_reach_is_refused() {
    for (norm_bound, bound) in [(Some(1000), 1000), (None, 1 << 32)] {
        let round = TestRound::new(4, 32, 1000, norm_bound);
        let published = publish_pair(&round);
        let verify_offset = |slot_index: usize, value: i64| {
            let mut result = published.alter_result(|parts| {
                parts.slots.fill(0);
                parts.slots[slot_index] = value;
            });
            let (hash, masked_sum_digest) = hash_masked_sum(&result);
            let hash: Vec<_> = hash.into_iter().map(u64::from).collect();
            (get_result_parts(&mut result).hash_sum).copy_from_slice(&hash);
            result.verify(&CertifiedSum {
                commitment_sum: commit_hash(&round.layout, &hash),
                masked_sum_digest,
                ..published.certified
            })
        };
        let max_norm = 2 * 29 * bound / 10;
        assert_eq!(verify_offset(0, -max_norm), Ok(vec![-max_norm, 0, 0, 0]));
        for slot_index in [0, 255] {
            assert_eq!(
                verify_offset(slot_index, max_norm + 1),
                Err(ResultError::SumNorm)
            );
        }
    }
}

/// No check of a result can therefore detect every wrap in a task without a norm bound.
#[test]
fn a_wrapped_sum_can_equal_that_of_honest_uploads() {
    const DIMENSION: usize = 65_536;
    let publish_uploads = |prepare: &dyn Fn(&TestRound, usize) -> Upload| {
        let round = TestRound::new(DIMENSION, 32, 1000, None);
        let stage = |index| round.stage_upload(prepare(&round, index)).unwrap();
        let staged: Vec<_> = (0..16).map(stage).collect();
        let published = round.publish_sum([staged.iter().collect()]);
        let certified = &published.certified;
        (
            published.verify_result().unwrap(),
            certified.member_count,
            certified.key_digest,
            certified.masked_sum_digest,
        )
    };
    // A slot has 43 bits.
    let wrapped = publish_uploads(&|round, _| {
        round.prepare_altered(&vec![0; DIMENSION], |part| {
            if let Part::Slots(slots) = part {
                slots[0] = 1 << 39;
            }
        })
    });
    let honest = publish_uploads(&|round, index| {
        let values = wrapped.0.iter().map(|&value| i32::try_from(value).unwrap());
        round.prepare_honest(&Vec::from_iter(
            values.map(|value| value * i32::from(index == 0)),
        ))
    });
    assert!(wrapped == honest);
}
