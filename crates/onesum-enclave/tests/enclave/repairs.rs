//! Forwarding seeds, against an aggregator that chooses the recipients and substitutes envelopes.

use onesum_enclave::message::{MAX_APPEND_COUNT, Refusal, Reply, Request};
use onesum_protocol::{
    CertifiedBatch, Envelope, MemberSet, MemberView, Release, Round, RoundKey, UploadRejection,
};

use crate::common::*;

#[test]
fn upload_that_was_prepared_before_a_join_is_signed_and_summed_after_a_repair() {
    for mut deployment in [FOUR.clone(), SIX.clone()] {
        let round = fetch_round(&deployment, ROUND);
        let submissions = [deployment.fixture.prepare(&round, 0, &[7])];
        let batch = certify_batch(&deployment, &round, &submissions);
        deployment.join_replica(deployment.replicas[0].start_replacement(1));
        let (joined, mut view) = (&deployment.replicas[0], batch.to_view(0));
        assert_eq!(list_unusable(joined, &round, &view.members), [0]);
        let refusal = expect_refusal(
            joined,
            &build_single_append(&round, &batch, &view.members[0]),
        );
        assert_eq!(refusal, Refusal::NeedSeeds(vec![0]));

        view.members[0].envelope = repair_envelope(&deployment, &round, &batch, [1, 3]);
        assert_eq!(list_unusable(joined, &round, &view.members), []);
        let reply = send_request(
            joined,
            &build_single_append(&round, &batch, &view.members[0]),
        );
        assert_eq!(reply, Reply::Progress(batch.certificate.statement.members));
        let mut uploads = build_views(&deployment, &round, &submissions, 0);
        uploads[0].member = view.members.remove(0);
        let reply = expect_batch_reply(joined, &build_sign_request(&round, uploads, true));
        assert!(reply.rejections.is_empty() && reply.vote.is_some());
    }
}

/// If two replicas summed known seeds for a victim and the others its real ones, the difference of
/// their sums would unmask it. A second upload of the device gives envelopes with other seeds.
#[test]
fn substituted_repair_is_refused_at_every_decryption() {
    let (round, fixture) = (fetch_round(&FOUR, ROUND), &FOUR.fixture);
    let [victim, other] = [7, 8].map(|value| [fixture.prepare(&round, 0, &[value])]);
    let [batch, other_batch] = [&victim, &other].map(|upload| certify_batch(&FOUR, &round, upload));
    let mut member = batch.to_view(0).members.remove(0);
    member.envelope = repair_envelope(&FOUR, &round, &other_batch, [1, 2]);
    let replica = &FOUR.replicas[0];
    let refusal = expect_refusal(replica, &build_single_append(&round, &batch, &member));
    assert_eq!(refusal, Refusal::NeedSeeds(vec![0]));
    let forward_request = build_forward(&round, &get_round_key(&FOUR, 1), vec![member.clone()]);
    assert_eq!(
        send_request(replica, &forward_request),
        Reply::Envelopes(vec![None])
    );

    // The header that fits those seeds is not the one that the certified entry signed.
    let other_member = other_batch.to_view(0).members.remove(0);
    (member.header, member.envelopes_digest) = (other_member.header, other_member.envelopes_digest);
    let refusal = expect_refusal(replica, &build_single_append(&round, &batch, &member));
    assert!(
        matches!(refusal, Refusal::InvalidBatch { index: 0, .. }),
        "{refusal}"
    );
}

