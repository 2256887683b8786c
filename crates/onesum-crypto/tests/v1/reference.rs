//! spec/stored-format-1.md in big integers. It shares no code with the crate.

use aes::cipher::{KeyIvInit, StreamCipher};
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use num_bigint::{BigInt, Sign};
use onesum_crypto::v1::Layout;

pub const HASH_DEGREE: usize = 4096;

/// Returns `length` little-endian integers of `SIZE` bytes.
fn expand<const SIZE: usize>(
    label: &str,
    input: &[u8],
    nonce: u64,
    length: usize,
) -> Vec<[u8; SIZE]> {
    let key = blake3::derive_key(label, input);
    let first_block = u128::from(nonce).to_le_bytes();
    let mut integers = vec![[0; SIZE]; length];
    ctr::Ctr128BE::<aes::Aes256>::new(&key.into(), &first_block.into())
        .apply_keystream(integers.as_flattened_mut());
    integers
}

/// Returns one coefficient of a product modulo `X^n + 1`. `right` may omit trailing zeros.
fn multiply_at(left: &[i64], right: &[i64], index: usize) -> i128 {
    let products = right.iter().enumerate().map(|(position, value)| {
        i128::from(*value) * i128::from(get_rotated_coefficient(left, position, index))
    });
    products.sum()
}

/// Returns coefficient `index` of `polynomial * X^exponent` modulo `X^n + 1`.
pub fn get_rotated_coefficient(polynomial: &[i64], exponent: usize, index: usize) -> i64 {
    match index.checked_sub(exponent) {
        Some(index) => polynomial[index],
        None => -polynomial[polynomial.len() + index - exponent],
    }
}

fn compute_ceiling_log2(value: usize) -> usize {
    (0..).find(|bits| 1 << bits >= value).unwrap()
}

fn get_sum_bits(layout: &Layout) -> usize {
    layout.value_bits() as usize + compute_ceiling_log2(layout.max_clients() as usize)
}

/// Returns the coefficients of every `g_b` that `dimension` values need.
pub fn sample_multipliers(dimension: usize) -> Vec<i64> {
    let integers = expand(
        "onesum v1 commitment polynomial",
        &[],
        0,
        dimension.next_multiple_of(HASH_DEGREE),
    );
    integers
        .into_iter()
        .map(|bytes| i64::from_le_bytes(bytes) >> 6)
        .collect()
}

pub fn compute_hash(values: &[i64]) -> Vec<BigInt> {
    let multipliers = sample_multipliers(values.len());
    let blocks = multipliers
        .chunks(HASH_DEGREE)
        .zip(values.chunks(HASH_DEGREE));
    (0..HASH_DEGREE)
        .map(|index| {
            blocks
                .clone()
                .map(|(g, x)| BigInt::from(multiply_at(g, x, index)))
                .sum()
        })
        .collect()
}

pub fn derive_generator(index: usize) -> RistrettoPoint {
    let mut bytes = [0; 64];
    let mut hasher = blake3::Hasher::new_derive_key("onesum v1 commitment generator");
    hasher
        .update(&(index as u64).to_le_bytes())
        .finalize_xof()
        .fill(&mut bytes);
    RistrettoPoint::from_uniform_bytes(&bytes)
}

pub fn convert_to_scalar(integer: &BigInt) -> Scalar {
    let (sign, mut bytes) = integer.to_bytes_le();
    bytes.resize(64, 0);
    let magnitude = Scalar::from_bytes_mod_order_wide(&bytes.try_into().unwrap());
    if sign == Sign::Minus {
        -magnitude
    } else {
        magnitude
    }
}

/// Returns the width of a field of h, or `None` if the layout commits to its values directly.
pub fn get_hash_bits(layout: &Layout) -> Option<usize> {
    let hash_bits = 57 + get_sum_bits(layout) + compute_ceiling_log2(layout.dimension());
    let direct_count = layout.dimension().div_ceil(252 / get_sum_bits(layout));
    (direct_count > HASH_DEGREE.div_ceil(252 / hash_bits)).then_some(hash_bits)
}

/// Returns the commitment to `fields` with a zero blinding.
pub fn commit_fields(fields: &[BigInt], field_bits: usize) -> RistrettoPoint {
    let scalars = fields.chunks(252 / field_bits).map(|fields| {
        let shifted = fields
            .iter()
            .enumerate()
            .map(|(index, field)| field << (index * field_bits));
        convert_to_scalar(&shifted.sum())
    });
    let generators = (1..scalars.len() + 1).map(derive_generator);
    RistrettoPoint::vartime_multiscalar_mul(scalars, generators)
}

pub fn commit(layout: &Layout, values: &[i64], blinding: [u8; 32]) -> [u8; 32] {
    let (fields, field_bits) = match get_hash_bits(layout) {
        Some(hash_bits) => (compute_hash(values), hash_bits),
        None => (
            values.iter().copied().map(BigInt::from).collect(),
            get_sum_bits(layout),
        ),
    };
    let hiding = derive_generator(0) * Scalar::from_bytes_mod_order(blinding);
    (commit_fields(&fields, field_bits) + hiding)
        .compress()
        .to_bytes()
}
