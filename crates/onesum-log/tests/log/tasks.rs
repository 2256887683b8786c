//! The commands that create, reshape, retire and delete tasks.

use std::collections::{BTreeMap, HashSet};

use onesum_log::TaskChangeError::*;
use onesum_log::*;
use onesum_protocol::*;

use crate::common::*;

/// Applies `command` without any replica.
fn apply_command(state: &VerifiedState, command: &Command) -> Result<VerifiedState, CommandError> {
    let certified = forge_certified_state(&state.apply_command(command)?);
    Ok(state.verify_later(&certified).unwrap())
}

#[track_caller]
fn assert_refused(state: &VerifiedState, command: Command, expected: TaskChangeError) {
    assert_eq!(state.apply_command(&command).err(), Some(expected.into()));
}

/// Returns a state with the delegate and its task `a.first`.
fn start_with_task() -> (VerifiedState, TaskId) {
    let (_, state) = Cluster::start(4);
    let state = apply_command(&state, &build_delegation(&state)).unwrap();
    let state = apply_command(&state, &build_creation(&state, build_spec("a.first"))).unwrap();
    let task_id = state.state().find_task("a.first").unwrap();
    (state, task_id)
}

fn build_next_spec(version: u32) -> TaskSpec {
    TaskSpec {
        version,
        selection_ppm: 1_000 * version,
        ..build_spec("a.first")
    }
}

fn build_reshape(task_id: TaskId, spec: TaskSpec) -> Command {
    build_task_change(TaskRequest::Reshape { task_id, spec })
}

fn build_retirement(task_id: TaskId, version: u32) -> Command {
    build_task_change(TaskRequest::Retire { task_id, version })
}

fn abort_rounds(state: &VerifiedState, task_id: TaskId, round_count: u64) -> VerifiedState {
    (0..2 * round_count).fold(state.clone(), |state, _| {
        apply_command(&state, &build_next_abort_command(&state, task_id)).unwrap()
    })
}

#[test]
fn replicas_create_a_task_whose_selection_seeds_need_a_quorum_of_shares() {
    let (mut cluster, state) = Cluster::start(4);
    let request = Signed::sign(
        build_creation_request(&state, build_spec("a.first")),
        &derive_delegate_key(0),
    );
    let share_request = Request::GetCreationShare(request.clone().into());
    let refusal = cluster.get_process(0).request_vote(&share_request);
    assert_eq!(refusal, Err(CommandError::from(Unauthorized).into()));

    let state = cluster.decide(&state, build_delegation(&state));
    cluster.adopt_state(&state);
    let shares: Vec<_> = (cluster.iter_processes())
        .map(|process| process.request_vote(&share_request).unwrap())
        .collect();
    let build_command = |seed_shares: &[Vote]| Command::ChangeTask {
        request: request.clone().into(),
        seed_shares: seed_shares.to_vec(),
    };
    assert!(state.apply_command(&build_command(&shares[..2])).is_err());
    let other = apply_command(&state, &build_command(&shares[1..])).unwrap();
    let state = cluster.decide(&state, build_command(&shares[..3]));

    let task_id = state.state().find_task("a.first").unwrap();
    let descriptors = &state.state().tasks[&task_id].descriptors;
    assert!((descriptors.iter().map(|descriptor| descriptor.round.0)).eq(1..=DESCRIPTOR_LOOKAHEAD));
    let other_seed = other.state().tasks[&task_id].descriptors[0].selection_seed;
    assert_ne!(descriptors[0].selection_seed, other_seed);
}

