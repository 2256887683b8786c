//! Commands and requests beside a slow store that has the only copy of a blob.

use std::time::Duration;

use bytes::Bytes;
use onesum_admin::{BackupManifest, LostResults, RepairMode, ResultRetention, VerifiedLedger};
use onesum_protocol::api::{self, ErrorCode};
use onesum_protocol::{Digest, Document, ModelDigest, RoundNumber};
use onesum_state::Dependencies;
use onesum_state::blobs::{
    OUTCOMES, RESULTS, build_model_directory, build_outcome_directory,
    build_outcome_group_directory, build_repair_directory,
};
use onesum_state::catalogue::{TaskRecord, open_task, read_records};
use onesum_state::ledger::{Head, build_task_prefix};
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_storage::{Backend, BlobName, Ledger, StoreAddress, Transaction};
use onesum_testing::wait_for_value;
use tokio::time::{sleep, timeout};

use super::harness::{Cluster, TestNode, crash};
use super::store_faults::finish_first_round;
use super::tasks::{create_later_task, wait_for_task};

/// Outlasts the time for which a prompt listing waits after enough stores have answered.
const LISTING_DELAY: Duration = Duration::from_secs(2);

/// Opens the cluster with `faults` in store 0.
fn open_with_faulty_store(cluster: &Cluster, faults: FaultInjector) -> Dependencies {
    let select_faults = move |address: &StoreAddress| match address.to_string().ends_with('0') {
        true => faults.clone(),
        false => FaultInjector::new(),
    };
    cluster.open_dependencies_with(&FaultInjector::new(), select_faults)
}

/// Runs `call` while store 0 delays its listings of `directory`.
async fn call_with_slow_store<T>(
    cluster: &Cluster,
    directory: &'static str,
    call: impl AsyncFnOnce(Dependencies) -> T,
) -> T {
    let faults = FaultInjector::new();
    let delay = faults.inject_always(Fault::BlockBefore, move |call| {
        call.matches(CallKind::ListBlobs, directory)
    });
    let end_delay = async {
        delay.wait_until_triggered().await;
        sleep(LISTING_DELAY).await;
        delay.release().await;
    };
    tokio::join!(call(open_with_faulty_store(cluster, faults)), end_delay).0
}

