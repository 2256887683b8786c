//! The auditor's side: replays an archive until it gives a model's tensors. It never reads the checkpoint.

use std::collections::BTreeMap;
use std::path::Path;

use onesum_client::{get_task_name, read_trust_file};
use onesum_protocol::{Digest, ModelDigest, RoundNumber, Trust};
use onesum_tensors::RawTensor;
use serde::Serialize;

use crate::archive::{Archive, Event, TRUST_FILE};
use crate::publication::ModelFiles;
use crate::replay::Replay;
use crate::reshape::{ReshapeDigests, count_extra_elements};
use crate::{LineageError, Optimizer};

/// What [`verify_model`] accepts.
#[derive(Clone, Copy, Debug, Default)]
pub struct VerifyOptions<'a> {
    /// The task's trust file. The default is the archive's copy, so compare [`ModelReport::task_id`] then.
    pub trust: Option<&'a Trust>,
    /// The name or the id that the archive's task must have.
    pub task: Option<&'a str>,
    /// Whether a round that the trainer has recorded as skipped is reported instead of refused.
    pub accepts_skipped_rounds: bool,
}

/// How a model follows from certified sums.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[non_exhaustive]
pub struct ModelReport {
    /// The task whose replicas certified the sums.
    pub task_id: Digest,
    /// Its name.
    pub task_name: String,
    /// The model that the lineage starts from. Nothing shows where it came from.
    pub initial_model_digest: ModelDigest,
    /// The digest of the model with the lineage's settings.
    pub model_digest: ModelDigest,
    /// The number of sums that were applied.
    pub sum_count: u64,
    /// Each run of sums under one optimizer, in order.
    pub optimizers: Vec<OptimizerUse>,
    /// Each change of the schema, in order.
    pub reshapes: Vec<ReshapeReport>,
    /// The number of rounds whose abort is certified.
    pub aborted_count: u64,
    /// The first round of each gap of a recovery.
    pub gap_rounds: Vec<RoundNumber>,
    /// The rounds that the trainer has left out.
    pub skipped_rounds: Vec<RoundNumber>,
}

/// An optimizer, and the first and the last round whose sum it applied.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[allow(missing_docs, reason = "the type documents its fields")]
pub struct OptimizerUse {
    pub optimizer: Optimizer,
    pub first_round: RoundNumber,
    pub last_round: RoundNumber,
}

/// A change of the model's tensors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ReshapeReport {
    /// The first round whose sum has the schema, or that was trained on the reshaped model. It is `None` if the
    /// model precedes that sum, so that nothing shows that the task has had the schema.
    pub first_round: Option<RoundNumber>,
    /// The new schema.
    pub schema_digest: Digest,
    /// The number of new elements. Nothing shows where their initial values came from.
    pub added_count: u64,
    /// The number of elements that the model has lost.
    pub removed_count: u64,
}

