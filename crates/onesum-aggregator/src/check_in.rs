//! Tells devices about the coming rounds. It reads only this process's memory.

use std::iter;
use std::sync::Arc;

use onesum_protocol::api::{CheckInReply, UpcomingRound};
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Digest};
use onesum_state::WallClock;
use onesum_state::ledger::{Head, LedgerView, compute_horizon_ms};

use crate::announcements::Announcements;
use crate::lifecycle::Unready;
use crate::readiness::Readiness;
use crate::request_error::RequestResult;
use crate::round::{RoundTimer, estimate_intake_times_ms};

pub(crate) struct CheckIns {
    pub has_models: bool,
    pub wall_clock: WallClock,
    pub view: Arc<LedgerView>,
    pub readiness: Arc<Readiness>,
    pub timer: Arc<RoundTimer>,
    pub announcements: Arc<Announcements>,
}

impl CheckIns {
    /// Returns the [`CheckInReply`] as JSON.
    pub fn encode_reply(&self) -> RequestResult<Vec<u8>> {
        self.readiness.check_readiness()?;
        let head = self.view.head().ok_or(Unready::Starting)?;
        let models = head.models.range(head.pending_round()..);
        let reply = CheckInReply {
            task_digest: head.trust.task.digest(),
            spec_version: head.trust.task.spec_version(),
            has_models: self.has_models,
            round_duration_ms: head.get_round_duration().as_millis() as u64,
            pending_round: head.pending_round(),
            models: (models.map(|(&round, model)| (round, model.value.0))).collect(),
            rounds: self.list_rounds(&head),
            needs_confirmation: head.unconfirmed_start.is_some(),
        };
        if reply.rounds.is_empty() {
            return Err(Unready::NotAnnounced.into());
        }
        Ok(serde_json::to_vec(&reply).expect("the reply has only integer and string keys"))
    }

    /// Assumes that no round is paused or extended, so no time is later than the real one.
    fn list_rounds(&self, head: &Head) -> Vec<UpcomingRound> {
        let remaining_ms = self.timer.estimate_min_remaining_ms(head);
        let later_times_ms = estimate_intake_times_ms(
            &head.clock.value,
            head.get_round_duration().as_millis() as u64,
            (self.wall_clock)().as_millis() as u64 + remaining_ms,
        );
        let horizon_ms = compute_horizon_ms(remaining_ms, head.get_round_duration());
        let mut deadline_in_ms = 0;
        let describe_round = |(offset, intake_ms): (u64, u64)| {
            let (round, opens_in_ms) = (
                head.find_presented_round().advance_by(offset),
                deadline_in_ms,
            );
            let announced = self.announcements.get(round)?;
            deadline_in_ms = horizon_ms.min(deadline_in_ms + intake_ms);
            Some(UpcomingRound {
                round,
                selection_seed: Digest(announced.round.descriptor().selection_seed),
                opens_in_ms,
                deadline_in_ms,
            })
        };
        let intake_times_ms = iter::once(remaining_ms).chain(later_times_ms);
        let round_count = head.last_round.map_or(DESCRIPTOR_LOOKAHEAD, |_| 1);
        ((0..round_count).zip(intake_times_ms))
            .map_while(describe_round)
            .collect()
    }
}
