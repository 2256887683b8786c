//! The heaviest work that a replica is given: full batches on every worker, while two rounds
//! accumulate and one releases its sums.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use onesum_crypto::testing::{build_seed_header, start_attempt};
use onesum_crypto::{CommitmentTable, CommittedUpdate, RowSums};
use onesum_enclave::MAX_WORKER_COUNT;
use onesum_enclave::message::{
    CALL_PATH, MAX_APPEND_COUNT, Refusal, Reply, Request, count_max_batches, count_max_uploads,
};
use onesum_protocol::testing::{Fixture, derive_seed, write_upload};
use onesum_protocol::{
    CertifiedBatch, Device, Digest, Entry, MAX_BATCH_SIZE, MIN_MEMBER_COUNT, Member, MemberSet,
    Round, SigningKey, UploadPrefix, UploadView,
};
use onesum_quorum::Quorum;
use onesum_quorum::testing::MemoryBatches;
use onesum_testing::wait_until_async;
use onesum_transport::build_client;
use rayon::prelude::*;
use reqwest::Client;
use url::Url;

use super::{Cluster, send_call};

/// The target, which leaves a fifth of the cap unused.
pub const MAX_PEAK_BYTES: u64 = 52_000_000;

/// Requests for replica 0.
pub struct Load {
    url: Url,
    client: Client,
    quorum: Quorum,
    enrolment_key: SigningKey,
    /// The members of the first round.
    source: Arc<MemoryBatches>,
    /// The released round, and the one after it.
    pub rounds: [Round; 2],
    /// One full batch of valid uploads to the second round.
    pub uploads: Vec<UploadView>,
    /// [`MAX_APPEND_COUNT`] members of the second round, in batches of 32 and in batches of four.
    pub batches: [Vec<CertifiedBatch>; 2],
}

impl Load {
    pub async fn prepare(cluster: &Cluster) -> Self {
        Self::prepare_task(cluster, &cluster.connect(), &cluster.fixture, usize::MAX).await
    }

    /// Prepares the load of the task of `fixture`. No list of uploads or members exceeds `max_count`.
    pub async fn prepare_task(
        cluster: &Cluster,
        quorum: &Quorum,
        fixture: &Fixture,
        max_count: usize,
    ) -> Self {
        let quorum = quorum.with_trust(fixture.trust.clone());
        let fetch_round = async |number| {
            let announcement = quorum.fetch_announcement(number).await;
            announcement.unwrap().verify(&fixture.trust).unwrap()
        };
        let number = fixture.trust.task.parameters().first_round;
        let rounds = [fetch_round(number).await, fetch_round(number.next()).await];
        let layout = rounds[0].task().layout();
        let table = CommitmentTable::get_shared(layout);
        let (values, scalars) = (vec![0; layout.dimension()], vec![0; layout.scalar_count()]);
        let update = CommittedUpdate::new(&table, &values, &scalars, &[0; 32]).unwrap();

        let source = Arc::new(MemoryBatches::default());
        let devices = 0..u64::from(MIN_MEMBER_COUNT).min(max_count as u64);
        for batch in certify_seeds(fixture, &rounds[0], &update, devices, MAX_BATCH_SIZE) {
            source.push_batch(rounds[0].number(), batch.into());
        }

        let round = &rounds[1];
        let prepare_upload = |device_index| {
            let (device, mut upload) = (
                fixture.derive_device(device_index),
                vec![0; round.upload_size()],
            );
            let entry = write_upload(round, &device, &update, &[1; 32], None, &mut upload);
            UploadPrefix::parse(round, &entry, &upload[..round.body_offset()])
                .unwrap()
                .to_view(0)
        };
        let upload_count = count_max_uploads(round.task()).min(max_count) as u64;
        let certify_batches = |batch_size| {
            let member_count = MAX_APPEND_COUNT
                .min(max_count)
                .min(batch_size * count_max_batches(RowSums::get_encoded_size(layout)));
            certify_seeds(fixture, round, &update, 0..member_count as u64, batch_size)
        };
        Self {
            url: cluster.list_urls()[0].join(CALL_PATH).unwrap(),
            source,
            quorum,
            enrolment_key: fixture.enrolment_key.clone(),
            client: build_client(Some(&cluster.client_tls)).unwrap(),
            uploads: (0..upload_count)
                .into_par_iter()
                .map(prepare_upload)
                .collect(),
            batches: [MAX_BATCH_SIZE, 4].map(certify_batches),
            rounds,
        }
    }

    /// Decides the release of the first round, and feeds that to replica 0.
    pub async fn release_first_round(&self) {
        let (round, quorum) = (&self.rounds[0], &self.quorum);
        let members = self.source.get_members(round.number());
        let key_call = encode_request(round, build_key_request(round));
        let has_released = async || {
            let _ = quorum.probe_replicas().await;
            let _ = quorum
                .release_sums(round, &members, self.source.clone())
                .await;
            matches!(self.send_call(&key_call).await, Reply::Key { .. })
        };
        tokio::select! {
            never = quorum.run_feeder(&*self.source) => match never {},
            () = wait_until_async("replica 0 has released its sums", has_released) => {}
        }
    }