/// Like [`call_with_slow_store`], for a command on a verified ledger.
async fn run_with_slow_store<T>(
    cluster: &Cluster,
    directory: &'static str,
    command: impl AsyncFnOnce(VerifiedLedger<'static>) -> T,
) -> T {
    let call = async |dependencies| command(cluster.verify_ledger_on(dependencies).await).await;
    call_with_slow_store(cluster, directory, call).await
}

/// Leaves the blobs in `directory` only on the first `kept_count` stores.
async fn delete_copies(cluster: &Cluster, directory: &str, kept_count: usize) {
    for store in &cluster.stores[kept_count..] {
        for name in store.list(directory).await.unwrap() {
            store.delete(&name).await.unwrap();
        }
    }
}

/// Finishes the first two rounds of `task`, and waits until every store has both certificates in `directory`.
async fn finish_two_rounds(task: &Cluster, node: &TestNode, directory: &str) {
    for round in [1, 2] {
        task.close_round().await;
        task.fetch_outcome(node, RoundNumber(round)).await;
    }
    wait_for_value(async || (task.count_blobs(directory).await == 6).then_some(())).await;
}

/// Puts a blob on store 0, and gives store 1, which had its second copy, a new disk.
async fn put_only_copy(cluster: &Cluster, directory: String) -> BlobName {
    let content = Bytes::from_static(b"content");
    let digest = blake3::hash(&content).into();
    let name = BlobName { directory, digest };
    cluster.stores[0].put(&name, content).await.unwrap();
    cluster.replace_disk(1).await;
    name
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_that_only_a_slow_store_has_is_not_missing() {
    let cluster = finish_first_round().await;
    delete_copies(&cluster, RESULTS, 1).await;
    let missing = run_with_slow_store(&cluster, RESULTS, async |ledger| {
        ledger.list_missing_files(LostResults::Refuse).await
    });
    assert_eq!(missing.await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repair_copies_the_envelopes_that_only_a_slow_store_has() {
    let cluster = finish_first_round().await;
    let directory = build_repair_directory(RoundNumber(2), Digest::default());
    let name = put_only_copy(&cluster, directory).await;
    let report = run_with_slow_store(&cluster, "batches", async |ledger| {
        ledger.repair_stores(RepairMode::List).await
    });
    assert!(report.await.unwrap().is_complete());
    assert_eq!(cluster.count_blobs(&name.directory).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_has_the_model_that_only_a_slow_store_has() {
    let cluster = finish_first_round().await;
    let directory = build_model_directory(RoundNumber(2), ModelDigest([1; 32]));
    let name = put_only_copy(&cluster, directory).await;
    let backup = tempfile::tempdir().unwrap();
    let report = run_with_slow_store(&cluster, RESULTS, async |ledger| {
        (ledger.write_backup(backup.path(), ResultRetention::All)).await
    });
    report.await.unwrap();
    let manifest = std::fs::read(backup.path().join("backup.bin")).unwrap();
    let manifest = BackupManifest::decode_file(&manifest).unwrap();
    assert!(manifest.blobs.contains(&name));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_model_that_only_a_slow_store_has_is_not_missing_after_a_restore() {
    let cluster = finish_first_round().await;
    let (round, model) = (RoundNumber(2), ModelDigest([1; 32]));
    let assignment = Head::put_model(Transaction::new(), round, model);
    let _unconditional = cluster.ledger.commit(assignment).await.unwrap();
    put_only_copy(&cluster, build_model_directory(round, model)).await;
    let report = call_with_slow_store(&cluster, "model", async |dependencies| {
        let admin = cluster.connect_admin_on(dependencies);
        admin.restore(cluster.build_restore_options(None)).await
    });
    assert_eq!(report.await.unwrap().missing_models, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_is_in_no_gap_while_a_slow_store_may_have_a_later_certificate() {
    let mut cluster = Cluster::new(2);
    let fixture = &cluster.enclave.fixture;
    let round = fixture.derive_round(RoundNumber(2));
    let outcome = fixture.build_aborted_outcome(&round, Digest::default(), &Default::default());
    let content = Bytes::from(fixture.certify(outcome).to_bytes());
    // The recovery knows no outcome, so its gap begins with round 1.
    cluster.recover_task().await;
    let name = BlobName {
        directory: build_outcome_directory(round.number()),
        digest: blake3::hash(&content).into(),
    };
    cluster.stores[0].put(&name, content).await.unwrap();

    let faults = FaultInjector::new();
    let delay = faults.inject_always(Fault::BlockBefore, |call| {
        call.kind == CallKind::ListBlobs && call.keys == [build_outcome_group_directory(0)]
    });
    let node = (cluster.start_node_on(open_with_faulty_store(&cluster, faults))).await;
    let path = api::build_outcome_path(RoundNumber::FIRST);
    let fetch_final_problem = async || node.get(&path).await.err().filter(|problem| !problem.retry);
    let hidden = timeout(LISTING_DELAY, wait_for_value(fetch_final_problem)).await;
    assert_eq!(hidden.ok().map(|problem| problem.code), None);
    delay.release().await;
    let problem = wait_for_value(fetch_final_problem).await;
    assert_eq!(problem.code, ErrorCode::OutcomeLost);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ended_task_keeps_the_last_round_whose_certificate_only_a_slow_store_has() {
    let cluster = Cluster::new(2);
    let task = create_later_task(&cluster, "second", 2).await;
    let node = cluster.start_node().await;
    let handle = wait_for_task(&node, &task).await;
    let snapshot = cluster.ledger.create_snapshot();
    let directory = build_task_prefix(task.trust().task.id()) + OUTCOMES;
    finish_two_rounds(&task, &handle, &directory).await;
    crash(node).await;
    cluster.ledger.restore_snapshot(&snapshot);
    delete_copies(&cluster, &directory, 1).await;

    let record = TaskRecord {
        has_ended: true,
        ..read_records(&cluster.ledger).await.unwrap()[&task.trust().task.id()].clone()
    };
    let head = call_with_slow_store(&cluster, OUTCOMES, async |dependencies| {
        let own = dependencies.for_task(task.trust());
        open_task(&*own.ledger, &own.blobs, task.trust(), &record).await
    });
    assert_eq!(
        head.await.unwrap().unwrap().last_round,
        Some(RoundNumber(2))
    );
}
