//! Policies, and the rule that a device never lowers its own.

use onesum_protocol::testing::Fixture;
use onesum_protocol::*;

use crate::case::{Case, Hex, Step, alter};
use crate::chain_cases::{ChainInput, offer_chain};
use crate::receipt_keys::{list_positions, retire_fixture_key};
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
        reject(
            "policy with a truncated retirement table",
            sign(|policy| {
                retire_fixture_key(policy, &list_positions(8, 0, RoundNumber::FIRST));
                policy.receipt_keys[0]
                    .last_rounds
                    .as_mut()
                    .unwrap()
                    .pop_last();
            }),
        ),
        reject(
            "policy whose retirement table has a row for an active key",
            sign(|policy| {
                retire_fixture_key(policy, &list_positions(1, 0, RoundNumber::FIRST));
                policy.receipt_keys.remove(1);
            }),
        ),
    ]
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
