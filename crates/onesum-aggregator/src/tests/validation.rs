//! Faulty devices and faulty replicas. Neither may abort a round or cost an honest device its receipt.

use onesum_crypto::testing::Check;
use onesum_protocol::api::{self, ErrorCode, RefusalReason, RefusedUpload};
use onesum_protocol::testing::Fault as UploadFault;
use onesum_protocol::{Round, RoundNumber};
use onesum_quorum::testing::ReplicaFault;
use onesum_storage::testing::Fault;
use onesum_storage::{Backend, Ledger, Transaction};
use onesum_testing::{wait_for_value, wait_until_async};
use tokio::io::AsyncWriteExt;

use super::harness::{Cluster, Phone, TestNode, crash, get_code, is_append};
use super::partial_upload::{read_reply, send_prefix, wait_for_prefix};

/// Returns one phone for each of [`UploadFault::ALL`].
pub fn prepare_faulty_phones(cluster: &Cluster, round: &Round) -> Vec<Phone> {
    let devices = (0..).map(|index| cluster.enclave.fixture.derive_device(index));
    (devices.zip(UploadFault::ALL))
        .map(|(device, fault)| Phone::prepare_faulty(round, device, fault))
        .collect()
}

pub fn count_signed_batches(cluster: &Cluster) -> usize {
    let replicas = cluster.enclave.replicas.iter();
    replicas.map(|replica| replica.count_signed_batches()).sum()
}

/// Lists the replicas that the metrics of `node` show as faulty.
pub async fn list_reported_replicas(node: &TestNode) -> Vec<u8> {
    let text = String::from_utf8(node.get("/metrics").await.unwrap().into()).unwrap();
    let name = "onesum_faulty_validation_replies_total";
    let is_reported = |index: &u8| !text.contains(&format!("{name}{{replica=\"{index}\"}} 0\n"));
    (0..4).filter(is_reported).collect()
}

pub async fn fetch_refusals(node: &TestNode, round: RoundNumber) -> Vec<RefusedUpload> {
    serde_json::from_slice(&node.get(&api::build_refusals_path(round)).await.unwrap()).unwrap()
}

pub async fn assert_refused(node: &TestNode, phone: &Phone) {
    let problem = wait_for_value(async || {
        Some(node.upload(phone).await.unwrap_err()).filter(|problem| !problem.retry)
    });
    assert_eq!(problem.await.code, ErrorCode::InvalidUpload);
}

