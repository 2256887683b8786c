//! Clients of tasks that a delegate has created.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_enclave::message::{Refusal, Reply, Request};
use onesum_log::{self as log, Ballot, Command, CommandError, Lock, Proposal, TaskChangeError};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    AbortReason, DESCRIPTOR_LOOKAHEAD, Digest, FIRST_TASK_NAME, Hashable, RoundNumber, TaskRequest,
    TaskSpec, ValueType,
};
use onesum_quorum::testing::{TestReplicas, add_members, create_task};
use onesum_quorum::{Quorum, QuorumError};
use onesum_runtime::{measure_stall, track_progress};
use tokio::time::timeout;

use crate::harness::*;

/// Returns the client of the task of `fixture`, and 1,000 members of its round `number`.
async fn fill_round(quorum: &Quorum, fixture: &Fixture, number: RoundNumber) -> (Quorum, Cohort) {
    let quorum = quorum.with_trust(fixture.trust.clone());
    let (round, source) = (fetch_round(&quorum, number).await, Arc::default());
    let masked_sum = add_members(fixture, &round, 0..1_000, &source);
    (
        quorum,
        Cohort {
            round,
            source,
            masked_sum,
        },
    )
}

#[tokio::test(start_paused = true)]
async fn task_is_created_published_reshaped_retired_and_deleted() {
    let (enclave, first_quorum, first_round) = start_round().await;
    let fixture = create_task(&first_quorum, &enclave.fixture, "a", |spec| {
        spec.dimension = 3
    })
    .await;
    let (task_id, definition) = (
        fixture.trust.task.id(),
        fixture.trust.task.definition().unwrap(),
    );
    let creation = enclave
        .fixture
        .sign_creation(1, "a", |spec| spec.dimension = 3);
    assert_eq!(
        &enclave.connect().change_task(&creation).await.unwrap(),
        definition
    );

    let (quorum, cohort) = fill_round(&first_quorum, &fixture, ROUND).await;
    let spec = TaskSpec {
        version: 2,
        dimension: 5,
        ..definition.spec.clone()
    };
    let reshape = fixture.sign_task_request(TaskRequest::Reshape { task_id, spec });
    let reshaped = fixture.for_task(&quorum.change_task(&reshape).await.unwrap());
    let mut previous = cohort.publish(&quorum, Digest::default()).await.statement;
    for number in 2..=DESCRIPTOR_LOOKAHEAD {
        previous = abort_round(&quorum, &fetch_round(&quorum, RoundNumber(number)).await).await;
    }
    enclave
        .replicas
        .iter()
        .for_each(|replica| replica.restart());
    let (quorum, cohort) = fill_round(&quorum, &reshaped, previous.round().next()).await;
    assert_eq!(cohort.round.task().layout().dimension(), 5);
    cohort.publish(&quorum, previous.digest()).await;

    let retirement = fixture.sign_task_request(TaskRequest::Retire {
        task_id,
        version: 2,
    });
    quorum.change_task(&retirement).await.unwrap();
    let error = quorum.delete_task(task_id).await.unwrap_err();
    let not_ended = CommandError::from(TaskChangeError::NotEnded);
    assert_eq!(error.to_string(), QuorumError::from(not_ended).to_string());
    for offset in 1..=DESCRIPTOR_LOOKAHEAD {
        let number = cohort.round.number().advance_by(offset);
        abort_round(&quorum, &fetch_round(&quorum, number).await).await;
    }
    quorum.delete_task(task_id).await.unwrap();
    enclave.connect().delete_task(task_id).await.unwrap();
    assert!(quorum.fetch_announcement(RoundNumber(18)).await.is_err());
    assert!(quorum.probe_replicas().await.iter().all(Result::is_err));
    assert!(first_quorum.change_task(&creation).await.is_err());
    abort_round(&first_quorum, &first_round).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_refuse_a_spec_that_the_first_task_s_devices_would_refuse() {
    let enclave = TestReplicas::with_parameters(|parameters| parameters.min_member_count = 1_001);
    let (quorum, task) = (enclave.connect(), &enclave.fixture.trust.task);
    assert_all_vote(&quorum).await;
    let policy = enclave.fixture.sign_delegation();
    quorum.set_policy(&policy).await.unwrap();
    let reshape_task = async |min_member_count| {
        let spec = TaskSpec {
            version: 2,
            min_member_count,
            ..TaskSpec::from_parameters(FIRST_TASK_NAME, task.parameters())
        };
        let request = TaskRequest::Reshape {
            task_id: task.id(),
            spec,
        };
        quorum
            .change_task(&enclave.fixture.sign_task_request(request))
            .await
    };
    let error = reshape_task(1_000).await.unwrap_err().to_string();
    assert!(
        error.contains("cannot weaken the min_member_count"),
        "{error}"
    );
    assert_eq!(
        reshape_task(1_002).await.unwrap().spec.min_member_count,
        1_002
    );
}

#[tokio::test(start_paused = true)]
async fn replicas_refuse_a_higher_norm_bound_or_less_noise_for_the_first_task() {
    let build_noise = |squared_radius| ValueType::NoisyFloats {
        level: 2,
        squared_radius,
        scalar_count: 1,
        scalar_bound: 1_000,
    };
    let integers = |norm_bound| (Some(norm_bound), ValueType::Integers);
    let noisy = |squared_radius| (None, build_noise(squared_radius));
    for (pinned, weaker, stronger, setting) in [
        (
            integers(1_000),
            integers(1_001),
            integers(999),
            "norm bound",
        ),
        (integers(1_000), noisy(4_000), integers(1_000), "norm bound"),
        (noisy(4_000), noisy(4_002), noisy(3_000), "noise"),
    ] {
        let enclave = TestReplicas::with_parameters(|parameters| {
            (parameters.norm_bound, parameters.value_type) = pinned;
            (parameters.value_bits, parameters.dimension) = (32, 100);
            parameters.schema_digest = pinned.0.is_none().then_some(Digest([1; 32]));
        });
        let (quorum, task) = (enclave.connect(), &enclave.fixture.trust.task);
        assert_all_vote(&quorum).await;
        let policy = enclave.fixture.sign_delegation();
        quorum.set_policy(&policy).await.unwrap();
        let reshape_task = async |(norm_bound, value_type)| {
            let spec = TaskSpec {
                version: 2,
                norm_bound,
                value_type,
                schema_digest: Some(Digest([2; 32])),
                ..TaskSpec::from_parameters(FIRST_TASK_NAME, task.parameters())
            };
            let task_id = task.id();
            let request =
                (enclave.fixture).sign_task_request(TaskRequest::Reshape { task_id, spec });
            quorum.change_task(&request).await
        };
        let error = reshape_task(weaker).await.unwrap_err().to_string();
        assert!(error.contains(&format!("weaken the {setting}")), "{error}");
        reshape_task(stronger).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn clients_of_many_tasks_end_rounds_at_once() {
    let (enclave, first_quorum, _) = start_round().await;
    let connect_slowly = |aggregator_index| {
        let links = enclave.to_links().into_iter().zip(0..);
        connect_links(
            &enclave,
            links.map(|(link, index)| jitter_link(link, [aggregator_index, index, 0])),
        )
    };
    let (aggregators, mut quorums) = ([0, 1].map(connect_slowly), Vec::new());
    for task_index in 0..20 {
        let fixture = create_task(
            &first_quorum,
            &enclave.fixture,
            &task_index.to_string(),
            |_| {},
        )
        .await;
        quorums.push(aggregators[task_index % 2].with_trust(fixture.trust));
    }
    let abort_first_round =
        async |quorum| abort_round(quorum, &fetch_round(quorum, ROUND).await).await;
    join_all(quorums.iter().map(abort_first_round)).await;
}

#[tokio::test(start_paused = true)]
async fn replica_that_joins_is_repaired_for_each_task() {
    let (enclave, first_quorum, _) = start_round().await;
    let fixture = create_task(&first_quorum, &enclave.fixture, "a", |_| {}).await;
    let (quorum, cohort) = fill_round(&first_quorum, &fixture, ROUND).await;
    enclave.replicas[3].wipe();
    assert_all_vote(&first_quorum).await;
    feed_until_idle(&first_quorum, &Default::default()).await;
    let list_repairs = || {
        let tasks = enclave.replicas[3].read_status().status.statement.tasks;
        [&enclave.fixture, &fixture].map(|fixture| tasks[&fixture.trust.task.id()].needs_repair)
    };
    assert_eq!(list_repairs(), [false, true]);
    assert_all_vote(&quorum).await;
    cohort.feed_until_idle(&quorum).await;
    assert_eq!(list_repairs(), [false, false]);
    enclave.replicas[0].stop();
    cohort.publish(&quorum, Digest::default()).await;
}

#[tokio::test(start_paused = true)]
async fn open_round_without_memory_is_checked_once_and_fed_when_it_is_closed() {
    let enclave = TestReplicas::new(1);
    let refuse_open_rounds = |link| {
        build_link(link, |request, reply| {
            if matches!(request, Request::AppendEntries { is_closed: false, batches, .. } if !batches.is_empty())
            {
                *reply = Reply::Refused(Refusal::AccumulatorsFull);
            }
        })
    };
    let counter = RequestCounter::new(|request| matches!(request, Request::AppendEntries { .. }));
    let quorum = connect_links(
        &enclave,
        counter
            .wrap_links(&enclave)
            .into_iter()
            .map(refuse_open_rounds),
    );
    assert_all_vote(&quorum).await;
    let (quorum, cohort) = fill_round(&quorum, &enclave.fixture, ROUND).await;
    let _elapsed = timeout(Duration::from_secs(60), quorum.run_feeder(&*cohort.source)).await;
    assert_eq!(counter.take_count(), 2 * 4);
    cohort.publish(&quorum, Digest::default()).await;
}

#[tokio::test(start_paused = true)]
async fn first_members_of_an_open_round_are_fed_beside_many_tasks() {
    let (enclave, quorum, round) = start_round().await;
    for task_index in 0..10 {
        create_task(&quorum, &enclave.fixture, &task_index.to_string(), |_| {}).await;
    }
    let source = Arc::default();
    add_members(&enclave.fixture, &round, 0..3, &source);
    feed_until_idle(&quorum, &source).await;
    let counts = [0, 1, 2, 3].map(|index| quorum.get_progress(index, ROUND).map(|set| set.count));
    assert_eq!(counts, [Some(3); 4]);
}

/// Returns a client for each of `task_count` new tasks, in the process of `quorum`.
async fn add_tasks(
    enclave: &TestReplicas,
    quorum: &Quorum,
    task_count: usize,
) -> Vec<(Quorum, Fixture)> {
    let mut clients = Vec::new();
    for task_index in 0..task_count {
        let fixture = create_task(quorum, &enclave.fixture, &task_index.to_string(), |_| {}).await;
        clients.push((quorum.add_task(fixture.trust.clone()), fixture));
    }
    clients
}

#[tokio::test(start_paused = true)]
async fn rounds_that_close_together_take_few_decisions() {
    let enclave = TestReplicas::new(1);
    let quorum = connect_remotely(&enclave, Duration::from_millis(5)).await;
    let clients = add_tasks(&enclave, &quorum, 30).await;
    let get_log_index = || quorum.get_state().unwrap().state().log_index;
    let first_index = get_log_index();
    let abort_first_round = async |(quorum, _): &(Quorum, _)| {
        abort_round(quorum, &fetch_round(quorum, ROUND).await).await
    };
    join_all(clients.iter().map(abort_first_round)).await;
    let decision_count = get_log_index() - first_index;
    assert!(decision_count <= 6, "{decision_count}");
}

#[tokio::test(start_paused = true)]
async fn a_refused_command_does_not_block_the_others_of_its_group() {
    let enclave = TestReplicas::new(1);
    let quorum = connect_remotely(&enclave, Duration::from_millis(5)).await;
    let clients = add_tasks(&enclave, &quorum, 6).await;
    // The replicas refuse `TooFewMembers` for 1,000 members.
    let propose_abort = async |((quorum, _), member_count): (&(Quorum, _), u32)| {
        let round = fetch_round(quorum, ROUND).await;
        let abort = build_abort(&round, AbortReason::TooFewMembers, member_count);
        quorum.decide_outcome(&abort).await.is_ok()
    };
    let member_counts = [0, 0, 0, 1_000, 0, 0];
    let results = join_all(clients.iter().zip(member_counts).map(propose_abort)).await;
    assert_eq!(results, member_counts.map(|count| count == 0));
}

#[tokio::test(start_paused = true)]
async fn releases_share_a_decision_and_survive_the_loss_of_accumulators() {
    for is_restarted in [false, true] {
        let enclave = TestReplicas::new(1);
        let quorum = connect_remotely(&enclave, Duration::from_millis(5)).await;
        let mut cohorts = Vec::new();
        for (_, fixture) in add_tasks(&enclave, &quorum, 3).await {
            let (client, cohort) = fill_round(&quorum, &fixture, ROUND).await;
            let feed = client.run_feeder(&*cohort.source);
            let _elapsed = timeout(Duration::from_secs(1), feed).await;
            cohorts.push((client, cohort));
        }
        if is_restarted {
            enclave.replicas[2..]
                .iter()
                .for_each(|replica| replica.restart());
        }
        let first_index = quorum.get_state().unwrap().state().log_index;
        let opened = join_all(
            cohorts
                .iter()
                .map(|(client, cohort)| cohort.open_sum(client, Digest::default())),
        )
        .await;
        let log_index = quorum.fetch_state().await.unwrap().state().log_index;
        assert!(opened.len() == 3 && (is_restarted || log_index == first_index + 2));
    }
}

#[tokio::test(start_paused = true)]
async fn waiting_for_decisions_that_another_process_wins_is_no_progress() {
    let enclave = TestReplicas::new(1);
    let near = connect_remotely(&enclave, Duration::from_millis(5)).await;
    let far = connect_remotely(&enclave, Duration::from_millis(125)).await;
    let clients = Vec::from_iter(
        (add_tasks(&enclave, &near, 2).await.into_iter())
            .map(|(_, fixture)| far.add_task(fixture.trust)),
    );
    far.fetch_state().await.unwrap();
    let decide_forever = async {
        for number in 1.. {
            abort_round(&near, &fetch_round(&near, RoundNumber(number)).await).await;
        }
    };
    let mut rounds = Vec::new();
    for client in &clients {
        rounds.push(fetch_round(client, ROUND).await);
    }
    let measure_abort = |(client, round)| {
        track_progress(async move {
            let abort = build_abort(round, AbortReason::TooFewMembers, 0);
            let decision = async { while Quorum::decide_outcome(client, &abort).await.is_err() {} };
            let result = timeout(Duration::from_secs(2), decision).await;
            (result.is_ok(), measure_stall().as_secs())
        })
    };
    tokio::select! {
        () = decide_forever => {}
        results = join_all(clients.iter().zip(&rounds).map(measure_abort)) => {
            assert_eq!(results, [(false, 2); 2]);
        }
    }
}

/// Has every replica hold a lock on `command` from ballot 0, and then vote for it in ballot 1.
fn lock_and_open_next_ballot(enclave: &TestReplicas, command: Command) {
    let state_digest = enclave.replicas[0].read_state().unwrap().state.digest();
    let voters = || enclave.replicas[..3].iter();
    let lock = Lock {
        acks: voters().map(|voter| cast_vote(voter, &command)).collect(),
        proposal: Proposal {
            state_digest,
            ballot_number: 0,
            command: command.clone(),
        },
    };
    let endorse_ballot = |voter: &Arc<_>| {
        let previous = Ballot::default();
        match send_log_request(
            voter,
            log::Request::EndorseBallot {
                state_digest,
                previous,
            },
        ) {
            log::Reply::Vote(vote) => vote,
            reply => panic!("expected an endorsement, got {reply:?}"),
        }
    };
    let request = log::Request::CastVote {
        state_digest,
        ballot: Ballot {
            number: 1,
            endorsements: voters().map(endorse_ballot).collect(),
        },
        command,
        lock: Some(lock.clone()),
    };
    for replica in &enclave.replicas {
        send_log_request(replica, log::Request::HoldLock(lock.clone()));
        send_log_request(replica, request.clone());
    }
}

#[tokio::test(start_paused = true)]
async fn a_lock_of_an_unconfirmed_task_is_completed_and_its_next_command_waits() {
    let (enclave, quorum, round) = start_round().await;
    let (idle_client, fixture) = add_tasks(&enclave, &quorum, 1).await.remove(0);
    let (task_id, idle_round) = (
        fixture.trust.task.id(),
        fetch_round(&idle_client, ROUND).await,
    );
    wait_until_idle().await;
    let command = Command::Release {
        task_id,
        round: ROUND,
        release: None,
    };
    lock_and_open_next_ballot(&enclave, command);
    (enclave.replicas.iter()).for_each(|replica| replica.reboot());
    let states = quorum.probe_replicas().await.into_iter();
    let starts = (0..).zip(states.map(|state| state.unwrap().unconfirmed_start.unwrap()));
    quorum
        .confirm_states(&Vec::from_iter(starts))
        .await
        .unwrap();
    abort_round(&quorum, &round).await;

    let abort = build_abort(&idle_round, AbortReason::TooFewMembers, 0);
    assert!(idle_client.decide_outcome(&abort).await.is_err());
    let state = quorum.fetch_state().await.unwrap();
    let task = &state.state().tasks[&task_id];
    assert_eq!((task.next_round, task.release), (ROUND, Some(None)));
}
