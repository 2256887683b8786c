//! One hostile replica, alone or with devices, tries to get an invalid upload into a round, or to abort it.

use futures::future::join_all;
use onesum_crypto::testing::Check;
use onesum_protocol::testing::Fault as UploadFault;
use onesum_quorum::testing::{ReplicaFault, TestReplicas};
use onesum_testing::wait_until_async;

use super::harness::{Cluster, Phone};
use super::validation::{assert_refused, list_reported_replicas, prepare_faulty_phones};

#[tokio::test(flavor = "multi_thread")]
async fn one_lying_replica_and_its_devices_abort_no_round() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    for (index, replica) in (0..).zip(&cluster.enclave.replicas) {
        replica.set_fault(Some(ReplicaFault::AcceptsInvalidUploads));
        let node = cluster.start_node().await;
        let send_faulty_upload = async |fault| {
            let device = cluster.prepare_phones(&round, 1).remove(0).device;
            assert_refused(&node, &Phone::prepare_faulty(&round, device, fault)).await;
        };
        // The attack works only if the liar is asked to verify, which the metric shows.
        wait_until_async("the liar is reported", async || {
            send_faulty_upload(UploadFault::WrongOpening).await;
            !list_reported_replicas(&node).await.is_empty()
        })
        .await;
        for fault in UploadFault::ALL {
            if matches!(fault.failing_check(), Check::Proof | Check::Seeds) {
                send_faulty_upload(fault).await;
            }
        }
        assert_eq!(list_reported_replicas(&node).await, [index]);
        replica.set_fault(None);
    }
    let honest = cluster.fill_round(&node, 1_000).await;
    cluster.close_round().await;
    cluster.assert_published(&node, &honest).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_lies_about_rows_seeds_or_sums_aborts_no_round() {
    let run_round = async |fault| {
        let cluster = Cluster::new(2);
        cluster.enclave.replicas[1].set_fault(Some(fault));
        let node = cluster.start_node().await;
        let mut members = cluster.fill_round(&node, 1_000).await;
        // Replica 0 needs this member's seeds from two others.
        let round = cluster.fetch_open_round(&node).await;
        let repairable =
            prepare_faulty_phones(&cluster, &round).split_off(UploadFault::ALL.len() - 1);
        cluster.upload_all(&node, &repairable).await;
        members.extend(repairable);
        cluster.close_round().await;
        cluster.assert_published(&node, &members).await;
    };
    let faults = [
        ReplicaFault::SignsFalseRows,
        ReplicaFault::ForwardsFalseSeeds,
        ReplicaFault::ReleasesFalseSums,
    ];
    join_all(faults.map(run_round)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_updates_do_not_enter_a_task_without_a_norm_bound() {
    let cluster = Cluster::with_enclave(TestReplicas::with_parameters(|parameters| {
        (parameters.dimension, parameters.max_clients) = (4_096, 1_100);
        parameters.norm_bound = None;
    }));
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    let honest = cluster.fill_round(&node, 1_000).await;
    let colluders = Vec::from_iter((0..40).map(|index| {
        let device = cluster.enclave.fixture.derive_device(index);
        Phone::prepare_faulty(&round, device, UploadFault::OversizedNorm)
    }));
    join_all(colluders.iter().map(|phone| assert_refused(&node, phone))).await;
    cluster.close_round().await;
    cluster.assert_published(&node, &honest).await;
}
