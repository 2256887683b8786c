//! The rule that a device's rounds in one task are at least `min_separation` rounds apart.
//!
//! It counts certified round numbers, so it needs no clock. The rounds that a recovery skips do not count.

use onesum_protocol::{RoundNumber, Task};

use super::History;

impl History {
    /// Returns another round of `task` whose sum may hold an upload of the device, and which is fewer than
    /// `min_separation` rounds from `round`.
    pub fn find_separation_conflict(
        &self,
        task: &Task,
        round: RoundNumber,
        min_separation: u32,
    ) -> Option<RoundNumber> {
        let position = task.count_rounds_before(round);
        (self.0.iter().rev())
            .filter(|attempt| attempt.round != round && !attempt.status.is_refunded())
            .filter(|attempt| attempt.task_digest == task.for_round(attempt.round).digest())
            .map(|attempt| attempt.round)
            .find(|&other| {
                position.abs_diff(task.count_rounds_before(other)) < min_separation.into()
            })
    }
}
