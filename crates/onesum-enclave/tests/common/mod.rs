//! Drives real replicas directly, with fixed secrets, as an aggregator that holds every voting key.

#![allow(dead_code, reason = "each test binary uses a different part")]

use std::sync::LazyLock;

use onesum_enclave::message::{
    Ack, Ballot, BallotNumber, Confirmation, MAX_APPEND_COUNT, Proof, Proposal, Recipient, Refusal,
    Reply, Request, Role, Status, StatusReply, Value, VoteRequest,
};
use onesum_enclave::{DurableState, Replica, Secret};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    AbortReason, Digest, ENCLAVE_MEMORY_CAP_BYTES, EnclaveIdentity, Entry, Hashable, MemberList,
    MemberSet, ModelDigest, Outcome, Release, Round, RoundNumber, Signed, Verdict,
};
use onesum_quorum::testing::{build_entries, build_outcome, generate_ratchet, share_members};

pub const ROUND: RoundNumber = RoundNumber::FIRST;
pub const MAX_CLIENTS: u32 = 1_001;
pub const MODEL: ModelDigest = ModelDigest([5; 32]);
pub const MASKED_SUM_DIGEST: Digest = Digest([6; 32]);

pub static FIXTURE: LazyLock<Fixture> =
    LazyLock::new(|| Fixture::with_parameters(|parameters| parameters.max_clients = MAX_CLIENTS));

/// Rounds 1 and 2, each with one member more than `MAX_CLIENTS`.
pub static ROUNDS: LazyLock<[(Round, MemberList); 2]> = LazyLock::new(|| {
    [ROUND, ROUND.next()].map(|number| {
        let round = describe_round(&FIXTURE, &mut start_caught_up(0), number).with_model(MODEL);
        let entries = build_entries(&FIXTURE, &round, 0..u64::from(MAX_CLIENTS) + 1);
        (round, share_members(&entries).read().clone())
    })
});

/// Replica 0 with the first 1,000 members of round 1.
pub static FED_REPLICA: LazyLock<Replica> = LazyLock::new(|| {
    let mut replica = start_caught_up(0);
    feed_prefix(&mut replica, ROUND, 1_000);
    replica
});

/// The release of the first 1,000 members of round 1.
pub static RELEASE: LazyLock<Release> = LazyLock::new(|| build_release(ROUND, 1_000));

/// The outcome that publishes [`RELEASE`].
pub static PUBLISHED: LazyLock<Outcome> =
    LazyLock::new(|| build_outcome(&RELEASE, Digest::default()));

pub fn create_genesis() -> DurableState {
    static GENESIS: LazyLock<DurableState> = LazyLock::new(|| generate_state(&FIXTURE, 100));
    GENESIS.clone()
}

/// Returns the state that each replica has after a generation. Each `boot_count` gives another ratchet.
pub fn generate_state(fixture: &Fixture, boot_count: u8) -> DurableState {
    let mut replicas = [0, 1, 2, 3].map(|index| start_in_task(fixture, index, boot_count, 0, None));
    generate_ratchet(&fixture.trust.task, |index, request| {
        replicas[usize::from(index)].handle_request(request)
    });
    replicas[0].durable_state().unwrap().clone()
}

/// Starts a replica. Each `boot_count` gives it another boot secret.
pub fn start_replica(replica_index: u8, boot_count: u8, state: Option<DurableState>) -> Replica {
    start_on_host(replica_index, boot_count, 0, state)
}

pub fn start_on_host(
    replica_index: u8,
    boot_count: u8,
    host: u8,
    state: Option<DurableState>,
) -> Replica {
    start_in_task(&FIXTURE, replica_index, boot_count, host, state)
}

/// Starts replica 0 as a voter in the task of `fixture`, with peers that have the same state.
pub fn start_voter_in_task(fixture: &Fixture, state: DurableState) -> Replica {
    let mut replica = start_in_task(fixture, 0, 0, 0, Some(state.clone()));
    let mut peers = [1, 2].map(|index| start_in_task(fixture, index, 0, 0, Some(state.clone())));
    assert_eq!(join_peers(&mut replica, peers.each_mut()), Role::Voter);
    replica
}

