//! Admits jobs to the enclave so that each [`JobFlow`] that has some waiting gets an equal share of the workers.
//!
//! This is start-time fair queueing. A job's cost is its size, which grows with its uploads and their proofs. So a
//! task with few small jobs passes the queue of an overloaded one, a feed passes its task's batches,
//! and an only task has every worker.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use onesum_enclave::message::{JobFlow, MAX_REQUEST_BYTES};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// The bytes of the jobs that the enclave has and has not started. Further jobs wait here, at most one for
/// each connection, and are dropped when that closes.
const MAX_JOB_BYTES: usize = MAX_REQUEST_BYTES;

/// The number of those jobs, if they are small. Workers that end together each find one.
pub(crate) const MAX_JOB_COUNT: usize = 4;

/// Bounds the memory for task ids, which a request does not prove. A forgotten flow only gains one early turn.
const MAX_IDLE_FLOW_COUNT: usize = 256;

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
    flows: BTreeMap<Option<JobFlow>, FlowQueue>,
    /// The first job of each flow, by its start.
    waiting: BTreeSet<(Tag, Option<JobFlow>)>,
}

/// Its lock orders the flow's jobs. It holds the end of the one that was admitted last.
type FlowQueue = Arc<tokio::sync::Mutex<Tag>>;

/// Keeps a job among the `waiting` ones until it is dropped.
struct WaitingJob<'a> {
    queue: &'a JobQueue,
    key: (Tag, Option<JobFlow>),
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
        flow: Option<JobFlow>,
        job_size: usize,
    ) -> Option<OwnedSemaphorePermit> {
        let mut end = self.get_flow_queue(flow).lock_owned().await;
        let job = self.add_waiting_job(flow, *end);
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

    fn get_flow_queue(&self, flow: Option<JobFlow>) -> FlowQueue {
        let flows = &mut self.state.lock().flows;
        if flows.len() > MAX_IDLE_FLOW_COUNT {
            flows.retain(|_, queue| Arc::strong_count(queue) > 1);
        }
        Arc::clone(flows.entry(flow).or_default())
    }

    fn add_waiting_job(&self, flow: Option<JobFlow>, previous_end: Tag) -> WaitingJob<'_> {
        let mut state = self.state.lock();
        let key = (previous_end.max(state.now), flow);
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
    use onesum_enclave::message::{Request, read_job_flow};
    use onesum_protocol::{Digest, ModelDigest, RoundNumber, TaskId};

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
            let flow = JobFlow {
                task_id: TaskId(Digest([task_byte; 32])),
                is_intake: true,
            };
            let _permit = queue.admit_job(Some(flow), job_size).await;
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

    #[tokio::test]
    async fn a_feed_passes_the_waiting_batches_of_its_task() {
        let (task_id, round) = (TaskId(Digest::default()), RoundNumber::FIRST);
        let batch = Request::SignBatch {
            task_id,
            round,
            model_digest: ModelDigest::NONE,
            verifies_proofs: true,
            uploads: Vec::new(),
        };
        let feed = Request::AppendEntries {
            task_id,
            round,
            prefix: Default::default(),
            batches: Vec::new(),
            is_closed: false,
        };
        let (queue, admitted) = (JobQueue::new(), Mutex::new(Vec::new()));
        let run_job = async |request: &Request| {
            let flow = read_job_flow(&request.encode_call(task_id.0));
            let _permit = queue.admit_job(flow, MAX_JOB_BYTES).await;
            admitted.lock().push(request.clone());
            tokio::task::yield_now().await;
        };
        join_all([&batch; 20].into_iter().chain([&feed]).map(run_job)).await;
        assert_eq!(admitted.lock().iter().position(|job| *job == feed), Some(1));
    }
}
