//! Validation queries, with replicas that are down, hung, excluded or corrupt.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use onesum_protocol::AbortReason::StorageLost;
use onesum_protocol::{Round, RoundChallenge, ValidationQuery};
use onesum_quorum::testing::{TestReplicas, build_query};
use onesum_quorum::{LinkError, LinkReply, Quorum, QuorumError, ReplicaLink};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn queries_are_spread_and_a_dead_replica_adds_no_delay() {
    let (enclave, quorum, round) = start_round().await;
    let (query, start) = (build_first_query(&enclave, &round), Instant::now());
    enclave.replicas[1].stop();
    assert_eq!(count_replies(&quorum, &query).await[1], 0);
    assert_eq!(start.elapsed(), Duration::ZERO);

    enclave.replicas[1].restart();
    quorum.probe_replicas().await;
    assert_eq!(count_replies(&quorum, &query).await[1], 0);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(count_replies(&quorum, &query).await, [10; 4]);
}

#[tokio::test(start_paused = true)]
async fn hung_replica_delays_one_query_and_is_then_avoided() {
    let (enclave, quorum, round) = start_round().await;
    let (query, start) = (build_first_query(&enclave, &round), Instant::now());
    enclave.replicas[2].set_paused(true);
    assert_eq!(count_replies(&quorum, &query).await[2], 0);
    assert_eq!(start.elapsed(), Duration::from_millis(250));
}

#[tokio::test(start_paused = true)]
async fn excluded_replicas_are_not_asked_even_if_all_others_fail() {
    let (enclave, quorum, round) = start_round().await;
    let query = build_first_query(&enclave, &round);
    enclave.replicas[0].set_validation_corrupted(true);
    let mut replies = Vec::new();
    for (expected_index, excluded) in [(0, [1, 2, 3]), (1, [0, 2, 3]), (2, [0, 1, 3])] {
        let (index, reply) = quorum
            .fetch_validation_reply(&query, &excluded)
            .await
            .unwrap();
        assert_eq!(index, expected_index);
        replies.push(reply);
    }
    assert!(replies[0] != replies[1] && replies[1] == replies[2]);

    enclave.replicas[2].stop();
    enclave.replicas[3].set_paused(true);
    let error = quorum
        .fetch_validation_reply(&query, &[0, 1])
        .await
        .unwrap_err();
    assert!(
        error
            .to_string()
            .ends_with("replica 2: the replica is stopped; replica 3: no reply within 5s")
    );
}

#[tokio::test(start_paused = true)]
async fn burst_of_queries_is_queued_and_delays_no_decision() {
    let mut decision_times = Vec::new();
    for query_count in [0, 2_000] {
        let (enclave, _, round) = start_round().await;
        let links = enclave.to_links().map(|link| delay_link(link, [1; 3]));
        let quorum = Quorum::with_links(enclave.fixture.trust.clone(), links);
        let (query, start) = (build_first_query(&enclave, &round), Instant::now());
        let queries = (0..query_count).map(|_| quorum.fetch_validation_reply(&query, &[]));
        let decision = async {
            decide_outcome(&quorum, &build_abort(&round, StorageLost, 0)).await;
            start.elapsed()
        };
        let (replies, decision_time) = join(join_all(queries), decision).await;
        assert!(replies.iter().all(Result::is_ok));
        assert_eq!(start.elapsed() > decision_time, query_count > 0);
        decision_times.push(decision_time);
    }
    assert_eq!(decision_times[0], decision_times[1]);
}

#[tokio::test(start_paused = true)]
async fn queued_queries_time_out_while_every_replica_hangs() {
    let (enclave, quorum, round) = start_round().await;
    let (query, start) = (build_first_query(&enclave, &round), Instant::now());
    for replica in &enclave.replicas {
        replica.set_paused(true);
    }
    let results = join_all((0..1_000).map(|_| quorum.fetch_validation_reply(&query, &[]))).await;
    assert!(matches!(
        results[999],
        Err(QuorumError::QueryQueueTimeout(_))
    ));
    assert!(start.elapsed() < Duration::from_secs(41));
}

#[tokio::test(start_paused = true)]
async fn hedging_leaves_overloaded_replicas_most_of_their_throughput() {
    let (_, slowdown) = overload_replicas(1, 1_000).await;
    assert!(slowdown < 1.2, "{slowdown}");
}

#[tokio::test(start_paused = true)]
async fn hedging_does_not_grow_with_the_number_of_aggregators() {
    let (call_count, _) = overload_replicas(50, 1).await;
    // The credits allow 150 hedges. The rest go to replicas whose last reply was fast.
    assert!(call_count < 1_300, "{call_count}");
}

/// Sends 1,000 queries to replicas that take one at a time, with `concurrency` at each aggregator.
/// Returns the replicas' call count, and the duration relative to that of an even spread.
async fn overload_replicas(aggregator_count: usize, concurrency: usize) -> (usize, f64) {
    const SERVICE_TIME: Duration = Duration::from_millis(50);
    struct SerialLink(Mutex<Arc<dyn ReplicaLink>>, Arc<AtomicUsize>);

    #[async_trait]
    impl ReplicaLink for SerialLink {
        async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
            self.1.fetch_add(1, Ordering::Relaxed);
            let link = self.0.lock().await;
            sleep(SERVICE_TIME).await;
            link.send_request(request).await
        }
    }

    let (enclave, _, round) = start_round().await;
    let call_count = Arc::new(AtomicUsize::new(0));
    let links =
        (enclave.to_links()).map(|link| Arc::new(SerialLink(link.into(), call_count.clone())) as _);
    let (query, start) = (build_first_query(&enclave, &round), Instant::now());
    let run_aggregator = async |_| {
        let quorum = Quorum::with_links(enclave.fixture.trust.clone(), links.clone());
        let send_query = async |_| drop(quorum.fetch_validation_reply(&query, &[]).await.unwrap());
        let indexes = stream::iter(0..1_000 / aggregator_count);
        indexes.for_each_concurrent(concurrency, send_query).await;
    };
    join_all((0..aggregator_count).map(run_aggregator)).await;
    let slowdown = start.elapsed().div_duration_f64(SERVICE_TIME * 1_000 / 4);
    (call_count.load(Ordering::Relaxed), slowdown)
}

fn build_first_query(enclave: &TestReplicas, round: &Round) -> ValidationQuery {
    let challenge = RoundChallenge::new(round, &[1; 32]);
    build_query(&enclave.fixture, round, &challenge, 0)
}

/// Sends `query` 40 times in sequence, and counts the replies by replica index.
async fn count_replies(quorum: &Quorum, query: &ValidationQuery) -> [u32; 4] {
    let mut reply_counts = [0; 4];
    for _ in 0..40 {
        let (index, _) = quorum.fetch_validation_reply(query, &[]).await.unwrap();
        reply_counts[usize::from(index)] += 1;
    }
    reply_counts
}
