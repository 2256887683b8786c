//! Selects the packing of a task, and derives every size and bound from it.
//!
//! Selection uses only integers, so every implementation selects the same layout. The symbols are
//! those of `spec/stored-format-2.md`, and `scripts/layouts.py` checks the inequalities between them.

use num_bigint::BigUint;

use super::ring::{DEGREE, HASH_BITS};
use crate::prime::{PRIME_COUNT, PRIMES, Prime};
use crate::projection::PROJECTION_LENGTH;
use crate::sampling::BINOMIAL_BITS;
use crate::shape::{MIN_CLIENTS, Shape};
use crate::tile::{RESIDUE_BITS, TILE_LENGTH, TILE_SIZE};

const HEADER_SIZE: usize = 96;
const SCALAR_SIZE: usize = 32;

/// A task parameter is outside the range that format 2 permitted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// `dimension`, `value_bits` or `max_clients` is outside its range.
    #[error(transparent)]
    Shape(#[from] crate::LayoutError),
    /// The norm bound is zero, exceeds the norm of every update, or lets a sum exceed 64 bits.
    #[error(
        "norm_bound is {actual}; with this dimension, value_bits and max_clients it must be between 1 and {maximum}"
    )]
    NormBound {
        /// The requested bound.
        actual: u64,
        /// The largest permitted bound.
        maximum: u64,
    },
    /// Without a norm bound, the sum of accepted uploads could exceed 64 bits.
    #[error(
        "with this dimension, value_bits and max_clients, a sum of accepted uploads could exceed 64 bits; lower one of them, or set a norm_bound of at most {maximum}"
    )]
    NormBoundRequired {
        /// The largest permitted bound.
        maximum: u64,
    },
}

/// The validated parameters of a task, and the packing that follows from them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub(super) shape: Shape,
    norm_bound: Option<u64>,
    /// `S`.
    pub(super) slot_bits: u32,
    /// `L`, the slots in a coefficient.
    pub(super) slot_count: usize,
    /// `P`.
    pub(super) prime_count: usize,
    /// `B`.
    pub(super) block_count: usize,
    /// `W`, a multiple of [`TILE_LENGTH`].
    pub(super) block_length: usize,
}

impl Layout {
    /// Describes sums of up to `max_clients` vectors of `dimension` signed `value_bits`-bit values.
    ///
    /// Devices clip their updates to the Euclidean `norm_bound`, and an upload of 2.9 times that
    /// norm is refused. With `None`, the bound is the norm of the largest update, but only honest
    /// sums fit: a new task takes [`Self::for_new_task`].
    pub fn new(
        dimension: usize,
        value_bits: u32,
        max_clients: u32,
        norm_bound: Option<u64>,
    ) -> Result<Self, LayoutError> {
        if max_clients < MIN_CLIENTS {
            return Err(crate::LayoutError::TooFewClients(max_clients).into());
        }
        let shape = Shape::new(dimension, value_bits, max_clients)?;
        let slot_bits = select_slot_bits(&shape, norm_bound)?;
        let create_candidate = move |prime_count, slot_count: usize| {
            let block_count = dimension.div_ceil(slot_count * DEGREE);
            let block_length = dimension
                .div_ceil(slot_count * block_count)
                .next_multiple_of(TILE_LENGTH);
            Self {
                shape,
                norm_bound,
                slot_bits,
                slot_count,
                prime_count,
                block_count,
                block_length,
            }
        };
        let candidates = (2..=PRIME_COUNT).flat_map(|prime_count| {
            (1..)
                .map(move |slot_count| create_candidate(prime_count, slot_count))
                .take_while(Self::is_binding)
        });
        // The first minimum has the fewest primes, and then the fewest slots.
        Ok(candidates
            .min_by_key(|layout| layout.upload_size() + layout.hash_padding_size())
            .expect("one slot is binding with ten primes"))
    }

