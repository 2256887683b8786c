//! Outages of aggregators, stores and replicas, which delay a round but never abort it.

use onesum_protocol::RoundNumber;
use onesum_protocol::api::{self, ErrorCode};
use onesum_storage::testing::{CallKind, Fault};
use onesum_testing::wait_for_value;

use super::harness::{Cluster, crash, get_code};
use crate::round::get_deadline_ms;

#[tokio::test(flavor = "multi_thread")]
async fn a_round_under_the_floor_is_extended_after_an_outage() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let mut phones = cluster.fill_round(&node, 600).await;
    crash(node).await;
    cluster.pass_deadline().await;

    let node = cluster.start_node().await;
    cluster.wait_for_extension().await;
    phones.extend(cluster.fill_round(&node, 400).await);
    cluster.pass_deadline().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_a_restart_lost_gets_time_to_be_repeated() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let mut phones = cluster.fill_round(&node, 1_000).await;
    let last_phone = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    crash(node).await;
    cluster
        .set_elapsed_ms(|head| get_deadline_ms(head) - 400_000)
        .await;

    let node = cluster.start_node().await;
    let lookup = node.get(&last_phone[0].build_path()).await;
    assert_eq!(get_code(lookup), Some(ErrorCode::NoReceipt));
    cluster.wait_for_extension().await;
    let duration_ms = get_deadline_ms(&cluster.read_head().await);
    assert_eq!(
        u128::from(duration_ms),
        super::harness::ROUND_DURATION.as_millis() + 200_000
    );

    cluster.upload_all(&node, &last_phone).await;
    phones.extend(last_phone);
    cluster.pass_deadline().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_crashes_at_the_deadline_does_not_abort_the_round() {
    let mut cluster = Cluster::new(2);
    let leader = cluster.start_node().await;
    cluster.settings.name = "follower".into();
    let follower = cluster.start_node().await;
    let mut phones = cluster.fill_round(&leader, 999).await;
    wait_for_value(async || (cluster.read_head().await.nodes.len() == 2).then_some(())).await;
    let last_phone = cluster.prepare_phones(&cluster.fetch_open_round(&follower).await, 1);
    crash(follower).await;
    cluster.pass_deadline().await;

    cluster.wait_for_extension().await;
    cluster.upload_all(&leader, &last_phone).await;
    phones.extend(last_phone);
    cluster.pass_deadline().await;
    cluster.assert_published(&leader, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_stalls_at_the_deadline_does_not_abort_the_round() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let mut phones = cluster.fill_round(&node, 999).await;
    let last_phone = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let stall = node.faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::PutBlob, "checkpoints/")
    });
    let _upload = node.spawn_upload(&last_phone[0]);
    wait_for_value(async || (stall.get_trigger_count() > 0).then_some(())).await;
    cluster.pass_deadline().await;

    cluster.wait_for_extension().await;
    stall.release().await;
    cluster.upload_all(&node, &last_phone).await;
    phones.extend(last_phone);
    cluster.pass_deadline().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_outage_stops_the_clock_and_keeps_the_staged_upload() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phone = cluster
        .prepare_phones(&cluster.fetch_open_round(&node).await, 1)
        .remove(0);
    let outage = node.faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::PutBlob, "checkpoints/")
    });
    let _upload = node.spawn_upload(&phone);
    assert_eq!(
        wait_for_value(async || node.get("/readyz").await.err())
            .await
            .code,
        ErrorCode::Unavailable
    );

    let wait_for_retries = async |count| {
        let target = outage.get_trigger_count() + count;
        wait_for_value(async || (outage.get_trigger_count() >= target).then_some(())).await;
    };
    wait_for_retries(6).await;
    let stopped_clock = cluster.read_head().await.clock.value;
    wait_for_retries(20).await;
    assert_eq!(cluster.read_head().await.clock.value, stopped_clock);
    outage.release().await;
    cluster.assert_receipt(
        &phone,
        &wait_for_value(async || node.get(&phone.build_path()).await.ok()).await,
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_nodes_are_unready_while_the_ledger_takes_no_write() {
    let cluster = Cluster::new(2);
    let nodes = [cluster.start_node().await, cluster.start_node().await];
    let [first_outage, second_outage] = nodes.each_ref().map(|node| {
        (node.faults).inject_always(Fault::FailBefore, |call| call.kind == CallKind::Commit)
    });
    for node in &nodes {
        let problem = wait_for_value(async || node.get("/readyz").await.err()).await;
        assert_eq!(problem.code, ErrorCode::Unavailable);
    }
    first_outage.release().await;
    second_outage.release().await;
    for node in &nodes {
        wait_for_value(async || node.get("/readyz").await.ok()).await;
        cluster.fill_round(node, 1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rounds_take_uploads_while_finalization_fails_and_finalize_in_order() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.wait_for_announcement(RoundNumber(3)).await;
    cluster.enclave.replicas[0].stop();
    let result_writes = node.faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::PutBlob, "results/")
    });
    let mut rounds = Vec::new();
    for _ in 0..3 {
        rounds.push(cluster.fill_round(&node, 1_000).await);
        cluster.close_round().await;
    }
    assert_eq!(
        get_code(node.get(&api::build_outcome_path(RoundNumber::FIRST)).await),
        Some(ErrorCode::OutcomePending)
    );

    result_writes.release().await;
    let mut previous = None;
    for phones in &rounds {
        let outcome = cluster.assert_published(&node, phones).await;
        outcome.verify_chain(previous.as_ref()).unwrap();
        previous = Some(outcome);
    }
}
