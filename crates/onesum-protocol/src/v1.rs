//! Protocol version 1, as far as stored data needs it. [`VerifiedOutcome`](crate::VerifiedOutcome)
//! calls this module to verify the result of a version 1 round.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use onesum_crypto::v1::{Blinding, Layout, verify_opening};
use onesum_crypto::v2::Commitment;

use crate::{
    Digest, MIN_MEMBER_COUNT, RoundNumber, Task, TaskError, TaskParameters, VerificationError,
    Version, decode_sum,
};

/// Decodes a [`Release`](crate::legacy::Release), an [`Outcome`](crate::Outcome) or an outcome's certificate that version 1
/// nested in another structure, where it has no version byte.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unversioned<T>(pub T);

impl<T: BorshDeserialize> BorshDeserialize for Unversioned<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(&mut [Version::V1 as u8].chain(reader)).map(Self)
    }
}

/// Builds the version 1 task of `parameters`, ignoring the fields that version 2 added.
pub fn build_task(parameters: &TaskParameters) -> Result<Task, TaskError> {
    let parameters = TaskParameters {
        min_member_count: MIN_MEMBER_COUNT,
        norm_bound: None,
        first_round: RoundNumber::FIRST,
        ..parameters.clone()
    };
    Task::with_version(parameters, Version::V1)
}

/// Returns the layout of the version 1 commitments of `task`.
pub fn build_layout(task: &Task) -> Layout {
    let parameters = task.parameters();
    Layout::new(
        parameters.dimension as usize,
        parameters.value_bits,
        parameters.max_clients,
    )
    .expect("version 1 permits every shape that version 2 permits")
}

pub(crate) fn hash_task(task: &TaskParameters) -> Digest {
    let task = crate::legacy::Parameters::from(task);
    let fields = (
        task.dimension,
        task.value_bits,
        task.max_clients,
        task.selection_ppm,
        task.schema_digest,
        task.enrolment_key,
        task.voting_keys,
    );
    Digest::hash_in_context("onesum v1 task", &fields)
}

/// Returns the values of `result`, if they open `commitment_sum`.
pub(crate) fn verify_sum(
    task: &Task,
    member_count: u32,
    commitment_sum: &Commitment,
    blinding_sum: &[u8; 32],
    result: &[u8],
) -> Result<Vec<i64>, VerificationError> {
    let blinding = Blinding::from_bytes(blinding_sum).ok_or(VerificationError::MalformedOpening)?;
    let layout = build_layout(task);
    let values = decode_sum(result, layout.dimension())?;
    verify_opening(&layout, member_count, &values, &blinding, commitment_sum)?;
    Ok(values)
}
