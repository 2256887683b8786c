//! Keeps the latest certified state of the log, and exchanges it with the replicas.
//!
//! A client is bound to one *history*: the states after one genesis or recovery link. It follows
//! joins and roster changes, but only its caller moves it past a recovery.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use onesum_enclave::message::{Refusal, Reply, Request};
use onesum_log::{self as log, CertifiedState, VerifiedState};
use onesum_protocol::{Certificate, Link, LinkKind, Outcome, PublicKey, SignedLink, Trust};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::gather::{ask_replicas, gather_replies};
use crate::joins::log_joins;
use crate::{Quorum, QuorumError, ReplicaError};

/// Bounds the search for a first state while no replica that answers has one.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

/// Bounds the repetitions of a step that fails only if the log advances meanwhile.
pub(crate) const MAX_ATTEMPT_COUNT: usize = 4;

impl Quorum {
    /// Returns the client's trust, with the longest chain of its history that it has seen.
    pub fn get_trust(&self) -> Trust {
        (**self.0.trust.lock()).clone()
    }

    /// Lists the receipt keys of the trust file and of the latest policy that this client has seen.
    pub fn list_receipt_keys(&self) -> Vec<PublicKey> {
        self.0.trust.lock().list_known_receipt_keys()
    }

    /// Returns the latest verified state that this client has seen.
    pub fn get_state(&self) -> Option<VerifiedState> {
        self.0.state.borrow().clone()
    }

    /// Returns a receiver of each value of [`Self::get_state`].
    pub fn subscribe_state(&self) -> watch::Receiver<Option<VerifiedState>> {
        self.0.state.subscribe()
    }

    /// Returns the `epoch` of the latest known state. Each join or link increments it.
    pub fn get_epoch(&self) -> Option<u64> {
        Some(self.get_state()?.state().epoch)
    }

    /// Returns the last outcome in the latest known state.
    pub fn get_last_outcome(&self) -> Option<Certificate<Outcome>> {
        let state = self.get_state()?;
        state.certified().outcomes.get(&self.0.task_id).cloned()
    }

    /// Binds the client to the history of `trust`, and drops a state of another history. It has no
    /// effect if the client's chain contains that of `trust`, and no recovery beyond it.
    pub fn bind_trust(&self, trust: &Trust) {
        let mut held = self.0.trust.lock();
        let (links, held_links) = (trust.task.links(), held.task.links());
        let is_same_history = is_in_history(held_links, links);
        if is_same_history && held.task.chain_rank() >= trust.task.chain_rank() {
            return;
        }
        if !is_same_history {
            self.0.state.send_replace(None);
        }
        *held = Arc::new(trust.clone());
    }

    /// Keeps `certified` if it is valid, of this client's history, and the latest. Later probes and
    /// calls give it to the replicas that lack it.
    pub fn observe_state(&self, certified: &CertifiedState) {
        let _ignored_if_invalid = self.accept_state(certified);
    }

