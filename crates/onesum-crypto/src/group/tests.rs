use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::prelude::*;

use super::field::{Element, Field, ONE, ZERO};
use super::lanes::{Lanes, dispatch_lanes};
use super::scalars::*;
use super::*;
use crate::Backend;
use crate::executor::Executor::CurrentThread;
use crate::stored::pedersen::get_generator;

/// Starts with the extreme scalars, and those whose digits are all extreme.
fn sample_scalars(count: usize) -> Vec<Scalar> {
    let patterns = [0x77, 0x88, 0x80, 0x7f, 0xff].map(|byte| {
        Scalar::from_bytes_mod_order(std::array::from_fn(|index| {
            if index == 31 { byte & 15 } else { byte }
        }))
    });
    let random = StdRng::seed_from_u64(1)
        .random_iter()
        .map(Scalar::from_bytes_mod_order);
    // The public multiplication negates a scalar from 2^251 on.
    let middle = compute_power_of_two(251);
    [
        -Scalar::ONE,
        Scalar::ZERO,
        middle,
        middle - Scalar::ONE,
        -middle,
    ]
    .into_iter()
    .chain(patterns)
    .chain(random)
    .take(count)
    .collect()
}

fn convert_scalars(scalars: &[Scalar]) -> Vec<Words> {
    scalars.iter().copied().map(to_words).collect()
}

fn multiply_with_dalek(scalars: &[Scalar]) -> EncodedPoint {
    let points = (0..scalars.len()).map(|index| get_generator(index % MAX_ROW_LENGTH));
    RistrettoPoint::vartime_multiscalar_mul(scalars, points)
        .compress()
        .0
}

/// Lists the elements whose limbs of 43 and 42 bits are each at one end of their signed range.
fn list_extreme_elements() -> Vec<Element> {
    let compute_power = |exponent: usize| {
        let mut bytes = [0; 32];
        bytes[exponent / 8] = 1 << (exponent % 8);
        Element::from_bytes(&bytes)
    };
    let build_element = |signs: usize| {
        (0..6_usize).fold(ZERO, |sum, index| {
            let [unit, half] =
                [(85 * index).div_ceil(2), (85 * (index + 1)).div_ceil(2) - 1].map(compute_power);
            let limb = if signs >> index & 1 == 0 {
                half.subtract(unit)
            } else {
                half.negate()
            };
            sum.add(limb).multiply(ONE)
        })
    };
    (0..64).map(build_element).collect()
}

/// Multiplies the largest sums that [`Field`] permits, and then sums of those products.
#[inline(always)]
fn multiply_largest_sums<F: Field>(mut left: F, mut right: F) -> F {
    for _ in 0..2 {
        let (triple, double) = (left.add(left).add(left), right.add(right));
        (left, right) = (triple.multiply(double.add(double)), triple.square());
    }
    left.subtract(right)
}

#[test]
fn products_of_the_largest_limbs_are_exact() {
    let elements = list_extreme_elements();
    for backend in Backend::list_supported() {
        let kernel = backend.run_scoped(Kernel::get_current);
        for (left, right) in
            (0..64 * 64).map(|index| (&elements[index / 64], &elements[index % 64]))
        {
            let actual = dispatch_lanes!(kernel, |L| {
                multiply_largest_sums(L::splat(left), L::splat(right))
                    .get_element(L::LANE_COUNT - 1)
            });
            assert_eq!(
                actual.to_bytes(),
                multiply_largest_sums(*left, *right).to_bytes(),
                "{kernel:?}"
            );
        }
    }
}

#[test]
fn an_invalid_encoding_is_refused_at_every_index() {
    let valid = encode_points(&Generators::get().columns[..37]);
    let is_invalid = |encoding: &EncodedPoint| {
        encoding[0] & 1 == 0
            && encoding[31] < 0x7f
            && CompressedRistretto(*encoding).decompress().is_none()
    };
    for backend in Backend::list_supported() {
        let kernel = backend.run_scoped(Kernel::get_current);
        let mut sums = vec![IDENTITY; valid.len()];
        add_tables(
            &mut sums,
            &[AddendTable::decode(kernel, &valid).unwrap().get_all()],
        );
        assert_eq!(backend.run_scoped(|| encode_points(&sums)), valid);
        let invalid = StdRng::seed_from_u64(3).random_iter().filter(is_invalid);
        for (index, encoding) in (0..valid.len()).zip(invalid) {
            let mut encodings = valid.clone();
            encodings[index] = encoding;
            assert!(
                AddendTable::decode(kernel, &encodings).is_none(),
                "{index} on {kernel:?}"
            );
        }
    }
}

#[test]
fn shifted_tables_match_curve25519_dalek() {
    const POINT_COUNT: usize = 136;
    const EXPONENTS: [u32; 4] = [0, 22, 13, 13];

    let scalars = sample_scalars(EXPONENTS.len() * POINT_COUNT);
    let mut totals = vec![Scalar::ZERO; POINT_COUNT];
    for (index, scalar) in scalars.iter().enumerate() {
        totals[index % POINT_COUNT] +=
            scalar * compute_power_of_two(EXPONENTS[index / POINT_COUNT]);
    }
    for backend in Backend::list_supported() {
        let points = &Generators::get().columns[..POINT_COUNT];
        let table =
            backend.run_scoped(|| AddendTable::from_shifts(CurrentThread, points, &EXPONENTS));
        let product = multiply_public_scalars(&[table.get_all()], &convert_scalars(&scalars));
        assert_eq!(encode_points(&[product]), [multiply_with_dalek(&totals)]);
    }
}

