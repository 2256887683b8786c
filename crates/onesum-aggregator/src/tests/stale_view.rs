//! A node whose view of the ledger is behind what another node has served.

use std::time::{Duration, Instant};

use onesum_protocol::RoundNumber;
use onesum_protocol::api::{self, ErrorCode};
use onesum_storage::testing::{Call, CallKind, Fault};
use onesum_testing::{wait_for_value, wait_until_async};
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

use super::harness::{Cluster, crash, get_code, is_outcome_write};
use super::partial_upload::{read_reply, send_prefix, send_range_with_headers, wait_for_prefix};

/// Its uploads have over 1 MiB.
const LONG_BODY_DIMENSION: u32 = 200_000;

#[tokio::test(flavor = "multi_thread")]
async fn a_finished_round_is_never_reported_as_pending() {
    for fault in [Fault::BlockBefore, Fault::BlockAfter, Fault::FailBefore] {
        let cluster = Cluster::new(2);
        let (current, stale) = (cluster.start_node().await, cluster.start_node().await);
        let reads = (stale.faults).inject_always(fault, Call::is_scan_or_watch);
        reads.wait_until_triggered().await;
        cluster.close_round().await;
        cluster.fetch_outcome(&current, RoundNumber::FIRST).await;

        let paths = [api::build_outcome_path, api::build_members_path]
            .map(|build| build(RoundNumber::FIRST));
        for path in &paths {
            assert_eq!(
                get_code(stale.get(path).await),
                Some(ErrorCode::Unavailable)
            );
        }
        reads.release().await;
        for path in &paths {
            stale.get(path).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_missed_an_outcome_and_its_rollback_does_not_report_it_as_pending() {
    let cluster = Cluster::new(2);
    let (current, stale) = (cluster.start_node().await, cluster.start_node().await);
    let reads = (stale.faults).inject_always(Fault::BlockBefore, Call::is_scan_or_watch);
    reads.wait_until_triggered().await;
    let backup = cluster.ledger.create_snapshot();
    cluster.close_round().await;
    cluster.fetch_outcome(&current, RoundNumber::FIRST).await;
    crash(current).await;
    cluster.ledger.restore_snapshot(&backup);

    let recovery = stale
        .faults
        .inject_always(Fault::FailBefore, is_outcome_write);
    reads.release().await;
    let path = api::build_outcome_path(RoundNumber::FIRST);
    assert_eq!(
        get_code(stale.get(&path).await),
        Some(ErrorCode::Unavailable)
    );
    recovery.release().await;
    wait_for_value(async || stale.get(&path).await.ok()).await;
}

/// Otherwise a rollback of the ledger could leave no evidence of an outcome that was served.
#[tokio::test(flavor = "multi_thread")]
async fn the_replicas_hold_an_outcome_before_the_ledger_does() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let write = node
        .faults
        .inject_always(Fault::BlockBefore, is_outcome_write);
    cluster.close_round().await;
    write.wait_until_triggered().await;

    let states = cluster.enclave.connect().probe_replicas().await;
    let holders = states
        .iter()
        .flatten()
        .filter(|state| state.next_round == RoundNumber(2));
    assert!(holders.count() >= 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_missed_a_receipt_and_its_rollback_does_not_deny_it() {
    let cluster = Cluster::new(2);
    let (current, stale) = (cluster.start_node().await, cluster.start_node().await);
    let reads = (stale.faults).inject_always(Fault::BlockBefore, Call::is_scan_or_watch);
    reads.wait_until_triggered().await;
    let backup = cluster.ledger.create_snapshot();
    let phones = cluster.fill_round(&current, 1).await;
    crash(current).await;
    cluster.ledger.restore_snapshot(&backup);

    let restore = async {
        let recovery = stale.faults.inject_once(Fault::FailBefore, |call| {
            call.matches(CallKind::Commit, "head/lost/")
        });
        reads.release().await;
        recovery.wait_until_triggered().await;
    };
    let path = phones[0].build_path();
    let (reply, ()) = tokio::join!(stale.get(&path), restore);
    let code = get_code(reply);
    assert!(
        matches!(code, Some(ErrorCode::Unavailable | ErrorCode::RoundClosed)),
        "{code:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_has_one_timeout_for_the_ledger_and_the_stores() {
    let cluster = Cluster::new(2);
    let (current, stale) = (cluster.start_node().await, cluster.start_node().await);
    let announcements = stale.state.upgrade().unwrap().announcements.clone();
    wait_for_value(async || announcements.get(RoundNumber(2))).await;
    let reads = (stale.faults).inject_always(Fault::BlockBefore, Call::is_scan_or_watch);
    reads.wait_until_triggered().await;
    let _writes = (stale.faults).inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::PutBlob, "checkpoints")
    });
    cluster.close_round().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&current).await, 1);

    let (start_time, upload) = (Instant::now(), stale.spawn_upload(&phones[0]));
    tokio::time::sleep(Duration::from_secs(8)).await;
    reads.release().await;
    assert_eq!(
        get_code(upload.await.unwrap()),
        Some(ErrorCode::Unavailable)
    );
    // One timeout ends after 10 s, and a second one for the stores after 18 s.
    let duration = start_time.elapsed();
    assert!(duration < Duration::from_secs(17), "{duration:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_gets_its_receipt_without_a_body_from_a_node_that_has_yet_to_see_it() {
    let cluster = Cluster::new(2);
    let (current, stale) = (cluster.start_node().await, cluster.start_node().await);
    let deliveries = (stale.faults).inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::Watch, "/log/")
    });
    let phones = cluster.fill_round(&current, 1).await;
    let request =
        send_range_with_headers(&stale, &phones[0], 0..0, "expect: 100-continue\r\n").await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    deliveries.release().await;
    // A loaded machine can make the node unready, but no reply may ask for the body.
    let reply = read_reply(request).await;
    assert!(!reply.contains("100 Continue"), "{reply}");
    assert!(
        reply.contains("200 OK") || reply.contains("unavailable"),
        "{reply}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_members_long_body_ends_with_its_receipt_once_the_node_sees_it() {
    let cluster = Cluster::new(LONG_BODY_DIMENSION);
    let (current, stale) = (cluster.start_node().await, cluster.start_node().await);
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&stale).await, 1);
    let request = send_prefix(&stale, &phones[0], 40).await;
    wait_for_prefix(&stale, &phones[0], 40).await;
    cluster.upload_all(&current, &phones).await;

    // The idle timeout would take 30 s.
    let reply = timeout(Duration::from_secs(20), read_reply(request)).await;
    assert!(reply.as_ref().unwrap().contains("200 OK"), "{reply:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn long_bodies_start_without_reads_of_the_ledger() {
    let cluster = Cluster::new(LONG_BODY_DIMENSION);
    let node = cluster.start_node().await;
    let phone = &cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1)[0];
    let view = node.state.upgrade().unwrap().view.clone();
    // A periodic read can coincide with any one request.
    wait_until_async("a body starts without a read", async || {
        let read_at = view.head().unwrap().read_at;
        let headers = "expect: 100-continue\r\n";
        let mut request = send_range_with_headers(&node, phone, 0..0, headers).await;
        let mut status = [0; 12];
        request.read_exact(&mut status).await.unwrap();
        status == *b"HTTP/1.1 100" && view.head().unwrap().read_at == read_at
    })
    .await;
}
