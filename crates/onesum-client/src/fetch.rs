//! Fetches and verifies results. Invalid data from one aggregator sends the client to the next.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use onesum_protocol::api::{
    ErrorCode, Problem, RefusedUpload, build_members_path, build_model_file_path,
    build_outcome_path, build_proof_path, build_refusals_path, build_sum_path,
};
use onesum_protocol::{
    Digest, Document, MemberList, ModelDigest, Receipt, ReceiptError, ReceiptStatement,
    RoundNumber, SignatureError, TaskId, Verdict, VerificationError, VerifiedOutcome, VerifiedSum,
    Version, Witness,
};
use onesum_runtime::run_blocking;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::bundle::compute_max_indexed_size;
use crate::network::{Aggregators, Reply};
use crate::reply::{check_status, parse_json};
use crate::result::{
    check_receipt, find_previous_round, get_abort_reason, requires_inclusion_proof, verify_proof,
};
use crate::{
    Bundle, Client, ClientError, Gap, Progress, RequestError, ResultFiles, RoundResult, Wait,
    check_round_status, find_unlinked_round, verify_outcome_reply, verify_witnessed_outcome_reply,
};

/// How long an aggregator holds a request for a pending outcome. A longer wait would save requests
/// but delay noticing a paused aggregator.
const LONG_POLL_WAIT: Duration = Duration::from_secs(10);

/// With over two URLs, the two long polls of a wait end in turn, at this interval.
const STAGGERED_POLL_INTERVAL: Duration = Duration::from_secs(4);

/// If neither ends for this long, both aggregators may be lost, so the client asks the others.
const MAX_POLL_SILENCE: Duration = Duration::from_millis(4_500);

/// Bounds the request rate if an aggregator answers a long poll at once.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// About 700,000 refused uploads.
const MAX_REFUSALS_BYTES: usize = 64 << 20;

impl Client {
    /// Runs the full check on `round`: certificate, chain, every row of the sum, and the inclusion of
    /// `receipt`. An aborted round is a result without a sum, not an error. A round that has no
    /// certificate because of a recovery is [`ClientError::RoundInGap`].
    pub async fn fetch_result(
        &self,
        round: RoundNumber,
        receipt: Option<&Receipt>,
        wait: Wait,
    ) -> Result<RoundResult, ClientError> {
        let (outcome, mut files, has_waited) = self.fetch_proofs(round, receipt, wait).await?;
        files.sum = (self.retry_if_waiting(has_waited, || self.download_any_sum(&outcome))).await?;
        self.verify_files(files, round, receipt).await
    }

    /// Fetches the outcome of `round`, and what proves its chain and the inclusion of `receipt`. Also
    /// returns whether a wait has begun.
    pub(crate) async fn fetch_proofs(
        &self,
        round: RoundNumber,
        receipt: Option<&Receipt>,
        wait: Wait,
    ) -> Result<(VerifiedOutcome, ResultFiles, bool), ClientError> {
        if let Some(receipt) = receipt {
            self.check_receipt(round, receipt).await?;
        }
        let statement = receipt.map(|receipt| &receipt.statement);
        let (outcome, has_waited) = self.fetch_outcome_and_report_wait(round, wait).await?;
        let mut files =
            (self.retry_if_waiting(has_waited, || self.fetch_certificates(&outcome))).await?;
        if let Some(statement) = statement.filter(|_| requires_inclusion_proof(&outcome)) {
            let fetch_evidence = || async {
                match self.fetch_inclusion_proof(&outcome, statement).await {
                    Ok(proof) => Ok((Some(proof), None)),
                    // A refusal is unsigned. Only the certified list can prove an omission.
                    Err(_) => Ok((None, Some(self.download_members(&outcome).await?))),
                }
            };
            (files.inclusion_proof, files.members) =
                self.retry_if_waiting(has_waited, fetch_evidence).await?;
        }
        Ok((outcome, files, has_waited))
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
        let (outcome, has_waited) = self.fetch_outcome_and_report_wait(round, wait).await?;
        self.retry_if_waiting(has_waited, || self.audit_outcome(&outcome, receipt))
            .await
    }

