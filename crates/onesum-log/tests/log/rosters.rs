//! `ChangeRoster`: replacement, growth and rotation.

use onesum_log::*;
use onesum_protocol::*;

use crate::common::*;

/// Starts the new replicas of `generations`, writes the permits and builds the change.
pub fn prepare_change(cluster: &mut Cluster, state: &VerifiedState, generations: &[u8]) -> Command {
    let roster = build_roster(generations);
    let mut offers = Vec::new();
    for platform in list_platforms(generations) {
        let voting_key = platform.derive_voting_key().public_key();
        if !state
            .state()
            .roster
            .authorities
            .voting_keys
            .contains(&voting_key)
        {
            cluster.start_process(platform, 20 + platform.index);
            offers.push(
                cluster
                    .get_process(platform.index)
                    .offer_key(state)
                    .unwrap(),
            );
        }
    }
    cluster.write_permits(&state.state().propose_roster(&roster));
    build_roster_change(state, roster, offers)
}

#[test]
fn growth_to_six_keeps_open_rounds_and_their_four_seeds() {
    let (mut cluster, genesis) = Cluster::start(4);
    let released = cluster.decide(&genesis, build_release(&genesis, 0, 0));
    let growth = prepare_change(&mut cluster, &released, &[0; 6]);
    let grown = cluster.decide(&released, growth);
    assert_eq!(grown.replica_set(), ReplicaSet::FourOfSix);
    assert_eq!(grown.state().tasks, released.state().tasks);
    assert!((cluster.iter_processes()).all(|process| process.host.permit.is_none()));

    let (task_id, round) = (get_task_id(0), get_task(&grown, 0).next_round);
    cluster
        .get_process(3)
        .replica
        .authorize_release(task_id, round)
        .unwrap();
    let result = cluster
        .get_process(4)
        .replica
        .authorize_release(task_id, round);
    assert_eq!(result, Err(Refusal::IndexWithoutSeeds { seed_count: 4 }));

    let has_round_key = |process: &mut Process| describe_first_round(process).unwrap().2.is_some();
    assert!(
        (cluster.iter_processes().map(has_round_key)).eq([true, true, true, true, false, false])
    );

    // A zone of two is lost, and the new replicas complete the quorum.
    cluster.processes[..2].fill(None);
    let outcome = cluster.build_outcome(&grown, 0, 0);
    let state = cluster.decide(&grown, outcome);
    let seed_counts =
        (get_task(&state, 0).descriptors.iter()).map(|descriptor| descriptor.seed_count);
    assert!(seed_counts.eq([4, 4, 4, 4, 4, 4, 4, 6]));
    cluster.processes[2] = None;
    assert_eq!(cluster.propose(&state, build_release(&state, 0, 0)), None);
}

#[test]
fn a_replaced_replica_can_neither_vote_nor_join() {
    let (mut cluster, genesis) = Cluster::start(4);
    let mut removed = cluster.get_process(1).clone();
    let change = prepare_change(&mut cluster, &genesis, &[0, 1, 0, 0]);
    let state = cluster.decide(&genesis, change);
    removed.send(&build_adoption(&state)).unwrap();
    let request = build_vote_request(&state, 0, &build_release(&state, 0, 0), None);
    assert_eq!(removed.send(&request), Err(Refusal::NotMember));
    removed.restart(9);
    let join = Command::Join(removed.offer_key(&state).unwrap().into());
    let error = CommandError::from(OfferError::from(AttestationError::InvalidSignature {
        replica_index: 1,
    }));
    assert_eq!(cluster.propose(&state, join), Some(Err(error.into())));
    cluster.processes[0] = None;
    cluster.finish_round(&state, 0);
}

