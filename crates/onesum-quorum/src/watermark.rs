//! Reads and advances one replica's watermark of a round, or its ledger mark.

use onesum_enclave::message::{LedgerMark, Reply, Request, Watermark};
use onesum_protocol::Signed;

use crate::{Quorum, ReplicaError};

impl Quorum {
    /// Stores `new` durably at one replica if the replica holds `expected` for that round. Returns
    /// what the replica holds afterwards, whose signature the caller must verify.
    pub async fn swap_watermark(
        &self,
        replica_index: u8,
        expected: Option<Watermark>,
        new: Signed<Watermark>,
    ) -> Result<Option<Signed<Watermark>>, ReplicaError> {
        let round = new.statement.round;
        let request = Request::SwapWatermark { expected, new };
        match self.call_current_voter(replica_index, &request).await? {
            Reply::Watermark(held) if held.iter().all(|held| held.statement.round == round) => {
                Ok(held)
            }
            _ => Err(ReplicaError::from_unexpected_reply()),
        }
    }

    /// Like [`Self::swap_watermark`], for the replica's ledger mark.
    pub async fn swap_ledger_mark(
        &self,
        replica_index: u8,
        expected: Option<LedgerMark>,
        new: Signed<LedgerMark>,
    ) -> Result<Option<Signed<LedgerMark>>, ReplicaError> {
        let request = Request::SwapLedgerMark { expected, new };
        match self.call_current_voter(replica_index, &request).await? {
            Reply::LedgerMark(held) => Ok(held),
            _ => Err(ReplicaError::from_unexpected_reply()),
        }
    }
}
