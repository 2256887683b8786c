//! A statement about a round, with the votes of a quorum of one link's replicas.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::read_field;
use crate::{
    DESCRIPTOR_LOOKAHEAD, Descriptor, Digest, Hashable, Link, LinkKind, PublicKey, ReplicaSet,
    RoundNumber, Task, Vote, VoteError, get_round_range, legacy, verify_votes,
};

/// Something about one round that replicas certify.
pub trait Statement: Hashable {
    /// Whether only the last link of the round may certify it. Otherwise any link may, from the one
    /// under which the round was described.
    const ENDS_ROUND: bool;

    /// The round's descriptor.
    fn descriptor(&self) -> &Descriptor;

    /// Whether the statement is of version 1 or 2. Its votes then name no link.
    fn is_legacy(&self) -> bool;

    /// Whether the statement has the digest and the version of its round's task: see [`Task::for_round`].
    fn belongs_to(&self, task: &Task) -> bool;

    /// The task digest that the statement names.
    fn task_digest(&self) -> Digest {
        self.descriptor().task_digest
    }
}

/// What a voting key signs to vote for a statement. It names the link, or the remaining replicas of
/// a roster could keep certifying under it after a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Linked {
    link_digest: Digest,
    statement_digest: Digest,
}

impl Linked {
    /// Binds `statement` to the link with `link_digest`.
    pub fn new(link_digest: Digest, statement: &impl Hashable) -> Self {
        Self {
            link_digest,
            statement_digest: statement.digest(),
        }
    }
}

impl Hashable for Linked {
    const CONTEXT: &'static str = "onesum v3 linked statement";
}

/// A statement with the votes of a quorum of distinct replicas.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate<T> {
    /// What was decided. It is unverified until [`Certificate::verify`] returns it.
    pub statement: T,
    /// The link whose replicas voted. It is zero in versions 1 and 2.
    pub link_digest: Digest,
    /// The votes on the [`Linked`] statement, by strictly ascending replica index.
    pub votes: Vec<Vote>,
}

impl<T: Statement> BorshSerialize for Certificate<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.statement.serialize(writer)?;
        if self.statement.is_legacy() {
            return (self.votes.iter()).try_for_each(|vote| vote.serialize(writer));
        }
        (self.link_digest, &self.votes).serialize(writer)
    }
}

impl<T: Statement + BorshDeserialize> BorshDeserialize for Certificate<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let statement: T = read_field(reader)?;
        let (link_digest, votes) = if statement.is_legacy() {
            let votes: [Vote; legacy::QUORUM_SIZE] = read_field(reader)?;
            (Digest::default(), votes.into())
        } else {
            read_field(reader)?
        };
        Ok(Self {
            statement,
            link_digest,
            votes,
        })
    }
}

impl<T: Statement> Certificate<T> {
    /// Builds a certificate from valid `votes`, if `quorum_size` distinct replicas cast them.
    pub fn assemble(
        statement: T,
        link_digest: Digest,
        votes: impl IntoIterator<Item = Vote>,
        quorum_size: usize,
    ) -> Option<Self> {
        let mut votes: Vec<Vote> = votes.into_iter().collect();
        votes.sort_by_key(|vote| vote.signer_index);
        votes.dedup_by_key(|vote| vote.signer_index);
        Some(Self {
            statement,
            link_digest,
            votes: votes.get(..quorum_size)?.to_vec(),
        })
    }

    /// Returns the statement if a quorum of its round's replicas voted for it.
    pub fn verify(&self, task: &Task) -> Result<&T, CertificateError> {
        self.verify_votes(self.find_voting_keys(task)?)?;
        Ok(&self.statement)
    }

    /// Whether the statement and its link are of the history of `task`. It checks no signature.
    pub fn belongs_to(&self, task: &Task) -> bool {
        self.find_voting_keys(task).is_ok()
    }

