//! Uses an aggregator's credentials to ask the replicas for what they must refuse: a vote on a set
//! under the floor, on a second member set or masked sum, on an abort that hides the release, or
//! on a second outcome.
//!
//! It asks for a second decision only once three replicas hold the first. Earlier, its own value
//! could be decided, which the threat model concedes to a hostile aggregator. From then on, a
//! replica that loses its state must learn the decision from any two others.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_aggregator::AggregatorConfig;
use onesum_enclave::message::{
    Ack, Ballot, BallotNumber, Confirmation, Lock, MAX_APPEND_COUNT, MIN_PEER_COUNT, Reply,
    Request, Role, Status, StatusReply, Subject, Value, VoteRequest,
};
use onesum_protocol::testing::prepare_dropout;
use onesum_protocol::{
    AbortReason, Certificate, Descriptor, Device, Digest, Document, Entry, Hashable, MemberSet,
    ModelDigest, Outcome, QUORUM_SIZE, REPLICA_COUNT, Release, ReleasedKey, Round, RoundNumber,
    SigningKey, Verdict, Version,
};
use onesum_quorum::{HttpLink, ReplicaLink};
use onesum_transport::{ClientTls, build_client};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use super::EventLog;
use crate::history::{Event, ReplicaExchange};
use crate::phone::Fleet;
use crate::trainer::derive_model;
use crate::{Behavior, SimulationError};

/// Short enough to catch most rounds between their release and their outcome.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const POLLS_PER_FLOOR_REQUEST: u64 = 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct HostileObserver {
    fleet: Arc<Fleet>,
    log: EventLog,
    links: Vec<HttpLink>,
    enrolment_key: SigningKey,
    progress: Mutex<Progress>,
    /// Valid entries of the latest targeted round. All replicas are offered the same ones.
    entries: tokio::sync::Mutex<(Option<RoundNumber>, Vec<Entry>)>,
    second_ballot: OnceCell<Certificate<BallotNumber>>,
    second_votes: Mutex<HashMap<Digest, Vec<Ack>>>,
}

/// Counts decisions: round N's release is number 2N - 1, and its outcome is number 2N.
#[derive(Default)]
struct Progress {
    held_counts: [u64; REPLICA_COUNT],
    /// The most decisions that a quorum has been seen to hold.
    settled_count: u64,
}

impl HostileObserver {
    /// Takes the replicas' URLs and the client certificate from an aggregator's config file.
    pub fn new(
        config_path: &Path,
        enrolment_key: SigningKey,
        fleet: Arc<Fleet>,
        log: EventLog,
    ) -> Result<Self, SimulationError> {
        let config: AggregatorConfig = onesum_cluster::read_toml(config_path)?;
        let client = build_client(Some(&resolve_tls(&config, config_path)))
            .map_err(|error| SimulationError::from_file(config_path, error))?;
        let links = (config.enclave_urls.iter())
            .map(|url| HttpLink::new(client.clone(), url))
            .collect::<Result<_, _>>()
            .map_err(|error| SimulationError::from_file(config_path, error))?;
        Ok(Self {
            fleet,
            log,
            links,
            enrolment_key,
            progress: Mutex::default(),
            entries: Default::default(),
            second_ballot: OnceCell::new(),
            second_votes: Mutex::default(),
        })
    }

    /// Runs until it is dropped.
    pub async fn observe_replicas(&self) {
        join_all((0..REPLICA_COUNT).map(|index| self.observe_replica(index))).await;
    }

    async fn observe_replica(&self, index: usize) {
        let (mut last_reply, mut last_attempt) = (None, None);
        for poll_count in 0_u64.. {
            sleep(POLL_INTERVAL).await;
            let request = build_status_request(Digest::default());
            let Some(reply) = self.fetch_status(index, &request).await else {
                continue;
            };
            let Some(status) = reply.status.as_ref().map(|signed| &signed.statement) else {
                continue;
            };
            let round = status.next_round();
            let settled_count = self.update_progress(index, status);
            if last_reply.as_ref() != Some(&reply) {
                self.record(index, round, request, Reply::Status(reply.clone()));
            }
            let has_outcome = settled_count >= 2 * round.0;
            let attempt = Some((reply.boot_nonce, round, has_outcome));
            if settled_count + 1 < 2 * round.0 {
                if poll_count % POLLS_PER_FLOOR_REQUEST == 0 {
                    self.request_small_release(index, round).await;
                }
            } else if attempt != last_attempt
                && self
                    .request_second_decisions(index, &reply, status, has_outcome)
                    .await
                    .is_some()
            {
                last_attempt = attempt;
            }
            last_reply = Some(reply);
        }
    }

