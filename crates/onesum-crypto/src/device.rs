//! Prepares an upload: the body `header, y, w, p, h`, and the commitment to `h`.
//!
//! Invariant: no branch or address depends on the seed or the update, except through `y_digest`,
//! `h` and the decision to restart, which are public.

use std::ops::Range;

use crate::buffer::Buffer;
use crate::clipping::{ClippedUpdate, widen_values};
use crate::constant_time::{declassify, declassify_choice};
use crate::header::{Header, compute_proof_digest, create_masked_hasher};
use crate::key::{KeySum, Seed};
use crate::keystream::Keystream;
use crate::layout::Layout;
use crate::message::{Message, Segment};
use crate::pedersen::{Commitment, commit_fields};
use crate::prime::Prime;
use crate::projection::{open_matrix, project_update};
use crate::prover::write_proof;
use crate::ring::Mask;
use crate::round::{RoundParameters, UploadId};
use crate::simd::dispatch;
use crate::tile::{PackedTile, TILE_LENGTH, pack_tile};

/// What a device signs about the body that it prepared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UploadClaim {
    /// See [`Header::compute_body_digest`].
    pub body_digest: [u8; 32],
    /// The commitment to the body's hash.
    pub commitment: Commitment,
}

/// An attempt was discarded. This happens to at most 14% of attempts, independently of the update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this seed gives no proof that can be sent; prepare the upload again with a new seed")]
pub struct Restart;

/// Overwrites `body` with the upload of `update`, in constant time. On [`Restart`], it erases `body`.
///
/// `id` must identify the device and its encapsulation of `seed`. Never use `seed` for another
/// update: the two bodies would reveal linear equations in both.
///
/// # Panics
///
/// If `update` was clipped for another layout, or `body` is not [`Layout::upload_size`] bytes long.
pub fn prepare_upload(
    round: &RoundParameters,
    id: &[u8],
    seed: Seed,
    update: &ClippedUpdate,
    body: &mut [u8],
) -> Result<UploadClaim, Restart> {
    let key = KeySum::from_seed(&seed);
    let message = NoisyUpdate::new(&round.layout, update, &key);
    let mut writer = BodyWriter::new(round, id, body);
    let hash = writer.write_masked(&key, &message);
    let (masked_digest, matrix) = writer.derive_matrix();
    let projections = project_update(&round.layout, matrix, &message);
    let status = write_proof(&round.layout, &seed, &projections, writer.proof);
    if !declassify_choice(status.are_shares_in_range & status.are_projections_bounded) {
        body.fill(0);
        zeroize::optimization_barrier(body);
        return Err(Restart);
    }
    let commitment = writer.write_hash(&hash);
    Ok(UploadClaim {
        body_digest: writer.write_header(&seed, masked_digest),
        commitment,
    })
}

/// An update with the noise of its key.
pub(crate) struct NoisyUpdate<'a> {
    update: &'a ClippedUpdate<'a>,
    pub noise: Buffer<i8>,
}

impl<'a> NoisyUpdate<'a> {
    pub fn new(layout: &Layout, update: &'a ClippedUpdate, key: &KeySum) -> Self {
        assert_eq!(
            update.layout, *layout,
            "the update was clipped for another layout"
        );
        Self {
            update,
            noise: key.derive_noise(layout.coefficient_count()),
        }
    }
}

impl Message for NoisyUpdate<'_> {
    fn read_segment(
        &self,
        layout: &Layout,
        row_index: usize,
        stripe_index: usize,
        segment: &mut Segment,
    ) {
        let get_start = |row_index| row_index * layout.block_length + stripe_index * TILE_LENGTH;
        match row_index.checked_sub(layout.value_row_count()) {
            Some(block_index) => {
                dispatch!(|_simd| widen_values(&self.noise[get_start(block_index)..], segment))
            }
            None => self.update.read_values(get_start(row_index), segment),
        }
    }
}

/// The steps of preparing a body, in order.
pub(crate) struct BodyWriter<'a> {
    round: &'a RoundParameters,
    id: UploadId,
    header: &'a mut [u8],
    pub masked: &'a mut [u8],
    pub proof: &'a mut [u8],
}

impl<'a> BodyWriter<'a> {
    pub fn new(round: &'a RoundParameters, id: &[u8], body: &'a mut [u8]) -> Self {
        assert_eq!(
            body.len(),
            round.layout.upload_size(),
            "the length of body is not upload_size"
        );
        let (header, rest) = body.split_at_mut(Header::SIZE);
        let (masked, proof) = rest.split_at_mut(round.layout.masked_size());
        Self {
            round,
            id: round.derive_upload_id(id),
            header,
            masked,
            proof,
        }
    }

    /// Writes `y`, and returns `h`.
    pub fn write_masked(&mut self, key: &KeySum, message: &dyn Message) -> Vec<u32> {
        let layout = &self.round.layout;
        let tiles = self.masked.as_chunks_mut().0;
        let hasher = Mask::new(self.round, key).mask_blocks(
            message,
            0..layout.block_count,
            |block_index, prime, residues| pack_block(layout, block_index, prime, residues, tiles),
        );
        let mut hash = hasher.finalize();
        declassify(&mut hash);
        hash
    }

    /// Returns the digest of `y`, and the matrix that it selects.
    pub fn derive_matrix(&self) -> ([u8; 32], Keystream) {
        let mut digest: [u8; 32] = create_masked_hasher().update(self.masked).finalize().into();
        declassify(&mut digest);
        (digest, open_matrix(&self.id, &digest))
    }

    /// Writes `h`, and returns the commitment to it.
    pub fn write_hash(&mut self, hash: &[u32]) -> Commitment {
        let layout = &self.round.layout;
        let output = &mut self.proof[layout.shares_size() + layout.products_size()..];
        output.copy_from_slice(bytemuck::cast_slice(hash));
        commit_fields(hash, layout.hash_field_bits())
    }

    /// Writes the header, and returns the body's digest.
    pub fn write_header(self, seed: &Seed, masked_digest: [u8; 32]) -> [u8; 32] {
        let header = Header::new(
            seed,
            &self.id,
            masked_digest,
            compute_proof_digest(&self.round.layout, self.proof),
        );
        self.header.copy_from_slice(&header.to_bytes());
        header.compute_body_digest()
    }
}

/// Writes the residues of one block modulo `prime` to their indexes among the `tiles` of `y`.
pub(crate) fn pack_block(
    layout: &Layout,
    block_index: usize,
    prime: Prime,
    residues: &[u32],
    tiles: &mut [PackedTile],
) {
    pack_stripes(
        layout,
        block_index,
        prime,
        residues,
        0..layout.stripe_count(),
        tiles,
    );
}

/// Like [`pack_block`], for only the tiles in `stripes`.
pub(crate) fn pack_stripes(
    layout: &Layout,
    block_index: usize,
    prime: Prime,
    residues: &[u32],
    stripes: Range<usize>,
    tiles: &mut [PackedTile],
) {
    for stripe_index in stripes {
        let tile = &residues.as_chunks().0[stripe_index];
        let packed = &mut tiles[layout.get_tile_index(stripe_index, prime, block_index)];
        dispatch!(|_simd| pack_tile(tile, packed));
    }
}
