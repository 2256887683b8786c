//! A process's request that its ballot key become the member key of its index.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Attestation, AttestationError, Digest, Hashable, ProcessSignatures, PublicKey, Roster, Signed,
    SigningKey,
};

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
    /// The signatures on `statement`.
    pub signatures: ProcessSignatures,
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
            signatures: ProcessSignatures::sign(&statement, attestation, voting_key, ballot_key),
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
        self.signatures.verify(statement, attestation, roster)?;
        if ballot_keys.contains(&Some(ballot_key)) {
            return Err(OfferError::RepeatedKey { replica_index });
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
    #[error(transparent)]
    Attestation(#[from] AttestationError),
    #[error("the ballot key of index {replica_index} is already a member's")]
    RepeatedKey { replica_index: u8 },
}
