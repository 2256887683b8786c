//! A phone's attempt to join its round, according to its [`Behavior`].

use std::sync::Arc;
use std::time::Duration;

use onesum_client::{Client, ClientError, PreparedUpload};
use onesum_protocol::{Digest, Hashable, Receipt, Round};
use onesum_storage::BlobBuffer;
use tokio::time::{Instant, sleep};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::Phone;
use super::body::BodyMemory;
use super::connections::UploadSlot;
use super::prepare::{Memory, Prepared, Preparer};
use crate::Behavior;
use crate::history::AttemptResult;
use crate::workers::measure_cpu_time;

/// The pause between a heavy retrier's repeated uploads.
const REPEAT_INTERVAL: Duration = Duration::from_millis(50);

/// The pause before a phone asks again for a round that its aggregator does not offer yet.
const STALE_ROUND_INTERVAL: Duration = Duration::from_millis(250);

/// What an attempt leaves behind, however far it got.
pub(super) struct Attempt {
    pub lag: Duration,
    /// The elapsed time of the preparation, with its lag.
    pub prepare_time: Duration,
    /// The part of `lag` that arose during its requests.
    pub transfer_lag: Duration,
    pub entry_digest: Option<Digest>,
    pub prepare_cpu_time: Option<Duration>,
    pub receipt: Option<Receipt>,
    pub result: AttemptResult,
}

impl Phone {
    pub(super) async fn submit_update(
        &self,
        start: Instant,
        activity: TaskTrackerToken,
    ) -> Attempt {
        let fleet = &self.cohort.fleet;
        let slot = fleet.upload_slots.acquire_first_slot().await;
        *self.sender.slot.lock() = slot;
        let mut attempt = Attempt {
            lag: start.elapsed(),
            prepare_time: Duration::ZERO,
            transfer_lag: Duration::ZERO,
            entry_digest: None,
            prepare_cpu_time: None,
            receipt: None,
            result: AttemptResult::MissedRound,
        };
        let timeout = fleet.scenario.generator.get_timeout()
            + self
                .plan
                .uplink
                .compute_transfer_time(self.get_upload_size());
        let expiry = async {
            self.cohort.published_at.wait().await;
            sleep(timeout).await;
        };
        let submission = async {
            let script = self.follow_script(&mut attempt, activity);
            let (result, download) = tokio::join!(biased; script, Box::pin(self.download_model()));
            download.and(result)
        };
        let result = tokio::select! {
            result = submission => result,
            () = expiry => Ok(AttemptResult::Failed(format!("it had no verdict {:.0} s after the round's result", timeout.as_secs_f64()))),
        };
        *self.sender.slot.lock() = UploadSlot::Unneeded;
        attempt.result = result.unwrap_or_else(|error| AttemptResult::from(&*error));
        attempt.transfer_lag = self.sender.lag.get_total();
        attempt.lag += attempt.transfer_lag;
        attempt
    }

