//! Reads and advances one replica's watermark of a round, or its ledger mark.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use onesum_enclave::message::{
    EpochId, LedgerMark, MAX_GROUPED_SWAP_COUNT, Refusal, Reply, Request, Watermark, WatermarkSwap,
};
use onesum_log::VerifiedState;
use onesum_protocol::{Hashable, Signed};
use onesum_runtime::GroupedCall;

use crate::{LinkError, Quorum, ReplicaError};

/// How long the first swap of a group waits for those of the process's other tasks.
const GROUPING_DELAY: Duration = Duration::from_millis(2);

/// The swaps of watermarks that have not been sent to one replica yet.
pub(crate) type GroupedSwaps = GroupedCall<WatermarkSwap, Result<Reply, ReplicaError>>;

/// What a member holds after a swap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SwapReply<T> {
    /// The log's epoch, in which the member answered. Only replies of one epoch make a quorum: a
    /// process that joins inherits what its peers held when they entered its epoch.
    pub epoch: u64,
    /// The caller must verify its signature.
    pub held: Option<Signed<T>>,
}

impl Quorum {
    /// Stores `new` durably at one replica if the replica holds `expected` for that round. It fails if
    /// the replica then holds a ledger mark of the trust file's task that `accepts_mark` has not accepted,
    /// for the generation of `new` or an earlier one.
    pub async fn swap_watermark(
        &self,
        replica_index: u8,
        expected: Option<Watermark>,
        new: Signed<Watermark>,
        accepts_mark: impl Fn(&Signed<LedgerMark>) -> bool,
    ) -> Result<SwapReply<Watermark>, ReplicaError> {
        let Watermark {
            round, generation, ..
        } = new.statement;
        let build_request = |epoch| Request::SwapWatermark {
            epoch,
            mark_digest: (self.lock_observations(replica_index).accepted_mark)
                .filter(|&(_, accepted_generation)| accepted_generation <= generation)
                .map(|(digest, _)| digest),
            expected,
            new: new.clone(),
        };
        let mut result = self.send_swap(replica_index, build_request).await;
        if let Err(ReplicaError::Refused(Refusal::OtherLedgerMark(mark))) = &result
            && accepts_mark(mark)
        {
            self.lock_observations(replica_index).accepted_mark =
                Some((mark.statement.digest(), generation));
            result = self.send_swap(replica_index, build_request).await;
        }
        match result? {
            (epoch, Reply::Watermark(held))
                if held.iter().all(|held| held.statement.round == round) =>
            {
                Ok(SwapReply { epoch, held })
            }
            _ => Err(ReplicaError::from_unexpected_reply()),
        }
    }

    /// Like [`Self::swap_watermark`], for the task's ledger mark.
    pub async fn swap_ledger_mark(
        &self,
        replica_index: u8,
        expected: Option<LedgerMark>,
        new: Signed<LedgerMark>,
    ) -> Result<SwapReply<LedgerMark>, ReplicaError> {
        let build_request = |epoch| Request::SwapLedgerMark {
            task_id: self.0.task_id,
            epoch,
            expected: expected.clone(),
            new: new.clone(),
        };
        match self.send_swap(replica_index, build_request).await? {
            (epoch, Reply::LedgerMark(held)) => Ok(SwapReply { epoch, held }),
            _ => Err(ReplicaError::from_unexpected_reply()),
        }
    }

    /// Like [`Self::send_request`], but the swaps of the tasks' watermarks share a call. The replica seals and
    /// stores the records of all tasks for each call that changes any.
    pub(crate) async fn send_in_group(
        &self,
        replica_index: u8,
        request: Request,
    ) -> Result<Reply, ReplicaError> {
        match (request, self.0.connections.get(usize::from(replica_index))) {
            (
                Request::SwapWatermark {
                    epoch,
                    mark_digest,
                    expected,
                    new,
                },
                Some(connection),
            ) if self.count_other_tasks() > 0 => {
                let (swap, quorum) = (
                    WatermarkSwap {
                        epoch,
                        mark_digest,
                        expected,
                        new,
                    },
                    self.clone(),
                );
                let send_group = async move |group: Vec<WatermarkSwap>| {
                    let parts = group.chunks(MAX_GROUPED_SWAP_COUNT);
                    (join_all(parts.map(|part| quorum.send_swaps(replica_index, part))).await)
                        .concat()
                };
                let reply =
                    (connection.shared.swaps).send_request(swap, GROUPING_DELAY, send_group);
                (reply.await)
                    .unwrap_or_else(|| Err(LinkError("the process is stopping".into()).into()))
            }
            (request, _) => self.send_request(replica_index, request).await,
        }
    }

    /// Returns for each of `swaps` what a request of its own would.
    async fn send_swaps(
        &self,
        replica_index: u8,
        swaps: &[WatermarkSwap],
    ) -> Vec<Result<Reply, ReplicaError>> {
        match (self.send_request(replica_index, Request::SwapWatermarks(swaps.to_vec()))).await {
            Ok(Reply::Watermarks(results)) if results.len() == swaps.len() => (results.into_iter())
                .map(|result| Ok(Reply::Watermark(result?)))
                .collect(),
            Ok(_) => vec![Err(ReplicaError::from_unexpected_reply()); swaps.len()],
            Err(error) => vec![Err(error); swaps.len()],
        }
    }

    /// Sends a swap in the latest known epoch, and returns that epoch's number with the reply.
    async fn send_swap(
        &self,
        replica_index: u8,
        build_request: impl Fn(EpochId) -> Request,
    ) -> Result<(u64, Reply), ReplicaError> {
        let sent_epoch = AtomicU64::default();
        let build_request = |state: &VerifiedState| {
            sent_epoch.store(state.state().epoch, Ordering::Relaxed);
            build_request(EpochId::from_state(state.state()))
        };
        let reply = match self.call_member(replica_index, &build_request).await {
            Err(ReplicaError::Refused(Refusal::NotCaughtUp)) => {
                self.fetch_replica_state(replica_index).await?;
                self.call_member(replica_index, &build_request).await?
            }
            result => result?,
        };
        Ok((sent_epoch.into_inner(), reply))
    }
}
