//! What keeps the tasks of one replica apart.

use onesum_enclave::message::{Call, Refusal, Reply, Request, Watermark};
use onesum_log::Command;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    DESCRIPTOR_LOOKAHEAD, Document, MemberSet, ModelDigest, Release, Signed, TaskRequest,
};

use crate::common::*;

/// Returns [`FOUR`] with a second task that has the same parameters, as seen by each task.
fn start_two_tasks() -> [Deployment; 2] {
    let mut first = FOUR.clone();
    let fixture = first.create_task("second");
    let mut second = first.clone();
    second.fixture = fixture;
    [first, second]
}

fn sign_task_watermark(fixture: &Fixture, member_count: u32) -> Signed<Watermark> {
    let watermark = Watermark {
        task_id: fixture.trust.task.id(),
        ..sign_watermark(&FOUR, ROUND, member_count).statement
    };
    Signed::sign(watermark, &fixture.receipt_key)
}

#[test]
fn uploads_and_certificates_of_one_task_do_not_count_in_another() {
    let [first, second] = start_two_tasks();
    let rounds = [&first, &second].map(|deployment| fetch_round(deployment, ROUND));
    assert_ne!(rounds[0].round_keys()[0], rounds[1].round_keys()[0]);
    let zeros = vec![0; rounds[0].task().layout().dimension()];
    let submissions = [first.fixture.prepare(&rounds[0], 0, &zeros)];
    let views = build_views(&first, &rounds[0], &submissions, 0);
    for verifies_proofs in [true, false] {
        let request = build_sign_request(&rounds[1], views.clone(), verifies_proofs);
        assert_eq!(
            expect_batch_reply(&first.replicas[0], &request)
                .rejections
                .len(),
            1
        );
    }
    let batches = [certify_batch(&first, &rounds[0], &submissions)];
    let request = build_append(&rounds[1], 0, MemberSet::default(), &batches);
    let refusal = expect_refusal(&first.replicas[0], &request);
    assert!(
        matches!(refusal, Refusal::InvalidBatch { .. }),
        "{refusal:?}"
    );
}

#[test]
fn release_of_one_task_opens_nothing_of_another() {
    let [mut first, second] = start_two_tasks();
    let members = Members::certify(&second, fetch_round(&second, ROUND), &[0..999, 999..1_000]);
    for replica in &mut first.replicas {
        MEMBERS.feed_replica(replica, 0..1_000);
        members.feed_replica(replica, 0..1_000);
    }
    first.decide_command(build_release_command(Some(*RELEASE)));
    let reply = send_request(&first.replicas[0], &build_key_request(&first, ROUND));
    assert!(matches!(reply, Reply::Key { .. }), "{reply:?}");
    assert_eq!(
        expect_refusal(&first.replicas[0], &build_key_request(&second, ROUND)),
        Refusal::NoRelease
    );
}

#[test]
fn joining_replica_copies_the_watermarks_and_marks_of_every_task() {
    let [mut first, second] = start_two_tasks();
    let (epoch, fixtures) = (first.epoch(), [first.fixture.clone(), second.fixture]);
    // The first task's mark comes last, since each later swap of a watermark must name it.
    for (fixture, count) in fixtures.iter().zip([5, 7]).rev() {
        let swap_mark = Request::SwapLedgerMark {
            task_id: fixture.trust.task.id(),
            epoch,
            expected: None,
            new: sign_mark(count.into(), 1),
        };
        for replica in &mut first.replicas[..3] {
            for request in [
                &build_swap(epoch, None, &sign_task_watermark(fixture, count)),
                &swap_mark,
            ] {
                assert!(is_accepted(&replica.handle_request(request)));
            }
        }
    }
    first.join_replica(first.replicas[0].start_replacement(1));
    first.catch_up_members();
    let status = first.replicas[0].restart().get_status();
    let held = fixtures.map(|fixture| {
        let task_id = fixture.trust.task.id();
        let watermark = &status.tasks[&task_id].watermarks[0];
        (
            watermark.statement.members.count,
            status.ledger_marks[&task_id].statement.sequence,
        )
    });
    assert_eq!(held, [(5, 5), (7, 7)]);
}

