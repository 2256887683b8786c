//! A training device's requests: the check-in, the model, and the wait for its upload time.

use std::sync::Arc;

use onesum_protocol::api::{
    CHECK_IN_MAX_AGE, CHECK_IN_PATH, ErrorCode, build_model_file_path, build_reservation_path,
    compute_max_model_size,
};
use onesum_protocol::{Document, ModelDigest, RoundNumber};
use onesum_runtime::run_blocking;
use onesum_tensors::ModelFile;
use tokio::time::{Instant, sleep};

use crate::network::Reply;
use crate::{
    Aggregators, CheckIn, CheckInOptions, Client, ClientError, DeviceStore, MAX_SETTLEMENT_TIME,
    Progress, Schedule, Selection, UploadWait,
};

impl Client {
    /// Tells the device its next round, or when to check in again. The first request is the same for every
    /// device, and goes to the download URLs if there are any. A selected device then reserves its upload
    /// time at an aggregator.
    ///
    /// While results wait after a reboot of the
    /// replicas' hosts, the device also confirms the open round. After a round with an upload, it also fetches
    /// the [`Evidence`](crate::Evidence) for a refund.
    pub async fn check_in(
        &self,
        store: Arc<dyn DeviceStore>,
        options: &CheckInOptions,
    ) -> Result<CheckIn, ClientError> {
        let client = self.with_device(Arc::clone(&store));
        let (schedule, options) = (client.fetch_cached_schedule().await, *options);
        let mut schedule = client.settle_if_retired(schedule).await?;
        if schedule.needs_confirmation {
            client.confirm_service().await;
        }
        let (pending_round, open_round) = (schedule.pending_round, schedule.open_round());
        let delay =
            (client.settle_attempts(pending_round, open_round, MAX_SETTLEMENT_TIME)).await?;
        if schedule.needs_confirmation || !delay.is_zero() {
            // The times of a schedule count from its reply.
            schedule = client.fetch_cached_schedule().await?;
        }
        // The reply may have made the client fetch an epoch, which then need not be fetched again.
        client.record_progress(None).await?;
        let mut fetched_at = Instant::now();
        loop {
            let (offered, reader) = (schedule.clone(), Arc::clone(&store));
            let check_in =
                run_blocking(move || offered.plan_participation(&*reader, &options)).await?;
            let CheckIn::Selected(selection) = check_in else {
                return Ok(check_in);
            };
            let reservation =
                selection.sign_reservation(&client.get_latest_trust().task, store.device());
            let (path, body) = (
                build_reservation_path(selection.round),
                reservation.to_bytes(),
            );
            let aggregators = client.begin_operation().await?;
            let reply =
                (aggregators.put(&path, body.into(), Selection::parse_reservation_reply)).await;
            // A schedule names no link. With the chain, the next enrolment rejects a retired issuer.
            if (reply.as_ref())
                .is_err_and(|error| error.code() == Some(ErrorCode::InvalidCredential))
                && let Ok(trust) = client.fetch_epochs().await
                && !trust.task.accepts_credential(store.device().credential())
            {
                return Err(ClientError::ForeignCredential);
            }
            if reply? {
                let selection = selection.subtract_age(fetched_at.elapsed(), options.training_time);
                return Ok(CheckIn::Selected(selection));
            }
            if fetched_at.elapsed() > CHECK_IN_MAX_AGE {
                schedule = client.fetch_cached_schedule().await?;
                fetched_at = Instant::now();
            }
            schedule.exclude_rounds(selection.round);
            // One aggregator must not refuse every round.
            aggregators.rotate_urls();
        }
    }

    /// Fetches the coming rounds and their models from an aggregator, past any cache.
    pub async fn fetch_schedule(&self) -> Result<Schedule, ClientError> {
        (self.fetch_schedule_from(self.begin_operation().await?)).await
    }

    /// Downloads the file that the trainer published for `round`, and checks that it has `digest`. It
    /// is kept for as long as the round's result.
    pub async fn fetch_model(
        &self,
        round: RoundNumber,
        digest: ModelDigest,
    ) -> Result<ModelFile, ClientError> {
        let path = &build_model_file_path(round, digest);
        let get_max_bytes =
            || compute_max_model_size(self.get_latest_trust().task.for_round(round));
        let verify =
            move |bytes| (ModelFile::from_bytes(bytes).ok()).filter(|file| file.digest() == digest);
        let download = |urls: Aggregators| async move {
            urls.download_and_verify(path, get_max_bytes(), verify)
                .await
        };
        let max_bytes = get_max_bytes();
        let result = self
            .fetch_cacheable(self.aggregators.clone(), download)
            .await;
        // A reshape that the client has not seen may have raised the limit.
        if result.as_ref().is_err_and(ClientError::has_oversized_reply) {
            self.refresh_specs().await;
            if get_max_bytes() > max_bytes {
                return self
                    .fetch_cacheable(self.aggregators.clone(), download)
                    .await;
            }
        }
        result
    }

    /// Sleeps until the upload time of `selection`, however long training took. It checks in again, so
    /// it follows a round that has moved, also through an outage of up to `outage_timeout`. Then submit
    /// with `SubmitOptions::round` set.
    pub async fn wait_for_upload_time(&self, selection: &Selection) -> Result<(), ClientError> {
        let round = selection.round;
        loop {
            // Retries at a cache that has just failed could outlast the upload time.
            let (aggregators, fetch) = (self.begin_operation().await?, |urls| {
                self.fetch_schedule_from(urls)
            });
            let schedule = match self.fetch_through_caches(aggregators, false, fetch).await {
                Err(error) if error.is_outage() => {
                    (self.retry_during_outage(|| self.fetch_cached_schedule())).await?
                }
                result => result?,
            };
            schedule.check_selection(selection)?;
            let UploadWait { delay, is_last } = schedule.plan_upload_wait(selection);
            (self.aggregators).report_progress(Progress::WaitingToStart { round, delay });
            sleep(delay).await;
            if is_last {
                return Ok(());
            }
        }
    }

    async fn fetch_cached_schedule(&self) -> Result<Schedule, ClientError> {
        let fetch = |urls| self.fetch_schedule_from(urls);
        (self.fetch_cacheable(self.begin_operation().await?, fetch)).await
    }

    async fn fetch_schedule_from(&self, urls: Aggregators) -> Result<Schedule, ClientError> {
        let parse = |reply: &Reply| {
            Schedule::parse_reply(&self.get_latest_trust().task, reply.status, &reply.body)?
                .subtract_age(reply.age)
        };
        urls.fetch_best(CHECK_IN_PATH, parse, |_| false).await
    }
}
