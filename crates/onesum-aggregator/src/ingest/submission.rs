//! A submitting device's calls: find the open round, upload, and look up the receipt.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::api::{CurrentRound, ErrorCode, OFFSET_HEADER, Problem, encode_base64};
use onesum_protocol::{DeviceId, Entry, Hashable, ModelDigest, Receipt, Round, RoundNumber};
use onesum_quorum::Quorum;
use onesum_state::WallClock;
use onesum_state::ledger::{LedgerView, Revocations};
use onesum_transport::BodyReader;
use parking_lot::Mutex;
use prometheus::Histogram;
use tokio::time::{Instant, sleep_until};

use super::admission::{Admission, Overload, ReplicaLoad};
use super::load::LoadMeter;
use super::pending::PendingVerdicts;
use super::staging::{StagedBody, Staging, StagingError};
use super::upload_groups::{GroupAdvisor, RoundProgress};
use super::validation::Validation;
use crate::announcements::Announcements;
use crate::commit::{CommitQueue, Membership, Pacing, Receipts, UploadFailure};
use crate::error::AggregatorError;
use crate::lifecycle::Unready;
use crate::readiness::Readiness;
use crate::request_error::{RequestError, RequestResult, StorageBudget, check_credential_expiry};
use crate::round::{RoundTimer, UploadLosses, get_deadline_ms};

/// Uploads make a node read the ledger once in this time for each node, so that the ledger's load does
/// not grow with the node count.
const READ_INTERVAL_PER_NODE: Duration = Duration::from_millis(2);

/// A body of this size takes a phone longer than the node's next periodic read of the ledger, so it starts
/// without a read of its own. If its device turns out to have a verdict, the staging's sweep ends it.
const MIN_LONG_BODY_BYTES: usize = 1 << 20;

/// The oldest view on which such a body starts. The periodic reads keep it younger.
const MAX_LONG_BODY_VIEW_AGE: Duration = Duration::from_secs(1);

pub(crate) struct Submissions {
    pub has_models: bool,
    /// Whether the memory budget has room for a member count and a count of revoked devices.
    pub has_memory_for: Box<dyn Fn(u64, u64) -> bool + Send + Sync>,
    pub view: Arc<LedgerView>,
    pub readiness: Arc<Readiness>,
    pub timer: Arc<RoundTimer>,
    pub announcements: Arc<Announcements>,
    pub revocations: Arc<Revocations>,
    pub admission: Arc<Admission>,
    pub load_meter: Arc<LoadMeter>,
    pub staging: Arc<Staging>,
    pub validation: Arc<Validation>,
    pub pending_verdicts: Arc<PendingVerdicts>,
    pub group_advisor: Mutex<GroupAdvisor>,
    pub losses: Arc<UploadLosses>,
    pub commit_queue: Arc<CommitQueue>,
    pub pacing: Pacing,
    pub quorum: Quorum,
    pub receipts: Receipts,
    pub receipt_seconds: Histogram,
    pub wall_clock: WallClock,
}

/// The bytes of an upload that one request carries.
#[derive(Clone, Copy)]
pub(crate) struct RequestExtent {
    pub offset: usize,
    /// `None` for a chunked request, of which nothing is read past the end of the upload.
    pub length: Option<usize>,
}

impl RequestExtent {
    /// Requires it to be exactly the rest of an upload of `upload_size` bytes.
    fn check_size(self, upload_size: usize) -> RequestResult<()> {
        if self.offset >= upload_size {
            let detail = format!("the {OFFSET_HEADER} header is not below {upload_size}");
            return Err(RequestError::new(ErrorCode::BadRequest, detail));
        }
        match (self.length, upload_size - self.offset) {
            (Some(length), expected_length) if length != expected_length => {
                let detail = format!("Content-Length is {length}; expected {expected_length}");
                Err(RequestError::new(ErrorCode::WrongLength, detail))
            }
            _ => Ok(()),
        }
    }
}

