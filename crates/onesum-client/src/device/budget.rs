//! The limit that an app sets on what its device's updates may reveal.

use std::collections::HashMap;

use onesum_tensors::{DEFAULT_DISHONEST_SHARE, Guarantee};
use serde::{Deserialize, Serialize};

use super::{Attempt, History};

/// Exceeds the relative rounding error of a sum over the longest history, so that a budget of exactly N
/// rounds admits N.
const ROUNDING_TOLERANCE: f64 = 1e-9;

/// The most zCDP that all of a device's rounds with noise may cost together. A device that has a
/// budget also refuses every update without noise.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PrivacyBudget {
    /// The limit on rho.
    pub max_zcdp: f64,
    /// The share of each round's `min_member_count` that is assumed to add no noise.
    pub dishonest_share: f64,
}

/// Why a [`PrivacyBudget`] is invalid, or refuses an update. A refused update stays unused.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum BudgetError {
    #[error("max_zcdp is {0}; expected a finite number of at least 0")]
    MaxZcdp(f64),
    #[error(transparent)]
    Accounting(#[from] onesum_tensors::AccountingError),
    #[error(
        "the device has a privacy budget, but this update has no noise; nothing was sent. Submit the result of encode, from a schema with a noise_multiplier"
    )]
    NoNoise,
    #[error(
        "this round would raise the device's zCDP from {spent:.4} to {total:.4}, above its budget of {max_zcdp}; nothing was sent"
    )]
    Exceeded {
        spent: f64,
        total: f64,
        max_zcdp: f64,
    },
    #[error(
        "the device file was copied or restored from a backup, so rounds that it does not record may have spent a privacy budget; nothing was sent. To go on, set the budget again if there was one, and call renew_privacy_budget, or pass --renew-privacy-budget to `onesum submit` once"
    )]
    Restored,
}

impl PrivacyBudget {
    /// Assumes [`DEFAULT_DISHONEST_SHARE`].
    pub fn new(max_zcdp: f64) -> Self {
        Self {
            max_zcdp,
            dishonest_share: DEFAULT_DISHONEST_SHARE,
        }
    }

    /// Returns the guarantee of the rounds in `history`, which is infinite if one had no noise.
    pub fn compute_spent(&self, history: &History) -> Result<Guarantee, BudgetError> {
        if list_charged_attempts(history).any(|attempt| attempt.zcdp.is_none()) {
            return Ok(Guarantee {
                zcdp: f64::INFINITY,
            });
        }
        self.compose_attempts(list_charged_attempts(history))
    }

    pub(super) fn check_limits(&self) -> Result<(), BudgetError> {
        if !(0.0..f64::INFINITY).contains(&self.max_zcdp) {
            return Err(BudgetError::MaxZcdp(self.max_zcdp));
        }
        self.compose_attempts([]).map(drop)
    }

    /// An attempt counts from its preparation on, since a server can include it and report a failure.
    pub(super) fn admit_attempt(
        &self,
        history: &History,
        attempt: &Attempt,
    ) -> Result<(), BudgetError> {
        attempt.zcdp.ok_or(BudgetError::NoNoise)?;
        let total = (self.compose_attempts(list_charged_attempts(history).chain([attempt]))?).zcdp;
        self.check_total(history, total)
    }

    /// Like [`Self::admit_attempt`], for a round without an attempt that costs `round_zcdp`.
    pub(super) fn admit_round(
        &self,
        history: &History,
        round_zcdp: Option<f64>,
    ) -> Result<(), BudgetError> {
        let round_zcdp = round_zcdp.ok_or(BudgetError::NoNoise)?;
        let added = Guarantee::with_dishonest_share(round_zcdp, self.dishonest_share)?;
        let spent = self.compose_attempts(list_charged_attempts(history))?;
        self.check_total(history, spent.zcdp + added.zcdp)
    }

    fn check_total(&self, history: &History, total: f64) -> Result<(), BudgetError> {
        if total > self.max_zcdp * (1.0 + ROUNDING_TOLERANCE) {
            return Err(BudgetError::Exceeded {
                spent: self.compose_attempts(list_charged_attempts(history))?.zcdp,
                total,
                max_zcdp: self.max_zcdp,
            });
        }
        Ok(())
    }

    /// A round's sum has at most one attempt of a device, so each round costs that of its dearest.
    fn compose_attempts<'a>(
        &self,
        attempts: impl IntoIterator<Item = &'a Attempt>,
    ) -> Result<Guarantee, BudgetError> {
        let (mut round_costs, mut total) = (HashMap::new(), 0.0);
        for attempt in attempts {
            let cost = round_costs.entry(attempt.descriptor_digest).or_insert(0.0);
            let increase = (attempt.zcdp.unwrap_or(0.0) - *cost).max(0.0);
            *cost += increase;
            total += increase;
        }
        Ok(Guarantee::with_dishonest_share(
            total,
            self.dishonest_share,
        )?)
    }
}

fn list_charged_attempts(history: &History) -> impl Iterator<Item = &Attempt> {
    (history.attempts().iter()).filter(|attempt| !attempt.status.is_refunded())
}
