//! The aggregator's and the replicas' parts of a round.

use std::ops::Range;

use onesum_crypto::testing::{forge_result, prepare_unproved, start_attempt};
use onesum_crypto::{
    CommitmentTable, CommittedUpdate, MaskedSum, ReplicaSum, RowSums, SeedChecker,
};

use super::{Fixture, derive_seed};
use crate::batch::hash_row_sums;
use crate::result::FILE_HEADER;
use crate::submission::encode_slots;
use crate::{
    AbortReason, BatchReply, BatchSigner, BatchStatement, CertifiedBatch, Digest, Document, Entry,
    MAX_BATCH_SIZE, Member, MemberList, OpenedSum, Outcome, Release, Round, Submission,
    UploadPrefix, UploadView, Verdict, Vote, open_sum,
};

impl Fixture {
    /// Parses the prefix of `submission`, which must decode.
    pub fn parse_prefix(&self, round: &Round, submission: &Submission) -> UploadPrefix {
        UploadPrefix::parse(
            round,
            &submission.entry,
            &submission.body[..round.body_offset()],
        )
        .expect("the test's upload decodes")
    }

    /// Checks `uploads` as the replica at `replica_index`.
    pub fn sign_batch(
        &self,
        round: &Round,
        replica_index: u8,
        uploads: &[UploadView],
        verifies_proofs: bool,
    ) -> BatchReply {
        let signer = BatchSigner {
            round,
            link_digest: round.task().link_digest().expect("the task has a genesis"),
            replica_index,
            round_key: &self.derive_round_key(round.number(), replica_index),
            voting_key: &self.voting_keys[usize::from(replica_index)],
            seed_checker: &SeedChecker::new(&round.to_parameters())
                .expect("randomness is available"),
            cache: &crate::UploadCache::default(),
        };
        (signer.sign_batch(uploads.to_vec(), verifies_proofs))
            .expect("the test's batch has a valid size")
    }

    /// Has the first replicas check the valid `submissions`, which are sealed to this fixture's round keys.
    pub fn certify_batch(&self, round: &Round, submissions: &[Submission]) -> CertifiedBatch {
        let prefixes = Vec::from_iter(submissions.iter().map(|one| self.parse_prefix(round, one)));
        let replies = Vec::from_iter((0..round.quorum_size() as u8).map(|index| {
            let views = Vec::from_iter(prefixes.iter().map(|prefix| prefix.to_view(index)));
            let reply = self.sign_batch(round, index, &views, index < 2);
            assert_eq!(reply.rejections, [], "replica {index} rejects uploads");
            reply
        }));
        let members = prefixes.iter().map(UploadPrefix::to_member).collect();
        CertifiedBatch::assemble(round, members, &replies).expect("a quorum voted")
    }

    /// Certifies `members` and `row_sums` without any check.
    pub fn certify_members(
        &self,
        round: &Round,
        members: Vec<Member>,
        row_sums: Vec<u8>,
    ) -> CertifiedBatch {
        let statement = BatchStatement::new(round, members.iter().map(|member| &member.entry));
        let link_digest = round.task().link_digest().expect("the task has a genesis");
        let signers = self.voting_keys.iter().zip(0..round.quorum_size() as u8);
        let replies = Vec::from_iter(signers.map(|(key, index)| {
            let row_sums = (index < 2).then(|| row_sums.clone());
            let linked = statement.to_linked(link_digest, row_sums.as_deref().map(hash_row_sums));
            BatchReply {
                link_digest,
                rejections: Vec::new(),
                vote: Some(Vote::sign(&linked, index, key)),
                row_sums,
            }
        }));
        CertifiedBatch::assemble(round, members, &replies).expect("a quorum voted")
    }

    /// Returns batches in which `devices` submit zeros, and the sum of their bodies. They have real
    /// seeds, sealed to the keys of `round`, but no proofs.
    pub fn certify_cheap_batches(
        &self,
        round: &Round,
        devices: Range<u64>,
    ) -> (Vec<CertifiedBatch>, MaskedSum) {
        let (parameters, layout) = (round.to_parameters(), round.task().layout());
        let (table, zeros) = (
            CommitmentTable::get_shared(layout),
            vec![0; layout.dimension()],
        );
        let update =
            CommittedUpdate::new(&table, &zeros, &[], &[0; 32]).expect("zeros fit every layout");
        let (mut masked_sum, mut body) = (MaskedSum::new(&parameters), vec![0; layout.body_size()]);
        let certify_devices = |device_indexes: &[u64]| {
            let mut row_sums = RowSums::new(layout);
            let members = Vec::from_iter(device_indexes.iter().map(|&device_index| {
                let (device, randomness) = (
                    self.derive_device(device_index),
                    derive_seed("randomness", device_index),
                );
                let attempt = start_attempt(
                    &parameters,
                    round.round_keys(),
                    &device.id().0,
                    &update,
                    &randomness,
                    None,
                )
                .expect("round has its keys");
                let (header, commitments) = prepare_unproved(&attempt, &mut body);
                (row_sums.add_member(&header, &commitments))
                    .expect("the commitments are the header's");
                masked_sum.add_bodies(&[&body]).expect("the body is valid");
                Member {
                    entry: Entry::sign(
                        round,
                        &device,
                        Digest(header.compute_digest()),
                        Digest::default(),
                    ),
                    header: header.to_bytes(),
                    envelopes: encode_slots(round, attempt.envelopes()),
                }
            }));
            self.certify_members(round, members, row_sums.to_bytes())
        };
        let batches = Vec::from_iter(devices)
            .chunks(MAX_BATCH_SIZE)
            .map(certify_devices)
            .collect();
        (batches, masked_sum)
    }

