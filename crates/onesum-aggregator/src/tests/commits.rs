//! Duplicates and races between the group commits of several nodes.

use onesum_protocol::api::ErrorCode;
use onesum_quorum::testing::TestReplicas;
use onesum_storage::testing::{CallKind, Fault};
use onesum_testing::wait_for_value;

use super::harness::{Cluster, Phone, get_code, is_append};

#[tokio::test(flavor = "multi_thread")]
async fn a_device_counts_once_across_nodes() {
    let cluster = Cluster::new(3);
    let nodes = [cluster.start_node().await, cluster.start_node().await];
    let round = cluster.fetch_open_round(&nodes[0]).await;
    let phones = cluster.prepare_phones(&round, 1_000);
    tokio::join!(
        cluster.upload_all(&nodes[0], &phones),
        cluster.upload_all(&nodes[1], &phones)
    );

    let second_update = Phone::prepare(&round, phones[0].device.clone());
    assert_eq!(
        get_code(nodes[1].upload(&second_update).await),
        Some(ErrorCode::ConflictingUpdate)
    );
    cluster.pass_deadline().await;
    cluster.assert_published(&nodes[1], &phones).await;
    for node in &nodes {
        cluster.assert_receipt(
            &phones[0],
            &node.get(&phones[0].build_path()).await.unwrap(),
        );
        assert_eq!(
            get_code(node.upload(&second_update).await),
            Some(ErrorCode::ConflictingUpdate)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_loser_of_identical_first_batches_leaves_the_winners_checkpoint() {
    let cluster = Cluster::new(3);
    let [winner, loser] = [cluster.start_node().await, cluster.start_node().await];
    let mut phones = cluster.prepare_phones(&cluster.fetch_open_round(&winner).await, 1);
    let blocked_append = loser.faults.inject_once(Fault::BlockBefore, is_append);
    let losing_upload = loser.spawn_upload(&phones[0]);
    blocked_append.wait_until_triggered().await;
    cluster.upload_all(&winner, &phones).await;

    let deletion = loser.faults.inject_once(Fault::BlockAfter, |call| {
        call.matches(CallKind::DeleteBlob, "checkpoints/")
    });
    blocked_append.release().await;
    cluster.assert_receipt(&phones[0], &losing_upload.await.unwrap().unwrap());
    deletion.wait_until_triggered().await;
    deletion.release().await;

    phones.extend(cluster.fill_round(&loser, 999).await);
    cluster.close_round().await;
    cluster.assert_published(&loser, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_append_does_not_lose_to_the_appends_of_other_nodes() {
    let cluster = Cluster::new(3);
    let [fast, slow] = [cluster.start_node().await, cluster.start_node().await];
    let mut phones = cluster.prepare_phones(&cluster.fetch_open_round(&slow).await, 1);
    // The held request times out after 10 s, so the floor is reached before it starts.
    phones.extend(cluster.fill_round(&fast, 1_000).await);
    let delayed_append = slow.faults.inject_once(Fault::BlockBefore, is_append);
    let upload = slow.spawn_upload(&phones[0]);
    delayed_append.wait_until_triggered().await;
    for _ in 0..3 {
        phones.extend(cluster.fill_round(&fast, 10).await);
    }

    let second_append = slow.faults.inject_always(Fault::BlockBefore, is_append);
    delayed_append.release().await;
    tokio::select! {
        reply = upload => cluster.assert_receipt(&phones[0], &reply.unwrap().unwrap()),
        () = second_append.wait_until_triggered() => panic!("the slow node had to append again"),
    }
    cluster.close_round().await;
    cluster.assert_published(&fast, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_void_batch_adds_nothing_and_its_other_uploads_are_committed_again() {
    let cluster = Cluster::new(3);
    let [winner, loser] = [cluster.start_node().await, cluster.start_node().await];
    let round = cluster.fetch_open_round(&loser).await;
    let mut phones = cluster.fill_round(&loser, 1_000).await;
    let contested = cluster.prepare_phones(&round, 50);
    let delayed_append = loser.faults.inject_once(Fault::BlockBefore, is_append);
    let uncontested = cluster.prepare_phones(&round, 50);
    let losing_uploads = async {
        delayed_append.wait_until_triggered().await;
        tokio::join!(cluster.upload_all(&loser, &uncontested), async {
            cluster.upload_all(&winner, &contested).await;
            delayed_append.release().await;
        });
    };
    tokio::join!(cluster.upload_all(&loser, &contested), losing_uploads);
    phones.extend(contested.into_iter().chain(uncontested));

    // A node that starts later reads the whole log at once, and must skip the same batches.
    let reader = cluster.start_node().await;
    drop((winner, loser));
    cluster.close_round().await;
    cluster.assert_published(&reader, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_nodes_never_exceed_max_clients() {
    let cluster = Cluster::with_enclave(TestReplicas::with_parameters(|parameters| {
        parameters.max_clients = 1_000
    }));
    let nodes = [cluster.start_node().await, cluster.start_node().await];
    let mut members = cluster.fill_round(&nodes[0], 950).await;
    let contenders = cluster.prepare_phones(&cluster.fetch_open_round(&nodes[1]).await, 150);
    // A node on a busy machine may refuse part of the burst, which is no verdict.
    let uploads = (contenders.iter().zip(nodes.iter().cycle())).map(|(phone, node)| {
        wait_for_value(async || {
            let reply = node.upload(phone).await;
            (get_code(reply.clone()) != Some(ErrorCode::Overloaded)).then_some(reply)
        })
    });
    let replies = futures::future::join_all(uploads).await;
    for (phone, reply) in contenders.into_iter().zip(replies) {
        match reply {
            Ok(_) => members.push(phone),
            Err(problem) => assert_eq!(problem.code, ErrorCode::RoundFull),
        }
    }
    assert_eq!(members.len(), 1_000);
    cluster.close_round().await;
    cluster.assert_published(&nodes[0], &members).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_whose_reply_was_lost_is_not_sent_again() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let appends = node.faults.inject_always(Fault::FailAfter, is_append);
    cluster.fill_round(&node, 1).await;
    assert_eq!(appends.get_trigger_count(), 1);
}
