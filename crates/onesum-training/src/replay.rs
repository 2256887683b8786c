//! Applies one event after another to a model. It trusts no file: each round's must be certified.
//!
//! Invariant: an event that fails changes nothing.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_client::{Gap, find_previous_round, find_spec};
use onesum_protocol::{Digest, ModelDigest, RoundNumber, Task, Trust, VerifiedOutcome};
use onesum_tensors::{Schema, WeightedMean};

use crate::archive::{Archive, Event, Step, build_outcome_name, build_sum_name};
use crate::publication::ModelFiles;
use crate::reshape::{PendingReshape, ReshapeDigests, reshape_model};
use crate::weights::Weights;
use crate::{LineageError, Optimizer, Publication};

pub(crate) struct Replay {
    pub(crate) archive: Archive,
    /// With the archive's chain. A simulation has none.
    pub(crate) trust: Option<Trust>,
    pub(crate) state: State,
    /// The model of `state`, under the schema of the latest sum, or else the initial one.
    pub(crate) current: ModelFiles,
    /// The reshape that `state` names.
    pending_reshape: Option<PendingReshape>,
    /// The digests of the initial schema and of the initial model.
    origin: (Digest, ModelDigest),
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
    schema_digest: Digest,
    pending_reshape: Option<ReshapeDigests>,
    /// Those of the initial model and of each step's published one, also under a pending reshape.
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
                schema_digest: schema.digest(),
                pending_reshape: None,
                model_digests: [model.digest().0].into(),
                weights: Weights::from_model(&schema, &model)?,
            },
            origin: (schema.digest(), model.digest()),
            current: ModelFiles::new(schema, model),
            pending_reshape: None,
            archive,
        })
    }

    /// Applies the recorded `step`, and checks its digests.
    pub(crate) fn repeat_step(&mut self, step: &Step) -> Result<(), LineageError> {
        let step_index = self.state.step_count;
        let parent_digest = self.current.model.digest();
        // The event's own error is more precise: a deleted sum also changes the next step's parent.
        self.apply_event(&step.event)?;
        match step.event {
            _ if step.parent_digest != parent_digest => Err(LineageError::AlteredStep(step_index)),
            _ if step.model_digest == self.current.model.digest() => Ok(()),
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
                publication.check(&self.current.schema)?;
                let clip_norm = self
                    .state
                    .clip_norm
                    .or(self.current.schema.parameters().clip_norm);
                self.state.clip_norm = publication.clipping.and(clip_norm);
                self.state.publication = publication;
            }
            Event::Reshape(digests) => {
                let reshape = PendingReshape::load(&self.archive, digests, &self.current.model)?;
                (self.state.pending_reshape, self.pending_reshape) = (Some(digests), Some(reshape));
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
                if let Some((schema_digest, verified)) = self.verify_round(round, event)? {
                    self.adopt_schema(schema_digest)?;
                    mean = Some(verified);
                }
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
                // A later schema may have a fixed clip norm.
                if self.state.publication.check(&self.current.schema).is_ok() {
                    self.state.clip_norm =
                        (self.state.publication.clipping.zip(self.state.clip_norm))
                            .map(|(clipping, clip_norm)| clipping.adapt_clip_norm(clip_norm, mean));
                }
            }
        }
        self.state.step_count += 1;
        update_files(
            &self.state,
            &mut self.current,
            self.pending_reshape.as_mut(),
        )?;
        let digests = Vec::from_iter(
            self.list_files()
                .map(|files| files.published_model.digest().0),
        );
        self.state.model_digests.extend(digests);
        Ok(mean)
    }

    /// Lists the latest model, and then the same under a pending reshape.
    pub(crate) fn list_files(&self) -> impl Iterator<Item = &ModelFiles> {
        let pending = self.pending_reshape.iter().map(|reshape| &reshape.files);
        [&self.current].into_iter().chain(pending)
    }

    /// Returns the item of [`Self::list_files`] whose schema has `digest`.
    pub(crate) fn find_files(&self, digest: Digest) -> Option<&ModelFiles> {
        self.list_files()
            .find(|files| files.schema.digest() == digest)
    }

    /// Completes the pending reshape, if it is to the schema of a certified sum. A catalogue is unsigned, and
    /// a recovery can undo a reshape, so nothing else may discard a trained value.
    fn adopt_schema(&mut self, digest: Digest) -> Result<(), LineageError> {
        if let Some(PendingReshape { files, .. }) = &self.pending_reshape
            && digest != self.state.schema_digest
        {
            self.state.weights =
                (self.state.weights).reshape_tensors(&files.schema, &files.model)?;
            (self.current, self.state.schema_digest) = (files.clone(), digest);
            (self.state.pending_reshape, self.pending_reshape) = (None, None);
        }
        Ok(())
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
        let mut current = self.current.clone();
        if state.schema_digest != self.origin.0 {
            current.schema = self
                .archive
                .read_later_schema(state.schema_digest)
                .ok()?
                .into();
        }
        update_files(&state, &mut current, None).ok()?;
        let load_reshape = |digests| PendingReshape::load(&self.archive, digests, &current.model);
        let mut reshape = state.pending_reshape.map(load_reshape).transpose().ok()?;
        if let Some(reshape) = &mut reshape {
            (reshape.files.replace_model(
                reshape.files.model.clone(),
                state.publication,
                state.clip_norm,
            ))
            .ok()?;
        }
        let step = steps.get(state.step_count.checked_sub(1)?)?;
        (step.model_digest == current.model.digest())
            .then(|| (self.state, self.current, self.pending_reshape) = (state, current, reshape))
    }

    /// It covers the start of the lineage. A new layout of the state needs a new context.
    fn hash_checkpoint(&self, bytes: &[u8]) -> Digest {
        let parts = (self.origin, Digest::hash_bytes(bytes));
        Digest::hash_in_context("onesum v2 training checkpoint", &parts)
    }

    /// Checks that `event` is what happened to `round`, and returns its schema's digest and its mean.
    fn verify_round(
        &self,
        round: RoundNumber,
        event: &Event,
    ) -> Result<Option<(Digest, WeightedMean)>, LineageError> {
        let mut schema = &self.current.schema;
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
                    let spec = outcome.round().task();
                    let found = (spec.parameters().schema_digest)
                        .and_then(|digest| self.find_files(digest));
                    schema = found.map_or(schema, |files| &files.schema);
                    schema.check_encoding(spec)?;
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
        let mean = schema.decode_for_model(&values, Some(member_count), model_digest)?;
        Ok(Some((schema.digest(), mean)))
    }

    /// The archive lacks the previous outcome only before its first round, and after a skipped one.
    fn load_linked_outcome(
        &self,
        task: &Task,
        round: RoundNumber,
    ) -> Result<VerifiedOutcome, LineageError> {
        let load_outcome = |round| self.archive.read_outcome(task, round);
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

/// Builds each file from the weights of `state`.
fn update_files(
    state: &State,
    current: &mut ModelFiles,
    reshape: Option<&mut PendingReshape>,
) -> Result<(), LineageError> {
    current.replace_model(
        state.weights.build_model(&state.settings)?,
        state.publication,
        state.clip_norm,
    )?;
    reshape.map_or(Ok(()), |PendingReshape { files, template }| {
        files.replace_model(
            reshape_model(&current.model, template)?,
            state.publication,
            state.clip_norm,
        )
    })
}
