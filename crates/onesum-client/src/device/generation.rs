//! Which updates a device may use after its history has been copied.
//!
//! A copy lacks the attempts that the original made later, so any update that already existed may
//! have joined a round. The copy starts a generation with a random token. An update that comes with
//! that token was trained afterwards, and the history is complete for it.

use std::time::SystemTime;

use onesum_protocol::Digest;
use rand::RngExt;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use serde::{Deserialize, Serialize};

use super::{Attempt, BudgetError};
use crate::ClientError;

/// Opaque text from [`DeviceFile::begin_training`](super::DeviceFile::begin_training), to be kept
/// with the update. It is not secret, and is never sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrainingToken(pub String);

impl Default for TrainingToken {
    /// The token of a file that was never copied.
    fn default() -> Self {
        Self("original".into())
    }
}

/// The period for which a history is known to be complete.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Generation {
    pub(super) training_token: TrainingToken,
    /// When the copy was detected. Only an update file's modification time is compared with it.
    pub(super) started_at: Option<SystemTime>,
    refused_update_hashes: Vec<Digest>,
    /// Whether the app has renewed its privacy budget since the last copy was detected.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_budget_renewed: bool,
}

impl Generation {
    /// Whether rounds that the history lacks may have spent the privacy budget.
    pub(super) fn is_spending_unknown(&self) -> bool {
        self.started_at.is_some() && !self.is_budget_renewed
    }

    /// Refuses any round with noise then, since a copy without a budget may be from before the original got one.
    pub(super) fn check_spending(&self, round_zcdp: Option<f64>) -> Result<(), BudgetError> {
        match round_zcdp.is_some() && self.is_spending_unknown() {
            true => Err(BudgetError::Restored),
            false => Ok(()),
        }
    }

    /// Invalidates every token issued so far.
    pub(super) fn start_next(&mut self) {
        self.training_token = TrainingToken(hex::encode(UnwrapErr(SysRng).random::<[u8; 16]>()));
        self.started_at = Some(SystemTime::now().max(SystemTime::UNIX_EPOCH));
    }

    /// Checks an update that the history does not contain. A refusal is permanent, so a caller that
    /// retries with a newer token is refused again.
    pub(super) fn admit_update(
        &mut self,
        attempt: &Attempt,
        training_token: &TrainingToken,
    ) -> Result<(), ClientError> {
        let (refused, hashes) = (&mut self.refused_update_hashes, attempt.get_hashes());
        if *training_token != self.training_token {
            for hash in hashes.list_identifiers() {
                if !refused.contains(&hash) {
                    refused.push(hash);
                }
            }
            return Err(ClientError::StaleUpdate);
        }
        if !attempt.is_repeated
            && hashes
                .list_identifiers()
                .any(|hash| refused.contains(&hash))
        {
            return Err(ClientError::StaleUpdate);
        }
        Ok(())
    }
}
