//! Prepares uploads whose leading blocks are drawn from a few that a load generator's devices share.
//!
//! Packing and projecting are linear. So a shared block is packed once, and a device projects each
//! distinct row once. Its key, mask, hash, commitment and proof are its own, and the servers do the
//! same work as for any other upload. The values and the noise are public, so nothing is hidden.

use std::ops::Range;

use crate::buffer::Buffer;
use crate::clipping::widen_values;
use crate::device::{BodyWriter, pack_block, pack_stripes};
use crate::keystream::Keystream;
use crate::message::{Encoder, Message, Segment};
use crate::modular::Modulus;
use crate::prime::Prime;
use crate::projection::{Projection, project_update};
use crate::prover::write_proof;
use crate::ring::{DEGREE, Mask};
use crate::simd::dispatch;
use crate::tile::{TILE_LENGTH, TILE_SIZE, Tile, add_tile};
use crate::v2::{Header, KeySum, Layout, Restart, RoundParameters, Seed, UploadClaim};

/// One of the shared blocks, or its negation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockChoice {
    /// Below [`SharedBlocks::VARIANT_COUNT`].
    pub variant: usize,
    /// Whether the block's values and noise are negated.
    pub is_negated: bool,
}

/// The shared blocks of one layout. They are overlapping windows of one vector of values.
pub struct SharedBlocks {
    layout: Layout,
    values: Vec<i32>,
    /// One row for each variant.
    noise: Buffer<i8>,
    /// The packed blocks, by variant, sign, prime and stripe.
    residues: Vec<Buffer<Tile>>,
}

impl SharedBlocks {
    /// With five slots, these variants and one more block have 16 rows, which is two passes of the
    /// projection.
    pub const VARIANT_COUNT: usize = 7;

    /// Returns the number of an update's values in one block.
    pub fn count_block_values(layout: &Layout) -> usize {
        layout.slot_count * layout.block_length
    }

    /// Returns the index of a variant's first value in the argument of [`Self::new`].
    pub fn locate_variant(layout: &Layout, variant: usize) -> usize {
        variant * layout.block_length
    }

    /// Returns the length of the `values` of [`Self::new`].
    pub fn count_values(layout: &Layout) -> usize {
        Self::locate_variant(layout, Self::VARIANT_COUNT - 1) + Self::count_block_values(layout)
    }

    /// Packs each variant of `values`, which has [`Self::count_values`] elements.
    pub fn new(layout: &Layout, values: Vec<i32>) -> Self {
        assert_eq!(values.len(), Self::count_values(layout));
        let noise = KeySum::default().derive_noise(Self::VARIANT_COUNT * layout.block_length);
        let encoder = Encoder::new(layout);
        let mut digits = Buffer::<Tile>::new(layout.stripe_count() * layout.prime_count);
        let mut residues = Vec::new();
        for variant in 0..Self::VARIANT_COUNT {
            let start = Self::locate_variant(layout, variant);
            let block = Rows::new(layout, 0, &values[start..], &noise[start..]);
            encoder.write_digits(&block, 0, &mut digits);
            let encode_block = |&prime: &Prime| {
                let mut tiles = Buffer::<Tile>::new(layout.stripe_count());
                encoder.add_digits(prime, &digits, &mut tiles);
                tiles
            };
            let packed = Vec::from_iter(layout.primes().iter().map(encode_block));
            let mut negated = packed.clone();
            for (prime, tiles) in layout.primes().iter().zip(&mut negated) {
                for residue in tiles.as_flattened_mut() {
                    *residue = (prime.value - *residue) % prime.value;
                }
            }
            residues.extend(packed.into_iter().chain(negated));
        }
        Self {
            layout: *layout,
            values,
            noise,
            residues,
        }
    }

