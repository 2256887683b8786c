//! The rules for releases and outcomes.

use onesum_crypto::RowSums;
use onesum_enclave::message::{Refusal, Reply, Request};
use onesum_log::{Command, CommandError, Response};
use onesum_protocol::AbortReason::{CommitmentMismatch, StorageLost, TooFewMembers};
use onesum_protocol::{
    AbortReason, DESCRIPTOR_LOOKAHEAD, Digest, MemberSet, ModelDigest, Outcome, Release,
    RoundNumber, Verdict, open_sum,
};

use crate::common::*;

#[test]
fn floor_refuses_999_members_and_releases_1000() {
    let mut replica = FOUR.replicas[0].clone();
    MEMBERS.feed_replica(&mut replica, 0..999);
    let members = MEMBERS.get_set(999);
    let out_of_range = Refusal::MemberCountOutOfRange {
        count: 999,
        min_member_count: 1_000,
        max_clients: MAX_CLIENTS,
    };
    for request in [
        build_describe_release(&replica, ROUND, members),
        build_release_vote(Release {
            members,
            ..*RELEASE
        }),
    ] {
        assert_eq!(expect_refusal(&replica, &request), out_of_range);
    }
    MEMBERS.feed_replica(&mut replica, 999..1_000);
    assert!(is_accepted(
        &replica.handle_request(&build_release_vote(*RELEASE))
    ));
}

#[test]
fn raised_min_member_count_moves_the_floor_and_the_abort() {
    let deployment = Deployment::start(4, |parameters| parameters.min_member_count = 1_002);
    let members = Members::certify(
        &deployment,
        fetch_round(&deployment, ROUND),
        &[0..1_001, 1_001..1_002],
    );
    let (mut replica, mut aborting) = (deployment.replicas[0].clone(), deployment.clone());
    aborting.decide_command(Command::Release {
        task_id: deployment.task_id(),
        round: ROUND,
        release: None,
    });
    for (fed, is_releasable) in [(0..1_001, false), (1_001..1_002, true)] {
        let set = members.get_set(fed.end);
        members.feed_replica(&mut replica, fed);
        let reply = send_request(&replica, &build_describe_release(&replica, ROUND, set));
        assert_eq!(is_accepted(&reply), is_releasable, "{reply:?}");
        let verdict = Verdict::Aborted {
            reason: TooFewMembers,
            released: None,
        };
        let abort = Outcome::new(
            &members.round,
            Digest::default(),
            set,
            Digest::default(),
            verdict,
        );
        assert_eq!(
            find_outcome_refusal(&aborting, abort).is_some(),
            is_releasable
        );
    }
}

#[test]
fn any_two_released_sums_unmask_the_members() {
    let round = &MEMBERS.round;
    let mut masked_sum = MEMBERS.masked_sums[0].clone();
    masked_sum.add_sum(&MEMBERS.masked_sums[1]).unwrap();
    let fetch_key = |index: u8| {
        let replica = &RELEASED.replicas[usize::from(index)];
        let Reply::Key {
            replica_sum,
            row_sums,
        } = send_request(replica, &build_key_request(&FOUR, ROUND))
        else {
            panic!("replica {index} gives no key");
        };
        let row_sums = RowSums::from_bytes(round.task().layout(), &row_sums).unwrap();
        (replica_sum.decode(round, index).unwrap(), row_sums)
    };
    for pair in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        let [(first, row_sums), (second, _)] = pair.map(fetch_key);
        assert!(
            open_sum(
                &masked_sum,
                &RELEASE,
                &row_sums,
                std::slice::from_ref(&first)
            )
            .is_err()
        );
        open_sum(&masked_sum, &RELEASE, &row_sums, &[first, second]).unwrap();
    }
}

#[test]
fn key_needs_the_release_in_the_adopted_state() {
    let request = build_key_request(&FOUR, ROUND);
    let mut voter = FED.replicas[0].clone();
    assert!(is_accepted(
        &voter.handle_request(&build_release_vote(*RELEASE))
    ));
    assert_eq!(expect_refusal(&voter, &request), Refusal::NoRelease);
    let mut unreleased = FED.clone();
    unreleased.decide_command(build_release_command(None));
    assert_eq!(
        expect_refusal(&unreleased.replicas[0], &request),
        Refusal::NoRelease
    );

    // The adopted state must be durable first.
    voter.set_disk_full(true);
    for request in [&build_adoption(RELEASED.state().certified()), &request] {
        assert!(matches!(
            voter.handle_request(request),
            Reply::Refused(Refusal::StorageFailed(_))
        ));
    }
    voter.set_disk_full(false);
    assert!(matches!(voter.handle_request(&request), Reply::Key { .. }));
    assert!(voter.restart().get_status().tasks[&FOUR.task_id()].has_release);
}

