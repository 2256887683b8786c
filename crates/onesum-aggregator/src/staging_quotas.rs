//! Shares a node's staging budget among its tasks, by demand.
//!
//! A task holds a *share* of the budget, which is the same fraction of its memory and of its spill space. It
//! may raise that share to four fifths of what the other tasks leave. So one busy task can use most of the
//! budget, some room is always free for a task that becomes busy, and tasks that all want more converge to
//! equal shares as their uploads end. An only task has the whole budget.
//!
//! A task beside the first also *reserves* the memory of its sums, member lists and results here. Its
//! [`Guarantee`] is what it needs to reach its floor. What it borrows beyond that yields to later guarantees.

use std::collections::BTreeMap;
use std::sync::Arc;

use onesum_protocol::TaskId;
use parking_lot::Mutex;

use crate::config::StagingConfig;
use crate::error::{AggregatorError, Result};

/// A task may take this fraction of what the others leave.
const MAX_FREE_FRACTION: f64 = 0.8;

/// The reservations and guaranteed shares may take this fraction of the budget. The rest is for uploads.
const MAX_RESERVED_SHARE: f64 = 0.75;

/// Until borrowed memory has been returned, and with the results of ended tasks, they may take the whole budget.
/// Each task then keeps its one slot.
const MAX_TRANSIENT_SHARE: f64 = 1.0;

/// A reservation lasts until this many rounds have closed, which covers the rounds that a task keeps in memory.
const RESERVED_ROUND_COUNT: usize = 16;

/// The staging bytes of one node.
pub(crate) struct StagingBudget {
    pub memory_bytes: u64,
    pub resident_bytes: u64,
    pub spill_bytes: u64,
    /// Memory outside staging that no other part of the process uses. Reservations take it first.
    unused_bytes: u64,
    accounts: Mutex<Accounts>,
}

/// What a task that takes uploads always has.
#[derive(Clone, Copy, Default)]
pub(crate) struct Guarantee {
    /// That of one slot.
    pub share: f64,
    pub reserved_bytes: u64,
}

#[derive(Default)]
struct Accounts {
    next_id: u64,
    by_id: BTreeMap<u64, Account>,
}

#[derive(Clone, Copy, Default)]
struct Account {
    task_id: Option<TaskId>,
    /// What the budget has had no room for so far.
    missing_guarantee: Option<Guarantee>,
    /// The cached results of a task that has ended.
    cache_bytes: u64,
    guaranteed_share: f64,
    used_share: f64,
    /// Includes the free chunks that the task keeps for reuse.
    touched_bytes: u64,
    min_reserved_bytes: u64,
    /// For each recent round, latest first.
    reserved_bytes: [u64; RESERVED_ROUND_COUNT],
}

/// One task's account in a [`StagingBudget`]. Dropping it returns everything to the other tasks.
pub(crate) struct StagingQuota {
    pub budget: Arc<StagingBudget>,
    id: u64,
}

