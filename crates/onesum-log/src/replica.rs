//! One replica's state machine. A request computes a [`Transition`], which yields its response
//! only after the new record is durable.

use onesum_protocol::{
    Attestation, Certificate, Descriptor, Digest, Genesis, Hashable, Linked, Outcome, PublicKey,
    Release, RoundKey, RoundNumber, RoundPublicKey, Signed, SigningKey, TaskId, TaskRequest,
    TaskSpec, TrustAnchor, Vote,
};
use zeroize::Zeroizing;

use crate::record::{Record, SignedRecovery};
use crate::{
    Acceptor, Ballot, CertifiedState, Command, CommandError, Confirmation, Lock, LogState, Offer,
    Proposal, RecordError, RecoveryBase, RecoveryError, RecoveryRequest, Refusal, Reply, Request,
    Response, SeedShare, VerifiedState,
};

/// What a replica needs from the enclave around it.
pub trait Host {
    /// Checks a proposed `release` against the members of the round of `descriptor`.
    fn check_release(
        &self,
        descriptor: &Descriptor,
        release: Option<&Release>,
    ) -> Result<(), String>;

    /// Checks a proposed `outcome`, which is consistent with the decided `release`, against the task's limits.
    fn check_outcome(&self, outcome: &Outcome, release: Option<&Release>) -> Result<(), String>;

    /// Checks that devices with the trust file accept `spec` as a later version of its task.
    fn check_first_task_spec(&self, spec: &TaskSpec) -> Result<(), String>;

    /// Checks that `genesis` continues any state of an earlier release. `last_outcome` is unverified.
    fn check_genesis(
        &self,
        genesis: &Genesis,
        last_outcome: Option<&Certificate<Outcome>>,
    ) -> Result<(), String>;

    /// Returns the digest of the link proposal that the host's administrator permits.
    fn get_permit(&self) -> Option<Digest>;

    /// Returns the platform's attestation that this process holds `ballot_key`.
    fn attest_key(&self, ballot_key: PublicKey) -> Signed<Attestation>;
}

/// What is the same at each start of a replica.
#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// The first trust file's keys.
    pub anchor: TrustAnchor,
    /// The replica's index.
    pub replica_index: u8,
    /// The key that derives from the platform secret.
    pub voting_key: SigningKey,
}

/// One process of one replica.
#[derive(Clone, Debug)]
pub struct Replica {
    config: ReplicaConfig,
    record: Record,
    /// False until a new ballot key has been stored.
    is_stored: bool,
}

/// A handled request whose response is withheld. Dropping it leaves the replica unchanged.
#[must_use = "the request takes effect only in `commit`"]
pub struct Transition<'a> {
    replica: &'a mut Replica,
    changed_record: Option<Record>,
    response: Response,
}

impl Transition<'_> {
    /// Passes a changed record to `store_record`, and then applies it and returns the response.
    ///
    /// The bytes contain the ballot key. `store_record` must seal them, replace the previous record
    /// atomically, and return `Ok` only if no later response can leave before they are durable.
    /// After an error the replica is unchanged, and stores its record again before any response.
    pub fn commit<E>(
        self,
        store_record: impl FnOnce(&[u8]) -> Result<(), E>,
    ) -> Result<Response, E> {
        let replica = self.replica;
        if self.changed_record.is_some() || !replica.is_stored {
            let record = (self.changed_record).unwrap_or_else(|| replica.record.clone());
            replica.is_stored = false;
            store_record(&record.encode(&replica.config))?;
            (replica.record, replica.is_stored) = (record, true);
        }
        Ok(self.response)
    }
}

/// A reply, and the record that must be durable first if it differs from the held one.
type Handled = Result<(Reply, Option<Record>), Refusal>;

impl Replica {
    /// Starts a replica whose record is missing, corrupt, a copy or outdated.
    /// `random_seed` becomes the ballot key, and must never have been used before.
    pub fn start_empty(config: ReplicaConfig, random_seed: &[u8; 32]) -> Self {
        Self {
            config,
            record: Record::new(random_seed),
            is_stored: false,
        }
    }

    /// Starts a replica from the latest record that it stored. If the record's ballot key was
    /// replaced, `random_seed` becomes the new one, so that the replica can join again.
    pub fn restore(
        config: ReplicaConfig,
        record_bytes: &[u8],
        random_seed: &[u8; 32],
    ) -> Result<Self, RecordError> {
        let mut record = Record::decode(&config, record_bytes)?;
        let is_replaced = record.is_replaced(config.replica_index);
        if is_replaced {
            (record.ballot_key, record.has_joined) = (SigningKey::from_seed(random_seed), false);
        }
        Ok(Self {
            config,
            record,
            is_stored: !is_replaced,
        })
    }

