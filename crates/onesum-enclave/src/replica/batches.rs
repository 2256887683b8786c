//! The requests that open seeds and keep nothing: signing a batch, and checking or forwarding envelopes.

use std::sync::Arc;

use onesum_crypto::CheckedSeeds;
use onesum_protocol::{
    BatchSigner, DESCRIPTOR_LOOKAHEAD, MAX_BATCH_SIZE, MemberView, ModelDigest, Round, RoundKey,
    RoundNumber, SeedOpener, TaskId, UploadView,
};

use super::{Answer, Replica, SeedHolder};
use crate::memory_budget::JobMemory;
use crate::message::{MAX_APPEND_COUNT, Refusal, Reply};
use crate::state::TaskRecord;

/// One for each task, and for the rounds that overlap with their successors.
const MAX_ROUND_KEY_COUNT: usize = 96;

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
        &mut self,
        task_id: TaskId,
        number: RoundNumber,
        model_digest: ModelDigest,
    ) -> Result<SeedHolder, Refusal> {
        let (round, record) = self.require_seed_round(task_id, number, DESCRIPTOR_LOOKAHEAD)?;
        let round_key = (self.round_keys.get(&round.descriptor_digest()).cloned())
            .unwrap_or_else(|| record.ratchet.derive_round_key(&round).into());
        if self.round_keys.len() < MAX_ROUND_KEY_COUNT {
            (self.round_keys).insert(round.descriptor_digest(), Arc::clone(&round_key));
        }
        Ok(SeedHolder {
            round_key,
            round: round.with_model(model_digest),
            replica_index: self.config.replica_index,
            cache: Arc::clone(&self.upload_cache),
        })
    }

    pub(super) fn sign_batch(
        &self,
        holder: SeedHolder,
        uploads: Vec<UploadView>,
        verifies_proofs: bool,
    ) -> Result<Answer, Refusal> {
        Refusal::check_count("uploads", uploads.len(), MAX_BATCH_SIZE)?;
        let parameters = holder.round.to_parameters();
        let memory = JobMemory {
            own_bytes: parameters.estimate_batch_memory(verifies_proofs),
            checked_round: Some(parameters),
        };
        let link_digest = self.require_member()?.0.link_digest;
        let (voting_key, workers) = (self.config.voting_key.clone(), self.workers.clone());
        Ok(Answer::from_job(memory, move || {
            let reply = workers.use_checker(parameters, |seed_checker| {
                let signer = BatchSigner {
                    round: &holder.round,
                    link_digest,
                    replica_index: holder.replica_index,
                    round_key: &holder.round_key,
                    voting_key: &voting_key,
                    seed_checker,
                    cache: &holder.cache,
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
        Ok(Answer::from_job(JobMemory::default(), move || {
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
        Ok(Answer::from_job(JobMemory::default(), move || {
            let opener = SeedOpener {
                cache: &self.cache,
                round: &self.round,
                replica_index: self.replica_index,
                round_key: &self.round_key,
            };
            let unusable = (members.iter().zip(0..))
                .filter_map(|(member, index)| opener.check_seeds(member).is_err().then_some(index));
            Ok(Reply::UnusableSeeds(unusable.collect()))
        }))
    }

    fn open_seeds(&self, member: &MemberView) -> Option<CheckedSeeds> {
        (member.open_seeds(&self.round, self.replica_index, &self.round_key)).ok()
    }
}
