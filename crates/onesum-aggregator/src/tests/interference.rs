//! Slow work of one part, which must neither stall nor multiply that of another.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::TryFutureExt;
use onesum_protocol::api::{self, ErrorCode};
use onesum_protocol::{DeviceId, RoundNumber};
use onesum_runtime::record_progress;
use onesum_state::ledger::Duty;
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_testing::{wait_for_value, wait_until_async};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::harness::{Cluster, get_code, is_outcome_write};
use crate::task_runtime::TaskRuntime;

/// Waits until the leader has written the clock `write_count` more times, at least 0.5 s apart.
async fn wait_for_ticks(cluster: &Cluster, write_count: u64) {
    let read_count = async || cluster.read_head().await.clock.value.tick_count;
    for _ in 0..write_count {
        let earlier_count = read_count().await;
        wait_for_value(async || (read_count().await > earlier_count).then_some(())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_read_of_revocations_stalls_nothing_and_covers_only_the_changed_shard() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let revoked = cluster
        .prepare_phones(&cluster.fetch_open_round(&node).await, 1)
        .remove(0);
    let scan = (node.faults).inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::Scan, "revoked/")
    });
    node.faults.take_calls();
    let admin = cluster.verify_ledger().await;
    admin.revoke_devices(&[revoked.device.id()]).await.unwrap();
    scan.wait_until_triggered().await;

    wait_for_ticks(&cluster, 10).await;
    cluster.fill_round(&node, 1).await;
    scan.release().await;
    wait_for_ticks(&cluster, 2).await;
    assert_eq!(
        get_code(node.upload(&revoked).await),
        Some(ErrorCode::Revoked)
    );
    let calls = node.faults.take_calls().into_iter();
    let scans = calls.filter(|call| call.matches(CallKind::Scan, "revoked/"));
    let prefixes: Vec<_> = scans.flat_map(|call| call.keys).collect();
    assert_eq!(
        prefixes,
        [format!("revoked/{:02x}", revoked.device.id().0[0])]
    );
}

/// Has 16 nodes compete for a duty that never ends. Returns the indices of those that have begun it,
/// and each node's task.
fn start_endless_duty(
    cluster: &Cluster,
    has_progress: bool,
) -> (Arc<Mutex<Vec<usize>>>, Vec<AbortOnDropHandle<()>>) {
    let workers = Arc::<Mutex<Vec<_>>>::default();
    let start_node = |index| {
        let dependencies = cluster.open_dependencies(&FaultInjector::new());
        let node = TaskRuntime::create_first(cluster.settings.clone(), dependencies).unwrap();
        let workers = Arc::clone(&workers);
        AbortOnDropHandle::new(tokio::spawn(async move {
            let attempt = || async {
                workers.lock().push(index);
                loop {
                    sleep(Duration::from_secs(1)).await;
                    if has_progress {
                        record_progress();
                    }
                }
            };
            let lease = node.build_lease(Duty::Finalize);
            tokio::try_join!(
                node.build_follower().run().err_into(),
                lease.run_until_done(attempt)
            )
            .unwrap();
        }))
    };
    let tasks = (0..16).map(start_node).collect();
    (workers, tasks)
}

#[tokio::test(start_paused = true)]
async fn a_slow_duty_attracts_no_other_node_until_it_stops() {
    let (workers, tasks) = start_endless_duty(&Cluster::new(2), true);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(workers.lock().len(), 1);
    tasks[workers.lock()[0]].abort();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(workers.lock().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_duty_that_stalls_on_every_node_attracts_only_a_few() {
    let (workers, _tasks) = start_endless_duty(&Cluster::new(2), false);
    sleep(Duration::from_secs(120)).await;
    assert_eq!(workers.lock().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn another_node_finalizes_while_the_first_is_stalled() {
    let cluster = Cluster::new(2);
    let nodes = [cluster.start_node().await, cluster.start_node().await];
    let phones = cluster.fill_round(&nodes[0], 1_000).await;
    // Any node may be the first. This call has no timeout, and only a finalizer makes it.
    let first_index = Arc::new(OnceLock::new());
    for (index, node) in nodes.iter().enumerate() {
        let first_index = Arc::clone(&first_index);
        (node.faults).inject_always(Fault::BlockBefore, move |call| {
            is_outcome_write(call) && *first_index.get_or_init(|| index) == index
        });
    }
    // The other node would otherwise record the outcome that the replicas hold, without the lease.
    let outcome_writes = (nodes.each_ref())
        .map(|node| (node.faults).inject_always(Fault::BlockBefore, is_outcome_write));
    let read_holder = async || {
        let head = cluster.read_head().await;
        let lease = head.leases.get(&Duty::Finalize);
        (lease.map(|lease| lease.value.holder)).or(head.clock.value.leader)
    };
    let stalled_holder = Some(wait_for_value(read_holder).await);
    cluster.pass_deadline().await;
    wait_until_async("the lease moves", async || {
        read_holder().await != stalled_holder
    })
    .await;
    for outcome_write in outcome_writes {
        outcome_write.release().await;
    }
    cluster.assert_published(&nodes[0], &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lookups_in_old_rounds_leave_the_latest_member_list_cached() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let last_round = RoundNumber(12);
    for round in (1..=last_round.0).map(RoundNumber) {
        cluster.close_round().await;
        cluster.fetch_outcome(&node, round).await;
    }
    let (archive, head) = (
        node.state.upgrade().unwrap().archive.clone(),
        cluster.read_head().await,
    );
    let outcome = archive.load_outcome(&head, last_round).await.unwrap();
    let list = archive.load_members(&head, &outcome).await.unwrap();
    for round in (1..=10).map(RoundNumber).cycle().take(500) {
        let lookup = node
            .get(&api::build_update_path(round, DeviceId([0; 16])))
            .await;
        assert_eq!(get_code(lookup), Some(ErrorCode::RoundClosed));
    }
    assert!(Arc::ptr_eq(
        &list,
        &archive.load_members(&head, &outcome).await.unwrap()
    ));
}
