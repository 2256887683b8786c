//! Opening the commitments of the reference.

use curve25519_dalek::{RistrettoPoint, Scalar};
use hex::FromHex;
use num_bigint::BigInt;
use onesum_crypto::v1::*;
use onesum_crypto::v2::Commitment;
use onesum_crypto::{Backend, MAX_CLIENTS, MAX_DIMENSION, MemberCountError};
use rand::prelude::*;

use crate::reference::{self, HASH_DEGREE};
use crate::{get_value_range, sample_update, scale_update};

/// Dimension, value width and client limit, on both sides of each change of packing.
const SHAPES: [(usize, u32, u32); 9] = [
    (1, 32, 65_535),
    (127, 2, 1),
    (1276, 32, 65_535),
    (10_240, 32, 65_535),
    (10_241, 32, 65_535),
    (8193, 32, 500_000),
    (16_384, 31, 65_535),
    (20_481, 16, 1000),
    (86_101, 3, 2),
];

#[test]
fn commitment_matches_big_integer_reference_on_every_backend() {
    let mut rng = StdRng::seed_from_u64(1);
    for (dimension, value_bits, max_clients) in SHAPES {
        let layout = Layout::new(dimension, value_bits, max_clients).unwrap();
        let (update, blinding) = (sample_update(&layout, &mut rng), sample_blinding(&mut rng));
        let sum = scale_update(&update, 1);
        let commitment = commit_update(&layout, &update, &blinding);
        for backend in Backend::list_supported() {
            backend.run_scoped(|| {
                assert_eq!(
                    verify_opening(&layout, 1, &sum, &blinding, &commitment),
                    Ok(())
                );
            });
        }
    }
}

#[test]
fn sum_of_commitments_opens_only_to_the_sum() {
    let mut rng = StdRng::seed_from_u64(2);
    for (dimension, value_bits, max_clients) in SHAPES {
        let layout = Layout::new(dimension, value_bits, max_clients).unwrap();
        let member_count = max_clients.min(3);
        let (mut sum, mut blinding_sum, mut commitment) = (
            vec![0; dimension],
            Blinding::default(),
            Commitment::default(),
        );
        for _ in 0..member_count {
            let (update, blinding) = (sample_update(&layout, &mut rng), sample_blinding(&mut rng));
            commitment += commit_update(&layout, &update, &blinding);
            blinding_sum += &blinding;
            for (sum, value) in sum.iter_mut().zip(update) {
                *sum += i64::from(value);
            }
        }
        let verify = |sum: &[i64], blinding: &Blinding| {
            verify_opening(&layout, member_count, sum, blinding, &commitment)
        };
        assert_eq!(verify(&sum, &blinding_sum), Ok(()), "{layout:?}");
        assert_eq!(
            verify(&sum, &Blinding::default()),
            Err(OpeningError::Mismatch)
        );
        for index in [0, dimension / 2, dimension - 1] {
            let mut altered = sum.clone();
            altered[index] += if sum[index] < 0 { 1 } else { -1 };
            assert_eq!(
                verify(&altered, &blinding_sum),
                Err(OpeningError::Mismatch),
                "{layout:?}, index {index}"
            );
        }
    }
}

#[test]
fn commitment_equals_plain_pedersen_on_derived_generators() {
    let layout = Layout::new(2_000_000, 32, 65_535).unwrap();
    let multipliers = reference::sample_multipliers(layout.dimension());
    let derive_value_generator = |index: usize| {
        let multiplier = &multipliers[index - index % HASH_DEGREE..][..HASH_DEGREE];
        let column: Vec<BigInt> = (0..HASH_DEGREE)
            .map(|row| {
                reference::get_rotated_coefficient(multiplier, index % HASH_DEGREE, row).into()
            })
            .collect();
        reference::commit_fields(&column, reference::get_hash_bits(&layout).unwrap())
    };
    let blinding = sample_blinding(&mut StdRng::seed_from_u64(3));
    let mut expected: RistrettoPoint =
        reference::derive_generator(0) * Scalar::from_bytes_mod_order(blinding.to_bytes());
    let mut update = vec![0; layout.dimension()];
    for (index, value) in [
        (0, i32::MIN),
        (4095, i32::MAX),
        (4096, -1),
        (1_234_567, 89),
        (1_999_999, -7),
    ] {
        update[index] = value;
        expected += derive_value_generator(index) * reference::convert_to_scalar(&value.into());
    }
    let commitment = Commitment::from_bytes(expected.compress().as_bytes()).unwrap();
    assert_eq!(
        verify_opening(
            &layout,
            1,
            &scale_update(&update, 1),
            &blinding,
            &commitment
        ),
        Ok(())
    );
}

