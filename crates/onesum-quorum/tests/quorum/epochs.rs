//! Replicas that enter an epoch, beside aggregators and replicas that remain in the old one.

use onesum_enclave::message::{MAX_REQUEST_BYTES, Reply, Request, Watermark};
use onesum_protocol::AbortReason::TooFewMembers;
use onesum_protocol::{
    DESCRIPTOR_LOOKAHEAD, Digest, EpochChain, MAX_EPOCH_COUNT, MemberSet, Outcome, RoundChallenge,
    RoundNumber, Signed, SignedEpoch, Task, ValidationReply,
};
use onesum_quorum::testing::{
    TestReplica, TestReplicas, build_entries, build_query, recover_without, share_members,
};
use onesum_quorum::{Quorum, Refusal, ReplicaError};

use crate::harness::*;

/// The first round that no replica has described in [`ROUND`].
const FIRST_ROUND: RoundNumber = RoundNumber(ROUND.0 + DESCRIPTOR_LOOKAHEAD);

#[tokio::test(start_paused = true)]
async fn epoch_erases_the_old_rounds_and_starts_a_chain_from_its_digest() {
    let (mut enclave, old_quorum, round) = start_round().await;
    let old_first_round = enclave.fixture.derive_round(FIRST_ROUND);
    let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
    let release_key = async |quorum: &Quorum| {
        quorum
            .release_key(&round, &members, Digest::default())
            .await
    };
    release_key(&old_quorum).await.unwrap();
    let late_abort = build_abort(&old_first_round, TooFewMembers, 0);
    let late_certificate = enclave.fixture.certify(late_abort);

    enclave.fixture = enclave.fixture.recover(None, FIRST_ROUND);
    enclave.permit_epoch();
    let (task, quorum) = (&enclave.fixture.trust.task, enclave.connect());
    quorum.generate_ratchet().await.unwrap();
    enclave
        .replicas
        .iter()
        .for_each(|replica| replica.restart());
    assert_all_vote(&enclave).await;
    release_key(&old_quorum).await.unwrap_err();
    release_key(&quorum).await.unwrap_err();
    for state in old_quorum.probe_replicas().await {
        assert_eq!(state, Err(ReplicaError::LaterEpoch(task.to_chain())));
    }
    quorum.relay_outcome(&late_certificate).await.unwrap_err();

    let first_round = fetch_round(&enclave, &quorum, FIRST_ROUND).await;
    assert_ne!(
        first_round.descriptor().round_public_key,
        round.descriptor().round_public_key
    );
    let unchained = build_abort(&first_round, TooFewMembers, 0);
    quorum.decide_outcome(&unchained).await.unwrap_err();
    let chained = Outcome {
        previous_digest: task.digest(),
        ..unchained
    };
    assert_eq!(decide_outcome(&quorum, &chained).await, chained);
}

/// Each bit of the mask says whether that replica has entered the epoch.
#[tokio::test(start_paused = true)]
async fn old_epoch_decides_only_with_three_replicas_that_have_not_left_it() {
    for mask in 0..16_u8 {
        let (enclave, old_quorum, round) = start_round().await;
        let task = enclave.fixture.recover(None, FIRST_ROUND).trust.task;
        for (index, replica) in enclave.replicas.iter().enumerate() {
            if mask >> index & 1 == 1 {
                assert_eq!(permit_and_enter(replica, &task), Reply::Done);
                replica.restart();
            }
        }
        let abort = build_abort(&round, TooFewMembers, 0);
        let result = old_quorum.decide_outcome(&abort).await;
        assert_eq!(result.is_ok(), mask.count_ones() <= 1, "{mask:04b}");
    }
}

