//! Known keys, replicas with a simulated host and disk, and an honest aggregator.

#![allow(dead_code, reason = "each test binary uses a part")]

use std::convert::Infallible;
use std::sync::LazyLock;

use onesum_log::*;
use onesum_protocol::testing::Fixture;
use onesum_protocol::*;

pub const MEASUREMENT: Digest = Digest([2; 32]);
const MAX_TIMEOUT_COUNT: usize = 4;

/// The trust file of task 0 with four replicas. Deployments of six have its id too.
pub static TRUST: LazyLock<Trust> = LazyLock::new(|| build_trust(Task::new));

pub fn build_trust(build_task: fn(TaskParameters) -> Result<Task, TaskError>) -> Trust {
    let trust = Fixture::new(1).trust;
    let parameters = TaskParameters {
        voting_keys: list_keys(&[0; 4], Platform::derive_voting_key),
        enrolment_key: derive_enrolment_key(),
        ..trust.task.parameters().clone()
    };
    Trust {
        owner_keys: list_owner_keys().into(),
        platform_keys: list_keys(&[0; 4], Platform::derive_platform_key),
        measurements: vec![MEASUREMENT],
        task: build_task(parameters).unwrap(),
        ..trust
    }
}

fn derive_enrolment_key() -> PublicKey {
    SigningKey::from_seed(&[5; 32]).public_key()
}

fn list_owner_keys() -> [PublicKey; 3] {
    [0, 1, 2].map(|owner_id| derive_owner_key(owner_id).public_key())
}

fn list_keys(generations: &[u8], derive_key: fn(Platform) -> SigningKey) -> Vec<PublicKey> {
    (list_platforms(generations).map(|platform| derive_key(platform).public_key())).collect()
}

fn get_spec_digest(task_index: usize) -> Digest {
    [TRUST.task.spec_digest(), Digest([4; 32])][task_index]
}

fn derive_seed(role: &str, id: [u8; 2]) -> [u8; 32] {
    Digest::hash_in_context("onesum test key", &(role, id)).0
}

pub fn derive_ballot_seed(key_id: u8) -> [u8; 32] {
    derive_seed("ballot", [key_id, 0])
}

pub fn derive_ballot_key(key_id: u8) -> SigningKey {
    SigningKey::from_seed(&derive_ballot_seed(key_id))
}

pub fn derive_owner_key(owner_id: u8) -> SigningKey {
    SigningKey::from_seed(&derive_seed("owner", [owner_id, 0]))
}

/// A platform secret. A replacement of the replica at `index` has the next `generation`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Platform {
    pub index: u8,
    pub generation: u8,
}

impl Platform {
    pub fn new(index: u8, generation: u8) -> Self {
        Self { index, generation }
    }

    pub fn derive_voting_key(self) -> SigningKey {
        SigningKey::from_seed(&derive_seed("voting", [self.index, self.generation]))
    }

    pub fn derive_platform_key(self) -> SigningKey {
        SigningKey::from_seed(&derive_seed("platform", [self.index, self.generation]))
    }
}

/// Lists the platform of each index, given its generation.
pub fn list_platforms(generations: &[u8]) -> impl Iterator<Item = Platform> {
    (generations.iter().zip(0..)).map(|(&generation, index)| Platform { index, generation })
}

pub fn build_roster(generations: &[u8]) -> Roster {
    Roster {
        deployment_id: TRUST.task.id().0,
        authorities: Authorities {
            voting_keys: list_keys(generations, Platform::derive_voting_key),
            owner_keys: list_owner_keys(),
        },
        platform_keys: list_keys(generations, Platform::derive_platform_key),
        enrolment_keys: vec![derive_enrolment_key()],
        delegated_enrolment_keys: Vec::new(),
        measurements: vec![MEASUREMENT],
    }
}

pub fn build_anchor(replica_count: u8) -> TrustAnchor {
    TrustAnchor {
        deployment_id: TRUST.task.id().0,
        authorities: build_roster(&vec![0; replica_count.into()]).authorities,
        enrolment_key: derive_enrolment_key(),
    }
}