/// The commitments are from a version 1 device, which used fewer primes than a verifier.
#[test]
fn largest_possible_hash_does_not_wrap() {
    let shapes = [
        (
            1 << 14,
            31,
            1 << 16,
            "4c83f3a4d2f5d84a042d0a8ea794c5aa9ad5871b68f0ff99e66f75373080ec3f",
        ),
        (
            1 << 21,
            32,
            1 << 16,
            "f07fd110bdeb4ff8f473ef627206a450d68c31053e7b84fab33b69a8172f5d43",
        ),
        (
            1 << 17,
            14,
            1 << 16,
            "14578a3296bf2fefdac2bf04311921a1bb75b7bbf64e4c335134247aed93554e",
        ),
        (
            MAX_DIMENSION,
            32,
            MAX_CLIENTS,
            "ac32f8a26c3a2bdf48ee2cbfe351560a7dfac1b706367fee1a4e1c8394c26c3f",
        ),
    ];
    for (dimension, value_bits, max_clients, commitment) in shapes {
        let layout = Layout::new(dimension, value_bits, max_clients).unwrap();
        let (minimum, maximum) = get_value_range(&layout);
        let update: Vec<i32> = reference::sample_multipliers(dimension)
            .chunks(HASH_DEGREE)
            .flat_map(|g| {
                (0..HASH_DEGREE).map(|exponent| reference::get_rotated_coefficient(g, exponent, 0))
            })
            .map(|multiplier| if multiplier < 0 { minimum } else { maximum })
            .collect();
        let blinding = Blinding::default();
        let commitment = Commitment::from_bytes(&FromHex::from_hex(commitment).unwrap()).unwrap();
        let commitment_sum = std::iter::repeat_n(commitment, max_clients as usize).sum();
        let sum = scale_update(&update, max_clients);
        assert_eq!(
            verify_opening(&layout, max_clients, &sum, &blinding, &commitment_sum),
            Ok(()),
            "{layout:?}"
        );
    }
}

#[test]
fn range_check_rejects_a_kernel_vector_of_the_hash() {
    let layout = Layout::new(3 * HASH_DEGREE, 32, 65_535).unwrap();
    let mut rng = StdRng::seed_from_u64(4);
    let (update, blinding) = (sample_update(&layout, &mut rng), sample_blinding(&mut rng));
    let commitment = commit_update(&layout, &update, &blinding);

    // Add (g_1, -g_0) to the first two blocks.
    let multipliers = reference::sample_multipliers(2 * HASH_DEGREE);
    let mut forged = scale_update(&update, 1);
    for index in 0..HASH_DEGREE {
        forged[index] += multipliers[HASH_DEGREE + index];
        forged[HASH_DEGREE + index] -= multipliers[index];
    }
    assert_only_range_check_rejects(&layout, &forged, &blinding, &commitment);
}

#[test]
fn range_check_rejects_a_carry_between_packed_values() {
    let layout = Layout::new(2, 32, 65_535).unwrap();
    let blinding = Blinding::default();
    let commitment = commit_update(&layout, &[0, 1], &blinding);
    assert_only_range_check_rejects(&layout, &[1 << 48, 0], &blinding, &commitment);
}

#[test]
fn invalid_arguments_are_rejected() {
    let layout = Layout::new(2, 8, 10).unwrap();
    let blinding = Blinding::default();
    let verify =
        |count, sum: &[i64]| verify_opening(&layout, count, sum, &blinding, &Commitment::default());
    assert_eq!(verify(0, &[0, 0]), Ok(()));
    assert_eq!(
        verify(1, &[0]),
        Err(OpeningError::Length {
            expected: 2,
            actual: 1
        })
    );
    assert_eq!(
        verify(1, &[0, 0, 0]),
        Err(OpeningError::Length {
            expected: 2,
            actual: 3
        })
    );
    assert_eq!(
        verify(11, &[0, 0]),
        Err(OpeningError::MemberCount(MemberCountError {
            member_count: 11,
            max_clients: 10
        }))
    );
    assert_eq!(verify(2, &[-256, 254]), Err(OpeningError::Mismatch));
    for value in [i64::MIN, -257, 255, i64::MAX] {
        assert_eq!(
            verify(2, &[0, value]),
            Err(OpeningError::Range {
                index: 1,
                value,
                minimum: -256,
                maximum: 254
            })
        );
    }
}

#[test]
fn encodings_round_trip_and_must_be_canonical() {
    let blinding = sample_blinding(&mut StdRng::seed_from_u64(5));
    let commitment = commit_update(&Layout::new(1, 8, 1).unwrap(), &[1], &blinding);
    assert_eq!(
        Blinding::from_bytes(&blinding.to_bytes())
            .unwrap()
            .to_bytes(),
        blinding.to_bytes()
    );
    assert_eq!(
        Commitment::from_bytes(&commitment.to_bytes()),
        Some(commitment)
    );
    assert_eq!(commitment + commitment - commitment, commitment);
    assert!(Blinding::from_bytes(&[0xff; 32]).is_none());
    assert!(Commitment::from_bytes(&[0xff; 32]).is_none());
}

fn assert_only_range_check_rejects(
    layout: &Layout,
    forged: &[i64],
    blinding: &Blinding,
    commitment: &Commitment,
) {
    assert_eq!(
        reference::commit(layout, forged, blinding.to_bytes()),
        commitment.to_bytes()
    );
    let result = verify_opening(layout, layout.max_clients(), forged, blinding, commitment);
    assert!(
        matches!(result, Err(OpeningError::Range { index: 0, .. })),
        "{result:?}"
    );
}

fn commit_update(layout: &Layout, update: &[i32], blinding: &Blinding) -> Commitment {
    Commitment::from_bytes(&reference::commit(
        layout,
        &scale_update(update, 1),
        blinding.to_bytes(),
    ))
    .unwrap()
}

fn sample_blinding(rng: &mut StdRng) -> Blinding {
    Blinding::from_uniform_bytes(&rng.random())
}
