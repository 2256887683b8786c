//! The stored batches and forwarded envelopes, from which any replica can compute its sum again.

use futures::future::join_all;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::testing::Fault as UploadFault;
use onesum_protocol::{AbortReason, Device, RoundNumber};
use onesum_quorum::testing::TestReplicas;
use onesum_state::blobs::list_round_blobs;
use onesum_state::ledger::RoundLog;
use onesum_storage::Backend;
use onesum_storage::BlobName;
use onesum_storage::CheckpointStore;
use onesum_storage::testing::{CallKind, Fault};
use onesum_testing::wait_until_async;

use super::harness::{Cluster, Phone, TestNode, crash, get_code};
use super::store_faults::assert_round_stays_pending;

/// Waits until a probe of `node` that starts after this call shows every replica as fully repaired.
pub async fn wait_for_repair(node: &TestNode) {
    let probe = node.state.upgrade().unwrap().replica_probe.clone();
    // The next report may be of a probe that has already started.
    let earlier = probe.wait_for_report(probe.get_report().as_ref()).await;
    probe.wait_for_report(Some(&earlier)).await;
    wait_until_async("every replica is repaired", async || {
        probe.get_report().is_some_and(|report| {
            (report.states.iter()).all(|state| state.as_ref().is_ok_and(|one| !one.needs_repair))
        })
    })
    .await;
}

/// Makes every replica forget its sums.
pub fn restart_replicas(cluster: &Cluster) {
    (cluster.enclave.replicas.iter()).for_each(|replica| replica.restart());
}

/// Adds one member for each replica, which gets no usable envelope from that member.
async fn add_inconsistent_members(cluster: &Cluster, node: &TestNode) -> Vec<Phone> {
    let round = cluster.fetch_open_round(node).await;
    let phones = Vec::from_iter((0..cluster.enclave.replicas.len()).map(|replica_index| {
        let device = Device::enroll(&cluster.enclave.fixture.enrolment_key);
        Phone::prepare_faulty(&round, device, UploadFault::WrongSeed { replica_index })
    }));
    cluster.upload_all(node, &phones).await;
    phones
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_survive_a_replaced_signer_and_the_loss_of_every_accumulator() {
    let cluster = Cluster::new(2);
    // Replicas 0 to 2 then sign every batch.
    let node = cluster.start_node().await;
    cluster.fetch_open_round(&node).await;
    cluster.enclave.replicas[3].stop();
    let phones = cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    cluster.enclave.replicas[0].wipe();
    restart_replicas(&cluster);

    let node = cluster.start_node().await;
    wait_for_repair(&node).await;
    // The release now needs the replacement.
    restart_replicas(&cluster);
    cluster.enclave.replicas[1].stop();
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_survive_the_replacement_of_every_replica_and_store_in_turn() {
    let cluster = Cluster::new(2);
    let mut node = cluster.start_node().await;
    let mut phones = cluster.fill_round(&node, 1_000).await;
    for (index, replica) in cluster.enclave.replicas.iter().enumerate() {
        phones.extend(add_inconsistent_members(&cluster, &node).await);
        replica.wipe();
        wait_for_repair(&node).await;
        // Only the stores still have the forwarded envelopes.
        crash(node).await;
        restart_replicas(&cluster);
        let names = list_blob_names(&cluster).await;
        cluster.replace_disk(index % cluster.stores.len()).await;
        node = cluster.start_node().await;
        for name in names {
            let has_copies = async || {
                let reads = cluster.stores.iter().map(|store| store.get(&name));
                join_all(reads).await.iter().flatten().count() >= 2
            };
            wait_until_async("a blob has two copies again", has_copies).await;
        }
    }
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
    wait_until_async("the batches are deleted", async || {
        cluster.count_blobs("batches").await == 0
    })
    .await;
}

async fn list_blob_names(cluster: &Cluster) -> Vec<BlobName> {
    let log = RoundLog::read(&cluster.ledger, RoundNumber::FIRST, u32::MAX);
    let stores = cluster
        .open_dependencies(&Default::default())
        .blobs
        .stores()
        .clone();
    let store = CheckpointStore::new(stores);
    let locations = list_round_blobs(&store, &log.await.unwrap()).await;
    Vec::from_iter(locations.unwrap().into_iter().map(|location| location.name))
}

#[tokio::test(flavor = "multi_thread")]
async fn six_replicas_publish_after_two_disks_are_lost_at_once() {
    let cluster = Cluster::with_enclave(TestReplicas::with_replica_count(6, |parameters| {
        parameters.dimension = 2;
    }));
    let node = cluster.start_node().await;
    let mut phones = cluster.fill_round(&node, 1_000).await;
    phones.extend(add_inconsistent_members(&cluster, &node).await);
    cluster.enclave.replicas[..2]
        .iter()
        .for_each(|replica| replica.wipe());
    wait_for_repair(&node).await;
    restart_replicas(&cluster);
    cluster.enclave.replicas[4..]
        .iter()
        .for_each(|replica| replica.stop());
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_is_not_reported_as_repaired_before_its_envelopes_are_stored() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 3).await;
    let outage = node.faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::PutBlob, "/envelopes/")
    });
    cluster.enclave.replicas[0].wipe();
    let has_retried = async || outage.get_trigger_count() > 2 * cluster.stores.len();
    wait_until_async("the write has failed repeatedly", has_retried).await;
    let state = cluster.enclave.connect().fetch_replica_state(0).await;
    assert!(state.unwrap().needs_repair);
    outage.release().await;
    wait_for_repair(&node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_for_replaced_keys_is_repaired_or_else_gets_no_verdict() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 2);
    for (index, replica) in cluster.enclave.replicas[..3].iter().enumerate() {
        replica.wipe();
        wait_for_repair(&node).await;
        if index == 1 {
            cluster.upload_all(&node, &phones[..1]).await;
        }
    }
    assert_eq!(
        get_code(node.upload(&phones[1]).await),
        Some(ErrorCode::StaleRoundKeys)
    );
    wait_until_async("a new upload of the device has a receipt", async || {
        let round = cluster.fetch_open_round(&node).await;
        let phone = Phone::prepare(&round, phones[1].device.clone());
        node.upload(&phone).await.is_ok()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_batch_files_stall_a_round_until_the_operator_aborts_it() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    restart_replicas(&cluster);
    for store in &cluster.stores {
        for name in store.list("batches").await.unwrap() {
            store.delete(&name).await.unwrap();
        }
    }
    let node = cluster.start_node().await;
    cluster.close_round().await;
    assert_round_stays_pending(&cluster, &node, RoundNumber::FIRST).await;
    cluster.abort_round(1).await.unwrap();
    cluster
        .assert_aborted(&node, 1, AbortReason::StorageLost)
        .await;
}
