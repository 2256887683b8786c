//! The rules by which a mean change moves a model.
//!
//! Invariant: every operation is one that IEEE 754 rounds correctly, in a fixed order, so every machine
//! computes the same bits. There is no `powi`, `mul_add` or reduction.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::LineageError;
use crate::reshape::copy_shared_elements;

/// A server optimizer with its hyperparameters.
#[derive(
    Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(tag = "name", deny_unknown_fields)]
#[allow(missing_docs, reason = "the names are the usual ones")]
pub enum Optimizer {
    /// Adds the mean change, with optional heavy-ball momentum.
    FedAvg { learning_rate: f64, momentum: f64 },
    /// Adam with bias correction. With a `beta1` of 0 it is RMSProp.
    FedAdam {
        learning_rate: f64,
        beta1: f64,
        beta2: f64,
        epsilon: f64,
    },
}

/// What an optimizer remembers about one tensor. A moment is empty until it is used.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Moments {
    first: Vec<f64>,
    second: Vec<f64>,
    /// One less the product of each step's `beta1`, and likewise for `beta2`.
    corrections: [f64; 2],
}

impl Moments {
    /// Takes the corrections of `source`, and its moments at each index that both shapes have. The other elements of
    /// unused moments start as if they had had only changes of zero.
    pub(crate) fn copy_shared_moments(
        &mut self,
        shape: &[usize],
        source: &Self,
        source_shape: &[usize],
    ) {
        for (moment, source) in [
            (&mut self.first, &source.first),
            (&mut self.second, &source.second),
        ] {
            if !source.is_empty() {
                moment.resize(shape.iter().product(), 0.0);
                copy_shared_elements((source, source_shape), (moment, shape));
            }
        }
        self.corrections = source.corrections;
    }
}

impl Optimizer {
    /// Plain federated averaging.
    pub const DEFAULT: Self = Self::FedAvg {
        learning_rate: 1.0,
        momentum: 0.0,
    };

    /// Fails unless each hyperparameter is in its range. The ranges keep every weight finite.
    pub fn check_ranges(&self) -> Result<(), LineageError> {
        let (scales, decays) = match *self {
            Self::FedAvg {
                learning_rate,
                momentum,
            } => ([learning_rate; 2], [momentum; 2]),
            Self::FedAdam {
                learning_rate,
                beta1,
                beta2,
                epsilon,
            } => ([learning_rate, epsilon], [beta1, beta2]),
        };
        let is_valid = scales.iter().all(|scale| (1e-30..=1e30).contains(scale))
            && decays.iter().all(|decay| (0.0..1.0).contains(decay));
        is_valid
            .then_some(())
            .ok_or(LineageError::InvalidOptimizer(*self))
    }

    /// Whether a change of any size can move a weight by the whole learning rate.
    pub(crate) fn normalizes_changes(&self) -> bool {
        matches!(self, Self::FedAdam { .. })
    }

    /// Whether the moments of `self` mean the same to `other`.
    pub(crate) fn shares_moments(&self, other: &Self) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other)
    }

    pub(crate) fn apply_change(&self, weights: &mut [f64], moments: &mut Moments, change: &[f64]) {
        moments.first.resize(weights.len(), 0.0);
        let elements = weights.iter_mut().zip(change).zip(&mut moments.first);
        match *self {
            Self::FedAvg {
                learning_rate,
                momentum,
            } => {
                for ((weight, change), first) in elements {
                    *first = momentum * *first + change;
                    *weight += learning_rate * *first;
                }
            }
            Self::FedAdam {
                learning_rate,
                beta1,
                beta2,
                epsilon,
            } => {
                moments.second.resize(change.len(), 0.0);
                let [first_correction, second_correction] = &mut moments.corrections;
                *first_correction = beta1 * *first_correction + (1.0 - beta1);
                *second_correction = beta2 * *second_correction + (1.0 - beta2);
                for (((weight, change), first), second) in elements.zip(&mut moments.second) {
                    *first = beta1 * *first + (1.0 - beta1) * change;
                    *second = beta2 * *second + (1.0 - beta2) * (change * change);
                    let scale = (*second / *second_correction).sqrt() + epsilon;
                    *weight += learning_rate * (*first / *first_correction / scale);
                }
            }
        }
    }
}

impl fmt::Display for Optimizer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::FedAvg {
                learning_rate,
                momentum,
            } => {
                write!(
                    formatter,
                    "FedAvg(learning_rate={learning_rate:?}, momentum={momentum:?})"
                )
            }
            Self::FedAdam {
                learning_rate,
                beta1,
                beta2,
                epsilon,
            } => write!(
                formatter,
                "FedAdam(learning_rate={learning_rate:?}, beta1={beta1:?}, beta2={beta2:?}, epsilon={epsilon:?})"
            ),
        }
    }
}