pub fn build_genesis_base(replica_count: u8) -> RecoveryBase {
    build_custom_genesis(
        build_roster(&vec![0; replica_count.into()]),
        [0, 1].map(get_spec_digest),
    )
}

pub fn build_custom_genesis(
    roster: Roster,
    spec_digests: impl IntoIterator<Item = Digest>,
) -> RecoveryBase {
    let start_task = |spec_digest| GenesisTask {
        spec_digest,
        gap_start: RoundNumber::FIRST,
        first_round: RoundNumber::FIRST,
        last_outcome_digest: Digest::default(),
    };
    RecoveryBase::Genesis {
        roster: roster.into(),
        genesis: Genesis {
            earlier_epochs: Vec::new(),
            tasks: spec_digests.into_iter().map(start_task).collect(),
            delegate_key: None,
            nonce: [0; 32],
        },
        last_outcome: None,
    }
}

pub fn build_recovery_base(state: &VerifiedState, absent_indexes: &[u8]) -> RecoveryBase {
    RecoveryBase::State {
        certified: state.certified().clone().into(),
        extension: Default::default(),
        absent_indexes: absent_indexes.to_vec(),
        nonce: [0; 32],
    }
}

pub fn sign_as_owners(proposal: &LinkProposal) -> Vec<Vote> {
    let sign = |owner_id| Vote::sign(proposal, owner_id, &derive_owner_key(owner_id));
    vec![sign(0), sign(2)]
}

pub fn get_task_id(task_index: usize) -> TaskId {
    TaskId::compute(
        get_spec_digest(task_index),
        task_index as u64,
        TRUST.task.id().0,
    )
}

pub fn get_task(state: &VerifiedState, task_index: usize) -> &TaskState {
    &state.state().tasks[&get_task_id(task_index)]
}

/// Returns the descriptor of the task's next round, or any if its rounds are exhausted.
fn get_next_descriptor(state: &VerifiedState, task_index: usize) -> Descriptor {
    let task = get_task(state, task_index);
    task.descriptors.first().copied().unwrap_or(Descriptor {
        task_digest: get_task_id(task_index).0,
        round: task.next_round,
        spec_digest: task.spec_digest,
        selection_seed: [0; 32],
        seed_count: 4,
    })
}

pub fn describe_release(state: &VerifiedState, task_index: usize, set_id: u8) -> Release {
    Release {
        descriptor: get_next_descriptor(state, task_index),
        members: MemberSet {
            count: MIN_MEMBER_COUNT,
            root: Digest([set_id; 32]),
        },
        model_digest: ModelDigest::NONE,
        row_sums_digest: Digest::default(),
    }
}

pub fn build_release(state: &VerifiedState, task_index: usize, set_id: u8) -> Command {
    Command::Release {
        task_id: get_task_id(task_index),
        round: get_task(state, task_index).next_round,
        release: Some(describe_release(state, task_index, set_id)),
    }
}

/// Returns an abort that is consistent with the task's decided release. `list_id` distinguishes it from others.
pub fn describe_outcome(state: &VerifiedState, task_index: usize, list_id: u8) -> Outcome {
    let task = get_task(state, task_index);
    Outcome {
        version: Version::V3,
        descriptor: get_next_descriptor(state, task_index),
        previous_digest: task.last_outcome_digest,
        members: MemberSet::default(),
        list_digest: Digest([list_id; 32]),
        model_digest: ModelDigest::NONE,
        verdict: Verdict::Aborted {
            reason: AbortReason::StorageLost,
            released: task.release.flatten().map(|release| release.members),
        },
    }
}

pub fn build_adoption(state: &VerifiedState) -> Request {
    Request::AdoptState(state.certified().clone().into())
}

#[derive(Clone, Debug)]
pub struct TestHost {
    pub platform: Platform,
    pub measurement: Digest,
    pub permit: Option<Digest>,
    /// Without entries, no release is valid.
    pub has_entries: bool,
    pub deployment_id: Digest,
    /// A genesis must not repeat an earlier release's rounds before this one.
    pub first_unused_round: RoundNumber,
}

impl Host for TestHost {
    fn check_release(&self, _: &Descriptor, _: Option<&Release>) -> Result<(), String> {
        (self.has_entries.then_some(())).ok_or_else(|| "no entries".to_owned())
    }

