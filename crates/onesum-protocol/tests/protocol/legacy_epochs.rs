//! The epochs of releases 0.3 and 0.4, which stored results still need.

use onesum_protocol::legacy::{Authorization, Epoch, MAX_EPOCH_COUNT, Parameters, SignedEpoch};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    CertificateError, Digest, EpochChain, EpochError, Hashable, RoundNumber, SigningKey, Trust,
    VerificationError, VerifiedOutcome, Witness, WitnessError,
};

use crate::scenario::abort_round;

fn create_fixture() -> Fixture {
    Fixture::with_legacy_parameters(|_| ())
}

fn list_epochs(fixture: &Fixture) -> Vec<SignedEpoch> {
    fixture.trust.task.to_chain().legacy_epochs().to_vec()
}

/// Signs the first epoch of `fixture` after `edit`, and verifies it.
fn verify_edited(fixture: &Fixture, edit: impl FnOnce(&mut Epoch)) -> Result<Trust, EpochError> {
    let mut epoch = list_epochs(&fixture.recover_legacy(None, RoundNumber(10)))
        .remove(0)
        .epoch;
    edit(&mut epoch);
    let link = SignedEpoch::sign(epoch, [&fixture.owner_keys[2], &fixture.owner_keys[0]]);
    fixture
        .trust
        .with_epochs(&EpochChain::from_legacy_epochs(vec![link]))
}

#[test]
fn each_round_belongs_to_one_epoch_and_the_trust_file_stays_the_same() {
    let original =
        Fixture::with_legacy_parameters(|parameters| parameters.first_round = RoundNumber(3));
    let first = original.recover_legacy(None, RoundNumber(10));
    let second = first.recover_legacy(None, RoundNumber(20));
    let task = &second.trust.task;
    let get_digest = |round| task.for_round(RoundNumber(round)).digest();
    assert_eq!(
        get_digest(2),
        original.trust.task.for_round(RoundNumber(2)).digest()
    );
    assert_eq!(
        [get_digest(3), get_digest(9)],
        [original.trust.task.digest(); 2]
    );
    assert_eq!(
        [get_digest(10), get_digest(19)],
        [first.trust.task.digest(); 2]
    );
    assert_eq!(get_digest(20), task.digest());
    assert_eq!(task.epoch_number(), 2);
    assert_eq!(second.trust.to_toml(), original.trust.to_toml());
    assert_eq!(
        original.trust.with_epochs(&task.to_chain()).unwrap(),
        second.trust
    );
}

#[test]
fn a_descriptor_verifies_only_under_its_own_epoch() {
    let original = create_fixture();
    let recovered = original.recover_legacy(None, RoundNumber(10));
    let find_error = |signer: &Fixture, verifier: &Fixture| {
        let certificate = signer.certify(*signer.derive_round(RoundNumber(10)).descriptor());
        certificate.verify(&verifier.trust.task).err()
    };
    assert_eq!(find_error(&recovered, &recovered), None);
    assert_eq!(
        find_error(&recovered, &original),
        Some(CertificateError::WrongTask)
    );
    assert_eq!(
        find_error(&original, &recovered),
        Some(CertificateError::WrongTask)
    );
}

#[test]
fn an_epoch_needs_two_distinct_owner_keys() {
    let fixture = create_fixture();
    let link = list_epochs(&fixture.recover_legacy(None, RoundNumber(10))).remove(0);
    let [owner_key, ..] = &fixture.owner_keys;
    let mut altered = link.clone();
    altered.epoch.gap_start = RoundNumber(2);
    let mut reordered = link.clone();
    let Authorization::Owners(signatures) = &mut reordered.authorization;
    signatures.reverse();
    for forged in [
        SignedEpoch::sign(link.epoch.clone(), [owner_key, owner_key]),
        SignedEpoch::sign(link.epoch.clone(), [owner_key, &fixture.receipt_key]),
        altered,
        reordered,
    ] {
        let result = fixture
            .trust
            .with_epochs(&EpochChain::from_legacy_epochs(vec![forged]));
        assert_eq!(result, Err(EpochError::Unauthorized(1)));
    }
}

#[test]
fn a_signed_epoch_with_impossible_fields_is_refused() {
    let fixture = create_fixture();
    assert!(verify_edited(&fixture, |_| {}).is_ok());
    let edits: [fn(&mut Epoch); 5] = [
        |epoch| epoch.recovery_count = 0,
        |epoch| epoch.parameters.first_round = RoundNumber::FIRST,
        |epoch| epoch.gap_start = RoundNumber(0),
        |epoch| epoch.gap_start = RoundNumber(11),
        |epoch| epoch.absent_replica = Some(4),
    ];
    for edit in edits {
        assert_eq!(
            verify_edited(&fixture, edit),
            Err(EpochError::OutOfRange(1))
        );
    }
}

#[test]
fn a_chain_without_its_first_link_or_over_the_limit_is_refused() {
    let fixture = create_fixture();
    let recovered =
        (fixture.recover_legacy(None, RoundNumber(10))).recover_legacy(None, RoundNumber(20));
    let mut epochs = list_epochs(&recovered);
    let first_link = epochs.remove(0);
    assert_eq!(
        fixture
            .trust
            .with_epochs(&EpochChain::from_legacy_epochs(epochs)),
        Err(EpochError::BrokenLink(1))
    );
    let chain = EpochChain::from_legacy_epochs(vec![first_link; MAX_EPOCH_COUNT + 1]);
    assert_eq!(
        fixture.trust.with_epochs(&chain),
        Err(EpochError::TooLong(65))
    );
}