    /// Returns the commitment list of `submissions`.
    pub fn encode_commitments(&self, round: &Round, submissions: &[Submission]) -> Vec<u8> {
        let records = (submissions.iter())
            .flat_map(|one| self.parse_prefix(round, one).to_commitment_record());
        crate::COMMITMENTS_HEADER
            .into_iter()
            .chain(records)
            .collect()
    }

    /// Adds the bodies of `submissions`, without any check.
    pub fn sum_submissions(&self, round: &Round, submissions: &[Submission]) -> MaskedSum {
        let bodies = Vec::from_iter(
            submissions
                .iter()
                .map(|one| &one.body[round.body_offset()..]),
        );
        let mut masked_sum = MaskedSum::new(&round.to_parameters());
        masked_sum
            .add_bodies(&bodies)
            .expect("the bodies are valid");
        masked_sum
    }

    /// Returns the outcome and the result file that publish the sum of `submissions`.
    ///
    /// `members` holds their entries, and any number from [`Self::sign_cheap_entry`]. Those add nothing,
    /// so the result passes an audit without commitments, though no replica would certify it.
    pub fn publish_sum(
        &self,
        round: &Round,
        previous_digest: Digest,
        members: &MemberList,
        submissions: &[Submission],
    ) -> (Outcome, Vec<u8>) {
        let prefixes = Vec::from_iter(submissions.iter().map(|one| self.parse_prefix(round, one)));
        let mut row_sums = RowSums::new(round.task().layout());
        for prefix in &prefixes {
            (row_sums.add_member(prefix.header(), prefix.proof().row_commitments()))
                .expect("the commitments are points");
        }
        let sum_seeds = |index: u8| {
            let round_key = self.derive_round_key(round.number(), index);
            let mut sum = ReplicaSum::new(&round.to_parameters(), index.into()).ok()?;
            for prefix in &prefixes {
                let member = prefix.to_member().to_view(round.seed_count(), index);
                sum.add_seeds(&member.open_seeds(round, index, &round_key).ok()?)
                    .ok()?;
            }
            Some(sum)
        };
        let replica_sums = Vec::from_iter((0..round.seed_count()).filter_map(sum_seeds).take(2));
        let release = Release {
            descriptor: *round.descriptor(),
            members: members.to_set(),
            model_digest: round.model_digest(),
            row_sums_digest: Digest(row_sums.compute_digest()),
        };
        let opened = open_sum(
            &self.sum_submissions(round, submissions),
            &release,
            &row_sums,
            &replica_sums,
        )
        .expect("the submissions are valid, and two replicas have all their seeds");
        (
            build_outcome(round, previous_digest, members, opened.verdict),
            opened.result,
        )
    }

    /// Returns the outcome and the result file with which a hostile aggregator publishes the values of
    /// `result` after `alter_values`.
    pub fn forge_result(
        &self,
        outcome: &Outcome,
        result: &[u8],
        alter_values: impl FnOnce(&mut [i64]),
    ) -> (Outcome, Vec<u8>) {
        let certified = outcome
            .to_certified_result()
            .expect("the outcome publishes rows");
        let rows = &result[FILE_HEADER.len()..];
        let (rows, certified) =
            forge_result(self.trust.task.layout(), &certified, rows, alter_values);
        let OpenedSum { result, verdict } = OpenedSum::new(&certified, &rows);
        (
            Outcome {
                verdict,
                ..*outcome
            },
            result,
        )
    }

    /// Builds the outcome that aborts `round` for too few members.
    pub fn build_aborted_outcome(
        &self,
        round: &Round,
        previous_digest: Digest,
        members: &MemberList,
    ) -> Outcome {
        let verdict = Verdict::Aborted {
            reason: AbortReason::TooFewMembers,
            released: None,
        };
        build_outcome(round, previous_digest, members, verdict)
    }
}

fn build_outcome(
    round: &Round,
    previous_digest: Digest,
    members: &MemberList,
    verdict: Verdict,
) -> Outcome {
    let list_digest = Digest::hash_bytes(&members.to_bytes());
    Outcome::new(
        round,
        previous_digest,
        members.to_set(),
        list_digest,
        verdict,
    )
}
