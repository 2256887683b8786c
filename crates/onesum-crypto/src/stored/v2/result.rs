//! A round's published result, its one encoding, and its verification. All of it is public, and
//! runs in variable time.

use super::integers::{count_signed_bits, read_integers, write_integers};
use super::key::KeySum;
use super::layout::Layout;
use super::ring::HASH_BITS;
use super::round::RoundParameters;
use crate::errors::MemberCountError;
use crate::stored::pedersen::{Commitment, commit_fields};

/// What the enclave certified when it released a key sum. Take every field from its certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CertifiedSum {
    /// The number of members.
    pub member_count: u32,
    /// The sum of their commitments.
    pub commitment_sum: Commitment,
    /// See [`KeySum::compute_digest`].
    pub key_digest: [u8; 32],
    /// The aggregator's digest of the masked sum, which the enclave could not check. It
    /// fixes the result while all uploads are still masked, so a member that cancels the others'
    /// commitments gains nothing.
    pub masked_sum_digest: [u8; 32],
}

/// The first check that a result fails.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResultError {
    /// The bytes are not the encoding of a result. The field names the invalid part.
    #[error("the result has an invalid {0}")]
    Encoding(&'static str),
    /// The certificate has more members than the layout can hold.
    #[error(transparent)]
    MemberCount(#[from] MemberCountError),
    /// `K` is not the certified one.
    #[error("the key sum does not match the certified key_digest")]
    KeyDigest,
    /// A slot does not fit its width.
    #[error("a value of the sum is outside the range of a slot")]
    SlotRange,
    /// `E` is too long.
    #[error("the norm of the noise exceeds the bound for member_count")]
    NoiseNorm,
    /// The slots are longer than a sum of validated uploads can be.
    #[error(
        "the norm of the sum exceeds 2.9 times the norm bound for each of member_count members"
    )]
    SumNorm,
    /// A coefficient of `h_sum` is too large.
    #[error("a coefficient of the hash sum is outside the range for member_count")]
    HashRange,
    /// `h_sum` does not open the commitments.
    #[error("the hash sum does not match the certified commitment_sum")]
    Commitment,
    /// The sum is not the one that the members committed to.
    #[error("the sum does not match the hash sum")]
    Hash,
    /// The sum is not the one that the aggregator fixed before the release.
    #[error("the sum does not match the certified masked_sum_digest")]
    MaskedSumDigest,
}

/// A claimed sum with its opening. Only [`Self::verify`] yields values that can be used.
pub struct RoundResult {
    pub(super) round: RoundParameters,
    /// All `L * B * W` slots, including the padding.
    pub(super) slots: Vec<i64>,
    pub(super) noise: Vec<i64>,
    pub(super) key_sum: KeySum,
    pub(super) hash_sum: Vec<u64>,
}

impl RoundResult {
    /// Returns the largest size of an encoding in bytes. Honest noise takes fewer.
    pub fn get_max_encoded_size(layout: &Layout) -> usize {
        1 + list_section_sizes(layout, count_bytes(layout.noise_bits()))
            .iter()
            .sum::<usize>()
    }

