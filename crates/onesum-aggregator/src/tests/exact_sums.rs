//! Sums at the limits of the values and of the member count.

use onesum_protocol::{Device, prepare_submission};
use onesum_quorum::testing::TestReplicas;
use rayon::prelude::*;

use super::harness::{Cluster, Phone};

#[tokio::test(flavor = "multi_thread")]
async fn a_full_round_at_both_ends_of_int32_has_an_exact_sum() {
    let cluster = Cluster::with_enclave(TestReplicas::with_parameters(|parameters| {
        (parameters.dimension, parameters.max_clients) = (4, 1_000);
    }));
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    let prepare_phone = |index: usize| {
        let [first, second] = [0, 1].map(|offset| [i32::MIN, i32::MAX][(index + offset) % 2]);
        let update = vec![i32::MIN, i32::MAX, first, second];
        let device = Device::enroll(&cluster.enclave.fixture.enrolment_key);
        let submission = prepare_submission(&round, &device, &update, &mut rand::rng()).unwrap();
        Phone {
            device,
            round: round.number(),
            model: round.model_digest(),
            update,
            entry: submission.entry,
            body: submission.body.into(),
        }
    };
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    let phones: Vec<_> = pool.install(|| (0..1_000).into_par_iter().map(prepare_phone).collect());
    cluster.upload_all(&node, &phones).await;
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}