#[tokio::test(flavor = "multi_thread")]
async fn faulty_uploads_are_refused_and_recorded_while_one_replica_accuses_every_proof() {
    run_round_with_faulty_phones(Some(ReplicaFault::AccusesProofs)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn faulty_uploads_are_refused_and_recorded_while_one_replica_rejects_all_seeds() {
    run_round_with_faulty_phones(Some(ReplicaFault::RejectsSeeds)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_percent_of_faulty_phones_of_every_kind_aborts_nothing() {
    run_round_with_faulty_phones(None).await;
}

/// Replica 1 has `replica_fault`.
async fn run_round_with_faulty_phones(replica_fault: Option<ReplicaFault>) {
    let cluster = Cluster::new(11);
    cluster.set_retained_rounds(1).await;
    cluster.enclave.replicas[1].set_fault(replica_fault);
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    let mut faulty = Vec::from_iter(
        UploadFault::ALL
            .into_iter()
            .zip(prepare_faulty_phones(&cluster, &round)),
    );
    // An unusable envelope is repaired, so its device becomes a member.
    let repairable = faulty.extract_if(.., |(fault, _)| fault.failing_check() == Check::Envelope);
    let repairable = Vec::from_iter(repairable.map(|(_, phone)| phone));
    let mut members = cluster.prepare_phones(&round, 1_000);
    tokio::join!(cluster.upload_all(&node, &members), async {
        for (_, phone) in &faulty {
            assert_refused(&node, phone).await;
        }
        cluster.upload_all(&node, &repairable).await;
    });
    members.extend(repairable);
    cluster.close_round().await;
    cluster.assert_published(&node, &members).await;

    let refusals = fetch_refusals(&node, round.number()).await;
    assert_eq!(refusals.len(), faulty.len());
    for (fault, phone) in &faulty {
        let reason = match fault.failing_check() {
            _ if *fault == UploadFault::NonCanonicalBody => RefusalReason::Encoding,
            Check::Body => RefusalReason::Link,
            Check::Proof => RefusalReason::Proof,
            Check::Seeds | Check::Envelope => RefusalReason::Seeds,
        };
        let expected = RefusedUpload {
            device_id: phone.device.id(),
            reason,
            is_confirmed: true,
        };
        assert!(refusals.contains(&expected), "{fault:?}: {refusals:?}");
    }
    let expected_indexes = Vec::from_iter(replica_fault.map(|_| 1));
    assert_eq!(list_reported_replicas(&node).await, expected_indexes);

    cluster.close_round().await;
    cluster.fetch_outcome(&node, RoundNumber(2)).await;
    wait_until_refusals_expire(&cluster, &node, round.number()).await;
}

async fn wait_until_refusals_expire(cluster: &Cluster, node: &TestNode, round: RoundNumber) {
    wait_until_async("the refusals are deleted", async || {
        let records = cluster.ledger.scan(&format!("refusals/{round}/"), "").await;
        records.unwrap().is_empty()
            && cluster.count_blobs(&format!("results/{round}")).await == 0
            && fetch_refusals(node, round).await.is_empty()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refusals_outlive_the_log_and_the_loss_of_either_copy() {
    let cluster = Cluster::new(11);
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    assert_refused(&node, &prepare_faulty_phones(&cluster, &round)[0]).await;
    let refusals = fetch_refusals(&node, round.number()).await;
    assert_eq!(refusals.len(), 1);

    cluster.close_round().await;
    cluster.fetch_outcome(&node, round.number()).await;
    assert_eq!(fetch_refusals(&node, round.number()).await, refusals);
    let records = cluster.ledger.scan("refusals/", "").await.unwrap();
    let deletion = Transaction::new().delete_prefix("refusals/");
    let _unconditional = cluster.ledger.commit(deletion).await.unwrap();
    assert_eq!(fetch_refusals(&node, round.number()).await, refusals);

    assert!(records.len() <= 1);
    for record in records {
        let put = Transaction::new().put(record.key, record.value);
        let _unconditional = cluster.ledger.commit(put).await.unwrap();
    }
    for store in &cluster.stores {
        for name in store.list("results").await.unwrap() {
            store.delete(&name).await.unwrap();
        }
    }
    assert_eq!(fetch_refusals(&node, round.number()).await, refusals);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_refusals_of_release_0_2_are_listed_until_they_expire() {
    let cluster = Cluster::new(11);
    cluster.set_retained_rounds(2).await;
    let node = cluster.start_node().await;
    cluster.close_round().await;
    cluster.fetch_outcome(&node, RoundNumber(1)).await;
    let refusal = RefusedUpload {
        device_id: cluster.enclave.fixture.derive_device(0).id(),
        reason: RefusalReason::Proof,
        is_confirmed: true,
    };
    let fields = borsh::to_vec(&(7_u128, vec![refusal])).unwrap();
    let record = [b"1SLR\x01", &fields[..]].concat();
    let write = Transaction::new().put("refusals/1/7/0", record);
    let _applied = cluster.ledger.commit(write).await.unwrap();

    assert_eq!(fetch_refusals(&node, RoundNumber(1)).await, [refusal]);
    for _ in 0..2 {
        cluster.close_round().await;
    }
    wait_until_refusals_expire(&cluster, &node, RoundNumber(1)).await;
    assert_eq!(cluster.ledger.scan("refusals/", "").await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn refusals_expire_after_retained_rounds_is_lowered() {
    let cluster = Cluster::new(11);
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    assert_refused(&node, &prepare_faulty_phones(&cluster, &round)[0]).await;

    for number in 1..=3 {
        cluster.close_round().await;
        cluster.fetch_outcome(&node, RoundNumber(number)).await;
    }
    crash(node).await;
    cluster.set_retained_rounds(1).await;
    wait_until_refusals_expire(&cluster, &cluster.start_node().await, round.number()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_device_gets_one_verdict_per_round_at_all_nodes_and_none_for_damage() {
    let cluster = Cluster::new(2);
    let nodes = [cluster.start_node().await, cluster.start_node().await];
    let round = cluster.fetch_open_round(&nodes[0]).await;
    let faulty = prepare_faulty_phones(&cluster, &round).remove(0);
    assert_refused(&nodes[0], &faulty).await;
    assert_refused(&nodes[1], &Phone::prepare(&round, faulty.device.clone())).await;
    assert_eq!(
        get_code(nodes[1].get(&faulty.build_path()).await),
        Some(ErrorCode::InvalidUpload)
    );

    let honest = cluster.prepare_phones(&round, 1);
    let body_offset = round.body_offset();
    for index in [0, body_offset - 1, body_offset, honest[0].body.len() - 1] {
        let mut body = honest[0].body.to_vec();
        body[index] ^= 1;
        let damaged = Phone {
            body: body.into(),
            ..honest[0].clone()
        };
        assert_eq!(
            get_code(nodes[0].upload(&damaged).await),
            Some(ErrorCode::WrongDigest)
        );
    }
    cluster.upload_all(&nodes[0], &honest).await;
    assert_eq!(fetch_refusals(&nodes[1], round.number()).await.len(), 1);

    cluster.close_round().await;
    let next_round = cluster.fetch_open_round(&nodes[0]).await;
    cluster
        .upload_all(&nodes[0], &[Phone::prepare(&next_round, faulty.device)])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_voids_a_racing_batch_whose_other_uploads_are_checked_again() {
    let cluster = Cluster::new(2);
    let [refusing, racing] = [cluster.start_node().await, cluster.start_node().await];
    let round = cluster.fetch_open_round(&racing).await;
    let mut members = cluster.fill_round(&racing, 1_000).await;
    let faulty = prepare_faulty_phones(&cluster, &round).remove(0);
    let others = cluster.prepare_phones(&round, 20);
    let append = racing.faults.inject_once(Fault::BlockBefore, is_append);
    let valid_attempt = racing.spawn_upload(&Phone::prepare(&round, faulty.device.clone()));
    tokio::join!(cluster.upload_all(&racing, &others), async {
        append.wait_until_triggered().await;
        assert_refused(&refusing, &faulty).await;
        append.release().await;
    });
    assert_eq!(
        get_code(valid_attempt.await.unwrap()),
        Some(ErrorCode::InvalidUpload)
    );
    members.extend(others);
    cluster.close_round().await;
    cluster.assert_published(&refusing, &members).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_waits_for_other_replicas_if_the_only_one_lies() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let mut stream = send_prefix(&node, &phones[0], 1).await;
    wait_for_prefix(&node, &phones[0], 1).await;
    cluster.enclave.replicas[0].set_fault(Some(ReplicaFault::RejectsSeeds));
    (1..4).for_each(|index| cluster.enclave.replicas[index].stop());
    stream.write_all(&phones[0].body[1..]).await.unwrap();
    assert!(read_reply(stream).await.contains("unavailable"));

    (1..4).for_each(|index| cluster.enclave.replicas[index].restart());
    let receipt = wait_for_value(async || node.get(&phones[0].build_path()).await.ok()).await;
    cluster.assert_receipt(&phones[0], &receipt);
}
