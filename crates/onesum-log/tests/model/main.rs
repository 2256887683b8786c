//! Model-checks the real state machine against a hostile aggregator.
//!
//! `design_*` tests expect no violation. `control_*` tests remove one rule and expect one.
//! `limit_*` tests show faults that the design does not tolerate.
//! `-- --nocapture` prints the state counts and counterexamples, and `-- --ignored` runs larger bounds.

#[path = "../common/mod.rs"]
mod common;
mod executor;
mod progress;
mod scenario;
mod system;

use stateright::{Checker, HasDiscoveries, Model};

use crate::scenario::Fault::{self, *};
use crate::scenario::Weakening::{self, *};
use crate::scenario::{RosterPlan, Scenario};
use crate::system::{LogModel, ONE_OUTCOME, ONE_RELEASE, PROGRESS};

const GROWTH: RosterPlan = RosterPlan {
    generations: &[0; 6],
    is_hostile: false,
};
const REPLACEMENT: RosterPlan = RosterPlan {
    generations: &[0, 1, 0, 0],
    is_hostile: false,
};

/// Four replicas, of which one is hostile. Disks are lost at any step.
fn build_hostile_scenario(faults: &[Fault], ballot_count: u8, index_count: u64) -> Scenario {
    Scenario {
        replica_count: 4,
        has_hostile_replica: true,
        faults: faults.to_vec(),
        limits_disk_losses: false,
        max_recovery_attempts: 0,
        roster_plan: None,
        has_created_tasks: false,
        has_single_acks: false,
        ballot_count,
        index_count,
        weakening: None,
    }
}

/// Four honest replicas, which must finish the round without a recovery.
fn build_honest_scenario(faults: &[Fault], index_count: u64) -> Scenario {
    Scenario {
        has_hostile_replica: false,
        limits_disk_losses: true,
        ..build_hostile_scenario(faults, 1, index_count)
    }
}

fn build_recovery_scenario(faults: &[Fault]) -> Scenario {
    Scenario {
        max_recovery_attempts: 2,
        ..build_hostile_scenario(faults, 1, 2)
    }
}

fn build_hostile_roster_scenario() -> Scenario {
    let roster_plan = Some(RosterPlan {
        is_hostile: true,
        ..REPLACEMENT
    });
    Scenario {
        roster_plan,
        ..build_hostile_scenario(&[], 1, 2)
    }
}

fn assert_correct(scenario: Scenario) {
    let checker = (LogModel::new(scenario).checker())
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    let progress_count = checker.model().progress.lock().unwrap().results.len();
    println!(
        "{} states, {progress_count} progress steps",
        checker.unique_state_count()
    );
    checker.assert_properties();
}

fn assert_violation(scenario: Scenario, weakening: Option<Weakening>, property: &'static str) {
    let checker = (LogModel::new(Scenario {
        weakening,
        ..scenario
    })
    .checker())
    .finish_when(HasDiscoveries::AnyOf([property].into()))
    .spawn_bfs()
    .join();
    let actions = checker.assert_any_discovery(property).into_actions();
    println!("violates \"{property}\" in {} steps", actions.len());
    actions.iter().for_each(|action| println!("    {action:?}"));
}

#[test]
fn design_single_acks_in_two_ballots() {
    assert_correct(Scenario {
        has_single_acks: true,
        ..build_hostile_scenario(&[], 2, 1)
    });
}

#[test]
fn design_file_copy_and_restart() {
    assert_correct(build_hostile_scenario(&[CopyDisk(1), RestartAll], 1, 2));
}

#[test]
fn design_lost_disk_in_two_ballots() {
    assert_correct(build_hostile_scenario(&[LoseDisk(1)], 2, 1));
}

#[test]
fn design_two_lost_disks_need_no_recovery() {
    assert_correct(build_honest_scenario(&[LoseDisk(1), LoseDisk(2)], 2));
}

#[test]
fn design_two_recoveries_with_one_count() {
    assert_correct(Scenario {
        index_count: 1,
        ..build_recovery_scenario(&[CopyDisk(1)])
    });
}

#[test]
#[ignore = "larger bounds"]
fn design_recovery_beside_a_running_original() {
    assert_correct(build_recovery_scenario(&[CopyDisk(1)]));
}

#[test]
fn design_task_commands_compete_in_two_ballots() {
    assert_correct(Scenario {
        has_created_tasks: true,
        ..build_hostile_scenario(&[], 2, 1)
    });
}

#[test]
fn design_task_commands_follow_each_other() {
    assert_correct(Scenario {
        has_created_tasks: true,
        ..build_hostile_scenario(&[], 1, 2)
    });
}

#[test]
#[ignore = "larger bounds"]
fn design_task_commands_with_a_lost_disk() {
    assert_correct(Scenario {
        has_created_tasks: true,
        ..build_hostile_scenario(&[LoseDisk(1)], 1, 2)
    });
}

#[test]
fn design_growth_to_six() {
    assert_correct(Scenario {
        roster_plan: Some(GROWTH),
        limits_disk_losses: true,
        ..build_hostile_scenario(&[], 1, 2)
    });
}

#[test]
fn design_owners_cannot_replace_a_replica() {
    assert_correct(build_hostile_roster_scenario());
}

