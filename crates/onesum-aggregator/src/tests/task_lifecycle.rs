//! A created task through crashes, a lost ledger and a halt.

use futures::future::join_all;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{
    AbortReason, DESCRIPTOR_LOOKAHEAD, Document, ModelDigest, RoundNumber, TaskRequest,
};
use onesum_state::catalogue::read_records;
use onesum_state::ledger::{Head, ProcessId, RoundTimerRecord, build_task_prefix};
use onesum_state::recovery::MAX_LEAD_ROUND_COUNT;
use onesum_storage::testing::{CallKind, Fault, MemoryLedger};
use onesum_storage::{CommitStatus, Ledger, Transaction};
use onesum_testing::{wait_for_value, wait_until_async};

use super::halts::wait_for_reason;
use super::harness::{Cluster, TestNode, crash, get_code};
use super::tasks::{connect_task, create_later_task, post_change, wait_for_task};
use super::witnesses::{post_witness, witness_outcome};

/// Each write of a creation and of a retirement.
const STEPS: [(CallKind, &str, Stage); 8] = [
    (CallKind::PutBlob, "catalogue/", Stage::Creation),
    (CallKind::Commit, "catalogue/", Stage::Creation),
    (CallKind::Commit, "head/settings", Stage::Creation),
    (CallKind::Commit, "head/last-round", Stage::Retirement),
    (CallKind::Commit, "catalogue/", Stage::Retirement),
    (CallKind::PutBlob, "catalogue/", Stage::End),
    (CallKind::Commit, "catalogue/", Stage::End),
    (CallKind::PutBlob, "outcomes/0/8", Stage::End),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Creation,
    Retirement,
    End,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crash_at_any_step_of_a_tasks_life_keeps_its_receipt_and_its_outcomes() {
    for fault in [Fault::BlockBefore, Fault::BlockAfter] {
        join_all(STEPS.map(|step| run_crash_scenario(step, fault))).await;
    }
}

async fn run_crash_scenario(
    (kind, fragment, stage): (CallKind, &'static str, Stage),
    fault: Fault,
) {
    let first = Cluster::new(1);
    let mut node = first.start_node().await;
    let inject_at = |node: &TestNode, current| {
        (current == stage)
            .then(|| (node.faults).inject_always(fault, move |call| call.matches(kind, fragment)))
    };
    let restart_at = async |handle: Option<onesum_storage::testing::FaultHandle>, node| {
        let Some(handle) = handle else {
            return node;
        };
        handle.wait_until_triggered().await;
        crash(node).await;
        first.start_node().await
    };

    let handle = inject_at(&node, Stage::Creation);
    let second = create_later_task(&first, "second", 1).await;
    node = restart_at(handle, node).await;
    let task_id = second.trust().task.id();
    let phones = second
        .fill_round(&wait_for_task(&node, &second).await, 1)
        .await;

    let handle = inject_at(&node, Stage::Retirement);
    let retirement = (second.enclave.fixture).sign_task_request(TaskRequest::Retire {
        task_id,
        version: 1,
    });
    let quorum = first.enclave.connect();
    quorum.decide_task_request(&retirement).await.unwrap();
    node = restart_at(handle, node).await;
    wait_until_async("the ledger has the retirement", async || {
        let records = read_records(&first.ledger).await.unwrap();
        second
            .read_head()
            .await
            .last_round
            .and(records[&task_id].last_round)
            .is_some()
    })
    .await;

    let handle = inject_at(&node, Stage::End);
    second.close_round().await;
    node = restart_at(handle, node).await;
    wait_until_async("the log has deleted the task", async || {
        (quorum.fetch_state().await).is_ok_and(|state| !state.state().tasks.contains_key(&task_id))
    })
    .await;

    // The stores alone must have all of it.
    crash(node).await;
    first.replace_ledger().await;
    let node = first.start_node().await;
    let (second_node, mut previous) = (connect_task(&node, &second), None);
    for round in (1..=DESCRIPTOR_LOOKAHEAD).map(RoundNumber) {
        let outcome = second.fetch_outcome(&second_node, round).await;
        outcome.verify_chain(previous.as_ref()).unwrap();
        previous = Some(outcome);
    }
    (second.assert_aborted(&second_node, 1, AbortReason::TooFewMembers)).await;
    let receipt = wait_for_value(async || second_node.upload(&phones[0]).await.ok()).await;
    second.assert_receipt(&phones[0], &receipt);
    assert_eq!(
        first
            .count_blobs(&(build_task_prefix(task_id) + "checkpoints"))
            .await,
        0
    );
}

/// Returns the first task, a created one that the log has deleted, and their node.
async fn start_and_end_task() -> (Cluster, Cluster, TestNode) {
    let first = Cluster::new(1);
    let second = create_later_task(&first, "second", 1).await;
    let (node, task_id) = (first.start_node().await, second.trust().task.id());
    wait_for_task(&node, &second).await;
    let retirement = (second.enclave.fixture).sign_task_request(TaskRequest::Retire {
        task_id,
        version: 1,
    });
    post_change(&node, retirement).await.unwrap();
    wait_for_value(async || second.read_head().await.last_round).await;
    second.close_round().await;
    let quorum = first.enclave.connect();
    wait_until_async("the log has deleted the task", async || {
        (quorum.fetch_state().await).is_ok_and(|state| !state.state().tasks.contains_key(&task_id))
    })
    .await;
    (first, second, node)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_of_release_0_5_gets_its_retention_boundary_without_a_periodic_repair() {
    let (first, second, node) = start_and_end_task().await;
    let task_id = second.trust().task.id();
    // Each periodic repair begins with this listing.
    (node.faults).inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::ListBlobs, "catalogue")
    });
    let read_record = async || read_records(&first.ledger).await.unwrap()[&task_id].clone();
    let mut record = read_record().await;
    let expected = record.first_retained_round.take().unwrap();
    let put = (Transaction::new().put(format!("catalogue/{task_id}"), record.to_bytes()))
        .put("head/catalogue", Vec::new());
    let _ = first.ledger.commit(put).await.unwrap();

    let boundary = wait_for_value(async || read_record().await.first_retained_round).await;
    assert_eq!(boundary, expected);
}

