//! Starts, restarts and stops the runtime of each task, and passes each request to the one that its path names.
//!
//! The catalogue decides which tasks run. One that has ended gets a runtime only while it has requests.
//!
//! A runtime is never reused. Its successor has a new process id and reads the ledger anew, like a new process.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::BoxFuture;
use onesum_protocol::TaskId;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::CATALOGUE_PATH;
use onesum_state::StateError;
use onesum_state::catalogue::{TaskRecord, list_deleted_tasks};
use onesum_state::retry::RETRY_INTERVAL;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, OwnedMutexGuard, OwnedRwLockReadGuard, mpsc};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::catalogue::LoadedRecords;
use crate::error::{AggregatorError, Result};
use crate::http::{reject_stopped_task, split_task_path};
use crate::node::{NodeContext, TaskContext};
use crate::request_error::{RequestError, RequestResult};
use crate::task_runtime::TaskRuntime;

/// How long a task that has failed stays stopped.
const FAILURE_DELAY: Duration = Duration::from_secs(5);

/// How long an ended task keeps its runtime after its last request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The most ended tasks that have a runtime at once.
const MAX_READ_ONLY_COUNT: usize = 4;

/// How long a request waits for the runtime of an ended task, before it is told to retry.
const OPENING_TIMEOUT: Duration = Duration::from_secs(2);

/// How long the requests in progress can delay the stop of an evicted runtime.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(5);

/// Delays the eviction of an ended task's runtime until it is dropped.
type RequestGuard = OwnedRwLockReadGuard<()>;

/// The hash of a URL key, so that the time of a lookup reveals no common prefix.
type KeyHash = [u8; 32];

/// Background work that the caller must run concurrently. An error means that the process must exit.
pub type Job = BoxFuture<'static, Result<(), AggregatorError>>;

/// The tasks that one aggregator serves. Clones share them.
#[derive(Clone)]
pub struct TaskRegistry(Arc<Shared>);

struct Shared {
    node: Arc<NodeContext>,
    first: Arc<Entry>,
    later: RwLock<LaterTasks>,
    jobs: UnboundedSender<Job>,
    /// Held from a start on demand until the runtimes that it evicts have stopped.
    opening_lock: Arc<tokio::sync::Mutex<()>>,
    /// Notified after each start on demand.
    task_opened: Notify,
}

#[derive(Default)]
struct LaterTasks {
    /// Every task of the catalogue.
    ids: BTreeMap<KeyHash, TaskId>,
    /// Those that have a runtime.
    entries: BTreeMap<TaskId, Arc<Entry>>,
}

struct Entry {
    last_used: Mutex<Instant>,
    current: Mutex<Arc<RunningTask>>,
    /// Each request of an ended task holds a read guard, and an eviction needs the write guard.
    request_lock: Arc<tokio::sync::RwLock<()>>,
    /// Cancelled when the task leaves the registry.
    removed: CancellationToken,
}

struct RunningTask {
    runtime: Arc<TaskRuntime>,
    router: Router,
    /// Ends the runtime's jobs and requests.
    stopped: CancellationToken,
}

impl TaskRegistry {
    /// Starts the first task of `node`. Nothing runs until the returned jobs do.
    pub(crate) fn new(node: NodeContext) -> Result<(Self, UnboundedReceiver<Job>)> {
        let (node, (jobs, receiver)) = (Arc::new(node), unbounded());
        let first = Entry::new(&node, node.open_first_task()?);
        let registry = Self(Arc::new(Shared {
            node,
            first: first.clone(),
            later: RwLock::default(),
            jobs,
            opening_lock: Arc::default(),
            task_opened: Notify::new(),
        }));
        registry.send_job(registry.clone().supervise_task(first));
        registry.send_job(registry.clone().follow_catalogue());
        registry.send_job(registry.0.node.clone().run_congestion_probe());
        Ok((registry, receiver))
    }

    pub(crate) fn build_router(&self) -> Router {
        Router::new()
            .fallback(route_request)
            .with_state(self.clone())
    }

    /// Returns the current runtime of the created task `task_id`, or of the first task.
    #[cfg(test)]
    pub(crate) fn find_runtime(&self, task_id: Option<TaskId>) -> Option<Arc<TaskRuntime>> {
        let entry = match task_id {
            Some(task_id) => self.0.later.read().entries.get(&task_id)?.clone(),
            None => self.0.first.clone(),
        };
        Some(entry.current.lock().runtime.clone())
    }

