//! The rule that an update belongs to one round.
//!
//! Two sums over the same updates, less one, reveal that one. A server can include an update and
//! report a failure, so the rule holds from the moment an upload is prepared, whatever any reply
//! says. Attempts are never removed. Only a certificate can [void](AttemptStatus::Void) one, or
//! let its update join another round that the caller names.
//!
//! A round is identified by its descriptor: two starts of one copy of a deployment share the task
//! and the round numbers, but no round key.

use onesum_protocol::{DeviceId, Digest, ModelDigest, ReceiptStatement, RoundNumber};
use serde::{Deserialize, Serialize};

use super::AttemptStatus;
use crate::ClientError;
use crate::update::{UpdateHashes, UpdateIdentity};

/// One prepared upload.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attempt {
    /// The task.
    pub task_digest: Digest,
    /// The round.
    pub round: RoundNumber,
    /// The digest of the round's descriptor. Releases before 0.3 did not record it, so their updates
    /// match no round.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub descriptor_digest: Option<Digest>,
    /// The update's hash before any noise, under a key of the device. It is zero for the all-zero
    /// update, which reveals nothing and may join any number of rounds.
    pub update_hash: Digest,
    /// The entry. Each attempt has a fresh mask, and so its own entry.
    pub entry_digest: Digest,
    /// The model that the entry signed.
    #[serde(default, skip_serializing_if = "is_no_model")]
    pub model_digest: ModelDigest,
    /// The zCDP of the round's sum if `min_member_count` members add noise like this update's. It is
    /// `None` for an update without noise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zcdp: Option<f64>,
    /// Whether the update has noise, and its tensors were zero before it. `update_hash` then covers
    /// the noise, and so differs between two encodings of one training result.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_zero_source: bool,
    /// The hash of all values before any noise. Unlike `update_hash` it covers the weight and the
    /// metrics. Releases before 0.4 did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub noiseless_hash: Option<Digest>,
    /// The id in the entry. Releases before 0.4 did not record it, and it is then the current one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub device_id: Option<DeviceId>,
    /// The hash of the tensors before their encoding, if the update has weight and they are not zero.
    /// Device files before version 5 did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tensor_hash: Option<Digest>,
    /// The hash of the values with their noise, if they have any. It is as recent as `tensor_hash`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub noisy_hash: Option<Digest>,
    /// Whether the entry holds the zero update with noise, in place of an update that may be in another
    /// round. The hashes are those of the update that it replaced.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_repeated: bool,
    /// Whether the update names a model, and holds only a weight and metrics, without noise. A device
    /// evaluates each model in one round. Device files before version 7 did not record it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_evaluation: bool,
    /// Whether a released set holds the entry. Version 6 recorded only refusals for size, and earlier
    /// device files nothing.
    #[serde(default, alias = "size_refusal")]
    pub status: AttemptStatus,
}

impl Attempt {
    /// Whether the update may join another round. A repeated attempt links its hashes to an update in
    /// another round, so it never frees them.
    pub(crate) fn is_freed(&self) -> bool {
        self.status == AttemptStatus::Void && !self.is_repeated
    }

    /// Whether the update has no noise and names a model, so that deterministic training can repeat it.
    pub(crate) fn is_exact_training_result(&self) -> bool {
        self.zcdp.is_none() && !is_no_model(&self.model_digest)
    }

    /// Whether the update may join a round that the caller names, since no released set holds it. An abort
    /// changes no weights, so a device with deterministic training would otherwise never join again.
    fn is_freed_for_named_round(&self) -> bool {
        self.status == AttemptStatus::Refunded && self.is_exact_training_result()
    }

    pub(crate) fn get_hashes(&self) -> UpdateHashes {
        let exact_hash = self.noiseless_hash.filter(|_| self.zcdp.is_none());
        UpdateHashes {
            update_hash: self.update_hash,
            tensor_hash: self.tensor_hash.unwrap_or_default(),
            values_hash: self.noisy_hash.or(exact_hash).unwrap_or_default(),
            model_digest: self.model_digest,
            is_evaluation: self.is_evaluation,
        }
    }

