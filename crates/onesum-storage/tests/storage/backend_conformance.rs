//! The behaviour that a blob store must have on every kind of backend.

use bytes::Bytes;
use futures::{StreamExt, stream};
use onesum_storage::{BackendError, BlobError, BlobName, BlobStore, RepairReport};
use onesum_testing::wait_until_async;

use crate::support::backend::{Volumes, open_bucket_archive};
use crate::support::minio::MinioServer;
use crate::support::{compute_name, generate_content, list_errors};

#[tokio::test]
async fn memory_backend_conforms() {
    run_suite(&Volumes::start_memory().await.format().await).await;
}

#[tokio::test]
async fn directory_backend_conforms() {
    run_suite(&Volumes::start_directories().await.format().await).await;
}

#[tokio::test]
async fn store_backend_conforms() {
    run_suite(&Volumes::start_stores().await.format().await).await;
}

#[tokio::test]
async fn s3_backend_conforms() {
    run_suite(&Volumes::start_s3().await.format().await).await;
}

#[tokio::test]
async fn wrong_s3_bucket_or_secret_is_not_a_missing_blob_or_label() {
    let server = MinioServer::start().await;
    let (mut absent_bucket, mut unknown_key) = (server.config.clone(), server.config.clone());
    absent_bucket.bucket = "absent".into();
    unknown_key.access_key_id = "unknown".into();
    for (config, code) in [
        (absent_bucket, "NoSuchBucket"),
        (unknown_key, "InvalidAccessKeyId"),
    ] {
        let store = open_bucket_archive(&config);
        let name = compute_name("results", b"content");
        for errors in [
            list_errors(store.get(&name).await),
            list_errors(store.delete(&name).await),
        ] {
            assert!(
                matches!(&errors[..], [BackendError::Failed(message)] if message.contains(code)),
                "{errors:?}"
            );
        }
        let health = store.stores().check_backends(|_| true).await.remove(0);
        assert!(health.error.unwrap().contains(code));
    }
}

async fn run_suite(volumes: &Volumes) {
    check_empty_store(volumes).await;
    check_round_trips(volumes).await;
    check_listing(volumes).await;
    check_long_listing(volumes).await;
    check_replacement_of_every_backend(volumes).await;
}

/// Puts `content`, and waits for the copy that the put does not wait for.
async fn put_everywhere(volumes: &Volumes, directory: &str, content: &Bytes) -> BlobName {
    let name = volumes
        .open_store()
        .put(directory, content.clone())
        .await
        .unwrap();
    for backend in volumes.open_backends() {
        wait_until_async("each backend has a copy", async || {
            backend.get(&name).await.as_ref() == Ok(content)
        })
        .await;
    }
    name
}

async fn check_empty_store(volumes: &Volumes) {
    let (store, name) = (volumes.open_store(), compute_name("absent", b"content"));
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
async fn check_round_trips(volumes: &Volumes) {
    let store = volumes.open_store();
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
        let name = put_everywhere(volumes, "sizes/a-1_b.2", &content).await;
        assert_eq!(name, compute_name("sizes/a-1_b.2", &content));
        let backend = &volumes.open_backends()[0];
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
        for backend in volumes.open_backends() {
            wait_until_async("the copy is deleted", async || {
                backend.get(&name).await == Err(BackendError::Missing)
            })
            .await;
        }
    }
}

/// Equal content in different directories makes independent blobs.
async fn check_listing(volumes: &Volumes) {
    let (store, content) = (volumes.open_store(), Bytes::from("content"));
    let mut names = Vec::new();
    for directory in ["list/1", "list/1/a", "list/1/b/c", "list/10", "listing"] {
        names.push(put_everywhere(volumes, directory, &content).await);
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
async fn check_long_listing(volumes: &Volumes) {
    let store = BlobStore::from_backends(volumes.open_backends()[..1].to_vec()).unwrap();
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
async fn check_replacement_of_every_backend(volumes: &Volumes) {
    let store = volumes.open_store();
    let mut blobs = Vec::new();
    for round in 0..4 {
        let content = generate_content(round, 100_000);
        blobs.push((
            put_everywhere(volumes, &format!("results/{round}"), &content).await,
            content,
        ));
    }
    for backend in volumes.open_backends() {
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
