//! `Release` and `Outcome`.

use onesum_log::*;
use onesum_protocol::*;

use crate::common::*;

#[test]
fn rounds_of_two_tasks_interleave_in_one_log() {
    for replica_count in [4, 6] {
        let (mut cluster, genesis) = Cluster::start(replica_count);
        let released = cluster.decide(&genesis, build_release(&genesis, 1, 0));
        let first = cluster.finish_round(&released, 0);
        let second = cluster.finish_round(&first, 0);
        assert_eq!(second.state().log_index, 5);
        assert_eq!(get_task(&second, 1), get_task(&released, 1));

        let descriptors = &get_task(&second, 0).descriptors;
        assert!((descriptors.iter().map(|descriptor| descriptor.round.0)).eq(3..=10));
        assert_eq!(descriptors[..6], get_task(&genesis, 0).descriptors[2..]);
        assert_eq!(descriptors[7].seed_count, replica_count);
        let [first, second] =
            [&first, &second].map(|state| &state.certified().outcomes[&get_task_id(0)].statement);
        assert_eq!(first.descriptor, get_task(&genesis, 0).descriptors[0]);
        assert_eq!(
            (first.previous_digest, second.previous_digest),
            (Digest::default(), first.digest())
        );
    }
}

#[test]
fn a_round_has_one_release_and_then_one_outcome() {
    let (mut cluster, genesis) = Cluster::start(4);
    let early_outcome = cluster.build_outcome(&genesis, 0, 0);
    let result = cluster.propose(&genesis, early_outcome);
    assert_eq!(result, Some(Err(CommandError::ReleaseUndecided.into())));

    let released = cluster.decide(&genesis, build_release(&genesis, 0, 0));
    let result = cluster.propose(&released, build_release(&released, 0, 1));
    assert_eq!(result, Some(Err(CommandError::ReleaseDecided.into())));

    let outcome = cluster.build_outcome(&released, 0, 0);
    let finished = cluster.decide(&released, outcome.clone());
    for command in [outcome, build_release(&genesis, 0, 1)] {
        let error = CommandError::OtherRound {
            next_round: RoundNumber(2),
        };
        assert_eq!(cluster.propose(&finished, command), Some(Err(error.into())));
    }
    let unknown = Command::Release {
        task_id: TaskId(Digest::default()),
        round: RoundNumber::FIRST,
        release: None,
    };
    assert_eq!(
        cluster.propose(&finished, unknown),
        Some(Err(CommandError::UnknownTask.into()))
    );
}

#[test]
fn the_host_validates_releases_and_outcomes() {
    let (mut cluster, genesis) = Cluster::start(4);
    let released = cluster.decide(&genesis, build_release(&genesis, 0, 1));
    (cluster.iter_processes()).for_each(|process| process.host.has_entries = false);
    let cases = [
        (cluster.build_outcome(&released, 0, 0), "unjustified"),
        (build_release(&released, 1, 0), "no entries"),
    ];
    for (command, reason) in cases {
        let refusal = Refusal::InvalidPayload(reason.to_owned());
        assert_eq!(cluster.propose(&released, command), Some(Err(refusal)));
    }
}

#[test]
fn only_the_release_of_an_adopted_state_is_authorized() {
    let (mut cluster, genesis) = Cluster::start(4);
    let (task_id, round) = (get_task_id(0), RoundNumber::FIRST);
    let (process, command) = (cluster.get_process(1), build_release(&genesis, 0, 0));
    process
        .send(&Request::HoldLock(forge_proof(&genesis, 0, &command)))
        .unwrap();
    process
        .send(&Request::SignState(forge_proof(&genesis, 0, &command)))
        .unwrap();
    let refusal = CommandError::ReleaseUndecided.into();
    assert_eq!(
        process.replica.authorize_release(task_id, round),
        Err(refusal)
    );

    let released = cluster.decide(&genesis, command);
    let expected = &describe_release(&genesis, 0, 0);
    assert_eq!(
        cluster
            .get_process(1)
            .replica
            .authorize_release(task_id, round),
        Ok(expected)
    );
    let outcome = cluster.build_outcome(&released, 0, 0);
    cluster.decide(&released, outcome);
    let refusal = CommandError::OtherRound {
        next_round: round.next(),
    }
    .into();
    assert_eq!(
        cluster
            .get_process(1)
            .replica
            .authorize_release(task_id, round),
        Err(refusal)
    );
}

#[test]
fn other_commands_do_not_resample_a_selection_seed() {
    let (mut cluster, genesis) = Cluster::start(4);
    let released = cluster.decide(&genesis, build_release(&genesis, 0, 0));
    let mut delayed = cluster.clone();
    let delayed_state = delayed.finish_round(&released, 1);
    let [direct, delayed] =
        [(cluster, released), (delayed, delayed_state)].map(|(mut cluster, state)| {
            let outcome = cluster.build_outcome(&state, 0, 0);
            get_task(&cluster.decide(&state, outcome), 0).descriptors[7]
        });
    assert_eq!(direct, delayed);
}

