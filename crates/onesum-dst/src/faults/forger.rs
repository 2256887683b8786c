//! An attacker with the owners' keys, one replica's voting key and an aggregator's connections. It
//! replays old requests, and shows forged, forked and outdated chains to every party.
//!
//! Devices and replicas must keep their chains. The other checks show that no round suffers.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use http::Response;
use onesum_client::{BodyStream, RequestError, Transport};
use onesum_enclave::message::Request;
use onesum_log::{self as log, CertifiedState};
use onesum_protocol::api::WITNESS_PATH;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Document, EpochChain, Hashable, SignedLink, Trust, Vote, Witness};
use rand::seq::IndexedRandom;
use tokio::time::timeout;

use super::rival::call_replica;
use crate::client::create_client_over;
use crate::cluster::{Cluster, DirectTransport};
use crate::network::sleep_randomly;
use crate::trace;

/// The time between two attacks, in milliseconds.
const ATTACK_INTERVAL_MS: Range<f64> = 20.0..800.0;
/// A party that refuses a chain asks again until this ends.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(100);

/// Runs until the future is dropped.
pub(super) async fn run_forger(cluster: &Arc<Cluster>, hostile_index: usize) {
    loop {
        sleep_randomly(ATTACK_INTERVAL_MS).await;
        let replica_index = rand::random_range(0..cluster.replicas.len());
        let replica = &cluster.replicas[replica_index];
        if let Some(frame) = replica.choose_earlier_call() {
            trace::add_count("calls replayed", 1);
            timeout(REQUEST_TIMEOUT, call_replica(cluster, replica_index, frame))
                .await
                .ok();
        }
        let Some(certified) = replica.get_original().read_state() else {
            continue;
        };
        let forger = Forger::new(cluster, certified, hostile_index);
        match rand::random_range(0..4) {
            0 => forger.attack_replica(cluster, replica_index).await,
            1 => forger.attack_aggregator(cluster).await,
            _ => forger.attack_device(cluster).await,
        }
    }
}

struct Forger {
    /// Its trust has the chain of `certified`.
    fixture: Fixture,
    certified: CertifiedState,
    hostile_index: usize,
}

impl Forger {
    fn new(cluster: &Cluster, certified: CertifiedState, hostile_index: usize) -> Self {
        let fixture = (cluster.fixture).with_trust(verify_links(cluster, &certified.links));
        Self {
            fixture: (cluster.keyring).derive_fixture(&fixture, &certified.state.roster),
            certified,
            hostile_index,
        }
    }

    async fn attack_replica(&self, cluster: &Arc<Cluster>, replica_index: usize) {
        let (links, mut forged) = (self.forge_extension(), self.certified.clone());
        let link = &links.last().expect("an extension has a link").link;
        let link_digest = link.digest();
        let state = &mut forged.state;
        (state.link_digest, state.recovery_count) = (link_digest, link.proposal.recovery_count);
        (state.roster, state.log_index) = (link.proposal.roster.clone(), state.log_index + 100);
        // The state has every vote, so only its link is false.
        let quorum_size = self.fixture.trust.task.replica_set().quorum_size();
        forged.votes =
            onesum_protocol::testing::sign_votes(&*state, &self.fixture.voting_keys[..quorum_size]);
        forged.links = links;
        let request = Request::Log(log::Request::AdoptState(Box::new(forged)));
        let frame = request.encode_call(cluster.trust_file.task.id().0).into();
        timeout(REQUEST_TIMEOUT, call_replica(cluster, replica_index, frame))
            .await
            .ok();
        let held = cluster.replicas[replica_index].get_original().read_state();
        if held.is_some_and(|held| held.state.link_digest == link_digest) {
            trace::record_violation(format!("replica {replica_index} adopted a forged link"));
        }
        trace::add_count("false chains shown to replicas", 1);
    }

