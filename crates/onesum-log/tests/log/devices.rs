//! What a device accepts: chains of links, and outcomes under their round's link.

use onesum_log::*;
use onesum_protocol::{Document, Hashable, RoundNumber};

use crate::common::*;
use crate::rosters::prepare_change;

/// A deployment, with the archive of a server.
#[derive(Clone)]
struct History {
    cluster: Cluster,
    state: VerifiedState,
    boundaries: Vec<Vec<Boundary>>,
}

impl History {
    fn start() -> Self {
        let mut cluster = Cluster::start_empty(4);
        let request = cluster.prepare_recovery(build_genesis_base(4), 0);
        let successor = request.compute_successor(&cluster.anchor).unwrap();
        let state = cluster.certify_recovery(&request).unwrap();
        let boundaries = vec![successor.boundaries().unwrap().to_vec()];
        Self {
            cluster,
            state,
            boundaries,
        }
    }

    fn finish_round(&mut self, task_index: usize) -> OutcomeCertificate {
        self.state = self.cluster.finish_round(&self.state, task_index);
        self.state.certified().outcomes[&get_task_id(task_index)].clone()
    }

    fn change_roster(&mut self, generations: &[u8]) {
        let change = prepare_change(&mut self.cluster, &self.state, generations);
        let successor = self.state.apply_command(&change).unwrap();
        self.boundaries
            .push(successor.boundaries().unwrap().to_vec());
        self.state = self.cluster.decide(&self.state, change);
    }

    fn recover_log(&mut self, recovery_count: u32) {
        let base = build_recovery_base(&self.state, &[]);
        let request = self.cluster.prepare_recovery(base, recovery_count);
        let successor = request.compute_successor(&self.cluster.anchor).unwrap();
        self.boundaries
            .push(successor.boundaries().unwrap().to_vec());
        self.state = self.cluster.certify_recovery(&request).unwrap();
    }

    fn links(&self) -> &[SignedLink] {
        self.state.chain().links()
    }

    fn build_proof(&self, certificate: &OutcomeCertificate) -> OutcomeProof {
        let task_id = certificate.statement.outcome.descriptor.task_id;
        let boundaries = (self.boundaries.iter())
            .map(|boundaries| BoundaryProof::build(boundaries, task_id).unwrap());
        OutcomeProof {
            certificate: certificate.clone(),
            boundaries: boundaries.collect(),
        }
    }

    /// Verifies `proof` as a device that has only its first trust file.
    fn verify_proof(&self, proof: &OutcomeProof) -> Result<RoundNumber, OutcomeError> {
        let chain = LinkChain::new(build_anchor(4))
            .verify_replacement(self.links())
            .unwrap();
        let proof = OutcomeProof::from_bytes(&proof.to_bytes()).unwrap();
        proof.verify(&chain).map(|outcome| outcome.descriptor.round)
    }

    fn verify_outcome(
        &self,
        certificate: &OutcomeCertificate,
    ) -> Result<RoundNumber, OutcomeError> {
        self.verify_proof(&self.build_proof(certificate))
    }

    /// Certifies an outcome of task 0 under `link_index`, with the voting keys of `generations`.
    fn forge_outcome(
        &self,
        round: u64,
        link_index: usize,
        generations: &[u8],
    ) -> OutcomeCertificate {
        let descriptor = Descriptor {
            round: RoundNumber(round),
            ..get_task(&self.state, 0).descriptors[0]
        };
        let statement = LinkedOutcome {
            link_digest: self.links()[link_index].link.digest(),
            outcome: Outcome {
                descriptor,
                previous_digest: None,
                verdict: build_payload(9),
            },
        };
        let votes = list_platforms(generations)
            .map(|platform| Vote::sign(&statement, platform.index, &platform.derive_voting_key()));
        OutcomeCertificate {
            votes: votes.collect(),
            statement,
        }
    }
}

