//! Drives the routine check over the network. `sample.rs` has its logic.

use onesum_protocol::api::build_sum_path;
use onesum_protocol::{Receipt, RoundNumber};
use onesum_runtime::run_blocking;

use crate::network::DownloadCounter;
use crate::{Aggregators, CheckReport, Client, ClientError, RowCheck, Wait};

impl Client {
    /// Runs the routine check on `round`: certificate, chain, the inclusion of `receipt`, and a private
    /// sample of the sum's rows. It downloads at most 0.3 MB from honest servers, and returns no values.
    ///
    /// A wrong row is an error with a [fraud proof](ClientError::fraud_proof). After any other error the round is unchecked, and another call
    /// requests the same rows: see [`SampleKey`](crate::SampleKey). An aborted round is not an error.
    pub async fn check_round(
        &self,
        round: RoundNumber,
        receipt: Option<&Receipt>,
        wait: Wait,
    ) -> Result<CheckReport, ClientError> {
        let counter = DownloadCounter::default();
        let client = self.with_counter(&counter);
        let (outcome, files, has_waited) = client.fetch_proofs(round, receipt, wait).await?;
        let mut rows = RowCheck::new(outcome, &self.sample_key);
        while !rows.is_complete() {
            rows = (client.retry_if_waiting(has_waited, || client.fetch_next_range(&rows))).await?;
        }
        let (trust, receipt) = (self.get_latest_trust(), receipt.cloned());
        let downloaded_bytes = counter.get_byte_count();
        run_blocking(move || rows.finish(&trust, &files, receipt.as_ref(), downloaded_bytes)).await
    }

    /// Returns `rows` after its next range. Uncertified bytes send the same request to another URL.
    async fn fetch_next_range(&self, rows: &RowCheck) -> Result<RowCheck, ClientError> {
        let path = &build_sum_path(rows.round());
        let download = |urls: Aggregators| async move {
            let current = rows.clone();
            let verify = move |offset, bytes: bytes::Bytes| {
                let mut next = current.clone();
                match next.apply_bytes(offset, &bytes) {
                    Ok(is_certified) => is_certified.then_some(Ok(next)),
                    Err(error) => Some(Err(error)),
                }
            };
            (urls.download_range(path, rows.next_range(), rows.max_file_size(), verify)).await
        };
        let result = (self.fetch_cacheable(self.aggregators.clone(), download)).await;
        self.explain_denial(rows.round(), result).await?
    }
}
