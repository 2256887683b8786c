//! Starts, restarts and stops the runtime of each task, and passes each request to the one that its path names.
//!
//! A runtime is never reused. Its successor has a new process id and reads the ledger anew, like a new process.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::BoxFuture;
use onesum_protocol::{TaskId, Trust};
use onesum_state::StateError;
use onesum_state::retry::RETRY_INTERVAL;
use parking_lot::{Mutex, RwLock};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::error::{AggregatorError, Result};
use crate::http::{find_url_key, reject_stopped_task};
use crate::node::{NodeContext, TaskContext};
use crate::task_runtime::TaskRuntime;

/// How long a task that has failed stays stopped.
const FAILURE_DELAY: Duration = Duration::from_secs(5);

/// Background work that the caller must run concurrently. An error means that the process must exit.
pub type Job = BoxFuture<'static, Result<(), AggregatorError>>;

/// The tasks that one aggregator serves. Clones share them.
///
/// It always has the deployment's first task. No command creates another yet, so only tests start one.
#[derive(Clone)]
pub struct TaskRegistry(Arc<Shared>);

struct Shared {
    node: Arc<NodeContext>,
    first: Arc<Entry>,
    /// By the hash of the URL key, so that the time of a lookup reveals no common prefix.
    later: RwLock<BTreeMap<[u8; 32], Arc<Entry>>>,
    jobs: UnboundedSender<Job>,
}

struct Entry {
    context: Arc<TaskContext>,
    current: Mutex<Arc<RunningTask>>,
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
        }));
        registry.send_job(registry.clone().supervise_task(first));
        Ok((registry, receiver))
    }

    /// Starts to serve the task of `trust`, which the replicas' log must have. `name` labels its metrics.
    ///
    /// It fails, and changes nothing, if the memory budget
    /// is too small, or if a running task has the same name, id or URL key.
    pub fn start_task(&self, name: &str, trust: Trust) -> Result<(), AggregatorError> {
        let (node, mut later) = (&self.0.node, self.0.later.write());
        let entries = Vec::from_iter([&self.0.first].into_iter().chain(later.values()).cloned());
        let has_conflict = entries.iter().map(|entry| &entry.context).any(|other| {
            other.name.as_deref().unwrap_or_default() == name
                || other.trust.task.id() == trust.task.id()
        });
        if has_conflict {
            return Err(AggregatorError::Config(format!(
                "cannot start task {name:?}: a running task has its name, id or url_key"
            )));
        }
        let entry = Entry::new(node, node.open_task(Some(name.into()), trust)?);
        later.insert(
            hash_url_key(&entry.context.url_key.to_segment()),
            entry.clone(),
        );
        self.send_job(self.clone().supervise_task(entry));
        Ok(())
    }

    /// Stops serving a task that [`Self::start_task`] has started, as a crash would, and returns its memory
    /// to the others. Returns `false` if there is none.
    pub fn stop_task(&self, task_id: TaskId) -> bool {
        let mut later = self.0.later.write();
        let has_id = |_: &_, entry: &mut Arc<Entry>| entry.context.trust.task.id() == task_id;
        let Some((_, entry)) = later.extract_if(.., has_id).next() else {
            return false;
        };
        let current = entry.current.lock();
        entry.removed.cancel();
        self.0.node.later_reporters.lock().remove(&task_id);
        drop(current);
        true
    }

    pub(crate) fn build_router(&self) -> Router {
        Router::new()
            .fallback(route_request)
            .with_state(self.clone())
    }

    /// Returns the current runtime of the task with `url_key`, or of the first task.
    #[cfg(test)]
    pub(crate) fn get_runtime(&self, url_key: Option<&str>) -> Arc<TaskRuntime> {
        self.select_task(url_key).runtime.clone()
    }

    /// The first task also answers every path that names no task.
    fn select_task(&self, url_key: Option<&str>) -> Arc<RunningTask> {
        let later = self.0.later.read();
        let entry =
            (url_key.filter(|_| !later.is_empty())).and_then(|key| later.get(&hash_url_key(key)));
        entry.unwrap_or(&self.0.first).current.lock().clone()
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
            let task = entry.context.name.as_deref();
            let has_failed = match &error {
                AggregatorError::State(StateError::EpochChanged) => {
                    tracing::info!(task, "restarting the task in the ledger's new epoch");
                    false
                }
                // The supervisor of a process whose only task fails must see that.
                _ if error.is_confined_to_task() && !self.0.later.read().is_empty() => {
                    tracing::error!(task, %error, "the task has failed, and will restart");
                    entry.context.metrics.task_failures.inc();
                    true
                }
                _ => return Err(error),
            };
            let successor = entry.replace_runtime(&self.0.node);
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
            current: Mutex::new(RunningTask::new(node, &context, &removed)),
            context,
            removed,
        })
    }

    fn replace_runtime(&self, node: &Arc<NodeContext>) -> Arc<RunningTask> {
        let mut current = self.current.lock();
        if !self.removed.is_cancelled() {
            *current = RunningTask::new(node, &self.context, &self.removed);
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
        if !context.is_first() {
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
    let running = registry.select_task(find_url_key(request.uri().path()));
    let response = running.router.clone().oneshot(request);
    match running.stopped.run_until_cancelled(response).await {
        Some(response) => response.into_response(),
        None => reject_stopped_task(),
    }
}

fn hash_url_key(segment: &str) -> [u8; 32] {
    blake3::hash(segment.as_bytes()).into()
}
