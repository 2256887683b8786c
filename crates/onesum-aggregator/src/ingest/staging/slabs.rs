//! The memory of chunks: resident ahead of the load, and returned beyond that of recent rounds.
//!
//! Fresh memory costs a page fault per page, which can double an upload's CPU time, so a free chunk
//! is kept. The lowest free index is always taken, so a smaller load leaves the last slabs unused.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::{Deref, DerefMut};

use bytes::BytesMut;

/// The unit in which memory is requested, prefaulted and returned.
const SLAB_SIZE: usize = 16 << 20;

/// Bounds the free list of a task whose uploads have only a few bytes.
const MAX_CHUNKS_PER_SLAB: usize = 4_096;

/// The memory of a peak is kept until this many periods have ended, including its own.
const RETAINED_PERIOD_COUNT: usize = 10;

/// The memory of one chunk.
pub(super) struct Buffer {
    index: usize,
    bytes: BytesMut,
}

/// The memory of consecutive chunks, before they join the free list.
pub(super) struct Slab(BytesMut);

pub(super) struct Slabs {
    chunk_size: usize,
    /// The chunks that are resident under any load.
    min_chunk_count: usize,
    /// The chunks of the budget.
    max_chunk_count: usize,
    chunk_count: usize,
    free_chunks: BTreeMap<usize, BytesMut>,
    /// For each recent period, latest first, one more than the highest index taken or expected.
    high_water_marks: [usize; RETAINED_PERIOD_COUNT],
    /// The slabs between [`Self::start_prefault`] and [`Self::finish_prefault`].
    pending_slab_count: usize,
}

impl Slabs {
    pub fn new(chunk_size: usize, min_chunk_count: usize, max_chunk_count: usize) -> Self {
        Self {
            chunk_size,
            min_chunk_count,
            max_chunk_count,
            chunk_count: 0,
            free_chunks: BTreeMap::new(),
            high_water_marks: [0; RETAINED_PERIOD_COUNT],
            pending_slab_count: 0,
        }
    }

    /// Counts the allocated chunks that an upload or a prefault has probably made resident.
    pub fn count_touched_bytes(&self) -> usize {
        self.chunk_count.min(self.count_expected_chunks()) * self.chunk_size
    }

    pub fn count_allocated_bytes(&self) -> usize {
        self.chunk_count * self.chunk_size
    }

    /// Never waits for a prefault: without a free chunk, the caller takes the page faults itself.
    pub fn take_buffer(&mut self) -> Buffer {
        loop {
            if let Some((index, bytes)) = self.free_chunks.pop_first() {
                self.expect_chunks(index + 1);
                return Buffer { index, bytes };
            }
            self.add_slab(self.allocate_slab());
        }
    }

    pub fn return_buffers(&mut self, buffers: impl Iterator<Item = Buffer>) {
        self.free_chunks
            .extend(buffers.map(|buffer| (buffer.index, buffer.bytes)));
    }

    /// Records that the current period may need `chunk_count` chunks at once.
    pub fn expect_chunks(&mut self, chunk_count: usize) {
        self.high_water_marks[0] = self.high_water_marks[0].max(chunk_count);
    }

    /// Whether the expected chunks exceed the present ones by a whole slab. A small load therefore
    /// causes no prefault.
    pub fn needs_prefault(&self) -> bool {
        let planned_count = (self.pending_slab_count + 1) * self.count_chunks_per_slab();
        self.chunk_count + planned_count <= self.count_expected_chunks()
    }

    /// Returns a slab to prefault and pass to [`Self::finish_prefault`], if one is needed.
    pub fn start_prefault(&mut self) -> Option<Slab> {
        self.needs_prefault().then(|| {
            self.pending_slab_count += 1;
            self.allocate_slab()
        })
    }

    /// Returns `slab` if uploads have allocated the whole budget in the meantime.
    pub fn finish_prefault(&mut self, slab: Slab) -> Option<Slab> {
        self.pending_slab_count -= 1;
        if self.chunk_count >= self.max_chunk_count {
            return Some(slab);
        }
        self.add_slab(slab);
        None
    }

    /// Ends a period, and removes the last slabs if no recent period needed them. Dropping the
    /// result unmaps them.
    pub fn remove_unused_slabs(&mut self) -> impl Sized + use<> {
        let last_used = (0..self.chunk_count).rfind(|index| !self.free_chunks.contains_key(index));
        self.high_water_marks.rotate_right(1);
        self.high_water_marks[0] = last_used.map_or(0, |index| index + 1);
        let needed_count = self.count_expected_chunks().max(self.high_water_marks[0]);
        self.chunk_count = self
            .chunk_count
            .min(needed_count.next_multiple_of(self.count_chunks_per_slab()));
        self.free_chunks.split_off(&self.chunk_count)
    }

