//! The public proof of an upload, and its encoding.

use bytemuck::{Pod, Zeroable, bytes_of, bytes_of_mut, cast_slice, cast_slice_mut};

use crate::carry::{CODEWORD_COUNT, compute_encoded_size, decode_symbols};
use crate::errors::Rejection;
use crate::group::EncodedPoint;
use crate::group::scalars::{Words, is_canonical};
use crate::header::{Header, compute_commitments_digest};
use crate::layout::Layout;
use crate::link::{LinkResidues, MaskedInteger, count_masked_integers};
use crate::round::UploadId;
use crate::words::{RANGE_COUNT, WordLayout};

pub(crate) const RANGE_BITS: u32 = 112;

/// One encoded symbol for each row of `Gamma`.
pub(crate) type SyndromeShare = [u8; compute_encoded_size(CODEWORD_COUNT)];

/// An upload without its envelopes and its body. The fields are in the order of the transcript.
#[derive(Clone)]
pub struct Proof {
    pub(crate) id: UploadId,
    pub(crate) seed_digests: Vec<[u8; 32]>,
    pub(crate) body_digest: [u8; 32],
    pub(crate) row_commitments: Vec<EncodedPoint>,
    /// To each word row, to each row of range pads, and to the sum of the fingerprint pads.
    pub(crate) auxiliary_commitments: Vec<EncodedPoint>,
    pub(crate) range_values: [u128; RANGE_COUNT],
    /// `w`.
    pub(crate) masked_integers: Vec<MaskedInteger>,
    /// `t_j`, by seed, prime and block.
    pub(crate) link_shares: Vec<LinkResidues>,
    /// `s_j`, by seed and run.
    pub(crate) syndrome_shares: Vec<SyndromeShare>,
    pub(crate) fingerprints: Vec<Words>,
    /// To the coefficients of degrees 0, 2 and 3 of each step's cubic.
    pub(crate) step_commitments: Vec<[EncodedPoint; 3]>,
    /// To `m`, `t0` and `t1`.
    pub(crate) final_commitments: [EncodedPoint; 3],
    /// `o`, its blinding, and the blinding of the claim.
    pub(crate) opening: Vec<Words>,
}

impl Proof {
    /// Decodes the proof of the upload `id`. It checks every value except the points, which
    /// [`crate::BatchVerifier`] decodes.
    pub fn from_bytes(id: &UploadId, mut bytes: &[u8]) -> Result<Self, Rejection> {
        let (layout, mut proof) = (&id.round.layout, Self::allocate(id));
        for field in proof.list_fields_mut() {
            field.copy_from_slice(bytes.split_off(..field.len()).ok_or(Rejection::Encoding)?);
        }
        let are_reduced = |(index, residues): (usize, &LinkResidues)| {
            residues
                .iter()
                .all(|residue| *residue < layout.get_tile_prime(index).value)
        };
        let is_valid = bytes.is_empty()
            && proof
                .range_values
                .iter()
                .all(|value| value >> RANGE_BITS == 0)
            && proof.link_shares.iter().enumerate().all(are_reduced)
            && proof
                .syndrome_shares
                .iter()
                .all(|share| decode_symbols(share, &mut [0; CODEWORD_COUNT]))
            && proof
                .fingerprints
                .iter()
                .chain(&proof.opening)
                .all(is_canonical);
        is_valid.then_some(proof).ok_or(Rejection::Encoding)
    }

    /// Encodes the proof, in [`crate::RoundParameters::proof_size`] bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.clone().list_fields_mut().concat()
    }

    /// The upload's id.
    pub fn id(&self) -> &UploadId {
        &self.id
    }

    /// Returns the part of the proof that is stored with the envelopes.
    pub fn to_header(&self) -> Header {
        Header {
            id: self.id,
            seed_digests: self.seed_digests.clone(),
            body_digest: self.body_digest,
            commitments_digest: compute_commitments_digest(self.row_commitments()),
        }
    }

    /// The encoded commitment to each row, for [`crate::RowSums::add_member`].
    pub fn row_commitments(&self) -> &[u8] {
        self.row_commitments.as_flattened()
    }

    /// Returns a proof of zeros.
    pub(crate) fn allocate(id: &UploadId) -> Self {
        fn allocate_zeros<T: Pod>(length: usize) -> Vec<T> {
            vec![T::zeroed(); length]
        }
        let (layout, seed_count) = (&id.round.layout, id.round.seed_count);
        let words = WordLayout::new(layout);
        Self {
            id: *id,
            seed_digests: allocate_zeros(seed_count),
            body_digest: [0; 32],
            row_commitments: allocate_zeros(layout.row_count()),
            auxiliary_commitments: allocate_zeros(words.auxiliary_row_count() + 1),
            range_values: [0; RANGE_COUNT],
            masked_integers: allocate_zeros(count_masked_integers(layout)),
            link_shares: allocate_zeros(seed_count * layout.tiles_per_stripe()),
            syndrome_shares: allocate_zeros(seed_count * layout.coded_run_count()),
            fingerprints: allocate_zeros(seed_count),
            step_commitments: allocate_zeros(words.step_count()),
            final_commitments: Zeroable::zeroed(),
            opening: allocate_zeros(layout.row_length + 2),
        }
    }

    /// Lists the fields that follow the challenges `gamma` and `M`.
    pub(crate) fn list_link_fields(&self) -> [&[u8]; 4] {
        [
            bytes_of(&self.range_values),
            cast_slice(&self.masked_integers),
            cast_slice(&self.link_shares),
            self.syndrome_shares.as_flattened(),
        ]
    }

    pub(crate) fn list_fields_mut(&mut self) -> [&mut [u8]; 12] {
        [
            cast_slice_mut(&mut self.seed_digests),
            &mut self.body_digest,
            cast_slice_mut(&mut self.row_commitments),
            cast_slice_mut(&mut self.auxiliary_commitments),
            bytes_of_mut(&mut self.range_values),
            cast_slice_mut(&mut self.masked_integers),
            cast_slice_mut(&mut self.link_shares),
            self.syndrome_shares.as_flattened_mut(),
            cast_slice_mut(&mut self.fingerprints),
            cast_slice_mut(&mut self.step_commitments),
            bytes_of_mut(&mut self.final_commitments),
            cast_slice_mut(&mut self.opening),
        ]
    }
}

pub(crate) fn compute_proof_size(layout: &Layout, seed_count: usize) -> usize {
    let words = WordLayout::new(layout);
    let point_count =
        layout.row_count() + words.auxiliary_row_count() + 1 + 3 * words.step_count() + 3;
    let (digest_count, scalar_count) = (seed_count + 1, seed_count + layout.row_length + 2);
    32 * (point_count + digest_count + scalar_count)
        + RANGE_COUNT * size_of::<u128>()
        + count_masked_integers(layout) * size_of::<MaskedInteger>()
        + seed_count
            * (layout.tiles_per_stripe() * size_of::<LinkResidues>()
                + layout.coded_run_count() * size_of::<SyndromeShare>())
}
