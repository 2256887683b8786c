//! Which releases are valid, and the key of the one that was decided.

use onesum_protocol::{Digest, MemberAccumulator, MemberSet, Release, RoundNumber};

use super::Replica;
use crate::message::{Confirmation, Refusal, Reply, Value};

impl Replica {
    pub(super) fn describe_release(
        &self,
        round: RoundNumber,
        members: MemberSet,
        masked_sum_digest: Digest,
    ) -> Result<Reply, Refusal> {
        let sums = self.require_releasable(round, members)?;
        Ok(Reply::Release(sums.to_release(masked_sum_digest)))
    }

    pub(super) fn release_key(&self, confirmation: &Confirmation) -> Result<Reply, Refusal> {
        let decided = self.boot.verify_proof(confirmation)?;
        let Value::Release(Some(release)) = &decided.value else {
            return Err(Refusal::from_invalid_certificate("it confirms no release"));
        };
        let sums = self.require_release(decided.round, release)?;
        Ok(Reply::Key(sums.export_key()))
    }

    /// Returns the sums of `round` if `release` is exactly its release.
    pub(super) fn require_release(
        &self,
        round: RoundNumber,
        release: &Release,
    ) -> Result<&MemberAccumulator, Refusal> {
        let sums = self.require_releasable(round, release.members)?;
        if sums.to_release(release.masked_sum_digest) != *release {
            return Err(Refusal::ReleaseMismatch);
        }
        Ok(sums)
    }

    fn require_releasable(
        &self,
        round: RoundNumber,
        members: MemberSet,
    ) -> Result<&MemberAccumulator, Refusal> {
        self.require_next_round(round)?;
        let (task, count) = (self.boot.task(), members.count);
        if !task.is_releasable(count) {
            return Err(Refusal::from_member_count(count, task));
        }
        Ok(self.require_members(round, members)?.sums())
    }
}
