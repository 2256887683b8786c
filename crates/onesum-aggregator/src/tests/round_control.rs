//! Targets, reservations and extensions, at several nodes.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use onesum_protocol::api::{self, CheckInReply, ErrorCode};
use onesum_protocol::{
    AbortReason, Device, Document, ModelAssignment, ModelDigest, Reservation, RoundNumber,
    RoundPlan, Signed, UploadWindow,
};
use onesum_storage::testing::{CallKind, Fault};
use onesum_testing::wait_until_async;
use tokio::time::sleep;

use super::harness::{Cluster, Phone, ROUND_DURATION, TestNode, crash, get_code, send};
use crate::round::get_deadline_ms;

const FIRST: RoundNumber = RoundNumber::FIRST;
const ROUND_MS: u64 = ROUND_DURATION.as_millis() as u64;
pub(super) const WINDOW_MS: u64 = 10_000;

pub(super) fn derive_device(cluster: &Cluster, index: u64) -> Device {
    cluster.enclave.fixture.derive_device(1_000_000 + index)
}

/// Requests a window in a round that opens in `opens_in_ms`.
pub(super) async fn reserve(
    cluster: &Cluster,
    node: &TestNode,
    device: &Device,
    (round, opens_in_ms): (RoundNumber, u64),
    start_in_ms: u64,
) -> Option<ErrorCode> {
    let window = UploadWindow {
        start_in_ms,
        start_offset_ms: start_in_ms - opens_in_ms,
        length_ms: WINDOW_MS,
    };
    let reservation = Reservation::sign(&cluster.trust().task, round, window, device);
    put_reservation(node, round, &reservation).await
}

pub(super) async fn put_reservation(
    node: &TestNode,
    round: RoundNumber,
    body: &Reservation,
) -> Option<ErrorCode> {
    let url = node.url.clone() + &api::build_reservation_path(round);
    get_code(send(node.http.put(url).body(body.to_bytes())).await)
}

async fn wait_for_check_in(node: &TestNode, is_expected: impl Fn(&CheckInReply) -> bool) {
    wait_until_async("the check-in has the expected reply", async || {
        let reply = send(node.http.get(node.url.clone() + api::CHECK_IN_PATH)).await;
        reply.is_ok_and(|body| is_expected(&serde_json::from_slice(&body).unwrap()))
    })
    .await;
}

