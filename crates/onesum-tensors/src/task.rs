//! The task parameters that follow from a schema, and the checks of a task against them.

use onesum_protocol::{Task, ValueType};

use crate::schema::Version;
use crate::{Schema, SchemaError, SchemaParameters, TaskMismatch};

/// A version 1 task's `norm_bound` erases updates if it is below this many steps (or below the clip,
/// with narrow values), or below [`MIN_CLIP_FRACTION`] of the clip.
const MIN_STEP_COUNT: f64 = 64.0;
const MIN_CLIP_FRACTION: f64 = 1e-6;

impl Schema {
    /// The task's `value_bits`. The upload's size follows from the norm bound, not from this.
    pub fn task_value_bits(&self) -> u32 {
        match self.budget {
            Some(_) => i32::BITS,
            None => self.parameters().value_bits,
        }
    }

    /// The task's `value_type`.
    pub fn value_type(&self) -> ValueType {
        (self.budget.as_ref()).map_or(ValueType::Integers, |budget| budget.value_type)
    }

    /// Returns the `norm_bound` of a new task, which a task of floats lacks. `requested` is one that the
    /// user named, if any.
    pub fn select_norm_bound(&self, requested: Option<u64>) -> Result<Option<u64>, SchemaError> {
        let norm_bound = self.compute_norm_bound();
        match (self.version, requested) {
            (Version::V1, _) => Err(SchemaError::ObsoleteVersion),
            (Version::V2WithoutNoise, _) => Err(SchemaError::NoNoiseMultiplier),
            (_, Some(requested)) if Some(requested) != norm_bound => {
                Err(SchemaError::ConflictingNormBound(requested))
            }
            _ => Ok(norm_bound),
        }
    }

    /// Returns the `min_member_count` that a new task must have, if the schema determines one.
    /// `requested` is one that the user named, if any.
    pub fn select_min_member_count(
        &self,
        requested: Option<u32>,
    ) -> Result<Option<u32>, SchemaError> {
        let planned = self.get_noise_plan().map(|plan| plan.min_member_count);
        match (planned.or(self.parameters().min_member_count), requested) {
            (Some(expected), Some(requested)) if requested != expected => {
                Err(SchemaError::ConflictingMinMemberCount {
                    requested,
                    expected,
                })
            }
            (expected, _) => Ok(expected.or(requested)),
        }
    }

    /// Checks that `task` was created for this schema, with a norm bound that keeps its updates.
    /// Call it before submitting: the server cannot tell that a masked update belongs to another
    /// model.
    pub fn check_task(&self, task: &Task) -> Result<(), TaskMismatch> {
        self.check_encoding(task)?;
        let (actual, expected) = (
            task.parameters().min_member_count,
            self.parameters().get_min_member_count(),
        );
        if actual < expected {
            return Err(TaskMismatch::MinMemberCount { actual, expected });
        }
        let (actual, expected) = (
            self.compute_noise_permille(),
            task.spec().map_or(0, |spec| spec.noise_permille),
        );
        if actual < expected {
            return Err(TaskMismatch::Noise { actual, expected });
        }
        let actual = task.parameters().norm_bound;
        match (self.compute_norm_bound(), actual) {
            (Some(expected), _) if actual != Some(expected) => {
                Err(TaskMismatch::NormBound { actual, expected })
            }
            (None, Some(norm_bound)) => {
                let max_level = self.parameters().max_level();
                let minimum = (max_level.min(MIN_STEP_COUNT)).max(max_level * MIN_CLIP_FRACTION);
                if (norm_bound as f64) < minimum {
                    return Err(TaskMismatch::ErasingNormBound {
                        norm_bound,
                        clip_fraction: norm_bound as f64 / max_level,
                    });
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// The part of [`Self::check_task`] that decoding a sum of `task` needs.
    pub fn check_encoding(&self, task: &Task) -> Result<(), TaskMismatch> {
        let actual = self.digest();
        let expected = (task.parameters().schema_digest).ok_or(TaskMismatch::NoSchema(actual))?;
        if expected != actual {
            let is_expected = |version, value_bits| {
                let parameters = SchemaParameters {
                    value_bits,
                    ..self.parameters().clone()
                };
                Self::with_version(parameters, version)
                    .is_ok_and(|schema| schema.digest() == expected)
            };
            let value_bits = self.parameters().value_bits;
            // The default `value_bits` of version 1 was 32 for any model.
            if is_expected(Version::V1, value_bits) || is_expected(Version::V1, i32::BITS) {
                return Err(TaskMismatch::Version1);
            }
            if is_expected(Version::V2WithoutNoise, value_bits) {
                return Err(TaskMismatch::NoNoiseMultiplier);
            }
            // The default `value_bits` of version 2 was another one for a large model.
            if (2..=i32::BITS).any(|value_bits| is_expected(Version::V2, value_bits))
                && self.version == Version::V3
            {
                return Err(TaskMismatch::Version2);
            }
            return Err(TaskMismatch::Digest { expected, actual });
        }
        let parameters = task.parameters();
        for (field, task_value, schema_value) in [
            ("dimension", parameters.dimension as usize, self.dimension()),
            (
                "value_bits",
                parameters.value_bits as usize,
                self.task_value_bits() as usize,
            ),
        ] {
            if task_value != schema_value {
                return Err(TaskMismatch::Parameter {
                    field,
                    task_value,
                    schema_value,
                });
            }
        }
        if parameters.value_type != self.value_type() {
            return Err(TaskMismatch::ValueType {
                actual: parameters.value_type,
                expected: self.value_type(),
            });
        }
        Ok(())
    }

    /// Version 1 determines no bound, and a task of floats has none.
    pub(crate) fn compute_norm_bound(&self) -> Option<u64> {
        (self.budget.as_ref()).and_then(|budget| budget.compute_norm_bound(self.dimension()))
    }
}
