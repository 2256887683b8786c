//! Replicas in one thread, driven by a synchronous aggregator, for tests and fuzz targets.
//!
//! Every value here is `Clone`, so a test can branch at any step. Failures panic.

mod extraction;
mod replica;

use onesum_log::{
    CertifiedState, Command, Offer, Proposer, RecoveryBase, RecoveryRequest, Response,
    VerifiedState,
};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Announcement, Certificate, Hashable, LinkProposal, Outcome, Round, RoundKey, RoundNumber,
    SigningKey, Task, TaskId, TaskParameters, Version, Vote, legacy,
};

pub use self::extraction::extract_secrets;
pub use self::replica::{MemoryPlatform, TestReplica};
use crate::message::{EpochId, Reply, Request, Role};
use crate::{Secret, StoredState};

/// The replicas of one deployment, with every key of its other parties.
#[derive(Clone)]
pub struct Deployment {
    /// Its trust has the chain of the latest state, and its voting keys are the replicas'.
    pub fixture: Fixture,
    /// The processes that the aggregator reaches, by index.
    pub replicas: Vec<TestReplica>,
    latest_state: Option<VerifiedState>,
}

impl Deployment {
    /// Starts `replica_count` replicas of a task whose default parameters `edit` changes, and has them
    /// sign the genesis and catch up.
    pub fn start(replica_count: u8, edit: impl FnOnce(&mut TaskParameters)) -> Self {
        let mut deployment = Self::install(replica_count, edit);
        let base = RecoveryBase::for_new_task(&deployment.fixture.trust);
        deployment.begin_log(base.expect("the trust file has owners"), 0);
        deployment
    }

    /// Like [`Self::start`], but the replicas stay empty. The root secret of index `i` is `[i + 1; 32]`.
    pub fn install(replica_count: u8, edit: impl FnOnce(&mut TaskParameters)) -> Self {
        let mut fixture = Fixture::with_replica_count(replica_count.into(), edit).without_genesis();
        fixture.voting_keys = (0..replica_count)
            .map(|index| derive_root(index).derive_voting_key())
            .collect();
        let parameters = TaskParameters {
            voting_keys: fixture
                .voting_keys
                .iter()
                .map(SigningKey::public_key)
                .collect(),
            ..fixture.trust.task.parameters().clone()
        };
        let task = match fixture.trust.task.version() {
            Version::V3 => Task::new(parameters),
            Version::V1 | Version::V2 => legacy::build_task(parameters),
        };
        fixture.trust.task = task.expect("the parameters are valid");
        Self::from_fixture(fixture)
    }

    /// Starts an empty replica for each platform key of `fixture`, whose trust must be that of a file.
    pub fn from_fixture(fixture: Fixture) -> Self {
        let replica_count = fixture.platform_keys.len() as u8;
        let start_replica = |replica_index| {
            let platform = MemoryPlatform {
                trust: fixture.trust.clone(),
                replica_index,
                root_secret: derive_root(replica_index),
                platform_key: fixture.platform_keys[usize::from(replica_index)].clone(),
                stored_state: StoredState::Missing,
                evidence: Default::default(),
                is_disk_full: false,
                random_state: derive_root(replica_index),
            };
            TestReplica::start(platform).expect("the task is valid")
        };
        Self {
            replicas: (0..replica_count).map(start_replica).collect(),
            fixture,
            latest_state: None,
        }
    }

    /// The latest certified state.
    pub fn state(&self) -> &VerifiedState {
        self.latest_state.as_ref().expect("the log has a genesis")
    }

    /// The epoch of the latest state.
    pub fn epoch(&self) -> EpochId {
        EpochId::from_state(self.state().state())
    }

    /// The id of the fixture's task.
    pub fn task_id(&self) -> TaskId {
        self.fixture.trust.task.id()
    }

    /// Returns two owners' votes on `proposal`.
    pub fn sign_proposal(&self, proposal: &LinkProposal) -> Vec<Vote> {
        let sign = |index: u8| {
            Vote::sign(
                proposal,
                index,
                &self.fixture.owner_keys[usize::from(index)],
            )
        };
        vec![sign(0), sign(1)]
    }

    /// Returns the base of a recovery from the latest state.
    pub fn to_recovery_base(&self, absent_indexes: &[u8]) -> RecoveryBase {
        RecoveryBase::State {
            certified: Box::new(self.state().certified().clone()),
            extension: Default::default(),
            absent_indexes: absent_indexes.to_vec(),
            nonce: [0; 32],
        }
    }

