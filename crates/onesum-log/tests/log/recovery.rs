//! Genesis, recovery and permits.

use onesum_log::*;
use onesum_protocol::*;

use crate::common::*;

fn sign_link(process: &mut Process, request: &RecoveryRequest) -> Result<StateVote, Refusal> {
    process.request_state_vote(&Request::SignLink(request.clone().into()))
}

#[test]
fn a_genesis_needs_each_host_s_permit_and_uses_it_up() {
    let mut cluster = Cluster::start_empty(4);
    let proposal_digest = build_genesis_base(4).to_proposal(0).digest();
    let refusal = Refusal::NotPermitted { proposal_digest };
    assert_eq!(
        cluster.get_process(0).request_offer(proposal_digest),
        Err(refusal.clone())
    );
    let request = cluster.prepare_recovery(build_genesis_base(4), 0);
    cluster.get_process(3).host.permit = Some(Digest::default());
    assert_eq!(cluster.certify_recovery(&request), Err(refusal));

    // A signer repeats its offer and its vote without the permit, also after a restart.
    let signer = cluster.get_process(0);
    assert_eq!(signer.host.permit, None);
    signer.restart(9);
    assert_eq!(
        signer.request_offer(proposal_digest).as_ref(),
        Ok(&request.offers[0])
    );
    cluster.get_process(3).host.permit = Some(proposal_digest);
    cluster.certify_recovery(&request).unwrap();
}

#[test]
fn a_genesis_needs_two_owners_every_offer_and_the_anchor_s_keys() {
    let mut cluster = Cluster::start_empty(4);
    let request = cluster.prepare_recovery(build_genesis_base(4), 0);
    let (link_index, source) = (0, VoteError::WrongCount { expected_count: 2 });
    let base = build_custom_genesis(build_roster(&[0, 1, 0, 0]), []);
    let many_tasks = build_custom_genesis(build_roster(&[0; 4]), [Digest::default(); 65]);
    let other_enrolment_key = Roster {
        enrolment_keys: vec![derive_owner_key(9).public_key()],
        ..build_roster(&[0; 4])
    };
    let cases: [(_, RecoveryError); 5] = [
        (
            cluster.prepare_recovery(build_custom_genesis(other_enrolment_key, []), 0),
            ChainError::InvalidProposal { link_index }.into(),
        ),
        (
            RecoveryRequest {
                owner_votes: request.owner_votes[..1].to_vec(),
                ..request.clone()
            },
            ChainError::InvalidOwnerVotes { link_index, source }.into(),
        ),
        (
            RecoveryRequest {
                offers: request.offers[..3].to_vec(),
                ..request.clone()
            },
            OfferError::OtherIndexes {
                expected_indexes: vec![0, 1, 2, 3],
            }
            .into(),
        ),
        (
            cluster.prepare_recovery(base, 0),
            ChainError::InvalidProposal { link_index }.into(),
        ),
        (
            cluster.prepare_recovery(many_tasks, 0),
            RecoveryError::TooManyTasks,
        ),
    ];
    for (request, error) in cases {
        assert_eq!(
            sign_link(cluster.get_process(0), &request),
            Err(error.into())
        );
    }
}

/// If the link did not cover the ballot keys, both requests would have one link.
#[test]
fn one_proposal_cannot_start_two_logs_with_different_members() {
    let mut cluster = Cluster::start_empty(4);
    let first = cluster.prepare_recovery(build_genesis_base(4), 0);
    cluster.certify_recovery(&first).unwrap();
    cluster.start_process(Platform::new(1, 0), 9);
    let second = cluster.prepare_recovery(build_genesis_base(4), 0);
    let refusal = Refusal::RecoveryCountUsed { recovery_count: 0 };
    assert_eq!(sign_link(cluster.get_process(2), &second), Err(refusal));
    assert_eq!(
        sign_link(cluster.get_process(1), &first),
        Err(Refusal::NotMember)
    );
}

#[test]
fn a_genesis_that_lost_a_disk_is_repeated_with_the_next_count() {
    let mut cluster = Cluster::start_empty(4);
    let first = cluster.prepare_recovery(build_genesis_base(4), 0);
    sign_link(cluster.get_process(0), &first).unwrap();
    cluster.start_process(Platform::new(1, 0), 9);
    let state = cluster.recover_log(build_genesis_base(4), 1).unwrap();
    assert_eq!(get_task(&state, 0).next_round, FIRST_RECOVERED_ROUND);
    let state = cluster.finish_round(&state, 0);
    let refusal = Refusal::LaterState(state.certified().clone().into());
    assert_eq!(cluster.recover_log(build_genesis_base(4), 2), Err(refusal));
}

#[test]
fn two_installations_from_one_copy_share_no_link_or_selection_seed() {
    let (_, first) = Cluster::start(4);
    let mut copy = Cluster::start_empty(4);
    for platform in list_platforms(&[0; 4]) {
        copy.start_process(platform, 10 + platform.index);
    }
    let second = copy.recover_log(build_genesis_base(4), 0).unwrap();
    assert_ne!(
        get_task(&first, 0).descriptors[0],
        get_task(&second, 0).descriptors[0]
    );
    let result = first.chain().verify_replacement(second.chain().links());
    assert_eq!(result, Err(ChainError::Forked { link_index: 0 }));
}