    /// Never returns. It also repeats a start that has failed, and stops idle runtimes of ended tasks.
    async fn follow_catalogue(self) -> Result<()> {
        let mut receiver = self.0.node.task_records.subscribe();
        loop {
            let loaded = receiver.borrow_and_update().clone();
            if let Some(loaded) = loaded {
                self.apply_records(&loaded);
            }
            let _elapsed = timeout(FAILURE_DELAY, receiver.changed()).await;
        }
    }

    /// Runs exactly the tasks of `loaded` that have not ended.
    fn apply_records(&self, loaded: &LoadedRecords) {
        let (url_key, mut later) = (self.0.first.get_context().url_key, self.0.later.write());
        if later.ids.len() != loaded.list_created().count() {
            let hash_key = |task_id| hash_url_key(&url_key.for_task(task_id).to_segment());
            later.ids = (loaded.list_created().map(|(&id, _)| (hash_key(id), id))).collect();
        }
        let is_outdated = |task_id: &TaskId, entry: &mut Arc<Entry>| {
            let is_read_only = entry.get_context().is_read_only;
            (loaded.records.get(task_id)).is_none_or(|record| record.has_ended != is_read_only)
                || (is_read_only && entry.last_used.lock().elapsed() >= IDLE_TIMEOUT)
        };
        (later.entries.extract_if(.., is_outdated)).for_each(|(_, entry)| entry.stop(&self.0.node));
        for (task_id, record) in loaded
            .list_created()
            .filter(|(_, record)| !record.has_ended)
        {
            if !later.entries.contains_key(task_id)
                && let Err(error) = self.start_task(&mut later, record)
            {
                let error = format!("cannot start task {}: {error}", record.name());
                (self.0.first.get_context().failures).report_failure("start task", &error);
            }
        }
    }

    fn start_task(&self, later: &mut LaterTasks, record: &TaskRecord) -> Result<Arc<Entry>> {
        let entry = Entry::new(&self.0.node, self.0.node.open_created_task(record)?);
        later.entries.insert(record.compute_id(), entry.clone());
        self.send_job(self.clone().supervise_task(entry.clone()));
        Ok(entry)
    }

    /// Returns the runtime that answers `path`. The first task answers for the catalogue, and for a path
    /// that names no task.
    async fn select_task(
        &self,
        path: &str,
    ) -> RequestResult<(Arc<RunningTask>, Option<RequestGuard>)> {
        let get_first = || self.0.first.current.lock().clone();
        let Some((url_key, rest)) = split_task_path(path)
            .filter(|(key, _)| !self.0.first.get_context().url_key.matches_segment(key))
        else {
            return Ok((get_first(), None));
        };
        let find_id = || self.0.later.read().ids.get(&hash_url_key(url_key)).copied();
        if find_id().is_none() {
            // Another node may just have created the task.
            let requests = get_first().runtime.build_catalogue_requests();
            requests.refresh_records().await?;
            self.apply_latest_records();
        }
        let task_id = find_id().ok_or_else(|| self.reject_unrecorded_task(url_key, rest))?;
        if rest.starts_with(&CATALOGUE_PATH[1..]) {
            return Ok((get_first(), None));
        }
        let entry = self.find_or_open_entry(task_id).await?;
        if !entry.get_context().is_read_only {
            return Ok((entry.current.lock().clone(), None));
        }
        *entry.last_used.lock() = Instant::now();
        let request_guard = entry.request_lock.clone().read_owned().await;
        let running = entry.current.lock().clone();
        let started = running.runtime.lifecycle.wait_until_started();
        let _elapsed = timeout(OPENING_TIMEOUT, started).await;
        Ok((running, Some(request_guard)))
    }

    /// Tasks start on demand one at a time, in request order. One start serves all requests that wait for `task_id`.
    async fn find_or_open_entry(&self, task_id: TaskId) -> RequestResult<Arc<Entry>> {
        let mut opening = pin!(self.0.opening_lock.clone().lock_owned());
        loop {
            let task_opened = self.0.task_opened.notified();
            let entry = self.0.later.read().entries.get(&task_id).cloned();
            if let Some(entry) = entry {
                return Ok(entry);
            }
            tokio::select! {
                biased;
                () = task_opened => {}
                guard = &mut opening => return self.open_on_demand(task_id, guard),
            }
        }
    }