    /// Like [`Self::new`], but the slots hold the sum of any accepted uploads. So a `norm_bound` of
    /// `None` becomes the norm of the largest update.
    pub fn for_new_task(
        dimension: usize,
        value_bits: u32,
        max_clients: u32,
        norm_bound: Option<u64>,
    ) -> Result<Self, LayoutError> {
        let bound = Self::new(dimension, value_bits, max_clients, norm_bound)?.value_bound();
        Self::new(dimension, value_bits, max_clients, Some(bound)).map_err(|error| match error {
            LayoutError::NormBound { maximum, .. } => LayoutError::NormBoundRequired { maximum },
            error => error,
        })
    }

    /// The number of values in an update.
    pub fn dimension(&self) -> usize {
        self.shape.dimension
    }

    /// The number of values including the padding that fills the last coefficients.
    pub fn padded_dimension(&self) -> usize {
        self.coefficient_count() * self.slot_count
    }

    /// The width of a value in bits, including its sign.
    pub fn value_bits(&self) -> u32 {
        self.shape.value_bits
    }

    /// The largest number of updates in one sum.
    pub fn max_clients(&self) -> u32 {
        self.shape.max_clients
    }

    /// The Euclidean norm to which devices clip their updates, if the task has one.
    pub fn norm_bound(&self) -> Option<u64> {
        self.norm_bound
    }

    /// The norm bound, if it is below the norm of the largest update.
    pub fn clipping_bound(&self) -> Option<u64> {
        (self.norm_bound).filter(|&bound| bound < compute_default_bound(&self.shape))
    }

    /// The size of an upload's body in bytes.
    pub fn upload_size(&self) -> usize {
        HEADER_SIZE + self.masked_size() + self.proof_size()
    }

    pub(super) fn primes(&self) -> &'static [Prime] {
        &PRIMES[..self.prime_count]
    }

    /// Returns `Q`.
    pub(super) fn compute_modulus(&self) -> BigUint {
        self.primes().iter().map(|prime| prime.value).product()
    }

    /// A stripe is [`TILE_LENGTH`] consecutive coefficients of every block.
    pub(super) fn stripe_count(&self) -> usize {
        self.block_length / TILE_LENGTH
    }

    pub(super) fn tile_count(&self) -> usize {
        self.stripe_count() * self.prime_count * self.block_count
    }

    /// `L * B`.
    pub(super) fn value_row_count(&self) -> usize {
        self.slot_count * self.block_count
    }

    /// `B * W`.
    pub(super) fn coefficient_count(&self) -> usize {
        self.block_count * self.block_length
    }

    /// The size of `y`.
    pub(super) fn masked_size(&self) -> usize {
        self.tile_count() * TILE_SIZE
    }

    /// The size of `w`.
    pub(super) fn shares_size(&self) -> usize {
        self.share_row_count() * PROJECTION_LENGTH * size_of::<u64>()
    }

    /// The size of `p`.
    pub(super) fn products_size(&self) -> usize {
        (self.share_row_count() + 2) * SCALAR_SIZE
    }

    /// The size of `w`, `p` and `h`, which follow the masked values in an upload.
    fn proof_size(&self) -> usize {
        self.shares_size() + self.products_size() + self.hash_length() * size_of::<u32>()
    }

    /// The zero bytes that extend `h` to `N` values. The proof's digest covers them, but an upload
    /// does not carry them.
    fn hash_padding_size(&self) -> usize {
        (DEGREE - self.hash_length()) * size_of::<u32>()
    }

    /// The task's norm bound, or else the default.
    pub(super) fn value_bound(&self) -> u64 {
        self.norm_bound
            .unwrap_or_else(|| compute_default_bound(&self.shape))
    }

    /// Returns the largest norm of the slots in a sum of `member_count` accepted uploads. The
    /// slack also covers the carries of slots that wrap.
    pub(super) fn get_value_sum_bound(&self, member_count: u32) -> u128 {
        SLACK_TENTHS * u128::from(member_count) * u128::from(self.value_bound()) / 10
    }

    /// `tau_e`.
    pub(super) fn noise_threshold(&self) -> u128 {
        let block_mean = (PROJECTION_LENGTH / 2 * DEGREE) as u128 * u128::from(BINOMIAL_BITS / 4);
        block_mean * (self.block_count + (self.block_count / 2).isqrt() + 1) as u128
    }

    /// `beta_e`, which the norm of an accepted upload's noise does not reach.
    pub(super) fn noise_bound(&self) -> u64 {
        (10 * (self.noise_threshold().isqrt() + 2).pow(2) / 278).isqrt() as u64 + 1
    }

    /// Returns the largest norm of `E` in a sum of `member_count` accepted uploads.
    pub(super) fn get_noise_sum_bound(&self, member_count: u32) -> u64 {
        u64::from(member_count) * self.noise_bound() + self.coefficient_count().isqrt() as u64
    }

    /// A signed width that holds every coefficient of `E`. It fits above the slots in `30 * P` bits.
    pub(super) fn noise_bits(&self) -> u32 {
        self.get_noise_sum_bound(self.max_clients()).ilog2() + 2
    }

    /// The width of a coefficient of `h_sum`.
    pub(super) fn hash_field_bits(&self) -> u32 {
        HASH_BITS + compute_ceiling_log(self.max_clients().into())
    }

    /// `H`, the coefficients of the hash that are used. A short message needs only as many as make
    /// the hash injective, except with probability 2^-128.
    pub(super) fn hash_length(&self) -> usize {
        let message_bits =
            u64::from(RESIDUE_BITS) * (self.prime_count * self.coefficient_count()) as u64;
        let coefficient_bits = HASH_BITS - compute_ceiling_log((4 * self.max_clients() + 9).into());
        let length = (message_bits + 128).div_ceil(coefficient_bits.into());
        if length <= (DEGREE - self.block_length) as u64 {
            length as usize
        } else {
            DEGREE
        }
    }

    /// The rows of values and of noise, and a gap row for each of the two.
    fn share_row_count(&self) -> usize {
        self.value_row_count() + self.block_count + 2
    }

    /// Whether two accepted results differ by a Ring-SIS solution that is shorter than `Q`.
    fn is_binding(&self) -> bool {
        let modulus = self.compute_modulus();
        let noise_norm =
            self.get_noise_sum_bound(self.max_clients()) + self.coefficient_count().isqrt() as u64;
        let message_norm =
            BigUint::from(2 * noise_norm) << (self.slot_count as u32 * self.slot_bits + HASH_BITS);
        let rounding_error = &modulus * (2 * self.max_clients() + 2);
        message_norm.pow(2) + rounding_error.pow(2) * DEGREE < (modulus << HASH_BITS).pow(2)
    }
}

