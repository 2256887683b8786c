//! Nodes that are paused before each of their writes, and resume after an operator's change.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_admin::RepairMode;
use onesum_enclave::message::{Call, Request};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{AbortReason, Digest, Document, RoundNumber, Signed};
use onesum_quorum::testing::TestReplicas;
use onesum_quorum::{LinkError, LinkReply, Quorum, ReplicaLink};
use onesum_storage::testing::{CallKind, Fault, FaultHandle, FaultInjector};
use onesum_testing::wait_for_value;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use super::harness::{Cluster, Phone, TestNode, crash};
use super::joins::wait_until_healthy;
use super::tasks::{connect_task, create_later_task, wait_for_task};

/// The writes with which a node ends an empty round, in order.
const FINALIZATION_WRITES: [(CallKind, &str); 2] = [
    (CallKind::Commit, "head/outcome"),
    (CallKind::Commit, "/announcement"),
];

/// The writes of a node that leads and takes an upload.
const UPLOAD_WRITES: [(CallKind, &str); 4] = [
    (CallKind::PutBlob, "checkpoints/"),
    (CallKind::Commit, "/log/"),
    (CallKind::Commit, "/coverage"),
    (CallKind::Commit, "head/clock"),
];

/// Each stage of a resumption lasts this long, which outlasts the retries of a write.
const STAGE_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
enum Change {
    ReplicaDisks,
    StoreDisks,
    Roster,
    /// With a replica that misses it, and returns before any node runs on the new ledger.
    Activation,
    /// The new ledger takes further members before the nodes resume.
    BusyActivation,
}

struct PausableLink {
    inner: Arc<dyn ReplicaLink>,
    is_paused: watch::Receiver<bool>,
}

#[async_trait]
impl ReplicaLink for PausableLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        drop(
            self.is_paused
                .clone()
                .wait_for(|is_paused| !is_paused)
                .await,
        );
        self.inner.send_request(request).await
    }
}

/// Never delivers the swap of a watermark of more than `max_member_count` members, and records it instead.
struct SwapRecordingLink {
    inner: Arc<dyn ReplicaLink>,
    max_member_count: u32,
    recorded_swap: Mutex<Option<Bytes>>,
}

#[async_trait]
impl ReplicaLink for SwapRecordingLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        if let Request::SwapWatermark { new, .. } = Call::from_bytes(&request).unwrap().request
            && new.statement.members.count > self.max_member_count
        {
            *self.recorded_swap.lock() = Some(request);
            return std::future::pending().await;
        }
        self.inner.send_request(request).await
    }
}

struct DelayedNode {
    node: TestNode,
    faults: FaultInjector,
    is_paused: watch::Sender<bool>,
}

impl DelayedNode {
    async fn spawn(
        cluster: &Cluster,
        faults: FaultInjector,
        is_paused: watch::Sender<bool>,
    ) -> Self {
        let links = cluster.enclave.to_links().into_iter().map(|inner| {
            let is_paused = is_paused.subscribe();
            Arc::new(PausableLink { inner, is_paused }) as _
        });
        let mut dependencies = cluster.open_dependencies(&faults);
        dependencies.quorum = Quorum::with_links(cluster.trust().clone(), links);
        let node = (cluster.spawn_node_with(|default| *default = dependencies)).await;
        Self {
            node,
            faults,
            is_paused,
        }
    }
}

