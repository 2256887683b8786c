//! What one seed expands to, in constant time.

use zeroize::Zeroizing;

use crate::buffer::{Buffer, collect_buffer};
use crate::carry::{add_symbols, sample_symbols};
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

    pub fn from_seed(id: &UploadId, seed_index: usize, seed: &Seed) -> Self {
        let layout = &id.round.layout;
        let open_stream = |label| expand_seed(label, id, seed_index, seed);
        let key = sample_binomial(
            open_stream("onesum v3 mask key"),
            layout.degree.coefficient_count(),
        );
        let mut pads = Buffer::new(layout.symbol_count());
        sample_symbols(&mut open_stream("onesum v3 syndrome pad"), &mut pads);
        Self {
            key: collect_buffer(key.iter().map(|coefficient| (*coefficient).into())),
            blindings: sample_row(
                &mut open_stream("onesum v3 row blinding"),
                layout.row_count(),
            ),
            pads,
        }
    }

    pub fn add_sum(&mut self, other: &Self) {
        dispatch!(
            |_simd| for (sum, addend) in self.key.iter_mut().zip(other.key.iter()) {
                *sum = sum.wrapping_add(*addend);
            }
        );
        for (sum, addend) in self.blindings.iter_mut().zip(other.blindings.iter()) {
            *sum = add_words(*sum, *addend);
        }
        add_symbols(&mut self.pads, &other.pads);
    }
}

/// All of one seed's values. Only sums of `released` ever leave a replica.
pub(crate) struct Share {
    pub released: ShareSum,
    /// `u_j`.
    pub masks: Buffer<MaskedInteger>,
    /// One scalar.
    pub fingerprint_pad: Row,
}

impl Share {
    pub fn new(id: &UploadId, seed_index: usize, seed: &Seed) -> Self {
        let mut keystream = expand_seed("onesum v3 share masks", id, seed_index, seed);
        let mut masks = Buffer::<MaskedInteger>::new(count_masked_integers(&id.round.layout));
        keystream.fill(&mut masks);
        for [_, _, high] in masks.iter_mut() {
            *high >>= 192 - MASK_BITS;
        }
        Self {
            released: ShareSum::from_seed(id, seed_index, seed),
            masks,
            fingerprint_pad: sample_row(&mut keystream, 1),
        }
    }

    pub fn compute_fingerprint(&self, weights: &FingerprintWeights) -> Words {
        let sum = multiply_rows(&weights.integer_weights, &self.masks)
            + multiply_rows(&weights.blinding_weights, &self.released.blindings);
        add_words(to_words(sum), self.fingerprint_pad[0])
    }
}
