//! The result file of versions 1 and 2: the sum document, then the opening document. Version 1 has no opening.
//!
//! The opening holds no value of the sum, so a bundle can store the values once, as an array.

use onesum_crypto::v2::{CertifiedSum, Commitment, Layout, RoundParameters, RoundResult};

use super::sum::{compute_max_sum_size, decode_sum_with_capacity, measure_sum_document};
use crate::codec::{HEADER_SIZE, strip_header};
use crate::{
    DecodeError, Outcome, Round, SumBinding, Task, TaskParameters, VerificationError, decode_sum,
    encode_sum, v1,
};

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

pub(crate) fn compute_max_result_size(task: &Task) -> usize {
    compute_max_sum_size(task.parameters().dimension as usize) + compute_max_opening_size(task)
}

/// Returns an upper bound on the size of an opening document of `task`, in bytes.
pub fn compute_max_opening_size(task: &Task) -> usize {
    let layout = build_layout(task.parameters());
    HEADER_SIZE + layout.map_or(0, |layout| RoundResult::get_max_opening_size(&layout))
}

pub(crate) fn build_layout(
    parameters: &TaskParameters,
) -> Result<Layout, onesum_crypto::v2::LayoutError> {
    Layout::new(
        parameters.dimension as usize,
        parameters.value_bits,
        parameters.max_clients,
        parameters.norm_bound,
    )
}

/// Returns the values of `result`, if they open what `outcome` and its `binding` certify.
pub(crate) fn verify_sum(
    round: &Round,
    outcome: &Outcome,
    binding: SumBinding,
    result: &[u8],
) -> Result<Vec<i64>, VerificationError> {
    let (parameters, member_count) = (round.task().parameters(), outcome.members.count);
    let commitment_sum = (binding.get_commitment_sum())
        .and_then(|bytes| Commitment::from_bytes(&bytes))
        .ok_or(VerificationError::MalformedOpening)?;
    match binding {
        SumBinding::V1 { blinding_sum, .. } => v1::verify_sum(
            round.task(),
            member_count,
            &commitment_sum,
            &blinding_sum,
            result,
        ),
        SumBinding::V2 {
            key_digest,
            masked_sum_digest,
            ..
        } => {
            let layout = build_layout(parameters).expect("the task was validated");
            let certified = CertifiedSum {
                member_count,
                commitment_sum,
                key_digest: key_digest.0,
                masked_sum_digest: masked_sum_digest.0,
            };
            Ok(decode_result(round, &layout, result)?.verify(&certified)?)
        }
        SumBinding::V3 { .. } => Err(VerificationError::MalformedOpening),
    }
}

/// Adds the commitments of `entries`, or returns `None` if one has no valid commitment.
pub(crate) fn sum_commitments(entries: &[crate::Entry]) -> Option<[u8; 32]> {
    let commitments = entries
        .iter()
        .map(|entry| Commitment::from_bytes(&entry.legacy_commitment?));
    Some(commitments.sum::<Option<Commitment>>()?.to_bytes())
}

fn decode_result(
    round: &Round,
    layout: &Layout,
    result: &[u8],
) -> Result<RoundResult, DecodeError> {
    let (sum, opening) = result.split_at(measure_sum_document(result, layout.dimension()));
    let values = decode_sum_with_capacity(sum, layout.dimension(), layout.padded_dimension())?;
    let opening = strip_header(opening, NAME, MAGIC, VERSION)?;
    let parameters = RoundParameters::new(layout, &round.descriptor_digest().0);
    RoundResult::from_opening(&parameters, values, opening).map_err(|error| {
        DecodeError::Malformed {
            name: NAME,
            reason: error.to_string(),
        }
    })
}