impl Submissions {
    /// After a deadline this waits for the close, so that it names a round that takes uploads.
    pub async fn describe_open_round(&self) -> RequestResult<CurrentRound> {
        self.readiness.check_readiness()?;
        let head = self.timer.wait_for_intake(&self.view).await;
        let head = head.or_else(|| self.view.head()).ok_or(Unready::Starting)?;
        let round = head.find_presented_round();
        let announced = (self.announcements.get(round)).ok_or(Unready::NotAnnounced)?;
        let duration_ms = get_deadline_ms(&head);
        let remaining_ms = self.timer.estimate_min_remaining_ms(&head);
        let progress = RoundProgress {
            round,
            member_count: (self.view.get_log(round)).map_or(0, |log| log.count_members()),
            upload_size: announced.round.upload_size(),
            duration: Duration::from_millis(duration_ms),
            remaining: Duration::from_millis(remaining_ms),
        };
        Ok(CurrentRound {
            round,
            duration_ms,
            remaining_ms,
            upload_group_count: self.group_advisor.lock().compute_group_count(progress),
            model_digest: head.get_model(head.open_round()),
            announcement: announced.encoded.clone(),
            receipt_key: self.receipts.receipt_key.public_key(),
            last_outcome: head.last_certificate().map(encode_base64),
            policy_version: head.trust.policy_version(),
            confirmation_nonce: head.find_confirmation_nonce(),
        })
    }

    /// Returns the device's receipt. Without one, the error counts the staged bytes of `entry`.
    pub async fn look_up_receipt(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
        entry: Option<&Entry>,
    ) -> RequestResult<Receipt> {
        self.readiness.check_started()?;
        let membership = self.receipts.find_current_membership(round, device_id);
        resolve_membership(self.readiness.apply_timeout(membership).await??, round)?.ok_or_else(
            || {
                let received_bytes = self.count_held_bytes(round, device_id, entry);
                let detail = format!("round {round} is open and has no update of this device");
                (Problem::new(ErrorCode::NoReceipt, detail)
                    .with_received_bytes(received_bytes as u64))
                .into()
            },
        )
    }

    /// A complete body counts as one byte short, since the request that asks for its verdict must
    /// carry a byte.
    fn count_held_bytes(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
        entry: Option<&Entry>,
    ) -> usize {
        match self.pending_verdicts.find_upload(round, device_id) {
            Some(pending) if entry.is_none_or(|entry| *entry == pending.entry) => {
                pending.upload_size - 1
            }
            _ => self.staging.count_received_bytes(round, device_id, entry),
        }
    }

