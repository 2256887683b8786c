//! The majority logic of the blob store under injected faults, in virtual time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onesum_storage::testing::{CallKind, Fault, FaultInjector, MemoryBackend};
use onesum_storage::{Backend, BlobError, BlobName, BlobStore, RepairReport};
use tokio::time::{Instant, sleep};

use crate::support::{compute_name, generate_content, list_errors};

const CONTENT: Bytes = Bytes::from_static(b"content");

struct Fixture {
    store: BlobStore,
    backends: [MemoryBackend; 3],
    faults: [FaultInjector; 3],
    /// The name of `CONTENT`.
    name: BlobName,
}

impl Fixture {
    fn new() -> Self {
        let backends = ["a", "b", "c"].map(MemoryBackend::new);
        let faults = [(); 3].map(|()| FaultInjector::new());
        let wrapped =
            (0..3).map(|index| faults[index].wrap_backend(Arc::new(backends[index].clone())));
        let store = BlobStore::from_backends(wrapped.collect()).unwrap();
        Self {
            store,
            backends,
            faults,
            name: compute_name("results", &CONTENT),
        }
    }

    /// Returns a fixture whose backends hold these copies of `name`.
    async fn with_copies(copies: [Option<&'static str>; 3]) -> Self {
        let fixture = Self::new();
        for (backend, copy) in fixture.backends.iter().zip(copies) {
            if let Some(copy) = copy {
                backend.put(&fixture.name, copy.into()).await.unwrap();
            }
        }
        fixture
    }

    /// Lets background calls finish, and returns the count of intact copies of `name`.
    async fn count_copies(&self) -> usize {
        sleep(Duration::from_millis(1)).await;
        let reads =
            futures::future::join_all(self.backends.iter().map(|backend| backend.get(&self.name)));
        reads
            .await
            .into_iter()
            .filter(|copy| *copy == Ok(CONTENT))
            .count()
    }

    fn count_calls(&self, kind: CallKind) -> usize {
        let calls = self.faults.iter().flat_map(FaultInjector::take_calls);
        calls.filter(|call| call.kind == kind).count()
    }
}

#[tokio::test(start_paused = true)]
async fn every_call_tolerates_one_failed_or_hung_backend() {
    for fault in [Fault::FailBefore, Fault::BlockBefore] {
        for index in 0..3 {
            let Fixture {
                store,
                faults,
                name,
                ..
            } = Fixture::new();
            faults[index].inject_always(fault, |_| true);
            let start_time = Instant::now();
            assert_eq!(store.put("results", CONTENT).await.as_ref(), Ok(&name));
            assert_eq!(start_time.elapsed(), Duration::ZERO);
            assert_eq!(store.get(&name).await, Ok(CONTENT));
            assert_eq!(store.list("").await, Ok(vec![name.clone()]));
            assert_eq!(store.delete(&name).await, Ok(()));
            // Only the first call that meets the hung backend waits for it.
            assert!(
                start_time.elapsed() <= Duration::from_millis(500),
                "{fault:?} at {index}"
            );

            let health = store.stores().check_backends(|_| true).await;
            assert_eq!(
                health.iter().position(|health| health.error.is_some()),
                Some(index)
            );
            assert!(matches!(
                store.get(&name).await,
                Err(BlobError::Unavailable(_))
            ));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_reads_succeed_without_a_majority() {
    for fault in [Fault::FailBefore, Fault::FailAfter, Fault::BlockBefore] {
        let Fixture {
            store,
            faults,
            name,
            ..
        } = Fixture::with_copies([None, None, Some("content")]).await;
        faults[0].inject_always(fault, |_| true);
        faults[1].inject_always(fault, |_| true);
        assert_eq!(store.get(&name).await, Ok(CONTENT));
        let Err(BlobError::Unavailable(failures)) = store.put("results", CONTENT).await else {
            panic!("a put succeeded on one backend of three");
        };
        assert_eq!(failures.len(), 2);
        assert_eq!(list_errors(store.list("").await).len(), 2);
        assert_eq!(list_errors(store.repair("").await).len(), 2);
        assert_eq!(list_errors(store.delete(&name).await).len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn hung_backend_retains_bounded_memory() {
    struct Buffer(Bytes, #[expect(dead_code)] Arc<()>);
    impl AsRef<[u8]> for Buffer {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    let fixture = Fixture::new();
    fixture.faults[0].inject_always(Fault::BlockBefore, |_| true);
    let (content, references) = (generate_content(0, 8 << 20), Arc::new(()));
    for index in 0..30 {
        let buffer = Bytes::from_owner(Buffer(content.clone(), references.clone()));
        let name = fixture
            .store
            .put(&format!("checkpoints/{index}"), buffer)
            .await
            .unwrap();
        fixture.store.delete(&name).await.unwrap();
    }
    sleep(Duration::from_millis(1)).await;
    assert!((1..=8).contains(&(Arc::strong_count(&references) - 1)));
    sleep(Duration::from_secs(30)).await;
    assert_eq!(Arc::strong_count(&references), 1);
}

#[tokio::test(start_paused = true)]
async fn slow_write_does_not_recreate_a_deleted_blob() {
    let fixture = Fixture::new();
    let slow_write =
        fixture.faults[1].inject_once(Fault::BlockBefore, |call| call.kind == CallKind::PutBlob);
    fixture.store.put("results", CONTENT).await.unwrap();
    fixture.store.delete(&fixture.name).await.unwrap();
    slow_write.release().await;
    assert_eq!(fixture.count_copies().await, 0);
}

#[tokio::test(start_paused = true)]
async fn read_heals_the_corrupt_copies_that_it_meets() {
    // The only intact copy is on the backend that a read tries last.
    let fixture = Fixture::with_copies([Some("corrupt"); 3]).await;
    fixture.backends[2]
        .put(&fixture.name, CONTENT)
        .await
        .unwrap();
    assert_eq!(fixture.store.get(&fixture.name).await, Ok(CONTENT));
    assert_eq!(fixture.count_copies().await, 3);
}

#[tokio::test(start_paused = true)]
async fn scrub_restores_corrupt_and_missing_copies() {
    let fixture = Fixture::with_copies([Some("content"), Some("corrupt"), None]).await;
    assert_eq!(
        fixture.store.scrub("").await,
        Ok(RepairReport {
            copied_count: 2,
            ..RepairReport::default()
        })
    );
    assert_eq!(fixture.count_copies().await, 3);
}

#[tokio::test(start_paused = true)]
async fn corrupt_content_is_never_returned_or_copied() {
    let fixture = Fixture::with_copies([Some("corrupt"), Some(""), None]).await;
    let Fixture { store, name, .. } = &fixture;
    assert_eq!(
        store.get(name).await,
        Err(BlobError::NotFound(name.clone()))
    );
    let expected = RepairReport {
        unrecoverable: vec![name.clone()],
        ..RepairReport::default()
    };
    assert_eq!(store.repair("").await.as_ref(), Ok(&expected));
    assert_eq!(store.scrub("").await.as_ref(), Ok(&expected));
    assert_eq!(fixture.count_calls(CallKind::PutBlob), 0);
}

#[tokio::test(start_paused = true)]
async fn a_listing_waits_for_a_full_backend_that_answers_last() {
    let fixture = Fixture::with_copies([Some("content"), None, None]).await;
    let faults = &fixture.faults[0];
    faults.inject_always(Fault::FailBefore, |call| call.kind == CallKind::PutBlob);
    assert!(
        fixture.store.stores().check_backends(|_| true).await[0]
            .error
            .is_some()
    );

    let delay = faults.inject_once(Fault::BlockBefore, |call| call.kind == CallKind::ListBlobs);
    let answer_late = async {
        sleep(Duration::from_millis(100)).await;
        delay.release().await;
    };
    let (names, ()) = tokio::join!(fixture.store.list("results"), answer_late);
    assert_eq!(names, Ok(vec![fixture.name]));
}

#[tokio::test(start_paused = true)]
async fn repair_of_a_complete_store_only_lists_once() {
    let fixture = Fixture::with_copies([Some("content"); 3]).await;
    assert_eq!(fixture.store.repair("").await, Ok(RepairReport::default()));
    for faults in fixture.faults {
        let kinds: Vec<_> = faults
            .take_calls()
            .into_iter()
            .map(|call| call.kind)
            .collect();
        assert_eq!(kinds, [CallKind::ListBlobs]);
    }
}

#[tokio::test(start_paused = true)]
async fn repair_leaves_a_write_of_its_own_process_alone() {
    let fixture = Fixture::new();
    fixture.faults[2].inject_once(Fault::BlockBefore, |call| call.kind == CallKind::PutBlob);
    fixture.store.put("results", CONTENT).await.unwrap();
    let report = fixture.store.repair("").await.unwrap();
    assert_eq!(report.copied_count, 0);
    assert!(!report.is_complete());
}

#[tokio::test(start_paused = true)]
async fn repair_leaves_a_put_or_delete_of_another_process_alone() {
    for is_put in [true, false] {
        let fixture = Fixture::with_copies([Some("content"), None, Some("content")]).await;
        let finish_call = async {
            sleep(Duration::from_secs(1)).await;
            if is_put {
                fixture.backends[1]
                    .put(&fixture.name, CONTENT)
                    .await
                    .unwrap();
            } else {
                fixture.backends.iter().for_each(MemoryBackend::clear);
            }
        };
        let (report, ()) = tokio::join!(fixture.store.repair(""), finish_call);
        assert_eq!(report, Ok(RepairReport::default()));
        assert_eq!(fixture.count_calls(CallKind::GetBlob), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn repair_reports_what_it_could_not_do() {
    let fixture = Fixture::with_copies([Some("content"), None, None]).await;
    let full_disk =
        fixture.faults[1].inject_always(Fault::FailBefore, |call| call.kind == CallKind::PutBlob);
    let outage = fixture.faults[2].inject_always(Fault::BlockBefore, |_| true);
    let report = fixture.store.repair("").await.unwrap();
    assert_eq!((report.copied_count, report.failed_count), (0, 1));
    assert_eq!(report.unreachable_backends, ["c"]);
    tokio::join!(full_disk.release(), outage.release());
    assert_eq!(fixture.store.repair("").await.unwrap().copied_count, 2);
}

#[tokio::test(start_paused = true)]
async fn invalid_directories_reach_no_backend() {
    let fixture = Fixture::new();
    let name = BlobName {
        directory: "../outside".into(),
        digest: [0; 32],
    };
    let expected = Some(BlobError::InvalidName(name.directory.clone()));
    assert_eq!(
        fixture.store.put(&name.directory, CONTENT).await.err(),
        expected
    );
    assert_eq!(fixture.store.get(&name).await.err(), expected);
    assert_eq!(fixture.store.list(&name.directory).await.err(), expected);
    assert_eq!(fixture.store.repair(&name.directory).await.err(), expected);
    assert_eq!(fixture.store.delete(&name).await.err(), expected);
    assert!(
        fixture
            .faults
            .iter()
            .all(|faults| faults.take_calls().is_empty())
    );
}

#[tokio::test(start_paused = true)]
async fn scrub_rewrites_a_copy_that_cannot_be_read() {
    let fixture = Fixture::with_copies([Some("content"), Some("corrupt"), Some("content")]).await;
    fixture.faults[1].inject_once(Fault::FailBefore, |call| call.kind == CallKind::GetBlob);
    assert!(fixture.store.scrub("").await.unwrap().is_complete());
    assert_eq!(fixture.count_copies().await, 3);
}

#[tokio::test(start_paused = true)]
async fn readers_of_one_blob_start_at_different_backends() {
    let fixture = Fixture::with_copies([Some("content"); 3]).await;
    for reader_index in 0..6 {
        let store = fixture.store.clone().with_reader_index(reader_index);
        store.get(&fixture.name).await.unwrap();
    }
    assert_eq!(
        fixture.faults.map(|faults| faults.take_calls().len()),
        [2; 3]
    );
}

#[tokio::test(start_paused = true)]
async fn a_large_blob_reaches_a_majority_before_its_last_copy_starts() {
    let (fixture, content) = (Fixture::new(), Bytes::from(vec![0; 32 << 20]));
    let delay = fixture.faults[0].inject_once(Fault::BlockBefore, |_| true);
    let release = async {
        delay.wait_until_triggered().await;
        sleep(Duration::from_millis(500)).await;
        assert!(fixture.faults[2].take_calls().is_empty());
        delay.release().await;
    };
    let (name, ()) = tokio::join!(fixture.store.put("results", content.clone()), release);
    sleep(Duration::from_millis(1)).await;
    assert!(fixture.backends[2].get(&name.unwrap()).await == Ok(content));
}

#[tokio::test(start_paused = true)]
async fn repair_is_incomplete_if_an_empty_backend_returns_between_its_listings() {
    let fixture = Fixture::new();
    let other_name = compute_name("results/other", &CONTENT);
    for (index, name) in [(0, &fixture.name), (1, &fixture.name), (0, &other_name)] {
        fixture.backends[index].put(name, CONTENT).await.unwrap();
    }
    let _outage = fixture.faults[2].inject_once(Fault::FailBefore, |_| true);
    assert!(!fixture.store.repair("results").await.unwrap().is_complete());
    assert!(fixture.store.repair("results").await.unwrap().is_complete());
    assert_eq!(fixture.count_copies().await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_command_waits_for_a_slow_write_only_while_its_store_answers() {
    let content = Bytes::from(vec![7; 1 << 20]);
    // 1 MiB gets 10 s from a node, and up to 74 s from a command.
    for (is_command, has_listings, write_seconds, is_written) in [
        (true, true, 70, true),
        (true, true, 80, false),
        (true, false, 25, false),
        (false, true, 15, false),
    ] {
        let fixture = Fixture::new();
        if is_command {
            fixture.store.stores().skip_silent_stores();
        }
        let writes = fixture.faults.each_ref().map(|faults| {
            faults.inject_always(Fault::BlockBefore, move |call| {
                call.kind == CallKind::PutBlob || !has_listings
            })
        });
        let finish_writes = async {
            sleep(Duration::from_secs(write_seconds)).await;
            futures::future::join_all(writes.iter().map(|write| write.release())).await;
        };
        let put = fixture.store.put("results", content.clone());
        let (result, ()) = tokio::join!(put, finish_writes);
        assert_eq!(result.is_ok(), is_written, "{write_seconds}: {result:?}");
    }
}
