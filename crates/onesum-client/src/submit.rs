//! Submits an update: chooses its round, prepares it, uploads it and checks the receipt.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::api::{CURRENT_ROUND_PATH, ErrorCode, build_update_path};
use onesum_protocol::{
    DeviceId, Digest, Hashable, ModelDigest, Receipt, RoundNumber, SELECT_ALL_PPM, SubmissionError,
    Update,
};
use onesum_runtime::run_blocking;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::reply::parse_receipt;
use crate::ticket::prepare_checked_upload;
use crate::update::{CheckedUpdate, check_update};
use crate::{
    BoundRound, Client, ClientError, DeviceStore, History, OpenRound, PreparedUpload, Progress,
    SubmitOptions, check_round_status,
};

/// The mean time between the requests of a device that expects to join a coming round. It bounds
/// how late the device notices an early close.
const POLL_INTERVAL: Duration = Duration::from_secs(3);

/// The mean time between the first requests of a device whose round awaits its model.
const MIN_MODEL_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Bounds one sleep, since the remaining time is one aggregator's unsigned claim.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(60);

/// Such a device also asks between one and two of these after the deadline.
const DEADLINE_POLL_DELAY: Duration = Duration::from_millis(250);

/// What the local caller learns from a submission.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct SubmitReport {
    /// The verified receipt.
    pub receipt: Receipt,
    /// Whether the update was scaled down to the task's `norm_bound`. Never send this to a server.
    pub is_clipped: bool,
}

impl Client {
    /// Submits `update` to one round, and returns its verified receipt.
    ///
    /// It is safe to call again with the same update after any error, cancellation or crash. In the
    /// same round, that ends with the receipt of whichever attempt was saved. In a later round it
    /// sends nothing, and [`ClientError::UpdateReused`] carries the receipt if there is one. An update
    /// with noise gets no receipt if [`SubmitOptions::round`] names a later round.
    pub async fn submit(
        &self,
        store: Arc<dyn DeviceStore>,
        update: impl Update + Send + 'static,
        options: &SubmitOptions,
    ) -> Result<Receipt, ClientError> {
        Ok(self
            .submit_with_report(store, update, options)
            .await?
            .receipt)
    }

    /// Like [`Self::submit`], and also reports whether the update was clipped.
    pub async fn submit_with_report(
        &self,
        store: Arc<dyn DeviceStore>,
        update: impl Update + Send + 'static,
        options: &SubmitOptions,
    ) -> Result<SubmitReport, ClientError> {
        let client = self.with_device(Arc::clone(&store));
        // The history may name an epoch that only the witness has.
        client.load_witness().await?;
        let (trust, reader, model) = (self.get_latest_trust(), Arc::clone(&store), options.model);
        let (update, checked, mut history) = run_blocking(move || {
            let checked = check_update(&trust.task, reader.device(), &update, model)?;
            Ok::<_, ClientError>((update, checked, reader.load_history()?))
        })
        .await?;
        // The mutex only makes the update shareable with the preparing thread.
        let (update, is_clipped) = (Arc::new(Mutex::new(update)), checked.is_clipped);
        loop {
            let result = client
                .submit_checked(
                    Arc::clone(&store),
                    Arc::clone(&update),
                    checked,
                    &history,
                    options,
                )
                .await;
            if let Err(
                ClientError::RoundPassed { .. }
                | ClientError::WrongModel { .. }
                | ClientError::ModelPending(_)
                | ClientError::UntrustedReceiptKey(_)
                | ClientError::Submission(SubmissionError::NotSelected(_))
                | ClientError::UpdateReused { receipt: None, .. },
            ) = result
            {
                // Another process may have saved the update since the history was loaded.
                let reader = Arc::clone(&store);
                let latest = run_blocking(move || reader.load_history()).await?;
                if latest != history {
                    history = latest;
                    continue;
                }
            }
            return result.map(|receipt| SubmitReport {
                receipt,
                is_clipped,
            });
        }
    }

