//! The aggregator's model-sized operations on rayon's current thread pool.
//!
//! Invariant: each function returns exactly what its single-threaded counterpart returns.

use crate::batch::check_batch_on;
use crate::executor::Executor::ThreadPool;
use crate::{
    BatchError, BatchOutcome, CertifiedSum, ClosedSum, KeySum, ResultError, RoundParameters,
    RoundResult, StagedUpload,
};

/// See [`crate::check_batch`].
pub fn check_batch<U: StagedUpload>(
    round: &RoundParameters,
    uploads: Vec<U>,
) -> Result<BatchOutcome<U>, BatchError> {
    check_batch_on(ThreadPool, round, uploads)
}

/// See [`ClosedSum::compute_digest`].
pub fn compute_digest(sum: &ClosedSum) -> [u8; 32] {
    sum.compute_digest_on(ThreadPool)
}

/// See [`ClosedSum::matches_commitments`].
pub fn matches_commitments(sum: &ClosedSum) -> bool {
    sum.matches_commitments_on(ThreadPool)
}

/// See [`ClosedSum::decode_result`].
pub fn decode_result(sum: &ClosedSum, key_sum: &KeySum) -> RoundResult {
    sum.decode_result_on(ThreadPool, key_sum)
}

/// See [`RoundResult::verify`].
pub fn verify_result(
    result: RoundResult,
    certified: &CertifiedSum,
) -> Result<Vec<i64>, ResultError> {
    result.verify_on(ThreadPool, certified)
}
