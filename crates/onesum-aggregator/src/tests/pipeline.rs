//! Committers and their watermarks, in virtual time and without HTTP.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use futures::stream;
use futures::{FutureExt, TryFutureExt};
use onesum_crypto::testing::Check;
use onesum_enclave::message::{Call as ReplicaCall, Request};
use onesum_protocol::testing::Fault as UploadFault;
use onesum_protocol::{Digest, Document, MAX_BATCH_SIZE, MemberSet, Round, RoundNumber};
use onesum_quorum::testing::build_prefixes;
use onesum_quorum::{BatchSlot, LinkError, LinkReply, Quorum, ReplicaLink};
use onesum_state::ledger::{CoveredPrefix, Extent, RoundTimerRecord};
use onesum_storage::Ledger;
use onesum_storage::testing::{Call, CallKind, Fault, FaultInjector};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::harness::{Cluster, Phone, is_append};
use super::validation::{count_signed_batches, prepare_faulty_phones};
use crate::AggregatorError;
use crate::commit::UploadFailure;
use crate::task_runtime::TaskRuntime;

struct TestCommitter {
    node: Arc<TaskRuntime>,
    faults: FaultInjector,
    round: Round,
    _tasks: [AbortOnDropHandle<Result<(), AggregatorError>>; 2],
}

impl TestCommitter {
    async fn start(cluster: &Cluster) -> Self {
        Self::start_with_links(cluster, cluster.enclave.to_links()).await
    }

    async fn start_with_links(cluster: &Cluster, links: Vec<Arc<dyn ReplicaLink>>) -> Self {
        let faults = FaultInjector::new();
        let mut dependencies = cluster.open_dependencies(&faults);
        dependencies.quorum = Quorum::with_links(cluster.trust().clone(), links);
        let node = TaskRuntime::create_first(cluster.settings.clone(), dependencies).unwrap();
        let follower = AbortOnDropHandle::new(tokio::spawn(node.build_follower().run().err_into()));
        let head = node.view.refresh().await.unwrap();
        let announced = node
            .announcements
            .load_announcement(&head, RoundNumber::FIRST)
            .await
            .unwrap();
        let (committer, watermarks) = (node.build_committer(), node.watermarks.clone());
        let publisher = node.build_publisher();
        let run = async move {
            tokio::try_join!(committer.run(), publisher.run(), watermarks.run_writers()).map(drop)
        };
        Self {
            _tasks: [follower, AbortOnDropHandle::new(tokio::spawn(run))],
            round: announced.round.clone(),
            node,
            faults,
        }
    }

    /// Queues `phones` at once. The future resolves when the committer is done with them all.
    async fn queue_uploads(
        &self,
        phones: &[Phone],
    ) -> impl Future<Output = Vec<Result<(), UploadFailure>>> + use<> {
        let mut uploads = Vec::new();
        for phone in phones {
            let writer = self
                .node
                .task
                .staging
                .open_writer(&self.round, &phone.entry, 0);
            let frames = stream::iter([Ok::<_, ()>(phone.body.clone())]);
            let body = writer.await.unwrap().receive(frames).await.unwrap();
            let verdict = (self.node.validation).validate_upload(&self.round, phone.entry, body);
            uploads.push((phone.entry, verdict.await.unwrap()));
        }
        let queue = &self.node.commit_queue;
        join_all(uploads.into_iter().map(|(entry, verdict)| {
            let (pending, done) = queue.register_upload(self.round.number(), entry);
            match verdict {
                Ok(upload) => drop(queue.push_validated(pending, upload)),
                Err(reason) => queue.push_refused(pending, reason),
            }
            done
        }))
    }

    async fn commit_uploads(&self, phones: &[Phone]) {
        let results = self.queue_uploads(phones).await.await;
        assert!(results.iter().all(Result::is_ok));
    }

