//! Fetches and verifies results. Invalid data from one aggregator sends the client to the next.

use std::time::Duration;

use bytes::Bytes;
use onesum_protocol::api::{
    ErrorCode, RefusedUpload, build_members_path, build_outcome_path, build_proof_path,
    build_refusals_path, build_sum_path,
};
use onesum_protocol::{
    Digest, Document, MemberList, Receipt, ReceiptError, ReceiptStatement, RoundNumber, Verdict,
    VerificationError, VerifiedOutcome, VerifiedSum, compute_max_result_size,
};
use onesum_runtime::run_blocking;
use tokio::time::{Instant, sleep_until};

use crate::network::Aggregators;
use crate::reply::{check_status, parse_json};
use crate::result::{
    check_receipt, compute_list_size, find_previous_round, get_abort_reason,
    requires_inclusion_proof, verify_outcome, verify_proof,
};
use crate::{
    Bundle, Client, ClientError, Progress, RequestError, ResultFiles, RoundResult, Wait,
    check_round_status,
};

/// How long an aggregator holds a request for a pending outcome. A longer wait would save requests
/// but delay noticing a paused aggregator.
const LONG_POLL_WAIT: Duration = Duration::from_secs(10);

/// Bounds the request rate if an aggregator answers a long poll at once.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// About 700,000 refused uploads.
const MAX_REFUSALS_BYTES: usize = 64 << 20;

impl Client {
    /// Runs the phone check on `round`: certificate, chain, range, opening, and the inclusion of
    /// `receipt`. An aborted round is a result without a sum, not an error. A round that has no
    /// certificate because of a recovery is [`ClientError::RoundInGap`].
    pub async fn fetch_result(
        &self,
        round: RoundNumber,
        receipt: Option<&Receipt>,
        wait: Wait,
    ) -> Result<RoundResult, ClientError> {
        if let Some(receipt) = receipt {
            self.check_receipt(round, receipt).await?;
        }
        let statement = receipt.map(|receipt| &receipt.statement);
        let outcome = self.fetch_outcome(round, wait).await?;
        let mut files = self.fetch_common_files(&outcome).await?;
        if let Some(statement) = statement.filter(|_| requires_inclusion_proof(&outcome)) {
            match self.fetch_inclusion_proof(&outcome, statement).await {
                Ok(proof) => files.inclusion_proof = Some(proof),
                // A refusal is unsigned. Only the certified list can prove an omission.
                Err(_) => files.members = Some(self.download_members(&outcome).await?),
            }
        }
        self.verify_files(files, round, receipt).await
    }

    /// Runs the full audit on `round`, and returns the result with the bundle that proves it.
    pub async fn audit_round(
        &self,
        round: RoundNumber,
        receipt: Option<&Receipt>,
        wait: Wait,
    ) -> Result<(RoundResult, Bundle), ClientError> {
        if let Some(receipt) = receipt {
            self.check_receipt(round, receipt).await?;
        }
        let bundle = self
            .download_bundle(&self.fetch_outcome(round, wait).await?)
            .await?;
        Ok((
            self.verify_files(bundle.files.clone(), round, receipt)
                .await?,
            bundle,
        ))
    }

    /// Checks that `receipt` is authentic and for `round`. Fetches the epochs if it names an unknown one.
    pub async fn check_receipt(
        &self,
        round: RoundNumber,
        receipt: &Receipt,
    ) -> Result<(), ClientError> {
        self.load_witness().await?;
        match check_receipt(&self.get_latest_trust(), round, receipt) {
            // Only a trusted receipt key makes another task digest worth a request.
            Err(ClientError::Receipt(ReceiptError::WrongTask))
                if receipt.verify(&self.trust.receipt_keys).is_ok() =>
            {
                check_receipt(&*self.fetch_epochs().await?, round, receipt).map(drop)
            }
            result => result.map(drop),
        }
    }

    /// Fetches the certified outcome of `round`. Its link to the previous one is not checked.
    pub async fn fetch_outcome(
        &self,
        round: RoundNumber,
        wait: Wait,
    ) -> Result<VerifiedOutcome, ClientError> {
        let poll = |urls| self.poll_outcome(urls, round, wait);
        let polling = self.fetch_cacheable(self.begin_operation().await?, poll);
        let outcome = self.record_gap(polling.await).await?;
        self.record_progress(Some(&outcome)).await?;
        Ok(outcome)
    }

    async fn poll_outcome(
        &self,
        aggregators: Aggregators,
        round: RoundNumber,
        wait: Wait,
    ) -> Result<VerifiedOutcome, ClientError> {
        let parse = |status, body: &[u8]| {
            let task = &self.get_latest_trust().task;
            match check_round_status(task, round, status, body) {
                Ok(body) => Ok(Ok(verify_outcome(task, round, body)?)),
                Err(RequestError::Problem(problem))
                    if problem.code == ErrorCode::OutcomePending =>
                {
                    Ok(Err(problem))
                }
                Err(error) => Err(error),
            }
        };
        let path = build_outcome_path(round);
        let pending = match aggregators.fetch(&path, parse).await {
            Ok(Ok(outcome)) => return Ok(outcome),
            Ok(Err(problem)) => ClientError::Refused(problem),
            Err(error) => return Err(error),
        };
        if wait == Wait::NonBlocking {
            return Err(pending);
        }
        aggregators.report_progress(Progress::WaitingForOutcome { round });
        let path = &format!("{path}?wait_ms={}", LONG_POLL_WAIT.as_millis());
        let poll_until_final = |half: Aggregators| async move {
            loop {
                let started_at = Instant::now();
                let polling = half.poll(path, LONG_POLL_WAIT, half.options.outage_timeout, parse);
                if let Ok(outcome) = polling.await? {
                    return Ok(outcome);
                }
                half.rotate_urls();
                sleep_until(started_at + MIN_POLL_INTERVAL).await;
            }
        };
        aggregators.race_halves(poll_until_final).await
    }

