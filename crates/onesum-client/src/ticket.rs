//! An upload as separate steps, for a caller that sends the requests itself.
//!
//! Between any two steps the only state is the device store, the ticket and the body, so a process
//! that saved them can be killed and carry on.

use std::num::NonZeroUsize;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use onesum_protocol::api::{
    ENTRY_HEADER, ErrorCode, MODEL_HEADER, OFFSET_HEADER, Problem, build_update_path, encode_base64,
};
use onesum_protocol::{
    DecodeError, Device, Digest, Document, Entry, Hashable, ModelDigest, Receipt, Round,
    RoundNumber, Submission, SubmissionError, Task, Trust, Update, hash_update, legacy,
    prepare_submission_with_threads,
};
use onesum_tensors::EncodedValues;
use rand::rand_core::{CryptoRng, UnwrapErr};
use rand::rngs::SysRng;

use crate::hedged_rng::create_hedged_rng;
use crate::reply::parse_receipt;
use crate::update::{CheckedUpdate, check_update, compute_round_zcdp};
use crate::witness::check_upload;
use crate::{
    Attempt, AttemptStatus, ClientError, DeviceStore, FileError, RequestError, Settlement,
    UploadRound, check_round_status, keep_receipt, write_file_atomically,
};

/// Counts an upload's sends that got `overloaded` or `unavailable`. Aggregators ignore it. A load balancer
/// hashes it with the path, so that a refused device reaches another aggregator.
pub const ROUTE_HEADER: &str = "onesum-route";

const SEND_BUDGET_BODY_COUNT: u64 = 10;
const MIN_SEND_BUDGET_BYTES: u64 = 16 << 20;

/// Returns the byte count of failed sends after which no send of a body of `upload_size` bytes starts.
pub fn compute_send_budget(upload_size: usize) -> u64 {
    (upload_size as u64 * SEND_BUDGET_BODY_COUNT).max(MIN_SEND_BUDGET_BYTES)
}

/// Masks `update` for `round`, and ties it to that round. Blocks on the CPU and the disk.
///
/// `round` comes from [`OpenRound::bind_model`](crate::OpenRound::bind_model).
///
/// The attempt is durable in `store` before anything that could be sent is returned. Preparing the
/// same update again for the same round is safe; for any other it is
/// [`ClientError::UpdateReused`]. After any other error, such as [`ClientError::Rollback`] for a round
/// that is not after the device's witness, the update is still unused.
///
/// With noise, that error would reveal that the tensors repeat. The upload then holds the zero update
/// instead: see [`PreparedUpload::is_repeated`].
pub fn prepare_upload(
    store: &dyn DeviceStore,
    round: &impl UploadRound,
    update: &(impl Update + ?Sized),
) -> Result<PreparedUpload, ClientError> {
    prepare_upload_with_threads(store, round, update, NonZeroUsize::MIN)
}

/// Like [`prepare_upload`], on up to `thread_count` threads, which end before it returns.
pub fn prepare_upload_with_threads(
    store: &dyn DeviceStore,
    round: &impl UploadRound,
    update: &(impl Update + ?Sized),
    thread_count: NonZeroUsize,
) -> Result<PreparedUpload, ClientError> {
    let (task, model_digest) = (round.as_round().task(), round.as_round().model_digest());
    let checked = check_update(task, store.device(), update, model_digest)?;
    prepare_checked_upload(store, round, update, checked, thread_count)
}

/// Whether `update` already has an attempt, so that [`prepare_upload`] would not use it up. With noise the
/// answer must not depend on the tensors, so any attempt in `round` counts.
#[cfg(feature = "network")]
pub fn is_update_attempted(
    store: &dyn DeviceStore,
    round: &Round,
    update: &(impl Update + ?Sized),
) -> Result<bool, ClientError> {
    let checked = check_update(round.task(), store.device(), update, round.model_digest())?;
    let named_round = Some((round.task().digest(), round.number()));
    Ok((store
        .load_history()?
        .find_rerun_attempt(&checked, named_round))
    .is_some())
}

/// A masked update that is ready to send. Its ticket and body reveal nothing about the update.
#[derive(Clone, Debug)]
pub struct PreparedUpload {
    /// The request's path and headers.
    pub ticket: UploadTicket,
    /// The request's body.
    pub body: Bytes,
    /// Whether the update was scaled down to the task's `norm_bound`. Never send this to a server.
    pub is_clipped: bool,
    /// Whether this is the zero update with noise, in place of tensors that may be in another round. Never
    /// send this to a server.
    pub is_repeated: bool,
}