impl StagingBudget {
    pub fn new(config: &StagingConfig, memory_bytes: u64, unused_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            memory_bytes,
            resident_bytes: config.resident_bytes.unwrap_or(0),
            spill_bytes: config.spill_bytes,
            unused_bytes,
            accounts: Mutex::default(),
        })
    }

    #[cfg(test)]
    pub fn with_memory(memory_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            memory_bytes,
            resident_bytes: 0,
            spill_bytes: 0,
            unused_bytes: 0,
            accounts: Mutex::default(),
        })
    }

    /// Adds a task. It has `guaranteed_share` and `reserved_bytes` once [`StagingQuota::acquire_guarantee`] succeeds.
    pub fn open_quota(
        self: &Arc<Self>,
        guaranteed_share: f64,
        reserved_bytes: u64,
    ) -> StagingQuota {
        let account = Account {
            missing_guarantee: Some(Guarantee {
                share: guaranteed_share,
                reserved_bytes,
            }),
            ..Account::default()
        };
        let mut accounts = self.accounts.lock();
        let id = accounts.next_id;
        accounts.next_id += 1;
        accounts.by_id.insert(id, account);
        drop(accounts);
        let quota = StagingQuota {
            budget: Arc::clone(self),
            id,
        };
        let _repeated_by_readiness = quota.acquire_guarantee();
        quota
    }

    /// Fails unless the budget holds `guarantees`, which are those of all tasks. Beside them it must hold
    /// `cache_bytes` for an ended task, and what the tasks have borrowed.
    pub fn check_guarantees(&self, guarantees: &[Guarantee], cache_bytes: u64) -> Result<()> {
        self.check_share(guarantees, 0, MAX_RESERVED_SHARE)?;
        let borrowed_bytes: u64 = (self.accounts.lock().by_id.values())
            .map(|one| one.get_reserved_bytes() - one.min_reserved_bytes - one.cache_bytes)
            .sum();
        self.check_share(
            guarantees,
            borrowed_bytes + cache_bytes,
            MAX_TRANSIENT_SHARE,
        )
    }

    /// Returns the greater of `recorded` and the guarantee that the runtime of `task_id` holds. A runtime keeps
    /// the guarantee of its earlier specs until it restarts for a reshape.
    pub fn include_held_guarantee(&self, task_id: TaskId, recorded: Guarantee) -> Guarantee {
        (self.accounts.lock().by_id.values())
            .filter(|one| one.task_id == Some(task_id))
            .fold(recorded, |greatest, one| Guarantee {
                share: greatest.share.max(one.guaranteed_share),
                reserved_bytes: greatest.reserved_bytes.max(one.min_reserved_bytes),
            })
    }

    /// Returns the share that `guarantees` and `further_bytes` take.
    pub fn compute_share(&self, guarantees: &[Guarantee], further_bytes: u64) -> f64 {
        let reserved_bytes: u64 = guarantees.iter().map(|one| one.reserved_bytes).sum();
        self.convert_to_share(reserved_bytes + further_bytes)
            + guarantees.iter().map(|one| one.share).sum::<f64>()
    }

    /// Whether the reservations of all kinds exceed the budget.
    pub fn is_overcommitted(&self) -> bool {
        self.convert_to_share(self.accounts.lock().sum_reserved_bytes()) > MAX_TRANSIENT_SHARE
    }

    fn check_share(
        &self,
        guarantees: &[Guarantee],
        further_bytes: u64,
        max_share: f64,
    ) -> Result<()> {
        match self.compute_share(guarantees, further_bytes) {
            share if share > max_share => Err(AggregatorError::Config(format!(
                "{} task(s) need {:.0} more bytes than the memory budget leaves; raise memory_budget_bytes or staging.memory_bytes",
                guarantees.len(),
                (share / max_share - 1.0) * self.memory_bytes as f64
            ))),
            _ => Ok(()),
        }
    }

    /// Counts the tasks that have an upload in staging.
    pub fn count_busy_tasks(&self) -> usize {
        let accounts = self.accounts.lock();
        accounts
            .by_id
            .values()
            .filter(|one| one.used_share > 0.0)
            .count()
    }

    /// Returns the share that reservations of `reserved_bytes` in all take.
    fn convert_to_share(&self, reserved_bytes: u64) -> f64 {
        reserved_bytes.saturating_sub(self.unused_bytes) as f64 / self.memory_bytes as f64
    }
}

impl StagingQuota {
    /// Records the owner of this quota for [`StagingBudget::include_held_guarantee`].
    pub fn set_task_id(&self, task_id: TaskId) {
        self.budget.accounts.lock().get_mut(self.id).task_id = Some(task_id);
    }

    /// Gives the task its guarantee, unless it has that. Fails while the other tasks' guarantees leave no room.
    /// The result does not depend on the uploads in progress.
    pub fn acquire_guarantee(&self) -> Result<()> {
        let mut accounts = self.budget.accounts.lock();
        let Some(guarantee) = accounts.by_id[&self.id].missing_guarantee else {
            return Ok(());
        };
        // The node's own plan holds the uploads of an only task.
        if accounts.by_id.len() > 1 || guarantee.reserved_bytes > 0 {
            let held = (accounts.by_id.values())
                .filter(|one| one.missing_guarantee.is_none() && one.cache_bytes == 0)
                .map(|one| Guarantee {
                    share: one.guaranteed_share,
                    reserved_bytes: one.min_reserved_bytes,
                });
            (self.budget).check_share(
                &Vec::from_iter(held.chain([guarantee])),
                0,
                MAX_RESERVED_SHARE,
            )?;
        }
        let own = accounts.get_mut(self.id);
        (own.guaranteed_share, own.min_reserved_bytes) =
            (guarantee.share, guarantee.reserved_bytes);
        own.missing_guarantee = None;
        Ok(())
    }

