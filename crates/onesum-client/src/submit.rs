//! Submits an update: chooses its round, prepares it, uploads it and checks the receipt.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::api::{CURRENT_ROUND_PATH, ErrorCode, build_update_path};
use onesum_protocol::{
    DeviceId, Hashable, ModelDigest, Receipt, Round, RoundNumber, SELECT_ALL_PPM, SubmissionError,
    Update,
};
use onesum_runtime::run_blocking;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::network::Reply;
use crate::reply::parse_receipt;
use crate::ticket::prepare_checked_upload;
use crate::update::{CheckedUpdate, check_update_in_any_spec, is_shape_error};
use crate::{
    BoundRound, BudgetError, Client, ClientError, DeviceStore, History, MAX_SETTLEMENT_TIME,
    OpenRound, PreparedUpload, Progress, SubmitOptions, UploadGroup, check_round_status,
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

/// How often one submission prepares its update again, because replicas have replaced its round keys.
const MAX_REPREPARATION_COUNT: u32 = 2;

/// What the local caller learns from a submission.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct SubmitReport {
    /// The verified receipt.
    pub receipt: Receipt,
    /// Whether the update was scaled down to the task's `norm_bound`. Never send this to a server.
    pub is_clipped: bool,
    /// Whether the round has the zero update with noise, in place of tensors that may be in another round.
    /// Never send this to a server.
    pub is_repeated: bool,
}

/// Where a submission stands before its upload.
enum Preparation {
    /// An earlier attempt has this receipt.
    Saved(Receipt),
    Prepared(PreparedUpload),
    /// Another process has seen the chosen round end.
    Overtaken,
}

impl Client {
    /// Submits `update` to one round, and returns its verified receipt.
    ///
    /// It is safe to call again with the same update after any error, cancellation or crash. In the
    /// same round, that ends with the receipt of whichever attempt was saved. In a later round it
    /// sends nothing, and [`ClientError::UpdateReused`] carries the receipt if there is one.
    ///
    /// With noise, absence from that later round would reveal that the tensors repeat, so it gets the zero
    /// update instead. Only the very same values without [`SubmitOptions::round`] count as a rerun there.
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

