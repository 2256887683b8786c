//! The memory for upload bodies, in chunks. Reuse avoids a page fault for every 4 KiB of every upload.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A few of a link's writes.
const MAX_CHUNK_BYTES: usize = 256 << 10;

/// Chunks of one size, and a budget for them.
pub(crate) struct ChunkPool {
    chunk_bytes: usize,
    capacity: usize,
    idle_chunks: Mutex<Vec<Vec<u8>>>,
    permits: Arc<Semaphore>,
}

/// Returns to its pool on drop.
struct Chunk {
    memory: Vec<u8>,
    pool: Arc<ChunkPool>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl ChunkPool {
    /// Creates a pool for bodies of `upload_size` bytes, with a budget of `max_bytes`.
    pub fn new(upload_size: usize, max_bytes: u64) -> Arc<Self> {
        let chunk_bytes = upload_size.min(MAX_CHUNK_BYTES);
        let capacity = (max_bytes / chunk_bytes as u64).clamp(1, u32::MAX.into()) as usize;
        Arc::new(Self {
            chunk_bytes,
            capacity,
            idle_chunks: Mutex::default(),
            permits: Arc::new(Semaphore::new(capacity)),
        })
    }

    pub fn chunk_bytes(&self) -> usize {
        self.chunk_bytes
    }

    /// Creates and touches chunks for `byte_count` bytes, up to the budget, on the current rayon pool.
    pub fn preallocate(&self, byte_count: usize) {
        let chunks = (0..self.count_chunks(byte_count)).into_par_iter();
        *self.idle_chunks.lock() = chunks.map(|_| vec![1; self.chunk_bytes]).collect();
    }

    /// Waits until the budget has room for `byte_count` bytes, or is unused if it is smaller.
    pub async fn reserve(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let permits = self.permits.clone();
        let permit = permits.acquire_many_owned(self.count_chunks(byte_count) as u32);
        permit.await.expect("the semaphore is never closed")
    }

    /// Copies at most [`Self::chunk_bytes`] `bytes` to a chunk, which takes its share of the budget from
    /// `reservation`. Without one it may exceed the budget, since an upload in progress must not wait
    /// for phones that wait for the server.
    pub fn copy_chunk(
        self: &Arc<Self>,
        bytes: &[u8],
        reservation: Option<&mut OwnedSemaphorePermit>,
    ) -> Bytes {
        let permit = (reservation.and_then(|reservation| reservation.split(1)))
            .or_else(|| self.permits.clone().try_acquire_owned().ok());
        let idle_chunk = self.idle_chunks.lock().pop();
        let mut memory = idle_chunk.unwrap_or_else(|| Vec::with_capacity(self.chunk_bytes));
        bytes.clone_into(&mut memory);
        Bytes::from_owner(Chunk {
            memory,
            pool: self.clone(),
            _permit: permit,
        })
    }

    fn count_chunks(&self, byte_count: usize) -> usize {
        byte_count.div_ceil(self.chunk_bytes).min(self.capacity)
    }
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.memory
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        let memory = std::mem::take(&mut self.memory);
        self.pool.idle_chunks.lock().push(memory);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn an_exhausted_pool_waits_and_then_reuses_memory() {
        let pool = ChunkPool::new(100, 200);
        let first = pool.copy_chunk(&[7; 100], Some(&mut pool.reserve(100).await));
        let (address, _second) = (first.as_ptr(), pool.copy_chunk(&[7; 100], None));
        assert!(pool.reserve(1).now_or_never().is_none());
        drop(first);
        let chunk = pool.copy_chunk(&[8; 3], Some(&mut pool.reserve(1).await));
        assert_eq!((chunk.as_ptr(), &chunk[..]), (address, &[8; 3][..]));
    }
}
