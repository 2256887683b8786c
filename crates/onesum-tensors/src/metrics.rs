//! The means of a round's metrics, and their standard errors.

use std::collections::BTreeMap;

use crate::Schema;
use crate::float::clamp_magnitude;

/// A metric named `NAME_squared` is the square of the clipped metric `NAME`, if the schema has that one too.
/// `encode` supplies it.
const SQUARE_SUFFIX: &str = "_squared";

/// The largest variance of an unbiased rounding to whole steps.
const MAX_ROUNDING_VARIANCE: f64 = 0.25;

impl Schema {
    /// Returns the name and the clip of the metric whose square is the metric `name`.
    pub(crate) fn find_squared_metric(&self, name: &str) -> Option<(&String, f64)> {
        let metrics = &self.parameters().metrics;
        let (base, &clip) = metrics.get_key_value(name.strip_suffix(SQUARE_SUFFIX)?)?;
        (!base.ends_with(SQUARE_SUFFIX)).then_some((base, clip))
    }

    /// Divides each metric's sum by `total_weight`, which is infinite if the round has no mean.
    pub(crate) fn decode_metrics(&self, sum: &[i64], total_weight: f64) -> BTreeMap<String, f64> {
        let sums = (sum[self.metrics_start()..].iter()).zip(&self.metric_steps);
        (self.parameters().metrics.iter().zip(sums))
            .map(|((name, &clip), (&sum, step))| {
                let mean = sum as f64 * step * self.compute_step_ratio() / total_weight;
                (name.clone(), clamp_magnitude(mean, clip))
            })
            .collect()
    }

    /// Estimates the error of each of `means` as a measure of the fleet from which the members were drawn.
    /// spec/quantization.md has the formula.
    pub(crate) fn estimate_standard_errors(
        &self,
        means: &BTreeMap<String, f64>,
        total_weight: u64,
        member_count: u32,
    ) -> BTreeMap<String, f64> {
        let (max_weight, weight) = (f64::from(self.parameters().max_weight), total_weight as f64);
        let scalar_variance =
            (self.get_noise_plan()).map_or(0.0, |plan| plan.compute_scalar_variance());
        let weight_variance = (self.get_noise_plan()).map_or(0.0, |plan| {
            scalar_variance * (max_weight / plan.scalar_level).powi(2)
        });
        let specs = self.parameters().metrics.iter().zip(&self.metric_steps);
        // The variance that noise and rounding add to each mean.
        let added_variances = BTreeMap::from_iter(specs.map(|((name, _), step)| {
            let variance = (scalar_variance + MAX_ROUNDING_VARIANCE) * step * step
                + weight_variance * means[name] * means[name];
            (name, variance * f64::from(member_count) / (weight * weight))
        }));
        let estimate_error = |name: &String, clip: f64| {
            let square_name = format!("{name}{SQUARE_SUFFIX}");
            let mean_square = (self.find_squared_metric(&square_name))
                .and_then(|_| means.get(&square_name).copied())
                .unwrap_or(clip * clip);
            let variance = (mean_square - means[name] * means[name]).max(0.0);
            match total_weight {
                0 => f64::INFINITY,
                _ => (variance * max_weight / weight + added_variances[name]).sqrt(),
            }
        };
        (self.parameters().metrics.iter())
            .map(|(name, &clip)| (name.clone(), estimate_error(name, clip)))
            .collect()
    }
}