    /// Shows the node that the replicas are fast, so that its next batches are full.
    async fn raise_batch_limit(&self, cluster: &Cluster) {
        let (quorum, device_count) = (&self.node.task.quorum, MAX_BATCH_SIZE as u64 / 2);
        let uploads = build_prefixes(&cluster.enclave.fixture, &self.round, 0..device_count);
        quorum.certify_batch(&self.round, &uploads).await.unwrap();
        assert_eq!(
            quorum.get_max_batch_size(&quorum.get_trust().task, Instant::now()),
            MAX_BATCH_SIZE
        );
    }

    /// Returns the updates that it committed, and its void batches.
    fn get_counts(&self) -> (u64, u64) {
        let metrics = &self.node.task.metrics;
        (
            metrics.committed_updates.get(),
            metrics.append_conflicts.get(),
        )
    }
}

fn is_coverage_write(call: &Call) -> bool {
    call.matches(CallKind::Commit, "/coverage")
}

/// Starts a leader and a follower.
async fn start_pair(cluster: &Cluster) -> [TestCommitter; 2] {
    let leader = TestCommitter::start(cluster).await;
    let head = cluster.read_head().await;
    let clock = RoundTimerRecord {
        leader: Some(leader.node.build_publisher().process),
        ..head.clock.value
    };
    let _applied = cluster
        .ledger
        .commit(head.build_clock_update(clock))
        .await
        .unwrap();
    [leader, TestCommitter::start(cluster).await]
}

#[tokio::test(start_paused = true)]
async fn a_full_batch_costs_one_request_to_each_replica_of_a_quorum() {
    let cluster = Cluster::new(2);
    let committer = TestCommitter::start(&cluster).await;
    let phones = cluster.prepare_phones(&committer.round, 2 * MAX_BATCH_SIZE + 1);
    committer.raise_batch_limit(&cluster).await;
    let earlier_count = count_signed_batches(&cluster);
    committer.commit_uploads(&phones).await;
    assert_eq!(count_signed_batches(&cluster), earlier_count + 3 * 3);
}

/// Takes every batch slot of the committer's task.
fn reserve_all_slots(committer: &TestCommitter) -> Vec<BatchSlot<'_>> {
    let reserve_batch = || {
        committer
            .node
            .task
            .quorum
            .reserve_batch(Instant::now(), || 1)
    };
    std::iter::from_fn(|| reserve_batch().now_or_never()).collect()
}

#[tokio::test(start_paused = true)]
async fn uploads_that_arrive_while_the_replicas_are_busy_form_one_batch() {
    let cluster = Cluster::new(2);
    let committer = TestCommitter::start(&cluster).await;
    let phones = cluster.prepare_phones(&committer.round, 12);
    committer.raise_batch_limit(&cluster).await;
    let (slots, mut results) = (reserve_all_slots(&committer), Vec::new());
    let earlier_count = count_signed_batches(&cluster);
    for phone in phones.chunks(1) {
        results.push(committer.queue_uploads(phone).await);
        sleep(Duration::from_millis(150)).await;
    }
    drop(slots);
    assert!(join_all(results).await.iter().flatten().all(Result::is_ok));
    assert_eq!(count_signed_batches(&cluster), earlier_count + 3);
}

#[tokio::test(start_paused = true)]
async fn a_late_backlog_does_not_make_a_later_upload_late() {
    let cluster = Cluster::new(2);
    let committer = TestCommitter::start(&cluster).await;
    let phones = cluster.prepare_phones(&committer.round, 41);
    let mut slots = reserve_all_slots(&committer);
    let backlog = committer.queue_uploads(&phones[..40]).await;
    sleep(Duration::from_secs(4)).await;
    let later_upload = committer.queue_uploads(&phones[40..]).await;
    slots.drain(..2);
    assert_eq!(later_upload.await, [Ok(())]);
    assert!(backlog.await.iter().all(Result::is_ok));
    // It follows the first batch, which has two uploads.
    let log = committer.node.view.get_log(RoundNumber::FIRST).unwrap();
    assert_eq!(log.members().read().entries()[2], phones[40].entry);
}

/// A replica with one worker, which takes 89 ms for each upload.
struct SerialLink(Arc<dyn ReplicaLink>, tokio::sync::Mutex<()>);

