//! The HTTP interface of the store server, with bad requests.

use bytes::Bytes;
use onesum_storage::{
    BackendConfig, BackendError, BlobError, BlobStore, CheckpointStore, MAX_BLOB_SIZE, StoreConfig,
    StoreSet, run_store,
};
use onesum_testing::wait_until_async;
use onesum_transport::ServerConfig;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;

use crate::support::backend::{RunningStore, count_files};
use crate::support::tls::Certificates;
use crate::support::{compute_name, generate_content};

const CONTENT: Bytes = Bytes::from_static(b"content");

/// Sends the request as written, because HTTP clients normalize paths. Returns the status code.
async fn send_raw_request(server: &RunningStore, target: &str, headers_and_body: &str) -> u16 {
    let mut socket = BufReader::new(TcpStream::connect(server.address).await.unwrap());
    let request = format!("{target} HTTP/1.1\r\nhost: store\r\n{headers_and_body}");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut status_line = String::new();
    socket.read_line(&mut status_line).await.unwrap();
    status_line.split(' ').nth(1).unwrap().parse().unwrap()
}

#[tokio::test]
async fn bad_requests_are_rejected_and_store_nothing() {
    let parent = tempfile::tempdir().unwrap();
    let server = RunningStore::start(&parent.path().join("store"), None).await;
    let digest = blake3::hash(&CONTENT);
    let (valid_target, valid_body) = (
        format!("PUT /v1/blobs/results/{digest}"),
        "content-length: 7\r\n\r\ncontent",
    );
    for directory in [
        "..",
        "%2e%2e",
        "a/../..",
        "a%2f..%2f..",
        "/a",
        ".staging",
        "a%00",
    ] {
        for method in ["PUT", "GET", "DELETE"] {
            let target = format!("{method} /v1/blobs/{directory}/{digest}");
            assert_eq!(
                send_raw_request(&server, &target, valid_body).await,
                400,
                "{target}"
            );
        }
        let target = format!("GET /v1/list?directory={directory}");
        assert_eq!(
            send_raw_request(&server, &target, "\r\n").await,
            400,
            "{target}"
        );
    }
    for (headers_and_body, expected_status) in [
        ("content-length: 7\r\n\r\ncorrupt", 422),
        ("transfer-encoding: chunked\r\n\r\n", 411),
        (
            &format!("content-length: {}\r\n\r\n", MAX_BLOB_SIZE + 1),
            413,
        ),
    ] {
        assert_eq!(
            send_raw_request(&server, &valid_target, headers_and_body).await,
            expected_status
        );
    }
    wait_until_async("no staging file remains", async || {
        count_files(parent.path()) == 0
    })
    .await;
    assert_eq!(
        send_raw_request(&server, &valid_target, valid_body).await,
        204
    );
}

#[tokio::test]
async fn interrupted_upload_leaves_no_file() {
    let root = tempfile::tempdir().unwrap();
    let server = RunningStore::start(root.path(), None).await;
    let content = generate_content(0, 5_000_000);
    let name = compute_name("results", &content);
    let mut socket = TcpStream::connect(server.address).await.unwrap();
    let headers =
        format!("PUT /v1/blobs/{name} HTTP/1.1\r\nhost: store\r\ncontent-length: 5000000\r\n\r\n");
    socket.write_all(headers.as_bytes()).await.unwrap();
    socket.write_all(&content[..4_999_999]).await.unwrap();
    wait_until_async("the upload is staged", async || {
        count_files(root.path()) == 1
    })
    .await;
    drop(socket);
    wait_until_async("the staging file is removed", async || {
        count_files(root.path()) == 0
    })
    .await;
}

