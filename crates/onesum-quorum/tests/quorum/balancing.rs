//! Which replicas get a batch, and how many batches are under way, at slow, hung or lying replicas.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join, join_all};
use onesum_enclave::message::{Call, Request};
use onesum_protocol::{Descriptor, Document, Round, UploadPrefix};
use onesum_quorum::testing::{ReplicaFault, TestReplicas, build_prefixes, create_task};
use onesum_quorum::{LinkError, LinkReply, Quorum, QuorumError, ReplicaLink};
use tokio::sync::{Mutex, OnceCell};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::*;

const SERVICE_TIME: Duration = Duration::from_millis(4);

#[tokio::test(start_paused = true)]
async fn batches_are_spread_and_a_dead_replica_adds_no_delay() {
    let (load, quorum) = Load::start().await;
    let start = Instant::now();
    load.enclave.replicas[1].stop();
    assert_eq!(load.count_signatures(&quorum).await, [40, 0, 40, 40]);
    assert_eq!(start.elapsed(), Duration::ZERO);

    load.enclave.replicas[1].restart();
    quorum.probe_replicas().await;
    assert_eq!(load.count_signatures(&quorum).await[1], 0);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(load.count_signatures(&quorum).await, [30; 4]);
}

#[tokio::test(start_paused = true)]
async fn replica_that_has_lied_is_asked_last_for_30_seconds() {
    let (load, quorum) = Load::start().await;
    load.enclave.replicas[1].set_fault(Some(ReplicaFault::AccusesProofs));
    assert_eq!(load.count_signatures(&quorum).await[1], 1);
    load.enclave.replicas[1].set_fault(None);
    load.enclave.replicas[0].stop();
    assert_eq!(load.count_signatures(&quorum).await, [0, 40, 40, 40]);
    load.enclave.replicas[0].restart();
    sleep(Duration::from_secs(29)).await;
    assert_eq!(load.count_signatures(&quorum).await[1], 0);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(load.count_signatures(&quorum).await, [30; 4]);
}

#[tokio::test(start_paused = true)]
async fn hung_replica_delays_one_batch_and_is_then_avoided() {
    let (load, quorum) = Load::start().await;
    let start = Instant::now();
    load.enclave.replicas[2].set_paused(true);
    assert_eq!(load.count_signatures(&quorum).await[2], 0);
    assert_eq!(start.elapsed(), Duration::from_millis(250));
}

