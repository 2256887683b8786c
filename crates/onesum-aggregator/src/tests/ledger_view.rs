//! A view whose watch lags, fails, or follows a ledger that is compacted or restored.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{DeviceId, Document, RoundNumber};
use onesum_state::ledger::{LedgerView, RoundTimerRecord, keys};
use onesum_storage::testing::{CallKind, Fault, FaultHandle, FaultInjector};
use onesum_storage::{Ledger, Transaction};
use onesum_testing::wait_for_value;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::harness::{Cluster, crash, get_code};
use crate::StateError;
use crate::task_runtime::TaskRuntime;

const ROUND: RoundNumber = RoundNumber::FIRST;

/// A view with its follower, and no other part.
pub(super) struct TestView {
    pub view: Arc<LedgerView>,
    pub faults: FaultInjector,
    pub follower: AbortOnDropHandle<Result<(), StateError>>,
}

impl TestView {
    /// Returns once the view has a head.
    pub async fn start(cluster: &Cluster) -> Self {
        let started = Self::spawn(cluster);
        started.view.refresh().await.unwrap();
        started.faults.take_calls();
        started
    }

    pub fn spawn(cluster: &Cluster) -> Self {
        let faults = FaultInjector::new();
        let node =
            TaskRuntime::create_first(cluster.settings.clone(), cluster.open_dependencies(&faults))
                .unwrap();
        let follower = AbortOnDropHandle::new(tokio::spawn(node.build_follower().run()));
        Self {
            view: node.view.clone(),
            faults,
            follower,
        }
    }

    /// Counts the position reads and the snapshots since the last call.
    fn take_read_counts(&self) -> (usize, usize) {
        let scans =
            (self.faults.take_calls().into_iter()).filter(|call| call.kind == CallKind::Scan);
        let (positions, snapshots): (Vec<_>, Vec<_>) = scans.partition(|call| call.keys.is_empty());
        (positions.len(), snapshots.len())
    }

    async fn assert_rewound(self) {
        tokio::select! {
            result = self.follower => assert!(matches!(result, Ok(Err(StateError::LedgerRewound)))),
            Ok(_) = self.view.refresh() => panic!("the view was confirmed after the restore"),
        }
    }
}

pub(super) fn block_watch(faults: &FaultInjector) -> FaultHandle {
    faults.inject_always(Fault::BlockBefore, |call| call.kind == CallKind::Watch)
}

async fn tick_clock(cluster: &Cluster) -> u64 {
    let clock = cluster.read_head().await.clock.value;
    let tick_count = clock.tick_count + 1;
    let put = Transaction::new().put(
        keys::CLOCK,
        RoundTimerRecord {
            tick_count,
            ..clock
        }
        .to_bytes(),
    );
    let _applied = cluster.ledger.commit(put).await.unwrap();
    tick_count
}

