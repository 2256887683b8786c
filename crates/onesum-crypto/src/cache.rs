//! A small process-wide cache of public values.

use std::collections::VecDeque;
use std::sync::Mutex;

/// It never waits for its lock: a child that is forked while another thread holds it would wait forever.
pub(crate) struct Cache<K, V> {
    capacity: usize,
    /// The most recently used first.
    entries: Mutex<VecDeque<(K, V)>>,
}

impl<K: PartialEq, V: Clone> Cache<K, V> {
    pub const fn new(capacity: usize) -> Self {
        Self {
            capacity,
            entries: Mutex::new(VecDeque::new()),
        }
    }

    /// Threads that miss at the same time each call `compute_value`.
    pub fn get_or_compute(&self, key: K, compute_value: impl FnOnce() -> V) -> V {
        let cached = self.with_entries(|entries| {
            let entry = entries.remove(entries.iter().position(|entry| entry.0 == key)?)?;
            entries.push_front(entry);
            Some(entries[0].1.clone())
        });
        cached.flatten().unwrap_or_else(|| {
            let value = compute_value();
            self.with_entries(|entries| {
                entries.retain(|entry| entry.0 != key);
                entries.push_front((key, value.clone()));
                entries.truncate(self.capacity);
            });
            value
        })
    }

    /// Returns `None` if the lock stays held.
    fn with_entries<R>(&self, operation: impl FnOnce(&mut VecDeque<(K, V)>) -> R) -> Option<R> {
        const ATTEMPT_COUNT: usize = 10_000;

        let try_lock = |_| {
            self.entries
                .try_lock()
                .inspect_err(|_| std::hint::spin_loop())
                .ok()
        };
        (0..ATTEMPT_COUNT)
            .find_map(try_lock)
            .map(|mut entries| operation(&mut entries))
    }
}
