//! Catch-up and ratchet transfer, against an aggregator that chooses, replays and alters statuses.

mod common;

use common::*;
use onesum_enclave::Replica;
use onesum_enclave::message::{Recipient, Refusal, Reply, Request, Value};
use onesum_protocol::{AbortReason, Digest, EnclaveIdentity, RoundNumber, Signed};

#[test]
fn replica_does_nothing_but_report_before_it_catches_up() {
    for replica in [start_from_genesis(0), start_replica(0, 0, None)] {
        for request in [
            Request::DescribeRound(ROUND),
            build_append(ROUND, 0, &[]),
            build_release_request(ROUND, 1_000),
            build_hold(build_abort_value(0), 0),
            build_sign_request(*PUBLISHED),
            build_key_request(*RELEASE),
            build_outcome_request(*PUBLISHED, Some(*RELEASE)),
            Request::AdoptOutcome(FIXTURE.certify(*PUBLISHED)),
        ] {
            assert_eq!(expect_refusal(&replica, &request), Refusal::NotCaughtUp);
        }
        assert_eq!(
            inspect_replica(&replica).status.is_some(),
            replica.durable_state().is_some()
        );
    }
}

#[test]
fn statuses_must_be_fresh_authentic_and_from_two_other_replicas() {
    let replica = start_replica(0, 1, Some(create_genesis()));
    let [clone, first, second] = [0, 1, 2].map(start_from_genesis);
    let valid = fetch_peer_status(&replica, &first).unwrap();
    let mut altered = fetch_peer_status(&replica, &second).unwrap();
    altered.statement.replica_index = 3;
    for invalid in [
        fetch_peer_status(&clone, &second).unwrap(),
        fetch_peer_status(&replica, &clone).unwrap(),
        valid.clone(),
        altered,
    ] {
        let request = Request::CatchUp(vec![valid.clone(), invalid]);
        assert_eq!(expect_refusal(&replica, &request), Refusal::InvalidStatus);
    }
}

#[test]
fn peer_s_lock_binds_every_ballot_and_its_vote_only_one() {
    let [_, mut voter, mut other, _] = start_voters();
    expect_ack(&mut voter, &build_hold(Value::Release(Some(*RELEASE)), 0));
    expect_ack(&mut voter, &build_vote(build_abort_value(0), 1));
    let mut replica = start_replica(0, 1, None);
    join_peers(&mut replica, [&mut voter, &mut other]);
    expect_conflict(&replica, &build_vote(Value::Release(None), 2));
    expect_conflict(&replica, &build_hold(build_abort_value(1), 0));
    expect_conflict(&replica, &build_vote(build_abort_value(1), 1));
    expect_ack(&mut replica, &build_vote(build_abort_value(1), 2));
}

#[test]
fn status_with_an_invented_registration_is_refused() {
    let [_, honest, faulty, _] = start_voters();
    let replica = start_replica(0, 1, None);
    let mut status = fetch_peer_status(&replica, &faulty).unwrap().statement;
    let registration = status.registry.registrations[1].as_mut().unwrap();
    registration.statement.incarnation.generation = u64::MAX;
    let statuses = vec![
        fetch_peer_status(&replica, &honest).unwrap(),
        Signed::sign(status, &FIXTURE.voting_keys[2]),
    ];
    assert_eq!(
        expect_refusal(&replica, &Request::CatchUp(statuses)),
        Refusal::InvalidRegistration
    );
}

#[test]
fn empty_or_old_replica_reaches_the_newer_of_two_peers() {
    let mut newer = start_caught_up(1);
    let second_outcome = build_abort(Some(&PUBLISHED), AbortReason::TooFewMembers, 0);
    newer.handle_request(&Request::AdoptOutcome(FIXTURE.certify(second_outcome)));
    let older = start_from_genesis(2);
    for peers in [[&newer, &older], [&older, &newer]] {
        for state in [None, Some(create_genesis())] {
            let replica = catch_up_from(start_replica(0, 0, state), peers);
            let describe_round = |mut replica: Replica| match replica
                .handle_request(&Request::DescribeRound(RoundNumber(3)))
            {
                Reply::Descriptor { descriptor, .. } => descriptor,
                reply => panic!("expected a descriptor, got {reply:?}"),
            };
            assert_eq!(
                inspect_replica(&replica)
                    .status
                    .unwrap()
                    .statement
                    .next_round(),
                RoundNumber(3)
            );
            assert_eq!(describe_round(replica), describe_round(newer.clone()));
        }
    }
}

