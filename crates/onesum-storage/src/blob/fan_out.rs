//! Runs one call on several stores until enough of them succeed.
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
use super::store_client::StoreClient;
use super::{BackendError, BackendFailure, BlobError, BlobName};
use crate::placement::Requirement;
use crate::{StoreId, Zone};

/// How long [`FanOut::wait_for_remaining`] waits for a store that is not known to be slow.
const REMAINING_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct FanOut<T, F> {
    pub successes: Vec<(Arc<StoreClient>, T)>,
    pub failures: Vec<(Arc<StoreClient>, BackendError)>,
    /// The duration of the call that succeeded first.
    pub first_success_duration: Option<Duration>,
    /// The stores that count as successes without a call.
    counted: Vec<Arc<StoreClient>>,
    /// After this time without a result, the call starts on one more store.
    hedge_delay: Duration,
    unstarted: VecDeque<Arc<StoreClient>>,
    running: Vec<RunningCall<T>>,
    create_call: F,
}

struct RunningCall<T> {
    client: Arc<StoreClient>,
    start_time: Instant,
    task: AbortOnDropHandle<Result<T, BackendError>>,
}

impl<T, F, Call> FanOut<T, F>
where
    T: Send + 'static,
    F: Fn(Arc<StoreClient>) -> Call,
    Call: Future<Output = Result<T, BackendError>> + Send + 'static,
{
    /// Starts no call yet. A wait starts the call on the first of `clients` that its requirement
    /// needs, and the others are spares.
    pub fn new(clients: Vec<Arc<StoreClient>>, hedge_delay: Duration, create_call: F) -> Self {
        Self {
            successes: Vec::new(),
            failures: Vec::new(),
            first_success_duration: None,
            counted: Vec::new(),
            hedge_delay,
            unstarted: clients.into(),
            running: Vec::new(),
            create_call,
        }
    }

    /// Starts the call on all of `clients`.
    pub fn start_all(clients: Vec<Arc<StoreClient>>, create_call: F) -> Self {
        let mut fan_out = Self::new(clients, MIN_HEDGE_DELAY, create_call);
        fan_out.start_remaining();
        fan_out
    }

    /// Makes `holders` count towards each requirement, without a call.
    pub fn count_holders(&mut self, holders: Vec<Arc<StoreClient>>) {
        (self.unstarted).retain(|client| holders.iter().all(|holder| holder.id != client.id));
        self.counted = holders;
    }

    /// Waits for `required_count` successes in any zones.
    pub async fn wait_for_successes(&mut self, required_count: usize) -> Result<(), BlobError> {
        (self.wait_until_met(Requirement::from_count(required_count))).await
    }

    /// Waits until the successes meet `requirement`. For each failed or slow call, it starts a spare
    /// that can take that call's part.
    pub async fn wait_until_met(&mut self, requirement: Requirement) -> Result<(), BlobError> {
        while !self.is_met(requirement) {
            let mut possible_zones = self.list_expected_zones();
            possible_zones.extend(self.unstarted.iter().map(|client| &client.zone));
            if !requirement.is_met(&possible_zones) {
                return Err(BlobError::Unavailable(self.list_failures()));
            }
            if !self.advance_with_spare(requirement).await {
                self.join_next_call().await;
            }
        }
        for call in &self.running {
            if call.start_time.elapsed() >= self.hedge_delay {
                call.client.mark_slow();
            }
        }
        Ok(())
    }

    /// Like [`Self::wait_until_met`], but it tries every useful store even if too few can succeed,
    /// and does not wait for a slow one.
    pub async fn wait_for_prompt_successes(&mut self, requirement: Requirement) {
        while self.advance_with_spare(requirement).await {}
        if !self.is_met(requirement) {
            self.wait_for_remaining().await;
        }
    }

    pub fn is_met(&self, requirement: Requirement) -> bool {
        requirement.is_met(&self.list_success_zones())
    }

    pub fn list_failures(&self) -> Vec<BackendFailure> {
        let failures = self.failures.iter();
        (failures.map(|(client, error)| client.describe_failure(error.clone()))).collect()
    }

    /// Returns the first success of a read of `name`. Fails with [`BlobError::NotFound`] only if
    /// every store answered that it has no intact copy.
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
        (0..self.unstarted.len()).for_each(|_| self.start_call(0));
    }

    /// Lists the stores on which the call has started.
    pub fn list_started_ids(&self) -> Vec<StoreId> {
        (self.successes.iter().map(|(client, _)| client.id))
            .chain(self.failures.iter().map(|(client, _)| client.id))
            .chain(self.running.iter().map(|call| call.client.id))
            .collect()
    }

    /// Waits briefly for the running calls, unless only slow stores remain.
    pub async fn wait_for_remaining(&mut self) {
        let deadline = Instant::now() + REMAINING_TIMEOUT;
        while self.running.iter().any(|call| !call.client.is_slow()) {
            if timeout_at(deadline, self.join_next_call()).await.is_err() {
                self.running.iter().for_each(|call| call.client.mark_slow());
            }
        }
    }

    /// Waits while the stores without a result could hold all the copies of a put that met `requirement`.
    pub async fn wait_for_any_holder(&mut self, requirement: Requirement) {
        while !self.running.is_empty() {
            let running = self.running.iter().map(|call| &call.client);
            let silent = running.chain(self.failures.iter().map(|(client, _)| client));
            if !requirement.is_met(&Vec::from_iter(silent.map(|client| &client.zone))) {
                break;
            }
            self.join_next_call().await;
        }
    }

    /// Waits until every running call has finished or timed out.
    pub async fn wait_for_all(&mut self) {
        while !self.running.is_empty() {
            self.join_next_call().await;
        }
    }

    /// Lets each running call, which retains `content_size` bytes, finish in the background if its
    /// store has the budget, and cancels it otherwise.
    pub fn detach_remaining(self, content_size: usize) {
        for call in self.running {
            if let Some(permit) = call.client.reserve_background(content_size) {
                tokio::spawn(async move {
                    // The store has logged any failure, and repair restores the copy.
                    let _ = call.task.await;
                    drop(permit);
                });
            }
        }
    }

    /// Starts a spare that `requirement` needs even if every running call succeeds. Otherwise it
    /// waits for a result, and starts a spare after the hedge delay. Returns `false`, at once, if no
    /// spare can help.
    async fn advance_with_spare(&mut self, requirement: Requirement) -> bool {
        let find_spare = |zones: Vec<&Zone>| {
            requirement.find_next(&zones, self.unstarted.iter().map(|client| &client.zone))
        };
        if let Some(index) = find_spare(self.list_expected_zones()) {
            self.start_call(index);
            return true;
        }
        let Some(index) = find_spare(self.list_success_zones()) else {
            return false;
        };
        // A call is running, since otherwise both searches are the same.
        if (timeout(self.hedge_delay, self.join_next_call()).await).is_err() {
            self.start_call(index);
        }
        true
    }

    fn list_success_zones(&self) -> Vec<&Zone> {
        let clients = self.successes.iter().map(|(client, _)| client);
        (clients.chain(&self.counted).map(|client| &client.zone)).collect()
    }

    /// Returns what [`Self::list_success_zones`] will if every running call succeeds.
    fn list_expected_zones(&self) -> Vec<&Zone> {
        let mut zones = self.list_success_zones();
        zones.extend(self.running.iter().map(|call| &call.client.zone));
        zones
    }

    fn start_call(&mut self, unstarted_index: usize) {
        if let Some(client) = self.unstarted.remove(unstarted_index) {
            let task = AbortOnDropHandle::new(tokio::spawn((self.create_call)(client.clone())));
            let start_time = Instant::now();
            self.running.push(RunningCall {
                client,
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
            client, start_time, ..
        } = self.running.swap_remove(index);
        match unwrap_joined(result).await {
            Ok(output) => {
                self.first_success_duration
                    .get_or_insert(start_time.elapsed());
                self.successes.push((client, output));
            }
            Err(error) => self.failures.push((client, error)),
        }
    }
}

/// Reads `name` from the first of `sources` that has an intact copy, and rewrites each corrupt copy
/// before it.
pub(super) async fn read_intact_copy(
    sources: Vec<Arc<StoreClient>>,
    name: &BlobName,
    hedge_delay: Duration,
) -> Result<Bytes, BlobError> {
    let mut reads = FanOut::new(sources, hedge_delay, |client| client.get(name.clone()));
    let content = reads.wait_for_copy(name).await?;
    // A missing copy is left to repair: a put or delete of it may be in progress.
    let failures = reads.failures.drain(..);
    let corrupt = failures.filter(|(_, error)| *error == BackendError::Corrupt);
    let corrupt = corrupt.map(|(client, _)| client).collect();
    FanOut::start_all(corrupt, |client| client.put(name.clone(), content.clone()))
        .detach_remaining(content.len());
    Ok(content)
}