#[test]
fn second_set_is_refused_also_after_a_restart() {
    let mut replica = FED.replicas[0].clone();
    assert!(is_accepted(
        &replica.handle_request(&build_release_vote(*RELEASE))
    ));
    MEMBERS.feed_replica(&mut replica, 1_000..1_001);
    let second = build_release_vote(describe_release(&replica, ROUND, MEMBERS.get_set(1_001)));
    let mut restarted = replica.restart();
    MEMBERS.feed_replica(&mut restarted, 0..1_001);
    for mut replica in [replica.restart(), restarted, replica] {
        assert!(is_conflict(&replica.handle_request(&second)));
    }
}

#[test]
fn other_members_than_the_released_ones_get_no_vote_and_no_key() {
    let longer_release = Release {
        members: MEMBERS.get_set(1_001),
        ..*RELEASE
    };
    let refusal = expect_refusal(&FED.replicas[0], &build_release_vote(longer_release));
    assert_eq!(refusal, Refusal::NeedEntries(RELEASE.members));

    let (mut longer, mut shorter) = (RELEASED.replicas[0].clone(), RELEASED.replicas[0].restart());
    MEMBERS.feed_replica(&mut longer, 1_000..1_001);
    MEMBERS.feed_replica(&mut shorter, 0..32);
    for (replica, member_count) in [(longer, 1_001), (shorter, 32)] {
        let refusal = expect_refusal(&replica, &build_key_request(&FOUR, ROUND));
        assert_eq!(refusal, Refusal::NeedEntries(MEMBERS.get_set(member_count)));
    }
}

#[test]
fn release_vote_needs_the_rows_of_the_certified_batches() {
    let mut release = *RELEASE;
    release.row_sums_digest.0[0] ^= 1;
    let refusal = expect_refusal(&FED.replicas[0], &build_release_vote(release));
    assert_eq!(refusal, Refusal::ReleaseMismatch);
}

#[test]
fn rounds_are_decided_in_order_and_then_erased() {
    let (mut deployment, task_id) = (RELEASED.clone(), FOUR.task_id());
    let second = Members::certify(&FOUR, fetch_round(&FOUR, ROUND.next()), &[0..1_000]);
    second.feed_replica(&mut deployment.replicas[0], 0..1_000);
    let describe_second =
        build_describe_release(&FOUR.replicas[0], ROUND.next(), second.get_set(1_000));
    let describe_round = |round| Request::DescribeRound { task_id, round };
    for request in [
        describe_second.clone(),
        build_key_request(&FOUR, ROUND.next()),
        describe_round(ROUND.advance_by(DESCRIPTOR_LOOKAHEAD)),
        describe_round(RoundNumber(u64::MAX)),
        Request::ResetEntries {
            task_id,
            round: RoundNumber(3),
            expected: MemberSet::default(),
        },
    ] {
        let refusal = expect_refusal(&deployment.replicas[0], &request);
        assert_eq!(refusal, Refusal::Behind { next_round: ROUND });
    }

    deployment.decide_command(deployment.build_outcome_command(build_published(&RELEASE)));
    let (replica, next_round) = (&deployment.replicas[0], ROUND.next());
    for request in [
        describe_round(ROUND),
        build_key_request(&FOUR, ROUND),
        MEMBERS.build_append(0, 0..1),
    ] {
        assert_eq!(
            expect_refusal(replica, &request),
            Refusal::RoundFinished { next_round }
        );
    }
    assert!(is_accepted(&send_request(replica, &describe_second)));
    let first_link = crate::sealing::read_ratchet_link(&FED.replicas[0]);
    assert!(crate::sealing::holds_secret(
        &RELEASED.replicas[0],
        &first_link
    ));
    assert!(!crate::sealing::holds_secret(replica, &first_link));
}

