//! The requests that one replica handles in a whole round, each with the state that it met.

use std::sync::{Arc, LazyLock, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use onesum_enclave::message::{Call, Reply, Request, Watermark};
use onesum_enclave::{DurableState, Replica, Secret};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Digest, Document, EnclaveIdentity, REPLICA_COUNT, Round, RoundChallenge, RoundNumber, Signed,
};
use onesum_quorum::testing::{build_entries, build_outcome, build_query, share_members};
use onesum_quorum::{LinkError, LinkReply, Quorum, ReplicaLink};

/// The exchanges of replica 0, from its start to the first status after its first outcome.
pub static EXCHANGES: LazyLock<Vec<Exchange>> = LazyLock::new(record_round);

/// One request and its reply.
pub struct Exchange {
    /// The replica before the request.
    pub replica: Replica,
    pub request: Request,
    pub reply: Reply,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn record_round() -> Vec<Exchange> {
    let (fixture, number) = (Fixture::new(1), RoundNumber::FIRST);
    let links: [_; REPLICA_COUNT] =
        std::array::from_fn(|index| Arc::new(RecordingLink::new(&fixture, index)));
    let quorum = Quorum::with_links(fixture.trust.clone(), links.clone().map(|link| link as _));
    quorum.generate_ratchet().await.unwrap();
    let announcement = quorum.fetch_announcement(number).await.unwrap();
    let descriptor = announcement.certificate.statement;
    let round = Round::from_trusted_descriptor(fixture.trust.task.clone(), descriptor);

    let query = build_query(&fixture, &round, &RoundChallenge::new(&round, &[2; 32]), 0);
    quorum
        .fetch_validation_reply(|_| &query, &[1, 2, 3])
        .await
        .unwrap();
    let members = share_members(&build_entries(&fixture, &round, 0..1_025));
    let watermark = Watermark {
        task_digest: descriptor.task_digest,
        round: number,
        members: members.read().to_set(),
        exclusion: onesum_enclave::message::Exclusion::All,
    };
    let watermark = Signed::sign(watermark, &fixture.receipt_key);
    quorum.swap_watermark(0, None, watermark).await.unwrap();
    let (release, _) = quorum
        .release_key(&round, &members, Digest([3; 32]))
        .await
        .unwrap();
    let outcome = build_outcome(&release, Digest::default());
    let certificate = quorum.decide_outcome(&outcome).await.unwrap();
    // Only now does a status hold the acceptors of both decisions.
    quorum.probe_replicas().await;
    quorum.relay_outcome(&certificate).await.unwrap();
    quorum.probe_replicas().await;
    std::mem::take(&mut *links[0].exchanges.lock().unwrap())
}

struct RecordingLink {
    replica: Mutex<Replica>,
    exchanges: Mutex<Vec<Exchange>>,
}

impl RecordingLink {
    fn new(fixture: &Fixture, index: usize) -> Self {
        let (voting_key, boot_secret) = (
            fixture.voting_keys[index].clone(),
            Secret::from_bytes([index as u8; 32]),
        );
        let identity = EnclaveIdentity {
            task_digest: fixture.trust.task.digest(),
            replica_index: index as u8,
            measurement: fixture.trust.measurements[0],
            memory_cap_bytes: onesum_protocol::ENCLAVE_MEMORY_CAP_BYTES,
            voting_key: voting_key.public_key(),
            transfer_key: Replica::derive_transfer_key(&boot_secret),
        };
        let mut replica = Replica::new(
            fixture.trust.clone(),
            Signed::sign(identity, &fixture.platform_keys[index]),
            voting_key,
            boot_secret,
            Digest::default(),
            DurableState::default(),
        );
        replica.set_permit(Some(fixture.trust.task.digest()));
        Self {
            replica: replica.into(),
            exchanges: Mutex::default(),
        }
    }
}

#[async_trait]
impl ReplicaLink for RecordingLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        let request = Call::from_bytes(&request).unwrap().request;
        let mut replica = self.replica.lock().unwrap();
        let exchange = Exchange {
            replica: replica.clone(),
            reply: replica.handle_request(&request),
            request,
        };
        let frame = exchange.reply.to_bytes().into();
        self.exchanges.lock().unwrap().push(exchange);
        Ok(LinkReply {
            frame,
            peak_memory_bytes: None,
        })
    }
}