    /// Answers the request for `path` under a `url_key` that no record has. The log may have deleted that task
    /// before the ledger and the stores lost its record, and its rounds then had outcomes.
    fn reject_unrecorded_task(&self, url_key: &str, path: &str) -> RequestError {
        let first = self.0.first.get_context();
        let deleted = first.quorum.get_state().and_then(|state| {
            let records = self.0.node.task_records.borrow().clone()?;
            list_deleted_tasks(state.certified()).find(|(task_id, _)| {
                !records.records.contains_key(task_id)
                    && first.url_key.for_task(*task_id).matches_segment(url_key)
            })
        });
        let round =
            (path.strip_prefix("rounds/")).and_then(|rest| rest.split('/').next()?.parse().ok());
        match (deleted, round) {
            (None, _) => crate::http::reject_route(),
            (Some((_, end_round)), Some(round)) if round < end_round => {
                AggregatorError::OutcomeLost(round).into()
            }
            (Some(_), _) => RequestError::new(ErrorCode::TaskRetired, "the task has ended"),
        }
    }

    fn apply_latest_records(&self) {
        let loaded = self.0.node.task_records.borrow().clone();
        let is_new = |loaded: &Arc<LoadedRecords>| {
            loaded.list_created().count() != self.0.later.read().ids.len()
        };
        if let Some(loaded) = loaded.filter(is_new) {
            self.apply_records(&loaded);
        }
    }

    /// Starts a task that has ended, in place of those that have been idle longest, or one whose start has failed.
    fn open_on_demand(
        &self,
        task_id: TaskId,
        opening_guard: OwnedMutexGuard<()>,
    ) -> RequestResult<Arc<Entry>> {
        let record = (self.0.node.find_record(task_id)).ok_or_else(crate::http::reject_route)?;
        let mut later = self.0.later.write();
        if let Some(entry) = later.entries.get(&task_id) {
            return Ok(entry.clone());
        }
        let entry = (self.start_task(&mut later, &record)).map_err(|error| {
            RequestError::new(
                ErrorCode::Unavailable,
                format!("this aggregator cannot serve the task: {error}"),
            )
        })?;
        // The budget always has room for the results of one ended task.
        let max_other_count = match self.0.node.staging_budget.is_overcommitted() {
            true => 0,
            false => MAX_READ_ONLY_COUNT - usize::from(record.has_ended),
        };
        let others = (later.entries.iter())
            .filter(|&(&id, entry)| id != task_id && entry.get_context().is_read_only);
        let mut others = Vec::from_iter(others.map(|(&id, entry)| (*entry.last_used.lock(), id)));
        others.sort();
        let evicted = (others.iter().rev().skip(max_other_count))
            .filter_map(|(_, id)| later.entries.remove(id));
        let evicted = Vec::from_iter(evicted);
        if !evicted.is_empty() {
            // The new runtime must not fill its caches before the evicted ones have stopped.
            let write_guard = entry.request_lock.clone().try_write_owned();
            let (node, deadline) = (self.0.node.clone(), Instant::now() + EVICTION_TIMEOUT);
            self.send_job(async move {
                for other in evicted {
                    let _guard_or_elapsed = timeout_at(deadline, other.request_lock.write()).await;
                    other.stop(&node);
                }
                drop((write_guard, opening_guard));
                Ok(())
            });
        }
        self.0.task_opened.notify_waiters();
        Ok(entry)
    }

    fn send_job(&self, job: impl Future<Output = Result<()>> + Send + 'static) {
        // Without a receiver, the process has ended.
        let _ = self.0.jobs.unbounded_send(job.boxed());
    }

