//! The options by which a trainer controls a round.

use onesum_protocol::RoundPlan;

#[derive(clap::Args)]
pub struct PlanArguments {
    /// Select devices for this many members, and close once they have joined [default: the task's]
    #[arg(long = "target-members", value_name = "N")]
    target_member_count: Option<u32>,
    /// The round's duration [default: the task's]
    #[arg(long, value_name = "N")]
    round_seconds: Option<u32>,
    /// Extend a round that has too few members up to this duration [default: the task's]
    #[arg(long, value_name = "N")]
    max_round_seconds: Option<u32>,
}

impl PlanArguments {
    pub fn to_plan(&self) -> RoundPlan {
        RoundPlan {
            target_member_count: self.target_member_count,
            duration_seconds: self.round_seconds,
            max_duration_seconds: self.max_round_seconds,
        }
    }
}
