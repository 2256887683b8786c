//! What one seed expands to, in constant time.

use zeroize::Zeroizing;

use crate::buffer::Buffer;
use crate::carry::{SymbolStream, add_symbols};
use crate::challenges::FingerprintWeights;
use crate::envelope::Seed;
use crate::group::scalars::{Row, Words, add_words, multiply_rows, sample_row, to_words};
use crate::keystream::Keystream;
use crate::layout::Layout;
use crate::link::{MASK_BITS, MaskedInteger, count_masked_integers};
use crate::round::UploadId;
use crate::sampling::sample_binomial;
use crate::simd::dispatch;

/// Opens a stream of the seed at `seed_index`. The device's private seed has the index `seed_count`.
///
/// It depends on `id`, so a seed that is used again under other challenges gives other pads.
pub(crate) fn expand_seed(label: &str, id: &UploadId, seed_index: usize, seed: &Seed) -> Keystream {
    let mut input = Zeroizing::new([seed_index as u8; 65]);
    input[..32].copy_from_slice(&id.digest);
    input[33..].copy_from_slice(seed);
    Keystream::new(label, &*input, 0)
}

/// Returns `k_j`.
pub(crate) fn sample_key(id: &UploadId, seed_index: usize, seed: &Seed) -> Buffer<i8> {
    sample_binomial(
        expand_seed("onesum v3 mask key", id, seed_index, seed),
        id.round.layout.degree.coefficient_count(),
    )
}

/// The keys, row blindings and syndrome pads of some seeds, added up.
#[derive(Clone)]
pub(crate) struct ShareSum {
    pub key: Buffer<i32>,
    pub blindings: Row,
    /// Canonical symbols, by run. A sum over the integers would distinguish updates with equal sums.
    pub pads: Buffer<u32>,
}

impl ShareSum {
    /// Returns the empty sum.
    pub fn new(layout: &Layout) -> Self {
        Self {
            key: Buffer::new(layout.degree.coefficient_count()),
            blindings: Row::new(layout.row_count()),
            pads: Buffer::new(layout.symbol_count()),
        }
    }

    pub fn add_share(&mut self, share: &Share) {
        /// Words that stay in the first-level cache.
        const PART_LENGTH: usize = 3840;

        dispatch!(
            |_simd| for (sum, addend) in self.key.iter_mut().zip(share.key.iter()) {
                *sum = sum.wrapping_add((*addend).into());
            }
        );
        add_blindings(&mut self.blindings, &share.blindings);
        let mut words = Buffer::new(self.pads.len().min(PART_LENGTH));
        let mut pads = share.open_pads();
        for sums in self.pads.chunks_mut(PART_LENGTH) {
            pads.fill_words(&mut words[..sums.len()]);
            add_symbols(sums, &words);
        }
    }

    pub fn add_sum(&mut self, other: &Self) {
        dispatch!(
            |_simd| for (sum, addend) in self.key.iter_mut().zip(other.key.iter()) {
                *sum = sum.wrapping_add(*addend);
            }
        );
        add_blindings(&mut self.blindings, &other.blindings);
        add_symbols(&mut self.pads, &other.pads);
    }
}

fn add_blindings(sums: &mut [Words], addends: &[Words]) {
    for (sum, addend) in sums.iter_mut().zip(addends) {
        *sum = add_words(*sum, *addend);
    }
}

/// All of one seed's values. Only sums of its key, blindings and pads ever leave a replica.
pub(crate) struct Share<'a> {
    id: &'a UploadId,
    seed_index: usize,
    seed: &'a Seed,
    pub key: Buffer<i8>,
    pub blindings: Row,
    /// `u_j`.
    pub masks: Buffer<MaskedInteger>,
    /// One scalar.
    pub fingerprint_pad: Row,
}

impl<'a> Share<'a> {
    pub fn new(id: &'a UploadId, seed_index: usize, seed: &'a Seed) -> Self {
        let layout = &id.round.layout;
        let open_stream = |label| expand_seed(label, id, seed_index, seed);
        let mut keystream = open_stream("onesum v3 share masks");
        let mut masks = Buffer::<MaskedInteger>::new(count_masked_integers(layout));
        keystream.fill(&mut masks);
        for [_, _, high] in masks.iter_mut() {
            *high >>= 192 - MASK_BITS;
        }
        Self {
            key: sample_key(id, seed_index, seed),
            blindings: sample_row(
                &mut open_stream("onesum v3 row blinding"),
                layout.row_count(),
            ),
            id,
            seed_index,
            seed,
            masks,
            fingerprint_pad: sample_row(&mut keystream, 1),
        }
    }

    /// Opens `pad_j`, which is ordered by run.
    pub fn open_pads(&self) -> SymbolStream {
        SymbolStream::new(
            || {
                expand_seed(
                    "onesum v3 syndrome pad",
                    self.id,
                    self.seed_index,
                    self.seed,
                )
            },
            self.id.round.layout.symbol_count(),
        )
    }

    pub fn compute_fingerprint(&self, weights: &FingerprintWeights) -> Words {
        let sum = multiply_rows(&weights.integer_weights, &self.masks)
            + multiply_rows(&weights.blinding_weights, &self.blindings);
        add_words(to_words(sum), self.fingerprint_pad[0])
    }
}
