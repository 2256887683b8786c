//! The HTTP interface of the store server, with bad requests.

use bytes::Bytes;
use onesum_storage::{
    BackendError, BlobError, CheckpointStore, LabelCondition, LabelMismatch, MAX_BLOB_SIZE,
    StoreConfig, VolumeId, VolumeLabel, VolumeOpener, run_store,
};
use onesum_testing::wait_until_async;
use onesum_transport::ServerConfig;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::support::backend::{
    LABEL, RunningStore, build_archive_map, count_files, format_directory, format_stores,
    open_archive, open_volume,
};
use crate::support::tls::Certificates;
use crate::support::{compute_name, generate_content, list_errors};

const CONTENT: Bytes = Bytes::from_static(b"content");

/// Sends the request as written, because HTTP clients normalize paths. Returns the status code.
async fn send_raw_request(server: &RunningStore, target: &str, headers_and_body: &str) -> u16 {
    let mut socket = BufReader::new(TcpStream::connect(server.address).await.unwrap());
    let request =
        format!("{target} HTTP/1.1\r\nhost: store\r\nonesum-volume: {LABEL}\r\n{headers_and_body}");
    socket.write_all(request.as_bytes()).await.unwrap();
    read_status(&mut socket).await
}

async fn read_status(socket: &mut BufReader<TcpStream>) -> u16 {
    let mut status_line = String::new();
    socket.read_line(&mut status_line).await.unwrap();
    status_line.split(' ').nth(1).unwrap().parse().unwrap()
}

#[tokio::test]
async fn bad_requests_are_rejected_and_store_nothing() {
    let parent = tempfile::tempdir().unwrap();
    let server = RunningStore::start_formatted(&parent.path().join("store"), None).await;
    let digest = blake3::hash(&CONTENT);
    let (valid_target, valid_body) = (
        format!("PUT /v2/blobs/results/{digest}"),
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
            let target = format!("{method} /v2/blobs/{directory}/{digest}");
            assert_eq!(
                send_raw_request(&server, &target, valid_body).await,
                400,
                "{target}"
            );
        }
        let target = format!("GET /v2/list?directory={directory}");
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
    let server = RunningStore::start_formatted(root.path(), None).await;
    let content = generate_content(0, 5_000_000);
    let name = compute_name("results", &content);
    let mut socket = TcpStream::connect(server.address).await.unwrap();
    let headers = format!(
        "PUT /v2/blobs/{name} HTTP/1.1\r\nhost: store\r\nonesum-volume: {LABEL}\r\ncontent-length: 5000000\r\n\r\n"
    );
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
    let server = RunningStore::start_formatted(root.path(), None).await;
    let name = compute_name("checkpoints", b"never sent");
    let headers = format!(
        "PUT /v2/blobs/{name} HTTP/1.1\r\nhost: store\r\nonesum-volume: {LABEL}\r\ncontent-length: 1000000\r\n\r\n"
    );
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

    let opener = VolumeOpener::new(None, &[], None).unwrap();
    let store = open_archive(&build_archive_map(&[server.get_address()]), &opener);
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
    format_directory(root.path()).await;
    let unlabelled = root.path().join("absent");
    for (directory, expected_status) in [(root.path(), 200), (&unlabelled, 200), (file.path(), 503)]
    {
        let server = RunningStore::start(directory, None).await;
        assert_eq!(
            send_raw_request(&server, "GET /healthz", "\r\n").await,
            expected_status
        );
    }
    assert_eq!((unlabelled.exists(), count_files(root.path())), (false, 0));
}

#[tokio::test]
async fn a_request_that_names_no_volume_is_rejected() {
    let root = tempfile::tempdir().unwrap();
    let server = RunningStore::start_formatted(root.path(), None).await;
    let name = compute_name("results", &CONTENT);
    let url = server.url.join(&format!("v2/blobs/{name}")).unwrap();
    let client = onesum_transport::build_client(None).unwrap();
    for request in [
        client.delete(url.clone()),
        client.delete(url).header("onesum-volume", "store-0"),
    ] {
        assert_eq!(request.send().await.unwrap().status(), 400);
    }
}

#[tokio::test]
async fn a_large_upload_to_a_wrong_volume_gets_the_mismatch() {
    let root = tempfile::tempdir().unwrap();
    let server = RunningStore::start(root.path(), None).await;
    let backend = open_volume(server.url.as_str()).open_backend(Some(LABEL));
    let content = generate_content(0, 30_000_000);
    let result = backend
        .put(&compute_name("results", &content), content)
        .await;
    assert_eq!(result, Err(LabelMismatch::Unlabelled.into()));
}

