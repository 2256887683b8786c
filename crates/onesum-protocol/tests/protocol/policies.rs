//! Policies, and the rule that a device never lowers its own.

use onesum_protocol::testing::Fixture;
use onesum_protocol::*;

use crate::case::{Case, Hex, Step, alter};
use crate::chain_cases::{ChainInput, offer_chain};
use crate::scenario::{ABORTED, FIXTURE, ROUND};

/// Adds the trainer's key as a receipt key, and retires the first after round 1.
pub fn rotate_receipt_key(policy: &mut Policy) {
    policy.receipt_keys[0].last_rounds = Some([(ROUND.task().id(), RoundNumber::FIRST)].into());
    policy
        .receipt_keys
        .push(FIXTURE.trainer_key.public_key().into());
}

fn replace_owners(next: &mut Fixture) {
    next.owner_keys = [1, 2, 3].map(|byte| SigningKey::from_seed(&[byte; 32]));
}

pub fn build_cases() -> Vec<Case<ChainInput>> {
    let offer_policy = |fixture: &Fixture, signed| ChainInput {
        genesis_digest: None,
        epochs: Hex::encode(&fixture.trust.task.to_chain().with_policy(Some(signed))),
        ..offer_chain(&FIXTURE, &FIXTURE)
    };
    let sign = |edit: fn(&mut Policy)| offer_policy(&FIXTURE, FIXTURE.sign_policy(edit));
    let valid = FIXTURE.sign_policy(|policy| {
        rotate_receipt_key(policy);
        policy.revoked_certificates.push([7; 20]);
    });
    let changed = FIXTURE.change_roster(None, replace_owners);
    let by_old_owners = FIXTURE
        .with_trust(changed.trust.clone())
        .sign_policy(|_| ());
    let reject = |name, input| Case::reject(name, Step::Policy, input);
    vec![
        Case::accept("policy", offer_policy(&FIXTURE, valid.clone())),
        Case::accept(
            "policy from before a change of owners",
            offer_policy(&changed, valid.clone()),
        ),
        reject(
            "altered policy",
            offer_policy(&FIXTURE, alter(&valid, |signed| signed.policy.version += 1)),
        ),
        reject(
            "policy of one owner",
            offer_policy(
                &FIXTURE,
                alter(&valid, |signed| signed.owner_votes.truncate(1)),
            ),
        ),
        reject(
            "policy of removed owners under the new link",
            offer_policy(&changed, by_old_owners),
        ),
        reject(
            "policy of an unknown link",
            offer_policy(&FIXTURE, changed.sign_policy(|_| ())),
        ),
        reject(
            "policy without a receipt key",
            sign(|policy| policy.receipt_keys.clear()),
        ),
        reject(
            "policy with a weak receipt key",
            sign(|policy| policy.receipt_keys.push(PublicKey([0; 32]).into())),
        ),
    ]
}

#[test]
fn retired_receipt_keys_of_many_tasks_fit_the_policy_and_keep_their_rounds() {
    use onesum_protocol::{Digest, SigningKey, TaskId};
    let fixture = Fixture::new(1);
    let task_ids = (1..64).map(|byte| TaskId(Digest([byte; 32])));
    let task_ids = task_ids.chain([fixture.trust.task.id()]);
    let mut policy = fixture.trust.draft_policy();
    // The key at each index is retired in the round after that index.
    for round in (1..=40).map(RoundNumber) {
        let key = SigningKey::generate().public_key();
        policy.add_receipt_key(key);
        policy.retire_receipt_keys(key, &task_ids.clone().map(|id| (id, round)).collect());
    }
    let keys = Vec::from_iter(policy.receipt_keys.iter().map(|one| one.key));
    let trust = fixture.set_policy(|draft| *draft = policy.clone()).trust;
    for (round, key) in (1..).map(RoundNumber).zip(&keys) {
        assert!(trust.list_receipt_keys(round).contains(key), "{round}");
    }
    // No key returns for a round after the five latest retirements began.
    for index in 36..=40 {
        let round = RoundNumber(index as u64 + 1);
        assert_eq!(trust.list_receipt_keys(round), keys[index..]);
    }
}

/// Retires the newest receipt key of `policy` in `round` of each of `task_count` tasks, which include that of [`FIXTURE`].
fn retire_newest_key(policy: &mut Policy, task_count: u32, round: RoundNumber) {
    let task_ids = (1..task_count).map(|index| TaskId(Digest::hash_bytes(&index.to_le_bytes())));
    let task_ids = task_ids.chain([FIXTURE.trust.task.id()]);
    let key = SigningKey::generate().public_key();
    policy.add_receipt_key(key);
    policy.retire_receipt_keys(key, &task_ids.map(|id| (id, round)).collect());
}

