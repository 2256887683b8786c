//! The sets of replicas that store a watermark, and those that are asked for it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_enclave::message;
use onesum_protocol::api::{self, ErrorCode};
use onesum_protocol::{AbortReason, RoundNumber, SigningKey};
use onesum_quorum::testing::{TestReplica, TestReplicas};
use onesum_quorum::{LinkError, LinkReply, Quorum, ReplicaLink};
use onesum_storage::testing::{Call, CallKind, Fault};
use onesum_testing::{wait_for_value, wait_until_async};
use tokio::time::sleep;

use super::harness::{Cluster, crash, get_code, is_append};

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_waits_for_three_replicas() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let replicas = &cluster.enclave.replicas;
    // The upload is admitted and validated while every replica works.
    let append = (node.faults).inject_once(Fault::BlockBefore, is_append);
    let upload = node.spawn_upload(&phones[0]);
    append.wait_until_triggered().await;
    replicas[2..].iter().for_each(|replica| replica.stop());
    append.release().await;

    let problem = upload.await.unwrap().unwrap_err();
    assert_eq!(problem.code, ErrorCode::Unavailable);
    assert!(problem.detail.contains("replicas"), "{problem}");
    replicas[2].restart();
    cluster.upload_all(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn round_closed_waits_for_three_replicas() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let replicas = &cluster.enclave.replicas;
    replicas[2..].iter().for_each(|replica| replica.stop());
    cluster.close_round().await;

    let path = phones[0].build_path();
    let problem = node.get(&path).await.unwrap_err();
    assert_eq!(problem.code, ErrorCode::Unavailable);
    assert!(problem.detail.contains("replicas"), "{problem}");
    replicas[2].restart();
    wait_until_async("the lookup gets round_closed", async || {
        get_code(node.get(&path).await) == Some(ErrorCode::RoundClosed)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_waits_for_three_final_watermarks() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let replicas = &cluster.enclave.replicas;
    replicas[2..].iter().for_each(|replica| replica.stop());
    cluster.close_round().await;

    let step_failures = node
        .state
        .upgrade()
        .unwrap()
        .task
        .metrics
        .step_failures
        .clone();
    wait_until_async("a finalization attempt has failed", async || {
        step_failures.with_label_values(&["finalize"]).get() > 0
    })
    .await;
    // The member list is stored concurrently with the request for the release.
    let calls = node.faults.take_calls();
    assert!(!(calls.iter()).any(|call| call.matches(CallKind::PutBlob, "results/")));
    replicas[2].restart();
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_is_detected_after_replicas_that_acknowledged_it_lose_their_state() {
    for (replica_count, spare_count) in [(4, 1), (6, 2)] {
        let cluster =
            Cluster::with_enclave(TestReplicas::with_replica_count(replica_count, |_| {}));
        let node = cluster.start_node().await;
        cluster.fill_round(&node, 5).await;
        let backup = cluster.ledger.create_snapshot();
        let replicas = &cluster.enclave.replicas;
        let (holders, others) = replicas.split_at(replica_count - spare_count);
        others.iter().for_each(|replica| replica.stop());
        let second = cluster.start_node().await;
        cluster.fill_round(&second, 5).await;
        tokio::join!(crash(node), crash(second));

        cluster.ledger.restore_snapshot(&backup);
        others.iter().for_each(|replica| replica.restart());
        let quorum = cluster.enclave.connect();
        // Each group is as large as the log survives. The last one keeps its state, and then stops.
        let (lost, kept) = holders.split_at(holders.len() - spare_count);
        for group in lost.chunks(spare_count) {
            group.iter().for_each(|replica| replica.wipe());
            wait_until_async("every replica votes", async || {
                quorum.probe_replicas().await.iter().all(Result::is_ok)
            })
            .await;
        }
        kept.iter().for_each(|replica| replica.stop());
        let node = cluster.start_node().await;
        (cluster.assert_aborted(&node, 1, AbortReason::StorageLost)).await;
    }
}

/// Reaches a replica also while its ordinary link is paused.
struct DirectLink(Arc<TestReplica>);

#[async_trait]
impl ReplicaLink for DirectLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        Ok(LinkReply {
            frame: (self.0.handle_frame(&request))
                .ok_or_else(|| LinkError("the replica is stopped".into()))?
                .into(),
            peak_memory_bytes: None,
            queue_time: None,
        })
    }
}

/// Gives a paused replica's status, since a node stores no watermark while only one replica answers.
struct StatusLink(Arc<TestReplica>);

#[async_trait]
impl ReplicaLink for StatusLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        match message::CallKind::from_encoded(&request) {
            message::CallKind::Status => DirectLink(self.0.clone()).send_request(request).await,
            _ => self.0.send_request(request).await,
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_acknowledgement_stops_counting_if_its_replica_loses_its_state_before_the_third() {
    let cluster = Cluster::new(2);
    let links =
        (cluster.enclave.replicas.iter()).map(|replica| Arc::new(StatusLink(replica.clone())) as _);
    let quorum = Quorum::with_links(cluster.trust().clone(), links);
    let node = (cluster.spawn_node_with(|default| default.quorum = quorum)).await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let replicas = &cluster.enclave.replicas;
    let links = (replicas.iter()).map(|replica| Arc::new(DirectLink(replica.clone())) as _);
    let quorum = Quorum::with_links(cluster.trust().clone(), links);
    let count_holders = async || {
        let states = wait_for_value(async || {
            let states = quorum.probe_replicas().await.into_iter();
            states.collect::<Result<Vec<_>, _>>().ok()
        });
        (states.await.iter().flat_map(|state| &state.watermarks)).count()
    };
    let append = (node.faults).inject_once(Fault::BlockBefore, is_append);
    let _upload = node.spawn_upload(&phones[0]);
    append.wait_until_triggered().await;
    (replicas[1..].iter()).for_each(|replica| replica.set_paused(true));
    append.release().await;
    wait_until_async("one replica holds the watermark", async || {
        count_holders().await == 1
    })
    .await;
    replicas[0].wipe();
    assert_eq!(count_holders().await, 0);

    (replicas[1..3].iter()).for_each(|replica| replica.set_paused(false));
    cluster.upload_all(&node, &phones).await;
    assert_eq!(count_holders().await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_lacks_the_new_receipt_key_does_not_lower_a_watermark() {
    let mut cluster = Cluster::new(2);
    let old_node = cluster.start_node().await;
    cluster.settings.receipt_key = SigningKey::generate();
    let public_key = cluster.settings.receipt_key.public_key();
    cluster.settings.trust.receipt_keys.push(public_key);
    let new_node = cluster.start_node().await;
    let phones = cluster.fill_round(&new_node, 1).await;
    let view = old_node.state.upgrade().unwrap().view.clone();
    view.refresh().await.unwrap();
    let reads = (old_node.faults).inject_always(Fault::BlockBefore, Call::is_scan_or_watch);
    reads.wait_until_triggered().await;
    cluster.fill_round(&new_node, 2).await;

    let _reply = old_node.get(&phones[0].build_path()).await;
    let states = cluster.enclave.connect().probe_replicas().await;
    let holders = (states.iter().flatten().flat_map(|state| &state.watermarks))
        .filter(|watermark| watermark.statement.members.count == 3);
    assert!(holders.count() >= 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_ledger_and_a_paused_replica_fail_no_lookup() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    cluster.fill_round(&node, 1).await;
    cluster.enclave.replicas[3].set_paused(true);
    let delay_reads = async {
        let block_reads =
            || (node.faults).inject_always(Fault::BlockAfter, |call| call.kind == CallKind::Scan);
        let mut reads = block_reads();
        loop {
            sleep(Duration::from_millis(1_200)).await;
            std::mem::replace(&mut reads, block_reads()).release().await;
        }
    };
    let look_up = async {
        for _ in 0..3 {
            let reply = node.get(&phones[0].build_path()).await;
            assert_eq!(get_code(reply), Some(ErrorCode::NoReceipt));
        }
    };
    tokio::select! {
        () = delay_reads => {}
        () = look_up => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_is_reported_as_pending_while_two_replicas_are_stopped() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    (cluster.enclave.replicas[2..].iter()).for_each(|replica| replica.stop());
    let path = api::build_outcome_path(RoundNumber::FIRST);
    wait_for_value(async || {
        (get_code(node.get(&path).await) == Some(ErrorCode::OutcomePending)).then_some(())
    })
    .await;
}
