//! Runs one call on several replicas until enough of them succeed.
//!
//! Each call is its own task, so that their encryption and hashing run in parallel. Dropping a
//! [`FanOut`] cancels the calls that are still running.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_all;
use onesum_runtime::unwrap_joined;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::hedge::MIN_HEDGE_DELAY;
use super::replica::Replica;
use super::{BackendError, BlobError, BlobName, StoreId};

/// How long [`FanOut::wait_for_remaining`] waits for a replica that is not known to be slow.
const REMAINING_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct FanOut<T, F> {
    pub successes: Vec<(Arc<Replica>, T)>,
    pub failures: Vec<(Arc<Replica>, BackendError)>,
    /// The duration of the call that succeeded first.
    pub first_success_duration: Option<Duration>,
    /// After this time without a result, the call starts on one more replica.
    hedge_delay: Duration,
    unstarted: VecDeque<Arc<Replica>>,
    running: Vec<RunningCall<T>>,
    create_call: F,
}

struct RunningCall<T> {
    replica: Arc<Replica>,
    start_time: Instant,
    task: AbortOnDropHandle<Result<T, BackendError>>,
}

impl<T, F, Call> FanOut<T, F>
where
    T: Send + 'static,
    F: Fn(Arc<Replica>) -> Call,
    Call: Future<Output = Result<T, BackendError>> + Send + 'static,
{
    /// Starts the call on the first `initial_count` of `replicas`. The others are spares.
    pub fn start(
        replicas: Vec<Arc<Replica>>,
        initial_count: usize,
        hedge_delay: Duration,
        create_call: F,
    ) -> Self {
        let mut fan_out = Self {
            successes: Vec::new(),
            failures: Vec::new(),
            first_success_duration: None,
            hedge_delay,
            unstarted: replicas.into(),
            running: Vec::new(),
            create_call,
        };
        (0..initial_count).for_each(|_| fan_out.start_next_call());
        fan_out
    }

    /// Starts the call on all of `replicas`.
    pub fn start_all(replicas: Vec<Arc<Replica>>, create_call: F) -> Self {
        let replica_count = replicas.len();
        Self::start(replicas, replica_count, MIN_HEDGE_DELAY, create_call)
    }

    /// Waits for `required_count` successes, and starts a spare for each failed or slow call.
    pub async fn wait_for_successes(&mut self, required_count: usize) -> Result<(), BlobError> {
        while self.successes.len() < required_count {
            let possible_count = self.successes.len() + self.running.len();
            if possible_count + self.unstarted.len() < required_count {
                let failures = self.failures.iter();
                let failures =
                    failures.map(|(replica, error)| replica.describe_failure(error.clone()));
                return Err(BlobError::Unavailable(failures.collect()));
            }
            if possible_count < required_count {
                self.start_next_call();
            } else if self.unstarted.is_empty() {
                self.join_next_call().await;
            } else if timeout(self.hedge_delay, self.join_next_call())
                .await
                .is_err()
            {
                self.start_next_call();
            }
        }
        for call in &self.running {
            if call.start_time.elapsed() >= self.hedge_delay {
                call.replica.mark_slow();
            }
        }
        Ok(())
    }

    /// Like [`Self::wait_for_successes`], but it tries every replica even if too few can succeed,
    /// and does not wait for a slow one.
    pub async fn wait_for_prompt_successes(&mut self, required_count: usize) {
        while self.successes.len() < required_count && !self.unstarted.is_empty() {
            if self.successes.len() + self.running.len() < required_count
                || (timeout(self.hedge_delay, self.join_next_call()).await).is_err()
            {
                self.start_next_call();
            }
        }
        if self.successes.len() < required_count {
            self.wait_for_remaining().await;
        }
    }

    /// Returns the first success of a read of `name`. Fails with [`BlobError::NotFound`] only if
    /// every replica answered that it has no intact copy.
    pub async fn wait_for_copy(&mut self, name: &BlobName) -> Result<T, BlobError> {
        match self.wait_for_successes(1).await {
            Ok(()) => Ok(self.successes.swap_remove(0).1),
            Err(_) if (self.failures.iter()).all(|(_, error)| error.is_absent_copy()) => {
                Err(BlobError::NotFound(name.clone()))
            }
            Err(error) => Err(error),
        }
    }

    /// Starts the call on every spare.
    pub fn start_remaining(&mut self) {
        (0..self.unstarted.len()).for_each(|_| self.start_next_call());
    }

    /// Lists the replicas on which the call has started.
    pub fn list_started_ids(&self) -> Vec<StoreId> {
        (self.successes.iter().map(|(replica, _)| replica.id))
            .chain(self.failures.iter().map(|(replica, _)| replica.id))
            .chain(self.running.iter().map(|call| call.replica.id))
            .collect()
    }

    /// Waits briefly for the running calls, unless only slow replicas remain.
    pub async fn wait_for_remaining(&mut self) {
        let deadline = Instant::now() + REMAINING_TIMEOUT;
        while self.running.iter().any(|call| !call.replica.is_slow()) {
            if timeout_at(deadline, self.join_next_call()).await.is_err() {
                self.running
                    .iter()
                    .for_each(|call| call.replica.mark_slow());
            }
        }
    }

    /// Waits until every running call has finished or timed out.
    pub async fn wait_for_all(&mut self) {
        while !self.running.is_empty() {
            self.join_next_call().await;
        }
    }

    /// Lets each running call, which retains `content_size` bytes, finish in the background if its
    /// replica has the budget, and cancels it otherwise.
    pub fn detach_remaining(self, content_size: usize) {
        for call in self.running {
            if let Some(permit) = call.replica.reserve_background(content_size) {
                tokio::spawn(async move {
                    // The replica has logged any failure, and repair restores the copy.
                    let _ = call.task.await;
                    drop(permit);
                });
            }
        }
    }

    fn start_next_call(&mut self) {
        if let Some(replica) = self.unstarted.pop_front() {
            let task = AbortOnDropHandle::new(tokio::spawn((self.create_call)(replica.clone())));
            let start_time = Instant::now();
            self.running.push(RunningCall {
                replica,
                start_time,
                task,
            });
        }
    }

    /// Records the next result. At least one call must be running. Cancellation loses no result.
    async fn join_next_call(&mut self) {
        let (result, index, _) =
            select_all(self.running.iter_mut().map(|call| &mut call.task)).await;
        let RunningCall {
            replica,
            start_time,
            ..
        } = self.running.swap_remove(index);
        match unwrap_joined(result).await {
            Ok(output) => {
                self.first_success_duration
                    .get_or_insert(start_time.elapsed());
                self.successes.push((replica, output));
            }
            Err(error) => self.failures.push((replica, error)),
        }
    }
}

/// Reads `name` from the first of `sources` that has an intact copy, and rewrites each corrupt copy
/// before it.
pub(super) async fn read_intact_copy(
    sources: Vec<Arc<Replica>>,
    name: &BlobName,
    hedge_delay: Duration,
) -> Result<Bytes, BlobError> {
    let mut reads = FanOut::start(sources, 1, hedge_delay, |replica| replica.get(name.clone()));
    let content = reads.wait_for_copy(name).await?;
    // A missing copy is left to repair: a put or delete of it may be in progress.
    let failures = reads.failures.drain(..);
    let corrupt = failures.filter(|(_, error)| *error == BackendError::Corrupt);
    let corrupt = corrupt.map(|(replica, _)| replica).collect();
    FanOut::start_all(corrupt, |replica| {
        replica.put(name.clone(), content.clone())
    })
    .detach_remaining(content.len());
    Ok(content)
}
