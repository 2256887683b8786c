//! Set-up, links and assertions that the tests share.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_enclave::message::{Ack, Call, Reply, Request, Status, VoteRequest};
use onesum_protocol::{
    AbortReason, Certificate, Digest, Document, Entry, MemberSet, ModelDigest, Outcome, Round,
    RoundNumber, Verdict,
};
use onesum_quorum::testing::{TestReplica, TestReplicas, build_outcome};
use onesum_quorum::{LinkError, LinkReply, Quorum, QuorumError, ReplicaLink, SharedMembers};
use tokio::time::sleep;

pub const ROUND: RoundNumber = RoundNumber::FIRST;
pub const MODEL: ModelDigest = ModelDigest([5; 32]);

pub async fn start_round() -> (TestReplicas, Quorum, Round) {
    start_round_on(TestReplicas::new(1)).await
}

pub async fn start_round_on(enclave: TestReplicas) -> (TestReplicas, Quorum, Round) {
    let quorum = enclave.connect();
    let round = fetch_round(&enclave, &quorum, ROUND).await;
    quorum.probe_replicas().await;
    (enclave, quorum, round)
}

pub async fn fetch_round(enclave: &TestReplicas, quorum: &Quorum, number: RoundNumber) -> Round {
    let announcement = quorum.fetch_announcement(number).await.unwrap();
    announcement
        .verify(&enclave.fixture.trust)
        .unwrap()
        .with_model(MODEL)
}

pub async fn finalize_round(
    quorum: &Quorum,
    round: &Round,
    members: &SharedMembers,
    previous_digest: Digest,
) -> Certificate<Outcome> {
    let (release, _) = quorum
        .release_key(round, members, Digest::default())
        .await
        .unwrap();
    let outcome = build_outcome(&release, previous_digest);
    let certificate = quorum.decide_outcome(&outcome).await.unwrap();
    quorum.relay_outcome(&certificate).await.unwrap();
    certificate
}

pub async fn feed_until_idle(quorum: &Quorum, members: &SharedMembers) {
    quorum.feed_entries(ROUND, MODEL, members);
    wait_until_idle().await;
}

/// The paused clock reaches the end of this sleep only when no task can run.
pub async fn wait_until_idle() {
    sleep(Duration::from_millis(1)).await;
}

pub fn list_counts(replicas: &[Arc<TestReplica>]) -> Vec<u32> {
    let request = Request::AppendEntries {
        round: ROUND,
        model_digest: MODEL,
        prefix: MemberSet::default(),
        entries: Vec::<Entry>::new(),
    };
    let get_count = |replica: &Arc<TestReplica>| match replica.handle_request(&request) {
        Reply::Progress(members) => members.count,
        reply => panic!("expected the progress, got {reply:?}"),
    };
    replicas.iter().map(get_count).collect()
}

/// Builds a link on which `intercept` sees each request and may change its reply.
pub fn build_link(
    replica: Arc<TestReplica>,
    intercept: impl Fn(&Request, &mut Reply) + Send + Sync + 'static,
) -> Arc<dyn ReplicaLink> {
    struct Link<F>(Arc<TestReplica>, F);

    #[async_trait]
    impl<F: Fn(&Request, &mut Reply) + Send + Sync + 'static> ReplicaLink for Link<F> {
        async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
            let request = Call::from_bytes(&request).unwrap().request;
            let mut reply = self.0.handle_request(&request);
            self.1(&request, &mut reply);
            Ok(LinkReply {
                frame: reply.to_bytes().into(),
                peak_memory_bytes: None,
            })
        }
    }

    Arc::new(Link(replica, intercept))
}

/// Delays each request by up to 15 ms, as a function of `seed` and the request.
pub fn delay_link(link: Arc<dyn ReplicaLink>, seed: [u32; 3]) -> Arc<dyn ReplicaLink> {
    struct Link(Arc<dyn ReplicaLink>, [u32; 3]);

    #[async_trait]
    impl ReplicaLink for Link {
        async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
            let delay_ms = Digest::hash_in_context("test", &(self.1, &*request)).0[0] % 16;
            sleep(Duration::from_millis(delay_ms.into())).await;
            self.0.send_request(request).await
        }
    }

    Arc::new(Link(link, seed))
}

pub fn connect_to(enclave: &TestReplicas, replicas: &[Arc<TestReplica>; 4]) -> Quorum {
    Quorum::with_links(
        enclave.fixture.trust.clone(),
        replicas.clone().map(|replica| replica as _),
    )
}

/// Returns a client that cannot reach replica `absent_index`.
pub fn connect_without(
    enclave: &TestReplicas,
    replicas: &[Arc<TestReplica>; 4],
    absent_index: usize,
) -> Quorum {
    let mut replicas = replicas.clone();
    replicas[absent_index] = replicas[absent_index].start_clone();
    replicas[absent_index].stop();
    connect_to(enclave, &replicas)
}

pub fn cast_vote(replica: &TestReplica, request: VoteRequest) -> Ack {
    match replica.handle_request(&Request::CastVote(Box::new(request))) {
        Reply::Ack(ack) => ack,
        reply => panic!("expected an acknowledgement, got {reply:?}"),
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

#[track_caller]
pub fn assert_other_release<T>(result: Result<T, QuorumError>) {
    let error = result.err();
    assert!(
        matches!(error, Some(QuorumError::OtherRelease)),
        "{error:?}"
    );
}

/// Returns the status of `replica`, unless it is empty.
pub fn fetch_status(replica: &TestReplica) -> Option<Status> {
    let request = Request::GetStatus {
        challenge: Digest::default(),
        recipient: None,
    };
    match replica.handle_request(&request) {
        Reply::Status(reply) => reply.status.map(|status| status.statement),
        reply => panic!("expected a status, got {reply:?}"),
    }
}

/// Checks that all four replicas become voters, and describe their next round alike.
pub async fn assert_all_vote(enclave: &TestReplicas) {
    let quorum = enclave.connect();
    quorum.probe_replicas().await;
    let states = quorum.probe_replicas().await;
    assert!(states.iter().all(Result::is_ok), "{states:?}");
    let request = Request::DescribeRound(states[0].as_ref().unwrap().next_round);
    let descriptors =
        (enclave.replicas.each_ref()).map(|replica| match replica.handle_request(&request) {
            Reply::Descriptor { descriptor, .. } => descriptor,
            reply => panic!("expected a descriptor, got {reply:?}"),
        });
    assert_eq!(descriptors, [descriptors[0]; 4]);
}

/// Starts other replicas with the keys of [`start_round`], in an epoch of their own.
pub async fn start_recovered_copy() -> TestReplicas {
    let mut copy = TestReplicas::new(1);
    copy.fixture = copy.fixture.recover(None, ROUND.advance_by(1_000_000));
    copy.permit_epoch();
    copy.connect().generate_ratchet().await.unwrap();
    copy
}
