//! Applies one event after another to a model. It trusts no file: each round's must be certified.
//!
//! Invariant: an event that fails changes nothing.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_client::{Gap, find_previous_round, find_spec, verify_outcome};
use onesum_protocol::{Digest, ModelDigest, RoundNumber, Task, Trust, VerifiedOutcome};
use onesum_tensors::{ModelFile, Schema, WeightedMean};

use crate::archive::{Archive, Event, Step, build_outcome_name, build_sum_name};
use crate::weights::Weights;
use crate::{LineageError, Optimizer, Publication};

pub(crate) struct Replay {
    pub(crate) archive: Archive,
    /// With the archive's chain. A simulation has none.
    pub(crate) trust: Option<Trust>,
    pub(crate) state: State,
    /// The model of `state`.
    pub(crate) model: ModelFile,
    /// That model as devices get it.
    pub(crate) published_model: ModelFile,
    schema: Schema,
    initial_model: ModelFile,
}

/// Everything that the events so far determine.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct State {
    pub(crate) step_count: usize,
    pub(crate) sum_count: u64,
    pub(crate) next_round: Option<RoundNumber>,
    pub(crate) optimizer: Optimizer,
    pub(crate) settings: String,
    pub(crate) publication: Publication,
    /// Present with adaptive clipping. A published model has it rounded.
    clip_norm: Option<f64>,
    /// Those of the initial model and of each step's published one.
    model_digests: BTreeSet<[u8; 32]>,
    weights: Weights,
}

impl Replay {
    /// Starts at the archive's initial model.
    pub(crate) fn new(
        archive: Archive,
        schema: Schema,
        trust: Option<&Trust>,
    ) -> Result<Self, LineageError> {
        if let Some(trust) = trust {
            find_spec(&trust.task, |spec| schema.check_encoding(spec))?;
        }
        let model = archive.read_initial_model()?;
        Ok(Self {
            trust: trust.map(|trust| archive.read_chain(trust)).transpose()?,
            state: State {
                step_count: 0,
                sum_count: 0,
                next_round: None,
                optimizer: Optimizer::DEFAULT,
                settings: model.settings().unwrap_or_default().into(),
                publication: Publication::default(),
                clip_norm: None,
                model_digests: [model.digest().0].into(),
                weights: Weights::from_model(&schema, &model)?,
            },
            initial_model: model.clone(),
            published_model: model.clone(),
            model,
            archive,
            schema,
        })
    }

    /// Applies the recorded `step`, and checks its digests.
    pub(crate) fn repeat_step(&mut self, step: &Step) -> Result<(), LineageError> {
        let step_index = self.state.step_count;
        if step.parent_digest != self.model.digest() {
            return Err(LineageError::AlteredStep(step_index));
        }
        self.apply_event(&step.event)?;
        match step.event {
            _ if step.model_digest == self.model.digest() => Ok(()),
            Event::Sum { round } => Err(LineageError::Diverged {
                round,
                optimizer: self.state.optimizer,
            }),
            _ => Err(LineageError::AlteredStep(step_index)),
        }
    }

    /// Returns the mean that `event` has applied, if any.
    pub(crate) fn apply_event(
        &mut self,
        event: &Event,
    ) -> Result<Option<WeightedMean>, LineageError> {
        let mut mean = None;
        match *event {
            Event::Configuration {
                optimizer,
                ref settings,
            } => {
                optimizer.check_ranges()?;
                if !optimizer.shares_moments(&self.state.optimizer) {
                    self.state.weights.clear_moments();
                }
                (self.state.optimizer, self.state.settings) = (optimizer, settings.clone());
            }
            Event::Publication { publication } => {
                publication.check(&self.schema)?;
                let clip_norm = self.state.clip_norm.or(self.schema.parameters().clip_norm);
                self.state.clip_norm = publication.clipping.and(clip_norm);
                self.state.publication = publication;
            }
            Event::Start { round } if self.state.next_round.is_none() => {
                self.state.next_round = Some(round)
            }
            Event::Start { .. } => return Err(LineageError::InvalidStart),
            Event::Sum { round }
            | Event::SimulatedSum { round, .. }
            | Event::Abort { round }
            | Event::Gap { round, .. }
            | Event::Skip { round, .. } => {
                let expected = self.state.next_round.ok_or(LineageError::InvalidStart)?;
                if round != expected {
                    return Err(LineageError::MissingRound {
                        expected,
                        actual: round,
                    });
                }
                mean = self.verify_round(round, event)?;
                self.state.next_round = Some(match *event {
                    Event::Gap { next_round, .. } => next_round,
                    _ => round.next(),
                });
            }
        }
        if let Some(mean) = &mean {
            self.state.sum_count += 1;
            // Without weight the mean is zero, which would still move a model by its momentum.
            if mean.total_weight > 0 {
                self.state.weights.apply_mean(&self.state.optimizer, mean);
                self.state.clip_norm = (self.state.publication.clipping.zip(self.state.clip_norm))
                    .map(|(clipping, clip_norm)| clipping.adapt_clip_norm(clip_norm, mean));
            }
        }
        self.state.step_count += 1;
        self.model = (self.state.weights).build_model(&self.initial_model, &self.state.settings)?;
        self.published_model =
            (self.state.publication).build_file(&self.model, self.state.clip_norm)?;
        self.state
            .model_digests
            .insert(self.published_model.digest().0);
        Ok(mean)
    }

