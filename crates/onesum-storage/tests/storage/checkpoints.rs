//! The placement of checkpoints, and changes of the stores, in virtual time.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, ready};
use onesum_storage::CopyCheck::{Digest, Presence};
use onesum_storage::testing::{CallKind, Fault};
use onesum_storage::{
    Backend, BlobError, BlobStore, CheckpointLocation, Holders, MapError, RepairReport, StoreId,
};
use tokio::time::{Instant, sleep};

use crate::support::memory::{CONTENT, Fixture};
use crate::support::{compute_name, list_errors};

#[tokio::test(start_paused = true)]
async fn two_copies_are_spread_over_any_count_of_stores() {
    const BLOB_COUNT: usize = 400;
    for store_count in [3, 4, 9] {
        let fixture = Fixture::new(store_count).await;
        for index in 0..BLOB_COUNT {
            let content = Bytes::from(index.to_string());
            fixture.checkpoints.put("a", content).await.unwrap();
        }
        assert_eq!(fixture.count_calls(), 2 * BLOB_COUNT);
        for backend in &fixture.backends {
            let copy_count = backend.list("a").await.unwrap().len();
            assert!(copy_count * store_count < 2 * BLOB_COUNT * 5 / 4);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn calls_after_a_put_reach_only_its_holders() {
    let fixture = Fixture::new(9).await;
    let store = &fixture.checkpoints;
    let written = store.put("checkpoints", CONTENT).await.unwrap();
    let location = &written.location;
    assert_eq!(fixture.count_calls(), 2);
    assert_eq!(store.get(location).await, Ok(CONTENT));
    assert_eq!(store.get_range(location, 1..4, 1).await, Ok("ont".into()));
    assert_eq!(store.has_copy(location).await, Ok(true));
    assert_eq!(fixture.count_calls(), 3);
    assert_eq!(store.restore_copies(location, Presence).await, Ok(0));
    store.delete(&written).await;
    assert_eq!(fixture.count_calls(), 4);
    assert_eq!(store.has_copy(location).await, Ok(false));
    let expected = BlobError::NotFound(location.name.clone());
    assert_eq!(store.get(location).await, Err(expected));
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_without_recorded_holders_is_found_on_any_store() {
    let location = CheckpointLocation {
        name: compute_name("checkpoints", &CONTENT),
        holders: Holders::default(),
    };
    for index in 0..5 {
        let fixture = Fixture::new(5).await;
        let backend = &fixture.backends[index];
        backend.put(&location.name, CONTENT).await.unwrap();
        assert_eq!(fixture.checkpoints.get(&location).await, Ok(CONTENT));
        assert_eq!(
            fixture
                .checkpoints
                .restore_copies(&location, Presence)
                .await,
            Ok(1)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_replaces_a_failed_or_hung_store_and_a_delete_reaches_all_three() {
    for fault in [Fault::FailAfter, Fault::BlockBefore] {
        let fixture = Fixture::new(4).await;
        let name = fixture.put_checkpoint().await.name;
        let faults = &fixture.faults[fixture.list_holders(&name).await[0]];
        let outage = faults.inject_once(fault, |_| true);
        let start_time = Instant::now();
        let written = fixture.checkpoints.put("checkpoints", CONTENT).await;
        assert!(start_time.elapsed() <= Duration::from_millis(250));
        outage.release().await;
        assert_eq!(fixture.list_holders(&name).await.len(), 3);
        fixture.checkpoints.delete(&written.unwrap()).await;
        assert!(fixture.list_holders(&name).await.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_hung_store_gets_no_put_until_it_has_answered_a_health_check() {
    let fixture = Fixture::new(3).await;
    let name = fixture.put_checkpoint().await.name;
    let holders = fixture.list_holders(&name).await;
    let outage = fixture.faults[holders[0]].inject_always(Fault::BlockBefore, |_| true);
    for _ in 0..3 {
        fixture.put_checkpoint().await;
        sleep(Duration::from_secs(60)).await;
    }
    assert_eq!(outage.get_trigger_count(), 1);

    outage.release().await;
    let stores = fixture.checkpoints.stores();
    stores.check_backends(|_| true).await;
    let location = fixture.put_checkpoint().await;
    assert!(location.holders.0.contains(&Some(holders[0] as u16)));
}

#[tokio::test(start_paused = true)]
async fn a_put_fails_with_one_working_store() {
    let fixture = Fixture::new(4).await;
    for faults in &fixture.faults[1..] {
        faults.inject_always(Fault::FailBefore, |_| true);
    }
    let errors = list_errors(fixture.checkpoints.put("a", CONTENT).await);
    assert_eq!(errors.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_put_stops_hedging_when_every_store_is_slow() {
    let fixture = Fixture::new(3).await;
    let mut write_counts = Vec::new();
    for duration in [400, 400, 400, 400, 1_100].map(Duration::from_millis) {
        let faults = fixture.faults.iter();
        let delays = faults.map(|faults| faults.inject_always(Fault::BlockBefore, |_| true));
        let delays: Vec<_> = delays.collect();
        let release = async {
            sleep(duration).await;
            join_all(delays.iter().map(|delay| delay.release())).await;
        };
        tokio::join!(fixture.put_checkpoint(), release);
        sleep(duration).await;
        write_counts.push(fixture.count_calls());
    }
    assert_eq!(write_counts, [3, 3, 2, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_restored_copy_survives_the_loss_of_both_holders_in_turn() {
    for fault in [None, Some(Fault::FailBefore), Some(Fault::BlockBefore)] {
        let fixture = Fixture::new(6).await;
        let location = fixture.put_checkpoint().await;
        for index in fixture.list_holders(&location.name).await {
            fixture.replace_disk(index).await;
            if let Some(fault) = fault {
                fixture.faults[index].inject_always(fault, |_| true);
            }
            assert_eq!(
                fixture
                    .checkpoints
                    .restore_copies(&location, Presence)
                    .await,
                Ok(1)
            );
            assert_eq!(
                fixture
                    .checkpoints
                    .restore_copies(&location, Presence)
                    .await,
                Ok(0)
            );
            assert_eq!(fixture.list_holders(&location.name).await.len(), 2);
        }
        assert_eq!(fixture.checkpoints.get(&location).await, Ok(CONTENT));
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_a_failed_disk_still_lists_or_caches_is_replaced() {
    for failing_kind in [CallKind::GetBlob, CallKind::PutBlob] {
        let fixture = Fixture::new(3).await;
        let location = fixture.put_checkpoint().await;
        let faults = &fixture.faults[fixture.list_holders(&location.name).await[0]];
        faults.inject_always(Fault::FailBefore, move |call| call.kind == failing_kind);
        fixture.stores.check_backends(|_| true).await;
        for expected_count in [1, 0] {
            let result = fixture
                .checkpoints
                .restore_copies(&location, Presence)
                .await;
            assert_eq!(result, Ok(expected_count), "{failing_kind:?}");
        }
        assert_eq!(fixture.list_holders(&location.name).await.len(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_check_of_digests_rewrites_a_corrupt_copy() {
    let fixture = Fixture::new(6).await;
    let location = fixture.put_checkpoint().await;
    let holders = fixture.list_holders(&location.name).await;
    let backend = &fixture.backends[holders[1]];
    backend.put(&location.name, "corrupt".into()).await.unwrap();
    assert_eq!(
        fixture.checkpoints.restore_copies(&location, Digest).await,
        Ok(1)
    );
    assert_eq!(fixture.list_holders(&location.name).await, holders);
}

#[tokio::test(start_paused = true)]
async fn obsolete_blobs_are_deleted_beside_a_hung_store() {
    let fixture = Fixture::new(4).await;
    let name = fixture.put_checkpoint().await.name;
    let holders = fixture.list_holders(&name).await;
    fixture.faults[holders[0]].inject_always(Fault::BlockBefore, |_| true);
    for (is_obsolete, expected_count) in [(false, 2), (true, 1)] {
        let deletion = fixture.checkpoints.delete_where("", |_| is_obsolete);
        deletion.await.unwrap();
        assert_eq!(fixture.list_holders(&name).await.len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn obsolete_blobs_are_deleted_from_a_slow_store() {
    let fixture = Fixture::new(3).await;
    let name = fixture.put_checkpoint().await.name;
    let faults = &fixture.faults[fixture.list_holders(&name).await[0]];
    let delay = faults.inject_always(Fault::BlockBefore, |_| true);
    let (result, ()) = tokio::join!(fixture.checkpoints.delete_where("", |_| true), async {
        sleep(Duration::from_secs(5)).await;
        delay.release().await;
    });
    result.unwrap();
    assert_eq!(fixture.list_holders(&name).await, [0_usize; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_second_store_does_not_stop_an_archive_of_one() {
    for fault in [Fault::FailBefore, Fault::BlockBefore] {
        let fixture = Fixture::with_archive(2, 1).await;
        assert_eq!(
            fixture
                .put_checkpoint()
                .await
                .holders
                .0
                .iter()
                .flatten()
                .count(),
            2
        );
        let outage = fixture.faults[1].inject_always(fault, |_| true);
        assert_eq!(
            fixture.put_checkpoint().await.holders,
            Holders([Some(0), None])
        );
        outage.release().await;
        fixture.faults[0].inject_always(fault, |_| true);
        let result = fixture.checkpoints.put("checkpoints", CONTENT).await;
        assert_eq!(list_errors(result).len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn no_write_counts_that_the_removal_of_a_store_may_have_missed() {
    let fixture = Fixture::with_archive(1, 1).await;
    let mut map = fixture.get_map();
    fixture.add_store(&mut map, "added").await;
    map.start_removal(StoreId(0)).unwrap();
    let recorded = map.clone();
    let archive = BlobStore::new(fixture.stores.clone())
        .with_map_reader(move || ready(Ok(recorded.clone())).boxed());
    let location = fixture.put_checkpoint().await;
    let result = archive.put("results", CONTENT).await;
    assert!(
        matches!(result, Err(BlobError::StoresChanged(_))),
        "{result:?}"
    );

    fixture.stores.apply_map(&map).unwrap();
    assert_eq!(fixture.checkpoints.has_copy(&location).await, Ok(false));
    let name = archive.put("results", CONTENT).await.unwrap();
    assert_eq!(fixture.list_holders(&name).await, [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn every_store_can_be_replaced_by_an_added_one() {
    let fixture = Fixture::new(3).await;
    let archive = BlobStore::new(fixture.stores.clone());
    let result = archive.put("results", CONTENT).await.unwrap();
    let location = fixture.put_checkpoint().await;
    let mut map = fixture.get_map();
    for index in 0..3 {
        let id = StoreId(index);
        assert_eq!(map.start_removal(id), Err(MapError::NoSuccessor(id)));
        fixture.add_store(&mut map, &format!("added-{index}")).await;
        map.start_removal(id).unwrap();
        fixture.stores.apply_map(&map).unwrap();
        assert_eq!(fixture.stores.list_archive_ids().len(), 4);
        let faults = &fixture.faults[usize::from(index)];
        faults.inject_always(Fault::FailBefore, |call| call.kind == CallKind::PutBlob);
        assert!(archive.repair("results").await.unwrap().is_complete());
        fixture
            .checkpoints
            .restore_copies(&location, Presence)
            .await
            .unwrap();

        map.finish_removal(id).unwrap();
        fixture.stores.apply_map(&map).unwrap();
        fixture.backends[usize::from(index)].clear();
        assert_eq!(fixture.list_holders(&result).await.len(), 3);
        assert_eq!(fixture.list_holders(&location.name).await.len(), 2);
    }
    assert_eq!(archive.get(&result).await, Ok(CONTENT));
    assert_eq!(fixture.checkpoints.get(&location).await, Ok(CONTENT));
}

/// Returns stores whose only copy of a result is on the draining `store-0`.
async fn drain_only_holder() -> (Fixture, BlobStore) {
    let fixture = Fixture::new(4).await;
    let name = compute_name("results", &CONTENT);
    fixture.backends[0].put(&name, CONTENT).await.unwrap();
    let mut map = fixture.get_map();
    map.start_removal(StoreId(0)).unwrap();
    fixture.stores.apply_map(&map).unwrap();
    let archive = BlobStore::new(fixture.stores.clone());
    (fixture, archive)
}

#[tokio::test(start_paused = true)]
async fn repair_reports_a_draining_store_that_is_unreachable_or_emptied() {
    let (fixture, archive) = drain_only_holder().await;
    let expected = Ok(RepairReport {
        unreachable_draining_store: Some(StoreId(0)),
        ..RepairReport::default()
    });
    let outage = fixture.faults[0].inject_always(Fault::FailBefore, |_| true);
    assert_eq!(archive.repair("results").await, expected);
    assert_eq!(archive.scrub("results").await, expected);
    outage.release().await;
    let disk = fixture.backends[0].create_snapshot();
    fixture.backends[0].clear();
    assert_eq!(archive.repair("results").await, expected);

    fixture.backends[0].restore_snapshot(&disk);
    let report = archive.repair("results").await.unwrap();
    assert_eq!(
        (report.copied_count, report.unreachable_draining_store),
        (3, None)
    );
}

#[tokio::test(start_paused = true)]
async fn repair_is_incomplete_if_the_draining_store_returns_between_its_listings() {
    let (fixture, archive) = drain_only_holder().await;
    let other_name = compute_name("results/other", &CONTENT);
    fixture.backends[1].put(&other_name, CONTENT).await.unwrap();
    fixture.faults[0].inject_once(Fault::FailBefore, |_| true);
    assert_eq!(archive.repair("results").await.unwrap().failed_count, 1);
    assert_eq!(archive.repair("results").await.unwrap().copied_count, 3);
}
