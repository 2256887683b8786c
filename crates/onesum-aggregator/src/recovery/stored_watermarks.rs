//! Reads the watermarks that format version 1 kept in the blob stores. They are the only evidence
//! of the receipts that were signed before an upgrade.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Document, MemberSet, RoundNumber};
use onesum_quorum::Watermark;
use onesum_storage::{BlobError, BlobStore};

use crate::blobs::WATERMARKS;
use crate::error::Result;

/// The claim that `round` has opened and that its member list began with `members`.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredWatermark {
    round: RoundNumber,
    members: MemberSet,
}

impl Document for StoredWatermark {
    const NAME: &'static str = "watermark";
    const MAGIC: [u8; 4] = *b"1SWM";
}

pub(super) async fn read_stored_watermarks(
    blobs: &BlobStore,
    task_digest: Digest,
) -> Result<Vec<Watermark>> {
    let mut watermarks = Vec::new();
    for name in blobs.list(WATERMARKS).await? {
        let StoredWatermark { round, members } = match blobs.get(&name).await {
            // Its round finished after the listing.
            Err(BlobError::NotFound(_)) => continue,
            content => StoredWatermark::from_bytes(&content?)?,
        };
        watermarks.push(Watermark {
            task_digest,
            round,
            members,
            is_final: false,
        });
    }
    Ok(watermarks)
}