    /// Takes the rest of the upload of `entry`, and returns its receipt. Everything that can be
    /// refused without the body is refused before `body` is read. `has_handshake_backlog` says that the server
    /// is keeping new connections out for lack of CPU time.
    pub async fn submit_update(
        &self,
        round: RoundNumber,
        entry: &Entry,
        model: ModelDigest,
        extent: RequestExtent,
        has_handshake_backlog: bool,
        body: BodyReader<'_>,
    ) -> RequestResult<Receipt> {
        self.readiness.check_started()?;
        let (requested_at, budget) = (Instant::now(), &mut StorageBudget::default());
        if self
            .view
            .head()
            .is_none_or(|head| round > head.open_round() || head.get_model(round) != model)
        {
            // The device may have learned of the round or its model from a node with a later view.
            budget.apply_timeout(self.view.refresh()).await??;
        }
        if self
            .view
            .head()
            .is_some_and(|head| round > head.open_round())
        {
            // A restored ledger may lack a round in which the device has a receipt.
            let membership = (self.receipts).find_current_membership(round, entry.device_id());
            self.readiness.apply_budget(budget, membership).await??;
        }
        if let Some(pending) = self.pending_verdicts.find_upload(round, entry.device_id()) {
            (self
                .readiness
                .apply_budget(budget, pending.ended.cancelled()))
            .await?;
        }
        // No upload starts after the deadline. Its refusal waits for the close, since until then the
        // round may be extended, or another node may commit an earlier attempt of the device.
        let is_open = self
            .view
            .head()
            .is_some_and(|head| head.open_round() == round);
        let is_overdue = is_open && self.timer.wait_for_intake(&self.view).await.is_none();
        if let Some(receipt) = self.find_receipt(round, entry, budget).await? {
            return Ok(receipt);
        }
        self.check_model(round, model)?;
        // A small upload takes its CPU time at once, and so delays the next handshake. That limits the load as
        // a refusal for congestion would, without wasting a handshake.
        let is_paced = has_handshake_backlog
            && (self.view.head()).is_some_and(|head| head.upload_size < MIN_LONG_BODY_BYTES);
        // A read of the ledger would be most of the cost of a refusal.
        self.check_admission(round, entry.device_id(), is_paced, |upload_count| {
            self.admission.check_room(upload_count)
        })?;
        let since = requested_at - self.choose_max_view_age(extent);
        if let Some(receipt) = self.find_receipt_since(since, round, entry, budget).await? {
            return Ok(receipt);
        }
        let announced = self.announcements.get(round).ok_or(Unready::NotAnnounced)?;
        extent.check_size(announced.round.upload_size())?;
        // These precede the entry's signatures, which cost more.
        (self.check_member_memory(round)).map_err(|error| self.prefer_outage(error))?;
        let arrival = self.check_admission(round, entry.device_id(), is_paced, |upload_count| {
            self.admission.try_admit(entry.device_id(), upload_count)
        })?;
        let round_with_model = announced.round.clone().with_model(model);
        (round_with_model.validate_entry(entry)).map_err(Problem::from)?;
        let task = announced.round.task();
        if let Err(error) = check_credential_expiry(task, &entry.credential, &self.wall_clock) {
            let receipt = self.find_receipt_since(requested_at, round, entry, budget);
            return receipt.await?.ok_or(error);
        }
        if let Some(receipt) = self.check_revocation(round, entry, budget).await? {
            return Ok(receipt);
        }
        self.readiness.check_readiness()?;
        if is_overdue {
            let detail =
                format!("round {round} is past its deadline, and not yet closed or extended");
            return Err(RequestError::new(ErrorCode::Unavailable, detail));
        }

        let upload = match self
            .stage_body(&round_with_model, entry, extent.offset, body)
            .await
            .inspect_err(|error| {
                if !matches!(error, StagingError::WrongOffset { .. }) {
                    (self.admission).record_failed_upload(round, entry.device_id());
                }
            }) {
            Ok(upload) => upload,
            Err(error @ StagingError::Evicted(_)) => {
                return self
                    .find_receipt(round, entry, budget)
                    .await?
                    .ok_or_else(|| error.into());
            }
            Err(error @ StagingError::Overloaded) => {
                return Err(self.refuse_upload(round, entry.device_id(), error));
            }
            Err(error @ (StagingError::Suspended | StagingError::Spill(_))) => {
                self.losses.record_loss();
                return Err(error.into());
            }
            Err(error) => return Err(error.into()),
        };
        drop(arrival);
        self.check_member_memory(round)?;
        let received_at = Instant::now();
        self.readiness
            .apply_budget(
                budget,
                self.validate_and_commit(round_with_model, *entry, upload),
            )
            .await??;
        let Some(receipt) = self.find_receipt(round, entry, budget).await? else {
            // Only a revocation ends an upload without an answer in the log.
            let detail =
                "the device was revoked and reinstated during this upload; upload it again";
            return (self.check_revocation(round, entry, budget).await?)
                .ok_or_else(|| RequestError::new(ErrorCode::Unavailable, detail));
        };
        self.receipt_seconds
            .observe(received_at.elapsed().as_secs_f64());
        Ok(receipt)
    }

    fn choose_max_view_age(&self, extent: RequestExtent) -> Duration {
        let upload_size = self.view.head().map_or(0, |head| head.upload_size);
        match upload_size.saturating_sub(extent.offset) {
            MIN_LONG_BODY_BYTES.. => MAX_LONG_BODY_VIEW_AGE,
            _ => Duration::ZERO,
        }
    }

