//! Sizes and adds one device's share of a round's noise. `docs/privacy.md` derives the constants.

use chacha20::ChaCha12Rng;
use onesum_protocol::{Digest, UpdateNoise, ValueType};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use rand::{Rng, SeedableRng};

use crate::budget::MAX_VALUE;
use crate::sampler::{MAX_SIGMA_COUNT, MIN_LOG_SIGMA, add_noise};
use crate::schema::Version;
use crate::{SchemaError, SchemaParameters};

/// A radius of at least this, and of `RADIUS_FACTOR` times both `sqrt(float_count)` and `max_weight`,
/// lets rounding add under 0.4% to the privacy cost.
const MIN_RADIUS: f64 = 4096.0;
const RADIUS_FACTOR: f64 = 16.0;

/// The weight and each metric get 8 times the tensors' relative noise, and so 1/64 of their cost.
const LOG_SCALAR_NOISE_RATIO: u32 = 3;

/// A sub-Gaussian quantity exceeds this many standard deviations with probability below 2^-72.
const TAIL: f64 = 10.0;

/// Noise alone exceeds this many standard deviations in one of 3 million rounds.
const WEIGHT_DEVIATION_COUNT: f64 = 5.0;

/// The noise has a deviation of 2 coarse steps. With 1, the rounding errors of a few members would leak.
const LOG_COARSE_SIGMA: u32 = 1;

/// The variance of an unbiased rounding whose fractions are uniform, as the noise or the rotation makes them.
pub(crate) const ROUNDING_VARIANCE: f64 = 1.0 / 6.0;

/// The scales of a schema with noise, in the fine steps that precede the noise. A *scalar* is the weight or a metric.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct NoisePlan {
    /// The encoded norm of tensors at `clip_norm` and `max_weight`, before rounding.
    pub(crate) radius: f64,
    /// The largest encoded magnitude of a scalar, before rounding.
    pub(crate) scalar_level: f64,
    pub(crate) min_member_count: u32,
    float_count: f64,
    scalar_count: f64,
    tensor_log_sigma: u32,
    scalar_log_sigma: u32,
    /// An update is divided by this power of two after its noise. It is 0 before version 3.
    log_step: u32,
}

impl NoisePlan {
    /// Chooses a power of two for each device's noise, and the radius that gives the noise of
    /// `min_member_count` devices the schema's `noise_multiplier`.
    pub(crate) fn new(
        parameters: &SchemaParameters,
        float_count: f64,
        version: Version,
    ) -> Result<Self, SchemaError> {
        let min_member_count = parameters.get_min_member_count();
        let scalar_count = parameters.metrics.len() as f64 + 1.0;
        let mut sigma_per_radius = parameters.noise_multiplier / f64::from(min_member_count).sqrt();
        // Without tensors, the scalars share the whole cost of a round.
        let (has_tensors, mut log_scalar_ratio) = (float_count > 0.0, LOG_SCALAR_NOISE_RATIO);
        if !has_tensors {
            (sigma_per_radius, log_scalar_ratio) = (sigma_per_radius * scalar_count.sqrt(), 0);
        }
        let min_radius = RADIUS_FACTOR * float_count.sqrt().max(parameters.max_weight.into());
        let min_sigma = (min_radius.max(MIN_RADIUS) * sigma_per_radius).ceil() as u64;
        let tensor_log_sigma = min_sigma.next_power_of_two().ilog2().max(MIN_LOG_SIGMA);
        let sigma = compute_sigma(tensor_log_sigma);
        let radius = sigma / sigma_per_radius;

        // Without a run of scalars, the tensors' noise dominates their bound. So they are scaled up to
        // half of that noise, or one hostile upload could cancel many members' weights.
        let scalar_sigma = sigma * compute_sigma(log_scalar_ratio);
        let scalar_norm = scalar_count.sqrt() * (radius + TAIL * scalar_sigma);
        let max_scalar_norm = (sigma * float_count.sqrt()).min(MAX_VALUE.into()) / 2.0;
        let (log_gain, log_step) = match version {
            Version::V3 if has_tensors => (0, tensor_log_sigma - LOG_COARSE_SIGMA),
            _ => (((max_scalar_norm / scalar_norm) as u64).max(1).ilog2(), 0),
        };
        let plan = Self {
            radius,
            scalar_level: radius * compute_sigma(log_gain),
            min_member_count,
            float_count,
            scalar_count,
            tensor_log_sigma,
            scalar_log_sigma: tensor_log_sigma + log_scalar_ratio + log_gain,
            log_step,
        };
        let max_noise = MAX_SIGMA_COUNT * compute_sigma(plan.scalar_log_sigma);
        if plan.scalar_level.ceil() + max_noise > MAX_VALUE.into() {
            return Err(SchemaError::NoiseOverflow);
        }
        Ok(plan)
    }

    /// Bounds the squared norm of the rounded tensors, except with probability 2^-72. `encode`
    /// replaces an update above it, so the guarantee has no exception.
    pub(crate) fn compute_squared_sensitivity(&self) -> f64 {
        if self.float_count == 0.0 {
            return 0.0;
        }
        let deviation = TAIL * (self.radius + self.float_count.sqrt() / 2.0);
        self.radius * self.radius + self.float_count / 4.0 + deviation
    }

    /// Returns the zCDP of one round's sum, times the number of members that add their noise.
    pub(crate) fn compute_zcdp_alone(&self) -> f64 {
        let tensor_sigma = compute_sigma(self.tensor_log_sigma);
        let scalar_ratio = self.scalar_level.ceil() / compute_sigma(self.scalar_log_sigma);
        let tensor_cost = self.compute_squared_sensitivity() / (tensor_sigma * tensor_sigma);
        (tensor_cost + self.scalar_count * scalar_ratio * scalar_ratio) / 2.0
    }