#[tokio::test]
async fn a_write_is_not_acknowledged_if_the_volume_changes_under_it() {
    for change in ["wipe", "unmount", "copy", "relabel"] {
        let parent = tempfile::tempdir().unwrap();
        let [root, old_root] = ["store", "old"].map(|name| parent.path().join(name));
        let server = RunningStore::start_formatted(&root, None).await;
        // A smaller blob would reach the volume only after its last byte.
        let content = generate_content(0, 300_000);
        let name = compute_name("results", &content);
        let mut socket = BufReader::new(TcpStream::connect(server.address).await.unwrap());
        let request = format!(
            "PUT /v2/blobs/{name} HTTP/1.1\r\nhost: store\r\nonesum-volume: {LABEL}\r\n\
             content-length: 300000\r\n\r\n"
        );
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.write_all(&content[..3]).await.unwrap();
        wait_until_async("the upload is staged", async || count_files(&root) == 1).await;
        match change {
            "wipe" => std::fs::remove_dir_all(&root).unwrap(),
            "relabel" => {
                let volume_id = VolumeId([1; 16]);
                let (volume, label) = (
                    open_volume(root.to_str().unwrap()),
                    VolumeLabel { volume_id, ..LABEL },
                );
                (volume
                    .write_label(label, LabelCondition::Labelled(LABEL))
                    .await)
                    .unwrap();
            }
            _ => std::fs::rename(&root, &old_root).unwrap(),
        }
        if change == "copy" {
            format_directory(&root).await;
        }
        socket.write_all(&content[3..]).await.unwrap();
        let expected_status = if change == "copy" { 503 } else { 409 };
        assert_eq!(read_status(&mut socket).await, expected_status, "{change}");
        assert_eq!(count_files(&root), usize::from(change == "relabel"));
    }
}

#[tokio::test]
async fn certificate_of_another_authority_is_rejected() {
    let (root, certificates, other) = (
        tempfile::tempdir().unwrap(),
        Certificates::generate(),
        Certificates::generate(),
    );
    let server = RunningStore::start_formatted(root.path(), Some(&certificates.server)).await;
    let map = build_archive_map(&[server.get_address()]);
    for client in [
        certificates.get_foreign_client(&other),
        other.get_foreign_client(&certificates),
    ] {
        let opener = VolumeOpener::new(None, &[], Some(&client)).unwrap();
        let errors = list_errors(open_archive(&map, &opener).put("results", CONTENT).await);
        assert!(
            matches!(errors[..], [BackendError::Failed(_)]),
            "{errors:?}"
        );
        let volume = opener.open(&server.get_address()).unwrap();
        let result = volume.write_label(LABEL, LabelCondition::Empty).await;
        assert!(matches!(result, Err(BackendError::Failed(_))), "{result:?}");
    }
    assert_eq!(count_files(root.path()), 0);
}

#[tokio::test]
async fn wrong_url_is_a_failure_and_not_a_missing_blob() {
    let root = tempfile::tempdir().unwrap();
    let server = RunningStore::start_formatted(root.path(), None).await;
    let volume = open_volume(server.url.join("wrong").unwrap().as_str());
    assert!(matches!(
        volume.read_label().await,
        Err(BackendError::Failed(_))
    ));
    let backend = volume.open_backend(Some(LABEL));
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
    let map = build_archive_map(&Vec::from_iter(
        servers.iter().map(RunningStore::get_address),
    ));
    let opener = VolumeOpener::new(None, &[], None).unwrap();
    format_stores(&map, &opener).await;
    let store = CheckpointStore::new(open_archive(&map, &opener).stores().clone());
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

/// On a long link, a large write on a connection that has carried only small requests takes three times as long.
#[tokio::test]
async fn small_requests_take_no_connection_of_the_large_writes() {
    let parent = tempfile::tempdir().unwrap();
    let server = RunningStore::start_formatted(&parent.path().join("store"), None).await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let volume = open_volume(&format!("http://{}", proxy.local_addr().unwrap()));
    let write_blobs = async move {
        let backend = volume.open_backend(Some(LABEL));
        for (seed, size) in (0..).zip([1 << 20, 10, 1 << 20, 10]) {
            let content = generate_content(seed, size);
            let name = compute_name("checkpoints", &content);
            backend.put(&name, content).await.unwrap();
        }
    };
    let mut connections = JoinSet::new();
    let forward_connections = async {
        loop {
            let (mut client, _) = proxy.accept().await.unwrap();
            let mut upstream = TcpStream::connect(server.address).await.unwrap();
            connections.spawn(async move { copy_bidirectional(&mut client, &mut upstream).await });
        }
    };
    tokio::select! {
        () = write_blobs => {}
        () = forward_connections => {}
    }
    let results = connections.join_all().await.into_iter();
    let sent_bytes = Vec::from_iter(results.map(|result| result.unwrap().0));
    let is_small = |&byte_count: &u64| byte_count < 1 << 20;
    assert!(sent_bytes.iter().any(is_small), "{sent_bytes:?}");
    assert!(!sent_bytes.iter().all(is_small), "{sent_bytes:?}");
}