#[test]
#[ignore = "larger bounds"]
fn design_single_acks_with_competing_joins() {
    assert_correct(Scenario {
        has_single_acks: true,
        ..build_hostile_scenario(&[CopyDisk(1), LoseDisk(2)], 2, 1)
    });
}

#[test]
#[ignore = "larger bounds"]
fn design_single_acks_across_an_epoch_change() {
    assert_correct(Scenario {
        has_single_acks: true,
        ..build_hostile_scenario(&[CopyDisk(1), LoseDisk(2)], 1, 2)
    });
}

#[test]
#[ignore = "larger bounds"]
fn design_two_ballots_across_an_epoch_change() {
    assert_correct(build_hostile_scenario(&[CopyDisk(1), LoseDisk(2)], 2, 2));
}

#[test]
#[ignore = "larger bounds"]
fn design_every_honest_disk_is_lost() {
    assert_correct(build_hostile_scenario(
        &[LoseDisk(1), LoseDisk(2), RestartAll, LoseDisk(3)],
        1,
        4,
    ));
}

#[test]
#[ignore = "larger bounds"]
fn design_removed_replicas_keep_running() {
    assert_correct(build_hostile_scenario(
        &[CopyDisk(1), CopyDisk(1), CopyDisk(2)],
        1,
        3,
    ));
}

#[test]
#[ignore = "larger bounds"]
fn design_successive_disk_losses_need_no_recovery() {
    assert_correct(build_honest_scenario(
        &[LoseDisk(1), LoseDisk(2), RestartAll, LoseDisk(3)],
        4,
    ));
}

#[test]
#[ignore = "larger bounds"]
fn design_joining_replica_loses_its_disk() {
    assert_correct(build_honest_scenario(
        &[LoseDisk(1), LoseDisk(1), LoseDisk(2)],
        3,
    ));
}

#[test]
#[ignore = "larger bounds"]
fn design_six_replicas_lose_a_zone() {
    assert_correct(Scenario {
        replica_count: 6,
        ..build_honest_scenario(&[LoseDisk(4), LoseDisk(5), RestartAll], 2)
    });
}

#[test]
#[ignore = "larger bounds"]
fn design_six_replicas_with_a_hostile_one_need_no_recovery() {
    assert_correct(Scenario {
        replica_count: 6,
        limits_disk_losses: true,
        ..build_hostile_scenario(&[LoseDisk(1)], 1, 2)
    });
}

#[test]
#[ignore = "larger bounds"]
fn design_competing_recoveries_after_two_disk_losses() {
    assert_correct(build_recovery_scenario(&[LoseDisk(1), LoseDisk(2)]));
}

#[test]
#[ignore = "larger bounds"]
fn design_growth_with_a_lost_disk() {
    assert_correct(Scenario {
        roster_plan: Some(GROWTH),
        ..build_honest_scenario(&[LoseDisk(1)], 2)
    });
}

#[test]
#[ignore = "larger bounds"]
fn design_replacement_with_a_lost_disk() {
    assert_correct(Scenario {
        roster_plan: Some(REPLACEMENT),
        ..build_honest_scenario(&[LoseDisk(2)], 2)
    });
}

#[test]
fn control_derived_ballot_key() {
    for property in [ONE_RELEASE, ONE_OUTCOME] {
        assert_violation(
            build_hostile_scenario(&[LoseDisk(1)], 1, 2),
            Some(DerivedBallotKey),
            property,
        );
    }
}

#[test]
fn control_volatile_votes() {
    assert_violation(
        build_hostile_scenario(&[RestartAll], 1, 1),
        Some(VolatileVotes),
        ONE_RELEASE,
    );
}

#[test]
fn control_volatile_ballot_key() {
    assert_violation(
        build_honest_scenario(&[RestartAll], 1),
        Some(VolatileBallotKey),
        PROGRESS,
    );
}

#[test]
fn control_no_membership_check() {
    assert_violation(
        build_hostile_scenario(&[CopyDisk(1)], 1, 2),
        Some(NoMembershipCheck),
        ONE_RELEASE,
    );
}

#[test]
fn control_no_hold_phase() {
    assert_violation(
        build_hostile_scenario(&[], 2, 1),
        Some(NoHoldPhase),
        ONE_RELEASE,
    );
}

#[test]
fn control_replayable_offer() {
    assert_violation(
        build_honest_scenario(&[LoseDisk(1), LoseDisk(1), LoseDisk(2)], 2),
        Some(ReplayableOffer),
        PROGRESS,
    );
}

#[test]
fn control_no_permit() {
    assert_violation(build_hostile_roster_scenario(), Some(NoPermit), ONE_RELEASE);
}

#[test]
fn limit_cloned_volume_counts_as_a_hostile_replica() {
    assert_correct(build_honest_scenario(&[CloneVolume(1)], 1));
    assert_violation(
        build_hostile_scenario(&[CloneVolume(1)], 1, 1),
        None,
        ONE_RELEASE,
    );
}

#[test]
#[ignore = "larger bounds"]
fn limit_recovery_count_is_permitted_twice_after_all_honest_disks_are_lost() {
    assert_violation(
        build_recovery_scenario(&[LoseDisk(1), LoseDisk(2), LoseDisk(3)]),
        None,
        ONE_RELEASE,
    );
}