    async fn follow_script(
        &self,
        attempt: &mut Attempt,
        activity: TaskTrackerToken,
    ) -> Result<AttemptResult, Box<ClientError>> {
        let (client, link) = self.create_client(0, &self.plan.faults)?;
        let mut round = client.fetch_open_round().await?.round;
        // An aggregator may still offer the previous round, with no time remaining.
        while round.number() < self.cohort.round {
            sleep(STALE_ROUND_INTERVAL).await;
            round = client.fetch_open_round().await?.round;
        }
        if round.number() != self.cohort.round {
            return Ok(AttemptResult::MissedRound);
        }
        if !round.is_selected(self.recorder.device_id) {
            return Ok(AttemptResult::NotSelected);
        }
        if self.plan.behavior == Behavior::DropsOutBeforeUpload {
            return Ok(AttemptResult::DroppedOut);
        }
        let round = round.with_model(self.derive_model());
        let Prepared { upload, body, .. } = match self.prepare_upload(round, attempt).await {
            Ok(prepared) => prepared,
            Err(attempt_result) => return Ok(attempt_result),
        };
        if let Some(body) = &body {
            self.sender.body.get_or_init(|| Arc::downgrade(body));
        }

        if self.plan.behavior.is_misbehaving() {
            drop((client, link));
            self.misbehave(&upload, activity).await?;
            return Ok(AttemptResult::DroppedOut);
        }

        let receipt = tokio::select! {
            result = self.upload_once(&client, &upload) => Some(result?),
            () = link.wait_for_dropout() => None,
        };
        let Some(receipt) = receipt else {
            drop((upload, body, activity));
            tokio::select! {
                () = link.hold_silent_connection() => {}
                _ = self.cohort.published_at.wait() => {}
            }
            return Ok(AttemptResult::DroppedOut);
        };
        let attempt_result = AttemptResult::Receipted(self.cohort.fleet.clock.read());
        attempt.receipt = Some(receipt);

        if self.plan.behavior == Behavior::HeavyRetrier {
            for node_offset in 1..=self.cohort.fleet.scenario.retries.heavy_repeat_count {
                sleep(REPEAT_INTERVAL).await;
                self.create_client(node_offset as usize, &[])?
                    .0
                    .upload(&upload)
                    .await?;
            }
        }
        Ok(attempt_result)
    }

    /// Waits for memory and a core, unless the round closes first. All time that is not the phone's
    /// own computation is added to its lag.
    async fn prepare_upload(
        &self,
        round: Round,
        attempt: &mut Attempt,
    ) -> Result<Prepared, AttemptResult> {
        let start = Instant::now();
        let fleet = &self.cohort.fleet;
        let preparing = async {
            let memory = self.reserve_memory().await?;
            let proved = (self.cohort.proved_uploads.lock()).remove(&self.plan.phone_index);
            let (shared, plan) = (fleet.clone(), self.plan.clone());
            let prepare = move || Preparer::new(shared, round, plan).prepare_body(memory, proved);
            let (prepared, cpu_time) = fleet.workers.run(|| measure_cpu_time(prepare)).await;
            Ok((
                prepared.map_err(|error| AttemptResult::Failed(error.to_string()))?,
                cpu_time,
            ))
        };
        let result = self
            .cohort
            .closed
            .run_until_cancelled(preparing)
            .await
            .unwrap_or(Err(AttemptResult::MissedRound));
        let cpu_time = result
            .as_ref()
            .map_or(Duration::ZERO, |(_, cpu_time)| *cpu_time);
        attempt.prepare_time = start.elapsed();
        attempt.lag += attempt.prepare_time.saturating_sub(cpu_time);
        let (prepared, _) = result?;
        attempt.entry_digest = Some(prepared.upload.ticket.entry.digest());
        attempt.prepare_cpu_time = prepared.client_cpu_time;
        Ok(prepared)
    }

    async fn reserve_memory(&self) -> Result<Memory, AttemptResult> {
        let (fleet, upload_size) = (&self.cohort.fleet, self.get_upload_size());
        if !self.plan.behavior.sends_last_byte() {
            return (BlobBuffer::new(upload_size).map(Memory::Sparse)).map_err(|error| {
                AttemptResult::Failed(format!("cannot allocate its buffer: {error}"))
            });
        }
        let window_bytes = (self.plan.compute_window_bytes(upload_size))
            .filter(|_| fleet.is_regenerable(&self.plan));
        let memory = BodyMemory::new(
            fleet.chunks.clone(),
            fleet.workers.clone(),
            upload_size,
            window_bytes,
        );
        let reservation = memory.reserve_window().await;
        Ok(Memory::Pooled(memory, reservation))
    }

    async fn upload_once(
        &self,
        client: &Client,
        upload: &PreparedUpload,
    ) -> Result<Receipt, Box<ClientError>> {
        if self.plan.behavior != Behavior::SendsDuplicate {
            return Ok(client.upload(upload).await?);
        }
        let (second_client, _) = self.create_client(1, &[])?;
        // If only one of them is refused, the check finds both replies in the history.
        let (first, second) = tokio::join!(client.upload(upload), second_client.upload(upload));
        Ok(first.and(second)?)
    }
}
