//! A checksum that adds as bodies do, and so finds a bit that flips between a validation and a checkpoint.
//!
//! A flip changes one residue or symbol by a power of two, which no odd prime divides. The checksum
//! has no key, so it is no defence against a device.

use crate::carry::{MODULUS, compute_encoded_size, decode_symbols};
use crate::layout::Layout;
use crate::masked_sum::encode_header;
use crate::prime::Prime;
use crate::ring::MAX_PRIME_COUNT;
use crate::round::RoundParameters;
use crate::simd::dispatch;
use crate::tile::{PackedTile, sum_packed_tiles};

/// The number of bodies in a sum, and the totals of their residues and symbols. The default is that of no body.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BodyChecksum {
    body_count: u32,
    /// By prime.
    residues: [u32; MAX_PRIME_COUNT],
    symbols: u32,
}

impl BodyChecksum {
    /// Returns the checksum of one body, before its first tile.
    pub(crate) fn start_body() -> Self {
        Self {
            body_count: 1,
            ..Self::default()
        }
    }

    /// Computes the checksum of the sum in `checkpoint`. Returns `None` unless that has the size and the
    /// digest of `round`, and canonical symbols.
    pub fn from_checkpoint(round: &RoundParameters, checkpoint: &[u8]) -> Option<Self> {
        let layout = &round.layout;
        let (header, body) = checkpoint.split_at(checkpoint.len().checked_sub(layout.body_size())?);
        let body_count = u32::from_le_bytes(*header.last_chunk()?);
        if header != encode_header(round, body_count) {
            return None;
        }
        let mut checksum = Self {
            body_count,
            ..Self::default()
        };
        let (tiles, syndromes) = body.split_at(layout.tiles_size());
        for (index, tiles) in tiles.as_chunks().0.chunks(layout.block_count).enumerate() {
            checksum.add_tiles(layout.get_tile_prime(index * layout.block_count), tiles);
        }
        let mut symbols = vec![0; layout.syndrome_length];
        for syndrome in syndromes.chunks(compute_encoded_size(symbols.len()).max(1)) {
            decode_symbols(syndrome, &mut symbols).then(|| checksum.add_symbols(&symbols))?;
        }
        Some(checksum)
    }

    /// Adds the checksum of further bodies of `layout`.
    pub fn add_checksum(&mut self, layout: &Layout, other: &Self) {
        self.body_count = self.body_count.wrapping_add(other.body_count);
        for (prime, addend) in layout.primes().iter().zip(other.residues) {
            add_modulo(&mut self.residues[prime.index], addend.into(), prime.value);
        }
        add_modulo(&mut self.symbols, other.symbols.into(), MODULUS);
    }

    /// Adds `tiles`, which are all modulo `prime`.
    pub(crate) fn add_tiles(&mut self, prime: Prime, tiles: &[PackedTile]) {
        let total = dispatch!(|_simd| sum_packed_tiles(tiles));
        add_modulo(&mut self.residues[prime.index], total, prime.value);
    }

    pub(crate) fn add_symbols(&mut self, symbols: &[u32]) {
        let total = symbols.iter().copied().map(u64::from).sum();
        add_modulo(&mut self.symbols, total, MODULUS);
    }
}

fn add_modulo(sum: &mut u32, addend: u64, modulus: u32) {
    *sum = ((u64::from(*sum) + addend) % u64::from(modulus)) as u32;
}
