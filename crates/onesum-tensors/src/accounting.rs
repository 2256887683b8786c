//! What the sums of a schema with noise can reveal about one device.

use crate::{AccountingError, Schema};

/// The share of a round's members that an app assumes to add no noise, unless it names another.
pub const DEFAULT_DISHONEST_SHARE: f64 = 0.05;

/// A guarantee of zero-concentrated differential privacy for one device, against replacing all its
/// updates by zero. Guarantees compose by adding `zcdp`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Guarantee {
    /// The parameter rho. It is infinite without noise.
    pub zcdp: f64,
}

impl Guarantee {
    /// Returns the guarantee of rounds that would cost `honest_zcdp` if every member added its noise,
    /// when `dishonest_share` of them add none, or tell the server theirs.
    pub fn with_dishonest_share(
        honest_zcdp: f64,
        dishonest_share: f64,
    ) -> Result<Self, AccountingError> {
        if !(0.0..1.0).contains(&dishonest_share) {
            return Err(AccountingError::DishonestShare(dishonest_share));
        }
        Ok(Self {
            zcdp: honest_zcdp / (1.0 - dishonest_share),
        })
    }

    /// Returns the smallest epsilon for `delta` that the Rényi divergence of any order gives
    /// (Canonne, Kamath and Steinke, arXiv 2004.00010, corollary 13).
    pub fn compute_epsilon(self, delta: f64) -> Result<f64, AccountingError> {
        if !(delta > 0.0 && delta < 1.0) {
            return Err(AccountingError::Delta(delta));
        }
        if self.zcdp == 0.0 || self.zcdp.is_infinite() {
            return Ok(self.zcdp);
        }
        // With `excess` the order less 1, the derivative of epsilon has the sign of
        // `zcdp * excess^2 + ln(order * delta)`, which increases. Any order gives a valid bound.
        let (mut low, mut excess) = (0.0, (-delta.ln() / self.zcdp).sqrt());
        for _ in 0..f64::MANTISSA_DIGITS {
            let middle = f64::midpoint(low, excess);
            match self.zcdp * middle * middle + middle.ln_1p() + delta.ln() < 0.0 {
                true => low = middle,
                false => excess = middle,
            }
        }
        let (order, log_order) = (excess + 1.0, excess.ln_1p());
        let epsilon =
            self.zcdp * order - (delta.ln() + log_order) / excess + excess.ln() - log_order;
        Ok(epsilon.max(0.0))
    }
}

impl Schema {
    /// Returns the guarantee of a device that takes part in `round_count` rounds, each of the
    /// schema's `min_member_count`. It covers the tensors with their rounding, the weight and the
    /// metrics.
    pub fn compute_guarantee(
        &self,
        round_count: u32,
        dishonest_share: f64,
    ) -> Result<Guarantee, AccountingError> {
        let round_zcdp = self.get_noise_plan().map_or(f64::INFINITY, |plan| {
            plan.compute_zcdp_alone() / f64::from(plan.min_member_count)
        });
        let honest_zcdp = match round_count {
            0 => 0.0,
            _ => round_zcdp * f64::from(round_count),
        };
        Guarantee::with_dishonest_share(honest_zcdp, dishonest_share)
    }

    /// Returns the zCDP of one round in which `member_count` members add their noise, if the schema has any.
    pub fn compute_round_zcdp(&self, member_count: u32) -> Option<f64> {
        Some(self.get_noise_plan()?.compute_zcdp_alone() / f64::from(member_count))
    }
}
