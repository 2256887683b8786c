//! A batch of uploads that a quorum has checked. Every receipt needs one.
//!
//! Invariant: at least one honest replica verified each member's proof and summed its row commitments,
//! and two honest signers checked their seeds, which covers the sum of all. Proofs are not stored, so a
//! certificate cannot be reissued, and stays valid when the roster changes.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::{RowSums, compute_row_sums_digest};

use crate::vote::verify_vote_batch;
use crate::{
    BatchReply, CertificateError, Digest, Entry, Hashable, Linked, Member, MemberSet, MemberView,
    ModelDigest, PublicKey, Round, Vote, VoteError,
};

/// The most members of one batch.
pub const MAX_BATCH_SIZE: usize = 32;

/// The signers that must have verified the proofs, so that one of them is honest.
const MIN_VERIFIER_COUNT: usize = 2;

/// What every signer of a batch states: that the entries are valid, and that its seeds fit their proofs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchStatement {
    /// The round.
    pub descriptor_digest: Digest,
    /// The model that the entries signed.
    pub model_digest: ModelDigest,
    /// The entries.
    pub members: MemberSet,
}

impl BatchStatement {
    /// States the validity of `entries` in `round`.
    pub fn new<'a>(round: &Round, entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        Self {
            descriptor_digest: round.descriptor_digest(),
            model_digest: round.model_digest(),
            members: MemberSet::from_entries(entries),
        }
    }

    /// Returns what a signer signs. Only a verifier has a `row_sums_digest`, by which it also states that
    /// the proofs are valid.
    pub fn to_linked(self, link_digest: Digest, row_sums_digest: Option<Digest>) -> Linked {
        Linked::new(link_digest, &SignerClaim(self, row_sums_digest))
    }
}

#[derive(BorshSerialize)]
struct SignerClaim(BatchStatement, Option<Digest>);

impl Hashable for SignerClaim {
    const CONTEXT: &'static str = "onesum v3 batch";
}

/// A statement with the votes of a quorum of one link's replicas, two of which are verifiers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchCertificate {
    /// It is unverified until [`Self::verify`] accepts it.
    pub statement: BatchStatement,
    /// The link whose replicas voted.
    pub link_digest: Digest,
    /// The digest of the sums of the members' row commitments.
    pub row_sums_digest: Digest,
    /// The votes of the replicas that checked proofs and seeds.
    pub verifier_votes: Vec<Vote>,
    /// The votes of the replicas that checked only seeds.
    pub checker_votes: Vec<Vote>,
}

impl BatchCertificate {
    /// Checks that the batch is certified for `round` and its model.
    pub fn verify(&self, round: &Round) -> Result<(), BatchError> {
        let statement = self.statement;
        if (statement.descriptor_digest, statement.model_digest)
            != (round.descriptor_digest(), round.model_digest())
        {
            return Err(BatchError::OtherRound);
        }
        check_batch_size(statement.members.count as usize)?;
        let votes = || self.verifier_votes.iter().chain(&self.checker_votes);
        let signer_count = BTreeSet::from_iter(votes().map(|vote| vote.signer_index)).len();
        let expected_count = round.quorum_size();
        if [votes().count(), signer_count] != [expected_count; 2] {
            return Err(VoteError::WrongCount { expected_count }.into());
        }
        if self.verifier_votes.len() < MIN_VERIFIER_COUNT {
            return Err(BatchError::TooFewVerifiers);
        }
        let keys = list_signer_keys(round, self.link_digest)?;
        let [verified, checked] = [Some(self.row_sums_digest), None]
            .map(|row_sums_digest| statement.to_linked(self.link_digest, row_sums_digest));
        let verifier_votes = self.verifier_votes.iter().map(|vote| (vote, &verified));
        let checker_votes = self.checker_votes.iter().map(|vote| (vote, &checked));
        Ok(verify_vote_batch(
            verifier_votes.chain(checker_votes),
            keys,
        )?)
    }

    /// Runs [`Self::verify`], and checks that `entries` and `row_sums` are the certified ones.
    pub(crate) fn verify_contents<'a>(
        &self,
        round: &Round,
        entries: impl IntoIterator<Item = &'a Entry>,
        row_sums: &[u8],
    ) -> Result<(), BatchError> {
        self.verify(round)?;
        if MemberSet::from_entries(entries) != self.statement.members
            || hash_row_sums(row_sums) != self.row_sums_digest
        {
            return Err(BatchError::OtherContents);
        }
        Ok(())
    }
}

/// A batch with everything that any replica needs to add it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedBatch {
    /// The certificate.
    pub certificate: BatchCertificate,
    /// The encoded sums of the members' row commitments.
    pub row_sums: Vec<u8>,
    /// The members, in the certificate's order.
    pub members: Vec<Member>,
}