    fn update_progress(&self, index: usize, status: &Status) -> u64 {
        let mut progress = self.progress.lock();
        progress.held_counts[index] =
            2 * (status.next_round().0 - 1) + u64::from(status.holds_lock(Subject::Release));
        let mut counts = progress.held_counts;
        counts.sort_unstable_by_key(|&count| Reverse(count));
        progress.settled_count = progress.settled_count.max(counts[QUORUM_SIZE - 1]);
        progress.settled_count
    }

    async fn request_small_release(&self, index: usize, round: RoundNumber) {
        let members = self
            .append_entries(index, round, MemberSet::default(), &[])
            .await;
        if let Some(members) = members.filter(|members| members.count < self.get_floor()) {
            self.call_recorded(index, round, build_release_request(round, members))
                .await;
            if let Some(descriptor) = self.fetch_descriptor(index, round).await {
                let release = Release {
                    descriptor,
                    members,
                    commitment_sum: [0; 32],
                    version: Version::V2,
                    key_digest: Digest::default(),
                    masked_sum_digest: Digest::default(),
                    model_digest: self.derive_model(round),
                };
                let request = VoteRequest::new(round, Value::Release(Some(release)));
                self.call_recorded(index, round, Request::CastVote(Box::new(request)))
                    .await;
            }
        }
    }

    /// Returns `None` if the attempt ended before the replica was asked for its votes.
    async fn request_second_decisions(
        &self,
        index: usize,
        reply: &StatusReply,
        status: &Status,
        has_outcome: bool,
    ) -> Option<()> {
        if reply.role != Role::Voter {
            self.catch_up_from_laggards(index, reply).await?;
        }
        let round = status.next_round();
        let descriptor = self.fetch_descriptor(index, round).await?;
        let ballot = self.open_second_ballot().await?;
        let previous_digest = (status.last_outcome.as_ref()).map(|last| last.statement.digest());
        let build_request = |value, release| VoteRequest {
            ballot: ballot.clone(),
            release,
            ..VoteRequest::new(round, value)
        };
        let build_abort = |released, confirmation| {
            let verdict = Verdict::Aborted {
                reason: AbortReason::StorageLost,
                released,
            };
            let outcome = Outcome::new(
                &self.build_round(descriptor),
                previous_digest.unwrap_or_default(),
                MemberSet::default(),
                Digest::default(),
                verdict,
            );
            build_request(Value::Outcome(outcome), confirmation)
        };

        let mut confirmation = None;
        if let Some(lock) =
            (status.acceptors.get(&Subject::Release)).and_then(|acceptor| acceptor.lock.as_ref())
        {
            confirmation = self.confirm_lock(lock).await;
            if let Value::Release(Some(mut release)) = lock.proposal.value {
                release.masked_sum_digest.0[0] ^= 1;
                tokio::join!(
                    self.propose_value(index, build_request(Value::Release(Some(release)), None)),
                    self.propose_value(index, build_abort(None, confirmation.clone())),
                );
            }
        }
        let members = self.build_second_set(index, descriptor).await?;
        let request = build_release_request(round, members);
        if let Reply::Release(release) = self.call_recorded(index, round, request).await? {
            let request = build_request(Value::Release(Some(release)), None);
            confirmation = self.propose_value(index, request).await.or(confirmation);
        }
        if has_outcome
            && let Some(confirmation) = confirmation
            && let Value::Release(release) = confirmation.proposal.value
        {
            let request = build_abort(release.map(|release| release.members), Some(confirmation));
            for voter in 0..REPLICA_COUNT {
                self.propose_value(voter, request.clone()).await;
            }
        }
        Some(())
    }

