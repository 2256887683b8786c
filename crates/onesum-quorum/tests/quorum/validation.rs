//! Validation queries, with replicas that are down, hung, excluded or corrupt.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join, join_all};
use onesum_enclave::message::Request;
use onesum_protocol::AbortReason::StorageLost;
use onesum_protocol::{Round, RoundChallenge, ValidationQuery};
use onesum_quorum::testing::{TestReplicas, build_query};
use onesum_quorum::{LinkError, LinkReply, Quorum, QuorumError, ReplicaLink};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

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
async fn a_replica_that_gave_a_wrong_reply_is_asked_last_for_30_seconds() {
    let (enclave, quorum, round) = start_round().await;
    let query = build_first_query(&enclave, &round);
    quorum.record_wrong_reply(1);
    assert_eq!(count_replies(&quorum, &query).await[1], 0);
    let reply = quorum.fetch_validation_reply(|_| &query, &[0, 2, 3]).await;
    assert_eq!(reply.unwrap().0, 1);
    sleep(Duration::from_secs(30)).await;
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
async fn every_query_at_a_hung_replica_is_hedged_without_waiting_for_a_budget() {
    let (enclave, _, round) = start_round().await;
    let links = enclave.to_links().map(|link| delay_link(link, [1; 3]));
    let quorum = Quorum::with_links(enclave.fixture.trust.clone(), links);
    let (query, start) = (build_first_query(&enclave, &round), Instant::now());
    enclave.replicas[2].set_paused(true);
    let replies = join_all((0..32).map(|_| quorum.fetch_validation_reply(|_| &query, &[]))).await;
    assert!(replies.iter().all(Result::is_ok));
    // Its eight queries hedge one after another, and a call takes under 16 ms.
    assert!(start.elapsed() < Duration::from_millis(250 + 8 * 16));
}

#[tokio::test(start_paused = true)]
async fn excluded_replicas_are_not_asked_even_if_all_others_fail() {
    let (enclave, quorum, round) = start_round().await;
    let query = build_first_query(&enclave, &round);
    enclave.replicas[0].set_validation_corrupted(true);
    let mut replies = Vec::new();
    for (expected_index, excluded) in [(0, [1, 2, 3]), (1, [0, 2, 3]), (2, [0, 1, 3])] {
        let (index, reply) = quorum
            .fetch_validation_reply(|_| &query, &excluded)
            .await
            .unwrap();
        assert_eq!(index, expected_index);
        replies.push(reply);
    }
    assert!(replies[0] != replies[1] && replies[1] == replies[2]);

    enclave.replicas[2].stop();
    enclave.replicas[3].set_paused(true);
    let error = quorum
        .fetch_validation_reply(|_| &query, &[0, 1])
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
        let queries = (0..query_count).map(|_| quorum.fetch_validation_reply(|_| &query, &[]));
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
    let results =
        join_all((0..1_000).map(|_| quorum.fetch_validation_reply(|_| &query, &[]))).await;
    assert!(matches!(results[999], Err(QuorumError::QueryTimeout(_))));
    assert!(start.elapsed() < Duration::from_secs(41));
}

#[tokio::test(start_paused = true)]
async fn hedges_to_overloaded_replicas_have_one_budget_at_any_node_count() {
    for aggregator_count in [1, 48, 128] {
        let (enclave, _, round) = start_round().await;
        let (query, counts) = (build_first_query(&enclave, &round), CallCounts::default());
        let links = counts.wrap_links(&enclave, &query, SERVICE_TIME).await;
        let connect = |_| Quorum::with_links(enclave.fixture.trust.clone(), links.clone());
        let quorums = Vec::from_iter((0..aggregator_count).map(connect));
        let send_queries = async |query_count| {
            let quorums = quorums.iter().cycle().take(query_count);
            let replies =
                join_all(quorums.map(|quorum| quorum.fetch_validation_reply(|_| &query, &[])));
            assert!(replies.await.iter().all(Result::is_ok));
        };
        // A long period of light load, in which no aggregator may save up hedges.
        for quorum in quorums.iter().cycle().take(300 * aggregator_count) {
            quorum
                .fetch_validation_reply(|_| &query, &[])
                .await
                .unwrap();
        }
        counts.sent.store(0, Ordering::Relaxed);
        counts.served.store(0, Ordering::Relaxed);
        let query_count = 2_560;
        send_queries(query_count).await;
        sleep(Duration::from_secs(10)).await;
        let [sent, served] =
            [counts.sent, counts.served].map(|count| count.load(Ordering::Relaxed));
        assert!(
            sent <= query_count + query_count / 10 + aggregator_count,
            "{sent}"
        );
        assert!(served <= query_count + query_count / 50, "{served}");
    }
}

#[tokio::test(start_paused = true)]
async fn abandoned_queries_are_withdrawn_from_the_replicas() {
    let (enclave, _, round) = start_round().await;
    let (query, counts) = (build_first_query(&enclave, &round), CallCounts::default());
    let links = counts.wrap_links(&enclave, &query, SERVICE_TIME).await;
    let quorum = Quorum::with_links(enclave.fixture.trust.clone(), links);
    let queries = join_all((0..32).map(|_| quorum.fetch_validation_reply(|_| &query, &[])));
    assert!(timeout(SERVICE_TIME / 2, queries).await.is_err());
    sleep(Duration::from_secs(10)).await;
    assert_eq!(counts.served.load(Ordering::Relaxed), 4);
}

/// Sends the queries of 100 uploads to replicas that validate 15 a second, and 4 s later those of one more.
/// Returns how long that one and the whole backlog take.
async fn measure_waits_behind_backlog(is_same_client: bool) -> (Duration, Duration) {
    let (enclave, _, round) = start_round().await;
    let (query, counts) = (build_first_query(&enclave, &round), CallCounts::default());
    let links = counts
        .wrap_links(&enclave, &query, Duration::from_millis(133))
        .await;
    let quorums =
        [(); 2].map(|()| Quorum::with_links(enclave.fixture.trust.clone(), links.clone()));
    let measure_wait = async |quorum: &Quorum, delay_seconds, upload_count| {
        sleep(Duration::from_secs(delay_seconds)).await;
        let started_at = Instant::now();
        let pairs = (0..upload_count).map(|_| quorum.fetch_validation_reply_pair(|_| &query));
        assert!(join_all(pairs).await.iter().all(Result::is_ok));
        started_at.elapsed()
    };
    let later_upload = measure_wait(&quorums[usize::from(is_same_client)], 4, 1);
    join(later_upload, measure_wait(&quorums[1], 0, 100)).await
}

#[tokio::test(start_paused = true)]
async fn one_clients_backlog_does_not_queue_at_slow_replicas() {
    let (wait, backlog_time) = measure_waits_behind_backlog(false).await;
    assert!(wait < Duration::from_secs(1), "{wait:?}");
    // The queries alone take 6.7 s.
    assert!(
        backlog_time < Duration::from_millis(7_200),
        "{backlog_time:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_late_backlog_does_not_make_a_later_upload_late() {
    let (wait, _) = measure_waits_behind_backlog(true).await;
    assert!(wait < Duration::from_millis(1_500), "{wait:?}");
}

const SERVICE_TIME: Duration = Duration::from_millis(4);

/// The queries that reached any replica, and those that one has started to answer.
#[derive(Clone, Default)]
struct CallCounts {
    sent: Arc<AtomicUsize>,
    served: Arc<AtomicUsize>,
}

impl CallCounts {
    /// Returns links to replicas that answer `query`, one call at a time.
    async fn wrap_links(
        &self,
        enclave: &TestReplicas,
        query: &ValidationQuery,
        service_time: Duration,
    ) -> [Arc<dyn ReplicaLink>; 4] {
        struct SerialLink(Arc<Mutex<LinkReply>>, CallCounts, Duration);

        #[async_trait]
        impl ReplicaLink for SerialLink {
            async fn send_request(&self, _request: Bytes) -> Result<LinkReply, LinkError> {
                self.1.sent.fetch_add(1, Ordering::Relaxed);
                let reply = Arc::clone(&self.0).lock_owned().await;
                self.1.served.fetch_add(1, Ordering::Relaxed);
                // As in an enclave, an answer that has started cannot be cancelled.
                let answer = tokio::spawn(sleep(self.2).map(move |()| reply.clone()));
                Ok(answer.await.unwrap())
            }
        }

        let call = Request::ValidateUpload(query.clone()).encode_call(&enclave.fixture.trust.task);
        let reply = enclave.to_links()[0]
            .send_request(call.into())
            .await
            .unwrap();
        std::array::from_fn(|_| {
            Arc::new(SerialLink(
                Arc::new(reply.clone().into()),
                self.clone(),
                service_time,
            )) as _
        })
    }
}

fn build_first_query(enclave: &TestReplicas, round: &Round) -> ValidationQuery {
    let challenge = RoundChallenge::new(round, &[1; 32]);
    build_query(&enclave.fixture, round, &challenge, 0)
}

/// Sends `query` 40 times in sequence, and counts the replies by replica index.
async fn count_replies(quorum: &Quorum, query: &ValidationQuery) -> [u32; 4] {
    let mut reply_counts = [0; 4];
    for _ in 0..40 {
        let (index, _) = quorum
            .fetch_validation_reply(move |_| query, &[])
            .await
            .unwrap();
        reply_counts[usize::from(index)] += 1;
    }
    reply_counts
}
