//! A model check of the real state machine against a hostile aggregator.
//!
//! The scenarios that expect a violation show that the model can find one, that each rule is needed,
//! and where the limits in `docs/enclave.md` are. Run with `--nocapture` for the number of states.
//! Scenarios with faults decide outcomes, which follow the same rules as releases but need no entries.

#[path = "../common/mod.rs"]
mod common;
mod epochs;
mod properties;
mod replicas;
mod system;

use std::time::Instant;

use properties::{AGREEMENT, DISCLOSURE, LIVENESS, LOCKED, LOCKING, VALIDITY};
use replicas::Choice::{Abort, AbortAfterRelease, NoSet, OtherSum, SecondAbort, Set, TooFew};
use replicas::{Choice, Proposal};
use stateright::{Checker, HasDiscoveries, Model};
use system::Fault::{self, Clone, Replace, Restart, RollBack, Wipe};
use system::{Scenario, Weakening};

/// Two conflicting decisions are either in one ballot or in two.
const SAME_BALLOT: &[Proposal] = &[Proposal(Abort(0), 0), Proposal(Abort(1), 0)];
const LATER_BALLOT: &[Proposal] = &[Proposal(Abort(0), 0), Proposal(Abort(1), 1)];

#[test]
fn split_votes_never_halt_a_round() {
    let three_values = [0, 1, 2].map(|count| Proposal(Abort(count), 0));
    let two_ballots =
        [(0, 0), (1, 0), (0, 1), (1, 1)].map(|(count, ballot)| Proposal(Abort(count), ballot));
    let three_ballots =
        [(0, 0), (1, 1), (0, 2)].map(|(count, ballot)| Proposal(Abort(count), ballot));
    for proposals in [&three_values[..], &two_ballots, &three_ballots] {
        assert_correct(build_scenario(proposals, &[]));
    }
    assert_violation(
        build_scenario(&three_values, &[]),
        Some(Weakening::NoBallots),
        LIVENESS,
    );
}

#[test]
fn any_single_fault_is_tolerated() {
    for fault in [Restart(0), Wipe(0), RollBack(0), Replace(0), Clone(0)] {
        assert_tolerated(&[fault]);
    }
    assert_violation(
        build_scenario(SAME_BALLOT, &[]),
        Some(Weakening::QuorumOfTwo),
        AGREEMENT,
    );
}

#[test]
fn successive_wipes_are_tolerated_only_with_fencing() {
    assert_fencing_is_needed(&[Wipe(0), Wipe(1)]);
}

#[test]
fn two_replacements_beside_their_old_processes_are_tolerated_only_with_fencing() {
    assert_fencing_is_needed(&[Replace(0), Replace(1)]);
}

#[test]
#[ignore = "takes minutes"]
fn two_replacements_and_a_wipe_are_tolerated() {
    let faults = [Replace(0), Replace(1), Wipe(2)];
    assert_correct(Scenario {
        are_faults_first: true,
        checks_liveness: false,
        ..build_reduced_scenario(SAME_BALLOT, &faults)
    });
}

#[test]
fn lock_alone_is_no_decision() {
    assert_violation(
        build_scenario(LATER_BALLOT, &[]),
        Some(Weakening::NoHold),
        AGREEMENT,
    );
}

#[test]
fn faults_beyond_the_stated_limits_are_unsafe() {
    let rollbacks = build_reduced_scenario(LATER_BALLOT, &[RollBack(0), RollBack(1)]);
    assert_violation(rollbacks, Some(Weakening::OverlappingRollbacks), LOCKING);
    assert_violation(
        build_reduced_scenario(LATER_BALLOT, &[Clone(0), Clone(1)]),
        None,
        LOCKING,
    );
}

#[test]
fn one_set_or_none_is_released() {
    let sets = [999, 1_000, 1_001].map(|count| Set { round: 1, count });
    let choices = sets.into_iter().chain([NoSet, TooFew]);
    assert_correct(Scenario {
        proposals: choices.map(|choice| Proposal(choice, 0)).collect(),
        ..Scenario::default()
    });
}

#[test]
fn one_set_is_released_for_one_masked_sum() {
    let set = Set {
        round: 1,
        count: 1_000,
    };
    assert_correct(Scenario {
        proposals: vec![
            Proposal(set, 0),
            Proposal(OtherSum, 0),
            Proposal(OtherSum, 1),
        ],
        ..Scenario::default()
    });
}

#[test]
fn abort_that_names_no_set_excludes_an_earlier_or_later_release() {
    assert_release_decision_is_needed(Abort(0));
}

#[test]
fn abort_names_only_a_released_set() {
    assert_release_decision_is_needed(AbortAfterRelease);
}