#[test]
fn a_spec_must_be_valid_and_within_each_limit_of_its_delegate() {
    let (state, task_id) = start_with_task();
    let edits: [(fn(&mut TaskSpec), _); 5] = [
        (|spec| spec.name = "b.first".into(), "name_prefix"),
        (|spec| spec.dimension += 1, "max_dimension"),
        (|spec| spec.max_clients += 1, "max_clients"),
        (|spec| spec.selection_ppm = 500_001, "max_selection_ppm"),
        (|spec| spec.min_member_count -= 1, "min_member_count"),
    ];
    for (edit, limit) in edits {
        let (mut created, mut reshaped) = (build_spec("a.second"), build_next_spec(2));
        edit(&mut created);
        edit(&mut reshaped);
        assert_refused(
            &state,
            build_creation(&state, created),
            LimitExceeded(limit.into()),
        );
        assert_refused(
            &state,
            build_reshape(task_id, reshaped),
            LimitExceeded(limit.into()),
        );
    }
    let edits: [fn(&mut TaskSpec); 4] = [
        |spec| spec.name.push('/'),
        |spec| spec.name.push_str(&"x".repeat(MAX_TASK_NAME_LENGTH)),
        |spec| spec.dimension = 0,
        |spec| {
            spec.trainer_keys = vec![derive_owner_key(0).public_key(); MAX_TRAINER_KEY_COUNT + 1]
        },
    ];
    for edit in edits {
        let mut spec = build_spec("a.second");
        edit(&mut spec);
        let error = state.apply_command(&build_creation(&state, spec)).err();
        assert!(
            matches!(error, Some(CommandError::InvalidTaskChange(InvalidSpec(_)))),
            "{error:?}"
        );
    }
}

#[test]
fn only_a_current_delegate_changes_tasks_and_only_its_own() {
    let (state, task_id) = start_with_task();
    let sign_as_other = |request| Command::ChangeTask {
        request: Signed::sign(request, &derive_delegate_key(1)).into(),
        seed_shares: Vec::new(),
    };
    let retirement = sign_as_other(TaskRequest::Retire {
        task_id,
        version: 1,
    });
    assert_refused(&state, retirement.clone(), Unauthorized);
    let foreign = TaskRequest::Create {
        deployment_id: Digest([1; 32]),
        created_task_count: state.state().created_task_count,
        spec: build_spec("a.second"),
        round_settings: onesum_protocol::testing::Fixture::ROUND_SETTINGS,
    };
    assert_refused(&state, build_task_change(foreign), Unauthorized);
    let first_retirement = build_retirement(get_task_id(0), 1);
    assert_refused(
        &state,
        first_retirement,
        LimitExceeded("name_prefix".into()),
    );
    assert_refused(&state, Command::DeleteTask(get_task_id(0)), NotEnded);

    let other = Delegate {
        key: derive_delegate_key(1).public_key(),
        name_prefix: "b.".into(),
        ..build_delegate()
    };
    let state = apply_command(&state, &build_custom_delegation(&state, vec![other])).unwrap();
    assert_refused(&state, build_retirement(task_id, 1), Unauthorized);
    assert_refused(&state, retirement, LimitExceeded("name_prefix".into()));
    let spec = TaskSpec {
        name: "b.first".into(),
        ..build_next_spec(2)
    };
    let takeover = sign_as_other(TaskRequest::Reshape { task_id, spec });
    assert_refused(&state, takeover, LimitExceeded("name_prefix".into()));
}