/// A view takes a `tick_count` that goes back for a restore of the ledger, and its process exits.
#[tokio::test(flavor = "multi_thread")]
async fn the_end_of_a_task_does_not_undo_a_renewal_of_its_clock() {
    let (first, second, node) = start_and_end_task().await;
    let task_id = second.trust().task.id();
    crash(node).await;

    let ledger = second.open_task_ledger();
    let renew_clock = async || {
        let head = second.read_head().await;
        let renewal = head.build_clock_update(RoundTimerRecord {
            leader: Some(ProcessId(1)),
            tick_count: head.clock.value.tick_count + 1,
            ..head.clock.value
        });
        assert_ne!(
            ledger.commit(renewal).await.unwrap(),
            CommitStatus::Conflict
        );
    };
    renew_clock().await;
    let records = read_records(&first.ledger).await.unwrap();
    let end = second.read_head().await.build_end(&records[&task_id], None);
    renew_clock().await;
    assert_eq!(
        ledger.commit(end.unwrap()).await.unwrap(),
        CommitStatus::Conflict
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn every_permitted_model_assignment_of_a_created_task_returns_to_a_new_ledger() {
    let mut first = Cluster::new(1);
    let mut second = create_later_task(&first, "second", 1).await;
    let node = first.start_node().await;
    wait_for_task(&node, &second).await;
    crash(node).await;
    let model_count = MAX_LEAD_ROUND_COUNT + 1;
    for round in (1..=model_count).map(RoundNumber) {
        let put = Head::put_model(Transaction::new(), round, ModelDigest([1; 32]));
        let _ = second.open_task_ledger().commit(put).await.unwrap();
    }
    // A task starts only once a quorum holds its mark.
    let node = first.start_node().await;
    wait_for_task(&node, &second).await;
    crash(node).await;

    first.ledger = MemoryLedger::new().create_snapshot();
    second.ledger = first.ledger.clone();
    assert!(first.restore_and_activate(None).await.unwrap());
    let node = first.start_node().await;
    wait_for_task(&node, &second).await;
    assert_eq!(second.read_head().await.models.len() as u64, model_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_halted_task_stops_no_other_and_a_recovery_continues_it() {
    let mut first = Cluster::new(1);
    let second = create_later_task(&first, "second", 1).await;
    let node = first.start_node().await;
    let second_node = wait_for_task(&node, &second).await;
    assert!(!first.connect_admin().has_halted_task().await.unwrap());
    let witness = witness_outcome(&second.enclave.fixture, 7);
    post_witness(&second_node, &witness).await.unwrap();
    wait_for_reason(&second_node, "onesum recover").await;
    assert!(first.connect_admin().has_halted_task().await.unwrap());
    first.fill_round(&node, 1).await;

    first.recover_task().await;
    wait_until_async("the task enters the epoch", async || {
        second.read_head().await.open_round() == RoundNumber(1_000_000_001)
    })
    .await;
    second.fill_round(&second_node, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_request_is_refused_only_once_the_catalogue_shows_its_effect() {
    let first = Cluster::new(1);
    let node = first.start_node().await;
    let handle = (node.faults).inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::Commit, "catalogue/")
    });
    create_later_task(&first, "second", 1).await;
    handle.wait_until_triggered().await;
    let request = (first.enclave.fixture).sign_creation(1, "second", |_| ());
    let reply = post_change(&node, request.clone()).await;
    assert_eq!(get_code(reply), Some(ErrorCode::Unavailable));
    handle.release().await;
    assert_eq!(
        get_code(post_change(&node, request).await),
        Some(ErrorCode::StaleRequest)
    );
    node.get(&format!("{}/catalogue/second", node.base_path))
        .await
        .unwrap();
}