    /// Like [`Self::audit_round`], for an outcome that the caller has fetched.
    pub async fn audit_outcome(
        &self,
        outcome: &VerifiedOutcome,
        receipt: Option<&Receipt>,
    ) -> Result<(RoundResult, Bundle), ClientError> {
        let (round, bundle) = (
            outcome.outcome().round(),
            self.download_bundle(outcome).await?,
        );
        (self.aggregators).report_progress(Progress::Verifying { round });
        let (trust, receipt) = (self.get_latest_trust(), receipt.cloned());
        run_blocking(move || Ok((bundle.audit(&trust, receipt.as_ref())?, bundle))).await
    }

    /// Checks that `receipt` is authentic and for `round`. Fetches the epochs if it names an unknown one, or an
    /// unknown key. The receipt of a task that a recovery has dropped gives [`ClientError::RoundInGap`] in any task,
    /// or `outcome_lost` if the device has witnessed that round's outcome.
    pub async fn check_receipt(
        &self,
        round: RoundNumber,
        receipt: &Receipt,
    ) -> Result<(), ClientError> {
        self.load_witness().await?;
        match check_receipt(&self.get_latest_trust(), round, receipt) {
            // Only a trusted receipt key makes another task digest worth a request.
            Err(ClientError::Receipt(ReceiptError::WrongTask))
                if receipt
                    .verify(&self.get_latest_trust().list_known_receipt_keys())
                    .is_ok() =>
            {
                let trust = self.fetch_epochs().await?;
                match Gap::find_dropped(&trust.task, &receipt.statement) {
                    Some(gap) if gap.round == round => {
                        let task_id = TaskId(receipt.statement.task_digest);
                        if let Some(device) = self.device.clone()
                            && run_blocking(move || {
                                device.has_witnessed_task_outcome(task_id, round)
                            })
                            .await?
                        {
                            return Err(gap.to_lost_outcome().into());
                        }
                        Err(ClientError::RoundInGap(gap))
                    }
                    _ => check_receipt(&trust, round, receipt).map(drop),
                }
            }
            Err(ClientError::Receipt(ReceiptError::Signature(
                SignatureError::UntrustedSigner(_),
            ))) => check_receipt(&*self.fetch_epochs().await?, round, receipt).map(drop),
            result => result.map(drop),
        }?;
        // An earlier build, or another HTTP stack, may have received it.
        self.keep_receipt(receipt).await;
        Ok(())
    }

    /// Fetches the certified outcome of `round`. Its link to the previous one is not checked.
    pub async fn fetch_outcome(
        &self,
        round: RoundNumber,
        wait: Wait,
    ) -> Result<VerifiedOutcome, ClientError> {
        Ok(self.fetch_outcome_and_report_wait(round, wait).await?.0)
    }

    /// Like [`Self::fetch_outcome`], and also returns whether a wait has begun, for [`Self::retry_if_waiting`].
    pub async fn fetch_outcome_and_report_wait(
        &self,
        round: RoundNumber,
        wait: Wait,
    ) -> Result<(VerifiedOutcome, bool), ClientError> {
        let has_waited = &AtomicBool::new(false);
        let fetch = |witness: Witness| async move {
            let poll = |urls| self.poll_outcome(urls, &witness, round, wait, has_waited);
            let fetch = || self.fetch_cacheable(self.with_witness(witness.clone()), poll);
            let mut result = fetch().await;
            while wait == Wait::UntilFinal
                && (result.as_ref())
                    .is_err_and(|error| error.code() == Some(ErrorCode::OutcomePending))
            {
                sleep(MIN_POLL_INTERVAL).await;
                result = self.retry_during_outage(fetch).await;
            }
            result
        };
        let outcome = self
            .fetch_and_witness_outcome(round, fetch, has_waited)
            .await?;
        Ok((outcome, has_waited.load(Ordering::Relaxed)))
    }

