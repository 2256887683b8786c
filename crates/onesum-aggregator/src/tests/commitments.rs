//! The pages of the members' commitments, from the batch files to their expiry.

use onesum_protocol::api::{ErrorCode, build_commitments_path, build_outcome_path};
use onesum_protocol::{COMMITMENTS_HEADER, Document, RoundNumber, compute_commitment_expiry};
use onesum_storage::Backend;
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_testing::{wait_for_value, wait_until_async};

use super::harness::{Cluster, TestNode, crash, get_code};
use super::lost_checkpoints::start_with_added_members;
use crate::batches::BatchList;
use crate::results::MAX_LOADED_OLD_FILES;

const ROUND: RoundNumber = RoundNumber::FIRST;

/// Requires the two pages of the first round to add up to its certified row sums.
async fn assert_commitments(cluster: &Cluster, node: &TestNode) {
    let mut document = COMMITMENTS_HEADER.to_vec();
    for page_index in 0..2 {
        let path = build_commitments_path(ROUND, page_index);
        let page = wait_for_value(async || {
            let reply = node.get(&path).await;
            reply
                .inspect_err(|problem| assert!(problem.retry, "{problem}"))
                .ok()
        });
        document.extend(page.await.strip_prefix(&COMMITMENTS_HEADER).unwrap());
    }
    let members = cluster.fetch_members(node, ROUND).await;
    let outcome = cluster.fetch_outcome(node, ROUND).await;
    assert_eq!(outcome.audit_commitments(&members, &document), Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn full_pages_are_stored_during_the_round_and_expire_before_the_sum() {
    let cluster = Cluster::new(2);
    let (node, other_node) = (cluster.start_node().await, cluster.start_node().await);
    let mut phones = cluster.fill_round(&node, 500).await;
    phones.extend(cluster.fill_round(&other_node, 500).await);
    let count_copies = async |index| (cluster.count_blobs(&format!("commitments/1/{index}"))).await;
    wait_until_async("the first page is stored", async || {
        count_copies(0).await >= 2
    })
    .await;
    assert_eq!(count_copies(1).await, 0);
    let path = build_commitments_path(ROUND, 0);
    assert_eq!(
        get_code(node.get(&path).await),
        Some(ErrorCode::OutcomePending)
    );

    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
    let reply = node.get(&build_commitments_path(ROUND, 2)).await;
    assert_eq!(get_code(reply), Some(ErrorCode::NotFound));
    for round in 2..=compute_commitment_expiry(ROUND).0 {
        if round == compute_commitment_expiry(ROUND).0 {
            assert_commitments(&cluster, &node).await;
        }
        cluster.close_round().await;
        cluster.fetch_outcome(&node, RoundNumber(round)).await;
    }
    assert_eq!(
        get_code(node.get(&path).await),
        Some(ErrorCode::ResultExpired)
    );
    wait_until_async("the pages are deleted", async || {
        count_copies(0).await + count_copies(1).await == 0
    })
    .await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_finalizer_stores_the_pages_that_the_leader_could_not() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let _outage = node.faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::PutBlob, "commitments/")
    });
    let phones = cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    assert_eq!(cluster.count_blobs("commitments").await, 0);
    cluster.close_round().await;
    let node = cluster.start_node().await;
    cluster.assert_published(&node, &phones).await;
    assert_commitments(&cluster, &node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operator_s_abort_publishes_a_round_whose_batch_files_alone_are_unreadable() {
    let cluster = Cluster::new(2);
    let faults = FaultInjector::new();
    let (node, phones) = start_with_added_members(&cluster, &faults).await;
    let _outage = faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::GetBlob, "batches/")
    });
    let attempts = faults.inject_always(Fault::FailAfter, |call| {
        call.matches(CallKind::Get, "/abort")
    });
    cluster.close_round().await;
    wait_for_value(async || (attempts.get_trigger_count() >= 2).then_some(())).await;
    attempts.release().await;
    assert_eq!(
        get_code(node.get(&build_outcome_path(ROUND)).await),
        Some(ErrorCode::OutcomePending)
    );
    cluster.abort_round(1).await.unwrap();
    cluster.assert_published(&node, &phones).await;
    assert_eq!(cluster.count_blobs("commitments/1/1").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_on_one_store_reaches_a_majority_before_the_outcome() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let count_copies = async || cluster.count_blobs("commitments/1/0").await;
    wait_until_async("every store has the first page", async || {
        count_copies().await == cluster.stores.len()
    })
    .await;
    crash(node).await;
    // The leader could have crashed after this one copy.
    for store in &cluster.stores[1..] {
        let names = store.list("commitments/1/0").await.unwrap();
        store.delete(&names[0]).await.unwrap();
    }
    cluster.close_round().await;
    let node = cluster.start_node().await;
    cluster.assert_published(&node, &phones).await;
    assert!(count_copies().await >= 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn unfinished_downloads_of_old_files_do_not_block_the_pages() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let old_rounds = (1..=MAX_LOADED_OLD_FILES + 1).map(RoundNumber);
    for round in old_rounds.clone() {
        cluster.fill_round(&node, 1).await;
        cluster.close_round().await;
        cluster.fetch_outcome(&node, round).await;
    }
    let latest_round = RoundNumber(MAX_LOADED_OLD_FILES + 2);
    cluster.fill_round(&node, 1_000).await;
    cluster.close_round().await;
    cluster.fetch_outcome(&node, latest_round).await;

    let archive = node.state.upgrade().unwrap().archive.clone();
    let head = cluster.read_head().await;
    // An unfinished download holds its file in the same way.
    let mut held_files = Vec::new();
    for round in old_rounds {
        let verified = archive.load_outcome(&head, round).await.unwrap();
        let digest = verified.outcome().list_digest;
        held_files.extend(archive.load_result_file(&head, round, digest).await.ok());
    }
    let name = wait_for_value(async || archive.find_commitment_page(latest_round, 0).await.ok());
    let error = archive.load_commitment_page(&name.await).await.unwrap_err();
    assert!(error.to_string().contains("too many files"), "{error}");
    // More requests than the two permits for pages show that each returns its permit.
    for page_index in [0, 1, 0, 1] {
        let path = build_commitments_path(latest_round, page_index);
        let page = wait_for_value(async || node.get(&path).await.ok()).await;
        assert!(page.starts_with(&COMMITMENTS_HEADER));
    }
}

#[test]
fn a_batch_file_of_version_1_has_no_commitments() {
    let list = BatchList::from_bytes(b"1SBF\x01\0\0\0\0").unwrap();
    assert_eq!(list.to_bytes(), b"1SBF\x02\0\0\0\0\0\0\0\0");
}