    /// Like [`Self::remove_unused_slabs`], but keeps nothing for the load of recent periods.
    pub fn remove_free_slabs(&mut self) -> impl Sized + use<> {
        self.high_water_marks.fill(0);
        self.remove_unused_slabs()
    }

    fn count_expected_chunks(&self) -> usize {
        (self.high_water_marks.into_iter())
            .fold(self.min_chunk_count, usize::max)
            .min(self.max_chunk_count)
    }

    fn count_chunks_per_slab(&self) -> usize {
        (SLAB_SIZE / self.chunk_size).min(MAX_CHUNKS_PER_SLAB)
    }

    fn allocate_slab(&self) -> Slab {
        let mut bytes = allocate_huge_pages();
        bytes.truncate(self.count_chunks_per_slab() * self.chunk_size);
        Slab(bytes)
    }

    fn add_slab(&mut self, Slab(mut bytes): Slab) {
        while !bytes.is_empty() {
            self.free_chunks
                .insert(self.chunk_count, bytes.split_to(self.chunk_size));
            self.chunk_count += 1;
        }
    }
}

impl Slab {
    /// Makes every page resident. This blocks for up to 60 ms in a virtual machine.
    ///
    /// `MADV_POPULATE_WRITE` would hold the lock of the address space for that long.
    pub fn prefault(&mut self) {
        const MIN_PAGE_SIZE: usize = 4 << 10;
        for byte in self.0.iter_mut().step_by(MIN_PAGE_SIZE) {
            *byte = black_box(0);
        }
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

/// Allocates `SLAB_SIZE` untouched bytes, in huge pages where the kernel allows.
#[allow(
    unsafe_code,
    reason = "saves TLB misses and page faults; journal/ingest.md has the gain"
)]
fn allocate_huge_pages() -> BytesMut {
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
    use std::iter;

    use super::*;

    const CHUNK_SIZE: usize = SLAB_SIZE / 4;

    /// Ends `period_count` periods, and returns the slabs that remain.
    fn end_periods(slabs: &mut Slabs, period_count: usize) -> usize {
        for _ in 0..period_count {
            slabs.remove_unused_slabs();
        }
        slabs.count_allocated_bytes() / SLAB_SIZE
    }

    fn run_prefaults(slabs: &mut Slabs) -> usize {
        let pending_slabs: Vec<_> = iter::from_fn(|| slabs.start_prefault()).collect();
        for slab in pending_slabs {
            assert!(slabs.finish_prefault(slab).is_none());
        }
        slabs.count_allocated_bytes() / SLAB_SIZE
    }

    #[test]
    fn a_slab_is_removed_only_after_the_retained_periods() {
        let mut slabs = Slabs::new(CHUNK_SIZE, 0, 40);
        let mut buffers: Vec<_> = (0..40).map(|_| slabs.take_buffer()).collect();
        let held_buffer = buffers.remove(21);
        slabs.return_buffers(buffers.into_iter());
        assert_eq!(end_periods(&mut slabs, RETAINED_PERIOD_COUNT - 1), 10);
        assert_eq!(end_periods(&mut slabs, 1), 6);
        slabs.return_buffers([held_buffer].into_iter());
        assert_eq!(end_periods(&mut slabs, RETAINED_PERIOD_COUNT), 0);
        assert_eq!(slabs.take_buffer().index, 0);
    }

    #[test]
    fn prefaults_follow_the_expected_chunks_between_the_minimum_and_the_budget() {
        let mut slabs = Slabs::new(CHUNK_SIZE, 8, 30);
        assert_eq!(run_prefaults(&mut slabs), 2);
        for (expected_count, slab_count) in [(11, 2), (20, 5), (1_000, 7)] {
            slabs.expect_chunks(expected_count);
            assert_eq!(run_prefaults(&mut slabs), slab_count);
        }
        assert_eq!(end_periods(&mut slabs, RETAINED_PERIOD_COUNT), 2);
        assert!(!slabs.needs_prefault());
    }

    #[test]
    fn a_prefault_that_finishes_late_does_not_exceed_the_budget() {
        let mut slabs = Slabs::new(CHUNK_SIZE, 4, 4);
        let slab = slabs.start_prefault().unwrap();
        let _buffer = slabs.take_buffer();
        assert!(slabs.finish_prefault(slab).is_some());
        assert_eq!(slabs.count_allocated_bytes(), SLAB_SIZE);
    }
}
