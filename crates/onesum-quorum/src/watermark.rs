//! Reads and advances one replica's watermark of a round, or its ledger mark.

use std::sync::atomic::{AtomicU64, Ordering};

use onesum_enclave::message::{EpochId, LedgerMark, Refusal, Reply, Request, Watermark};
use onesum_log::VerifiedState;
use onesum_protocol::{Hashable, Signed};

use crate::{Quorum, ReplicaError};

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
    /// the replica then holds a ledger mark of the trust file's task that `accepts_mark` has not accepted.
    pub async fn swap_watermark(
        &self,
        replica_index: u8,
        expected: Option<Watermark>,
        new: Signed<Watermark>,
        accepts_mark: impl Fn(&Signed<LedgerMark>) -> bool,
    ) -> Result<SwapReply<Watermark>, ReplicaError> {
        let round = new.statement.round;
        let build_request = |epoch| Request::SwapWatermark {
            epoch,
            mark_digest: self.lock_observations(replica_index).accepted_mark,
            expected,
            new: new.clone(),
        };
        let mut result = self.send_swap(replica_index, build_request).await;
        if let Err(ReplicaError::Refused(Refusal::OtherLedgerMark(mark))) = &result
            && accepts_mark(mark)
        {
            self.lock_observations(replica_index).accepted_mark = Some(mark.statement.digest());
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
