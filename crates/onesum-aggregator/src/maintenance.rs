//! Periodic work that no request waits for: probes, eviction, garbage collection and repair.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use onesum_protocol::RoundNumber;
use onesum_protocol::api::{ReplicaStatus, StoreStatus};
use tokio::time::{sleep, timeout};

use crate::blobs::{
    CHECKPOINTS, OUTCOME_GROUP_SIZE, RESULTS, WATERMARKS, build_outcome_directory,
    build_outcome_group_directory, build_round_directory, parse_round,
};
use crate::error::Result;
use crate::ledger::Head;
use crate::node::Node;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const STAGING_SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// The longest time between two passes of maintenance. A pass also follows each outcome.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(15);

/// The time between two scrubs. Each reads all copies of one result and of one certificate.
const SCRUB_INTERVAL: Duration = Duration::from_secs(60);

/// Leaves the stores' threads and connections free for checkpoints while a backlog is deleted.
const CONCURRENT_DELETE_COUNT: usize = 4;

/// Keeps the stores' status current. It decides readiness while no checkpoint is being written.
pub(crate) async fn run_store_probe(node: Arc<Node>) -> Result<()> {
    loop {
        let backends = node.blobs.check_backends().await.into_iter().enumerate();
        let stores = backends.map(|(index, backend)| StoreStatus {
            name: format!("store-{index}"),
            error: backend
                .error
                .map(|error| redact_error(&node, "store probe", &backend.name, &error)),
        });
        *node.health.stores.lock() = stores.collect();
        sleep(PROBE_INTERVAL).await;
    }
}

/// Keeps the replicas' status current, and catches up those that restarted. A probe follows each
/// outcome, since that changes every replica's `next_round`.
pub(crate) async fn run_replica_probe(node: Arc<Node>) -> Result<()> {
    loop {
        let head = node.view.head();
        // The probe may precede the leader's relay of this outcome, so it delivers the outcome too.
        if let Some(certificate) = head.as_deref().and_then(Head::last_certificate) {
            node.quorum.observe_outcome(certificate);
        }
        let replicas = node.quorum.probe_replicas().await.into_iter().enumerate();
        let replicas = replicas.map(|(index, result)| match result {
            Ok(state) => ReplicaStatus {
                error: None,
                next_round: Some(state.next_round),
                peak_memory_bytes: state.peak_memory_bytes,
            },
            Err(error) => ReplicaStatus {
                error: Some(redact_error(
                    &node,
                    "replica probe",
                    &index.to_string(),
                    &error.to_string(),
                )),
                ..ReplicaStatus::default()
            },
        });
        *node.health.replicas.lock() = replicas.collect();
        let pending_round = head.map_or(RoundNumber::FIRST, |head| head.pending_round());
        wait_for_outcome(&node, pending_round, PROBE_INTERVAL).await;
    }
}

/// Waits until the ledger shows the outcome of `round`, or for `max_delay`.
async fn wait_for_outcome(node: &Node, round: RoundNumber, max_delay: Duration) {
    let outcome = node.view.wait_for(|head| head.pending_round() > round);
    let _ = timeout(max_delay, outcome).await;
}

/// Logs a probe's error, and returns text for the public status that names no address or path.
fn redact_error(node: &Node, step: &'static str, component: &str, error: &str) -> String {
    if node.health.should_log(step) {
        tracing::warn!(step, component, error, "a component is unavailable");
    }
    "unavailable; see this aggregator's log".into()
}

/// Evicts idle uploads, and ends those of a round as soon as it closes.
pub(crate) async fn run_staging_sweeper(node: Arc<Node>) -> Result<()> {
    loop {
        let open_round = node.view.wait_for(|_| true).await.open_round();
        node.staging.sweep(open_round);
        let _ = timeout(
            STAGING_SWEEP_INTERVAL,
            node.view.wait_for(|head| head.open_round() > open_round),
        )
        .await;
    }
}