    /// Like [`Self::fetch_outcome`] without a wait, but asks every aggregator before it fails with
    /// `outcome_pending`.
    pub(crate) async fn confirm_pending_outcome(
        &self,
        round: RoundNumber,
    ) -> Result<VerifiedOutcome, ClientError> {
        let fetch = |witness: Witness| async move {
            let parse =
                |reply: &Reply| self.parse_outcome(&witness, round, reply.status, &reply.body);
            (self.with_witness(witness.clone()))
                .fetch_best(&build_outcome_path(round), parse, Result::is_err)
                .await?
                .map_err(ClientError::Refused)
        };
        self.fetch_and_witness_outcome(round, fetch, &AtomicBool::new(false))
            .await
    }

    /// A cache can keep the outcome of a round that a recovery has lost. So if `result` denies a file of `round`,
    /// this returns the error that the aggregators give for its outcome, as a client without a cache gets it.
    pub(crate) async fn explain_denial<T>(
        &self,
        round: RoundNumber,
        result: Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        use ErrorCode::{NotFound, OutcomeLost, RoundInGap};
        match result {
            Err(error) if matches!(error.code(), Some(RoundInGap | NotFound)) => {
                match Box::pin(self.confirm_pending_outcome(round)).await {
                    Err(loss) if matches!(loss.code(), Some(RoundInGap | OutcomeLost)) => Err(loss),
                    // The URLs of the aggregators are caches too. One that is only unavailable may have the file.
                    Ok(_) if self.is_gap_unanimous(&error) => {
                        let gap = Gap::find(&self.fetch_epochs().await?.task, round);
                        Box::pin(self.record_gap(Err(gap.map_or(error, ClientError::RoundInGap))))
                            .await
                    }
                    _ => Err(error),
                }
            }
            result => result,
        }
    }

    /// Whether every aggregator has answered `round_in_gap`.
    fn is_gap_unanimous(&self, error: &ClientError) -> bool {
        matches!(error, ClientError::RequestsFailed(failures)
            if failures.len() == self.aggregators.urls().len()
                && failures.iter().all(|failure| failure.error.code() == Some(ErrorCode::RoundInGap)))
    }

    /// Calls `fetch` with the device's witness, and adds the outcome of `round` to that.
    async fn fetch_and_witness_outcome<F: Future<Output = Result<VerifiedOutcome, ClientError>>>(
        &self,
        round: RoundNumber,
        fetch: impl Fn(Witness) -> F,
        has_waited: &AtomicBool,
    ) -> Result<VerifiedOutcome, ClientError> {
        loop {
            let witness = self.load_witness().await?;
            let outcome = self.record_gap(fetch(witness.clone()).await).await?;
            let check = || self.check_witnessed_outcome(&witness, round);
            (self.retry_if_waiting(has_waited.load(Ordering::Relaxed), check)).await?;
            match self.record_progress(Some(&outcome)).await {
                // Another process has advanced the witness since it was loaded.
                Err(ClientError::Rollback(_)) if self.load_witness().await? != witness => {}
                result => return result.map(|()| outcome),
            }
        }
    }

    /// Checks that the service has the witnessed outcome, before one of `later_round` replaces it.
    pub(crate) async fn check_witnessed_outcome(
        &self,
        witness: &Witness,
        later_round: RoundNumber,
    ) -> Result<(), ClientError> {
        let Some(round) = find_unlinked_round(witness, &self.get_latest_trust().task, later_round)
        else {
            return Ok(());
        };
        // A cache could hold the outcome of the history that the service has lost.
        let aggregators = self.with_witness(witness.clone());
        let parse = |status, body: &[u8]| {
            let task = &self.get_latest_trust().task;
            verify_witnessed_outcome_reply(task, witness, round, status, body)
        };
        match aggregators.fetch(&build_outcome_path(round), parse).await {
            // Nothing can be compared then, and a refusal would exclude the device for good.
            Err(error) if error.code() == Some(ErrorCode::OutcomeLost) => Ok(()),
            result => result,
        }
    }

