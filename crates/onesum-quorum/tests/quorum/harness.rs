//! Set-up, links and assertions that the tests share.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_crypto::MaskedSum;
use onesum_enclave::message::{Call, Reply, Request};
use onesum_log::{self as log, Ballot, Command};
use onesum_protocol::{
    AbortReason, Certificate, Digest, Document, Hashable, MemberSet, ModelDigest, Outcome, Round,
    RoundNumber, Verdict, Vote, open_sum,
};
use onesum_quorum::testing::{
    MemoryBatches, TestReplica, TestReplicas, add_members, build_outcome,
};
use onesum_quorum::{
    LinkError, LinkReply, Quorum, QuorumError, ReleasedSums, ReplicaError, ReplicaLink,
};
use tokio::time::{sleep, timeout};

pub const ROUND: RoundNumber = RoundNumber::FIRST;
pub const MODEL: ModelDigest = ModelDigest([5; 32]);

/// A round's stored batches, and the sum of their bodies.
pub struct Cohort {
    pub round: Round,
    pub source: Arc<MemoryBatches>,
    pub masked_sum: MaskedSum,
}

impl Cohort {
    /// Its `devices` submit zeros.
    pub fn new(enclave: &TestReplicas, round: &Round, devices: Range<u64>) -> Self {
        let source = Arc::default();
        Self {
            masked_sum: add_members(&enclave.fixture, round, devices, &source),
            round: round.clone(),
            source,
        }
    }

    /// Returns a cohort of the `batches` at these indexes, without a usable masked sum.
    pub fn select_batches(&self, batches: Range<usize>) -> Self {
        let source = MemoryBatches::default();
        for batch in &self.source.list_batches(self.round.number())[batches] {
            source.push_batch(self.round.number(), batch.clone());
        }
        Self {
            round: self.round.clone(),
            source: source.into(),
            masked_sum: MaskedSum::new(&self.round.to_parameters()),
        }
    }

    pub fn to_set(&self) -> MemberSet {
        self.source.get_members(self.round.number()).read().to_set()
    }

    pub async fn release_sums(&self, quorum: &Quorum) -> Result<ReleasedSums, QuorumError> {
        let members = self.source.get_members(self.round.number());
        (quorum.release_sums(&self.round, &members, self.source.clone())).await
    }

    /// Requires the replicas' sums to open the masked sum. Returns the outcome to propose, and the result.
    pub async fn open_sum(&self, quorum: &Quorum, previous_digest: Digest) -> (Outcome, Vec<u8>) {
        let mut released = self.release_sums(quorum).await.unwrap();
        loop {
            let (release, row_sums) = (&released.release, &released.row_sums);
            if let Ok(opened) = open_sum(&self.masked_sum, release, row_sums, &released.sums()) {
                let outcome = Outcome {
                    verdict: opened.verdict,
                    ..build_outcome(release, previous_digest)
                };
                return (outcome, opened.result);
            }
            assert!(
                released.wait_for_next().await.unwrap(),
                "no pair opens the sum"
            );
        }
    }

    pub async fn publish(&self, quorum: &Quorum, previous_digest: Digest) -> Certificate<Outcome> {
        let (outcome, _) = self.open_sum(quorum, previous_digest).await;
        let certificate = quorum.decide_outcome(&outcome).await.unwrap();
        assert_eq!(certificate.verify(&quorum.get_trust().task), Ok(&outcome));
        certificate
    }

    pub async fn feed_until_idle(&self, quorum: &Quorum) {
        feed_until_idle(quorum, &self.source).await;
    }
}

pub async fn start_round() -> (TestReplicas, Quorum, Round) {
    start_round_on(TestReplicas::new(1)).await
}

pub async fn start_round_with(replica_count: usize) -> (TestReplicas, Quorum, Round) {
    start_round_on(TestReplicas::with_replica_count(replica_count, |_| {})).await
}

pub async fn start_round_on(enclave: TestReplicas) -> (TestReplicas, Quorum, Round) {
    let quorum = enclave.connect();
    let round = fetch_round(&quorum, ROUND).await;
    quorum.probe_replicas().await;
    (enclave, quorum, round)
}

pub async fn fetch_round(quorum: &Quorum, number: RoundNumber) -> Round {
    let announcement = quorum.fetch_announcement(number).await.unwrap();
    (announcement.verify(&quorum.get_trust()).unwrap()).with_model(MODEL)
}