pub fn start_in_task(
    fixture: &Fixture,
    replica_index: u8,
    boot_count: u8,
    host: u8,
    state: Option<DurableState>,
) -> Replica {
    let boot_secret = Secret::from_bytes([replica_index; 32]).derive_secret("test", &[boot_count]);
    let voting_key = fixture.voting_keys[usize::from(replica_index)].clone();
    let identity = EnclaveIdentity {
        task_digest: fixture.trust.task.root().digest(),
        replica_index,
        measurement: fixture.trust.measurements[0],
        memory_cap_bytes: ENCLAVE_MEMORY_CAP_BYTES,
        voting_key: voting_key.public_key(),
        transfer_key: Replica::derive_transfer_key(&boot_secret),
    };
    let identity = Signed::sign(identity, &fixture.platform_keys[usize::from(replica_index)]);
    let mut replica = Replica::new(
        fixture.trust.clone(),
        identity,
        voting_key,
        boot_secret,
        Digest([host; 32]),
        state.unwrap_or_default(),
    );
    replica.set_permit(Some(fixture.trust.task.digest()));
    replica
}

pub fn start_from_genesis(replica_index: u8) -> Replica {
    start_replica(replica_index, 0, Some(create_genesis()))
}

pub fn start_caught_up(replica_index: u8) -> Replica {
    catch_up_from_genesis(start_from_genesis(replica_index))
}

/// Restarts `replica` from its durable state, and catches it up from peers that know nothing.
pub fn restart_replica(replica: &Replica) -> Replica {
    let replica_index = inspect_replica(replica).identity.statement.replica_index;
    catch_up_from_genesis(start_replica(
        replica_index,
        1,
        replica.durable_state().cloned(),
    ))
}

fn catch_up_from_genesis(mut replica: Replica) -> Replica {
    let replica_index = inspect_replica(&replica).identity.statement.replica_index;
    let mut peers = [1, 2].map(|offset| start_from_genesis((replica_index + offset) % 4));
    assert_eq!(join_peers(&mut replica, peers.each_mut()), Role::Voter);
    replica
}

/// Starts four voters that have all registered each other.
pub fn start_voters() -> [Replica; 4] {
    let mut replicas = [0, 1, 2, 3].map(start_from_genesis);
    for _ in 0..replicas.len() {
        let [replica, peers @ ..] = &mut replicas;
        assert_eq!(join_peers(replica, peers.each_mut()), Role::Voter);
        replicas.rotate_left(1);
    }
    replicas
}

/// Has `replica` claim an incarnation, and `peers` register it. Returns its role.
pub fn join_peers<const COUNT: usize>(
    replica: &mut Replica,
    mut peers: [&mut Replica; COUNT],
) -> Role {
    exchange_statuses(replica, &mut peers);
    match exchange_statuses(replica, &mut peers) {
        // An admitted generation claims its first restart.
        Role::Candidate(_) => exchange_statuses(replica, &mut peers),
        role => role,
    }
}

/// Sends `peers` the claim of `replica`, if it has one, and relays their statuses. Returns its role.
pub fn exchange_statuses(replica: &mut Replica, peers: &mut [&mut Replica]) -> Role {
    let mut statuses = Vec::new();
    for peer in peers {
        if let Role::Candidate(claim) = inspect_replica(replica).role {
            peer.handle_request(&Request::Register(*claim));
        }
        statuses.extend(fetch_peer_status(replica, peer));
    }
    match replica.handle_request(&Request::CatchUp(statuses)) {
        Reply::Role(role) => role,
        reply => panic!("expected a role, got {reply:?}"),
    }
}

pub fn inspect_replica(replica: &Replica) -> StatusReply {
    request_status(replica, Digest::default(), None).unwrap()
}

pub fn request_status(
    replica: &Replica,
    challenge: Digest,
    recipient: Option<Recipient>,
) -> Result<StatusReply, Refusal> {
    let request = Request::GetStatus {
        challenge,
        recipient,
    };
    match replica.clone().handle_request(&request) {
        Reply::Status(reply) => Ok(*reply),
        Reply::Refused(refusal) => Err(refusal),
        reply => panic!("expected a status, got {reply:?}"),
    }
}

