//! Retired receipt keys: each keeps its exact last rounds, and leaves room in the policy.

use std::collections::BTreeMap;

use onesum_protocol::*;

use crate::scenario::FIXTURE;

type Positions = BTreeMap<TaskId, TaskPosition>;

fn define_task(creation_index: u64) -> catalogue::TaskVersion {
    FIXTURE.define_task(creation_index, "de", |_| {})
}

fn compute_task_id(creation_index: u64) -> TaskId {
    let first = define_task(1).definition;
    match creation_index {
        0 => FIXTURE.trust.task.id(),
        _ => TaskId::compute(first.first_spec_digest, creation_index, first.link_digest),
    }
}

/// Lists the first task, then `ended_count` that ended in round 8, and then the other live ones, which are in `round`.
pub fn list_positions(live_count: u64, ended_count: u64, round: RoundNumber) -> Positions {
    Positions::from_iter((0..live_count + ended_count).map(|creation_index| {
        let has_ended = (1..=ended_count).contains(&creation_index);
        let position = TaskPosition {
            creation_index,
            round: if has_ended { RoundNumber(8) } else { round },
            has_ended,
        };
        (compute_task_id(creation_index), position)
    }))
}

/// Retires the receipt key of [`FIXTURE`] in favour of the trainer's key.
pub fn retire_fixture_key(policy: &mut Policy, positions: &Positions) {
    let key = FIXTURE.trainer_key.public_key();
    policy.add_receipt_key(key);
    policy.retire_receipt_keys(key, positions);
}

/// Retires one key in each round up to `last_round`. The key at each index is retired in the round after that index.
fn retire_keys(ended_count: u64, last_round: u64) -> (Policy, Vec<PublicKey>) {
    let mut policy = FIXTURE.trust.draft_policy();
    let mut keys = FIXTURE.trust.receipt_keys.clone();
    let mut positions = list_positions(MAX_TASK_COUNT as u64, ended_count, RoundNumber::FIRST);
    for round in (1..=last_round).map(RoundNumber) {
        (positions.values_mut().filter(|task| !task.has_ended)).for_each(|task| task.round = round);
        let key = SigningKey::from_seed(&[round.0 as u8; 32]).public_key();
        policy.add_receipt_key(key);
        policy.retire_receipt_keys(key, &positions);
        keys.push(key);
    }
    (policy, keys)
}

/// Verifies `policy`, and returns the trust of the task at `creation_index` under it.
fn verify_policy(policy: &Policy, creation_index: u64) -> Trust {
    let deployment = FIXTURE.set_policy(|draft| *draft = policy.clone());
    match creation_index {
        0 => deployment.trust,
        _ => (deployment.for_versions(&[define_task(creation_index)])).trust,
    }
}

/// Applies the rule of release 0.5.0, which knows no retirement table.
fn is_counted_without_table(policy: &Policy, key: PublicKey, index: u64, round: u64) -> bool {
    let later_keys = (policy.receipt_keys.iter()).skip_while(|one| one.key != key);
    let mut lists = later_keys.filter_map(|one| one.last_rounds.as_ref());
    let list = lists.find(|list| !list.is_empty());
    list.and_then(|list| list.get(&compute_task_id(index))) >= Some(&RoundNumber(round))
}

#[test]
fn a_retired_receipt_key_stays_retired_after_later_retirements() {
    let (policy, keys) = retire_keys(0, 60);
    for creation_index in [0, 1, 63] {
        let trust = verify_policy(&policy, creation_index);
        for (index, round) in (1..=61).enumerate() {
            assert_eq!(trust.list_receipt_keys(RoundNumber(round)), keys[index..]);
        }
        for (&key, round) in keys[..60].iter().zip(1..) {
            assert!(is_counted_without_table(
                &policy,
                key,
                creation_index,
                round
            ));
        }
    }
    let later_task = verify_policy(&policy, 64);
    assert_eq!(later_task.list_receipt_keys(RoundNumber::FIRST), keys[60..]);
    assert_eq!(later_task.list_known_receipt_keys(), keys);
}

#[test]
fn a_receipt_key_can_be_retired_after_thousands_of_tasks() {
    let (policy, keys) = retire_keys(3_000, 3);
    for creation_index in [1, 3_000] {
        let trust = verify_policy(&policy, creation_index);
        assert_eq!(trust.list_receipt_keys(RoundNumber(8)), keys);
    }
    let live_task = verify_policy(&policy, 3_001);
    assert_eq!(live_task.list_receipt_keys(RoundNumber(2)), keys[1..]);
    // The list for earlier clients has the live tasks, and those that were created last.
    for creation_index in [0, 2_300, 3_000, 3_063] {
        assert!(is_counted_without_table(
            &policy,
            keys[0],
            creation_index,
            1
        ));
    }
    assert!(!is_counted_without_table(&policy, keys[2], 3_001, 4));
}

#[test]
fn a_full_policy_drops_its_oldest_keys_and_extends_none() {
    let (policy, keys) = retire_keys(100, 100);
    let trust = verify_policy(&policy, 0);
    let first_index = keys.len() - trust.list_receipt_keys(RoundNumber::FIRST).len();
    assert!((1..=40).contains(&first_index), "{first_index}");
    for (index, round) in (1..=101).enumerate() {
        let expected = &keys[index.max(first_index)..];
        assert_eq!(trust.list_receipt_keys(RoundNumber(round)), expected);
    }
}

#[test]
fn revocations_displace_the_lists_of_a_full_policy() {
    let (mut policy, keys) = retire_keys(1_024, 8);
    policy.revoked_certificates = vec![[7; 20]; 1_300];
    policy.shrink_to_limit();
    for creation_index in [0, 1_087] {
        let trust = verify_policy(&policy, creation_index);
        assert_eq!(trust.list_receipt_keys(RoundNumber(1)), keys);
        assert_eq!(trust.list_receipt_keys(RoundNumber(2)), keys[1..]);
        assert!(is_counted_without_table(
            &policy,
            keys[7],
            creation_index,
            8
        ));
    }
    let ended_task = verify_policy(&policy, 1);
    assert_eq!(ended_task.list_receipt_keys(RoundNumber(8)), keys);
}

#[test]
fn a_retirement_keeps_the_rounds_of_the_keys_that_release_0_5_retired() {
    let keys = [1, 2, 3, 4].map(|byte| SigningKey::from_seed(&[byte; 32]).public_key());
    let mut policy = FIXTURE.trust.draft_policy();
    policy.receipt_keys = keys.map(ReceiptKey::from).into();
    let listed = [0, 1].map(|index| (compute_task_id(index), RoundNumber(5)));
    policy.receipt_keys[0].last_rounds = Some(BTreeMap::new());
    policy.receipt_keys[1].last_rounds = Some(listed.into());
    // The tasks at indexes 1 and 2 have ended since, and only the first of them is listed.
    policy.retire_receipt_keys(keys[3], &list_positions(1, 2, RoundNumber(20)));
    let repeated = policy.clone();
    policy.retire_receipt_keys(keys[3], &list_positions(1, 2, RoundNumber(30)));
    assert_eq!(policy, repeated);
    for (creation_index, round, first_index) in [
        (0, 5, 0),
        (0, 6, 2),
        (0, 20, 2),
        (0, 21, 3),
        (1, 5, 0),
        (1, 6, 2),
        (2, 1, 2),
        (3, 1, 3),
    ] {
        let trust = verify_policy(&policy, creation_index);
        let counted = trust.list_receipt_keys(RoundNumber(round));
        assert_eq!(counted, keys[first_index..], "{creation_index} {round}");
    }
}
