//! The routine check: a private sample of the sum's rows, which [`RowCheck`] selects and verifies.
//!
//! Each certified range is stored as `ROUND.sample-OFFSET`. Those files and the sample's key determine the
//! next range, so no failure or restart draws another sample. A row is opened once, on arrival. A range with a
//! wrong row is `ROUND.wrong-sample-OFFSET`, and is opened again for its fraud proof.

use onesum_client::{ClientError, RequestError, RowCheck, SampleKey, check_status};
use onesum_protocol::{Document, RoundNumber, VerifiedOutcome};

use crate::error::Result;
use crate::http::get_file_size;
use crate::operation::{DownloadScope, ResultFile};
use crate::{AbortReason, OnesumError, Participant, RoundResult, Step};

const KEY_FILE: &str = "sample-key";
const FRAUD_KIND: &str = "fraud";

/// What a routine check has verified. It has no value of the sum.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct CheckReport {
    /// The round.
    pub round: u64,
    /// The number of members.
    pub member_count: u32,
    /// Why the round has no sum, if it has none.
    pub abort_reason: Option<AbortReason>,
    /// The certified digest of the model that every member named, if the round had one.
    pub model_digest: Option<String>,
    /// Whether the device has a receipt for the round that is proven to be in the member list.
    pub is_receipt_included: bool,
    /// The indexes of the rows that are correct.
    pub checked_rows: Vec<u32>,
    /// The number of rows in the sum.
    pub row_count: u32,
    /// The size of the replies that the check rests on, without headers and failed requests.
    pub downloaded_bytes: u64,
}

/// A [`RowCheck`] after every stored range, and the size of those.
pub(crate) struct StoredSample {
    pub(crate) rows: RowCheck,
    byte_count: u64,
}

#[uniffi::export]
impl Participant {
    /// Like `downloadResult`, but fetches only a private sample of the sum's rows, in about 0.3 MB. After
    /// `Downloaded`, call `checkRound`.
    pub fn download_sample(&self, round: u64) -> Result<Step, OnesumError> {
        let scope = DownloadScope {
            needs_members: false,
            is_sampled: true,
        };
        self.start_download(RoundNumber(round), scope)
    }

    /// Checks the certificate, the chain, the sampled rows and the inclusion of the stored receipt. An abort
    /// is not an error. After `VerificationFailed`, call `getFraudProof`.
    pub fn check_round(&self, round: u64) -> Result<CheckReport, OnesumError> {
        let (round, trust) = (RoundNumber(round), self.load_trust()?);
        if let Some(gap) = self.find_gap(&trust.task, round)? {
            return Ok(CheckReport::from_result(&RoundResult::new(Err(gap), None)));
        }
        let (files, receipt) = (self.read_result_files(round)?, self.find_receipt(round)?);
        let outcome = onesum_client::verify_outcome(&trust.task, round, &files.outcome)?;
        let sample = self.save_fraud_proof(round, self.load_sample(outcome)?)?;
        let file_sizes = (ResultFile::ALL.iter())
            .map(|file| get_file_size(&self.store.build_path(round, file.get_kind())));
        let byte_count = sample.byte_count + file_sizes.sum::<u64>();
        let report = (sample.rows).finish(&trust, &files, receipt.as_ref(), byte_count)?;
        let result = onesum_client::RoundResult {
            are_commitments_added: false,
            outcome: report.outcome,
            sum: None,
            members: None,
            is_receipt_included: report.is_receipt_included,
        };
        Ok(CheckReport {
            checked_rows: (report.checked_rows.iter().map(|&index| index as u32)).collect(),
            row_count: report.row_count as u32,
            downloaded_bytes: report.downloaded_bytes,
            ..CheckReport::from_result(&RoundResult::new(Ok(result), None))
        })
    }

    /// Returns the proof of a wrong row that `checkRound` or `verifyResult` has found, for `onesum verify`.
    pub fn get_fraud_proof(&self, round: u64) -> Result<Option<Vec<u8>>, OnesumError> {
        let max_bytes = onesum_client::MAX_FRAUD_PROOF_BYTES;
        Ok(self.store.read(RoundNumber(round), FRAUD_KIND, max_bytes)?)
    }
}

