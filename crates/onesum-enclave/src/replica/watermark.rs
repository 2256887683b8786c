//! Durable compare-and-swap registers, one per unfinished round and one for the ledger. Aggregators
//! interpret their values.

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Signed};

use super::Replica;
use crate::message::{LedgerMark, MAX_LEDGER_MARK_BYTES, Refusal, Reply, Watermark};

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

    pub(super) fn swap_ledger_mark(
        &mut self,
        expected: Option<&LedgerMark>,
        new: &Signed<LedgerMark>,
    ) -> Result<Reply, Refusal> {
        let length = new.statement.content.len();
        if length > MAX_LEDGER_MARK_BYTES {
            return Err(Refusal::Malformed(format!(
                "the ledger mark has {length} bytes; the limit is {MAX_LEDGER_MARK_BYTES}"
            )));
        }
        let mut state = self.require_caught_up()?.clone();
        if state.ledger_mark.as_ref().map(|held| &held.statement) == expected {
            state.ledger_mark = Some(new.clone());
        }
        let held = state.ledger_mark.clone();
        self.replace_state(state);
        Ok(Reply::LedgerMark(held))
    }
}