#[test]
fn outcome_vote_needs_a_justified_verdict() {
    let mut unreleased = FOUR.clone();
    unreleased.decide_command(build_release_command(None));
    let (released, published) = (&*RELEASED, build_published(&RELEASE));
    let other_members = Outcome {
        members: MEMBERS.get_set(1_001),
        ..published
    };
    let other_model = Outcome {
        model_digest: ModelDigest::NONE,
        ..build_abort(StorageLost, 1_000, Some(1_000))
    };
    let contradiction = build_log_refusal(CommandError::ContradictsRelease);
    let undecided = build_log_refusal(CommandError::ReleaseUndecided);
    let unjustified = Reply::Refused(Refusal::UnjustifiedVerdict);
    for (outcome, deployment, expected) in [
        (published, released, None),
        (published, &unreleased, Some(&contradiction)),
        (other_members, released, Some(&contradiction)),
        (build_abort(TooFewMembers, 999, None), &unreleased, None),
        (
            build_abort(TooFewMembers, 1_000, None),
            &unreleased,
            Some(&unjustified),
        ),
        (
            build_abort(TooFewMembers, 999, None),
            released,
            Some(&contradiction),
        ),
        (
            build_abort(TooFewMembers, 999, Some(1_000)),
            released,
            Some(&contradiction),
        ),
        (
            build_abort(CommitmentMismatch, 1_000, Some(1_000)),
            released,
            None,
        ),
        (
            build_abort(CommitmentMismatch, 1_000, None),
            released,
            Some(&contradiction),
        ),
        (
            build_abort(CommitmentMismatch, 1_000, None),
            &unreleased,
            Some(&contradiction),
        ),
        (
            build_abort(CommitmentMismatch, 1_001, Some(1_000)),
            released,
            Some(&contradiction),
        ),
        (build_abort(StorageLost, 0, None), &unreleased, None),
        (
            build_abort(StorageLost, 0, None),
            released,
            Some(&contradiction),
        ),
        (build_abort(StorageLost, 0, Some(1_000)), released, None),
        (
            build_abort(StorageLost, 0, Some(1_000)),
            &unreleased,
            Some(&contradiction),
        ),
        (
            build_abort(StorageLost, 0, Some(1_001)),
            released,
            Some(&contradiction),
        ),
        (other_model, released, Some(&unjustified)),
        (
            build_abort(StorageLost, MAX_CLIENTS as usize + 1, None),
            &unreleased,
            Some(&unjustified),
        ),
        (build_abort(TooFewMembers, 0, None), &FOUR, Some(&undecided)),
        (build_abort(StorageLost, 0, None), &FOUR, Some(&undecided)),
    ] {
        assert_eq!(
            find_outcome_refusal(deployment, outcome).as_ref(),
            expected,
            "{outcome:?}"
        );
    }
}

#[test]
fn outcome_vote_is_chained_and_has_every_value_that_the_release_fixed() {
    let edits: [fn(&mut Release); 2] = [
        |release| release.row_sums_digest.0[0] ^= 1,
        |release| release.model_digest.0[0] ^= 1,
    ];
    let (mut wrong_previous, mut wrong_descriptor) =
        (build_published(&RELEASE), build_published(&RELEASE));
    wrong_previous.previous_digest = Digest([1; 32]);
    wrong_descriptor.descriptor.selection_seed = [1; 32];
    let forged = edits.map(|edit| {
        let mut claimed = *RELEASE;
        edit(&mut claimed);
        (build_published(&claimed), CommandError::ContradictsRelease)
    });
    for (outcome, error) in forged.into_iter().chain([
        (wrong_previous, CommandError::OtherPreviousDigest),
        (wrong_descriptor, CommandError::OtherDescriptor),
    ]) {
        assert_eq!(
            find_outcome_refusal(&RELEASED, outcome),
            Some(build_log_refusal(error)),
            "{outcome:?}"
        );
    }
}

fn build_release_vote(release: Release) -> Request {
    build_vote_request(&FOUR, build_release_command(Some(release)))
}

fn build_abort(reason: AbortReason, member_count: usize, released_count: Option<usize>) -> Outcome {
    let released = released_count.map(|count| MEMBERS.get_set(count));
    let (members, verdict) = (
        MEMBERS.get_set(member_count),
        Verdict::Aborted { reason, released },
    );
    Outcome::new(
        &MEMBERS.round,
        Digest::default(),
        members,
        Digest::default(),
        verdict,
    )
}

fn build_log_refusal(error: CommandError) -> Reply {
    Reply::Log(Response(Err(error.into())))
}

/// The voter has restarted, so it holds no entries.
fn find_outcome_refusal(deployment: &Deployment, outcome: Outcome) -> Option<Reply> {
    let request = build_vote_request(deployment, deployment.build_outcome_command(outcome));
    Some(deployment.replicas[0].restart().handle_request(&request))
        .filter(|reply| !is_accepted(reply))
}