#[test]
fn false_or_misaddressed_ratchet_is_refused() {
    let replica = start_replica(0, 1, None);
    let honest = fetch_peer_status(&replica, &start_from_genesis(1)).unwrap();
    let false_state = generate_state(&FIXTURE, 101);
    let peer = start_from_genesis(2);
    let boot_nonce = inspect_replica(&replica).boot_nonce;
    let earlier_start = inspect_replica(&start_replica(0, 0, None)).to_recipient();
    for status in [
        fetch_peer_status(&replica, &start_replica(2, 0, Some(false_state))),
        request_status(&peer, boot_nonce, earlier_start)
            .unwrap()
            .status,
        request_status(&peer, boot_nonce, None).unwrap().status,
    ] {
        let request = Request::CatchUp(vec![honest.clone(), status.unwrap()]);
        assert_eq!(expect_refusal(&replica, &request), Refusal::RatchetMismatch);
    }
}

#[test]
fn ratchet_is_encrypted_only_to_an_attested_identity() {
    let Recipient {
        identity: genuine,
        import_key,
    } = inspect_replica(&start_replica(0, 0, None))
        .to_recipient()
        .unwrap();
    let attest_edited = |edit: fn(&mut EnclaveIdentity)| {
        let mut identity = genuine.statement;
        edit(&mut identity);
        Signed::sign(identity, &FIXTURE.platform_keys[0])
    };
    let mut substituted = genuine.clone();
    substituted.statement.transfer_key = [9; 32];
    for identity in [
        substituted,
        Signed::sign(genuine.statement, &FIXTURE.receipt_key),
        attest_edited(|identity| identity.measurement = Digest::default()),
        attest_edited(|identity| identity.task_digest = Digest::default()),
        attest_edited(|identity| identity.replica_index = 200),
        attest_edited(|identity| identity.transfer_key = [0; 32]),
    ] {
        let import_key = import_key.clone();
        let recipient = Recipient {
            identity,
            import_key,
        };
        let result = request_status(&start_from_genesis(1), Digest::default(), Some(recipient));
        assert!(matches!(result, Err(Refusal::UntrustedRecipient(_))));
    }
}

/// The transfer key lasts as long as the process, so an export must also need a key that does not.
#[test]
fn export_needs_the_import_key_that_only_an_empty_replica_has() {
    let (empty, peers) = (start_replica(0, 1, None), [1, 2].map(start_from_genesis));
    let own = inspect_replica(&empty);
    let mut recipient = own.to_recipient().unwrap();
    let earlier_key = inspect_replica(&start_replica(0, 0, None))
        .import_key
        .unwrap();
    recipient.import_key = earlier_key.clone();
    let statuses = peers.each_ref().map(|peer| {
        let reply = request_status(peer, own.boot_nonce, Some(recipient.clone()));
        reply.unwrap().status.unwrap()
    });
    let refusal = expect_refusal(&empty, &Request::CatchUp(statuses.into()));
    assert_eq!(refusal, Refusal::RatchetMismatch);

    recipient.import_key = Signed::sign(earlier_key.statement, &FIXTURE.receipt_key);
    let result = request_status(&peers[0], own.boot_nonce, Some(recipient));
    assert!(matches!(result, Err(Refusal::UntrustedRecipient(_))));

    let caught_up = catch_up_from(empty, peers.each_ref());
    assert_eq!(inspect_replica(&caught_up).import_key, None);
}

fn catch_up_from(mut replica: Replica, peers: [&Replica; 2]) -> Replica {
    let request = build_catch_up(&replica, peers).unwrap();
    assert!(matches!(replica.handle_request(&request), Reply::Role(_)));
    replica
}
