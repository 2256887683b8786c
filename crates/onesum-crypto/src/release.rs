//! One replica's sums of the members' shares. Those of any two replicas remove the mask.

use bytemuck::{cast_slice, cast_slice_mut};
use zeroize::Zeroizing;

use crate::carry::{compute_encoded_size, decode_symbols, encode_symbols};
use crate::errors::{Rejection, SeedError};
use crate::group::scalars::{Words, is_canonical};
use crate::round::RoundParameters;
use crate::seeds::CheckedSeeds;
use crate::shares::{Share, ShareSum};

/// For each seed index that one replica holds, the sum over a set of members. It is erased on drop.
///
/// **Release it only for the one set that all replicas agreed on.** Two sums that differ by one member
/// reveal that member's update, even if different replicas release them.
#[derive(Clone)]
pub struct ReplicaSum {
    pub(crate) round: RoundParameters,
    pub(crate) replica_index: usize,
    /// In ascending order of the seeds' indexes.
    sums: Vec<ShareSum>,
}

impl ReplicaSum {
    /// Returns the empty sum of the replica at `replica_index`.
    pub fn new(round: &RoundParameters, replica_index: usize) -> Result<Self, SeedError> {
        round.check_replica_index(replica_index)?;
        Ok(Self {
            round: *round,
            replica_index,
            sums: vec![ShareSum::new(&round.layout); round.seed_count - 1],
        })
    }

    /// The index of the replica that holds the seeds.
    pub fn replica_index(&self) -> usize {
        self.replica_index
    }

    /// Adds one member, in constant time.
    pub fn add_seeds(&mut self, seeds: &CheckedSeeds) -> Result<(), SeedError> {
        self.check_holder(&seeds.header.id.round, seeds.replica_index)?;
        for (sum, (seed_index, seed)) in self.sums.iter_mut().zip(seeds.list_seeds()) {
            sum.add_share(&Share::new(&seeds.header.id, seed_index, seed));
        }
        Ok(())
    }

    /// Adds the same replica's sum of other members.
    pub fn add_sum(&mut self, other: &Self) -> Result<(), SeedError> {
        self.check_holder(&other.round, other.replica_index)?;
        self.sums
            .iter_mut()
            .zip(&other.sums)
            .for_each(|(sum, addend)| sum.add_sum(addend));
        Ok(())
    }

    /// The size of the encoding in bytes.
    pub fn get_encoded_size(round: &RoundParameters) -> usize {
        (round.seed_count - 1) * list_field_sizes(round).iter().sum::<usize>()
    }

    /// The memory of a sum of `round`, in bytes.
    pub fn get_memory_size(round: &RoundParameters) -> usize {
        let [key_size, blindings_size, _] = list_field_sizes(round);
        let pads_size = round.layout.symbol_count() * size_of::<u32>();
        (round.seed_count - 1) * (key_size + blindings_size + pads_size)
    }

    /// Encodes the sum, for its release.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let mut bytes = Zeroizing::new(Vec::with_capacity(Self::get_encoded_size(&self.round)));
        for sum in &self.sums {
            bytes.extend_from_slice(cast_slice(&sum.key));
            bytes.extend_from_slice(cast_slice(&sum.blindings));
            let start = bytes.len();
            bytes.resize(start + compute_encoded_size(sum.pads.len()), 0);
            encode_symbols(&sum.pads, &mut bytes[start..]);
        }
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
        let (mut release, [key_size, blindings_size, pads_size]) =
            (release.ok_or(Rejection::Encoding)?, list_field_sizes(round));
        for (sum, bytes) in release
            .sums
            .iter_mut()
            .zip(bytes.chunks(key_size + blindings_size + pads_size))
        {
            cast_slice_mut(&mut sum.key).copy_from_slice(&bytes[..key_size]);
            cast_slice_mut(&mut sum.blindings)
                .copy_from_slice(&bytes[key_size..][..blindings_size]);
            if !(sum.blindings.iter().all(is_canonical)
                && decode_symbols(&bytes[key_size + blindings_size..], &mut sum.pads))
            {
                return Err(Rejection::Encoding);
            }
        }
        Ok(release)
    }

    /// Returns the sum over all seeds: those of this replica, and its missing one from another replica.
    pub(crate) fn complete_with(&self, other: &Self) -> ShareSum {
        let mut total = other.get_sum(self.replica_index).clone();
        self.sums.iter().for_each(|sum| total.add_sum(sum));
        total
    }

    /// Whether this and another replica released equal sums for the seeds that both hold.
    pub(crate) fn agrees_with(&self, other: &Self) -> bool {
        self.round
            .list_seed_indexes([self.replica_index, other.replica_index])
            .all(|seed_index| {
                let (left, right) = (self.get_sum(seed_index), other.get_sum(seed_index));
                *left.key == *right.key
                    && *left.blindings == *right.blindings
                    && *left.pads == *right.pads
            })
    }

    fn get_sum(&self, seed_index: usize) -> &ShareSum {
        &self.sums[seed_index - usize::from(seed_index > self.replica_index)]
    }

    fn check_holder(&self, round: &RoundParameters, replica_index: usize) -> Result<(), SeedError> {
        (*round == self.round && replica_index == self.replica_index)
            .then_some(())
            .ok_or(SeedError::Mismatch)
    }
}

/// The sizes of one seed's key, blindings and pads.
fn list_field_sizes(round: &RoundParameters) -> [usize; 3] {
    let layout = &round.layout;
    [
        layout.degree.coefficient_count() * size_of::<i32>(),
        layout.row_count() * size_of::<Words>(),
        compute_encoded_size(layout.symbol_count()),
    ]
}
