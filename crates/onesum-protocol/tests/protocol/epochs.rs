//! The epochs that links begin, the outcome chain across a gap, and a device's witness.

use onesum_protocol::testing::Fixture;
use onesum_protocol::*;

use crate::scenario::{RECOVERED_ROUND, abort_round, replace_first_replica};

fn certify_descriptor(fixture: &Fixture, round: u64) -> Option<Certificate<Descriptor>> {
    Some(fixture.certify(*fixture.derive_round(RoundNumber(round)).descriptor()))
}

fn witness_round(fixture: &Fixture, round: u64) -> Witness {
    Witness {
        epochs: fixture.trust.task.to_chain(),
        outcome: None,
        descriptor: certify_descriptor(fixture, round),
    }
}

#[test]
fn only_a_recovery_begins_an_epoch_and_no_link_changes_the_task_digest() {
    let original = Fixture::new(1);
    let changed = original.change_roster(None, replace_first_replica);
    let recovered = changed.recover(None, 1);
    let [original_task, changed_task, task] =
        [&original, &changed, &recovered].map(|one| &one.trust.task);
    assert_eq!(
        [
            changed_task.digest(),
            changed_task.epoch_digest(),
            task.digest()
        ],
        [original_task.id().0; 3]
    );
    assert_eq!(Some(task.epoch_digest()), task.link_digest());
    assert_eq!((task.epoch_number(), task.recovery_count()), (1, 1));
    assert_eq!(
        task.for_round(RoundNumber(ROUNDS_PER_RECOVERY)),
        changed_task
    );
    assert_eq!(task.for_round(RECOVERED_ROUND), task);
    assert_eq!(recovered.trust.to_toml(), original.trust.to_toml());
    assert_eq!(
        original.trust.with_epochs(&task.to_chain()).unwrap(),
        recovered.trust
    );
}

#[test]
fn an_announcement_verifies_only_under_its_own_epoch() {
    let original = Fixture::new(1);
    let recovered = original.recover(None, 1);
    let announce = |fixture: &Fixture, round| fixture.announce(&fixture.derive_round(round));
    assert!(
        announce(&recovered, RECOVERED_ROUND)
            .verify(&recovered.trust)
            .is_ok()
    );
    for (announcement, trust, expected) in [
        (
            announce(&recovered, RECOVERED_ROUND),
            &original.trust,
            CertificateError::UnknownLink.into(),
        ),
        (
            announce(&original, RECOVERED_ROUND),
            &recovered.trust,
            CertificateError::WrongLink.into(),
        ),
        (
            announce(&original, RoundNumber::FIRST),
            &recovered.trust,
            AnnouncementError::OutdatedLink,
        ),
    ] {
        assert_eq!(announcement.verify(trust).err(), Some(expected));
    }
}

#[test]
fn a_superseded_chain_has_its_own_error_and_no_higher_rank() {
    let original = Fixture::new(1);
    let first = abort_round(&original, 1, Digest::default());
    let (known, changed) = (
        original.recover(None, 1),
        original.change_roster(None, replace_first_replica),
    );
    let get_chain = |fixture: &Fixture| fixture.trust.task.to_chain();
    for (held, offered, expected) in [
        (
            &known,
            &original,
            EpochError::Outdated {
                offered: 1,
                known: 2,
            },
        ),
        (
            &known,
            &original.recover(Some(first.outcome()), 1),
            EpochError::Forked,
        ),
        (&known, &changed, EpochError::Forked),
        (&changed.recover(None, 2), &known, EpochError::Forked),
    ] {
        assert!(expected.is_superseded() && get_chain(offered).rank() <= get_chain(held).rank());
        assert_eq!(held.trust.advance_to(&get_chain(offered)), Err(expected));
    }
    assert_eq!(
        changed.trust.advance_to(&get_chain(&known)),
        Err(EpochError::OmitsRosterChange)
    );
    assert!(get_chain(&changed).rank() > get_chain(&original).rank());
    assert_eq!(
        get_chain(&changed).epoch_rank(),
        get_chain(&original).epoch_rank()
    );
}

#[test]
fn counting_rounds_skips_every_gap() {
    let earlier = Fixture::with_legacy_parameters(|_| ());
    let migrated = earlier.migrate(
        Some(abort_round(&earlier, 2, Digest::default()).outcome()),
        RoundNumber(10),
    );
    let last_outcome = *abort_round(&migrated, 11, Digest::default()).outcome();
    // The first recovery has no outcome.
    let last = migrated.recover(Some(&last_outcome), 1).recover(None, 2);
    let (task, offset) = (&last.trust.task, 2 * ROUNDS_PER_RECOVERY);
    let round = RoundNumber(offset + 3);
    let rounds = Vec::from_iter((0..).map_while(|age| Some(task.count_back(round, age)?.0)));
    assert_eq!(rounds, [offset + 3, offset + 2, offset + 1, 11, 10, 2, 1]);
    assert_eq!(task.count_rounds_before(round), 6);
    let is_in_gap = |round| task.find_gap(RoundNumber(round)).is_some();
    assert_eq!(
        [2, 3, 9, 10, 12, offset, offset + 1].map(is_in_gap),
        [false, true, true, false, true, true, false]
    );
    let find_next_start = |round| Some(task.find_next_epoch(RoundNumber(round))?.first_round.0);
    assert_eq!(
        [3, 12, offset + 1].map(find_next_start),
        [Some(10), Some(RECOVERED_ROUND.0), None]
    );
}

#[test]
fn a_merged_witness_has_the_later_of_each_part() {
    let original = Fixture::new(1);
    let older = Witness {
        outcome: Some(
            abort_round(&original, 1, Digest::default())
                .certificate()
                .clone(),
        ),
        ..witness_round(&original, 5)
    };
    let changed = original.change_roster(
        older.outcome.as_ref().map(|one| &one.statement),
        replace_first_replica,
    );
    let newer = witness_round(&changed, 2);
    let expected = Witness {
        epochs: newer.epochs.clone(),
        ..older.clone()
    };
    assert_eq!(
        [older.merge(&newer), newer.merge(&older)],
        [expected.clone(), expected.clone()]
    );
    assert_eq!(expected.verify(&original.trust).unwrap(), changed.trust);
    assert_eq!(expected.find_last_round(), Some(RoundNumber(5)));
}

/// Otherwise the device would take the migrated service for a reverted one.
#[test]
fn a_genesis_clears_the_witnessed_open_round_of_an_earlier_release() {
    let earlier = Fixture::with_legacy_parameters(|_| ());
    let last = abort_round(&earlier, 1, Digest::default());
    let before = Witness {
        outcome: Some(last.certificate().clone()),
        ..witness_round(&earlier, 3)
    };
    let after = witness_round(&earlier.migrate(Some(last.outcome()), RoundNumber(2)), 2);
    let expected = Witness {
        outcome: before.outcome.clone(),
        ..after.clone()
    };
    assert_eq!(
        [before.merge(&after), after.merge(&before)],
        [expected.clone(), expected.clone()]
    );
    assert!(expected.verify(&earlier.trust).is_ok());
}