#[test]
fn second_round_gets_votes_only_after_the_first_outcome() {
    assert_correct(build_two_round_scenario(&[]));
}

#[test]
#[ignore = "takes minutes"]
fn second_round_gets_votes_only_after_the_first_outcome_despite_a_wipe() {
    let mut scenario = build_two_round_scenario(&[Wipe(0)]);
    scenario
        .proposals
        .retain(|proposal| proposal.0.is_outcome());
    assert_correct(scenario);
}

#[test]
#[ignore = "takes minutes"]
fn successive_wipes_are_tolerated_without_the_reduction() {
    assert_tolerated(&[Wipe(0), Wipe(1)]);
    assert_tolerated(&[Wipe(0), Wipe(0)]);
}

#[test]
#[ignore = "takes minutes"]
fn two_replacements_are_tolerated_without_the_reduction() {
    assert_tolerated(&[Replace(0), Replace(1)]);
}

#[test]
#[ignore = "takes minutes"]
fn mixed_faults_are_tolerated() {
    for faults in [
        [RollBack(0), RollBack(1)],
        [Replace(0), Wipe(1)],
        [Wipe(0), Replace(1)],
        [Replace(0), RollBack(1)],
        [Clone(0), Restart(1)],
    ] {
        for proposals in [SAME_BALLOT, LATER_BALLOT] {
            assert_correct(build_reduced_scenario(proposals, &faults));
        }
    }
}

fn build_scenario(proposals: &[Proposal], faults: &[Fault]) -> Scenario {
    Scenario {
        proposals: proposals.to_vec(),
        faults: faults.to_vec(),
        checks_liveness: true,
        ..Scenario::default()
    }
}

fn build_reduced_scenario(proposals: &[Proposal], faults: &[Fault]) -> Scenario {
    Scenario {
        is_reduced: true,
        ..build_scenario(proposals, faults)
    }
}

/// Two chains of outcomes compete, and a release of round 2 is requested at any time.
fn build_two_round_scenario(faults: &[Fault]) -> Scenario {
    let second_set = Set {
        round: 2,
        count: 1_000,
    };
    let choices = [
        Abort(0),
        Abort(1),
        second_set,
        SecondAbort(0),
        SecondAbort(1),
    ];
    Scenario {
        proposals: choices.map(|choice| Proposal(choice, 0)).into(),
        faults: faults.to_vec(),
        can_adopt_outcomes: true,
        ..Scenario::default()
    }
}

fn assert_tolerated(faults: &[Fault]) {
    for proposals in [SAME_BALLOT, LATER_BALLOT] {
        assert_correct(build_scenario(proposals, faults));
    }
}

fn assert_correct(scenario: Scenario) {
    let checker = run_checker(scenario, HasDiscoveries::AnyFailures);
    for property in [AGREEMENT, LOCKING, VALIDITY, DISCLOSURE, LIVENESS] {
        checker.assert_no_discovery(property);
    }
    checker.assert_any_discovery(LOCKED);
}

fn assert_fencing_is_needed(faults: &[Fault]) {
    for proposals in [SAME_BALLOT, LATER_BALLOT] {
        assert_correct(build_reduced_scenario(proposals, faults));
        assert_violation(
            build_reduced_scenario(proposals, faults),
            Some(Weakening::NoFencing),
            LOCKING,
        );
    }
}

fn assert_release_decision_is_needed(abort: Choice) {
    let set = Set {
        round: 1,
        count: 1_000,
    };
    let create_scenario = |first, second| Scenario {
        proposals: vec![Proposal(first, 0), Proposal(second, 1), Proposal(abort, 0)],
        ..Scenario::default()
    };
    assert_correct(create_scenario(set, NoSet));
    assert_correct(create_scenario(NoSet, set));
    assert_violation(
        create_scenario(set, NoSet),
        Some(Weakening::UndecidedRelease),
        DISCLOSURE,
    );
}

fn assert_violation(scenario: Scenario, weakening: Option<Weakening>, property: &'static str) {
    let scenario = Scenario {
        weakening,
        checks_liveness: property == LIVENESS,
        ..scenario
    };
    run_checker(scenario, HasDiscoveries::AnyOf([property].into())).assert_any_discovery(property);
}

fn run_checker(scenario: Scenario, end_condition: HasDiscoveries) -> impl Checker<Scenario> {
    let name = format!(
        "{:?}",
        (&scenario.faults, scenario.weakening, &scenario.proposals)
    );
    let start = Instant::now();
    let checker = scenario
        .checker()
        .finish_when(end_condition)
        .spawn_dfs()
        .join();
    println!(
        "{name}: {} states in {:.1?}",
        checker.unique_state_count(),
        start.elapsed()
    );
    checker
}