    /// Permits a genesis or recovery at each replica that is not absent, and collects their offers.
    pub fn prepare_link(&mut self, base: RecoveryBase, recovery_count: u32) -> RecoveryRequest {
        let proposal = base.to_proposal(recovery_count);
        let request = Request::OfferForLink {
            base: Box::new(base.clone()),
            recovery_count,
        };
        let offers = (self.replicas.iter_mut().zip(0..))
            .filter(|(_, index)| !proposal.absent_indexes().contains(index))
            .map(|(replica, _)| {
                replica.set_permit(Some(proposal.digest()));
                expect_offer(replica.handle_request(&request))
            });
        RecoveryRequest {
            offers: offers.collect(),
            owner_votes: self.sign_proposal(&proposal),
            base,
            recovery_count,
        }
    }

    /// Has the replicas of the offers of `request` sign it. None of them adopts the result.
    pub fn sign_link(&mut self, request: &RecoveryRequest) -> CertifiedState {
        let anchor = self
            .fixture
            .trust
            .to_anchor()
            .expect("the trust file has owners");
        let successor = request
            .compute_successor(&anchor)
            .expect("the request is valid");
        let log_request = Request::Log(onesum_log::Request::SignLink(Box::new(request.clone())));
        let sign = |offer: &Offer| {
            let replica = &mut self.replicas[usize::from(offer.replica_index())];
            match replica.handle_request(&log_request) {
                Reply::Log(Response(Ok(onesum_log::Reply::StateVote(vote)))) => vote,
                reply => panic!("expected a state vote, got {reply:?}"),
            }
        };
        let votes: Vec<_> = request.offers.iter().map(sign).collect();
        successor.assemble(&votes).expect("every signer has voted")
    }

    /// Completes a genesis or recovery, and catches the members up.
    pub fn begin_log(&mut self, base: RecoveryBase, recovery_count: u32) {
        let request = self.prepare_link(base, recovery_count);
        let certified = self.sign_link(&request);
        let anchor = self
            .fixture
            .trust
            .to_anchor()
            .expect("the trust file has owners");
        self.record_state(VerifiedState::verify(&anchor, &certified).expect("the state is valid"));
        for replica in &mut self.replicas {
            replica.handle_request(&build_adoption(&certified));
        }
        self.catch_up_members();
    }

    /// Decides `command`, and has every replica adopt the next state.
    pub fn decide_command(&mut self, command: Command) {
        let mut proposer = Proposer::new(self.state().clone(), command);
        let decision = loop {
            if let Some(result) = proposer.get_result() {
                break result.expect("a quorum accepts the command");
            }
            let calls = proposer.take_calls();
            assert!(!calls.is_empty(), "too few replicas answer: {proposer:?}");
            for call in calls {
                let replica = &mut self.replicas[usize::from(call.replica_index)];
                let reply = replica.handle_request(&Request::Log(call.request.clone()));
                if let Reply::Log(response) = reply {
                    proposer.handle_response(&call, response);
                }
            }
        };
        for replica in &mut self.replicas {
            replica.handle_request(&build_adoption(decision.state.certified()));
        }
        self.record_state(decision.state);
    }

    /// Builds the command that ends the next round with `outcome`. Its release must be decided.
    pub fn build_outcome_command(&self, outcome: Outcome) -> Command {
        let request = onesum_log::Request::GetSeedShare {
            task_id: self.task_id(),
            round: outcome.round(),
        };
        Command::Outcome {
            outcome: Box::new(outcome),
            seed_shares: self.collect_shares(request),
        }
    }

    /// Authorizes the fixture's delegate, and creates a task with the fixture's parameters. Returns the
    /// fixture of that task, which can replace [`Self::fixture`].
    pub fn create_task(&mut self, name: &str) -> Fixture {
        self.decide_command(Command::SetPolicy(self.fixture.sign_delegation().into()));
        let created_task_count = self.state().state().created_task_count;
        let request = Box::new(self.fixture.sign_creation(created_task_count, name, |_| {}));
        self.decide_command(Command::ChangeTask {
            seed_shares: self
                .collect_shares(onesum_log::Request::GetCreationShare(request.clone())),
            request,
        });
        let state = self.state().state();
        let plan = (state.find_task(name)).and_then(|task_id| state.tasks[&task_id].plan.as_ref());
        self.fixture
            .for_task(&plan.expect("the task was created").definition)
    }

