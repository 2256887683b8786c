//! The voting rules, as a deterministic state machine without I/O or a clock.
//!
//! Each round decides at most one release and one outcome. That holds across restarts only if the
//! caller makes [`Replica::durable_state`] durable before it sends a reply.

mod catch_up;
mod entries;
mod outcome;
mod registration;
mod release;
mod validation;
mod voting;
mod watermark;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use onesum_crypto::Responder;
use onesum_protocol::{
    DESCRIPTOR_LOOKAHEAD, Digest, EnclaveIdentity, RoundNumber, Signed, SigningKey, Statement,
    Task, Trust, Vote,
};

use crate::accumulator::Accumulator;
use crate::message::{Proof, Proposal, Refusal, Reply, Request, Role};
use crate::{DurableState, Secret};

const BOOT_NONCE_CONTEXT: &str = "onesum v1 boot nonce";

/// One start of one replica. It is `Clone` and `Hash` so that a model checker can drive it.
#[derive(Clone)]
pub struct Replica {
    boot: Arc<Boot>,
    /// `None` if the replica is empty.
    state: Option<DurableState>,
    role: Role,
    /// Shared between clones until one of them appends.
    accumulators: BTreeMap<RoundNumber, Arc<Accumulator>>,
}

impl Replica {
    /// Starts a replica, which votes only after it has caught up and its peers have registered it.
    ///
    /// `boot_secret` must be new at each start, and `identity` must attest the public half of
    /// `voting_key` and the [transfer key](Self::derive_transfer_key) of `boot_secret`.
    pub fn new(
        trust: Trust,
        identity: Signed<EnclaveIdentity>,
        voting_key: SigningKey,
        boot_secret: Secret,
        host_id: Digest,
        state: Option<DurableState>,
    ) -> Self {
        Self {
            boot: Arc::new(Boot {
                trust,
                identity,
                voting_key,
                secret: boot_secret,
                host_id,
                responder: Responder::new(validation::CACHED_CHALLENGE_COUNT),
            }),
            state,
            role: Role::Starting,
            accumulators: BTreeMap::new(),
        }
    }

    /// Derives the public key to which other replicas encrypt the ratchet during one start.
    pub fn derive_transfer_key(boot_secret: &Secret) -> [u8; 32] {
        crate::transfer::derive_transfer_key(boot_secret)
    }

    /// Carries out one request. A refused request changes nothing.
    pub fn handle_request(&mut self, request: &Request) -> Reply {
        let reply = match request {
            Request::GetStatus {
                challenge,
                recipient,
            } => self.report_status(*challenge, recipient.as_ref()),
            Request::CatchUp(statuses) => self.catch_up(statuses),
            Request::Register(registration) => self.register_peer(registration),
            Request::DescribeRound(round) => self.describe_round(*round),
            Request::AppendEntries {
                round,
                model_digest,
                prefix,
                entries,
            } => self.append_entries(*round, *model_digest, *prefix, entries),
            Request::ResetEntries { round, expected } => self.reset_entries(*round, *expected),
            Request::DescribeRelease {
                round,
                members,
                masked_sum_digest,
            } => self.describe_release(*round, *members, *masked_sum_digest),
            Request::EndorseBallot(previous) => self.endorse_ballot(previous),
            Request::CastVote(request) => self.cast_vote(request),
            Request::HoldLock(lock) => self.hold_lock(lock),
            Request::ReleaseKey(confirmation) => self.release_key(confirmation),
            Request::SignOutcome(confirmation) => self.sign_outcome(confirmation),
            Request::AdoptOutcome(outcome) => self.adopt_outcome(outcome),
            Request::SwapWatermark { expected, new } => self.swap_watermark(*expected, new),
            Request::ValidateUpload(query) => self.validate_upload(query),
        };
        reply.unwrap_or_else(Reply::Refused)
    }