/// Known issue: A hostile aggregator can choose among 4 selection seeds for each round, or 15 with six replicas, and
/// among any number with one hostile replica. So it can favour a cohort with more of its own devices.
/// Remedy: Lower `--selection-rate`, raise `--min-member-count`, or add [noise](docs/privacy.md).
#[test]
#[should_panic(expected = "known issue: the selection seed depends on the quorum")]
fn every_quorum_of_shares_gives_the_same_selection_seed() {
    let (mut cluster, genesis) = Cluster::start(4);
    let state = cluster.decide(&genesis, build_release(&genesis, 0, 0));
    let request = Request::GetSeedShare {
        task_id: get_task_id(0),
        round: RoundNumber::FIRST,
    };
    let shares =
        [0, 1, 2, 3].map(|index| cluster.get_process(index).request_vote(&request).unwrap());
    let [first, second] = [&shares[..3], &shares[1..]].map(|shares| {
        let outcome = Command::Outcome {
            outcome: describe_outcome(&state, 0, 0).into(),
            seed_shares: shares.to_vec(),
        };
        get_task(&cluster.clone().decide(&state, outcome), 0).descriptors[7]
    });
    assert_eq!(first.round, second.round);
    assert_eq!(
        first, second,
        "known issue: the selection seed depends on the quorum"
    );
}

#[test]
fn seed_shares_are_given_and_accepted_only_for_the_released_round() {
    let (mut cluster, genesis) = Cluster::start(4);
    let state = cluster.decide(&genesis, build_release(&genesis, 0, 0));
    let (task_id, round) = (get_task_id(0), RoundNumber::FIRST);
    let reply = cluster.get_process(0).send(&Request::GetSeedShare {
        task_id,
        round: round.next(),
    });
    assert_eq!(
        reply,
        Err(CommandError::OtherRound { next_round: round }.into())
    );
    let seed_shares = forge_member_votes(
        &state,
        &SeedShare {
            task_id: get_task_id(1),
            round,
        },
    );
    let outcome = Command::Outcome {
        outcome: describe_outcome(&state, 0, 0).into(),
        seed_shares,
    };
    let error = CommandError::InvalidSeedShares(VoteError::InvalidSignature { signer_index: 0 });
    assert_eq!(cluster.propose(&state, outcome), Some(Err(error.into())));
}

#[test]
fn no_round_exceeds_the_range_of_its_recovery_count() {
    let (mut cluster, genesis) = Cluster::start(4);
    let mut certified = genesis.certified().clone();
    let task = certified.state.tasks.get_mut(&get_task_id(0)).unwrap();
    task.next_round = RoundNumber(ROUNDS_PER_RECOVERY);
    task.descriptors = vec![Descriptor {
        round: task.next_round,
        ..task.descriptors[0]
    }];
    certified.state.log_index = 2 * (ROUNDS_PER_RECOVERY - 1);
    certified.votes = list_platforms(&[0; 3])
        .map(|platform| {
            Vote::sign(
                &certified.state,
                platform.index,
                &platform.derive_voting_key(),
            )
        })
        .collect();
    let state = cluster.finish_round(&genesis.verify_later(&certified).unwrap(), 0);
    let result = cluster.propose(&state, build_release(&state, 0, 0));
    assert_eq!(result, Some(Err(CommandError::RoundsExhausted.into())));
}

#[test]
fn a_release_and_an_outcome_must_fit_the_state() {
    let (mut cluster, genesis) = Cluster::start(4);
    let (task_id, round) = (get_task_id(0), RoundNumber::FIRST);
    let release = Some(describe_release(&genesis, 1, 0));
    let result = genesis.apply_command(&Command::Release {
        task_id,
        round,
        release,
    });
    assert_eq!(result.err(), Some(CommandError::OtherDescriptor));

    let state = cluster.decide(&genesis, build_release(&genesis, 0, 0));
    let cases: [(fn(&mut Outcome), _); 5] = [
        (
            |outcome| outcome.descriptor.seed_count = 6,
            CommandError::OtherDescriptor,
        ),
        (
            |outcome| outcome.version = Version::V2,
            CommandError::OtherDescriptor,
        ),
        (
            |outcome| outcome.previous_digest.0[0] = 1,
            CommandError::OtherPreviousDigest,
        ),
        (
            |outcome| {
                outcome.verdict = Verdict::Aborted {
                    reason: AbortReason::StorageLost,
                    released: None,
                }
            },
            CommandError::ContradictsRelease,
        ),
        (
            |outcome| outcome.verdict = PUBLISHED,
            CommandError::ContradictsRelease,
        ),
    ];
    for (alter, error) in cases {
        let mut outcome = Box::new(describe_outcome(&state, 0, 0));
        alter(&mut outcome);
        let seed_shares = forge_member_votes(&state, &SeedShare { task_id, round });
        assert_eq!(
            state
                .apply_command(&Command::Outcome {
                    outcome,
                    seed_shares
                })
                .err(),
            Some(error)
        );
    }
}

