//! Runs independent jobs on one thread or on several, with the same results.

use std::num::NonZeroUsize;
use std::sync::{Mutex, PoisonError};
use std::thread;

use crate::layout::Layout;
use crate::simd::Backend;

#[derive(Clone, Copy)]
pub(crate) enum Executor {
    CurrentThread,
    /// Threads that end with the call, so a process that forks or has no pool can use them.
    ScopedThreads(NonZeroUsize),
    #[cfg(feature = "parallel")]
    ThreadPool,
    /// The pool, for work that is divided into at most this many jobs.
    #[cfg(feature = "parallel")]
    NarrowPool(usize),
}

/// Bounds the memory of the jobs' results.
#[cfg(feature = "parallel")]
const MAX_JOB_COUNT: usize = 32;

impl Executor {
    /// Returns a device's executor, with fewer threads if starting them would outweigh their work.
    pub fn for_device(layout: &Layout, thread_count: NonZeroUsize) -> Self {
        const VALUES_PER_THREAD: usize = 8192;

        let useful_count = NonZeroUsize::MIN.saturating_add(layout.dimension() / VALUES_PER_THREAD);
        Self::ScopedThreads(thread_count.min(useful_count))
    }

    /// Divides work into at most `job_count` jobs, which is at least 1. Each thread that a job wakes
    /// then spins, so recurring work takes no more threads than its latency needs.
    #[cfg_attr(not(feature = "parallel"), expect(unused_variables))]
    pub fn limit_job_count(self, job_count: usize) -> Self {
        match self {
            Self::CurrentThread | Self::ScopedThreads(_) => self,
            #[cfg(feature = "parallel")]
            Self::ThreadPool | Self::NarrowPool(_) => {
                Self::NarrowPool(job_count.min(MAX_JOB_COUNT))
            }
        }
    }

    /// Returns how many of `item_count` items each job takes: at least `min_length` on a pool.
    pub fn get_job_length(self, item_count: usize, min_length: usize) -> usize {
        match self {
            Self::CurrentThread => item_count,
            Self::ScopedThreads(count) => item_count.div_ceil(count.get()).max(min_length),
            #[cfg(feature = "parallel")]
            Self::ThreadPool => item_count.div_ceil(MAX_JOB_COUNT).max(min_length),
            #[cfg(feature = "parallel")]
            Self::NarrowPool(job_count) => item_count.div_ceil(job_count).max(min_length),
        }
    }

    /// Returns the result of each job, in order.
    pub fn run_jobs<J: Send, R: Send>(
        self,
        jobs: impl Iterator<Item = J>,
        run_job: impl Fn(J) -> R + Send + Sync,
    ) -> Vec<R> {
        match self {
            Self::CurrentThread | Self::ScopedThreads(NonZeroUsize::MIN) => {
                jobs.map(run_job).collect()
            }
            Self::ScopedThreads(count) => run_on_threads(count, jobs.collect(), run_job),
            #[cfg(feature = "parallel")]
            Self::ThreadPool | Self::NarrowPool(_) => {
                use rayon::prelude::*;
                Vec::from_iter(jobs)
                    .into_par_iter()
                    .with_max_len(1)
                    .map(run_job)
                    .collect()
            }
        }
    }
}

/// The calling thread takes part, so it finishes the jobs even if no other thread can be started.
fn run_on_threads<J: Send, R: Send>(
    thread_count: NonZeroUsize,
    jobs: Vec<J>,
    run_job: impl Fn(J) -> R + Sync,
) -> Vec<R> {
    let mut results = Vec::from_iter(jobs.iter().map(|_| None));
    let thread_count = thread_count.get().min(jobs.len());
    let queue = Mutex::new(jobs.into_iter().zip(&mut results));
    let take_job = || queue.lock().unwrap_or_else(PoisonError::into_inner).next();
    let drain_queue = || {
        while let Some((job, result)) = take_job() {
            *result = Some(run_job(job));
        }
    };
    let backend = Backend::get_current();
    thread::scope(|scope| {
        for _ in 1..thread_count {
            let _ =
                thread::Builder::new().spawn_scoped(scope, move || backend.run_scoped(drain_queue));
        }
        drain_queue();
    });
    drop(queue);
    results.into_iter().flatten().collect()
}
