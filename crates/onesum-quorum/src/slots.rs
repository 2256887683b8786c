//! A semaphore that orders its waiters by a time. The first may change its demand while it waits.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

pub(crate) struct SlotPool {
    capacity: usize,
    state: Mutex<PoolState>,
}

/// A waiter's time, and a serial number that orders equal times.
type WaiterKey = (Instant, u64);

#[derive(Default)]
struct PoolState {
    used_count: usize,
    waiters: BTreeMap<WaiterKey, Arc<Notify>>,
    next_number: u64,
}

/// Keeps the later waiters waiting until it is dropped.
pub(crate) struct SlotTurn<'a> {
    pool: &'a SlotPool,
    key: WaiterKey,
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
            state: Mutex::default(),
        }
    }

    /// Waits until no waiter has an earlier `time`, and `count_slots` are free. It calls that after each release.
    pub async fn wait_for_turn(
        &self,
        time: Instant,
        count_slots: impl Fn() -> usize,
    ) -> SlotTurn<'_> {
        let changed = Arc::new(Notify::new());
        let turn = self.add_waiter(time, Arc::clone(&changed));
        while !turn.may_take(count_slots()) {
            changed.notified().await;
        }
        turn
    }

    fn add_waiter(&self, time: Instant, changed: Arc<Notify>) -> SlotTurn<'_> {
        let mut state = self.state.lock();
        let key = (time, state.next_number);
        state.next_number += 1;
        state.waiters.insert(key, changed);
        SlotTurn { pool: self, key }
    }
}

impl PoolState {
    fn wake_first_waiter(&self) {
        if let Some(changed) = self.waiters.values().next() {
            changed.notify_one();
        }
    }
}

impl<'a> SlotTurn<'a> {
    pub fn take_slots(self, slot_count: usize) -> SlotPermit<'a> {
        let pool = self.pool;
        pool.state.lock().used_count += slot_count;
        SlotPermit { pool, slot_count }
    }

    fn may_take(&self, slot_count: usize) -> bool {
        let state = self.pool.state.lock();
        state.waiters.keys().next() == Some(&self.key)
            && state.used_count + slot_count <= self.pool.capacity
    }
}

impl Drop for SlotTurn<'_> {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        state.waiters.remove(&self.key);
        state.wake_first_waiter();
    }
}

impl Drop for SlotPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        state.used_count -= self.slot_count;
        state.wake_first_waiter();
    }
}
