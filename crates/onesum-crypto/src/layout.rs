//! The sizes that a task fixes, and the rule that selects them. `scripts/format3_layouts.py` has the
//! same rule, and checks every inequality that soundness needs.

use num_bigint::BigUint;

use crate::cache::Cache;
use crate::carry::compute_encoded_size;
use crate::errors::LayoutError;
use crate::prime::Prime;
use crate::proof::compute_proof_size;
use crate::ring::Degree;
use crate::sampling::BINOMIAL_BITS;
use crate::shape::Shape;
use crate::tile::{RESIDUE_BITS, TILE_LENGTH, TILE_SIZE};

pub(crate) const MIN_ROW_LENGTH: usize = 32;
pub(crate) const MAX_ROW_LENGTH: usize = 2048;
pub(crate) const MAX_LEVEL: u32 = 1 << 28;
pub(crate) const MAX_SCALAR_COUNT: u32 = 1 << 15;
pub(crate) const MAX_SCALAR_BOUND: u64 = 1 << 38;

/// Every `b` is below this, which the integer widths of the proof rely on.
const RUN_BOUND_LIMIT: u64 = 1 << 39;

/// An accepted run has a norm below this many times its bound.
pub(crate) const SLACK: u64 = 3;

/// The bits of a scalar that slots may fill.
const PACKED_SCALAR_BITS: u32 = 250;

const MIN_SLOT_BITS: u32 = 11;
const MAX_SLOT_BITS: u32 = 63;

/// With fewer symbols, the entries of `C` are not independent enough for its tail bound.
const MIN_SYNDROME_LENGTH: u128 = 128;

/// Sizes are compared at this `seed_count`, so that a task keeps its layout when replicas are added.
const NOMINAL_SEED_COUNT: usize = 4;

/// A smaller degree about halves every role's time for a small task, so it may cost this many bytes.
const DEGREE_ALLOWANCE: usize = 4096;

/// The values of an honest update. They determine the bound on each run's norm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueRange {
    /// Any signed integers of one width.
    Integers {
        /// From 2 to 32.
        value_bits: u32,
        /// A bound on the norm of the whole update, if it has one. See [`Layout::has_joint_bound`].
        norm_bound: Option<u64>,
    },
    /// Clipped and rotated floats, and a run of scalars.
    Floats {
        /// The root mean square of a value at the clipping norm, in steps.
        level: u32,
        /// The values in the run of scalars.
        scalar_count: u32,
        /// The bound on the norm of that run.
        scalar_bound: u64,
    },
    /// Clipped floats with noise, and a run of scalars.
    NoisyFloats {
        /// The deviation of one device's noise, in steps.
        level: u32,
        /// The square of the clipping norm, in steps.
        squared_radius: u64,
        /// The values in the run of scalars.
        scalar_count: u32,
        /// The bound on the norm of that run.
        scalar_bound: u64,
    },
}

/// What the operator chooses about a task's updates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaskShape {
    /// The number of values in an update, without its scalars.
    pub dimension: usize,
    /// The most members of a round.
    pub max_clients: u32,
    /// The range of the values.
    pub value_range: ValueRange,
}

/// Choices that change an upload's size and cost, but no promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LayoutOptions {
    /// `None` takes the smallest degree whose upload is within 4,096 bytes of the smallest.
    pub degree: Option<Degree>,
    /// Whether slots may be narrower than a sum.
    pub permits_carry_code: bool,
    /// `None` takes the longest rows whose upload is within 1% of the smallest, since each row
    /// costs a replica one point.
    pub row_length: Option<usize>,
}

impl Default for LayoutOptions {
    fn default() -> Self {
        Self {
            degree: None,
            permits_carry_code: true,
            row_length: None,
        }
    }
}

