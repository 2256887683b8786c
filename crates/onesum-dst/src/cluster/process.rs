//! One start of one aggregator, or an operator's command. Its tasks, request handlers and calls all pass through it, so that
//! a pause suspends them and a crash ends them.

use std::future::pending;
use std::pin::pin;

use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tracing::{Instrument, Span};

use crate::network::{ConnectionError, Host, HostFault, Network};
use crate::processor::Work;

#[derive(Clone)]
pub(super) struct Process {
    pub host: Host,
    pub exited: CancellationToken,
    network: Network,
    span: Span,
}

/// The public API of a process.
#[derive(Clone)]
pub(super) struct Listener {
    pub process: Process,
    pub router: axum::Router,
    pub requests: TaskTracker,
}

impl Process {
    pub fn new(network: Network, host: Host) -> Self {
        Self {
            host,
            exited: CancellationToken::new(),
            network,
            span: tracing::info_span!("process", ?host),
        }
    }

    /// Polls `future` whenever the process is not paused. Returns `None` once it has exited.
    pub async fn run_future<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let mut future = pin!(future.instrument(self.span.clone()));
        loop {
            tokio::select! {
                biased;
                () = self.exited.cancelled() => return None,
                () = self.network.wait_for_fault(self.host, HostFault::Pause) => {}
                output = &mut future => return Some(output),
            }
            self.exited
                .run_until_cancelled(self.wait_for_resume())
                .await;
        }
    }

    /// Sends a request to `target`. Tasks that the product spawns itself outlive a crash and run
    /// during a pause, so this is where they stop: they can neither send nor receive.
    pub async fn send_request<T: Send + 'static>(
        &self,
        target: Host,
        effect: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, ConnectionError> {
        self.wait_until_running().await;
        let result = self.network.send_request(self.host, target, effect).await;
        self.network.run_work(self.host, Work::Reply).await;
        self.wait_until_running().await;
        result
    }

    async fn wait_until_running(&self) {
        self.wait_for_resume().await;
        if self.exited.is_cancelled() {
            pending().await
        }
    }

    async fn wait_for_resume(&self) {
        self.network
            .wait_for_recovery(self.host, &[HostFault::Pause])
            .await;
    }
}