/// A list that lacked one seed would leave that seed's part of the proof unchecked.
#[test]
fn short_repeated_or_reordered_seeds_are_refused() {
    let round = fetch_round(&FOUR, ROUND);
    let submissions = [FOUR.fixture.prepare(&round, 0, &[7])];
    let batch = certify_batch(&FOUR, &round, &submissions);
    let Envelope::Forwarded([(_, first), (_, second)]) =
        repair_envelope(&FOUR, &round, &batch, [1, 2])
    else {
        unreachable!();
    };
    let forward = |left: (u8, &[u8]), right: (u8, &[u8])| {
        Envelope::Forwarded([left, right].map(|(index, bytes)| (index, bytes.to_vec())))
    };
    for envelope in [
        Envelope::Missing,
        Envelope::Direct(Vec::new()),
        Envelope::Direct(first.clone()),
        forward((1, &first), (1, &first)),
        forward((1, &second), (2, &first)),
        forward((1, &first), (2, &[])),
        forward((1, &first), (0, &second)),
        forward((1, &first), (4, &second)),
    ] {
        let mut uploads = build_views(&FOUR, &round, &submissions, 0);
        uploads[0].member.envelope = envelope;
        assert_eq!(
            list_unusable(&FOUR.replicas[0], &round, &[uploads[0].member.clone()]),
            [0]
        );
        let reply = expect_batch_reply(
            &FOUR.replicas[0],
            &build_sign_request(&round, uploads, false),
        );
        assert_eq!(reply.rejections, [(0, UploadRejection::Envelope)]);
    }
}

#[test]
fn seeds_are_forwarded_only_to_the_present_key_of_another_member() {
    let (mut deployment, round) = (FOUR.clone(), fetch_round(&FOUR, ROUND));
    let members = MEMBERS.batches[0].to_view(1).members;
    let replaced_key = get_round_key(&deployment, 0);
    deployment.join_replica(deployment.replicas[0].start_replacement(1));
    let present_key = get_round_key(&deployment, 0);
    let mut other_index = get_round_key(&deployment, 2);
    other_index.statement.attestation.replica_index = 0;
    let mut substituted = present_key.clone();
    substituted.statement.public_key = get_round_key(&deployment, 2).statement.public_key;
    let other_round = deployment
        .fetch_announcement(ROUND.next())
        .round_keys
        .remove(0);
    let own_key = get_round_key(&deployment, 1);
    let sender = &deployment.replicas[1];
    for recipient in [replaced_key, other_index, substituted, other_round, own_key] {
        let refusal = expect_refusal(sender, &build_forward(&round, &recipient, members.clone()));
        assert!(
            matches!(refusal, Refusal::UntrustedRecipient(_)),
            "{refusal}"
        );
    }
    // A replica that has not adopted the join knows no such member.
    let request = build_forward(&round, &present_key, members.clone());
    assert!(matches!(
        expect_refusal(&FOUR.replicas[1], &request),
        Refusal::UntrustedRecipient(_)
    ));
    assert!(is_accepted(&send_request(sender, &request)));
    let request = build_forward(
        &round,
        &present_key,
        vec![members[0].clone(); MAX_APPEND_COUNT + 1],
    );
    assert!(matches!(
        expect_refusal(sender, &request),
        Refusal::Malformed(_)
    ));
}

/// "Every seed but its own" would be every seed at an index that the round's seeds lack.
#[test]
fn replica_that_a_growth_added_gets_no_seed_of_an_open_round() {
    let mut deployment = FOUR.clone();
    change_replicas(&mut deployment, &[4, 5]);
    let (task_id, round) = (deployment.task_id(), fetch_round(&deployment, ROUND));
    assert_eq!(deployment.fetch_announcement(ROUND).round_keys.len(), 4);
    let added = &deployment.replicas[4];
    let reply = send_request(
        added,
        &Request::DescribeRound {
            task_id,
            round: ROUND,
        },
    );
    assert!(matches!(
        reply,
        Reply::Descriptor {
            round_key: None,
            ..
        }
    ));
    for request in [
        build_sign_request(&round, Vec::new(), true),
        build_append(&round, 0, MemberSet::default(), &MEMBERS.batches[..1]),
        build_key_request(&deployment, ROUND),
    ] {
        assert_eq!(
            expect_refusal(added, &request),
            Refusal::IndexWithoutSeeds { seed_count: 4 }
        );
    }

    // A hostile replica 4 signs a key for the round all the same.
    let mut recipient = get_round_key(&deployment, 0);
    let ballot_key = crate::sealing::read_ballot_key(added);
    recipient = RoundKey::sign(
        recipient.statement.link_digest,
        round.descriptor(),
        round.round_keys()[0].as_ref().unwrap(),
        &added.fetch_status(Default::default()).attestation,
        &deployment.fixture.voting_keys[4],
        &ballot_key,
    );
    let request = build_forward(&round, &recipient, MEMBERS.batches[0].to_view(1).members);
    let refusal = expect_refusal(&deployment.replicas[1], &request);
    assert!(
        matches!(refusal, Refusal::UntrustedRecipient(_)),
        "{refusal}"
    );
}

