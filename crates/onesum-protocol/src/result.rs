//! A round's result file: a document header, the index, and the rows.
//!
//! The outcome certifies the index, and the index each row. So a device can check single rows, and a
//! wrong row that is certified gives a [`FraudProof`].

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::{
    CertifiedResult, Fraud, MaskedSum, ReplicaSum, ResultError, ResultIndex, RowSums, UnmaskError,
    verify_fraud_proof, verify_result,
};

use crate::catalogue::TaskVersion;
use crate::codec::HEADER_SIZE;
use crate::{
    Certificate, Digest, Document, EpochChain, Outcome, Release, RoundNumber, SumBinding, Task,
    Trust, Verdict, VerificationError, VerifiedOutcome, Version, legacy,
};

pub(crate) const FILE_HEADER: [u8; HEADER_SIZE] = *b"1SRS\x01";

/// An encoded sum.
#[derive(Clone, Debug)]
pub struct OpenedSum {
    /// The result file.
    pub result: Vec<u8>,
    /// The verdict that publishes it.
    pub verdict: Verdict,
}

impl OpenedSum {
    pub(crate) fn new(certified: &CertifiedResult, index_and_rows: &[u8]) -> Self {
        let result = [&FILE_HEADER, index_and_rows].concat();
        let verdict = Verdict::Published {
            binding: SumBinding::V3 {
                row_sums_digest: Digest(certified.row_sums_digest),
                rows_digest: Digest(certified.rows_digest),
            },
            sum_digest: Digest::hash_bytes(&result),
        };
        Self { result, verdict }
    }
}

/// Unmasks the sum of the bodies of `release` with the first pair of `replica_sums` that opens
/// `row_sums`. The result passes every device's check.
///
/// With the `parallel` feature, it runs on rayon's current thread pool.
pub fn open_sum(
    masked_sum: &MaskedSum,
    release: &Release,
    row_sums: &RowSums,
    replica_sums: &[ReplicaSum],
) -> Result<OpenedSum, UnmaskError> {
    #[cfg(feature = "parallel")]
    let unmask = onesum_crypto::parallel::unmask;
    #[cfg(not(feature = "parallel"))]
    let unmask = MaskedSum::unmask;
    if row_sums.compute_digest() != release.row_sums_digest.0 {
        return Err(UnmaskError::NoOpening { pair_count: 0 });
    }
    let unmasked = unmask(masked_sum, replica_sums, release.members.count, row_sums)?;
    Ok(OpenedSum::new(&unmasked.certified, &unmasked.bytes))
}

/// Returns an upper bound on the size of a valid result file of `task`, in bytes.
pub fn compute_max_result_size(task: &Task) -> usize {
    match task.version() {
        Version::V1 | Version::V2 => legacy::compute_max_result_size(task),
        Version::V3 => HEADER_SIZE + task.layout().compute_max_result_size(),
    }
}

/// Like [`compute_max_result_size`], for the rounds before and after a migration, whichever chain `task` has.
pub fn compute_max_result_size_of_any_round(task: &Task) -> usize {
    compute_max_result_size(task.root()).max(HEADER_SIZE + task.layout().compute_max_result_size())
}

impl Outcome {
    /// Checks every row of the version 3 `result` file, and returns the values with their scalars. It checks
    /// no vote, so only [`VerifiedOutcome::verify_sum`] shows that they are a round's sum.
    pub fn open_rows(&self, task: &Task, result: &[u8]) -> Result<Vec<i64>, ResultError> {
        let certified = self.to_certified_result().or(Err(ResultError::Damaged))?;
        let rows = (result.strip_prefix(&FILE_HEADER)).ok_or(ResultError::Damaged)?;
        let sum = verify_result(task.layout(), &certified, rows)?;
        let mut values = sum.values;
        values.extend(sum.scalars);
        Ok(values)
    }

    pub(crate) fn to_certified_result(self) -> Result<CertifiedResult, VerificationError> {
        match self.verdict {
            Verdict::Published {
                binding:
                    SumBinding::V3 {
                        row_sums_digest,
                        rows_digest,
                    },
                ..
            } => Ok(CertifiedResult {
                member_count: self.members.count,
                row_sums_digest: row_sums_digest.0,
                rows_digest: rows_digest.0,
            }),
            Verdict::Published { .. } => Err(VerificationError::NoRows),
            Verdict::Aborted { reason, .. } => Err(VerificationError::Aborted(reason)),
        }
    }
}

impl VerifiedOutcome {
    /// Returns the bytes of the result file that [`Self::verify_index`] takes. An abort and a round of
    /// version 1 or 2 have none.
    pub fn locate_index(&self) -> Option<Range<usize>> {
        self.outcome().to_certified_result().ok()?;
        Some(0..HEADER_SIZE + self.round().task().layout().index_size())
    }

