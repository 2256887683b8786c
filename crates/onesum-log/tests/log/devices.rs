//! What a device accepts: chains of links, and outcomes under their round's link.

use onesum_log::*;
use onesum_protocol::*;

use crate::common::*;
use crate::rosters::prepare_change;

#[derive(Clone)]
struct History {
    cluster: Cluster,
    state: VerifiedState,
}

impl History {
    fn start() -> Self {
        let (cluster, state) = Cluster::start(4);
        Self { cluster, state }
    }

    fn finish_round(&mut self, task_index: usize) -> Certificate<Outcome> {
        self.state = self.cluster.finish_round(&self.state, task_index);
        self.state.certified().outcomes[&get_task_id(task_index)].clone()
    }

    fn change_roster(&mut self, generations: &[u8]) {
        let change = prepare_change(&mut self.cluster, &self.state, generations);
        self.state = self.cluster.decide(&self.state, change);
    }

    fn recover_log(&mut self, recovery_count: u32) {
        let base = build_recovery_base(&self.state, &[]);
        let request = self.cluster.prepare_recovery(base, recovery_count);
        self.state = self.cluster.certify_recovery(&request).unwrap();
    }

    fn links(&self) -> &[SignedLink] {
        self.state.chain().links()
    }

    /// Verifies `certificate` as a device that has only its first trust file.
    fn verify_outcome(
        &self,
        certificate: &Certificate<Outcome>,
    ) -> Result<RoundNumber, CertificateError> {
        let trust = verify_links(self.links()).unwrap();
        assert_eq!(self.state.to_trust(&TRUST).as_ref(), Ok(&trust));
        let certificate = Certificate::<Outcome>::from_bytes(&certificate.to_bytes()).unwrap();
        certificate.verify(&trust.task).map(Outcome::round)
    }

    /// Certifies an outcome of task 0 under `link_index`, with the voting keys of `generations`.
    fn forge_outcome(
        &self,
        round: u64,
        link_index: usize,
        generations: &[u8],
    ) -> Certificate<Outcome> {
        let mut statement = describe_outcome(&self.state, 0, 9);
        statement.descriptor.round = RoundNumber(round);
        let link_digest = self.links()[link_index].link.digest();
        Certificate {
            votes: sign_as_replicas(&Linked::new(link_digest, &statement), generations),
            statement,
            link_digest,
        }
    }
}

fn sign_as_replicas(statement: &impl Hashable, generations: &[u8]) -> Vec<Vote> {
    (list_platforms(generations)
        .map(|platform| Vote::sign(statement, platform.index, &platform.derive_voting_key())))
    .collect()
}

fn verify_links(links: &[SignedLink]) -> Result<Trust, EpochError> {
    let document = EpochChain::from_links(links.to_vec()).to_bytes();
    TRUST.with_epochs(&EpochChain::from_bytes(&document).unwrap())
}

#[test]
fn every_outcome_verifies_after_a_replacement_a_growth_and_a_recovery() {
    let mut history = History::start();
    let mut certificates = vec![history.finish_round(0)];
    history.change_roster(&[0, 1, 0, 0]);
    certificates.push(history.finish_round(0));
    history.change_roster(&[0, 1, 0, 0, 0, 0]);
    certificates.push(history.finish_round(0));
    history.recover_log(1);
    certificates.push(history.finish_round(0));
    let rounds =
        (certificates.iter()).map(|certificate| history.verify_outcome(certificate).unwrap().0);
    assert!(rounds.eq([1, 2, 3, FIRST_RECOVERED_ROUND.0]));

    let task = verify_links(history.links()).unwrap().task;
    let mut previous = None;
    for certificate in certificates {
        let round = certificate.statement.round();
        let verified = VerifiedOutcome::new(certificate, &task, round);
        let verified = verified.unwrap();
        verified.verify_chain(previous.as_ref()).unwrap();
        previous = Some(verified);
    }
    assert_eq!(
        task.epoch().unwrap().gap(),
        RoundNumber(4)..FIRST_RECOVERED_ROUND
    );
}

impl History {
    /// Creates a task, and returns its definition.
    fn create_task(&mut self) -> TaskDefinition {
        self.decide_command(build_delegation(&self.state));
        self.decide_command(build_creation(&self.state, build_spec("a.first")));
        let task = &self.state.state().tasks[&self.state.state().find_task("a.first").unwrap()];
        task.plan.clone().unwrap().definition
    }