    /// What must survive a restart, or `None` if the replica is empty.
    pub fn durable_state(&self) -> Option<&DurableState> {
        self.state.as_ref()
    }

    fn describe_round(&self, round: RoundNumber) -> Result<Reply, Refusal> {
        let state = self.require_round_within(round, DESCRIPTOR_LOOKAHEAD)?;
        let (round, _) = state.ratchet.derive_round(self.boot.task(), round);
        let descriptor = *round.descriptor();
        Ok(Reply::Descriptor {
            descriptor,
            vote: self.boot.sign_vote(&descriptor),
            identity: self.boot.identity.clone(),
        })
    }

    fn require_caught_up(&self) -> Result<&DurableState, Refusal> {
        let state = (self.state.as_ref())
            .filter(|_| self.role != Role::Starting)
            .ok_or(Refusal::NotCaughtUp)?;
        let registry = &state.registry;
        if self.role == Role::Voter
            && registry.supersedes(self.boot.replica_index(), registry.own_incarnation)
        {
            return Err(Refusal::Superseded);
        }
        Ok(state)
    }

    /// Returns the state if `round` is among the first `round_count` rounds without an outcome.
    fn require_round_within(
        &self,
        round: RoundNumber,
        round_count: u64,
    ) -> Result<&DurableState, Refusal> {
        let state = self.require_caught_up()?;
        let next_round = state.next_round();
        if round < next_round {
            return Err(Refusal::RoundFinished { next_round });
        }
        if round >= next_round.advance_by(round_count) {
            return Err(Refusal::Behind { next_round });
        }
        Ok(state)
    }

    /// Returns the state if `round` is the first without an outcome.
    fn require_next_round(&self, round: RoundNumber) -> Result<&DurableState, Refusal> {
        self.require_round_within(round, 1)
    }

    /// Returns the state if the replica may vote in `round`.
    fn require_voter(&self, round: RoundNumber) -> Result<&DurableState, Refusal> {
        let state = self.require_next_round(round)?;
        ((self.role == Role::Voter).then_some(state)).ok_or(Refusal::NotRegistered)
    }

    /// Replaces the state, and erases the accumulators and keys of finished rounds.
    fn replace_state(&mut self, state: DurableState) {
        (self.accumulators).retain(|round, _| *round >= state.next_round());
        self.state = Some(state);
    }
}

impl Hash for Replica {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        // The identity determines the keys, and a member set determines its accumulator.
        // No rule reads the export count.
        let public_state = (self.state.as_ref()).map(|state| {
            (
                &state.last_outcome,
                &state.acceptors,
                &state.registry,
                &state.watermarks,
            )
        });
        let fields = (&self.boot.identity, &self.role, public_state);
        borsh::to_vec(&fields).ok().hash(hasher);
        for (round, accumulator) in &self.accumulators {
            (round, accumulator.to_set()).hash(hasher);
        }
    }
}

/// What stays fixed from one start to the next.
struct Boot {
    trust: Trust,
    identity: Signed<EnclaveIdentity>,
    voting_key: SigningKey,
    secret: Secret,
    host_id: Digest,
    /// Its cache affects no reply.
    responder: Responder,
}

impl Boot {
    fn task(&self) -> &Task {
        &self.trust.task
    }

    fn replica_index(&self) -> u8 {
        self.identity.statement.replica_index
    }

    fn sign_vote(&self, statement: &impl Statement) -> Vote {
        Vote::sign(statement, self.replica_index(), &self.voting_key)
    }

    fn derive_nonce(&self) -> Digest {
        Digest(*(self.secret.derive_secret(BOOT_NONCE_CONTEXT, &[])).as_bytes())
    }

    fn verify_proof<'a, const PHASE: u8>(
        &self,
        proof: &'a Proof<PHASE>,
    ) -> Result<&'a Proposal, Refusal> {
        (proof.verify(self.task())).map_err(Refusal::from_invalid_certificate)
    }
}