    /// Returns the hash that every encoding of the same training result has.
    fn get_source_hash(&self) -> Digest {
        match self.has_zero_source {
            true => Digest::default(),
            false => self.update_hash,
        }
    }

    pub(crate) fn is_in_round(&self, descriptor_digest: Digest) -> bool {
        self.descriptor_digest == Some(descriptor_digest)
    }

    /// An update was trained on one model, so every attempt must name that of the first.
    pub(crate) fn check_model(&self, given: ModelDigest) -> Result<(), ClientError> {
        match self.model_digest {
            bound if bound == given => Ok(()),
            bound => Err(ClientError::InconsistentModel { bound, given }),
        }
    }
}

fn is_no_model(digest: &ModelDigest) -> bool {
    *digest == ModelDigest::NONE
}

/// A device's attempts, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History(pub(super) Vec<Attempt>);

impl History {
    /// The attempts, oldest first.
    pub fn attempts(&self) -> &[Attempt] {
        &self.0
    }

    /// Appends `attempt`, unless its update belongs to another round or model, or its round has an
    /// attempt under another id.
    pub fn push(&mut self, attempt: Attempt) -> Result<(), ClientError> {
        self.check_reuse(&attempt)?;
        let earlier = self.find_attempt_in(attempt.task_digest, attempt.round);
        if (earlier.and_then(|earlier| earlier.device_id))
            .is_some_and(|id| Some(id) != attempt.device_id)
        {
            return Err(ClientError::CredentialReplaced(attempt.round));
        }
        self.0.push(attempt);
        Ok(())
    }

    /// Records `device_id` in each attempt that has none, before the credential is replaced.
    pub(super) fn fill_device_ids(&mut self, device_id: DeviceId) {
        for attempt in &mut self.0 {
            attempt.device_id.get_or_insert(device_id);
        }
    }

    /// Whether `entry_digest` is of an entry that holds the zero update in place of a repeated one. Never
    /// send this to a server.
    pub fn is_repeated(&self, entry_digest: Digest) -> bool {
        (self.find_attempt(entry_digest)).is_some_and(|attempt| attempt.is_repeated)
    }

    /// Fails if the entry of `attempt` holds an update that belongs to another round or model.
    pub(crate) fn check_reuse(&self, attempt: &Attempt) -> Result<(), ClientError> {
        if attempt.is_repeated {
            return Ok(());
        }
        let linked_hashes = self.list_linked_hashes(attempt.get_hashes());
        for earlier in (linked_hashes.into_iter()).flat_map(|hashes| self.list_attempts_of(hashes))
        {
            let is_same_round =
                (attempt.descriptor_digest).is_some_and(|digest| earlier.is_in_round(digest));
            match earlier.is_repeated {
                // That attempt sent nothing of the update. Without noise, it is all that links the two.
                true if attempt.zcdp.is_some() => {}
                false if is_same_round => earlier.check_model(attempt.model_digest)?,
                false if earlier.is_freed_for_named_round() => {}
                _ => {
                    return Err(ClientError::UpdateReused {
                        round: earlier.round,
                        receipt: None,
                    });
                }
            }
        }
        Ok(())
    }

    /// Lists `hashes`, and those of each freed attempt without noise that they lead to. Such an attempt may be all that
    /// links encoded tensors to their plain values.
    fn list_linked_hashes(&self, hashes: UpdateHashes) -> Vec<UpdateHashes> {
        let is_link = |attempt: &&Attempt| {
            (attempt.is_freed() || attempt.is_freed_for_named_round())
                && attempt.zcdp.is_none()
                && !attempt.is_evaluation
        };
        let (mut linked, mut index) = (vec![hashes], 0);
        while let Some(&known) = linked.get(index) {
            for link in self.0.iter().filter(is_link).map(Attempt::get_hashes) {
                let is_listed =
                    |other: &UpdateHashes| other.list_identifiers().eq(link.list_identifiers());
                if link.overlaps(known) && !linked.iter().any(is_listed) {
                    linked.push(link);
                }
            }
            index += 1;
        }
        linked
    }