    fn decide_command(&mut self, command: Command) {
        self.state = self.cluster.decide(&self.state, command);
    }

    fn abort_created_round(&mut self, task_id: TaskId) -> Certificate<Outcome> {
        for _ in 0..2 {
            self.decide_command(build_next_abort_command(&self.state, task_id));
        }
        self.state.certified().outcomes[&task_id].clone()
    }

    /// Returns the created task as a device has it, from its first trust file and the chain.
    fn derive_task(&self, definition: &TaskDefinition) -> Task {
        let chain = self.state.to_trust(&TRUST).unwrap().task.to_chain();
        TRUST
            .with_epochs(&chain)
            .unwrap()
            .for_task(definition)
            .unwrap()
            .task
    }
}

/// Certifies `outcome` for another round, under `link`.
fn move_outcome(
    outcome: &Certificate<Outcome>,
    round: u64,
    link: &Link,
    generations: &[u8],
) -> Certificate<Outcome> {
    let (mut statement, link_digest) = (outcome.statement, link.digest());
    statement.descriptor.round = RoundNumber(round);
    Certificate {
        votes: sign_as_replicas(&Linked::new(link_digest, &statement), generations),
        statement,
        link_digest,
    }
}

#[test]
fn outcomes_of_a_created_task_verify_across_links_before_and_after_its_creation() {
    for has_earlier_recovery in [false, true] {
        let mut history = History::start();
        history.change_roster(&[0, 1, 0, 0]);
        if has_earlier_recovery {
            history.recover_log(1);
            history.cluster.adopt_state(&history.state);
        }
        let definition = history.create_task();
        let (task_id, early_task) = (definition.compute_id(), history.derive_task(&definition));
        let mut certificates = vec![history.abort_created_round(task_id)];
        history.change_roster(&[0, 1, 0, 0, 0, 0]);
        certificates.push(history.abort_created_round(task_id));
        history.recover_log(2);
        certificates.push(history.abort_created_round(task_id));

        let task = history.derive_task(&definition);
        assert_eq!(
            early_task.with_chain(history.state.chain()).as_ref(),
            Ok(&task)
        );
        let first_round = get_round_range(has_earlier_recovery.into()).start().0;
        let expected_rounds = [first_round, first_round + 1, get_round_range(2).start().0];
        let mut previous = None;
        for (certificate, round) in certificates.into_iter().zip(expected_rounds) {
            assert_eq!(
                certificate.verify(&verify_links(history.links()).unwrap().task),
                Err(CertificateError::WrongTask)
            );
            let verified = VerifiedOutcome::new(certificate, &task, RoundNumber(round)).unwrap();
            verified.verify_chain(previous.as_ref()).unwrap();
            previous = Some(verified);
        }
    }
}

#[test]
fn no_roster_before_the_creation_or_after_the_deletion_of_a_task_certifies_its_rounds() {
    let mut history = History::start();
    history.change_roster(&[0, 1, 0, 0]);
    let definition = history.create_task();
    let task_id = definition.compute_id();
    let outcome = history.abort_created_round(task_id);
    history.decide_command(build_task_change(TaskRequest::Retire {
        task_id,
        version: 1,
    }));
    while !history.state.state().tasks[&task_id].has_ended() {
        history.abort_created_round(task_id);
    }
    history.change_roster(&[0, 1, 1, 0]);
    history.decide_command(Command::DeleteTask(task_id));
    history.change_roster(&[0, 1, 1, 1]);
    history.change_roster(&[1, 1, 1, 1]);

    // A hostile roster gives the deleted task a boundary again.
    let mut links = history.links().to_vec();
    let last = links.last_mut().unwrap();
    last.link.boundaries.push(Boundary {
        task_id,
        first_round: RoundNumber::FIRST,
        gap_start: RoundNumber::FIRST,
        last_outcome_digest: Digest::default(),
    });
    last.link
        .boundaries
        .sort_by_key(|boundary| boundary.task_id);
    last.replica_votes = sign_as_replicas(&last.link, &[0, 1, 1]);
    let task = verify_links(&links)
        .unwrap()
        .for_task(&definition)
        .unwrap()
        .task;
    let verify = |round, link_index: usize, generations: [u8; 3]| {
        let forged = move_outcome(&outcome, round, &links[link_index].link, &generations);
        forged.verify(&task).map(|_| ())
    };
    assert_eq!(verify(1, 1, [0, 1, 0]), Ok(()));
    for (round, link_index, generations) in [
        (1, 0, [0, 0, 0]),
        (10, 1, [0, 1, 0]),
        (9, 2, [0, 1, 1]),
        (1, 3, [0, 1, 1]),
        (10, 3, [0, 1, 1]),
        (1, 4, [1, 1, 1]),
    ] {
        let result = verify(round, link_index, generations);
        assert_eq!(
            result,
            Err(CertificateError::WrongLink),
            "round {round}, link {link_index}"
        );
    }
}

