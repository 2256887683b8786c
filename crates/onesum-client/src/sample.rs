//! The routine check of a round, without network I/O: a private sample of the sum's rows.
//!
//! Invariant: the sample is a function of a secret key and the outcome. No reply changes it, so a server
//! that withholds a wrong row makes the check fail, however often it is repeated.

use std::fmt;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use onesum_protocol::{
    Device, Hashable, Receipt, RoundNumber, RowIndex, Trust, VerificationError, VerifiedOutcome,
    generate_secret,
};
use zeroize::Zeroizing;

use crate::{ClientError, FileError, ResultFiles, read_file};

/// A row has at most 64 kB, so the sample, the index and the certificates fit 0.3 MB.
pub const SAMPLED_ROW_COUNT: usize = 4;

const KEY_CONTEXT: &str = "onesum v3 row sample key";

/// The secret that selects the rows of each routine check. A check that has failed must be repeated with
/// the same key. `Debug` does not print it.
#[derive(Clone)]
pub struct SampleKey(Zeroizing<[u8; 32]>);

impl SampleKey {
    /// Generates a random key.
    pub fn generate() -> Self {
        Self(generate_secret())
    }

    /// Derives the key of `device`, which is the same in every process.
    pub fn from_device(device: &Device) -> Self {
        Self(blake3::derive_key(KEY_CONTEXT, &*device.signing_key().to_seed()).into())
    }

    /// Derives the key from the file at `path`, which it first creates with random contents if it is absent.
    pub fn open_or_create(path: &Path) -> Result<Self, FileError> {
        // Another process may create it at the same time.
        if !path.exists()
            && let Err(cause) = onesum_fs::create_new_file(path, &*generate_secret())
            && cause.kind() != ErrorKind::AlreadyExists
        {
            return Err(FileError::new("write", path, cause));
        }
        let bytes = Zeroizing::new(read_file(path, 32)?);
        if bytes.len() < 32 {
            return Err(FileError::from_contents(path, "a sample key has 32 bytes"));
        }
        Ok(Self(blake3::derive_key(KEY_CONTEXT, &bytes).into()))
    }
}

impl fmt::Debug for SampleKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SampleKey(..)")
    }
}

/// What a routine check has verified. It has no value of the sum.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct CheckReport {
    /// The certified outcome, which follows the previous round's.
    pub outcome: VerifiedOutcome,
    /// See [`RoundResult::is_receipt_included`](crate::RoundResult::is_receipt_included).
    pub is_receipt_included: bool,
    /// The indexes of the rows that are correct. The sum of a release before 0.5 counts as one row.
    pub checked_rows: Vec<usize>,
    /// The number of rows in the sum, which is 0 for an aborted round.
    pub row_count: usize,
    /// The size of all replies.
    pub downloaded_bytes: u64,
}

/// The progress of one sample. Request [`Self::next_range`] of `BASE/rounds/R/sum`, and pass the reply to
/// [`Self::apply_bytes`], until [`Self::is_complete`].
#[derive(Clone)]
pub struct RowCheck {
    outcome: VerifiedOutcome,
    randomness: Zeroizing<[u8; 32]>,
    index: Option<Arc<RowIndex>>,
    /// Empty until the index has arrived.
    sampled_rows: Vec<usize>,
    passed_count: usize,
}

impl RowCheck {
    /// Starts the check of the sum of `outcome`. That of an aborted round is already complete.
    pub fn new(outcome: VerifiedOutcome, sample_key: &SampleKey) -> Self {
        let randomness = blake3::keyed_hash(&sample_key.0, &outcome.outcome().digest().0);
        Self {
            outcome,
            randomness: Zeroizing::new(randomness.into()),
            index: None,
            sampled_rows: Vec::new(),
            passed_count: 0,
        }
    }

    /// The round.
    pub fn round(&self) -> RoundNumber {
        self.outcome.outcome().round()
    }

