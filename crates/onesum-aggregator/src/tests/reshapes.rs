//! A view that has missed a reshape.

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, FIRST_TASK_NAME, RoundNumber, TaskRequest, TaskSpec};
use onesum_quorum::testing::TestReplicas;

use super::harness::Cluster;
use super::ledger_view::{TestView, block_watch};
use super::tasks::post_change;
use crate::StateError;

/// A round's `max_clients` decides which batches of its log are void.
#[tokio::test(flavor = "multi_thread")]
async fn a_view_stops_before_it_shows_a_round_whose_spec_it_lacks() {
    for (first_limit, max_clients) in [(1_000, 2_000), (2_000, 1_000)] {
        let cluster = Cluster::with_enclave(TestReplicas::with_parameters(|parameters| {
            (parameters.dimension, parameters.max_clients) = (2, first_limit);
        }));
        let (node, fixture) = (cluster.start_node().await, &cluster.enclave.fixture);
        let policy = fixture.sign_delegation();
        cluster.enclave.connect().set_policy(&policy).await.unwrap();
        let cut_off = TestView::start(&cluster).await;
        let delivery = block_watch(&cut_off.faults);

        let task = &cluster.trust().task;
        let spec = TaskSpec {
            version: 2,
            max_clients,
            ..TaskSpec::from_parameters(FIRST_TASK_NAME, task.parameters())
        };
        let request = fixture.sign_task_request(TaskRequest::Reshape {
            task_id: task.id(),
            spec,
        });
        onesum_testing::wait_for_value(async || post_change(&node, request.clone()).await.ok())
            .await;
        for round in (1..=DESCRIPTOR_LOOKAHEAD).map(RoundNumber) {
            cluster.close_round().await;
            cluster.fetch_outcome(&node, round).await;
        }
        let head = cluster.read_head().await;
        assert_eq!(head.get_open_parameters().max_clients, max_clients);

        delivery.release().await;
        for stale in [cut_off, TestView::spawn(&cluster)] {
            tokio::select! {
                result = stale.follower => assert!(matches!(
                    result,
                    Ok(Err(StateError::Reshaped(versions))) if versions == head.trust.task.versions()
                )),
                _ = stale.view.wait_for(|later| later.open_round() == head.open_round()) => {}
            }
            assert!(stale.view.get_log(head.open_round()).is_err());
        }
        cluster.fill_round(&node, 1).await;
    }
}
