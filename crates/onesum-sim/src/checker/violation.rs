//! The promises, and the ways in which a history can break one.

use onesum_protocol::RoundNumber;
use serde::{Deserialize, Serialize};

use crate::discrepancy::Discrepancy;

/// A promise of `docs/threat-model.md` or `spec/http-api.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
pub enum Promise {
    /// A receipted update is saved, and its round ends with an outcome that lists it.
    P1,
    /// No fault aborts a round, and the service recovers from each.
    P2,
    /// At most one member set per round is released, and the outcome names it.
    P3,
    /// A released set has at least the task's `min_member_count` members.
    P4,
    /// A sum carries its exact member list and signatures.
    P5,
    /// Outcomes form one chain, and are never reissued differently.
    P6,
    /// The server never sees a plain update.
    P7,
    /// The sum is the integer sum of the members' updates.
    P8,
    /// A malformed upload is refused before its receipt, no other is, and none aborts a round.
    P9,
    /// Every member trained on the model that the outcome certifies.
    P10,
    /// A reply means what the HTTP API says: for example, a final refusal is final.
    #[strum(serialize = "API")]
    Api,
    /// The history is complete and authentic, without which it shows nothing.
    #[strum(serialize = "history")]
    History,
}

/// Evidence that a promise was broken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The round, if the evidence belongs to one.
    pub round: Option<RoundNumber>,
    /// What happened.
    pub detail: String,
}

impl Violation {
    pub(super) fn new(
        promise: Promise,
        round: impl Into<Option<RoundNumber>>,
        detail: impl ToString,
    ) -> Self {
        Self {
            promise,
            round: round.into(),
            detail: detail.to_string(),
        }
    }

    /// Whether the two differ only in numbers and ids.
    pub(super) fn is_same_kind(&self, other: &Self) -> bool {
        let is_fixed = |word: &&str| !word.contains(|character: char| character.is_ascii_digit());
        let [words, other_words] =
            [self, other].map(|violation| violation.detail.split(' ').filter(is_fixed));
        self.promise == other.promise && words.eq(other_words)
    }

    pub(super) fn from_discrepancy(round: RoundNumber, discrepancy: Discrepancy) -> Self {
        let promise = match discrepancy {
            Discrepancy::OmittedReceipt(_) => Promise::P1,
            Discrepancy::FailedSubmission(..) => Promise::P2,
            Discrepancy::UnknownMember(_)
            | Discrepancy::ForeignEntry(_)
            | Discrepancy::IncompleteMember(_)
            | Discrepancy::FailedDownload(..) => Promise::P5,
            Discrepancy::DifferentResult(..) => Promise::P6,
            Discrepancy::WrongSum { .. } => Promise::P8,
            Discrepancy::AcceptedFaultyUpload(..)
            | Discrepancy::ForeignReceipt(_)
            | Discrepancy::RefusedHonestDevice(_) => Promise::P9,
            Discrepancy::MixedModels { .. } => Promise::P10,
            Discrepancy::RefusedMember(_)
            | Discrepancy::UnrecordedRefusal(_)
            | Discrepancy::RejectedUpload(..)
            | Discrepancy::InvalidReply(_) => Promise::Api,
        };
        Self::new(promise, round, discrepancy)
    }
}

impl std::fmt::Display for Violation {
    fn fmt(&self, output: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.round {
            Some(round) => write!(output, "{}, round {round}: {}", self.promise, self.detail),
            None => write!(output, "{}: {}", self.promise, self.detail),
        }
    }
}