#[tokio::test(start_paused = true)]
async fn absent_replica_answers_nothing_from_the_old_epoch_and_joins_with_a_permit() {
    for absent_index in 0..4 {
        let (mut enclave, _, _) = start_round().await;
        let absent = enclave.replicas[absent_index].clone();
        enclave.fixture = recover_without(&enclave.fixture, FIRST_ROUND, absent_index as u8);
        enclave.permit_epoch();
        let quorum = connect_without(&enclave, &enclave.replicas, absent_index);
        quorum.generate_ratchet().await.unwrap();
        let round = fetch_round(&enclave, &quorum, FIRST_ROUND).await;
        assert_eq!(fetch_status(&absent).unwrap().next_round(), ROUND);

        let quorum = enclave.connect();
        let state = &quorum.probe_replicas().await[absent_index];
        assert_eq!(*state, Err(Refusal::NotPermitted.into()));
        absent.permit_epoch(&enclave.fixture.trust.task);

        // In the old epoch it would refuse the query, and erase the watermark later.
        let quorum = enclave.connect();
        let query = build_query(
            &enclave.fixture,
            &round,
            &RoundChallenge::new(&round, &[1; 32]),
            0,
        );
        let peers: Vec<_> = (0..4)
            .filter(|index| *index != absent_index as u8)
            .collect();
        let reply = quorum.fetch_validation_reply(|_| &query, &peers).await;
        assert!(!matches!(reply, Ok((_, ValidationReply::InvalidTag))));
        let watermark = Watermark {
            task_digest: round.task().digest(),
            round: FIRST_ROUND,
            members: MemberSet::default(),
            exclusion: onesum_quorum::Exclusion::None,
        };
        let watermark = Signed::sign(watermark, &enclave.fixture.receipt_key);
        let swap = quorum.swap_watermark(absent_index as u8, None, watermark.clone());
        swap.await.unwrap();
        assert_all_vote(&enclave).await;
        assert_eq!(fetch_status(&absent).unwrap().watermarks, [watermark]);
    }
}

