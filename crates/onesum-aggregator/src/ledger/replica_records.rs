//! The values under `head/replicas/`, which each epoch begins without.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Document, RoundNumber};

/// The id of the ratchet from which the epoch's announcements come.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RatchetRecord(pub Digest);

impl Document for RatchetRecord {
    const NAME: &'static str = "ratchet record";
    const MAGIC: [u8; 4] = *b"1SLH";
}

/// Delays every decision while too few replicas can show that their disks were not reverted.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnconfirmedStart {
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
