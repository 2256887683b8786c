//! Which releases are valid, and the key of the one that was decided.

use onesum_protocol::{MemberSet, Release, RoundNumber};

use super::Replica;
use crate::accumulator::Accumulator;
use crate::message::{Confirmation, Refusal, Reply, Value};

impl Replica {
    pub(super) fn describe_release(
        &self,
        round: RoundNumber,
        members: MemberSet,
    ) -> Result<Reply, Refusal> {
        Ok(Reply::Release(
            self.require_releasable(round, members)?.to_release(),
        ))
    }

    pub(super) fn release_key(&self, confirmation: &Confirmation) -> Result<Reply, Refusal> {
        let decided = self.boot.verify_proof(confirmation)?;
        let Value::Release(Some(release)) = &decided.value else {
            return Err(Refusal::from_invalid_certificate("it confirms no release"));
        };
        Ok(self.require_release(decided.round, release)?.export_key())
    }

    /// Returns the accumulator of `round` if `release` is exactly its release.
    pub(super) fn require_release(
        &self,
        round: RoundNumber,
        release: &Release,
    ) -> Result<&Accumulator, Refusal> {
        let accumulator = self.require_releasable(round, release.members)?;
        if accumulator.to_release() != *release {
            return Err(Refusal::ReleaseMismatch);
        }
        Ok(accumulator)
    }

    fn require_releasable(
        &self,
        round: RoundNumber,
        members: MemberSet,
    ) -> Result<&Accumulator, Refusal> {
        self.require_next_round(round)?;
        let (task, count) = (self.boot.task(), members.count);
        if !task.is_releasable(count) {
            let max_clients = task.parameters().max_clients;
            return Err(Refusal::MemberCountOutOfRange { count, max_clients });
        }
        self.require_members(round, members)
    }
}
