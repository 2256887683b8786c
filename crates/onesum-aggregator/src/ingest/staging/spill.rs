//! One nameless scratch file of fixed-size chunks. It is never synced and vanishes with the process.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use parking_lot::Mutex;

/// The unit of allocation, hashing and addition. A chunk of the sum and one of a body fit in L2.
pub(crate) const CHUNK_SIZE: usize = 256 << 10;

pub(super) struct SpillFile {
    file: File,
    allocation: Mutex<Allocation>,
}

/// The index of a chunk in the file.
#[derive(Clone, Copy)]
pub(super) struct SpillIndex(usize);

#[derive(Default)]
struct Allocation {
    chunk_count: usize,
    /// The file grows only when this is empty, so its size is the peak of concurrent use.
    free_indexes: Vec<SpillIndex>,
}

impl SpillFile {
    pub fn create(directory: &Path) -> io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        Ok(Self {
            file: tempfile::tempfile_in(directory)?,
            allocation: Mutex::default(),
        })
    }

    /// Writes one chunk. This blocks.
    pub fn write_chunk(&self, chunk: &[u8]) -> io::Result<SpillIndex> {
        let index = self.allocate();
        self.file
            .write_all_at(chunk, index.to_offset())
            .inspect_err(|_| self.free(index))?;
        Ok(index)
    }

    /// Reads from byte `offset` of one chunk. This blocks.
    pub fn read_chunk(
        &self,
        index: SpillIndex,
        offset: usize,
        output: &mut [u8],
    ) -> io::Result<()> {
        self.file
            .read_exact_at(output, index.to_offset() + offset as u64)
    }

    pub fn free(&self, index: SpillIndex) {
        self.allocation.lock().free_indexes.push(index);
    }

    pub fn count_used_chunks(&self) -> usize {
        let allocation = self.allocation.lock();
        allocation.chunk_count - allocation.free_indexes.len()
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
