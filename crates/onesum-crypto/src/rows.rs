//! Packs runs into the committed rows of scalars, in constant time.
//!
//! Each `f` consecutive runs share the slots of `W` scalars, and are cut into rows of `R`.

use std::ops::Range;

use curve25519_dalek::Scalar;

use crate::buffer::Buffer;
use crate::group::scalars::{
    Row, WideWords, Words, add_scaled_row, reduce_sums, subtract_words, to_scalar, to_words,
};
use crate::layout::Layout;
use crate::simd::dispatch;

impl Layout {
    /// Returns the runs and the columns that the row at `row_index` holds.
    pub(crate) fn locate_row(&self, row_index: usize) -> (Range<usize>, Range<usize>) {
        let first_run = row_index / self.rows_per_run() * self.runs_per_packed_run();
        let first_column = row_index % self.rows_per_run() * self.row_length;
        (
            first_run..self.run_count().min(first_run + self.runs_per_packed_run()),
            first_column..self.run_length().min(first_column + self.row_length),
        )
    }

    /// Returns the values in each slot of a row. A run may be short, and missing values are zero.
    pub(crate) fn get_row_slots<'a, T>(&self, runs: &[&'a [T]], row_index: usize) -> Vec<&'a [T]> {
        let (run_indexes, columns) = self.locate_row(row_index);
        let get_slot =
            |run: &&'a [T]| &run[columns.start.min(run.len())..columns.end.min(run.len())];
        runs[run_indexes].iter().map(get_slot).collect()
    }

    /// Returns the sum of `weight * (packed slots, blinding)` over `terms`. Each value must fit `S_c` bits.
    pub(crate) fn fold_rows<'a, T: Copy + Into<i64> + 'a>(
        &self,
        terms: impl Iterator<Item = (Vec<&'a [T]>, Words, u128)>,
    ) -> Row {
        let mut sums = Buffer::<WideWords>::new(self.row_length + 1);
        let (mut row, mut planes) = (
            Row::new(self.row_length + 1),
            Buffer::new(5 * self.row_length),
        );
        let mut weight_sum = Scalar::ZERO;
        for (slots, blinding, weight) in terms {
            dispatch!(|_simd| self.pack_biased_row(&slots, &mut planes, &mut row));
            row[self.row_length] = blinding;
            add_scaled_row(&mut sums, &row, weight);
            weight_sum += Scalar::from(weight);
        }
        self.pack_biased_row::<T>(&[], &mut planes, &mut row);
        let bias = to_words(to_scalar(row[0]) * weight_sum);
        let mut folded = reduce_sums(&sums);
        for value in &mut folded[..self.row_length] {
            *value = subtract_words(*value, bias);
        }
        folded
    }

    /// Packs `slots`, with `2^(S_c - 1)` added to each value. `planes` is scratch memory for each
    /// word of each scalar, and for a fifth word that stays zero.
    #[inline(always)]
    fn pack_biased_row<T: Copy + Into<i64>>(
        &self,
        slots: &[&[T]],
        planes: &mut [u64],
        row: &mut [Words],
    ) {
        let (length, slot_bits) = (self.row_length, self.commitment_slot_bits() as usize);
        let bias = 1_u64 << (slot_bits - 1);
        planes.fill(0);
        for slot_index in 0..self.runs_per_packed_run() {
            let (values, position) = (
                slots.get(slot_index).copied().unwrap_or_default(),
                slot_index * slot_bits,
            );
            let (lows, highs) = planes[position / 64 * length..][..2 * length].split_at_mut(length);
            let insert_value = |low: &mut u64, high: &mut u64, biased: u64| {
                *low |= biased << (position % 64);
                *high |= biased >> 1 >> (63 - position % 64);
            };
            for ((low, high), value) in lows.iter_mut().zip(highs.iter_mut()).zip(values) {
                insert_value(low, high, bias.wrapping_add_signed((*value).into()));
            }
            for (low, high) in lows[values.len()..]
                .iter_mut()
                .zip(&mut highs[values.len()..])
            {
                insert_value(low, high, bias);
            }
        }
        for (index, scalar) in row[..length].iter_mut().enumerate() {
            *scalar = [
                planes[index],
                planes[length + index],
                planes[2 * length + index],
                planes[3 * length + index],
            ];
        }
    }
}
