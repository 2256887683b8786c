//! Counts the replicas' answers on one batch, and finds what its certificate still needs. No I/O.
//!
//! An upload is excluded only on evidence that one hostile replica cannot make up: this process's own
//! verification of the proof, or two replicas' equal rejections. Without that, a rejection only makes
//! its replica a *dissenter*, whose vote another replica must replace.

use std::collections::{BTreeMap, BTreeSet};

use onesum_protocol::{BatchReply, Digest, UploadRejection};

use crate::BatchRejection;

/// The verifiers in a certificate, and the replicas that make a rejection credible.
const PAIR_SIZE: usize = 2;

/// Bounds the calls to one replica. Each repetition follows an exclusion, a repair or a new link.
const MAX_CALL_COUNT: usize = 8;

/// A verified reply. Indexes are those of the batch's input.
pub(crate) struct Answer {
    /// What the reply's vote is on.
    pub accepted: Vec<usize>,
    pub rejections: BTreeMap<usize, UploadRejection>,
    pub reply: BatchReply,
}

/// What the certificate lacks.
pub(crate) enum Need {
    /// It is complete, or no upload remains.
    Nothing,
    /// A call to one of `candidates`. Each has the uploads whose envelopes must first be repaired.
    Vote {
        is_verifier: bool,
        candidates: Vec<(u8, Vec<usize>)>,
    },
    /// Calls or a verification that are under way may complete it.
    Replies,
    /// Every replica that could help has failed, dissents or is overdue.
    OtherReplicas,
}

pub(crate) struct Tally {
    quorum_size: usize,
    /// By upload index.
    exclusions: Vec<Option<BatchRejection>>,
    /// By replica index.
    signers: Vec<Signer>,
    /// Whether this process is verifying accused proofs.
    is_verifying: bool,
}

#[derive(Default)]
struct Signer {
    activity: Activity,
    is_verifier: bool,
    call_count: usize,
    is_repaired: bool,
    /// The uploads that it has accepted as a verifier, in any answer.
    verified: BTreeSet<usize>,
    /// Each upload's latest rejection, unless a later answer has accepted it.
    rejections: BTreeMap<usize, UploadRejection>,
    /// The uploads that the last answer accepted, and its reply.
    vote: Option<(Vec<usize>, BatchReply)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Activity {
    #[default]
    Idle,
    Asked,
    Overdue,
    Failed,
}

impl Tally {
    pub fn new(upload_count: usize, signer_count: u8, quorum_size: usize) -> Self {
        Self {
            quorum_size,
            exclusions: vec![None; upload_count],
            signers: (0..signer_count).map(|_| Signer::default()).collect(),
            is_verifying: false,
        }
    }

    pub fn record_call(&mut self, replica_index: u8, is_verifier: bool, repairs: bool) {
        let signer = &mut self.signers[usize::from(replica_index)];
        (signer.activity, signer.is_verifier, signer.vote) = (Activity::Asked, is_verifier, None);
        signer.is_repaired |= repairs;
        signer.call_count += 1;
    }

    pub fn record_overdue(&mut self, replica_index: u8) {
        self.signers[usize::from(replica_index)].activity = Activity::Overdue;
    }

    pub fn record_failure(&mut self, replica_index: u8) {
        self.signers[usize::from(replica_index)].activity = Activity::Failed;
    }

    pub fn record_answer(&mut self, replica_index: u8, answer: Answer) {
        let signer = &mut self.signers[usize::from(replica_index)];
        if signer.activity == Activity::Failed {
            return;
        }
        (signer.rejections).retain(|index, _| !answer.accepted.contains(index));
        signer.rejections.extend(answer.rejections);
        if signer.is_verifier {
            signer.verified.extend(&answer.accepted);
        }
        (signer.activity, signer.vote) = (Activity::Idle, Some((answer.accepted, answer.reply)));
        for index in self.list_remaining() {
            self.exclusions[index] = self.find_agreed_rejection(index);
        }
    }

    /// Returns a replica with the remaining proofs that it calls invalid, unless others are being
    /// verified. The caller must verify them.
    pub fn take_accusations(&mut self) -> Option<(u8, Vec<usize>)> {
        if self.is_verifying {
            return None;
        }
        let accusations = (self.list_working())
            .map(|(index, signer)| (index, self.list_rejected(signer, UploadRejection::Proof)))
            .find(|(_, accused)| !accused.is_empty());
        self.is_verifying = accusations.is_some();
        accusations
    }