/// How a task's updates are packed, masked and committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub(crate) shape: Shape,
    pub(crate) degree: Degree,
    /// 1 if the last run holds scalars, or 0.
    pub(crate) scalar_run_count: usize,
    pub(crate) scalar_count: usize,
    /// `b_s`.
    pub(crate) scalar_bound: u64,
    /// `P`.
    pub(crate) prime_count: usize,
    /// `L`.
    pub(crate) slot_count: usize,
    /// `S`.
    pub(crate) slot_bits: u32,
    /// `B`.
    pub(crate) block_count: usize,
    /// `c`.
    pub(crate) values_per_run: usize,
    /// `b`.
    pub(crate) run_bound: u64,
    pub(crate) has_joint_bound: bool,
    /// `T`, or 0 without the carry code.
    pub(crate) syndrome_length: usize,
    /// `R`.
    pub(crate) row_length: usize,
}

impl Layout {
    /// Selects the layout that `spec/upload-format-3.md` defines for `task`.
    pub fn new(task: &TaskShape, options: &LayoutOptions) -> Result<Self, LayoutError> {
        static LAYOUTS: Cache<(TaskShape, LayoutOptions), Result<Layout, LayoutError>> =
            Cache::new(16);
        LAYOUTS.get_or_compute((*task, *options), || Self::select_degree(task, options))
    }

    fn select_degree(task: &TaskShape, options: &LayoutOptions) -> Result<Self, LayoutError> {
        task.check_ranges()?;
        let row_lengths = Vec::from_iter(
            (MIN_ROW_LENGTH.ilog2()..=MAX_ROW_LENGTH.ilog2())
                .map(|bits| 1 << bits)
                .filter(|length| {
                    options
                        .row_length
                        .is_none_or(|required| required == *length)
                }),
        );
        if let Some(row_length) = options.row_length.filter(|_| row_lengths.is_empty()) {
            return Err(LayoutError::RowLength(row_length));
        }
        let layouts = Vec::from_iter(
            (Degree::ALL.into_iter())
                .filter(|degree| options.degree.is_none_or(|required| required == *degree))
                .filter_map(|degree| {
                    Self::select_packing(task, degree, options.permits_carry_code, &row_lengths)
                }),
        );
        let min_size = layouts.iter().map(Self::compute_nominal_size).min();
        (layouts.into_iter())
            .find(|layout| {
                min_size
                    .is_some_and(|size| layout.compute_nominal_size() <= size + DEGREE_ALLOWANCE)
            })
            .ok_or(LayoutError::SumWidth)
    }

    fn compute_nominal_size(&self) -> usize {
        self.body_size() + compute_proof_size(self, NOMINAL_SEED_COUNT)
    }

    fn select_packing(
        task: &TaskShape,
        degree: Degree,
        permits_carry_code: bool,
        row_lengths: &[usize],
    ) -> Option<Self> {
        let primes = &degree.list_primes()[..degree.max_prime_count()];
        let moduli = Vec::from_iter(primes.iter().scan(BigUint::from(1_u8), |product, prime| {
            *product *= prime.value;
            Some(product.clone())
        }));
        let list_variants = |layout: Self| {
            row_lengths.iter().map(move |&row_length| Self {
                row_length,
                ..layout
            })
        };
        let compute_size = Self::compute_nominal_size;
        let smallest = (MIN_SLOT_BITS..=MAX_SLOT_BITS)
            .flat_map(|bits| {
                (1..=RESIDUE_BITS * moduli.len() as u32 / bits)
                    .map(move |count| (count as usize, bits))
            })
            .filter_map(|(slot_count, slot_bits)| {
                Self::build_candidate(task, degree, &moduli, slot_count, slot_bits)
            })
            .filter(|layout| permits_carry_code || layout.syndrome_length == 0)
            .flat_map(list_variants)
            .min_by_key(compute_size)?;
        let max_size = compute_size(&smallest) + compute_size(&smallest) / 100;
        list_variants(smallest).rfind(|layout| compute_size(layout) <= max_size)
    }

