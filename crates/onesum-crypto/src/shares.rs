//! What one seed expands to, in constant time.

use zeroize::Zeroizing;

use crate::buffer::Buffer;
use crate::carry::{MODULUS, SymbolStream, add_symbols, reduce_wide};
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
use crate::sampling::{sample_binomial, sum_binomials};
use crate::simd::dispatch;

/// Words of a pad that stay in the first-level cache, and are whole batches of `aes`.
const PART_LENGTH: usize = 3840;

/// The most seeds that a replica holds of one upload.
const MAX_HELD_SEED_COUNT: usize = 5;

/// Opens a stream of the seed at `seed_index`. The device's private seed has the index `seed_count`.
///
/// It depends on `id`, so a seed that is used again under other challenges gives other pads.
pub(crate) fn expand_seed(label: &str, id: &UploadId, seed_index: usize, seed: &Seed) -> Keystream {
    let mut input = Zeroizing::new([seed_index as u8; 65]);
    input[..32].copy_from_slice(&id.digest);
    input[33..].copy_from_slice(seed);
    Keystream::new(label, &*input, 0)
}

/// Opens the stream of `k_j`.
fn open_key_stream(id: &UploadId, seed_index: usize, seed: &Seed) -> Keystream {
    expand_seed("onesum v3 mask key", id, seed_index, seed)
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

/// One replica's seeds of one upload. At replica `r`, seed `j` has the weight `j - r`, so the missing seed has
/// none, and two replicas' weighted sums differ by a multiple of the sum over all seeds.
pub(crate) struct WeightedSeeds<'a> {
    pub id: &'a UploadId,
    pub replica_index: usize,
    /// By index. The one at `replica_index` is ignored.
    pub seeds: &'a [Seed],
}

impl WeightedSeeds<'_> {
    /// Lists each seed's index and weight, in ascending order.
    pub fn list_weights(&self) -> impl Iterator<Item = (usize, i8)> {
        let indexes = self.id.round.list_seed_indexes([self.replica_index]);
        indexes.map(|index| (index, index as i8 - self.replica_index as i8))
    }

    /// Returns the weighted sum of the `k_j`.
    pub fn sample_key(&self) -> Buffer<i16> {
        let terms = self.open_streams(open_key_stream);
        let (streams, weights): (Vec<_>, Vec<_>) = (terms.iter().flatten())
            .map(|(stream, weight)| (stream, *weight))
            .unzip();
        sum_binomials(
            &streams,
            &weights,
            self.id.round.layout.degree.coefficient_count(),
        )
    }

    /// Calls `consume` with the index of each coded run, and words whose residues are the weighted sum of its `pad_j`.
    pub fn sample_pads(&self, mut consume: impl FnMut(usize, &[u32])) {
        /// A multiple of the modulus that exceeds the magnitude of any weighted sum of symbols.
        const OFFSET: u32 = 16 * MODULUS;

        let layout = &self.id.round.layout;
        let (run_length, symbol_count) = (layout.syndrome_length, layout.symbol_count());
        if symbol_count == 0 {
            return;
        }
        let mut streams = self.open_streams(open_pads);
        let mut words = Buffer::new(symbol_count.min(PART_LENGTH));
        // The start of a run that the last part did not complete, and then the next part.
        let mut sums = Buffer::<u32>::new(symbol_count.min(run_length + PART_LENGTH));
        for start in (0..symbol_count).step_by(PART_LENGTH) {
            let words = &mut words[..PART_LENGTH.min(symbol_count - start)];
            let sums = &mut sums[..start % run_length + words.len()];
            let part = &mut sums[start % run_length..];
            dispatch!(|_simd| part.fill(OFFSET));
            for (stream, weight) in streams.iter_mut().flatten() {
                stream.fill_words(words);
                let weight = i32::from(*weight).cast_unsigned();
                dispatch!(
                    |_simd| for (sum, word) in part.iter_mut().zip(words.iter()) {
                        let symbol = (word & 0xffff).wrapping_sub(word >> 16);
                        *sum = sum.wrapping_add(symbol.wrapping_mul(weight));
                    }
                );
            }
            for (run, run_index) in sums.chunks_exact(run_length).zip(start / run_length..) {
                consume(run_index, run);
            }
            sums.copy_within(sums.len() - sums.len() % run_length.., 0);
        }
    }

    /// Returns each seed's stream and weight. In the heap, their padding would keep secret bytes of the stack.
    fn open_streams<T>(
        &self,
        open_stream: impl Fn(&UploadId, usize, &Seed) -> T,
    ) -> [Option<(T, i8)>; MAX_HELD_SEED_COUNT] {
        let mut terms = (self.list_weights())
            .map(|(index, weight)| (open_stream(self.id, index, &self.seeds[index]), weight));
        std::array::from_fn(|_| terms.next())
    }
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
        self.add_key(&share.key);
        add_blindings(&mut self.blindings, &share.blindings);
        let mut words = Buffer::new(self.pads.len().min(PART_LENGTH));
        let mut pads = share.open_pads();
        for sums in self.pads.chunks_mut(PART_LENGTH) {
            pads.fill_words(&mut words[..sums.len()]);
            add_symbols(sums, &words);
        }
    }

    /// Adds the weighted sums of the keys, blindings and pads of `seeds`.
    pub fn add_weighted(&mut self, seeds: &WeightedSeeds) {
        self.add_key(&seeds.sample_key());
        for (index, weight) in seeds.list_weights() {
            let blindings = sample_blindings(seeds.id, index, &seeds.seeds[index]);
            add_multiple(
                &mut self.blindings,
                &blindings,
                to_scalar(convert_integer(weight.into())),
            );
        }
        seeds.sample_pads(|run_index, words| {
            add_symbols(&mut self.pads[run_index * words.len()..], words);
        });
    }

    fn add_key<T: Copy + Into<i32>>(&mut self, key: &[T]) {
        dispatch!(|_simd| for (sum, addend) in self.key.iter_mut().zip(key) {
            *sum = sum.wrapping_add((*addend).into());
        });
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
        self.add_key(&other.key);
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
        let length = id.round.layout.degree.coefficient_count();
        Self {
            key: sample_binomial(open_key_stream(id, seed_index, seed), length),
            ..Self::without_key(id, seed_index, seed)
        }
    }

    /// Leaves the key empty. A replica needs only [`WeightedSeeds::sample_key`].
    pub fn without_key(id: &'a UploadId, seed_index: usize, seed: &'a Seed) -> Self {
        let layout = &id.round.layout;
        let mut keystream = expand_seed("onesum v3 share masks", id, seed_index, seed);
        let mut masks = Buffer::<MaskedInteger>::new(count_masked_integers(layout));
        keystream.fill(&mut masks);
        for [_, _, high] in masks.iter_mut() {
            *high >>= 192 - MASK_BITS;
        }
        Self {
            key: Buffer::new(0),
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