    pub fn record_verification(&mut self, invalid_indexes: &[usize]) {
        self.is_verifying = false;
        for &index in invalid_indexes {
            self.exclusions[index].get_or_insert(BatchRejection::Proof);
        }
    }

    /// Only votes under one link make a certificate.
    pub fn discard_votes_of_other_links(&mut self, link_digest: Option<Digest>) {
        for signer in &mut self.signers {
            (signer.vote).take_if(|(_, reply)| Some(reply.link_digest) != link_digest);
        }
    }

    /// Gives up the uploads of the dissenter that rejects the fewest, if a quorum of replicas still
    /// works. With `keeps_one`, it does so only if an upload remains. Returns whether it did.
    pub fn exclude_disputed(&mut self, keeps_one: bool) -> bool {
        let disputed = (self
            .list_working()
            .map(|(_, signer)| self.list_disputed(signer)))
        .filter(|disputed| !disputed.is_empty())
        .min_by_key(Vec::len)
        .filter(|disputed| !keeps_one || disputed.len() < self.list_remaining().len())
        .filter(|_| self.list_working().count() >= self.quorum_size);
        for &index in disputed.iter().flatten() {
            self.exclusions[index] = Some(BatchRejection::Undecided);
        }
        disputed.is_some()
    }

    pub fn find_need(&self) -> Need {
        let signers = self.list_signers();
        let verifier_count = (signers.iter())
            .filter(|(_, reply)| reply.row_sums.is_some())
            .count();
        if self.list_remaining().is_empty()
            || (signers.len() >= self.quorum_size && verifier_count >= PAIR_SIZE)
        {
            return Need::Nothing;
        }
        let is_asked = |signer: &Signer| signer.activity == Activity::Asked;
        let is_waiting = self.is_verifying || self.signers.iter().any(is_asked);
        // An answer that is under way may confirm a dissenter's rejections, and so make its vote count.
        let may_count = |signer: &&Signer| {
            is_asked(signer)
                || (is_waiting
                    && signer.activity == Activity::Idle
                    && self.may_be_confirmed(signer))
        };
        let expected = self.signers.iter().filter(may_count);
        let is_verifier = verifier_count
            + expected.clone().filter(|signer| signer.is_verifier).count()
            < PAIR_SIZE;
        if !is_verifier && signers.len() + expected.count() >= self.quorum_size {
            return Need::Replies;
        }

        let to_candidate = |(index, signer): (u8, &Signer)| {
            let unusable = self.list_rejected(signer, UploadRejection::Envelope);
            let can_agree = self.list_disputed(signer) == unusable
                && (unusable.is_empty() || !signer.is_repaired);
            let is_available =
                signer.activity == Activity::Idle && signer.call_count < MAX_CALL_COUNT;
            (is_available && can_agree && !may_count(&signer)).then_some((index, unusable))
        };
        let (voted, unused): (Vec<_>, Vec<_>) = (self.list_working().filter_map(to_candidate))
            .partition(|&(index, _)| self.find_vote(&self.signers[usize::from(index)]).is_some());
        let mut candidates = unused;
        if candidates.is_empty() && is_verifier {
            // A replica that has checked only seeds can vote again, as a verifier.
            let is_checker = |(index, _): &(u8, _)| !self.signers[usize::from(*index)].is_verifier;
            candidates.extend(voted.into_iter().filter(is_checker));
        }
        match (candidates.is_empty(), is_waiting) {
            (false, _) => Need::Vote {
                is_verifier,
                candidates,
            },
            (true, true) => Need::Replies,
            (true, false) => Need::OtherReplicas,
        }
    }

    pub fn has_answered(&self, replica_index: u8) -> bool {
        self.signers[usize::from(replica_index)].call_count > 0
    }

    pub fn list_remaining(&self) -> Vec<usize> {
        (0..self.exclusions.len())
            .filter(|&index| self.exclusions[index].is_none())
            .collect()
    }

    pub fn list_exclusions(&self) -> Vec<(usize, BatchRejection)> {
        (self.exclusions.iter().enumerate())
            .filter_map(|(index, reason)| Some((index, (*reason)?)))
            .collect()
    }