    /// Sends every kind of large request at once, `repeat_count` times from each of several callers.
    pub async fn run_everything(&self, repeat_count: usize) {
        let verify = async |_| {
            for _ in 0..repeat_count {
                self.sign_batch(self.uploads.len(), true).await;
            }
        };
        let feed = async |batches: &Vec<CertifiedBatch>| {
            for _ in 0..repeat_count {
                assert!(self.feed_batches(batches).await);
            }
        };
        let key_call = encode_request(&self.rounds[0], build_key_request(&self.rounds[0]));
        let release = async {
            for _ in 0..20 * repeat_count {
                assert!(matches!(self.send_call(&key_call).await, Reply::Key { .. }));
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        };
        let verifiers = join_all((0..2 * MAX_WORKER_COUNT).map(verify));
        tokio::join!(verifiers, join_all(self.batches.iter().map(feed)), release);
    }

    /// Each call has new entries, so that the replica's cache saves it no work.
    pub fn encode_batch(&self, upload_count: usize, verifies_proofs: bool) -> Bytes {
        let round = &self.rounds[1];
        let renew_entry = |mut upload: UploadView| {
            let entry = upload.member.entry;
            let device = Device::enroll_as(
                &self.enrolment_key,
                entry.device_id(),
                SigningKey::generate(),
            );
            upload.member.entry =
                Entry::sign(round, &device, entry.header_digest, entry.proof_digest);
            upload
        };
        let request = Request::SignBatch {
            task_id: round.task().id(),
            round: round.number(),
            model_digest: round.model_digest(),
            verifies_proofs,
            uploads: self.uploads[..upload_count]
                .iter()
                .cloned()
                .map(renew_entry)
                .collect(),
        };
        encode_request(round, request)
    }

    pub async fn sign_batch(&self, upload_count: usize, verifies_proofs: bool) {
        let reply = self
            .send_call(&self.encode_batch(upload_count, verifies_proofs))
            .await;
        assert!(
            matches!(&reply, Reply::Batch(reply) if reply.rejections.is_empty()),
            "{reply:?}"
        );
    }

    /// Replaces the members of the second round with `batches`, unless another caller does so first.
    /// Returns false if other tasks use all memory for accumulators.
    pub async fn feed_batches(&self, batches: &[CertifiedBatch]) -> bool {
        let (round, task_id) = (&self.rounds[1], self.rounds[1].task().id());
        let send_request =
            async |request| match self.send_call(&encode_request(round, request)).await {
                Reply::Progress(progress) => Some(progress),
                Reply::Refused(Refusal::AccumulatorsFull) => None,
                reply => panic!("expected the progress, got {reply:?}"),
            };
        let build_append = |batches: &[CertifiedBatch]| Request::AppendEntries {
            is_closed: false,
            task_id,
            round: round.number(),
            prefix: MemberSet::default(),
            batches: batches.iter().map(|batch| batch.to_view(0)).collect(),
        };
        let expected = send_request(build_append(&[])).await.unwrap();
        send_request(Request::ResetEntries {
            task_id,
            round: round.number(),
            expected,
        })
        .await;
        // Another caller's reset cancels the append. Callers reset only finitely often.
        for _ in 0..100 {
            match send_request(build_append(batches)).await {
                Some(progress) if progress.count == 0 => {}
                progress => return progress.is_some(),
            }
        }
        panic!("100 appends left the accumulator empty");
    }

    async fn send_call(&self, call: &Bytes) -> Reply {
        send_call(self.client.post(self.url.clone()).body(call.clone())).await
    }
}

fn encode_request(round: &Round, request: Request) -> Bytes {
    request.encode_call(round.task().deployment_id()).into()
}

fn build_key_request(round: &Round) -> Request {
    Request::ReleaseKey {
        task_id: round.task().id(),
        round: round.number(),
    }
}

/// Certifies members that have real seeds and no body. They cost a replica as much as any others.
fn certify_seeds(
    fixture: &Fixture,
    round: &Round,
    update: &CommittedUpdate,
    devices: Range<u64>,
    batch_size: usize,
) -> Vec<CertifiedBatch> {
    let parameters = round.to_parameters();
    let build_member = |&device_index: &u64| {
        let (device, randomness) = (
            fixture.derive_device(device_index),
            derive_seed("load", device_index),
        );
        let attempt = start_attempt(
            &parameters,
            round.round_keys(),
            &device.id().0,
            update,
            &randomness,
            None,
        )
        .unwrap();
        let header = build_seed_header(&attempt);
        Member {
            entry: Entry::sign(
                round,
                &device,
                Digest(header.compute_digest()),
                Digest::default(),
            ),
            header: header.to_bytes(),
            envelopes: attempt.envelopes().concat(),
        }
    };
    let row_sums = RowSums::new(round.task().layout()).to_bytes();
    (Vec::from_iter(devices).par_chunks(batch_size))
        .map(|devices| {
            fixture.certify_members(
                round,
                devices.iter().map(build_member).collect(),
                row_sums.clone(),
            )
        })
        .collect()
}
