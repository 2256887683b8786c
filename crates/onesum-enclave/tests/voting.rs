//! The rules for entries, releases and outcomes, on one replica.

mod common;

use borsh::BorshDeserialize;
use common::*;
use onesum_crypto::KeySum;
use onesum_enclave::Secret;
use onesum_enclave::message::{MAX_APPEND_COUNT, Refusal, Reply, Request, Value, VoteRequest};
use onesum_protocol::AbortReason::{CommitmentMismatch, StorageLost, TooFewMembers};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    DESCRIPTOR_LOOKAHEAD, Digest, Entry, MemberSet, ModelDigest, Outcome, Release, ReleasedKey,
    RoundNumber, RoundSecretKey, Verdict, Version,
};
use onesum_quorum::testing::{build_entries, build_outcome, share_members};

#[test]
fn floor_refuses_999_members_and_releases_1000() {
    let mut replica = start_caught_up(0);
    feed_prefix(&mut replica, ROUND, 999);
    let out_of_range = Refusal::MemberCountOutOfRange {
        count: 999,
        min_member_count: 1_000,
        max_clients: MAX_CLIENTS,
    };
    assert_eq!(
        expect_refusal(&replica, &build_release_request(ROUND, 999)),
        out_of_range
    );
    let forged_release = Release {
        members: get_prefix_set(ROUND, 999),
        ..*RELEASE
    };
    assert_eq!(
        expect_refusal(&replica, &build_key_request(forged_release)),
        out_of_range
    );

    replica.handle_request(&build_append(
        ROUND,
        999,
        &get_members(ROUND).entries()[999..1_000],
    ));
    expect_ack(&mut replica, &build_release_request(ROUND, 1_000));
}

#[test]
fn raised_min_member_count_moves_the_floor_and_the_abort() {
    let fixture = Fixture::with_parameters(|parameters| parameters.min_member_count = 1_002);
    let voter = start_voter_in_task(&fixture, create_genesis());
    let round = describe_round(&fixture, &mut voter.clone(), ROUND);
    let entries = build_entries(&fixture, &round, 0..1_002);
    let no_release = VoteRequest::new(ROUND, Value::Release(None)).to_proposal(round.task());
    for (count, is_releasable) in [(1_001, false), (1_002, true)] {
        let mut replica = voter.clone();
        let reply = feed_and_describe(&mut replica, &round, &entries[..count]);
        assert_eq!(
            matches!(reply, Reply::Release(_)),
            is_releasable,
            "{reply:?}"
        );
        let members = share_members(&entries[..count]);
        let abort = fixture.build_aborted_outcome(&round, Digest::default(), &members.read());
        let reply = replica.handle_request(&Request::CastVote(Box::new(VoteRequest {
            release: Some(sign_proof(no_release)),
            ..VoteRequest::new(ROUND, Value::Outcome(abort))
        })));
        assert_eq!(matches!(reply, Reply::Ack(_)), !is_releasable, "{reply:?}");
    }
}

#[test]
fn first_entries_pin_the_model_until_a_reset() {
    let other_round = ROUNDS[0].0.clone().with_model(ModelDigest::NONE);
    let other_entries = build_entries(&FIXTURE, &other_round, 1..1_001);
    let build_other_append = |model_digest| Request::AppendEntries {
        round: ROUND,
        model_digest,
        prefix: RELEASE.members,
        entries: other_entries[999..].to_vec(),
    };
    let mut replica = FED_REPLICA.clone();
    assert_eq!(
        expect_refusal(&replica, &build_other_append(ModelDigest::NONE)),
        Refusal::OtherModel(MODEL)
    );
    let refusal = expect_refusal(&replica, &build_other_append(MODEL));
    assert!(matches!(refusal, Refusal::InvalidEntry { index: 0, .. }));

    replica.handle_request(&Request::ResetEntries {
        round: ROUND,
        expected: RELEASE.members,
    });
    let Reply::Release(release) = feed_and_describe(&mut replica, &other_round, &other_entries)
    else {
        panic!("the set is releasable");
    };
    assert_eq!(
        [RELEASE.model_digest, release.model_digest],
        [MODEL, ModelDigest::NONE]
    );
    let relabelled = Release {
        model_digest: MODEL,
        ..release
    };
    for request in [
        build_vote(Value::Release(Some(relabelled)), 0),
        build_key_request(relabelled),
    ] {
        assert_eq!(expect_refusal(&replica, &request), Refusal::ReleaseMismatch);
    }
}

#[test]
fn released_key_is_the_sum_of_the_members_secrets() {
    let round = &ROUNDS[0].0;
    let key_seed = read_first_link().derive_secret("onesum v1 round key", &round.task().digest().0);
    let round_key = RoundSecretKey::derive(key_seed.as_bytes());
    let mut key_sum = KeySum::default();
    for entry in &get_members(ROUND).entries()[..1_000] {
        let seed = round_key.decapsulate(round, entry.device_id(), &entry.encapsulation);
        key_sum.add_seed(&seed.unwrap());
    }
    let expected = Reply::Key(ReleasedKey(key_sum.to_bytes().to_vec()));
    assert!(
        FED_REPLICA
            .clone()
            .handle_request(&build_key_request(*RELEASE))
            == expected
    );
}

