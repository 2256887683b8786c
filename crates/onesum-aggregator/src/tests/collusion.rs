//! One hostile replica or launcher helps a device to get an invalid upload into a round.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_crypto::testing::{hide_values_from_challenge, prepare_altered_upload};
use onesum_crypto::{Challenge, ClippedUpdate};
use onesum_enclave::message::{Call, Reply, Request};
use onesum_protocol::testing::{Fault as UploadFault, sign_custom_upload};
use onesum_protocol::{
    Document, Round, RoundChallenge, RoundNumber, ValidationQuery, ValidationReply,
};
use onesum_quorum::{LinkError, LinkReply, Quorum, ReplicaLink};
use onesum_testing::wait_for_value;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::harness::{Cluster, Phone, TestNode};
use super::validation::assert_refused;

fn read_challenge_seed(query: &ValidationQuery) -> [u8; 32] {
    *borsh::to_vec(query).unwrap().last_chunk().unwrap()
}

fn list_reported_replicas(node: &TestNode) -> Vec<u8> {
    let state = node.state.upgrade().unwrap();
    let counts = &state.metrics.faulty_validation_replies;
    let is_reported = |index: &u8| counts.with_label_values(&[index.to_string()]).get() > 0;
    (0..4).filter(is_reported).collect()
}

/// The lying replica has the body of `accomplice`, and answers its query before the others do.
struct CollusionLink {
    replica: Arc<dyn ReplicaLink>,
    is_lying: bool,
    round: Round,
    accomplice: Phone,
    has_lied: CancellationToken,
}

#[async_trait]
impl ReplicaLink for CollusionLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        let mut link_reply = self.replica.send_request(request.clone()).await?;
        let query = match Call::from_bytes(&request).unwrap().request {
            Request::ValidateUpload(query) if query.device_id == self.accomplice.device.id() => {
                query
            }
            _ => return Ok(link_reply),
        };
        if !self.is_lying {
            self.has_lied.cancelled().await;
            return Ok(link_reply);
        }
        let mut reply = Reply::from_bytes(&link_reply.frame).unwrap();
        if let Reply::Validation(ValidationReply::Share(bytes)) = &mut reply {
            let challenge_seed = read_challenge_seed(&query);
            let entry = self.round.validate_entry(&self.accomplice.entry).unwrap();
            let mut validator =
                RoundChallenge::new(&self.round, &challenge_seed).create_validator(&entry);
            validator.update(&self.accomplice.body);
            let mut share =
                onesum_crypto::Reply::from_bytes(self.round.task().layout(), bytes).unwrap();
            validator.finalize().unwrap().forge_reply(&mut share);
            *bytes = share.to_bytes().to_vec();
            link_reply.frame = reply.to_bytes().into();
            self.has_lied.cancel();
        }
        Ok(link_reply)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_lying_replica_and_one_device_abort_no_round() {
    let cluster = Cluster::new(2);
    let announcement = cluster
        .enclave
        .connect()
        .fetch_announcement(RoundNumber::FIRST)
        .await;
    let round = announcement.unwrap().verify(cluster.trust()).unwrap();
    let device = cluster.enclave.fixture.derive_device(0);
    let accomplice = Phone::prepare_faulty(&round, device, UploadFault::WrongKey);
    let (mut links, has_lied) = (cluster.enclave.to_links(), CancellationToken::new());
    for (index, link) in links.iter_mut().enumerate() {
        *link = Arc::new(CollusionLink {
            replica: link.clone(),
            is_lying: index == 0,
            round: round.clone(),
            accomplice: accomplice.clone(),
            has_lied: has_lied.clone(),
        });
    }
    let quorum = Quorum::with_links(cluster.trust().clone(), links);
    let node = cluster
        .spawn_node_with(|dependencies| dependencies.quorum = quorum)
        .await;
    assert_refused(&node, &accomplice).await;
    assert_eq!(list_reported_replicas(&node), [0]);
    let honest = cluster.fill_round(&node, 1_000).await;
    cluster.close_round().await;
    cluster.assert_published(&node, &honest).await;
}

/// Forwards every call unchanged, and records the latest challenge.
struct EavesdroppingLink(Arc<dyn ReplicaLink>, Arc<Mutex<Option<[u8; 32]>>>);

#[async_trait]
impl ReplicaLink for EavesdroppingLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        if let Request::ValidateUpload(query) = Call::from_bytes(&request).unwrap().request {
            *self.1.lock() = Some(read_challenge_seed(&query));
        }
        self.0.send_request(request).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_challenge_at_one_launcher_gets_no_invalid_upload_accepted() {
    // The attack needs three blocks.
    let cluster = Cluster::new(300_000);
    let (mut links, leaked_seed) = (cluster.enclave.to_links(), Arc::default());
    links[0] = Arc::new(EavesdroppingLink(
        links[0].clone(),
        Arc::clone(&leaked_seed),
    ));
    let quorum = Quorum::with_links(cluster.trust().clone(), links);
    let node = cluster
        .spawn_node_with(|dependencies| dependencies.quorum = quorum)
        .await;
    wait_for_value(async || node.get("/readyz").await.ok()).await;
    let round = cluster.fetch_open_round(&node).await;
    let seed = loop {
        cluster
            .upload_all(&node, &cluster.prepare_phones(&round, 1))
            .await;
        if let Some(seed) = *leaked_seed.lock() {
            break seed;
        }
    };

    let (layout, challenge) = (
        round.task().layout(),
        Challenge::new(&round.to_parameters(), &seed),
    );
    let (zeros, mut body) = (vec![0; layout.dimension()], vec![0; layout.upload_size()]);
    let update = ClippedUpdate::new(layout, &zeros, &[], &[0; 32]).unwrap();
    // The attack works only if replica 0 is asked, which the metric shows.
    while list_reported_replicas(&node).is_empty() {
        let mut phone = cluster.prepare_phones(&round, 1).remove(0);
        let entry = sign_custom_upload(
            &round,
            &phone.device,
            &rand::random(),
            |parameters, id, seed| {
                prepare_altered_upload(parameters, id, seed, &update, &mut body, &mut |part| {
                    hide_values_from_challenge(&challenge, part);
                })
            },
        );
        (phone.entry, phone.body) = (entry.unwrap(), body.clone().into());
        assert_refused(&node, &phone).await;
    }
    assert_eq!(list_reported_replicas(&node), [0]);
}
