//! The placement of copies in zones, over seeded random layouts and faults, in virtual time.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use onesum_storage::CopyCheck::Presence;
use onesum_storage::testing::{CallKind, Fault};
use onesum_storage::{Backend, BlobError, BlobStore, Zone, assess_zone_losses, select_archive};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::support::list_errors;
use crate::support::memory::{CONTENT, Fixture};

const SEED_COUNT: u64 = 500;

/// Returns the zones of 3 to 9 stores, in up to 4 zones.
fn generate_zones(rng: &mut StdRng) -> Vec<&'static str> {
    let names = &["a", "b", "c", "d"][..rng.random_range(1..=4)];
    Vec::from_iter((0..rng.random_range(3..=9)).map(|_| *names.choose(rng).unwrap()))
}

fn count_zones(zones: &[&str], indices: impl IntoIterator<Item = usize>) -> usize {
    BTreeSet::from_iter(indices.into_iter().map(|index| zones[index])).len()
}

/// Makes some stores fail or hang, and returns the indices of the others.
fn inject_faults(fixture: &Fixture, store_count: usize, rng: &mut StdRng) -> Vec<usize> {
    let mut working = Vec::new();
    for index in 0..store_count {
        match [Fault::FailBefore, Fault::BlockBefore].get(rng.random_range(0..5)) {
            Some(&fault) => drop(fixture.faults[index].inject_always(fault, |_| true)),
            None => working.push(index),
        }
    }
    working
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_is_acknowledged_exactly_if_two_zones_can_take_it() {
    for seed in 0..SEED_COUNT {
        let rng = &mut StdRng::seed_from_u64(seed);
        let zones = generate_zones(rng);
        let required_count = count_zones(&zones, 0..zones.len()).min(2);
        let fixture = Fixture::with_zones(&zones, 3, None).await;
        let working = inject_faults(&fixture, zones.len(), rng);
        let is_possible =
            working.len() >= 2 && count_zones(&zones, working.clone()) >= required_count;
        // The later writes know which stores are degraded.
        for index in 0..3 {
            let content = Bytes::from(format!("{seed} {index}"));
            let result = fixture.checkpoints.put("checkpoints", content).await;
            if !is_possible {
                assert!(!list_errors(result).is_empty(), "seed {seed}");
                continue;
            }
            let location = result.expect("two zones work").location;
            let holders = location.holders.0.map(|id| usize::from(id.unwrap()));
            assert_ne!(holders[0], holders[1], "seed {seed}");
            assert_eq!(count_zones(&zones, holders), required_count, "seed {seed}");
            let actual = fixture.list_holders(&location.name).await;
            assert!(
                holders.iter().all(|one| actual.contains(one)),
                "seed {seed}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_is_acknowledged_exactly_if_a_majority_in_two_zones_can_take_it() {
    for seed in 0..SEED_COUNT {
        let rng = &mut StdRng::seed_from_u64(seed);
        let zones = generate_zones(rng);
        let required_count = count_zones(&zones, 0..zones.len()).min(2);
        let fixture = Fixture::with_zones(&zones, zones.len(), None).await;
        let working = inject_faults(&fixture, zones.len(), rng);
        let is_possible =
            2 * working.len() > zones.len() && count_zones(&zones, working) >= required_count;
        let archive = BlobStore::new(fixture.stores.clone());
        match archive.put("results", CONTENT).await {
            Ok(_) => assert!(is_possible, "seed {seed}"),
            Err(BlobError::Unavailable(_)) => assert!(!is_possible, "seed {seed}"),
            Err(error) => panic!("seed {seed}: {error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repair_spreads_any_copies_over_the_zones_that_work() {
    for seed in 0..SEED_COUNT {
        let rng = &mut StdRng::seed_from_u64(seed);
        let zones = generate_zones(rng);
        let required_count = count_zones(&zones, 0..zones.len()).min(2);
        // The copies are placed before the stores have zones, as after a migration.
        let fixture = Fixture::new(zones.len()).await;
        let written = fixture.checkpoints.put("a", seed.to_string().into()).await;
        let (location, mut map) = (written.unwrap().location, fixture.get_map());
        for (store, zone) in map.stores.values_mut().zip(&zones) {
            store.zone = zone.parse().unwrap();
        }
        fixture.stores.apply_map(&map).unwrap();
        let working = inject_faults(&fixture, zones.len(), rng);
        let list_working_holders = async || {
            let holders = fixture.list_holders(&location.name).await;
            Vec::from_iter(holders.into_iter().filter(|one| working.contains(one)))
        };
        let initial_count = list_working_holders().await.len();
        if initial_count == 0 || working.len() < 2 {
            continue;
        }
        let result = fixture
            .checkpoints
            .restore_copies(&location, Presence)
            .await;
        let holders = list_working_holders().await;
        assert!(holders.len() >= 2, "seed {seed}");
        if count_zones(&zones, working.clone()) < required_count {
            assert!(!list_errors(result).is_empty(), "seed {seed}");
            continue;
        }
        assert_eq!(result, Ok(holders.len() - initial_count), "seed {seed}");
        assert!(
            count_zones(&zones, holders) >= required_count,
            "seed {seed}"
        );
        let repeated = fixture
            .checkpoints
            .restore_copies(&location, Presence)
            .await;
        assert_eq!(repeated, Ok(0), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_assessment_of_a_zone_loss_matches_the_stores() {
    for seed in 0..SEED_COUNT / 5 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let zones = generate_zones(rng);
        let archive_count = *[1, 3, zones.len()].choose(rng).unwrap();
        let fixture = Fixture::with_zones(&zones, archive_count, None).await;
        let archive = BlobStore::new(fixture.stores.clone());
        let location = fixture.put_checkpoint().await;
        let name = archive.put("results", CONTENT).await.unwrap();
        let losses = fixture.get_map().assess_zone_losses();
        assert_eq!(losses.len(), count_zones(&zones, 0..zones.len()));
        for loss in losses {
            let lost = (0..zones.len()).filter(|&index| zones[index] == loss.zone.0);
            let outages = Vec::from_iter(
                lost.map(|index| fixture.faults[index].inject_always(Fault::FailBefore, |_| true)),
            );
            let has_data = fixture.checkpoints.get(&location).await == Ok(CONTENT)
                && archive.get(&name).await == Ok(CONTENT);
            let is_writing = fixture.checkpoints.put("a", CONTENT).await.is_ok()
                && archive.put("b", CONTENT).await.is_ok();
            assert_eq!(
                (has_data, is_writing),
                (loss.keeps_data, loss.keeps_writing),
                "seed {seed}"
            );
            for outage in outages {
                outage.release().await;
            }
        }
    }
}

#[test]
fn writes_survive_the_loss_of_any_zone_only_with_three_zones() {
    for (zones, expected) in [
        ("aaa", &[(false, false)][..]),
        ("aabb", &[(true, false); 2]),
        ("aabbcc", &[(true, true); 3]),
    ] {
        let zones = Vec::from_iter(zones.chars().map(|zone| Zone(zone.into())));
        let losses = assess_zone_losses(zones.iter().zip(select_archive(&zones, 3)));
        let actual = Vec::from_iter(losses.iter().map(|one| (one.keeps_data, one.keeps_writing)));
        assert_eq!(actual, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn load_is_balanced_and_needs_no_third_write() {
    const BLOB_COUNT: usize = 2000;
    // A store that is alone in one of two zones must take every checkpoint.
    for (zones, max_shares) in [
        (&["a", "a", "b", "b", "c", "c"][..], &[1.0 / 3.0; 6][..]),
        (&["a", "a", "a", "b", "b", "b"], &[1.0 / 3.0; 6]),
        (&["a", "a", "b", "b", "c"], &[0.39, 0.39, 0.39, 0.39, 0.47]),
        (&["a", "a", "a", "b"], &[0.34, 0.34, 0.34, 1.0]),
    ] {
        let fixture = Fixture::with_zones(zones, 3, None).await;
        for index in 0..BLOB_COUNT {
            let content = Bytes::from(index.to_string());
            fixture.checkpoints.put("a", content).await.unwrap();
        }
        assert_eq!(fixture.count_calls(), 2 * BLOB_COUNT);
        for (backend, max_share) in fixture.backends.iter().zip(max_shares) {
            let share = backend.list("a").await.unwrap().len() as f64 / BLOB_COUNT as f64;
            assert!(share < max_share * 1.1, "{zones:?}: {share}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reads_stay_in_the_local_zone_while_that_works() {
    let zones = ["a", "b", "a", "b"];
    let fixture = Fixture::with_zones(&zones, 4, Some("b")).await;
    let location = fixture.put_checkpoint().await;
    let archive = BlobStore::new(fixture.stores.clone());
    let name = archive.put("results", CONTENT).await.unwrap();
    let read_all = async || {
        for reader_index in 0..4 {
            let archive = archive.clone().with_reader_index(reader_index);
            assert_eq!(archive.get(&name).await, Ok(CONTENT));
            assert_eq!(fixture.checkpoints.get(&location).await, Ok(CONTENT));
            let range = fixture.checkpoints.get_range(&location, 0..7, reader_index);
            assert_eq!(range.await, Ok(CONTENT));
        }
    };
    read_all().await;
    for (faults, zone) in fixture.faults.iter().zip(zones) {
        let was_read = (faults.take_calls().iter()).any(|call| call.kind == CallKind::GetBlob);
        assert_eq!(was_read, zone == "b");
    }
    for index in [1, 3] {
        fixture.faults[index].inject_always(Fault::FailBefore, |_| true);
    }
    read_all().await;
}

#[tokio::test(start_paused = true)]
async fn a_listing_waits_for_a_slow_holder_but_not_for_a_lost_zone() {
    let fixture = Fixture::with_zones(&["a", "a", "b", "b", "c", "c"], 3, None).await;
    let name = fixture.put_checkpoint().await.name;
    let holders = fixture.list_holders(&name).await;
    let block_store =
        |index: usize| fixture.faults[index].inject_always(Fault::BlockBefore, |_| true);
    let _lost_zone = [holders[0], holders[0] ^ 1].map(block_store);
    // The second listing knows that the holders are slow.
    for _ in 0..2 {
        let (delay, start_time) = (block_store(holders[1]), Instant::now());
        let end_delay = async {
            sleep(Duration::from_secs(2)).await;
            delay.release().await;
        };
        let (names, ()) = tokio::join!(fixture.checkpoints.list("checkpoints"), end_delay);
        assert_eq!(names, Ok([name.clone()].into()));
        assert!(start_time.elapsed() < Duration::from_secs(3));
    }
}