    /// Fetches the sum of a published round, and checks its range and opening.
    pub async fn fetch_sum(&self, outcome: &VerifiedOutcome) -> Result<VerifiedSum, ClientError> {
        let (bytes, outcome) = (self.download_sum(outcome).await?, outcome.clone());
        Ok(run_blocking(move || outcome.verify_sum(&bytes)).await?)
    }

    /// Fetches the certified member list. Its entries are not validated.
    pub async fn fetch_members(
        &self,
        outcome: &VerifiedOutcome,
    ) -> Result<MemberList, ClientError> {
        let (bytes, outcome) = (self.download_members(outcome).await?, outcome.clone());
        Ok(run_blocking(move || outcome.verify_members(&bytes)).await?)
    }

    /// Fetches the encoded proof that the receipted entry is a member, and checks it.
    pub async fn fetch_inclusion_proof(
        &self,
        outcome: &VerifiedOutcome,
        receipt: &ReceiptStatement,
    ) -> Result<Bytes, ClientError> {
        let path = build_proof_path(outcome.outcome().round(), receipt.device_id);
        let parse = |status, body: &[u8]| {
            verify_proof(outcome, receipt, check_status(status, body)?)?;
            Ok(Bytes::copy_from_slice(body))
        };
        self.aggregators.fetch(&path, parse).await
    }

    /// Downloads the sum with its opening, and checks only that they have the certified digest.
    pub async fn download_sum(&self, outcome: &VerifiedOutcome) -> Result<Bytes, ClientError> {
        let digest = match outcome.outcome().verdict {
            Verdict::Published { sum_digest, .. } => sum_digest,
            Verdict::Aborted { reason, .. } => {
                return Err(VerificationError::Aborted(reason).into());
            }
        };
        let round = outcome.outcome().round();
        let max_bytes = compute_max_result_size(self.get_latest_trust().task.for_round(round));
        (self.download_file(&build_sum_path(round), digest, max_bytes)).await
    }

    /// Downloads the encoded member list, and checks only that it has the certified digest.
    pub async fn download_members(&self, outcome: &VerifiedOutcome) -> Result<Bytes, ClientError> {
        let outcome = outcome.outcome();
        let (path, size) = (
            build_members_path(outcome.round()),
            compute_list_size(outcome.members.count),
        );
        self.download_file(&path, outcome.list_digest, size).await
    }

    async fn download_file(
        &self,
        path: &str,
        digest: Digest,
        max_bytes: usize,
    ) -> Result<Bytes, ClientError> {
        let download =
            |urls: Aggregators| async move { urls.download(path, digest, max_bytes).await };
        (self.fetch_cacheable(self.aggregators.clone(), download)).await
    }

    /// Downloads everything that [`Bundle::audit`] needs, and checks only digests and certificates.
    pub async fn download_bundle(&self, outcome: &VerifiedOutcome) -> Result<Bundle, ClientError> {
        let mut files = self.fetch_common_files(outcome).await?;
        files.members = Some(self.download_members(outcome).await?);
        Ok(Bundle {
            round: outcome.outcome().round(),
            files,
        })
    }

    /// Fetches the uploads that failed validation in `round`, which is open or still retained. The
    /// list is one aggregator's unsigned record.
    pub async fn fetch_refusals(
        &self,
        round: RoundNumber,
    ) -> Result<Vec<RefusedUpload>, ClientError> {
        let parse = |status, body: &[u8]| {
            parse_json(check_round_status(
                &self.get_latest_trust().task,
                round,
                status,
                body,
            )?)
        };
        let aggregators = self
            .begin_operation()
            .await?
            .with_max_reply_bytes(MAX_REFUSALS_BYTES);
        aggregators.fetch(&build_refusals_path(round), parse).await
    }

    /// Fetches the outcome that `outcome` names, unless it starts a chain.
    pub(crate) async fn fetch_previous_outcome(
        &self,
        outcome: &VerifiedOutcome,
    ) -> Result<Option<VerifiedOutcome>, ClientError> {
        match find_previous_round(outcome) {
            // The outcome exists, so "pending" can only come from an aggregator that lags.
            Some(round) => Ok(Some(self.fetch_outcome(round, Wait::UntilFinal).await?)),
            None => Ok(None),
        }
    }

    /// Fetches what both the phone check and the full audit need.
    async fn fetch_common_files(
        &self,
        outcome: &VerifiedOutcome,
    ) -> Result<ResultFiles, ClientError> {
        let encode = |outcome: &VerifiedOutcome| Bytes::from(outcome.certificate().to_bytes());
        let epochs = (self
            .get_latest_trust()
            .task
            .for_round(outcome.outcome().round()))
        .to_chain();
        let mut files = ResultFiles {
            epochs: (!epochs.0.is_empty()).then(|| epochs.to_bytes().into()),
            outcome: encode(outcome),
            previous_outcome: (self.fetch_previous_outcome(outcome).await?.as_ref()).map(encode),
            ..ResultFiles::default()
        };
        if get_abort_reason(outcome).is_none() {
            files.sum = Some(self.download_sum(outcome).await?);
        }
        Ok(files)
    }

    async fn verify_files(
        &self,
        files: ResultFiles,
        round: RoundNumber,
        receipt: Option<&Receipt>,
    ) -> Result<RoundResult, ClientError> {
        self.aggregators
            .report_progress(Progress::Verifying { round });
        let (trust, receipt) = (self.get_latest_trust(), receipt.cloned());
        run_blocking(move || files.verify(&trust, round, receipt.as_ref())).await
    }
}