#[test]
fn every_outcome_verifies_after_a_replacement_a_growth_and_a_recovery() {
    let mut history = History::start();
    let mut certificates = vec![history.finish_round(0)];
    history.change_roster(&[0, 1, 0, 0]);
    certificates.push(history.finish_round(0));
    history.change_roster(&[0, 1, 0, 0, 0, 0]);
    // Task 1 has been paused across both changes.
    certificates.extend([history.finish_round(0), history.finish_round(1)]);
    history.recover_log(1);
    certificates.push(history.finish_round(0));
    let rounds =
        (certificates.iter()).map(|certificate| history.verify_outcome(certificate).unwrap().0);
    assert!(rounds.eq([1, 2, 3, 1, FIRST_RECOVERED_ROUND.0]));
}

#[test]
fn a_roster_certifies_neither_earlier_nor_later_rounds() {
    let mut history = History::start();
    history.finish_round(0);
    history.change_roster(&[0, 1, 0, 0]);
    let (old_keys, new_keys) = ([0, 0, 0], [0, 1, 0]);
    let verify = |round, link_index, keys: [u8; 3]| {
        history.verify_outcome(&history.forge_outcome(round, link_index, &keys))
    };
    assert_eq!(verify(2, 1, new_keys), Ok(RoundNumber(2)));
    assert_eq!(
        verify(1, 1, new_keys),
        Err(OutcomeError::WrongLink { link_index: 1 })
    );
    assert_eq!(
        verify(2, 0, old_keys),
        Err(OutcomeError::WrongLink { link_index: 0 })
    );
    let error = Err(VoteError::InvalidSignature { signer_index: 1 }.into());
    assert_eq!(
        (verify(1, 0, new_keys), verify(2, 1, old_keys)),
        (error, error)
    );
}

#[test]
fn a_server_cannot_hide_alter_or_substitute_a_boundary() {
    let mut history = History::start();
    history.finish_round(0);
    history.change_roster(&[0, 1, 0, 0]);
    let mut proof = history.build_proof(&history.forge_outcome(2, 0, &[0; 3]));
    let mut raised = proof.boundaries.pop().unwrap();
    assert_eq!(
        history.verify_proof(&proof),
        Err(OutcomeError::BoundaryCount { link_count: 2 })
    );
    raised.boundary.first_round = RoundNumber(3);
    let other_root = BoundaryProof {
        leaves: vec![raised.boundary.digest()],
        ..raised
    };
    let other_task = BoundaryProof::build(&history.boundaries[1], get_task_id(1)).unwrap();
    for boundary in [raised, other_root, other_task] {
        proof.boundaries.splice(1.., [boundary]);
        assert_eq!(
            history.verify_proof(&proof),
            Err(OutcomeError::InvalidBoundaryProof { link_index: 1 })
        );
    }
}

#[test]
fn a_link_cannot_move_a_boundary_back() {
    let mut history = History::start();
    history.finish_round(0);
    history.change_roster(&[0, 1, 0, 0]);
    history.change_roster(&[0, 1, 1, 0]);
    // The second roster and the owners give the last link the boundaries of the genesis.
    let mut links = history.links().to_vec();
    links[2].link.boundary_root = links[0].link.boundary_root;
    links[2].replica_votes = list_platforms(&[0, 1, 0])
        .map(|platform| {
            Vote::sign(
                &links[2].link,
                platform.index,
                &platform.derive_voting_key(),
            )
        })
        .collect();
    history.boundaries[2] = history.boundaries[0].clone();
    let chain = LinkChain::new(build_anchor(4))
        .verify_replacement(&links)
        .unwrap();
    let proof = history.build_proof(&history.forge_outcome(1, 0, &[0; 3]));
    assert_eq!(
        proof.verify(&chain),
        Err(OutcomeError::DecreasingBoundary { link_index: 2 })
    );
}

#[test]
fn a_certificate_in_the_gap_stands_within_the_range_of_its_link() {
    let mut history = History::start();
    let lost_certificate = history.clone().finish_round(0);
    history.recover_log(2);
    assert_eq!(
        history.verify_outcome(&lost_certificate),
        Ok(RoundNumber::FIRST)
    );
    for (round, link_index, recovery_count) in [
        (ROUNDS_PER_RECOVERY + 1, 0, 0),
        (3 * ROUNDS_PER_RECOVERY + 1, 1, 2),
    ] {
        let result = history.verify_outcome(&history.forge_outcome(round, link_index, &[0; 3]));
        assert_eq!(
            result,
            Err(OutcomeError::RoundOutOfRange { recovery_count })
        );
    }
}

