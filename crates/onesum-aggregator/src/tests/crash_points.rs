//! Every storage step of group commit, the repair of a replica, finalization and a change of the cluster map, under every kind of fault.
//!
//! Each step is tried with a failure before and after its effect, an effect that applies late, a
//! crash before and after it, and a pause that ends only when another node has finished the round.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use onesum_admin::{RepairMode, StoreChange};
use onesum_protocol::RoundNumber;
use onesum_protocol::api::ErrorCode;
use onesum_quorum::testing::ReplicaFault;
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_storage::{Backend, BlobName, Ledger, Record, StoreAddress, StoreId, Transaction};
use onesum_testing::{wait_for_value, wait_until_async};
use tokio::sync::OnceCell;

use super::batches::{restart_replicas, wait_for_repair};
use super::harness::{Cluster, Phone, TestNode, crash, get_code};

type Step = (CallKind, &'static str);

const COMMIT_STEPS: [Step; 4] = [
    (CallKind::PutBlob, "checkpoints/"),
    (CallKind::PutBlob, "batches/"),
    (CallKind::Commit, "/log/"),
    (CallKind::DeleteBlob, "checkpoints/"),
];

const FINALIZATION_STEPS: [Step; 7] = [
    (CallKind::Commit, "head/schedule"),
    (CallKind::GetBlob, "checkpoints/"),
    (CallKind::PutBlob, "results/"),
    (CallKind::Commit, "head/outcome"),
    (CallKind::PutBlob, "outcomes/"),
    (CallKind::DeleteBlob, "checkpoints/"),
    (CallKind::DeleteBlob, "batches/"),
];

const REPAIR_STEPS: [Step; 3] = [
    (CallKind::GetBlob, "batches/"),
    (CallKind::ListBlobs, "/envelopes/"),
    (CallKind::PutBlob, "/envelopes/"),
];

const MAP_CHANGE_STEPS: [Step; 3] = [
    (CallKind::WriteLabel, ""),
    (CallKind::PutBlob, "cluster-map/"),
    (CallKind::Commit, "head/map"),
];

/// What happens to the node once a call has reached the fault.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Continuation {
    /// The fault ends, and the node goes on.
    Recover,
    /// The node crashes. A late effect applies afterwards.
    Crash,
    /// The fault lasts until another node has ended the round.
    StayFaulty,
}

const SCENARIOS: [(Fault, Continuation); 9] = [
    (Fault::FailBefore, Continuation::Recover),
    (Fault::FailAfter, Continuation::Recover),
    (Fault::ApplyLate, Continuation::Recover),
    (Fault::BlockBefore, Continuation::Crash),
    (Fault::BlockAfter, Continuation::Crash),
    (Fault::ApplyLate, Continuation::Crash),
    (Fault::BlockBefore, Continuation::StayFaulty),
    (Fault::BlockAfter, Continuation::StayFaulty),
    (Fault::ApplyLate, Continuation::StayFaulty),
];

