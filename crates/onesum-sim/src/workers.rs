//! The threads for the phones' computation.
//!
//! They are separate from the threads that pace links and take timestamps, so a queue of phones
//! shows as generator lag and delays no transfer.

use std::io;
use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use futures::{Stream, StreamExt};
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::oneshot;

/// A pool of threads.
pub(crate) struct Workers(ThreadPool);

impl Workers {
    pub fn start(thread_count: usize, nice_increment: u8) -> Result<Self, ThreadPoolBuildError> {
        let builder = ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .thread_name(|index| format!("worker-{index}"))
            .start_handler(move |_| {
                // On Linux this affects only the calling thread. A refusal costs only accuracy.
                let _ = rustix::process::nice(nice_increment.into());
            });
        builder.build().map(Self)
    }

    /// Runs `job` on the pool, unless the caller is cancelled before it starts.
    pub async fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        self.0.spawn_fifo(move || {
            if !sender.is_closed() {
                let _ = sender.send(panic::catch_unwind(AssertUnwindSafe(job)));
            }
        });
        receiver
            .await
            .expect("the pool runs every job")
            .unwrap_or_else(|payload| panic::resume_unwind(payload))
    }

    /// Runs each of `jobs`, and yields the results in any order. It queues only two for each thread at a time, so
    /// another caller's job does not wait for them all.
    pub fn run_all<T: Send + 'static>(
        &self,
        jobs: Vec<impl FnOnce() -> T + Send + 'static>,
    ) -> impl Stream<Item = T> + Unpin {
        let runs = Vec::from_iter(jobs.into_iter().map(|job| self.run(job)));
        futures::stream::iter(runs).buffer_unordered(2 * self.0.current_num_threads())
    }
}

/// Returns the hardware threads that this process may use.
pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs `job` on only the first `core_count` of this thread's cores. A process that it starts inherits those.
pub(crate) fn run_on_cores<T>(core_count: Option<usize>, job: impl FnOnce() -> T) -> io::Result<T> {
    let Some(core_count) = core_count else {
        return Ok(job());
    };
    let (allowed, mut selected) = (sched_getaffinity(None)?, CpuSet::new());
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    cores.take(core_count).for_each(|core| selected.set(core));
    sched_setaffinity(None, &selected)?;
    let output = job();
    sched_setaffinity(None, &allowed)?;
    Ok(output)
}

/// Runs `job` and returns the calling thread's CPU time for it, which excludes preemption.
pub(crate) fn measure_cpu_time<T>(job: impl FnOnce() -> T) -> (T, Duration) {
    let read_clock =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let start = read_clock();
    let output = job();
    (output, read_clock().saturating_sub(start))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::sync::{Arc, RwLock};

    use super::*;

    #[tokio::test]
    async fn a_job_does_not_wait_for_a_whole_series() {
        let (workers, gate) = (Workers::start(1, 0).unwrap(), Arc::new(RwLock::new(())));
        let count = Arc::new(AtomicUsize::new(0));
        let create_job = || {
            let (count, gate) = (count.clone(), gate.clone());
            move || (gate.read().is_ok(), count.fetch_add(1, Ordering::Relaxed)).1
        };
        let series = workers
            .run_all(Vec::from_iter((0..100).map(|_| create_job())))
            .collect::<Vec<_>>();
        let guard = gate.write();
        let open_gate = async { drop(guard) };
        let (results, index, ()) =
            tokio::join!(biased; series, workers.run(create_job()), open_gate);
        assert_eq!((results.len(), index), (100, 2));
    }
}