/// From the first call of `kind` to a key with `fragment`, no call reaches the storage or a replica.
fn pause_before(
    faults: &FaultInjector,
    is_paused: &watch::Sender<bool>,
    (kind, fragment): (CallKind, &'static str),
    is_created_task: bool,
) -> FaultHandle {
    let is_paused = is_paused.clone();
    faults.inject_always(Fault::BlockBefore, move |call| {
        let is_selected =
            |key: &String| key.contains(fragment) && key.starts_with("tasks/") == is_created_task;
        if call.kind == kind && call.keys.iter().any(is_selected) {
            is_paused.send_replace(true);
        }
        *is_paused.borrow()
    })
}

/// Leaves one node paused before each write of `task`. Returns them, and the phones that uploaded to them.
async fn pause_nodes(
    first: &Cluster,
    task: &Cluster,
) -> (Vec<(DelayedNode, FaultHandle)>, Vec<Phone>) {
    let is_created_task = task.trust().task.definition().is_some();
    let (mut nodes, mut phones) = (Vec::new(), Vec::new());
    for write in FINALIZATION_WRITES {
        let (faults, is_paused) = (FaultInjector::new(), watch::Sender::new(false));
        let pause = pause_before(&faults, &is_paused, write, is_created_task);
        let delayed = DelayedNode::spawn(first, faults, is_paused).await;
        if nodes.is_empty() {
            wait_for_node(&delayed.node, task).await;
            task.close_round().await;
        }
        pause.wait_until_triggered().await;
        nodes.push((delayed, pause));
    }
    for write in UPLOAD_WRITES {
        let delayed =
            DelayedNode::spawn(first, FaultInjector::new(), watch::Sender::new(false)).await;
        let handle = wait_for_node(&delayed.node, task).await;
        // The delayed commit supersedes this one's checkpoint.
        phones.extend(task.fill_round(&handle, 1).await);
        phones.extend(task.prepare_phones(&task.fetch_open_round(&handle).await, 1));
        let pause = pause_before(&delayed.faults, &delayed.is_paused, write, is_created_task);
        let phone = phones.last().unwrap();
        let upload = wait_for_value(async || handle.upload(phone).await.ok());
        tokio::select! {
            () = pause.wait_until_triggered() => {}
            _ = upload => pause.wait_until_triggered().await,
        }
        nodes.push((delayed, pause));
    }
    (nodes, phones)
}

async fn wait_for_node(node: &TestNode, task: &Cluster) -> TestNode {
    if task.trust().task.definition().is_some() {
        return wait_for_task(node, task).await;
    }
    let handle = connect_task(node, task);
    task.fetch_open_round(&handle).await;
    handle
}

/// The nodes first reach only the storage, then only the replicas, and then both.
async fn resume_nodes(nodes: &[(DelayedNode, FaultHandle)]) {
    for (_, pause) in nodes {
        pause.release().await;
    }
    sleep(STAGE_DURATION).await;
    let outages = Vec::from_iter(nodes.iter().map(|(delayed, _)| {
        let outage = delayed.faults.inject_always(Fault::BlockBefore, |call| {
            matches!(
                call.kind,
                CallKind::Get | CallKind::Scan | CallKind::Watch | CallKind::Commit
            )
        });
        delayed.is_paused.send_replace(false);
        outage
    }));
    sleep(STAGE_DURATION).await;
    for outage in outages {
        outage.release().await;
    }
}

async fn check_delayed_writes(change: Change, is_created_task: bool) {
    let mut first = Cluster::new(2);
    let mut task = match is_created_task {
        true => create_later_task(&first, "second", 2).await,
        false => Cluster {
            enclave: TestReplicas {
                fixture: first.enclave.fixture.clone(),
                replicas: first.enclave.replicas.clone(),
            },
            ledger: first.ledger.clone(),
            ledger_endpoints: Vec::new(),
            volumes: first.volumes.clone(),
            stores: first.stores.clone(),
            settings: first.settings.clone(),
            recovery_request: None,
        },
    };
    let (nodes, delayed_phones) = pause_nodes(&first, &task).await;
    let node = first.start_node().await;
    let mut phones = task
        .fill_round(&wait_for_node(&node, &task).await, 1_000)
        .await;
    assert_eq!(phones[0].round, RoundNumber(2));

    let mut node = Some(node);
    match change {
        Change::ReplicaDisks => {
            for (replica, log_epoch) in first.enclave.replicas[..3].iter().zip(1..) {
                replica.wipe();
                wait_until_healthy(node.as_ref().unwrap(), log_epoch).await;
            }
        }
        Change::StoreDisks => {
            for index in 0..first.stores.len() {
                first.replace_disk(index).await;
                let ledger = first.verify_ledger().await;
                ledger.repair_stores(RepairMode::List).await.unwrap();
            }
        }
        Change::Roster => {
            let ledger = first.verify_ledger().await;
            let signing = ledger.sign_roster_change(first.get_owner_keys(), |roster| {
                roster.measurements.push(Digest([7; 32]))
            });
            let request = signing.await.unwrap().unwrap();
            ledger.begin_roster_change(&request).await.unwrap();
            first.enclave.permit_link(&request);
            first.connect_admin().complete_link().await.unwrap();
        }
        Change::Activation | Change::BusyActivation => {
            crash(node.take().unwrap()).await;
            first.ledger = first.ledger.create_snapshot();
            task.ledger = first.ledger.clone();
            first.enclave.replicas[3].stop();
            assert!(first.restore_and_activate(None).await.unwrap());
            first.enclave.replicas[3].restart();
        }
    }
    if change == Change::BusyActivation {
        let node = node.insert(first.start_node().await);
        phones.extend(task.fill_round(&wait_for_node(node, &task).await, 2).await);
    }
    resume_nodes(&nodes).await;

    let node = match node {
        Some(node) => node,
        None => first.start_node().await,
    };
    let handle = wait_for_node(&node, &task).await;
    assert_eq!(task.read_head().await.open_round(), RoundNumber(2));
    task.close_round().await;
    for (index, phone) in delayed_phones.into_iter().enumerate() {
        let lookup = wait_for_value(async || match handle.get(&phone.build_path()).await {
            Ok(_) => Some(true),
            Err(problem) => (problem.code == ErrorCode::RoundClosed).then_some(false),
        });
        // The first phone of each node had its receipt before the pause.
        if lookup.await || index % 2 == 0 {
            phones.push(phone);
        }
    }
    task.assert_published(&handle, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_delayed_write_loses_a_receipt_after_three_replicas_get_new_disks() {
    check_delayed_writes(Change::ReplicaDisks, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_delayed_write_of_a_created_task_loses_a_receipt_after_three_replicas_get_new_disks() {
    check_delayed_writes(Change::ReplicaDisks, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_delayed_write_of_a_created_task_loses_a_receipt_after_every_store_gets_a_new_disk() {
    check_delayed_writes(Change::StoreDisks, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_delayed_write_of_a_created_task_loses_a_receipt_after_a_roster_change() {
    check_delayed_writes(Change::Roster, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_delayed_write_loses_a_receipt_after_an_activation() {
    check_delayed_writes(Change::Activation, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_delayed_write_of_a_created_task_loses_a_receipt_after_an_activation() {
    check_delayed_writes(Change::Activation, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_delayed_write_loses_a_receipt_after_an_activated_ledger_has_taken_members() {
    check_delayed_writes(Change::BusyActivation, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_swap_delayed_across_an_activation_loses_no_receipt_at_a_replica_that_missed_it() {
    let mut cluster = Cluster::new(2);
    let links = Vec::from_iter(cluster.enclave.to_links().into_iter().map(|inner| {
        Arc::new(SwapRecordingLink {
            inner,
            max_member_count: 1_000,
            recorded_swap: Mutex::default(),
        })
    }));
    let mut dependencies = cluster.open_dependencies(&FaultInjector::new());
    let quorum_links = links.iter().map(|link| link.clone() as _);
    dependencies.quorum = Quorum::with_links(cluster.trust().clone(), quorum_links);
    let node = cluster.start_node_on(dependencies).await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let restored_ledger = cluster.ledger.create_snapshot();
    let late_phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let swap = tokio::select! {
        swap = wait_for_value(async || links[3].recorded_swap.lock().clone()) => swap,
        () = cluster.upload_all(&node, &late_phones) => panic!("a receipt has no watermark"),
    };
    crash(node).await;

    cluster.ledger = restored_ledger;
    cluster.enclave.replicas[3].stop();
    assert!(cluster.restore_and_activate(None).await.unwrap());
    cluster.enclave.replicas[3].restart();
    // The probe lets the restarted replica catch up.
    let quorum = cluster.enclave.connect();
    wait_for_value(async || quorum.probe_replicas().await[3].is_ok().then_some(())).await;
    links[3].inner.send_request(swap).await.unwrap();
    let held = quorum.fetch_replica_state(3).await.unwrap().watermarks;
    assert_eq!(held[0].statement.members.count, 1_001);

    // Every quorum now includes replica 3.
    cluster.enclave.replicas[0].stop();
    let node = cluster.start_node().await;
    cluster.close_round().await;
    let outcome = cluster.fetch_outcome(&node, RoundNumber::FIRST).await;
    assert_ne!(
        outcome.outcome().verdict.abort_reason(),
        Some(AbortReason::StorageLost),
        "a delayed watermark aborted the round"
    );
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_of_a_replaced_ledger_aborts_its_round_although_only_the_activation_saw_its_watermark()
 {
    let mut cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1_000).await;
    let restored_ledger = cluster.ledger.create_snapshot();
    cluster.fill_round(&node, 1).await;
    crash(node).await;

    cluster.ledger = restored_ledger;
    assert!(cluster.restore_and_activate(None).await.unwrap());
    // Each replica gets a watermark of the replaced ledger that the activation did not record.
    let quorum = cluster.enclave.connect();
    for index in 0..4 {
        let state = wait_for_value(async || quorum.fetch_replica_state(index).await.ok()).await;
        let Some(held) = state.watermarks.first().map(|signed| signed.statement) else {
            continue;
        };
        let mut later = held;
        later.members.count = 1_002;
        let later = Signed::sign(later, &cluster.enclave.fixture.receipt_key);
        let swap = quorum.swap_watermark(index, Some(held), later, |_| true);
        swap.await.unwrap();
    }

    let node = cluster.start_node().await;
    assert_eq!(cluster.read_head().await.open_round(), RoundNumber(2));
    let outcome = cluster.fetch_outcome(&node, RoundNumber::FIRST).await;
    assert_eq!(
        outcome.outcome().verdict.abort_reason(),
        Some(AbortReason::StorageLost)
    );
}
