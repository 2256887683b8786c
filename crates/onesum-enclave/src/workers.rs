//! Threads for the work that reads no mutable state: checking uploads, and opening and summing seeds.
//!
//! A job owns its inputs, so the state machine stays on one thread and its results do not depend on
//! the thread count.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Barrier, Condvar, Mutex, MutexGuard, PoisonError, mpsc};
use std::{io, process, thread};

use onesum_crypto::{RoundParameters, SeedChecker};

use crate::memory_budget::{JobMemory, MemoryBudget};

/// The workers on a host with few cores, and of a process that can lock only its keys: the default
/// `RLIMIT_MEMLOCK` does not cover the stacks and small allocations of more.
pub const MIN_WORKER_COUNT: usize = 3;

/// The workers on a host with many cores. Their jobs share a `MemoryBudget`, so large ones leave some idle.
pub const MAX_WORKER_COUNT: usize = 8;

/// A whole stack counts as locked memory.
const STACK_BYTES: usize = 256 << 10;

type Job = Box<dyn FnOnce() + Send>;

/// A handle to the threads, which run until the process exits. The default has none, and runs each
/// job on the calling thread.
#[derive(Clone, Default)]
pub struct Workers {
    queue: Arc<JobQueue>,
    thread_count: usize,
}

#[derive(Default)]
struct JobQueue {
    state: Mutex<QueueState>,
    has_changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    jobs: VecDeque<(JobMemory, Job)>,
    budget: MemoryBudget,
}

/// Counts the workers of a process on this host: one for each core that it may use, within the bounds.
pub fn count_workers() -> usize {
    let core_count = thread::available_parallelism().map_or(0, usize::from);
    core_count.clamp(MIN_WORKER_COUNT, MAX_WORKER_COUNT)
}

impl Workers {
    /// Returns once every thread has started, after which none needs a system call to set itself up.
    pub(crate) fn spawn_threads(thread_count: usize) -> io::Result<Self> {
        let queue = Arc::<JobQueue>::default();
        let start_barrier = Arc::new(Barrier::new(thread_count + 1));
        for _ in 0..thread_count {
            let (queue, start_barrier) = (Arc::clone(&queue), Arc::clone(&start_barrier));
            thread::Builder::new()
                .stack_size(STACK_BYTES)
                .spawn(move || {
                    start_barrier.wait();
                    // A panic would otherwise leave a live replica that never answers that job.
                    while catch_unwind(AssertUnwindSafe(|| queue.run_next_job())).is_ok() {}
                    process::abort()
                })?;
        }
        start_barrier.wait();
        Ok(Self {
            queue,
            thread_count,
        })
    }

    /// The number of threads.
    pub fn thread_count(&self) -> usize {
        self.thread_count
    }

    /// Queues `job` without waiting for it. Jobs start in order, each once its `memory` is free.
    pub(crate) fn spawn_job(&self, memory: JobMemory, job: impl FnOnce() + Send + 'static) {
        if self.thread_count == 0 {
            return job();
        }
        (lock_mutex(&self.queue.state).jobs).push_back((memory, Box::new(job)));
        self.queue.has_changed.notify_one();
    }

    /// Leaves `accumulator_bytes` of the budget to the accumulators.
    pub(crate) fn set_accumulator_bytes(&self, accumulator_bytes: usize) {
        lock_mutex(&self.queue.state).budget.accumulator_bytes = accumulator_bytes;
    }

    /// Leaves room in the budget for the copies of a state that has `sealed_bytes` when it is sealed.
    pub(crate) fn set_sealed_bytes(&self, sealed_bytes: usize) {
        lock_mutex(&self.queue.state).budget.sealed_bytes = sealed_bytes;
    }

    /// Calls `operation` with the checker of `round`, which must be the running job's [`JobMemory::checked_round`].
    pub(crate) fn use_checker<T>(
        &self,
        round: RoundParameters,
        operation: impl FnOnce(&SeedChecker) -> T,
    ) -> T {
        let slot = lock_mutex(&self.queue.state).budget.acquire_checker(round);
        operation(slot.get_or_init(|| {
            SeedChecker::new(&round).expect("the operating system provides random bytes")
        }))
    }

