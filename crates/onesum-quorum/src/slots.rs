//! A semaphore whose first waiter may change its demand while it waits.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::{Mutex, MutexGuard, Notify};

pub(crate) struct SlotPool {
    capacity: usize,
    used_count: AtomicUsize,
    /// Orders the waiters.
    turn: Mutex<()>,
    released: Notify,
}

/// The exclusive right to take slots from a pool.
pub(crate) struct SlotTurn<'a> {
    pool: &'a SlotPool,
    _guard: MutexGuard<'a, ()>,
}

/// Returns its slots when it is dropped.
pub(crate) struct SlotPermit<'a> {
    pool: &'a SlotPool,
    slot_count: usize,
}

impl SlotPool {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            used_count: AtomicUsize::default(),
            turn: Mutex::default(),
            released: Notify::new(),
        }
    }

    /// Waits for the earlier callers, and then until `count_slots` are free. It calls that after each release.
    pub async fn wait_for_turn(&self, count_slots: impl Fn() -> usize) -> SlotTurn<'_> {
        let _guard = self.turn.lock().await;
        while self.used_count.load(Ordering::SeqCst) + count_slots() > self.capacity {
            self.released.notified().await;
        }
        SlotTurn { pool: self, _guard }
    }
}

impl<'a> SlotTurn<'a> {
    pub fn take_slots(self, slot_count: usize) -> SlotPermit<'a> {
        let pool = self.pool;
        pool.used_count.fetch_add(slot_count, Ordering::SeqCst);
        SlotPermit { pool, slot_count }
    }
}

impl Drop for SlotPermit<'_> {
    fn drop(&mut self) {
        (self.pool.used_count).fetch_sub(self.slot_count, Ordering::SeqCst);
        self.pool.released.notify_one();
    }
}
