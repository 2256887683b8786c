//! Chooses the connection to close when the server is at `max_connections`.
//!
//! The listen queue is first in, first out, so a server that stops accepting delays uploads along
//! with everything else. It therefore stops only while uploads hold most of its slots. A flood
//! of any other class of connection displaces the oldest of its own class.
//!
//! A connection that has cost a TLS handshake is first given the time to use it. Otherwise, above some rate of
//! new connections, each is closed before its upload starts, and its device adds to that rate by returning.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use ConnectionClass::{
    LongResponse, Opening, Queued, Requesting, Silent, Uploading, WaitingForPeer,
};

/// How long a busy connection is safe from eviction without an upload. A download resumes by range.
pub(crate) const BUSY_GRACE_PERIOD: Duration = Duration::from_secs(10);

/// The part of that period which a flood leaves to a connection that has passed the handshake queue.
const FLOOD_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// So few connections of one class are no flood, however small the server.
const MIN_FLOOD_SIZE: usize = 16;

/// What a connection is doing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ConnectionClass {
    /// It is idle, or its transfer has stalled. Such a connection is also in one other class.
    WaitingForPeer,
    /// It has sent nothing.
    Silent,
    /// It waits in the handshake queue, and has cost no CPU time yet.
    Queued,
    /// It is between that queue, or its first byte, and its first response.
    Opening,
    /// It makes short requests.
    Requesting,
    /// Its request is a long poll or a download, which needs no credential.
    LongResponse,
    /// Its handler has checked a credential, and reads the body. This class is never evicted.
    Uploading,
}

/// Connections, ordered by the end of their grace periods.
type Candidates = BTreeMap<(Instant, u64), CancellationToken>;

/// The connections of one server, by [`ConnectionClass`].
pub(crate) struct EvictionQueue {
    max_connections: usize,
    flood_grace_period: Duration,
    classes: [Mutex<Candidates>; Uploading as usize + 1],
    long_response_admission: Mutex<()>,
    next_sequence_number: AtomicU64,
}

impl EvictionQueue {
    pub(crate) fn new(max_connections: usize, has_handshake_queue: bool) -> Self {
        Self {
            max_connections,
            flood_grace_period: FLOOD_GRACE_PERIOD * u32::from(has_handshake_queue),
            classes: Default::default(),
            long_response_admission: Mutex::default(),
            next_sequence_number: AtomicU64::default(),
        }
    }

    /// Evicts one connection. Returns `false` if none may be.
    pub(crate) fn evict_connection(&self) -> bool {
        let oldest = (self.select_class()).and_then(|class| self.lock_class(class).pop_first());
        oldest.map(|(_, evicted)| evicted.cancel()).is_some()
    }

    /// A whole grace period protects a connection only while its class is small.
    fn select_class(&self) -> Option<ConnectionClass> {
        let count_connections = |&class: &ConnectionClass| self.lock_class(class).len();
        let is_flood =
            |class| count_connections(&class) > MIN_FLOOD_SIZE.max(self.max_connections / 16);
        let is_due_within = |class, duration| {
            (self.lock_class(class).keys().next())
                .is_some_and(|key| key.0 <= Instant::now() + duration)
        };
        let has_overdue = |&class: &ConnectionClass| is_due_within(class, Duration::ZERO);
        // The CPU is the limit then, so an idle connection is worth more than one that needs a handshake.
        if is_flood(Queued) {
            return Some(Queued);
        }
        if has_overdue(&WaitingForPeer) {
            return Some(WaitingForPeer);
        }
        let largest = [Opening, Requesting, Silent]
            .into_iter()
            .max_by_key(count_connections)?;
        if is_flood(largest) {
            let shortening = BUSY_GRACE_PERIOD - self.flood_grace_period;
            return [largest, Silent, Requesting, Opening]
                .into_iter()
                .find(|&class| is_flood(class) && is_due_within(class, shortening));
        }
        if count_connections(&LongResponse) > self.count_protected_long_responses() {
            return Some(LongResponse);
        }
        [Opening, Requesting, LongResponse]
            .into_iter()
            .find(has_overdue)
    }

    /// Long responses always get a quarter of the slots. They get more while, with the uploads, they
    /// leave a quarter for new connections. Downloads get a further sixteenth, or the devices that wait for one
    /// task's outcome would keep all others from their models.
    fn has_room_for_long_response(&self, is_download: bool) -> bool {
        let extra_count = usize::from(is_download) * self.max_connections / 16;
        let response_count = (self.lock_class(LongResponse).len()).saturating_sub(extra_count);
        let upload_count = self.lock_class(Uploading).len();
        response_count < self.count_protected_long_responses()
            || response_count + upload_count < self.max_connections - self.max_connections / 4
    }

    fn count_protected_long_responses(&self) -> usize {
        self.max_connections.div_ceil(4)
    }

    fn lock_class(&self, class: ConnectionClass) -> MutexGuard<'_, Candidates> {
        self.classes[class as usize].lock()
    }
}

/// One connection's handle on the queue.
#[derive(Clone)]
pub(crate) struct Evictor {
    queue: Arc<EvictionQueue>,
    pub(crate) evicted: CancellationToken,
}

impl Evictor {
    pub(crate) fn new(queue: Arc<EvictionQueue>) -> Self {
        Self {
            queue,
            evicted: CancellationToken::new(),
        }
    }

    /// Lists the connection in `class` until the guard is dropped.
    pub(crate) fn join_class(&self, class: ConnectionClass, grace_period: Duration) -> ClassGuard {
        let sequence_number = self
            .queue
            .next_sequence_number
            .fetch_add(1, Ordering::Relaxed);
        let key = (Instant::now() + grace_period, sequence_number);
        self.queue
            .lock_class(class)
            .insert(key, self.evicted.clone());
        ClassGuard {
            queue: Arc::clone(&self.queue),
            class,
            key,
        }
    }

    /// Returns a guard if one more long response fits. Join its class before dropping the guard, or
    /// concurrent requests could all take the last slot.
    pub(crate) fn try_admit_long_response(&self, is_download: bool) -> Option<MutexGuard<'_, ()>> {
        let guard = self.queue.long_response_admission.lock();
        self.queue
            .has_room_for_long_response(is_download)
            .then_some(guard)
    }
}

/// Keeps a connection in a class.
pub(crate) struct ClassGuard {
    queue: Arc<EvictionQueue>,
    pub(crate) class: ConnectionClass,
    key: (Instant, u64),
}

impl Drop for ClassGuard {
    fn drop(&mut self) {
        self.queue.lock_class(self.class).remove(&self.key);
    }
}
