//! The random bit matrix `M`. Its padded product with the word rows is short, so no committed word
//! is large, and no sum of squares wraps modulo the group order.

use subtle::Choice;
use zeroize::Zeroizing;

use crate::challenges::Challenges;
use crate::constant_time::is_less;
use crate::group::scalars::{Row, sample_row};
use crate::keystream::Keystream;
use crate::proof::RANGE_BITS;
use crate::words::RANGE_COUNT;

/// The bytes of a column of `M` whose lookup tables fit the first-level cache together.
const BAND_SIZE: usize = 4;
const BAND_LENGTH: usize = 8 * BAND_SIZE;

/// An honest entry of `M * v` has a smaller magnitude.
const MARGIN: u128 = 1 << 72;

/// Samples the pads, each below 2^112, and appends zeros up to a multiple of `row_length`.
pub(crate) fn sample_range_pads(randomness: &mut Keystream, row_length: usize) -> Row {
    let mut pads = Row::new(RANGE_COUNT.next_multiple_of(row_length));
    for (pad, [low, high, ..]) in pads
        .iter_mut()
        .zip(sample_row(randomness, RANGE_COUNT).iter())
    {
        *pad = [*low, high >> (u128::BITS - RANGE_BITS), 0, 0];
    }
    pads
}

/// Writes `M * entries + pads`, and returns whether it is independent of `entries`, in constant time.
/// The magnitudes of honest entries total less than 2^63.
pub(crate) fn write_range_values(
    challenges: &Challenges,
    entries: &[i64],
    pads: &Row,
    values: &mut [u128; RANGE_COUNT],
) -> Choice {
    let (mut columns, mut is_hiding) = (vec![[0_u8; BAND_SIZE]; entries.len()], Choice::from(1));
    for (band_index, (values, pads)) in values
        .chunks_mut(BAND_LENGTH)
        .zip(pads.chunks(BAND_LENGTH))
        .enumerate()
    {
        let mut buckets = Zeroizing::new([[0_i64; 256]; BAND_SIZE]);
        challenges.open_range_band(band_index).fill(&mut columns);
        for (entry, bytes) in entries.iter().zip(&columns) {
            for (buckets, byte) in buckets.iter_mut().zip(bytes) {
                buckets[usize::from(*byte)] = buckets[usize::from(*byte)].wrapping_add(*entry);
            }
        }
        for (index, (value, pad)) in values.iter_mut().zip(pads).enumerate() {
            let bytes = (0..256).filter(|byte| byte >> (index % 8) & 1 == 1);
            let sum = bytes.map(|byte| i128::from(buckets[index / 8][byte])).sum();
            *value = bytemuck::cast::<_, [u128; 2]>(*pad)[0].wrapping_add_signed(sum);
            is_hiding &= is_less(
                value.wrapping_sub(MARGIN) % (1 << 126),
                (1 << RANGE_BITS) - 2 * MARGIN,
            );
        }
    }
    is_hiding
}

/// Returns `weights^T * M + bias`, for each of `row_count` word rows.
pub(crate) fn combine_range_rows(
    challenges: &Challenges,
    weights: &[u128],
    bias: u128,
    row_count: usize,
    row_length: usize,
) -> Vec<Vec<u128>> {
    let mut columns = vec![[0_u8; BAND_SIZE]; row_length];
    let mut rows = Vec::from_iter((0..row_count).map(|_| vec![bias; row_length]));
    // With a table for each half, a byte is an index that needs no shift.
    let mut tables = [[[0_u64; 256]; 2]; BAND_SIZE];
    let join_halves = |low: u64, high: u64| u128::from(high) << 64 | u128::from(low);
    for (band_index, weights) in weights.chunks(BAND_LENGTH).enumerate() {
        for ([lows, highs], weights) in tables.iter_mut().zip(weights.chunks(8)) {
            for (bit_index, weight) in weights.iter().enumerate() {
                for byte in 0..1 << bit_index {
                    let sum = join_halves(lows[byte], highs[byte]) + weight;
                    [lows[byte | 1 << bit_index], highs[byte | 1 << bit_index]] =
                        bytemuck::cast(sum);
                }
            }
        }
        let mut band = challenges.open_range_band(band_index);
        for sums in &mut rows {
            band.fill(&mut columns);
            for (sum, bytes) in sums.iter_mut().zip(&columns) {
                *sum = tables
                    .iter()
                    .zip(bytes)
                    .fold(*sum, |sum, ([lows, highs], byte)| {
                        sum + join_halves(lows[usize::from(*byte)], highs[usize::from(*byte)])
                    });
            }
        }
    }
    rows
}