#[tokio::test(start_paused = true)]
async fn replica_takes_only_a_later_chain_of_the_owners_even_from_a_copy() {
    let enclave = TestReplicas::new(1);
    let first = enclave.fixture.recover(None, FIRST_ROUND);
    let second = first.recover(None, FIRST_ROUND.next());
    let fork = enclave.fixture.recover(None, RoundNumber(99));
    let mut forged = second.recover(None, RoundNumber(99)).trust.task.to_chain();
    let keys = [&second.owner_keys[0], &second.receipt_key];
    forged.0[2] = SignedEpoch::sign(forged.0[2].epoch.clone(), keys);

    let replica = &enclave.replicas[0];
    let enter_epoch = |chain| replica.handle_request(&build_entry(chain));
    assert_eq!(permit_and_enter(replica, &second.trust.task), Reply::Done);
    for restart in [TestReplica::restart, TestReplica::restart_from_copy] {
        restart(replica);
        let chains = [&enclave.fixture, &first, &fork].map(|other| other.trust.task.to_chain());
        for chain in chains.into_iter().chain([forged.clone()]) {
            assert!(matches!(
                enter_epoch(chain),
                Reply::Refused(Refusal::InvalidEpoch(_))
            ));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn old_or_empty_disk_is_brought_to_the_last_of_the_longest_chain() {
    let (mut enclave, _, _) = start_round().await;
    let old_disk = enclave.replicas[0].take_snapshot();
    for epoch_number in 1..=MAX_EPOCH_COUNT as u64 {
        enclave.fixture = enclave
            .fixture
            .recover(None, FIRST_ROUND.advance_by(epoch_number));
    }
    enclave.permit_epoch();
    let request = build_entry(enclave.fixture.trust.task.to_chain());
    let call = request.encode_call(&enclave.fixture.trust.task);
    assert!(call.len() <= MAX_REQUEST_BYTES * 2 / 3);
    enclave.connect().generate_ratchet().await.unwrap();
    assert_all_vote(&enclave).await;
    // A host that detects the old disk offers it as a copy.
    enclave.replicas[0].roll_back(&old_disk);
    enclave.replicas[0].restart_from_copy();
    enclave.replicas[1].wipe();
    assert_all_vote(&enclave).await;

    // Otherwise it equals the disk of a replica whose epoch still runs.
    enclave.replicas[0].roll_back(&old_disk);
    let state = &enclave.connect().probe_replicas().await[0];
    assert_eq!(*state, Err(Refusal::NotPermitted.into()));
    enclave.replicas[0].wipe();
    assert_all_vote(&enclave).await;
}

#[tokio::test(start_paused = true)]
async fn recovered_copy_leaves_the_replicas_of_the_original_in_their_epoch() {
    let (original, quorum, round) = start_round().await;
    let copy = start_recovered_copy().await;
    // A reboot leaves a state unconfirmed, but live.
    original.replicas[2].reboot();
    let mut links = copy.to_links();
    links[2..].clone_from_slice(&original.to_links()[2..]);
    let mixed_quorum = Quorum::with_links(copy.fixture.trust.clone(), links);
    for state in &mixed_quorum.probe_replicas().await[2..] {
        assert_eq!(*state, Err(Refusal::NotPermitted.into()));
    }
    assert_all_vote(&original).await;
    let abort = build_abort(&round, TooFewMembers, 0);
    assert_eq!(decide_outcome(&quorum, &abort).await, abort);
}

#[tokio::test(start_paused = true)]
async fn owners_alone_cannot_end_an_epoch() {
    let (mut enclave, old_quorum, round) = start_round().await;
    enclave.fixture = enclave.fixture.recover(None, FIRST_ROUND);
    // One hostile host permits it, and another has permitted a different epoch.
    enclave.replicas[0].permit_epoch(&enclave.fixture.trust.task);
    let later = enclave.fixture.recover(None, RoundNumber(99));
    enclave.replicas[1].permit_epoch(&later.trust.task);
    let quorum = enclave.connect();
    quorum.generate_ratchet().await.unwrap_err();
    for state in &quorum.probe_replicas().await[1..] {
        assert_eq!(*state, Err(Refusal::NotPermitted.into()));
    }
    let abort = build_abort(&round, TooFewMembers, 0);
    assert_eq!(decide_outcome(&old_quorum, &abort).await, abort);
}

#[tokio::test(start_paused = true)]
async fn only_two_distinct_peers_in_the_epoch_replace_the_permit_of_an_empty_replica() {
    let (mut enclave, _, _) = start_round().await;
    let fetch_signed_status = |replica: &TestReplica| {
        let Reply::Status(reply) = replica.handle_request(&Request::GetStatus {
            challenge: Digest::default(),
            recipient: None,
        }) else {
            panic!("expected a status");
        };
        reply.status.unwrap()
    };
    let old_status = fetch_signed_status(&enclave.replicas[1]);
    enclave.fixture = recover_without(&enclave.fixture, FIRST_ROUND, 3);
    enclave.permit_epoch();
    let quorum = connect_without(&enclave, &enclave.replicas, 3);
    quorum.generate_ratchet().await.unwrap();

    let [first, second] = [0, 1].map(|index| fetch_signed_status(&enclave.replicas[index]));
    let mut forged = first.clone();
    forged.statement.replica_index = 1;
    let enter_with = |other| {
        enclave.replicas[3].handle_request(&Request::EnterEpoch {
            chain: enclave.fixture.trust.task.to_chain(),
            peer_statuses: vec![first.clone(), other],
        })
    };
    let refusal = Reply::Refused(Refusal::NotPermitted);
    assert_eq!(enter_with(second.clone()), refusal);
    enclave.replicas[3].wipe();
    for other in [first.clone(), old_status, forged] {
        assert_eq!(enter_with(other), refusal);
    }
    assert_eq!(enter_with(second), Reply::Done);
}

#[tokio::test(start_paused = true)]
async fn permitted_epoch_cannot_take_a_published_or_described_round() {
    let (enclave, quorum, round) = start_round().await;
    let abort = build_abort(&round, TooFewMembers, 0);
    let certificate = quorum.decide_outcome(&abort).await.unwrap();
    let (fixture, replica) = (&enclave.fixture, &enclave.replicas[0]);
    replica.handle_request(&Request::AdoptOutcome(certificate));
    let refuse_below =
        |min_first_round| Reply::Refused(Refusal::RoundsDescribed { min_first_round });
    let min_first_round = FIRST_ROUND.next();
    for first_round in [ROUND.next(), FIRST_ROUND] {
        let early = fixture.recover(None, first_round);
        // A later epoch does not return those rounds to epoch 0.
        for offered in [early.recover(None, RoundNumber(99)), early] {
            let reply = permit_and_enter(replica, &offered.trust.task);
            assert_eq!(reply, refuse_below(min_first_round));
        }
    }
    let own = fixture.recover(Some(&abort), min_first_round);
    assert_eq!(permit_and_enter(replica, &own.trust.task), Reply::Done);

    let fork = |first, last| (fixture.recover(None, first).recover(None, last).trust).task;
    let next_min = min_first_round.advance_by(DESCRIPTOR_LOOKAHEAD);
    for (task, expected) in [
        (fork(FIRST_ROUND, next_min), refuse_below(min_first_round)),
        (
            fork(min_first_round, RoundNumber(next_min.0 - 1)),
            refuse_below(next_min),
        ),
        (fork(min_first_round, next_min), Reply::Done),
    ] {
        assert_eq!(permit_and_enter(replica, &task), expected);
    }
}

fn permit_and_enter(replica: &TestReplica, task: &Task) -> Reply {
    replica.permit_epoch(task);
    replica.handle_request(&build_entry(task.to_chain()))
}

fn build_entry(chain: EpochChain) -> Request {
    Request::EnterEpoch {
        chain,
        peer_statuses: Vec::new(),
    }
}
