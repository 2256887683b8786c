//! Threads for the work that reads no mutable state: checking uploads, and opening and summing seeds.
//!
//! A job owns its inputs, so the state machine stays on one thread and its results do not depend on
//! the thread count.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Barrier, Condvar, Mutex, MutexGuard, PoisonError, mpsc};
use std::{io, process, thread};

/// Three verify 400 full-size uploads a second, and a fourth would leave too little of the memory cap.
/// See `journal/enclave-memory.md`.
pub const WORKER_COUNT: usize = 3;

/// The estimated memory of the running jobs. A job that needs more runs alone.
const MAX_RUNNING_BYTES: usize = 20_000_000;

/// A whole stack counts as locked memory.
const STACK_BYTES: usize = 256 << 10;

type Job = Box<dyn FnOnce() + Send>;

/// A handle to the threads, which run until the process exits. The default has none, and runs each
/// job on the calling thread.
#[derive(Clone, Default)]
pub struct Workers(Option<Arc<JobQueue>>);

#[derive(Default)]
struct JobQueue {
    state: Mutex<QueueState>,
    has_changed: Condvar,
}

#[derive(Default)]
struct QueueState {
    /// Each job follows its estimated memory.
    jobs: VecDeque<(usize, Job)>,
    running_bytes: usize,
}

impl Workers {
    /// Returns once every thread has started, after which none needs a system call to set itself up.
    pub(crate) fn spawn_threads() -> io::Result<Self> {
        let queue = Arc::<JobQueue>::default();
        let start_barrier = Arc::new(Barrier::new(WORKER_COUNT + 1));
        for _ in 0..WORKER_COUNT {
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
        Ok(Self(Some(queue)))
    }

    /// Queues `job`, which needs about `memory_bytes`, without waiting for it.
    pub fn spawn_job(&self, memory_bytes: usize, job: impl FnOnce() + Send + 'static) {
        let Some(queue) = &self.0 else {
            return job();
        };
        (lock_mutex(&queue.state).jobs).push_back((memory_bytes, Box::new(job)));
        queue.has_changed.notify_one();
    }

    /// Returns the result of each job, in order. The calling thread runs every job that no worker
    /// has started, so it never waits for an earlier [`Self::spawn_job`]. Its own estimate must cover their memory.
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
            self.spawn_job(0, run_remaining_jobs.clone());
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
            (state.jobs.front()).is_none_or(|(memory_bytes, _)| {
                state.running_bytes > 0 && state.running_bytes + memory_bytes > MAX_RUNNING_BYTES
            })
        };
        let mut state = (self
            .has_changed
            .wait_while(lock_mutex(&self.state), must_wait))
        .unwrap_or_else(PoisonError::into_inner);
        let (memory_bytes, job) = state.jobs.pop_front().expect("the queue has a job");
        state.running_bytes += memory_bytes;
        drop(state);
        self.has_changed.notify_one();
        job();
        lock_mutex(&self.state).running_bytes -= memory_bytes;
    }
}

pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_run_in_parallel_and_results_keep_their_order() {
        let barrier = Arc::new(Barrier::new(WORKER_COUNT + 1));
        let build_job = |index| {
            let barrier = Arc::clone(&barrier);
            move || (barrier.wait(), index).1
        };
        let jobs = (0..=WORKER_COUNT).map(build_job).collect();
        let results = Workers::spawn_threads().unwrap().run_jobs(jobs);
        assert_eq!(results, Vec::from_iter(0..=WORKER_COUNT));
    }

    #[test]
    fn jobs_that_exceed_the_memory_together_run_one_at_a_time() {
        let (workers, (sender, receiver)) = (Workers::spawn_threads().unwrap(), mpsc::channel());
        let exclusion = Arc::new(Mutex::new(()));
        for memory_bytes in [MAX_RUNNING_BYTES / 2 + 1, 2 * MAX_RUNNING_BYTES].repeat(10) {
            let (exclusion, sender) = (Arc::clone(&exclusion), sender.clone());
            workers.spawn_job(memory_bytes, move || {
                let guard = exclusion.try_lock();
                thread::sleep(std::time::Duration::from_millis(1));
                sender.send(guard.is_ok()).unwrap();
            });
        }
        assert!(receiver.iter().take(20).all(|is_alone| is_alone));
    }

    #[test]
    fn jobs_finish_while_every_worker_is_blocked() {
        let workers = Workers::spawn_threads().unwrap();
        let barrier = Arc::new(Barrier::new(WORKER_COUNT + 1));
        for barrier in vec![Arc::clone(&barrier); WORKER_COUNT] {
            workers.spawn_job(0, move || _ = barrier.wait());
        }
        let jobs = (0..3).map(|index| move || index).collect();
        assert_eq!(workers.run_jobs(jobs), [0, 1, 2]);
        barrier.wait();
    }
}