    /// [`crate::prepare_upload`] for the update that is the blocks of `choices` followed by
    /// `own_values`. The update must be valid for the layout, and within its norm bound.
    pub fn prepare_upload(
        &self,
        round: &RoundParameters,
        id: &[u8],
        seed: Seed,
        choices: &[BlockChoice],
        own_values: &[i32],
        body: &mut [u8],
    ) -> Result<UploadClaim, Restart> {
        let layout = &self.layout;
        assert_eq!(round.layout, *layout, "the round has another layout");
        let key = KeySum::from_seed(&seed);
        let own_noise = self.derive_own_noise(&key, choices);
        let own_rows = Rows::new(layout, choices.len(), own_values, &own_noise);

        let mut writer = BodyWriter::new(round, id, body);
        let (mask, tiles) = (Mask::new(round, &key), writer.masked.as_chunks_mut().0);
        let own_blocks = choices.len()..layout.block_count;
        let mut hasher = mask.mask_blocks(&own_rows, own_blocks, |block_index, prime, residues| {
            pack_block(layout, block_index, prime, residues, tiles)
        });
        self.mask_choices(&mask, choices, |block_index, prime, residues| {
            pack_block(layout, block_index, prime, residues, tiles);
            hasher.add_block(block_index, prime, residues);
        });

        let (masked_digest, matrix) = writer.derive_matrix();
        let projections = self.project_blocks(matrix, choices, &own_rows);
        let status = write_proof(layout, &seed, &projections, writer.proof);
        if !bool::from(status.are_shares_in_range & status.are_projections_bounded) {
            return Err(Restart);
        }
        Ok(UploadClaim {
            commitment: writer.write_hash(&hasher.finalize()),
            body_digest: writer.write_header(&seed, masked_digest),
        })
    }

    /// Returns the part of a body that [`Self::regenerate_range`] can write.
    pub fn locate_masked(&self) -> Range<usize> {
        Header::SIZE..Header::SIZE + self.layout.masked_size()
    }

    /// Repeats what [`Self::prepare_upload`] wrote to `body` in `range` and [`Self::locate_masked`], and
    /// maybe more of the latter. However short `range` is, that costs one computation of the whole mask.
    pub fn regenerate_range(
        &self,
        round: &RoundParameters,
        seed: &Seed,
        choices: &[BlockChoice],
        own_values: &[i32],
        range: Range<usize>,
        body: &mut [u8],
    ) {
        let (layout, masked) = (&self.layout, self.locate_masked());
        let key = KeySum::from_seed(seed);
        let own_noise = self.derive_own_noise(&key, choices);
        let own_rows = Rows::new(layout, choices.len(), own_values, &own_noise);

        let stripe_size = layout.prime_count * layout.block_count * TILE_SIZE;
        let [start, end] = [range.start, range.end]
            .map(|offset| offset.clamp(masked.start, masked.end) - masked.start);
        let stripes = start / stripe_size..end.div_ceil(stripe_size);
        let (mask, tiles) = (Mask::new(round, &key), body[masked].as_chunks_mut().0);
        let mut pack = |block_index, prime, residues: &[u32]| {
            pack_stripes(layout, block_index, prime, residues, stripes.clone(), tiles)
        };
        mask.mask_blocks(&own_rows, choices.len()..layout.block_count, &mut pack);
        self.mask_choices(&mask, choices, |block_index, prime, residues| {
            pack(block_index, prime, residues)
        });
    }

    fn derive_own_noise(&self, key: &KeySum, choices: &[BlockChoice]) -> Buffer<i8> {
        key.derive_noise((self.layout.block_count - choices.len()) * self.layout.block_length)
    }

    /// Like [`Mask::mask_blocks`] for the blocks of `choices`, but hashes nothing.
    fn mask_choices(
        &self,
        mask: &Mask,
        choices: &[BlockChoice],
        mut consume_block: impl FnMut(usize, Prime, &mut [u32]),
    ) {
        let mut residues = Buffer::new(DEGREE);
        for &prime in self.layout.primes() {
            for (block_index, &choice) in choices.iter().enumerate() {
                mask.write_block(block_index, prime, &mut residues);
                residues[self.layout.block_length..].fill(0);
                self.add_block(choice, prime, residues.as_chunks_mut().0);
                consume_block(block_index, prime, &mut residues);
            }
        }
    }

