//! A member's download of its round's result, over a new connection.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use onesum_client::{Client, ClientError, ResultFiles, Transport, Wait, find_previous_round};
use onesum_protocol::api::build_sum_path;
use onesum_protocol::{AbortReason, Document, Receipt, Verdict, VerifiedOutcome};
use tokio::time::{Instant, timeout};

use super::link::Link;
use super::{Phone, build_task_url};
use crate::history::DownloadRecord;
use crate::workers::measure_cpu_time;

/// After this much silence, a streamed download is left to the client's retry logic.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

impl Phone {
    pub(super) async fn download_result(
        &self,
        receipt: &Receipt,
        opens_commitment: bool,
        start: Instant,
    ) -> DownloadRecord {
        let fleet = &self.cohort.fleet;
        let _slot = fleet.download_slots.acquire().await;
        let lag_us = start.elapsed().as_micros() as u64;
        if let Some(sum) = self.cohort.known_sum.get() {
            self.recorder.known_sum.get_or_init(|| sum.clone());
        }
        let max_sum_bytes = size_of::<i64>() * fleet.trust.task.layout().dimension();
        let time_limit = fleet.scenario.generator.get_timeout()
            + self.plan.downlink.compute_transfer_time(max_sum_bytes);
        let result =
            match timeout(time_limit, self.fetch_and_check(receipt, opens_commitment)).await {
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

    /// Returns the CPU time of the phone check, if the phone made it.
    async fn fetch_and_check(
        &self,
        receipt: &Receipt,
        opens_commitment: bool,
    ) -> Result<Option<Duration>, Box<ClientError>> {
        let (round, fleet) = (self.cohort.round, &self.cohort.fleet);
        let (client, link) = self.create_client(1, &[])?;
        let outcome = client.fetch_outcome(round, Wait::UntilFinal).await?;
        let verdict = outcome.outcome().verdict;
        // A round that lost its storage may have lost entries too.
        if verdict.abort_reason() == Some(AbortReason::StorageLost) {
            return Ok(None);
        }
        let inclusion_proof = client
            .fetch_inclusion_proof(&outcome, &receipt.statement)
            .await?;
        if matches!(verdict, Verdict::Aborted { .. }) {
            return Ok(None);
        }
        if !opens_commitment {
            if self.stream_sum(&client, &link).await.is_none() {
                client.download_sum(&outcome).await?;
            }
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

    /// Receives the whole sum without storing it. The history keeps its digest for the check.
    async fn stream_sum(&self, client: &Client, link: &Link) -> Option<()> {
        let uri = build_task_url(
            &self.cohort.fleet.trust,
            client.aggregators().urls().first()?,
            &build_sum_path(self.cohort.round),
        )?;
        let request = http::Request::get(uri).body(None).ok()?;
        let response = timeout(STALL_TIMEOUT, link.send(request))
            .await
            .ok()?
            .ok()?;
        let mut body = (response.status() == http::StatusCode::OK).then(|| response.into_body())?;
        while timeout(STALL_TIMEOUT, body.try_next())
            .await
            .ok()?
            .ok()?
            .is_some()
        {}
        Some(())
    }
}