    /// [`Self::find_receipt`] in a view with every batch that any node had committed at `time`. An unready
    /// node returns `None`.
    async fn find_receipt_since(
        &self,
        time: Instant,
        round: RoundNumber,
        entry: &Entry,
        budget: &mut StorageBudget,
    ) -> RequestResult<Option<Receipt>> {
        if self.readiness.check_readiness().is_err() {
            return Ok(None);
        }
        (budget.apply_timeout(self.read_ledger_since(time))).await??;
        self.find_receipt(round, entry, budget).await
    }

    async fn read_ledger_since(&self, time: Instant) -> Result<(), AggregatorError> {
        if let Some(head) = self.view.head() {
            if head.read_at > time {
                return Ok(());
            }
            sleep_until(head.read_at + READ_INTERVAL_PER_NODE * self.count_nodes() as u32).await;
        }
        self.view.read_since(time).await?;
        Ok(())
    }

    /// The future resolves when the upload has a verdict or can get none. Dropping it cancels nothing.
    fn validate_and_commit(
        &self,
        round: Round,
        entry: Entry,
        body: StagedBody,
    ) -> impl Future<Output = Result<(), UploadFailure>> + use<> {
        let (pending, done) = self.commit_queue.register_upload(round.number(), entry);
        let guard = self.pending_verdicts.register_upload(&round, entry);
        let commit_interval = self.pacing.compute_interval(self.count_nodes());
        let window_guard = self.admission.track_verdict(commit_interval);
        let mut min_duration = self.quorum.estimate_round_trip();
        let batching_interval = (self.pacing)
            .compute_batching_interval(self.count_nodes(), self.quorum.estimate_batch_latency());
        let (view, queue) = (Arc::clone(&self.view), Arc::clone(&self.commit_queue));
        let (losses, validation) = (Arc::clone(&self.losses), Arc::clone(&self.validation));
        let (admission, quorum) = (Arc::clone(&self.admission), self.quorum.clone());
        let task = tokio::spawn(async move {
            let received_at = Instant::now();
            let checked = validation.validate_upload(&round, entry, body).await;
            let checked_at = Instant::now();
            match checked {
                Ok(Ok(upload)) => {
                    let batching_time = queue.push_validated(pending, upload).await;
                    min_duration += batching_time.min(batching_interval);
                }
                Ok(Err(reason)) => queue.push_refused(pending, reason),
                Err(failure) => pending.reply.fail(failure),
            }
            let certified_at = Instant::now();
            if view.is_round_open(round.number()) {
                let view_age = view.head().map(|head| head.read_at.elapsed());
                admission.record_view_age(view_age.unwrap_or_default());
                admission.record_replica_load(ReplicaLoad {
                    batch_latency: quorum.estimate_batch_latency(),
                    has_waiting_batch: quorum.count_waiting_batches() > 0,
                });
                window_guard.record_validation(min_duration);
            } else {
                window_guard.abandon_upload();
            }
            let result = done.await.inspect_err(|failure| match failure {
                UploadFailure::Lost => losses.record_loss(),
                _ => admission.record_failed_upload(round.number(), entry.device_id()),
            });
            drop((guard, window_guard));
            tracing::debug!(
                target: "timing",
                task = %round.task().id(),
                round = %round.number(),
                check_ms = (checked_at - received_at).as_millis() as u64,
                certify_ms = (certified_at - checked_at).as_millis() as u64,
                commit_ms = certified_at.elapsed().as_millis() as u64,
                "upload ended"
            );
            result
        });
        async { task.await.unwrap_or(Err(UploadFailure::Lost)) }
    }

    /// Calls `admit` with the node's uploads in progress, unless the device holds a slot, and so was admitted before.
    fn check_admission<T: Default>(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
        is_paced: bool,
        admit: impl FnOnce(usize) -> Result<T, Overload>,
    ) -> RequestResult<T> {
        if self.staging.has_open_upload(round, device_id) {
            return Ok(T::default());
        }
        // Congestion is the fault of the tasks that upload most, so only they are refused for it.
        let upload_count = match !is_paced && self.staging.get_quota().has_mean_share() {
            true => self.load_meter.measure_load().upload_count,
            false => 0,
        };
        admit(upload_count).map_err(|overload| {
            self.staging.record_refusal();
            self.prefer_outage(self.refuse_upload(round, device_id, overload))
        })
    }