#[test]
fn the_roster_that_deleted_a_task_cannot_add_rounds_after_the_next_link() {
    let add_links: [fn(&mut History); 2] = [
        |history| history.change_roster(&[0, 1, 0, 0]),
        |history| history.recover_log(1),
    ];
    for add_link in add_links {
        let mut history = History::start();
        let definition = history.create_task();
        let (task_id, version) = (definition.compute_id(), 1);
        history.decide_command(build_task_change(TaskRequest::Retire { task_id, version }));
        let outcomes = Vec::from_iter((0..8).map(|_| history.abort_created_round(task_id)));
        history.decide_command(Command::DeleteTask(task_id));
        add_link(&mut history);
        assert_eq!(history.state.state().deleted_tasks, []);

        let task = history.derive_task(&definition);
        assert!(outcomes.iter().all(|one| one.verify(&task).is_ok()));
        let forged = move_outcome(&outcomes[0], 9, &history.links()[0].link, &[0, 0, 0]);
        assert_eq!(forged.verify(&task), Err(CertificateError::WrongLink));
    }
}

#[test]
fn a_server_cannot_alter_the_definition_of_a_created_task() {
    let mut history = History::start();
    let definition = history.create_task();
    let certificate = history.abort_created_round(definition.compute_id());
    let trust = verify_links(history.links()).unwrap();
    let alterations: [fn(&mut TaskDefinition); 6] = [
        |definition| definition.spec.selection_ppm -= 1,
        |definition| (definition.spec.version, definition.spec.dimension) = (2, 7),
        |definition| {
            definition
                .spec
                .trainer_keys
                .push(derive_owner_key(0).public_key())
        },
        |definition| definition.first_spec_digest = Digest([1; 32]),
        |definition| definition.created_task_count += 1,
        |definition| definition.link_digest = Digest([1; 32]),
    ];
    let is_accepted = |definition: &TaskDefinition| {
        let round = certificate.statement.round();
        (trust.for_task(definition)).is_ok_and(|trust| {
            onesum_protocol::VerifiedOutcome::new(certificate.clone(), &trust.task, round).is_ok()
        })
    };
    assert!(is_accepted(&definition));
    for (alteration_index, alter) in alterations.into_iter().enumerate() {
        let mut altered = definition.clone();
        alter(&mut altered);
        assert!(!is_accepted(&altered), "alteration {alteration_index}");
    }
}

#[test]
fn a_paused_task_spans_two_roster_changes() {
    let mut history = History::start();
    history.change_roster(&[0, 1, 0, 0]);
    let other_task_certificate = history.finish_round(1);
    history.change_roster(&[0, 1, 0, 0, 0, 0]);
    let certificate = history.finish_round(0);
    assert_eq!(history.verify_outcome(&certificate), Ok(RoundNumber::FIRST));
    let forged = history.forge_outcome(1, 1, &[0, 1, 0]);
    assert_eq!(
        history.verify_outcome(&forged),
        Err(CertificateError::WrongLink)
    );
    assert_eq!(
        history.verify_outcome(&other_task_certificate),
        Err(CertificateError::WrongTask)
    );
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
    assert_eq!(verify(1, 1, new_keys), Err(CertificateError::WrongLink));
    assert_eq!(verify(2, 0, old_keys), Err(CertificateError::WrongLink));
    let error = Err(VoteError::InvalidSignature { signer_index: 1 }.into());
    assert_eq!(
        (verify(1, 0, new_keys), verify(2, 1, old_keys)),
        (error, error)
    );
}

