//! The simulated trainer, which gives each round a model of its own.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use onesum_client::ModelFile;
use onesum_protocol::{ModelDigest, RoundNumber, SigningKey, Trust};
use parking_lot::Mutex;
use rand::Rng;
use tokio::time::{sleep, timeout};

use crate::round::RoundRunner;
use crate::schedule::Opening;
use crate::seed::derive_rng;
use crate::{Behavior, Scenario, SimulationError};

/// Models are assigned this many rounds ahead, so that no fault delays one past its round's opening.
const LEAD_ROUND_COUNT: u64 = 16;

/// The models of one task, which follow from the scenario.
pub(crate) struct Models {
    seed: u64,
    has_models: bool,
    bytes_per_value: usize,
    trust: Arc<Trust>,
    file_digests: Mutex<HashMap<RoundNumber, ModelDigest>>,
}

impl Models {
    pub fn new(scenario: &Scenario, trust: Arc<Trust>) -> Self {
        Self {
            seed: scenario.seed,
            has_models: scenario.assign_models,
            bytes_per_value: scenario.downloads.model_bytes_per_value.into(),
            trust,
            file_digests: Mutex::default(),
        }
    }

    /// Whether the trainer publishes files, and not only digests.
    pub fn has_files(&self) -> bool {
        self.bytes_per_value > 0
    }

    /// Returns the model that a phone with `behavior` trained on in `round`.
    pub fn derive_digest(&self, round: RoundNumber, behavior: Behavior) -> ModelDigest {
        match behavior {
            Behavior::WrongModel => ModelDigest::hash_model(b"the model of no round"),
            _ if self.has_files() => *(self.file_digests.lock().entry(round))
                .or_insert_with(|| self.generate_file(round).digest()),
            _ if self.has_models => {
                ModelDigest::hash_model(format!("seed {}, round {round}", self.seed).as_bytes())
            }
            _ => ModelDigest::NONE,
        }
    }

    fn generate_file(&self, round: RoundNumber) -> ModelFile {
        let dimension = self.trust.task.for_round(round).parameters().dimension as usize;
        let mut bytes = vec![0; dimension * self.bytes_per_value];
        derive_rng(self.seed, "model", &[round.0]).fill_bytes(&mut bytes);
        ModelFile::from_bytes(bytes).expect("random bytes lack the header of a tensor file")
    }
}

/// Only the first shard assigns models. The others see a round start once it has its model.
pub(crate) struct Trainer<'a> {
    runner: &'a RoundRunner,
    key: &'a SigningKey,
}

impl<'a> Trainer<'a> {
    pub fn new(runner: &'a RoundRunner, key: &'a SigningKey) -> Self {
        Self { runner, key }
    }

    /// Assigns the model of `round`, which must be open, after `generator.model_delay_seconds`. Returns the round
    /// once it takes uploads.
    pub async fn start_round(&self, round: RoundNumber) -> Result<Opening, SimulationError> {
        let settings = &self.runner.fleet.scenario.generator;
        let delay = Duration::from_secs_f64(settings.model_delay_seconds);
        if self.runner.shard.is_first() {
            sleep(delay).await;
            self.assign_model(round).await?;
        }
        let time_limit = delay + settings.get_timeout();
        (timeout(time_limit, self.wait_for_start(round)).await).unwrap_or(Err(
            SimulationError::Timeout {
                round,
                awaited: "model",
                timeout: time_limit,
            },
        ))
    }

    /// Returns `round` once it has its model.
    pub async fn wait_for_start(&self, round: RoundNumber) -> Result<Opening, SimulationError> {
        let has_started = |opening: &Opening| (opening.round, opening.has_model) > (round, false);
        let polling = (self.runner.poller).wait_for(|opening| Some(opening).filter(has_started));
        match polling.await {
            opening if opening.round == round => Ok(opening),
            opening => Err(SimulationError::RoundPassed {
                expected: round,
                open: opening.round,
            }),
        }
    }

    /// Starts each round before `first_round` that awaits its model, so that `first_round` opens.
    pub async fn start_earlier_rounds(
        &self,
        first_round: RoundNumber,
    ) -> Result<(), SimulationError> {
        let (mut next_round, poller) = (RoundNumber::FIRST, &self.runner.poller);
        while next_round < first_round {
            let is_new = |opening: &Opening| opening.round >= next_round;
            let opening = (poller.wait_for(|opening| Some(opening).filter(is_new))).await;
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
            (self.runner.poller)
                .wait_for(|opening| is_due(opening.round).then_some(()))
                .await;
            self.assign_model(round).await?;
        }
        Ok(())
    }

    async fn assign_model(&self, round: RoundNumber) -> Result<(), SimulationError> {
        if !self.runner.shard.is_first() {
            return Ok(());
        }
        let (client, models) = (&self.runner.observer, &self.runner.fleet.models);
        if models.has_files() {
            let file = models.generate_file(round);
            return Ok(client.publish_model(round, &file, self.key).await?);
        }
        let digest = models.derive_digest(round, Behavior::Reliable);
        Ok(client.assign_model(round, digest, self.key).await?)
    }
}
