//! Which rounds wait after a reboot of the replicas' hosts, and what ends the wait.

use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{
    AbortReason, DESCRIPTOR_LOOKAHEAD, DeviceConfirmation, Document, ModelDigest, RoundNumber, api,
};
use onesum_state::ledger::keys;
use onesum_storage::Ledger;
use onesum_storage::testing::{CallKind, Fault};
use onesum_testing::wait_for_value;

use super::harness::{Cluster, TestNode, crash, get_code, send};

/// Reboots the first `replica_count` replicas together with `node`, and returns the new node.
pub(super) async fn reboot_hosts(
    cluster: &Cluster,
    node: TestNode,
    replica_count: usize,
) -> TestNode {
    crash(node).await;
    let replicas = &cluster.enclave.replicas[..replica_count];
    replicas.iter().for_each(|replica| replica.stop());
    replicas.iter().for_each(|replica| replica.reboot());
    cluster.start_node().await
}

async fn read_earlier_member_count(cluster: &Cluster) -> Option<u32> {
    let start = cluster.read_head().await.unconfirmed_start?;
    Some(start.value.member_count)
}

/// Passes deadlines until a round gets a later deadline instead of its close, and returns that round.
async fn pass_deadlines_until_held(cluster: &Cluster) -> RoundNumber {
    let control = cluster.control_rounds();
    wait_for_value(async || {
        let head = cluster.read_head().await;
        if head.clock.value.wait_deadline_ms > head.clock.value.duration_ms {
            return Some(head.open_round());
        }
        control
            .set_remaining_time(head.open_round(), Duration::ZERO)
            .await
            .unwrap();
        None
    })
    .await
}

