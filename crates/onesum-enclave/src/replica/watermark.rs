//! One durable compare-and-swap register per unfinished round. Aggregators interpret its value.

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Signed};

use super::Replica;
use crate::message::{Refusal, Reply, Watermark};

impl Replica {
    pub(super) fn swap_watermark(
        &mut self,
        expected: Option<Watermark>,
        new: &Signed<Watermark>,
    ) -> Result<Reply, Refusal> {
        let round = new.statement.round;
        let mut state = (self.require_round_within(round, DESCRIPTOR_LOOKAHEAD)?).clone();
        if state.watermarks.get(&round).map(|held| held.statement) == expected {
            state.watermarks.insert(round, new.clone());
        }
        let held = state.watermarks.get(&round).cloned();
        self.replace_state(state);
        Ok(Reply::Watermark(held))
    }
}
