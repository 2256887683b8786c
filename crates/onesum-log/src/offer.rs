//! A process's request that its ballot key become the member key of its index.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Digest, ENCLAVE_MEMORY_CAP_BYTES, Hashable, PublicKey, Signature, Signed, SigningKey,
};

use crate::Roster;

/// What a platform states about the process that holds a ballot key.
///
/// A voting key is the same in every binary, so only an attestation of the ballot key shows which
/// binary joins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The task digest of the first trust file.
    pub deployment_id: Digest,
    /// The process's replica index.
    pub replica_index: u8,
    /// The digest of its binary.
    pub measurement: Digest,
    /// The memory limit that the kernel enforces.
    pub memory_cap_bytes: u64,
    /// Its ballot key.
    pub ballot_key: PublicKey,
}

impl Hashable for Attestation {
    const CONTEXT: &'static str = "onesum v1 log attestation";
}

/// What an offer's two keys sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OfferStatement {
    /// The digest of the one state, or the one genesis or recovery proposal, that may use the offer.
    pub target_digest: Digest,
    /// The process.
    pub attestation: Attestation,
}

impl Hashable for OfferStatement {
    const CONTEXT: &'static str = "onesum v1 log offer";
}

/// An attested ballot key, for one state or one genesis or recovery proposal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// What is offered.
    pub statement: OfferStatement,
    /// The platform key's signature on the attestation.
    pub platform_signature: Signature,
    /// The voting key's signature on `statement`.
    pub voting_signature: Signature,
    /// The ballot key's signature on `statement`.
    pub ballot_signature: Signature,
}

impl Offer {
    /// Signs an offer for `target_digest`.
    pub fn sign(
        target_digest: Digest,
        attestation: &Signed<Attestation>,
        voting_key: &SigningKey,
        ballot_key: &SigningKey,
    ) -> Self {
        let statement = OfferStatement {
            target_digest,
            attestation: attestation.statement,
        };
        Self {
            statement,
            platform_signature: attestation.signature,
            voting_signature: voting_key.sign(&statement),
            ballot_signature: ballot_key.sign(&statement),
        }
    }

    /// The index at which the process joins.
    pub fn replica_index(&self) -> u8 {
        self.statement.attestation.replica_index
    }

    /// Verifies the offer for `target_digest` under `roster`, and writes its key to `ballot_keys`.
    fn install_key(
        &self,
        target_digest: Digest,
        roster: &Roster,
        ballot_keys: &mut [Option<PublicKey>],
    ) -> Result<(), OfferError> {
        let (statement, replica_index) = (&self.statement, self.replica_index());
        let (attestation, ballot_key) = (&statement.attestation, statement.attestation.ballot_key);
        if statement.target_digest != target_digest {
            return Err(OfferError::OtherTarget { replica_index });
        }
        let is_signed =
            roster
                .get_replica_keys(replica_index)
                .is_some_and(|[platform_key, voting_key]| {
                    platform_key
                        .verify(attestation, &self.platform_signature)
                        .is_ok()
                        && voting_key.verify(statement, &self.voting_signature).is_ok()
                        && ballot_key.verify(statement, &self.ballot_signature).is_ok()
                });
        if !is_signed {
            return Err(OfferError::InvalidSignature { replica_index });
        }
        if attestation.deployment_id != roster.deployment_id
            || !roster.measurements.contains(&attestation.measurement)
            || attestation.memory_cap_bytes > ENCLAVE_MEMORY_CAP_BYTES
        {
            return Err(OfferError::UntrustedEnclave { replica_index });
        }
        if !ballot_key.is_strong() || ballot_keys.contains(&Some(ballot_key)) {
            return Err(OfferError::WeakOrRepeatedKey { replica_index });
        }
        ballot_keys[usize::from(replica_index)] = Some(ballot_key);
        Ok(())
    }
}

/// Returns `ballot_keys` with the keys of `offers`, which must be those of `expected_indexes`.
pub(crate) fn apply_offers(
    offers: &[Offer],
    expected_indexes: &[u8],
    target_digest: Digest,
    roster: &Roster,
    mut ballot_keys: Vec<Option<PublicKey>>,
) -> Result<Vec<Option<PublicKey>>, OfferError> {
    if !(offers.iter().map(Offer::replica_index)).eq(expected_indexes.iter().copied()) {
        let expected_indexes = expected_indexes.to_vec();
        return Err(OfferError::OtherIndexes { expected_indexes });
    }
    ballot_keys.resize(roster.platform_keys.len(), None);
    for offer in offers {
        offer.install_key(target_digest, roster, &mut ballot_keys)?;
    }
    Ok(ballot_keys)
}

/// Why an offer was rejected.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum OfferError {
    #[error("expected the offers of the indexes {expected_indexes:?}")]
    OtherIndexes { expected_indexes: Vec<u8> },
    #[error("the offer of index {replica_index} is for another state or proposal")]
    OtherTarget { replica_index: u8 },
    #[error("the offer of index {replica_index} is not signed by the roster's keys and its own")]
    InvalidSignature { replica_index: u8 },
    #[error(
        "the offer of index {replica_index} has an untrusted deployment_id, measurement or memory_cap_bytes"
    )]
    UntrustedEnclave { replica_index: u8 },
    #[error("the ballot key of index {replica_index} is weak, or is already a member's")]
    WeakOrRepeatedKey { replica_index: u8 },
}