    async fn submit_checked(
        &self,
        store: Arc<dyn DeviceStore>,
        update: Arc<Mutex<impl Update + Send + 'static>>,
        checked: CheckedUpdate,
        history: &History,
        options: &SubmitOptions,
    ) -> Result<Receipt, ClientError> {
        let (device_id, task) = (store.device().id(), &self.get_latest_trust().task);
        let (identity, model_digest) = (checked.identity, checked.model_digest);
        // Zero tensors belong to no round, so only a named round identifies a rerun.
        let first_attempt = history.find_first_attempt(checked.hash).or_else(|| {
            let round = options
                .round
                .filter(|_| identity.source_hash == Digest::default())?;
            history.find_zero_source(task.for_round(round).digest(), round)
        });
        // With noise, a lookup of the earlier receipt would tell the server that the tensors repeat.
        let private_round = options.round.filter(|_| update.lock().noise().is_some());
        let round = match first_attempt {
            None => self.choose_round(device_id, model_digest, options).await?,
            Some(first)
                if first.task_digest != task.for_round(first.round).digest()
                    || private_round.is_some_and(|round| round != first.round) =>
            {
                return Err(ClientError::UpdateReused {
                    round: first.round,
                    receipt: None,
                });
            }
            Some(first) => {
                let open = self.retry_during_outage(|| self.fetch_open_round()).await?;
                let requested_round = options.round.unwrap_or(open.round.number());
                if !first.is_in_round(open.round.descriptor_digest())
                    || requested_round != first.round
                {
                    let receipt = self.recover_receipt(first.round, device_id).await?;
                    return match receipt
                        .filter(|receipt| history.is_receipt_for(&receipt.statement, identity))
                    {
                        Some(receipt) if requested_round == first.round => Ok(receipt),
                        receipt => Err(ClientError::UpdateReused {
                            round: first.round,
                            receipt: receipt.map(Box::new),
                        }),
                    };
                }
                first.check_model(model_digest)?;
                open.with_model(model_digest)
            }
        };

        // Asking first saves an upload, and leaves a conflicting update unused for the next round.
        if history.has_attempt_in(round.task().digest(), round.number())
            && let Some(receipt) = self
                .retry_during_outage(|| self.fetch_receipt(round.number(), device_id))
                .await?
        {
            let history = run_blocking(move || store.load_history()).await?;
            return match history.is_receipt_for(&receipt.statement, identity) {
                true => Ok(receipt),
                false => Err(ClientError::ConflictingUpdate(Box::new(receipt))),
            };
        }

        let path = build_update_path(round.number(), device_id);
        let upload_size = round.task().layout().upload_size();
        (self.retry_during_outage(|| self.aggregators.check_body_limit(&path, upload_size)))
            .await?;
        self.aggregators.report_progress(Progress::Preparing {
            round: round.number(),
        });
        let upload =
            run_blocking(move || prepare_checked_upload(&*store, &round, &*update.lock(), checked))
                .await?;
        self.send_upload(&upload, true).await
    }

    /// Uploads an already prepared body, and returns the verified receipt of its entry.
    ///
    /// A device calls it [`with_device`](Self::with_device), so that a stored upload never goes to a
    /// service that is behind its witness. It then also gets the receipt of an earlier attempt with
    /// the same update.
    pub async fn upload(&self, upload: &PreparedUpload) -> Result<Receipt, ClientError> {
        self.send_upload(upload, false).await
    }

    /// Fetches the open round and checks its announcement against the trust file, and against the
    /// witness of the [device](Self::with_device).
    pub async fn fetch_open_round(&self) -> Result<OpenRound, ClientError> {
        loop {
            let witness = self.load_witness().await?;
            let parse = |status, body: &[u8]| {
                let open = OpenRound::verify_reply(&self.get_latest_trust(), status, body)?;
                open.check_witness(&mut witness.clone())?;
                Ok(open)
            };
            let open = (self.with_witness(witness.clone()))
                .fetch_best(
                    CURRENT_ROUND_PATH,
                    parse,
                    OpenRound::has_untrusted_receipt_key,
                )
                .await?;
            let Some(device) = self.device.clone() else {
                return Ok(open);
            };
            if let Some(round) = open.last_outcome_round() {
                self.check_witnessed_outcome(&witness, round).await?;
            }
            match run_blocking(move || open.record_progress(&*device).map(|()| open)).await {
                // Another process has advanced the witness since it was loaded.
                Err(ClientError::Rollback(_)) if self.load_witness().await? != witness => {}
                result => return result,
            }
        }
    }

    /// Fetches the verified receipt of whichever entry of the device is in `round`, if any is.
    ///
    /// For the [client's own device](Self::with_device), it uses the id that the device had then.
    pub async fn fetch_receipt(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
    ) -> Result<Option<Receipt>, ClientError> {
        use ErrorCode::{NoReceipt, RoundClosed, RoundFull};
        let device_id = self.resolve_device_id(round, device_id).await?;
        let parse = |status, body: &[u8]| {
            let trust = self.get_latest_trust();
            match check_round_status(&trust.task, round, status, body) {
                Ok(body) => parse_receipt(&trust, round, device_id, body).map(Some),
                Err(error) if matches!(error.code(), Some(NoReceipt | RoundClosed | RoundFull)) => {
                    Ok(None)
                }
                Err(error) => Err(error),
            }
        };
        let (aggregators, path) = (
            self.begin_operation().await?,
            build_update_path(round, device_id),
        );
        self.record_gap(aggregators.fetch(&path, parse).await).await
    }

    /// Returns the id under which the device that now has `device_id` joined `round`.
    async fn resolve_device_id(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
    ) -> Result<DeviceId, ClientError> {
        let Some(store) = self
            .device
            .clone()
            .filter(|store| store.device().id() == device_id)
        else {
            return Ok(device_id);
        };
        self.load_witness().await?;
        let history = run_blocking(move || store.load_history()).await?;
        let attempt = history.find_attempt_in(
            self.get_latest_trust().task.for_round(round).digest(),
            round,
        );
        Ok(attempt
            .and_then(|attempt| attempt.device_id)
            .unwrap_or(device_id))
    }

