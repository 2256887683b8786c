//! No order of plans, closes, restarts and reservations takes back time that a device was promised.

use std::time::Duration;

use onesum_protocol::api::ErrorCode;
use onesum_protocol::{ModelDigest, Reservation, RoundNumber, RoundPlan, UploadWindow};
use onesum_state::ledger::{Head, get_deadline_ms};
use onesum_storage::{Ledger, Transaction};
use onesum_testing::wait_until_async;

use super::harness::{Cluster, ROUND_DURATION, crash};
use super::reboots::reboot_hosts;
use super::round_control::{WINDOW_MS, derive_device, put_reservation, reserve};

const FIRST: RoundNumber = RoundNumber::FIRST;
const ROUND_MS: u64 = ROUND_DURATION.as_millis() as u64;

/// Writes what an assignment does. No node needs to run.
async fn assign_duration(cluster: &Cluster, round: RoundNumber, duration_ms: u64) {
    let plan = RoundPlan {
        duration_seconds: Some((duration_ms / 1_000) as u32),
        ..RoundPlan::default()
    };
    let model = Head::put_model(Transaction::new(), round, ModelDigest([1; 32]));
    let _applied = (cluster
        .ledger
        .commit(Head::put_plan(model, round, plan))
        .await)
        .unwrap();
}

async fn read_remaining_ms(cluster: &Cluster) -> u64 {
    let head = cluster.read_head().await;
    get_deadline_ms(&head) - head.clock.value.elapsed_ms
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_applies_with_its_model_and_a_close_adds_to_it_in_either_order() {
    for (duration_ms, is_planned_first) in [
        (ROUND_MS / 4, true),
        (ROUND_MS / 4, false),
        (ROUND_MS * 16, true),
        (ROUND_MS * 2, false),
        (ROUND_MS * 16, false),
    ] {
        let cluster = Cluster::with_models(2);
        crash(cluster.start_node().await).await;
        assign_duration(&cluster, FIRST, duration_ms).await;
        assert_eq!(read_remaining_ms(&cluster).await, duration_ms);

        if is_planned_first {
            assign_duration(&cluster, FIRST.next(), duration_ms).await;
        }
        (cluster.verify_ledger().await.close_round(FIRST).await).unwrap();
        if !is_planned_first {
            assign_duration(&cluster, FIRST.next(), duration_ms).await;
        }
        assert_eq!(read_remaining_ms(&cluster).await, 2 * duration_ms);

        let _node = cluster.start_node().await;
        wait_until_async("the leader counts time", async || {
            cluster.read_head().await.clock.value.elapsed_ms > 0
        })
        .await;
        assert_eq!(get_deadline_ms(&cluster.read_head().await), 2 * duration_ms);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_close_passes_on_at_most_eight_durations_of_a_longer_round() {
    let cluster = Cluster::with_models(2);
    crash(cluster.start_node().await).await;
    assign_duration(&cluster, FIRST, 20 * ROUND_MS).await;
    (cluster.verify_ledger().await.close_round(FIRST).await).unwrap();
    // Check-ins have announced the later rounds with the trainer's duration.
    assert_eq!(read_remaining_ms(&cluster).await, 21 * ROUND_MS);
    let ledger = cluster.verify_ledger().await;
    ledger.close_round(FIRST.next()).await.unwrap();
    assert_eq!(read_remaining_ms(&cluster).await, 8 * ROUND_MS);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_reservation_keeps_its_grant_after_the_round_has_its_target() {
    let cluster = Cluster::new(2);
    (cluster.edit_map(|map| map.task.target_member_count = Some(1_000))).await;
    let node = cluster.start_node().await;
    let request = async |index, start_in_ms| {
        reserve(
            &cluster,
            &node,
            &derive_device(&cluster, index),
            (FIRST, 0),
            start_in_ms,
        )
        .await
    };
    assert_eq!(request(0, ROUND_MS / 2).await, None);
    cluster.fill_round(&node, 1_000).await;
    wait_until_async("the round is closing early", async || {
        (cluster.read_head().await.clock.value.early_deadline_ms).is_some()
    })
    .await;
    let refusal = Some(ErrorCode::ReservationRefused);
    assert_eq!(request(0, ROUND_MS / 2).await, None);
    assert_eq!(request(0, ROUND_MS / 2 + WINDOW_MS * 10).await, refusal);
    assert_eq!(request(1, ROUND_MS / 2).await, refusal);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_granted_window_is_held_to_its_end_and_all_grants_add_at_most_two_seconds() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let mut grant_count = 0;
    for (index, end_ms) in (0..).zip((ROUND_MS - WINDOW_MS..ROUND_MS + WINDOW_MS).step_by(500)) {
        let window = UploadWindow {
            start_in_ms: 0,
            start_offset_ms: end_ms - WINDOW_MS,
            length_ms: WINDOW_MS,
        };
        let device = derive_device(&cluster, index);
        let request = Reservation::sign(&cluster.trust().task, FIRST, window, &device);
        let code = put_reservation(&node, FIRST, &request).await;
        let deadline_ms = get_deadline_ms(&cluster.read_head().await);
        assert!(code.is_some() || deadline_ms >= end_ms, "{end_ms}");
        assert!(deadline_ms <= ROUND_MS + 2_000, "{deadline_ms}");
        grant_count += u64::from(code.is_none());
    }
    assert_eq!(grant_count, (WINDOW_MS + 2_000) / 500 + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_loss_extends_a_round_only_to_its_longest_duration() {
    let (cluster, max_ms) = (Cluster::new(2), ROUND_MS + ROUND_MS / 4);
    (cluster.edit_map(|map| map.task.max_round_seconds = Some((max_ms / 1_000) as u32))).await;
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1).await;
    crash(node).await;
    let _node = cluster.start_node().await;
    wait_until_async("the ledger has the loss", async || {
        (cluster.read_head().await.nodes.values()).any(|node| node.loss_ms.is_some())
    })
    .await;
    cluster.pass_deadline().await;
    cluster.wait_for_extension().await;
    assert_eq!(get_deadline_ms(&cluster.read_head().await), max_ms);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_wait_after_a_reboot_adds_at_most_eight_durations_at_a_time_after_a_loss() {
    let cluster = Cluster::with_models(2);
    let node = cluster.start_node().await;
    assign_duration(&cluster, FIRST, ROUND_MS).await;
    let round = cluster.fetch_open_round(&node).await;
    let phones = cluster.prepare_phones(&round.with_model(ModelDigest([1; 32])), 1);
    cluster.upload_all(&node, &phones).await;
    let _node = reboot_hosts(&cluster, node, 4).await;
    for _ in 0..8 {
        let deadline_ms = get_deadline_ms(&cluster.read_head().await);
        let control = cluster.control_rounds();
        let read_growth_ms = async || get_deadline_ms(&cluster.read_head().await) - deadline_ms;
        (control.set_remaining_time(FIRST, Duration::ZERO).await).unwrap();
        wait_until_async("the round is extended", async || read_growth_ms().await > 0).await;
        assert!(read_growth_ms().await <= 8 * ROUND_MS);
    }
}