#[test]
fn the_first_task_has_a_reserved_name_and_is_reshaped_and_retired_but_not_deleted() {
    let (state, _) = start_with_task();
    let delegate = Delegate::without_limits(build_delegate().key);
    let state = apply_command(&state, &build_custom_delegation(&state, vec![delegate])).unwrap();
    let (task_id, name) = (get_task_id(0), onesum_protocol::FIRST_TASK_NAME);
    assert_refused(&state, build_creation(&state, build_spec(name)), NameInUse);
    assert_refused(
        &state,
        build_reshape(task_id, build_next_spec(2)),
        OtherName,
    );
    let build_first_spec = |version| TaskSpec {
        name: name.into(),
        ..build_next_spec(version)
    };
    let state = apply_command(&state, &build_reshape(task_id, build_first_spec(2))).unwrap();
    assert_refused(
        &state,
        build_reshape(task_id, build_first_spec(3)),
        ReshapePending,
    );
    let state = abort_rounds(&state, task_id, DESCRIPTOR_LOOKAHEAD);
    let task = &state.state().tasks[&task_id];
    let definition = task.find_definition(task.next_round).unwrap();
    assert_eq!(
        (definition.compute_id(), definition.spec),
        (task_id, build_first_spec(2))
    );
    let spec = TaskSpec {
        trainer_keys: vec![build_delegate().key],
        ..build_first_spec(3)
    };
    assert_refused(&state, build_reshape(task_id, spec), OtherTrainers);
    let state = apply_command(&state, &build_retirement(task_id, 2)).unwrap();
    let state = abort_rounds(&state, task_id, DESCRIPTOR_LOOKAHEAD);
    assert!(state.state().tasks[&task_id].has_ended());
    assert_refused(&state, Command::DeleteTask(task_id), NotCreated);
}

#[test]
fn task_counts_are_limited_for_a_delegate_and_for_the_deployment() {
    let (mut state, _) = start_with_task();
    assert_refused(
        &state,
        build_creation(&state, build_spec("a.first")),
        NameInUse,
    );
    for task_count in state.state().tasks.len()..MAX_TASK_COUNT {
        let spec = build_spec(&format!("a.{task_count}"));
        if task_count == 2 + build_delegate().max_task_count as usize {
            assert_refused(
                &state,
                build_creation(&state, spec.clone()),
                LimitExceeded("max_task_count".into()),
            );
            let delegate = Delegate {
                max_task_count: u32::MAX,
                ..build_delegate()
            };
            state =
                apply_command(&state, &build_custom_delegation(&state, vec![delegate])).unwrap();
        }
        state = apply_command(&state, &build_creation(&state, spec)).unwrap();
    }
    assert_refused(
        &state,
        build_creation(&state, build_spec("a.last")),
        TooManyTasks,
    );
}

#[test]
fn a_reshape_applies_after_the_described_rounds() {
    let (before, task_id) = start_with_task();
    let renamed = TaskSpec {
        name: "a.other".into(),
        ..build_next_spec(2)
    };
    assert_refused(&before, build_reshape(task_id, renamed), OtherName);
    assert_refused(
        &before,
        build_reshape(task_id, build_next_spec(3)),
        OtherVersion { version: 1 },
    );
    let state = apply_command(&before, &build_reshape(task_id, build_next_spec(2))).unwrap();
    let state = abort_rounds(&state, task_id, DESCRIPTOR_LOOKAHEAD - 1);
    let task = &state.state().tasks[&task_id];
    let versions = [8, 9].map(|round| {
        task.find_definition(RoundNumber(round))
            .unwrap()
            .spec
            .version
    });
    assert_eq!(versions, [1, 2]);
    assert_refused(
        &state,
        build_reshape(task_id, build_next_spec(3)),
        ReshapePending,
    );
    let state = abort_rounds(&state, task_id, 1);
    apply_command(&state, &build_reshape(task_id, build_next_spec(3))).unwrap();
}

#[test]
fn a_retired_task_ends_after_its_described_rounds_and_its_name_gets_a_new_id() {
    let (state, task_id) = start_with_task();
    let state = apply_command(&state, &build_retirement(task_id, 1)).unwrap();
    assert_refused(&state, build_reshape(task_id, build_next_spec(2)), Retired);
    let state = abort_rounds(&state, task_id, DESCRIPTOR_LOOKAHEAD - 1);
    assert_refused(&state, Command::DeleteTask(task_id), NotEnded);
    let state = abort_rounds(&state, task_id, 1);
    let error = state
        .apply_command(&build_next_abort_command(&state, task_id))
        .err();
    assert_eq!(error, Some(CommandError::RoundsExhausted));

    let state = apply_command(&state, &Command::DeleteTask(task_id)).unwrap();
    assert!(state.certified().outcomes.is_empty());
    let state = apply_command(&state, &build_creation(&state, build_spec("a.first"))).unwrap();
    assert_ne!(state.state().find_task("a.first").unwrap(), task_id);
}