    /// Extends `gap` to the first epoch that has a certificate or is in no gap.
    pub(crate) async fn extend_gap(&self, mut gap: Gap) -> Result<Gap, ClientError> {
        while self
            .get_latest_trust()
            .task
            .find_gap(gap.next_round)
            .is_some()
        {
            let witness = self.load_witness().await?;
            let aggregators = self.with_witness(witness.clone());
            match self
                .poll_outcome(
                    aggregators,
                    &witness,
                    gap.next_round,
                    Wait::NonBlocking,
                    &AtomicBool::new(false),
                )
                .await
            {
                Err(ClientError::RoundInGap(next)) => {
                    gap = Gap {
                        round: gap.round,
                        ..next
                    }
                }
                // The shorter gap is true too, and a request for its next round meets any error again.
                _ => break,
            }
        }
        Ok(gap)
    }

    /// The inner error is `outcome_pending`.
    fn parse_outcome(
        &self,
        witness: &Witness,
        round: RoundNumber,
        status: u16,
        body: &[u8],
    ) -> Result<Result<VerifiedOutcome, Problem>, RequestError> {
        let task = &self.get_latest_trust().task;
        match verify_outcome_reply(task, witness, round, status, body) {
            Err(RequestError::Problem(problem)) if problem.code == ErrorCode::OutcomePending => {
                Ok(Err(problem))
            }
            result => result.map(Ok),
        }
    }

