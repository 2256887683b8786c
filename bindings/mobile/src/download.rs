//! Downloads the files that verifying a round needs.
//!
//! A file is stored only after its certificate, digest or proof has been checked, so invalid data
//! sends the transfer to the next URL. The stored files alone determine which one is next.

use std::time::Duration;

use onesum_client::{
    ClientError, Gap, RequestError, RowCheck, WitnessStore, check_round_status, check_status,
    compute_list_size, find_previous_round, format_byte_range, record_progress,
    requires_inclusion_proof, verify_outcome, verify_outcome_reply, verify_proof,
};
use onesum_protocol::api::{
    ErrorCode, build_members_path, build_outcome_path, build_proof_path, build_sum_path,
};
use onesum_protocol::{
    Digest, Receipt, RoundNumber, Task, Verdict, VerificationError, VerifiedOutcome,
    compute_max_result_size_of_any_round,
};

use crate::cursor::Cursor;
use crate::error::Result;
use crate::http::{Exchange, MAX_SMALL_REPLY_BYTES, get_file_size};
use crate::operation::{DownloadScope, Operation, ResultFile};
use crate::{HttpReply, HttpRequest, OnesumError, Participant, Step};

/// How long an aggregator holds a request for a pending outcome.
pub(crate) const LONG_POLL_WAIT: Duration = Duration::from_secs(10);

/// Bounds the request rate if an aggregator answers a long poll at once.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// An empty file: the aggregators had no certificate for the round, which is in a verified gap. The
/// restore of a backup can return one, so each download asks again.
const GAP_KIND: &str = "gap";

#[uniffi::export]
impl Participant {
    /// Starts or continues a transfer that waits for the round's outcome and ends with `Downloaded`.
    /// With `fullAudit` it includes the member list, which `verifyResult` then audits. It never includes the
    /// members' commitments, so that audit relies on the replicas' sums of them.
    #[uniffi::method(default(full_audit = false))]
    pub fn download_result(&self, round: u64, full_audit: bool) -> Result<Step, OnesumError> {
        let scope = DownloadScope {
            needs_members: full_audit,
            is_sampled: false,
        };
        self.start_download(RoundNumber(round), scope)
    }
}

/// What a missing file must be.
enum Expectation {
    Outcome(RoundNumber),
    Proof(Box<(VerifiedOutcome, Receipt)>),
    Blob { path: String, digest: Digest },
    Sample(Box<(VerifiedOutcome, RowCheck)>),
}

impl Participant {
    pub(crate) fn start_download(&self, round: RoundNumber, scope: DownloadScope) -> Result<Step> {
        if round < RoundNumber::FIRST {
            return Err(OnesumError::InvalidArgument(
                "round is 0; rounds count from 1".into(),
            ));
        }
        let file = ResultFile::Outcome;
        let cursor = self.create_cursor(Operation::Download { round, file, scope });
        self.request_missing_file(cursor, round, scope)
    }