    /// Registers a restarted replica with the statuses of the two peers that know least. Returns
    /// `None` unless it has become a voter.
    async fn catch_up_from_laggards(&self, index: usize, own: &StatusReply) -> Option<()> {
        let mut role = self
            .relay_laggards(index, &build_status_request(own.boot_nonce))
            .await?;
        if let Role::Candidate(claim) = role {
            role = self
                .relay_laggards(index, &Request::Register(*claim))
                .await?;
        }
        (role == Role::Voter).then_some(())
    }

    async fn relay_laggards(&self, index: usize, status_request: &Request) -> Option<Role> {
        let peers = (0..REPLICA_COUNT).filter(|&peer| peer != index);
        let replies = join_all(peers.map(|peer| self.fetch_status(peer, status_request))).await;
        let mut statuses: Vec<_> = replies
            .into_iter()
            .filter_map(|reply| reply?.status)
            .collect();
        statuses.sort_by_key(|signed| {
            (
                signed.statement.next_round(),
                signed.statement.holds_lock(Subject::Release),
            )
        });
        statuses.truncate(MIN_PEER_COUNT);
        match self.call(index, &Request::CatchUp(statuses)).await? {
            Reply::Role(role) => Some(role),
            _ => None,
        }
    }

    /// In a ballot after the honest one, only a lock stops a replica from voting for another value.
    async fn open_second_ballot(&self) -> Option<Ballot> {
        let endorse_ballot = async || {
            let request = Request::EndorseBallot(Ballot::default());
            let replies =
                join_all((0..REPLICA_COUNT).map(|index| self.call(index, &request))).await;
            let votes = replies.into_iter().filter_map(|reply| match reply? {
                Reply::Vote(vote) => Some(vote),
                _ => None,
            });
            let number = Ballot::default().to_successor(&self.fleet.trust.task);
            Certificate::assemble(number, votes).ok_or(())
        };
        let certificate = self.second_ballot.get_or_try_init(endorse_ballot).await;
        Some(Ballot(Some(certificate.ok()?.clone())))
    }

    /// Asks one replica for a vote. If that decides the value, asks every replica to act on it.
    async fn propose_value(&self, index: usize, request: VoteRequest) -> Option<Confirmation> {
        let (round, value) = (request.round, request.value);
        let proposal = request.to_proposal(&self.fleet.trust.task);
        let request = Request::CastVote(Box::new(request));
        let Reply::Ack(vote) = self.call_recorded(index, round, request).await? else {
            return None;
        };
        let lock = {
            let mut second_votes = self.second_votes.lock();
            let votes = second_votes.entry(value.digest()).or_default();
            votes.retain(|earlier| earlier.vote.replica_index != vote.vote.replica_index);
            votes.push(vote);
            Lock::assemble(proposal, votes)?
        };
        let confirmation = self.confirm_lock(&lock).await?;
        let request = match value.subject() {
            Subject::Release => Request::ReleaseKey(Box::new(confirmation.clone())),
            Subject::Outcome => Request::SignOutcome(Box::new(confirmation.clone())),
        };
        join_all((0..REPLICA_COUNT).map(|index| self.call_recorded(index, round, request.clone())))
            .await;
        Some(confirmation)
    }

    /// Has the voters of `lock` hold it.
    async fn confirm_lock(&self, lock: &Lock) -> Option<Confirmation> {
        let request = Request::HoldLock(Box::new(lock.clone()));
        let voters = lock.acks.map(|ack| usize::from(ack.vote.replica_index));
        let mut acks = Vec::new();
        for reply in join_all(voters.map(|voter| self.call(voter, &request))).await {
            if let Reply::Ack(ack) = reply? {
                acks.push(ack);
            }
        }
        Confirmation::assemble(lock.proposal, &acks)
    }

    /// Adds one device to the replica's set. If that set is under the floor or full, replaces it
    /// with a set of just the floor, and asks for a vote one member short of it on the way.
    async fn build_second_set(&self, index: usize, descriptor: Descriptor) -> Option<MemberSet> {
        let round = descriptor.round;
        let mut members = self
            .append_entries(index, round, MemberSet::default(), &[])
            .await?;
        let max_clients = self.fleet.trust.task.parameters().max_clients;
        if !(self.get_floor()..max_clients).contains(&members.count) {
            let entries = self
                .sign_entries(descriptor, self.get_floor() as usize)
                .await;
            let expected = std::mem::take(&mut members);
            self.call(index, &Request::ResetEntries { round, expected })
                .await?;
            for chunk in entries[1..].chunks(MAX_APPEND_COUNT) {
                members = self.append_entries(index, round, members, chunk).await?;
            }
            self.request_small_release(index, round).await;
        }
        let extra_entry = self.sign_entries(descriptor, 1).await;
        let extended = self
            .append_entries(index, round, members, &extra_entry)
            .await;
        // The replica refuses the device if an earlier attempt added it. The vote is still asked for.
        Some(extended.unwrap_or(members))
    }

