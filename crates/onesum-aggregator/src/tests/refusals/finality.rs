//! A device that was refused does not become a member, and a member is not listed as refused.

use onesum_protocol::api::ErrorCode;
use onesum_protocol::testing::Fault as UploadFault;
use onesum_state::ledger::keys;
use onesum_storage::testing::{Call, CallKind, Fault};
use onesum_storage::{Ledger, Transaction};
use onesum_testing::{wait_for_value, wait_until_async};

use crate::tests::harness::{Cluster, Phone, TestNode, crash, get_code, is_append, send};
use crate::tests::validation::{assert_refused, fetch_refusals};

/// Returns a valid and a faulty upload of one device.
async fn prepare_upload_pair(cluster: &Cluster, node: &TestNode) -> (Phone, Phone) {
    let round = cluster.fetch_open_round(node).await;
    let valid = cluster.prepare_phones(&round, 1).remove(0);
    let faulty = Phone::prepare_faulty(&round, valid.device.clone(), UploadFault::ALL[0]);
    (valid, faulty)
}

/// Sends a request that passes the check of revocations, but can never complete an upload.
async fn wait_until_revoked(node: &TestNode, phone: &Phone) {
    wait_until_async("the node refuses the device", async || {
        let reply = send(node.build_resumed_upload(phone, 1));
        get_code(reply.await) == Some(ErrorCode::Revoked)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delayed_batch_does_not_add_a_device_that_was_told_revoked() {
    let is_checkpoint_write = |call: &Call| call.matches(CallKind::PutBlob, "checkpoints/");
    for is_delayed in [is_append, is_checkpoint_write] {
        let cluster = Cluster::new(2);
        let (first, second) = (cluster.start_node().await, cluster.start_node().await);
        let round = cluster.fetch_open_round(&first).await;
        let mut phones = cluster.prepare_phones(&round, 1_001);
        let revoked = phones.remove(0);
        let delay = (first.faults).inject_always(Fault::BlockBefore, is_delayed);
        let upload = first.spawn_upload(&revoked);
        delay.wait_until_triggered().await;
        let admin = cluster.verify_ledger().await;
        admin.revoke_devices(&[revoked.device.id()]).await.unwrap();
        wait_until_revoked(&second, &revoked).await;
        delay.release().await;

        assert_eq!(get_code(upload.await.unwrap()), Some(ErrorCode::Revoked));
        cluster.upload_all(&first, &phones).await;
        cluster.close_round().await;
        cluster.assert_published(&first, &phones).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_is_appended_although_another_device_was_revoked_meanwhile() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 2);
    let append = (node.faults).inject_once(Fault::BlockBefore, is_append);
    let upload = node.spawn_upload(&phones[0]);
    append.wait_until_triggered().await;
    let admin = cluster.verify_ledger().await;
    (admin.revoke_devices(&[phones[1].device.id()]).await).unwrap();
    append.release().await;
    cluster.assert_receipt(&phones[0], &upload.await.unwrap().unwrap());
}

/// Commits one transaction of a `revoke` command that has not ended.
async fn write_partial_revocation(cluster: &Cluster, phone: &Phone) {
    let keys = [
        keys::build_revocation_key(phone.device.id()),
        keys::build_revocation_shard_key(phone.device.id()),
        keys::REVOCATIONS.into(),
    ];
    let put = |transaction: Transaction, key| transaction.put(key, Vec::new());
    let transaction = keys.into_iter().fold(Transaction::new(), put);
    let _unconditional = cluster.ledger.commit(transaction).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_revoke_command_fails_no_batch_of_other_devices() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 2);
    let append = (node.faults).inject_once(Fault::BlockBefore, is_append);
    let upload = node.spawn_upload(&phones[0]);
    append.wait_until_triggered().await;
    write_partial_revocation(&cluster, &phones[1]).await;
    append.release().await;
    cluster.assert_receipt(&phones[0], &upload.await.unwrap().unwrap());
    assert_eq!(
        node.faults
            .take_calls()
            .into_iter()
            .filter(is_append)
            .count(),
        1
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn revoked_is_final_also_if_the_command_was_interrupted() {
    let cluster = Cluster::new(2);
    let (first, second) = (cluster.start_node().await, cluster.start_node().await);
    let (phone, _) = prepare_upload_pair(&cluster, &first).await;
    let append = (first.faults).inject_once(Fault::BlockBefore, is_append);
    let upload = first.spawn_upload(&phone);
    append.wait_until_triggered().await;
    write_partial_revocation(&cluster, &phone).await;
    wait_until_revoked(&second, &phone).await;
    append.release().await;
    assert_eq!(get_code(upload.await.unwrap()), Some(ErrorCode::Revoked));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_not_loaded_a_reinstatement_does_not_answer_revoked() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let (phone, _) = prepare_upload_pair(&cluster, &node).await;
    let admin = cluster.verify_ledger().await;
    admin.revoke_devices(&[phone.device.id()]).await.unwrap();
    wait_until_revoked(&node, &phone).await;
    let is_shard_read = |call: &Call| call.matches(CallKind::Scan, keys::REVOKED_PREFIX);
    let reads = (node.faults).inject_once(Fault::FailBefore, is_shard_read);
    admin.reinstate_devices(&[phone.device.id()]).await.unwrap();
    reads.wait_until_triggered().await;
    cluster.assert_receipt(&phone, &node.upload(&phone).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_is_not_listed_for_a_faulty_upload_that_reached_the_log_later() {
    let cluster = Cluster::new(11);
    let (first, second) = (cluster.start_node().await, cluster.start_node().await);
    let (valid, faulty) = prepare_upload_pair(&cluster, &first).await;
    let append = (first.faults).inject_once(Fault::BlockBefore, is_append);
    let upload = first.spawn_upload(&faulty);
    append.wait_until_triggered().await;
    cluster.assert_receipt(&valid, &second.upload(&valid).await.unwrap());
    append.release().await;

    let code = get_code(upload.await.unwrap());
    assert_eq!(code, Some(ErrorCode::ConflictingUpdate));
    assert_eq!(fetch_refusals(&first, valid.round).await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_whose_ledger_lost_a_refusal_is_closed_and_published() {
    let cluster = Cluster::new(11);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let (valid, faulty) = prepare_upload_pair(&cluster, &node).await;
    let backup = cluster.ledger.create_snapshot();
    assert_refused(&node, &faulty).await;
    crash(node).await;

    cluster.ledger.restore_snapshot(&backup);
    let node = cluster.start_node().await;
    let reply = wait_for_value(async || {
        Some(node.upload(&valid).await)
            .filter(|reply| !reply.as_ref().is_err_and(|problem| problem.retry))
    });
    assert_eq!(get_code(reply.await), Some(ErrorCode::RoundClosed));
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_whose_ledger_kept_its_refusals_stays_open() {
    let cluster = Cluster::new(11);
    let node = cluster.start_node().await;
    let (valid, faulty) = prepare_upload_pair(&cluster, &node).await;
    assert_refused(&node, &faulty).await;
    crash(node).await;

    let node = cluster.start_node().await;
    assert_refused(&node, &valid).await;
    assert_eq!(cluster.fill_round(&node, 1).await[0].round, valid.round);
}