/// Returns the status of `peer` for `replica`, or `None` if `peer` is empty.
pub fn fetch_peer_status(replica: &Replica, peer: &Replica) -> Option<Signed<Status>> {
    let own = inspect_replica(replica);
    request_status(peer, own.boot_nonce, own.to_recipient())
        .unwrap()
        .status
}

pub fn build_catch_up(replica: &Replica, peers: [&Replica; 2]) -> Option<Request> {
    let [first, second] = peers.map(|peer| fetch_peer_status(replica, peer));
    Some(Request::CatchUp(vec![first?, second?]))
}

pub fn describe_round(fixture: &Fixture, replica: &mut Replica, number: RoundNumber) -> Round {
    match replica.handle_request(&Request::DescribeRound(number)) {
        Reply::Descriptor { descriptor, .. } => {
            Round::from_trusted_descriptor(fixture.trust.task.clone(), descriptor)
        }
        reply => panic!("expected a descriptor, got {reply:?}"),
    }
}

/// Feeds `entries` to a replica that has none, and asks for their release.
pub fn feed_and_describe(replica: &mut Replica, round: &Round, entries: &[Entry]) -> Reply {
    let mut members = MemberSet::default();
    for batch in entries.chunks(MAX_APPEND_COUNT) {
        let request = Request::AppendEntries {
            round: round.number(),
            model_digest: round.model_digest(),
            prefix: members,
            entries: batch.to_vec(),
        };
        members = match replica.handle_request(&request) {
            Reply::Progress(progress) => progress,
            reply => panic!("expected the progress, got {reply:?}"),
        };
    }
    replica.handle_request(&Request::DescribeRelease {
        round: round.number(),
        members,
        masked_sum_digest: MASKED_SUM_DIGEST,
    })
}

pub fn get_members(round: RoundNumber) -> &'static MemberList {
    &ROUNDS[round.0 as usize - 1].1
}

pub fn get_prefix_set(round: RoundNumber, count: u32) -> MemberSet {
    get_members(round).to_prefix_set(count).unwrap()
}

pub fn build_append(round: RoundNumber, prefix_count: u32, entries: &[Entry]) -> Request {
    Request::AppendEntries {
        round,
        model_digest: MODEL,
        prefix: get_prefix_set(round, prefix_count),
        entries: entries.to_vec(),
    }
}

/// Feeds the first `count` members to a replica that has none.
pub fn feed_prefix(replica: &mut Replica, round: RoundNumber, count: u32) {
    let mut fed_count = 0;
    for batch in get_members(round).entries()[..count as usize].chunks(MAX_APPEND_COUNT) {
        let reply = replica.handle_request(&build_append(round, fed_count, batch));
        fed_count += batch.len() as u32;
        assert_eq!(reply, Reply::Progress(get_prefix_set(round, fed_count)));
    }
}

/// Builds the release of the first `count` members. Under the floor, its sums are those of 1,000.
pub fn build_release(round: RoundNumber, count: u32) -> Release {
    let mut replica = start_caught_up(0);
    if round > ROUND {
        let first_outcome = build_abort(None, AbortReason::StorageLost, 0);
        replica.handle_request(&Request::AdoptOutcome(FIXTURE.certify(first_outcome)));
    }
    let entries = &get_members(round).entries()[..count.max(1_000) as usize];
    match feed_and_describe(&mut replica, &ROUNDS[round.0 as usize - 1].0, entries) {
        Reply::Release(release) => Release {
            members: get_prefix_set(round, count),
            ..release
        },
        reply => panic!("expected a release, got {reply:?}"),
    }
}

pub fn build_ballot(number: u64) -> Ballot {
    let task_digest = FIXTURE.trust.task.digest();
    Ballot((number > 0).then(|| {
        FIXTURE.certify(BallotNumber {
            task_digest,
            number,
        })
    }))
}

pub fn build_proof<const PHASE: u8>(value: Value, ballot_number: u64) -> Proof<PHASE> {
    sign_proof(Proposal {
        task_digest: FIXTURE.trust.task.digest(),
        round: get_round(value),
        ballot_number,
        value,
    })
}

