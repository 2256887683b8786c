//! Phones with seeded full-range updates, and the independent record of what a round must publish.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use futures::{Stream, StreamExt, stream};
use onesum_client::{Client, ClientError, MemoryDevice, PreparedUpload, Wait, prepare_upload};
use onesum_crypto::CommitmentTable;
use onesum_crypto::testing::commit_unchecked;
use onesum_protocol::api::{ENTRY_HEADER, encode_base64};
use onesum_protocol::testing::write_upload;
use onesum_protocol::{
    Device, Hashable, MAX_BATCH_SIZE, Receipt, Release, Round, Submission, Trust, UploadPrefix,
    generate_secret,
};
use onesum_quorum::testing::MemoryBatches;
use onesum_quorum::{Quorum, QuorumError, StoredBatch};
use rand::prelude::*;
use rayon::prelude::*;

use crate::harness::apply_timeout;

/// Under two thirds of the smallest group that [`Cohort::upload_during`] interrupts.
const CONCURRENT_UPLOAD_COUNT: usize = 50;

/// A device's plain update, and its upload for one round.
pub struct Phone {
    pub update: Vec<i32>,
    pub upload: PreparedUpload,
}

pub type UploadResult = (Arc<Phone>, Result<Receipt, ClientError>);

/// Prepares one upload for each device, in parallel.
pub fn prepare_phones(round: &Round, devices: &[Device]) -> Vec<Arc<Phone>> {
    let prepare = |(index, device): (usize, &Device)| {
        let rng = StdRng::seed_from_u64(round.number().0 << 32 | index as u64);
        let dimension = round.task().parameters().dimension as usize;
        let update: Vec<i32> = rng.random_iter().take(dimension).collect();
        let upload = prepare_upload(&MemoryDevice::new(device.clone()), round, &update).unwrap();
        Arc::new(Phone { update, upload })
    };
    devices.par_iter().enumerate().map(prepare).collect()
}

/// Prepares the upload of a hostile device, which neither clips `update` nor checks its range.
pub fn prepare_unchecked_phone(round: &Round, device: &Device, update: Vec<i32>) -> Arc<Phone> {
    let table = CommitmentTable::get_shared(round.task().layout());
    let (committed, mut body) = (
        commit_unchecked(&table, &update),
        vec![0; round.upload_size()],
    );
    let submission = Submission {
        entry: write_upload(
            round,
            device,
            &committed,
            &generate_secret(),
            None,
            &mut body,
        ),
        body,
        is_clipped: false,
    };
    let upload = PreparedUpload::from_submission(round, submission);
    Arc::new(Phone { update, upload })
}

impl Phone {
    pub fn parse_prefix(&self, round: &Round) -> UploadPrefix {
        let PreparedUpload { ticket, body, .. } = &self.upload;
        UploadPrefix::parse(round, &ticket.entry, &body[..round.body_offset()]).unwrap()
    }
}

/// Has the replicas certify the uploads of `phones`, as an aggregator does.
pub async fn certify_phones(
    quorum: &Quorum,
    round: &Round,
    phones: &[Arc<Phone>],
) -> Vec<StoredBatch> {
    let certifications = phones.chunks(MAX_BATCH_SIZE).map(async |phones| {
        let prefixes = Vec::from_iter(phones.iter().map(|phone| phone.parse_prefix(round)));
        let certification = quorum.certify_batch(round, &prefixes).await.unwrap();
        assert!(certification.rejections.is_empty());
        certification.batch.unwrap()
    });
    apply_timeout(join_all(certifications)).await
}

/// Asks the replicas for the sums of the members of `batches`, as a finalizer does.
pub async fn release_batches(
    quorum: &Quorum,
    round: &Round,
    batches: &[StoredBatch],
) -> Result<Release, QuorumError> {
    let source = Arc::new(MemoryBatches::default());
    (batches.iter()).for_each(|batch| source.push_batch(round.number(), batch.clone()));
    let members = source.get_members(round.number());
    Ok(apply_timeout(quorum.release_sums(round, &members, source))
        .await?
        .release)
}

