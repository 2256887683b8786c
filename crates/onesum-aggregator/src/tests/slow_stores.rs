//! Commands beside a slow store that has the only copy of a blob.

use std::time::Duration;

use bytes::Bytes;
use onesum_admin::{BackupManifest, LostResults, RepairMode, ResultRetention, VerifiedLedger};
use onesum_protocol::{Digest, ModelDigest, RoundNumber};
use onesum_state::blobs::{RESULTS, build_model_directory, build_repair_directory};
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_storage::{Backend, BlobName, StoreAddress};
use tokio::time::sleep;

use super::harness::Cluster;
use super::store_faults::finish_first_round;

/// Outlasts the time for which a prompt listing waits after enough stores have answered.
const LISTING_DELAY: Duration = Duration::from_secs(2);

/// Runs `command` while store 0 delays its listings of `directory`.
async fn run_with_slow_store<T>(
    cluster: &Cluster,
    directory: &'static str,
    command: impl AsyncFnOnce(VerifiedLedger<'static>) -> T,
) -> T {
    let faults = FaultInjector::new();
    let delay = faults.inject_always(Fault::BlockBefore, move |call| {
        call.matches(CallKind::ListBlobs, directory)
    });
    let select_faults = move |address: &StoreAddress| match address.to_string().ends_with('0') {
        true => faults.clone(),
        false => FaultInjector::new(),
    };
    let dependencies = cluster.open_dependencies_with(&FaultInjector::new(), select_faults);
    let ledger = cluster.verify_ledger_on(dependencies).await;
    let end_delay = async {
        delay.wait_until_triggered().await;
        sleep(LISTING_DELAY).await;
        delay.release().await;
    };
    tokio::join!(command(ledger), end_delay).0
}

/// Puts a blob on store 0, and gives store 1, which had its second copy, a new disk.
async fn put_only_copy(cluster: &Cluster, directory: String) -> BlobName {
    let content = Bytes::from_static(b"content");
    let digest = blake3::hash(&content).into();
    let name = BlobName { directory, digest };
    cluster.stores[0].put(&name, content).await.unwrap();
    cluster.replace_disk(1).await;
    name
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_that_only_a_slow_store_has_is_not_missing() {
    let cluster = finish_first_round().await;
    for store in &cluster.stores[1..] {
        for name in store.list(RESULTS).await.unwrap() {
            store.delete(&name).await.unwrap();
        }
    }
    let missing = run_with_slow_store(&cluster, RESULTS, async |ledger| {
        ledger.list_missing_files(LostResults::Refuse).await
    });
    assert_eq!(missing.await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repair_copies_the_envelopes_that_only_a_slow_store_has() {
    let cluster = finish_first_round().await;
    let directory = build_repair_directory(RoundNumber(2), Digest::default());
    let name = put_only_copy(&cluster, directory).await;
    let report = run_with_slow_store(&cluster, "batches", async |ledger| {
        ledger.repair_stores(RepairMode::List).await
    });
    assert!(report.await.unwrap().is_complete());
    assert_eq!(cluster.count_blobs(&name.directory).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_has_the_model_that_only_a_slow_store_has() {
    let cluster = finish_first_round().await;
    let directory = build_model_directory(RoundNumber(2), ModelDigest([1; 32]));
    let name = put_only_copy(&cluster, directory).await;
    let backup = tempfile::tempdir().unwrap();
    let report = run_with_slow_store(&cluster, RESULTS, async |ledger| {
        (ledger.write_backup(backup.path(), ResultRetention::All)).await
    });
    report.await.unwrap();
    let manifest = std::fs::read(backup.path().join("backup.bin")).unwrap();
    let manifest = BackupManifest::decode_file(&manifest).unwrap();
    assert!(manifest.blobs.contains(&name));
}
