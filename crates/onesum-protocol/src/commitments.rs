//! The members' row commitments, which an audit adds so that it need not trust the replicas' sums.
//!
//! A member's record is its envelopes digest, its header and its row commitments. The entry signs all three.

use std::ops::Range;

use onesum_crypto::{Header, RoundParameters, RowSums, UploadId};

use crate::codec::{HEADER_SIZE, strip_header};
use crate::{
    DESCRIPTOR_LOOKAHEAD, Digest, Entry, Hashable, LinkKind, MemberList, ReplicaSet, Round,
    RoundNumber, SignedLink, Task, UploadPrefix, VerificationError, VerifiedOutcome,
};

/// A round's commitments expire with the outcome of the round that is this many later.
pub const COMMITMENT_RETENTION_ROUNDS: u64 = 20;

/// Precedes the records of a page, and those of a whole round.
pub const COMMITMENTS_HEADER: [u8; HEADER_SIZE] = *b"1SCM\x01";

/// The commitments of a page with more than one member take at most 2 MiB.
const MAX_PAGE_POINT_COUNT: usize = 1 << 16;

/// Bounds the batch files that a round's last page reads before the outcome.
const MAX_PAGE_LENGTH: usize = 512;

impl UploadPrefix {
    /// Encodes the member's record.
    pub fn to_commitment_record(&self) -> Vec<u8> {
        let member = self.to_member();
        let envelopes_digest = member.to_view(member.count_seeds(), 0).envelopes_digest;
        let commitments = self.proof().row_commitments();
        [&envelopes_digest.0, &member.header[..], commitments].concat()
    }
}

impl Round {
    /// The size of one member's record in bytes.
    pub fn commitment_record_size(&self) -> usize {
        compute_record_size(self.task(), self.seed_count())
    }

    /// The number of members in every page of commitments but the last.
    pub fn commitment_page_length(&self) -> u32 {
        (MAX_PAGE_POINT_COUNT / self.task().layout().row_count()).clamp(1, MAX_PAGE_LENGTH) as u32
    }

    /// Lists the member indexes of each page, for `member_count` members.
    pub fn list_commitment_pages(&self, member_count: u32) -> Vec<Range<u32>> {
        let length = self.commitment_page_length();
        let starts = (0..member_count).step_by(length as usize);
        Vec::from_iter(starts.map(|start| start..member_count.min(start.saturating_add(length))))
    }

    /// Checks that `document` has exactly the records that `entries` signed. It decodes no point.
    pub fn verify_commitment_records(
        &self,
        entries: &[Entry],
        document: &[u8],
    ) -> Result<(), VerificationError> {
        let parameters = self.to_parameters();
        let records = self.split_records(entries.len(), document)?;
        (entries.iter().zip(records))
            .try_for_each(|(entry, record)| decode_record(&parameters, entry, record).map(drop))
    }

    fn split_records<'a>(
        &self,
        member_count: usize,
        document: &'a [u8],
    ) -> Result<std::slice::Chunks<'a, u8>, VerificationError> {
        let [magic @ .., version] = COMMITMENTS_HEADER;
        let records = strip_header(document, "commitment list", magic, version)?;
        let record_size = self.commitment_record_size();
        match member_count.checked_mul(record_size) == Some(records.len()) {
            true => Ok(records.chunks(record_size)),
            false => Err(VerificationError::CommitmentListMismatch),
        }
    }
}

/// Returns the header and the row commitments of `record`, which has the size of its round.
fn decode_record<'a>(
    parameters: &RoundParameters,
    entry: &Entry,
    record: &'a [u8],
) -> Result<(Header, &'a [u8]), VerificationError> {
    let decode = || {
        let (envelopes_digest, rest) = record.split_first_chunk()?;
        let (header, commitments) = rest.split_at_checked(Header::get_encoded_size(parameters))?;
        let id = UploadId::new(parameters, &entry.device_id().0, envelopes_digest);
        let header = Header::from_bytes(&id, header, &entry.header_digest.0).ok()?;
        (header.matches_commitments(commitments)).then_some((header, commitments))
    };
    decode().ok_or(VerificationError::CommitmentListMismatch)
}

impl VerifiedOutcome {
    /// Checks that `document` has the commitments that `members` signed, and that they add up to the sums
    /// which the result opens. `members` comes from [`Self::audit_members`].
    pub fn audit_commitments(
        &self,
        members: &MemberList,
        document: &[u8],
    ) -> Result<(), VerificationError> {
        let (round, certified) = (self.round(), self.outcome().to_certified_result()?);
        let (parameters, entries) = (round.to_parameters(), members.entries());
        let mut sums = RowSums::new(round.task().layout());
        let records = round.split_records(entries.len(), document)?;
        for (entry, record) in entries.iter().zip(records) {
            let (header, commitments) = decode_record(&parameters, entry, record)?;
            (sums.add_member(&header, commitments))
                .or(Err(VerificationError::CommitmentSumMismatch))?;
        }
        (sums.compute_digest() == certified.row_sums_digest)
            .then_some(())
            .ok_or(VerificationError::CommitmentSumMismatch)
    }

    /// Whether the owners have signed a link of `task` that explains why the round has no commitments:
    /// a later recovery, or the addition of an enclave binary after the round was described. The upgrade
    /// from a release that kept no commitments is such an addition.
    ///
    /// A shorter chain never excuses more rounds, so a server gains nothing by withholding a link.
    pub fn may_lack_commitments(&self, task: &Task) -> bool {
        let (links, round) = (task.links(), self.round().number());
        let link_digest = self.certificate().link_digest;
        let Some(own_index) = (links.iter()).rposition(|one| one.link.digest() == link_digest)
        else {
            return false;
        };
        let is_excuse = |index: usize| {
            let [SignedLink { link: previous, .. }, SignedLink { link, .. }] =
                [&links[index - 1], &links[index]];
            let adds_binary = (link.proposal.roster.measurements.iter())
                .any(|one| !previous.proposal.roster.measurements.contains(one));
            let was_described = (link.find_boundary(self.round().task().id()))
                .is_some_and(|start| round < start.first_round.advance_by(DESCRIPTOR_LOOKAHEAD));
            match link.proposal.kind {
                LinkKind::RosterChange => adds_binary && (index > own_index || was_described),
                LinkKind::Recovery { .. } => index > own_index,
                LinkKind::Genesis(_) => false,
            }
        };
        (1..links.len()).any(is_excuse)
    }
}

/// Bounds [`Round::commitment_record_size`] for the rounds with the spec of `task`.
pub fn compute_max_record_size(task: &Task) -> usize {
    compute_record_size(task, ReplicaSet::FourOfSix.replica_count())
}

/// The header has a digest for each seed, and two more.
fn compute_record_size(task: &Task, seed_count: u8) -> usize {
    size_of::<Digest>() * (usize::from(seed_count) + 3) + RowSums::get_encoded_size(task.layout())
}

/// Returns the round with whose outcome the commitments of `round` expire.
pub fn compute_commitment_expiry(round: RoundNumber) -> RoundNumber {
    round.advance_by(COMMITMENT_RETENTION_ROUNDS)
}