/// Starts an upload, with the client's retries, in a task of its own.
pub fn start_upload(
    client: &Client,
    phone: &Arc<Phone>,
) -> impl Future<Output = UploadResult> + use<> {
    let (client, phone) = (client.clone(), Arc::clone(phone));
    let task = tokio::spawn(async move {
        let result = client.upload(&phone.upload).await;
        (phone, result)
    });
    async { apply_timeout(task).await.unwrap() }
}

/// Uploads with bounded concurrency. Started uploads continue while the stream is not polled.
pub fn stream_uploads(client: &Client, phones: &[Arc<Phone>]) -> impl Stream<Item = UploadResult> {
    stream::iter(phones)
        .map(|phone| start_upload(client, phone))
        .buffer_unordered(CONCURRENT_UPLOAD_COUNT)
}

/// Formats the request line and headers of the phone's upload, for a raw socket.
pub fn format_upload_head(trust: &Trust, phone: &Phone, content_length: u64) -> String {
    let ticket = &phone.upload.ticket;
    format!(
        "PUT {}{} HTTP/1.1\r\nHost: localhost\r\n{ENTRY_HEADER}: {}\r\nContent-Length: {content_length}\r\n\r\n",
        trust.build_base_path().unwrap(),
        ticket.build_path(),
        encode_base64(&ticket.entry),
    )
}

/// The receipts of one round, and the plain sum of their updates.
pub struct Cohort {
    pub round: Round,
    pub receipts: Vec<Receipt>,
    pub sum: Vec<i64>,
}

impl Cohort {
    pub fn new(round: Round) -> Self {
        Self {
            sum: vec![0; round.task().parameters().dimension as usize],
            receipts: Vec::new(),
            round,
        }
    }

    /// Records an upload that must have succeeded.
    #[track_caller]
    pub fn record_upload(&mut self, (phone, result): UploadResult) {
        self.receipts.push(result.unwrap());
        for (total, &value) in self.sum.iter_mut().zip(&phone.update) {
            *total += i64::from(value);
        }
    }

    /// Uploads every phone, and requires a receipt for each.
    pub async fn upload_all(&mut self, client: &Client, phones: &[Arc<Phone>]) {
        self.upload_during(client, phones, async || {}).await;
    }

    /// Like [`Self::upload_all`], but runs `action` while some uploads have their receipts, some
    /// are in flight and some have not started.
    pub async fn upload_during(
        &mut self,
        client: &Client,
        phones: &[Arc<Phone>],
        action: impl AsyncFnOnce(),
    ) {
        let mut action = Some(action);
        let mut results = std::pin::pin!(stream_uploads(client, phones).enumerate());
        while let Some((index, result)) = results.next().await {
            self.record_upload(result);
            if let Some(action) = action.take_if(|_| index == phones.len() / 3) {
                action().await;
            }
        }
    }

    /// Audits the round, which must have exactly the receipted members and their exact sum.
    pub async fn assert_published(&self, client: &Client) {
        let audit = client.audit_round(self.round.number(), self.receipts.last(), Wait::UntilFinal);
        let (result, _) = apply_timeout(audit).await.unwrap();
        assert_eq!(result.abort_reason(), None);
        let members = result.members.unwrap();
        let listed: BTreeSet<_> = members.entries().iter().map(Hashable::digest).collect();
        let receipts = self.receipts.iter();
        let receipted: BTreeSet<_> = receipts
            .map(|receipt| receipt.statement.entry_digest)
            .collect();
        assert_eq!(members.count() as usize, self.receipts.len());
        assert!(listed == receipted, "the members differ from the receipts");
        assert!(result.sum.unwrap().values() == self.sum, "the sum is wrong");
    }
}