#[test]
fn a_recovery_skips_every_round_that_may_have_been_released() {
    let (mut cluster, genesis) = Cluster::start(4);
    let finished = cluster.finish_round(&genesis, 0);
    let base = cluster.decide(&finished, build_release(&finished, 0, 0));
    for index in [1, 2] {
        cluster.start_process(Platform::new(index, 0), 10 + index);
    }
    let outcome = cluster.build_outcome(&base, 0, 0);
    assert_eq!(cluster.propose(&base, outcome), None);

    let request = cluster.prepare_recovery(build_recovery_base(&base, &[]), 1);
    let expected = Boundary {
        task_id: get_task_id(0),
        first_round: FIRST_RECOVERED_ROUND,
        gap_start: RoundNumber(2),
        last_outcome_digest: get_task(&finished, 0).last_outcome_digest,
    };
    let state = cluster.certify_recovery(&request).unwrap();
    assert!(state.chain().links()[1].link.boundaries.contains(&expected));
    for task in state.state().tasks.values() {
        assert_eq!(
            (task.descriptors[0].round, &task.release),
            (FIRST_RECOVERED_ROUND, &None)
        );
    }
    assert_eq!(state.certified().outcomes, finished.certified().outcomes);
    cluster.finish_round(&state, 0);
}

#[test]
fn a_replica_refuses_a_base_before_its_own_state() {
    let (mut cluster, genesis) = Cluster::start(4);
    let state = cluster.finish_round(&genesis, 0);
    let result = cluster.recover_log(build_recovery_base(&genesis, &[]), 1);
    assert_eq!(
        result,
        Err(Refusal::LaterState(state.certified().clone().into()))
    );
}

#[test]
fn a_replica_signs_no_count_below_one_that_it_has_signed() {
    let (mut cluster, genesis) = Cluster::start(4);
    let [lower, higher] =
        [1, 2].map(|count| cluster.prepare_recovery(build_recovery_base(&genesis, &[]), count));
    let process = cluster.get_process(0);
    sign_link(process, &higher).unwrap();
    process.restart(9);
    process.host.permit = Some(lower.base.to_proposal(1).digest());
    assert_eq!(
        sign_link(process, &lower),
        Err(Refusal::RecoveryCountUsed { recovery_count: 2 })
    );
}

#[test]
fn a_recovery_needs_the_votes_of_all_replicas_that_are_not_absent() {
    let (mut cluster, genesis) = Cluster::start(6);
    let mut absent = cluster.processes[5].take().unwrap();
    let request = cluster.prepare_recovery(build_recovery_base(&genesis, &[5]), 1);
    let state = cluster.certify_recovery(&request).unwrap();
    let source = VoteError::WrongCount { expected_count: 5 };
    let (mut few_state_votes, mut few_link_votes) =
        (state.certified().clone(), state.certified().clone());
    few_state_votes.votes.pop();
    assert_eq!(genesis.verify_later(&few_state_votes), Err(source.into()));
    few_link_votes.links[1].replica_votes.pop();
    let error = ChainError::InvalidReplicaVotes {
        link_index: 1,
        source,
    };
    assert_eq!(genesis.verify_later(&few_link_votes), Err(error.into()));
    let mut absent_vote = state.certified().clone();
    absent_vote.votes[4] = Vote::sign(state.state(), 5, &absent.config.voting_key);
    let error = VoteError::InvalidSignature { signer_index: 5 };
    assert_eq!(genesis.verify_later(&absent_vote), Err(error.into()));

    assert_eq!(absent.offer_key(&state), Err(Refusal::KeyReplaced));
    absent.restart(9);
    cluster.processes[5] = Some(absent);
    cluster.join_replica(&state, 5);
}

#[test]
fn a_recovery_needs_a_higher_count_and_a_valid_list_of_absent_indexes() {
    let (mut cluster, genesis) = Cluster::start(6);
    let cases: [(&[u8], u32); 5] = [
        (&[], 0),
        (&[0, 1, 2], 1),
        (&[1, 1], 1),
        (&[2, 1], 1),
        (&[6], 1),
    ];
    for (absent_indexes, recovery_count) in cases {
        let request = cluster.prepare_recovery(
            build_recovery_base(&genesis, absent_indexes),
            recovery_count,
        );
        let error = RecoveryError::from(ChainError::InvalidProposal { link_index: 1 });
        assert_eq!(
            sign_link(cluster.get_process(3), &request),
            Err(error.into())
        );
    }
}

#[test]
fn two_copies_of_one_deployment_have_different_proposals_through_the_nonce() {
    let (_, genesis) = Cluster::start(4);
    let [first, mut second] = [(); 2].map(|()| build_recovery_base(&genesis, &[]));
    if let RecoveryBase::State { nonce, .. } = &mut second {
        nonce[0] = 1;
    }
    assert_ne!(
        first.to_proposal(1).digest(),
        second.to_proposal(1).digest()
    );
}

#[test]
fn concurrent_aggregators_complete_one_link() {
    let mut cluster = Cluster::start_empty(4);
    let first = cluster.prepare_recovery(build_genesis_base(4), 0);
    sign_link(cluster.get_process(2), &first).unwrap();
    let fetch_offers = |cluster: &mut Cluster| {
        let digest = first.base.to_proposal(0).digest();
        Vec::from_iter(
            cluster
                .iter_processes()
                .map(|process| process.request_offer(digest).unwrap()),
        )
    };
    let second = RecoveryRequest {
        offers: fetch_offers(&mut cluster),
        ..first.clone()
    };
    let genesis = cluster.certify_recovery(&second).unwrap();
    cluster.finish_round(&genesis, 0);
    assert_eq!(fetch_offers(&mut cluster), first.offers);
    assert_eq!(cluster.certify_recovery(&first), Ok(genesis));
}
