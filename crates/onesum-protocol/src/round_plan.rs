//! How large and how long a round should be. Only aggregators enforce it, so no guarantee depends on it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::RoundSettings;

/// The trainer's settings for one round. Each field that is `None` takes the task's setting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundPlan {
    /// The round selects devices for this many members, and closes early once it has them.
    pub target_member_count: Option<u32>,
    /// The time to the deadline.
    pub duration_seconds: Option<u32>,
    /// The latest deadline of a round that is extended because it has under `min_member_count` members.
    pub max_duration_seconds: Option<u32>,
}

impl RoundPlan {
    /// Checks the plan against the limits of its round.
    pub fn validate(&self, min_member_count: u32, max_clients: u32) -> Result<(), PlanError> {
        if let Some(target) = self.target_member_count
            && !(min_member_count..=max_clients).contains(&target)
        {
            return Err(PlanError::TargetOutOfRange {
                target,
                min_member_count,
                max_clients,
            });
        }
        match (self.duration_seconds, self.max_duration_seconds) {
            (Some(0), _) | (_, Some(0)) => Err(PlanError::ZeroDuration),
            (Some(duration), Some(max_duration)) if max_duration < duration => {
                Err(PlanError::MaxBelowDuration {
                    duration,
                    max_duration,
                })
            }
            _ => Ok(()),
        }
    }
}

impl RoundSettings {
    /// Returns `plan`, with these settings for what it omits.
    pub fn complete_plan(&self, plan: RoundPlan) -> RoundPlan {
        RoundPlan {
            target_member_count: plan.target_member_count.or(self.target_member_count),
            duration_seconds: plan.duration_seconds.or(Some(self.round_seconds)),
            max_duration_seconds: plan.max_duration_seconds.or(self.max_round_seconds),
        }
    }

    /// Runs [`RoundPlan::validate`] on these settings.
    pub fn validate(&self, min_member_count: u32, max_clients: u32) -> Result<(), PlanError> {
        (self.complete_plan(RoundPlan::default())).validate(min_member_count, max_clients)
    }
}

/// Why a [`RoundPlan`] is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum PlanError {
    #[error(
        "target_member_count is {target}; expected min_member_count ({min_member_count}) to max_clients ({max_clients})"
    )]
    TargetOutOfRange {
        target: u32,
        min_member_count: u32,
        max_clients: u32,
    },
    #[error("a round's duration or maximum duration is 0 s; expected at least 1 s")]
    ZeroDuration,
    #[error(
        "the maximum duration of a round is {max_duration} s; expected at least its duration, {duration} s"
    )]
    MaxBelowDuration { duration: u32, max_duration: u32 },
}
