//! docs/cryptography-v1.md in big integers. It shares no code with the crate.

use std::sync::LazyLock;

use aes::cipher::{KeyIvInit, StreamCipher};
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use num_bigint::{BigInt, BigUint, Sign};
use onesum_crypto::v1::Layout;

pub const KEY_DEGREE: usize = 16384;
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

pub fn expand_key(seed: &[u8; 32]) -> Vec<i64> {
    let integers = expand("onesum v1 mask key", seed, 0, KEY_DEGREE);
    integers
        .into_iter()
        .map(|bytes| i16::from_le_bytes(bytes).into())
        .collect()
}

fn raise_to_power(base: u64, exponent: u64, prime: u64) -> u64 {
    (0..32).rev().fold(1, |power, bit| {
        power * power % prime * if exponent >> bit & 1 == 1 { base } else { 1 } % prime
    })
}

pub static PRIMES: LazyLock<Vec<(u64, u64)>> = LazyLock::new(find_primes);

/// Searches for each prime and its root.
fn find_primes() -> Vec<(u64, u64)> {
    let candidates = (1..1u64 << 15).rev().map(|index| (index << 15) + 1);
    let primes = candidates.filter(|number| (2..1 << 15).all(|divisor| number % divisor != 0));
    let find_root = |prime| {
        (2..prime).find(|root| raise_to_power(*root, KEY_DEGREE as u64, prime) == prime - 1)
    };
    primes
        .take(10)
        .map(|prime| (prime, find_root(prime).unwrap()))
        .collect()
}

pub fn sample_evaluations(
    context: &[u8; 32],
    block_index: usize,
    prime_index: usize,
    prime: u64,
) -> Vec<u64> {
    let nonce = (10 * block_index + prime_index) as u64;
    let integers = expand("onesum v1 mask polynomial", context, nonce, 2 * KEY_DEGREE);
    let mut stream = integers
        .into_iter()
        .map(|bytes| u64::from(u32::from_le_bytes(bytes)));
    let mut evaluations: Vec<u64> = stream.by_ref().take(KEY_DEGREE).collect();
    for evaluation in &mut evaluations {
        while *evaluation >= 4 * prime {
            *evaluation = stream.next().unwrap();
        }
        *evaluation %= prime;
    }
    evaluations
}

/// Recovers a polynomial modulo `X^n - root^exponent` from its remainders by the two factors.
fn interpolate(evaluations: &[u64], exponent: u64, prime: u64, root: u64) -> Vec<u64> {
    if evaluations.len() == 1 {
        return evaluations.to_vec();
    }
    let (left, right) = evaluations.split_at(evaluations.len() / 2);
    let left = interpolate(left, exponent / 2, prime, root);
    let right = interpolate(right, exponent / 2 + KEY_DEGREE as u64, prime, root);
    let half = prime.div_ceil(2);
    let divisor = half * raise_to_power(root, 2 * KEY_DEGREE as u64 - exponent / 2, prime) % prime;
    let low = left.iter().zip(&right).map(|(x, y)| (x + y) * half % prime);
    let high = left
        .iter()
        .zip(&right)
        .map(|(x, y)| (x + prime - y) * divisor % prime);
    low.chain(high).collect()
}

/// The inverse of [`interpolate`].
fn evaluate(polynomial: &[u64], exponent: u64, prime: u64, root: u64) -> Vec<u64> {
    if polynomial.len() == 1 {
        return polynomial.to_vec();
    }
    let (low, high) = polynomial.split_at(polynomial.len() / 2);
    let halves = [exponent / 2, exponent / 2 + KEY_DEGREE as u64].map(|exponent| {
        let power = raise_to_power(root, exponent, prime);
        let remainder = low.iter().zip(high).map(|(x, y)| (x + y * power) % prime);
        evaluate(&remainder.collect::<Vec<_>>(), exponent, prime, root)
    });
    halves.concat()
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

/// Returns `floor(2^256 * (a_b * key mod Q) / Q)` at each offset within one block.
pub fn evaluate_prf(
    context: &[u8; 32],
    key: &[i64],
    block_index: usize,
    offsets: &[usize],
) -> Vec<BigUint> {
    let primes = PRIMES.clone();
    let modulus: BigUint = primes
        .iter()
        .map(|(prime, _)| BigUint::from(*prime))
        .product();
    let mut products = vec![BigUint::ZERO; offsets.len()];
    for (prime_index, (prime, root)) in primes.into_iter().enumerate() {
        let evaluations = sample_evaluations(context, block_index, prime_index, prime);
        let reduce = |value: &i64| value.rem_euclid(prime.cast_signed()).cast_unsigned();
        let key: Vec<u64> = key.iter().map(reduce).collect();
        let pairs = evaluate(&key, KEY_DEGREE as u64, prime, root)
            .into_iter()
            .zip(evaluations);
        let evaluations: Vec<u64> = pairs.map(|(x, y)| x * y % prime).collect();
        let residues = interpolate(&evaluations, KEY_DEGREE as u64, prime, root);
        let cofactor = &modulus / prime;
        let idempotent = cofactor.modinv(&prime.into()).unwrap() * cofactor;
        for (product, offset) in products.iter_mut().zip(offsets) {
            *product += &idempotent * residues[*offset];
        }
    }
    products
        .into_iter()
        .map(|product| ((product % &modulus) << 256) / &modulus)
        .collect()
}

fn compute_ceiling_log2(value: usize) -> usize {
    (0..).find(|bits| 1 << bits >= value).unwrap()
}

fn get_sum_bits(layout: &Layout) -> usize {
    layout.value_bits() as usize + compute_ceiling_log2(layout.max_clients() as usize)
}

/// Returns the upload that a version 1 device made.
pub fn mask_update(layout: &Layout, context: &[u8; 32], key: &[i64], update: &[i32]) -> Vec<u8> {
    let word_count = layout.upload_size() / 32;
    let masks = (0..word_count.div_ceil(KEY_DEGREE)).flat_map(|block_index| {
        let offsets = Vec::from_iter(0..KEY_DEGREE.min(word_count - block_index * KEY_DEGREE));
        evaluate_prf(context, key, block_index, &offsets)
    });
    apply_masks(layout, update, &masks.collect::<Vec<_>>())
}

/// `masks` may be longer than the upload.
pub fn apply_masks(layout: &Layout, update: &[i32], masks: &[BigUint]) -> Vec<u8> {
    let mut upload = Vec::new();
    for (index, mask) in masks[..layout.upload_size() / 32].iter().enumerate() {
        upload.extend((pack_word(layout, update, index) + mask).to_bytes_le());
        upload.resize((index + 1) * 32, 0);
    }
    upload
}

fn pack_word(layout: &Layout, update: &[i32], word_index: usize) -> BigUint {
    let guard_bits = compute_ceiling_log2(layout.max_clients() as usize + 1);
    let slot_bits = get_sum_bits(layout);
    let values = update
        .chunks((256 - guard_bits) / slot_bits)
        .nth(word_index)
        .unwrap();
    let slots = values.iter().enumerate().map(|(index, value)| {
        let unsigned = i64::from(*value) + (1 << (layout.value_bits() - 1));
        BigUint::from(unsigned.cast_unsigned()) << (guard_bits + index * slot_bits)
    });
    slots.sum()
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