    /// Returns `None` unless every sum of accepted uploads decodes and opens its commitments.
    fn build_candidate(
        task: &TaskShape,
        degree: Degree,
        moduli: &[BigUint],
        slot_count: usize,
        slot_bits: u32,
    ) -> Option<Self> {
        let scalar_run_count =
            usize::from(!matches!(task.value_range, ValueRange::Integers { .. }));
        let min_run_count = task.dimension.div_ceil(degree.coefficient_count()) + scalar_run_count;
        let block_count = min_run_count.div_ceil(slot_count);
        let (scalar_count, scalar_bound) = task.value_range.describe_scalars();
        let values_per_run = (task
            .dimension
            .div_ceil(slot_count * block_count - scalar_run_count))
        .max(scalar_count as usize);
        if values_per_run > degree.coefficient_count() {
            return None;
        }
        let joint_bound = task.find_joint_bound();
        let run_bound = joint_bound.unwrap_or_else(|| {
            (task.value_range).compute_run_bound(values_per_run.min(task.dimension))
        });
        let value_bits = match task.value_range {
            ValueRange::Integers { value_bits, .. } => value_bits,
            _ => (run_bound.max(scalar_bound).ilog2() + 2).min(i32::BITS),
        };
        let mut layout = Self {
            shape: Shape {
                dimension: task.dimension,
                value_bits,
                max_clients: task.max_clients,
            },
            degree,
            scalar_run_count,
            scalar_count: scalar_count as usize,
            scalar_bound,
            prime_count: 0,
            slot_count,
            slot_bits,
            block_count,
            values_per_run,
            run_bound,
            has_joint_bound: joint_bound.is_some(),
            syndrome_length: 0,
            row_length: MAX_ROW_LENGTH,
        };
        let sum_bound = layout.get_sum_bound(task.max_clients);
        let carry_weight = (2 * u128::from(sum_bound)).pow(2) >> (2 * slot_bits);
        if carry_weight > 0 {
            let length = carry_weight.max(MIN_SYNDROME_LENGTH);
            let max_length =
                (layout.run_length() / 8).min(4 * degree.coefficient_count() / layout.run_count());
            layout.syndrome_length = (length <= max_length as u128).then_some(length as usize)?;
        }
        let noise_scale = BigUint::from(1_u8) << (slot_count * slot_bits as usize);
        let max_message = &noise_scale
            * (SLACK * u64::from(task.max_clients) * layout.noise_bound())
            + (&noise_scale - 1_u8) / ((1_u64 << slot_bits) - 1) * sum_bound;
        // The margin of 2^-29 is for the decoder's floating-point quotient.
        let min_modulus = (&max_message + (&max_message >> 29)) * 2_u8;
        layout.prime_count = (moduli.iter().position(|modulus| min_modulus < *modulus)? + 1).max(2);
        (layout.commitment_slot_bits() <= MAX_SLOT_BITS).then_some(layout)
    }

    /// The number of values in an update, without its scalars.
    pub fn dimension(&self) -> usize {
        self.shape.dimension
    }

    /// The degree of the ring.
    pub fn degree(&self) -> Degree {
        self.degree
    }

    /// The width of a value in bits, including its sign. For floats, it is the width of the larger bound.
    pub fn value_bits(&self) -> u32 {
        self.shape.value_bits
    }

    /// The most scalars in an update.
    pub fn scalar_count(&self) -> usize {
        self.scalar_count
    }

    /// The most members of a round.
    pub fn max_clients(&self) -> u32 {
        self.shape.max_clients
    }

    /// `c`. Each run holds this many consecutive values, and the scalars have a run of their own.
    pub fn values_per_run(&self) -> usize {
        self.values_per_run
    }

    /// `b`. A device needs each run's norm to be at most this, and proves that it is below `3 * b`.
    pub fn run_bound(&self) -> u64 {
        self.run_bound
    }

    /// Whether `b` is the task's `norm_bound`, and bounds all runs together. That holds if `norm_bound`
    /// is below 2^39 and below the norm of the largest update.
    pub fn has_joint_bound(&self) -> bool {
        self.has_joint_bound
    }

    /// `b_s`, which replaces `b` in the run of scalars.
    pub fn scalar_bound(&self) -> u64 {
        self.scalar_bound
    }

    /// The number of committed rows.
    pub fn row_count(&self) -> usize {
        self.packed_run_count() * self.rows_per_run()
    }

    /// The size in bytes of an upload's tiles and syndromes, and of a checkpoint.
    pub fn body_size(&self) -> usize {
        self.tiles_size() + self.coded_run_count() * compute_encoded_size(self.syndrome_length)
    }