    /// Replaces the guarantee by the memory of an ended task's results, which no other task can deny it.
    pub fn reserve_cache(&self, cache_bytes: u64) {
        *self.budget.accounts.lock().get_mut(self.id) = Account {
            cache_bytes,
            ..Account::default()
        };
    }

    /// Returns the most that this task may hold now. It can be less than the task does hold.
    pub fn compute_max_share(&self) -> f64 {
        self.find_max_share(&self.budget.accounts.lock())
    }

    /// Records that the task holds `share`. Returns `false`, and changes nothing, if that is a rise above
    /// [`Self::compute_max_share`].
    pub fn try_set_share(&self, share: f64) -> bool {
        let mut accounts = self.budget.accounts.lock();
        let is_allowed =
            share <= accounts.by_id[&self.id].used_share || share <= self.find_max_share(&accounts);
        if is_allowed {
            accounts.get_mut(self.id).used_share = share;
        }
        is_allowed
    }

    /// Whether the task holds at least the mean of the tasks that hold anything. The largest always does.
    pub fn has_mean_share(&self) -> bool {
        let accounts = self.budget.accounts.lock();
        let own_share = accounts.by_id[&self.id].used_share;
        let shares = accounts.by_id.values().map(|account| account.used_share);
        let differences = shares
            .filter(|&share| share > 0.0)
            .map(|share| own_share - share);
        differences.sum::<f64>() >= 0.0
    }

    /// Records the task's `touched_bytes`. Returns whether those of several tasks exceed the budget.
    pub fn record_touched_bytes(&self, touched_bytes: u64) -> bool {
        let mut accounts = self.budget.accounts.lock();
        accounts.get_mut(self.id).touched_bytes = touched_bytes;
        let total_bytes: u64 = accounts.by_id.values().map(|one| one.touched_bytes).sum();
        let reserved_share = self.budget.convert_to_share(accounts.sum_reserved_bytes());
        accounts.by_id.len() > 1
            && total_bytes as f64 > (1.0 - reserved_share) * self.budget.memory_bytes as f64
    }

    /// Raises the open round's reservation to `byte_count`, if that leaves the other tasks room to do the same.
    /// Each round borrows anew, so a task that borrowed before another began returns the excess.
    pub fn try_reserve(&self, byte_count: u64) -> bool {
        let (budget, mut accounts) = (&self.budget, self.budget.accounts.lock());
        let own = accounts.by_id[&self.id];
        if own.missing_guarantee.is_some() {
            return false;
        }
        if byte_count > own.min_reserved_bytes.max(own.reserved_bytes[0]) {
            let guaranteed_share: f64 = accounts
                .by_id
                .values()
                .map(|one| one.guaranteed_share)
                .sum();
            let other_bytes = accounts.sum_reserved_bytes() - own.get_reserved_bytes();
            let free_bytes = (MAX_RESERVED_SHARE - guaranteed_share) * budget.memory_bytes as f64
                + budget.unused_bytes as f64
                - (other_bytes + own.min_reserved_bytes) as f64;
            if (byte_count - own.min_reserved_bytes) as f64 > MAX_FREE_FRACTION * free_bytes {
                return false;
            }
        }
        accounts.get_mut(self.id).reserved_bytes[0] = byte_count.max(own.reserved_bytes[0]);
        true
    }

    /// Call it when a round closes.
    pub fn expire_reservations(&self) {
        let mut accounts = self.budget.accounts.lock();
        let reserved_bytes = &mut accounts.get_mut(self.id).reserved_bytes;
        reserved_bytes.rotate_right(1);
        reserved_bytes[0] = 0;
    }

    fn find_max_share(&self, accounts: &Accounts) -> f64 {
        let others = accounts.by_id.iter().filter(|(id, _)| **id != self.id);
        let other_share: f64 =
            (others.map(|(_, other)| other.used_share.max(other.guaranteed_share))).sum();
        let free_share =
            1.0 - other_share - self.budget.convert_to_share(accounts.sum_reserved_bytes());
        let fraction = match accounts.by_id.len() {
            1 => 1.0,
            _ => MAX_FREE_FRACTION,
        };
        (fraction * free_share).max(accounts.by_id[&self.id].guaranteed_share)
    }
}