    /// Bounds the norm of an honest update with its noise, except with probability 2^-71.
    pub(crate) fn compute_max_norm(&self) -> f64 {
        let tensor_norm = self.compute_squared_sensitivity().sqrt() + self.bound_tensor_noise(1);
        let scalar_norm = self.bound_scalar_norm();
        // `hypot` is not correctly rounded, and every machine must get the same bound.
        (tensor_norm * tensor_norm + scalar_norm * scalar_norm).sqrt()
    }

    /// Bounds the norm of the scalars with their noise, except with probability 2^-72.
    fn bound_scalar_norm(&self) -> f64 {
        let root = self.scalar_count.sqrt();
        root * self.scalar_level.ceil() + compute_sigma(self.scalar_log_sigma) * (root + TAIL)
    }

    /// Returns the fine steps in one step of an update.
    pub(crate) fn compute_step_ratio(&self) -> f64 {
        compute_sigma(self.log_step)
    }

    pub(crate) fn to_value_type(&self) -> ValueType {
        if self.log_step == 0 {
            return ValueType::Integers;
        }
        let step = self.compute_step_ratio();
        ValueType::NoisyFloats {
            level: 1 << LOG_COARSE_SIGMA,
            squared_radius: (self.radius * self.radius / (step * step)).ceil() as u64,
            scalar_count: self.scalar_count as u32,
            // Rounding moves each scalar by less than 1.
            scalar_bound: (self.bound_scalar_norm() / step + self.scalar_count.sqrt()).ceil()
                as u64,
        }
    }

    /// Returns the deviation of one device's noise in a tensor, with the rounding that follows it.
    fn compute_tensor_deviation(&self) -> f64 {
        let (sigma, step) = (
            compute_sigma(self.tensor_log_sigma),
            self.compute_step_ratio(),
        );
        match self.log_step {
            0 => sigma,
            _ => (sigma * sigma + ROUNDING_VARIANCE * step * step).sqrt(),
        }
    }

    /// Returns the variance of one device's noise in a scalar, with the rounding that follows it.
    pub(crate) fn compute_scalar_variance(&self) -> f64 {
        let (sigma, step) = (
            compute_sigma(self.scalar_log_sigma),
            self.compute_step_ratio(),
        );
        sigma * sigma + ROUNDING_VARIANCE * step * step
    }

    /// Bounds the norm of the noise that `member_count` devices add to the tensors.
    pub(crate) fn bound_tensor_noise(&self, member_count: u32) -> f64 {
        let sigma = self.compute_tensor_deviation() * f64::from(member_count).sqrt();
        sigma * (self.float_count.sqrt() + TAIL)
    }

    /// Returns the member count whose noise in the tensors has about the norm `noise_norm`.
    pub(crate) fn estimate_member_count(&self, noise_norm: f64) -> u32 {
        let count = (noise_norm / self.compute_tensor_deviation()).powi(2) / self.float_count;
        (count as u32).max(self.min_member_count)
    }

    /// Returns the least total weight of `member_count` members that gives a mean, as a multiple of
    /// `max_weight`. A division by less could amplify the noise of a round that has no weight at all.
    /// Half of the largest total at most doubles that noise, so it always suffices.
    pub(crate) fn compute_weight_threshold(&self, member_count: u32) -> f64 {
        let count = f64::from(member_count);
        let deviation = compute_sigma(self.scalar_log_sigma) * count.sqrt() / self.scalar_level;
        (WEIGHT_DEVIATION_COUNT * deviation).min(count / 2.0)
    }

    /// Describes the noise of the update whose values have `noiseless_hash`.
    pub(crate) fn describe_noise(
        &self,
        schema_digest: Digest,
        norm_bound: Option<u64>,
        noise_permille: u32,
        noiseless_hash: Digest,
    ) -> UpdateNoise {
        UpdateNoise {
            schema_digest,
            norm_bound,
            value_type: self.to_value_type(),
            min_member_count: self.min_member_count,
            noise_permille,
            log_step: self.log_step,
            zcdp_alone: self.compute_zcdp_alone(),
            noiseless_hash,
            float_count: self.float_count as usize,
            tensor_log_sigma: self.tensor_log_sigma,
            scalar_log_sigma: self.scalar_log_sigma,
        }
    }
}

/// Adds fresh noise to `update`, and then rounds it to coarse steps if its schema has them.
pub(crate) fn add_update_noise(noise: &UpdateNoise, update: &mut [i32]) {
    // A thread-local generator would repeat its output in the children of a process that forks.
    let rng = &mut ChaCha12Rng::from_rng(&mut UnwrapErr(SysRng));
    let (first_scalars, rest) =
        update.split_at_mut((noise.value_type == ValueType::Integers).into());
    let (tensors, last_scalars) = rest.split_at_mut(noise.float_count);
    add_noise(first_scalars, noise.scalar_log_sigma, rng);
    add_noise(tensors, noise.tensor_log_sigma, rng);
    add_noise(last_scalars, noise.scalar_log_sigma, rng);
    if noise.log_step > 0 {
        for value in update {
            let dither = rng.next_u32() >> (u32::BITS - noise.log_step);
            *value = ((i64::from(*value) + i64::from(dither)) >> noise.log_step) as i32;
        }
    }
}

fn compute_sigma(log_sigma: u32) -> f64 {
    (1_u64 << log_sigma) as f64
}
