//! One nameless scratch file of fixed-size chunks. It vanishes with the process.
//!
//! A chunk whose write has failed is not used again until [`SpillFile::retry_failed_chunks`] has written it.
//!
//! Invariant: a read returns the bytes that were written, or fails. Nothing later would notice a body
//! that changed after its validation, and its round would abort.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crc_fast::crc32_iscsi;
use onesum_fs::{Mount, read_mount};
use parking_lot::Mutex;

use crate::config::StagingConfig;
use crate::error::AggregatorError;

/// The unit of allocation, hashing and addition. A chunk of the sum and one of a body fit in L2.
pub(crate) const CHUNK_SIZE: usize = 256 << 10;

/// The bytes under one checksum. A read covers whole blocks.
const BLOCK_SIZE: usize = 4 << 10;

/// The disk is hung once calls have been pending this long, and none has returned.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// All tasks of a node share one.
pub(crate) struct SpillFile {
    file: File,
    directory: PathBuf,
    /// That of `directory` when `file` was created.
    mount: Mount,
    allocation: Mutex<Allocation>,
    /// The count of pending calls, and when the first began or the last returned.
    calls: Mutex<(usize, Instant)>,
}

/// A chunk in the file.
pub(crate) struct SpilledChunk {
    index: SpillIndex,
    checksums: Box<[u32]>,
}

/// The index of a chunk in the file.
#[derive(Clone, Copy)]
struct SpillIndex(usize);

#[derive(Default)]
struct Allocation {
    chunk_count: usize,
    /// The file grows only when this is empty, so its size is the peak of concurrent use.
    free_indexes: Vec<SpillIndex>,
    failed_indexes: Vec<SpillIndex>,
    /// Whether any of those failures had another cause than a lack of space.
    has_io_error: bool,
}

impl SpillFile {
    pub fn create_shared(config: &StagingConfig) -> Result<Arc<Self>, AggregatorError> {
        let directory = &config.spill_directory;
        Self::create(directory).map(Arc::new).map_err(|error| {
            let directory = directory.display();
            AggregatorError::Config(format!(
                "cannot use staging.spill_directory {directory}: {error}"
            ))
        })
    }

    fn create(directory: &Path) -> io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        Ok(Self {
            file: tempfile::tempfile_in(directory)?,
            directory: directory.to_owned(),
            mount: read_mount(directory)?,
            allocation: Mutex::default(),
            calls: Mutex::new((0, Instant::now())),
        })
    }

    /// Writes one chunk. This blocks.
    pub fn write_chunk(&self, chunk: &[u8]) -> io::Result<SpilledChunk> {
        let index = self.allocate();
        self.track_call(|| self.file.write_all_at(chunk, index.to_offset()))
            .inspect_err(|error| self.record_failure(index, error))?;
        let checksums = chunk.chunks(BLOCK_SIZE).map(crc32_iscsi).collect();
        Ok(SpilledChunk { index, checksums })
    }

    /// Appends the bytes of `chunk` in `range` to `output`. This blocks.
    pub fn read_chunk(
        &self,
        chunk: &SpilledChunk,
        range: Range<usize>,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let (start, length) = (range.start / BLOCK_SIZE * BLOCK_SIZE, output.len());
        output.resize(length + range.end.next_multiple_of(BLOCK_SIZE) - start, 0);
        let blocks = &mut output[length..];
        let read_blocks = || {
            (self.file).read_exact_at(blocks, chunk.index.to_offset() + start as u64)?;
            let mut pairs = (blocks.chunks(BLOCK_SIZE)).zip(&chunk.checksums[start / BLOCK_SIZE..]);
            match pairs.all(|(block, checksum)| crc32_iscsi(block) == *checksum) {
                true => Ok(()),
                false => Err(io::Error::new(
                    ErrorKind::InvalidData,
                    "a block of the spill file does not match its checksum",
                )),
            }
        };
        self.track_call(read_blocks)
            // The body still owns `chunk`, so another chunk shows when the disk works again.
            .inspect_err(|error| self.record_failure(self.allocate(), error))?;
        output.drain(length..length + range.start - start);
        output.truncate(length + range.len());
        Ok(())
    }

    /// Changes one byte of every chunk, like a faulty disk.
    #[cfg(test)]
    pub fn corrupt_chunks(&self) {
        for index in 0..self.allocation.lock().chunk_count {
            let (mut byte, offset) = ([0], SpillIndex(index + 1).to_offset() - 1);
            self.file.read_exact_at(&mut byte, offset).unwrap();
            self.file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
        }
    }

    /// Repeats the failed writes, and frees their chunks once all are on the disk. This blocks.
    pub fn retry_failed_chunks(&self) -> io::Result<()> {
        let indexes = self.allocation.lock().failed_indexes.clone();
        // A file system may store zeros as a hole.
        let chunk = vec![0xa5; CHUNK_SIZE];
        for index in &indexes {
            self.track_call(|| self.file.write_all_at(&chunk, index.to_offset()))?;
        }
        if self.allocation.lock().has_io_error {
            // The page cache also takes writes for a broken disk.
            self.file.sync_data()?;
        }
        let mut allocation = self.allocation.lock();
        allocation.failed_indexes.drain(..indexes.len());
        allocation.free_indexes.extend(indexes);
        allocation.has_io_error &= !allocation.failed_indexes.is_empty();
        Ok(())
    }

    /// Returns how many chunks the file can hold, if a failure has shown a limit.
    pub fn find_chunk_limit(&self) -> Option<usize> {
        let allocation = self.allocation.lock();
        let failed_count = allocation.failed_indexes.len();
        (failed_count > 0).then(|| allocation.chunk_count - failed_count)
    }

    /// Whether the disk is hung, or fails for another cause than a lack of space.
    pub fn is_broken(&self) -> bool {
        let (call_count, progress_at) = *self.calls.lock();
        (call_count > 0 && progress_at.elapsed() >= STALL_TIMEOUT)
            || self.allocation.lock().has_io_error
    }

    /// Whether another file system now holds the directory. The one below an unmounted disk does not
    /// count. This blocks.
    pub fn is_disk_replaced(&self) -> bool {
        read_mount(&self.directory).is_ok_and(|mount| {
            mount.device_number != self.mount.device_number && !mount.is_below(&self.mount)
        })
    }

    pub fn free(&self, chunk: SpilledChunk) {
        self.allocation.lock().free_indexes.push(chunk.index);
    }

    fn track_call(&self, call: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut calls = self.calls.lock();
        *calls = match *calls {
            (0, _) => (1, Instant::now()),
            (call_count, progress_at) => (call_count + 1, progress_at),
        };
        drop(calls);
        let result = call();
        let mut calls = self.calls.lock();
        *calls = (calls.0 - 1, Instant::now());
        result
    }

    fn record_failure(&self, index: SpillIndex, error: &io::Error) {
        let mut allocation = self.allocation.lock();
        allocation.failed_indexes.push(index);
        allocation.has_io_error |= !matches!(
            error.kind(),
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge
        );
    }

    fn allocate(&self) -> SpillIndex {
        let mut allocation = self.allocation.lock();
        allocation.free_indexes.pop().unwrap_or_else(|| {
            allocation.chunk_count += 1;
            SpillIndex(allocation.chunk_count - 1)
        })
    }
}

impl SpillIndex {
    fn to_offset(self) -> u64 {
        self.0 as u64 * CHUNK_SIZE as u64
    }
}