/// The paused clock reaches this timeout only when the feeder has nothing left to do.
pub async fn feed_until_idle(quorum: &Quorum, source: &MemoryBatches) {
    let _elapsed = timeout(Duration::from_millis(1), quorum.run_feeder(source)).await;
}

/// The paused clock reaches the end of this sleep only when no task can run.
pub async fn wait_until_idle() {
    sleep(Duration::from_millis(1)).await;
}

pub fn list_counts(enclave: &TestReplicas, indexes: Range<usize>) -> Vec<u32> {
    let request = Request::AppendEntries {
        is_closed: false,
        task_id: enclave.fixture.trust.task.id(),
        round: ROUND,
        prefix: MemberSet::default(),
        batches: Vec::new(),
    };
    let get_count = |replica: &Arc<TestReplica>| match replica.handle_request(&request) {
        Reply::Progress(members) => members.count,
        reply => panic!("expected the progress, got {reply:?}"),
    };
    enclave.replicas[indexes].iter().map(get_count).collect()
}

/// Builds a link on which `intercept` sees each request and may change its reply.
pub fn build_link(
    link: Arc<dyn ReplicaLink>,
    intercept: impl Fn(&Request, &mut Reply) + Send + Sync + 'static,
) -> Arc<dyn ReplicaLink> {
    struct Link<F>(Arc<dyn ReplicaLink>, F);

    #[async_trait]
    impl<F: Fn(&Request, &mut Reply) + Send + Sync + 'static> ReplicaLink for Link<F> {
        async fn send_request(&self, frame: Bytes) -> Result<LinkReply, LinkError> {
            let request = Call::from_bytes(&frame).unwrap().request;
            let mut reply = Reply::from_bytes(&self.0.send_request(frame).await?.frame).unwrap();
            self.1(&request, &mut reply);
            Ok(LinkReply {
                frame: reply.to_bytes().into(),
                peak_memory_bytes: None,
                queue_time: None,
            })
        }
    }

    Arc::new(Link(link, intercept))
}

/// Counts the requests that `is_counted` accepts, on all links that it has wrapped.
#[derive(Clone)]
pub struct RequestCounter(Arc<AtomicUsize>, fn(&Request) -> bool);

impl RequestCounter {
    pub fn new(is_counted: fn(&Request) -> bool) -> Self {
        Self(Arc::default(), is_counted)
    }

    pub fn wrap_links(&self, enclave: &TestReplicas) -> Vec<Arc<dyn ReplicaLink>> {
        let wrap_link = |link| {
            let Self(count, is_counted) = self.clone();
            build_link(link, move |request, _| {
                count.fetch_add(is_counted(request).into(), Ordering::Relaxed);
            })
        };
        enclave.to_links().into_iter().map(wrap_link).collect()
    }

    pub fn connect(&self, enclave: &TestReplicas) -> Quorum {
        connect_links(enclave, self.wrap_links(enclave))
    }

    /// Returns the count, and resets it.
    pub fn take_count(&self) -> usize {
        self.0.swap(0, Ordering::Relaxed)
    }
}

/// Delays each request by the result of `compute_delay`.
pub fn delay_link(
    link: Arc<dyn ReplicaLink>,
    compute_delay: impl Fn(&[u8]) -> Duration + Send + Sync + 'static,
) -> Arc<dyn ReplicaLink> {
    struct Link<F>(Arc<dyn ReplicaLink>, F);

    #[async_trait]
    impl<F: Fn(&[u8]) -> Duration + Send + Sync + 'static> ReplicaLink for Link<F> {
        async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
            sleep(self.1(&request)).await;
            self.0.send_request(request).await
        }
    }

    Arc::new(Link(link, compute_delay))
}

/// Delays each request by up to 15 ms, as a function of `seed` and the request.
pub fn jitter_link(link: Arc<dyn ReplicaLink>, seed: [u32; 3]) -> Arc<dyn ReplicaLink> {
    delay_link(link, move |request| {
        let delay_ms = Digest::hash_in_context("test", &(seed, request)).0[0] % 16;
        Duration::from_millis(delay_ms.into())
    })
}

