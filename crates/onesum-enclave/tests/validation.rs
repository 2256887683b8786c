//! Validation queries, against an aggregator that alters and replays them.

mod common;

use common::*;
use onesum_crypto::Header;
use onesum_enclave::Replica;
use onesum_enclave::message::{Refusal, Reply, Request};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    DESCRIPTOR_LOOKAHEAD, Round, RoundChallenge, ValidationQuery, ValidationReply,
};
use onesum_quorum::testing::build_query;

#[test]
fn every_replica_and_every_replay_gives_the_reply_that_proves_the_upload() {
    let round = &ROUNDS[0].0;
    let submission = FIXTURE.prepare(round, 0, &[7]);
    let entry = round.validate_entry(&submission.entry).unwrap();
    let mut replicas = [start_caught_up(1), FED_REPLICA.clone()];
    let fingerprints = replicas.each_ref().map(compute_fingerprint);
    // Zero is no special challenge. Its second use follows its eviction from the cache.
    let replies = [0, 1, 2, 0].map(|seed_byte| {
        let challenge = RoundChallenge::new(round, &[seed_byte; 32]);
        let mut validator = challenge.create_validator(&entry);
        validator.update(&submission.body);
        let query = challenge.build_query(&entry, validator.header().unwrap());
        let reply = send_query(&mut replicas[0], &query);
        challenge
            .check_reply(&validator.finalize().unwrap(), &reply)
            .unwrap();
        for replica in &mut replicas {
            assert_eq!(send_query(replica, &query), reply);
        }
        reply
    });
    assert!(replies[0] == replies[3] && replies[0] != replies[1]);
    assert_eq!(replicas.each_ref().map(compute_fingerprint), fingerprints);
}

/// So a query cannot carry a layout, a mask polynomial or block factors either.
#[test]
fn tag_covers_every_byte_of_a_query_but_its_challenge_seed() {
    let mut replica = start_caught_up(0);
    let bytes = borsh::to_vec(&build_first_query(&ROUNDS[0].0)).unwrap();
    // The round, model, device id, encapsulation and header.
    let tagged_size = 8 + 32 + 16 + 32 + Header::SIZE;
    assert_eq!(bytes.len(), tagged_size + 32);
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 3;
        let request = Request::ValidateUpload(borsh::from_slice(&altered).unwrap());
        let reply = replica.handle_request(&request);
        let has_share = matches!(reply, Reply::Validation(ValidationReply::Share(_)));
        assert_eq!(has_share, index >= tagged_size, "byte {index}: {reply:?}");
    }
}

#[test]
fn upload_for_another_layout_gets_no_share() {
    let round =
        Round::from_trusted_descriptor(Fixture::new(2).trust.task, *ROUNDS[0].0.descriptor());
    let query = build_first_query(&round.with_model(MODEL));
    assert_eq!(
        send_query(&mut start_caught_up(0), &query),
        ValidationReply::InvalidTag
    );
}

#[test]
fn caught_up_replica_answers_for_exactly_the_rounds_that_it_describes() {
    let mut replica = start_from_genesis(0);
    let first_request = Request::ValidateUpload(build_first_query(&ROUNDS[0].0));
    assert_eq!(
        expect_refusal(&replica, &first_request),
        Refusal::NotCaughtUp
    );

    // It need not be registered.
    exchange_statuses(&mut replica, &mut [1, 2].map(start_from_genesis).each_mut());
    let last_round = ROUND.advance_by(DESCRIPTOR_LOOKAHEAD - 1);
    let mut query = build_first_query(&describe_round(&FIXTURE, &mut replica, last_round));
    assert_ne!(
        send_query(&mut replica, &query),
        ValidationReply::InvalidTag
    );
    query.round = last_round.next();
    assert_eq!(
        expect_refusal(&replica, &Request::ValidateUpload(query)),
        Refusal::Behind { next_round: ROUND }
    );

    replica.handle_request(&Request::AdoptOutcome(FIXTURE.certify(*PUBLISHED)));
    assert_eq!(
        expect_refusal(&replica, &first_request),
        Refusal::RoundFinished {
            next_round: ROUND.next()
        }
    );
}

fn build_first_query(round: &Round) -> ValidationQuery {
    build_query(&FIXTURE, round, &RoundChallenge::new(round, &[1; 32]), 0)
}

#[track_caller]
fn send_query(replica: &mut Replica, query: &ValidationQuery) -> ValidationReply {
    match replica.handle_request(&Request::ValidateUpload(query.clone())) {
        Reply::Validation(reply) => reply,
        reply => panic!("expected a validation reply, got {reply:?}"),
    }
}
