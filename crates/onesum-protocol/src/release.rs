//! The replicas' first decision in a round: for which members they release their sums of seeds.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::ReplicaSum;
use zeroize::ZeroizeOnDrop;

use crate::{Descriptor, Digest, Hashable, MemberSet, ModelDigest, Round};

/// The decision to unmask the sum of one member set. It holds nothing secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Release {
    /// The round's descriptor.
    pub descriptor: Descriptor,
    /// The released set.
    pub members: MemberSet,
    /// The model that every member signed.
    pub model_digest: ModelDigest,
    /// The digest of the sums of the members' row commitments, which fix the result.
    pub row_sums_digest: Digest,
}

impl Hashable for Release {
    const CONTEXT: &'static str = "onesum v3 release";
}

/// One replica's encoded [`ReplicaSum`]. It is zeroized on drop and never printed.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct ReleasedKey(pub Vec<u8>);

impl ReleasedKey {
    /// Decodes what the replica at `replica_index` released in `round`. The sum may still be false.
    pub fn decode(&self, round: &Round, replica_index: u8) -> Option<ReplicaSum> {
        ReplicaSum::from_bytes(&round.to_parameters(), replica_index.into(), &self.0).ok()
    }
}

impl fmt::Debug for ReleasedKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ReleasedKey(..)")
    }
}
