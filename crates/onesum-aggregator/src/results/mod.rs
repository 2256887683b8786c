//! Finished rounds: their archive, their downloads, and the devices that wait for them.

mod archive;
mod downloads;
mod pins;
mod refusals;
mod round_metrics;
mod rows;

pub(crate) use archive::{Archive, MAX_DECODED_LIST_COUNT, MAX_LOADED_OLD_FILES};
pub(crate) use downloads::{Downloads, start_long_response};
pub(crate) use pins::{DownloadPins, MAX_PINNED_ROUND_COUNT};
pub(crate) use refusals::{RefusalReader, store_refusals};
pub(crate) use round_metrics::MetricReader;
pub(crate) use rows::{FilePart, MAX_LOADED_PART_COUNT, MAX_LOADED_ROW_BYTES, RowReader};
