//! The aggregator's promise that an update is saved.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    DeviceId, Digest, Document, Entry, Hashable, RoundNumber, SignatureError, Signed, Task, Trust,
};

/// A signed promise that the round's result will include the entry, unless the round is aborted.
pub type Receipt = Signed<ReceiptStatement>;

/// What a receipt says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptStatement {
    /// The task.
    pub task_digest: Digest,
    /// The round.
    pub round: RoundNumber,
    /// The member.
    pub device_id: DeviceId,
    /// The saved entry. A device compares it with the entry that it sent.
    pub entry_digest: Digest,
}

impl ReceiptStatement {
    /// States that `entry` is saved in `round` of `task`, or of the task that it was migrated from.
    pub fn new(task: &Task, round: RoundNumber, entry: &Entry) -> Self {
        Self {
            task_digest: task.for_round(round).digest(),
            round,
            device_id: entry.device_id(),
            entry_digest: entry.digest(),
        }
    }
}

impl Hashable for ReceiptStatement {
    const CONTEXT: &'static str = "onesum v1 receipt";
}

impl Document for Receipt {
    const NAME: &'static str = "receipt";
    const MAGIC: [u8; 4] = *b"1SRC";
}

impl Receipt {
    /// Returns the statement if a trusted receipt key signed it for the trusted task.
    pub fn verify_receipt(&self, trust: &Trust) -> Result<&ReceiptStatement, ReceiptError> {
        if self.statement.task_digest != trust.task.for_round(self.statement.round).digest() {
            return Err(ReceiptError::WrongTask);
        }
        Ok(self.verify(&trust.list_receipt_keys(self.statement.round))?)
    }
}

/// Why a receipt was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ReceiptError {
    #[error("the receipt belongs to a different task than the trust file")]
    WrongTask,
    #[error("the receipt is not authentic: {0}")]
    Signature(#[from] SignatureError),
}