    /// Whether any step so far has given the model with `digest`.
    pub(crate) fn has_model(&self, digest: ModelDigest) -> bool {
        self.state.model_digests.contains(&digest.0)
    }

    /// Returns the state and its digest.
    pub(crate) fn encode_checkpoint(&self) -> Vec<u8> {
        let mut bytes = borsh::to_vec(&self.state).expect("no weight is NaN");
        bytes.extend(self.hash_checkpoint(&bytes).0);
        bytes
    }

    /// Continues from `checkpoint`, if it is intact and is that of one of `steps`.
    pub(crate) fn restore_checkpoint(&mut self, checkpoint: &[u8], steps: &[Step]) -> Option<()> {
        let (bytes, digest) = checkpoint.split_last_chunk()?;
        let state: State =
            (self.hash_checkpoint(bytes).0 == *digest).then(|| borsh::from_slice(bytes).ok())??;
        let model = (state
            .weights
            .build_model(&self.initial_model, &state.settings))
        .ok()?;
        let step = steps.get(state.step_count.checked_sub(1)?)?;
        let published_model = state.publication.build_file(&model, state.clip_norm).ok()?;
        (step.model_digest == model.digest()).then(|| {
            (self.state, self.model, self.published_model) = (state, model, published_model)
        })
    }

    /// It covers what the state's tensors must match. A new layout of the state needs a new context.
    fn hash_checkpoint(&self, bytes: &[u8]) -> Digest {
        let parts = (
            self.schema.digest(),
            self.initial_model.digest(),
            Digest::hash_bytes(bytes),
        );
        Digest::hash_in_context("onesum v2 training checkpoint", &parts)
    }

    /// Checks that `event` is what happened to `round`, and returns its mean.
    fn verify_round(
        &self,
        round: RoundNumber,
        event: &Event,
    ) -> Result<Option<WeightedMean>, LineageError> {
        let reject = |reason: &str| LineageError::SkippedSum {
            round,
            reason: reason.into(),
        };
        let (values, member_count, model_digest) =
            match (event, self.trust.as_ref().map(|trust| &trust.task)) {
                (Event::Skip { .. }, _) => return Ok(None),
                (
                    &Event::SimulatedSum {
                        member_count,
                        round_model_digest,
                        ..
                    },
                    None,
                ) => {
                    let bytes = self.archive.read_bytes(&build_sum_name(round))?;
                    (
                        bytes
                            .as_chunks()
                            .0
                            .iter()
                            .copied()
                            .map(i64::from_le_bytes)
                            .collect(),
                        member_count,
                        round_model_digest,
                    )
                }
                (&Event::Gap { next_round, .. }, Some(task)) => {
                    let mut ends = std::iter::successors(Gap::find(task, round), |gap| {
                        Gap::find(task, gap.next_round)
                    });
                    return match ends.any(|gap| gap.next_round == next_round) {
                        true => Ok(None),
                        false => Err(reject("the chain has no such gap")),
                    };
                }
                (Event::Abort { .. }, Some(task)) => {
                    return match self
                        .load_linked_outcome(task, round)?
                        .outcome()
                        .verdict
                        .abort_reason()
                    {
                        Some(_) => Ok(None),
                        None => Err(reject("it is recorded as aborted, but was published")),
                    };
                }
                (Event::Sum { .. }, Some(task)) => {
                    let outcome = self.load_linked_outcome(task, round)?;
                    self.schema.check_encoding(outcome.round().task())?;
                    let model_digest = outcome.outcome().model_digest;
                    if !self.has_model(model_digest) {
                        return Err(LineageError::ForeignModel {
                            round,
                            model_digest,
                        });
                    }
                    let sum = (outcome
                        .verify_sum(&self.archive.read_bytes(&build_sum_name(round))?))
                    .map_err(|cause| LineageError::InvalidRound { round, cause })?;
                    (
                        sum.into_values(),
                        outcome.outcome().members.count,
                        model_digest,
                    )
                }
                _ => return Err(LineageError::Simulated),
            };
        Ok(Some(self.schema.decode_for_model(
            &values,
            Some(member_count),
            model_digest,
        )?))
    }

    /// The archive lacks the previous outcome only before its first round, and after a skipped one.
    fn load_linked_outcome(
        &self,
        task: &Task,
        round: RoundNumber,
    ) -> Result<VerifiedOutcome, LineageError> {
        let load_outcome = |round| {
            verify_outcome(
                task,
                round,
                &self.archive.read_bytes(&build_outcome_name(round))?,
            )
            .map_err(|cause| LineageError::InvalidRound { round, cause })
        };
        let outcome = load_outcome(round)?;
        let previous = match find_previous_round(&outcome) {
            Some(previous) if !self.archive.resolve(build_outcome_name(previous)).exists() => {
                return Ok(outcome);
            }
            previous => previous.map(load_outcome).transpose()?,
        };
        (outcome.verify_chain(previous.as_ref()))
            .map_err(|cause| LineageError::InvalidRound { round, cause })?;
        Ok(outcome)
    }
}
