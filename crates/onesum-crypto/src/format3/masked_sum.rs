//! The aggregator's sum of validated bodies, and its unmasking.

use super::body::Mask;
use super::carry::{
    MODULUS, add_symbols, compute_encoded_size, decode_symbols, encode_symbols, find_carries,
};
use super::collect_buffer;
use super::errors::Rejection;
use super::layout::Layout;
use super::opened_sum::OpenedSum;
use super::packing::Decoder;
use super::release::ReplicaSum;
use super::result::{CertifiedResult, encode_result};
use super::round::RoundParameters;
use super::row_sums::RowSums;
use super::shares::ShareSum;
use crate::buffer::Buffer;
use crate::modular::{Modulus, scale_residues};
use crate::simd::dispatch;
use crate::tile::{
    MAX_ADDEND_COUNT, TILE_SIZE, Tile, add_packed_tiles, add_tile, is_canonical, pack_tile,
    unpack_tile,
};

/// The sum of some bodies.
#[derive(Clone)]
pub struct MaskedSum {
    round: RoundParameters,
    tiles: Buffer<Tile>,
    symbols: Vec<u32>,
}

/// A round's result, and the digests that its outcome must certify.
pub struct UnmaskedResult {
    /// The row index, and then each row.
    pub bytes: Vec<u8>,
    /// What a device checks `bytes` against.
    pub certified: CertifiedResult,
    /// The replicas whose releases opened the commitments.
    pub replica_indexes: [usize; 2],
}

/// No result could be computed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnmaskError {
    /// The round has too many members.
    #[error(transparent)]
    MemberCount(#[from] crate::MemberCountError),
    /// A release is missing or false, or the sum has other members than the releases.
    #[error(
        "none of the {pair_count} pairs of releases opens row_sums; wait for another replica, or rebuild the sum"
    )]
    NoOpening {
        /// The pairs that were tried.
        pair_count: usize,
    },
}

impl MaskedSum {
    /// Returns the empty sum.
    pub fn new(round: &RoundParameters) -> Self {
        Self {
            round: *round,
            tiles: Buffer::new(round.layout.tile_count()),
            symbols: vec![0; round.layout.symbol_count()],
        }
    }

    /// Decodes a checkpoint, which has the encoding of a body.
    pub fn from_bytes(round: &RoundParameters, bytes: &[u8]) -> Result<Self, Rejection> {
        let (layout, mut sum) = (&round.layout, Self::new(round));
        sum.symbols = decode_syndromes(layout, bytes)?;
        for (index, (tile, packed)) in sum.tiles.iter_mut().zip(bytes.as_chunks().0).enumerate() {
            let is_valid = dispatch!(|simd| {
                unpack_tile(packed, tile);
                is_canonical(Modulus::new(simd, layout.get_tile_prime(index)), tile)
            });
            if !is_valid {
                return Err(Rejection::Encoding);
            }
        }
        Ok(sum)
    }

