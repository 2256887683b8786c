//! Reads single rows of an old round's result from the stores, so that a device's routine check
//! does not load the whole file. It also reads a page of commitments that finds the archive's memory in use.
//!
//! Invariant: it returns only rows that the round's outcome certifies, since a cache may keep them for ever.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use moka::future::Cache;
use onesum_protocol::{Digest, RowIndex, VerifiedOutcome};
use onesum_state::blobs::build_result_name;
use onesum_storage::{BlobName, BlobStore};
use tokio::sync::Semaphore;

use super::archive::{OldFile, configure_cache};
use crate::error::{AggregatorError, Result};

const CACHED_INDEX_COUNT: u64 = 16;

/// The most bytes of rows that one request reads. It exceeds the size of any row.
const MAX_PART_SIZE: usize = 128 << 10;

/// The most parts in memory, for reads and for replies that are being sent.
pub(crate) const MAX_LOADED_PART_COUNT: usize = 64;

pub(crate) const MAX_LOADED_ROW_BYTES: u64 = (MAX_PART_SIZE * MAX_LOADED_PART_COUNT) as u64;

/// The parts that one page of commitments takes: 2 MiB of commitments, and 512 members' headers.
const PARTS_PER_PAGE: u32 = 18;

/// The most pages of commitments in the memory of the parts. The other parts stay free for rows.
const MAX_LOADED_PAGE_COUNT: usize = 2;

/// Consecutive bytes of a file.
pub(crate) struct FilePart {
    pub file_size: usize,
    pub offset: usize,
    pub bytes: Bytes,
}

impl From<Bytes> for FilePart {
    fn from(bytes: Bytes) -> Self {
        Self {
            file_size: bytes.len(),
            offset: 0,
            bytes,
        }
    }
}

pub(crate) struct RowReader {
    blobs: BlobStore,
    /// By the digest of the result: its index, and the bytes of that.
    indexes: Cache<Digest, (Arc<RowIndex>, Bytes)>,
    permits: Arc<Semaphore>,
    page_permits: Arc<Semaphore>,
}

impl RowReader {
    pub fn new(blobs: BlobStore) -> Self {
        Self {
            blobs,
            indexes: configure_cache(CACHED_INDEX_COUNT).build(),
            permits: Semaphore::new(MAX_LOADED_PART_COUNT).into(),
            page_permits: Semaphore::new(MAX_LOADED_PAGE_COUNT).into(),
        }
    }

    /// Reads the page of commitments `name` into the memory of the parts. No cache keeps it, so its permits
    /// return when its download ends.
    pub async fn read_page(&self, name: &BlobName) -> Result<Bytes> {
        let (Ok(page_permit), Ok(part_permits)) = (
            Arc::clone(&self.page_permits).try_acquire_owned(),
            Arc::clone(&self.permits).try_acquire_many_owned(PARTS_PER_PAGE),
        ) else {
            return Err(AggregatorError::TooManyOldDownloads);
        };
        let bytes = OldFile::hold_permit(self.blobs.get(name).await?, part_permits);
        Ok(OldFile::hold_permit(bytes, page_permit))
    }

    /// Returns a part of the result of `verified` that includes the range which `select_range` returns
    /// for the file's size. Returns `None` if the result has no index, the range is large, or a read
    /// fails. A read of the whole file then finds an intact copy, or the cause.
    pub async fn read_part(
        &self,
        verified: &VerifiedOutcome,
        select_range: impl FnOnce(usize) -> Option<Range<usize>>,
    ) -> Option<FilePart> {
        let outcome = verified.outcome();
        let digest = outcome.verdict.sum_digest()?;
        let name = build_result_name(outcome.round(), digest);
        let read_index = self.read_index(verified, &name);
        let (index, index_bytes) = self.indexes.optionally_get_with(digest, read_index).await?;
        let (file_size, index_size) = (index.result_size(), index_bytes.len());
        let range = select_range(file_size)?;
        let (offset, bytes) = match range.end <= index_size || range.is_empty() {
            true => (0, index_bytes),
            false => self.read_rows(&name, &index, range).await?,
        };
        Some(FilePart {
            file_size,
            offset,
            bytes,
        })
    }

    async fn read_index(
        &self,
        verified: &VerifiedOutcome,
        name: &BlobName,
    ) -> Option<(Arc<RowIndex>, Bytes)> {
        let bytes = (self.blobs.get_range(name, verified.locate_index()?).await).ok()?;
        Some((verified.verify_index(&bytes).ok()?.into(), bytes))
    }

    /// Returns the rows that overlap `range`, after their offset.
    async fn read_rows(
        &self,
        name: &BlobName,
        index: &RowIndex,
        range: Range<usize>,
    ) -> Option<(usize, Bytes)> {
        let rows = (0..).map_while(|row_index| Some((row_index, index.locate_row(row_index)?)));
        let rows =
            Vec::from_iter(rows.filter(|(_, row)| row.start < range.end && range.start < row.end));
        let (start, end) = (rows.first()?.1.start, rows.last()?.1.end);
        if range.start < start || end - start > MAX_PART_SIZE {
            return None;
        }
        let permit = Arc::clone(&self.permits).try_acquire_owned().ok()?;
        let bytes = self.blobs.get_range(name, start..end).await.ok()?;
        let is_certified = |(row_index, row): &(usize, Range<usize>)| {
            (bytes.get(row.start - start..row.end - start))
                .is_some_and(|row| index.is_certified_row(*row_index, row))
        };
        (rows.iter().all(is_certified)).then(|| (start, OldFile::hold_permit(bytes, permit)))
    }
}
