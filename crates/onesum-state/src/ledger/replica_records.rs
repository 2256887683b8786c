//! The values under `head/replicas/` and `confirmations/`, which each epoch begins without.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{DeviceId, Digest, Document, RoundNumber, Signed};
use onesum_quorum::Watermark;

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

/// What a quorum of replicas held of the earlier generations, once it stored no further watermark of theirs.
/// It takes the place of those watermarks as the evidence of answers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EarlierWatermarks {
    /// The epoch, within which generations are ordered.
    pub epoch_digest: Digest,
    /// The generation that the activation began.
    pub generation: u64,
    /// The reader must verify their signatures.
    pub watermarks: Vec<Signed<Watermark>>,
}

impl Document for EarlierWatermarks {
    const NAME: &'static str = "earlier watermarks record";
    const MAGIC: [u8; 4] = *b"1SEW";
}

impl EarlierWatermarks {
    /// Whether `watermark` is of an earlier generation, and adds no evidence to this record.
    pub fn excludes(&self, watermark: &Watermark) -> bool {
        watermark.generation < self.generation
            && !(self.watermarks.iter()).any(|signed| signed.statement == *watermark)
    }
}

/// Devices that have confirmed one [`UnconfirmedStart`]. Other batches may repeat them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ConfirmationBatch(pub BTreeSet<DeviceId>);

impl Document for ConfirmationBatch {
    const NAME: &'static str = "confirmation batch";
    const MAGIC: [u8; 4] = *b"1SCB";
}