#[test]
fn task_that_a_rebooted_replica_learns_later_is_unconfirmed() {
    let [first, second] = start_two_tasks();
    let is_unconfirmed = |mut replica: TestReplica| {
        replica.handle_request(&build_adoption(first.state().certified()));
        replica.get_status().tasks[&second.task_id()]
            .unconfirmed_start
            .is_some()
    };
    assert!(is_unconfirmed(FOUR.replicas[0].reboot()));
    assert!(!is_unconfirmed(FOUR.replicas[0].restart()));
}

#[test]
fn deleted_task_leaves_nothing_in_the_sealed_state() {
    let [_, mut second] = start_two_tasks();
    let task_id = second.task_id();
    let swap_mark = Request::SwapLedgerMark {
        task_id,
        epoch: second.epoch(),
        expected: None,
        new: sign_mark(1, 5_120),
    };
    assert!(is_accepted(&second.replicas[0].handle_request(&swap_mark)));
    second.decide_command(Command::ChangeTask {
        request: (second.fixture.sign_task_request(TaskRequest::Retire {
            task_id,
            version: 1,
        }))
        .into(),
        seed_shares: Vec::new(),
    });
    (0..DESCRIPTOR_LOOKAHEAD).for_each(|_| second.abort_round());
    let round = ROUND.advance_by(DESCRIPTOR_LOOKAHEAD);
    let describe = Request::DescribeRound { task_id, round };
    assert!(!is_accepted(&send_request(&second.replicas[0], &describe)));
    second.decide_command(Command::DeleteTask(task_id));
    assert_eq!(
        expect_refusal(&second.replicas[0], &swap_mark),
        Refusal::UnknownTask
    );
    let status = second.replicas[0].restart().get_status();
    assert!(status.tasks.keys().eq([&FOUR.task_id()]) && status.ledger_marks.is_empty());
}

#[test]
fn a_vote_for_a_group_needs_the_entries_and_the_confirmation_of_every_task() {
    let deployments = start_two_tasks();
    let mut task_ids = deployments.each_ref().map(Deployment::task_id);
    task_ids.sort();
    let state = deployments[0].state();
    let cast_vote = |replica: &mut TestReplica, last_release| {
        let releases = task_ids.into_iter().zip([None, last_release]);
        let commands = releases.map(|(task_id, release)| Command::Release {
            task_id,
            round: ROUND,
            release,
        });
        let call = Call {
            deployment_id: FOUR.task_id().0,
            replica_index: None,
            confirmed_task: Some(task_ids[0]),
            request: Request::Log(onesum_log::Request::CastVote {
                state_digest: state.digest(),
                ballot: Default::default(),
                command: Command::Group(commands.collect()),
                lock: None,
            }),
        };
        Reply::from_bytes(&replica.0.handle_frame(&call.to_bytes())).unwrap()
    };
    let mut replica = deployments[0].replicas[0].reboot();
    for task_id in task_ids {
        assert_eq!(
            cast_vote(&mut replica, None),
            Reply::Refused(Refusal::Unconfirmed)
        );
        let unconfirmed_start = replica.get_status().tasks[&task_id]
            .unconfirmed_start
            .unwrap();
        replica.handle_request(&Request::ConfirmState {
            task_id,
            unconfirmed_start,
        });
    }
    let release = Release {
        descriptor: *state.state().find_descriptor(task_ids[1], ROUND).unwrap(),
        members: MemberSet {
            count: 1_000,
            ..Default::default()
        },
        model_digest: ModelDigest::NONE,
        row_sums_digest: Default::default(),
    };
    let refusal = Refusal::NeedEntries(MemberSet::default());
    assert_eq!(
        cast_vote(&mut replica, Some(release)),
        Reply::Refused(refusal)
    );
    assert!(is_accepted(&cast_vote(&mut replica, None)));
}
