//! Two tasks on one node.

use std::future::pending;
use std::sync::Arc;

use onesum_protocol::api::{self, ErrorCode, Problem};
use onesum_protocol::catalogue::{CATALOGUE_PATH, TaskChange, TaskEntry, TaskPhase};
use onesum_protocol::{AbortReason, RoundNumber, Signed, TaskRequest, Trust};
use onesum_quorum::testing::{TestReplicas, create_task};
use onesum_state::ledger::{build_task_prefix, keys};
use onesum_storage::{Ledger, Transaction};
use onesum_testing::{wait_for_value, wait_until_async};
use tokio_util::task::AbortOnDropHandle;

use super::harness::{Cluster, TestNode, crash, get_code};
use crate::Settings;

const FIRST_RECOVERED_ROUND: RoundNumber = RoundNumber(1_000_000_001);

/// Creates a task in the log of `first`, and returns the same deployment as that task sees it.
pub(super) async fn create_later_task(first: &Cluster, name: &str, dimension: u32) -> Cluster {
    let (quorum, fixture) = (first.enclave.connect(), &first.enclave.fixture);
    let fixture = create_task(&quorum, fixture, name, |spec| spec.dimension = dimension).await;
    let trust = Trust {
        has_models: Some(false),
        ..fixture.trust.clone()
    };
    let replicas = first.enclave.replicas.clone();
    Cluster {
        enclave: TestReplicas { fixture, replicas },
        ledger: first.ledger.clone(),
        ledger_endpoints: Vec::new(),
        volumes: first.volumes.clone(),
        stores: first.stores.clone(),
        settings: Settings {
            trust,
            ..first.settings.clone()
        },
        recovery_request: None,
    }
}

/// Waits until `node` runs the task of `cluster`. Returns a handle that sends its requests to that task.
pub(super) async fn wait_for_task(node: &TestNode, cluster: &Cluster) -> TestNode {
    let task_id = cluster.trust().task.id();
    let runtime = wait_for_value(async || node.tasks.find_runtime(Some(task_id))).await;
    let handle = TestNode {
        state: Arc::downgrade(&runtime),
        ..connect_task(node, cluster)
    };
    wait_for_value(async || handle.get(api::CURRENT_ROUND_PATH).await.ok()).await;
    handle
}

/// Returns a handle that sends the requests of the task of `cluster` to `node`. It has no `state`.
pub(super) fn connect_task(node: &TestNode, cluster: &Cluster) -> TestNode {
    let base_path = cluster.trust().build_base_path().unwrap();
    TestNode {
        address: node.address,
        url: format!("http://{}{base_path}", node.address),
        base_path,
        tasks: node.tasks.clone(),
        state: Default::default(),
        faults: node.faults.clone(),
        shutdown: node.shutdown.clone(),
        task: AbortOnDropHandle::new(tokio::spawn(pending())),
        http: node.http.clone(),
    }
}

pub(super) async fn post_change(
    node: &TestNode,
    request: Signed<TaskRequest>,
) -> Result<TaskEntry, Problem> {
    let change = TaskChange {
        request,
        schema: None,
    };
    let request = node.http.post(format!("{}{CATALOGUE_PATH}", node.url));
    let reply = request
        .body(serde_json::to_vec(&change).unwrap())
        .send()
        .await
        .unwrap();
    let (is_success, body) = (reply.status().is_success(), reply.bytes().await.unwrap());
    match is_success {
        true => Ok(serde_json::from_slice(&body).unwrap()),
        false => Err(serde_json::from_slice(&body).unwrap()),
    }
}

/// Returns once the task's ledger has the retirement.
async fn retire_task(node: &TestNode, cluster: &Cluster) {
    let (task_id, version) = (cluster.trust().task.id(), 1);
    let request =
        (cluster.enclave.fixture).sign_task_request(TaskRequest::Retire { task_id, version });
    assert_eq!(
        post_change(node, request).await.unwrap().state,
        TaskPhase::Retiring
    );
    wait_until_async("the ledger has the retirement", async || {
        cluster.read_head().await.last_round.is_some()
    })
    .await;
}

