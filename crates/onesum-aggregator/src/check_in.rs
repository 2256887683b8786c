//! Tells devices about the coming rounds. It reads only this process's memory.

use std::sync::Arc;

use onesum_protocol::Digest;
use onesum_state::WallClock;
use onesum_state::ledger::{Head, LedgerView};

use crate::announcements::Announcements;
use crate::lifecycle::Unready;
use crate::readiness::Readiness;
use crate::request_error::RequestResult;
use crate::round::{RoundTimer, Timetable};

pub(crate) struct CheckIns {
    pub has_models: bool,
    pub wall_clock: WallClock,
    pub view: Arc<LedgerView>,
    pub readiness: Arc<Readiness>,
    pub timer: Arc<RoundTimer>,
    pub announcements: Arc<Announcements>,
}

impl CheckIns {
    /// Returns the [`CheckInReply`](onesum_protocol::api::CheckInReply) as JSON.
    pub fn encode_reply(&self) -> RequestResult<Vec<u8>> {
        self.readiness.check_readiness()?;
        let head = self.view.head().ok_or(Unready::Starting)?;
        let reply = self
            .build_timetable(&head)
            .build_reply(self.has_models, |offer| {
                let announced = self.announcements.get(offer.round)?;
                Some(Digest(announced.round.descriptor().selection_seed))
            });
        if reply.rounds.is_empty() {
            return Err(Unready::NotAnnounced.into());
        }
        Ok(serde_json::to_vec(&reply).expect("the reply has only integer and string keys"))
    }

    pub fn build_timetable<'a>(&self, head: &'a Head) -> Timetable<'a> {
        Timetable {
            head,
            member_count: (self.view.get_log(head.open_round()))
                .map_or(0, |log| log.count_members()),
            elapsed_ms: self.timer.estimate_max_elapsed_ms(head),
            unix_time_ms: (self.wall_clock)().as_millis() as u64,
        }
    }
}
