//! The memory of chunks: reused within the load of recent rounds, and returned beyond it.
//!
//! Fresh memory costs a page fault per page, which can double an upload's CPU time, so a free chunk
//! is kept. The lowest free index is always taken, so a smaller load leaves the last slabs unused.

use std::collections::BTreeMap;
use std::mem;
use std::ops::{Deref, DerefMut};

use bytes::BytesMut;

/// The unit in which memory is requested and returned. It becomes resident as its chunks are used.
const SLAB_SIZE: usize = 16 << 20;

/// Bounds the free list of a task whose uploads have only a few bytes.
const MAX_CHUNKS_PER_SLAB: usize = 4_096;

/// The memory of one chunk.
pub(super) struct Buffer {
    index: usize,
    bytes: BytesMut,
}

pub(super) struct Slabs {
    chunk_size: usize,
    chunk_count: usize,
    free_chunks: BTreeMap<usize, BytesMut>,
    /// One more than the highest index taken since the last release.
    high_water_mark: usize,
}

impl Slabs {
    pub fn new(chunk_size: usize) -> Self {
        Self {
            chunk_size,
            chunk_count: 0,
            free_chunks: BTreeMap::new(),
            high_water_mark: 0,
        }
    }

    pub fn count_allocated_bytes(&self) -> usize {
        self.chunk_count * self.chunk_size
    }

    pub fn take_buffer(&mut self) -> Buffer {
        loop {
            if let Some((index, bytes)) = self.free_chunks.pop_first() {
                self.high_water_mark = self.high_water_mark.max(index + 1);
                return Buffer { index, bytes };
            }
            let mut slab = allocate_slab();
            for _ in 0..self.count_chunks_per_slab() {
                self.free_chunks
                    .insert(self.chunk_count, slab.split_to(self.chunk_size));
                self.chunk_count += 1;
            }
        }
    }

    pub fn return_buffers(&mut self, buffers: impl Iterator<Item = Buffer>) {
        self.free_chunks
            .extend(buffers.map(|buffer| (buffer.index, buffer.bytes)));
    }

    /// Removes the last slabs, if none of their chunks was in use since the previous call. Dropping
    /// the result unmaps them. An eighth more is kept, since equal cohorts have unequal peaks.
    pub fn remove_unused_slabs(&mut self) -> impl Sized + use<> {
        let high_water_mark = mem::take(&mut self.high_water_mark);
        let last_used = (0..self.chunk_count).rfind(|index| !self.free_chunks.contains_key(index));
        let needed_count =
            (high_water_mark + high_water_mark / 8).max(last_used.map_or(0, |index| index + 1));
        self.chunk_count = self
            .chunk_count
            .min(needed_count.next_multiple_of(self.count_chunks_per_slab()));
        self.free_chunks.split_off(&self.chunk_count)
    }

    fn count_chunks_per_slab(&self) -> usize {
        (SLAB_SIZE / self.chunk_size).min(MAX_CHUNKS_PER_SLAB)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

/// Allocates untouched memory, in huge pages where the kernel allows.
#[allow(
    unsafe_code,
    reason = "saves TLB misses and page faults; journal/ingest.md has the gain"
)]
fn allocate_slab() -> BytesMut {
    const PAGE_ALIGNMENT: usize = 2 << 20;
    let mut slab = BytesMut::zeroed(SLAB_SIZE + PAGE_ALIGNMENT);
    let mut slab = slab.split_off(slab.as_ptr().addr().wrapping_neg() % PAGE_ALIGNMENT);
    slab.truncate(SLAB_SIZE);
    #[cfg(target_os = "linux")]
    // SAFETY: the range is memory that `slab` owns, and this advice changes neither its contents
    // nor its validity. A failure only leaves the pages small.
    unsafe {
        libc::madvise(slab.as_mut_ptr().cast(), SLAB_SIZE, libc::MADV_HUGEPAGE)
    };
    slab
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slab_is_removed_only_after_a_whole_period_without_use() {
        let mut slabs = Slabs::new(SLAB_SIZE / 4);
        let mut buffers: Vec<_> = (0..40).map(|_| slabs.take_buffer()).collect();
        let held_buffer = buffers.remove(21);
        slabs.return_buffers(buffers.into_iter());
        let end_period = |slabs: &mut Slabs| {
            slabs.remove_unused_slabs();
            slabs.count_allocated_bytes() / SLAB_SIZE
        };
        assert_eq!(end_period(&mut slabs), 10);
        assert_eq!(end_period(&mut slabs), 6);
        slabs.return_buffers([held_buffer].into_iter());
        assert_eq!(end_period(&mut slabs), 0);
        assert_eq!(slabs.take_buffer().index, 0);
    }
}