impl CertifiedBatch {
    /// Builds the batch from verified `replies` on exactly `members`, if they have a quorum under one
    /// link, with two verifiers that agree.
    pub fn assemble<'a>(
        round: &Round,
        members: Vec<Member>,
        replies: impl IntoIterator<Item = &'a BatchReply>,
    ) -> Option<Self> {
        let has_seeds = |reply: &&BatchReply| {
            reply
                .vote
                .is_some_and(|vote| vote.signer_index < round.seed_count())
        };
        let replies = Vec::from_iter(replies.into_iter().filter(has_seeds));
        let statement = BatchStatement::new(round, members.iter().map(|member| &member.entry));
        let certify = |verifier: &BatchReply| {
            let row_sums = verifier.row_sums.clone()?;
            let collect_votes = |row_sums: Option<&Vec<u8>>| {
                let matching = (replies.iter()).filter(|reply| {
                    reply.link_digest == verifier.link_digest && reply.row_sums.as_ref() == row_sums
                });
                BTreeMap::from_iter(
                    matching.filter_map(|reply| Some((reply.vote?.signer_index, reply.vote?))),
                )
            };
            let (verifiers, mut checkers) = (collect_votes(Some(&row_sums)), collect_votes(None));
            checkers.retain(|index, _| !verifiers.contains_key(index));
            let verifier_votes = Vec::from_iter(verifiers.into_values().take(round.quorum_size()));
            let checker_count = round.quorum_size() - verifier_votes.len();
            (verifier_votes.len() >= MIN_VERIFIER_COUNT && checkers.len() >= checker_count).then(
                || {
                    let certificate = BatchCertificate {
                        statement,
                        link_digest: verifier.link_digest,
                        row_sums_digest: hash_row_sums(&row_sums),
                        verifier_votes,
                        checker_votes: checkers.into_values().take(checker_count).collect(),
                    };
                    (certificate, row_sums)
                },
            )
        };
        let (certificate, row_sums) = replies.iter().copied().find_map(certify)?;
        Some(Self {
            certificate,
            row_sums,
            members,
        })
    }

    /// Lists the members' entries, in order.
    pub fn list_entries(&self) -> impl ExactSizeIterator<Item = &Entry> {
        self.members.iter().map(|member| &member.entry)
    }

    /// Checks the certificate for `round`, and that it covers every byte of the batch.
    pub fn verify(&self, round: &Round) -> Result<(), BatchError> {
        (self.certificate).verify_contents(round, self.list_entries(), &self.row_sums)?;
        let parameters = round.to_parameters();
        (self.members.iter())
            .try_for_each(|member| {
                member
                    .to_view(round.seed_count(), 0)
                    .decode_header(&parameters)
                    .map(drop)
            })
            .map_err(|_| BatchError::OtherContents)
    }

    /// Decodes the row sums.
    pub fn decode_row_sums(&self, round: &Round) -> Result<RowSums, BatchError> {
        decode_row_sums(round, &self.row_sums)
    }

    /// Returns the batch with only the envelopes of `replica_index`.
    pub fn to_view(&self, replica_index: u8) -> BatchView {
        let to_view = |member: &Member| member.to_view(member.count_seeds(), replica_index);
        BatchView {
            certificate: self.certificate.clone(),
            row_sums: self.row_sums.clone(),
            members: self.members.iter().map(to_view).collect(),
        }
    }
}

/// A certified batch as one replica receives it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchView {
    /// The certificate.
    pub certificate: BatchCertificate,
    /// The encoded sums of the members' row commitments.
    pub row_sums: Vec<u8>,
    /// The members, in the certificate's order.
    pub members: Vec<MemberView>,
}

/// Lists the voting keys that may sign a batch of `round` under the link with `link_digest`. An index
/// from `seed_count` on has no seeds to check.
fn list_signer_keys(round: &Round, link_digest: Digest) -> Result<&[PublicKey], BatchError> {
    let link = (round.task()).find_round_link(link_digest, round.number(), false)?;
    let voting_keys = &link.proposal.roster.authorities.voting_keys;
    Ok((voting_keys.get(..round.seed_count().into())).ok_or(CertificateError::WrongLink)?)
}

pub(crate) fn check_batch_size(member_count: usize) -> Result<(), BatchError> {
    ((1..=MAX_BATCH_SIZE).contains(&member_count).then_some(()))
        .ok_or(BatchError::Size(member_count))
}

pub(crate) fn hash_row_sums(row_sums: &[u8]) -> Digest {
    Digest(compute_row_sums_digest(row_sums))
}

pub(crate) fn decode_row_sums(round: &Round, row_sums: &[u8]) -> Result<RowSums, BatchError> {
    RowSums::from_bytes(round.task().layout(), row_sums).map_err(|_| BatchError::OtherContents)
}

/// Why a batch cannot be signed, verified or added.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum BatchError {
    #[error("the batch has {0} members; expected 1 to {MAX_BATCH_SIZE}")]
    Size(usize),
    #[error("the batch belongs to another round or model")]
    OtherRound,
    #[error("the batch is not certified: {0}")]
    Certificate(#[from] CertificateError),
    #[error("the batch has fewer than {MIN_VERIFIER_COUNT} verifier_votes")]
    TooFewVerifiers,
    #[error("the batch's entries, headers or row_sums are not the certified ones")]
    OtherContents,
    #[error("the replica's index is not below the round's seed_count of {seed_count}")]
    IndexWithoutSeeds { seed_count: u8 },
    #[error("the replica has no usable envelope of the members at the indexes {0:?}")]
    NeedsSeeds(Vec<u8>),
    #[error(transparent)]
    Randomness(#[from] onesum_crypto::RandomnessError),
}

impl From<VoteError> for BatchError {
    fn from(error: VoteError) -> Self {
        Self::Certificate(error.into())
    }
}
