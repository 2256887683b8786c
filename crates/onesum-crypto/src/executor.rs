//! Runs independent jobs on the calling thread or on rayon's pool, with the same results.

use std::ops::Range;

#[derive(Clone, Copy)]
pub(crate) enum Executor {
    CurrentThread,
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
    /// Divides work into at most `job_count` jobs, which is at least 1. Each thread that a job wakes
    /// then spins, so recurring work takes no more threads than its latency needs.
    #[cfg_attr(not(feature = "parallel"), expect(unused_variables))]
    pub fn limit_job_count(self, job_count: usize) -> Self {
        match self {
            Self::CurrentThread => self,
            #[cfg(feature = "parallel")]
            Self::ThreadPool | Self::NarrowPool(_) => {
                Self::NarrowPool(job_count.min(MAX_JOB_COUNT))
            }
        }
    }

    /// Returns how many of `item_count` items each job takes: at least `min_length` on a pool.
    #[cfg_attr(not(feature = "parallel"), expect(unused_variables))]
    pub fn get_job_length(self, item_count: usize, min_length: usize) -> usize {
        match self {
            Self::CurrentThread => item_count,
            #[cfg(feature = "parallel")]
            Self::ThreadPool => item_count.div_ceil(MAX_JOB_COUNT).max(min_length),
            #[cfg(feature = "parallel")]
            Self::NarrowPool(job_count) => item_count.div_ceil(job_count).max(min_length),
        }
    }

    /// Divides `0..item_count` into one range for each job.
    pub fn split_range(
        self,
        item_count: usize,
        min_length: usize,
    ) -> impl Iterator<Item = Range<usize>> {
        let length = self.get_job_length(item_count, min_length);
        (0..item_count)
            .step_by(length)
            .map(move |start| start..item_count.min(start + length))
    }

    /// Runs two jobs, at once on a pool.
    pub fn run_pair<A: Send, B: Send>(
        self,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match self {
            Self::CurrentThread => (first(), second()),
            #[cfg(feature = "parallel")]
            Self::ThreadPool | Self::NarrowPool(_) => rayon::join(first, second),
        }
    }

    /// Returns the result of each job, in order.
    pub fn run_jobs<J: Send, R: Send>(
        self,
        jobs: impl Iterator<Item = J>,
        run_job: impl Fn(J) -> R + Send + Sync,
    ) -> Vec<R> {
        match self {
            Self::CurrentThread => jobs.map(run_job).collect(),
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