    /// Like [`Self::submit`], and also reports whether the update was clipped or repeated.
    pub async fn submit_with_report(
        &self,
        store: Arc<dyn DeviceStore>,
        update: impl Update + Send + 'static,
        options: &SubmitOptions,
    ) -> Result<SubmitReport, ClientError> {
        let client = self.with_device(Arc::clone(&store));
        // An update for a named round can join no other, so the requests before its choice must not give up either.
        let finder = match options.round {
            Some(_) => client.with_outage_timeout(),
            None => client.clone(),
        };
        // The history may name an epoch that only the witness has.
        finder.load_witness().await?;
        // A rotation that this device has not seen may have added the key of its credential.
        if !(self.get_latest_trust().task).accepts_credential(store.device().credential()) {
            finder.fetch_epochs().await?;
        }
        // The mutex only makes the update shareable with the preparing thread.
        let update = Arc::new(Mutex::new(update));
        let check_specs = || {
            let (trust, store, update, model) = (
                self.get_latest_trust(),
                Arc::clone(&store),
                Arc::clone(&update),
                options.model,
            );
            run_blocking(move || {
                check_update_in_any_spec(&trust.task, store.device(), &*update.lock(), model)
            })
        };
        let checked = match check_specs().await {
            Err(error @ (ClientError::Update(_) | ClientError::ForeignSchema)) => {
                // An outage does not make an update of a later spec invalid. Only a caller that names a round
                // waits for its end, and any other gets an error about its values without a connection.
                if let Err(outage) = finder.try_refresh_specs().await
                    && (options.round.is_some() || is_shape_error(&error))
                {
                    return Err(outage);
                }
                // Another call on this client may also have fetched the specs since the check.
                check_specs().await
            }
            result => result,
        }?;
        let (mut history, mut is_clipped) = (load_history(&store).await?, checked.is_clipped);
        let mut repreparation_count = 0;
        let receipt = loop {
            let (writer, update) = (Arc::clone(&store), Arc::clone(&update));
            match (client.prepare_checked(writer, update, checked, &history, options)).await {
                Ok(Preparation::Saved(receipt)) => break receipt,
                Ok(Preparation::Prepared(upload)) => {
                    is_clipped = upload.is_clipped;
                    match client.send_upload(&upload, true).await {
                        Err(error)
                            if error.code() == Some(ErrorCode::StaleRoundKeys)
                                && repreparation_count < MAX_REPREPARATION_COUNT =>
                        {
                            repreparation_count += 1;
                            client.aggregators.rotate_urls();
                            history = load_history(&store).await?;
                        }
                        result => break result?,
                    }
                }
                Ok(Preparation::Overtaken) => history = load_history(&store).await?,
                Err(error) => {
                    // Another process may have saved the update since the history was loaded, or an
                    // outcome may have voided its attempt.
                    let latest = load_history(&store).await?;
                    if latest == history {
                        return Err(error);
                    }
                    let has_new_attempt = latest.attempts().len() > history.attempts().len();
                    history = latest;
                    // It has drawn other noise, and its tensors must not decide the requests.
                    if checked.has_noise
                        && has_new_attempt
                        && options.round.is_none()
                        && history.find_rerun_attempt(&checked, None).is_none()
                        && let Some(last) = history.attempts().last()
                        && last.task_digest == client.get_latest_trust().task.digest()
                    {
                        let lookup = client.fetch_receipt(last.round, store.device().id()).await;
                        let is_own = |receipt: &Receipt| {
                            history.is_receipt_for(&receipt.statement, checked.identity)
                        };
                        break lookup.ok().flatten().filter(is_own).ok_or(error)?;
                    }
                }
            }
        };
        if checked.has_noise {
            history = load_history(&store).await?;
        }
        let entry_digest = receipt.statement.entry_digest;
        Ok(SubmitReport {
            receipt,
            is_clipped,
            is_repeated: history.is_repeated(entry_digest),
        })
    }