    /// The latest state that the replica has durably adopted.
    pub fn state(&self) -> Option<&VerifiedState> {
        self.record.state.as_ref()
    }

    /// The public ballot key.
    pub fn ballot_key(&self) -> PublicKey {
        self.record.ballot_key.public_key()
    }

    /// Whether the replica's key is a member's in the state that it holds.
    pub fn is_member(&self) -> bool {
        self.require_member().is_ok()
    }

    /// Whether the replica has been a member and no longer is. It can join again after a restart.
    pub fn is_replaced(&self) -> bool {
        self.record.is_replaced(self.config.replica_index)
    }

    /// Whether the link of `proposal_digest` is sealed, so that the host must erase its permit.
    pub fn has_used_permit(&self, proposal_digest: Digest) -> bool {
        let mut links = self
            .state()
            .into_iter()
            .flat_map(|held| held.chain().links());
        (self.record.signed_recovery)
            .is_some_and(|signed| signed.proposal_digest == proposal_digest)
            || links.any(|signed| signed.link.proposal.digest() == proposal_digest)
    }

    /// Returns the only release for which the enclave may give its sum in `round`.
    pub fn authorize_release(
        &self,
        task_id: TaskId,
        round: RoundNumber,
    ) -> Result<&Release, Refusal> {
        let (descriptor, release) = self.require_release(task_id, round)?;
        let seed_count = descriptor.seed_count;
        if self.config.replica_index >= seed_count {
            return Err(Refusal::IndexWithoutSeeds { seed_count });
        }
        Ok(release.ok_or(CommandError::NoRelease)?)
    }

    /// Returns the descriptor of `round` with this member's vote, and its `public_key` for the round
    /// unless its index has no seeds in it.
    pub fn describe_round(
        &self,
        task_id: TaskId,
        round: RoundNumber,
        public_key: &RoundPublicKey,
        host: &impl Host,
    ) -> Result<(Descriptor, Vote, Option<RoundKey>), Refusal> {
        let state = self.require_member()?.state();
        let next_round = (state.tasks.get(&task_id).ok_or(CommandError::UnknownTask)?).next_round;
        let descriptor = (state.find_descriptor(task_id, round))
            .ok_or(CommandError::OtherRound { next_round })?;
        let ReplicaConfig {
            replica_index,
            ref voting_key,
            ..
        } = self.config;
        let vote = Vote::sign(
            &Linked::new(state.link_digest, descriptor),
            replica_index,
            voting_key,
        );
        let round_key = (replica_index < descriptor.seed_count).then(|| {
            let (attestation, ballot_key) =
                (host.attest_key(self.ballot_key()), &self.record.ballot_key);
            RoundKey::sign(
                state.link_digest,
                descriptor,
                public_key,
                &attestation,
                voting_key,
                ballot_key,
            )
        });
        Ok((*descriptor, vote, round_key))
    }

    /// The private ballot key, for the enclave's own statements. It must be stored before any leaves.
    pub fn ballot_signing_key(&self) -> &SigningKey {
        &self.record.ballot_key
    }

    /// The digest of the last genesis or recovery link that the replica signed.
    pub fn signed_link_digest(&self) -> Option<Digest> {
        self.record.signed_recovery.map(|signed| signed.link_digest)
    }

    /// Encodes the held record, as [`Transition::commit`] does.
    pub fn encode_record(&self) -> Zeroizing<Vec<u8>> {
        self.record.encode(&self.config)
    }