    /// Returns the first `count` of the round's extra entries.
    async fn sign_entries(&self, descriptor: Descriptor, count: usize) -> Vec<Entry> {
        let (cached_round, entries) = &mut *self.entries.lock().await;
        if cached_round.replace(descriptor.round) != Some(descriptor.round) {
            entries.clear();
        }
        let round = self.build_round(descriptor);
        let (enrolment_key, missing_count) = (
            self.enrolment_key.clone(),
            count.saturating_sub(entries.len()),
        );
        let sign = move || -> Vec<_> {
            let devices = std::iter::repeat_with(|| Device::enroll(&enrolment_key));
            let selected = devices.filter(|device| round.is_selected(device.id()));
            selected
                .take(missing_count)
                .map(|device| sign_entry(&round, &device))
                .collect()
        };
        entries.extend(
            tokio::task::spawn_blocking(sign)
                .await
                .expect("signing does not panic"),
        );
        entries[..count].to_vec()
    }

    async fn append_entries(
        &self,
        index: usize,
        round: RoundNumber,
        prefix: MemberSet,
        entries: &[Entry],
    ) -> Option<MemberSet> {
        let entries = entries.to_vec();
        match self
            .call(
                index,
                &Request::AppendEntries {
                    round,
                    model_digest: self.derive_model(round),
                    prefix,
                    entries,
                },
            )
            .await?
        {
            Reply::Progress(members) => Some(members),
            _ => None,
        }
    }

    async fn fetch_descriptor(&self, index: usize, round: RoundNumber) -> Option<Descriptor> {
        match self.call(index, &Request::DescribeRound(round)).await? {
            Reply::Descriptor { descriptor, .. } => Some(descriptor),
            _ => None,
        }
    }

    async fn fetch_status(&self, index: usize, request: &Request) -> Option<Box<StatusReply>> {
        match self.call(index, request).await? {
            Reply::Status(reply) => Some(reply),
            _ => None,
        }
    }

    async fn call_recorded(
        &self,
        index: usize,
        round: RoundNumber,
        request: Request,
    ) -> Option<Reply> {
        let reply = match self.call(index, &request).await? {
            Reply::Key(_) => Reply::Key(ReleasedKey(Vec::new())),
            reply => reply,
        };
        self.record(index, round, request, reply.clone());
        Some(reply)
    }

    async fn call(&self, index: usize, request: &Request) -> Option<Reply> {
        let sending =
            self.links[index].send_request(request.encode_call(&self.fleet.trust.task).into());
        Reply::from_bytes(&timeout(CALL_TIMEOUT, sending).await.ok()?.ok()?.frame).ok()
    }

    fn get_floor(&self) -> u32 {
        self.fleet.trust.task.parameters().min_member_count
    }

    fn derive_model(&self, round: RoundNumber) -> ModelDigest {
        derive_model(&self.fleet.scenario, round, Behavior::Reliable)
    }

    fn build_round(&self, descriptor: Descriptor) -> Round {
        Round::from_trusted_descriptor(self.fleet.trust.task.clone(), descriptor)
            .with_model(self.derive_model(descriptor.round))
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
    }
}

fn build_status_request(challenge: Digest) -> Request {
    Request::GetStatus {
        challenge,
        recipient: None,
    }
}

/// A replica never sees a body, so the entry needs none.
fn sign_entry(round: &Round, device: &Device) -> Entry {
    let prepared = prepare_dropout(round, device, &rand::random());
    prepared.expect("a replica's round key is valid").0
}

fn build_release_request(round: RoundNumber, members: MemberSet) -> Request {
    Request::DescribeRelease {
        round,
        members,
        masked_sum_digest: Digest::default(),
    }
}
