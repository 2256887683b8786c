//! `Gamma`, and its product with secret symbols in constant time.
//!
//! A symbol is split into two signed bytes in the halves of a lane. So one product of halves multiplies
//! it by an entry, and many products fit the lane.

use super::{CODEWORD_COUNT, MODULUS, reduce_wide, reduce_word, sample_symbols};
use crate::keystream::Keystream;
use crate::simd::{MAX_LANES, Simd, dispatch};

/// The one symbol that no signed 16-bit integer represents.
const WIDE_SYMBOL: u32 = 1 << 15;

/// A product is at most 2^24 in magnitude, so this many fit a lane.
const PRODUCTS_PER_SUM: usize = 64;

/// For each row, the [`pack_entry`] of some consecutive columns.
type Panel = [[u32; MAX_LANES]; CODEWORD_COUNT];

/// `Gamma`.
pub(crate) struct Combinations {
    pub(super) rows: [Vec<u32>; CODEWORD_COUNT],
    panels: Vec<Panel>,
    /// The row and the column of each entry that is zero in `panels`, because it does not fit.
    wide_entries: Vec<(usize, usize)>,
}

impl Combinations {
    /// `keystream` must depend on the masked syndromes and on the digests of the seeds.
    pub fn sample(mut keystream: Keystream, syndrome_length: usize) -> Self {
        Self::from_rows(std::array::from_fn(|_| {
            let mut symbols = vec![0; syndrome_length];
            sample_symbols(&mut keystream, &mut symbols);
            symbols
        }))
    }

    /// Returns `Gamma * symbols`. The symbols need not be canonical, and missing ones are zero.
    pub fn combine_symbols(&self, symbols: &[u32]) -> [u32; CODEWORD_COUNT] {
        let ((groups, rest), mut last_group) = (symbols.as_chunks(), [0; MAX_LANES]);
        last_group[..rest.len()].copy_from_slice(rest);
        // A multiple of the modulus keeps the sums positive.
        let mut sums = [i64::from(MODULUS) << 32; CODEWORD_COUNT];
        for (groups, panels) in [
            (groups, &self.panels[..]),
            (&[last_group], &self.panels[groups.len()..]),
        ] {
            dispatch!(|simd| add_products(simd, panels, groups, &mut sums));
        }
        for &(row_index, index) in &self.wide_entries {
            let symbol = symbols.get(index).map_or(0, |symbol| reduce_word(*symbol));
            sums[row_index] += i64::from(symbol) * i64::from(self.rows[row_index][index]);
        }
        sums.map(|sum| reduce_wide(sum.cast_unsigned()))
    }

    fn from_rows(rows: [Vec<u32>; CODEWORD_COUNT]) -> Self {
        let mut panels = vec![Panel::default(); rows[0].len().div_ceil(MAX_LANES)];
        let (mut packed, mut wide_entries) = (vec![0; panels.len() * MAX_LANES], Vec::new());
        for (row_index, row) in rows.iter().enumerate() {
            let has_wide_entry = dispatch!(|_simd| {
                let mut wide_count = 0;
                for (packed, entry) in packed.iter_mut().zip(row) {
                    *packed = pack_entry(*entry).unwrap_or(0);
                    wide_count += u32::from(pack_entry(*entry).is_none());
                }
                wide_count > 0
            });
            for (panel, entries) in panels.iter_mut().zip(packed.as_chunks().0) {
                panel[row_index] = *entries;
            }
            if has_wide_entry {
                let indexes = (0..row.len()).filter(|index| pack_entry(row[*index]).is_none());
                wide_entries.extend(indexes.map(|index| (row_index, index)));
            }
        }
        Self {
            rows,
            panels,
            wide_entries,
        }
    }
}

/// Returns `entry` and `256 * entry` as the signed halves of a word.
#[inline(always)]
fn pack_entry(entry: u32) -> Option<u32> {
    let center = |symbol: u32| symbol - u32::from(symbol > WIDE_SYMBOL);
    let multiple = reduce_word(entry << 8);
    (entry != WIDE_SYMBOL && multiple != WIDE_SYMBOL)
        .then_some(center(entry) | center(multiple) << 16)
}

/// Adds the products of the common prefix of `panels` and `groups`.
#[inline(always)]
fn add_products<S: Simd>(
    simd: S,
    panels: &[Panel],
    groups: &[[u32; MAX_LANES]],
    sums: &mut [i64; CODEWORD_COUNT],
) {
    let length = PRODUCTS_PER_SUM * S::LANES / MAX_LANES;
    for (panels, groups) in panels.chunks(length).zip(groups.chunks(length)) {
        let mut vectors = [simd.splat(0); CODEWORD_COUNT];
        for (panel, group) in panels.iter().zip(groups) {
            for start in (0..MAX_LANES).step_by(S::LANES) {
                let bytes = split_symbols(simd, simd.load(&group[start..]));
                for (vector, entries) in vectors.iter_mut().zip(panel) {
                    let products = simd.multiply_halves(bytes, simd.load(&entries[start..]));
                    *vector = simd.add(*vector, products);
                }
            }
        }
        for (sum, vector) in sums.iter_mut().zip(vectors) {
            for lane in bytemuck::cast_slice::<_, i32>(&[vector]) {
                *sum += i64::from(*lane);
            }
        }
    }
}

/// Returns halves from -256 to 255, such that `low + 256 * high` is congruent to the word.
#[inline(always)]
fn split_symbols<S: Simd>(simd: S, words: S::Vector) -> S::Vector {
    let low = simd.and(words, simd.splat(0xffff));
    let difference = simd.subtract(low, simd.shift_right(words, 16));
    let high = simd.multiply_low(simd.shift_right(difference, 8), simd.splat(1 << 16));
    simd.add(high, simd.and(difference, simd.splat(0xff)))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::Backend;

    fn check_products(rows: [Vec<u32>; CODEWORD_COUNT], words: &[u32]) {
        let expected = rows.each_ref().map(|row| {
            let products = (row.iter().zip(words)).map(|(x, y)| u64::from(*x) * u64::from(*y));
            (products.sum::<u64>() % u64::from(MODULUS)) as u32
        });
        for backend in Backend::list_supported() {
            let actual =
                backend.run_scoped(|| Combinations::from_rows(rows.clone()).combine_symbols(words));
            assert_eq!(actual, expected, "{}", backend.name());
        }
    }

    #[test]
    fn every_entry_matches_the_reference() {
        let words: Vec<u32> = StdRng::seed_from_u64(1).random_iter().take(4_096).collect();
        for first in [0, 1 << 15, (1 << 15) + 1] {
            let list_entries = |index| Vec::from_iter((first + 4_096 * index as u32..).take(4_096));
            check_products(std::array::from_fn(list_entries), &words);
        }
    }

    #[test]
    fn largest_products_of_any_length_match_the_reference() {
        let entries = [0, 128, 129, 32_767, 32_768, 32_769, 65_409, 65_536];
        for word in [0xffff, 0xffff_0000, u32::MAX - 1] {
            for (row_length, length) in [(0, 0), (17, 1), (569, 569), (4_096, 4_096)] {
                check_products(
                    entries.map(|entry| vec![entry; row_length]),
                    &vec![word; length],
                );
            }
        }
    }
}
