//! A bounded pool of upload bodies. Reuse avoids a page fault for every 4 KiB of every upload.

use std::io;
use std::sync::Arc;

use onesum_storage::BlobBuffer;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The smallest page size, and so the stride that touches every page.
const PAGE_BYTES: usize = 4096;

/// Buffers of one size, created on demand up to a budget.
pub(crate) struct BufferPool {
    buffer_bytes: usize,
    idle_buffers: Mutex<Vec<BlobBuffer>>,
    permits: Arc<Semaphore>,
}

/// A buffer with arbitrary contents, which returns to its pool on drop.
pub(crate) struct Buffer {
    memory: Option<BlobBuffer>,
    pool: Arc<BufferPool>,
    _permit: OwnedSemaphorePermit,
}

impl BufferPool {
    /// Creates a pool that holds at most `max_bytes`, or one buffer if that is larger.
    pub fn new(buffer_bytes: usize, max_bytes: u64) -> Arc<Self> {
        let capacity = (max_bytes / buffer_bytes.next_multiple_of(PAGE_BYTES) as u64).max(1);
        Arc::new(Self {
            buffer_bytes,
            idle_buffers: Mutex::default(),
            permits: Arc::new(Semaphore::new(capacity as usize)),
        })
    }

    /// Creates and touches up to `buffer_count` buffers in an unused pool, on the current rayon pool.
    pub fn preallocate(&self, buffer_count: usize) -> io::Result<()> {
        (0..buffer_count.min(self.permits.available_permits()))
            .into_par_iter()
            .try_for_each(|_| {
                let mut memory = BlobBuffer::new(self.buffer_bytes)?;
                memory
                    .iter_mut()
                    .step_by(PAGE_BYTES)
                    .for_each(|byte| *byte = 1);
                self.idle_buffers.lock().push(memory);
                Ok(())
            })
    }

    /// Waits until the budget allows another buffer.
    pub async fn acquire(self: &Arc<Self>) -> io::Result<Buffer> {
        let permit = self
            .permits
            .clone()
            .acquire_owned()
            .await
            .expect("the semaphore is never closed");
        let idle_buffer = self.idle_buffers.lock().pop();
        let memory = idle_buffer.map_or_else(|| BlobBuffer::new(self.buffer_bytes), Ok)?;
        Ok(Buffer {
            memory: Some(memory),
            pool: self.clone(),
            _permit: permit,
        })
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self.memory.as_deref().unwrap_or_default()
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        self.memory.as_deref_mut().unwrap_or_default()
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.pool.idle_buffers.lock().extend(self.memory.take());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn an_exhausted_pool_waits_and_then_reuses_memory() {
        let pool = BufferPool::new(100, 2 * PAGE_BYTES as u64);
        let (mut first, _second) = (pool.acquire().await.unwrap(), pool.acquire().await.unwrap());
        assert!(pool.acquire().now_or_never().is_none());
        first.as_mut().fill(7);
        drop(first);
        assert_eq!(pool.acquire().await.unwrap().as_ref(), [7; 100]);
    }
}