#[async_trait]
impl ReplicaLink for SerialLink {
    async fn send_request(&self, frame: Bytes) -> Result<LinkReply, LinkError> {
        if let Request::SignBatch { uploads, .. } = ReplicaCall::from_bytes(&frame).unwrap().request
        {
            let _worker = self.1.lock().await;
            sleep(Duration::from_millis(89) * uploads.len() as u32).await;
        }
        self.0.send_request(frame).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_backlog_at_slow_replicas_delays_a_later_upload_by_under_1500_ms() {
    let cluster = Cluster::new(2);
    let links = cluster.enclave.to_links().into_iter();
    let links = links.map(|link| Arc::new(SerialLink(link, Default::default())) as _);
    let committer = TestCommitter::start_with_links(&cluster, links.collect()).await;
    let phones = cluster.prepare_phones(&committer.round, 101);
    let backlog = committer.queue_uploads(&phones[..100]).await;
    sleep(Duration::from_secs(4)).await;
    let started_at = Instant::now();
    committer.commit_uploads(&phones[100..]).await;
    let wait = started_at.elapsed();
    assert!(backlog.await.iter().all(Result::is_ok));
    assert!(wait < Duration::from_millis(1_500), "{wait:?}");
    assert!(started_at.elapsed() > 2 * wait, "the backlog outlasts it");
}

#[tokio::test(start_paused = true)]
async fn a_void_record_costs_new_certificates_only_for_the_batch_that_made_it_void() {
    let cluster = Cluster::new(2);
    let [winner, loser] = start_pair(&cluster).await;
    let phones = cluster.prepare_phones(&loser.round, 3 * MAX_BATCH_SIZE);
    let append = loser.faults.inject_once(Fault::BlockBefore, is_append);
    let results = loser.queue_uploads(&phones).await;
    append.wait_until_triggered().await;
    winner.commit_uploads(&phones[..1]).await;
    let earlier_count = count_signed_batches(&cluster);
    append.release().await;

    assert!(results.await.iter().all(Result::is_ok));
    assert_eq!(loser.get_counts(), (phones.len() as u64 - 1, 1));
    assert_eq!(count_signed_batches(&cluster), earlier_count + 3);
}

#[tokio::test(start_paused = true)]
async fn an_upload_whose_batch_loses_a_duplicate_waits_only_one_commit_interval() {
    let mut cluster = Cluster::new(2);
    // So small a sum gets about a second of this.
    cluster.settings.commit_interval = Duration::from_secs(3_600);
    let [winner, loser] = start_pair(&cluster).await;
    let interval = loser.node.build_committer().pacing.compute_interval(1);
    let phones = cluster.prepare_phones(&loser.round, 4);
    loser.commit_uploads(&phones[..1]).await;

    // The first two are one batch. The third takes the commit that the second misses.
    let (started_at, results) = (Instant::now(), loser.queue_uploads(&phones[1..4]).await);
    winner.node.commit_queue.request_flush();
    winner.commit_uploads(&phones[1..2]).await;
    let log = loser.node.view.get_log(RoundNumber::FIRST).unwrap();
    let has_all_members = |_: &_| (log.count_members() == 4).then_some(());
    loser.node.view.wait_for_value(has_all_members).await;
    let wait = started_at.elapsed();
    assert!(wait < interval * 5 / 4, "{wait:?} of {interval:?}");
    assert_eq!(results.await, [Ok(()); 3]);
}

#[tokio::test(start_paused = true)]
async fn one_record_holds_the_members_and_the_refusals_of_a_commit() {
    let cluster = Cluster::new(11);
    let committer = TestCommitter::start(&cluster).await;
    let mut phones = cluster.prepare_phones(&committer.round, 2);
    phones.extend(prepare_faulty_phones(&cluster, &committer.round));
    committer.commit_uploads(&phones).await;

    let calls = committer.faults.take_calls();
    assert_eq!(calls.iter().filter(|call| is_append(call)).count(), 1);
    let log = committer.node.view.get_log(RoundNumber::FIRST).unwrap();
    let is_refused = |fault: &&UploadFault| fault.failing_check() != Check::Envelope;
    let refusal_count = UploadFault::ALL.iter().filter(is_refused).count();
    assert_eq!(log.count_members() as usize, phones.len() - refusal_count);
    assert_eq!(log.list_refusals().len(), refusal_count);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_was_certified_behind_a_void_one_is_committed() {
    let cluster = Cluster::new(3);
    let [winner, loser] = start_pair(&cluster).await;
    let phones = cluster.prepare_phones(&loser.round, 4);
    let append = loser.faults.inject_once(Fault::BlockBefore, is_append);
    let void_batch = loser.queue_uploads(&phones[..2]).await;
    append.wait_until_triggered().await;
    let next_batch = loser.queue_uploads(&phones[2..]).await;
    loser.node.commit_queue.request_flush();
    winner.commit_uploads(&phones[..1]).await;
    append.release().await;

    assert_eq!(void_batch.await, [Ok(()); 2]);
    assert_eq!(next_batch.await, [Ok(()); 2]);
    assert_eq!((winner.get_counts(), loser.get_counts()), ((1, 0), (3, 1)));
}

#[tokio::test(start_paused = true)]
async fn only_the_leader_writes_watermarks() {
    let cluster = Cluster::new(3);
    let [leader, follower] = start_pair(&cluster).await;
    for phone in cluster.prepare_phones(&follower.round, 5) {
        follower.commit_uploads(&[phone]).await;
    }
    let write_counts = [leader, follower].map(|committer| {
        let calls = committer.faults.take_calls();
        calls.iter().filter(|call| is_coverage_write(call)).count()
    });
    assert_eq!(write_counts, [5, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_follower_writes_the_watermark_that_a_hung_leader_does_not() {
    let cluster = Cluster::new(3);
    let [leader, follower] = start_pair(&cluster).await;
    let _reads = (leader.faults).inject_always(Fault::BlockBefore, Call::is_scan_or_watch);
    (follower.commit_uploads(&cluster.prepare_phones(&follower.round, 2))).await;

    let states = cluster.enclave.connect().probe_replicas().await;
    let holders = (states.iter().flatten().flat_map(|state| &state.watermarks))
        .filter(|watermark| watermark.statement.members.count == 2);
    assert!(holders.count() >= 3);
}

#[tokio::test(start_paused = true)]
async fn a_coverage_record_of_another_history_covers_nothing() {
    let cluster = Cluster::new(3);
    let committer = TestCommitter::start(&cluster).await;
    let phones = cluster.prepare_phones(&committer.round, 1);
    let _writes = (committer.faults).inject_always(Fault::BlockBefore, is_coverage_write);
    committer.commit_uploads(&phones).await;

    let prefix = CoveredPrefix {
        members: MemberSet {
            count: 1,
            root: Digest([1; 32]),
        },
        exclusion: onesum_quorum::Exclusion::None,
    };
    let late_write = (cluster.read_head().await).build_coverage(RoundNumber::FIRST, prefix);
    let _applied = cluster.ledger.commit(late_write).await.unwrap();
    committer.node.view.refresh().await.unwrap();
    let log = committer.node.view.get_log(RoundNumber::FIRST).unwrap();
    assert_eq!(log.get_covered_extent(), Extent::default());
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_delays_the_reads_of_the_ledger_makes_the_next_one_smaller() {
    let cluster = Cluster::new(2);
    let committer = TestCommitter::start(&cluster).await;
    let phones = cluster.prepare_phones(&committer.round, 41);
    committer.faults.add_received_bytes(1);
    let append = committer.faults.inject_once(Fault::BlockBefore, is_append);
    let first_batch = committer.queue_uploads(&phones[..1]).await;
    append.wait_until_triggered().await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    append.release().await;
    assert_eq!(first_batch.await, [Ok(())]);

    committer.faults.take_calls();
    assert_eq!(
        committer.queue_uploads(&phones[1..]).await.await,
        [Ok(()); 40]
    );
    // The first of them has 16 uploads and no delay, which lifts the limit.
    assert_eq!(
        committer
            .faults
            .take_calls()
            .into_iter()
            .filter(is_append)
            .count(),
        2
    );
}
