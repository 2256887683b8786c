//! The hostile observer's calls to the replicas. No call is repeated, and none updates a replica
//! that the caller did not name.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_aggregator::AggregatorConfig;
use onesum_enclave::message::{Reply, Request};
use onesum_log::{
    Command, Confirmation, Reply as LogReply, Request as LogRequest, Response, VerifiedState,
};
use onesum_protocol::{CertifiedBatch, Digest, Document, MemberSet, RoundNumber, Vote};
use onesum_quorum::{HttpLink, ReplicaLink};
use onesum_transport::{ClientTls, NodeClient};
use tokio::time::timeout;

use super::EventLog;
use crate::SimulationError;
use crate::history::{Event, ReplicaExchange};
use crate::phone::Fleet;

/// No reply is recorded later than this after its request.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Replicas {
    fleet: Arc<Fleet>,
    log: EventLog,
    links: Vec<HttpLink>,
}

impl Replicas {
    pub fn connect(
        config_path: &Path,
        fleet: Arc<Fleet>,
        log: EventLog,
    ) -> Result<Self, SimulationError> {
        let config: AggregatorConfig = onesum_cluster::read_toml(config_path)?;
        let client = NodeClient::new(Some(&resolve_tls(&config, config_path)))
            .map_err(|error| SimulationError::from_file(config_path, error))?;
        let links = (config.enclave_urls.iter())
            .map(|url| HttpLink::new(client.clone(), url))
            .collect::<Result<_, _>>()
            .map_err(|error| SimulationError::from_file(config_path, error))?;
        Ok(Self { fleet, log, links })
    }

    pub fn count(&self) -> usize {
        self.links.len()
    }

    /// Replaces `known` with the replica's state, and records that if it is new. Returns the nonce
    /// of the replica's start, or `None` if it does not answer or has no state.
    pub async fn refresh_state(
        &self,
        index: usize,
        known: &mut Option<VerifiedState>,
    ) -> Option<Digest> {
        let challenge = Digest::default();
        let Reply::Status(reply) = self.call(index, &Request::GetStatus { challenge }).await?
        else {
            return None;
        };
        let state_digest = reply.status.statement.position?.state_digest;
        if known.as_ref().map(VerifiedState::digest) != Some(state_digest) {
            let request = Request::Log(LogRequest::GetState);
            let state_reply = self.call(index, &request).await?;
            let Reply::Log(Response(Ok(LogReply::State(Some(state))))) = &state_reply else {
                return None;
            };
            let state = VerifiedState::verify(&self.fleet.trust.to_anchor().ok()?, state).ok()?;
            let round = state
                .state()
                .tasks
                .get(&self.fleet.trust.task.id())?
                .next_round;
            self.record(index, round, request, state_reply);
            *known = Some(state);
        }
        Some(reply.boot_nonce)
    }

    /// Returns the set that the replica holds afterwards.
    pub async fn append_batches(
        &self,
        index: usize,
        round: RoundNumber,
        prefix: MemberSet,
        batches: &[Arc<CertifiedBatch>],
    ) -> Option<MemberSet> {
        let request = Request::AppendEntries {
            is_closed: false,
            task_id: self.fleet.trust.task.id(),
            round,
            prefix,
            batches: (batches.iter().map(|batch| batch.to_view(index as u8))).collect(),
        };
        match self.call(index, &request).await? {
            Reply::Progress(members) => Some(members),
            _ => None,
        }
    }

    /// Asks every replica, and returns a quorum's votes.
    pub async fn gather_votes(
        &self,
        state: &VerifiedState,
        round: RoundNumber,
        request: LogRequest,
    ) -> Option<Vec<Vote>> {
        let replies = self.broadcast(round, request).await;
        let votes = Vec::from_iter(replies.filter_map(|reply| match reply {
            LogReply::Vote(vote) => Some(vote),
            _ => None,
        }));
        Some(votes.get(..state.replica_set().quorum_size())?.to_vec())
    }

    /// Has the replicas certify the state after a decided command. They adopt it only after a
    /// release, since a second outcome would halt the service, and with it the run.
    pub async fn apply_decision(
        &self,
        state: &VerifiedState,
        round: RoundNumber,
        confirmation: Confirmation,
    ) -> Option<()> {
        let successor = state.apply_command(&confirmation.proposal.command).ok()?;
        let is_release = matches!(confirmation.proposal.command, Command::Release { .. });
        let replies = self
            .broadcast(round, LogRequest::SignState(confirmation))
            .await;
        let votes = Vec::from_iter(replies.filter_map(|reply| match reply {
            LogReply::StateVote(vote) => Some(vote),
            _ => None,
        }));
        let request = LogRequest::AdoptState(Box::new(successor.assemble(&votes)?));
        if is_release {
            drop(self.broadcast(round, request).await);
        }
        Some(())
    }

    /// Lists the replies that are no refusals, by ascending replica index.
    async fn broadcast(
        &self,
        round: RoundNumber,
        request: LogRequest,
    ) -> impl Iterator<Item = LogReply> {
        let call = |index| self.call_recorded(index, round, Request::Log(request.clone()));
        let replies = join_all((0..self.count()).map(call)).await;
        replies.into_iter().filter_map(|reply| match reply? {
            Reply::Log(Response(reply)) => reply.ok(),
            _ => None,
        })
    }

    pub async fn call_recorded(
        &self,
        index: usize,
        round: RoundNumber,
        request: Request,
    ) -> Option<Reply> {
        let mut reply = self.call(index, &request).await?;
        if let Reply::Key { replica_sum, .. } = &mut reply {
            replica_sum.0 = Vec::new();
        }
        self.record(index, round, request, reply.clone());
        Some(reply)
    }

    pub async fn call(&self, index: usize, request: &Request) -> Option<Reply> {
        let call = request.encode_call(self.fleet.trust.task.id().0);
        let sending = self.links[index].send_request(call.into());
        Reply::from_bytes(&timeout(CALL_TIMEOUT, sending).await.ok()?.ok()?.frame).ok()
    }

    fn record(&self, index: usize, round: RoundNumber, request: Request, reply: Reply) {
        self.log.record(Event::Replica(Box::new(ReplicaExchange {
            replica_index: index as u8,
            round,
            end: self.fleet.clock.read(),
            request,
            reply,
        })));
    }
}

/// Returns an aggregator's TLS files, whose paths start at its config file's directory.
pub(crate) fn resolve_tls(config: &AggregatorConfig, config_path: &Path) -> ClientTls {
    let resolve = |path: &Path| config_path.with_file_name("").join(path);
    ClientTls {
        authority: resolve(&config.internal_tls.authority),
        certificate: resolve(&config.internal_tls.certificate),
        private_key: resolve(&config.internal_tls.private_key),
        revoked: Default::default(),
    }
}
