//! The requests that open seeds and keep nothing: signing a batch, and checking or forwarding envelopes.

use std::sync::Arc;

use onesum_crypto::CheckedSeeds;
use onesum_protocol::{
    BatchSigner, DESCRIPTOR_LOOKAHEAD, MAX_BATCH_SIZE, MemberView, ModelDigest, Round, RoundKey,
    RoundNumber, TaskId, UploadView,
};

use super::{Answer, Replica, SeedHolder};
use crate::message::{MAX_APPEND_COUNT, Refusal, Reply};
use crate::state::TaskRecord;

/// Checking one upload takes about as much memory as this many proofs.
const WORKING_PROOF_COUNT: usize = 36;

impl Replica {
    /// Like [`Self::require_round`], but refuses an index that the round's seeds do not exclude.
    pub(super) fn require_seed_round(
        &self,
        task_id: TaskId,
        number: RoundNumber,
        round_count: u64,
    ) -> Result<(Round, &TaskRecord), Refusal> {
        let (round, record) = self.require_round(task_id, number, round_count)?;
        let seed_count = round.seed_count();
        if self.config.replica_index >= seed_count {
            return Err(Refusal::IndexWithoutSeeds { seed_count });
        }
        Ok((round, record))
    }

    pub(super) fn derive_holder(
        &self,
        task_id: TaskId,
        number: RoundNumber,
        model_digest: ModelDigest,
    ) -> Result<SeedHolder, Refusal> {
        let (round, record) = self.require_seed_round(task_id, number, DESCRIPTOR_LOOKAHEAD)?;
        Ok(SeedHolder {
            round_key: record.ratchet.derive_round_key(&round),
            round: round.with_model(model_digest),
            replica_index: self.config.replica_index,
        })
    }

    pub(super) fn sign_batch(
        &self,
        holder: SeedHolder,
        uploads: Vec<UploadView>,
        verifies_proofs: bool,
    ) -> Result<Answer, Refusal> {
        Refusal::check_count("uploads", uploads.len(), MAX_BATCH_SIZE)?;
        let proof_size = holder.round.to_parameters().proof_size();
        let memory_bytes = (uploads.len() + WORKING_PROOF_COUNT) * proof_size;
        let link_digest = self.require_member()?.0.link_digest;
        let (voting_key, cache) = (
            self.config.voting_key.clone(),
            Arc::clone(&self.seed_checker),
        );
        Ok(Answer::from_job(memory_bytes, move || {
            let reply = cache.use_checker(holder.round.to_parameters(), |seed_checker| {
                let signer = BatchSigner {
                    round: &holder.round,
                    link_digest,
                    replica_index: holder.replica_index,
                    round_key: &holder.round_key,
                    voting_key: &voting_key,
                    seed_checker,
                };
                signer.sign_batch(uploads, verifies_proofs)
            });
            (reply.map(Reply::Batch)).map_err(|error| Refusal::Malformed(error.to_string()))
        }))
    }

    /// The recipient learns only seeds that it is to hold anyway, so the members need no certificate.
    pub(super) fn forward_seeds(
        &self,
        holder: SeedHolder,
        recipient: &RoundKey,
        members: Vec<MemberView>,
    ) -> Result<Answer, Refusal> {
        Refusal::check_count("members", members.len(), MAX_APPEND_COUNT)?;
        let verified = self.log.state().ok_or(Refusal::NotMember)?;
        let public_key = (verified.verify_round_key(recipient, holder.round.descriptor()))
            .map_err(|error| Refusal::UntrustedRecipient(error.to_string()))?;
        let recipient_index = recipient.replica_index();
        if recipient_index == holder.replica_index {
            return Err(Refusal::UntrustedRecipient("it has this index".into()));
        }
        Ok(Answer::from_job(0, move || {
            let forward_member = |member| {
                let seeds = holder.open_seeds(member)?;
                (seeds.forward_seeds(recipient_index.into(), &public_key)).ok()
            };
            Ok(Reply::Envelopes(
                members.iter().map(forward_member).collect(),
            ))
        }))
    }
}

impl SeedHolder {
    pub(super) fn check_seeds(self, members: Vec<MemberView>) -> Result<Answer, Refusal> {
        Refusal::check_count("members", members.len(), MAX_APPEND_COUNT)?;
        Ok(Answer::from_job(0, move || {
            let unusable = (members.iter().zip(0..))
                .filter_map(|(member, index)| self.open_seeds(member).is_none().then_some(index));
            Ok(Reply::UnusableSeeds(unusable.collect()))
        }))
    }

    fn open_seeds(&self, member: &MemberView) -> Option<CheckedSeeds> {
        (member.open_seeds(&self.round, self.replica_index, &self.round_key)).ok()
    }
}
