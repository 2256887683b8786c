//! The evidence of receipts that release 0.1.0 kept in the stores.

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use onesum_protocol::{Digest, Document, MemberSet, RoundNumber};
use onesum_state::blobs::parse_round;
use onesum_storage::{BlobName, StoreAddress, VolumeOpener};

use crate::error::{ConversionError, Result};
use crate::formats::define_document;
use crate::store_contents::{apply_timeout, open_blobs};

const WATERMARK_DIRECTORY: &str = "watermarks";

/// How far a deployment of release 0.1.0 has run, according to its stores. That release stored a
/// watermark before each receipt, and an empty one for the next round before each outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredProgress {
    /// The latest round that has opened.
    pub open_round: RoundNumber,
    /// Whether that round may have receipts.
    pub has_receipts: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct WatermarkV1(RoundNumber, MemberSet);

define_document!(WatermarkV1, "watermark", *b"1SWM", 1);

impl StoredProgress {
    /// Lists the watermarks of the stores at `addresses`, of which a majority must answer.
    pub async fn read_from_stores(
        opener: &VolumeOpener,
        addresses: &[StoreAddress],
    ) -> Result<Self> {
        let list_watermarks = async |address| -> Result<Vec<BlobName>> {
            let (_, blobs) = open_blobs(&*opener.open(address)?).await?;
            apply_timeout(blobs.list(WATERMARK_DIRECTORY)).await
        };
        let listings = join_all(addresses.iter().map(list_watermarks)).await;
        let (mut names, mut failures) = (Vec::new(), Vec::new());
        for (address, listing) in addresses.iter().zip(listings) {
            match listing {
                Ok(listing) => names.extend(listing),
                Err(error) => failures.push(format!("{address}: {error}")),
            }
        }
        if 2 * failures.len() >= addresses.len() {
            return Err(ConversionError::WatermarksUnreadable(failures));
        }
        let open_round = (names.iter().filter_map(parse_round).max()).unwrap_or(RoundNumber::FIRST);
        let empty_digest =
            Digest::hash_bytes(&WatermarkV1(open_round, MemberSet::default()).to_bytes());
        let has_receipts = (names.iter())
            .any(|name| parse_round(name) == Some(open_round) && name.digest != empty_digest.0);
        Ok(Self {
            open_round,
            has_receipts,
        })
    }
}