    pub(crate) fn advance_download(
        &self,
        mut cursor: Cursor,
        round: RoundNumber,
        file: ResultFile,
        mut scope: DownloadScope,
        reply: Result<HttpReply, RequestError>,
    ) -> Result<Step> {
        let _lock = self.lock_directory()?;
        let missing = self.find_missing_file(round, scope)?;
        let Some((_, expectation)) = missing.filter(|(missing, _)| *missing == file) else {
            self.delete_own_prefix(&cursor, round, file.get_kind())?;
            cursor.download_id = None;
            return self.request_missing_file(cursor, round, scope);
        };
        let Exchange { retry_after, reply } = Exchange::read(reply, self.get_size_limit(file))?;
        if let (Expectation::Outcome(later_round), Ok((200, _))) = (&expectation, &reply)
            && let Some(step) = self.plan_witness_check(&mut cursor, *later_round)?
        {
            return Ok(step);
        }
        let checked = match reply {
            // A cache can keep the outcome of a round that a recovery has lost.
            Ok((status @ 400.., body)) if !matches!(expectation, Expectation::Outcome(_)) => {
                let task = self.load_trust()?.task;
                check_round_status(&task, round, status, &body).map(Vec::from)
            }
            Ok((status, body)) => self.check_file(&expectation, status, &body)?.map(|()| body),
            Err(error) => Err(error),
        };
        let checked = match checked {
            Err(RequestError::RoundInGap(gap))
                if file != ResultFile::Outcome
                    || (self.witnesses)
                        .has_witnessed_outcome(&self.load_trust()?.task, gap.round)? =>
            {
                Err(gap.to_lost_outcome())
            }
            // The stored outcome proves that the round and its predecessor exist.
            Err(error) if file != ResultFile::Outcome => Err(error.disprove_denial(round)),
            checked => checked,
        };
        if let Err(error) = &checked
            && let Some(step) = self.plan_extra_request(&mut cursor, error)?
        {
            return Ok(step);
        }
        match checked {
            Ok(body) => {
                if !matches!(file, ResultFile::Sample(_)) {
                    self.store_download(round, file.get_kind(), &body)?;
                }
                cursor.record_success();
            }
            Err(claim @ RequestError::RoundInGap(_)) => {
                if cursor.confirm_absence(&claim)? {
                    self.store.write(round, GAP_KIND, &[])?;
                    return Ok(Step::Downloaded { round: round.0 });
                }
            }
            Err(error) if error.code() == Some(ErrorCode::OutcomePending) => {
                if matches!(error, RequestError::Problem(problem) if problem.needs_confirmation)
                    && let Some(step) = self.plan_confirmation(&mut cursor)
                {
                    return Ok(step);
                }
                cursor.record_success();
                cursor.rotate_url();
                cursor.set_delay(MIN_POLL_INTERVAL, None);
            }
            // A refusal is unsigned. Only the certified list can prove an omission.
            Err(error) if file == ResultFile::Proof && !error.is_retryable() => {
                scope.needs_members = true
            }
            Err(error) => {
                let kind = file.get_kind();
                let result =
                    self.record_download_error(&mut cursor, round, kind, error, retry_after);
                // The round had a certificate after all, so it must not count as aborted any longer.
                if matches!(result, Err(OnesumError::ResultExpired(_))) {
                    self.store.delete(round, GAP_KIND)?;
                }
                result?;
            }
        }
        self.request_missing_file(cursor, round, scope)
    }

    /// Stores a checked file, and deletes every transfer's prefix of it.
    pub(crate) fn store_download(&self, round: RoundNumber, kind: &str, body: &[u8]) -> Result<()> {
        self.store.write(round, kind, body)?;
        Ok(self.store.delete(round, &build_partial_kind(kind, None))?)
    }

    pub(crate) fn delete_own_prefix(
        &self,
        cursor: &Cursor,
        round: RoundNumber,
        kind: &str,
    ) -> Result<()> {
        Ok((self.store).delete(round, &build_partial_kind(kind, cursor.download_id))?)
    }

    /// Counts `error`, and keeps the file's prefix only if a retry can continue it.
    pub(crate) fn record_download_error(
        &self,
        cursor: &mut Cursor,
        round: RoundNumber,
        kind: &str,
        error: RequestError,
        retry_after: Option<Duration>,
    ) -> Result<()> {
        let partial_kind = build_partial_kind(kind, cursor.download_id);
        if error.is_retryable() {
            cursor.record_prefix(get_file_size(&self.store.build_path(round, &partial_kind)));
            return cursor.record_error(error, retry_after);
        }
        self.delete_own_prefix(cursor, round, kind)?;
        match cursor.is_resumed_download {
            // The prefix may be at fault, or may have been the whole file.
            true => cursor.record_failure(error, None),
            false => cursor.record_error(error, retry_after),
        }
    }

