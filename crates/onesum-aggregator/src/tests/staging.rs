//! Bodies in progress: resumption, spilling, overload and draining.

use std::io;
use std::ops::Range;
use std::time::Duration;

use onesum_crypto::{MaskedSum, StagedBody};
use onesum_protocol::{AbortReason, Digest, RoundNumber, api};
use onesum_state::ledger::RoundLog;
use onesum_storage::testing::Fault;
use onesum_testing::{apply_timeout, wait_for_value};
use tokio::io::AsyncWriteExt;

use super::harness::{Cluster, Phone, TestNode, get_code, is_append, send};
use super::partial_upload::{read_reply, send_prefix, wait_for_prefix};
use crate::ingest::{CHUNK_SIZE, compute_slot_overhead};
use crate::round::get_deadline_ms;

/// An upload of this many values has three full chunks and a partial one.
const MULTI_CHUNK_DIMENSION: u32 = 130_001;

/// Its nodes have three slots, and memory for only one chunk besides the current one of each.
fn create_spilling_cluster() -> Cluster {
    let mut cluster = Cluster::new(MULTI_CHUNK_DIMENSION);
    cluster.settings.staging.memory_bytes =
        Some(4 * CHUNK_SIZE as u64 + 3 * compute_slot_overhead(&cluster.trust().task));
    cluster.settings.staging.spill_bytes = 8 * CHUNK_SIZE as u64;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broken_upload_resumes_from_any_held_offset() {
    let cluster = Cluster::new(MULTI_CHUNK_DIMENSION);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 3);
    let last_index = phones[0].body.len() - 1;
    for (phone, (sent_size, offset)) in phones.iter().zip([
        (CHUNK_SIZE, CHUNK_SIZE),
        (CHUNK_SIZE + 9, 5),
        (last_index, last_index),
    ]) {
        let mut stream = send_prefix(&node, phone, sent_size).await;
        wait_for_prefix(&node, phone, sent_size).await;
        stream.shutdown().await.unwrap();
        assert!(!read_reply(stream).await.contains("200 OK"));
        if sent_size < last_index {
            assert_eq!(
                send(node.build_resumed_upload(phone, sent_size + 1))
                    .await
                    .unwrap_err()
                    .received_bytes,
                Some(sent_size as u64)
            );
        }
        cluster.assert_receipt(
            phone,
            &send(node.build_resumed_upload(phone, offset))
                .await
                .unwrap(),
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_of_over_16_mib_gets_a_receipt() {
    let cluster = Cluster::new(3_000_000);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1).await;
    assert!(phones[0].body.len() > (16 << 20) + CHUNK_SIZE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_supersedes_a_silent_request_and_the_close_ends_one() {
    let cluster = Cluster::new(100);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 2);
    let [retried, abandoned] = [
        send_prefix(&node, &phones[0], 40).await,
        send_prefix(&node, &phones[1], 40).await,
    ];
    for phone in &phones {
        wait_for_prefix(&node, phone, 40).await;
    }
    cluster.assert_receipt(
        &phones[0],
        &send(node.build_resumed_upload(&phones[0], 40))
            .await
            .unwrap(),
    );
    assert!(read_reply(retried).await.contains("superseded"));
    cluster.close_round().await;
    assert!(read_reply(abandoned).await.contains("round_closed"));
}

#[tokio::test(flavor = "multi_thread")]
async fn spilled_bodies_are_added_exactly_and_overload_only_delays() {
    let cluster = create_spilling_cluster();
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 4);
    let almost_all = phones[0].body.len() - 1;
    let mut streams = Vec::new();
    for phone in &phones[..3] {
        streams.push(send_prefix(&node, phone, almost_all).await);
        wait_for_prefix(&node, phone, almost_all).await;
    }
    let metrics = String::from_utf8(node.get("/metrics").await.unwrap().into()).unwrap();
    assert!(
        metrics.contains(&format!("onesum_staging_spill_bytes {}\n", 8 * CHUNK_SIZE)),
        "{metrics}"
    );

    // The refusal comes although no byte of the body is sent.
    let refusal = read_reply(send_prefix(&node, &phones[3], 0).await).await;
    assert!(
        refusal.contains("503")
            && refusal.contains("retry-after")
            && refusal.contains("overloaded"),
        "{refusal}"
    );
    for (phone, mut stream) in phones.iter().zip(streams) {
        stream.write_all(&phone.body[almost_all..]).await.unwrap();
        assert!(read_reply(stream).await.contains("200 OK"));
    }
    cluster.upload_all(&node, &phones[3..]).await;

    assert_checkpoint_has_bodies(&cluster, &node, &phones).await;
}

async fn assert_checkpoint_has_bodies(cluster: &Cluster, node: &TestNode, phones: &[Phone]) {
    assert!(is_checkpoint_exact(cluster, node, phones).await);
}

/// Whether the only checkpoint of the open round is the sum of the bodies of `phones`.
async fn is_checkpoint_exact(cluster: &Cluster, node: &TestNode, phones: &[Phone]) -> bool {
    let round = cluster.fetch_open_round(node).await;
    let bodies = Vec::from_iter(
        phones
            .iter()
            .map(|phone| &phone.body[round.body_offset()..]),
    );
    let mut sum = MaskedSum::new(&round.to_parameters());
    sum.add_bodies(&bodies).unwrap();
    let mut expected = vec![0; MaskedSum::get_checkpoint_size(round.task().layout())];
    sum.write_checkpoint(&mut expected);
    let log = RoundLog::read(&cluster.ledger, round.number(), u32::MAX).await;
    let digest = log.unwrap().list_checkpoints()[0].digest;
    digest == Digest::hash_bytes(&expected)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_the_spill_disk_changes_after_its_validation_is_not_added() {
    let cluster = create_spilling_cluster();
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 2);
    let append = node.faults.inject_once(Fault::BlockBefore, is_append);
    let first_upload = node.spawn_upload(&phones[0]);
    append.wait_until_triggered().await;
    // The first body is in the running sum, and the second waits for its commit.
    let second_upload = node.spawn_upload(&phones[1]);
    let state = node.state.upgrade().unwrap();
    apply_timeout(state.commit_queue.wait_for_decided(1)).await;
    state.task.staging.corrupt_spill_file();
    append.release().await;

    cluster.assert_receipt(&phones[0], &first_upload.await.unwrap().unwrap());
    let reply = second_upload.await.unwrap();
    assert_eq!(get_code(reply), Some(api::ErrorCode::Unavailable));
    cluster.upload_all(&node, &phones[1..]).await;
    assert_checkpoint_has_bodies(&cluster, &node, &phones).await;
}

struct MemoryBody(Vec<u8>);

impl StagedBody for MemoryBody {
    fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        self.0[..].read_range(range, scratch)
    }
}

/// Applies `bit_mask` to the first byte of a validated body. Returns whether the checkpoint is then still exact.
async fn commit_altered_body(bit_mask: u8) -> bool {
    let cluster = Cluster::new(100);
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    let phones = cluster.prepare_phones(&round, 2);
    let append = node.faults.inject_once(Fault::BlockBefore, is_append);
    let first_upload = node.spawn_upload(&phones[0]);
    append.wait_until_triggered().await;
    let second_upload = node.spawn_upload(&phones[1]);
    let queue = &node.state.upgrade().unwrap().commit_queue;
    apply_timeout(queue.wait_for_decided(1)).await;
    let mut body = phones[1].body[round.body_offset()..].to_vec();
    body[0] ^= bit_mask;
    queue.replace_decided_body(Box::new(MemoryBody(body)));
    append.release().await;
    drop(tokio::join!(first_upload, second_upload));
    cluster.upload_all(&node, &phones).await;
    is_checkpoint_exact(&cluster, &node, &phones).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_changes_in_memory_after_its_validation_is_not_added() {
    assert!(commit_altered_body(0).await);
    assert!(
        commit_altered_body(1).await,
        "the checkpoint has the flipped bit"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_draining_node_finishes_uploads_in_flight_and_serves_results() {
    let cluster = Cluster::new(100);
    let node = cluster.start_node().await;
    cluster.close_round().await;
    cluster.fetch_outcome(&node, RoundNumber::FIRST).await;
    let phone = cluster
        .prepare_phones(&cluster.fetch_open_round(&node).await, 1)
        .remove(0);
    let mut stream = send_prefix(&node, &phone, 40).await;
    wait_for_prefix(&node, &phone, 40).await;
    node.shutdown.cancel();
    wait_for_value(async || node.get("/readyz").await.err()).await;
    // An idle connection may close just as it is reused.
    let path = api::build_members_path(RoundNumber::FIRST);
    wait_for_value(async || node.get(&path).await.ok()).await;
    wait_for_prefix(&node, &phone, 40).await;
    stream.write_all(&phone.body[40..]).await.unwrap();
    assert!(read_reply(stream).await.contains("200 OK"));
    node.task.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overloaded_round_under_the_floor_is_extended_once() {
    let mut cluster = Cluster::new(2);
    // Enough for one staging slot.
    cluster.settings.staging.memory_bytes = Some(300 << 10);
    let node = cluster.start_node().await;
    wait_for_value(async || (cluster.read_head().await.nodes.len() == 1).then_some(())).await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 2);
    let send_last_byte = async || {
        let request = node.build_resumed_upload(&phones[1], phones[1].body.len() - 1);
        get_code(super::harness::send(request).await)
    };
    assert_eq!(send_last_byte().await, Some(api::ErrorCode::WrongOffset));
    let _open_upload = send_prefix(&node, &phones[0], 1).await;
    wait_for_prefix(&node, &phones[0], 1).await;
    assert_eq!(send_last_byte().await, Some(api::ErrorCode::Overloaded));
    let refusal = node.upload(&phones[1]).await;
    assert_eq!(get_code(refusal), Some(api::ErrorCode::Overloaded));

    cluster.pass_deadline().await;
    cluster.wait_for_extension().await;
    cluster.pass_deadline().await;
    cluster
        .assert_aborted(&node, 1, AbortReason::TooFewMembers)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_device_is_told_to_retry_before_the_deadline() {
    let mut cluster = Cluster::new(2);
    // Enough for one staging slot.
    cluster.settings.staging.memory_bytes = Some(300 << 10);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 3);
    let _open_upload = send_prefix(&node, &phones[0], 1).await;
    wait_for_prefix(&node, &phones[0], 1).await;
    let admission = node.state.upgrade().unwrap().admission.clone();
    cluster
        .set_elapsed_ms(|head| get_deadline_ms(head) - 25_000)
        .await;
    while admission.schedule_retry(Duration::MAX) < Duration::from_secs(30) {}

    // The first in line must return before its reservation ends.
    let refusal = node.build_upload(&phones[2]).send().await.unwrap();
    assert_eq!(refusal.headers()["retry-after"], "0");
    let refusal = node.build_upload(&phones[1]).send().await.unwrap();
    let seconds: u64 = refusal.headers()["retry-after"]
        .to_str()
        .unwrap()
        .parse()
        .unwrap();
    let problem: api::Problem = refusal.json().await.unwrap();
    assert_eq!(problem.code, api::ErrorCode::Overloaded);
    // The client waits up to twice as long.
    assert!(
        2 * seconds <= 12,
        "Retry-After is {seconds} s, with 25 s left"
    );
}
