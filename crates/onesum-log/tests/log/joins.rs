//! Offers and `Join`.

use onesum_log::*;
use onesum_protocol::*;

use crate::common::*;

fn assert_offer_error(state: &VerifiedState, offer: Offer, error: OfferError) {
    let result = state.apply_command(&Command::Join(offer.into()));
    assert_eq!(result.err(), Some(error.into()));
}

#[test]
fn every_disk_is_replaced_in_turn_between_a_release_and_its_outcome() {
    let (mut cluster, genesis) = Cluster::start(4);
    let mut state = cluster.decide(&genesis, build_release(&genesis, 0, 1));
    for index in 0..4 {
        cluster.start_process(Platform::new(index, 0), 10 + index);
        state = cluster.join_replica(&state, index);
    }
    assert_eq!((state.state().epoch, state.chain()), (4, genesis.chain()));
    assert_eq!(
        get_task(&state, 0).descriptors,
        get_task(&genesis, 0).descriptors
    );
    assert_eq!(
        get_task(&state, 0).release,
        Some(Some(describe_release(&genesis, 0, 1)))
    );
    let outcome = cluster.build_outcome(&state, 0, 1);
    cluster.decide(&state, outcome);
}

#[test]
fn an_empty_replica_signs_nothing_before_it_joins() {
    let (mut cluster, genesis) = Cluster::start(4);
    let state = cluster.decide(&genesis, build_release(&genesis, 0, 0));
    cluster.start_process(Platform::new(1, 0), 9);
    cluster.adopt_state(&state);
    let (process, command) = (cluster.get_process(1), build_release(&state, 1, 0));
    let (task_id, round) = (get_task_id(0), RoundNumber::FIRST);
    for request in [
        build_vote_request(&state, 0, &command, None),
        Request::HoldLock(forge_proof(&state, 0, &command)),
        Request::SignState(forge_proof(&state, 0, &command)),
        Request::EndorseBallot {
            state_digest: state.digest(),
            previous: Ballot::default(),
        },
        Request::GetSeedShare { task_id, round },
    ] {
        assert_eq!(process.send(&request), Err(Refusal::NotMember));
    }
    assert_eq!(
        process.replica.authorize_release(task_id, round),
        Err(Refusal::NotMember)
    );
}

#[test]
fn a_removed_member_counts_in_no_quorum() {
    let (mut cluster, genesis) = Cluster::start(4);
    cluster.start_process(Platform::new(1, 0), 9);
    let state = cluster.join_replica(&genesis, 1);
    let mut lock: Lock = forge_proof(&state, 0, &build_release(&state, 0, 0));
    lock.acks[1] = Vote::sign(&Lock::to_ack(&lock.proposal), 1, &derive_ballot_key(1));
    let error = VoteError::InvalidSignature { signer_index: 1 };
    assert_eq!(
        cluster.get_process(2).send(&Request::HoldLock(lock)),
        Err(error.into())
    );
}

#[test]
fn a_replaced_process_offers_again_only_after_a_restart_with_a_new_key() {
    let (mut cluster, genesis) = Cluster::start(4);
    let mut original = cluster.start_process(Platform::new(1, 0), 9).unwrap();
    let state = cluster.join_replica(&genesis, 1);
    assert_eq!(original.offer_key(&state), Err(Refusal::KeyReplaced));
    original.restart(10);
    cluster.processes[1] = Some(original);
    let state = cluster.join_replica(&state, 1);
    assert!(
        state
            .state()
            .has_member(1, derive_ballot_key(10).public_key())
    );
}

/// An offer that named only the key that it replaces would be valid again in the last state.
#[test]
fn an_offer_stays_invalid_when_the_key_that_it_replaced_returns() {
    let (mut cluster, genesis) = Cluster::start(4);
    let platform = Platform::new(1, 0);
    cluster.processes[1] = None;
    let [mut live, mut ended] =
        [8, 9].map(|key_id| Process::start_empty(&cluster.anchor, platform, key_id));
    // `live` is not shown that it has joined, so it cannot know that `ended` replaces it.
    let first = cluster.decide(
        &genesis,
        Command::Join(live.offer_key(&genesis).unwrap().into()),
    );
    let old_offer = ended.offer_key(&first).unwrap();
    let second = cluster.decide(&first, Command::Join(old_offer.clone().into()));
    let third = cluster.decide(
        &second,
        Command::Join(live.offer_key(&second).unwrap().into()),
    );
    assert_eq!(third.state().ballot_keys, first.state().ballot_keys);
    assert_offer_error(
        &third,
        old_offer,
        OfferError::OtherTarget { replica_index: 1 },
    );
}