    /// Builds the request for a large file, or for the rest of it. The HTTP stack writes without the
    /// directory's lock, so each transfer has a partial file of its own.
    pub(crate) fn build_download_request(
        &self,
        cursor: &mut Cursor,
        path: &str,
        round: RoundNumber,
        kind: &str,
        max_bytes: usize,
    ) -> Result<HttpRequest> {
        let is_new = cursor.download_id.is_none();
        let partial_kind = build_partial_kind(
            kind,
            Some(*cursor.download_id.get_or_insert_with(rand::random)),
        );
        if is_new {
            (self.store).copy_longest_download(
                round,
                &build_partial_kind(kind, None),
                &partial_kind,
            )?;
        }
        let partial_path = self.store.build_path(round, &partial_kind);
        let offset = get_file_size(&partial_path);
        cursor.is_resumed_download = offset > 0;
        let range = (offset > 0).then(|| ("range".into(), format!("bytes={offset}-")));
        Ok(HttpRequest {
            headers: range.into_iter().collect(),
            download_path: Some(partial_path.to_string_lossy().into_owned()),
            max_reply_bytes: max_bytes as u64,
            ..self.build_request(cursor, path)
        })
    }

    pub(crate) fn read_result_file(
        &self,
        round: RoundNumber,
        file: ResultFile,
    ) -> Result<Option<Vec<u8>>> {
        let max_bytes = self.get_size_limit(file);
        Ok(self.store.read(round, file.get_kind(), max_bytes)?)
    }

    /// Returns the gap that ended the round's download, unless a certificate has since disproved it.
    pub(crate) fn find_gap(&self, task: &Task, round: RoundNumber) -> Result<Option<Gap>> {
        let is_gap = self.store.contains(round, GAP_KIND)
            && !self.store.contains(round, ResultFile::Outcome.get_kind())
            && !self.witnesses.has_witnessed_outcome(task, round)?;
        Ok(Gap::find(task, round).filter(|_| is_gap))
    }

    pub(crate) fn request_missing_file(
        &self,
        mut cursor: Cursor,
        round: RoundNumber,
        scope: DownloadScope,
    ) -> Result<Step> {
        let Some((file, expectation)) = self.find_missing_file(round, scope)? else {
            return Ok(Step::Downloaded { round: round.0 });
        };
        cursor.is_resumed_download = false;
        cursor.operation = Operation::Download { round, file, scope };
        let request = match expectation {
            Expectation::Outcome(round) => {
                let (path, wait_ms) = (build_outcome_path(round), LONG_POLL_WAIT.as_millis());
                self.build_request(&cursor, &format!("{path}?wait_ms={wait_ms}"))
            }
            Expectation::Proof(subject) => {
                let path = build_proof_path(round, subject.1.statement.device_id);
                self.build_request(&cursor, &path)
            }
            Expectation::Sample(subject) => {
                let range = subject.1.next_range().map(format_byte_range);
                HttpRequest {
                    headers: range
                        .map(|value| ("range".into(), value))
                        .into_iter()
                        .collect(),
                    max_reply_bytes: self.get_size_limit(file) as u64,
                    ..self.build_request(&cursor, &build_sum_path(round))
                }
            }
            Expectation::Blob { path, .. } => {
                let (kind, max_bytes) = (file.get_kind(), self.get_size_limit(file));
                self.build_download_request(&mut cursor, &path, round, kind, max_bytes)?
            }
        };
        Ok(Step::Send { request })
    }

