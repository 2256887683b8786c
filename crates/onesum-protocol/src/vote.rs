//! Signatures by index, and the one check of a list of them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::signing::SignatureClaim;
use crate::{Hashable, PublicKey, Signature, SigningKey};

/// A signature by the key at one index of a list of voting, ballot or owner keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The index of the signer's key.
    pub signer_index: u8,
    /// The signature on the statement's digest.
    pub signature: Signature,
}

impl Vote {
    /// Signs `statement` as `signer_index`.
    pub fn sign(statement: &impl Hashable, signer_index: u8, key: &SigningKey) -> Self {
        Self {
            signer_index,
            signature: key.sign(statement),
        }
    }

    /// Checks the signature against the entry of `keys` at `signer_index`. `None` signs nothing.
    pub fn verify(
        &self,
        statement: &impl Hashable,
        keys: &[impl Copy + Into<Option<PublicKey>>],
    ) -> Result<(), VoteError> {
        let signer_index = self.signer_index;
        (keys.get(usize::from(signer_index)))
            .and_then(|&key| key.into()?.verify(statement, &self.signature).ok())
            .ok_or(VoteError::InvalidSignature { signer_index })
    }
}

/// Checks that `votes` are exactly `expected_count` signatures on `statement` by distinct `keys`.
pub fn verify_votes(
    votes: &[Vote],
    statement: &impl Hashable,
    keys: &[impl Copy + Into<Option<PublicKey>>],
    expected_count: usize,
) -> Result<(), VoteError> {
    if votes.len() != expected_count {
        return Err(VoteError::WrongCount { expected_count });
    }
    if !votes.is_sorted_by(|left, right| left.signer_index < right.signer_index) {
        return Err(VoteError::RepeatedSigner);
    }
    (votes.iter()).try_for_each(|vote| vote.verify(statement, keys))
}

/// Gives the verdict of [`Vote::verify`] on each of `votes` and its statement, from one group equation if all are valid.
pub(crate) fn verify_vote_batch<'a, T: Hashable + 'a>(
    mut votes: impl Iterator<Item = (&'a Vote, &'a T)> + Clone,
    keys: &[PublicKey],
) -> Result<(), VoteError> {
    let to_claim = |(vote, statement): (&Vote, &T)| {
        let key = keys.get(usize::from(vote.signer_index))?;
        Some(SignatureClaim::new(*key, statement, vote.signature))
    };
    let claims: Option<Vec<_>> = votes.clone().map(to_claim).collect();
    if claims.is_some_and(|claims| SignatureClaim::verify_batch(claims.into_iter()).is_ok()) {
        return Ok(());
    }
    votes.try_for_each(|(vote, statement)| vote.verify(statement, keys))
}

/// Why a list of votes was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum VoteError {
    #[error("expected exactly {expected_count} signatures")]
    WrongCount { expected_count: usize },
    #[error("the signer indexes are not strictly ascending")]
    RepeatedSigner,
    #[error("the signature of index {signer_index} is invalid")]
    InvalidSignature { signer_index: u8 },
    #[error("the signatures are on another state")]
    OtherState,
}