    async fn send_upload(
        &self,
        upload: &PreparedUpload,
        is_round_checked: bool,
    ) -> Result<Receipt, ClientError> {
        let aggregators = self.begin_operation().await?;
        let sending = aggregators.upload(
            &self.latest_trust,
            self.device.as_ref(),
            upload,
            is_round_checked,
        );
        let (receipt, ticket) = (self.record_gap(sending.await).await?, upload.ticket);
        match self.device.clone() {
            _ if receipt.statement.entry_digest == ticket.entry.digest() => Ok(receipt),
            Some(store) => run_blocking(move || ticket.accept_receipt(&*store, receipt)).await,
            None => Err(ClientError::ConflictingUpdate(Box::new(receipt))),
        }
    }

    /// Like [`Self::fetch_receipt`], but a round that has expired, is lost or is in a gap has no receipt.
    async fn recover_receipt(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
    ) -> Result<Option<Receipt>, ClientError> {
        match (self.retry_during_outage(|| self.fetch_receipt(round, device_id))).await {
            Err(error)
                if matches!(
                    error.code(),
                    Some(ErrorCode::ResultExpired | ErrorCode::OutcomeLost)
                ) =>
            {
                Ok(None)
            }
            Err(ClientError::RoundInGap(_)) => Ok(None),
            result => result,
        }
    }

    /// Waits for a round that selects the device and has time for the upload. Fails if that round
    /// announces another model than `model_digest`, or still awaits one after `retry_timeout`.
    async fn choose_round(
        &self,
        device_id: DeviceId,
        model_digest: ModelDigest,
        options: &SubmitOptions,
    ) -> Result<BoundRound, ClientError> {
        let uplink = options.uplink_bytes_per_second;
        if self.get_latest_trust().has_models == Some(true) && model_digest == ModelDigest::NONE {
            return Err(ClientError::ModelRequired);
        }
        let mut must_pace = options.pace;
        let mut model_wait = Duration::ZERO;
        // An update for a named round can join no other, and a caller that has waited expects to wait.
        let mut outlasts_outage = options.round.is_some();
        loop {
            let open = match std::mem::replace(&mut outlasts_outage, true) {
                true => self.retry_during_outage(|| self.fetch_open_round()).await?,
                false => self.fetch_open_round().await?,
            };
            let (round, is_selected) = (open.round.number(), open.round.is_selected(device_id));
            let is_usable = match options.round {
                Some(requested) if requested < round => {
                    return Err(ClientError::RoundPassed {
                        requested,
                        open: round,
                    });
                }
                Some(requested) => requested == round,
                None => {
                    open.has_time_for_upload(uplink) && (is_selected || !options.wait_for_selection)
                }
            };
            let delay = if !is_usable {
                self.aggregators.rotate_urls();
                draw_poll_delay(&open, options)
            } else if !is_selected {
                return Err(SubmissionError::NotSelected(round).into());
            } else if open.is_awaiting_model()
                && model_wait < self.aggregators.options.retry_timeout
            {
                // The intervals grow, since a device with the model is usually just ahead of the trainer.
                let interval = (model_wait / 2).clamp(MIN_MODEL_POLL_INTERVAL, POLL_INTERVAL);
                let delay = interval.mul_f64(0.5 + rand::random::<f64>());
                model_wait += delay;
                delay
            } else {
                let bound_round = open.bind_model(model_digest)?;
                if !std::mem::take(&mut must_pace) {
                    return Ok(bound_round);
                }
                open.draw_start_delay(uplink)
            };
            self.aggregators
                .report_progress(Progress::WaitingToStart { round, delay });
            sleep(delay).await;
        }
    }
}

/// Draws the time to the next request of a device that cannot use `open`.
///
/// The devices that wait for selection outnumber a cohort by the inverse of the selection rate, so
/// their intervals grow by that factor. The whole fleet then makes as many requests as one cohort,
/// until the intervals reach their limits.
fn draw_poll_delay(open: &OpenRound, options: &SubmitOptions) -> Duration {
    let selection_ppm = open.round.task().parameters().selection_ppm;
    let fleet_factor = match options.wait_for_selection && options.round.is_none() {
        true => f64::from(SELECT_ALL_PPM) / f64::from(selection_ppm),
        false => 1.0,
    };
    let jitter = rand::random::<f64>();
    let interval = POLL_INTERVAL
        .mul_f64(fleet_factor * (0.75 + jitter / 2.0))
        .min(MAX_POLL_INTERVAL);
    if interval < open.remaining {
        return interval;
    }
    let window = DEADLINE_POLL_DELAY
        .mul_f64(fleet_factor)
        .min(open.duration / 10)
        .min(MAX_POLL_INTERVAL);
    open.remaining + DEADLINE_POLL_DELAY + window.mul_f64(jitter)
}