impl Participant {
    /// Passes `result` on, and first stores any fraud proof that it has.
    pub(crate) fn save_fraud_proof<T>(
        &self,
        round: RoundNumber,
        result: Result<T, ClientError>,
    ) -> Result<T> {
        if let Some(proof) = result.as_ref().err().and_then(ClientError::fraud_proof) {
            let _lock = self.lock_directory()?;
            self.store.write(round, FRAUD_KIND, &proof.to_bytes())?;
        }
        Ok(result?)
    }

    /// Applies the stored ranges, or the stored sum. The outer error is the device's, and the inner one shows
    /// a wrong sum.
    pub(crate) fn load_sample(
        &self,
        outcome: VerifiedOutcome,
    ) -> Result<Result<StoredSample, ClientError>> {
        let mut sample = StoredSample {
            rows: self.start_row_check(outcome)?,
            byte_count: 0,
        };
        let (round, rows) = (sample.rows.round(), &mut sample.rows);
        if let Some(sum) = self.read_result_file(round, ResultFile::Sum)? {
            return Ok(rows.apply_bytes(0, &sum).map(|_| sample));
        }
        while let Some(range) = rows.next_range() {
            let read_range = |is_wrong| {
                let kind = build_sample_kind(range.start, is_wrong);
                self.store.read(round, &kind, rows.max_file_size())
            };
            let (result, bytes) = match (read_range(true)?, read_range(false)?) {
                (Some(bytes), _) => (rows.apply_bytes(range.start, &bytes), bytes),
                (None, Some(bytes)) => (rows.replay_bytes(range.start, &bytes), bytes),
                (None, None) => break,
            };
            match result {
                Ok(true) => sample.byte_count += bytes.len() as u64,
                Ok(false) => break,
                Err(error) => return Ok(Err(error)),
            }
        }
        Ok(Ok(sample))
    }

    /// Stores the reply to the request for [`RowCheck::next_range`], if it is certified. A wrong row is stored
    /// too, so that `checkRound` reports it. The outer error is the device's, and the inner one the server's.
    pub(crate) fn record_sampled_range(
        &self,
        outcome: &VerifiedOutcome,
        rows: &RowCheck,
        status: u16,
        body: &[u8],
    ) -> Result<Result<(), RequestError>> {
        let (mut rows, offset) = match (status, rows.next_range()) {
            (206, Some(range)) => (rows.clone(), range.start),
            // The whole file replaces the stored index, so its own index must pass too.
            _ => match check_status(status, body) {
                Ok(_) => (self.start_row_check(outcome.clone())?, 0),
                Err(error) => return Ok(Err(error)),
            },
        };
        match rows.apply_bytes(offset, body) {
            Ok(is_certified) if !is_certified || (status != 206 && !rows.is_complete()) => {
                Ok(Err(RequestError::DigestMismatch))
            }
            result => Ok(Ok((self.store).write(
                rows.round(),
                &build_sample_kind(offset, result.is_err()),
                body,
            )?)),
        }
    }

    fn start_row_check(&self, outcome: VerifiedOutcome) -> Result<RowCheck> {
        let key = SampleKey::open_or_create(&self.store.get_directory().join(KEY_FILE))?;
        Ok(RowCheck::new(outcome, &key))
    }
}

impl CheckReport {
    fn from_result(result: &RoundResult) -> Self {
        Self {
            round: result.get_round(),
            member_count: result.get_member_count(),
            abort_reason: result.get_abort_reason(),
            model_digest: result.get_model_digest(),
            is_receipt_included: result.is_receipt_included(),
            checked_rows: Vec::new(),
            row_count: 0,
            downloaded_bytes: 0,
        }
    }
}

fn build_sample_kind(offset: usize, is_wrong: bool) -> String {
    format!("{}sample-{offset}", if is_wrong { "wrong-" } else { "" })
}
