//! What a device's repeated requests cost: one body and one certification per entry.

use onesum_storage::testing::Fault;
use tokio::io::AsyncWriteExt;

use super::harness::{Cluster, is_append, send};
use super::partial_upload::{read_reply, send_prefix, send_range, wait_for_prefix};
use super::validation::count_signed_batches;

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_costs_one_certification_however_often_it_resumes() {
    let cluster = Cluster::new(130_001);
    let node = cluster.start_node().await;
    let phone = &cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1)[0];
    let first_offset = phone.body.len() - 50;
    let mut _stream = send_prefix(&node, phone, first_offset).await;
    wait_for_prefix(&node, phone, first_offset).await;
    let last_offset = phone.body.len() - 1;
    for offset in first_offset..last_offset {
        _stream = send_range(&node, phone, offset..offset + 1).await;
        wait_for_prefix(&node, phone, offset + 1).await;
    }
    assert_eq!(count_signed_batches(&cluster), 0);
    let receipt = send(node.build_resumed_upload(phone, last_offset)).await;
    cluster.assert_receipt(phone, &receipt.unwrap());
    // A hedge may send the batch to each replica.
    let reply_count = count_signed_batches(&cluster);
    assert!((3..=4).contains(&reply_count), "{reply_count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn retries_of_a_complete_upload_get_its_receipt_without_a_second_body() {
    let cluster = Cluster::new(100);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 2);
    let (committing, phone) = (&phones[0], &phones[1]);
    let blocked = node.faults.inject_once(Fault::BlockBefore, is_append);
    let _upload = node.spawn_upload(committing);
    blocked.wait_until_triggered().await;

    // The link breaks after the last byte, while the upload waits behind the blocked commit.
    let last_offset = phone.body.len() - 1;
    let mut stream = send_prefix(&node, phone, 40).await;
    wait_for_prefix(&node, phone, 40).await;
    stream.write_all(&phone.body[40..]).await.unwrap();
    wait_for_prefix(&node, phone, last_offset).await;
    drop(stream);

    let retries = [
        send_prefix(&node, phone, 0).await,
        send_range(&node, phone, last_offset..phone.body.len()).await,
    ];
    wait_for_prefix(&node, phone, last_offset).await;
    let staging = node.state.upgrade().unwrap().task.staging.clone();
    assert_eq!(staging.measure_usage().slot_count, 2);
    blocked.release().await;
    for retry in retries {
        let reply = read_reply(retry).await;
        assert!(reply.starts_with("HTTP/1.1 200"), "{reply}");
    }
}
