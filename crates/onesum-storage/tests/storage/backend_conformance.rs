//! The behaviour that a blob store must have on every kind of backend.

use bytes::Bytes;
use futures::{StreamExt, stream};
use onesum_storage::{
    BackendConfig, BackendError, BlobError, BlobName, BlobStore, RepairReport, S3Config,
};
use onesum_testing::wait_until_async;

use crate::support::backend::Backends;
use crate::support::minio::MinioServer;
use crate::support::{compute_name, generate_content};

#[tokio::test]
async fn memory_backend_conforms() {
    run_suite(&Backends::start_memory().await).await;
}

#[tokio::test]
async fn directory_backend_conforms() {
    run_suite(&Backends::start_directories().await).await;
}

#[tokio::test]
async fn store_backend_conforms() {
    run_suite(&Backends::start_stores().await).await;
}

#[tokio::test]
async fn s3_backend_conforms() {
    run_suite(&Backends::start_s3().await).await;
}

#[tokio::test]
async fn wrong_s3_bucket_or_secret_is_not_a_missing_blob() {
    let server = MinioServer::start().await;
    for config in [
        S3Config {
            bucket: "absent".into(),
            ..server.config.clone()
        },
        S3Config {
            access_key_id: "unknown".into(),
            ..server.config.clone()
        },
    ] {
        let store = BlobStore::open(&[BackendConfig::S3(config)], None).unwrap();
        let name = compute_name("results", b"content");
        assert!(matches!(
            store.get(&name).await,
            Err(BlobError::Unavailable(_))
        ));
        assert!(store.delete(&name).await.is_err());
        assert!(
            store.stores().check_backends(|_| true).await[0]
                .error
                .is_some()
        );
    }
}

async fn run_suite(backends: &Backends) {
    check_empty_store(backends).await;
    check_round_trips(backends).await;
    check_listing(backends).await;
    check_long_listing(backends).await;
    check_replacement_of_every_backend(backends).await;
}

/// Puts `content`, and waits for the copy that the put does not wait for.
async fn put_everywhere(backends: &Backends, directory: &str, content: &Bytes) -> BlobName {
    let name = backends
        .open_store()
        .put(directory, content.clone())
        .await
        .unwrap();
    for backend in &backends.backends {
        wait_until_async("each backend has a copy", async || {
            backend.get(&name).await.as_ref() == Ok(content)
        })
        .await;
    }
    name
}

async fn check_empty_store(backends: &Backends) {
    let (store, name) = (backends.open_store(), compute_name("absent", b"content"));
    assert_eq!(
        store.get(&name).await,
        Err(BlobError::NotFound(name.clone()))
    );
    assert_eq!(store.delete(&name).await, Ok(()));
    assert_eq!(store.list("absent").await, Ok(Vec::new()));
    assert!(
        store
            .stores()
            .check_backends(|_| true)
            .await
            .iter()
            .all(|health| health.error.is_none())
    );
    assert_eq!(store.list("").await, Ok(Vec::new()));
    assert_eq!(store.repair("").await, Ok(RepairReport::default()));
}

/// The sizes lie on both sides of the block and chunk boundaries of direct I/O.
async fn check_round_trips(backends: &Backends) {
    let store = backends.open_store();
    for size in [
        0,
        1,
        4095,
        4096,
        (1 << 20) - 1,
        1 << 20,
        (1 << 20) + 1,
        (2 << 20) + 4096,
        12_800_032,
    ] {
        let content = generate_content(size as u64, size);
        let name = put_everywhere(backends, "sizes/a-1_b.2", &content).await;
        assert_eq!(name, compute_name("sizes/a-1_b.2", &content));
        let backend = &backends.backends[0];
        for range in [0..size, size / 3..size / 2, size / 7..size] {
            if !range.is_empty() {
                let read = backend.get_range(&name, range.clone()).await;
                assert!(read == Ok(content.slice(range)), "size {size}");
            }
        }
        let too_long = backend.get_range(&name, 0..size + 1).await;
        assert!(!too_long.is_ok_and(|content| content.len() > size));
        assert!(store.get(&name).await == Ok(content), "size {size}");
        store.delete(&name).await.unwrap();
        for backend in &backends.backends {
            wait_until_async("the copy is deleted", async || {
                backend.get(&name).await == Err(BackendError::Missing)
            })
            .await;
        }
    }
}

/// Equal content in different directories makes independent blobs.
async fn check_listing(backends: &Backends) {
    let (store, content) = (backends.open_store(), Bytes::from("content"));
    let mut names = Vec::new();
    for directory in ["list/1", "list/1/a", "list/1/b/c", "list/10", "listing"] {
        names.push(put_everywhere(backends, directory, &content).await);
    }
    assert_eq!(store.list("").await.unwrap(), names);
    assert_eq!(store.list("list").await.unwrap(), names[..4]);
    assert_eq!(store.list("list/1").await.unwrap(), names[..3]);
    assert_eq!(store.list("list/1/").await.unwrap(), names[..3]);
    store.delete(&names.remove(0)).await.unwrap();
    wait_until_async("the delete is listed", async || {
        store.list("").await.unwrap() == names
    })
    .await;
    assert_eq!(store.get(&names[0]).await, Ok(content));
}

/// S3 returns at most 1,000 keys in a page.
async fn check_long_listing(backends: &Backends) {
    let store = BlobStore::from_backends(backends.backends[..1].to_vec()).unwrap();
    let puts = stream::iter(0..1010).map(|seed| store.put("many", generate_content(seed, 8)));
    let mut names: Vec<_> = puts
        .buffer_unordered(16)
        .map(Result::unwrap)
        .collect()
        .await;
    names.sort();
    assert_eq!(store.list("many").await.unwrap(), names);
}

/// The three backends are replaced one after another, with repair between. Every result survives.
async fn check_replacement_of_every_backend(backends: &Backends) {
    let store = backends.open_store();
    let mut blobs = Vec::new();
    for round in 0..4 {
        let content = generate_content(round, 100_000);
        blobs.push((
            put_everywhere(backends, &format!("results/{round}"), &content).await,
            content,
        ));
    }
    for backend in &backends.backends {
        for (name, _) in &blobs {
            backend.delete(name).await.unwrap();
        }
        let report = store.repair("results").await.unwrap();
        assert!(report.is_complete());
        assert_eq!(report.copied_count, blobs.len());
    }
    assert_eq!(store.scrub("results").await, Ok(RepairReport::default()));
    for (name, content) in blobs {
        assert!(store.get(&name).await == Ok(content));
    }
}
