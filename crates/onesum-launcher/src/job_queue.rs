//! Admits jobs to the enclave so that each task that has some waiting gets an equal share of the workers.
//!
//! This is start-time fair queueing. A job's cost is its size, which grows with its uploads and their proofs. So a
//! task with few small jobs passes the queue of an overloaded one, and an only task has every worker.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use onesum_enclave::message::MAX_REQUEST_BYTES;
use onesum_protocol::TaskId;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// The bytes of the jobs that the enclave has and has not started. Further jobs wait here, at most one for
/// each connection, and are dropped when that closes.
const MAX_JOB_BYTES: usize = MAX_REQUEST_BYTES;

/// The number of those jobs, if they are small. Workers that end together each find one.
pub(crate) const MAX_JOB_COUNT: usize = 4;

/// Bounds the memory for task ids, which a request does not prove. A forgotten task only gains one early turn.
const MAX_IDLE_TASK_COUNT: usize = 256;

pub(crate) struct JobQueue {
    job_bytes: Arc<Semaphore>,
    state: Mutex<QueueState>,
    first_changed: Notify,
}

/// A virtual time, in bytes.
type Tag = u64;

#[derive(Default)]
struct QueueState {
    /// The start of the job that was admitted last.
    now: Tag,
    tasks: BTreeMap<Option<TaskId>, TaskQueue>,
    /// The first job of each task, by its start.
    waiting: BTreeSet<(Tag, Option<TaskId>)>,
}

/// Its lock orders the task's jobs. It holds the end of the one that was admitted last.
type TaskQueue = Arc<tokio::sync::Mutex<Tag>>;

/// Keeps a job among the `waiting` ones until it is dropped.
struct WaitingJob<'a> {
    queue: &'a JobQueue,
    key: (Tag, Option<TaskId>),
}

impl JobQueue {
    pub fn new() -> Self {
        Self {
            job_bytes: Arc::new(Semaphore::new(MAX_JOB_BYTES)),
            state: Mutex::default(),
            first_changed: Notify::new(),
        }
    }

    /// Waits until a job of `job_size` bytes may enter the enclave. Hold the permit until the job starts.
    pub async fn admit_job(
        &self,
        task_id: Option<TaskId>,
        job_size: usize,
    ) -> Option<OwnedSemaphorePermit> {
        let mut end = self.get_task_queue(task_id).lock_owned().await;
        let job = self.add_waiting_job(task_id, *end);
        let byte_count = job_size.max(MAX_JOB_BYTES / MAX_JOB_COUNT) as u32;
        loop {
            let first_changed = self.first_changed.notified();
            let is_first = self.state.lock().waiting.first() == Some(&job.key);
            tokio::select! {
                biased;
                () = first_changed => {}
                permit = Arc::clone(&self.job_bytes).acquire_many_owned(byte_count), if is_first => {
                    *end = job.key.0 + job_size as Tag;
                    self.state.lock().now = job.key.0;
                    return permit.ok();
                }
            }
        }
    }

    fn get_task_queue(&self, task_id: Option<TaskId>) -> TaskQueue {
        let tasks = &mut self.state.lock().tasks;
        if tasks.len() > MAX_IDLE_TASK_COUNT {
            tasks.retain(|_, queue| Arc::strong_count(queue) > 1);
        }
        Arc::clone(tasks.entry(task_id).or_default())
    }

    fn add_waiting_job(&self, task_id: Option<TaskId>, previous_end: Tag) -> WaitingJob<'_> {
        let mut state = self.state.lock();
        let key = (previous_end.max(state.now), task_id);
        state.waiting.insert(key);
        if state.waiting.first() == Some(&key) {
            self.first_changed.notify_waiters();
        }
        WaitingJob { queue: self, key }
    }
}

impl Drop for WaitingJob<'_> {
    fn drop(&mut self) {
        self.queue.state.lock().waiting.remove(&self.key);
        self.queue.first_changed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use onesum_protocol::Digest;

    use super::*;

    #[tokio::test]
    async fn two_backlogged_tasks_get_equal_bytes_whatever_the_size_of_their_jobs() {
        let (queue, admitted) = (JobQueue::new(), Mutex::new(Vec::new()));
        let mut held_bytes = queue
            .job_bytes
            .acquire_many(MAX_JOB_BYTES as u32)
            .await
            .unwrap();
        let one_slot = held_bytes.split(MAX_JOB_BYTES / MAX_JOB_COUNT);
        let run_job = async |(task_byte, job_size): (u8, usize)| {
            let _permit = queue
                .admit_job(Some(TaskId(Digest([task_byte; 32]))), job_size)
                .await;
            admitted.lock().push(task_byte);
            tokio::task::yield_now().await;
        };
        let jobs = [[(1, 8_000); 20].to_vec(), [(2, 1_000); 80].to_vec()].concat();
        tokio::join!(biased; join_all(jobs.into_iter().map(run_job)), async { drop(one_slot) });
        let large_count = admitted.lock()[..81]
            .iter()
            .filter(|&&byte| byte == 1)
            .count();
        assert!((9..=11).contains(&large_count), "{admitted:?}");
    }
}
