//! Which releases and outcomes are valid, and the sums of the release that was decided.

use onesum_protocol::{AbortReason, MemberSet, Outcome, Release, RoundNumber, Task, TaskId};

use super::Replica;
use super::accumulators::{Accumulator, Phase, SharedAccumulator};
use super::entries::get_progress;
use crate::message::{Refusal, Reply};

impl Replica {
    pub(super) fn describe_release(
        &mut self,
        task_id: TaskId,
        number: RoundNumber,
        members: MemberSet,
    ) -> Result<Reply, Refusal> {
        let round = self.require_seed_round(task_id, number, 1)?.0;
        self.accumulators
            .set_phase((task_id, number), Phase::Closed);
        let accumulator = self.accumulators.get((task_id, number));
        read_releasable(round.task(), accumulator, members, |sums| {
            Ok(Reply::Release {
                release: sums.to_release(),
                row_sums: sums.encode_row_sums(),
            })
        })
    }

    /// The only source of a sum of seeds.
    pub(super) fn release_key(
        &mut self,
        task_id: TaskId,
        number: RoundNumber,
    ) -> Result<Reply, Refusal> {
        let round = self.require_seed_round(task_id, number, 1)?.0;
        let release =
            (self.log.authorize_release(task_id, number)).map_err(|_| Refusal::NoRelease)?;
        let accumulator = self.accumulators.get((task_id, number));
        let reply = read_releasable(round.task(), accumulator, release.members, |sums| {
            Ok(Reply::Key {
                replica_sum: sums.export_key(release).ok_or(Refusal::ReleaseMismatch)?,
                row_sums: sums.encode_row_sums(),
            })
        })?;
        self.accumulators
            .set_phase((task_id, number), Phase::Released);
        Ok(reply)
    }
}

/// Checks that `release` is exactly that of `accumulator`.
pub(super) fn check_release(
    task: &Task,
    accumulator: Option<&SharedAccumulator>,
    release: &Release,
) -> Result<(), Refusal> {
    read_releasable(task, accumulator, release.members, |sums| {
        ((sums.to_release() == *release).then_some(())).ok_or(Refusal::ReleaseMismatch)
    })
}

/// Checks that `task` may release as many as `members`.
pub(super) fn check_member_count(task: &Task, members: MemberSet) -> Result<(), Refusal> {
    (task.is_releasable(members.count).then_some(()))
        .ok_or_else(|| Refusal::from_member_count(members.count, task))
}

/// Checks that the verdict agrees with the member count, and with the model of a released set.
///
/// It needs no entries, so a replica can vote straight after a restart, and after the ledger is lost.
pub(super) fn check_outcome(
    task: &Task,
    outcome: &Outcome,
    release: Option<&Release>,
) -> Result<(), Refusal> {
    let (member_count, parameters) = (outcome.members.count, task.parameters());
    let is_too_few = outcome.verdict.abort_reason() == Some(AbortReason::TooFewMembers);
    let same_set = release.filter(|release| release.members == outcome.members);
    if member_count > parameters.max_clients
        || (is_too_few && member_count >= parameters.min_member_count)
        || same_set.is_some_and(|release| release.model_digest != outcome.model_digest)
    {
        return Err(Refusal::UnjustifiedVerdict);
    }
    Ok(())
}

/// Calls `read_sums` if `accumulator` holds exactly `members`, and `task` may release that many.
fn read_releasable<T>(
    task: &Task,
    accumulator: Option<&SharedAccumulator>,
    members: MemberSet,
    read_sums: impl FnOnce(&Accumulator) -> Result<T, Refusal>,
) -> Result<T, Refusal> {
    check_member_count(task, members)?;
    let guard = accumulator.map(SharedAccumulator::lock_state);
    match guard.as_ref().and_then(|state| state.sums.as_ref()) {
        Some(sums) if sums.to_set() == members => read_sums(sums),
        sums => Err(Refusal::NeedEntries(get_progress(sums))),
    }
}
