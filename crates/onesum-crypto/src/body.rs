//! Masks an update: the tiles of `y = a * k + pack(x, e)`, and then the padded syndromes `z`.
//!
//! Tiles are ordered by stripe, then by prime, then by block. So the aggregator needs one stripe of
//! the projection matrix at a time. All of it runs in constant time.

use std::ops::Range;
use std::sync::Arc;

use crate::buffer::Buffer;
use crate::carry::{add_symbols, compute_encoded_size, compute_syndrome, encode_symbols};
use crate::clipping::widen_values;
use crate::constant_time::declassify;
use crate::executor::Executor;
use crate::layout::Layout;
use crate::modular::Modulus;
use crate::packing::{Encoder, Segment};
use crate::prime::Prime;
use crate::round::RoundParameters;
use crate::shares::ShareSum;
use crate::simd::dispatch;
use crate::tile::{TILE_LENGTH, TILE_SIZE, Tile, pack_tile, prefetch_tile};

/// The canonical symbols of one run, without pads. They are as secret as the run.
pub(crate) type Syndrome = Arc<Buffer<u32>>;

/// Computes `a_b * k` for one key.
pub(crate) struct Mask<'a> {
    round: &'a RoundParameters,
    /// By prime.
    transformed_key: Buffer<u32>,
}

impl<'a> Mask<'a> {
    pub fn new(round: &'a RoundParameters, key: &[i32]) -> Self {
        let layout = &round.layout;
        let mut transformed_key = Buffer::new(layout.prime_count * key.len());
        for (&prime, values) in layout
            .primes()
            .iter()
            .zip(transformed_key.chunks_mut(key.len()))
        {
            layout.degree.transform_key(prime, key, values);
        }
        Self {
            round,
            transformed_key,
        }
    }

    /// Writes all `N` canonical coefficients of a block's mask.
    pub fn write_block(&self, block_index: usize, prime: Prime, residues: &mut [u32]) {
        self.round
            .sample_mask_polynomial(block_index, prime, residues);
        let key = &self.transformed_key[prime.index * residues.len()..][..residues.len()];
        self.round
            .layout
            .degree
            .multiply_polynomials(prime, residues, key);
    }
}

/// Writes any part of one upload's body, as often as needed. It holds under 1 MB at 2,000,000 values.
pub struct BodyGenerator<'a, T = i32> {
    pub(crate) round: RoundParameters,
    pub(crate) executor: Executor,
    pub(crate) runs: &'a [&'a [T]],
    /// From [`compute_syndromes`] of `runs`.
    pub(crate) syndromes: &'a [Syndrome],
    /// The sum over all seeds.
    pub(crate) total: ShareSum,
    /// By block.
    pub(crate) noise: Buffer<i16>,
}

impl Layout {
    /// Splits a body into 1 to `max_count` ranges of about equal size, for [`BodyGenerator::write_part`].
    pub fn split_body(&self, max_count: usize) -> Vec<Range<usize>> {
        self.split_units(self.tiles_per_stripe() * TILE_SIZE, max_count)
    }

    /// Splits the tiles at multiples of `unit_size`. The last range includes the syndromes.
    pub(crate) fn split_units(&self, unit_size: usize, max_count: usize) -> Vec<Range<usize>> {
        let unit_count = self.tiles_size() / unit_size;
        let count = max_count.clamp(1, unit_count);
        let get_offset = |index: usize| match index {
            _ if index == count => self.body_size(),
            _ => index * unit_count / count * unit_size,
        };
        (0..count)
            .map(|index| get_offset(index)..get_offset(index + 1))
            .collect()
    }
}