/// Returns a client whose every call takes `round_trip`, after its first probe.
pub async fn connect_remotely(enclave: &TestReplicas, round_trip: Duration) -> Quorum {
    let links = enclave.to_links().into_iter();
    let quorum = connect_links(
        enclave,
        links.map(|link| delay_link(link, move |_| round_trip)),
    );
    assert_all_vote(&quorum).await;
    quorum
}

pub fn connect_links(
    enclave: &TestReplicas,
    links: impl IntoIterator<Item = Arc<dyn ReplicaLink>>,
) -> Quorum {
    Quorum::with_links(enclave.fixture.trust.clone(), links)
}

pub fn connect_to(enclave: &TestReplicas, replicas: &[Arc<TestReplica>]) -> Quorum {
    connect_links(
        enclave,
        replicas.iter().map(|replica| Arc::clone(replica) as _),
    )
}

/// Returns a client that cannot reach replica `absent_index`.
pub fn connect_without(
    enclave: &TestReplicas,
    replicas: &[Arc<TestReplica>],
    absent_index: usize,
) -> Quorum {
    let mut replicas = replicas.to_vec();
    replicas[absent_index] = replicas[absent_index].start_clone();
    replicas[absent_index].stop();
    connect_to(enclave, &replicas)
}

pub fn send_log_request(replica: &TestReplica, request: log::Request) -> log::Reply {
    match replica.handle_request(&Request::Log(request)) {
        Reply::Log(log::Response(Ok(reply))) => reply,
        reply => panic!("expected an answer of the log, got {reply:?}"),
    }
}

/// Has `replica` vote for `command` in ballot 0 of the state that it holds.
pub fn cast_vote(replica: &TestReplica, command: &Command) -> Vote {
    let request = log::Request::CastVote {
        state_digest: replica.read_state().unwrap().state.digest(),
        ballot: Ballot::default(),
        command: command.clone(),
        lock: None,
    };
    match send_log_request(replica, request) {
        log::Reply::Vote(vote) => vote,
        reply => panic!("expected a vote, got {reply:?}"),
    }
}

pub fn build_abort(round: &Round, reason: AbortReason, count: u32) -> Outcome {
    let members = MemberSet {
        count,
        ..MemberSet::default()
    };
    let verdict = Verdict::Aborted {
        reason,
        released: None,
    };
    Outcome::new(
        round,
        Digest::default(),
        members,
        Digest::default(),
        verdict,
    )
}

/// Returns `abort` as it is decided after the release of `members`.
pub fn name_release(abort: Outcome, members: MemberSet) -> Outcome {
    let verdict = Verdict::Aborted {
        reason: abort.verdict.abort_reason().unwrap(),
        released: Some(members),
    };
    Outcome { verdict, ..abort }
}

pub async fn decide_outcome(quorum: &Quorum, proposal: &Outcome) -> Outcome {
    quorum.decide_outcome(proposal).await.unwrap().statement
}

/// Requires the replicas to end `round` without members.
pub async fn abort_round(quorum: &Quorum, round: &Round) -> Outcome {
    let abort = Outcome {
        previous_digest: (quorum.get_last_outcome())
            .map_or_else(Digest::default, |last| last.statement.digest()),
        ..build_abort(round, AbortReason::TooFewMembers, 0)
    };
    assert_eq!(decide_outcome(quorum, &abort).await, abort);
    abort
}

#[track_caller]
pub fn assert_other_release<T>(result: Result<T, QuorumError>) {
    let error = result.err();
    assert!(
        matches!(error, Some(QuorumError::OtherRelease)),
        "{error:?}"
    );
}

/// Returns the errors of the replicas that prevented a quorum.
#[track_caller]
pub fn expect_failures<T>(result: Result<T, QuorumError>) -> Vec<(u8, ReplicaError)> {
    match result.err() {
        Some(QuorumError::NoQuorum { failures }) => failures,
        error => panic!("expected too few replicas, got {error:?}"),
    }
}

/// Checks that every replica becomes a member that has caught up, in one state.
pub async fn assert_all_vote(quorum: &Quorum) {
    quorum.probe_replicas().await;
    let states = quorum.probe_replicas().await;
    assert!(states.iter().all(Result::is_ok), "{states:?}");
    let positions = Vec::from_iter(
        states
            .iter()
            .flatten()
            .map(|state| (state.epoch, state.next_round)),
    );
    assert_eq!(positions, vec![positions[0]; quorum.replica_count()]);
}
