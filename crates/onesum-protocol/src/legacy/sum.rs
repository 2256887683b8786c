//! The sum's encoding in versions 1 and 2: two's complement, packed at the least width that fits.

use crate::DecodeError;
use crate::codec::{HEADER_SIZE, encode, strip_header};

const NAME: &str = "sum";
const MAGIC: [u8; 4] = *b"1SSM";
const VERSION: u8 = 1;

/// The size of the header, the count and the width.
const PREFIX_SIZE: usize = HEADER_SIZE + 5;

/// Encodes a sum.
pub fn encode_sum(values: &[i64]) -> Vec<u8> {
    let width = measure_width(values);
    let mut bytes = encode(&(MAGIC, VERSION, values.len() as u32, width as u8));
    let encoded_size = bytes.len() + compute_packed_size(values.len(), width);
    bytes.reserve_exact(encoded_size);
    let (mut pending, mut pending_bits) = (0_u128, 0);
    for &value in values {
        pending |= u128::from(value.cast_unsigned() & (u64::MAX >> (64 - width))) << pending_bits;
        pending_bits += width;
        if pending_bits >= 64 {
            bytes.extend_from_slice(&(pending as u64).to_le_bytes());
            pending >>= 64;
            pending_bits -= 64;
        }
    }
    bytes.extend_from_slice(&(pending as u64).to_le_bytes());
    bytes.truncate(encoded_size);
    bytes
}

/// Decodes a sum of exactly `dimension` values, and rejects any encoding but the canonical one.
pub fn decode_sum(bytes: &[u8], dimension: usize) -> Result<Vec<i64>, DecodeError> {
    decode_sum_with_capacity(bytes, dimension, dimension)
}

/// Like [`decode_sum`], but the values can grow to `capacity` without a copy.
pub(crate) fn decode_sum_with_capacity(
    bytes: &[u8],
    dimension: usize,
    capacity: usize,
) -> Result<Vec<i64>, DecodeError> {
    let malformed = |reason: String| DecodeError::Malformed { name: NAME, reason };
    let [c0, c1, c2, c3, width, packed @ ..] = strip_header(bytes, NAME, MAGIC, VERSION)? else {
        return Err(malformed(format!(
            "it has only {} bytes after its version",
            bytes.len() - HEADER_SIZE
        )));
    };
    let (value_count, width) = (u32::from_le_bytes([*c0, *c1, *c2, *c3]), u32::from(*width));
    if value_count as usize != dimension {
        return Err(malformed(format!(
            "it has {value_count} values; expected {dimension}"
        )));
    }
    if !(1..=64).contains(&width) || packed.len() != compute_packed_size(dimension, width) {
        return Err(malformed(format!(
            "{} bytes do not hold {dimension} values of {width} bits",
            packed.len()
        )));
    }

    let mut words = packed.chunks(8).map(|chunk| match chunk.try_into() {
        Ok(word) => u64::from_le_bytes(word),
        Err(_) => chunk
            .iter()
            .rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    });
    let (mut pending, mut pending_bits) = (0_u128, 0);
    let read_value = |_| {
        if pending_bits < width {
            pending |= u128::from(words.next().unwrap_or(0)) << pending_bits;
            pending_bits += 64;
        }
        let value = (pending as i64) << (64 - width) >> (64 - width);
        pending >>= width;
        pending_bits -= width;
        value
    };
    let mut values = Vec::with_capacity(capacity);
    values.extend((0..dimension).map(read_value));
    if pending != 0 || measure_width(&values) != width {
        return Err(malformed(
            "its width is not minimal or its padding is not zero".into(),
        ));
    }
    Ok(values)
}

/// Returns how many of `bytes` belong to the sum of `dimension` values that they start with.
pub(crate) fn measure_sum_document(bytes: &[u8], dimension: usize) -> usize {
    let width = bytes.get(PREFIX_SIZE - 1).copied().unwrap_or(0);
    (PREFIX_SIZE + compute_packed_size(dimension, width.into())).min(bytes.len())
}

pub(crate) fn compute_max_sum_size(dimension: usize) -> usize {
    PREFIX_SIZE + compute_packed_size(dimension, i64::BITS)
}

/// Returns the fewest bits that hold every value in two's complement.
fn measure_width(values: &[i64]) -> u32 {
    let magnitudes = values
        .iter()
        .fold(0, |bits, value| bits | (value ^ (value >> 63)));
    65 - magnitudes.leading_zeros()
}

fn compute_packed_size(value_count: usize, width: u32) -> usize {
    (value_count as u64 * u64::from(width)).div_ceil(8) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_width_and_length_round_trips() {
        for width in 1..=64 {
            let (minimum, maximum) = (i64::MIN >> (64 - width), i64::MAX >> (64 - width));
            for length in 1..20 {
                let values: Vec<_> = [minimum, maximum, 0, -1, maximum / 3]
                    .into_iter()
                    .cycle()
                    .take(length)
                    .collect();
                let bytes = encode_sum(&values);
                assert_eq!(bytes.len(), 10 + (length * width).div_ceil(8));
                assert_eq!(decode_sum(&bytes, length), Ok(values));
            }
        }
    }

    #[test]
    fn only_the_canonical_encoding_decodes() {
        assert_eq!(encode_sum(&[1, -2]), b"1SSM\x01\x02\0\0\0\x02\x09");
        let nonzero_padding = b"1SSM\x01\x02\0\0\0\x02\x19";
        let excess_width = b"1SSM\x01\x02\0\0\0\x04\xe1";
        let trailing_byte = b"1SSM\x01\x02\0\0\0\x02\x09\0";
        for bytes in [
            &nonzero_padding[..],
            excess_width,
            trailing_byte,
            b"1SSM\x01\x02",
        ] {
            assert!(matches!(
                decode_sum(bytes, 2),
                Err(DecodeError::Malformed { .. })
            ));
        }
        assert!(decode_sum(&encode_sum(&[1, -2]), 3).is_err());
    }
}
