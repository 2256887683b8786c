//! Sealed states, and the migration of one from protocol version 1.

mod common;

use common::*;
use onesum_enclave::message::{
    Ballot, MAX_REPLY_BYTES, Refusal, Reply, Request, Value, VoteRequest,
};
use onesum_enclave::{DurableState, MigrationError, Sealer, Secret, UnsealError};
use onesum_protocol::AbortReason::{StorageLost, TooFewMembers};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Digest, Document, Hashable, MemberSet, ModelDigest, Outcome, Release, RoundChallenge,
    RoundNumber, TaskParameters, Verdict, Version,
};
use onesum_quorum::testing::{build_entries, build_query};

/// Sealed by the first release. Deployed disks hold this format, so never regenerate it.
const SEALED_V1: &str = include_str!("fixtures/sealed-v1.hex");

/// The next round of [`SEALED_V1`].
const OPEN_ROUND: RoundNumber = RoundNumber(2);

#[test]
fn version_1_sealed_state_keeps_opening() {
    let fixture = migrate_fixture(|_| {});
    let task = &fixture.trust.task;
    let mut replica = start_voter_in_task(&fixture, unseal_version_1(&fixture).unwrap());
    let status = inspect_replica(&replica).status.unwrap().statement;
    let first_outcome = *status.last_outcome.unwrap().verify(task).unwrap();
    assert_eq!(
        (first_outcome.round(), first_outcome.verdict.abort_reason()),
        (ROUND, Some(TooFewMembers))
    );

    // It has voted for this release and this outcome, whose descriptor it must keep deriving.
    let round = describe_round(&fixture, &mut replica, OPEN_ROUND);
    let build_set = |count| MemberSet {
        count,
        ..MemberSet::default()
    };
    let [outcome, other_outcome] = [0, 1].map(|count| {
        let verdict = Verdict::Aborted {
            reason: StorageLost,
            released: None,
        };
        Value::Outcome(Outcome::new(
            &round,
            first_outcome.digest(),
            build_set(count),
            Digest::default(),
            verdict,
        ))
    });
    let [release, other_release] = [1_000, 1_001].map(|count| {
        Value::Release(Some(Release {
            version: Version::V1,
            descriptor: *round.descriptor(),
            members: build_set(count),
            commitment_sum: [2; 32],
            key_digest: Digest::default(),
            masked_sum_digest: Digest::default(),
            model_digest: ModelDigest::NONE,
        }))
    });
    let propose_value = |value| VoteRequest {
        ballot: Ballot(Some(fixture.certify(Ballot::default().to_successor(task)))),
        ..VoteRequest::new(OPEN_ROUND, value)
    };
    let confirmation = sign_proof(propose_value(other_outcome).to_proposal(task));
    expect_conflict(&replica, &Request::SignOutcome(Box::new(confirmation)));
    for (pinned, other) in [(release, other_release), (outcome, other_outcome)] {
        expect_conflict(&replica, &Request::CastVote(Box::new(propose_value(other))));
        expect_ack(
            &mut replica,
            &Request::CastVote(Box::new(propose_value(pinned))),
        );
    }
    assert_eq!(
        Secret::from_bytes([1; 32])
            .derive_voting_key()
            .public_key()
            .to_string(),
        "f9419e5bac3505d29db5755860a93af6ebbb0bcd3d612cbb766d547d65445e64"
    );
}

#[test]
fn first_round_separates_the_versions_and_their_floors() {
    let fixture = migrate_fixture(|parameters| parameters.min_member_count = MAX_CLIENTS);
    let (task, first_round) = (&fixture.trust.task, OPEN_ROUND.next());
    let mut replica = start_voter_in_task(&fixture, create_genesis());
    let [old_round, new_round] =
        [ROUND, first_round].map(|number| describe_round(&fixture, &mut replica, number));
    assert_eq!(new_round.descriptor().task_digest, task.digest());

    let entries = build_entries(&fixture, &old_round, 0..1_000);
    let Reply::Release(release) = feed_and_describe(&mut replica, &old_round, &entries) else {
        panic!("a version 1 round releases 1,000 members");
    };
    assert_eq!(release.version, Version::V1);
    let proposal = VoteRequest::new(ROUND, Value::Release(Some(release))).to_proposal(task);
    let reply = replica.handle_request(&Request::ReleaseKey(Box::new(sign_proof(proposal))));
    assert!(matches!(&reply, Reply::Key(key) if key.matches_release(&release)));
    assert!((128 << 10..=MAX_REPLY_BYTES).contains(&reply.to_bytes().len()));

    let challenge = RoundChallenge::new(&new_round, &[1; 32]);
    let mut query = build_query(&fixture, &new_round, &challenge, 0);
    query.round = OPEN_ROUND;
    assert_eq!(
        expect_refusal(&replica, &Request::ValidateUpload(query)),
        Refusal::Version1Round { first_round }
    );
}