#[test]
fn a_forged_forked_truncated_or_replayed_chain_gets_its_own_error() {
    let mut history = History::start();
    let (genesis_chain, mut fork) = (history.state.chain().clone(), history.clone());
    history.change_roster(&[0, 1, 0, 0]);
    fork.change_roster(&[0, 0, 1, 0]);
    let (held, links) = (history.state.chain(), history.links());
    assert_eq!(held.verify_replacement(links).as_ref(), Ok(held));
    assert_eq!(
        held.verify_replacement(&links[..1]),
        Err(ChainError::Truncated)
    );
    assert_eq!(held.verify_replacement(&[]), Err(ChainError::Truncated));
    assert_eq!(
        held.verify_replacement(fork.links()),
        Err(ChainError::Forked { link_index: 1 })
    );
    let replayed = [links, &links[1..]].concat();
    assert_eq!(
        held.verify_replacement(&replayed),
        Err(ChainError::WrongPreviousDigest { link_index: 2 })
    );

    // The new roster cannot authorize itself, and the old one needs the owners.
    let mut forged = links.to_vec();
    forged[1].replica_votes[0] =
        Vote::sign(&links[1].link, 0, &Platform::new(1, 1).derive_voting_key());
    let (link_index, source) = (1, VoteError::InvalidSignature { signer_index: 0 });
    assert_eq!(
        genesis_chain.verify_replacement(&forged),
        Err(ChainError::InvalidReplicaVotes { link_index, source })
    );
    forged[1].owner_votes.clone_from(&links[0].owner_votes);
    assert_eq!(
        genesis_chain.verify_replacement(&forged),
        Err(ChainError::InvalidOwnerVotes { link_index, source })
    );
    let foreign_outcome = fork.finish_round(0);
    assert_eq!(
        history.verify_outcome(&foreign_outcome),
        Err(OutcomeError::UnknownLink)
    );
}

#[test]
fn a_recovery_cannot_change_the_keys() {
    let mut history = History::start();
    history.recover_log(1);
    let mut links = history.links().to_vec();
    links[1].link.proposal.authorities = build_roster(&[1; 4]).authorities;
    links[1].owner_votes = sign_as_owners(&links[1].link.proposal);
    let result = LinkChain::new(build_anchor(4)).verify_replacement(&links);
    assert_eq!(result, Err(ChainError::InvalidProposal { link_index: 1 }));
}

#[test]
fn a_higher_recovery_count_replaces_a_chain_of_a_lower_one() {
    let [mut lower, mut higher] = [History::start(), History::start()];
    lower.recover_log(1);
    higher.recover_log(2);
    let (lower, higher) = (lower.state.chain(), higher.state.chain());
    assert_eq!(
        lower.verify_replacement(higher.links()).as_ref(),
        Ok(higher)
    );
    assert_eq!(
        higher.verify_replacement(lower.links()),
        Err(ChainError::Forked { link_index: 1 })
    );
}

/// The rule that stops a removed roster from returning has this cost.
#[test]
fn limit_a_withheld_roster_change_splits_the_devices_after_a_recovery() {
    let mut history = History::start();
    let roster = Roster {
        measurements: vec![MEASUREMENT, DEPLOYMENT_ID],
        ..build_roster(&[0; 4])
    };
    history
        .cluster
        .write_permits(&history.state.state().propose_roster(&roster));
    let change = build_roster_change(&history.state, roster, Vec::new());
    let mut proposer = Proposer::new(history.state.clone(), change);
    for _ in 0..4 {
        history.cluster.deliver_calls(&mut proposer);
    }
    // The aggregator has the certified state, and shows it to no replica and no owner.
    let Request::AdoptState(withheld) = &proposer.take_calls()[0].request else {
        panic!("expected AdoptState");
    };
    let device_chain = history
        .state
        .chain()
        .verify_replacement(&withheld.links)
        .unwrap();
    history.recover_log(1);
    assert_eq!(
        device_chain.verify_replacement(history.links()),
        Err(ChainError::OmitsRosterChange)
    );
}
