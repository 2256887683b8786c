//! The simulated trainer, which gives each round a model of its own.

use std::ops::Range;

use onesum_client::Client;
use onesum_protocol::{ModelDigest, RoundNumber, SigningKey};

use crate::schedule::{Opening, RoundPoller};
use crate::{Behavior, Scenario, SimulationError};

/// Models are assigned this many rounds ahead, so that no fault delays one past its round's opening.
const LEAD_ROUND_COUNT: u64 = 16;

/// Returns the model that a phone with `behavior` trained on in `round`.
pub(crate) fn derive_model(
    scenario: &Scenario,
    round: RoundNumber,
    behavior: Behavior,
) -> ModelDigest {
    match behavior {
        Behavior::WrongModel => ModelDigest::hash_model(b"the model of no round"),
        _ if scenario.assign_models => {
            ModelDigest::hash_model(format!("seed {}, round {round}", scenario.seed).as_bytes())
        }
        _ => ModelDigest::NONE,
    }
}

/// Assignments are idempotent, so every shard of a run makes the same ones.
pub(crate) struct Trainer<'a> {
    pub scenario: &'a Scenario,
    pub client: &'a Client,
    pub poller: &'a RoundPoller,
    pub key: &'a SigningKey,
}

impl Trainer<'_> {
    pub async fn assign_model(&self, round: RoundNumber) -> Result<(), SimulationError> {
        let model_digest = derive_model(self.scenario, round, Behavior::Reliable);
        Ok(self
            .client
            .assign_model(round, model_digest, self.key)
            .await?)
    }

    /// Starts each round before `first_round` that awaits its model, so that `first_round` opens.
    pub async fn start_earlier_rounds(
        &self,
        first_round: RoundNumber,
    ) -> Result<(), SimulationError> {
        let mut next_round = RoundNumber::FIRST;
        while next_round < first_round {
            let is_new = |opening: &Opening| opening.round >= next_round;
            let opening = (self.poller.wait_for(|opening| Some(opening).filter(is_new))).await;
            if opening.round < first_round && !opening.has_model {
                self.assign_model(opening.round).await?;
            }
            next_round = opening.round.next();
        }
        Ok(())
    }

    /// Assigns the model of each of `rounds`, which have not opened, as it comes within the lead.
    pub async fn assign_models_ahead(&self, rounds: Range<u64>) -> Result<(), SimulationError> {
        for round in rounds.map(RoundNumber) {
            let is_due = |open: RoundNumber| open.advance_by(LEAD_ROUND_COUNT) >= round;
            self.poller
                .wait_for(|opening| is_due(opening.round).then_some(()))
                .await;
            self.assign_model(round).await?;
        }
        Ok(())
    }
}
