//! A command reports success only once a quorum of one log epoch holds its ledger mark.

use std::sync::Arc;

use bytes::Bytes;
use onesum_admin::{ActivationOptions, AdminError, ConfigurationChange};
use onesum_enclave::message::{Call, Request};
use onesum_protocol::{DeviceId, Document};
use onesum_quorum::{LinkError, LinkReply, ReplicaLink};
use onesum_storage::testing::FaultInjector;
use tokio::sync::watch;
use tokio::time::{Duration, sleep};

use crate::harness::*;

/// Holds back every swap of the ledger mark until the receiver has `true`.
struct GatedLink(Arc<dyn ReplicaLink>, watch::Receiver<bool>);

#[async_trait::async_trait]
impl ReplicaLink for GatedLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        if let Request::SwapLedgerMark { .. } = Call::from_bytes(&request).unwrap().request {
            self.1.clone().wait_for(|&is_open| is_open).await.unwrap();
        }
        self.0.send_request(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn an_acknowledgement_stops_counting_if_its_replica_loses_its_state_before_the_third() {
    let deployment = Deployment::start().await;
    let gates = [true, false, false, false].map(watch::Sender::new);
    let links = (deployment.enclave.to_links().into_iter().zip(&gates))
        .map(|(link, gate)| Arc::new(GatedLink(link, gate.subscribe())) as _);
    let admin = deployment.connect_through(&FaultInjector::new(), links.collect());
    let change = ConfigurationChange {
        round_seconds: Some(7),
        ..Default::default()
    };
    let replace_disk = async {
        // The paused clock advances only once the command waits for the gates.
        sleep(Duration::from_secs(1)).await;
        deployment.enclave.replicas[0].wipe();
        let quorum = deployment.enclave.connect();
        while !quorum.probe_replicas().await.iter().all(Result::is_ok) {}
        for gate in &gates[1..3] {
            gate.send_replace(true);
        }
    };
    let ledger = admin.verify_ledger().await.unwrap();
    let (result, ()) = tokio::join!(ledger.configure(change), replace_disk);
    assert_eq!(result.unwrap(), deployment.read_agreed_map().await);
}

/// Answers after every other replica.
struct SlowLink(Arc<dyn ReplicaLink>);

#[async_trait::async_trait]
impl ReplicaLink for SlowLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        sleep(Duration::from_millis(300)).await;
        self.0.send_request(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_after_a_recovery_finds_the_revocation_that_only_a_slow_replica_has_marked() {
    let deployment = Deployment::start().await;
    let (snapshot, admin) = (deployment.ledger.create_snapshot(), deployment.connect());
    let ledger = admin.verify_ledger().await.unwrap();
    ledger.revoke_devices(&[DeviceId([7; 16])]).await.unwrap();
    let lost_replicas = &deployment.enclave.replicas[1..];
    lost_replicas.iter().for_each(|replica| replica.stop());
    lost_replicas.iter().for_each(|replica| replica.wipe());
    deployment.ledger.restore_snapshot(&snapshot);
    deployment.recover().await;

    let mut links = deployment.enclave.to_links();
    links[0] = Arc::new(SlowLink(links[0].clone()));
    let admin = deployment.connect_through(&FaultInjector::new(), links);
    let report = admin.restore(build_restore_options()).await.unwrap();
    let ledger_id = report.replaced_ledger_id.unwrap();
    let result = admin.activate(&ledger_id, Default::default()).await;
    assert!(
        matches!(result, Err(AdminError::RevocationsLost(1))),
        "{result:?}"
    );
    let options = ActivationOptions {
        accepts_lost_revocations: true,
        ..Default::default()
    };
    assert!(admin.activate(&ledger_id, options).await.unwrap());
    deployment.read_agreed_map().await;
}
