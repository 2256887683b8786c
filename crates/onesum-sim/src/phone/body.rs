//! A complete upload's bytes, of which a phone may hold only a *window*: those that it sends next.
//!
//! The entry signs the body's digest, so the whole body is computed once before its first byte is sent.
//! Each later window costs the mask again. Nothing here knows the upload's format.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use onesum_client::BodyStream;
use tokio::sync::{Mutex, OwnedSemaphorePermit};
use tokio::time::Instant;

use super::buffer::ChunkPool;
use super::link::TransferLag;
use crate::workers::Workers;

/// The sent chunks that are kept, so that a resumed or refused request seldom regenerates any.
const RETAINED_CHUNK_COUNT: usize = 1;

thread_local! {
    /// Each worker's whole body, reused so that it stays mapped.
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Writes at least the given range of a body to the same range of its other argument.
pub(super) type Regenerate = Arc<dyn Fn(Range<usize>, &mut [u8]) + Send + Sync>;

/// Where one body keeps its chunks, and how many.
pub(super) struct BodyMemory {
    pool: Arc<ChunkPool>,
    workers: Arc<Workers>,
    pub upload_size: usize,
    window_bytes: Option<usize>,
}

pub(super) struct Body {
    memory: BodyMemory,
    /// Without it, no chunk is ever dropped.
    regenerate: Option<Regenerate>,
    /// By index.
    chunks: Mutex<BTreeMap<usize, Bytes>>,
}

/// Lends the calling thread's buffer for a whole body, which has arbitrary contents.
pub(super) fn use_scratch<T>(upload_size: usize, action: impl FnOnce(&mut [u8]) -> T) -> T {
    SCRATCH.with_borrow_mut(|scratch| {
        scratch.resize(upload_size, 0);
        action(scratch)
    })
}

impl BodyMemory {
    /// Without `window_bytes`, or if the body has too few chunks to drop one, it is kept whole.
    pub fn new(
        pool: Arc<ChunkPool>,
        workers: Arc<Workers>,
        upload_size: usize,
        window_bytes: Option<usize>,
    ) -> Self {
        let min_held_bytes = (RETAINED_CHUNK_COUNT + 1) * pool.chunk_bytes();
        Self {
            window_bytes: window_bytes.filter(|_| upload_size > min_held_bytes),
            pool,
            workers,
            upload_size,
        }
    }

    /// Waits until the budget has room for the first window.
    pub async fn reserve_window(&self) -> OwnedSemaphorePermit {
        self.pool.reserve(self.locate_window(0).len()).await
    }

    pub fn needs_regeneration(&self) -> bool {
        self.window_bytes.is_some()
    }

    pub fn locate_window(&self, first_index: usize) -> Range<usize> {
        let chunk_bytes = self.pool.chunk_bytes();
        let start = first_index * chunk_bytes;
        let window_bytes = self.window_bytes.unwrap_or(self.upload_size);
        start..(self.upload_size).min(start + window_bytes.next_multiple_of(chunk_bytes))
    }

    fn copy_window(
        &self,
        first_index: usize,
        bytes: &[u8],
        mut reservation: Option<OwnedSemaphorePermit>,
    ) -> BTreeMap<usize, Bytes> {
        let chunks = bytes[self.locate_window(first_index)].chunks(self.pool.chunk_bytes());
        let chunks = chunks.map(|chunk| self.pool.copy_chunk(chunk, reservation.as_mut()));
        (first_index..).zip(chunks).collect()
    }
}

impl Body {
    /// Keeps the first window of `bytes`. `regenerate` is present if `memory` needs it.
    pub fn new(
        memory: BodyMemory,
        reservation: OwnedSemaphorePermit,
        bytes: &[u8],
        regenerate: Option<Regenerate>,
    ) -> Arc<Self> {
        assert_eq!(regenerate.is_some(), memory.needs_regeneration());
        Arc::new(Self {
            chunks: memory.copy_window(0, bytes, Some(reservation)).into(),
            memory,
            regenerate,
        })
    }

    /// Replaces the bytes of `placeholder` by as many of this body's, from `offset`.
    pub fn fill_stream(
        self: Arc<Self>,
        placeholder: BodyStream,
        mut offset: usize,
        lag: TransferLag,
    ) -> BodyStream {
        let fill_piece = move |piece: Bytes| {
            let (body, lag, range) = (self.clone(), lag.clone(), offset..offset + piece.len());
            let chunk_bytes = body.memory.pool.chunk_bytes();
            offset = range.end;
            let indexes = range.start / chunk_bytes..range.end.div_ceil(chunk_bytes);
            stream::iter(indexes).then(move |index| {
                let (body, lag, range) = (body.clone(), lag.clone(), range.clone());
                async move {
                    let (chunk, start) = (body.read_chunk(index, &lag).await, index * chunk_bytes);
                    let end = chunk.len().min(range.end - start);
                    Ok(chunk.slice(range.start.saturating_sub(start)..end))
                }
            })
        };
        placeholder.map_ok(fill_piece).try_flatten().boxed()
    }

    async fn read_chunk(self: &Arc<Self>, index: usize, lag: &TransferLag) -> Bytes {
        let mut chunks = self.chunks.lock().await;
        let Some(regenerate) = self.regenerate.clone() else {
            return chunks[&index].clone();
        };
        *chunks = chunks.split_off(&index.saturating_sub(RETAINED_CHUNK_COUNT));
        if !chunks.contains_key(&index) {
            chunks.split_off(&index);
            let (body, requested_at) = (self.clone(), Instant::now());
            let regenerate_window = move || {
                use_scratch(body.memory.upload_size, |bytes| {
                    regenerate(body.memory.locate_window(index), bytes);
                    body.memory.copy_window(index, bytes, None)
                })
            };
            let window = self.memory.workers.run(regenerate_window).await;
            lag.record_delay(requested_at.elapsed());
            chunks.extend(window);
        }
        chunks[&index].clone()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use rand::prelude::*;

    use super::*;

    #[tokio::test]
    async fn a_body_holds_one_window_and_yields_its_bytes_from_any_offset() {
        let (upload_size, window_bytes) = (3_000_000, 1 << 20);
        let mut bytes = vec![0; upload_size];
        StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
        let (bytes, window_count) = (Bytes::from(bytes), Arc::new(AtomicUsize::new(1)));
        let (source, counter) = (bytes.clone(), window_count.clone());
        let regenerate = move |range: Range<usize>, output: &mut [u8]| {
            counter.fetch_add(1, Relaxed);
            output.fill(0);
            output[range.clone()].copy_from_slice(&source[range]);
        };
        let pool = ChunkPool::new(upload_size, 1 << 30);
        let max_chunk_count = window_bytes / pool.chunk_bytes() + RETAINED_CHUNK_COUNT;
        let workers = Workers::start(1, 0).unwrap().into();
        let memory = BodyMemory::new(pool, workers, upload_size, Some(window_bytes));
        let reservation = memory.reserve_window().await;
        let body = Body::new(memory, reservation, &bytes, Some(Arc::new(regenerate)));
        for (range, expected_window_count) in [
            (0..300_000, 1),
            (0..1_500_000, 2),
            (1_300_001..upload_size, 3),
            (17..upload_size, 6),
        ] {
            let pieces =
                (bytes[range.clone()].chunks(70_000)).map(|piece| Ok(vec![0; piece.len()].into()));
            let placeholder = stream::iter(Vec::from_iter(pieces)).boxed();
            let mut pieces =
                (body.clone()).fill_stream(placeholder, range.start, TransferLag::default());
            let mut actual = Vec::new();
            while let Some(piece) = pieces.try_next().await.unwrap() {
                actual.extend_from_slice(&piece);
                assert!(body.chunks.lock().await.len() <= max_chunk_count);
            }
            assert!(actual == bytes[range.clone()], "{range:?}");
            assert_eq!(window_count.load(Relaxed), expected_window_count);
        }
    }
}