    fn add_block(&self, choice: BlockChoice, prime: Prime, sums: &mut [Tile]) {
        let block_index = 2 * choice.variant + usize::from(choice.is_negated);
        let addends = &self.residues[block_index * self.layout.prime_count + prime.index];
        dispatch!(|simd| {
            for (sums, addends) in sums.iter_mut().zip(addends.iter()) {
                add_tile(Modulus::new(simd, prime), sums, addends);
            }
        });
    }

    /// Returns the projections of all rows of the update, from those of its distinct rows.
    fn project_blocks(
        &self,
        matrix: Keystream,
        choices: &[BlockChoice],
        own_rows: &Rows,
    ) -> Vec<Projection> {
        let layout = &self.layout;
        let mut rows = Rows {
            values: own_rows.values[choices.len() * layout.slot_count..].to_vec(),
            noise: own_rows.noise[choices.len()..].to_vec(),
        };
        let (own_value_count, own_noise_count) = (rows.values.len(), rows.noise.len());
        if !choices.is_empty() {
            rows.values.extend(self.values.chunks(layout.block_length));
            rows.noise.extend(self.noise.chunks(layout.block_length));
        }
        // Each distinct row of values is a block of its own, with a row of noise that may be zero.
        let mut distinct_layout = *layout;
        (distinct_layout.slot_count, distinct_layout.block_count) = (1, rows.values.len());
        let distinct = project_update(&distinct_layout, matrix, &rows);
        let (values, noise) = distinct.split_at(rows.values.len());

        let mut projections = Vec::new();
        for (distinct, own_count, rows_per_block) in [
            (values, own_value_count, layout.slot_count),
            (noise, own_noise_count, 1),
        ] {
            let (own, shared) = distinct.split_at(own_count);
            for choice in choices {
                let sign = if choice.is_negated { -1 } else { 1 };
                let block = &shared[choice.variant..][..rows_per_block];
                projections.extend(block.iter().map(|row| row.map(|value| sign * value)));
            }
            projections.extend_from_slice(own);
        }
        projections
    }
}

/// A message whose rows are borrowed. Whatever is missing from a row, or from a list, is zero.
struct Rows<'a> {
    values: Vec<&'a [i32]>,
    noise: Vec<&'a [i8]>,
}

impl<'a> Rows<'a> {
    /// Returns the message that has `values` and `noise` from block `first_block`.
    fn new(layout: &Layout, first_block: usize, values: &'a [i32], noise: &'a [i8]) -> Self {
        let mut rows = Self {
            values: vec![&[]; first_block * layout.slot_count],
            noise: vec![&[]; first_block],
        };
        rows.values.extend(values.chunks(layout.block_length));
        rows.values.resize(layout.value_row_count(), &[]);
        rows.noise.extend(noise.chunks(layout.block_length));
        rows
    }
}

impl Message for Rows<'_> {
    fn read_segment(
        &self,
        layout: &Layout,
        row_index: usize,
        stripe_index: usize,
        segment: &mut Segment,
    ) {
        fn get_stripe<'a, T>(rows: &[&'a [T]], row_index: usize, stripe_index: usize) -> &'a [T] {
            let row = rows.get(row_index).copied().unwrap_or_default();
            row.get(stripe_index * TILE_LENGTH..).unwrap_or_default()
        }
        segment.fill(0);
        dispatch!(
            |_simd| match row_index.checked_sub(layout.value_row_count()) {
                Some(index) => widen_values(get_stripe(&self.noise, index, stripe_index), segment),
                None => widen_values(get_stripe(&self.values, row_index, stripe_index), segment),
            }
        );
    }
}