impl PreparedUpload {
    /// Wraps a submission that the caller prepared, and whose one-round rule the caller enforces.
    pub fn from_submission(round: &Round, submission: Submission) -> Self {
        Self {
            ticket: UploadTicket {
                round: round.number(),
                entry: submission.entry,
                model_digest: round.model_digest(),
                upload_size: submission.body.len() as u64,
            },
            body: submission.body.into(),
            is_clipped: submission.is_clipped,
            is_repeated: false,
        }
    }

    /// Writes the body to a file, for an HTTP stack that uploads in the background.
    pub fn write_body(&self, path: &Path) -> Result<(), FileError> {
        write_file_atomically(path, &self.body)
    }
}

/// Everything about an upload except its body. [`Document::to_bytes`] saves it across a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UploadTicket {
    /// The only round that the upload can join.
    pub round: RoundNumber,
    /// The signed entry.
    pub entry: Entry,
    /// The model that the entry signed.
    pub model_digest: ModelDigest,
    /// The size of the body. It is 0 in a ticket of a release before 0.5, which can only look up its receipt.
    pub upload_size: u64,
}

impl Document for UploadTicket {
    const NAME: &'static str = "upload ticket";
    const MAGIC: [u8; 4] = *b"1SUT";
    const VERSION: u8 = 3;

    fn to_bytes(&self) -> Vec<u8> {
        match self.entry.is_legacy() {
            true => {
                StoredTicket::<_, 2>((self.round, legacy::Entry(self.entry), self.model_digest))
                    .to_bytes()
            }
            false => StoredTicket::<_, { Self::VERSION }>(*self).to_bytes(),
        }
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.get(Self::MAGIC.len()) {
            Some(1) => {
                let (round, entry) = StoredTicket::<_, 1>::from_bytes(bytes)?.0;
                Ok(Self::from_legacy_entry(round, entry, ModelDigest::NONE))
            }
            Some(2) => {
                let (round, entry, model_digest) = StoredTicket::<_, 2>::from_bytes(bytes)?.0;
                Ok(Self::from_legacy_entry(round, entry, model_digest))
            }
            _ => Ok(StoredTicket::<_, { Self::VERSION }>::from_bytes(bytes)?.0),
        }
    }
}

/// The fields of one format version. A version 1 ticket has no model.
#[derive(BorshSerialize, BorshDeserialize)]
struct StoredTicket<T, const VERSION: u8>(T);

impl<T: BorshSerialize + BorshDeserialize, const VERSION: u8> Document
    for StoredTicket<T, VERSION>
{
    const NAME: &'static str = UploadTicket::NAME;
    const MAGIC: [u8; 4] = UploadTicket::MAGIC;
    const VERSION: u8 = VERSION;
}

/// What to do after a reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UploadStep {
    /// Nothing: the update is saved, and this is its verified receipt.
    Saved(Box<Receipt>),
    /// `PUT` the body from `offset` on, to the aggregator that replied.
    Send {
        /// The index of the first byte to send.
        offset: u64,
    },
    /// `GET` the same path at once: an earlier attempt may be this update's.
    LookUp,
    /// Wait, for `Retry-After` if the reply has it, then `GET` the same path at any aggregator.
    /// Do the same when a request ends without a reply. After [`RequestError::Rollback`], first
    /// `POST` its evidence to the aggregator that replied.
    Retry(RequestError),
}

impl UploadTicket {
    /// Builds the ticket of an upload that a release before 0.5 has stored.
    pub fn from_legacy_entry(
        round: RoundNumber,
        entry: legacy::Entry,
        model_digest: ModelDigest,
    ) -> Self {
        Self {
            round,
            entry: entry.0,
            model_digest,
            upload_size: 0,
        }
    }

    /// The path of the upload (`PUT`) and of its lookup (`GET`), after [`Trust::build_base_path`].
    pub fn build_path(&self) -> String {
        build_update_path(self.round, self.entry.device_id())
    }

    /// The headers for sending the body from `offset` on. A lookup uses those for offset 0.
    /// An upload also needs `Content-Length`, which HTTP stacks add themselves.
    pub fn build_headers(&self, offset: u64) -> Vec<(&'static str, String)> {
        if self.entry.is_legacy() {
            return Vec::new();
        }
        let mut headers = vec![(ENTRY_HEADER, encode_base64(&self.entry))];
        if self.model_digest != ModelDigest::NONE {
            headers.push((MODEL_HEADER, self.model_digest.to_string()));
        }
        headers.extend((offset > 0).then(|| (OFFSET_HEADER, offset.to_string())));
        headers
    }