    /// Lists the votes on exactly the remaining uploads. Of the verifiers, it takes the most that agree
    /// on the summed rows.
    pub fn list_signers(&self) -> Vec<(u8, &BatchReply)> {
        let mut votes = Vec::from_iter(
            (self.list_working())
                .filter_map(|(index, signer)| Some((index, self.find_vote(signer)?))),
        );
        let all_rows = Vec::from_iter(
            votes
                .iter()
                .filter_map(|&(_, reply)| reply.row_sums.as_ref()),
        );
        let count_equal = |rows: &&Vec<u8>| all_rows.iter().filter(|other| *other == rows).count();
        let agreed_rows = all_rows.iter().copied().max_by_key(count_equal);
        votes.retain(|(_, reply)| {
            reply.row_sums.is_none() || reply.row_sums.as_ref() == agreed_rows
        });
        votes
    }

    pub fn list_overdue(&self) -> Vec<u8> {
        let overdue = self
            .list_working()
            .filter(|(_, signer)| signer.activity == Activity::Overdue);
        overdue.map(|(index, _)| index).collect()
    }

    /// Lists the replicas that the complete certificate shows to have lied. An envelope is a matter
    /// between a device and one replica, so its rejection shows nothing.
    pub fn list_contradicted(&self) -> BTreeSet<u8> {
        let signers = self.list_signers();
        let is_contradicted = |&(index, signer): &(u8, &Signer)| {
            let accepts_invalid_proof = (signer.verified.iter())
                .any(|&upload| self.exclusions[upload] == Some(BatchRejection::Proof));
            let has_other_rows = self.find_vote(signer).is_some()
                && signers
                    .iter()
                    .all(|&(signer_index, _)| signer_index != index);
            accepts_invalid_proof
                || has_other_rows
                || self.list_disputed(signer)
                    != self.list_rejected(signer, UploadRejection::Envelope)
        };
        self.list_working()
            .filter(is_contradicted)
            .map(|(index, _)| index)
            .collect()
    }

    fn list_working(&self) -> impl Iterator<Item = (u8, &Signer)> {
        (0..)
            .zip(&self.signers)
            .filter(|(_, signer)| signer.activity != Activity::Failed)
    }

    /// Returns the signer's reply if its vote is on exactly the remaining uploads, and there is one.
    fn find_vote<'a>(&self, signer: &'a Signer) -> Option<&'a BatchReply> {
        let (accepted, reply) = signer.vote.as_ref()?;
        (!accepted.is_empty() && *accepted == self.list_remaining()).then_some(reply)
    }

    /// Lists the remaining uploads that `signer` rejects.
    fn list_disputed(&self, signer: &Signer) -> Vec<usize> {
        let indexes = signer.rejections.keys().copied();
        indexes
            .filter(|&index| self.exclusions[index].is_none())
            .collect()
    }

    fn list_rejected(&self, signer: &Signer, reason: UploadRejection) -> Vec<usize> {
        let mut indexes = self.list_disputed(signer);
        indexes.retain(|index| signer.rejections[index] == reason);
        indexes
    }

    /// Whether `signer` dissents, but only for reasons that other evidence can confirm.
    fn may_be_confirmed(&self, signer: &Signer) -> bool {
        !self.list_disputed(signer).is_empty()
            && self
                .list_rejected(signer, UploadRejection::Envelope)
                .is_empty()
    }

    fn find_agreed_rejection(&self, index: usize) -> Option<BatchRejection> {
        let list_rejecters = |reason| {
            (self.list_working())
                .filter(move |(_, signer)| signer.rejections.get(&index) == Some(&reason))
        };
        let unusable_count = list_rejecters(UploadRejection::Envelope).count();
        let is_unrepairable = unusable_count + PAIR_SIZE > self.signers.len()
            || list_rejecters(UploadRejection::Envelope)
                .filter(|(_, signer)| signer.is_repaired && signer.activity == Activity::Idle)
                .count()
                >= PAIR_SIZE;
        if list_rejecters(UploadRejection::Seeds).count() >= PAIR_SIZE {
            Some(BatchRejection::Seeds)
        } else if list_rejecters(UploadRejection::Entry).count() >= PAIR_SIZE {
            Some(BatchRejection::Entry)
        } else {
            is_unrepairable.then_some(BatchRejection::Envelopes)
        }
    }
}