#[test]
fn second_set_is_refused_also_after_a_restart() {
    let mut replica = FED_REPLICA.clone();
    let [first, second] = [1_000, 1_001].map(|count| build_release_request(ROUND, count));
    expect_ack(&mut replica, &first);
    let last_entry = &get_members(ROUND).entries()[1_000..1_001];
    replica.handle_request(&build_append(ROUND, 1_000, last_entry));
    let mut restarted = restart_replica(&replica);
    feed_prefix(&mut restarted, ROUND, 1_001);
    for replica in [restart_replica(&replica), restarted, replica] {
        expect_conflict(&replica, &second);
    }
}

#[test]
fn partial_replay_gets_no_vote_and_no_key() {
    let need_entries = Refusal::NeedEntries(get_prefix_set(ROUND, 1_000));
    let refusal = expect_refusal(&FED_REPLICA, &build_release_request(ROUND, 1_001));
    assert_eq!(refusal, need_entries);
    let longer_release = Release {
        members: get_prefix_set(ROUND, 1_001),
        ..*RELEASE
    };
    assert_eq!(
        expect_refusal(&FED_REPLICA, &build_key_request(longer_release)),
        need_entries
    );
}

#[test]
fn bad_batch_is_refused_whole() {
    let entries = get_members(ROUND).entries();
    let mut replica = start_caught_up(0);
    feed_prefix(&mut replica, ROUND, 2);
    let append = |batch: &[Entry]| expect_refusal(&replica, &build_append(ROUND, 2, batch));
    let duplicate = |index: usize| Refusal::DuplicateDevice(entries[index].device_id());
    assert_eq!(append(&[entries[2], entries[0]]), duplicate(0));
    assert_eq!(append(&[entries[2], entries[2]]), duplicate(2));
    let other_round_entry = get_members(ROUND.next()).entries()[3];
    let refusal = append(&[entries[2], other_round_entry]);
    assert!(matches!(refusal, Refusal::InvalidEntry { index: 1, .. }));
    assert!(matches!(
        append(&entries[2..][..=MAX_APPEND_COUNT]),
        Refusal::Malformed(_)
    ));
    let refusal = expect_refusal(&FED_REPLICA, &build_append(ROUND, 1_000, &entries[1_000..]));
    assert!(matches!(
        refusal,
        Refusal::MemberCountOutOfRange { count: 1_002, .. }
    ));
}

#[test]
fn stale_append_or_reset_only_reports_progress() {
    let mut replica = FED_REPLICA.clone();
    let build_reset = |count| Request::ResetEntries {
        round: ROUND,
        expected: get_prefix_set(ROUND, count),
    };
    let progress = Reply::Progress(get_prefix_set(ROUND, 1_000));
    let stale_append = build_append(ROUND, 0, &get_members(ROUND).entries()[..5]);
    assert_eq!(replica.handle_request(&stale_append), progress);
    assert_eq!(replica.handle_request(&build_reset(999)), progress);
    assert_eq!(
        replica.handle_request(&build_reset(1_000)),
        Reply::Progress(MemberSet::default())
    );
}

#[test]
fn rounds_are_decided_in_order_and_then_erased() {
    let (next_round, second_round) = (ROUND, ROUND.next());
    let mut replica = FED_REPLICA.clone();
    feed_prefix(&mut replica, second_round, 1_000);
    let second_outcome = build_abort(Some(&PUBLISHED), StorageLost, 0);
    for request in [
        build_release_request(second_round, 1_000),
        build_outcome_request(second_outcome, None),
        Request::DescribeRound(ROUND.advance_by(DESCRIPTOR_LOOKAHEAD)),
        Request::DescribeRound(RoundNumber(u64::MAX)),
        Request::ResetEntries {
            round: RoundNumber(3),
            expected: MemberSet::default(),
        },
    ] {
        assert_eq!(
            expect_refusal(&replica, &request),
            Refusal::Behind { next_round }
        );
    }

    replica.handle_request(&Request::AdoptOutcome(FIXTURE.certify(*PUBLISHED)));
    let next_round = second_round;
    for request in [
        Request::DescribeRound(ROUND),
        build_key_request(*RELEASE),
        build_outcome_request(build_abort(None, StorageLost, 0), None),
    ] {
        assert_eq!(
            expect_refusal(&replica, &request),
            Refusal::RoundFinished { next_round }
        );
    }
    expect_ack(&mut replica, &build_release_request(second_round, 1_000));
    let plaintext = |replica: &onesum_enclave::Replica| {
        borsh::to_vec(replica.durable_state().unwrap()).unwrap()
    };
    let holds_first_link = |replica| {
        plaintext(replica)
            .windows(32)
            .any(|bytes| bytes == read_first_link().as_bytes())
    };
    assert!(holds_first_link(&FED_REPLICA) && !holds_first_link(&replica));
}