    /// A device retries `overloaded` until the round closes, which an outage prevents.
    fn prefer_outage(&self, overload: RequestError) -> RequestError {
        (self.readiness.check_readiness().err()).map_or(overload, Into::into)
    }

    /// A member cannot be dropped, so the room for it and for the uploads that await their verdict is
    /// checked first. Every other node is taken to have as many of those as this one. Incomplete
    /// uploads do not count, since stalled ones would exclude all others.
    fn check_member_memory(&self, round: RoundNumber) -> RequestResult<()> {
        // Only a finished round has no log, and it gains no member.
        let Ok(log) = self.view.get_log(round) else {
            return Ok(());
        };
        let pending_count = self.pending_verdicts.count_uploads();
        // Only the floor is guaranteed, so one upload at a time must be able to reach it.
        let is_underfilled = (self.view.head()).is_some_and(|head| {
            log.count_members()
                < head
                    .trust
                    .task
                    .for_round(round)
                    .parameters()
                    .min_member_count
        });
        let upload_count = match (pending_count, is_underfilled) {
            (0, true) => 0,
            _ => (pending_count + 1) * self.count_nodes(),
        };
        let member_count = log.count_members();
        let expected_count = u64::from(member_count) + upload_count as u64;
        let revoked_count = self.revocations.count_devices() as u64;
        if (self.has_memory_for)(expected_count, revoked_count) {
            return Ok(());
        }
        self.losses.record_loss();
        let detail = format!(
            "the aggregator's memory budget has no room for more than the {member_count} members of round {round}"
        );
        Err(RequestError::new(ErrorCode::Overloaded, detail))
    }

    fn count_nodes(&self) -> usize {
        self.view.head().map_or(1, |head| head.nodes.len().max(1))
    }

    fn refuse_upload(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
        cause: impl ToString,
    ) -> RequestError {
        self.losses.record_loss();
        // The client's jitter may double the delay, and the other half is for the upload.
        let remaining_ms =
            (self.view.head()).map_or(0, |head| self.timer.estimate_min_remaining_ms(&head));
        let max_delay = Duration::from_millis(remaining_ms / 4);
        let delay = match self.staging.is_next_for_slot(round, device_id) {
            true => Duration::ZERO,
            false => self.admission.schedule_retry(max_delay),
        };
        RequestError {
            retry_after: Some(delay),
            ..RequestError::new(ErrorCode::Overloaded, cause)
        }
    }

    /// This is the only check of an upload's model, since a round's model never changes.
    fn check_model(&self, round: RoundNumber, model: ModelDigest) -> RequestResult<()> {
        let head = self.view.head().ok_or(Unready::Starting)?;
        let (code, detail) = match head.resolve_model(round, self.has_models) {
            Some(expected) if model == expected => return Ok(()),
            Some(expected) => (
                ErrorCode::WrongModel,
                format!("the upload names model {model}, but round {round} has model {expected}"),
            ),
            None if model == ModelDigest::NONE => (
                ErrorCode::WrongModel,
                "the upload names no model, but every round of this task has one".to_owned(),
            ),
            None => (
                ErrorCode::ModelPending,
                format!("the trainer has not yet assigned a model to round {round}"),
            ),
        };
        Err(RequestError::new(code, detail))
    }

    /// Returns `None` unless the device is revoked. A revoked device gets the receipt of an attempt
    /// that any node committed before the revocation, or else a refusal.
    async fn check_revocation(
        &self,
        round: RoundNumber,
        entry: &Entry,
        budget: &mut StorageBudget,
    ) -> RequestResult<Option<Receipt>> {
        let check = async {
            let is_revoked = async || {
                let version = self.view.head().and_then(|head| head.revocations_version);
                let revoked =
                    (self.revocations).find_revoked_devices(vec![entry.device_id()], version);
                revoked.await.map(|device_ids| !device_ids.is_empty())
            };
            if !is_revoked().await? {
                return Ok(None);
            }
            self.revocations.enforce_changes(&self.view).await?;
            // The view may lack a batch that precedes the revocation, or a later reinstatement.
            (self
                .receipts
                .find_current_membership(round, entry.device_id()))
            .await?;
            let is_still_revoked = is_revoked().await?;
            match self.wait_for_receipt(round, entry).await? {
                None if is_still_revoked => {
                    let detail = "the operator has revoked this device";
                    Err(RequestError::new(ErrorCode::Revoked, detail))
                }
                receipt => Ok(receipt),
            }
        };
        self.readiness.apply_budget(budget, check).await?
    }