    /// Encodes a checkpoint, in [`Layout::body_size`] bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let layout = &self.round.layout;
        let mut bytes = vec![0; layout.body_size()];
        let (tiles, syndromes) = bytes.split_at_mut(layout.tiles_size());
        dispatch!(
            |_simd| for (tile, packed) in self.tiles.iter().zip(tiles.as_chunks_mut().0) {
                pack_tile(tile, packed);
            }
        );
        let length = layout.syndrome_length.max(1);
        for (symbols, bytes) in self
            .symbols
            .chunks(length)
            .zip(syndromes.chunks_mut(compute_encoded_size(length)))
        {
            encode_symbols(symbols, bytes);
        }
        bytes
    }

    /// Adds `bodies`, each of which passed a [`super::BodyValidator`]. On an error it adds none.
    pub fn add_bodies(&mut self, bodies: &[&[u8]]) -> Result<(), Rejection> {
        let (layout, mut symbols) = (&self.round.layout, self.symbols.clone());
        for body in bodies {
            add_symbols(&mut symbols, &decode_syndromes(layout, body)?);
        }
        self.symbols = symbols;
        for (index, sums) in self.tiles.iter_mut().enumerate() {
            let prime = layout.get_tile_prime(index);
            dispatch!(|simd| for bodies in bodies.chunks(MAX_ADDEND_COUNT) {
                let mut addends = [&[0; TILE_SIZE]; MAX_ADDEND_COUNT];
                for (addend, body) in addends.iter_mut().zip(bodies) {
                    *addend = &body.as_chunks().0[index];
                }
                add_packed_tiles(Modulus::new(simd, prime), sums, addends, 1);
            });
        }
        Ok(())
    }

    /// Adds the sum of other bodies.
    ///
    /// # Panics
    ///
    /// If `other` belongs to another round.
    pub fn add_sum(&mut self, other: &Self) {
        assert_eq!(self.round, other.round, "other belongs to another round");
        add_symbols(&mut self.symbols, &other.symbols);
        for (index, (sums, addends)) in self.tiles.iter_mut().zip(other.tiles.iter()).enumerate() {
            dispatch!(|simd| add_tile(
                Modulus::new(simd, self.round.layout.get_tile_prime(index)),
                sums,
                addends
            ));
        }
    }

    /// Removes the mask with the first pair of `releases` that opens `row_sums`. It succeeds if any
    /// two are true, and the result then passes [`super::verify_result`].
    pub fn unmask(
        &self,
        releases: &[ReplicaSum],
        member_count: u32,
        row_sums: &RowSums,
    ) -> Result<UnmaskedResult, UnmaskError> {
        let layout = &self.round.layout;
        layout.shape.check_member_count(member_count)?;
        let releases = Vec::from_iter(
            releases
                .iter()
                .filter(|release| release.round == self.round),
        );
        // Two true releases agree, so no other pair is needed.
        let pairs = Vec::from_iter(
            (releases
                .iter()
                .flat_map(|first| releases.iter().map(move |second| (*first, *second))))
            .filter(|(first, second)| {
                first.replica_index < second.replica_index && first.agrees_with(second)
            }),
        );
        let row_sums = row_sums.to_bytes();
        let open_sum = |(first, second): &(&ReplicaSum, &ReplicaSum)| {
            let opened = self.remove_mask(&first.complete_with(second))?;
            opened.is_bounded(layout, member_count).then_some(())?;
            let (bytes, certified) = encode_result(layout, &opened, member_count, &row_sums);
            let result = UnmaskedResult {
                bytes,
                certified,
                replica_indexes: [first.replica_index, second.replica_index],
            };
            opened
                .opens_commitments(layout, &certified, &row_sums)
                .then_some(result)
        };
        pairs
            .iter()
            .find_map(open_sum)
            .ok_or(UnmaskError::NoOpening {
                pair_count: pairs.len(),
            })
    }

    /// `total` is the sum of all seeds of all members. Returns `None` if a run's carries do not decode.
    pub(super) fn remove_mask(&self, total: &ShareSum) -> Option<OpenedSum> {
        let (layout, length) = (
            &self.round.layout,
            self.round.layout.degree.coefficient_count(),
        );
        let negated_key = collect_buffer(
            total
                .key
                .iter()
                .map(|coefficient| coefficient.wrapping_neg()),
        );
        let (mask, decoder) = (Mask::new(&self.round, &negated_key), Decoder::new(layout));
        let mut syndromes = self.symbols.clone();
        add_symbols(
            &mut syndromes,
            &collect_buffer(total.pads.iter().map(|pad| MODULUS - pad)),
        );
        let mut values = vec![0; layout.run_count() * layout.run_length()];
        let mut terms = Buffer::<u32>::new(layout.prime_count * length);
        for (block_index, runs) in values
            .chunks_mut(layout.slot_count * layout.run_length())
            .enumerate()
        {
            for (&prime, terms) in layout.primes().iter().zip(terms.chunks_mut(length)) {
                mask.write_block(block_index, prime, terms);
                let tiles = self.tiles[prime.index * layout.block_count + block_index..]
                    .iter()
                    .step_by(layout.tiles_per_stripe());
                dispatch!(
                    |simd| for (sums, tile) in terms.as_chunks_mut().0.iter_mut().zip(tiles) {
                        add_tile(Modulus::new(simd, prime), sums, tile);
                    }
                );
                scale_residues(prime, terms, prime.invert_cofactor(layout.primes(), 1));
            }
            for stripe_index in 0..layout.stripe_count() {
                let tiles = Vec::from_iter(
                    terms
                        .chunks(length)
                        .map(|terms| &terms.as_chunks().0[stripe_index]),
                );
                decoder.decode_stripe(&tiles, stripe_index, runs);
            }
            if layout.syndrome_length > 0 {
                correct_block(
                    layout,
                    runs,
                    &syndromes[block_index * layout.slot_count * layout.syndrome_length..],
                )?;
            }
        }
        Some(OpenedSum {
            values,
            blindings: total.blindings.to_vec(),
        })
    }
}

/// Turns the centered digits of a block into its true runs, from slot 0 upwards.
fn correct_block(layout: &Layout, runs: &mut [i64], syndromes: &[u32]) -> Option<()> {
    let (slot_bits, excess_bits) = (layout.slot_bits, i64::BITS - layout.slot_bits);
    // What the lower slots' overflows added to this slot.
    let mut overflows = vec![0_i64; layout.run_length()];
    for (run, syndrome) in runs
        .chunks_mut(layout.run_length())
        .zip(syndromes.chunks(layout.syndrome_length))
    {
        for (value, overflow) in run.iter_mut().zip(&mut overflows) {
            let difference = *value - *overflow;
            *value = difference << excess_bits >> excess_bits;
            *overflow = (*value - difference) >> slot_bits;
        }
        let carries = find_carries(run, slot_bits, syndrome)?;
        for ((value, overflow), carry) in run.iter_mut().zip(&mut overflows).zip(carries) {
            *value = value.wrapping_add(i64::from(carry) << slot_bits);
            *overflow += i64::from(carry);
        }
    }
    Some(())
}

/// Checks the size of `body`, and returns the symbols that follow its tiles.
fn decode_syndromes(layout: &Layout, body: &[u8]) -> Result<Vec<u32>, Rejection> {
    if body.len() != layout.body_size() {
        return Err(Rejection::Damaged);
    }
    let (length, mut symbols) = (
        layout.syndrome_length.max(1),
        vec![0; layout.symbol_count()],
    );
    let mut runs = body[layout.tiles_size()..]
        .chunks(compute_encoded_size(length))
        .zip(symbols.chunks_mut(length));
    runs.all(|(bytes, symbols)| decode_symbols(bytes, symbols))
        .then_some(symbols)
        .ok_or(Rejection::Encoding)
}
