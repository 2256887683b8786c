//! Two committers that hold the same device, in virtual time and without HTTP.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream;
use onesum_protocol::{Round, RoundNumber};
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::harness::{Cluster, Phone, is_append};
use crate::AggregatorError;
use crate::commit::ProvenBody;
use crate::ingest::CompleteUpload;
use crate::parts::Parts;

struct TestCommitter {
    node: Arc<Parts>,
    faults: FaultInjector,
    round: Round,
    _tasks: [AbortOnDropHandle<Result<(), AggregatorError>>; 2],
}

impl TestCommitter {
    async fn start(cluster: &Cluster) -> Self {
        let faults = FaultInjector::new();
        let dependencies = cluster.open_dependencies(&faults);
        let node = Parts::new(cluster.settings.clone(), dependencies).unwrap();
        let follower = AbortOnDropHandle::new(tokio::spawn(node.build_follower().run()));
        let head = node.view.refresh().await.unwrap();
        let announced = node
            .announcements
            .load_announcement(&head, RoundNumber::FIRST)
            .await
            .unwrap();
        let (committer, watermarks) = (node.build_committer(), node.watermarks.clone());
        let run =
            async move { tokio::try_join!(committer.run(), watermarks.run_writers()).map(drop) };
        Self {
            _tasks: [follower, AbortOnDropHandle::new(tokio::spawn(run))],
            round: announced.round.clone(),
            node,
            faults,
        }
    }

    /// Queues `phones` as one batch. The future resolves when the committer is done with them all.
    async fn queue_uploads(&self, phones: &[Phone]) -> impl Future<Output = Vec<()>> + use<> {
        let mut uploads = Vec::new();
        for phone in phones {
            let entry = self.round.validate_entry(&phone.entry).unwrap();
            let mut check = self.node.validation.start_check(&self.round, entry);
            let writer = self.node.staging.open_writer(
                phone.round,
                &phone.entry,
                0,
                check.create_validator(),
            );
            let frames = stream::iter([Ok::<_, ()>(phone.body.clone())]);
            let staged = writer
                .await
                .unwrap()
                .receive(frames, |header| check.start_query(header));
            let CompleteUpload { body, received } = staged.await.unwrap();
            uploads.push((
                entry,
                ProvenBody {
                    proof: check.finish(received).await.unwrap(),
                    body,
                },
            ));
        }
        join_all(uploads.into_iter().map(|(entry, body)| {
            let (pending, done) = self
                .node
                .commit_queue
                .register_upload(self.round.number(), &entry);
            self.node.commit_queue.push(pending, Ok(body));
            done
        }))
    }

    /// Returns the updates that it committed, and its void batches.
    fn get_counts(&self) -> (u64, u64) {
        let metrics = &self.node.metrics;
        (
            metrics.committed_updates.get(),
            metrics.append_conflicts.get(),
        )
    }
}

/// Starts two committers of a round with one void batch, by the first of them.
async fn start_after_void_batch(cluster: &Cluster) -> [TestCommitter; 2] {
    let loser = TestCommitter::start(cluster).await;
    let winner = TestCommitter::start(cluster).await;
    let phones = cluster.prepare_phones(&loser.round, 1);
    let append = loser.faults.inject_once(Fault::BlockBefore, is_append);
    let void_batch = loser.queue_uploads(&phones).await;
    append.wait_until_triggered().await;
    winner.queue_uploads(&phones).await.await;
    append.release().await;
    void_batch.await;
    winner.node.view.refresh().await.unwrap();
    assert_eq!((loser.get_counts(), winner.get_counts()), ((0, 1), (1, 0)));
    [loser, winner]
}

#[tokio::test(start_paused = true)]
async fn a_claimed_device_voids_no_batch_and_delays_no_other_upload() {
    let cluster = Cluster::new(3);
    let [first, second] = start_after_void_batch(&cluster).await;
    let phones = cluster.prepare_phones(&first.round, 3);
    let append = first.faults.inject_once(Fault::BlockBefore, is_append);
    let first_batch = first.queue_uploads(&phones[..2]).await;
    append.wait_until_triggered().await;

    let second_batch = second.queue_uploads(&phones[1..]).await;
    sleep(Duration::from_millis(300)).await;
    assert_eq!(second.get_counts(), (2, 0));
    append.release().await;
    first_batch.await;
    second.node.view.refresh().await.unwrap();
    second_batch.await;
    assert_eq!((first.get_counts(), second.get_counts()), ((2, 1), (2, 0)));
}

#[tokio::test(start_paused = true)]
async fn a_claim_outlasts_its_batch_for_a_node_with_a_stale_log() {
    let cluster = Cluster::new(3);
    let [first, second] = start_after_void_batch(&cluster).await;
    let phones = cluster.prepare_phones(&first.round, 2);
    let watch =
        (second.faults).inject_always(Fault::BlockBefore, |call| call.kind == CallKind::Watch);
    first.queue_uploads(&phones[..1]).await.await;
    first.queue_uploads(&phones[1..]).await.await;

    let claim = (second.faults).inject_once(Fault::BlockAfter, |call| {
        call.matches(CallKind::Commit, "/claims/")
    });
    let duplicate = second.queue_uploads(&phones[..1]).await;
    claim.wait_until_triggered().await;
    watch.release().await;
    claim.release().await;
    duplicate.await;
    assert_eq!(second.get_counts(), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_device_that_a_hung_node_claimed_is_committed_by_another() {
    let cluster = Cluster::new(3);
    let [hung, survivor] = start_after_void_batch(&cluster).await;
    let phones = cluster.prepare_phones(&hung.round, 1);
    let append = hung.faults.inject_always(Fault::BlockBefore, is_append);
    let _hung_batch = hung.queue_uploads(&phones).await;
    append.wait_until_triggered().await;

    survivor.queue_uploads(&phones).await.await;
    assert_eq!(survivor.get_counts(), (2, 0));
}

#[tokio::test(start_paused = true)]
async fn a_claim_that_fails_or_hangs_costs_no_upload() {
    for fault in [Fault::FailBefore, Fault::FailAfter, Fault::BlockBefore] {
        let cluster = Cluster::new(3);
        let [committer, _other] = start_after_void_batch(&cluster).await;
        let claim = (committer.faults)
            .inject_always(fault, |call| call.matches(CallKind::Commit, "/claims/"));
        let phones = cluster.prepare_phones(&committer.round, 2);
        committer.queue_uploads(&phones).await.await;
        claim.wait_until_triggered().await;
        assert_eq!(committer.get_counts(), (2, 1), "{fault:?}");
    }
}