#[test]
fn an_offer_needs_each_of_its_three_signatures() {
    let (mut cluster, state) = Cluster::start(4);
    cluster.start_process(Platform::new(1, 0), 9);
    let offer = cluster.get_process(1).offer_key(&state).unwrap();
    let other_key = derive_ballot_key(20);
    let signature = other_key.sign(&offer.statement);
    let signatures = offer.signatures;
    for signatures in [
        ProcessSignatures {
            platform_signature: other_key.sign(&offer.statement.attestation),
            ..signatures
        },
        ProcessSignatures {
            voting_signature: signature,
            ..signatures
        },
        ProcessSignatures {
            ballot_signature: signature,
            ..signatures
        },
    ] {
        let altered = Offer {
            signatures,
            ..offer
        };
        assert_offer_error(
            &state,
            altered,
            AttestationError::InvalidSignature { replica_index: 1 }.into(),
        );
    }
    let member_offer = cluster.get_process(2).offer_key(&state).unwrap();
    assert_offer_error(
        &state,
        member_offer,
        OfferError::RepeatedKey { replica_index: 2 },
    );
    let outsider_offer =
        Process::start_empty(&cluster.anchor, Platform::new(4, 0), 10).offer_key(&state);
    assert_offer_error(
        &state,
        outsider_offer.unwrap(),
        AttestationError::InvalidSignature { replica_index: 4 }.into(),
    );
}

#[test]
fn an_untrusted_binary_cannot_join_even_with_another_process_s_attestation() {
    let (mut cluster, state) = Cluster::start(4);
    let (platform, ballot_key) = (Platform::new(1, 0), derive_ballot_key(9));
    let host = cluster.get_process(1).host.clone();
    let sign_offer = |attestation: &Signed<Attestation>| {
        Offer::sign(
            state.digest(),
            attestation,
            &platform.derive_voting_key(),
            &ballot_key,
        )
    };
    let trusted = host.attest_key(ballot_key.public_key()).statement;
    let (replica_index, measurement, memory_cap_bytes) =
        (1, Digest::default(), trusted.memory_cap_bytes + 1);
    for (attestation, error) in [
        (
            Attestation {
                measurement,
                ..trusted
            },
            AttestationError::UnknownMeasurement {
                replica_index,
                measurement,
            },
        ),
        (
            Attestation {
                deployment_id: trusted.digest(),
                ..trusted
            },
            AttestationError::OtherDeployment { replica_index },
        ),
        (
            Attestation {
                memory_cap_bytes,
                ..trusted
            },
            AttestationError::MemoryCapTooLarge {
                replica_index,
                memory_cap_bytes,
            },
        ),
    ] {
        let offer = sign_offer(&Signed::sign(attestation, &platform.derive_platform_key()));
        assert_offer_error(&state, offer, error.into());
    }
    let offer = sign_offer(&host.attest_key(derive_ballot_key(8).public_key()));
    assert_offer_error(
        &state,
        offer,
        AttestationError::InvalidSignature { replica_index: 1 }.into(),
    );
}

#[test]
fn a_round_key_counts_only_from_the_current_member_of_its_index() {
    let (mut cluster, genesis) = Cluster::start(4);
    let (_, _, replaced_key) = describe_first_round(cluster.get_process(1)).unwrap();
    cluster.start_process(Platform::new(1, 0), 9);
    cluster.adopt_state(&genesis);
    assert_eq!(
        describe_first_round(cluster.get_process(1)),
        Err(Refusal::NotMember)
    );

    let state = cluster.join_replica(&genesis, 1);
    let (descriptor, _, round_key) = describe_first_round(cluster.get_process(1)).unwrap();
    let (round_key, replaced_key) = (round_key.unwrap(), replaced_key.unwrap());
    state.verify_round_key(&round_key, &descriptor).unwrap();
    genesis
        .verify_round_key(&replaced_key, &descriptor)
        .unwrap();
    let error = AnnouncementError::ForeignKey { replica_index: 1 };
    assert_eq!(
        state.verify_round_key(&replaced_key, &descriptor),
        Err(error.clone())
    );
    assert_eq!(
        state.verify_round_key(&round_key, &get_task(&state, 0).descriptors[1]),
        Err(error)
    );

    // Index 1 would receive seed 1 too, if it could pass its key off as that of index 2.
    let process = cluster.get_process(1);
    process.host.platform.index = 2;
    let (_, _, other_index_key) = describe_first_round(process).unwrap();
    let result = state.verify_round_key(&other_index_key.unwrap(), &descriptor);
    assert_eq!(
        result,
        Err(AnnouncementError::ForeignKey { replica_index: 2 })
    );
}