impl Drop for StagingQuota {
    fn drop(&mut self) {
        self.budget.accounts.lock().by_id.remove(&self.id);
    }
}

impl Accounts {
    fn get_mut(&mut self, id: u64) -> &mut Account {
        (self.by_id.get_mut(&id)).expect("an account exists until its quota is dropped")
    }

    fn sum_reserved_bytes(&self) -> u64 {
        self.by_id.values().map(Account::get_reserved_bytes).sum()
    }
}

impl Account {
    fn get_reserved_bytes(&self) -> u64 {
        (self.reserved_bytes.into_iter()).fold(self.min_reserved_bytes, u64::max) + self.cache_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT_COUNT: usize = 1_000;

    fn to_share(slot_count: usize) -> f64 {
        slot_count as f64 / SLOT_COUNT as f64
    }

    /// Takes slots beyond `slot_count` until one is refused, and returns the new count.
    fn fill_quota(quota: &StagingQuota, slot_count: usize) -> usize {
        (slot_count..)
            .find(|count| !quota.try_set_share(to_share(count + 1)))
            .unwrap()
    }

    #[test]
    fn a_busy_task_takes_most_of_the_budget_and_yields_to_another() {
        let budget = StagingBudget::with_memory(SLOT_COUNT as u64);
        let first = budget.open_quota(to_share(1), 0);
        assert_eq!(first.compute_max_share(), 1.0);
        let second = budget.open_quota(to_share(1), 0);
        let mut counts = [fill_quota(&first, 0), fill_quota(&second, 0)];
        assert_eq!(counts, [799, 160]);
        assert!(first.has_mean_share() && !second.has_mean_share());

        // Each task ends an upload, and starts as many as it may.
        for _ in 0..SLOT_COUNT {
            for (quota, count) in [&first, &second].into_iter().zip(&mut counts) {
                assert!(quota.try_set_share(to_share(*count - 1)));
                *count = fill_quota(quota, *count - 1);
            }
        }
        assert!(
            counts.iter().all(|count| (440..450).contains(count)),
            "{counts:?}"
        );
        drop(second);
        assert_eq!(fill_quota(&first, counts[0]), SLOT_COUNT);
    }

    #[test]
    fn a_reservation_leaves_room_for_other_tasks_and_expires() {
        let budget = StagingBudget::with_memory(SLOT_COUNT as u64);
        let [first, second] = [0, 50].map(|bytes| budget.open_quota(0.0, bytes));
        let error = (budget.open_quota(0.0, 701).acquire_guarantee())
            .unwrap_err()
            .to_string();
        assert!(error.contains("3 task(s) need 1 more bytes"), "{error}");
        assert!(!second.try_reserve(611) && second.try_reserve(609));
        assert!(!first.try_reserve(113) && first.try_reserve(100));
        assert_eq!(fill_quota(&first, 0), 232);
        for _ in 0..RESERVED_ROUND_COUNT {
            assert!(!first.try_reserve(500));
            second.expire_reservations();
        }
        assert!(first.try_reserve(500));
    }

    #[test]
    fn borrowed_memory_yields_to_a_later_task() {
        let budget = StagingBudget::with_memory(SLOT_COUNT as u64);
        let busy = budget.open_quota(0.0, 100);
        assert!(busy.try_reserve(620));
        let later = budget.open_quota(0.0, 200);
        assert!(later.try_reserve(200) && !later.try_reserve(201));
        for _ in 0..RESERVED_ROUND_COUNT {
            busy.expire_reservations();
            assert!(!busy.try_reserve(461) && busy.try_reserve(460));
        }
        assert!(later.try_reserve(270));
    }

    #[test]
    fn a_task_that_does_not_fit_gets_its_guarantee_once_another_ends() {
        let budget = StagingBudget::with_memory(SLOT_COUNT as u64);
        let [first, second] = [500, 500].map(|bytes| budget.open_quota(0.0, bytes));
        assert!(second.acquire_guarantee().is_err() && !second.try_reserve(1));
        first.reserve_cache(300);
        assert!(second.acquire_guarantee().is_ok() && second.try_reserve(500));
    }
}