#[tokio::test(flavor = "multi_thread")]
async fn a_fault_at_any_step_of_group_commit_keeps_every_receipt() {
    for step in COMMIT_STEPS {
        join_all(
            SCENARIOS.map(|(fault, continuation)| run_commit_scenario(step, fault, continuation)),
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fault_at_any_step_of_finalization_gives_the_same_result() {
    for step in FINALIZATION_STEPS {
        join_all(
            SCENARIOS
                .map(|(fault, continuation)| run_finalization_scenario(step, fault, continuation)),
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fault_at_any_step_of_repairing_a_replica_keeps_every_seed() {
    for step in REPAIR_STEPS {
        join_all(
            SCENARIOS.map(|(fault, continuation)| run_repair_scenario(step, fault, continuation)),
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fault_at_any_step_of_a_map_change_keeps_every_receipt() {
    let faults = [
        Fault::FailBefore,
        Fault::FailAfter,
        Fault::ApplyLate,
        Fault::BlockBefore,
        Fault::BlockAfter,
    ];
    for step in MAP_CHANGE_STEPS {
        for is_formatted in [false, true] {
            join_all(faults.map(|fault| run_map_change_scenario(step, fault, is_formatted))).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fault_at_any_step_of_taking_a_lost_map_back_keeps_every_receipt() {
    for step in [
        (CallKind::GetBlob, "cluster-map/"),
        (CallKind::Commit, "head/map"),
    ] {
        join_all(
            SCENARIOS.map(|(fault, continuation)| run_lost_map_scenario(step, fault, continuation)),
        )
        .await;
    }
}

/// The members of each scenario that its own node commits. It then has a checkpoint to supersede.
const UPLOADED_MEMBER_COUNT: usize = 40;

/// The phones of the first round, and what a node that is gone has stored for most of them.
struct FirstRound {
    phones: Vec<Phone>,
    /// In the order of the log.
    records: Vec<Record>,
    /// Each after the index of its store.
    blobs: Vec<(usize, BlobName, Bytes)>,
}

impl FirstRound {
    async fn create() -> Self {
        let cluster = Cluster::new(2);
        let node = cluster.start_node().await;
        let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1_000);
        (cluster.upload_all(&node, &phones[UPLOADED_MEMBER_COUNT..])).await;
        crash(node).await;
        let mut records = cluster.ledger.scan("rounds/1/log/", "").await.unwrap();
        records.sort_by_key(|record| record.version);
        let mut blobs = Vec::new();
        for (index, store) in cluster.stores.iter().enumerate() {
            for directory in ["checkpoints", "batches"] {
                for name in store.list(directory).await.unwrap() {
                    // The deletion of a superseded checkpoint outlives its node.
                    let content = store.get(&name).await.ok();
                    blobs.extend(content.map(|content| (index, name, content)));
                }
            }
        }
        Self {
            phones,
            records,
            blobs,
        }
    }
}

/// Every scenario's first round has the same keys, so they all share one set of submissions, and the
/// replicas check most of those only once.
async fn fill_first_round(cluster: &Cluster, node: &TestNode) -> Vec<Phone> {
    static FIRST_ROUND: OnceCell<FirstRound> = OnceCell::const_new();
    let FirstRound {
        phones,
        records,
        blobs,
    } = FIRST_ROUND.get_or_init(FirstRound::create).await;
    for (index, name, content) in blobs {
        (cluster.stores[*index].put(name, content.clone()).await).unwrap();
    }
    for record in records {
        let put = Transaction::new().put(&record.key, record.value.clone());
        let _unconditional = cluster.ledger.commit(put).await.unwrap();
    }
    (cluster.upload_all(node, &phones[..UPLOADED_MEMBER_COUNT])).await;
    phones.clone()
}

async fn run_commit_scenario((kind, fragment): Step, fault: Fault, continuation: Continuation) {
    println!("{kind:?} {fragment} {fault:?} {continuation:?}");
    let cluster = Cluster::new(2);
    let (healthy_node, faulty_node) = (cluster.start_node().await, cluster.start_node().await);
    let mut members = fill_first_round(&cluster, &faulty_node).await;
    let [phone, follower] = cluster
        .prepare_phones(&cluster.fetch_open_round(&faulty_node).await, 2)
        .try_into()
        .ok()
        .unwrap();
    let handle = faulty_node
        .faults
        .inject_always(fault, move |call| call.matches(kind, fragment));
    let upload = faulty_node.spawn_upload(&phone);
    handle.wait_until_triggered().await;

    let mut nodes = vec![&healthy_node, &faulty_node];
    match continuation {
        Continuation::Recover => {
            handle.release().await;
            // The node's running sum must still be right for its next batch.
            cluster
                .upload_all(&faulty_node, &[phone.clone(), follower.clone()])
                .await;
            members.push(follower);
        }
        Continuation::Crash => {
            faulty_node.task.abort();
            wait_for_value(async || faulty_node.task.is_finished().then_some(())).await;
            handle.release().await;
            cluster
                .upload_all(&healthy_node, std::slice::from_ref(&phone))
                .await;
            nodes.pop();
        }
        Continuation::StayFaulty => {}
    }
    // The release then depends on the batch files.
    restart_replicas(&cluster);
    cluster.close_round().await;
    let is_member = cluster
        .fetch_members(&healthy_node, phone.round)
        .await
        .find_entry(phone.device.id())
        .is_some();
    handle.release().await;

    match upload.await.unwrap() {
        Ok(_) => assert!(is_member, "a receipted update was dropped"),
        Err(problem) => assert!(
            problem.retry || !is_member,
            "a member was refused: {problem}"
        ),
    }
    assert!(is_member || continuation == Continuation::StayFaulty);
    members.extend(is_member.then_some(phone.clone()));
    for node in nodes {
        cluster.assert_published(node, &members).await;
        assert_eq!(
            get_code(node.get(&phone.build_path()).await),
            (!is_member).then_some(ErrorCode::RoundClosed)
        );
    }
    wait_for_log_deletion(&cluster).await;
}

/// A successor that finds `round` open extends it, as after any restart of all nodes. The clock is
/// moved past only that extension, so any other makes the test time out.
async fn pass_restart_extension(cluster: &Cluster, round: RoundNumber) {
    wait_until_async("the round is closed or has a restart", async || {
        let head = cluster.read_head().await;
        head.open_round() > round || head.clock.value.restart_ms.is_some()
    })
    .await;
    (cluster
        .control_rounds()
        .set_remaining_time(round, Duration::ZERO)
        .await)
        .unwrap();
}

async fn run_finalization_scenario(
    (kind, fragment): Step,
    fault: Fault,
    continuation: Continuation,
) {
    println!("{kind:?} {fragment} {fault:?} {continuation:?}");
    let cluster = Cluster::new(2);
    let faulty_node = cluster.start_node().await;
    let members = fill_first_round(&cluster, &faulty_node).await;
    let handle = faulty_node
        .faults
        .inject_always(fault, move |call| call.matches(kind, fragment));
    cluster.pass_deadline().await;
    handle.wait_until_triggered().await;

    let pause = (continuation == Continuation::StayFaulty).then(|| {
        faulty_node
            .faults
            .inject_always(Fault::BlockBefore, |_| true)
    });
    if continuation == Continuation::Crash {
        faulty_node.task.abort();
        wait_for_value(async || faulty_node.task.is_finished().then_some(())).await;
    }
    if continuation != Continuation::StayFaulty {
        handle.release().await;
    }
    let successor = cluster.start_node().await;
    pass_restart_extension(&cluster, members[0].round).await;
    let outcome = cluster.assert_published(&successor, &members).await;
    handle.release().await;
    if let Some(pause) = pause {
        pause.release().await;
    }

    // The next round follows in order, whatever the first node did when it woke.
    cluster.close_round().await;
    cluster
        .fetch_outcome(&successor, members[0].round.next())
        .await
        .verify_chain(Some(&outcome))
        .unwrap();
    if continuation != Continuation::Crash {
        assert_eq!(
            cluster
                .assert_published(&faulty_node, &members)
                .await
                .certificate(),
            outcome.certificate()
        );
    }
    wait_for_log_deletion(&cluster).await;
    for directory in ["checkpoints", "batches"] {
        wait_for_value(async || (cluster.count_blobs(directory).await == 0).then_some(())).await;
    }
}

/// Replaces a replica's disk. The next replacement then needs the stored envelopes of that replica.
async fn run_repair_scenario((kind, fragment): Step, fault: Fault, continuation: Continuation) {
    println!("{kind:?} {fragment} {fault:?} {continuation:?}");
    let cluster = Cluster::new(2);
    let first_node = cluster.start_node().await;
    cluster.fill_round(&first_node, 40).await;
    crash(first_node).await;
    let (faults, replicas) = (FaultInjector::new(), &cluster.enclave.replicas);
    let handle = faults.inject_always(fault, move |call| call.matches(kind, fragment));
    replicas[0].wipe();
    let faulty_node = cluster
        .start_node_on(cluster.open_dependencies(&faults))
        .await;
    handle.wait_until_triggered().await;
    let node = match continuation {
        Continuation::Recover => faulty_node,
        Continuation::Crash => {
            crash(faulty_node).await;
            cluster.start_node().await
        }
        Continuation::StayFaulty => {
            let pause = faults.inject_always(Fault::BlockBefore, |_| true);
            wait_for_repair(&cluster.start_node().await).await;
            pause.release().await;
            faulty_node
        }
    };
    handle.release().await;
    wait_for_repair(&node).await;
    crash(node).await;

    restart_replicas(&cluster);
    replicas[1].wipe();
    // No two replicas can then forward the seeds to replica 0 again.
    replicas[2].set_fault(Some(ReplicaFault::ForwardsFalseSeeds));
    wait_for_repair(&cluster.start_node().await).await;
}

/// Moves a store or replaces its disk during a round. The command fails or crashes, and is repeated.
async fn run_map_change_scenario((kind, fragment): Step, fault: Fault, is_formatted: bool) {
    println!("{kind:?} {fragment} {fault:?} {is_formatted}");
    let (cluster, faults) = (Cluster::new(2), FaultInjector::new());
    let node = cluster.start_node().await;
    let mut members = fill_first_round(&cluster, &node).await;
    let address: StoreAddress = "moved".parse().unwrap();
    if !is_formatted {
        cluster.stores[0].move_to(&cluster.volumes.get(&address));
    }
    let set_store = async |faults: &FaultInjector| {
        let admin = cluster.connect_admin_on(cluster.open_dependencies(faults));
        let change = StoreChange {
            address: Some(address.clone()),
            zone: None,
            is_formatted,
        };
        admin
            .verify_ledger()
            .await?
            .set_store(StoreId(0), change)
            .await
    };
    let handle = faults.inject_always(fault, move |call| {
        call.kind == kind && (fragment.is_empty() || call.matches(kind, fragment))
    });
    let is_crash = matches!(fault, Fault::BlockBefore | Fault::BlockAfter);
    tokio::select! {
        _failure_or_success = set_store(&faults) => assert!(handle.get_trigger_count() > 0),
        () = handle.wait_until_triggered(), if is_crash => {}
    }
    members.extend(cluster.fill_round(&node, 1).await);

    let map = set_store(&FaultInjector::new()).await.unwrap();
    // A late write must not undo the repeated command.
    handle.release().await;
    assert_eq!(*cluster.read_head().await.map.value, map);
    assert_eq!(map.stores[&StoreId(0)].address, address);
    // The round now depends on the new volume.
    cluster
        .verify_ledger()
        .await
        .repair_stores(RepairMode::List)
        .await
        .unwrap();
    cluster.stores[1].clear();
    members.extend(cluster.fill_round(&node, 1).await);
    cluster.close_round().await;
    cluster.assert_published(&node, &members).await;
}

async fn run_lost_map_scenario((kind, fragment): Step, fault: Fault, continuation: Continuation) {
    println!("{kind:?} {fragment} {fault:?} {continuation:?}");
    let (cluster, faults) = (Cluster::new(2), FaultInjector::new());
    let node = cluster.start_node().await;
    let members = fill_first_round(&cluster, &node).await;
    crash(node).await;
    let snapshot = cluster.ledger.create_snapshot();
    cluster.replace_disk(0).await;
    cluster.ledger.restore_snapshot(&snapshot);

    let handle = faults.inject_always(fault, move |call| call.matches(kind, fragment));
    let dependencies = cluster.open_dependencies(&faults);
    let faulty_node = cluster
        .spawn_node_with(|default| *default = dependencies)
        .await;
    handle.wait_until_triggered().await;
    let node = match continuation {
        Continuation::Recover => {
            handle.release().await;
            faulty_node
        }
        Continuation::Crash => {
            crash(faulty_node).await;
            handle.release().await;
            cluster.start_node().await
        }
        Continuation::StayFaulty => {
            let _successor = cluster.start_node().await;
            // A late write of the lost map must not undo a later one.
            cluster.add_store("blobs/3", "d").await;
            handle.release().await;
            faulty_node
        }
    };
    wait_for_value(async || node.get("/readyz").await.ok()).await;
    let expected_version = 2 + u64::from(continuation == Continuation::StayFaulty);
    assert_eq!(
        cluster.read_head().await.map.value.version,
        expected_version
    );
    cluster.close_round().await;
    cluster.assert_published(&node, &members).await;
}

async fn wait_for_log_deletion(cluster: &Cluster) {
    let is_deleted = async || {
        cluster
            .ledger
            .scan("rounds/1/", "")
            .await
            .unwrap()
            .is_empty()
    };
    onesum_testing::wait_until_async("the records of round 1 are deleted", is_deleted).await;
}
