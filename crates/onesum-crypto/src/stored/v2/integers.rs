//! Sequences of signed little-endian integers of 1 to 8 bytes each.

/// Returns the fewest bits that hold every one of `values` in two's complement.
pub(super) fn count_signed_bits(values: &[i64]) -> u32 {
    let bits = values
        .iter()
        .fold(0, |bits, value| bits | (value ^ value << 1));
    (bits | 1).cast_unsigned().ilog2() + 1
}

/// Appends the low `size` bytes of each value.
pub(super) fn write_integers(values: &[i64], size: usize, output: &mut Vec<u8>) {
    let (start, end) = (output.len(), output.len() + values.len() * size);
    // Each store is a whole word, whose high bytes the next one overwrites.
    output.resize(end + size_of::<i64>(), 0);
    for (value, offset) in values.iter().zip((start..).step_by(size)) {
        output[offset..][..size_of::<i64>()].copy_from_slice(&value.to_le_bytes());
    }
    output.truncate(end);
}

/// The inverse of [`write_integers`], for values that fit.
pub(super) fn read_integers(bytes: &[u8], size: usize) -> Vec<i64> {
    let unused_bits = 8 * (size_of::<i64>() - size);
    let read_integer = |index: usize| {
        let rest = &bytes[index * size..];
        let word = match rest.first_chunk() {
            Some(word) => i64::from_le_bytes(*word),
            None => rest
                .iter()
                .rev()
                .fold(0, |word, byte| word << 8 | i64::from(*byte)),
        };
        word << unused_bits >> unused_bits
    };
    (0..bytes.len() / size).map(read_integer).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extremes_of_every_width_round_trip() {
        for bit_count in 1..=64 {
            let minimum = i64::MIN >> (64 - bit_count);
            assert_eq!(count_signed_bits(&[minimum]), bit_count);
            assert_eq!(count_signed_bits(&[!minimum]), bit_count);
            let (values, size) = (
                [minimum, 0, -1, !minimum, minimum],
                bit_count.div_ceil(8) as usize,
            );
            let mut bytes = Vec::new();
            write_integers(&values, size, &mut bytes);
            assert_eq!(read_integers(&bytes, size), values);
        }
    }
}
