//! Applies one event after another to a model. It trusts no file: each round's must be certified.
//!
//! Invariant: an event that fails changes nothing.

use std::collections::BTreeSet;
use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_client::{Gap, find_previous_round, find_spec};
use onesum_protocol::{Digest, ModelDigest, RoundNumber, Task, Trust, VerifiedOutcome};
use onesum_tensors::{Schema, WeightedMean};

use crate::archive::{Archive, Event, Manifest, Step, build_outcome_name, build_sum_name};
use crate::checkpoint::{Origin, decode_checkpoint, encode_checkpoint};
use crate::publication::{ModelFiles, convert_clip_norm};
use crate::reshape::{PendingReshape, ReshapeDigests, ReshapeState, reshape_model};
use crate::rounding_error::Residuals;
use crate::weights::Weights;
use crate::{LineageError, Optimizer, Publication};

pub(crate) struct Replay {
    pub(crate) archive: Archive,
    /// With the archive's chain. A simulation has none.
    pub(crate) trust: Option<Trust>,
    pub(crate) state: State,
    /// The model of `state`, under the schema of the latest sum, or else the initial one.
    pub(crate) current: ModelFiles,
    /// The reshapes that `state` names.
    pub(crate) pending_reshapes: Vec<PendingReshape>,
    origin: Origin,
    version_2_step_count: usize,
    /// The converted clip norm of a reshape that a step of version 2 has completed without that conversion, for as
    /// long as no mean has raised the clip norm. No checkpoint has it.
    max_clip_norm: Option<f64>,
}

/// A round's sum, decoded with the schema and the model that its outcome names.
struct VerifiedSum {
    schema_digest: Digest,
    model_digest: ModelDigest,
    member_count: u32,
    mean: WeightedMean,
}

/// Everything that the events so far determine.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct State<Reshapes = ReshapeState, Removed = Residuals> {
    pub(crate) step_count: usize,
    pub(crate) sum_count: u64,
    pub(crate) next_round: Option<RoundNumber>,
    pub(crate) optimizer: Optimizer,
    pub(crate) settings: String,
    pub(crate) publication: Publication,
    /// Present with adaptive clipping. A published model has it rounded.
    pub(crate) clip_norm: Option<f64>,
    pub(crate) schema_digest: Digest,
    pub(crate) reshapes: Reshapes,
    /// Those of the initial model and of each step's published one, also under a pending reshape.
    pub(crate) model_digests: BTreeSet<[u8; 32]>,
    pub(crate) weights: Weights,
    pub(crate) residuals: Removed,
}