    fn find_voting_keys<'a>(&self, task: &'a Task) -> Result<&'a [PublicKey], CertificateError> {
        let round = self.statement.descriptor().round;
        let voting_keys = if self.statement.is_legacy() {
            &task.parameters().voting_keys
        } else if self.statement.task_digest() == task.id().0 {
            let link = task.find_round_link(self.link_digest, round, T::ENDS_ROUND)?;
            &link.proposal.roster.authorities.voting_keys
        } else {
            return Err(CertificateError::WrongTask);
        };
        if !self.statement.belongs_to(task) {
            return Err(CertificateError::WrongTask);
        }
        Ok(voting_keys)
    }

    /// Whether a quorum of a roster of `task` voted for the statement, possibly under a link or in an
    /// epoch that its chain lacks. It shows that such a link exists; only [`Self::verify`] shows that the
    /// statement counts.
    pub fn has_votes_of(&self, task: &Task) -> bool {
        let mut rosters = task
            .links()
            .iter()
            .map(|signed| &signed.link.proposal.roster);
        self.verify_votes(&task.parameters().voting_keys).is_ok()
            || rosters.any(|roster| self.verify_votes(&roster.authorities.voting_keys).is_ok())
    }

    /// Checks only that a quorum of `voting_keys` signed.
    pub fn verify_votes(&self, voting_keys: &[PublicKey]) -> Result<(), VoteError> {
        let quorum_size = ReplicaSet::from_valid_count(voting_keys.len()).quorum_size();
        if self.statement.is_legacy() {
            return verify_votes(&self.votes, &self.statement, voting_keys, quorum_size);
        }
        let linked = Linked::new(self.link_digest, &self.statement);
        verify_votes(&self.votes, &linked, voting_keys, quorum_size)
    }
}

impl Task {
    /// Returns the link with `link_digest`, if `round` was described or open under it. With `ends_round`,
    /// it must be the last such link. So neither a removed roster nor a later one can certify an outcome.
    pub(crate) fn find_round_link(
        &self,
        link_digest: Digest,
        round: RoundNumber,
        ends_round: bool,
    ) -> Result<&Link, CertificateError> {
        let links = self.links();
        let link_index = (links.iter())
            .rposition(|signed| signed.link.digest() == link_digest)
            .ok_or(CertificateError::UnknownLink)?;
        (self.is_round_of_link(link_index, round, ends_round))
            .then_some(&links[link_index].link)
            .ok_or(CertificateError::WrongLink)
    }

    /// The rule of [`Self::find_round_link`], for the link at `link_index`.
    pub(crate) fn is_round_of_link(
        &self,
        link_index: usize,
        round: RoundNumber,
        ends_round: bool,
    ) -> bool {
        let links = self.links();
        let link = &links[link_index].link;
        // A link has no boundary for a task that was created under it, or deleted before it.
        let creation_digest = self.definition().map(|definition| definition.link_digest);
        let get_first_round = |link: &Link| match link.find_boundary(self.id()) {
            Some(boundary) => Some(boundary.first_round),
            None => (creation_digest == Some(link.digest())).then_some(RoundNumber::FIRST),
        };
        // A recovery moves every task beyond the range of the earlier `recovery_count`.
        let end_round = (links.get(link_index + 1))
            .filter(|next| next.link.proposal.kind == LinkKind::RosterChange)
            .and_then(|next| get_first_round(&next.link))
            .map(|round| round.advance_by(if ends_round { 0 } else { DESCRIPTOR_LOOKAHEAD }));
        let has_ended = (links.get(link_index + 1).into_iter())
            .flat_map(|next| &next.link.deleted_tasks)
            .any(|&(task_id, end_round)| task_id == self.id() && round >= end_round);
        let is_deleted = has_ended
            || (links[..link_index]
                .iter()
                .map(|signed| get_first_round(&signed.link)))
            .skip_while(Option::is_none)
            .any(|first_round| first_round.is_none());
        !is_deleted
            && get_first_round(link).is_some_and(|first_round| first_round <= round)
            && end_round.is_none_or(|end_round| round < end_round)
            && get_round_range(link.proposal.recovery_count).contains(&round)
    }
}

/// Why a certificate was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CertificateError {
    #[error("it belongs to a different task than the trust file")]
    WrongTask,
    #[error("it names a link that the known chain lacks")]
    UnknownLink,
    #[error("its round does not belong to the link that it names")]
    WrongLink,
    #[error("its votes are invalid: {0}")]
    Votes(#[from] VoteError),
}

impl CertificateError {
    /// Whether the certificate could verify under a later chain.
    pub fn suggests_new_chain(self) -> bool {
        matches!(self, Self::WrongTask | Self::UnknownLink)
    }
}