    async fn prepare_checked(
        &self,
        store: Arc<dyn DeviceStore>,
        update: Arc<Mutex<impl Update + Send + 'static>>,
        checked: CheckedUpdate,
        history: &History,
        options: &SubmitOptions,
    ) -> Result<Preparation, ClientError> {
        let (device_id, task) = (store.device().id(), &self.get_latest_trust().task);
        let (identity, model_digest) = (checked.identity, checked.model_digest);
        let named_round = (options.round).map(|round| (task.for_round(round).digest(), round));
        let round = match history.find_rerun_attempt(&checked, named_round) {
            None => {
                let history = checked.has_noise.then_some(history);
                (self.choose_round(device_id, model_digest, history, options)).await?
            }
            Some(first) if first.task_digest != task.for_round(first.round).digest() => {
                return Err(ClientError::UpdateReused {
                    round: first.round,
                    receipt: None,
                });
            }
            Some(first) => {
                // A retired task has no open round, but keeps its receipts.
                let open = match self.retry_during_outage(|| self.fetch_open_round()).await {
                    Err(error) if error.code() != Some(ErrorCode::TaskRetired) => {
                        return Err(error);
                    }
                    result => result,
                };
                let open_round = open.as_ref().ok().map(|open| &open.round);
                let is_requested =
                    options.round.or(open_round.map(Round::number)) == Some(first.round);
                if !is_requested
                    || !open_round.is_some_and(|round| first.is_in_round(round.descriptor_digest()))
                {
                    // An abort frees the update for the named round. The caller starts again if the history changes.
                    if first.is_exact_training_result()
                        && options.round.is_some_and(|round| round > first.round)
                        && open_round.is_some_and(|round| round.number() > first.round)
                    {
                        self.settle_attempt(first).await;
                    }
                    let is_named = options.round == Some(first.round);
                    let receipt = (self.recover_receipt(first.round, device_id, is_named)).await?;
                    let is_own = (receipt.as_ref()).is_some_and(|receipt| {
                        history.is_receipt_for(&receipt.statement, identity)
                    });
                    return match receipt {
                        Some(receipt) if is_own && is_requested => Ok(Preparation::Saved(receipt)),
                        Some(receipt) if !is_own && checked.has_noise && is_named => {
                            Err(ClientError::ConflictingUpdate(Box::new(receipt)))
                        }
                        _ if first.is_freed()
                            || (!first.get_hashes().overlaps(checked.hashes)
                                && checked.has_noise) =>
                        {
                            Err(ClientError::RoundPassed {
                                requested: first.round,
                                open: open?.round.number(),
                            })
                        }
                        receipt => Err(ClientError::UpdateReused {
                            round: first.round,
                            receipt: receipt.filter(|_| is_own).map(Box::new),
                        }),
                    };
                }
                first.check_model(model_digest)?;
                open?.with_model(model_digest)
            }
        };

        // Asking first saves an upload, and leaves a conflicting update unused for the next round.
        if history.has_attempt_in(round.task().digest(), round.number())
            && let Some(receipt) = self
                .retry_during_outage(|| self.fetch_receipt(round.number(), device_id))
                .await?
        {
            let history = load_history(&store).await?;
            return match history.is_receipt_for(&receipt.statement, identity) {
                true => Ok(Preparation::Saved(receipt)),
                false => Err(ClientError::ConflictingUpdate(Box::new(receipt))),
            };
        }

        let path = build_update_path(round.number(), device_id);
        let upload_size = round.upload_size();
        (self.retry_during_outage(|| self.aggregators.check_body_limit(&path, upload_size)))
            .await?;
        self.aggregators.report_progress(Progress::Preparing {
            round: round.number(),
        });
        let (number, thread_count) = (round.number(), options.thread_count);
        let prepare =
            move || prepare_checked_upload(&*store, &round, &*update.lock(), checked, thread_count);
        match run_blocking(prepare).await {
            // The round has passed the same check when it was chosen.
            Err(ClientError::Rollback(_)) => Ok(Preparation::Overtaken),
            // A round that has just closed may be refunded. The caller starts again if the history changes.
            Err(error @ ClientError::PrivacyBudget(BudgetError::Exceeded { .. })) => {
                (self.settle_attempts(number, number, MAX_SETTLEMENT_TIME)).await?;
                Err(error)
            }
            result => result.map(Preparation::Prepared),
        }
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
        let open = self
            .settle_if_retired(self.fetch_and_witness_round().await)
            .await?;
        let (pending_round, max_time) = (open.pending_round(), open.compute_settlement_time());
        let delay = (self.settle_attempts(pending_round, open.round.number(), max_time)).await?;
        Ok(open.subtract_age(delay))
    }

