//! Requests between a deadline and the close or extension that follows it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use onesum_protocol::api::{self, CheckInReply, CurrentRound, ErrorCode, Status, UpcomingRound};
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, RoundNumber};
use onesum_storage::testing::{Call, CallKind, Fault};
use onesum_testing::{wait_for_value, wait_until_async};

use super::harness::{Cluster, TestNode, crash, get_code, send};
use crate::round::get_deadline_ms;

async fn wait_until_no_time_remains(node: &TestNode) {
    wait_for_value(async || {
        let status = node.get(api::STATUS_PATH).await.unwrap();
        let status: Status = serde_json::from_slice(&status).unwrap();
        (status.open_round?.remaining_ms == 0).then_some(())
    })
    .await;
}

async fn fetch_upcoming_rounds(node: &TestNode) -> Option<Vec<UpcomingRound>> {
    let body = send(node.http.get(node.url.clone() + api::CHECK_IN_PATH)).await;
    let reply: CheckInReply = serde_json::from_slice(&body.ok()?).unwrap();
    Some(reply.rounds)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_starts_after_the_deadline_gets_no_receipt() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let members = cluster.fill_round(&node, 1_000).await;
    let late_phone = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let close = node.faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::Commit, "head/schedule")
    });
    cluster.pass_deadline().await;
    wait_until_no_time_remains(&node).await;
    assert_eq!(
        get_code(node.upload(&late_phone[0]).await),
        Some(ErrorCode::Unavailable)
    );

    close.release().await;
    let current = wait_for_value(async || node.get(api::CURRENT_ROUND_PATH).await.ok()).await;
    let current: CurrentRound = serde_json::from_slice(&current).unwrap();
    assert_eq!(current.round, RoundNumber(2));
    assert_eq!(
        get_code(node.upload(&late_phone[0]).await),
        Some(ErrorCode::RoundClosed)
    );
    cluster.assert_published(&node, &members).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_after_a_deadline_that_then_moves_gets_no_final_refusal() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1).await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    crash(node).await;
    cluster.pass_deadline().await;
    cluster
        .upload_all(&cluster.start_node().await, &phones)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_announced_time_runs_on_while_a_node_cannot_read_the_ledger() {
    let cluster = Cluster::new(2);
    let (_leader, node) = (cluster.start_node().await, cluster.start_node().await);
    let fetch_remaining_time = async || {
        let reply = node.get(api::CURRENT_ROUND_PATH).await.ok()?;
        let current: CurrentRound = serde_json::from_slice(&reply).unwrap();
        Some(Duration::from_millis(current.remaining_ms))
    };
    let remaining_time = wait_for_value(fetch_remaining_time).await;
    let latest_deadline = Instant::now() + remaining_time + Duration::from_secs(2);

    let _reads = (node.faults).inject_always(Fault::FailBefore, Call::is_scan_or_watch);
    wait_until_async("the node is unready", async || {
        let requested_at = Instant::now();
        let remaining_time = fetch_remaining_time().await;
        assert!(remaining_time.is_none_or(|time| requested_at + time <= latest_deadline));
        remaining_time.is_none()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_upload_starts_once_the_announced_time_has_run_out() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    // Without a new clock record, only the announced time runs: the node itself counts none.
    let _writes = node.faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::Commit, "head/clock")
    });
    (cluster.set_elapsed_ms(|head| get_deadline_ms(head) - 500)).await;
    // A slow test may find the node unready already, which it becomes after some seconds.
    wait_until_async("the announced time has run out", async || {
        let rounds = fetch_upcoming_rounds(&node).await;
        rounds.is_none_or(|rounds| rounds[0].deadline_in_ms == 0)
    })
    .await;
    assert_eq!(
        get_code(node.upload(&phones[0]).await),
        Some(ErrorCode::Unavailable)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn early_closes_move_no_announced_deadline_earlier_and_lengthen_a_round_within_a_bound() {
    let cluster = Cluster::new(2);
    let (node, ledger) = (cluster.start_node().await, cluster.verify_ledger().await);
    let round_duration = cluster.read_head().await.get_round_duration();
    let mut announced_deadlines = BTreeMap::new();
    for round in (1..=DESCRIPTOR_LOOKAHEAD + 3).map(RoundNumber) {
        let (requested_at, rounds) = wait_for_value(async || {
            let requested_at = Instant::now();
            let rounds = fetch_upcoming_rounds(&node).await?;
            (rounds[0].round == round && rounds.len() > 2).then_some((requested_at, rounds))
        })
        .await;
        let head = cluster.read_head().await;
        let duration = Duration::from_millis(get_deadline_ms(&head));
        let remaining_time = duration - Duration::from_millis(head.clock.value.elapsed_ms);
        let latest_deadline = Instant::now() + remaining_time;
        assert!(duration <= round_duration * DESCRIPTOR_LOOKAHEAD as u32);
        assert!(
            announced_deadlines.get(&round) <= Some(&latest_deadline),
            "round {round} has only {remaining_time:?} left"
        );
        for upcoming in rounds {
            let deadline = requested_at + Duration::from_millis(upcoming.deadline_in_ms);
            let latest = announced_deadlines
                .entry(upcoming.round)
                .or_insert(deadline);
            *latest = deadline.max(*latest);
        }
        ledger.close_round(round).await.unwrap();
    }
}
