//! Uploads at a node whose verdicts are late.

use axum::body::Body;
use axum::http::Request;
use axum::http::header::CONTENT_LENGTH;
use onesum_protocol::api::{ErrorCode, build_update_path};
use onesum_protocol::{DeviceId, RoundNumber};
use onesum_storage::testing::{Call, CallKind, Fault, FaultInjector};
use onesum_testing::wait_until_async;
use onesum_transport::HandshakeBacklog;
use tower::ServiceExt;

use super::harness::{Cluster, TestNode, get_code, is_append, send};
use super::partial_upload::{read_reply, send_prefix, wait_for_prefix};
use super::tasks::{create_later_task, wait_for_task};
use crate::ingest::MIN_WINDOW_SIZE;
use crate::task_runtime::TaskRuntime;

async fn fetch_upload_limit(node: &TestNode) -> usize {
    let metrics = node.get("/metrics").await.unwrap();
    let value = (str::from_utf8(&metrics).unwrap().lines())
        .find_map(|line| line.strip_prefix("onesum_upload_limit "));
    value.unwrap().parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn late_verdicts_refuse_only_new_uploads_and_before_their_body() {
    let cluster = Cluster::new(100);
    let node = cluster.start_node().await;
    let member = &cluster.fill_round(&node, 1).await[0];
    let round = cluster.fetch_open_round(&node).await;
    let phones = cluster.prepare_phones(&round, MIN_WINDOW_SIZE + 1);
    let (refused, admitted) = phones.split_first().unwrap();
    let (resuming, last_offset) = (&admitted[0], member.body.len() - 1);

    let blocked = node.faults.inject_once(Fault::BlockBefore, is_append);
    for phone in &admitted[1..] {
        let _stream = send_prefix(&node, phone, phone.body.len()).await;
        wait_for_prefix(&node, phone, last_offset).await;
    }
    wait_until_async("the node has a limit", async || {
        fetch_upload_limit(&node).await == MIN_WINDOW_SIZE
    })
    .await;
    let _stream = send_prefix(&node, resuming, 40).await;
    wait_for_prefix(&node, resuming, 40).await;
    let _stream = send_prefix(&node, resuming, resuming.body.len()).await;
    wait_for_prefix(&node, resuming, last_offset).await;

    let reply = read_reply(send_prefix(&node, refused, 0).await).await;
    assert!(reply.starts_with("HTTP/1.1 503"), "{reply}");
    assert!(reply.contains(r#""code":"overloaded""#), "{reply}");
    assert!(reply.contains("retry-after: "), "{reply}");
    // An offset does not get past the limit, and a member gets its receipt again.
    let refusal = send(node.build_resumed_upload(refused, 40)).await;
    assert_eq!(get_code(refusal), Some(ErrorCode::Overloaded));
    cluster.assert_receipt(member, &node.upload(member).await.unwrap());

    blocked.release().await;
    for phone in admitted {
        let receipt = send(node.build_resumed_upload(phone, last_offset)).await;
        cluster.assert_receipt(phone, &receipt.unwrap());
    }
    cluster.assert_receipt(refused, &node.upload(refused).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unready_node_with_a_full_window_reports_the_outage() {
    let cluster = Cluster::new(100);
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    let phones = cluster.prepare_phones(&round, MIN_WINDOW_SIZE + 1);
    let (refused, admitted) = phones.split_first().unwrap();
    let _blocked = node.faults.inject_always(Fault::BlockBefore, is_append);
    for phone in admitted {
        let _stream = send_prefix(&node, phone, phone.body.len()).await;
        wait_for_prefix(&node, phone, phone.body.len() - 1).await;
    }
    wait_until_async("the node has a limit", async || {
        fetch_upload_limit(&node).await == MIN_WINDOW_SIZE
    })
    .await;

    (cluster.enclave.replicas.iter()).for_each(|replica| replica.stop());
    wait_until_async("the node is unready", async || {
        node.get("/readyz").await.is_err()
    })
    .await;
    let refusal = node.upload(refused).await;
    assert_eq!(get_code(refusal), Some(ErrorCode::Unavailable));
}

#[tokio::test(flavor = "multi_thread")]
async fn further_tasks_do_not_raise_the_uploads_that_a_node_admits() {
    let first = Cluster::new(100);
    let node = first.start_node().await;
    let mut runtimes = vec![node.state.upgrade().unwrap()];
    let single_size = runtimes[0].admission.compute_window_size();
    for name in ["a", "b", "c", "d", "e"] {
        let task = create_later_task(&first, name, 100).await;
        runtimes.push(wait_for_task(&node, &task).await.state.upgrade().unwrap());
    }
    // Each admitted upload is complete at once, and gets no verdict.
    let (device_id, mut guards) = (first.enclave.fixture.derive_device(0).id(), Vec::new());
    for runtime in &runtimes {
        while runtime.admission.try_admit(device_id, 0).is_ok() && guards.len() <= 2 * single_size {
            guards.push(
                runtime
                    .admission
                    .track_verdict(first.settings.commit_interval),
            );
        }
    }
    assert!(guards.len() <= 2 * single_size, "{}", guards.len());
}

#[tokio::test]
async fn an_upload_beside_waiting_handshakes_counts_as_a_loss_for_the_round_clock() {
    let cluster = Cluster::new(2);
    let dependencies = cluster.open_dependencies(&FaultInjector::new());
    let node = TaskRuntime::create_first(cluster.settings.clone(), dependencies).unwrap();
    let router = node.build_router(node.build_reporter());
    let path = cluster.settings.trust.build_base_path().unwrap()
        + &build_update_path(RoundNumber::FIRST, DeviceId([0; 16]));
    for backlog in [None, Some(HandshakeBacklog)] {
        let mut request = Request::put(&path).body(Body::empty()).unwrap();
        if let Some(backlog) = backlog {
            request.extensions_mut().insert(backlog);
        }
        router.clone().oneshot(request).await.unwrap();
        assert_eq!(node.losses.take_loss(), backlog.is_some());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn congestion_refuses_no_small_upload_while_handshakes_wait() {
    let cluster = Cluster::new(100);
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    let phones = cluster.prepare_phones(&round, MIN_WINDOW_SIZE + 1);
    let (phone, uploading) = phones.split_first().unwrap();
    let _blocked = node
        .faults
        .inject_always(Fault::BlockBefore, |call: &Call| {
            call.matches(CallKind::Get, "probe") || call.matches(CallKind::ListBlobs, "probe")
        });
    let mut streams = Vec::new();
    for phone in uploading {
        streams.push(send_prefix(&node, phone, 40).await);
        wait_for_prefix(&node, phone, 40).await;
    }
    let last_offset = phone.body.len() - 1;
    wait_until_async("the node is congested", async || {
        let reply = send(node.build_resumed_upload(phone, last_offset)).await;
        get_code(reply) == Some(ErrorCode::Overloaded)
    })
    .await;

    let request = node.build_upload(phone).build().unwrap();
    let mut request = Request::try_from(request).unwrap().map(Body::new);
    request
        .headers_mut()
        .insert(CONTENT_LENGTH, phone.body.len().into());
    request.extensions_mut().insert(HandshakeBacklog);
    let response = node.tasks.build_router().oneshot(request).await.unwrap();
    assert!(response.status().is_success(), "{response:?}");
}
