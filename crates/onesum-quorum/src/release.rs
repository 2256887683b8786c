//! Decides which set a round releases, and collects the replicas' sums of that set's seeds.

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::{join_all, pending};
use onesum_crypto::{ReplicaSum, RowSums};
use onesum_enclave::message::{Refusal, Reply, Request};
use onesum_log::{Command, VerifiedState};
use onesum_protocol::{Release, Round};
use onesum_runtime::{run_blocking, unwrap_joined};
use tokio::sync::OnceCell;
use tokio::task::JoinSet;

use crate::feed::ClosedRound;
use crate::gather::{gather_matching, gather_replies};
use crate::proposer::Step;
use crate::{BatchSource, Quorum, QuorumError, ReplicaError, SharedMembers};

/// Nothing else authenticates a described release, and a wrong one would stall the round, so one
/// faulty replica must not be its only source. It is also the number of sums that hold every seed.
const PAIR_SIZE: usize = 2;

/// A decided release, with the replicas' sums that have arrived. Any one of the sums may be false.
pub struct ReleasedSums {
    /// The round's one release.
    pub release: Release,
    /// The summed rows whose digest `release` has.
    pub row_sums: RowSums,
    arrivals: Arrivals,
    quorum_size: usize,
}

type SumReply = Result<(ReplicaSum, RowSums), ReplicaError>;

/// Dropping it cancels the remaining calls.
struct Arrivals {
    sums: Arc<Vec<ReplicaSum>>,
    pending: JoinSet<(u8, SumReply)>,
    failures: Vec<(u8, ReplicaError)>,
}

impl ReleasedSums {
    /// Returns the sums so far, which are at least two.
    pub fn sums(&self) -> Arc<Vec<ReplicaSum>> {
        Arc::clone(&self.arrivals.sums)
    }

    /// Waits for one more sum, and returns `true`. Returns `false` if [`Self::sums`] already has
    /// those of a quorum: two of them are then true, so only a wrong masked sum does not open.
    pub async fn wait_for_next(&mut self) -> Result<bool, QuorumError> {
        if self.arrivals.sums.len() >= self.quorum_size {
            return Ok(false);
        }
        self.arrivals.wait_for_sum().await.map(|_| true)
    }
}

impl Arrivals {
    async fn wait_for_sum(&mut self) -> Result<RowSums, QuorumError> {
        while let Some(joined) = self.pending.join_next().await {
            match unwrap_joined(joined).await {
                (_, Ok((sum, row_sums))) => {
                    Arc::make_mut(&mut self.sums).push(sum);
                    return Ok(row_sums);
                }
                (replica_index, Err(error)) => self.failures.push((replica_index, error)),
            }
        }
        Err(QuorumError::from_failures(self.failures.clone()))
    }
}

impl Quorum {
    /// Decides the release of `members`, which must be the closed round's whole list, and returns once
    /// two replicas have given their sums. It can be repeated until the round has an outcome. Replicas
    /// first get the batches that they lack, however long that takes while it progresses.
    ///
    /// Fails with [`QuorumError::OtherRelease`] if the round releases another set, or none.
    pub async fn release_sums(
        &self,
        round: &Round,
        members: &SharedMembers,
        source: Arc<dyn BatchSource>,
    ) -> Result<ReleasedSums, QuorumError> {
        let closed_round = &ClosedRound::new(round.number(), members, &*source);
        let described = &OnceCell::new();
        let plan_step = |state| self.plan_release(state, round, closed_round, described);
        let (release, state) = tokio::select! {
            biased;
            never = self.feed_all_replicas(round, closed_round) => match never {},
            result = self.advance_log(Some(closed_round), plan_step) => result?,
        };

        let (quorum, number) = (self.clone(), round.number());
        // The outcome needs these, and finds them if they arrive in time.
        tokio::spawn(async move { quorum.fetch_seed_shares(&state, number).await.is_ok() });
        let mut pending = JoinSet::new();
        for index in self
            .list_replicas()
            .filter(|&index| index < round.seed_count())
        {
            let (quorum, round) = (self.clone(), round.clone());
            let (members, source) = (Arc::clone(members), Arc::clone(&source));
            pending.spawn(async move {
                let closed_round = ClosedRound::new(number, &members, &*source);
                let result = quorum.fetch_sum(index, round, release, &closed_round).await;
                (index, result)
            });
        }
        let mut arrivals = Arrivals {
            sums: Arc::default(),
            pending,
            failures: Vec::new(),
        };
        arrivals.wait_for_sum().await?;
        Ok(ReleasedSums {
            release,
            row_sums: arrivals.wait_for_sum().await?,
            arrivals,
            quorum_size: round.quorum_size(),
        })
    }

