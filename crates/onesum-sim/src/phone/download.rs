//! A phone's downloads of its round's model and result, each over a new connection.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use onesum_client::{ClientError, ResultFiles, Wait, find_previous_round};
use onesum_protocol::{
    AbortReason, Document, Receipt, Verdict, VerifiedOutcome, compute_max_result_size,
};
use tokio::time::{Instant, timeout};

use super::Phone;
use crate::Behavior;
use crate::history::DownloadRecord;
use crate::workers::measure_cpu_time;

impl Phone {
    /// Runs beside the upload, so that it shifts no phone's schedule. A real phone has its model earlier.
    pub(super) async fn download_model(&self) -> Result<(), Box<ClientError>> {
        let (round, models) = (self.cohort.round, &self.cohort.fleet.models);
        if models.has_files() {
            let digest = models.derive_digest(round, Behavior::Reliable);
            (self.create_client(2, &[])?.0.fetch_model(round, digest)).await?;
        }
        Ok(())
    }

    pub(super) async fn download_result(
        &self,
        receipt: &Receipt,
        makes_full_check: bool,
        start: Instant,
    ) -> DownloadRecord {
        let fleet = &self.cohort.fleet;
        let _slot = fleet.download_slots.acquire().await;
        let lag_us = start.elapsed().as_micros() as u64;
        let max_sum_bytes = compute_max_result_size(&fleet.trust.task);
        let time_limit = fleet.scenario.generator.get_timeout()
            + self.plan.downlink.compute_transfer_time(max_sum_bytes);
        let result =
            match timeout(time_limit, self.fetch_and_check(receipt, makes_full_check)).await {
                Ok(result) => result.map_err(|error| error.to_string()),
                Err(_) => Err(format!(
                    "the download took over {:.0} s",
                    time_limit.as_secs_f64()
                )),
            };
        fleet
            .download_count
            .fetch_add(result.is_ok().into(), Ordering::Relaxed);
        DownloadRecord {
            lag_us,
            check_cpu_us: result
                .as_ref()
                .ok()
                .copied()
                .flatten()
                .map(|time| time.as_micros() as u64),
            error: result.err(),
        }
    }

    /// Returns the CPU time of the full check, if the phone made it.
    async fn fetch_and_check(
        &self,
        receipt: &Receipt,
        makes_full_check: bool,
    ) -> Result<Option<Duration>, Box<ClientError>> {
        let (round, fleet) = (self.cohort.round, &self.cohort.fleet);
        let (client, _) = self.create_client(1, &[])?;
        let outcome = client.fetch_outcome(round, Wait::UntilFinal).await?;
        let verdict = outcome.outcome().verdict;
        // A round that lost its storage may have lost entries too.
        if verdict.abort_reason() == Some(AbortReason::StorageLost) {
            return Ok(None);
        }
        if !makes_full_check && verdict.sum_digest().is_some() {
            (client.check_round(round, Some(receipt), Wait::UntilFinal)).await?;
            return Ok(None);
        }
        let inclusion_proof = client
            .fetch_inclusion_proof(&outcome, &receipt.statement)
            .await?;
        if matches!(verdict, Verdict::Aborted { .. }) {
            return Ok(None);
        }

        let encode = |outcome: &VerifiedOutcome| Bytes::from(outcome.certificate().to_bytes());
        let mut files = ResultFiles {
            outcome: encode(&outcome),
            inclusion_proof: Some(inclusion_proof),
            sum: Some(client.download_sum(&outcome).await?),
            ..ResultFiles::default()
        };
        if let Some(previous_round) = find_previous_round(&outcome) {
            files.previous_outcome = Some(encode(
                &client
                    .fetch_outcome(previous_round, Wait::UntilFinal)
                    .await?,
            ));
        }
        let (trust, receipt) = (fleet.trust.clone(), receipt.clone());
        let verify = move || {
            files
                .verify(&trust, round, Some(&receipt))
                .map(drop)
                .map_err(Box::new)
        };
        let (result, cpu_time) = fleet.workers.run(|| measure_cpu_time(verify)).await;
        result.map(|()| Some(cpu_time))
    }
}