impl Replay {
    /// Starts at the archive's initial model.
    pub(crate) fn new(
        archive: Archive,
        manifest: &Manifest,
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
                reshapes: ReshapeState::default(),
                model_digests: [model.digest().0].into(),
                weights: Weights::from_model(&schema, &model)?,
                residuals: Residuals::default(),
            },
            origin: (schema.digest(), model.digest()),
            current: ModelFiles::new(schema, model),
            pending_reshapes: Vec::new(),
            version_2_step_count: manifest.version_2_step_count,
            max_clip_norm: None,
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
        let mut sum = None;
        match *event {
            Event::Configuration {
                optimizer,
                ref settings,
            } => {
                optimizer.check_ranges()?;
                if !optimizer.shares_moments(&self.state.optimizer) {
                    self.state.weights.clear_moments();
                    (self.state.reshapes.retained.iter_mut()).for_each(Weights::clear_moments);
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
                self.max_clip_norm = publication.clipping.and(self.max_clip_norm);
                self.state.publication = publication;
            }
            Event::Reshape(digests) => self.add_reshape(digests)?,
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
                sum = self.verify_round(round, event)?;
                if let Some(sum) = &sum {
                    self.adopt_schema(sum.schema_digest)?;
                    self.apply_sum(sum);
                }
                self.state.reshapes.is_after_gap |= matches!(event, Event::Gap { .. });
                self.state.next_round = event.get_next_round();
            }
        }
        self.state.reshapes.pending =
            Vec::from_iter(self.pending_reshapes.iter().map(|reshape| reshape.digests));
        self.add_published_models()?;
        self.state.step_count += 1;
        // A trainer that continues the archive publishes before it records a step.
        if self.state.step_count == self.version_2_step_count {
            self.state.clip_norm = self.compute_limited_clip_norm();
            self.max_clip_norm = None;
            self.add_published_models()?;
        }
        Ok(sum.map(|sum| sum.mean))
    }

    /// Builds each file from the state, and adds the published ones to the lineage.
    fn add_published_models(&mut self) -> Result<(), LineageError> {
        let converts_clip_norm = !self.is_version_2_step();
        update_current_files(&self.state, &mut self.current)?;
        update_reshaped_files(
            &self.state,
            &self.current,
            &mut self.pending_reshapes,
            converts_clip_norm,
        )?;
        let digests = Vec::from_iter(
            self.list_files()
                .map(|files| files.published_model.digest().0),
        );
        self.state.model_digests.extend(digests);
        Ok(())
    }

    fn compute_limited_clip_norm(&self) -> Option<f64> {
        let max_clip_norm = self.max_clip_norm.unwrap_or(f64::INFINITY);
        (self.state.clip_norm).map(|clip_norm| clip_norm.min(max_clip_norm))
    }

    /// Whether the next step has the arithmetic of version 2.
    fn is_version_2_step(&self) -> bool {
        self.state.step_count < self.version_2_step_count
    }

    /// Whether the next step removes the rounding error from its mean.
    fn removes_error(&self) -> bool {
        self.state.optimizer.normalizes_changes() && !self.is_version_2_step()
    }

    fn apply_sum(&mut self, sum: &VerifiedSum) {
        let removes_error = self.removes_error();
        let (state, schema, mean) = (&mut self.state, &self.current.schema, &sum.mean);
        state.sum_count += 1;
        state.reshapes.is_after_gap = false;
        // Without weight the mean is zero, which would still move a model by its momentum.
        if mean.total_weight == 0 {
            return;
        }
        let residuals = &mut state.residuals;
        (state.weights).apply_mean(&state.optimizer, mean, residuals, |name| {
            removes_error
                .then_some(schema)?
                .estimate_rounding_deviation(
                    name,
                    sum.member_count,
                    mean.total_weight,
                    sum.model_digest,
                )
        });
        // A later schema may have a fixed clip norm.
        if state.publication.check(schema).is_ok() {
            let previous_clip_norm = state.clip_norm;
            state.clip_norm = (state.publication.clipping.zip(state.clip_norm))
                .map(|(clipping, clip_norm)| clipping.adapt_clip_norm(clip_norm, mean));
            if state.clip_norm > previous_clip_norm {
                self.max_clip_norm = None;
            }
        }
    }

    /// Makes a reshape pending, in place of any other to its schema.
    fn add_reshape(&mut self, digests: ReshapeDigests) -> Result<(), LineageError> {
        if digests.schema_digest == self.state.schema_digest {
            return Err(LineageError::RedundantReshape(digests.schema_digest));
        }
        let retained = &self.state.reshapes.retained;
        let reshape = PendingReshape::load(&self.archive, digests, &self.current.model, retained)?;
        (self.pending_reshapes)
            .retain(|other| other.digests.schema_digest != digests.schema_digest);
        self.pending_reshapes.push(reshape);
        Ok(())
    }

    /// Lists the latest model, and then the same under each pending reshape.
    pub(crate) fn list_files(&self) -> impl Iterator<Item = &ModelFiles> {
        let pending = self.pending_reshapes.iter().map(|reshape| &reshape.files);
        [&self.current].into_iter().chain(pending)
    }

    /// Returns the item of [`Self::list_files`] whose schema has `digest`.
    pub(crate) fn find_files(&self, digest: Digest) -> Option<&ModelFiles> {
        self.list_files()
            .find(|files| files.schema.digest() == digest)
    }

    /// Completes any pending reshape to the schema of a certified sum. A catalogue is unsigned, and a recovery can
    /// undo a reshape, so nothing else may discard a trained value.
    fn adopt_schema(&mut self, digest: Digest) -> Result<(), LineageError> {
        let Some(index) = (self.pending_reshapes.iter())
            .position(|reshape| reshape.digests.schema_digest == digest)
        else {
            return Ok(());
        };
        let is_version_2_step = self.is_version_2_step();
        let is_recovery = self.state.reshapes.is_after_gap && !is_version_2_step;
        let files = self.pending_reshapes[index].files.clone();
        let clip_norm = (self.compute_limited_clip_norm())
            .map(|clip_norm| convert_clip_norm(clip_norm, &self.current.schema, &files.schema));
        let state = &mut self.state;
        let sources = state.reshapes.retained.iter().chain([&state.weights]);
        let weights = Weights::from_reshaped_model(&files.schema, &files.model, sources)?;
        let previous = mem::replace(&mut state.weights, weights);
        (state.reshapes).retain_elements(previous, &state.weights, is_recovery);
        (self.current, state.schema_digest) = (files, digest);
        match is_version_2_step {
            true => self.max_clip_norm = clip_norm,
            false => state.clip_norm = clip_norm,
        }
        // The rounds of an earlier reshape have passed. A later one stays if its template fits the new model.
        let mut later_reshapes = self.pending_reshapes.split_off(index + 1);
        // A zero template would remove the tensors that this reshape has added, so the trainer records it again.
        later_reshapes.retain(|reshape| is_version_2_step || !reshape.has_zero_template());
        self.pending_reshapes = Vec::from_iter(later_reshapes.into_iter().filter_map(|reshape| {
            reshape
                .rebase(&self.current.model, &state.reshapes.retained)
                .ok()
        }));
        Ok(())
    }

    /// Whether any step so far has given the model with `digest`.
    pub(crate) fn has_model(&self, digest: ModelDigest) -> bool {
        self.state.model_digests.contains(&digest.0)
    }

    pub(crate) fn encode_checkpoint(&self) -> Vec<u8> {
        encode_checkpoint(&self.state, self.origin)
    }

    /// Continues from `checkpoint`, if it is intact and is that of one of `steps`.
    pub(crate) fn restore_checkpoint(&mut self, checkpoint: &[u8], steps: &[Step]) -> Option<()> {
        let state = decode_checkpoint(checkpoint, self.origin, steps)?;
        if state.step_count <= self.version_2_step_count && self.needs_conversion(steps) {
            return None;
        }
        let mut current = self.current.clone();
        if state.schema_digest != self.origin.0 {
            current.schema = self
                .archive
                .read_later_schema(state.schema_digest)
                .ok()?
                .into();
        }
        update_current_files(&state, &mut current).ok()?;
        let load_reshape = |&digests| {
            PendingReshape::load(
                &self.archive,
                digests,
                &current.model,
                &state.reshapes.retained,
            )
            .ok()
        };
        let mut reshapes: Vec<_> = state
            .reshapes
            .pending
            .iter()
            .map(load_reshape)
            .collect::<Option<_>>()?;
        update_reshaped_files(&state, &current, &mut reshapes, true).ok()?;
        let step = steps.get(state.step_count.checked_sub(1)?)?;
        (step.model_digest == current.model.digest())
            .then(|| (self.state, self.current, self.pending_reshapes) = (state, current, reshapes))
    }

    /// Whether `steps` have adaptive clipping, and a schema that applies another fraction of a clip norm than the
    /// initial one does. Call it before the first step.
    fn needs_conversion(&self, steps: &[Step]) -> bool {
        let fraction = self.current.schema.compute_applied_norm_fraction();
        let has_clipping = |step: &Step| matches!(step.event, Event::Publication { publication } if publication.clipping.is_some());
        let has_other_fraction = |step: &Step| match step.event {
            Event::Reshape(digests) => (self.archive.read_later_schema(digests.schema_digest))
                .is_ok_and(|schema| schema.compute_applied_norm_fraction() != fraction),
            _ => false,
        };
        steps.iter().any(has_clipping) && steps.iter().any(has_other_fraction)
    }

    /// Checks that `event` is what happened to `round`, and returns its sum.
    fn verify_round(
        &self,
        round: RoundNumber,
        event: &Event,
    ) -> Result<Option<VerifiedSum>, LineageError> {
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
        let mean = match self.is_version_2_step() {
            true => schema.decode_with_scaled_clips(&values, member_count, model_digest),
            false if self.removes_error() => {
                schema.decode_without_float16(&values, member_count, model_digest)
            }
            false => schema.decode_for_model(&values, Some(member_count), model_digest),
        }?;
        Ok(Some(VerifiedSum {
            schema_digest: schema.digest(),
            model_digest,
            member_count,
            mean,
        }))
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

/// Builds the files from the weights of `state`.
fn update_current_files(state: &State, current: &mut ModelFiles) -> Result<(), LineageError> {
    current.replace_model(
        state.weights.build_model(&state.settings)?,
        state.publication,
        state.clip_norm,
    )
}

fn update_reshaped_files(
    state: &State,
    current: &ModelFiles,
    reshapes: &mut [PendingReshape],
    converts_clip_norm: bool,
) -> Result<(), LineageError> {
    reshapes.iter_mut().try_for_each(|reshape| {
        let model = reshape_model(&current.model, &reshape.restored_template)?;
        let clip_norm = state.clip_norm.map(|clip_norm| match converts_clip_norm {
            true => convert_clip_norm(clip_norm, &current.schema, &reshape.files.schema),
            false => clip_norm,
        });
        (reshape.files).replace_model(model, state.publication, clip_norm)
    })
}