    /// An outcome is justified if its `list_id` is at least the `set_id` of the release.
    fn check_outcome(&self, outcome: &Outcome, release: Option<&Release>) -> Result<(), String> {
        (release
            .is_none_or(|release| outcome.list_digest >= release.members.root)
            .then_some(()))
        .ok_or_else(|| "unjustified".to_owned())
    }

    fn check_first_task_spec(&self, _: &onesum_protocol::TaskSpec) -> Result<(), String> {
        Ok(())
    }

    fn check_genesis(
        &self,
        genesis: &Genesis,
        _: Option<&Certificate<Outcome>>,
    ) -> Result<(), String> {
        ((genesis.tasks.iter())
            .all(|task| task.first_round >= self.first_unused_round)
            .then_some(()))
        .ok_or_else(|| "repeated rounds".to_owned())
    }

    fn get_permit(&self) -> Option<Digest> {
        self.permit
    }

    fn attest_key(&self, ballot_key: PublicKey) -> Signed<Attestation> {
        let attestation = Attestation {
            deployment_id: self.deployment_id,
            replica_index: self.platform.index,
            measurement: self.measurement,
            memory_cap_bytes: ENCLAVE_MEMORY_CAP_BYTES,
            ballot_key,
        };
        Signed::sign(attestation, &self.platform.derive_platform_key())
    }
}

#[derive(Clone, Debug)]
pub struct Process {
    pub replica: Replica,
    pub config: ReplicaConfig,
    pub host: TestHost,
    pub disk: Vec<u8>,
}

impl Process {
    pub fn start_empty(anchor: &TrustAnchor, platform: Platform, key_id: u8) -> Self {
        let config = ReplicaConfig {
            anchor: anchor.clone(),
            replica_index: platform.index,
            voting_key: platform.derive_voting_key(),
        };
        let mut process = Self {
            replica: Replica::start_empty(config.clone(), &derive_ballot_seed(key_id)),
            config,
            host: TestHost {
                platform,
                measurement: MEASUREMENT,
                permit: None,
                has_entries: true,
                deployment_id: anchor.deployment_id,
                first_unused_round: RoundNumber::FIRST,
            },
            disk: Vec::new(),
        };
        process.send(&Request::GetState).unwrap();
        process
    }

    /// Restarts from `disk`. The replica takes the key of `key_id` only if its own was replaced.
    pub fn restart(&mut self, key_id: u8) {
        let seed = derive_ballot_seed(key_id);
        self.replica = Replica::restore(self.config.clone(), &self.disk, &seed).unwrap();
        self.send(&Request::GetState).unwrap();
    }

    /// Sends `request` through the codec, and stores the record before the reply.
    pub fn send(&mut self, request: &Request) -> Result<Reply, Refusal> {
        let request = Request::from_bytes(&request.to_bytes()).unwrap();
        let Ok(response) = (self.replica.handle_request(&request, &self.host)).commit(|bytes| {
            self.disk = bytes.to_vec();
            Ok::<_, Infallible>(())
        });
        self.host
            .permit
            .take_if(|permit| self.replica.has_used_permit(*permit));
        Response::from_bytes(&response.to_bytes()).unwrap().0
    }

    pub fn request_vote(&mut self, request: &Request) -> Result<Vote, Refusal> {
        match self.send(request)? {
            Reply::Vote(vote) => Ok(vote),
            reply => panic!("expected a vote, got {reply:?}"),
        }
    }

    pub fn request_state_vote(&mut self, request: &Request) -> Result<StateVote, Refusal> {
        match self.send(request)? {
            Reply::StateVote(vote) => Ok(vote),
            reply => panic!("expected a state vote, got {reply:?}"),
        }
    }

    pub fn request_offer(&mut self, target_digest: Digest) -> Result<Offer, Refusal> {
        match self.send(&Request::OfferKey { target_digest })? {
            Reply::Offer(offer) => Ok(*offer),
            reply => panic!("expected an offer, got {reply:?}"),
        }
    }

    /// Has the replica adopt `state`, and returns its offer for that state.
    pub fn offer_key(&mut self, state: &VerifiedState) -> Result<Offer, Refusal> {
        self.send(&build_adoption(state))?;
        self.request_offer(state.digest())
    }
}

