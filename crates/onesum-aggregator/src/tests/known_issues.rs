//! Promises that the README's known issues break. Each test panics at its promise's assertion.

use futures::future::join_all;
use onesum_crypto::ClippedUpdate;
use onesum_crypto::testing::{Part, prepare_altered_upload};
use onesum_protocol::testing::sign_custom_upload;
use onesum_protocol::{Round, api};
use onesum_quorum::testing::TestReplicas;
use onesum_testing::wait_for_value;

use super::harness::{Cluster, Phone, TestNode};

/// Returns whether the final answer to the upload of `phone` is a receipt.
async fn upload_until_verdict(node: &TestNode, phone: &Phone) -> bool {
    wait_for_value(async || match node.upload(phone).await {
        Err(problem) if problem.retry => None,
        result => Some(result.is_ok()),
    })
    .await
}

/// Replaces the update of `phone` by `first_value` and zeros, with an honest proof.
fn set_first_value(round: &Round, phone: &mut Phone, first_value: i64) {
    let layout = round.task().layout();
    let (zeros, mut body) = (vec![0; layout.dimension()], vec![0; layout.upload_size()]);
    let update = ClippedUpdate::new(layout, &zeros, &[], &[0; 32]).unwrap();
    let mut alter_part = |part: Part<'_>| {
        if let Part::Slots(slots) = part {
            slots[0] = first_value;
        }
    };
    let entry = sign_custom_upload(
        round,
        &phone.device,
        &rand::random(),
        |parameters, id, seed| {
            prepare_altered_upload(parameters, id, seed, &update, &mut body, &mut alter_part)
        },
    );
    (phone.entry, phone.body) = (entry.unwrap(), body.into());
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the verified sum has wrapped")]
async fn accepted_uploads_do_not_wrap_the_sum_of_an_earlier_task_without_a_norm_bound() {
    let cluster = Cluster::with_enclave(TestReplicas::with_parameters(|parameters| {
        (parameters.dimension, parameters.max_clients) = (4_096, 1_100);
        parameters.norm_bound = None;
    }));
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    let honest = cluster.fill_round(&node, 1_000).await;
    // The norm of 4,096 values of 2^31.
    let first_value = 1 << 37;
    let mut colluders = cluster.prepare_phones(&round, 40);
    (colluders.iter_mut()).for_each(|phone| set_first_value(&round, phone, first_value));
    let uploads = colluders
        .iter()
        .map(|phone| upload_until_verdict(&node, phone));
    let accepted_count: i64 = join_all(uploads).await.into_iter().map(i64::from).sum();
    cluster.close_round().await;

    let outcome = cluster.fetch_outcome(&node, round.number()).await;
    let path = api::build_sum_path(round.number());
    let file = wait_for_value(async || node.get(&path).await.ok()).await;
    let honest_sum: i64 = honest.iter().map(|phone| i64::from(phone.update[0])).sum();
    assert_eq!(
        outcome.verify_sum(&file).unwrap().values()[0],
        honest_sum + accepted_count * first_value,
        "known issue: the verified sum has wrapped"
    );
}
