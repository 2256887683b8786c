//! The rules for entries, releases and outcomes, on one replica.

mod common;

use common::*;
use onesum_crypto::Commitment;
use onesum_crypto::v1::{Blinding, KeySum};
use onesum_enclave::message::{Confirmation, MAX_APPEND_COUNT, Refusal, Reply, Request};
use onesum_protocol::AbortReason::{CommitmentMismatch, StorageLost, TooFewMembers};
use onesum_protocol::{
    DESCRIPTOR_LOOKAHEAD, Digest, Entry, MemberSecrets, MemberSet, Outcome, Release, RoundNumber,
    SigningKey, Verdict, Vote,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

#[test]
fn floor_refuses_999_members_and_releases_1000() {
    let mut replica = start_caught_up(0);
    feed_prefix(&mut replica, ROUND, 999);
    let out_of_range = Refusal::MemberCountOutOfRange {
        count: 999,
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
    let reply = replica.handle_request(&build_release_request(ROUND, 1_000));
    assert!(matches!(reply, Reply::ReleaseVote(release, _) if release.members.count == 1_000));
}

#[test]
fn released_key_is_the_sum_of_the_members_secrets() {
    let (mut key_sum, mut blinding_sum) = (KeySum::default(), Blinding::default());
    for device_index in 0..1_000 {
        let device_id = FIXTURE.derive_device(device_index).id();
        let mut rng = StdRng::seed_from_u64(device_index);
        let (_, secrets) = MemberSecrets::encapsulate(&ROUNDS[0].0, device_id, &mut rng).unwrap();
        key_sum.add_seed(&secrets.mask_seed);
        blinding_sum += &secrets.blinding;
    }
    let expected = Reply::Key {
        key_sum: key_sum.to_bytes().to_vec(),
        blinding_sum: blinding_sum.to_bytes(),
    };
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
    let vote = replica.handle_request(&build_release_request(ROUND, 1_000));
    let last_entry = &get_members(ROUND).entries()[1_000..1_001];
    replica.handle_request(&build_append(ROUND, 1_000, last_entry));
    let mut restarted = restart_replica(&replica);
    feed_prefix(&mut restarted, ROUND, 1_001);
    for mut replica in [restart_replica(&replica), restarted, replica] {
        let refusal = expect_refusal(&replica, &build_release_request(ROUND, 1_001));
        assert_eq!(refusal, Refusal::ConflictingDecision);
        assert_eq!(
            replica.handle_request(&build_release_request(ROUND, 1_000)),
            vote
        );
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
    let reply = replica.handle_request(&build_release_request(second_round, 1_000));
    assert!(matches!(reply, Reply::ReleaseVote(..)));
    let plaintext = |replica: &onesum_enclave::Replica| {
        borsh::to_vec(replica.durable_state().unwrap()).unwrap()
    };
    let holds_first_link = |replica| plaintext(replica).windows(32).any(|bytes| bytes == [7; 32]);
    assert!(holds_first_link(&FED_REPLICA) && !holds_first_link(&replica));
}

#[test]
fn confirmation_needs_the_token_of_the_current_start() {
    let mut replica = start_caught_up(0);
    let hold = Request::HoldRelease(FIXTURE.certify(*RELEASE));
    let Reply::Held(token) = replica.handle_request(&hold) else {
        panic!("expected a token");
    };
    let build_confirm = |token| {
        let (release, tokens) = (*RELEASE, [token; 4]);
        Request::ConfirmRelease(Confirmation { release, tokens })
    };
    assert!(matches!(
        replica.handle_request(&build_confirm(token)),
        Reply::Vote(_)
    ));
    assert_eq!(
        expect_refusal(&replica, &build_confirm(Digest::default())),
        Refusal::StaleToken
    );
    let restarted = restart_replica(&replica);
    assert_eq!(
        expect_refusal(&restarted, &build_confirm(token)),
        Refusal::StaleToken
    );
}

#[test]
fn repeated_or_foreign_votes_do_not_make_a_certificate() {
    let mut repeated = FIXTURE.certify(*RELEASE);
    repeated.votes[1] = repeated.votes[0];
    // A replacement replica has a new key, so its vote never counts beside the old process's.
    let mut foreign = FIXTURE.certify(*RELEASE);
    foreign.votes[2] = Vote::sign(&*RELEASE, 2, &SigningKey::from_seed(&[1; 32]));
    let mut altered_outcome = FIXTURE.certify(*PUBLISHED);
    altered_outcome.statement.list_digest = Digest([1; 32]);
    // The votes on a release do not confirm it.
    let mut unconfirmed = FIXTURE.certify(Confirmation {
        release: *RELEASE,
        tokens: Default::default(),
    });
    unconfirmed.votes = FIXTURE.certify(*RELEASE).votes;
    for request in [
        Request::HoldRelease(repeated),
        Request::HoldRelease(foreign.clone()),
        Request::VoteOutcome {
            outcome: *PUBLISHED,
            release: Some(foreign),
        },
        Request::AdoptOutcome(altered_outcome),
        Request::ReleaseKey(unconfirmed),
    ] {
        let refusal = expect_refusal(&FED_REPLICA, &request);
        assert!(
            matches!(refusal, Refusal::InvalidCertificate(_)),
            "{refusal}"
        );
    }
}

#[test]
fn outcome_vote_needs_a_justified_verdict() {
    let release = Some(*RELEASE);
    let other_members = Outcome {
        members: get_prefix_set(ROUND, 1_001),
        ..*PUBLISHED
    };
    for (outcome, release, is_justified) in [
        (*PUBLISHED, release, true),
        (*PUBLISHED, None, false),
        (other_members, release, false),
        (build_abort(None, TooFewMembers, 999), None, true),
        (build_abort(None, TooFewMembers, 1_000), None, false),
        (build_abort(None, TooFewMembers, 999), release, false),
        (build_abort(None, CommitmentMismatch, 1_000), release, true),
        (build_abort(None, CommitmentMismatch, 1_000), None, false),
        (build_abort(None, CommitmentMismatch, 1_001), release, false),
        (build_abort(None, StorageLost, 0), release, true),
        (build_abort(None, StorageLost, MAX_CLIENTS + 1), None, false),
    ] {
        let expected = match is_justified {
            true => Reply::Vote(FIXTURE.certify(outcome).votes[0]),
            false => Reply::Refused(Refusal::UnjustifiedVerdict),
        };
        let reply = start_caught_up(0).handle_request(&build_outcome_request(outcome, release));
        assert_eq!(reply, expected, "{outcome:?}");
    }
}

#[test]
fn outcome_vote_is_chained_single_and_repeatable() {
    let mut replica = start_caught_up(0);
    let abort = build_abort(None, TooFewMembers, 0);
    let (mut wrong_previous, mut wrong_descriptor) = (abort, abort);
    wrong_previous.previous_digest = Digest([1; 32]);
    wrong_descriptor.descriptor.selection_seed = [1; 32];
    for outcome in [wrong_previous, wrong_descriptor] {
        let refusal = expect_refusal(&replica, &build_outcome_request(outcome, None));
        assert_eq!(refusal, Refusal::BrokenChain);
    }

    let vote = replica.handle_request(&build_outcome_request(abort, None));
    let mut replica = restart_replica(&replica);
    for request in [
        build_outcome_request(*PUBLISHED, Some(*RELEASE)),
        Request::HoldRelease(FIXTURE.certify(*RELEASE)),
    ] {
        assert_eq!(
            expect_refusal(&replica, &request),
            Refusal::ConflictingDecision
        );
    }
    assert_eq!(
        replica.handle_request(&build_outcome_request(abort, None)),
        vote
    );
    replica.handle_request(&Request::AdoptOutcome(FIXTURE.certify(abort)));
    assert_eq!(
        replica.handle_request(&build_outcome_request(abort, None)),
        vote
    );
}

/// The colluding member commits to a chosen sum under a chosen blinding, minus all other
/// commitments. The total then opens to that sum, but not under the enclave's blinding sum.
#[test]
fn member_that_cancels_the_other_commitments_gets_no_published_vote() {
    let round = &ROUNDS[0].0;
    let layout = round.task().layout();
    let mut entries: Vec<Entry> = (0..999)
        .map(|index| FIXTURE.prepare(round, index, &[1]).entry)
        .collect();
    let decode_commitment = |entry: &Entry| Commitment::from_bytes(&entry.commitment).unwrap();
    let chosen_blinding = Blinding::from_uniform_bytes(&[9; 64]);
    let chosen_total = onesum_crypto::v1::commit_update(layout, &[-5], &chosen_blinding).unwrap();
    let cancelling = chosen_total - entries.iter().map(decode_commitment).sum();
    let encapsulation = get_members(ROUND).entries()[999].encapsulation;
    let device = FIXTURE.derive_device(999);
    entries.push(Entry::sign(
        round,
        &device,
        encapsulation,
        cancelling.to_bytes(),
        Digest::default(),
    ));

    let mut replica = start_caught_up(0);
    let mut members = MemberSet::default();
    for batch in entries.chunks(MAX_APPEND_COUNT) {
        let request = Request::AppendEntries {
            round: ROUND,
            prefix: members,
            entries: batch.to_vec(),
        };
        let Reply::Progress(progress) = replica.handle_request(&request) else {
            panic!("the entries are valid");
        };
        members = progress;
    }
    let request = Request::VoteRelease {
        round: ROUND,
        members,
    };
    let Reply::ReleaseVote(release, _) = replica.handle_request(&request) else {
        panic!("the set is releasable");
    };
    assert_eq!(release.commitment_sum, chosen_total.to_bytes());
    onesum_crypto::v1::verify_opening(layout, 1_000, &[-5], &chosen_blinding, &chosen_total)
        .unwrap();
    let verdict = Verdict::Published {
        commitment_sum: release.commitment_sum,
        blinding_sum: chosen_blinding.to_bytes(),
        sum_digest: Digest::default(),
    };
    let forged = Outcome {
        members,
        verdict,
        ..*PUBLISHED
    };
    let refusal = expect_refusal(&replica, &build_outcome_request(forged, Some(release)));
    assert_eq!(refusal, Refusal::UnjustifiedVerdict);
}

#[test]
fn replica_that_voted_for_too_few_members_never_confirms_a_release() {
    let mut replica = start_caught_up(0);
    let outcome = build_abort(None, TooFewMembers, 3);
    // The repeated request delivers the release certificate.
    for release in [None, Some(*RELEASE)] {
        let reply = replica.handle_request(&build_outcome_request(outcome, release));
        assert!(matches!(reply, Reply::Vote(_)), "{reply:?}");
    }
    assert_eq!(
        expect_refusal(&replica, &Request::HoldRelease(FIXTURE.certify(*RELEASE))),
        Refusal::ConflictingDecision
    );
    let confirmation = Confirmation {
        release: *RELEASE,
        tokens: Default::default(),
    };
    assert_eq!(
        expect_refusal(&replica, &Request::ConfirmRelease(confirmation)),
        Refusal::StaleToken
    );
}