    /// `d`, `value_bits`, `n_max`, the scalar runs, `N`, `P`, `L`, `S`, `B`, `c`, `b`, `T`, `R`, the
    /// scalars and `b_s`. Every other size follows from them and [`Self::has_joint_bound`].
    pub fn list_parameters(&self) -> [u64; 15] {
        let Self {
            shape:
                Shape {
                    dimension,
                    value_bits,
                    max_clients,
                },
            degree,
            scalar_run_count,
            scalar_count,
            scalar_bound,
            prime_count,
            slot_count,
            slot_bits,
            block_count,
            values_per_run,
            run_bound,
            has_joint_bound: _,
            syndrome_length,
            row_length,
        } = *self;
        [
            dimension as u64,
            value_bits.into(),
            max_clients.into(),
            scalar_run_count as u64,
            degree as u64,
            prime_count as u64,
            slot_count as u64,
            slot_bits.into(),
            block_count as u64,
            values_per_run as u64,
            run_bound,
            syndrome_length as u64,
            row_length as u64,
            scalar_count as u64,
            scalar_bound,
        ]
    }

    pub(crate) fn primes(&self) -> &'static [Prime] {
        &self.degree.list_primes()[..self.prime_count]
    }

    /// The runs of values and scalars.
    pub fn run_count(&self) -> usize {
        self.slot_count * self.block_count
    }

    /// Those runs, and then one run of noise for each block.
    pub(crate) fn projected_run_count(&self) -> usize {
        self.run_count() + self.block_count
    }

    /// Returns the run in a slot of a block. Slot `L` is the noise.
    pub(crate) fn get_run_index(&self, block_index: usize, slot_index: usize) -> usize {
        if slot_index == self.slot_count {
            self.run_count() + block_index
        } else {
            block_index * self.slot_count + slot_index
        }
    }

    /// The runs that have a syndrome: all or none.
    pub(crate) fn coded_run_count(&self) -> usize {
        if self.syndrome_length == 0 {
            0
        } else {
            self.run_count()
        }
    }

    pub(crate) fn symbol_count(&self) -> usize {
        self.run_count() * self.syndrome_length
    }

    /// `W`.
    pub(crate) fn run_length(&self) -> usize {
        self.stripe_count() * TILE_LENGTH
    }

    pub(crate) fn stripe_count(&self) -> usize {
        self.values_per_run.div_ceil(TILE_LENGTH)
    }

    /// A stripe has a tile for each prime, and within that for each block.
    pub(crate) fn tiles_per_stripe(&self) -> usize {
        self.prime_count * self.block_count
    }

    pub(crate) fn tile_count(&self) -> usize {
        self.stripe_count() * self.tiles_per_stripe()
    }

    pub(crate) fn tiles_size(&self) -> usize {
        self.tile_count() * TILE_SIZE
    }

    pub(crate) fn get_tile_prime(&self, tile_index: usize) -> Prime {
        self.primes()[tile_index / self.block_count % self.prime_count]
    }

    /// `b_e`.
    pub(crate) fn noise_bound(&self) -> u64 {
        (u64::from(BINOMIAL_BITS / 4) * self.run_length() as u64).isqrt() + 48
    }

    /// Returns `b`, `b_s` or `b_e`.
    pub(crate) fn get_run_bound(&self, run_index: usize) -> u64 {
        match run_index {
            _ if run_index >= self.run_count() => self.noise_bound(),
            _ if run_index + self.scalar_run_count >= self.run_count() => self.scalar_bound,
            _ => self.run_bound,
        }
    }

    /// Bounds the norm of a run in a sum of `member_count` accepted uploads, at most `max_clients`.
    pub(crate) fn get_sum_bound(&self, member_count: u32) -> u64 {
        SLACK * u64::from(member_count) * self.run_bound.max(self.scalar_bound)
    }

    /// `S_c`. It holds every accepted sum, however narrow the slots of the mask are.
    pub(crate) fn commitment_slot_bits(&self) -> u32 {
        self.get_sum_bound(self.max_clients()).ilog2() + 2
    }

    /// `f`, the consecutive runs that are committed together.
    pub fn runs_per_packed_run(&self) -> usize {
        (PACKED_SCALAR_BITS / self.commitment_slot_bits()) as usize
    }

    /// The number of packed runs.
    pub fn packed_run_count(&self) -> usize {
        self.run_count().div_ceil(self.runs_per_packed_run())
    }

    pub(crate) fn rows_per_run(&self) -> usize {
        self.run_length().div_ceil(self.row_length)
    }
}

