//! The enclave's running sums over a round's members, and the key that it releases.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::{Commitment, KeySum};
use zeroize::ZeroizeOnDrop;

use crate::{
    Digest, Entry, Hashable, InvalidEntry, MemberSet, MerkleFrontier, Release, Round,
    RoundSecretKey, Version, v1,
};

/// The sums of the members' keys and commitments, in constant memory and for either version.
#[derive(Clone)]
pub struct MemberAccumulator {
    round: Round,
    round_key: RoundSecretKey,
    member_count: u32,
    frontier: MerkleFrontier,
    commitment_sum: Commitment,
    secret_sum: SecretSum,
}

#[derive(Clone)]
enum SecretSum {
    V1(v1::SecretSum),
    V2(KeySum),
}

impl MemberAccumulator {
    /// Starts with no members. Every entry must have signed the model of `round`.
    pub fn new(round: Round, round_key: RoundSecretKey) -> Self {
        Self {
            secret_sum: match round.task().version() {
                Version::V1 => SecretSum::V1(v1::SecretSum::default()),
                Version::V2 => SecretSum::V2(KeySum::default()),
            },
            round,
            round_key,
            member_count: 0,
            frontier: MerkleFrontier::default(),
            commitment_sum: Commitment::default(),
        }
    }

    /// The round, with its model.
    pub fn round(&self) -> &Round {
        &self.round
    }

    /// Validates `entries`, and adds all of them or none.
    ///
    /// The caller must first refuse a repeated device, and more than `max_clients` members.
    pub fn add_entries(&mut self, entries: &[Entry]) -> Result<(), InvalidEntry> {
        let (round, round_key) = (&self.round, &self.round_key);
        for valid_entry in round.validate_entries(entries)? {
            let entry = valid_entry.entry();
            match &mut self.secret_sum {
                SecretSum::V1(sum) => sum.add_member(round, round_key, entry),
                SecretSum::V2(sum) => round_key
                    .decapsulate(round, entry.device_id(), &entry.encapsulation)
                    .map(|seed| sum.add_seed(&seed)),
            }
            .expect("a valid entry has a strong encapsulation, which always decapsulates");
            self.member_count += 1;
            self.frontier.push(entry.digest());
            self.commitment_sum += valid_entry.commitment();
        }
        Ok(())
    }

    /// Names the members so far.
    pub fn to_set(&self) -> MemberSet {
        MemberSet {
            count: self.member_count,
            root: self.frontier.compute_root(),
        }
    }

    /// Builds the release of the members so far. Version 1 ignores `masked_sum_digest`.
    pub fn to_release(&self, masked_sum_digest: Digest) -> Release {
        let (key_digest, masked_sum_digest) = match &self.secret_sum {
            SecretSum::V1(sum) => (sum.compute_digest(), Digest::default()),
            SecretSum::V2(sum) => (Digest(sum.compute_digest()), masked_sum_digest),
        };
        Release {
            version: self.round.task().version(),
            descriptor: *self.round.descriptor(),
            members: self.to_set(),
            commitment_sum: self.commitment_sum.to_bytes(),
            key_digest,
            masked_sum_digest,
            model_digest: self.round.model_digest(),
        }
    }

    /// Exports the key sum. Call it only once the round's one release is decided, with its
    /// `masked_sum_digest`, and equals [`Self::to_release`].
    pub fn export_key(&self) -> ReleasedKey {
        match &self.secret_sum {
            SecretSum::V1(sum) => sum.to_key(),
            SecretSum::V2(sum) => ReleasedKey(sum.to_bytes().to_vec()),
        }
    }
}

/// The encoded key that unmasks one sum. It is zeroized on drop and never printed.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct ReleasedKey(pub Vec<u8>);

impl ReleasedKey {
    /// Whether the key is well-formed and has the `key_digest` of `release`.
    pub fn matches_release(&self, release: &Release) -> bool {
        let digest = match release.version {
            Version::V1 => v1::SecretSum::from_key(self).map(|sum| sum.compute_digest()),
            Version::V2 => KeySum::from_bytes(&self.0).map(|sum| Digest(sum.compute_digest())),
        };
        digest == Some(release.key_digest)
    }
}

impl fmt::Debug for ReleasedKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ReleasedKey(..)")
    }
}