/// The three replicas that remain of a roster are a quorum of it.
#[test]
fn votes_under_a_new_link_do_not_count_under_the_old_one() {
    let mut history = History::start();
    history.finish_round(0);
    history.change_roster(&[0, 0, 0, 1]);
    let moved = Certificate {
        link_digest: history.links()[0].link.digest(),
        ..history.forge_outcome(1, 1, &[0; 3])
    };
    assert_eq!(
        history.verify_outcome(&moved),
        Err(VoteError::InvalidSignature { signer_index: 0 }.into())
    );
}

#[test]
fn a_server_cannot_hide_or_alter_a_boundary() {
    let mut history = History::start();
    history.finish_round(0);
    history.change_roster(&[0, 1, 0, 0]);
    let alterations: [fn(&mut Vec<Boundary>); 2] = [Vec::clear, |boundaries| {
        for boundary in boundaries {
            (boundary.gap_start, boundary.first_round) = (RoundNumber(3), RoundNumber(3));
        }
    }];
    for alter in alterations {
        let mut links = history.links().to_vec();
        alter(&mut links[1].link.boundaries);
        let (link_index, source) = (1, VoteError::InvalidSignature { signer_index: 0 });
        assert_eq!(
            verify_links(&links),
            Err(ChainError::InvalidReplicaVotes { link_index, source }.into())
        );
    }
}

#[test]
fn a_signed_link_cannot_move_a_boundary_back_skip_rounds_or_drop_the_task() {
    let mut history = History::start();
    history.finish_round(0);
    history.change_roster(&[0, 1, 0, 0]);
    history.change_roster(&[0, 1, 1, 0]);
    let invalid = EpochError::from(ChainError::InvalidBoundary { link_index: 2 });
    let genesis_boundaries = history.links()[0].link.boundaries.clone();
    let mut skipping = history.links()[2].link.boundaries.clone();
    skipping[0].first_round = RoundNumber(9);
    let repeated = [history.links()[2].link.boundaries.clone(), skipping.clone()].concat();
    for (boundaries, error) in [
        (genesis_boundaries, invalid.clone()),
        (skipping, invalid.clone()),
        (repeated, invalid),
        (Vec::new(), EpochError::OtherTask),
    ] {
        let mut links = history.links().to_vec();
        links[2].link.boundaries = boundaries;
        links[2].replica_votes = sign_as_replicas(&links[2].link, &[0, 1, 0]);
        assert_eq!(verify_links(&links), Err(error));
    }
}

/// Its rounds could already have outcomes.
#[test]
fn a_signed_recovery_cannot_continue_at_another_round() {
    let mut history = History::start();
    history.finish_round(0);
    history.recover_log(1);
    let mut links = history.links().to_vec();
    (links[1].link.boundaries.iter_mut())
        .for_each(|boundary| boundary.first_round = boundary.gap_start);
    links[1].replica_votes = sign_as_replicas(&links[1].link, &[0; 4]);
    assert_eq!(
        verify_links(&links),
        Err(ChainError::InvalidBoundary { link_index: 1 }.into())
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
    for (round, link_index) in [
        (ROUNDS_PER_RECOVERY + 1, 0),
        (3 * ROUNDS_PER_RECOVERY + 1, 1),
    ] {
        let result = history.verify_outcome(&history.forge_outcome(round, link_index, &[0; 3]));
        assert_eq!(result, Err(CertificateError::WrongLink));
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
        Err(CertificateError::UnknownLink)
    );
}

#[test]
fn a_recovery_cannot_change_the_keys() {
    let mut history = History::start();
    history.recover_log(1);
    let mut links = history.links().to_vec();
    links[1].link.proposal.roster.authorities = build_roster(&[1; 4]).authorities;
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

#[test]
fn a_withheld_roster_change_splits_no_devices_after_a_recovery() {
    let mut history = History::start();
    let roster = Roster {
        measurements: vec![MEASUREMENT, Digest::default()],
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
    let device = verify_links(&withheld.links).unwrap();
    history.recover_log(1);
    let recovered = EpochChain::from_links(history.links().to_vec());
    assert_eq!(device.advance_to(&recovered), verify_links(history.links()));
}