    /// A true extension that the ledger lacks would halt the task.
    async fn attack_aggregator(&self, cluster: &Arc<Cluster>) {
        let witness = Witness {
            epochs: EpochChain::from_links(self.forge_extension()),
            ..Witness::default()
        };
        let url = cluster
            .urls
            .choose(&mut rand::rng())
            .expect("a cluster has an aggregator");
        let base_path = cluster
            .trust_file
            .build_base_path()
            .expect("the trust file has a URL key");
        let url = url
            .join(&format!("{base_path}{WITNESS_PATH}"))
            .expect("the path is valid");
        let request =
            http::Request::post(url.as_str()).body(Some(to_stream(witness.to_bytes().into())));
        let transport = DirectTransport(cluster.clone());
        let reply = timeout(
            REQUEST_TIMEOUT,
            transport.send(request.expect("the URL is valid")),
        )
        .await;
        if let Ok(Ok(response)) = reply {
            trace::add_count(
                format!(
                    "false witnesses answered with {}",
                    response.status().as_u16()
                ),
                1,
            );
        }
    }

    async fn attack_device(&self, cluster: &Arc<Cluster>) {
        let held = &self.certified.links;
        let earlier = &held[..rand::random_range(0..held.len())];
        let (kind, links) = match rand::random_range(0..4) {
            0 => ("outdated", earlier.to_vec()),
            // Every key has signed these, as they can in a copy of the deployment.
            1 => ("forked", self.fork_chain(cluster)),
            2 => ("true", self.sign_extension()),
            _ => ("forged", self.forge_extension()),
        };
        let offered = EpochChain::from_links(links);
        let transport = FixedTransport(offered.to_bytes().into());
        let client = create_client_over(
            &cluster.urls,
            Arc::new(self.fixture.trust.clone()),
            transport,
        );
        timeout(REQUEST_TIMEOUT, client.fetch_epochs()).await.ok();
        let expected = if kind == "true" {
            offered.links()
        } else {
            held
        };
        if client.get_latest_trust().task.links() != expected {
            trace::record_violation(format!("a device has the wrong chain after a {kind} one"));
        }
        trace::add_count(format!("{kind} chains shown to devices"), 1);
    }

    /// Returns the chain with one more link, which every owner and replica has signed.
    fn sign_extension(&self) -> Vec<SignedLink> {
        let last_outcome = self
            .certified
            .outcomes
            .values()
            .next()
            .map(|last| &last.statement);
        let extended = match rand::random() {
            true => (self.fixture).recover(last_outcome, self.certified.state.recovery_count + 1),
            false => self.fixture.change_roster(last_outcome, |_| {}),
        };
        extended.trust.task.links().to_vec()
    }

    /// Like [`Self::sign_extension`], without the signatures that the forger cannot make.
    fn forge_extension(&self) -> Vec<SignedLink> {
        let mut links = self.sign_extension();
        let [.., previous, last] = &mut links[..] else {
            unreachable!("an extension follows a genesis");
        };
        let own_key = &self.fixture.voting_keys[self.hostile_index];
        let own_vote = Vote::sign(&last.link, self.hostile_index as u8, own_key);
        match rand::random_range(0..4) {
            0 => last.replica_votes = vec![own_vote],
            1 => last.replica_votes.fill(own_vote),
            2 => {
                (last.replica_votes.iter_mut()).for_each(|vote| vote.signature = own_vote.signature)
            }
            _ => {
                last.replica_votes = (previous
                    .replica_votes
                    .iter()
                    .cycle()
                    .take(last.replica_votes.len()))
                .copied()
                .collect()
            }
        }
        links
    }

    /// Returns the chain with another last link of the same `recovery_count`.
    fn fork_chain(&self, cluster: &Cluster) -> Vec<SignedLink> {
        let mut links = self.certified.links.clone();
        let mut link = links.pop().expect("a state has a link").link;
        link.log_index += 1;
        let signers = &links
            .last()
            .map_or(&link, |signed| &signed.link)
            .proposal
            .roster;
        let fixture = cluster.keyring.derive_fixture(&self.fixture, signers);
        links.push(fixture.sign_link(link));
        verify_links(cluster, &links);
        links
    }
}

fn verify_links(cluster: &Cluster, links: &[SignedLink]) -> Trust {
    let trust = (cluster.trust_file).with_epochs(&EpochChain::from_links(links.to_vec()));
    trust.expect("every signer has signed the links")
}

fn to_stream(bytes: Bytes) -> BodyStream {
    stream::iter([Ok(bytes)]).boxed()
}

/// Answers every request with one document.
struct FixedTransport(Bytes);

#[async_trait]
impl Transport for FixedTransport {
    async fn send(
        &self,
        _: http::Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        Ok(Response::new(to_stream(self.0.clone())))
    }
}