/// The process at each index's address, if one answers there.
#[derive(Clone, Debug)]
pub struct Cluster {
    pub anchor: TrustAnchor,
    pub processes: [Option<Process>; 6],
}

impl Cluster {
    /// Starts empty replicas, each with its index as the id of its ballot key.
    pub fn start_empty(replica_count: u8) -> Self {
        Self::start_from(build_anchor(replica_count))
    }

    pub fn start_from(anchor: TrustAnchor) -> Self {
        let replica_count = anchor.authorities.voting_keys.len() as u8;
        let processes = [0, 1, 2, 3, 4, 5].map(|index| {
            (index < replica_count)
                .then(|| Process::start_empty(&anchor, Platform::new(index, 0), index))
        });
        Self { anchor, processes }
    }

    /// Starts replicas that have adopted a genesis with two tasks.
    pub fn start(replica_count: u8) -> (Self, VerifiedState) {
        let mut cluster = Self::start_empty(replica_count);
        let state = cluster
            .recover_log(build_genesis_base(replica_count), 0)
            .unwrap();
        (cluster, state)
    }

    pub fn get_process(&mut self, index: u8) -> &mut Process {
        self.processes[usize::from(index)].as_mut().unwrap()
    }

    pub fn iter_processes(&mut self) -> impl Iterator<Item = &mut Process> {
        self.processes.iter_mut().flatten()
    }

    /// Starts an empty process on `platform`, and returns the one that had its address.
    pub fn start_process(&mut self, platform: Platform, key_id: u8) -> Option<Process> {
        let process = Process::start_empty(&self.anchor, platform, key_id);
        self.processes[usize::from(platform.index)].replace(process)
    }

    pub fn write_permits(&mut self, proposal: &LinkProposal) {
        (self.iter_processes()).for_each(|process| process.host.permit = Some(proposal.digest()));
    }

    pub fn adopt_state(&mut self, state: &VerifiedState) {
        for process in self.iter_processes() {
            process.send(&build_adoption(state)).unwrap();
        }
    }

    /// Runs a proposer. Returns `None` if it has no result after several timeouts.
    pub fn propose(
        &mut self,
        state: &VerifiedState,
        command: Command,
    ) -> Option<Result<Decision, Refusal>> {
        let mut proposer = Proposer::new(state.clone(), command);
        for _ in 0..MAX_TIMEOUT_COUNT {
            while self.deliver_calls(&mut proposer) {}
            if let Some(result) = proposer.get_result() {
                return Some(result);
            }
            proposer.handle_timeout();
        }
        None
    }

    /// Delivers the calls that are due, and returns whether there were any.
    pub fn deliver_calls(&mut self, proposer: &mut Proposer) -> bool {
        let calls = proposer.take_calls();
        for call in &calls {
            if let Some(process) = &mut self.processes[usize::from(call.replica_index)] {
                proposer.handle_response(call, Response(process.send(&call.request)));
            }
        }
        !calls.is_empty()
    }

    /// Returns the state after `command`, which must be the one that is decided.
    pub fn decide(&mut self, state: &VerifiedState, command: Command) -> VerifiedState {
        let decision = self.propose(state, command.clone()).unwrap().unwrap();
        assert_eq!(decision.command, Some(command));
        decision.state
    }

    /// Collects seed shares, and builds the outcome of the task's next round.
    pub fn build_outcome(
        &mut self,
        state: &VerifiedState,
        task_index: usize,
        list_id: u8,
    ) -> Command {
        let (task_id, round) = (
            get_task_id(task_index),
            get_task(state, task_index).next_round,
        );
        let request = Request::GetSeedShare { task_id, round };
        let shares =
            (self.iter_processes()).filter_map(|process| process.request_vote(&request).ok());
        Command::Outcome {
            outcome: describe_outcome(state, task_index, list_id).into(),
            seed_shares: shares.take(state.replica_set().quorum_size()).collect(),
        }
    }

    pub fn finish_round(&mut self, state: &VerifiedState, task_index: usize) -> VerifiedState {
        let state = self.decide(state, build_release(state, task_index, 0));
        let outcome = self.build_outcome(&state, task_index, 0);
        self.decide(&state, outcome)
    }