/// A device that checks in is given a later round, and a time that counts down to that round's deadline.
#[tokio::test(flavor = "multi_thread")]
async fn every_announced_round_opens_during_the_wait_and_the_last_keeps_its_clock_running() {
    let cluster = Cluster::new(2);
    let _node = reboot_hosts(&cluster, cluster.start_node().await, 4).await;
    assert_eq!(
        pass_deadlines_until_held(&cluster).await,
        RoundNumber(DESCRIPTOR_LOOKAHEAD)
    );
    // A recovery must not give its first round the extended duration.
    assert_eq!(
        cluster.read_head().await.get_round_duration(),
        super::harness::ROUND_DURATION
    );
    let read_elapsed_ms = async || cluster.read_head().await.clock.value.elapsed_ms;
    let elapsed_ms = read_elapsed_ms().await;
    wait_for_value(async || (read_elapsed_ms().await > elapsed_ms + 1_000).then_some(())).await;
    assert_eq!(
        cluster.read_head().await.pending_round(),
        RoundNumber::FIRST
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn two_hosts_that_have_not_rebooted_confirm_the_others() {
    let cluster = Cluster::new(2);
    let node = reboot_hosts(&cluster, cluster.start_node().await, 2).await;
    assert_eq!(read_earlier_member_count(&cluster).await, None);
    for state in cluster.enclave.connect().probe_replicas().await {
        assert_eq!(state.unwrap().unconfirmed_start, None);
    }
    cluster.close_round().await;
    (cluster.assert_aborted(&node, 1, AbortReason::TooFewMembers)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_that_was_sealed_before_the_reboot_waits_too() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let list_write = (node.faults).inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::PutBlob, "results/")
    });
    cluster.close_round().await;
    list_write.wait_until_triggered().await;
    let node = reboot_hosts(&cluster, node, 4).await;
    assert!(!cluster.read_head().await.can_finalize());
    (cluster.verify_ledger().await.confirm_replicas().await).unwrap();
    (cluster.assert_aborted(&node, 1, AbortReason::TooFewMembers)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_round_with_a_model_stays_open_for_the_uploads_since_the_last_reboot() {
    let cluster = Cluster::with_models(2);
    let node = cluster.start_node().await;
    let (round, model) = (RoundNumber::FIRST, ModelDigest([1; 32]));
    let assignment = cluster.enclave.fixture.assign_model(round, model);
    let url = node.url.clone() + &api::build_model_path(round);
    send(node.http.put(url).body(assignment.to_bytes()))
        .await
        .unwrap();
    let open_round = cluster.fetch_open_round(&node).await.with_model(model);
    let phones = cluster.prepare_phones(&open_round, 1_005);

    let node = reboot_hosts(&cluster, node, 3).await;
    cluster.upload_all(&node, &phones[..5]).await;
    assert_eq!(read_earlier_member_count(&cluster).await, Some(0));
    let node = reboot_hosts(&cluster, node, 3).await;
    assert_eq!(read_earlier_member_count(&cluster).await, Some(5));

    assert_eq!(pass_deadlines_until_held(&cluster).await, round);

    cluster.upload_all(&node, &phones[5..]).await;
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn distinct_devices_confirm_the_latest_reboot_at_any_node() {
    let cluster = Cluster::new(2);
    let (fixture, task) = (&cluster.enclave.fixture, &cluster.trust().task);
    let fetch_nonce = async |node: &TestNode| {
        let body = node.get(api::CURRENT_ROUND_PATH).await.unwrap();
        let current: api::CurrentRound = serde_json::from_slice(&body).unwrap();
        current.confirmation_nonce
    };
    let post = async |node: &TestNode, confirmation: DeviceConfirmation| {
        let request = node.http.post(node.url.clone() + api::CONFIRMATION_PATH);
        send(request.body(confirmation.to_bytes())).await
    };
    let sign = |nonce, index| DeviceConfirmation::sign(task, nonce, &fixture.derive_device(index));
    let post_all = async |node: &TestNode, nonce, indexes: Range<u64>| {
        (stream::iter(indexes).for_each_concurrent(32, async |index| {
            post(node, sign(nonce, index)).await.unwrap();
        }))
        .await;
    };
    let count_confirmations = async || {
        let head = cluster.read_head().await;
        head.list_confirming_devices(&cluster.ledger)
            .await
            .unwrap()
            .len()
    };

    let node = cluster.start_node().await;
    assert_eq!(fetch_nonce(&node).await, None);
    let revoked_id = fixture.derive_device(1_000).id();
    (cluster
        .verify_ledger()
        .await
        .revoke_devices(&[revoked_id])
        .await)
        .unwrap();
    let node = reboot_hosts(&cluster, node, 4).await;
    let old_nonce = fetch_nonce(&node).await.unwrap();
    post_all(&node, old_nonce, 0..10).await;
    assert_eq!(count_confirmations().await, 10);

    let first = reboot_hosts(&cluster, node, 4).await;
    let (second, nonce) = (
        cluster.start_node().await,
        fetch_nonce(&first).await.unwrap(),
    );
    post_all(&first, old_nonce, 0..10).await;
    let forged = DeviceConfirmation {
        nonce,
        ..sign(old_nonce, 0)
    };
    assert_eq!(
        get_code(post(&first, forged).await),
        Some(ErrorCode::InvalidSignature)
    );
    assert_eq!(
        get_code(post(&first, sign(nonce, 1_000)).await),
        Some(ErrorCode::Revoked)
    );
    assert_eq!(count_confirmations().await, 0);

    cluster.close_round().await;
    post_all(&first, nonce, 0..600).await;
    post_all(&second, nonce, 500..999).await;
    assert_eq!(count_confirmations().await, 999);
    let pending = second
        .get(&api::build_outcome_path(RoundNumber::FIRST))
        .await;
    assert!(pending.unwrap_err().needs_confirmation);

    post_all(&second, nonce, 999..1_000).await;
    (cluster.assert_aborted(&first, 1, AbortReason::TooFewMembers)).await;
    assert_eq!(fetch_nonce(&first).await, None);
    let records = cluster.ledger.scan(keys::CONFIRMATION_PREFIX, "").await;
    assert!(records.unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn confirmations_and_uploads_to_any_round_count_together() {
    let cluster = Cluster::new(2);
    let node = reboot_hosts(&cluster, cluster.start_node().await, 4).await;
    cluster.fill_round(&node, 5).await;
    cluster.close_round().await;
    cluster.fill_round(&node, 5).await;
    confirm_current_round(&cluster, &node, 990).await;
    (cluster.assert_aborted(&node, 1, AbortReason::TooFewMembers)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn devices_can_confirm_a_reboot_after_every_announced_round_has_closed() {
    let cluster = Cluster::new(2);
    crash(cluster.start_node().await).await;
    for _ in 0..DESCRIPTOR_LOOKAHEAD {
        cluster.close_round().await;
    }
    (cluster.enclave.replicas.iter()).for_each(|replica| replica.reboot());
    let node = cluster.start_node().await;
    let body = send(node.http.get(node.url.clone() + api::CHECK_IN_PATH)).await;
    let check_in: api::CheckInReply = serde_json::from_slice(&body.unwrap()).unwrap();
    assert!(check_in.needs_confirmation);
    assert!((check_in.rounds.iter()).all(|round| round.deadline_in_ms == 0));

    let current = confirm_current_round(&cluster, &node, 999).await;
    assert_eq!(
        (current.round.0, current.remaining_ms),
        (DESCRIPTOR_LOOKAHEAD, 0)
    );
    assert_eq!(cluster.read_head().await.clock.value.elapsed_ms, 0);
    confirm_current_round(&cluster, &node, 1_000).await;
    (cluster.assert_aborted(&node, DESCRIPTOR_LOOKAHEAD, AbortReason::TooFewMembers)).await;
}

/// Whether round 1 gets its outcome within two counts of the devices.
async fn has_prompt_outcome(node: &TestNode) -> bool {
    let path = api::build_outcome_path(RoundNumber::FIRST) + "?wait_ms=7000";
    node.get(&path).await.is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_operator_ends_the_wait_of_a_ledger_that_has_lost_receipts() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let snapshot = cluster.ledger.create_snapshot();
    cluster.fill_round(&node, 1).await;
    crash(node).await;
    cluster.ledger.restore_snapshot(&snapshot);
    (cluster.enclave.replicas.iter()).for_each(|replica| replica.reboot());
    let node = cluster.start_node().await;
    confirm_current_round(&cluster, &node, 1_000).await;
    assert!(!has_prompt_outcome(&node).await);
    (cluster.verify_ledger().await.confirm_replicas().await).unwrap();
    (cluster.assert_aborted(&node, 1, AbortReason::StorageLost)).await;
}

/// Returns the reply that `device_count` devices have confirmed.
async fn confirm_current_round(
    cluster: &Cluster,
    node: &TestNode,
    device_count: u64,
) -> api::CurrentRound {
    let body = node.get(api::CURRENT_ROUND_PATH).await.unwrap();
    let current: api::CurrentRound = serde_json::from_slice(&body).unwrap();
    let nonce = current.confirmation_nonce.unwrap();
    let post_confirmation = async |index| {
        let device = cluster.enclave.fixture.derive_device(index);
        let confirmation = DeviceConfirmation::sign(&cluster.trust().task, nonce, &device);
        let request = node.http.post(node.url.clone() + api::CONFIRMATION_PATH);
        send(request.body(confirmation.to_bytes())).await.unwrap();
    };
    (stream::iter(0..device_count).for_each_concurrent(32, post_confirmation)).await;
    current
}

#[tokio::test(flavor = "multi_thread")]
async fn a_finalizer_that_retries_during_the_reboot_waits_too() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let list_write = (node.faults).inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::PutBlob, "results/")
    });
    cluster.close_round().await;
    list_write.wait_until_triggered().await;
    let replicas = &cluster.enclave.replicas;
    replicas.iter().for_each(|replica| replica.stop());
    replicas.iter().for_each(|replica| replica.reboot());
    list_write.release().await;
    wait_for_value(async || read_earlier_member_count(&cluster).await).await;
    let path = api::build_outcome_path(RoundNumber::FIRST) + "?wait_ms=3000";
    node.get(&path).await.unwrap_err();
    (cluster.verify_ledger().await.confirm_replicas().await).unwrap();
    (cluster.assert_aborted(&node, 1, AbortReason::TooFewMembers)).await;
}
