//! The values under `head/replicas/` and `confirmations/`, which each epoch begins without.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{DeviceId, Digest, Document, RoundNumber};

/// Delays every decision while too few replicas can show that their disks were not reverted.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct UnconfirmedStart {
    /// The replicas' `unconfirmed_start`s when the count of uploads began.
    pub replica_starts: Vec<Digest>,
    /// The open round at that time.
    pub open_round: RoundNumber,
    /// Its members at that time.
    pub member_count: u32,
}

impl Document for UnconfirmedStart {
    const NAME: &'static str = "unconfirmed start record";
    const MAGIC: [u8; 4] = *b"1SLX";
}

/// Devices that have confirmed one [`UnconfirmedStart`]. Other batches may repeat them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ConfirmationBatch(pub BTreeSet<DeviceId>);

impl Document for ConfirmationBatch {
    const NAME: &'static str = "confirmation batch";
    const MAGIC: [u8; 4] = *b"1SCB";
}
