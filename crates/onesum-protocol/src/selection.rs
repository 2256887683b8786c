//! Which devices may join a round: a stable partition of the fleet, and a sample of it for each round.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::task_spec::check_task_name;
use crate::{DeviceId, Digest, SELECT_ALL_PPM, Task, TaskError};

const SELECTION_CONTEXT: &str = "onesum v1 selection";
const ARM_CONTEXT: &str = "onesum v3 experiment arm";

/// One part of an experiment's partition of the fleet. Tasks with the same `experiment` and disjoint
/// ranges share no device. The partitions of different experiments are independent.
///
/// Its text form is `experiment7:0.5-1`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Arm {
    /// It has the syntax of a task's name.
    #[borsh(deserialize_with = "crate::codec::read_string")]
    pub experiment: String,
    /// The first of a million equal buckets that belongs to the arm.
    pub start_ppm: u32,
    /// The bucket after its last.
    pub end_ppm: u32,
}

impl Arm {
    /// Whether the device's bucket, which depends on no task or round, is in the arm.
    pub fn contains(&self, device_id: DeviceId) -> bool {
        let bucket = hash_to_ppm(ARM_CONTEXT, &(&self.experiment, device_id));
        (self.start_ppm..self.end_ppm).contains(&bucket)
    }

    pub(crate) fn validate(&self) -> Result<(), TaskError> {
        let has_buckets = self.start_ppm < self.end_ppm && self.end_ppm <= SELECT_ALL_PPM;
        (has_buckets && check_task_name(&self.experiment).is_ok())
            .then_some(())
            .ok_or(TaskError::InvalidArm)
    }
}

impl FromStr for Arm {
    type Err = TaskError;

    fn from_str(text: &str) -> Result<Self, TaskError> {
        let parse_ppm = |fraction: &str| {
            let fraction: f64 = fraction.parse().ok()?;
            ((0.0..=1.0).contains(&fraction))
                .then(|| (fraction * f64::from(SELECT_ALL_PPM)).round() as u32)
        };
        let parse_arm = || {
            let (experiment, range) = text.split_once(':')?;
            let (start, end) = range.split_once('-')?;
            Some(Self {
                experiment: experiment.to_owned(),
                start_ppm: parse_ppm(start)?,
                end_ppm: parse_ppm(end)?,
            })
        };
        let arm = parse_arm().ok_or(TaskError::InvalidArm)?;
        arm.validate().map(|()| arm)
    }
}

impl fmt::Display for Arm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [start, end] =
            [self.start_ppm, self.end_ppm].map(|ppm| f64::from(ppm) / f64::from(SELECT_ALL_PPM));
        write!(formatter, "{}:{start}-{end}", self.experiment)
    }
}

impl Task {
    /// Whether the device is in the cohort of the round that has `selection_seed`.
    pub fn is_selected(&self, selection_seed: &[u8; 32], device_id: DeviceId) -> bool {
        self.is_selected_at(SELECT_ALL_PPM, selection_seed, device_id)
    }

    /// Like [`Self::is_selected`], with `selection_ppm` lowered to `threshold_ppm`. A higher threshold
    /// adds no device.
    pub fn is_selected_at(
        &self,
        threshold_ppm: u32,
        selection_seed: &[u8; 32],
        device_id: DeviceId,
    ) -> bool {
        let sample_ppm = hash_to_ppm(SELECTION_CONTEXT, &(selection_seed, device_id));
        sample_ppm < threshold_ppm.min(self.parameters().selection_ppm) && self.is_in_arm(device_id)
    }

    /// Whether the task has no [`Arm`], or one that contains the device.
    pub fn is_in_arm(&self, device_id: DeviceId) -> bool {
        (self.spec().and_then(|spec| spec.arm.as_ref())).is_none_or(|arm| arm.contains(device_id))
    }
}

fn hash_to_ppm(context: &str, value: &impl BorshSerialize) -> u32 {
    let digest = Digest::hash_in_context(context, value);
    let sample = u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]));
    (sample % u64::from(SELECT_ALL_PPM)) as u32
}