/// Known issue: With dozens of tasks, the policy keeps the exact end of only the latest retired receipt keys. The thief
/// of an earlier one can forge receipts for rounds up to a later retirement.
/// Remedy: Compare a disputed receipt's round with the time at which its key was retired.
#[test]
#[should_panic(expected = "known issue: a retired key counts in a later round")]
fn a_retired_receipt_key_stays_retired_after_later_retirements() {
    let mut policy = FIXTURE.trust.draft_policy();
    let first_key = policy.receipt_keys[0].key;
    let is_counted = |policy: &Policy| {
        let trust = FIXTURE.set_policy(|draft| *draft = policy.clone()).trust;
        trust.list_receipt_keys(RoundNumber(2)).contains(&first_key)
    };
    retire_newest_key(&mut policy, MAX_TASK_COUNT as u32, RoundNumber::FIRST);
    assert!(!is_counted(&policy));
    for round in (2..=10).map(RoundNumber) {
        retire_newest_key(&mut policy, MAX_TASK_COUNT as u32, round);
    }
    assert!(
        !is_counted(&policy),
        "known issue: a retired key counts in a later round"
    );
}

/// Known issue: The policy lists every task that ever existed for each retired receipt key, and holds 32 KiB. So no key
/// can be retired after about 800 created tasks, and a policy that is nearly full refuses `onesum revoke-node`.
/// Remedy: Reshape tasks instead of creating new ones. `onesum remove-delegate` frees some room.
#[test]
#[should_panic(expected = "known issue: the retirement overfills the policy")]
fn a_receipt_key_can_be_retired_after_1024_tasks() {
    let retire_key = |task_count| {
        let signed =
            FIXTURE.sign_policy(|policy| retire_newest_key(policy, task_count, RoundNumber::FIRST));
        signed.verify(ROUND.task().links())
    };
    assert_eq!(retire_key(MAX_TASK_COUNT as u32), Ok(()));
    let result = retire_key(1_024);
    assert!(
        !matches!(result, Err(PolicyError::TooLarge(_))),
        "known issue: the retirement overfills the policy"
    );
    result.unwrap();
}

#[test]
fn an_oversized_policy_is_refused() {
    let signed = FIXTURE.sign_policy(|policy| policy.revoked_certificates = vec![[0; 20]; 1640]);
    assert_eq!(
        signed.verify(ROUND.task().links()),
        Err(PolicyError::TooLarge(32_886))
    );
}

#[test]
fn no_chain_with_the_link_of_a_device_s_policy_lowers_it() {
    let second = FIXTURE.set_policy(|_| ()).set_policy(rotate_receipt_key);
    let advance = |held: &Fixture, offered: &Fixture| {
        held.trust
            .advance_to(&offered.trust.task.to_chain())
            .unwrap()
            .policy_version()
    };
    assert_eq!(advance(&FIXTURE, &second), 2);
    for offered in [&FIXTURE, &FIXTURE.set_policy(|_| ()), &FIXTURE.grow(None)] {
        assert_eq!(advance(&second, offered), 2);
    }
    let recovered = FIXTURE.recover(None, 1);
    assert_eq!(advance(&second, &recovered), 2);
    let restarted = recovered.set_policy(|policy| policy.version = 1);
    assert_eq!(advance(&second, &restarted), 1);

    let current = second
        .change_roster(None, replace_owners)
        .set_policy(|_| ());
    let by_old_owners = FIXTURE
        .set_policy(|policy| policy.version = 99)
        .change_roster(None, replace_owners);
    assert_eq!(
        [
            advance(&current, &by_old_owners),
            advance(&by_old_owners, &current)
        ],
        [3, 3]
    );
}

#[test]
fn a_retired_key_s_receipts_count_only_up_to_its_last_round() {
    let rotated = FIXTURE.set_policy(rotate_receipt_key);
    let is_valid = |trust, key, round| {
        let statement = ReceiptStatement::new(
            ROUND.task(),
            RoundNumber(round),
            &ABORTED.members.entries()[0],
        );
        Signed::sign(statement, key).verify_receipt(trust).is_ok()
    };
    let (old_key, new_key) = (&FIXTURE.receipt_key, &FIXTURE.trainer_key);
    assert_eq!(
        [1, 2].map(|round| is_valid(&rotated.trust, old_key, round)),
        [true, false]
    );
    assert_eq!(
        [&FIXTURE.trust, &rotated.trust].map(|trust| is_valid(trust, new_key, 2)),
        [false, true]
    );
}

#[test]
fn a_policy_after_a_recovery_has_a_higher_version_than_each_that_the_recovery_lost() {
    let mut lost = FIXTURE.set_policy(|_| ()).set_policy(|_| ());
    for recovery_count in 1..=2 {
        let next = FIXTURE.recover(None, recovery_count).set_policy(|_| ());
        assert!(next.trust.policy_version() > lost.trust.policy_version());
        lost = next.set_policy(|_| ());
        assert_eq!(lost.trust.policy_version(), next.trust.policy_version() + 1);
    }
}