    fn find_missing_file(
        &self,
        round: RoundNumber,
        scope: DownloadScope,
    ) -> Result<Option<(ResultFile, Expectation)>> {
        let (receipt, task) = (self.find_receipt(round)?, self.load_trust()?.task);
        let Some(bytes) = self.read_result_file(round, ResultFile::Outcome)? else {
            return Ok(Some((ResultFile::Outcome, Expectation::Outcome(round))));
        };
        let verified = match verify_outcome(&task, round, &bytes) {
            // An unsigned entry has replaced the specs since. A new reply for the outcome makes them be fetched again.
            Err(VerificationError::UnknownSpec) => {
                return Ok(Some((ResultFile::Outcome, Expectation::Outcome(round))));
            }
            result => result?,
        };
        let outcome = verified.outcome();
        let is_missing = |file: ResultFile| !self.store.contains(round, file.get_kind());
        let expect_blob = |file, path, digest| Some((file, Expectation::Blob { path, digest }));

        if let Some(previous) = find_previous_round(&verified)
            && is_missing(ResultFile::PreviousOutcome)
        {
            let expectation = Expectation::Outcome(previous);
            return Ok(Some((ResultFile::PreviousOutcome, expectation)));
        }
        if let Verdict::Published { sum_digest, .. } = outcome.verdict
            && is_missing(ResultFile::Sum)
        {
            if !scope.is_sampled || verified.locate_index().is_none() {
                let path = build_sum_path(round);
                return Ok(expect_blob(ResultFile::Sum, path, sum_digest));
            }
            // After a wrong row, no other file changes the verdict.
            let Ok(sample) = self.load_sample(verified.clone())? else {
                return Ok(None);
            };
            if let Some(range) = sample.rows.next_range() {
                let expectation = Expectation::Sample(Box::new((verified, sample.rows)));
                return Ok(Some((ResultFile::Sample(range.start), expectation)));
            }
        }
        if !is_missing(ResultFile::Members) {
            return Ok(None);
        }
        if scope.needs_members {
            let path = build_members_path(round);
            return Ok(expect_blob(ResultFile::Members, path, outcome.list_digest));
        }
        let needs_proof = requires_inclusion_proof(&verified) && is_missing(ResultFile::Proof);
        Ok(receipt.filter(|_| needs_proof).map(|receipt| {
            let subject = Box::new((verified, receipt));
            (ResultFile::Proof, Expectation::Proof(subject))
        }))
    }

    /// Checks that `body` is the expected file. The outer error is the device's, and the inner one the
    /// server's.
    fn check_file(
        &self,
        expectation: &Expectation,
        status: u16,
        body: &[u8],
    ) -> Result<Result<(), RequestError>> {
        // After 206 the stack has appended to the prefix, so the body is the whole file too.
        let file_status = if status == 206 { 200 } else { status };
        Ok(match expectation {
            Expectation::Sample(subject) => {
                self.record_sampled_range(&subject.0, &subject.1, status, body)?
            }
            Expectation::Outcome(round) => self.record_outcome(*round, file_status, body)?,
            Expectation::Proof(subject) => check_status(file_status, body)
                .and_then(|body| Ok(verify_proof(&subject.0, &subject.1.statement, body)?)),
            Expectation::Blob { digest, .. } => check_status(file_status, body).and_then(|body| {
                (Digest::hash_bytes(body) == *digest)
                    .then_some(())
                    .ok_or(RequestError::DigestMismatch)
            }),
        })
    }

    /// Like [`Self::check_file`] for an outcome, which it adds to the witness.
    pub(crate) fn record_outcome(
        &self,
        round: RoundNumber,
        status: u16,
        body: &[u8],
    ) -> Result<Result<(), RequestError>> {
        let task = self.load_trust()?.task;
        let witness = self.witnesses.load_witness(&task)?;
        let outcome = verify_outcome_reply(&task, &witness, round, status, body);
        match outcome.map(|outcome| record_progress(&self.witnesses, &task, Some(&outcome))) {
            Ok(Err(ClientError::Rollback(error))) => Ok(Err(error.into())),
            Ok(recorded) => Ok(Ok(recorded?)),
            Err(error) => Ok(Err(error)),
        }
    }

    /// At least the size of an error's body.
    fn get_size_limit(&self, file: ResultFile) -> usize {
        let task = &self
            .load_specs()
            .map_or(self.trust.task.clone(), |trust| trust.task);
        let sizes = task.list_specs().into_iter().map(|task| match file {
            ResultFile::Sum | ResultFile::Sample(_) => compute_max_result_size_of_any_round(task),
            ResultFile::Members => compute_list_size(task.parameters().max_clients),
            _ => 0,
        });
        sizes.fold(MAX_SMALL_REPLY_BYTES, usize::max)
    }
}

/// Without a `download_id`, it is the prefix of every transfer's kind.
fn build_partial_kind(kind: &str, download_id: Option<u32>) -> String {
    match download_id {
        Some(id) => format!("partial-{kind}-{id:08x}"),
        None => format!("partial-{kind}"),
    }
}
