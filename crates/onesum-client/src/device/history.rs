//! The rule that an update belongs to one round.
//!
//! Two sums over the same updates, less one, reveal that one. A server can include an update and
//! report a failure, so the rule holds from the moment an upload is prepared, whatever any reply
//! says. Attempts are never removed.
//!
//! A round is identified by its descriptor: two starts of one copy of a deployment share the task
//! and the round numbers, but no round key.

use onesum_protocol::{DeviceId, Digest, ModelDigest, ReceiptStatement, RoundNumber};
use serde::{Deserialize, Serialize};

use crate::ClientError;
use crate::update::UpdateIdentity;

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
}

impl Attempt {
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
pub struct History(Vec<Attempt>);

impl History {
    /// The attempts, oldest first.
    pub fn attempts(&self) -> &[Attempt] {
        &self.0
    }

    /// Appends `attempt`, unless its update belongs to another round or model, or its round has an
    /// attempt under another id.
    pub fn push(&mut self, attempt: Attempt) -> Result<(), ClientError> {
        if let Some(first) = self.find_first_attempt(attempt.update_hash) {
            if !(attempt.descriptor_digest).is_some_and(|digest| first.is_in_round(digest)) {
                return Err(ClientError::UpdateReused {
                    round: first.round,
                    receipt: None,
                });
            }
            first.check_model(attempt.model_digest)?;
        }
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

    /// Finds the attempt that tied an update to its round.
    pub(crate) fn find_first_attempt(&self, update_hash: Digest) -> Option<&Attempt> {
        let is_exempt = update_hash == Digest::default();
        self.0
            .iter()
            .find(|attempt| !is_exempt && attempt.update_hash == update_hash)
    }

    /// Whether preparing an update would tie it to a round for the first time.
    pub(super) fn is_new_update(&self, update_hash: Digest) -> bool {
        update_hash != Digest::default() && self.find_first_attempt(update_hash).is_none()
    }

    /// Identifies the update behind an entry.
    pub(crate) fn find_identity(&self, entry_digest: Digest) -> Option<UpdateIdentity> {
        self.find_attempt(entry_digest)
            .map(|attempt| UpdateIdentity {
                source_hash: attempt.get_source_hash(),
                noiseless_hash: attempt.noiseless_hash,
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

    /// Finds an attempt in `round` whose update was zero before any noise.
    #[cfg(feature = "network")]
    pub(crate) fn find_zero_source(
        &self,
        task_digest: Digest,
        round: RoundNumber,
    ) -> Option<&Attempt> {
        self.0.iter().find(|attempt| {
            attempt.get_source_hash() == Digest::default()
                && (attempt.task_digest, attempt.round) == (task_digest, round)
        })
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
