//! Protocol version 1, as far as stored data needs it: to verify its results, and to finalize a
//! round that was open at the upgrade.
//!
//! [`MemberAccumulator`](crate::MemberAccumulator), [`MaskedSum`](crate::MaskedSum) and
//! [`VerifiedOutcome`](crate::VerifiedOutcome) call this module for a version 1 round.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use onesum_crypto::ResultError;
use onesum_crypto::v1::{Blinding, KeySum, Layout, MaskSeed, unmask_sum, verify_opening};
use zeroize::Zeroizing;

use crate::{
    DecodeError, Digest, EncapsulationError, Entry, MIN_MEMBER_COUNT, Release, ReleasedKey, Round,
    RoundNumber, RoundSecretKey, SumBinding, Task, TaskError, TaskParameters, VerificationError,
    Version, decode_sum, encode_sum,
};

/// Decodes a [`Release`], an [`Outcome`](crate::Outcome) or a certificate of either that version 1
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

/// Returns the layout of the version 1 uploads and checkpoints of `task`.
pub fn build_layout(task: &Task) -> Layout {
    let layout = task.layout();
    Layout::new(
        layout.dimension(),
        layout.value_bits(),
        layout.max_clients(),
    )
    .expect("version 1 permits every shape that version 2 permits")
}

pub(crate) fn hash_task(task: &TaskParameters) -> Digest {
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

/// Binds a release to its blinding sum without revealing it.
pub(crate) fn hash_blinding_sum(blinding_sum: &[u8; 32]) -> Digest {
    Digest(blake3::derive_key("onesum v1 blinding sum", blinding_sum))
}

/// The sums of the members' mask keys and blindings.
#[derive(Clone, Default)]
pub(crate) struct SecretSum {
    key_sum: KeySum,
    blinding_sum: Blinding,
}

impl SecretSum {
    pub fn add_member(
        &mut self,
        round: &Round,
        round_key: &RoundSecretKey,
        entry: &Entry,
    ) -> Result<(), EncapsulationError> {
        let info = [
            &b"onesum v1 member secrets"[..],
            &round.descriptor_digest().0,
            &entry.device_id().0,
        ];
        let context = round_key.open_context(&entry.encapsulation, &info.concat())?;
        let (mut seed, mut blinding) = (Zeroizing::new([0; 32]), Zeroizing::new([0; 64]));
        context.export(b"mask seed", seed.as_mut())?;
        context.export(b"blinding", blinding.as_mut())?;
        self.key_sum.add_seed(&MaskSeed::from_bytes(*seed));
        self.blinding_sum += &Blinding::from_uniform_bytes(&blinding);
        Ok(())
    }

    pub fn compute_digest(&self) -> Digest {
        hash_blinding_sum(&self.blinding_sum.to_bytes())
    }

    pub fn to_key(&self) -> ReleasedKey {
        ReleasedKey([&self.key_sum.to_bytes()[..], &self.blinding_sum.to_bytes()].concat())
    }

    pub fn from_key(key: &ReleasedKey) -> Option<Self> {
        let (key_sum, blinding_sum) = key.0.split_last_chunk()?;
        Some(Self {
            key_sum: KeySum::from_bytes(key_sum)?,
            blinding_sum: Blinding::from_bytes(blinding_sum)?,
        })
    }
}

/// Returns the verified result file of `masked_sum`.
pub(crate) fn open_sum(
    round: &Round,
    masked_sum: &[u8],
    release: &Release,
    key: &ReleasedKey,
) -> Result<(Vec<u8>, SumBinding), VerificationError> {
    let secrets = SecretSum::from_key(key)
        .filter(|secrets| secrets.compute_digest() == release.key_digest)
        .ok_or(ResultError::KeyDigest)?;
    let values = unmask_sum(
        &build_layout(round.task()),
        &round.descriptor_digest().0,
        &secrets.key_sum,
        release.members.count,
        masked_sum,
    )
    .map_err(|error| DecodeError::Malformed {
        name: "masked sum",
        reason: error.to_string(),
    })?;
    let (result, blinding_sum) = (encode_sum(&values), secrets.blinding_sum.to_bytes());
    verify_sum(round.task(), release, &blinding_sum, &result)?;
    Ok((result, SumBinding::V1 { blinding_sum }))
}

/// Returns the values of `result`, if they open the commitments of `release`.
pub(crate) fn verify_sum(
    task: &Task,
    release: &Release,
    blinding_sum: &[u8; 32],
    result: &[u8],
) -> Result<Vec<i64>, VerificationError> {
    let commitment = release.decode_commitment_sum()?;
    let blinding = Blinding::from_bytes(blinding_sum).ok_or(VerificationError::MalformedOpening)?;
    let layout = build_layout(task);
    let values = decode_sum(result, layout.dimension())?;
    verify_opening(
        &layout,
        release.members.count,
        &values,
        &blinding,
        &commitment,
    )?;
    Ok(values)
}