    pub(crate) async fn fetch_and_witness_round(&self) -> Result<OpenRound, ClientError> {
        loop {
            let witness = self.load_witness().await?;
            let parse = |reply: &Reply| {
                let open =
                    OpenRound::verify_reply(&self.get_latest_trust(), reply.status, &reply.body)?;
                open.check_witness(&mut witness.clone())?;
                Ok(open.subtract_age(reply.age))
            };
            let open = (self.with_witness(witness.clone()))
                .fetch_best(
                    CURRENT_ROUND_PATH,
                    parse,
                    OpenRound::has_untrusted_receipt_key,
                )
                .await?;
            *self.upload_groups.lock() =
                (open.upload_group_count).map(|count| (open.round.number(), count));
            let Some(device) = self.device.clone() else {
                return Ok(open);
            };
            if let Some(round) = open.last_outcome_round() {
                self.check_witnessed_outcome(&witness, round).await?;
            }
            match run_blocking(move || open.record_progress(&*device).map(|()| open)).await {
                // Another process has advanced the witness since it was loaded.
                Err(ClientError::Rollback(_)) if self.load_witness().await? != witness => {}
                result => {
                    let open = result?;
                    self.send_confirmation(&open).await;
                    return Ok(open);
                }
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
        let lookup = aggregators.fetch_confirmed(&path, parse, Option::is_none);
        let (receipt, _) = self.record_gap(lookup.await).await?;
        if let Some(receipt) = &receipt {
            self.keep_receipt(receipt).await;
        }
        Ok(receipt)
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
        let history = load_history(&store).await?;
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
        let group = (*self.upload_groups.lock())
            .filter(|&(round, _)| round == upload.ticket.round)
            .map(|(_, count)| UploadGroup::select(&self.trust.task, count, &upload.ticket));
        let sending = aggregators.upload(
            &self.latest_trust,
            self.device.as_ref(),
            upload,
            group,
            is_round_checked,
        );
        let (result, ticket) = (sending.await, upload.ticket);
        if let Err(error) = &result {
            self.record_size_refusal(error, ticket.entry.digest())
                .await?;
        }
        let receipt = self.record_gap(result).await?;
        self.keep_receipt(&receipt).await;
        match self.device.clone() {
            _ if receipt.statement.entry_digest == ticket.entry.digest() => Ok(receipt),
            Some(store) => run_blocking(move || ticket.accept_receipt(&*store, receipt)).await,
            None => Err(ClientError::ConflictingUpdate(Box::new(receipt))),
        }
    }

    /// Like [`Self::fetch_receipt`], but a round in a gap has no receipt. Nor has one that has expired or is
    /// lost, unless the caller has named it, and so asks whether the update was saved there.
    async fn recover_receipt(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
        is_named: bool,
    ) -> Result<Option<Receipt>, ClientError> {
        match (self.retry_during_outage(|| self.fetch_receipt(round, device_id))).await {
            Err(error)
                if !is_named
                    && matches!(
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
    ///
    /// A round that has an attempt in `history` is taken at once, since the submission may be its rerun,
    /// unless it has neither a receipt nor time left.
    async fn choose_round(
        &self,
        device_id: DeviceId,
        model_digest: ModelDigest,
        history: Option<&History>,
        options: &SubmitOptions,
    ) -> Result<BoundRound, ClientError> {
        let uplink = options.uplink_bytes_per_second;
        if self.get_latest_trust().has_models == Some(true) && model_digest == ModelDigest::NONE {
            return Err(ClientError::ModelRequired);
        }
        let mut must_pace = options.pace;
        let mut model_wait = Duration::ZERO;
        let is_separated = async |open: &OpenRound| {
            let Some(store) = self.device.clone().filter(|_| options.wait_for_selection) else {
                return Ok::<_, ClientError>(true);
            };
            let round = open.round.clone();
            run_blocking(move || store.is_round_separated(round.task(), round.number())).await
        };
        // An update for a named round can join no other, and a caller that has waited expects to wait.
        let mut outlasts_outage = options.round.is_some();
        loop {
            let open = match std::mem::replace(&mut outlasts_outage, true) {
                true => self.retry_during_outage(|| self.fetch_open_round()).await?,
                false => self.fetch_open_round().await?,
            };
            let (round, is_selected) = (open.round.number(), open.round.is_selected(device_id));
            let has_attempt = history
                .is_some_and(|history| history.has_attempt_in(open.round.task().digest(), round));
            let is_usable = match options.round {
                Some(requested) if requested < round => {
                    return Err(ClientError::RoundPassed {
                        requested,
                        open: round,
                    });
                }
                // A waiting service may present a closed round, in which the update would be lost.
                Some(_) if open.needs_confirmation() && open.remaining.is_zero() => false,
                Some(requested) => requested == round,
                None if has_attempt => {
                    let look_up = || self.fetch_receipt(round, device_id);
                    open.has_time_for_upload(uplink)
                        || self.retry_during_outage(look_up).await?.is_some()
                }
                None => {
                    open.has_time_for_upload(uplink)
                        && (is_selected || !options.wait_for_selection)
                        && is_separated(&open).await?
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
                if has_attempt || !std::mem::take(&mut must_pace) {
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

pub(crate) async fn load_history(store: &Arc<dyn DeviceStore>) -> Result<History, ClientError> {
    let store = Arc::clone(store);
    run_blocking(move || store.load_history()).await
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