#[tokio::test]
async fn small_blobs_do_not_wait_for_large_transfers() {
    const LARGE_TRANSFER_LIMIT: usize = 128;
    let root = tempfile::tempdir().unwrap();
    let server = RunningStore::start(root.path(), None).await;
    let name = compute_name("checkpoints", b"never sent");
    let headers =
        format!("PUT /v1/blobs/{name} HTTP/1.1\r\nhost: store\r\ncontent-length: 100000\r\n\r\n");
    let mut sockets = Vec::new();
    for _ in 0..LARGE_TRANSFER_LIMIT + 1 {
        let mut socket = TcpStream::connect(server.address).await.unwrap();
        socket.write_all(headers.as_bytes()).await.unwrap();
        sockets.push(socket);
    }
    wait_until_async("the large transfers are at their limit", async || {
        count_files(root.path()) == LARGE_TRANSFER_LIMIT
    })
    .await;

    let url = server.url.clone();
    let store = BlobStore::open(&[BackendConfig::Store { url }], None).unwrap();
    assert_eq!(store.stores().check_backends(|_| true).await[0].error, None);
    let name = store.put("watermarks", CONTENT).await.unwrap();
    assert_eq!(store.get(&name).await, Ok(CONTENT));
    let staged_count = count_files(&root.path().join("checkpoints"));
    assert_eq!(staged_count, LARGE_TRANSFER_LIMIT);
}

#[tokio::test]
async fn health_check_needs_a_writable_directory() {
    let (root, file) = (
        tempfile::tempdir().unwrap(),
        tempfile::NamedTempFile::new().unwrap(),
    );
    for (directory, expected_status) in [(root.path(), 200), (file.path(), 503)] {
        let server = RunningStore::start(directory, None).await;
        assert_eq!(
            send_raw_request(&server, "GET /healthz", "\r\n").await,
            expected_status
        );
    }
}

#[tokio::test]
async fn certificate_of_another_authority_is_rejected() {
    let (root, certificates, other) = (
        tempfile::tempdir().unwrap(),
        Certificates::generate(),
        Certificates::generate(),
    );
    let server = RunningStore::start(root.path(), Some(&certificates.server)).await;
    let config = [BackendConfig::Store {
        url: server.url.clone(),
    }];
    for client in [
        certificates.get_foreign_client(&other),
        other.get_foreign_client(&certificates),
    ] {
        let store = BlobStore::open(&config, Some(&client)).unwrap();
        assert!(store.put("results", CONTENT).await.is_err());
    }
    assert_eq!(count_files(root.path()), 0);
}

#[tokio::test]
async fn wrong_url_is_a_failure_and_not_a_missing_blob() {
    let root = tempfile::tempdir().unwrap();
    let server = RunningStore::start(root.path(), None).await;
    let backend = BackendConfig::Store {
        url: server.url.join("wrong").unwrap(),
    }
    .open(None)
    .unwrap();
    assert!(matches!(
        backend.get(&compute_name("results", &CONTENT)).await,
        Err(BackendError::Failed(_))
    ));
}

#[tokio::test]
async fn put_and_get_continue_after_a_server_stops() {
    let parent = tempfile::tempdir().unwrap();
    let mut servers = Vec::new();
    for name in ["a", "b", "c"] {
        servers.push(RunningStore::start(&parent.path().join(name), None).await);
    }
    let configs: Vec<_> = servers
        .iter()
        .map(|server| BackendConfig::Store {
            url: server.url.clone(),
        })
        .collect();
    let store = CheckpointStore::new(StoreSet::open(&configs, None, None).unwrap());
    let mut blobs = Vec::new();
    for seed in 0..12 {
        if seed == 6 {
            servers.pop();
        }
        let content = generate_content(seed, 2_000_000);
        blobs.push((
            store.put("checkpoints", content.clone()).await.unwrap(),
            content,
        ));
    }
    for (written, content) in blobs {
        assert!(store.get(&written.location).await == Ok(content));
    }
}

#[tokio::test]
async fn public_address_requires_mutual_tls() {
    // The check precedes the bind, so nothing listens on this address.
    let server = ServerConfig::new("0.0.0.0:0".parse().unwrap(), None);
    let shutdown = CancellationToken::new();
    shutdown.cancel();
    let result = run_store(
        StoreConfig {
            server,
            directory: "unused".into(),
        },
        shutdown,
    )
    .await;
    assert!(
        matches!(result, Err(BlobError::Configuration(message)) if message.contains("client_authority"))
    );
}