    /// Returns the result of each job, in order. The calling thread runs every job that no worker
    /// has started, so it never waits for an earlier job. Its own estimate must cover their memory.
    pub fn run_jobs<R: Send + 'static>(
        &self,
        jobs: Vec<impl FnOnce() -> R + Send + 'static>,
    ) -> Vec<R> {
        let job_count = jobs.len();
        let remaining_jobs = Arc::new(Mutex::new(jobs.into_iter().enumerate()));
        let (result_sender, result_receiver) = mpsc::channel();
        let run_remaining_jobs = move || {
            let take_job = || lock_mutex(&remaining_jobs).next();
            while let Some((index, job)) = take_job() {
                let _ = result_sender.send((index, job()));
            }
        };
        for _ in 1..job_count {
            self.spawn_job(JobMemory::default(), run_remaining_jobs.clone());
        }
        run_remaining_jobs();
        let mut results = Vec::from_iter(result_receiver.iter().take(job_count));
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }
}

impl JobQueue {
    /// Waits until the first job fits beside the running ones, and runs it.
    fn run_next_job(&self) {
        let must_wait = |state: &mut QueueState| {
            (state.jobs.front()).is_none_or(|(memory, _)| !state.budget.has_room(memory))
        };
        let mut state = (self
            .has_changed
            .wait_while(lock_mutex(&self.state), must_wait))
        .unwrap_or_else(PoisonError::into_inner);
        let (memory, job) = state.jobs.pop_front().expect("the queue has a job");
        let (reservation, has_next) = (state.budget.start_job(&memory), !state.jobs.is_empty());
        drop(state);
        if has_next {
            self.has_changed.notify_one();
        }
        job();
        lock_mutex(&self.state).budget.finish_job(reservation);
    }
}

pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory_budget::MAX_TOTAL_BYTES;

    const WORKER_COUNT: usize = MAX_WORKER_COUNT;

    #[test]
    fn jobs_run_in_parallel_and_results_keep_their_order() {
        let barrier = Arc::new(Barrier::new(WORKER_COUNT + 1));
        let build_job = |index| {
            let barrier = Arc::clone(&barrier);
            move || (barrier.wait(), index).1
        };
        let jobs = (0..=WORKER_COUNT).map(build_job).collect();
        let results = Workers::spawn_threads(WORKER_COUNT).unwrap().run_jobs(jobs);
        assert_eq!(results, Vec::from_iter(0..=WORKER_COUNT));
    }

    #[test]
    fn jobs_that_exceed_the_memory_together_run_one_at_a_time() {
        let (workers, (sender, receiver)) = (
            Workers::spawn_threads(WORKER_COUNT).unwrap(),
            mpsc::channel(),
        );
        let exclusion = Arc::new(Mutex::new(()));
        for own_bytes in [MAX_TOTAL_BYTES / 2 + 1, 2 * MAX_TOTAL_BYTES].repeat(10) {
            let (exclusion, sender) = (Arc::clone(&exclusion), sender.clone());
            let memory = JobMemory {
                own_bytes,
                checked_round: None,
            };
            workers.spawn_job(memory, move || {
                let guard = exclusion.try_lock();
                thread::sleep(std::time::Duration::from_millis(1));
                sender.send(guard.is_ok()).unwrap();
            });
        }
        assert!(receiver.iter().take(20).all(|is_alone| is_alone));
    }

    #[test]
    fn jobs_finish_while_every_worker_is_blocked() {
        let workers = Workers::spawn_threads(WORKER_COUNT).unwrap();
        let barrier = Arc::new(Barrier::new(WORKER_COUNT + 1));
        for barrier in vec![Arc::clone(&barrier); WORKER_COUNT] {
            workers.spawn_job(JobMemory::default(), move || _ = barrier.wait());
        }
        let jobs = (0..3).map(|index| move || index).collect();
        assert_eq!(workers.run_jobs(jobs), [0, 1, 2]);
        barrier.wait();
    }
}
