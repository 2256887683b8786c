//! One replica's sum of the members' shares. Those of any two replicas remove the mask.
//!
//! With `x_j` the members' sum for seed `j`, replica `i` keeps only `s_i`, the sum over `j` of `(j - i) * x_j`.
//! The seed that it lacks has the factor 0. `s_i - s_k` is `k - i` times the sum of all `x_j`.
//! See `journal/weighted-seed-sums.md`.

use bytemuck::{cast_slice, cast_slice_mut};
use zeroize::Zeroizing;

use crate::carry::{compute_encoded_size, decode_symbols, encode_symbols};
use crate::errors::{Rejection, SeedError};
use crate::group::scalars::{Words, is_canonical};
use crate::round::RoundParameters;
use crate::seeds::CheckedSeeds;
use crate::shares::ShareSum;

/// The weighted sum of one replica's seeds over a set of members. It is erased on drop.
///
/// **Release it only for the one set that all replicas agreed on.** Two sums that differ by one member
/// reveal that member's update, even if different replicas release them.
#[derive(Clone)]
pub struct ReplicaSum {
    pub(crate) round: RoundParameters,
    pub(crate) replica_index: usize,
    /// A coefficient of its key is at most 15 * 60 * [`crate::MAX_CLIENTS`] in magnitude, which is under 2^29.
    sum: ShareSum,
}

impl ReplicaSum {
    /// Returns the empty sum of the replica at `replica_index`.
    pub fn new(round: &RoundParameters, replica_index: usize) -> Result<Self, SeedError> {
        round.check_replica_index(replica_index)?;
        Ok(Self {
            round: *round,
            replica_index,
            sum: ShareSum::new(&round.layout),
        })
    }

    /// The index of the replica that holds the seeds.
    pub fn replica_index(&self) -> usize {
        self.replica_index
    }

    /// Adds one member, in constant time.
    pub fn add_seeds(&mut self, seeds: &CheckedSeeds) -> Result<(), SeedError> {
        self.check_holder(&seeds.header.id.round, seeds.replica_index)?;
        self.sum.add_weighted(&seeds.to_weighted());
        Ok(())
    }

    /// Adds the same replica's sum of other members.
    pub fn add_sum(&mut self, other: &Self) -> Result<(), SeedError> {
        self.check_holder(&other.round, other.replica_index)?;
        self.sum.add_sum(&other.sum);
        Ok(())
    }

    /// The size of the encoding in bytes.
    pub fn get_encoded_size(round: &RoundParameters) -> usize {
        list_field_sizes(round).iter().sum()
    }

    /// The memory of a sum of `round`, in bytes.
    pub fn get_memory_size(round: &RoundParameters) -> usize {
        let [key_size, blindings_size, _] = list_field_sizes(round);
        let pads_size = round.layout.symbol_count() * size_of::<u32>();
        key_size + blindings_size + pads_size
    }

    /// Encodes the sum, for its release.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let mut bytes = Zeroizing::new(Vec::with_capacity(Self::get_encoded_size(&self.round)));
        bytes.extend_from_slice(cast_slice(&self.sum.key));
        bytes.extend_from_slice(cast_slice(&self.sum.blindings));
        let start = bytes.len();
        bytes.resize(start + compute_encoded_size(self.sum.pads.len()), 0);
        encode_symbols(&self.sum.pads, &mut bytes[start..]);
        bytes
    }

    /// Decodes what the replica at `replica_index` released. The sum may still be false.
    pub fn from_bytes(
        round: &RoundParameters,
        replica_index: usize,
        bytes: &[u8],
    ) -> Result<Self, Rejection> {
        let release = Self::new(round, replica_index)
            .ok()
            .filter(|_| bytes.len() == Self::get_encoded_size(round));
        let (mut release, [key_size, blindings_size, _]) =
            (release.ok_or(Rejection::Encoding)?, list_field_sizes(round));
        let sum = &mut release.sum;
        cast_slice_mut(&mut sum.key).copy_from_slice(&bytes[..key_size]);
        cast_slice_mut(&mut sum.blindings).copy_from_slice(&bytes[key_size..][..blindings_size]);
        let is_valid = sum.blindings.iter().all(is_canonical)
            && decode_symbols(&bytes[key_size + blindings_size..], &mut sum.pads);
        is_valid.then_some(release).ok_or(Rejection::Encoding)
    }

    /// Returns the sum over all seeds, from this sum and that of a replica with a higher index. `None` shows
    /// that one of the two is false, but a false one may also give a wrong sum.
    pub(crate) fn complete_with(&self, other: &Self) -> Option<ShareSum> {
        let divisor = other.replica_index - self.replica_index;
        self.sum.divide_difference(&other.sum, divisor as u8)
    }

    fn check_holder(&self, round: &RoundParameters, replica_index: usize) -> Result<(), SeedError> {
        (*round == self.round && replica_index == self.replica_index)
            .then_some(())
            .ok_or(SeedError::Mismatch)
    }
}

/// The sizes of the key, blindings and pads.
fn list_field_sizes(round: &RoundParameters) -> [usize; 3] {
    let layout = &round.layout;
    [
        layout.degree.coefficient_count() * size_of::<i32>(),
        layout.row_count() * size_of::<Words>(),
        compute_encoded_size(layout.symbol_count()),
    ]
}