impl TaskShape {
    /// Fails if `norm_bound` excludes some updates, but is too large for the proof to enforce.
    pub fn check_norm_bound(&self) -> Result<(), LayoutError> {
        match self.value_range {
            ValueRange::Integers {
                norm_bound: Some(bound),
                ..
            } if (RUN_BOUND_LIMIT..self.value_range.compute_run_bound(self.dimension))
                .contains(&bound) =>
            {
                Err(LayoutError::UnprovableNormBound(bound))
            }
            _ => Ok(()),
        }
    }

    /// Returns `norm_bound` if the proof applies it to the whole update.
    fn find_joint_bound(&self) -> Option<u64> {
        let ValueRange::Integers { norm_bound, .. } = self.value_range else {
            return None;
        };
        let max_norm = self.value_range.compute_run_bound(self.dimension);
        norm_bound.filter(|&bound| bound < max_norm.min(RUN_BOUND_LIMIT))
    }

    fn check_ranges(&self) -> Result<(), LayoutError> {
        let value_bits = match self.value_range {
            ValueRange::Integers {
                norm_bound: Some(0),
                ..
            } => return Err(LayoutError::NormBound),
            ValueRange::Integers { value_bits, .. } => value_bits,
            ValueRange::Floats { level, .. } | ValueRange::NoisyFloats { level, .. } => (1
                ..=MAX_LEVEL)
                .contains(&level)
                .then_some(i32::BITS)
                .ok_or(LayoutError::Level(level))?,
        };
        let (scalar_count, scalar_bound) = self.value_range.describe_scalars();
        if scalar_count > MAX_SCALAR_COUNT || scalar_bound > MAX_SCALAR_BOUND {
            return Err(LayoutError::Scalars {
                scalar_count,
                scalar_bound,
            });
        }
        Shape::new(self.dimension, value_bits, self.max_clients)?;
        if self.max_clients < crate::MIN_CLIENTS {
            return Err(LayoutError::TooFewClients(self.max_clients));
        }
        Ok(())
    }
}

impl ValueRange {
    /// Returns the number of scalars and their bound.
    fn describe_scalars(self) -> (u32, u64) {
        match self {
            Self::Integers { .. } => (0, 0),
            Self::Floats {
                scalar_count,
                scalar_bound,
                ..
            }
            | Self::NoisyFloats {
                scalar_count,
                scalar_bound,
                ..
            } => (scalar_count, scalar_bound),
        }
    }

    /// Returns the bound on `value_count` values, without any `norm_bound`.
    fn compute_run_bound(self, value_count: usize) -> u64 {
        let count = value_count as u128;
        // Stochastic rounding adds a variance of at most 1/4.
        let get_squared_norm =
            |level: u32| (count * (4 * u128::from(level).pow(2) + 1)).div_ceil(4);
        match self {
            Self::Integers { value_bits, .. } => {
                compute_ceiling_root(count << (2 * value_bits - 2))
            }
            Self::Floats { level, .. } => {
                (5 * compute_ceiling_root(get_squared_norm(level))).div_ceil(4)
            }
            // The factor 65/64 covers the rounding before the noise. The last terms are 12 deviations.
            Self::NoisyFloats {
                level,
                squared_radius,
                ..
            } => {
                compute_ceiling_root(
                    get_squared_norm(level) + (65 * u128::from(squared_radius)).div_ceil(64),
                ) + 12 * u64::from(level)
                    + 6
            }
        }
    }
}

/// `value` is positive.
pub(crate) fn compute_ceiling_root(value: u128) -> u64 {
    (value - 1).isqrt() as u64 + 1
}
