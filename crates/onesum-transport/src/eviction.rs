//! Chooses the connection to close when the server is at `max_connections`.
//!
//! Only a request whose handler reads its body, which takes a credential, is safe from eviction, and
//! only while it makes progress. Connections that wait for their peer are closed before all others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Why a connection may be evicted, in order of preference.
#[derive(Clone, Copy)]
pub(crate) enum EvictionReason {
    /// It is idle, or its transfer has stalled.
    WaitingForPeer,
    /// It only downloads or polls, which needs no credential and has no time limit.
    NotUploading,
}

/// Connections, ordered by the time from which each may be evicted.
type Candidates = BTreeMap<(Instant, u64), CancellationToken>;

/// The candidates of one server, for each [`EvictionReason`].
#[derive(Default)]
pub(crate) struct EvictionQueue {
    candidates: [Mutex<Candidates>; 2],
    next_sequence_number: AtomicU64,
}

impl EvictionQueue {
    /// Evicts the first candidate whose grace period has ended, if there is one.
    pub(crate) fn evict_oldest(&self) {
        for candidates in &self.candidates {
            if let Some(oldest) = candidates.lock().first_entry()
                && oldest.key().0 <= Instant::now()
            {
                return oldest.remove().cancel();
            }
        }
    }

    fn lock_candidates(&self, reason: EvictionReason) -> MutexGuard<'_, Candidates> {
        self.candidates[reason as usize].lock()
    }
}

/// One connection's handle on the queue.
#[derive(Clone)]
pub(crate) struct Evictor {
    queue: Arc<EvictionQueue>,
    evicted: CancellationToken,
}

impl Evictor {
    pub(crate) fn new(queue: Arc<EvictionQueue>) -> Self {
        Self {
            queue,
            evicted: CancellationToken::new(),
        }
    }

    /// Makes the connection a candidate from the end of `grace_period` until the guard is dropped.
    pub(crate) fn allow_eviction(
        &self,
        reason: EvictionReason,
        grace_period: Duration,
    ) -> EvictionGuard {
        let sequence_number = self
            .queue
            .next_sequence_number
            .fetch_add(1, Ordering::Relaxed);
        let key = (Instant::now() + grace_period, sequence_number);
        self.queue
            .lock_candidates(reason)
            .insert(key, self.evicted.clone());
        EvictionGuard {
            queue: Arc::clone(&self.queue),
            reason,
            key,
        }
    }

    pub(crate) async fn wait_for_eviction(&self) {
        self.evicted.cancelled().await;
    }
}

/// Keeps a connection in the queue.
pub(crate) struct EvictionGuard {
    queue: Arc<EvictionQueue>,
    reason: EvictionReason,
    key: (Instant, u64),
}

impl Drop for EvictionGuard {
    fn drop(&mut self) {
        self.queue.lock_candidates(self.reason).remove(&self.key);
    }
}
