//! The lies of a hostile replica, which holds its voting key.

use onesum_crypto::RowSums;
use onesum_enclave::message::{Reply, Request};
use onesum_log::LogState;
use onesum_protocol::{
    BatchReply, BatchStatement, Digest, Hashable, MemberSet, UploadRejection, UploadView, Vote,
};

use super::platform::MemoryPlatform;

/// How a replica changes its replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaFault {
    /// It calls every proof invalid.
    AccusesProofs,
    /// It says that its seeds contradict every proof.
    RejectsSeeds,
    /// It says that no envelope opens.
    RejectsEnvelopes,
    /// It votes on every upload, without any check.
    AcceptsInvalidUploads,
    /// As a verifier, it signs summed rows that are not the members'.
    SignsFalseRows,
    /// Each envelope that it forwards has a flipped bit.
    ForwardsFalseSeeds,
    /// Its sum of the first seeds has a flipped bit.
    ReleasesFalseSums,
}

impl ReplicaFault {
    /// Every fault.
    pub const ALL: [Self; 7] = [
        Self::AccusesProofs,
        Self::RejectsSeeds,
        Self::RejectsEnvelopes,
        Self::AcceptsInvalidUploads,
        Self::SignsFalseRows,
        Self::ForwardsFalseSeeds,
        Self::ReleasesFalseSums,
    ];

    /// Replaces the true `reply` of the replica on `platform`.
    pub(super) fn corrupt_reply(
        self,
        platform: &MemoryPlatform,
        read_state: impl FnOnce() -> LogState,
        request: &Request,
        reply: &mut Reply,
    ) {
        match (self, request, reply) {
            (Self::ForwardsFalseSeeds, _, Reply::Envelopes(envelopes)) => {
                envelopes
                    .iter_mut()
                    .flatten()
                    .for_each(|bytes| bytes[0] ^= 1);
            }
            (Self::ReleasesFalseSums, _, Reply::Key { replica_sum, .. }) => replica_sum.0[0] ^= 1,
            (
                _,
                &Request::SignBatch {
                    task_id,
                    round,
                    model_digest,
                    verifies_proofs,
                    ref uploads,
                },
                Reply::Batch(reply),
            ) => {
                let layout = platform.trust.task.layout();
                let state = read_state();
                let descriptor = state
                    .find_descriptor(task_id, round)
                    .expect("the replica has answered");
                let row_sums = match self {
                    Self::AccusesProofs => {
                        return reject_all(reply, uploads, UploadRejection::Proof);
                    }
                    Self::RejectsSeeds => {
                        return reject_all(reply, uploads, UploadRejection::Seeds);
                    }
                    Self::RejectsEnvelopes => {
                        return reject_all(reply, uploads, UploadRejection::Envelope);
                    }
                    Self::ForwardsFalseSeeds | Self::ReleasesFalseSums => return,
                    Self::SignsFalseRows => RowSums::new(layout),
                    Self::AcceptsInvalidUploads => {
                        reply.rejections.clear();
                        // The row commitments follow the digests of the seeds and of the body.
                        let start = 32 * (usize::from(descriptor.seed_count) + 1);
                        let rows = start..start + RowSums::get_encoded_size(layout);
                        let mut row_sums = RowSums::new(layout);
                        (uploads.iter())
                            .filter_map(|upload| {
                                RowSums::from_bytes(layout, &upload.proof[rows.clone()]).ok()
                            })
                            .for_each(|addend| row_sums.add_sums(&addend));
                        row_sums
                    }
                };
                let is_accepted = |index| {
                    reply
                        .rejections
                        .iter()
                        .all(|&(rejected, _)| rejected != index)
                };
                let accepted = (0..).zip(uploads).filter(|&(index, _)| is_accepted(index));
                let statement = BatchStatement {
                    descriptor_digest: descriptor.digest(),
                    model_digest,
                    members: MemberSet::from_entries(
                        accepted.map(|(_, upload)| &upload.member.entry),
                    ),
                };
                let row_sums_digest = verifies_proofs.then(|| Digest(row_sums.compute_digest()));
                let linked = statement.to_linked(reply.link_digest, row_sums_digest);
                let voting_key = platform.root_secret.derive_voting_key();
                reply.vote = Some(Vote::sign(&linked, platform.replica_index, &voting_key));
                reply.row_sums = verifies_proofs.then(|| row_sums.to_bytes());
            }
            _ => {}
        }
    }
}

fn reject_all(reply: &mut BatchReply, uploads: &[UploadView], reason: UploadRejection) {
    reply.rejections = (0..uploads.len() as u8)
        .map(|index| (index, reason))
        .collect();
    (reply.vote, reply.row_sums) = (None, None);
}