    /// Lists the attempts that were prepared from the same training result and are not void, oldest first.
    pub(crate) fn list_attempts_of(&self, hashes: UpdateHashes) -> impl Iterator<Item = &Attempt> {
        (self.0.iter())
            .filter(move |attempt| !attempt.is_freed() && attempt.get_hashes().overlaps(hashes))
    }

    /// Whether `attempt` is the first of its kind that ties its update to its round.
    pub(super) fn is_new_update(&self, attempt: &Attempt) -> bool {
        attempt.update_hash != Digest::default()
            && !self.list_attempts_of(attempt.get_hashes()).any(|earlier| {
                (earlier.descriptor_digest, earlier.is_repeated)
                    == (attempt.descriptor_digest, attempt.is_repeated)
            })
    }

    /// Identifies the update behind an entry.
    pub(crate) fn find_identity(&self, entry_digest: Digest) -> Option<UpdateIdentity> {
        self.find_attempt(entry_digest)
            .map(|attempt| UpdateIdentity {
                source_hash: attempt.get_source_hash(),
                noiseless_hash: attempt.noiseless_hash,
                values_hash: attempt.get_hashes().values_hash,
            })
    }

    pub(crate) fn find_attempt(&self, entry_digest: Digest) -> Option<&Attempt> {
        (self.0.iter()).rfind(|attempt| attempt.entry_digest == entry_digest)
    }

    /// Whether `receipt` is for any entry that was prepared from the given update.
    pub(crate) fn is_receipt_for(
        &self,
        receipt: &ReceiptStatement,
        identity: UpdateIdentity,
    ) -> bool {
        self.find_identity(receipt.entry_digest)
            .is_some_and(|saved| saved.is_same_update(identity))
    }

    /// Finds the attempt that a submission of `update` repeats. `named_round` is the task digest and the
    /// number of the round that the caller named.
    #[cfg(feature = "network")]
    pub(crate) fn find_rerun_attempt(
        &self,
        update: &crate::update::CheckedUpdate,
        named_round: Option<(Digest, RoundNumber)>,
    ) -> Option<&Attempt> {
        let mut in_named_round = (self.0.iter())
            .filter(|attempt| Some((attempt.task_digest, attempt.round)) == named_round);
        match named_round {
            // With noise the answer decides the requests, so it must not depend on the tensors.
            Some(_) if update.has_noise => {
                in_named_round.find(|attempt| attempt.model_digest == update.model_digest)
            }
            None if update.has_noise => (self.0.iter()).rfind(|attempt| {
                !attempt.is_freed() && attempt.noisy_hash == Some(update.hashes.values_hash)
            }),
            // Zero tensors belong to no round, so only a named round identifies a rerun.
            _ if update.identity.source_hash == Digest::default() => {
                in_named_round.find(|attempt| attempt.get_source_hash() == Digest::default())
            }
            _ => {
                let list_attempts = || self.list_attempts_of(update.hashes);
                // A freed attempt may have a receipt, which only a caller that names its round asks for.
                in_named_round
                    .find(|attempt| {
                        (attempt.is_freed() || attempt.is_freed_for_named_round())
                            && attempt.get_hashes().overlaps(update.hashes)
                    })
                    .or_else(|| list_attempts().find(|attempt| !attempt.is_freed_for_named_round()))
                    // A call that names no round may be a rerun.
                    .or_else(|| list_attempts().last().filter(|_| named_round.is_none()))
            }
        }
    }

    pub(crate) fn has_attempt_in(&self, task_digest: Digest, round: RoundNumber) -> bool {
        self.find_attempt_in(task_digest, round).is_some()
    }

    pub(crate) fn find_attempt_in(
        &self,
        task_digest: Digest,
        round: RoundNumber,
    ) -> Option<&Attempt> {
        self.0
            .iter()
            .find(|attempt| (attempt.task_digest, attempt.round) == (task_digest, round))
    }
}