#[tokio::test(start_paused = true)]
async fn every_batch_at_a_hung_replica_is_hedged_at_once() {
    let (load, _) = Load::start().await;
    let (quorum, start) = (load.connect_with_jitter(), Instant::now());
    load.enclave.replicas[2].set_paused(true);
    load.certify_batches(&quorum, 32).await;
    // The client first fetches a state, and a call takes under 16 ms.
    assert!(
        start.elapsed() < Duration::from_millis(250 + 4 * 16),
        "{:?}",
        start.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn two_hung_replicas_of_six_cost_at_most_two_hedges() {
    let (enclave, _, round) = start_round_with(6).await;
    let uploads = build_prefixes(&enclave.fixture, &round, 0..1);
    for first_index in 0..6 {
        let quorum = enclave.connect();
        let hung = [first_index, (first_index + 1) % 6].map(|index| &enclave.replicas[index]);
        hung.iter().for_each(|replica| replica.set_paused(true));
        let start = Instant::now();
        quorum
            .certify_batch(&round, &uploads)
            .await
            .unwrap()
            .batch
            .unwrap();
        assert!(start.elapsed() <= Duration::from_millis(2 * 250));
        hung.iter().for_each(|replica| replica.set_paused(false));
    }
}

#[tokio::test(start_paused = true)]
async fn remote_aggregator_certifies_156_single_uploads_a_second() {
    let (load, _) = Load::start().await;
    let counts = CallCounts::default();
    let links = counts.wrap_links(&load.enclave, Duration::ZERO).into_iter();
    let round_trip = Duration::from_millis(125);
    let quorum = connect_links(
        &load.enclave,
        links.map(|link| delay_link(link, move |_| round_trip)),
    );
    quorum.probe_replicas().await;
    let certify_upload = async |index| {
        sleep(Duration::from_secs(index) / 156).await;
        let start = Instant::now();
        load.certify_batches(&quorum, 1).await;
        assert!(start.elapsed() < round_trip + Duration::from_millis(5));
    };
    join_all((0..5 * 156).map(certify_upload)).await;
}

#[tokio::test(start_paused = true)]
async fn burst_of_batches_is_queued_and_delays_no_decision() {
    let mut decision_times = Vec::new();
    for batch_count in [0, 600] {
        let (load, _) = Load::start().await;
        let quorum = connect_links(
            &load.enclave,
            CallCounts::default()
                .wrap_links(&load.enclave, SERVICE_TIME)
                .into_iter()
                .map(|link| jitter_link(link, [1; 3])),
        );
        quorum.fetch_state().await.unwrap();
        let start = Instant::now();
        let decision = async {
            abort_round(&quorum, &load.round).await;
            assert_eq!(quorum.count_waiting_batches() > 0, batch_count > 0);
            start.elapsed()
        };
        decision_times.push(
            join(load.certify_batches(&quorum, batch_count), decision)
                .await
                .1,
        );
        assert_eq!(quorum.count_waiting_batches(), 0);
    }
    assert_eq!(decision_times[0], decision_times[1]);
}

#[tokio::test(start_paused = true)]
async fn queued_batches_time_out_while_every_replica_hangs() {
    let (load, quorum) = Load::start().await;
    let start = Instant::now();
    (load.enclave.replicas.iter()).for_each(|replica| replica.set_paused(true));
    let results =
        join_all((0..1_000).map(|_| quorum.certify_batch(&load.round, &load.uploads))).await;
    assert!(matches!(results[999], Err(QuorumError::BatchTimeout(_))));
    assert!(start.elapsed() < Duration::from_secs(31));
}

#[tokio::test(start_paused = true)]
async fn overloaded_replicas_get_few_hedges_at_any_node_count() {
    for aggregator_count in [1, 48, 128] {
        let ((load, _), counts) = (Load::start().await, CallCounts::default());
        let links = counts.wrap_links(&load.enclave, SERVICE_TIME);
        let connect = |_| connect_links(&load.enclave, links.clone());
        let quorums = Vec::from_iter((0..aggregator_count).map(connect));
        // Under light load, every aggregator learns to expect quick replies.
        for quorum in quorums.iter().cycle().take(4 * aggregator_count) {
            load.certify_batches(quorum, 1).await;
        }
        counts.sent.store(0, Ordering::Relaxed);
        counts.served.store(0, Ordering::Relaxed);
        let batch_count = 1_280;
        let senders = quorums.iter().cycle().take(batch_count);
        join_all(senders.map(|quorum| load.certify_batches(quorum, 1))).await;
        sleep(Duration::from_secs(10)).await;
        let [sent, served] =
            [counts.sent, counts.served].map(|count| count.load(Ordering::Relaxed));
        let call_count = 3 * batch_count;
        assert!(
            sent <= call_count + call_count / 10 + aggregator_count,
            "{sent}"
        );
        assert!(served <= call_count + call_count / 50, "{served}");
    }
}

#[tokio::test(start_paused = true)]
async fn abandoned_batches_are_withdrawn_from_the_replicas() {
    let ((load, _), counts) = (Load::start().await, CallCounts::default());
    let quorum = connect_links(
        &load.enclave,
        counts.wrap_links(&load.enclave, SERVICE_TIME),
    );
    assert!(
        timeout(SERVICE_TIME / 2, load.certify_batches(&quorum, 32))
            .await
            .is_err()
    );
    sleep(Duration::from_secs(10)).await;
    assert_eq!(counts.served.load(Ordering::Relaxed), 4);
}

#[tokio::test(start_paused = true)]
async fn batches_double_in_size_until_their_replies_take_600_ms() {
    let (enclave, _, round) = start_round().await;
    let uploads = build_prefixes(&enclave.fixture, &round, 0..32);
    for (upload_ms, expected_sizes) in [
        (1, [2, 8, 16, 32, 32, 32]),
        (48, [2, 8, 12, 12, 12, 12]),
        (200, [2, 3, 3, 3, 3, 3]),
        (400, [2; 6]),
    ] {
        let compute_delay = move |frame: &[u8]| match Call::from_bytes(frame).unwrap().request {
            Request::SignBatch { uploads, .. } => {
                Duration::from_millis(upload_ms) * uploads.len() as u32
            }
            _ => Duration::ZERO,
        };
        let links = enclave.to_links().into_iter();
        let quorum = connect_links(&enclave, links.map(|link| delay_link(link, compute_delay)));
        for expected_size in expected_sizes {
            assert_eq!(
                quorum.get_max_batch_size(&quorum.get_trust().task, Instant::now()),
                expected_size,
                "{upload_ms} ms"
            );
            quorum
                .certify_batch(&round, &uploads[..expected_size])
                .await
                .unwrap();
        }
    }
}

/// A replica at which each call waits 300 ms behind other tasks' jobs, and then takes 10 ms.
struct QueuedLink(Arc<dyn ReplicaLink>);

#[async_trait]
impl ReplicaLink for QueuedLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        let queue_time = Duration::from_millis(300);
        sleep(queue_time + Duration::from_millis(10)).await;
        let mut reply = self.0.send_request(request).await?;
        reply.queue_time = Some(queue_time);
        Ok(reply)
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_of_other_tasks_does_not_shrink_batches() {
    let (enclave, _, round) = start_round().await;
    let links = enclave.to_links().into_iter();
    let quorum = connect_links(&enclave, links.map(|link| Arc::new(QueuedLink(link)) as _));
    let uploads = build_prefixes(&enclave.fixture, &round, 0..16);
    for (upload_count, expected_limit) in [(16, 32), (1, 8), (8, 16), (16, 32)] {
        let batch = &uploads[..upload_count];
        quorum.certify_batch(&round, batch).await.unwrap();
        let queued_at = Instant::now();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(
            quorum.get_max_batch_size(round.task(), queued_at),
            expected_limit
        );
    }
    // A burst that begins after this pause may meet slower replicas.
    assert_eq!(quorum.get_max_batch_size(round.task(), Instant::now()), 8);
}

#[tokio::test(start_paused = true)]
async fn the_remainder_of_a_batch_goes_to_its_earlier_signers() {
    let (enclave, quorum, round) = start_round().await;
    let uploads = build_prefixes(&enclave.fixture, &round, 0..4);
    let list_signers = async |uploads| {
        let batch = quorum.certify_batch(&round, uploads).await.unwrap().batch;
        let certificate = batch.unwrap().certified.certificate;
        [certificate.verifier_votes, certificate.checker_votes]
            .map(|votes| Vec::from_iter(votes.iter().map(|vote| vote.signer_index)))
    };
    let signers = list_signers(&uploads[..3]).await;
    assert_eq!(list_signers(&uploads[1..3]).await, signers);
    assert_ne!(list_signers(&uploads[3..]).await, signers);
}

/// Sends 100 batches to replicas that together certify 15 a second, and 4 s later one from another client.
/// Returns how long that one and the whole backlog take.
async fn measure_waits_behind_backlog() -> (Duration, Duration) {
    let (load, _) = Load::start().await;
    let links = CallCounts::default().wrap_links(&load.enclave, Duration::from_millis(89));
    let quorums = [(); 2].map(|()| connect_links(&load.enclave, links.clone()));
    let measure_wait = async |quorum: &Quorum, delay_seconds, batch_count| {
        sleep(Duration::from_secs(delay_seconds)).await;
        let started_at = Instant::now();
        load.certify_batches(quorum, batch_count).await;
        started_at.elapsed()
    };
    let later_batch = measure_wait(&quorums[0], 4, 1);
    join(later_batch, measure_wait(&quorums[1], 0, 100)).await
}

#[tokio::test(start_paused = true)]
async fn one_clients_backlog_does_not_queue_at_slow_replicas() {
    let (wait, backlog_time) = measure_waits_behind_backlog().await;
    assert!(wait < Duration::from_secs(1), "{wait:?}");
    // The calls alone take 6.7 s.
    assert!(
        backlog_time < Duration::from_millis(7_200),
        "{backlog_time:?}"
    );
}

/// One task of a process, with a batch of one upload.
struct TaskLoad(Quorum, Round, Vec<UploadPrefix>);

impl TaskLoad {
    /// Returns `task_count` tasks of one process, which uses the links of `wrap_links`.
    async fn create_tasks(
        task_count: usize,
        wrap_links: impl FnOnce(&TestReplicas) -> Vec<Arc<dyn ReplicaLink>>,
    ) -> (TestReplicas, Vec<Self>) {
        Self::create_tasks_with(4, task_count, wrap_links).await
    }

    async fn create_tasks_with(
        replica_count: usize,
        task_count: usize,
        wrap_links: impl FnOnce(&TestReplicas) -> Vec<Arc<dyn ReplicaLink>>,
    ) -> (TestReplicas, Vec<Self>) {
        let (enclave, quorum, _) = start_round_with(replica_count).await;
        let (first_client, mut tasks) = (connect_links(&enclave, wrap_links(&enclave)), Vec::new());
        for index in 0..task_count {
            let fixture = create_task(&quorum, &enclave.fixture, &index.to_string(), |_| ()).await;
            let client = first_client.add_task(fixture.trust.clone());
            let round = fetch_round(&client, ROUND).await;
            let uploads = build_prefixes(&fixture, &round, 0..1);
            tasks.push(Self(client, round, uploads));
        }
        (enclave, tasks)
    }

    async fn certify_batches(&self, batch_count: usize) {
        let batches = (0..batch_count).map(|_| self.0.certify_batch(&self.1, &self.2));
        assert!(join_all(batches).await.iter().all(Result::is_ok));
    }
}

/// Counts the calls that stalled replicas get while each of `task_count` tasks of one process certifies
/// `batch_count` batches. It ends before the first hedge.
async fn count_concurrent_calls(task_count: usize, batch_count: usize) -> usize {
    let counts = CallCounts::default();
    let wrap_links = |enclave: &_| counts.wrap_links(enclave, Duration::from_secs(60));
    let (_enclave, tasks) = TaskLoad::create_tasks(task_count, wrap_links).await;
    let batches = tasks.iter().map(|task| task.certify_batches(batch_count));
    let result = timeout(Duration::from_millis(1), join_all(batches)).await;
    assert!(result.is_err(), "no replica has answered");
    counts.sent.load(Ordering::Relaxed)
}

#[tokio::test(start_paused = true)]
async fn the_same_batches_in_more_tasks_queue_no_more_at_the_replicas() {
    let single_count = count_concurrent_calls(1, 256).await;
    let spread_count = count_concurrent_calls(8, 32).await;
    assert!(single_count > 0);
    assert!(
        spread_count <= 2 * single_count,
        "{spread_count} calls, and {single_count} for one task"
    );
}

/// Frees one slot of a process for each [`SERVICE_TIME`]. Task 1 has a backlog of `backlog_age`, and task 2 has
/// one new batch. Returns how many of task 1's batches start before it.
async fn count_earlier_batches(backlog_age: Duration) -> usize {
    let (_enclave, tasks) = TaskLoad::create_tasks(3, TestReplicas::to_links).await;
    let backlog_time = Instant::now();
    sleep(backlog_age).await;
    let mut held_slots = Vec::new();
    // One task cannot take every slot, but two can.
    for (task, slot_count) in tasks.iter().zip([32, 16]) {
        for _ in 0..slot_count {
            held_slots.push(task.0.reserve_batch(Instant::now(), || 1).await);
        }
    }
    let started_count = AtomicUsize::new(0);
    let run_backlog = async {
        for index in 0..1_000 {
            let queued_at = backlog_time + Duration::from_millis(10) * index;
            let _slot = tasks[1].0.reserve_batch(queued_at, || 1).await;
            started_count.fetch_add(1, Ordering::Relaxed);
            sleep(SERVICE_TIME).await;
        }
    };
    held_slots.pop();
    tokio::select! {
        biased;
        () = run_backlog => {}
        _ = tasks[2].0.reserve_batch(Instant::now(), || 1) => {}
    }
    started_count.load(Ordering::Relaxed)
}

#[tokio::test(start_paused = true)]
async fn older_uploads_of_another_task_go_first_for_at_most_1500_ms() {
    let earlier_count = count_earlier_batches(Duration::from_millis(95)).await;
    assert_eq!(earlier_count, 10);
    let earlier_count = count_earlier_batches(Duration::from_secs(60)).await;
    assert_eq!(earlier_count, 1_500 / SERVICE_TIME.as_millis() as usize);
}

#[tokio::test(start_paused = true)]
async fn a_slow_replica_that_every_batch_needs_checks_only_seeds_and_lowers_the_limit() {
    let (load, _) = Load::start().await;
    load.enclave.replicas[3].stop();
    let (verifier_count, mut links) = (Arc::new(AtomicUsize::new(0)), load.enclave.to_links());
    let counter = Arc::clone(&verifier_count);
    let compute_delay = move |frame: &[u8]| match Call::from_bytes(frame).unwrap().request {
        Request::SignBatch {
            verifies_proofs, ..
        } => {
            counter.fetch_add(verifies_proofs.into(), Ordering::Relaxed);
            Duration::from_millis(700)
        }
        _ => Duration::ZERO,
    };
    links[0] = delay_link(links[0].clone(), compute_delay);
    let quorum = connect_links(&load.enclave, links);
    quorum.probe_replicas().await;
    let certify_batch = async |index| {
        sleep(Duration::from_millis(100) * index).await;
        load.certify_batches(&quorum, 1).await;
    };
    join_all((0..30).map(certify_batch)).await;
    assert!(verifier_count.load(Ordering::Relaxed) <= 1);
    assert!(quorum.estimate_batch_latency() > Duration::from_millis(600));
    let reserve_batch = || quorum.reserve_batch(Instant::now(), || 1).now_or_never();
    assert_eq!(Vec::from_iter(std::iter::from_fn(reserve_batch)).len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_hung_replica_delays_only_one_task_of_a_process() {
    let (enclave, tasks) = TaskLoad::create_tasks(4, TestReplicas::to_links).await;
    let start = Instant::now();
    enclave.replicas[2].set_paused(true);
    for task in &tasks {
        for _ in 0..4 {
            task.certify_batches(1).await;
        }
    }
    assert_eq!(start.elapsed(), Duration::from_millis(250));
}

#[tokio::test(start_paused = true)]
async fn two_tasks_with_rounds_from_before_a_growth_do_not_block_a_third() {
    let (enclave, tasks) = TaskLoad::create_tasks_with(6, 3, TestReplicas::to_links).await;
    (enclave.replicas[..2].iter()).for_each(|replica| replica.set_paused(true));
    let stall_task = async |TaskLoad(client, round, uploads): &TaskLoad| {
        let descriptor = Descriptor {
            seed_count: 4,
            ..*round.descriptor()
        };
        let round = Round::from_trusted_descriptor(round.task().clone(), descriptor);
        let round = round.with_model(MODEL);
        join_all((0..32).map(|_| client.certify_batch(&round, uploads))).await
    };
    let certify_after_probe = async {
        join_all(tasks.iter().map(|task| task.0.probe_replicas())).await;
        timeout(Duration::from_secs(1), tasks[2].certify_batches(1)).await
    };
    tokio::select! {
        biased;
        _ = join_all(tasks[..2].iter().map(stall_task)) => panic!("the hung replicas held no batch"),
        result = certify_after_probe => result.expect("the third task gets a slot"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_failed_one_call_is_asked_before_those_of_a_lost_zone() {
    let (enclave, quorum, round) = start_round_with(6).await;
    let uploads = build_prefixes(&enclave.fixture, &round, 0..1);
    (enclave.replicas[4..].iter()).for_each(|replica| replica.set_paused(true));
    quorum.probe_replicas().await;
    let slow_batch = quorum.certify_batch(&round, &uploads);
    enclave.replicas[0].stop();
    assert!(timeout(SERVICE_TIME, slow_batch).await.is_err());
    enclave.replicas[0].restart();
    quorum.fetch_replica_state(0).await.unwrap();
    let start = Instant::now();
    for _ in 0..6 {
        quorum.certify_batch(&round, &uploads).await.unwrap();
    }
    assert_eq!(start.elapsed(), Duration::ZERO);
}

/// Running replicas, and the one batch that every test repeats.
struct Load {
    enclave: TestReplicas,
    round: Round,
    uploads: Vec<UploadPrefix>,
}

impl Load {
    async fn start() -> (Self, Quorum) {
        let (enclave, quorum, round) = start_round().await;
        let uploads = build_prefixes(&enclave.fixture, &round, 0..1);
        (
            Self {
                enclave,
                round,
                uploads,
            },
            quorum,
        )
    }

    fn connect_with_jitter(&self) -> Quorum {
        let links = self.enclave.to_links().into_iter();
        connect_links(&self.enclave, links.map(|link| jitter_link(link, [1; 3])))
    }

    async fn certify_batches(&self, quorum: &Quorum, batch_count: usize) {
        let batches = (0..batch_count).map(|_| quorum.certify_batch(&self.round, &self.uploads));
        for result in join_all(batches).await {
            assert_eq!(result.unwrap().rejections, []);
        }
    }

    /// Certifies the batch 40 times in sequence, and counts the calls by replica index.
    async fn count_signatures(&self, quorum: &Quorum) -> [usize; 4] {
        let count_batches = |index: usize| self.enclave.replicas[index].count_signed_batches();
        let earlier_counts = [0, 1, 2, 3].map(count_batches);
        for _ in 0..40 {
            self.certify_batches(quorum, 1).await;
        }
        std::array::from_fn(|index| count_batches(index) - earlier_counts[index])
    }
}

/// The batches that reached any replica, and those that one has started to answer.
#[derive(Clone, Default)]
struct CallCounts {
    sent: Arc<AtomicUsize>,
    served: Arc<AtomicUsize>,
}

impl CallCounts {
    /// Returns links to replicas that answer one batch at a time, always with their first reply.
    fn wrap_links(
        &self,
        enclave: &TestReplicas,
        service_time: Duration,
    ) -> Vec<Arc<dyn ReplicaLink>> {
        let wrap_link = |link| {
            Arc::new(SerialLink {
                link,
                worker: Arc::default(),
                replies: Default::default(),
                counts: self.clone(),
                service_time,
            }) as _
        };
        enclave.to_links().into_iter().map(wrap_link).collect()
    }
}

struct SerialLink {
    link: Arc<dyn ReplicaLink>,
    worker: Arc<Mutex<()>>,
    /// By `verifies_proofs`.
    replies: [OnceCell<LinkReply>; 2],
    counts: CallCounts,
    service_time: Duration,
}

#[async_trait]
impl ReplicaLink for SerialLink {
    async fn send_request(&self, frame: Bytes) -> Result<LinkReply, LinkError> {
        let Request::SignBatch {
            verifies_proofs, ..
        } = Call::from_bytes(&frame).unwrap().request
        else {
            return self.link.send_request(frame).await;
        };
        let reply = self.replies[usize::from(verifies_proofs)]
            .get_or_try_init(|| self.link.send_request(frame));
        let reply = reply.await?.clone();
        self.counts.sent.fetch_add(1, Ordering::Relaxed);
        let (worker, service_time) = (
            Arc::clone(&self.worker).lock_owned().await,
            self.service_time,
        );
        self.counts.served.fetch_add(1, Ordering::Relaxed);
        // As in an enclave, an answer that has started cannot be cancelled.
        let answer = tokio::spawn(async move {
            sleep(service_time).await;
            drop(worker);
        });
        answer.await.unwrap();
        Ok(reply)
    }
}