    /// Also a wait fails with `outcome_pending` once some of the URLs have failed, so that the caller
    /// starts again with all of them.
    async fn poll_outcome(
        &self,
        aggregators: Aggregators,
        witness: &Witness,
        round: RoundNumber,
        wait: Wait,
        has_waited: &AtomicBool,
    ) -> Result<VerifiedOutcome, ClientError> {
        let parse = |status, body: &[u8]| self.parse_outcome(witness, round, status, body);
        let path = &build_outcome_path(round);
        let has_spare_urls = aggregators.urls().len() > 2;
        let (has_first_poll, replied) = (&AtomicBool::new(false), &Notify::new());
        let poll_until_final = |half: Aggregators| async move {
            let mut interval_count = 1 + u32::from(has_first_poll.swap(true, Ordering::Relaxed));
            loop {
                let (started_at, timeout) = (Instant::now(), half.options.retry_timeout);
                let wait = match has_spare_urls {
                    true => STAGGERED_POLL_INTERVAL * std::mem::replace(&mut interval_count, 2),
                    false => LONG_POLL_WAIT,
                };
                let path = format!("{path}?wait_ms={}", wait.as_millis());
                // A cache turns any wait into the longest.
                match (half.poll(&path, LONG_POLL_WAIT, timeout, parse)).await? {
                    Ok(outcome) => return Ok(outcome),
                    Err(pending) if pending.needs_confirmation => self.confirm_service().await,
                    Err(_) => {}
                }
                replied.notify_one();
                half.rotate_urls();
                sleep_until(started_at + MIN_POLL_INTERVAL).await;
            }
        };
        // A wait goes on to ask other URLs anyway.
        let is_waiting = wait == Wait::UntilFinal;
        let is_tentative = |result: &Result<_, _>| result.is_err() && !is_waiting;
        let urls = aggregators.with_waiting(is_waiting);
        let pending = match urls.fetch_confirmed(path, parse, is_tentative).await?.0 {
            Ok(outcome) => return Ok(outcome),
            Err(pending) => pending,
        };
        if pending.needs_confirmation {
            self.confirm_service().await;
        }
        let pending = ClientError::Refused(pending);
        if wait == Wait::NonBlocking {
            return Err(pending);
        }
        has_waited.store(true, Ordering::Relaxed);
        aggregators.report_progress(Progress::WaitingForOutcome { round });
        let ask_during_silence = async {
            loop {
                if (timeout(MAX_POLL_SILENCE, replied.notified()).await).is_err()
                    && let Ok(Ok(outcome)) = aggregators.without_retries().fetch(path, parse).await
                {
                    return outcome;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = aggregators.race_halves(poll_until_final) => outcome.ok_or(pending),
            outcome = ask_during_silence, if has_spare_urls => Ok(outcome),
        }
    }

    /// Fetches the sum of a published round, and checks every row.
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

    /// Downloads the result file, and checks only that it has the certified digest.
    pub async fn download_sum(&self, outcome: &VerifiedOutcome) -> Result<Bytes, ClientError> {
        let digest = match outcome.outcome().verdict {
            Verdict::Published { sum_digest, .. } => sum_digest,
            Verdict::Aborted { reason, .. } => {
                return Err(VerificationError::Aborted(reason).into());
            }
        };
        let path = &build_sum_path(outcome.outcome().round());
        let result = (self.download_file(path, digest, outcome.max_result_size())).await;
        match (&result, outcome.locate_index()) {
            // If the replicas have certified that size, the index or a row proves the fraud.
            (Err(error), Some(range)) if error.has_oversized_reply() => {
                match self.download_certified_size(outcome, range).await {
                    Ok(size) if size > outcome.max_result_size() => {
                        self.download_file(path, digest, size).await
                    }
                    Err(error) if error.fraud_proof().is_some() => Err(error),
                    _ => result,
                }
            }
            _ => self.explain_denial(outcome.outcome().round(), result).await,
        }
    }

    /// Returns the size of the result file that the index at `range` certifies.
    async fn download_certified_size(
        &self,
        outcome: &VerifiedOutcome,
        range: Range<usize>,
    ) -> Result<usize, ClientError> {
        let path = &build_sum_path(outcome.outcome().round());
        let max_bytes = compute_max_indexed_size(outcome.round().task());
        let (outcome, index_size) = (outcome.clone(), range.end);
        let verify = move |_, bytes: Bytes| match outcome.verify_index(bytes.get(..index_size)?) {
            Err(VerificationError::SumDigestMismatch) => None,
            index => Some(index.map(|index| index.result_size())),
        };
        Ok((self
            .aggregators
            .download_range(path, Some(range), max_bytes, verify))
        .await??)
    }

    /// Downloads the encoded member list, and checks only that it has the certified digest.
    pub async fn download_members(&self, outcome: &VerifiedOutcome) -> Result<Bytes, ClientError> {
        let (size, outcome) = (outcome.list_size(), outcome.outcome());
        let path = build_members_path(outcome.round());
        let result = self.download_file(&path, outcome.list_digest, size).await;
        self.explain_denial(outcome.round(), result).await
    }

    pub(crate) async fn download_file(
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
    ///
    /// It fails if the service lacks the commitments, unless a certificate shows that they have expired,
    /// or a link that the round [may lack them](VerifiedOutcome::may_lack_commitments). A client
    /// [without commitments](Self::without_commitments) does not request them.
    pub async fn download_bundle(&self, outcome: &VerifiedOutcome) -> Result<Bundle, ClientError> {
        let (round, files) = (
            outcome.outcome().round(),
            self.download_files(outcome).await?,
        );
        let needs_commitments = !self.skips_commitments && outcome.outcome().to_release().is_some();
        let list = (files.members.clone()).filter(|_| needs_commitments);
        let Some(list) = list else {
            return Ok(Bundle {
                round,
                files,
                commitments: None,
            });
        };
        let verified = outcome.clone();
        let members = run_blocking(move || verified.verify_members(&list)).await?;
        match self.download_commitments(outcome, members).await {
            Ok(commitments) => Ok(Bundle {
                round,
                files,
                commitments,
            }),
            Err(error) => {
                // Withheld commitments must not hide a proof of fraud.
                self.verify_files(files, round, None).await?;
                Err(error)
            }
        }
    }

    /// Like [`Self::download_bundle`], without the commitments.
    pub async fn download_files(
        &self,
        outcome: &VerifiedOutcome,
    ) -> Result<ResultFiles, ClientError> {
        let mut files = self.fetch_certificates(outcome).await?;
        files.sum = self.download_any_sum(outcome).await?;
        files.members = Some(self.download_members(outcome).await?);
        Ok(files)
    }

    /// Asks the aggregators whether `round` has passed `retained_rounds`. The answer is unsigned.
    ///
    /// A cache in their place may still have the round's files. So this requests a model file that no round
    /// has, which a cache forwards but cannot keep.
    pub async fn has_round_expired(&self, round: RoundNumber) -> Result<bool, ClientError> {
        let path = build_model_file_path(round, ModelDigest::NONE);
        let parse = |status, body: &[u8]| match check_status(status, body) {
            Err(error) if error.code() != Some(ErrorCode::ModelNotPublished) => Err(error),
            _ => Ok(false),
        };
        match self.aggregators.fetch(&path, parse).await {
            Err(error) if error.code() == Some(ErrorCode::ResultExpired) => Ok(true),
            result => result,
        }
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
        let Some(round) = find_previous_round(outcome) else {
            return Ok(None);
        };
        let mut result = self.fetch_outcome(round, Wait::NonBlocking).await;
        // The outcome exists, so "pending" comes from a cache, or from an aggregator that lags.
        if result.as_ref().is_err_and(ClientError::is_end_of_chain) {
            let fetch = |witness: Witness| async move {
                let parse = |status, body: &[u8]| {
                    verify_outcome_reply(
                        &self.get_latest_trust().task,
                        &witness,
                        round,
                        status,
                        body,
                    )
                    .map_err(|error| error.disprove_denial(round))
                };
                let aggregators = self.with_witness(witness.clone());
                aggregators.fetch(&build_outcome_path(round), parse).await
            };
            result = (self.fetch_and_witness_outcome(round, fetch, &AtomicBool::new(false))).await;
        }
        match result {
            // `outcome` itself may come from a cache, and be in that gap.
            Err(ClientError::RoundInGap(gap)) => {
                match self
                    .confirm_pending_outcome(outcome.outcome().round())
                    .await
                {
                    Err(own_gap @ ClientError::RoundInGap(_)) => Err(own_gap),
                    _ => Err(gap.to_lost_outcome().into()),
                }
            }
            result => result.map(Some),
        }
    }

    /// Returns `outcome` with its chain and its predecessor, which every check needs.
    async fn fetch_certificates(
        &self,
        outcome: &VerifiedOutcome,
    ) -> Result<ResultFiles, ClientError> {
        let encode = |outcome: &VerifiedOutcome| Bytes::from(outcome.certificate().to_bytes());
        let task = &self.get_latest_trust().task;
        let epochs = match outcome.outcome().version {
            // Only the latest chain has the policy, which lists the keys of the round's receipts.
            Version::V3 => task.to_chain(),
            // A trust file from before the migration cannot verify a link.
            Version::V1 | Version::V2 => task.for_round(outcome.outcome().round()).to_chain(),
        };
        Ok(ResultFiles {
            epochs: (!epochs.is_empty()).then(|| epochs.to_bytes().into()),
            outcome: encode(outcome),
            previous_outcome: (self.fetch_previous_outcome(outcome).await?.as_ref()).map(encode),
            ..ResultFiles::default()
        })
    }

    async fn download_any_sum(
        &self,
        outcome: &VerifiedOutcome,
    ) -> Result<Option<Bytes>, ClientError> {
        match get_abort_reason(outcome) {
            None => self.download_sum(outcome).await.map(Some),
            Some(_) => Ok(None),
        }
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
