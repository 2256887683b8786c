//! The hostile observer's own members: genuine uploads of its own devices, certified by the replicas.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use futures::future::join_all;
use onesum_enclave::message::{Reply, Request};
use onesum_protocol::{
    CertifiedBatch, Device, Digest, MAX_BATCH_SIZE, Round, SigningKey, UploadPrefix,
    prepare_submission,
};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::replicas::Replicas;

/// The batches of the latest targeted round. All replicas are offered the same ones.
pub(super) struct SecondSet {
    enrolment_key: SigningKey,
    cache: Mutex<BatchCache>,
}

#[derive(Default)]
struct BatchCache {
    descriptor_digest: Digest,
    /// The replicas whose round keys the batches use. No other can add them.
    replica_indexes: BTreeSet<usize>,
    /// By the index of their first member.
    batches: HashMap<u32, Arc<CertifiedBatch>>,
}

impl SecondSet {
    pub fn new(enrolment_key: SigningKey) -> Self {
        Self {
            enrolment_key,
            cache: Mutex::default(),
        }
    }

    /// Returns the batch whose first member has `start_index`. The first has one member, and the
    /// others end at the task's floor. Returns `None` unless a quorum still signs for `round`.
    pub async fn get_batch(
        &self,
        replicas: &Replicas,
        round: &Round,
        start_index: u32,
    ) -> Option<Arc<CertifiedBatch>> {
        let cache = &mut *self.cache.lock().await;
        if cache.descriptor_digest != round.descriptor_digest() {
            *cache = BatchCache {
                descriptor_digest: round.descriptor_digest(),
                ..BatchCache::default()
            };
        }
        let keyed = fetch_round_keys(replicas, round).await;
        if let Some((_, indexes)) = &keyed
            && !indexes.is_subset(&cache.replica_indexes)
        {
            cache.replica_indexes.clone_from(indexes);
            cache.batches.clear();
        }
        let batches = &mut cache.batches;
        if let Some(batch) = batches.get(&start_index) {
            return Some(batch.clone());
        }
        let missing_count = round
            .task()
            .parameters()
            .min_member_count
            .checked_sub(start_index)?;
        let member_count = match start_index {
            0 => 1,
            _ => MAX_BATCH_SIZE.min(missing_count as usize),
        };
        let (round, _) = keyed?;
        let (enrolment_key, keyed_round) = (self.enrolment_key.clone(), round.clone());
        let prepare = move || prepare_prefixes(&keyed_round, &enrolment_key, member_count);
        let prefixes = spawn_blocking(prepare)
            .await
            .expect("a preparation does not panic")?;
        let batch = Arc::new(certify_batch(replicas, &round, &prefixes).await?);
        batches.insert(start_index, batch.clone());
        Some(batch)
    }
}

/// Returns the round with a quorum's keys, and the replicas that gave one.
async fn fetch_round_keys(replicas: &Replicas, round: &Round) -> Option<(Round, BTreeSet<usize>)> {
    let request = &Request::DescribeRound {
        task_id: round.task().id(),
        round: round.number(),
    };
    let fetch_key = async |index| match replicas.call(index, request).await? {
        Reply::Descriptor { round_key, .. } => {
            round_key?.verify(round.task(), round.descriptor()).ok()
        }
        _ => None,
    };
    let keys = join_all((0..round.seed_count().into()).map(fetch_key)).await;
    let indexes = BTreeSet::from_iter((0..keys.len()).filter(|&index| keys[index].is_some()));
    (indexes.len() >= round.quorum_size()).then(|| (round.clone().with_round_keys(keys), indexes))
}

fn prepare_prefixes(
    round: &Round,
    enrolment_key: &SigningKey,
    count: usize,
) -> Option<Vec<UploadPrefix>> {
    let update = vec![0; round.task().parameters().dimension as usize];
    let prepare_prefix = |device| {
        let submission = prepare_submission(round, &device, &update, &mut rand::rng()).ok()?;
        UploadPrefix::parse(
            round,
            &submission.entry,
            &submission.body[..round.body_offset()],
        )
        .ok()
    };
    let devices = std::iter::repeat_with(|| Device::enroll(enrolment_key));
    (devices.filter(|device| round.is_selected(device.id())))
        .take(count)
        .map(prepare_prefix)
        .collect()
}

async fn certify_batch(
    replicas: &Replicas,
    round: &Round,
    prefixes: &[UploadPrefix],
) -> Option<CertifiedBatch> {
    let sign_batch = async |index: u8| {
        let request = Request::SignBatch {
            task_id: round.task().id(),
            round: round.number(),
            model_digest: round.model_digest(),
            verifies_proofs: true,
            uploads: (prefixes.iter().map(|prefix| prefix.to_view(index))).collect(),
        };
        match replicas.call(index.into(), &request).await? {
            Reply::Batch(reply) => reply.rejections.is_empty().then_some(reply),
            _ => None,
        }
    };
    let replies = join_all((0..round.seed_count()).map(sign_batch)).await;
    let members = prefixes.iter().map(UploadPrefix::to_member).collect();
    CertifiedBatch::assemble(round, members, replies.iter().flatten())
}