async fn find_metric(node: &TestNode, series: &str) -> Option<f64> {
    let body = node.get("/metrics").await.unwrap();
    let mut lines = str::from_utf8(&body).unwrap().lines();
    lines.find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

async fn wait_for_metric(node: &TestNode, series: &str, expected: f64) {
    let has_value = async || find_metric(node, series).await == Some(expected);
    wait_until_async(series, has_value).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_tasks_on_one_node_publish_their_own_sums_although_one_fails() {
    let first = Cluster::new(2);
    let first_node = first.start_node().await;
    let second = create_later_task(&first, "second", 5).await;
    let second_node = wait_for_task(&first_node, &second).await;
    let (first_phones, second_phones) = tokio::join!(
        first.fill_round(&first_node, 1_000),
        second.fill_round(&second_node, 1_001)
    );
    assert!(second_node.upload(&first_phones[0]).await.is_err());
    assert!(first_node.upload(&second_phones[0]).await.is_err());
    wait_for_metric(&first_node, "onesum_open_round_members", 1_000.0).await;
    let series = r#"onesum_open_round_members{task="second"}"#;
    wait_for_metric(&first_node, series, 1_001.0).await;

    let prefix = build_task_prefix(second.trust().task.id());
    let corrupt_key = format!("{prefix}{}", keys::OUTCOME);
    let corruption = Transaction::new().put(corrupt_key.clone(), "corrupt");
    let _unconditional = first.ledger.commit(corruption).await.unwrap();
    wait_until_async("the second task has failed", async || {
        let series = r#"onesum_task_failures_total{task="second"}"#;
        find_metric(&first_node, series).await >= Some(1.0)
    })
    .await;
    assert_eq!(
        get_code(second_node.upload(&second_phones[0]).await),
        Some(ErrorCode::Unavailable)
    );
    first.close_round().await;
    first.assert_published(&first_node, &first_phones).await;
    assert!(first_node.state.strong_count() > 0);
    first_node.get("/readyz").await.unwrap();

    let repair = Transaction::new().delete(corrupt_key);
    let _unconditional = first.ledger.commit(repair).await.unwrap();
    assert_eq!(second.read_head().await.open_round(), RoundNumber::FIRST);
    second.close_round().await;
    second.assert_published(&second_node, &second_phones).await;
    for directory in ["results".to_owned(), format!("{prefix}results")] {
        assert!(first.count_blobs(&directory).await > 0, "{directory}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_and_a_recovery_apply_to_both_tasks_of_a_running_node() {
    let mut first = Cluster::new(2);
    let first_node = first.start_node().await;
    let second = create_later_task(&first, "second", 3).await;
    let second_node = wait_for_task(&first_node, &second).await;
    second.fill_round(&second_node, 1).await;
    second.close_round().await;
    (second.assert_aborted(&second_node, 1, AbortReason::TooFewMembers)).await;

    let round = second.fetch_open_round(&second_node).await;
    let revoked = second.prepare_phones(&round, 1).remove(0);
    let admin = first.verify_ledger().await;
    admin.revoke_devices(&[revoked.device.id()]).await.unwrap();
    assert_eq!(
        get_code(second_node.upload(&revoked).await),
        Some(ErrorCode::Revoked)
    );

    first.recover_task().await;
    wait_until_async("the second task enters the epoch", async || {
        second.read_head().await.open_round() == FIRST_RECOVERED_ROUND
    })
    .await;
    for (cluster, node) in [(&first, &first_node), (&second, &second_node)] {
        assert_eq!(
            cluster.fill_round(node, 1).await[0].round,
            FIRST_RECOVERED_ROUND
        );
        cluster.close_round().await;
        (cluster.assert_aborted(node, FIRST_RECOVERED_ROUND.0, AbortReason::TooFewMembers)).await;
    }
    (second.assert_aborted(&second_node, 1, AbortReason::TooFewMembers)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_takes_its_staging_quota_from_the_others_until_it_ends() {
    let first = Cluster::new(2);
    let first_node = first.start_node().await;
    let second = create_later_task(&first, "second", 2).await;
    let first_runtime = first_node.state.upgrade().unwrap();
    let get_capacity = || first_runtime.task.staging.slot_count();
    let full_capacity = get_capacity();
    let second_node = wait_for_task(&first_node, &second).await;
    assert!((full_capacity / 2..full_capacity * 4 / 5).contains(&get_capacity()));
    let phone = second.fill_round(&second_node, 1).await.remove(0);

    let large = first
        .enclave
        .fixture
        .sign_creation(2, "large", |spec| spec.dimension = 20_000_000);
    let problem = post_change(&first_node, large).await.unwrap_err();
    assert_eq!(problem.code, ErrorCode::LimitExceeded);
    assert!(problem.detail.contains("memory_budget_bytes"), "{problem}");

    retire_task(&first_node, &second).await;
    second.close_round().await;
    wait_until_async("the quota is returned", async || {
        get_capacity() == full_capacity
    })
    .await;
    wait_until_async("the runtime is freed", async || {
        second_node.state.strong_count() == 0
    })
    .await;
    let receipt = wait_for_value(async || second_node.upload(&phone).await.ok()).await;
    second.assert_receipt(&phone, &receipt);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_ledger_aborts_the_round_of_only_the_task_that_lost_a_receipt() {
    let first = Cluster::new(2);
    let first_node = first.start_node().await;
    let second = create_later_task(&first, "second", 2).await;
    let second_node = wait_for_task(&first_node, &second).await;
    first.fill_round(&first_node, 1).await;
    let snapshot = first.ledger.create_snapshot();
    second.fill_round(&second_node, 1).await;
    crash(first_node).await;
    first.ledger.restore_snapshot(&snapshot);

    let first_node = first.start_node().await;
    let second_node = wait_for_task(&first_node, &second).await;
    (second.assert_aborted(&second_node, 1, AbortReason::StorageLost)).await;
    assert_eq!(
        first.fill_round(&first_node, 1).await[0].round,
        RoundNumber::FIRST
    );
}
