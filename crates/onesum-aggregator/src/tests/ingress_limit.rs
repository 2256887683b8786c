//! Uploads at a node whose link is saturated.
//!
//! Commits are slow because their appends are blocked. The traffic that saturates the link is only
//! counted, in amounts so large that no result depends on the machine's speed.

use std::sync::Arc;

use onesum_protocol::api::ErrorCode;
use onesum_storage::testing::{Fault, FaultHandle};
use onesum_testing::wait_until_async;
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use super::harness::{Cluster, Phone, TestNode, crash, get_code, is_append, send};
use super::partial_upload::{read_reply, send_prefix, send_range, wait_for_prefix};
use crate::ingest::RATE_WINDOW;
use crate::parts::Parts;

const PREFIX_SIZE: usize = 40;

/// Over the lowest rate of a saturated link, even if a commit takes minutes.
const SATURATING_BYTES: usize = 10_000_000_000;

struct Fixture {
    cluster: Cluster,
    node: TestNode,
    state: Arc<Parts>,
    phones: [Phone; 5],
}

impl Fixture {
    async fn start() -> Self {
        let cluster = Cluster::new(100);
        let node = cluster.start_node().await;
        let round = cluster.fetch_open_round(&node).await;
        Self {
            phones: [(); 5].map(|()| cluster.prepare_phones(&round, 1).remove(0)),
            state: node.state.upgrade().unwrap(),
            cluster,
            node,
        }
    }

    /// Uploads `phone`, and returns once its blocked commit is slow even for a node without peers.
    async fn start_slow_commit(&self, phone: &Phone) -> FaultHandle {
        let blocked = self.node.faults.inject_once(Fault::BlockBefore, is_append);
        let _upload = send_prefix(&self.node, phone, phone.body.len()).await;
        blocked.wait_until_triggered().await;
        wait_until_async("the commit stalls", async || {
            self.state.commit_progress.is_stalled()
        })
        .await;
        blocked
    }

    async fn finish_commit(&self, blocked: FaultHandle) {
        blocked.release().await;
        let is_finished = async || !self.state.commit_progress.is_stalled();
        wait_until_async("the commit ends", is_finished).await;
    }

    /// Makes the next request find an ingress rate far above any earlier one.
    async fn raise_ingress_rate(&self) {
        sleep(RATE_WINDOW).await;
        let admission = &self.state.admission;
        let byte_count = 100 * admission.count_received_bytes() as usize;
        admission.record_received(byte_count.max(SATURATING_BYTES));
    }

    /// Sends only the headers of a new upload.
    async fn assert_refused(&self, phone: &Phone) {
        let reply = read_reply(send_prefix(&self.node, phone, 0).await).await;
        assert!(reply.starts_with("HTTP/1.1 503"), "{reply}");
        assert!(reply.contains(r#""code":"overloaded""#), "{reply}");
        assert!(reply.contains("link is saturated"), "{reply}");
        let retry_after = (reply.lines()).find_map(|line| line.strip_prefix("retry-after: "));
        assert!(
            matches!(retry_after, Some("1" | "2" | "3" | "4")),
            "{reply}"
        );
    }

    async fn assert_accepted(&self, phone: &Phone) {
        let receipt = self.node.upload(phone).await.unwrap();
        self.cluster.assert_receipt(phone, &receipt);
    }
}

async fn fetch_limit_rate(node: &TestNode) -> f64 {
    let metrics = node.get("/metrics").await.unwrap();
    let value = (str::from_utf8(&metrics).unwrap().lines())
        .find_map(|line| line.strip_prefix("onesum_ingress_limit_bytes_per_second "));
    value.unwrap().parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_slow_commit_refuses_only_new_uploads_and_only_while_it_lasts() {
    let fixture = Fixture::start().await;
    let (node, admission) = (&fixture.node, &fixture.state.admission);
    let [committing, open, resuming, refused, _] = &fixture.phones;
    let blocked = fixture.start_slow_commit(committing).await;

    // With little ingress, the link is not the cause.
    let mut open_stream = send_prefix(node, open, PREFIX_SIZE).await;
    let broken_stream = send_prefix(node, resuming, PREFIX_SIZE).await;
    wait_for_prefix(node, open, PREFIX_SIZE).await;
    wait_for_prefix(node, resuming, PREFIX_SIZE).await;
    drop(broken_stream);
    let expected_bytes = committing.body.len() + 2 * PREFIX_SIZE;
    assert_eq!(admission.count_received_bytes(), expected_bytes as u64);

    fixture.raise_ingress_rate().await;
    fixture.assert_refused(refused).await;
    assert_eq!(fixture.state.staging.measure_usage().slot_count, 3);

    fixture.raise_ingress_rate().await;
    let last_index = open.body.len() - 1;
    let resumed_stream = send_range(node, resuming, PREFIX_SIZE..last_index).await;
    (open_stream
        .write_all(&open.body[PREFIX_SIZE..last_index])
        .await)
        .unwrap();
    wait_for_prefix(node, resuming, last_index).await;
    wait_for_prefix(node, open, last_index).await;

    fixture.finish_commit(blocked).await;
    assert_eq!(fetch_limit_rate(node).await, 0.0);
    fixture.raise_ingress_rate().await;
    fixture.assert_accepted(refused).await;
    for (phone, mut stream) in [(open, open_stream), (resuming, resumed_stream)] {
        stream.write_all(&phone.body[last_index..]).await.unwrap();
        assert!(read_reply(stream).await.starts_with("HTTP/1.1 200"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_slow_commits_refuse_new_uploads_until_ingress_falls() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    let [first, second, resuming, refused, unknown] = &fixture.phones;
    let blocked = fixture.start_slow_commit(first).await;
    fixture.finish_commit(blocked).await;
    let blocked = fixture.start_slow_commit(second).await;
    let broken_stream = send_prefix(node, resuming, PREFIX_SIZE).await;
    wait_for_prefix(node, resuming, PREFIX_SIZE).await;
    drop(broken_stream);
    fixture.raise_ingress_rate().await;
    fixture.finish_commit(blocked).await;
    assert!(fetch_limit_rate(node).await > 0.0);

    fixture.raise_ingress_rate().await;
    fixture.assert_refused(refused).await;

    fixture.raise_ingress_rate().await;
    let receipt = send(node.build_resumed_upload(resuming, PREFIX_SIZE)).await;
    fixture.cluster.assert_receipt(resuming, &receipt.unwrap());
    // A member gets its receipt again, and an offset without a prefix does not get past the limit.
    fixture.assert_accepted(first).await;
    let refusal = send(node.build_resumed_upload(unknown, PREFIX_SIZE)).await;
    assert_eq!(get_code(refusal), Some(ErrorCode::WrongOffset));
    fixture.assert_refused(refused).await;

    sleep(RATE_WINDOW).await;
    fixture.assert_accepted(refused).await;
    assert!(fetch_limit_rate(node).await > 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_starts_during_a_round_has_a_limit_of_twice_the_earlier_load() {
    let cluster = Cluster::new(1_000);
    let node = cluster.start_node().await;
    assert_eq!(fetch_limit_rate(&node).await, 0.0);
    let phones = cluster.fill_round(&node, 10).await;
    crash(node).await;
    cluster.set_elapsed_ms(|_| 1).await;

    let node = cluster.start_node().await;
    let earlier_rate = (phones.len() * phones[0].body.len() * 1_000) as f64;
    assert_eq!(fetch_limit_rate(&node).await.round(), 2.0 * earlier_rate);
}