    async fn stage_body(
        &self,
        round: &Round,
        entry: &Entry,
        offset: usize,
        body: BodyReader<'_>,
    ) -> Result<StagedBody, StagingError> {
        let writer = self.staging.open_writer(round, entry, offset).await?;
        writer.receive(body).await
    }

    /// Returns the receipt of `entry`, `None` if it may still get one, or the reason it cannot.
    async fn find_receipt(
        &self,
        round: RoundNumber,
        entry: &Entry,
        budget: &mut StorageBudget,
    ) -> RequestResult<Option<Receipt>> {
        let receipt = self.wait_for_receipt(round, entry);
        self.readiness.apply_budget(budget, receipt).await?
    }

    /// [`Self::find_receipt`] without a timeout.
    async fn wait_for_receipt(
        &self,
        round: RoundNumber,
        entry: &Entry,
    ) -> RequestResult<Option<Receipt>> {
        let membership = self.receipts.find_membership(round, entry.device_id());
        match resolve_membership(membership.await?, round)? {
            Some(receipt) if receipt.statement.entry_digest != entry.digest() => {
                Err(RequestError::new(
                    ErrorCode::ConflictingUpdate,
                    format!("round {round} already has a different update of this device"),
                ))
            }
            receipt => Ok(receipt),
        }
    }
}

fn resolve_membership(
    membership: Membership,
    round: RoundNumber,
) -> RequestResult<Option<Receipt>> {
    let (code, state) = match membership {
        Membership::Member(receipt) => return Ok(Some(*receipt)),
        Membership::Undecided => return Ok(None),
        Membership::Expired => return Err(RequestError::from_expired_round(round)),
        Membership::Refused(reason) => {
            let detail = format!("round {round} refused this device's upload: {reason}");
            return Err(RequestError::new(ErrorCode::InvalidUpload, detail));
        }
        Membership::Closed => (ErrorCode::RoundClosed, "closed without this device"),
        Membership::Full => (
            ErrorCode::RoundFull,
            "reached max_clients without this device",
        ),
        Membership::NotOpen => (ErrorCode::RoundNotOpen, "has not opened"),
    };
    Err(RequestError::new(code, format!("round {round} {state}")))
}

impl From<UploadFailure> for RequestError {
    fn from(failure: UploadFailure) -> Self {
        let code = match failure {
            UploadFailure::Damaged => ErrorCode::WrongDigest,
            UploadFailure::Envelopes => ErrorCode::StaleRoundKeys,
            UploadFailure::Entry => ErrorCode::InvalidEntry,
            UploadFailure::Lost | UploadFailure::Undecided => ErrorCode::Unavailable,
        };
        Self::new(code, failure)
    }
}

impl From<StagingError> for RequestError {
    fn from(error: StagingError) -> Self {
        let (code, received_bytes) = match error {
            StagingError::Spill(cause) => return AggregatorError::Staging(cause).into(),
            StagingError::Overloaded | StagingError::Suspended => (ErrorCode::Overloaded, None),
            StagingError::WrongOffset { received_bytes } => {
                (ErrorCode::WrongOffset, Some(received_bytes as u64))
            }
            StagingError::Incomplete { received_bytes } => {
                (ErrorCode::IncompleteBody, Some(received_bytes as u64))
            }
            StagingError::Evicted(_) => (ErrorCode::IncompleteBody, Some(0)),
            StagingError::Superseded => (ErrorCode::Superseded, None),
        };
        Problem {
            received_bytes,
            ..Problem::new(code, error)
        }
        .into()
    }
}
