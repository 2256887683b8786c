//! A genesis that continues the rounds of an earlier release.

use onesum_log::*;
use onesum_protocol::testing::Fixture;
use onesum_protocol::*;

use crate::common::*;

/// A deployment of release 0.4 after a recovery, whose rounds 1 and 1,000,001 have outcomes.
struct EarlierDeployment {
    trust: Trust,
    outcomes: [Certificate<Outcome>; 2],
    cluster: Cluster,
}

impl EarlierDeployment {
    fn new() -> Self {
        let fixture = Fixture {
            trust: build_trust(legacy::build_task),
            owner_keys: [0, 1, 2].map(derive_owner_key),
            voting_keys: list_platforms(&[0; 4])
                .map(Platform::derive_voting_key)
                .collect(),
            ..Fixture::new(1)
        };
        let abort_round = |fixture: &Fixture, round, previous_digest| {
            let round = fixture.derive_round(RoundNumber(round));
            fixture.certify(fixture.build_aborted_outcome(
                &round,
                previous_digest,
                &MemberList::default(),
            ))
        };
        let first = abort_round(&fixture, 1, Digest::default());
        let fixture = fixture.recover_legacy(Some(&first.statement), RoundNumber(1_000_001));
        Self {
            outcomes: [
                first,
                abort_round(&fixture, 1_000_001, fixture.trust.task.digest()),
            ],
            cluster: Cluster::start_from(fixture.trust.to_anchor().unwrap()),
            trust: fixture.trust,
        }
    }

    fn describe_genesis(&self, first_round: u64) -> RecoveryBase {
        RecoveryBase::for_migration(
            &self.trust,
            Some(self.outcomes[1].clone()),
            RoundNumber(first_round),
        )
        .unwrap()
    }

    /// Aborts the first round of `state`, and verifies the whole outcome chain as a device does.
    fn abort_first_round(&mut self, state: &VerifiedState) -> Task {
        let (task_id, task_state) = state.state().tasks.first_key_value().unwrap();
        let (task_id, round) = (*task_id, task_state.next_round);
        let state = (self.cluster).decide(
            state,
            Command::Release {
                task_id,
                round,
                release: None,
            },
        );
        let task = (self
            .trust
            .advance_to(&EpochChain::from_links(state.certified().links.clone())))
        .unwrap()
        .task;
        let outcome = Fixture::new(1).build_aborted_outcome(
            &Round::from_trusted_descriptor(task.clone(), task_state.descriptors[0]),
            task_state.last_outcome_digest,
            &MemberList::default(),
        );
        let seed_shares = forge_member_votes(&state, &SeedShare { task_id, round });
        let state = (self.cluster).decide(
            &state,
            Command::Outcome {
                outcome: outcome.into(),
                seed_shares,
            },
        );
        let mut previous = None;
        for certificate in self
            .outcomes
            .iter()
            .chain(state.certified().outcomes.values())
        {
            let verified =
                VerifiedOutcome::new(certificate.clone(), &task, certificate.statement.round())
                    .unwrap();
            verified.verify_chain(previous.as_ref()).unwrap();
            previous = Some(verified);
        }
        assert_eq!(previous.unwrap().outcome().round(), round);
        task
    }
}

#[test]
fn the_task_keeps_its_id_and_its_outcome_chain_with_or_without_a_gap() {
    for (first_round, recovery_count, expected_round) in [
        (1_000_002, 0, 1_000_002),
        (2_000_001, 0, 2_000_001),
        (1_000_002, 1, FIRST_RECOVERED_ROUND.0),
    ] {
        let mut earlier = EarlierDeployment::new();
        let state = (earlier
            .cluster
            .recover_log(earlier.describe_genesis(first_round), recovery_count))
        .unwrap();
        let task = earlier.abort_first_round(&state);
        assert_eq!(
            (task.id(), task.digest()),
            (earlier.trust.task.id(), earlier.trust.task.id().0)
        );
        assert_eq!(
            task.epoch().unwrap().gap(),
            RoundNumber(1_000_002)..RoundNumber(expected_round)
        );
        assert_eq!(task.count_rounds_before(RoundNumber(expected_round + 1)), 3);
    }
}

#[test]
fn a_genesis_starts_neither_before_its_gap_nor_outside_its_range() {
    let mut earlier = EarlierDeployment::new();
    for first_round in [1_000_001, FIRST_RECOVERED_ROUND.0] {
        let result = earlier
            .cluster
            .recover_log(earlier.describe_genesis(first_round), 0);
        let error = RecoveryError::from(ChainError::InvalidBoundary { link_index: 0 });
        assert_eq!(result, Err(error.into()));
    }
}

#[test]
fn one_replica_that_has_used_the_first_round_stops_the_genesis() {
    let mut earlier = EarlierDeployment::new();
    earlier.cluster.get_process(3).host.first_unused_round = RoundNumber(1_000_003);
    let result = earlier
        .cluster
        .recover_log(earlier.describe_genesis(1_000_002), 0);
    assert_eq!(result, Err(Refusal::EarlierState("repeated rounds".into())));
    assert_eq!(
        earlier.cluster.get_process(3).replica.signed_link_digest(),
        None
    );
    earlier
        .cluster
        .recover_log(earlier.describe_genesis(1_000_003), 1)
        .unwrap();
}