/// Every request that the delegate ever signed is offered in every state, as by a hostile aggregator.
///
/// Each sequence of these commands is a possible log, and `tests/model` shows that the replicas agree on one.
#[test]
fn no_order_of_replayed_task_commands_changes_a_described_round_or_revives_a_task() {
    let (_, genesis) = Cluster::start(4);
    let initial = apply_command(&genesis, &build_delegation(&genesis)).unwrap();
    let creation = build_creation(&initial, build_spec("a.first"));
    let task_id = (apply_command(&initial, &creation)
        .unwrap()
        .state()
        .find_task("a.first"))
    .unwrap();
    let commands = [
        creation,
        build_reshape(task_id, build_next_spec(2)),
        build_reshape(task_id, build_next_spec(3)),
        build_retirement(task_id, 1),
        build_retirement(task_id, 2),
        build_retirement(task_id, 3),
        Command::DeleteTask(task_id),
    ];
    let (mut pending, mut seen) = (vec![initial], HashSet::new());
    let mut deletions_by_version = BTreeMap::<u32, usize>::new();
    while let Some(state) = pending.pop() {
        let task = state.state().tasks.get(&task_id);
        // An active task has at most ten rounds, which is enough for two reshapes.
        let has_next_round = task.is_some_and(|task| {
            !task.has_ended() && (task.next_round.0 <= 10 || task.last_round.is_some())
        });
        let abort = has_next_round.then(|| build_next_abort_command(&state, task_id));
        for command in commands.iter().chain(&abort) {
            let Ok(next) = apply_command(&state, command) else {
                continue;
            };
            match (task, next.state().tasks.get(&task_id)) {
                (Some(task), Some(next_task)) => assert_task_step(task, next_task),
                (Some(task), None) => {
                    let plan = task.plan.as_ref().unwrap();
                    assert_eq!(
                        Some(task.next_round),
                        task.last_round.map(RoundNumber::next)
                    );
                    *deletions_by_version
                        .entry(plan.definition.spec.version)
                        .or_default() += 1;
                }
                (None, _) => assert_eq!(
                    state.state().created_task_count,
                    2,
                    "the task was created twice"
                ),
            }
            assert!(
                next.apply_command(command).is_err(),
                "{command:?} applies twice"
            );
            // The digests of earlier outcomes do not affect which commands apply.
            let mut key = next.state().clone();
            key.log_index = 0;
            (key.tasks.values_mut()).for_each(|task| task.last_outcome_digest = Digest::default());
            if seen.insert(key.digest()) {
                pending.push(next);
            }
        }
    }
    println!("{} states", seen.len());
    assert!(deletions_by_version.keys().eq(&[1, 2, 3]));
}

fn assert_task_step(task: &TaskState, next: &TaskState) {
    let (plan, next_plan) = (task.plan.as_ref().unwrap(), next.plan.as_ref().unwrap());
    let ended_count = (next.next_round.0 - task.next_round.0) as usize;
    assert!(
        next.descriptors
            .starts_with(&task.descriptors[ended_count..])
    );
    assert!(ended_count == 1 || task.release.is_none() || next.release == task.release);
    assert!(plan.definition.spec.version <= next_plan.definition.spec.version);
    if task.last_round.is_some() {
        assert_eq!(next.descriptors, task.descriptors[ended_count..]);
        assert_eq!(
            (next.last_round, &next_plan.definition),
            (task.last_round, &plan.definition)
        );
    }
    for descriptor in &next.descriptors {
        let definition = next.find_definition(descriptor.round).unwrap();
        assert_eq!(definition.spec.compute_digest(), Ok(descriptor.spec_digest));
        assert_eq!(definition.compute_id(), descriptor.task_id());
    }
}