    pub fn join_replica(&mut self, state: &VerifiedState, index: u8) -> VerifiedState {
        let offer = self.get_process(index).offer_key(state).unwrap();
        self.decide(state, Command::Join(offer.into()))
    }

    /// Writes permits, and collects the offers for a genesis or recovery.
    pub fn prepare_recovery(&mut self, base: RecoveryBase, recovery_count: u32) -> RecoveryRequest {
        let proposal = base.to_proposal(recovery_count);
        self.write_permits(&proposal);
        RecoveryRequest {
            base,
            recovery_count,
            owner_votes: sign_as_owners(&proposal),
            offers: (self.iter_processes())
                .filter_map(|process| process.request_offer(proposal.digest()).ok())
                .collect(),
        }
    }

    /// Has every process sign `request`, and returns the certified state.
    pub fn certify_recovery(
        &mut self,
        request: &RecoveryRequest,
    ) -> Result<VerifiedState, Refusal> {
        let successor = request.compute_successor(&self.anchor)?;
        let request = Request::SignLink(request.clone().into());
        let votes: Vec<_> = (self.iter_processes())
            .map(|process| process.request_state_vote(&request))
            .collect::<Result<_, _>>()?;
        Ok(VerifiedState::verify(
            &self.anchor,
            &successor.assemble(&votes).unwrap(),
        )?)
    }

    pub fn recover_log(
        &mut self,
        base: RecoveryBase,
        recovery_count: u32,
    ) -> Result<VerifiedState, Refusal> {
        let request = self.prepare_recovery(base, recovery_count);
        let state = self.certify_recovery(&request)?;
        self.adopt_state(&state);
        Ok(state)
    }
}

pub fn build_roster_change(state: &VerifiedState, roster: Roster, offers: Vec<Offer>) -> Command {
    let owner_votes = sign_as_owners(&state.state().propose_roster(&roster));
    Command::ChangeRoster(Box::new(RosterChange {
        roster,
        owner_votes,
        offers,
    }))
}

pub fn derive_delegate_key(delegate_id: u8) -> SigningKey {
    SigningKey::from_seed(&derive_seed("delegate", [delegate_id, 0]))
}

/// Returns a delegate for three tasks within the limits of [`build_spec`], whose names start with `a.`.
pub fn build_delegate() -> Delegate {
    let spec = build_spec("a.");
    Delegate {
        min_noise_permille: 0,
        key: derive_delegate_key(0).public_key(),
        name_prefix: spec.name,
        max_task_count: 3,
        max_dimension: spec.dimension,
        max_clients: spec.max_clients,
        max_selection_ppm: spec.selection_ppm,
        min_member_count: spec.min_member_count,
    }
}

pub fn build_spec(name: &str) -> TaskSpec {
    TaskSpec {
        selection_ppm: 500_000,
        ..TaskSpec::from_parameters(name, TRUST.task.parameters())
    }
}

/// Builds the command that authorizes [`build_delegate`].
pub fn build_delegation(state: &VerifiedState) -> Command {
    build_custom_delegation(state, vec![build_delegate()])
}

pub fn build_custom_delegation(state: &VerifiedState, delegates: Vec<Delegate>) -> Command {
    let policy = Policy {
        delegates,
        ..state.to_trust(&TRUST).unwrap().draft_policy()
    };
    let owner_votes = [0, 2]
        .map(|owner_id| Vote::sign(&policy, owner_id, &derive_owner_key(owner_id)))
        .into();
    Command::SetPolicy(Box::new(SignedPolicy {
        policy,
        owner_votes,
    }))
}

/// Signs `request` as delegate 0, without seed shares.
pub fn build_task_change(request: TaskRequest) -> Command {
    Command::ChangeTask {
        request: Signed::sign(request, &derive_delegate_key(0)).into(),
        seed_shares: Vec::new(),
    }
}

pub fn build_creation_request(state: &VerifiedState, spec: TaskSpec) -> TaskRequest {
    TaskRequest::Create {
        deployment_id: TRUST.task.id().0,
        created_task_count: state.state().created_task_count,
        spec,
        round_settings: onesum_protocol::testing::Fixture::ROUND_SETTINGS,
    }
}