#[tokio::test(start_paused = true)]
async fn writes_reach_the_view_without_a_read() {
    let cluster = Cluster::new(2);
    let node = TestView::start(&cluster).await;
    cluster.close_round().await;
    node.view.wait_for(|head| head.open_round() > ROUND).await;
    assert!(node.view.get_log(ROUND).unwrap().is_complete());
    assert_eq!(node.take_read_counts(), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn requests_cause_at_most_twenty_reads_a_second() {
    let node = TestView::start(&Cluster::new(2)).await;
    let refresh_after = async |delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        node.view.refresh().await.unwrap();
    };
    join_all((0..1_000).map(refresh_after)).await;
    let (position_count, snapshot_count) = node.take_read_counts();
    assert!(position_count <= 21, "{position_count}");
    assert_eq!(snapshot_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_silent_watch_is_not_opened_again_while_bytes_arrive() {
    let cluster = Cluster::new(2);
    let node = TestView::start(&cluster).await;
    let delivery = block_watch(&node.faults);
    let tick_count = tick_clock(&cluster).await;
    let receive_commit = async {
        for _ in 0..60 {
            sleep(Duration::from_millis(500)).await;
            node.faults.add_received_bytes(10_000);
        }
        assert_eq!(delivery.get_trigger_count(), 1);
        delivery.release().await;
    };
    let (head, ()) = tokio::join!(node.view.refresh(), receive_commit);
    assert_eq!(head.unwrap().clock.value.tick_count, tick_count);
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_fails_or_falls_silent_continues_without_a_snapshot() {
    for fault in [Fault::FailBefore, Fault::BlockBefore] {
        let cluster = Cluster::new(2);
        let node = TestView::start(&cluster).await;
        let delivery = (node.faults).inject_once(fault, |call| call.kind == CallKind::Watch);
        let tick_count = tick_clock(&cluster).await;
        delivery.wait_until_triggered().await;
        cluster.ledger.maintain().await.unwrap();
        let head = node.view.refresh().await;
        assert_eq!(head.unwrap().clock.value.tick_count, tick_count);
        assert_eq!(node.take_read_counts().1, 0, "{fault:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_watch_stays_silent_denies_no_receipt_and_becomes_unready() {
    let cluster = Cluster::new(2);
    let (current, stale) = (cluster.start_node().await, cluster.start_node().await);
    cluster.fetch_open_round(&stale).await;
    let watch = block_watch(&stale.faults);
    let phones = cluster.fill_round(&current, 1).await;
    let path = phones[0].build_path();
    assert_eq!(
        get_code(stale.get(&path).await),
        Some(ErrorCode::Unavailable)
    );
    wait_for_value(async || {
        stale
            .get(onesum_protocol::api::CURRENT_ROUND_PATH)
            .await
            .err()
    })
    .await;

    watch.release().await;
    cluster.assert_receipt(
        &phones[0],
        &wait_for_value(async || stale.get(&path).await.ok()).await,
    );
}

/// The view must neither show the finished round open without its members, nor mark its log complete.
#[tokio::test(flavor = "multi_thread")]
async fn a_view_that_missed_compacted_commits_continues_from_a_snapshot() {
    let cluster = Cluster::new(2);
    let writer = cluster.start_node().await;
    cluster.fill_round(&writer, 1).await;
    let node = TestView::start(&cluster).await;
    let first_log = node.view.get_log(ROUND).unwrap();
    let watch = block_watch(&node.faults);
    let snapshots =
        (node.faults).inject_always(Fault::BlockBefore, |call| call.kind == CallKind::Scan);
    cluster.fill_round(&writer, 1).await;
    cluster.close_round().await;
    cluster.fetch_outcome(&writer, ROUND).await;
    cluster.fill_round(&writer, 3).await;
    for _ in 0..2 {
        cluster.ledger.maintain().await.unwrap();
    }
    snapshots.release().await;
    watch.release().await;

    assert_eq!(
        node.view.refresh().await.unwrap().pending_round(),
        ROUND.next()
    );
    assert_eq!(node.view.get_log(ROUND.next()).unwrap().count_members(), 3);
    assert!(!first_log.is_complete());
    assert_eq!(node.take_read_counts().1, 1);
}

/// The restore changes nothing in the head, and the ledger then passes the view's version again.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_removes_only_batches_is_detected() {
    for (kept_count, later_commit_count) in [(0, 0), (1, 0), (1, 1_000)] {
        let cluster = Cluster::new(2);
        let writer = cluster.start_node().await;
        cluster.fill_round(&writer, kept_count).await;
        let prefix = keys::build_log_prefix(ROUND);
        let kept = cluster.ledger.scan(&prefix, "").await.unwrap();
        cluster.fill_round(&writer, 1).await;
        crash(writer).await;
        let backup = cluster.ledger.create_snapshot();
        let _applied = (cluster.ledger.commit(Transaction::new().put("other", ""))).await;
        let node = TestView::start(&cluster).await;

        let lost = backup
            .scan(&prefix, "")
            .await
            .unwrap()
            .split_off(kept.len());
        let deletion = (lost.into_iter().map(|record| record.key))
            .fold(Transaction::new(), Transaction::delete);
        let _applied = backup.commit(deletion).await.unwrap();
        for _ in 0..later_commit_count {
            let _applied = backup.commit(Transaction::new().put("other", "")).await;
        }
        cluster.ledger.restore_snapshot(&backup);
        node.assert_rewound().await;
    }
}

/// Only the read of the position can show this restore, since the watch never reports it.
#[tokio::test(start_paused = true)]
async fn a_restore_behind_a_silent_watch_is_detected() {
    for later_commit_count in [0, 1, 5] {
        let cluster = Cluster::new(2);
        let node = TestView::start(&cluster).await;
        let backup = cluster.ledger.create_snapshot();
        tick_clock(&cluster).await;
        node.view.refresh().await.unwrap();
        let watch = block_watch(&node.faults);
        tick_clock(&cluster).await;
        watch.wait_until_triggered().await;

        for _ in 0..later_commit_count {
            let _applied = backup.commit(Transaction::new().put("other", "")).await;
        }
        cluster.ledger.restore_snapshot(&backup);
        node.assert_rewound().await;
    }
}

/// No node writes the clock here, as while all of them restart their task.
#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_loses_only_a_revocation_is_detected() {
    let cluster = Cluster::new(2);
    crash(cluster.start_node().await).await;
    let admin = cluster.verify_ledger().await;
    let backup = cluster.ledger.create_snapshot();
    admin.revoke_devices(&[DeviceId([1; 16])]).await.unwrap();
    let node = TestView::start(&cluster).await;

    cluster.ledger.restore_snapshot(&backup);
    node.assert_rewound().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_of_an_unfinished_rounds_log_is_detected() {
    let cluster = Cluster::new(2);
    let writer = cluster.start_node().await;
    cluster.fill_round(&writer, 1).await;
    let node = TestView::start(&cluster).await;
    let deletion = Transaction::new().delete_prefix(keys::build_log_prefix(ROUND));
    let _applied = cluster.ledger.commit(deletion).await.unwrap();
    node.assert_rewound().await;
}

/// Every node's watch delivers a whole commit before the next, so a large one delays all receipts.
#[tokio::test(flavor = "multi_thread")]
async fn a_finished_rounds_records_are_deleted_in_small_commits() {
    const RECORD_COUNT: usize = 250;
    let cluster = Cluster::new(2);
    let _node = cluster.start_node().await;
    let prefix = keys::build_round_prefix(ROUND) + "unused/";
    for index in 0..RECORD_COUNT {
        let put = Transaction::new().put(format!("{prefix}{index}"), "");
        let _applied = cluster.ledger.commit(put).await.unwrap();
    }
    let position = cluster.ledger.read_snapshot(&[]).await.unwrap().position;
    let (mut commits, mut deleted_count) = (cluster.ledger.watch(position), 0);
    let check_commits = async {
        while deleted_count < RECORD_COUNT {
            let mut changes = commits.next().await.unwrap().unwrap().changes;
            changes.retain(|change| change.key.starts_with(&prefix));
            assert!(changes.len() <= 100, "{} deletions", changes.len());
            deleted_count += changes.len();
        }
    };
    tokio::join!(check_commits, cluster.close_round());
}

#[tokio::test(start_paused = true)]
async fn a_read_without_changes_wakes_only_the_callers_that_wait_for_reads() {
    let cluster = Cluster::new(2);
    let test_view = TestView::start(&cluster).await;
    let (view, call_count) = (&test_view.view, AtomicUsize::default());
    let read_twice = async {
        for _ in 0..2 {
            let head = view.head().unwrap();
            let (later, _) = tokio::join!(biased; view.wait_for_next_head(&head), view.refresh());
            assert!(later.read_at > head.read_at);
        }
    };
    tokio::select! {
        biased;
        _ = view.wait_for(|_| call_count.fetch_add(1, Relaxed) > 0) => panic!("a read woke the caller"),
        () = read_twice => {}
    }
}