#[test]
fn outcome_vote_needs_a_justified_verdict() {
    let release = Some(*RELEASE);
    let other_members = Outcome {
        members: get_prefix_set(ROUND, 1_001),
        ..*PUBLISHED
    };
    let name_release = |reason, count, released_count| Outcome {
        verdict: Verdict::Aborted {
            reason,
            released: Some(get_prefix_set(ROUND, released_count)),
        },
        ..build_abort(None, reason, count)
    };
    let other_model = Outcome {
        model_digest: ModelDigest::NONE,
        ..name_release(StorageLost, 1_000, 1_000)
    };
    for (outcome, release, is_justified) in [
        (*PUBLISHED, release, true),
        (*PUBLISHED, None, false),
        (other_members, release, false),
        (build_abort(None, TooFewMembers, 999), None, true),
        (build_abort(None, TooFewMembers, 1_000), None, false),
        (build_abort(None, TooFewMembers, 999), release, false),
        (name_release(TooFewMembers, 999, 1_000), release, false),
        (
            name_release(CommitmentMismatch, 1_000, 1_000),
            release,
            true,
        ),
        (build_abort(None, CommitmentMismatch, 1_000), release, false),
        (build_abort(None, CommitmentMismatch, 1_000), None, false),
        (
            name_release(CommitmentMismatch, 1_001, 1_000),
            release,
            false,
        ),
        (build_abort(None, StorageLost, 0), None, true),
        (build_abort(None, StorageLost, 0), release, false),
        (name_release(StorageLost, 0, 1_000), release, true),
        (name_release(StorageLost, 0, 1_000), None, false),
        (name_release(StorageLost, 0, 1_001), release, false),
        (other_model, release, false),
        (build_abort(None, StorageLost, MAX_CLIENTS + 1), None, false),
    ] {
        let reply = start_caught_up(0).handle_request(&build_outcome_request(outcome, release));
        match is_justified {
            true => assert!(matches!(reply, Reply::Ack(_)), "{outcome:?}"),
            false => assert_eq!(reply, Reply::Refused(Refusal::UnjustifiedVerdict)),
        }
    }
    let mut replica = start_caught_up(0);
    for reason in [TooFewMembers, StorageLost] {
        let undecided = VoteRequest::new(ROUND, Value::Outcome(build_abort(None, reason, 0)));
        assert_eq!(
            expect_refusal(&replica, &Request::CastVote(Box::new(undecided))),
            Refusal::UnjustifiedVerdict
        );
    }
    // The request carries the decision of round 1.
    replica.handle_request(&Request::AdoptOutcome(FIXTURE.certify(*PUBLISHED)));
    let replayed = build_outcome_request(build_abort(Some(&PUBLISHED), TooFewMembers, 0), None);
    assert_eq!(
        expect_refusal(&replica, &replayed),
        Refusal::UnjustifiedVerdict
    );
}

#[test]
fn outcome_vote_is_chained() {
    let mut replica = start_caught_up(0);
    let abort = build_abort(None, TooFewMembers, 0);
    let (mut wrong_previous, mut wrong_descriptor) = (abort, abort);
    wrong_previous.previous_digest = Digest([1; 32]);
    wrong_descriptor.descriptor.selection_seed = [1; 32];
    let wrong_version = Outcome {
        version: Version::V1,
        model_digest: ModelDigest::NONE,
        ..abort
    };
    for outcome in [wrong_previous, wrong_descriptor, wrong_version] {
        let refusal = expect_refusal(&replica, &build_outcome_request(outcome, None));
        assert_eq!(refusal, Refusal::BrokenChain);
    }
    expect_ack(&mut replica, &build_outcome_request(abort, None));
}

/// A member that cancels the other commitments can open their sum to a chosen result, but only under
/// another key or masked sum than those of the release.
#[test]
fn published_vote_needs_every_value_that_the_release_fixed() {
    let edits: [fn(&mut Release); 4] = [
        |release| release.key_digest.0[0] ^= 1,
        |release| release.masked_sum_digest.0[0] ^= 1,
        |release| release.commitment_sum[0] ^= 1,
        |release| release.model_digest.0[0] ^= 1,
    ];
    for edit in edits {
        let mut claimed = *RELEASE;
        edit(&mut claimed);
        let forged = build_outcome(&claimed, Digest::default());
        let refusal = expect_refusal(&FED_REPLICA, &build_outcome_request(forged, Some(*RELEASE)));
        assert_eq!(refusal, Refusal::UnjustifiedVerdict);
    }
}

/// An active state starts with its tag, its next round and that round's link.
fn read_first_link() -> Secret {
    let plaintext = borsh::to_vec(&create_genesis()).unwrap();
    let (_, _, link): (u8, u64, _) = BorshDeserialize::deserialize(&mut &plaintext[..]).unwrap();
    link
}