#[test]
fn a_change_needs_permits_until_it_is_locked() {
    let (mut cluster, genesis) = Cluster::start(4);
    let roster = Roster {
        measurements: vec![Digest::default()],
        ..build_roster(&[0; 4])
    };
    let proposal_digest = genesis.state().propose_roster(&roster).digest();
    let change = build_roster_change(&genesis, roster, Vec::new());
    let result = cluster.propose(&genesis, change.clone());
    assert_eq!(result, Some(Err(Refusal::NotPermitted { proposal_digest })));
    let request = build_vote_request(
        &genesis,
        1,
        &change,
        Some(forge_proof(&genesis, 0, &change)),
    );
    cluster.get_process(0).send(&request).unwrap();
    cluster.decide(&genesis, change);
}

#[test]
fn the_current_owners_sign_each_change_once() {
    let (mut cluster, genesis) = Cluster::start(4);
    let mut roster = build_roster(&[0; 4]);
    roster.authorities.owner_keys[2] = derive_owner_key(3).public_key();
    cluster.write_permits(&genesis.state().propose_roster(&roster));
    let rotation = build_roster_change(&genesis, roster, Vec::new());
    let state = cluster.decide(&genesis, rotation.clone());
    let retired_owner_change = build_roster_change(&state, build_roster(&[0; 4]), Vec::new());
    for (command, signer_index) in [(rotation, 0), (retired_owner_change, 2)] {
        let source = VoteError::InvalidSignature { signer_index };
        let error = ChainError::InvalidOwnerVotes {
            link_index: 2,
            source,
        };
        assert_eq!(state.apply_command(&command).err(), Some(error.into()));
    }
}

#[test]
fn an_invalid_roster_is_refused() {
    let (_, state) = Cluster::start(6);
    let valid = build_roster(&[0; 6]);
    let alter_roster = |alter: fn(&mut Roster)| {
        let mut roster = valid.clone();
        alter(&mut roster);
        roster
    };
    let swapped = alter_roster(|roster| roster.authorities.voting_keys.swap(0, 1));
    let repeated = alter_roster(|roster| roster.platform_keys[1] = roster.platform_keys[0]);
    let cases: [(_, CommandError); 9] = [
        (
            alter_roster(|roster| roster.deployment_id = Default::default()),
            RosterError::OtherDeployment.into(),
        ),
        (build_roster(&[0; 4]), RosterError::FewerReplicas.into()),
        (swapped, RosterError::ReusedKey { replica_index: 0 }.into()),
        (
            repeated,
            RosterError::WeakOrRepeatedKey {
                key: valid.platform_keys[0],
            }
            .into(),
        ),
        (
            alter_roster(|roster| roster.platform_keys.truncate(4)),
            RosterError::PlatformKeyCount.into(),
        ),
        (
            alter_roster(|roster| roster.measurements.clear()),
            RosterError::MeasurementCount.into(),
        ),
        (
            alter_roster(|roster| roster.deployment_id = Digest::default()),
            RosterError::OtherDeployment.into(),
        ),
        (
            build_roster(&[1, 1, 1, 0, 0, 0]),
            CommandError::TooFewRemainingMembers { quorum_size: 4 },
        ),
        (
            build_roster(&[1, 1, 0, 0, 0, 0]),
            OfferError::OtherIndexes {
                expected_indexes: vec![0, 1],
            }
            .into(),
        ),
    ];
    for (roster, error) in cases {
        let change = build_roster_change(&state, roster, Vec::new());
        assert_eq!(state.apply_command(&change).err(), Some(error));
    }
}

#[test]
fn a_replica_that_adopted_a_roster_change_signs_no_recovery_without_it() {
    let (mut cluster, genesis) = Cluster::start(4);
    let mut old_branch = cluster.clone();
    let base = old_branch
        .recover_log(build_recovery_base(&genesis, &[]), 1)
        .unwrap();
    let request = old_branch.prepare_recovery(build_recovery_base(&base, &[]), 2);
    let change = prepare_change(&mut cluster, &genesis, &[0, 1, 0, 0]);
    cluster.decide(&genesis, change);
    cluster.write_permits(&request.base.to_proposal(2));
    let error = RecoveryError::from(ChainError::OmitsRosterChange);
    assert_eq!(
        cluster
            .get_process(0)
            .send(&Request::SignLink(request.into())),
        Err(error.into())
    );
}