const PUBLISHED: Verdict = Verdict::Published {
    binding: SumBinding::V3 {
        row_sums_digest: Digest([0; 32]),
        rows_digest: Digest([0; 32]),
    },
    sum_digest: Digest([0; 32]),
};

#[test]
fn a_round_that_releases_nothing_can_only_be_aborted() {
    let (mut cluster, genesis) = Cluster::start(4);
    let (task_id, round) = (get_task_id(0), RoundNumber::FIRST);
    let state = cluster.decide(
        &genesis,
        Command::Release {
            task_id,
            round,
            release: None,
        },
    );
    let result = cluster
        .get_process(0)
        .replica
        .authorize_release(task_id, round);
    assert_eq!(result, Err(CommandError::NoRelease.into()));
    let result = cluster.propose(&state, build_release(&state, 0, 0));
    assert_eq!(result, Some(Err(CommandError::ReleaseDecided.into())));

    let abort = cluster.build_outcome(&state, 0, 0);
    let mut publication = abort.clone();
    if let Command::Outcome { outcome, .. } = &mut publication {
        outcome.verdict = PUBLISHED;
    }
    assert_eq!(
        state.apply_command(&publication).err(),
        Some(CommandError::ContradictsRelease)
    );
    cluster.decide(&state, abort);
}

fn build_group(mut commands: [Command; 2]) -> Command {
    commands.sort_by_key(Command::find_round_task);
    Command::Group(commands.into())
}

#[test]
fn a_group_has_the_effect_of_its_commands_in_order() {
    let (mut cluster, mut state) = Cluster::start(6);
    for has_releases in [false, true] {
        let group = build_group([0, 1].map(|task_index| match has_releases {
            false => build_release(&state, task_index, 0),
            true => cluster.build_outcome(&state, task_index, 0),
        }));
        let expected = (group.list_parts().iter()).fold(state.clone(), |state, command| {
            let certified = forge_certified_state(&state.apply_command(command).unwrap());
            state.verify_later(&certified).unwrap()
        });
        let log_index = state.state().log_index + 1;
        state = cluster.decide(&state, group);
        let expected = LogState {
            log_index,
            ..expected.state().clone()
        };
        assert_eq!(*state.state(), expected);
    }
    assert_eq!(state.certified().outcomes.len(), 2);
    VerifiedState::verify(&build_anchor(6), state.certified()).unwrap();
}

#[test]
fn a_group_is_refused_if_the_log_or_the_host_refuses_any_command() {
    let (mut cluster, genesis) = Cluster::start(4);
    for task_index in [0, 1] {
        let early_outcome = cluster.build_outcome(&genesis, task_index, 0);
        let group = build_group([early_outcome, build_release(&genesis, 1 - task_index, 0)]);
        let error = CommandError::ReleaseUndecided;
        assert_eq!(cluster.propose(&genesis, group), Some(Err(error.into())));
    }
    let releases = [0, 1].map(|task_index| build_release(&genesis, task_index, 1));
    let released = cluster.decide(&genesis, build_group(releases));
    for unjustified_index in [0, 1] {
        let group = build_group([0, 1].map(|task_index| {
            cluster.build_outcome(
                &released,
                task_index,
                (task_index != unjustified_index).into(),
            )
        }));
        let refusal = Refusal::InvalidPayload("unjustified".to_owned());
        assert_eq!(cluster.propose(&released, group), Some(Err(refusal)));
    }
}

#[test]
fn a_group_has_only_releases_and_outcomes_of_ascending_tasks() {
    let (_, genesis) = Cluster::start(4);
    let group = build_group([0, 1].map(|task_index| build_release(&genesis, task_index, 0)));
    let decode_command = |command| borsh::from_slice::<Command>(&borsh::to_vec(&command).unwrap());
    assert_eq!(decode_command(group.clone()).unwrap(), group);
    let [first, second] = [0, 1].map(|index| group.list_parts()[index].clone());
    let released = forge_certified_state(
        &genesis
            .apply_command(&build_release(&genesis, 0, 0))
            .unwrap(),
    );
    let outcome =
        build_next_abort_command(&genesis.verify_later(&released).unwrap(), get_task_id(0));
    for (commands, is_decoded) in [
        (vec![], true),
        (vec![first.clone()], true),
        (vec![second, first.clone()], true),
        (vec![build_release(&genesis, 0, 0), outcome], true),
        (vec![first.clone(); MAX_TASK_COUNT + 1], false),
        (
            vec![first.clone(), Command::DeleteTask(get_task_id(0))],
            false,
        ),
        (vec![first, group.clone()], false),
    ] {
        let group = Command::Group(commands);
        assert_eq!(
            genesis.apply_command(&group).err(),
            Some(CommandError::InvalidGroup)
        );
        assert_eq!(decode_command(group).is_ok(), is_decoded);
    }
}