#[test]
fn first_round_must_follow_every_round_that_version_1_reached() {
    for first_round in [ROUND, OPEN_ROUND] {
        let fixture = migrate_fixture(|parameters| parameters.first_round = first_round);
        let expected = MigrationError::FirstRoundTooEarly {
            first_round,
            next_round: OPEN_ROUND,
        };
        assert_eq!(unseal_version_1(&fixture).err(), Some(expected.into()));
    }
}

#[test]
fn second_migration_gets_neither_the_state_nor_the_ratchet() {
    let fixture = migrate_fixture(|_| {});
    let state = unseal_version_1(&fixture).unwrap();
    let sealed = create_sealer(&fixture).seal_state(&state, &Secret::generate());
    let peer = start_in_task(&fixture, 1, 0, 0, Some(state));
    let edits: [fn(&mut TaskParameters); 4] = [
        |parameters| parameters.first_round = ROUND,
        |parameters| parameters.first_round = RoundNumber(9),
        |parameters| parameters.min_member_count = MAX_CLIENTS,
        |parameters| parameters.norm_bound = Some(1 << 20),
    ];
    for other in edits.map(migrate_fixture) {
        let expected = MigrationError::OtherTask {
            sealed_first_round: OPEN_ROUND.next(),
            first_round: other.trust.task.parameters().first_round,
        };
        assert_eq!(
            create_sealer(&other).unseal_state(&sealed).err(),
            Some(expected.into())
        );
        let recipient = inspect_replica(&start_in_task(&other, 0, 0, 0, None)).identity;
        let result = request_status(&peer, Digest::default(), Some(recipient));
        assert!(matches!(result, Err(Refusal::UntrustedRecipient(_))));
    }
}

#[test]
fn restored_version_1_state_cannot_catch_up_under_another_first_round() {
    let fixture = migrate_fixture(|_| {});
    let other = migrate_fixture(|parameters| parameters.first_round = RoundNumber(9));
    let [replica, restored_peer, peer] =
        [(&other, 0), (&other, 1), (&fixture, 2)].map(|(fixture, index)| {
            start_in_task(
                fixture,
                index,
                0,
                0,
                Some(unseal_version_1(fixture).unwrap()),
            )
        });
    let boot_nonce = inspect_replica(&replica).boot_nonce;
    let statuses = [restored_peer, peer].map(|peer| {
        request_status(&peer, boot_nonce, None)
            .unwrap()
            .status
            .unwrap()
    });
    assert_eq!(
        expect_refusal(&replica, &Request::CatchUp(statuses.into())),
        Refusal::InvalidStatus
    );
}

#[test]
fn sealed_state_opens_only_unaltered_for_its_replica_and_task() {
    let fixture = migrate_fixture(|_| {});
    let sealer = create_sealer(&fixture);
    let other_replica = Sealer::new(&Secret::from_bytes([2; 32]), &fixture.trust.task);
    let other_task = create_sealer(&migrate_fixture(|parameters| parameters.dimension = 2));
    for sealed in [
        hex::decode(SEALED_V1.trim()).unwrap(),
        sealer.seal_state(&create_genesis(), &Secret::generate()),
    ] {
        for sealer in [&other_replica, &other_task] {
            assert_eq!(
                sealer.unseal_state(&sealed).err(),
                Some(UnsealError::NotAuthentic)
            );
        }
        for index in 0..sealed.len() {
            let mut altered = sealed.clone();
            altered[index] ^= 1;
            assert!(sealer.unseal_state(&altered).is_err(), "byte {index}");
            assert!(
                sealer.unseal_state(&sealed[..index]).is_err(),
                "length {index}"
            );
        }
    }
}

/// Migrates the task of [`SEALED_V1`] after [`OPEN_ROUND`], and applies `edit`.
fn migrate_fixture(edit: impl FnOnce(&mut TaskParameters)) -> Fixture {
    Fixture::with_parameters(|parameters| {
        parameters.max_clients = MAX_CLIENTS;
        parameters.first_round = OPEN_ROUND.next();
        edit(parameters);
    })
}

fn create_sealer(fixture: &Fixture) -> Sealer {
    Sealer::new(&Secret::from_bytes([1; 32]), &fixture.trust.task)
}

fn unseal_version_1(fixture: &Fixture) -> Result<DurableState, UnsealError> {
    create_sealer(fixture).unseal_state(&hex::decode(SEALED_V1.trim()).unwrap())
}