/// On the leader, settles the last outcome, deletes obsolete blobs, restores missing copies and
/// compacts the ledger.
pub(crate) async fn run_storage_maintenance(node: Arc<Node>) -> Result<()> {
    let node = &*node;
    // No step waits for another: an enclave outage must not stop repair, and the repair of an empty
    // store must not let the ledger grow.
    tokio::try_join!(
        repeat_step(node, |head, _| async move {
            node.settle_last_outcome(&head).await
        }),
        repeat_step(node, |head, pass_index| async move {
            maintain_blobs(node, &head, pass_index).await
        }),
        repeat_step(node, |_, _| async { Ok(node.ledger.maintain().await?) }),
    )
    .map(drop)
}

/// On the leader, runs `step` with the head and a pass index after each outcome and at least every
/// [`MAINTENANCE_INTERVAL`], until a fatal error.
///
/// Full stores leave no node fit to lead, so a node whose writes fail runs it too.
async fn repeat_step<F: Future<Output = Result<()>>>(
    node: &Node,
    step: impl Fn(Arc<Head>, u64) -> F,
) -> Result<()> {
    for pass_index in rand::random::<u32>().into().. {
        let head = node
            .view
            .wait_for(|head| {
                head.clock.value.leader == node.id || !node.health.has_store_majority()
            })
            .await;
        let pending_round = head.pending_round();
        if let Err(error) = step(head, pass_index).await {
            node.back_off("maintain", error).await?;
        }
        wait_for_outcome(node, pending_round, MAINTENANCE_INTERVAL).await;
    }
    Ok(())
}

/// On the leader, checks the copies of randomly drawn finished rounds. Repair only compares
/// listings, so damage to a blob that nobody downloads would accumulate until no copy is intact.
pub(crate) async fn run_scrubber(node: Arc<Node>) -> Result<()> {
    loop {
        let head = node
            .view
            .wait_for(|head| head.clock.value.leader == node.id)
            .await;
        if let Some(last_round) = head.pending_round().previous()
            && let Err(error) = scrub_random_rounds(&node, last_round).await
        {
            node.back_off("scrub", error).await?;
        }
        sleep(SCRUB_INTERVAL).await;
    }
}

async fn scrub_random_rounds(node: &Node, last_round: RoundNumber) -> Result<()> {
    let draw_round = |round_count: u64| {
        RoundNumber(last_round.0 - rand::random_range(0..round_count.clamp(1, last_round.0)))
    };
    for directory in [
        build_outcome_directory(draw_round(last_round.0)),
        build_round_directory(RESULTS, draw_round(node.settings.retained_rounds)),
    ] {
        let report = node.blobs.scrub(&directory).await?;
        node.metrics
            .repaired_blobs
            .inc_by(report.copied_count as u64);
        for name in report.unrecoverable {
            tracing::warn!(%name, "no store has an intact copy; restore it unless it has just expired");
        }
    }
    Ok(())
}

async fn maintain_blobs(node: &Node, head: &Head, pass_index: u64) -> Result<()> {
    // Listing finds what a crash, a paused writer or an absent store left behind.
    delete_rounds(node, CHECKPOINTS, |round| round < head.pending_round()).await?;
    delete_rounds(node, WATERMARKS, |round| round < head.pending_round()).await?;
    delete_rounds(node, RESULTS, |round| node.is_expired(head, round)).await?;

    // Each pass takes the newest group of certificates and, in rotation, one of the others.
    let newest_group = head.pending_round().0 / OUTCOME_GROUP_SIZE;
    let groups = [Some(newest_group), pass_index.checked_rem(newest_group)]
        .into_iter()
        .flatten();
    for directory in [CHECKPOINTS, WATERMARKS, RESULTS]
        .map(String::from)
        .into_iter()
        .chain(groups.map(build_outcome_group_directory))
    {
        let copied_count = node.blobs.repair(&directory).await?.copied_count;
        node.metrics.repaired_blobs.inc_by(copied_count as u64);
    }
    Ok(())
}

async fn delete_rounds(
    node: &Node,
    directory: &str,
    is_obsolete: impl Fn(RoundNumber) -> bool,
) -> Result<()> {
    let names = node.blobs.list(directory).await?;
    let obsolete_names = names
        .iter()
        .filter(|name| parse_round(name).is_some_and(&is_obsolete));
    let deletions: Vec<_> = obsolete_names.map(|name| node.blobs.delete(name)).collect();
    futures::stream::iter(deletions)
        .buffer_unordered(CONCURRENT_DELETE_COUNT)
        .try_collect::<()>()
        .await?;
    Ok(())
}