    fn collect_shares(&self, request: onesum_log::Request) -> Vec<Vote> {
        let request = Request::Log(request);
        (self.replicas.iter())
            .filter_map(|replica| match replica.clone().handle_request(&request) {
                Reply::Log(Response(Ok(onesum_log::Reply::Vote(vote)))) => Some(vote),
                _ => None,
            })
            .take(self.state().replica_set().quorum_size())
            .collect()
    }

    /// Ends the next round without members.
    pub fn abort_round(&mut self) {
        let task_id = self.task_id();
        let task = &self.state().state().tasks[&task_id];
        let (round, previous_digest) =
            (self.fetch_round(task.next_round), task.last_outcome_digest);
        self.decide_command(Command::Release {
            task_id,
            round: round.number(),
            release: None,
        });
        let outcome =
            (self.fixture).build_aborted_outcome(&round, previous_digest, &Default::default());
        self.decide_command(self.build_outcome_command(outcome));
    }

    /// Has `replica` adopt the latest state, and returns its offer for that.
    pub fn fetch_offer(&self, replica: &mut TestReplica) -> Offer {
        replica.handle_request(&build_adoption(self.state().certified()));
        let target_digest = self.state().digest();
        let request = Request::Log(onesum_log::Request::OfferKey { target_digest });
        expect_offer(replica.handle_request(&request))
    }

    /// Makes `replica` the member of its index, without a catch-up. Returns the process that it
    /// replaces, which has not learnt of that.
    pub fn join_replica(&mut self, mut replica: TestReplica) -> TestReplica {
        let offer = self.fetch_offer(&mut replica);
        let slot = &mut self.replicas[usize::from(offer.replica_index())];
        let replaced = std::mem::replace(slot, replica);
        self.decide_command(Command::Join(Box::new(offer)));
        replaced
    }

    /// Catches each starting member up from all admitted others.
    pub fn catch_up_members(&mut self) {
        for index in 0..self.replicas.len() {
            let statuses: Vec<_> = self.replicas.iter().map(TestReplica::get_status).collect();
            if statuses[index].role == Role::Starting {
                let peers = (self.replicas.iter().zip(&statuses))
                    .filter(|(_, peer)| {
                        usize::from(peer.replica_index) != index && peer.is_admitted
                    })
                    .filter(|(_, peer)| peer.position == statuses[index].position);
                let request = self.replicas[index].build_catch_up(peers.map(|(peer, _)| peer));
                let reply = self.replicas[index].handle_request(&request);
                assert_eq!(reply, Reply::Role(Role::Voter));
            }
        }
    }

    /// Collects the members' votes on a round's descriptor, and their round keys.
    pub fn fetch_announcement(&self, round: RoundNumber) -> Announcement {
        let task_id = self.task_id();
        let request = Request::DescribeRound { task_id, round };
        let (mut votes, mut round_keys) = (Vec::new(), Vec::<RoundKey>::new());
        for replica in &self.replicas {
            if let Reply::Descriptor {
                vote, round_key, ..
            } = replica.clone().handle_request(&request)
            {
                votes.push(vote);
                round_keys.extend(round_key.map(|key| *key));
            }
        }
        let (state, quorum_size) = (
            self.state().state(),
            self.state().replica_set().quorum_size(),
        );
        let descriptor = *state
            .find_descriptor(task_id, round)
            .expect("the round is described");
        let certificate = Certificate::assemble(descriptor, state.link_digest, votes, quorum_size);
        Announcement {
            certificate: certificate.expect("a quorum describes the round"),
            round_keys,
        }
    }

    /// Returns a round as a device would verify it.
    pub fn fetch_round(&self, round: RoundNumber) -> Round {
        let verified = self.fetch_announcement(round).verify(&self.fixture.trust);
        verified.expect("the announcement is valid")
    }

    fn record_state(&mut self, state: VerifiedState) {
        let trust = state.to_trust(&self.fixture.trust);
        self.fixture.trust = trust.expect("the chain is the task's");
        self.latest_state = Some(state);
    }
}

/// Builds the request that gives a replica `certified`.
pub fn build_adoption(certified: &CertifiedState) -> Request {
    Request::Log(onesum_log::Request::AdoptState(Box::new(certified.clone())))
}

/// Returns the root secret of the replica at `replica_index` of a [`Deployment`].
pub fn derive_root(replica_index: u8) -> Secret {
    Secret::from_bytes([replica_index + 1; 32])
}

#[track_caller]
fn expect_offer(reply: Reply) -> Offer {
    match reply {
        Reply::Log(Response(Ok(onesum_log::Reply::Offer(offer)))) => *offer,
        reply => panic!("expected an offer, got {reply:?}"),
    }
}
