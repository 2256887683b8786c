//! Several nodes on a store that takes one write per second and key, as R2 and Cloud Storage do.

use std::collections::HashMap;
use std::time::Duration;

use axum::http::Method;
use futures::future::join_all;
use onesum_storage::testing::{CallKind, FaultInjector};
use onesum_storage::{Backend, BackendError, BlobStore, StoreOptions, StoreSet};
use tokio::time::sleep;

use crate::support::backend::{LABEL, open_bucket_archive};
use crate::support::list_errors;
use crate::support::memory::{CONTENT, Fixture};
use crate::support::mock_s3::{MockS3, format_error, format_label};

const NODE_COUNT: usize = 6;
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// Takes one write per key, so that no retry hides a collision, and none under `throttled`.
async fn start_limited_bucket() -> (MockS3, Vec<BlobStore>) {
    let mut objects = HashMap::from([("/blobs/_label".to_owned(), format_label(LABEL))]);
    let server = MockS3::start(move |request, body| {
        let key = request.uri.path();
        match (request.method, objects.get(key)) {
            (Method::GET, Some(content)) => (200, content.clone()),
            (Method::GET, None) => (404, format_error("NoSuchKey")),
            (_, None) if !key.contains("throttled") => {
                objects.insert(key.to_owned(), body);
                (200, String::new())
            }
            _ => (429, format_error("TooManyRequests")),
        }
    });
    let server = server.await;
    let nodes = Vec::from_iter((0..NODE_COUNT).map(|_| open_bucket_archive(&server.config)));
    (server, nodes)
}

#[tokio::test]
async fn all_nodes_probe_and_store_one_certificate_at_once_under_a_limit_per_key() {
    let (_server, nodes) = start_limited_bucket().await;
    join_all(nodes.iter().map(async |node| {
        assert_eq!(node.stores().check_backends(|_| true).await[0].error, None);
        node.put("outcomes", CONTENT).await.unwrap();
    }))
    .await;
}

#[tokio::test]
async fn a_throttled_write_of_an_absent_blob_fails() {
    let (_server, nodes) = start_limited_bucket().await;
    let errors = list_errors(nodes[0].put("throttled", CONTENT).await);
    assert!(
        matches!(&errors[..], [BackendError::Failed(message)] if message.contains("429")),
        "{errors:?}"
    );
}

/// One node keeps running for four hours, and each of the others restarts every 5 minutes.
#[tokio::test(start_paused = true)]
async fn health_keys_are_not_shared_and_do_not_accumulate() {
    let fixture = Fixture::with_archive(1, 1).await;
    let start_node = |probe_id| {
        let faults = FaultInjector::new();
        let injector = faults.clone();
        let options = StoreOptions {
            zone: None,
            probe_id,
            wrap_backend: Some(std::sync::Arc::new(move |_, one| {
                injector.wrap_backend(one)
            })),
        };
        let stores = StoreSet::open(&fixture.get_map(), fixture.volumes.opener(), options);
        (probe_id, stores.unwrap(), faults)
    };
    let mut nodes = Vec::from_iter((0..3).map(start_node));
    // The node that writes each key, or `None` after its deletion.
    let mut writers = HashMap::new();
    for probe_index in 1..=7200 {
        if probe_index % 150 == 0 {
            nodes.splice(1.., [probe_index, probe_index + 1].map(start_node));
        }
        for (probe_id, stores, faults) in &nodes {
            assert_eq!(stores.check_backends(|_| true).await[0].error, None);
            for mut call in faults.take_calls() {
                let writer = writers
                    .entry(call.keys.remove(0))
                    .or_insert(Some(*probe_id));
                match call.kind {
                    CallKind::PutBlob => assert_eq!(*writer, Some(*probe_id)),
                    CallKind::DeleteBlob => *writer = None,
                    _ => {}
                }
            }
        }
        // A key is deleted within 20 minutes, in which the nodes create 10.
        assert!(fixture.backends[0].list("").await.unwrap().len() <= 15);
        sleep(PROBE_INTERVAL).await;
    }
    assert!(writers.len() > 100);
}