    /// Handles `request`, which may come from a hostile aggregator.
    pub fn handle_request(&mut self, request: &Request, host: &impl Host) -> Transition<'_> {
        let (response, changed_record) = match self.dispatch_request(request, host) {
            Ok((reply, record)) => (Response(Ok(reply)), record),
            Err(refusal) => (Response(Err(refusal)), None),
        };
        Transition {
            replica: self,
            changed_record,
            response,
        }
    }

    fn dispatch_request(&self, request: &Request, host: &impl Host) -> Handled {
        let reply = match request {
            Request::GetState => {
                Reply::State(self.state().map(|held| Box::new(held.certified().clone())))
            }
            Request::AdoptState(certified) => return self.adopt_state(certified),
            Request::EndorseBallot {
                state_digest,
                previous,
            } => {
                previous.verify(self.require_member_of(*state_digest)?)?;
                self.sign_vote(&previous.to_successor(*state_digest))
            }
            Request::CastVote {
                state_digest,
                ballot,
                command,
                lock,
            } => {
                let held = self.require_member_of(*state_digest)?;
                return self.cast_vote(held, ballot, command, lock.as_ref(), host);
            }
            Request::HoldLock(lock) => return self.hold_lock(lock),
            Request::SignState(confirmation) => {
                let held = self.require_member_of(confirmation.proposal.state_digest)?;
                confirmation.verify(held)?;
                let successor = held.apply_command(&confirmation.proposal.command)?;
                Reply::StateVote(successor.sign(self.config.replica_index, &self.config.voting_key))
            }
            &Request::GetSeedShare { task_id, round } => {
                self.require_release(task_id, round)?;
                self.sign_vote(&SeedShare { task_id, round })
            }
            Request::GetCreationShare(request) => {
                self.sign_vote(&self.require_member()?.state().to_creation_share(request)?)
            }
            Request::OfferKey { target_digest } => self.offer_key(*target_digest, host)?,
            Request::SignLink(request) => return self.sign_link(request, host),
        };
        Ok((reply, None))
    }

    fn adopt_state(&self, certified: &CertifiedState) -> Handled {
        let build_reply = |record: &Record| Reply::Adopted {
            ballot_key: self.ballot_key(),
            acceptor: Box::new(record.acceptor.clone()),
        };
        let verified = match self.state() {
            None => VerifiedState::verify(&self.config.anchor, certified)?,
            Some(held) if *held.state() == certified.state => {
                return Ok((build_reply(&self.record), None));
            }
            Some(held) if held.state().is_later_than(&certified.state) => {
                return Err(report_later_state(held));
            }
            Some(held) => held.verify_later(certified)?,
        };
        let mut record = self.record.clone();
        record.has_joined |=
            (certified.state).has_member(self.config.replica_index, self.ballot_key());
        (record.state, record.acceptor) = (Some(verified), Acceptor::default());
        Ok((build_reply(&record), Some(record)))
    }

    fn cast_vote(
        &self,
        held: &VerifiedState,
        ballot: &Ballot,
        command: &Command,
        shown_lock: Option<&Lock>,
        host: &impl Host,
    ) -> Handled {
        ballot.verify(held)?;
        let mut acceptor = self.record.acceptor.clone();
        if let Some(lock) = shown_lock {
            lock.verify(held)?;
            acceptor.record_lock(lock);
        }
        if !acceptor.cast_vote(ballot, command) {
            return Err(self.report_conflict());
        }
        // A locked command has been validated, possibly with entries or a permit that are now lost.
        if acceptor.lock.is_none() {
            validate_command(held, command, host)?;
        }
        let ack = Lock::to_ack(&Proposal {
            state_digest: held.digest(),
            ballot_number: ballot.number,
            command: command.clone(),
        });
        Ok((self.sign_vote(&ack), self.replace_acceptor(acceptor)))
    }

    fn hold_lock(&self, lock: &Lock) -> Handled {
        lock.verify(self.require_member_of(lock.proposal.state_digest)?)?;
        let mut acceptor = self.record.acceptor.clone();
        if !acceptor.hold_lock(lock) {
            return Err(self.report_conflict());
        }
        let ack = Confirmation::to_ack(&lock.proposal);
        Ok((self.sign_vote(&ack), self.replace_acceptor(acceptor)))
    }

    fn offer_key(&self, target_digest: Digest, host: &impl Host) -> Result<Reply, Refusal> {
        if self.is_replaced() {
            return Err(Refusal::KeyReplaced);
        }
        let is_signed = (self.record.signed_recovery)
            .is_some_and(|signed| signed.proposal_digest == target_digest);
        if !is_signed && self.state().map(VerifiedState::digest) != Some(target_digest) {
            require_permit(host, target_digest)?;
        }
        Ok(Reply::Offer(Box::new(Offer::sign(
            target_digest,
            &host.attest_key(self.ballot_key()),
            &self.config.voting_key,
            &self.record.ballot_key,
        ))))
    }

    fn sign_link(&self, request: &RecoveryRequest, host: &impl Host) -> Handled {
        let successor = request.compute_successor(&self.config.anchor)?;
        let ReplicaConfig {
            replica_index,
            ref voting_key,
            ..
        } = self.config;
        if !successor
            .state()
            .has_member(replica_index, self.ballot_key())
        {
            return Err(Refusal::NotMember);
        }
        let recovery = SignedRecovery {
            recovery_count: request.recovery_count,
            proposal_digest: request.base.to_proposal(request.recovery_count).digest(),
            link_digest: successor.state().link_digest,
        };
        let reply = Reply::StateVote(successor.sign(replica_index, voting_key));
        match self.record.signed_recovery {
            Some(signed) if signed == recovery => return Ok((reply, None)),
            Some(SignedRecovery { recovery_count, .. })
                if recovery_count >= request.recovery_count =>
            {
                return Err(Refusal::RecoveryCountUsed { recovery_count });
            }
            _ => require_permit(host, recovery.proposal_digest)?,
        }
        if let Some(held) = self.state() {
            if !matches!(&request.base, RecoveryBase::State { certified, .. }
                if !held.state().is_later_than(&certified.state))
            {
                return Err(report_later_state(held));
            }
            (held
                .chain()
                .check_recovery_base(&request.base.list_links(), request.recovery_count))
            .map_err(RecoveryError::from)?;
        } else if let RecoveryBase::Genesis {
            genesis,
            last_outcome,
            ..
        } = &request.base
        {
            (host.check_genesis(genesis, last_outcome.as_deref()))
                .map_err(Refusal::EarlierState)?;
        }
        let record = Record {
            signed_recovery: Some(recovery),
            ..self.record.clone()
        };
        Ok((reply, Some(record)))
    }

    fn require_member(&self) -> Result<&VerifiedState, Refusal> {
        (self.record.get_member_state(self.config.replica_index)).ok_or(Refusal::NotMember)
    }

    fn require_member_of(&self, state_digest: Digest) -> Result<&VerifiedState, Refusal> {
        if self.state().map(VerifiedState::digest) != Some(state_digest) {
            return Err(Refusal::OtherState);
        }
        self.require_member()
    }

    fn require_release(
        &self,
        task_id: TaskId,
        round: RoundNumber,
    ) -> Result<(&Descriptor, Option<&Release>), Refusal> {
        let (descriptor, release) = self
            .require_member()?
            .state()
            .get_next_round(task_id, round)?;
        Ok((descriptor, release.ok_or(CommandError::ReleaseUndecided)?))
    }

    fn sign_vote(&self, statement: &impl Hashable) -> Reply {
        Reply::Vote(Vote::sign(
            statement,
            self.config.replica_index,
            &self.record.ballot_key,
        ))
    }

    fn replace_acceptor(&self, acceptor: Acceptor) -> Option<Record> {
        (acceptor != self.record.acceptor).then(|| Record {
            acceptor,
            ..self.record.clone()
        })
    }

    fn report_conflict(&self) -> Refusal {
        Refusal::Conflict(Box::new(self.record.acceptor.clone()))
    }
}