    /// Restarts the task after each error that concerns it alone, until it is removed.
    async fn supervise_task(self, entry: Arc<Entry>) -> Result<()> {
        loop {
            let running = entry.current.lock().clone();
            let Some(error) = self.run_jobs(&running).await else {
                return Ok(());
            };
            let mut context = entry.get_context();
            let name = context.name.clone();
            let task = name.as_deref();
            let has_failed = match &error {
                AggregatorError::State(StateError::Reshaped(versions)) => {
                    tracing::info!(task, "restarting the task for its new spec");
                    let reopened = self.0.node.reopen_task(&context, versions);
                    (reopened.map(|reopened| context = reopened.into()))
                        .inspect_err(|error| context.failures.report_failure("start task", error))
                        .is_err()
                }
                AggregatorError::State(StateError::EpochChanged) => {
                    tracing::info!(task, "restarting the task in the ledger's new epoch");
                    false
                }
                // The supervisor of a process whose only task fails must see that.
                _ if error.is_confined_to_task() && !self.0.later.read().entries.is_empty() => {
                    tracing::error!(task, %error, "the task has failed, and will restart");
                    context.metrics.task_failures.inc();
                    true
                }
                _ => return Err(error),
            };
            let successor = entry.replace_runtime(&self.0.node, &context);
            drop(running);
            successor.runtime.lifecycle.set_failed(has_failed);
            let delay = sleep(if has_failed {
                FAILURE_DELAY
            } else {
                RETRY_INTERVAL
            });
            entry.removed.run_until_cancelled(delay).await;
            successor.runtime.lifecycle.set_failed(false);
        }
    }

    /// Returns the first error of a job once all have ended, or `None` if the task was removed.
    async fn run_jobs(&self, running: &RunningTask) -> Option<AggregatorError> {
        let _stop_guard = running.stopped.clone().drop_guard();
        let opening = running
            .stopped
            .run_until_cancelled(running.runtime.wait_until_open());
        if let Err(error) = opening.await? {
            return Some(error);
        }
        let (sender, mut errors) = mpsc::unbounded_channel();
        for job in running.runtime.build_jobs() {
            let (sender, stopped) = (sender.clone(), running.stopped.clone());
            self.send_job(async move {
                if let Some(Err(error)) = stopped.run_until_cancelled(job).await {
                    let _ = sender.send(error);
                    stopped.cancel();
                }
                Ok(())
            });
        }
        drop(sender);
        let first_error = errors.recv().await;
        while errors.recv().await.is_some() {}
        first_error
    }
}

impl Entry {
    fn new(node: &Arc<NodeContext>, context: TaskContext) -> Arc<Self> {
        let (context, removed) = (Arc::new(context), CancellationToken::new());
        Arc::new(Self {
            last_used: Mutex::new(Instant::now()),
            current: Mutex::new(RunningTask::new(node, &context, &removed)),
            request_lock: Arc::default(),
            removed,
        })
    }

    /// Ends the task's jobs and requests, as a crash would.
    fn stop(&self, node: &NodeContext) {
        let current = self.current.lock();
        self.removed.cancel();
        node.later_reporters
            .lock()
            .remove(&current.runtime.task.trust.task.id());
    }

    fn get_context(&self) -> Arc<TaskContext> {
        self.current.lock().runtime.task.clone()
    }

    fn replace_runtime(
        &self,
        node: &Arc<NodeContext>,
        context: &Arc<TaskContext>,
    ) -> Arc<RunningTask> {
        let mut current = self.current.lock();
        if !self.removed.is_cancelled() {
            *current = RunningTask::new(node, context, &self.removed);
        }
        current.clone()
    }
}

impl RunningTask {
    fn new(
        node: &Arc<NodeContext>,
        context: &Arc<TaskContext>,
        removed: &CancellationToken,
    ) -> Arc<Self> {
        let runtime = TaskRuntime::new(node.clone(), context.clone());
        let reporter = runtime.build_reporter();
        if !context.is_first() && !context.is_read_only {
            (node.later_reporters.lock()).insert(context.trust.task.id(), reporter.clone());
        }
        Arc::new(Self {
            router: runtime.build_router(reporter),
            runtime,
            stopped: removed.child_token(),
        })
    }
}

async fn route_request(State(registry): State<TaskRegistry>, request: Request) -> Response {
    let (running, _request_guard) = match registry.select_task(request.uri().path()).await {
        Ok(selected) => selected,
        Err(error) => {
            return registry
                .0
                .first
                .current
                .lock()
                .runtime
                .build_error_replies()
                .finish_reply(request.method(), error.into_response());
        }
    };
    let response = running.router.clone().oneshot(request);
    match running.stopped.run_until_cancelled(response).await {
        Some(response) => response.into_response(),
        None => reject_stopped_task(),
    }
}

fn hash_url_key(segment: &str) -> KeyHash {
    blake3::hash(segment.as_bytes()).into()
}
