//! One replica's seeds of one upload.
//!
//! Invariant: a [`CheckedSeeds`] holds every seed of a header except the one at the replica's own
//! index, and each matches its digest. Nothing else can be summed or forwarded.

use subtle::ConstantTimeEq;

use crate::buffer::{Buffer, collect_buffer};
use crate::constant_time::{classify, declassify, declassify_choice};
use crate::envelope::{EnvelopeContext, RoundPublicKey, RoundSecretKey, Seed};
use crate::errors::SeedError;
use crate::header::Header;
use crate::keystream::derive_digest;
use crate::round::UploadId;
use crate::shares::WeightedSeeds;

/// The `seed_count - 1` seeds that one replica may hold. They are erased on drop.
pub struct CheckedSeeds {
    pub(crate) header: Header,
    pub(crate) replica_index: usize,
    /// By index. The one at `replica_index` is zero.
    pub(crate) seeds: Buffer<Seed>,
}

/// A replica's [`CheckedSeeds`], encrypted under its round key. They open much faster than an envelope.
#[derive(Clone)]
pub struct WrappedSeeds(Vec<Seed>);

impl WrappedSeeds {
    /// Decrypts the seeds, and compares each with `header`. That fails if any argument differs from those of
    /// [`CheckedSeeds::wrap_seeds`].
    pub fn unwrap_seeds(
        &self,
        header: &Header,
        replica_index: usize,
        key: &RoundSecretKey,
    ) -> Result<CheckedSeeds, SeedError> {
        let round = &header.id.round;
        round.check_replica_index(replica_index)?;
        let mut seeds = apply_pad(&self.0, header, key);
        seeds[replica_index] = Seed::default();
        for index in round.list_seed_indexes([replica_index]) {
            check_seed(header, index, &seeds[index])?;
        }
        Ok(CheckedSeeds {
            header: header.clone(),
            replica_index,
            seeds,
        })
    }
}

impl CheckedSeeds {
    /// Opens the envelope that the device sealed to the replica at `replica_index`.
    pub fn open_envelope(
        header: &Header,
        replica_index: usize,
        key: &RoundSecretKey,
        envelope: &[u8],
    ) -> Result<Self, SeedError> {
        Self::open_all(header, replica_index, key, &[(None, envelope)])
    }

    /// Repairs a replica that has no usable envelope, from the [`Self::forward_seeds`] of two
    /// others. Each reply follows its sender's index.
    pub fn open_forwarded(
        header: &Header,
        replica_index: usize,
        key: &RoundSecretKey,
        replies: [(usize, &[u8]); 2],
    ) -> Result<Self, SeedError> {
        Self::open_all(
            header,
            replica_index,
            key,
            &replies.map(|(index, envelope)| (Some(index), envelope)),
        )
    }

    /// Seals the seeds that this replica has in common with the one at `recipient_index`.
    /// `recipient_key` must come from this replica's own state, never from the request.
    pub fn forward_seeds(
        &self,
        recipient_index: usize,
        recipient_key: &RoundPublicKey,
    ) -> Result<Vec<u8>, SeedError> {
        let id = &self.header.id;
        id.round.check_replica_index(recipient_index)?;
        if recipient_index == self.replica_index {
            return Err(SeedError::Mismatch);
        }
        let context = EnvelopeContext {
            member_digest: id.member_digest,
            sender_index: Some(self.replica_index),
            recipient_index,
        };
        let common_seeds = select_seeds(
            &self.seeds,
            id.round
                .list_seed_indexes([self.replica_index, recipient_index]),
        );
        Ok(context.seal_seeds(recipient_key, &common_seeds, self.seeds.as_flattened()))
    }

    /// Encrypts the seeds under `key`.
    pub fn wrap_seeds(&self, key: &RoundSecretKey) -> WrappedSeeds {
        WrappedSeeds(apply_pad(&self.seeds, &self.header, key).to_vec())
    }

    /// Lists each seed after its index.
    #[cfg(test)]
    pub(crate) fn list_seeds(&self) -> impl Iterator<Item = (usize, &Seed)> {
        let indexes = self.header.id.round.list_seed_indexes([self.replica_index]);
        indexes.map(|index| (index, &self.seeds[index]))
    }

    pub(crate) fn to_weighted(&self) -> WeightedSeeds<'_> {
        WeightedSeeds {
            id: &self.header.id,
            replica_index: self.replica_index,
            seeds: &self.seeds,
        }
    }

    fn open_all(
        header: &Header,
        replica_index: usize,
        key: &RoundSecretKey,
        envelopes: &[(Option<usize>, &[u8])],
    ) -> Result<Self, SeedError> {
        let (id, round) = (&header.id, &header.id.round);
        round.check_replica_index(replica_index)?;
        let mut seeds = Buffer::<Seed>::new(round.seed_count);
        let mut missing_indexes = Vec::from_iter(round.list_seed_indexes([replica_index]));
        for &(sender_index, envelope) in envelopes {
            sender_index.map_or(Ok(()), |index| round.check_replica_index(index))?;
            let indexes = Vec::from_iter(
                round.list_seed_indexes([replica_index, sender_index.unwrap_or(replica_index)]),
            );
            let context = EnvelopeContext {
                member_digest: id.member_digest,
                sender_index,
                recipient_index: replica_index,
            };
            let mut plaintext = context.open_seeds(key, envelope, indexes.len())?;
            classify(&mut plaintext);
            for (&index, seed) in indexes.iter().zip(plaintext.as_chunks().0) {
                check_seed(header, index, seed)?;
                seeds[index] = *seed;
            }
            missing_indexes.retain(|index| !indexes.contains(index));
        }
        match missing_indexes.first() {
            Some(&index) => Err(SeedError::Digest(index)),
            None => Ok(Self {
                header: header.clone(),
                replica_index,
                seeds,
            }),
        }
    }
}

fn check_seed(header: &Header, index: usize, seed: &Seed) -> Result<(), SeedError> {
    let is_equal = hash_seed(&header.id, index, seed).ct_eq(&header.seed_digests[index]);
    (declassify_choice(is_equal).then_some(())).ok_or(SeedError::Digest(index))
}

/// A header fixes its seeds, so no pad encrypts two plaintexts.
fn apply_pad(seeds: &[Seed], header: &Header, key: &RoundSecretKey) -> Buffer<Seed> {
    let mut result = Buffer::<Seed>::new(header.id.round.seed_count);
    (key.open_private_stream(&header.compute_digest())).fill(&mut result);
    for (byte, seed_byte) in result
        .as_flattened_mut()
        .iter_mut()
        .zip(seeds.as_flattened())
    {
        *byte ^= seed_byte;
    }
    result
}

/// Copies the `seeds` at `indexes`.
pub(crate) fn select_seeds(seeds: &[Seed], indexes: impl Iterator<Item = usize>) -> Buffer<Seed> {
    collect_buffer(
        Vec::from_iter(indexes)
            .into_iter()
            .map(|index| seeds[index]),
    )
}

/// Returns the header's digest of each of a device's `seeds`.
pub(crate) fn compute_seed_digests(id: &UploadId, seeds: &[Seed]) -> Vec<[u8; 32]> {
    let mut digests = Vec::from_iter(
        seeds
            .iter()
            .enumerate()
            .map(|(index, seed)| hash_seed(id, index, seed)),
    );
    declassify(&mut digests);
    digests
}

fn hash_seed(id: &UploadId, seed_index: usize, seed: &Seed) -> [u8; 32] {
    derive_digest(
        "onesum v3 seed digest",
        &[&id.digest, &[seed_index as u8], seed],
    )
}