/// Shows that `tensors` are a model of the lineage in `directory`: that it follows
/// from the initial model by the certified sum of every round since the first, each trained on an earlier model
/// of the lineage. Blocks on the CPU and the disk.
pub fn verify_model(
    tensors: &[RawTensor<'_>],
    directory: &Path,
    options: VerifyOptions<'_>,
) -> Result<ModelReport, LineageError> {
    let archive = Archive(directory.into());
    let (manifest, schema) = (archive.read_manifest()?, archive.read_schema()?);
    if manifest.is_simulated {
        return Err(LineageError::Simulated);
    }
    let trust = match options.trust {
        Some(trust) => trust.clone(),
        None => read_trust_file(archive.resolve(TRUST_FILE))?,
    };
    let trust = archive.read_task(&trust)?;
    let task_name = get_task_name(&trust.task).to_owned();
    if (options.task)
        .is_some_and(|expected| expected != task_name && expected != trust.task.id().to_string())
    {
        return Err(LineageError::OtherTask(directory.into()));
    }
    let mut replay = Replay::new(archive, &manifest, schema, Some(&trust))?;
    let mut report = ModelReport {
        task_id: trust.task.id().0,
        task_name,
        initial_model_digest: replay.current.model.digest(),
        model_digest: replay.current.model.digest(),
        sum_count: 0,
        optimizers: Vec::new(),
        reshapes: Vec::new(),
        aborted_count: 0,
        gap_rounds: Vec::new(),
        skipped_rounds: Vec::new(),
    };
    let mut steps = manifest.steps.iter();
    // The nearest model so far, and the latest one whose tensors differ in more than their values.
    let (mut nearest, mut mismatch) = (None::<Difference>, None);
    let mut reshaped_models = ReshapedModels::default();
    loop {
        let previous = replay.current.clone();
        let pending = Vec::from_iter(
            replay
                .pending_reshapes
                .iter()
                .map(|reshape| reshape.digests),
        );
        reshaped_models.add_models(&replay)?;
        for candidate in replay.list_files() {
            match compare_tensors(tensors, candidate, replay.state.sum_count) {
                Ok(None) => {
                    report.add_reshape(None, &previous, candidate)?;
                    (report.model_digest, report.sum_count) =
                        (candidate.model.digest(), replay.state.sum_count);
                    return Ok(report);
                }
                Ok(Some(difference)) => {
                    nearest = (nearest
                        .filter(|earlier| earlier.differing_count < difference.differing_count))
                    .or(Some(difference));
                }
                Err(error) => mismatch = Some(error),
            }
        }
        let Some(step) = steps.next() else {
            return Err(
                (nearest.map(Difference::into_error).or(mismatch)).expect("a replay has a model")
            );
        };
        replay.repeat_step(step)?;
        if let Event::Sum { round } = step.event {
            report.add_reshape(Some(round), &previous, &replay.current)?;
            let schema_digest = replay.current.schema.digest();
            (reshaped_models.reported).extend(
                pending
                    .iter()
                    .find(|digests| digests.schema_digest == schema_digest),
            );
            let outcome = (replay.archive)
                .read_outcome(&replay.trust.as_ref().unwrap_or(&trust).task, round)?;
            (report.reshapes)
                .extend(reshaped_models.take_report(round, outcome.outcome().model_digest));
        }
        report.add_event(
            &step.event,
            replay.state.optimizer,
            options.accepts_skipped_rounds,
        )?;
    }
}

/// Finds the reshapes whose model a round was trained on, although no sum has completed them.
#[derive(Default)]
struct ReshapedModels {
    /// The pending reshape that first gave each published model, or `None` if the model needs no reshape.
    origins: BTreeMap<[u8; 32], Option<(ReshapeDigests, ReshapeReport)>>,
    reported: Vec<ReshapeDigests>,
}

impl ReshapedModels {
    fn add_models(&mut self, replay: &Replay) -> Result<(), LineageError> {
        self.origins
            .insert(replay.current.published_model.digest().0, None);
        for reshape in &replay.pending_reshapes {
            let report = ReshapeReport::compare_files(None, &replay.current, &reshape.files)?;
            (self.origins.entry(reshape.files.published_model.digest().0))
                .or_insert(Some((reshape.digests, report)));
        }
        Ok(())
    }

    /// Returns the reshape that gave `round` its model, unless it has been reported.
    fn take_report(
        &mut self,
        round: RoundNumber,
        model_digest: ModelDigest,
    ) -> Option<ReshapeReport> {
        let (digests, report) = self.origins.get(&model_digest.0)?.clone()?;
        (!self.reported.contains(&digests)).then(|| {
            self.reported.push(digests);
            ReshapeReport {
                first_round: Some(round),
                ..report
            }
        })
    }
}

impl ReshapeReport {
    fn compare_files(
        first_round: Option<RoundNumber>,
        previous: &ModelFiles,
        next: &ModelFiles,
    ) -> Result<Self, LineageError> {
        Ok(Self {
            first_round,
            schema_digest: next.schema.digest(),
            added_count: count_extra_elements(&next.model, &previous.model)?,
            removed_count: count_extra_elements(&previous.model, &next.model)?,
        })
    }
}

impl ModelReport {
    /// Adds a reshape if `next` has another schema than `previous`.
    fn add_reshape(
        &mut self,
        first_round: Option<RoundNumber>,
        previous: &ModelFiles,
        next: &ModelFiles,
    ) -> Result<(), LineageError> {
        if previous.schema.digest() != next.schema.digest() {
            self.reshapes
                .push(ReshapeReport::compare_files(first_round, previous, next)?);
        }
        Ok(())
    }

    fn add_event(
        &mut self,
        event: &Event,
        optimizer: Optimizer,
        accepts_skips: bool,
    ) -> Result<(), LineageError> {
        match *event {
            Event::Sum { round } => match self.optimizers.last_mut() {
                Some(last) if last.optimizer == optimizer => last.last_round = round,
                _ => self.optimizers.push(OptimizerUse {
                    optimizer,
                    first_round: round,
                    last_round: round,
                }),
            },
            Event::Abort { .. } => self.aborted_count += 1,
            Event::Gap { round, .. } => self.gap_rounds.push(round),
            Event::Skip { round, .. } if accepts_skips => self.skipped_rounds.push(round),
            Event::Skip { round, ref reason } => {
                return Err(LineageError::SkippedSum {
                    round,
                    reason: format!("the trainer says {reason:?}"),
                });
            }
            Event::Configuration { .. }
            | Event::Publication { .. }
            | Event::Reshape(_)
            | Event::Start { .. }
            | Event::SimulatedSum { .. } => {}
        }
        Ok(())
    }
}

/// How tensors differ from the model after `sum_count` sums. `name` and `index` locate the first value.
struct Difference {
    sum_count: u64,
    differing_count: usize,
    name: String,
    index: usize,
}

impl Difference {
    fn into_error(self) -> LineageError {
        LineageError::AlteredWeights {
            sum_count: self.sum_count,
            differing_count: self.differing_count,
            name: self.name,
            index: self.index,
        }
    }
}

/// Returns `None` if `tensors` have the bits of the model of `files`. Tensors in the types of the published
/// model are compared with that.
fn compare_tensors(
    tensors: &[RawTensor<'_>],
    files: &ModelFiles,
    sum_count: u64,
) -> Result<Option<Difference>, LineageError> {
    let list_types = |tensors: &[RawTensor<'_>]| {
        BTreeMap::from_iter(
            tensors
                .iter()
                .map(|tensor| (tensor.name.clone(), tensor.dtype.clone())),
        )
    };
    let mut expected = files.published_model.parse_tensors()?;
    if list_types(&expected) != list_types(tensors) {
        expected = files.model.parse_tensors()?;
    }
    let mut remaining: BTreeMap<_, _> =
        (expected.iter().map(|tensor| (&tensor.name, tensor))).collect();
    let mut difference = None;
    for actual in tensors {
        let describe = |tensor: &RawTensor<'_>| {
            (
                tensor.dtype.clone(),
                tensor.shape.clone(),
                tensor.elements.len(),
            )
        };
        let expected = (remaining
            .remove(&actual.name)
            .filter(|expected| describe(expected) == describe(actual)))
        .ok_or_else(|| LineageError::OtherTensor(actual.name.clone()))?;
        if actual.elements == expected.elements {
            continue;
        }
        let element_size = expected.elements.len() / expected.shape.iter().product::<usize>();
        let pairs = actual
            .elements
            .chunks(element_size)
            .zip(expected.elements.chunks(element_size));
        for (index, _) in pairs
            .enumerate()
            .filter(|(_, (actual, expected))| actual != expected)
        {
            let start = || Difference {
                sum_count,
                differing_count: 0,
                name: actual.name.clone(),
                index,
            };
            difference.get_or_insert_with(start).differing_count += 1;
        }
    }
    match remaining.into_keys().next() {
        Some(name) => Err(LineageError::OtherTensor(name.clone())),
        None => Ok(difference),
    }
}
