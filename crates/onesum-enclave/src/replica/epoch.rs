//! Moves a replica to a later epoch, on the owners' signatures alone.

use std::sync::Arc;

use onesum_protocol::EpochChain;

use super::Replica;
use crate::message::{Refusal, Reply, Role};

impl Replica {
    /// Erases all of the present epoch but its ledger mark, so that none of its rounds can be continued.
    pub(super) fn enter_epoch(&mut self, chain: &EpochChain) -> Result<Reply, Refusal> {
        let trust = (self.boot.trust.advance_to(chain))
            .map_err(|error| Refusal::InvalidEpoch(error.to_string()))?;
        if trust.task.digest() != self.boot.task().digest() {
            self.boot = Arc::new(self.boot.replace_trust(trust));
            self.state = self.state.to_next_epoch();
            self.role = Role::Starting;
            self.accumulators.clear();
            self.step_generation_seed();
        }
        Ok(Reply::Done)
    }
}
