//! Starts an aggregator's tasks, and stops them in order.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use onesum_transport::Server;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::finalization::run_finalizer;
use crate::http::build_router;
use crate::intake::{run_announcer, run_committer, run_loss_detector, run_scheduler};
use crate::maintenance::{
    run_replica_probe, run_scrubber, run_staging_sweeper, run_storage_maintenance, run_store_probe,
};
use crate::node::Node;
use crate::{AggregatorConfig, AggregatorError, Dependencies, Settings};

/// How long a stopping node lets uploads in flight finish. The rest start again at another node.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs an aggregator until `shutdown` is cancelled and the uploads in flight have their receipts.
///
/// An unreachable ledger, store or replica is retried, also at start-up. An error means that this
/// process must not go on; no receipted update depends on it.
pub async fn run_aggregator(
    config: AggregatorConfig,
    shutdown: CancellationToken,
) -> Result<(), AggregatorError> {
    let settings = config.load_settings()?;
    let dependencies = config.open_dependencies(&settings.trust).await?;
    serve_aggregator(
        Server::bind(&config.server).await?,
        settings,
        dependencies,
        shutdown,
    )
    .await
}

/// Like [`run_aggregator`], on parts that the caller opened. Dropping the future acts as a crash.
pub async fn serve_aggregator(
    server: Server,
    settings: Settings,
    dependencies: Dependencies,
    shutdown: CancellationToken,
) -> Result<(), AggregatorError> {
    let node = Arc::new(Node::new(settings, dependencies)?);
    serve_node(server, node, shutdown).await
}

pub(crate) async fn serve_node(
    server: Server,
    node: Arc<Node>,
    shutdown: CancellationToken,
) -> Result<(), AggregatorError> {
    tracing::info!(address = %server.local_address(), process = %node.id, slot_count = node.staging.slot_count(), "aggregator started");

    let mut tasks: JoinSet<_> = Aggregator::from_node(&node).tasks.into_iter().collect();
    let drain = async {
        shutdown.cancelled().await;
        node.health.draining.cancel();
        sleep(DRAIN_TIMEOUT).await;
    };
    // Under overload, uploads must wait for the tasks above, not the other way round.
    let thread_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let serving = server.serve_isolated(
        build_router(Arc::clone(&node)),
        node.health.draining.clone(),
        thread_count,
    );
    tokio::select! {
        result = serving => Ok(result?),
        () = drain => Ok(()),
        Some(result) = tasks.join_next() => result?,
    }
}

/// An aggregator without a listener or a runtime.
pub struct Aggregator {
    /// The public API.
    pub router: axum::Router,
    /// The background tasks. An error from one means that the process must exit.
    pub tasks: Vec<futures::future::BoxFuture<'static, Result<(), AggregatorError>>>,
    /// Cancel it to stop taking uploads.
    pub draining: CancellationToken,
}

impl Aggregator {
    /// Connects the parts. Nothing runs until the tasks are polled.
    pub fn new(settings: Settings, dependencies: Dependencies) -> Result<Self, AggregatorError> {
        Ok(Self::from_node(&Arc::new(Node::new(
            settings,
            dependencies,
        )?)))
    }

    fn from_node(node: &Arc<Node>) -> Self {
        Self {
            router: build_router(Arc::clone(node)),
            draining: node.health.draining.clone(),
            tasks: vec![
                Box::pin(run_scheduler(Arc::clone(node))),
                Box::pin(run_loss_detector(Arc::clone(node))),
                Box::pin(run_announcer(Arc::clone(node))),
                Box::pin(run_committer(Arc::clone(node))),
                Box::pin(run_finalizer(Arc::clone(node))),
                Box::pin(run_staging_sweeper(Arc::clone(node))),
                Box::pin(run_storage_maintenance(Arc::clone(node))),
                Box::pin(run_scrubber(Arc::clone(node))),
                Box::pin(run_store_probe(Arc::clone(node))),
                Box::pin(run_replica_probe(Arc::clone(node))),
            ],
        }
    }
}