/// Builds the decision that `round` releases nothing.
pub fn confirm_no_release(round: RoundNumber) -> Confirmation {
    sign_proof(VoteRequest::new(round, Value::Release(None)).to_proposal(&FIXTURE.trust.task))
}

/// Signs a lock or a confirmation as replicas 0 to 2.
pub fn sign_proof<const PHASE: u8>(proposal: Proposal) -> Proof<PHASE> {
    let acks = [0, 1, 2].map(|index| {
        let voting_key = &FIXTURE.voting_keys[usize::from(index)];
        Proof::<PHASE>::sign_ack(proposal, Default::default(), index, voting_key)
    });
    Proof { proposal, acks }
}

fn get_round(value: Value) -> RoundNumber {
    match value {
        Value::Release(release) => release.map_or(ROUND, |release| release.descriptor.round),
        Value::Outcome(outcome) => outcome.round(),
    }
}

/// Proposes `value`. An outcome follows the decision to release nothing.
pub fn build_vote(value: Value, ballot_number: u64) -> Request {
    Request::CastVote(Box::new(VoteRequest {
        ballot: build_ballot(ballot_number),
        release: matches!(value, Value::Outcome(_)).then(|| confirm_no_release(get_round(value))),
        ..VoteRequest::new(get_round(value), value)
    }))
}

pub fn build_hold(value: Value, ballot_number: u64) -> Request {
    Request::HoldLock(Box::new(build_proof(value, ballot_number)))
}

pub fn build_release_request(round: RoundNumber, count: u32) -> Request {
    build_vote(Value::Release(Some(build_release(round, count))), 0)
}

pub fn build_key_request(release: Release) -> Request {
    Request::ReleaseKey(Box::new(build_proof(Value::Release(Some(release)), 0)))
}

pub fn build_sign_request(outcome: Outcome) -> Request {
    Request::SignOutcome(Box::new(build_proof(Value::Outcome(outcome), 0)))
}

/// Builds one of many different values that can end round 1 without a release.
pub fn build_abort_value(count: u32) -> Value {
    Value::Outcome(build_abort(None, AbortReason::StorageLost, count))
}

/// Builds an abort of round 1, or of round 2 if `previous` is given.
pub fn build_abort(previous: Option<&Outcome>, reason: AbortReason, count: u32) -> Outcome {
    let round = &ROUNDS[usize::from(previous.is_some())].0;
    Outcome::new(
        round,
        previous.map(Hashable::digest).unwrap_or_default(),
        get_prefix_set(round.number(), count),
        Digest::default(),
        Verdict::Aborted {
            reason,
            released: None,
        },
    )
}

/// Proposes `outcome` in ballot 0, after the decision to release `release` or nothing.
pub fn build_outcome_request(outcome: Outcome, release: Option<Release>) -> Request {
    Request::CastVote(Box::new(VoteRequest {
        release: Some(build_proof(Value::Release(release), 0)),
        ..VoteRequest::new(outcome.round(), Value::Outcome(outcome))
    }))
}

#[track_caller]
pub fn expect_ack(replica: &mut Replica, request: &Request) -> Ack {
    match replica.handle_request(request) {
        Reply::Ack(ack) => ack,
        reply => panic!("expected an acknowledgement, got {reply:?}"),
    }
}

#[track_caller]
pub fn expect_conflict(replica: &Replica, request: &Request) {
    let refusal = expect_refusal(replica, request);
    assert!(matches!(refusal, Refusal::Conflict(_)), "{refusal}");
}

/// Hashes everything that distinguishes one replica state from another.
pub fn compute_fingerprint(replica: &Replica) -> u64 {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    BuildHasherDefault::<DefaultHasher>::default().hash_one(replica)
}

/// Returns the refusal of `request`, and checks that it changed nothing.
#[track_caller]
pub fn expect_refusal(replica: &Replica, request: &Request) -> Refusal {
    let mut copy = replica.clone();
    let reply = copy.handle_request(request);
    let Reply::Refused(refusal) = reply else {
        panic!("expected a refusal, got {reply:?}");
    };
    assert_eq!(compute_fingerprint(&copy), compute_fingerprint(replica));
    refusal
}