    /// Encodes the result.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.encode_from_slot(0)
    }

    /// Returns the largest size of the output of [`Self::encode_opening`] in bytes.
    pub fn get_max_opening_size(layout: &Layout) -> usize {
        Self::get_max_encoded_size(layout) - layout.dimension() * count_bytes(layout.slot_bits)
    }

    /// Encodes the result without its first `dimension` slots, which are the sum.
    pub fn encode_opening(&self) -> Vec<u8> {
        self.encode_from_slot(self.round.layout.dimension())
    }

    fn encode_from_slot(&self, first_index: usize) -> Vec<u8> {
        let layout = &self.round.layout;
        let noise_size = count_bytes(count_signed_bits(&self.noise));
        let mut bytes = Vec::with_capacity(
            Self::get_max_encoded_size(layout) - first_index * count_bytes(layout.slot_bits),
        );
        bytes.push(noise_size as u8);
        write_integers(
            &self.slots[first_index..],
            count_bytes(layout.slot_bits),
            &mut bytes,
        );
        write_integers(&self.noise, noise_size, &mut bytes);
        bytes.extend_from_slice(&self.key_sum.to_bytes());
        bytes.extend_from_slice(bytemuck::cast_slice(&self.hash_sum));
        bytes
    }

    /// Decodes a result of `round`. It accepts only what [`Self::to_bytes`] would write.
    pub fn from_bytes(round: &RoundParameters, bytes: &[u8]) -> Result<Self, ResultError> {
        Self::decode_after_slots(round, Vec::new(), bytes)
    }

    /// Decodes a result from the sum's `values` and the output of [`Self::encode_opening`].
    pub fn from_opening(
        round: &RoundParameters,
        values: Vec<i64>,
        opening: &[u8],
    ) -> Result<Self, ResultError> {
        if values.len() != round.layout.dimension() {
            return Err(ResultError::Encoding("size"));
        }
        Self::decode_after_slots(round, values, opening)
    }

    fn decode_after_slots(
        round: &RoundParameters,
        mut first_slots: Vec<i64>,
        bytes: &[u8],
    ) -> Result<Self, ResultError> {
        let layout = &round.layout;
        let (&noise_size, bytes) = bytes.split_first().ok_or(ResultError::Encoding("size"))?;
        let noise_size = usize::from(noise_size);
        if !(1..=count_bytes(layout.noise_bits())).contains(&noise_size) {
            return Err(ResultError::Encoding("noise_size"));
        }
        let mut sizes = list_section_sizes(layout, noise_size);
        sizes[0] -= first_slots.len() * count_bytes(layout.slot_bits);
        if bytes.len() != sizes.iter().sum::<usize>() {
            return Err(ResultError::Encoding("size"));
        }
        let (slots, rest) = bytes.split_at(sizes[0]);
        let (noise, rest) = rest.split_at(sizes[1]);
        let (key_sum, hash_sum) = rest.split_at(sizes[2]);
        let noise = read_integers(noise, noise_size);
        if count_bytes(count_signed_bits(&noise)) != noise_size {
            return Err(ResultError::Encoding("noise_size"));
        }
        let mut slots = read_integers(slots, count_bytes(layout.slot_bits));
        if !first_slots.is_empty() {
            first_slots.reserve_exact(slots.len());
            first_slots.append(&mut slots);
            slots = first_slots;
        }
        Ok(Self {
            round: *round,
            slots,
            noise,
            key_sum: KeySum::from_bytes(key_sum).ok_or(ResultError::Encoding("key_sum"))?,
            hash_sum: bytemuck::pod_collect_to_vec(hash_sum),
        })
    }

    /// Checks the result against what the enclave certified, and returns the sum of the updates.
    pub fn verify(self, certified: &CertifiedSum) -> Result<Vec<i64>, ResultError> {
        self.verify_in_place(certified)?;
        let mut values = self.slots;
        values.truncate(self.round.layout.dimension());
        Ok(values)
    }

    /// Makes the checks of [`Self::verify`], and keeps the result.
    pub fn verify_in_place(&self, certified: &CertifiedSum) -> Result<(), ResultError> {
        let (layout, member_count) = (&self.round.layout, certified.member_count);
        let require = |condition: bool, error| if condition { Ok(()) } else { Err(error) };
        layout.shape.check_member_count(member_count)?;
        require(
            self.key_sum.compute_digest() == certified.key_digest,
            ResultError::KeyDigest,
        )?;
        require(
            count_signed_bits(&self.slots) <= layout.slot_bits,
            ResultError::SlotRange,
        )?;

        let noise_bound = layout.get_noise_sum_bound(member_count).into();
        require(
            is_norm_within(&self.noise, noise_bound),
            ResultError::NoiseNorm,
        )?;
        let value_bound = layout.get_value_sum_bound(member_count);
        require(
            is_norm_within(&self.slots, value_bound),
            ResultError::SumNorm,
        )?;

        require(
            self.hash_sum
                .iter()
                .all(|value| value >> HASH_BITS < member_count.into()),
            ResultError::HashRange,
        )?;
        let commitment = commit_fields(&self.hash_sum, layout.hash_field_bits());
        require(
            commitment == certified.commitment_sum,
            ResultError::Commitment,
        )?;
        // The batches' errors total at most n, and adding at most n batches contributes at most n.
        let (hash, digest) = self.hash_masked_sum();
        let is_within_tolerance =
            |(value, sum): (&u32, &u64)| value.wrapping_sub(*sum as u32) <= 2 * member_count;
        require(
            hash.iter().zip(&self.hash_sum).all(is_within_tolerance),
            ResultError::Hash,
        )?;
        require(
            digest == certified.masked_sum_digest,
            ResultError::MaskedSumDigest,
        )
    }
}

/// A `bound` of 2^64 or more admits everything. It occurs only with slots too narrow to reach it.
fn is_norm_within(values: &[i64], bound: u128) -> bool {
    let squares = (values.iter()).map(|value| u128::from(value.unsigned_abs()).pow(2));
    squares.fold(0, u128::saturating_add) <= bound.saturating_pow(2)
}

/// Returns the sizes of the slots, `E`, `K` and `h_sum`.
fn list_section_sizes(layout: &Layout, noise_size: usize) -> [usize; 4] {
    [
        layout.padded_dimension() * count_bytes(layout.slot_bits),
        layout.coefficient_count() * noise_size,
        KeySum::ENCODED_SIZE,
        layout.hash_length() * size_of::<u64>(),
    ]
}

fn count_bytes(bit_count: u32) -> usize {
    bit_count.div_ceil(8) as usize
}