#[test]
fn a_device_leaves_its_epoch_only_for_a_higher_recovery_count() {
    let original = create_fixture();
    let [known, fork] = [10, 11].map(|round| original.recover_legacy(None, RoundNumber(round)));
    let advance_to = |other: &Fixture| known.trust.advance_to(&other.trust.task.to_chain());
    let outdated = EpochError::Outdated {
        offered: 0,
        known: 1,
    };
    assert_eq!(advance_to(&original), Err(outdated));
    assert_eq!(advance_to(&fork), Err(EpochError::Forked));
    assert_eq!(advance_to(&known).unwrap(), known.trust);
    let later = fork.recover_legacy(None, RoundNumber(20));
    assert_eq!(advance_to(&later).unwrap(), later.trust);
}

#[test]
fn the_outcome_chain_crosses_a_gap_through_its_epoch() {
    let original = create_fixture();
    let first = abort_round(&original, 1, Digest::default());
    let second = abort_round(&original, 2, first.outcome().digest());
    let in_gap = abort_round(&original, 3, second.outcome().digest());
    let recovered = original.recover_legacy(Some(second.outcome()), RoundNumber(10));
    let task = &recovered.trust.task;
    let is_in_gap = |round| task.find_gap(RoundNumber(round)).is_some();
    assert_eq!([2, 3, 9, 10].map(is_in_gap), [false, true, true, false]);
    assert!(VerifiedOutcome::new(in_gap.certificate().clone(), task, RoundNumber(3)).is_ok());

    let after_gap = abort_round(&recovered, 10, task.digest());
    assert!(after_gap.starts_chain() && !second.starts_chain());
    for previous in [None, Some(&second), Some(&in_gap)] {
        assert_eq!(after_gap.verify_chain(previous), Ok(()));
    }
    let broken = Err(VerificationError::BrokenChain(RoundNumber(10)));
    let other_second = abort_round(&original, 2, Digest::default());
    assert_eq!(after_gap.verify_chain(Some(&other_second)), broken);
    assert_eq!(after_gap.verify_chain(Some(&first)), broken);
    assert_eq!(
        abort_round(&recovered, 10, Digest::default()).verify_chain(None),
        broken
    );
}

#[test]
fn a_witness_verifies_under_its_own_chain() {
    let original = create_fixture();
    let recovered = original.recover_legacy(None, RoundNumber(10));
    let mut witness = Witness {
        epochs: recovered.trust.task.to_chain(),
        outcome: Some(
            abort_round(&original, 1, Digest::default())
                .certificate()
                .clone(),
        ),
        descriptor: Some(recovered.certify(*recovered.derive_round(RoundNumber(12)).descriptor())),
    };
    assert_eq!(witness.verify(&original.trust).unwrap(), recovered.trust);
    assert_eq!(witness.find_last_round(), Some(RoundNumber(12)));
    witness.epochs = EpochChain::default();
    let wrong_task = WitnessError::Certificate(CertificateError::WrongTask);
    assert_eq!(witness.verify(&recovered.trust), Err(wrong_task));
}

#[test]
fn counting_rounds_skips_every_gap() {
    let original = create_fixture();
    let first = original.recover_legacy(
        Some(abort_round(&original, 2, Digest::default()).outcome()),
        RoundNumber(10),
    );
    let last_outcome = *abort_round(&first, 11, Digest::default()).outcome();
    // The epoch at round 20 has no outcome, so the last gap includes the one before it.
    let last = (first.recover_legacy(Some(&last_outcome), RoundNumber(20)))
        .recover_legacy(Some(&last_outcome), RoundNumber(30));
    let (task, round) = (&last.trust.task, RoundNumber(32));
    let rounds: Vec<_> = (0..)
        .map_while(|age| Some(task.count_back(round, age)?.0))
        .collect();
    assert_eq!(rounds, [32, 31, 30, 11, 10, 2, 1]);
    assert_eq!(task.count_rounds_before(round), 6);
}

#[test]
fn two_owners_cannot_certify_a_round_with_their_own_voting_keys() {
    let fixture = create_fixture();
    let voting_keys = [1, 2, 3, 4].map(|byte| SigningKey::from_seed(&[byte; 32]));
    let forged = verify_edited(&fixture, |epoch| {
        epoch.parameters.first_round = RoundNumber(2);
        epoch.parameters.voting_keys = voting_keys.each_ref().map(SigningKey::public_key);
    });
    let forged_round = forged.map(|trust| {
        let mut forger = fixture.clone();
        (forger.trust, forger.voting_keys) = (trust, voting_keys.into());
        let outcome = abort_round(&forger, 2, forger.trust.task.digest());
        (outcome.outcome().round(), outcome.verify_chain(None))
    });
    assert_eq!(forged_round, Err(EpochError::ChangedParameters(1)));
}

#[test]
fn an_epoch_changes_no_parameter_but_first_round() {
    let fixture = create_fixture();
    let edits: [fn(&mut Parameters); 9] = [
        |parameters| parameters.dimension += 1,
        |parameters| parameters.value_bits -= 1,
        |parameters| parameters.max_clients += 1,
        |parameters| parameters.selection_ppm -= 1,
        |parameters| parameters.schema_digest = Some(Digest([7; 32])),
        |parameters| parameters.enrolment_key = SigningKey::from_seed(&[1; 32]).public_key(),
        |parameters| parameters.voting_keys.reverse(),
        |parameters| parameters.min_member_count += 1,
        |parameters| parameters.norm_bound = Some(1_000),
    ];
    for edit in edits {
        assert_eq!(
            verify_edited(&fixture, |epoch| edit(&mut epoch.parameters)),
            Err(EpochError::ChangedParameters(1))
        );
    }
}
