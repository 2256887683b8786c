//! A round's result file: the sum document, then the opening document. Version 1 has no opening.
//!
//! The opening holds no value of the sum, so a bundle can store the values once, as an array.

use onesum_crypto::RoundResult;

use crate::codec::{HEADER_SIZE, strip_header};
use crate::sum::{compute_max_sum_size, decode_sum_with_capacity, measure_sum_document};
use crate::{DecodeError, Round, Task, decode_sum, encode_sum};

const NAME: &str = "opening";
const MAGIC: [u8; 4] = *b"1SOP";
const VERSION: u8 = 1;

/// Builds the result file from the sum's `values` and the `opening` document, which may be empty.
pub fn join_result(values: &[i64], opening: &[u8]) -> Vec<u8> {
    let mut result = encode_sum(values);
    result.reserve_exact(opening.len());
    result.extend_from_slice(opening);
    result
}

/// The inverse of [`join_result`], for a sum of `dimension` values. It verifies nothing.
pub fn split_result(result: &[u8], dimension: usize) -> Result<(Vec<i64>, &[u8]), DecodeError> {
    let (sum, opening) = result.split_at(measure_sum_document(result, dimension));
    Ok((decode_sum(sum, dimension)?, opening))
}

/// Returns an upper bound on the size of a result file of `task`, in bytes.
pub fn compute_max_result_size(task: &Task) -> usize {
    compute_max_sum_size(task.layout().dimension()) + compute_max_opening_size(task)
}

/// Returns an upper bound on the size of an opening document of `task`, in bytes.
pub fn compute_max_opening_size(task: &Task) -> usize {
    HEADER_SIZE + RoundResult::get_max_opening_size(task.layout())
}

pub(crate) fn encode_opening(result: &RoundResult) -> Vec<u8> {
    [&MAGIC[..], &[VERSION], &result.encode_opening()].concat()
}

/// Decodes the result file of a version 2 round.
pub(crate) fn decode_result(round: &Round, result: &[u8]) -> Result<RoundResult, DecodeError> {
    let layout = round.task().layout();
    let (sum, opening) = result.split_at(measure_sum_document(result, layout.dimension()));
    let values = decode_sum_with_capacity(sum, layout.dimension(), layout.padded_dimension())?;
    let opening = strip_header(opening, NAME, MAGIC, VERSION)?;
    RoundResult::from_opening(&round.to_parameters(), values, opening).map_err(|error| {
        DecodeError::Malformed {
            name: NAME,
            reason: error.to_string(),
        }
    })
}
