//! Faulty uploads and forged results, for tests and simulations. Nothing here is constant-time.

mod shared_blocks;

use std::io;
use std::ops::Range;
use std::sync::OnceLock;

pub use self::shared_blocks::{BlockChoice, SharedBlocks};
use crate::device::{BodyWriter, NoisyUpdate};
use crate::executor::Executor;
use crate::message::Plaintext;
use crate::pedersen::commit_fields;
use crate::projection::project_rows;
use crate::prover::write_proof;
use crate::v2::{
    Challenge, ClippedUpdate, Commitment, Header, KeySum, Layout, ProvenUpload, Restart,
    RoundParameters, RoundResult, Seed, StagedUpload, UploadClaim, prepare_upload,
};

/// If set, it receives each value that derives from a secret at the moment that it becomes public.
pub static DECLASSIFIER: OnceLock<fn(&mut [u8])> = OnceLock::new();

/// If set, it receives each secret that the crate draws or decrypts by itself.
pub static CLASSIFIER: OnceLock<fn(&mut [u8])> = OnceLock::new();

/// A defect of a device. Its upload has correct digests and a correct tag, and is always refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The mask's key is not the seed's.
    WrongKey,
    /// One bit of `y` changes before it is hashed.
    FlippedBit,
    /// The commitment is that of another hash. Only the batch check finds it.
    WrongCommitment,
    /// One coefficient of `h` is wrong, and the commitment matches it. Only the batch check finds it.
    WrongHash,
    /// One noise coefficient is four times the bound on the noise's norm.
    OversizedNoise,
    /// One value is three times the norm bound.
    OversizedNorm,
}

impl Fault {
    /// Every fault.
    pub const ALL: [Self; 6] = [
        Self::WrongKey,
        Self::FlippedBit,
        Self::WrongCommitment,
        Self::WrongHash,
        Self::OversizedNoise,
        Self::OversizedNorm,
    ];

    /// Whether the upload's proof holds, so that only the batch check refuses it.
    pub fn has_valid_proof(self) -> bool {
        matches!(self, Self::WrongCommitment | Self::WrongHash)
    }
}