impl<T: Copy + Into<i64> + Sync> BodyGenerator<'_, T> {
    /// Overwrites `part` with the body's bytes from `offset`. Each call repeats the transforms of
    /// the whole mask, so more parts take less memory and more time.
    ///
    /// # Panics
    ///
    /// If `offset` and `part` are not a range of [`Layout::split_body`].
    pub fn write_part(&self, offset: usize, part: &mut [u8]) {
        let layout = &self.round.layout;
        let (end, stripe_size) = (offset + part.len(), layout.tiles_per_stripe() * TILE_SIZE);
        let tiles_end = if end == layout.body_size() {
            layout.tiles_size()
        } else {
            end
        };
        assert!(
            offset.is_multiple_of(stripe_size)
                && tiles_end.is_multiple_of(stripe_size)
                && offset < tiles_end
                && tiles_end <= layout.tiles_size(),
            "the bytes {offset}..{end} are not a range of split_body"
        );
        let (tiles, syndromes) = part.split_at_mut(tiles_end - offset);
        self.write_tiles(
            offset / stripe_size..tiles_end / stripe_size,
            tiles.as_chunks_mut().0,
        );
        if !syndromes.is_empty() {
            self.write_syndromes(syndromes);
        }
        declassify(part);
    }

    /// Reads one stripe of a run of values or of noise.
    pub(crate) fn read_segment(
        &self,
        run_index: usize,
        stripe_index: usize,
        segment: &mut Segment,
    ) {
        let (layout, start) = (&self.round.layout, stripe_index * TILE_LENGTH);
        if let Some(block_index) = run_index.checked_sub(layout.run_count()) {
            return dispatch!(|_simd| widen_values(
                &self.noise[block_index * layout.run_length() + start..],
                segment
            ));
        }
        let values = self.runs[run_index].get(start..).unwrap_or_default();
        segment[values.len().min(TILE_LENGTH)..].fill(0);
        dispatch!(|_simd| widen_values(values, segment));
    }

    fn write_tiles(&self, stripes: Range<usize>, tiles: &mut [[u8; TILE_SIZE]]) {
        let layout = &self.round.layout;
        let (mask, encoder) = (
            Mask::new(&self.round, &self.total.key),
            Encoder::new(layout, 8 * size_of::<T>() as u32),
        );
        let digit_count = encoder.count_digits();
        let mut digits = Buffer::<Tile>::new(stripes.len() * digit_count);
        let executor = self.executor;
        let stripes_per_job = executor.get_job_length(stripes.len(), 1);
        let primes_per_job = executor.get_job_length(layout.prime_count, 1);
        for block_index in 0..layout.block_count {
            let jobs = (stripes.clone().step_by(stripes_per_job))
                .zip(digits.chunks_mut(stripes_per_job * digit_count));
            executor.run_jobs(jobs, |(first_index, digits)| {
                for (stripe_index, digits) in (first_index..).zip(digits.chunks_mut(digit_count)) {
                    let read_slot = |slot_index, segment: &mut Segment| {
                        self.read_segment(
                            layout.get_run_index(block_index, slot_index),
                            stripe_index,
                            segment,
                        );
                    };
                    encoder.write_digits(read_slot, digits);
                }
            });
            // The block's tiles, by prime and then by stripe.
            let mut outputs = Vec::from_iter(
                (layout.primes().iter()).map(|prime| (*prime, Vec::with_capacity(stripes.len()))),
            );
            for (index, blocks) in tiles.chunks_mut(layout.block_count).enumerate() {
                outputs[index % layout.prime_count]
                    .1
                    .push(&mut blocks[block_index]);
            }
            executor.run_jobs(outputs.chunks_mut(primes_per_job), |outputs| {
                let mut residues = Buffer::new(layout.degree.coefficient_count());
                for (prime, outputs) in outputs {
                    mask.write_block(block_index, *prime, &mut residues);
                    let inputs = residues.as_chunks_mut().0[stripes.clone()]
                        .iter_mut()
                        .zip(digits.chunks(digit_count));
                    dispatch!(|simd| for ((tile, digits), output) in inputs.zip(outputs) {
                        prefetch_tile(output);
                        encoder.add_digits(Modulus::new(simd, *prime), digits, tile);
                        pack_tile(tile, output);
                    });
                }
            });
        }
    }

    fn write_syndromes(&self, bytes: &mut [u8]) {
        let length = self.round.layout.syndrome_length;
        let mut symbols = Buffer::new(length);
        for ((syndrome, pads), bytes) in (self.syndromes.iter().zip(self.total.pads.chunks(length)))
            .zip(bytes.chunks_mut(compute_encoded_size(length)))
        {
            symbols.copy_from_slice(syndrome);
            add_symbols(&mut symbols, pads);
            encode_symbols(&symbols, bytes);
        }
    }
}

/// Returns the syndrome of each coded run. They are independent of the round.
pub(crate) fn compute_syndromes<T: Copy + Into<i64> + Sync>(
    executor: Executor,
    layout: &Layout,
    runs: &[&[T]],
) -> Vec<Syndrome> {
    executor.run_jobs(runs.iter().take(layout.coded_run_count()), |run| {
        Arc::new(compute_syndrome(run, layout.syndrome_length))
    })
}