    /// Checks that `bytes`, those of [`Self::locate_index`], are certified.
    pub fn verify_index(&self, bytes: &[u8]) -> Result<RowIndex, VerificationError> {
        let (layout, certified) = (
            self.round().task().layout(),
            self.outcome().to_certified_result()?,
        );
        let index = ResultIndex::from_bytes(layout, &certified, strip_file_header(bytes)?);
        Ok(RowIndex {
            index: index.map_err(|error| self.explain_error(error))?,
            outcome: self.clone(),
        })
    }

    /// Checks every row of the `result` file, and returns the values with their scalars.
    pub(crate) fn verify_rows(&self, result: &[u8]) -> Result<Vec<i64>, VerificationError> {
        (self.outcome().open_rows(self.round().task(), result))
            .map_err(|error| self.explain_error(error))
    }

    fn explain_error(&self, error: ResultError) -> VerificationError {
        match error {
            ResultError::Damaged => VerificationError::SumDigestMismatch,
            ResultError::MemberCount(error) => {
                VerificationError::MemberCountOutOfRange(error.member_count)
            }
            ResultError::RunNorm => VerificationError::RunNorm,
            ResultError::Fraud { proof, .. } => VerificationError::Fraud(Box::new(FraudProof {
                epochs: self.round().task().to_chain(),
                versions: self.round().task().describe_spec(),
                certificate: self.certificate().clone(),
                evidence: proof,
            })),
        }
    }
}

fn strip_file_header(bytes: &[u8]) -> Result<&[u8], VerificationError> {
    (bytes.strip_prefix(&FILE_HEADER)).ok_or(VerificationError::SumDigestMismatch)
}

/// The certified index of a result file, for a check of single rows.
pub struct RowIndex {
    index: ResultIndex,
    outcome: VerifiedOutcome,
}

impl RowIndex {
    /// The number of rows.
    pub fn row_count(&self) -> usize {
        self.outcome.round().task().layout().row_count()
    }

    /// The size of the result file in bytes.
    pub fn result_size(&self) -> usize {
        HEADER_SIZE + self.index.result_size()
    }

    /// Returns the bytes of the result file that hold a row, or `None` if there is no such row.
    pub fn locate_row(&self, row_index: usize) -> Option<Range<usize>> {
        (self.index.locate_row(row_index))
            .map(|range| HEADER_SIZE + range.start..HEADER_SIZE + range.end)
    }

    /// See [`ResultIndex::sample_rows`]. Keep the sample until each of its rows has passed.
    pub fn sample_rows(&self, count: usize, randomness: &[u8; 32]) -> Vec<usize> {
        self.index.sample_rows(count, randomness)
    }

    /// Whether `row` has its certified digest. It may still be wrong.
    pub fn is_certified_row(&self, row_index: usize, row: &[u8]) -> bool {
        self.index.is_certified_row(row_index, row)
    }

    /// Checks that `row` is certified, is bounded and opens the sum of the members' commitments.
    pub fn check_row(&self, row_index: usize, row: &[u8]) -> Result<(), VerificationError> {
        (self.index.check_row(row_index, row)).map_err(|error| self.outcome.explain_error(error))
    }
}

/// Shows anyone with the trust file that an outcome certifies a wrong row.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FraudProof {
    /// The chain under which the outcome verifies.
    pub epochs: EpochChain,
    /// The task and the round's spec, unless they are the trust file's.
    pub versions: Vec<TaskVersion>,
    /// The outcome.
    pub certificate: Certificate<Outcome>,
    /// The result's index, the row's index as a `u32`, and the row.
    #[borsh(deserialize_with = "crate::codec::read_bytes")]
    pub evidence: Vec<u8>,
}

impl Document for FraudProof {
    const NAME: &'static str = "proof of fraud";
    const MAGIC: [u8; 4] = *b"1SFP";
    const VERSION: u8 = 2;
}

/// What a [`FraudProof`] shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProvenFraud {
    /// The outcome's round.
    pub round: RoundNumber,
    /// The wrong row.
    pub row_index: usize,
    /// Its defect.
    pub fraud: Fraud,
}

impl FraudProof {
    /// Verifies the outcome, and that it certifies the wrong row. The proof's chain serves only if `trust`
    /// lacks the outcome's link, so a removed roster cannot accuse the service before a device that knows
    /// of its removal. `trust` must be of the outcome's task: see [`Trust::for_versions`].
    pub fn verify(&self, trust: &Trust) -> Result<ProvenFraud, VerificationError> {
        let own = trust.for_versions(&self.versions).ok();
        let trust = (own.as_ref().filter(|own| own.task.id() == trust.task.id())).unwrap_or(trust);
        let trust = match self.certificate.verify(&trust.task) {
            Err(error) if error.suggests_new_chain() => trust.advance_to(&self.epochs)?,
            _ => trust.clone(),
        };
        let round = self.certificate.statement.round();
        let verified = VerifiedOutcome::new(self.certificate.clone(), &trust.task, round)?;
        let certified = verified.outcome().to_certified_result()?;
        let (row_index, fraud) =
            verify_fraud_proof(verified.round().task().layout(), &certified, &self.evidence)
                .ok_or(VerificationError::NoFraud)?;
        Ok(ProvenFraud {
            round,
            row_index,
            fraud,
        })
    }
}
