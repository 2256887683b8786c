use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::prelude::*;

use super::scalars::*;
use super::*;
use crate::Backend;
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
    [-Scalar::ONE, Scalar::ZERO]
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
    let generators = &Generators::get().list_addends(MAX_ROW_LENGTH)[..MAX_ROW_LENGTH];
    for length in [1, 287, 288, 6600] {
        let scalars = sample_scalars(length);
        let table = Vec::from_iter(generators.iter().copied().cycle().take(length));
        for backend in Backend::list_supported() {
            let product =
                backend.run_scoped(|| multiply_public_scalars(&table, &convert_scalars(&scalars)));
            assert_eq!(
                encode_points(&[product]),
                [multiply_with_dalek(&scalars)],
                "length {length}"
            );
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
            let multiplier = SecretMultiplier::new(&generators.columns[..ROW_LENGTH]);
            let product = multiplier.multiply_scalars(&convert_scalars(&scalars));
            assert_eq!(encode_points(&[product]), [multiply_with_dalek(&scalars)]);
            assert_eq!(
                encode_points(&multiplier.multiply_integer_rows(&values, BOUND as u128)),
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