fn validate_command(
    held: &VerifiedState,
    command: &Command,
    host: &impl Host,
) -> Result<(), Refusal> {
    held.apply_command(command)?;
    check_with_host(held.state(), command, host)
}

/// A group has one command for each of its tasks, so `state` is what each would see if it were decided alone.
fn check_with_host(state: &LogState, command: &Command, host: &impl Host) -> Result<(), Refusal> {
    match command {
        Command::Group(commands) => {
            (commands.iter()).try_for_each(|command| check_with_host(state, command, host))
        }
        Command::Release {
            task_id,
            round,
            release,
        } => {
            let (descriptor, _) = state.get_next_round(*task_id, *round)?;
            (host.check_release(descriptor, release.as_ref())).map_err(Refusal::InvalidPayload)
        }
        Command::Outcome { outcome, .. } => {
            let (_, release) =
                state.get_next_round(outcome.descriptor.task_id(), outcome.round())?;
            (host.check_outcome(outcome, release.flatten())).map_err(Refusal::InvalidPayload)
        }
        Command::ChangeTask { request, .. } => match &request.statement {
            TaskRequest::Reshape { task_id, spec } if task_id.0 == state.roster.deployment_id => {
                (host.check_first_task_spec(spec)).map_err(Refusal::InvalidPayload)
            }
            _ => Ok(()),
        },
        Command::Join(_) | Command::SetPolicy(_) | Command::DeleteTask(_) => Ok(()),
        Command::ChangeRoster(change) => {
            require_permit(host, state.propose_roster(&change.roster).digest())
        }
    }
}

fn require_permit(host: &impl Host, proposal_digest: Digest) -> Result<(), Refusal> {
    if host.get_permit() != Some(proposal_digest) {
        return Err(Refusal::NotPermitted { proposal_digest });
    }
    Ok(())
}

fn report_later_state(held: &VerifiedState) -> Refusal {
    Refusal::LaterState(Box::new(held.certified().clone()))
}
