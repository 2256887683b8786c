//! Rice coding of signed integers, with exactly one encoding for each sequence.
//!
//! A sequence is its parameter `k` as one byte, and then bits from the least significant up. Each
//! zigzag value `z` is `z >> k` zeros, a one, and its low `k` bits. Zeros pad the last byte.

use crate::layout::compute_ceiling_root;
use crate::simd::dispatch;

const MAX_PARAMETER: u32 = 63;

/// Appends `values`, under the smallest parameter that gives the fewest bits.
pub(crate) fn encode_values(values: &[i64], bytes: &mut Vec<u8>) {
    let parameters = Vec::from_iter(0..MAX_PARAMETER);
    let parameter = parameters.partition_point(|parameter| is_too_small(values, *parameter)) as u32;
    bytes.push(parameter as u8);
    let (mut buffer, mut bit_count) = (0_u128, 0_u64);
    for zigzag in values.iter().map(|value| to_zigzag(*value)) {
        let remainder = zigzag & ((1 << parameter) - 1);
        for (bits, length) in [
            (0, zigzag >> parameter),
            (remainder << 1 | 1, u64::from(parameter) + 1),
        ] {
            buffer |= u128::from(bits) << bit_count;
            bit_count += length;
            while bit_count >= 64 {
                bytes.extend((buffer as u64).to_le_bytes());
                (buffer, bit_count) = (buffer >> 64, bit_count - 64);
            }
        }
    }
    bytes.extend(&buffer.to_le_bytes()[..bit_count.div_ceil(8) as usize]);
}

/// Fills `values` from the start of `bytes`, and returns the remaining bytes. Returns `None` for any
/// input that [`encode_values`] does not produce.
pub(crate) fn decode_values<'a>(bytes: &'a [u8], values: &mut [i64]) -> Option<&'a [u8]> {
    let (parameter, bytes) = bytes.split_first()?;
    let parameter = Some(u32::from(*parameter)).filter(|parameter| *parameter <= MAX_PARAMETER)?;
    let mut position = 0;
    for value in values.iter_mut() {
        let start = position;
        loop {
            let zero_count = read_word(bytes, position)?.trailing_zeros() as usize;
            position += zero_count;
            if zero_count < 64 {
                break;
            }
        }
        let remainder = read_word(bytes, position)? >> 1 & ((1 << parameter) - 1);
        let zigzag = ((position - start) as u64).checked_mul(1 << parameter)? | remainder;
        *value = (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed();
        position += parameter as usize + 1;
    }
    let (used, rest) = bytes.split_at_checked(position.div_ceil(8))?;
    let is_canonical = read_word(used, position).unwrap_or(0) == 0
        && (parameter == MAX_PARAMETER || !is_too_small(values, parameter))
        && (parameter == 0 || is_too_small(values, parameter - 1));
    is_canonical.then_some(rest)
}

/// Bounds the size of `value_count` values whose norm is at most `norm_bound`, without the parameter.
pub(crate) fn compute_max_size(value_count: usize, norm_bound: u64) -> usize {
    let max_zigzag_sum =
        2 * u128::from(compute_ceiling_root(value_count as u128)) * u128::from(norm_bound);
    let count_bits = |parameter: u32| {
        value_count as u128 * u128::from(parameter + 1) + (max_zigzag_sum >> parameter)
    };
    (0..=MAX_PARAMETER)
        .map(count_bits)
        .fold(u128::MAX, u128::min)
        .div_ceil(8) as usize
}

#[inline(always)]
fn to_zigzag(value: i64) -> u64 {
    (value << 1 ^ value >> 63).cast_unsigned()
}

/// Whether the next parameter gives fewer bits. That saving falls as the parameter grows.
fn is_too_small(values: &[i64], parameter: u32) -> bool {
    dispatch!(|_simd| {
        let mut saved_bit_count = 0;
        for value in values {
            // The cap exceeds any length, and prevents an overflow.
            saved_bit_count += (to_zigzag(*value) >> parameter).min(1 << 32).div_ceil(2);
        }
        saved_bit_count > values.len() as u64
    })
}

/// Returns the 64 bits from `position`, with zeros past the end, or `None` if it is past the end.
#[inline(always)]
fn read_word(bytes: &[u8], position: usize) -> Option<u64> {
    let rest = bytes.get(position / 8..).filter(|rest| !rest.is_empty())?;
    let window = match rest.first_chunk() {
        Some(window) => u128::from_le_bytes(*window),
        None => rest
            .iter()
            .rev()
            .fold(0, |window, byte| window << 8 | u128::from(*byte)),
    };
    Some((window >> (position % 8)) as u64)
}