#[test]
fn point_encodings_match_curve25519_dalek() {
    let near_modulus = (0xe0..=0xff).map(|low| {
        let mut encoding = [0xff; 32];
        (encoding[0], encoding[31]) = (low, 0x7f);
        encoding
    });
    let small = (0..=0xff).map(|low| std::array::from_fn(|index| if index == 0 { low } else { 0 }));
    let random = StdRng::seed_from_u64(1)
        .random_iter::<[u8; 32]>()
        .take(4000);
    let encodings = Vec::from_iter(random.chain(near_modulus).chain(small));
    for backend in Backend::list_supported() {
        for encoding in &encodings {
            let expected = (CompressedRistretto(*encoding).decompress()).map(|point| {
                vec![
                    (point + point + point).compress().0,
                    (-point).compress().0,
                    [0; 32],
                ]
            });
            let actual = backend.run_scoped(|| {
                let point = decode_points(&[*encoding])?[0];
                let triple = point.multiply_by_power_of_two(1).add_point(point);
                Some(encode_points(&[
                    triple,
                    point.negate(),
                    point.add_point(point.negate()),
                ]))
            });
            assert_eq!(actual, expected, "{encoding:?} on {}", backend.name());
        }
    }
}

#[test]
fn public_products_match_curve25519_dalek() {
    for length in [1, 30, 287, 2335, 3475, 13_000] {
        let scalars = sample_scalars(length);
        let expected = multiply_with_dalek(&scalars);
        for backend in Backend::list_supported() {
            let kernel = backend.run_scoped(Kernel::get_current);
            let list_part = |part: &[Scalar]| Generators::list_addends(kernel, part.len())[0];
            let parts = Vec::from_iter(scalars.chunks(MAX_ROW_LENGTH).map(list_part));
            let product = multiply_public_scalars(&parts, &convert_scalars(&scalars));
            assert_eq!(encode_points(&[product]), [expected], "length {length}");
        }
    }
}

#[test]
fn secret_products_match_curve25519_dalek() {
    const ROW_LENGTH: usize = 32;
    const BOUND: i64 = (1 << 46) - 1;

    let (generators, scalars) = (Generators::get(), sample_scalars(ROW_LENGTH - 3));
    let mut rng = StdRng::seed_from_u64(2);
    let mut values = Vec::from_iter((0..3 * ROW_LENGTH).map(|_| rng.random_range(-BOUND..=BOUND)));
    values[..3].copy_from_slice(&[-2 * BOUND, 2 * BOUND, 0]);
    let expected_rows = Vec::from_iter(values.chunks(ROW_LENGTH).map(|row| {
        multiply_with_dalek(&Vec::from_iter(
            row.iter().map(|value| convert_to_scalar((*value).into())),
        ))
    }));
    let expected_multiples = Vec::from_iter(
        scalars
            .iter()
            .map(|scalar| (get_generator(MAX_ROW_LENGTH) * scalar).compress().0),
    );
    for backend in Backend::list_supported() {
        backend.run_scoped(|| {
            let multiplier =
                SecretMultiplier::new(CurrentThread, &generators.columns[..ROW_LENGTH]);
            let product = multiplier.multiply_scalars(CurrentThread, &convert_scalars(&scalars));
            assert_eq!(encode_points(&[product]), [multiply_with_dalek(&scalars)]);
            assert_eq!(
                encode_points(&multiplier.multiply_integer_rows(
                    CurrentThread,
                    &values,
                    BOUND as u128
                )),
                expected_rows
            );
            let mut points = vec![IDENTITY; scalars.len()];
            FixedBase::new(generators.blinding)
                .add_products(&mut points, &convert_scalars(&scalars));
            assert_eq!(encode_points(&points), expected_multiples);
        });
    }
}

#[test]
fn word_arithmetic_matches_curve25519_dalek() {
    for scalars in [sample_scalars(2049), vec![-Scalar::ONE; 2049]] {
        let words = convert_scalars(&scalars);
        assert_eq!(
            multiply_rows(&words, &words),
            scalars.iter().map(|scalar| scalar * scalar).sum()
        );
        for (left, right) in scalars.iter().zip(scalars.iter().rev()) {
            assert_eq!(
                add_words(to_words(*left), to_words(*right)),
                to_words(left + right)
            );
            assert_eq!(
                subtract_words(to_words(*left), to_words(*right)),
                to_words(left - right)
            );
            let mut sums = [to_words(*right)];
            add_multiple(&mut sums, &[to_words(*left)], *right);
            assert_eq!(sums, [to_words(right + left * right)]);
        }
    }
    for value in [i128::MIN, -1, 0, 1 << 64, i128::MAX] {
        assert_eq!(convert_integer(value), to_words(convert_to_scalar(value)));
    }
}

fn convert_to_scalar(value: i128) -> Scalar {
    const BIAS: u128 = 1 << 127;
    Scalar::from(value.cast_unsigned() ^ BIAS) - Scalar::from(BIAS)
}