/// Six replicas have a quorum of four, which such a round would otherwise reach only with all four holders.
#[test]
fn round_from_before_a_growth_is_released_without_one_holder_of_its_seeds() {
    let mut deployment = FOUR.clone();
    change_replicas(&mut deployment, &[4, 5]);
    let members = MEMBERS.get_set(1_000);
    for replica in &mut deployment.replicas[1..4] {
        MEMBERS.feed_replica(replica, 0..1_000);
    }
    let release = describe_release(&deployment.replicas[1], ROUND, members);
    let list_voters = |release| {
        let request = build_vote_request(&deployment, build_release_command(Some(release)));
        let is_voter =
            |&index: &usize| is_accepted(&send_request(&deployment.replicas[index], &request));
        Vec::from_iter((0..6).filter(is_voter))
    };
    assert_eq!(list_voters(release), [1, 2, 3, 4, 5]);
    // These two and one hostile replica are no quorum.
    let row_sums_digest = Default::default();
    assert_eq!(
        list_voters(Release {
            row_sums_digest,
            ..release
        }),
        [4, 5]
    );
    let members = MEMBERS.get_set(999);
    assert_eq!(list_voters(Release { members, ..release }), [0_usize; 0]);

    deployment.decide_command(build_release_command(Some(release)));
    let reply = send_request(
        &deployment.replicas[1],
        &build_key_request(&deployment, ROUND),
    );
    assert!(matches!(reply, Reply::Key { .. }), "{reply:?}");
}

fn get_round_key(deployment: &Deployment, replica_index: usize) -> RoundKey {
    deployment
        .fetch_announcement(ROUND)
        .round_keys
        .remove(replica_index)
}

fn build_forward(round: &Round, recipient: &RoundKey, members: Vec<MemberView>) -> Request {
    Request::ForwardSeeds {
        task_id: round.task().id(),
        round: round.number(),
        model_digest: round.model_digest(),
        recipient: Box::new(recipient.clone()),
        members,
    }
}

/// Has `sender_indexes` forward the seeds of the first member of `batch` to replica 0.
fn repair_envelope(
    deployment: &Deployment,
    round: &Round,
    batch: &CertifiedBatch,
    sender_indexes: [u8; 2],
) -> Envelope {
    Envelope::Forwarded(sender_indexes.map(|index| {
        let request = build_forward(
            round,
            &get_round_key(deployment, 0),
            batch.to_view(index).members,
        );
        match send_request(&deployment.replicas[usize::from(index)], &request) {
            Reply::Envelopes(mut envelopes) => (index, envelopes.remove(0).unwrap()),
            reply => panic!("expected envelopes, got {reply:?}"),
        }
    }))
}

/// Feeds `batch` to replica 0, with `member` as the view of its one member.
fn build_single_append(round: &Round, batch: &CertifiedBatch, member: &MemberView) -> Request {
    let mut view = batch.to_view(0);
    view.members = vec![member.clone()];
    Request::AppendEntries {
        is_closed: false,
        task_id: round.task().id(),
        round: round.number(),
        prefix: MemberSet::default(),
        batches: vec![view],
    }
}

fn list_unusable(replica: &TestReplica, round: &Round, members: &[MemberView]) -> Vec<u32> {
    let request = Request::CheckSeeds {
        task_id: round.task().id(),
        round: round.number(),
        model_digest: round.model_digest(),
        members: members.to_vec(),
    };
    match send_request(replica, &request) {
        Reply::UnusableSeeds(indexes) => indexes,
        reply => panic!("expected the unusable seeds, got {reply:?}"),
    }
}