    /// Interprets the reply to an upload or a lookup. May read `store`, and adds a receipt to it.
    ///
    /// [`ClientError::Refused`], [`ClientError::RoundInGap`] and [`ClientError::ConflictingUpdate`]
    /// are final, but confirm an [absence claim](RequestError::is_absence_claim) with the other
    /// aggregators. After [`ClientError::Reply`] only another aggregator is worth trying, unless it
    /// [suggests a new epoch](RequestError::suggests_new_epoch).
    pub fn interpret_reply(
        &self,
        trust: &Trust,
        store: &dyn DeviceStore,
        status: u16,
        body: &[u8],
    ) -> Result<UploadStep, ClientError> {
        match self.parse_reply(trust, status, body) {
            Ok(UploadStep::Saved(receipt)) => {
                keep_receipt(store, &trust.task, &receipt);
                Ok(UploadStep::Saved(Box::new(
                    self.accept_receipt(store, *receipt)?,
                )))
            }
            Ok(step @ UploadStep::Send { .. }) => match self.check_witness(&trust.task, store) {
                Err(ClientError::Rollback(error)) => Ok(UploadStep::Retry(error.into())),
                result => result.map(|()| step),
            },
            Ok(step) => Ok(step),
            // The stored prefix of a resumed upload may be at fault, and the aggregator has dropped it.
            Err(error) if error.is_retryable() || error.code() == Some(ErrorCode::WrongDigest) => {
                Ok(UploadStep::Retry(error))
            }
            Err(error) => {
                if error.is_size_refusal() {
                    store.record_settlement(&Settlement::SizeRefusal(self.entry.digest()))?;
                }
                Err(error.into())
            }
        }
    }

    /// Fails with [`ClientError::Rollback`] if the device has seen the round end since it prepared
    /// this upload. Only a reverted service would still take it.
    pub(crate) fn check_witness(
        &self,
        task: &Task,
        store: &dyn DeviceStore,
    ) -> Result<(), ClientError> {
        Ok(check_upload(
            &store.load_witness(task)?,
            task.id(),
            self.round,
        )?)
    }

    /// Never returns `Retry`. A receipt is for this device and round, but may be for any entry.
    pub(crate) fn parse_reply(
        &self,
        trust: &Trust,
        status: u16,
        body: &[u8],
    ) -> Result<UploadStep, RequestError> {
        let problem = match check_round_status(&trust.task, self.round, status, body) {
            Ok(body) => {
                let receipt = parse_receipt(trust, self.round, self.entry.device_id(), body)?;
                return Ok(UploadStep::Saved(Box::new(receipt)));
            }
            Err(RequestError::Problem(problem)) => problem,
            Err(RequestError::UnexpectedStatus(413)) => {
                return Err(RequestError::ProxyBodyLimit(self.upload_size as usize));
            }
            Err(error) => return Err(error),
        };
        // A request must carry at least one byte.
        let last_index = self.upload_size.saturating_sub(1);
        let offset = problem.received_bytes.unwrap_or(0).min(last_index);
        match problem.code {
            ErrorCode::NoReceipt | ErrorCode::WrongOffset | ErrorCode::IncompleteBody
                if self.entry.is_legacy() =>
            {
                let detail = format!(
                    "round {} closed when the task was migrated to another upload format",
                    self.round
                );
                Err(RequestError::Problem(Problem::new(
                    ErrorCode::RoundClosed,
                    detail,
                )))
            }
            ErrorCode::NoReceipt | ErrorCode::WrongOffset | ErrorCode::IncompleteBody => {
                Ok(UploadStep::Send { offset })
            }
            ErrorCode::ConflictingUpdate => Ok(UploadStep::LookUp),
            _ => Err(RequestError::Problem(problem)),
        }
    }

    /// Accepts the receipt of this entry, or of another attempt with the same update.
    pub(crate) fn accept_receipt(
        &self,
        store: &dyn DeviceStore,
        receipt: Receipt,
    ) -> Result<Receipt, ClientError> {
        let entry_digest = self.entry.digest();
        if receipt.statement.entry_digest == entry_digest {
            return Ok(receipt);
        }
        let history = store.load_history()?;
        match history.find_identity(entry_digest) {
            Some(identity) if history.is_receipt_for(&receipt.statement, identity) => Ok(receipt),
            _ => Err(ClientError::ConflictingUpdate(Box::new(receipt))),
        }
    }
}