/// Builds the creation of a task by delegate 0. It has seed shares if it is valid.
pub fn build_creation(state: &VerifiedState, spec: TaskSpec) -> Command {
    let request = Signed::sign(build_creation_request(state, spec), &derive_delegate_key(0));
    let share = state.state().to_creation_share(&request);
    Command::ChangeTask {
        seed_shares: share.map_or(Vec::new(), |share| forge_member_votes(state, &share)),
        request: request.into(),
    }
}

/// Builds the command that decides not to release the next round of `task_id`, or else its outcome.
pub fn build_next_abort_command(state: &VerifiedState, task_id: TaskId) -> Command {
    let task = &state.state().tasks[&task_id];
    let round = task.next_round;
    if task.release.is_none() {
        return Command::Release {
            task_id,
            round,
            release: None,
        };
    }
    let outcome = Outcome {
        descriptor: task.descriptors[0],
        previous_digest: task.last_outcome_digest,
        verdict: Verdict::Aborted {
            reason: AbortReason::StorageLost,
            released: None,
        },
        ..describe_outcome(state, 0, 0)
    };
    Command::Outcome {
        outcome: outcome.into(),
        seed_shares: forge_member_votes(state, &SeedShare { task_id, round }),
    }
}

/// Signs `statement` with the ballot keys of the first quorum of the members of `state`.
pub fn forge_member_votes(state: &VerifiedState, statement: &impl Hashable) -> Vec<Vote> {
    (state.state().ballot_keys.iter().zip(0..))
        .filter_map(|(&key, index)| Some((index, find_key_id(key?))))
        .take(state.replica_set().quorum_size())
        .map(|(index, key_id)| Vote::sign(statement, index, &derive_ballot_key(key_id)))
        .collect()
}

pub fn find_key_id(ballot_key: PublicKey) -> u8 {
    (0..=u8::MAX)
        .find(|&key_id| derive_ballot_key(key_id).public_key() == ballot_key)
        .unwrap()
}

pub fn forge_ballot(state: &VerifiedState, number: u64) -> Ballot {
    let state_digest = state.digest();
    let endorsements = match number {
        0 => Vec::new(),
        _ => forge_member_votes(
            state,
            &BallotNumber {
                state_digest,
                number,
            },
        ),
    };
    Ballot {
        number,
        endorsements,
    }
}

pub fn forge_proof<const PHASE: u8>(
    state: &VerifiedState,
    ballot_number: u64,
    command: &Command,
) -> Proof<PHASE> {
    let proposal = Proposal {
        state_digest: state.digest(),
        ballot_number,
        command: command.clone(),
    };
    let acks = forge_member_votes(state, &Proof::<PHASE>::to_ack(&proposal));
    Proof { proposal, acks }
}

/// Certifies `successor` with the voting keys that count, of the generations 0 and 1.
pub fn forge_certified_state(successor: &Successor) -> CertifiedState {
    let votes: Vec<_> = (list_platforms(&[0; 6]).chain(list_platforms(&[1; 6])))
        .map(|platform| successor.sign(platform.index, &platform.derive_voting_key()))
        .filter(|vote| successor.is_valid_vote(vote))
        .collect();
    successor.assemble(&votes).unwrap()
}

pub fn build_vote_request(
    state: &VerifiedState,
    ballot_number: u64,
    command: &Command,
    lock: Option<Lock>,
) -> Request {
    Request::CastVote {
        state_digest: state.digest(),
        ballot: forge_ballot(state, ballot_number),
        command: command.clone(),
        lock,
    }
}

pub const FIRST_RECOVERED_ROUND: RoundNumber = RoundNumber(ROUNDS_PER_RECOVERY + 1);

pub fn describe_first_round(
    process: &Process,
) -> Result<(Descriptor, Vote, Option<RoundKey>), Refusal> {
    let public_key = RoundSecretKey::derive(&[7; 32]).to_public_key();
    (process.replica).describe_round(
        get_task_id(0),
        RoundNumber::FIRST,
        &public_key,
        &process.host,
    )
}
