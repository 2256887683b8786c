//! The log of ratchet exports. It has its own process, because `tracing` caches subscribers globally.

use std::io::Read;
use std::sync::Arc;

use onesum_enclave::message::{Reply, Request};
use onesum_protocol::Digest;
use onesum_quorum::testing::TestReplicas;

#[tokio::test(start_paused = true)]
async fn ratchet_export_is_counted_across_a_restart_and_logged_once_by_a_running_client() {
    let (mut reader, writer) = std::io::pipe().unwrap();
    let subscriber = tracing_subscriber::fmt()
        .with_ansi(false)
        .with_writer(Arc::new(writer));
    let guard = tracing::subscriber::set_default(subscriber.finish());
    let enclave = TestReplicas::new(1);
    let quorum = enclave.connect();
    quorum.probe_replicas().await;
    let build_request = |recipient| Request::GetStatus {
        challenge: Digest::default(),
        recipient,
    };
    let empty = enclave.replicas[0].start_replacement();
    let Reply::Status(recipient) = empty.handle_request(&build_request(None)) else {
        panic!("expected a status");
    };
    enclave.replicas[2].handle_request(&build_request(recipient.to_recipient()));
    enclave.replicas[2].restart();
    quorum.probe_replicas().await;
    enclave.connect().probe_replicas().await;

    drop(guard);
    let mut log = String::new();
    reader.read_to_string(&mut log).unwrap();
    assert_eq!(log.lines().count(), 1, "{log}");
    assert!(log.contains("replica_index=2 export_count=1"), "{log}");
}
