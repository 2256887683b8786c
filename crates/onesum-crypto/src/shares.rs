//! What one seed expands to, in constant time.

use zeroize::Zeroizing;

use crate::buffer::Buffer;
use crate::carry::{MODULUS, SymbolStream, add_symbols, reduce_wide, reduce_word};
use crate::challenges::FingerprintWeights;
use crate::envelope::Seed;
use crate::group::scalars::{
    Row, Words, add_multiple, add_words, convert_integer, multiply_rows, sample_row, to_scalar,
    to_words,
};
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

/// Returns `beta_j`.
fn sample_blindings(id: &UploadId, seed_index: usize, seed: &Seed) -> Row {
    let mut keystream = expand_seed("onesum v3 row blinding", id, seed_index, seed);
    sample_row(&mut keystream, id.round.layout.row_count())
}

/// Opens `pad_j`, which is ordered by run.
fn open_pads(id: &UploadId, seed_index: usize, seed: &Seed) -> SymbolStream {
    let open_stream = || expand_seed("onesum v3 syndrome pad", id, seed_index, seed);
    SymbolStream::new(open_stream, id.round.layout.symbol_count())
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
        self.add_multiple(&share.key, &share.blindings, share.open_pads(), 1);
    }

    /// Adds `factor` times the key, blindings and pads of `seed`. It does not expand the seed's masks.
    pub fn add_seed(&mut self, id: &UploadId, seed_index: usize, seed: &Seed, factor: i8) {
        self.add_multiple(
            &sample_key(id, seed_index, seed),
            &sample_blindings(id, seed_index, seed),
            open_pads(id, seed_index, seed),
            factor,
        );
    }

    fn add_multiple(
        &mut self,
        key: &[i8],
        blindings: &[Words],
        mut pads: SymbolStream,
        factor: i8,
    ) {
        /// Words that stay in the first-level cache.
        const PART_LENGTH: usize = 3840;
        /// A multiple of the modulus that exceeds the magnitude of any `factor` times a symbol.
        const OFFSET: i32 = 129 * MODULUS as i32;
        dispatch!(|_simd| for (sum, addend) in self.key.iter_mut().zip(key) {
            let product = i16::from(*addend).wrapping_mul(factor.into());
            *sum = sum.wrapping_add(product.into());
        });
        let scalar_factor = to_scalar(convert_integer(factor.into()));
        add_multiple(&mut self.blindings, blindings, scalar_factor);
        let mut words = Buffer::new(self.pads.len().min(PART_LENGTH));
        for sums in self.pads.chunks_mut(PART_LENGTH) {
            pads.fill_words(&mut words[..sums.len()]);
            dispatch!(
                |_simd| for (sum, word) in sums.iter_mut().zip(words.iter()) {
                    let symbol = ((word & 0xffff) as i32).wrapping_sub((word >> 16) as i32);
                    let product = symbol.wrapping_mul(factor.into()).wrapping_add(OFFSET);
                    *sum = reduce_word(sum.wrapping_add(product.cast_unsigned()));
                }
            );
        }
    }

    /// Returns `(self - other) / divisor`, or `None` if `divisor` does not divide the keys' difference.
    /// Both sums must be public, and `divisor` must be positive.
    pub fn divide_difference(&self, other: &Self, divisor: u8) -> Option<Self> {
        let mut quotient = self.clone();
        for (value, subtrahend) in quotient.key.iter_mut().zip(other.key.iter()) {
            let difference = value.wrapping_sub(*subtrahend);
            (difference % i32::from(divisor) == 0).then_some(())?;
            *value = difference / i32::from(divisor);
        }
        let inverse = to_scalar(convert_integer(divisor.into())).invert();
        quotient.blindings.fill(Words::default());
        add_multiple(&mut quotient.blindings, &self.blindings, inverse);
        add_multiple(&mut quotient.blindings, &other.blindings, -inverse);
        let divisor = u32::from(divisor);
        let mut products = (0..divisor).map(|multiplier| multiplier * MODULUS + 1);
        let inverse = products.find(|product| product % divisor == 0)? / divisor;
        for (pad, subtrahend) in quotient.pads.iter_mut().zip(other.pads.iter()) {
            *pad = reduce_wide(u64::from(*pad + MODULUS - subtrahend) * u64::from(inverse));
        }
        Some(quotient)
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
        let mut keystream = expand_seed("onesum v3 share masks", id, seed_index, seed);
        let mut masks = Buffer::<MaskedInteger>::new(count_masked_integers(layout));
        keystream.fill(&mut masks);
        for [_, _, high] in masks.iter_mut() {
            *high >>= 192 - MASK_BITS;
        }
        Self {
            key: sample_key(id, seed_index, seed),
            blindings: sample_blindings(id, seed_index, seed),
            id,
            seed_index,
            seed,
            masks,
            fingerprint_pad: sample_row(&mut keystream, 1),
        }
    }

    /// Opens `pad_j`, which is ordered by run.
    pub fn open_pads(&self) -> SymbolStream {
        open_pads(self.id, self.seed_index, self.seed)
    }

    pub fn compute_fingerprint(&self, weights: &FingerprintWeights) -> Words {
        let sum = multiply_rows(&weights.integer_weights, &self.masks)
            + multiply_rows(&weights.blinding_weights, &self.blindings);
        add_words(to_words(sum), self.fingerprint_pad[0])
    }
}