    /// Bounds the size of the whole file, which a server may send instead of a range.
    pub fn max_file_size(&self) -> usize {
        self.outcome.max_result_size()
    }

    /// Whether every sampled row has passed.
    pub fn is_complete(&self) -> bool {
        self.outcome.outcome().verdict.abort_reason().is_some()
            || (self.passed_count > 0 && self.passed_count == self.sampled_rows.len())
    }

    /// The offsets to request next. `None` stands for the whole file, since a sum of a release before
    /// 0.5 has no rows.
    pub fn next_range(&self) -> Option<Range<usize>> {
        match &self.index {
            None => self.outcome.locate_index(),
            Some(index) => index.locate_row(*self.sampled_rows.get(self.passed_count)?),
        }
    }

    /// Checks every remaining range that lies within `bytes`, which start at `offset` of the file. Blocks on the CPU.
    ///
    /// Returns `false` if those bytes are not the certified ones. That is no verdict: request
    /// [`Self::next_range`] elsewhere. A certified row that is wrong is an error with a
    /// [fraud proof](ClientError::fraud_proof).
    pub fn apply_bytes(&mut self, offset: usize, bytes: &[u8]) -> Result<bool, ClientError> {
        self.advance(offset, bytes, false)
    }

    /// Like [`Self::apply_bytes`], for stored bytes for which that has returned `true` with this outcome and key.
    /// It does not open their rows again.
    pub fn replay_bytes(&mut self, offset: usize, bytes: &[u8]) -> Result<bool, ClientError> {
        self.advance(offset, bytes, true)
    }

    /// Checks the chain and the inclusion of `receipt` in `files`, which need no sum, and returns the report.
    pub fn finish(
        self,
        trust: &Trust,
        files: &ResultFiles,
        receipt: Option<&Receipt>,
        downloaded_bytes: u64,
    ) -> Result<CheckReport, ClientError> {
        let result = files.verify_with(trust, self.round(), receipt, |outcome| {
            match self.is_complete() && outcome.outcome() == self.outcome.outcome() {
                true => Ok(None),
                false => Err(ClientError::MissingFile("sampled rows")),
            }
        })?;
        Ok(CheckReport {
            outcome: result.outcome,
            is_receipt_included: result.is_receipt_included,
            row_count: (self.index).map_or(self.sampled_rows.len(), |index| index.row_count()),
            checked_rows: self.sampled_rows,
            downloaded_bytes,
        })
    }

    fn advance(
        &mut self,
        offset: usize,
        bytes: &[u8],
        has_passed: bool,
    ) -> Result<bool, ClientError> {
        let mut has_advanced = false;
        while !self.is_complete() {
            let part = match self.next_range() {
                // An empty row has no `Range` header, and is wrong whatever a server sends.
                Some(range) if range.is_empty() => Some(&[][..]),
                Some(range) => (range.start.checked_sub(offset))
                    .and_then(|start| bytes.get(start..)?.get(..range.len())),
                None => Some(bytes),
            };
            match part.map(|part| self.check_part(part, has_passed)) {
                None => return Ok(has_advanced),
                Some(Err(VerificationError::SumDigestMismatch)) => return Ok(false),
                Some(result) => result?,
            }
            has_advanced = true;
        }
        Ok(true)
    }

    fn check_part(&mut self, part: &[u8], has_passed: bool) -> Result<(), VerificationError> {
        match &self.index {
            Some(_) if has_passed => {}
            Some(index) => index.check_row(self.sampled_rows[self.passed_count], part)?,
            None if self.outcome.locate_index().is_some() => {
                let index = self.outcome.verify_index(part)?;
                self.sampled_rows = index.sample_rows(SAMPLED_ROW_COUNT, &self.randomness);
                self.index = Some(index.into());
                return Ok(());
            }
            None => {
                self.outcome.verify_sum(part)?;
                self.sampled_rows = vec![0];
            }
        }
        self.passed_count += 1;
        Ok(())
    }
}
