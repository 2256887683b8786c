//! Threads for the work that reads no mutable state: checking uploads, and opening and summing seeds.
//!
//! A job owns its inputs, so the state machine stays on one thread and its results do not depend on
//! the thread count.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Barrier, Condvar, Mutex, MutexGuard, PoisonError, mpsc};
use std::{io, process, thread};

/// Each takes up to 7 MB, and a fourth would leave too little of the memory cap. See
/// `journal/enclave-memory.md`.
pub const WORKER_COUNT: usize = 3;

/// A whole stack counts as locked memory.
const STACK_BYTES: usize = 256 << 10;

type Job = Box<dyn FnOnce() + Send>;

/// A handle to the threads, which run until the process exits. The default has none, and runs each
/// job on the calling thread.
#[derive(Clone, Default)]
pub struct Workers(Option<Arc<JobQueue>>);

#[derive(Default)]
struct JobQueue {
    jobs: Mutex<VecDeque<Job>>,
    has_job: Condvar,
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
                    while catch_unwind(AssertUnwindSafe(queue.take_job())).is_ok() {}
                    process::abort()
                })?;
        }
        start_barrier.wait();
        Ok(Self(Some(queue)))
    }

    /// Queues `job` without waiting for it.
    pub fn spawn_job(&self, job: impl FnOnce() + Send + 'static) {
        let Some(queue) = &self.0 else {
            return job();
        };
        lock_mutex(&queue.jobs).push_back(Box::new(job));
        queue.has_job.notify_one();
    }

    /// Returns the result of each job, in order. The calling thread runs every job that no worker
    /// has started, so it never waits for an earlier [`Self::spawn_job`].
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
            self.spawn_job(run_remaining_jobs.clone());
        }
        run_remaining_jobs();
        let mut results = Vec::from_iter(result_receiver.iter().take(job_count));
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }
}

impl JobQueue {
    fn take_job(&self) -> Job {
        let mut jobs = lock_mutex(&self.jobs);
        loop {
            match jobs.pop_front() {
                Some(job) => return job,
                None => jobs = (self.has_job.wait(jobs)).unwrap_or_else(PoisonError::into_inner),
            }
        }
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
    fn jobs_finish_while_every_worker_is_blocked() {
        let workers = Workers::spawn_threads().unwrap();
        let barrier = Arc::new(Barrier::new(WORKER_COUNT + 1));
        for barrier in vec![Arc::clone(&barrier); WORKER_COUNT] {
            workers.spawn_job(move || _ = barrier.wait());
        }
        let jobs = (0..3).map(|index| move || index).collect();
        assert_eq!(workers.run_jobs(jobs), [0, 1, 2]);
        barrier.wait();
    }
}