/// Returns the deadline of the open round once that has its target.
async fn wait_for_target(cluster: &Cluster) -> u64 {
    wait_until_async("the round is closing early", async || {
        (cluster.read_head().await.clock.value.early_deadline_ms).is_some()
    })
    .await;
    get_deadline_ms(&cluster.read_head().await)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_early_close_waits_for_each_reservation_although_its_node_has_crashed() {
    let cluster = Cluster::new(2);
    (cluster.edit_map(|map| map.task.target_member_count = Some(1_000))).await;
    let (failing, node) = (cluster.start_node().await, cluster.start_node().await);
    wait_for_check_in(&node, |reply| reply.rounds.len() > 1).await;
    let devices = [0, 1, 2].map(|index| derive_device(&cluster, index));
    let (first_ms, second_ms) = (ROUND_MS / 4, ROUND_MS + ROUND_MS / 2);
    assert_eq!(
        reserve(&cluster, &failing, &devices[0], (FIRST, 0), first_ms).await,
        None
    );
    let second = (FIRST.next(), ROUND_MS);
    assert_eq!(
        reserve(&cluster, &node, &devices[1], second, second_ms).await,
        None
    );
    crash(failing).await;

    let mut phones = cluster.fill_round(&node, 1_000).await;
    let deadline_ms = wait_for_target(&cluster).await;
    assert!(
        (first_ms + WINDOW_MS..ROUND_MS / 2).contains(&deadline_ms),
        "{deadline_ms}"
    );
    wait_for_check_in(&node, |reply| reply.rounds[0].selection_ppm == 0).await;
    let code = reserve(&cluster, &node, &devices[2], (FIRST, 0), 0).await;
    assert_eq!(code, Some(ErrorCode::ReservationRefused));
    phones.push(Phone::prepare(
        &cluster.fetch_open_round(&node).await,
        devices[0].clone(),
    ));
    cluster.upload_all(&node, &phones[1_000..]).await;
    cluster
        .control_rounds()
        .pass_deadlines(FIRST)
        .await
        .unwrap();
    cluster.assert_published(&node, &phones).await;

    // Round 2 has opened early, so its own duration would end before the sleeping device wakes.
    let mut phones = cluster.fill_round(&node, 1_000).await;
    let deadline_ms = wait_for_target(&cluster).await;
    assert!(deadline_ms > ROUND_MS, "{deadline_ms}");
    // It closes without a change of the clock, once that device has uploaded.
    phones.push(Phone::prepare(
        &cluster.fetch_open_round(&node).await,
        devices[1].clone(),
    ));
    cluster.upload_all(&node, &phones[1_000..]).await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_requests_at_several_nodes_get_no_more_than_the_quota() {
    let cluster = Cluster::new(2);
    (cluster.edit_map(|map| map.task.target_member_count = Some(1_100))).await;
    let nodes = [cluster.start_node().await, cluster.start_node().await];
    let devices = Vec::from_iter((0..1_500).map(|index| derive_device(&cluster, index)));
    let request =
        |index: usize| reserve(&cluster, &nodes[index % 2], &devices[index], (FIRST, 0), 0);
    let codes: Vec<_> = stream::iter(0..devices.len())
        .map(request)
        .buffered(32)
        .collect()
        .await;
    let grant_count = codes.iter().filter(|code| code.is_none()).count();
    assert_eq!(grant_count, 1_100);
    assert!(
        codes
            .iter()
            .flatten()
            .all(|&code| code == ErrorCode::ReservationRefused)
    );
    assert_eq!(request(0).await, None, "a repeat gets the same answer");

    // A reservation is valid only for its round, and only a short round moves its deadline.
    let window = UploadWindow {
        start_in_ms: ROUND_MS,
        start_offset_ms: 0,
        length_ms: 0,
    };
    wait_for_check_in(&nodes[0], |reply| reply.rounds.len() > 1).await;
    let signed = Reservation::sign(&cluster.trust().task, FIRST, window, &devices[0]);
    let code = put_reservation(&nodes[0], FIRST.next(), &signed).await;
    assert_eq!(code, Some(ErrorCode::InvalidSignature));
    let code = reserve(&cluster, &nodes[0], &devices[0], (FIRST, 0), u64::MAX).await;
    assert_eq!(code, Some(ErrorCode::ReservationRefused));
    assert_eq!(get_deadline_ms(&cluster.read_head().await), ROUND_MS);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_repeats_of_one_request_take_one_reservation() {
    let cluster = Cluster::new(2);
    (cluster.edit_map(|map| map.task.target_member_count = Some(1_100))).await;
    let node = cluster.start_node().await;
    let device = derive_device(&cluster, 0);
    let first_device = derive_device(&cluster, 1);
    let requests = [&device; 200].map(|device| reserve(&cluster, &node, device, (FIRST, 0), 0));
    let commits = (node.faults).inject_always(Fault::BlockAfter, |call| {
        call.matches(CallKind::Commit, "reservations")
    });
    // The repeats queue behind the write for the first device.
    let send_repeats = async {
        commits.wait_until_triggered().await;
        let release_commits = async {
            sleep(Duration::from_millis(500)).await;
            commits.release().await;
        };
        tokio::join!(join_all(requests), release_commits).0
    };
    let codes = tokio::join!(
        reserve(&cluster, &node, &first_device, (FIRST, 0), 0),
        send_repeats
    );
    assert_eq!(codes, (None, vec![None; 200]));
    let head = cluster.read_head().await;
    let shares = head.reservations[&FIRST].value.shares.values();
    // The second write may count the first device, whose reply is in progress.
    let grant_count: u32 = shares.map(|share| share.grant_count).sum();
    assert!((2..=3).contains(&grant_count), "{grant_count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn by_default_a_round_that_is_filling_is_extended_and_a_futile_one_is_aborted() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1_000);
    for (batch, deadline_ms) in phones[..900]
        .chunks(300)
        .zip((2..).map(|count| count * ROUND_MS))
    {
        cluster.upload_all(&node, batch).await;
        cluster.pass_deadline().await;
        wait_until_async("the round is extended", async || {
            let head = cluster.read_head().await;
            assert_eq!(head.open_round(), FIRST);
            get_deadline_ms(&head) == deadline_ms
        })
        .await;
    }
    cluster.upload_all(&node, &phones[900..]).await;
    cluster.pass_deadline().await;
    cluster.assert_published(&node, &phones).await;

    cluster.fill_round(&node, 10).await;
    cluster.pass_deadline().await;
    cluster
        .assert_aborted(&node, 2, AbortReason::TooFewMembers)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_trainers_plan_sets_the_duration_and_bounds_the_extensions() {
    let cluster = Cluster::with_models(2);
    let (fixture, node) = (&cluster.enclave.fixture, cluster.start_node().await);
    let assign_plan = async |target_member_count, duration_seconds| {
        let plan = RoundPlan {
            target_member_count: Some(target_member_count),
            duration_seconds: Some(duration_seconds),
            max_duration_seconds: Some(1_500),
        };
        let statement = fixture.assign_model(FIRST, ModelDigest([1; 32])).statement;
        let signed = Signed::sign(ModelAssignment { plan, ..statement }, &fixture.trainer_key);
        let url = node.url.clone() + &api::build_model_path(FIRST);
        get_code(send(node.http.put(url).body(signed.to_bytes())).await)
    };
    for (target, duration_seconds, expected) in [
        (999, 1_000, Some(ErrorCode::BadRequest)),
        (u32::MAX, 1_000, Some(ErrorCode::BadRequest)),
        (1_000, 0, Some(ErrorCode::BadRequest)),
        (1_000, 1_501, Some(ErrorCode::BadRequest)),
        (1_000, 1_000, None),
        (1_000, 1_000, None),
        (1_000, 900, Some(ErrorCode::ModelConflict)),
    ] {
        assert_eq!(assign_plan(target, duration_seconds).await, expected);
    }
    for deadline_ms in [1_000_000, 1_500_000] {
        wait_until_async("the round has its deadline", async || {
            get_deadline_ms(&cluster.read_head().await) == deadline_ms
        })
        .await;
        cluster.pass_deadline().await;
    }
    cluster
        .assert_aborted(&node, 1, AbortReason::TooFewMembers)
        .await;
    wait_until_async("the plan is deleted", async || {
        cluster.read_head().await.plans.is_empty()
    })
    .await;
}