pub(crate) fn prepare_checked_upload(
    store: &dyn DeviceStore,
    upload_round: &impl UploadRound,
    update: &(impl Update + ?Sized),
    checked: CheckedUpdate,
    thread_count: NonZeroUsize,
) -> Result<PreparedUpload, ClientError> {
    let round = &upload_round
        .as_round()
        .clone()
        .with_model(checked.model_digest);
    let checked = match checked.spec_digest == round.task().spec_digest() {
        true => checked,
        false => check_update(round.task(), store.device(), update, checked.model_digest)?,
    };
    let zcdp = (update.noise())
        .map(|noise| compute_round_zcdp(round.task(), noise))
        .transpose()?;
    let device = store.device();
    // The announcement can have shown that the credential's key is retired.
    if !round.task().accepts_credential(device.credential()) {
        return Err(ClientError::ForeignCredential);
    }
    let mut attempt = Attempt {
        task_digest: round.task().digest(),
        round: round.number(),
        descriptor_digest: Some(round.descriptor_digest()),
        update_hash: checked.hashes.update_hash,
        entry_digest: Digest::default(),
        model_digest: round.model_digest(),
        zcdp,
        has_zero_source: checked.has_zero_source(),
        noiseless_hash: checked.identity.noiseless_hash,
        device_id: Some(device.id()),
        tensor_hash: update.tensor_hash(),
        noisy_hash: checked.has_noise.then_some(checked.hashes.values_hash),
        is_repeated: false,
        is_evaluation: checked.hashes.is_evaluation,
        status: AttemptStatus::Prepared,
    };
    // It is drawn for every update with noise, or the delay before the upload would reveal a repetition.
    let zero_update = EncodedValues::draw_zero_update(update)
        .map(|values| (hash_update(device.signing_key(), &values), values));
    attempt.is_repeated =
        zero_update.is_some() && store.load_history()?.check_reuse(&attempt).is_err();
    loop {
        // A thread-local generator would repeat its output in the children of a process that forks.
        let rng = &mut UnwrapErr(SysRng);
        let submission = match zero_update.as_ref().filter(|_| attempt.is_repeated) {
            Some((hash, values)) => {
                prepare_hedged_submission(round, device, values, *hash, rng, thread_count)
            }
            None => prepare_hedged_submission(
                round,
                device,
                update,
                checked.hashes.values_hash,
                rng,
                thread_count,
            ),
        }?;
        attempt.entry_digest = submission.entry.digest();
        let add_round = |known: &mut _| upload_round.add_to_witness(known);
        match store.record_upload(round.task(), &add_round, attempt) {
            // Another process has used the update meanwhile, or a copy of the file has refused it.
            Err(
                ClientError::UpdateReused { .. }
                | ClientError::InconsistentModel { .. }
                | ClientError::StaleUpdate,
            ) if zero_update.is_some() && !attempt.is_repeated => attempt.is_repeated = true,
            result => {
                return result.map(|()| PreparedUpload {
                    is_clipped: checked.is_clipped,
                    is_repeated: attempt.is_repeated,
                    ..PreparedUpload::from_submission(round, submission)
                });
            }
        }
    }
}

fn prepare_hedged_submission(
    round: &Round,
    device: &Device,
    update: &(impl Update + ?Sized),
    update_hash: Digest,
    system_rng: &mut impl CryptoRng,
    thread_count: NonZeroUsize,
) -> Result<Submission, SubmissionError> {
    let rng = &mut create_hedged_rng(system_rng, device, round, update_hash);
    prepare_submission_with_threads(round, device, update, rng, thread_count)
}

#[cfg(test)]
mod tests {
    use onesum_protocol::testing::Fixture;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn a_header_repeats_only_if_the_randomness_and_every_input_do() {
        let fixture = Fixture::new(1);
        let prepare_header = |[seed, device_index, round, value]: [u64; 4]| {
            let (device, update) = (fixture.derive_device(device_index), [value as i32]);
            let round = fixture.derive_round(RoundNumber(round));
            let (hash, rng) = (
                onesum_protocol::hash_update(device.signing_key(), &update),
                &mut StdRng::seed_from_u64(seed),
            );
            let submission =
                prepare_hedged_submission(&round, &device, &update, hash, rng, NonZeroUsize::MIN);
            submission.unwrap().entry.header_digest
        };
        let first = prepare_header([1; 4]);
        assert_eq!(prepare_header([1; 4]), first);
        for changed_index in 0..4 {
            let mut inputs = [1; 4];
            inputs[changed_index] = 2;
            assert_ne!(prepare_header(inputs), first, "{inputs:?}");
        }
    }
}