    /// Goes on after a quorum has the members, so that the releases of many tasks have one quorum in common.
    async fn feed_all_replicas(&self, round: &Round, closed_round: &ClosedRound<'_>) -> Infallible {
        if (self.get_state()).is_some_and(|state| state.state().tasks.len() > 1) {
            let feed_replica = |index| self.feed_when_memory_is_free(index, closed_round, None);
            let _vote_reports_failure = join_all((0..round.seed_count()).map(feed_replica)).await;
        }
        pending().await
    }

    async fn plan_release(
        &self,
        state: VerifiedState,
        round: &Round,
        closed_round: &ClosedRound<'_>,
        described: &OnceCell<Release>,
    ) -> Result<Step<(Release, VerifiedState)>, QuorumError> {
        let (task_id, number, members) = (self.0.task_id, round.number(), closed_round.set);
        let is_requested = |release: &Release| {
            (release.members, release.model_digest) == (members, round.model_digest())
        };
        if let Some(decided) = self.require_next_round(&state, number)?.release {
            let release = decided.filter(is_requested);
            return Ok(Step::Done((
                release.ok_or(QuorumError::OtherRelease)?,
                state,
            )));
        }
        let request = &Request::DescribeRelease {
            task_id,
            round: number,
            members,
        };
        let describe_release = |index| async move {
            match self.call_with_entries(index, request, closed_round).await? {
                Reply::Release { release, .. } if is_requested(&release) => Ok((release, ())),
                _ => Err(ReplicaError::from_unexpected_reply()),
            }
        };
        let indexes = self
            .list_replicas()
            .filter(|&index| index < round.seed_count());
        let gather_release = || async {
            let replies = gather_matching(indexes.clone(), PAIR_SIZE, describe_release).await;
            replies.map(|(release, _)| release)
        };
        let release = *described.get_or_try_init(gather_release).await?;
        if state.state().tasks.len() > 1 {
            // A voter that is fed during the decision would delay those of all other tasks.
            let feed_replica = |index| self.feed_when_memory_is_free(index, closed_round, None);
            let _vote_reports_failure =
                gather_replies(indexes, round.quorum_size(), feed_replica).await;
        }
        Ok(Step::Propose(Command::Release {
            task_id,
            round: number,
            release: Some(release),
        }))
    }

    async fn fetch_sum(
        &self,
        replica_index: u8,
        round: Round,
        release: Release,
        closed_round: &ClosedRound<'_>,
    ) -> SumReply {
        let request = Request::ReleaseKey {
            task_id: self.0.task_id,
            round: round.number(),
        };
        let Reply::Key {
            replica_sum,
            row_sums,
        } = (self.call_with_entries(replica_index, &request, closed_round)).await?
        else {
            return Err(ReplicaError::from_unexpected_reply());
        };
        let decode_reply = move || {
            (onesum_crypto::compute_row_sums_digest(&row_sums) == release.row_sums_digest.0)
                .then_some(())?;
            let row_sums = RowSums::from_bytes(round.task().layout(), &row_sums).ok()?;
            Some((replica_sum.decode(&round, replica_index)?, row_sums))
        };
        (run_blocking(decode_reply).await)
            .ok_or_else(|| ReplicaError::from_invalid("its sums are not those of the release"))
    }

    /// Sends `request`, which needs the replica to hold exactly the members of `closed_round`.
    async fn call_with_entries(
        &self,
        replica_index: u8,
        request: &Request,
        closed_round: &ClosedRound<'_>,
    ) -> Result<Reply, ReplicaError> {
        let send_request = || self.call_member(replica_index, |_| request.clone());
        let known = self.get_progress(replica_index, closed_round.round);
        let progress = match known.filter(|&progress| progress != closed_round.set) {
            Some(_) => None,
            None => match send_request().await {
                Err(ReplicaError::Refused(Refusal::NeedEntries(progress))) => Some(progress),
                result => return result,
            },
        };
        (self.feed_when_memory_is_free(replica_index, closed_round, progress)).await?;
        send_request().await
    }
}