/// An accepted update's norm is below this many tenths of the bound.
const SLACK_TENTHS: u128 = 29;

fn select_slot_bits(shape: &Shape, norm_bound: Option<u64>) -> Result<u32, LayoutError> {
    let default_bound = compute_default_bound(shape);
    let sum_bits = match norm_bound {
        None => shape.sum_bits(),
        Some(actual) => {
            let sum_tenths = SLACK_TENTHS * u128::from(shape.max_clients);
            let maximum = default_bound.min((((10 << 63) - 1) / sum_tenths) as u64);
            if !(1..=maximum).contains(&actual) {
                return Err(LayoutError::NormBound { actual, maximum });
            }
            1 + compute_ceiling_log(sum_tenths * u128::from(actual) / 10 + 1)
        }
    };
    let threshold = compute_value_threshold(norm_bound.unwrap_or(default_bound));
    Ok(sum_bits.max(compute_ceiling_log(threshold.isqrt() + 2)))
}

/// Returns `ceil(2^(value_bits - 1) * sqrt(dimension))`.
fn compute_default_bound(shape: &Shape) -> u64 {
    (((shape.dimension as u128) << (2 * shape.value_bits - 2)) - 1).isqrt() as u64 + 1
}

/// A projection's squared norm has mean `128 * bound^2`, and exceeds this with probability 2^-40.
fn compute_value_threshold(bound: u64) -> u128 {
    232 * u128::from(bound).pow(2)
}

fn compute_ceiling_log(value: u128) -> u32 {
    value.next_power_of_two().ilog2()
}
