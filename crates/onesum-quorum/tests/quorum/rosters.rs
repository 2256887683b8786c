//! Changes of the roster, during which rounds go on.

use onesum_enclave::message::Request;
use onesum_log as log;
use onesum_protocol::{DelegatedKey, Digest, Roster, SigningKey};
use onesum_quorum::testing::TestReplicas;
use onesum_quorum::{LinkRequest, Quorum, ReplicaError};

use crate::harness::*;
use crate::repairs::add_submissions;

const MEASUREMENT: Digest = Digest([9; 32]);

#[tokio::test(start_paused = true)]
async fn batches_from_before_a_roster_change_and_a_join_publish_after_every_reset() {
    let (enclave, quorum, round) = start_round().await;
    let (old_quorum, mut cohort) = (enclave.connect(), Cohort::new(&enclave, &round, 2..1_000));
    let [early, late] = [0, 1].map(|index| enclave.fixture.prepare(&round, index, &[1]));
    add_submissions(&enclave, &old_quorum, &[early], &mut cohort).await;
    let announcement = quorum.fetch_announcement(ROUND).await.unwrap();

    let request = sign_upgrade(&enclave, &quorum);
    enclave.permit_link(&request);
    let state = quorum.complete_link(&request).await.unwrap();
    assert!(quorum.is_announcement_outdated(&announcement));
    enclave.replicas[0].wipe();
    (enclave.replicas.iter()).for_each(|replica| replica.install_binary(MEASUREMENT));
    assert_all_vote(&quorum).await;

    // This client has yet to learn of the link, and its round has the old chain.
    let upload = enclave.fixture.parse_prefix(&round, &late);
    let batch = old_quorum
        .certify_batch(&round, &[upload])
        .await
        .unwrap()
        .batch
        .unwrap();
    assert_eq!(
        batch.certified.certificate.link_digest,
        state.state().link_digest
    );
    cohort.source.push_batch(ROUND, batch);
    (cohort
        .masked_sum
        .add_sum(&enclave.fixture.sum_submissions(&round, &[late])))
    .unwrap();
    let certificate = cohort.publish(&enclave.connect(), Digest::default()).await;
    assert_eq!(certificate.link_digest, state.state().link_digest);
    let repeated = enclave.connect().complete_link(&request).await.unwrap();
    assert_eq!(repeated.chain(), state.chain());
}

#[tokio::test(start_paused = true)]
async fn roster_change_needs_the_permits_of_a_quorum_and_blocks_no_round() {
    let (enclave, quorum, round) = start_round().await;
    let request = sign_upgrade(&enclave, &quorum);
    let proposal_digest = onesum_protocol::Hashable::digest(&request.to_proposal());
    (enclave.replicas[..2].iter()).for_each(|replica| replica.permit_link(proposal_digest));
    let refusal = ReplicaError::from(log::Refusal::NotPermitted { proposal_digest });
    let failures = expect_failures(quorum.complete_link(&request).await);
    assert_eq!(failures, [2, 3].map(|index| (index, refusal.clone())));
    abort_round(&quorum, &round).await;

    enclave.replicas[2].permit_link(proposal_digest);
    quorum.complete_link(&request).await.unwrap();
    assert!(request.is_in_chain(&quorum.get_trust()));
}

#[tokio::test(start_paused = true)]
async fn roster_change_with_too_few_permits_takes_no_vote_while_a_replica_is_silent() {
    for permit_count in [1, 2] {
        let (enclave, quorum, round) = start_round().await;
        let request = sign_upgrade(&enclave, &quorum);
        let proposal_digest = onesum_protocol::Hashable::digest(&request.to_proposal());
        (enclave.replicas[..permit_count].iter()).for_each(|one| one.permit_link(proposal_digest));
        enclave.replicas[3].set_paused(true);
        let votes = RequestCounter::new(|request| {
            matches!(request, Request::Log(log::Request::CastVote { .. }))
        });
        let command = votes.connect(&enclave);
        expect_failures(command.complete_link(&request).await);
        assert_eq!(votes.take_count(), 0);
        abort_round(&quorum, &round).await;

        enclave.permit_link(&request);
        command.complete_link(&request).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_retirement_of_what_a_permitted_change_has_superseded_needs_no_permit() {
    let (enclave, quorum, _) = start_round().await;
    let change_roster = async |is_permitted: bool, edit: &dyn Fn(&mut Roster)| {
        let state = quorum.get_state().unwrap();
        let mut roster = state.state().roster.clone();
        edit(&mut roster);
        let request = enclave.sign_roster_change(state.state(), roster);
        if is_permitted {
            enclave.permit_link(&request);
        }
        quorum.complete_link(&request).await.is_ok()
    };
    let generate_key = || SigningKey::generate().public_key();
    let add_keys = |roster: &mut Roster| {
        roster.measurements.push(MEASUREMENT);
        roster.enrolment_keys.insert(0, generate_key());
        roster.delegated_enrolment_keys = Vec::from([2, 1].map(|expires_at| DelegatedKey {
            key: generate_key(),
            expires_at,
        }));
    };
    assert!(change_roster(true, &add_keys).await);
    let retire_binary = |roster: &mut Roster| roster.measurements = vec![MEASUREMENT];
    let refused_edits: [&dyn Fn(&mut Roster); 7] = [
        &|_| {},
        // The replicas still run the first binary.
        &retire_binary,
        &|roster| roster.measurements[1] = Digest([8; 32]),
        &|roster| roster.enrolment_keys = roster.enrolment_keys[1..].to_vec(),
        &|roster| roster.delegated_enrolment_keys.clear(),
        &|roster| roster.delegated_enrolment_keys[0].expires_at += 1,
        &|roster| {
            roster.enrolment_keys.truncate(1);
            roster.authorities.owner_keys[0] = generate_key();
        },
    ];
    for (index, edit) in refused_edits.into_iter().enumerate() {
        assert!(!change_roster(false, edit).await, "edit {index}");
    }
    (enclave.replicas.iter()).for_each(|replica| replica.install_binary(MEASUREMENT));
    assert_all_vote(&quorum).await;
    assert!(change_roster(false, &retire_binary).await);
    assert!(change_roster(false, &|roster| roster.enrolment_keys.truncate(1)).await);
    assert!(change_roster(false, &|roster| roster.delegated_enrolment_keys.truncate(1)).await);
}

#[tokio::test(start_paused = true)]
async fn announcement_is_outdated_once_a_member_runs_another_binary() {
    let (enclave, quorum, _) = start_round().await;
    let request = sign_upgrade(&enclave, &quorum);
    enclave.permit_link(&request);
    quorum.complete_link(&request).await.unwrap();
    let announcement = quorum.fetch_announcement(ROUND).await.unwrap();
    enclave.replicas[1].install_binary(MEASUREMENT);
    assert!(!quorum.is_announcement_outdated(&announcement));
    assert_all_vote(&quorum).await;
    assert!(quorum.is_announcement_outdated(&announcement));
    assert!(!quorum.is_announcement_outdated(&quorum.fetch_announcement(ROUND).await.unwrap()));
}

fn sign_upgrade(enclave: &TestReplicas, quorum: &Quorum) -> LinkRequest {
    let state = quorum.get_state().unwrap();
    let mut roster = state.state().roster.clone();
    roster.measurements.push(MEASUREMENT);
    enclave.sign_roster_change(state.state(), roster)
}