/// An intermediate value of an upload, in the order of computation. Later ones derive from the
/// altered value, except that `Hash` is that of `y` before `Masked` alters it.
pub enum Part<'a> {
    /// The coefficients of `k`.
    Key(&'a mut [i32]),
    /// Every slot, including the padding.
    Slots(&'a mut [i64]),
    /// The coefficients of `e`.
    Noise(&'a mut [i64]),
    /// The encoding of `y`.
    Masked(&'a mut [u8]),
    /// `v`, without the gap rows.
    Projections(&'a mut [i64]),
    /// The coefficients of `h`.
    Hash(&'a mut [u32]),
    /// The encoding of `w`.
    Shares(&'a mut [u8]),
    /// The encoding of `p`.
    Products(&'a mut [u8]),
    /// The encoding of `h`, after the commitment is computed.
    EncodedHash(&'a mut [u8]),
    /// `C`.
    Commitment(&'a mut Commitment),
}

/// An upload that is staged in memory.
#[derive(Clone)]
pub struct MemoryUpload<B> {
    /// The result of its validation.
    pub proven: ProvenUpload,
    /// Its whole body.
    pub body: B,
}

impl<B: AsRef<[u8]> + Sync> StagedUpload for MemoryUpload<B> {
    fn proven_upload(&self) -> &ProvenUpload {
        &self.proven
    }

    fn read_range<'a>(&'a self, range: Range<usize>, _: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        Ok(&self.body.as_ref()[range])
    }
}

/// Repeats [`prepare_upload`] until it succeeds, with public seeds that derive from `update`.
pub fn prepare_with_restarts(
    round: &RoundParameters,
    id: &[u8],
    update: &ClippedUpdate,
    body: &mut [u8],
) -> (Seed, UploadClaim) {
    let run_attempt = |attempt_index| {
        let seed = *update.derive_key_material(&[0; 32], attempt_index);
        let claim = prepare_upload(round, id, Seed::from_bytes(seed), update, body).ok()?;
        Some((Seed::from_bytes(seed), claim))
    };
    (0..).find_map(run_attempt).expect("most attempts succeed")
}

/// [`crate::prepare_upload`] with `fault`, at a position that depends on `seed`.
pub fn prepare_faulty_upload(
    round: &RoundParameters,
    id: &[u8],
    seed: Seed,
    update: &ClippedUpdate,
    body: &mut [u8],
    fault: Fault,
) -> Result<UploadClaim, Restart> {
    let layout = &round.layout;
    let position = bytemuck::cast::<_, [u32; 8]>(seed.0)[0] as usize;
    prepare_altered_upload(
        round,
        id,
        seed,
        update,
        body,
        &mut |part| match (fault, part) {
            (Fault::WrongKey, Part::Key(key)) => key[position % key.len()] += 1,
            (Fault::FlippedBit, Part::Masked(bytes)) => {
                bytes[position / 8 % bytes.len()] ^= 1 << (position % 8)
            }
            (Fault::WrongCommitment, Part::Commitment(commitment)) => {
                *commitment += commit_hash(layout, &[1])
            }
            // No batch's tolerance hides an error of this size, and two of them do not cancel.
            (Fault::WrongHash, Part::Hash(hash)) => {
                let coefficient = &mut hash[position % hash.len()];
                *coefficient = coefficient.wrapping_add(1_000_003)
            }
            (Fault::OversizedNoise, Part::Noise(noise)) => {
                noise[position % noise.len()] = 4 * layout.noise_bound().cast_signed()
            }
            (Fault::OversizedNorm, Part::Slots(slots)) => {
                slots[position % layout.dimension()] = 3 * layout.value_bound().cast_signed()
            }
            _ => {}
        },
    )
}

/// [`crate::prepare_upload`], which passes each [`Part`] to `alter_part` before it is hashed and
/// tagged. It does not restart for an oversized norm. A slot or noise value must fit a sum's field.
pub fn prepare_altered_upload(
    round: &RoundParameters,
    id: &[u8],
    seed: Seed,
    update: &ClippedUpdate,
    body: &mut [u8],
    alter_part: &mut dyn FnMut(Part),
) -> Result<UploadClaim, Restart> {
    let layout = &round.layout;
    let mut key = KeySum::from_seed(&seed);
    let mut message = Plaintext::new(layout);
    update.read_values(0, &mut message.slots);
    message.noise = NoisyUpdate::new(layout, update, &key)
        .noise
        .iter()
        .map(|value| (*value).into())
        .collect();
    alter_part(Part::Key(&mut key.0));
    alter_part(Part::Slots(&mut message.slots));
    alter_part(Part::Noise(&mut message.noise));

    let mut writer = BodyWriter::new(round, id, body);
    let mut hash = writer.write_masked(&key, &message);
    alter_part(Part::Masked(writer.masked));
    let (masked_digest, matrix) = writer.derive_matrix();
    let row_count = layout.value_row_count() + layout.block_count;
    let mut projections = project_rows(layout, matrix, &message, row_count);
    alter_part(Part::Projections(projections.as_flattened_mut()));
    if !bool::from(write_proof(layout, &seed, &projections, writer.proof).are_shares_in_range) {
        return Err(Restart);
    }
    alter_part(Part::Hash(&mut hash));
    let mut commitment = writer.write_hash(&hash);

    let (shares, rest) = writer.proof.split_at_mut(layout.shares_size());
    let (products, encoded_hash) = rest.split_at_mut(layout.products_size());
    alter_part(Part::Shares(shares));
    alter_part(Part::Products(products));
    alter_part(Part::EncodedHash(encoded_hash));
    alter_part(Part::Commitment(&mut commitment));
    Ok(UploadClaim {
        body_digest: writer.write_header(&seed, masked_digest),
        commitment,
    })
}

/// An `alter_part` for a zero update. It hides values of up to 2^60 in three blocks, where they cancel under `challenge`.
pub fn hide_values_from_challenge(challenge: &Challenge, part: Part) {
    let layout = &challenge.round.layout;
    assert!(layout.block_count >= 3 && layout.slot_count >= 2);
    let get_weight = |pair_index, block_index: usize| {
        i64::from(challenge.get_block_weights(pair_index)[block_index % 3])
    };
    match part {
        Part::Slots(slots) => {
            for block_index in 0..3 {
                // The cross product of both pairs' weights.
                let value = get_weight(0, block_index + 1) * get_weight(1, block_index + 2)
                    - get_weight(0, block_index + 2) * get_weight(1, block_index + 1);
                let high = (value + (1 << (layout.slot_bits - 1))) >> layout.slot_bits;
                let index = block_index * layout.slot_count * layout.block_length;
                slots[index] = value - (high << layout.slot_bits);
                slots[index + layout.block_length] = high;
            }
        }
        Part::Noise(values) | Part::Projections(values) => values.fill(0),
        _ => {}
    }
}

/// Returns a tagged header for a simulated device that will drop out, without preparing a body.
///
/// Any bytes may follow it. The servers do the same work as for a real upload until the last byte,
/// at which the body counts as damaged.
pub fn prepare_dropout_header(round: &RoundParameters, id: &[u8], seed: Seed) -> Header {
    Header::new(&seed, &round.derive_upload_id(id), [0; 32], [0; 32])
}

/// Gives `body` the header of its remaining bytes, of any length, and returns the body's digest.
pub fn rewrite_header(
    round: &RoundParameters,
    id: &[u8],
    seed: &Seed,
    body: &mut [u8],
) -> [u8; 32] {
    let mut resized = body.to_vec();
    resized.resize(round.layout.upload_size(), 0);
    let writer = BodyWriter::new(round, id, &mut resized);
    let (masked_digest, _) = writer.derive_matrix();
    let body_digest = writer.write_header(seed, masked_digest);
    body[..Header::SIZE].copy_from_slice(&resized[..Header::SIZE]);
    body_digest
}

/// The fields of a result.
pub struct ResultParts<'a> {
    /// Every slot, including the padding.
    pub slots: &'a mut [i64],
    /// `E`.
    pub noise: &'a mut [i64],
    /// `K`.
    pub key_sum: &'a mut [i32],
    /// `h_sum`.
    pub hash_sum: &'a mut [u64],
}

/// Exposes the fields of `result`, for a test to alter.
pub fn get_result_parts(result: &mut RoundResult) -> ResultParts<'_> {
    ResultParts {
        slots: &mut result.plaintext.slots,
        noise: &mut result.plaintext.noise,
        key_sum: &mut result.key_sum.0,
        hash_sum: &mut result.hash_sum,
    }
}

/// Returns the hash and the digest of the masked sum that `result` implies.
pub fn hash_masked_sum(result: &RoundResult) -> (Vec<u32>, [u8; 32]) {
    result.hash_masked_sum(Executor::CurrentThread)
}

/// Returns the commitment to a prefix of a hash, or of a sum of hashes.
pub fn commit_hash(layout: &Layout, hash: &[u64]) -> Commitment {
    commit_fields(hash, layout.hash_field_bits())
}
