//! Notices a halt of the service, which no wait ends.

use std::future::pending;
use std::time::Duration;

use onesum_client::{HttpTransport, Transport, join_url};
use onesum_protocol::api::{STATUS_PATH, Status};
use tokio::time::{sleep, timeout};
use url::Url;

use crate::phone::collect_body;
use crate::target::Target;
use crate::{Scenario, SimulationError};

/// The start of each `unready_reason` that needs `onesum recover`.
const HALT_PREFIX: &str = "the task is halted";
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_TIMEOUT: Duration = Duration::from_secs(3);
/// This many statuses in a row must report a halt, so that one aggregator's outdated view ends no run.
const HALTED_STATUS_COUNT: usize = 3;

/// Asks the aggregators for their status in turn.
pub(crate) struct HaltWatcher {
    transport: HttpTransport,
    urls: Vec<Url>,
    /// The tasks that the run creates. The halt of another does not affect it.
    created_task_names: Vec<String>,
}

impl HaltWatcher {
    /// Never reports a halt unless `is_enabled`.
    pub fn new(
        scenario: &Scenario,
        target: &Target,
        is_enabled: bool,
    ) -> Result<Self, SimulationError> {
        let plans = scenario.plan_tasks(target.trust.task.parameters().dimension);
        Ok(Self {
            created_task_names: Vec::from_iter(plans.into_iter().map(|plan| plan.name)),
            transport: HttpTransport::new(target.trust.tls_authority.as_deref(), &target.urls)?,
            urls: Vec::from_iter(target.urls.iter().filter(|_| is_enabled).cloned()),
        })
    }

    /// Returns the error that names the halt, once there is one.
    pub async fn wait_for_halt(&self) -> SimulationError {
        let mut halted_count = 0;
        for url in self.urls.iter().cycle() {
            sleep(POLL_INTERVAL).await;
            let Ok(Some(status)) = timeout(POLL_TIMEOUT, self.fetch_status(url)).await else {
                continue;
            };
            match self.find_halt(status) {
                None => halted_count = 0,
                Some(_) if halted_count + 1 < HALTED_STATUS_COUNT => halted_count += 1,
                Some(error) => return error,
            }
        }
        pending().await
    }

    fn find_halt(&self, status: Status) -> Option<SimulationError> {
        let is_halt = |reason: &String| reason.starts_with(HALT_PREFIX);
        if let Some(reason) = status.unready_reason.filter(is_halt) {
            return Some(SimulationError::Halted(reason));
        }
        (status.tasks.into_iter())
            .filter(|task| self.created_task_names.contains(&task.name))
            .find_map(|task| {
                let reason = task.unready_reason.filter(is_halt)?;
                Some(SimulationError::CreatedTaskHalted {
                    name: task.name,
                    reason,
                })
            })
    }

    async fn fetch_status(&self, url: &Url) -> Option<Status> {
        let request = http::Request::get(join_url(url, STATUS_PATH)).body(None);
        let reply = self.transport.send(request.ok()?).await.ok()?;
        serde_json::from_slice(&collect_body(reply.into_body()).await.ok()?).ok()
    }
}