    /// Returns the latest state that this client or a quorum of members knows, once a quorum of its
    /// members holds it.
    pub async fn fetch_state(&self) -> Result<VerifiedState, QuorumError> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let exchange_state = |index| self.exchange_state(index);
            let mut states =
                gather_replies(self.list_replicas(), self.quorum_size(), exchange_state).await?;
            // A replica that answered early may lack a later state, or may have been replaced in it.
            states.dedup_by_key(|(_, state)| state.digest());
            if let [(_, state)] = &states[..] {
                return Ok(state.clone());
            }
        }
        Err(QuorumError::Contended)
    }

    /// Returns the last outcome in the state of [`Self::fetch_state`].
    pub async fn fetch_last_outcome(&self) -> Result<Option<Certificate<Outcome>>, QuorumError> {
        let state = self.fetch_state().await?;
        Ok(state.certified().outcomes.get(&self.0.task_id).cloned())
    }

    /// Returns once a quorum of members holds `state` or a later one. The others receive it in the
    /// background.
    pub async fn relay_state(&self, state: &VerifiedState) -> Result<(), QuorumError> {
        let name_replicas = |error: ReplicaError| {
            QuorumError::from_failures(self.list_replicas().map(|index| (index, error.clone())))
        };
        self.keep_state(state.clone()).map_err(name_replicas)?;
        self.fetch_state().await.map(drop)
    }

    /// Returns the latest known state. If there is none, it takes the first that a replica shows.
    pub(crate) async fn load_state(&self) -> Result<VerifiedState, QuorumError> {
        match self.get_state() {
            Some(state) => Ok(state),
            None => {
                let pull_state = |index| self.pull_state(index);
                let mut states = gather_replies(self.list_replicas(), 1, pull_state).await?;
                Ok(states.swap_remove(0).1)
            }
        }
    }

    /// Like [`Self::load_state`], on behalf of one replica. Without any state, the error is that replica's.
    pub(crate) async fn load_state_for(
        &self,
        replica_index: u8,
    ) -> Result<VerifiedState, ReplicaError> {
        if let Some(state) = self.get_state() {
            return Ok(state);
        }
        let own_error = match self.pull_state(replica_index).await {
            Err(error @ (ReplicaError::AwaitsGenesis | ReplicaError::OtherHistory)) => error,
            result => return result,
        };
        let peers = self.list_replicas().filter(|&index| index != replica_index);
        let mut pending = ask_replicas(peers, |index| self.pull_state(index));
        let search = async { while let Some((_, Err(_))) = pending.next().await {} };
        let _elapsed = timeout(SEARCH_TIMEOUT, search).await;
        self.get_state().ok_or(own_error)
    }

    /// Sends the request that `build_request` returns for the latest known state. If the replica
    /// holds another state, the two exchange theirs, and the request is built and sent again.
    pub(crate) async fn call_member(
        &self,
        replica_index: u8,
        build_request: impl Fn(&VerifiedState) -> Request,
    ) -> Result<Reply, ReplicaError> {
        let mut state = self.load_state_for(replica_index).await?;
        let mut is_synchronized = false;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let result = self
                .send_in_group(replica_index, build_request(&state))
                .await;
            if !result
                .as_ref()
                .is_ok_and(|reply| self.is_current_reply(reply))
                && result.as_ref().err().is_none_or(may_depend_on_state)
            {
                let latest = self.exchange_state(replica_index).await?;
                if !is_synchronized || latest != state {
                    (state, is_synchronized) = (latest, true);
                    continue;
                }
            }
            return result;
        }
        Err(ReplicaError::from_invalid("its state keeps changing"))
    }

    /// Gives the replica the latest known state, or takes its later one. Returns the state that both
    /// then hold, if the replica is a member of it.
    pub(crate) async fn exchange_state(
        &self,
        replica_index: u8,
    ) -> Result<VerifiedState, ReplicaError> {
        match self.adopt_latest_state(replica_index).await? {
            (state, true) => Ok(state),
            (_, false) => Err(ReplicaError::NotMember),
        }
    }

    /// Like [`Self::exchange_state`], but returns whether the replica is a member.
    pub(crate) async fn adopt_latest_state(
        &self,
        replica_index: u8,
    ) -> Result<(VerifiedState, bool), ReplicaError> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let state = self.load_state_for(replica_index).await?;
            let request = log::Request::AdoptState(Box::new(state.certified().clone()));
            match self.send_log_request(replica_index, request).await {
                Ok(log::Reply::Adopted { ballot_key, .. }) => {
                    let is_member = state.state().has_member(replica_index, ballot_key);
                    *self.lock_adopted_digest(replica_index) = is_member.then(|| state.digest());
                    return Ok((state, is_member));
                }
                Ok(_) => return Err(ReplicaError::from_unexpected_reply()),
                Err(ReplicaError::LogRefused(log::Refusal::LaterState(later))) => {
                    self.accept_state(&later)?;
                }
                Err(ReplicaError::LogRefused(log::Refusal::InvalidState(_))) => {
                    return Err(ReplicaError::OtherHistory);
                }
                Err(error) => return Err(error),
            }
        }
        Err(ReplicaError::from_invalid("its state keeps changing"))
    }

    /// Verifies `certified`, and keeps it if it is the latest. Fails unless it is of this history.
    pub(crate) fn accept_state(&self, certified: &CertifiedState) -> Result<(), ReplicaError> {
        let verified = match self.get_state() {
            Some(held) if *held.state() == certified.state => return Ok(()),
            Some(held) => held.verify_later(certified).ok(),
            None => None,
        };
        self.keep_state(verified.map_or_else(|| self.verify_state(certified), Ok)?)
    }

    /// Verifies a state of any history of the deployment.
    pub(crate) fn verify_state(
        &self,
        certified: &CertifiedState,
    ) -> Result<VerifiedState, ReplicaError> {
        let anchor = self.0.trust.lock().to_anchor();
        VerifiedState::verify(&anchor.map_err(ReplicaError::from_invalid)?, certified)
            .map_err(ReplicaError::from_invalid)
    }

    /// Keeps `state` if it is the latest. Fails unless it is of this client's history.
    pub(crate) fn keep_state(&self, state: VerifiedState) -> Result<(), ReplicaError> {
        let earlier = self.get_state();
        if self.store_state(state.clone())? {
            if let Some(earlier) = earlier {
                log_joins(earlier.state(), state.state());
            }
            for client in self.list_task_clients() {
                let _ignored_if_of_another_history = client.store_state(state.clone());
            }
        }
        Ok(())
    }

    /// Like [`Self::keep_state`], for this client alone. Returns whether `state` is new to it.
    pub(crate) fn store_state(&self, state: VerifiedState) -> Result<bool, ReplicaError> {
        let mut trust = self.0.trust.lock();
        let (links, held_links) = (state.chain().links(), trust.task.links());
        let advance_trust = || {
            state
                .to_trust(&trust)
                .map_err(|_| ReplicaError::OtherHistory)
        };
        if !is_in_history(links, held_links) {
            let other = advance_trust()?;
            let is_later = (trust
                .task
                .to_chain()
                .check_successor(&other.task.to_chain()))
            .is_ok();
            return Err(match is_later {
                true => ReplicaError::LaterEpoch(Box::new(other)),
                false => ReplicaError::OtherHistory,
            });
        }
        let policy_version = (state.chain().policy()).map_or(0, |signed| signed.policy.version);
        if (links.len(), policy_version) > (held_links.len(), trust.policy_version()) {
            *trust = Arc::new(advance_trust()?);
        }
        Ok(self.0.state.send_if_modified(|held| {
            if let Some(held) = held {
                if !state.state().is_later_than(held.state()) {
                    return false;
                }
                self.record_joins(held.state(), state.state());
            }
            *held = Some(state);
            true
        }))
    }

    /// Reads the replica's state, of any history. It changes nothing.
    pub(crate) async fn read_state(
        &self,
        replica_index: u8,
    ) -> Result<Option<Box<CertifiedState>>, ReplicaError> {
        match (self.send_log_request(replica_index, log::Request::GetState)).await? {
            log::Reply::State(certified) => Ok(certified),
            _ => Err(ReplicaError::from_unexpected_reply()),
        }
    }

    /// Takes the replica's state, and returns the latest known one.
    async fn pull_state(&self, replica_index: u8) -> Result<VerifiedState, ReplicaError> {
        if let Some(certified) = self.read_state(replica_index).await? {
            self.accept_state(&certified)?;
        }
        self.get_state().ok_or(ReplicaError::AwaitsGenesis)
    }

    /// Whether `reply` could be that of a member which holds the latest known state.
    fn is_current_reply(&self, reply: &Reply) -> bool {
        let Some(state) = self.get_state() else {
            return false;
        };
        let state = state.state();
        match reply {
            Reply::Batch(reply) => reply.link_digest == state.link_digest,
            Reply::Descriptor {
                link_digest,
                round_key,
                ..
            } => {
                *link_digest == state.link_digest
                    && (round_key.iter())
                        .all(|key| state.has_member(key.replica_index(), key.ballot_key()))
            }
            Reply::Log(response) => response.0.is_ok(),
            _ => true,
        }
    }
}

/// Returns the genesis or recovery link with which the history of `links` begins.
pub(crate) fn find_first_link(links: &[SignedLink]) -> Option<&Link> {
    (links.iter().map(|signed| &signed.link))
        .rfind(|link| link.proposal.kind != LinkKind::RosterChange)
}

/// Whether `links` are of the history of `bound_links`. An empty chain admits any genesis.
fn is_in_history(links: &[SignedLink], bound_links: &[SignedLink]) -> bool {
    match (find_first_link(links), find_first_link(bound_links)) {
        (Some(first), Some(bound)) => first == bound,
        (Some(first), None) => matches!(first.proposal.kind, LinkKind::Genesis(_)),
        (None, bound) => bound.is_none(),
    }
}

/// Whether a replica with another state could have given another answer than `error`.
fn may_depend_on_state(error: &ReplicaError) -> bool {
    matches!(
        error,
        ReplicaError::Refused(
            Refusal::NotMember
                | Refusal::OtherEpoch(_)
                | Refusal::UnknownTask
                | Refusal::Behind { .. }
                | Refusal::NoRelease
                | Refusal::InvalidBatch { .. }
                | Refusal::UntrustedRecipient(_)
        )
    )
}
