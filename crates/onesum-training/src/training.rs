//! The trainer's side: records each step before its model can be published.
//!
//! The order of writes is a round's files, the manifest, the checkpoint. The checkpoint only saves a replay,
//! so the process may be killed at any time.

use std::fs;
use std::path::Path;

use onesum_client::{FileError, Gap, find_spec, lock_file};
use onesum_protocol::{
    Digest, Document, EpochError, ModelDigest, RoundNumber, Trust, UrlKey, VerifiedOutcome,
};
use onesum_tensors::{ModelFile, Schema, WeightedMean};

use crate::archive::{
    Archive, CHAIN_FILE, CHECKPOINT_FILE, Event, INITIAL_MODEL_FILE, MANIFEST_FILE, Manifest,
    ROUNDS_DIRECTORY, SCHEMA_FILE, Step, TRUST_FILE, build_members_name, build_outcome_name,
    build_sum_name,
};
use crate::privacy::find_released_set;
use crate::replay::Replay;
use crate::reshape::{ReshapeDigests, build_zero_template};
use crate::weights::Weights;
use crate::{LineageError, Optimizer, Publication};

/// A model in training, with its archive. Each change is durable when its call returns. Calls block.
pub struct Training {
    replay: Replay,
    manifest: Manifest,
    /// Whether the write of a step has failed. Only [`Self::open`] can then tell what the archive holds.
    has_unrecorded_step: bool,
}

impl Training {
    /// Opens the archive in `directory`, or starts one with `initial_model`, which an existing archive ignores.
    /// For an existing archive, `schema` may be any that the task has had. A simulation has no `trust`.
    pub fn open(
        directory: &Path,
        schema: &Schema,
        trust: Option<&Trust>,
        initial_model: Option<&ModelFile>,
    ) -> Result<Self, LineageError> {
        schema.check_decoding()?;
        if let Some(trust) = trust {
            find_spec(&trust.task, |spec| schema.check_encoding(spec))?;
        }
        let archive = Archive(
            std::path::absolute(directory)
                .map_err(|cause| FileError::new("read", directory, cause))?,
        );
        onesum_fs::create_durable_directory(&archive.0)
            .map_err(|cause| FileError::new("create", directory, cause))?;
        let _lock = lock_file(&archive.0)?;
        if !archive.resolve(MANIFEST_FILE).exists() {
            let model =
                initial_model.ok_or_else(|| LineageError::NoInitialModel(directory.into()))?;
            create_archive(&archive, schema, trust, model)?;
        }
        let manifest = archive.read_manifest()?;
        let initial_schema = archive.read_schema()?;
        let is_same_task = match trust {
            Some(trust) if !manifest.is_simulated => {
                let stored = onesum_client::read_trust_file(archive.resolve(TRUST_FILE))?;
                archive.read_task(&stored)?.task.id() == trust.task.id()
            }
            _ => {
                manifest.is_simulated
                    && trust.is_none()
                    && initial_schema.digest() == schema.digest()
            }
        };
        if !is_same_task {
            return Err(LineageError::OtherTask(directory.into()));
        }
        // `trust` may lack a spec of the recorded rounds.
        let trust = trust.map(|trust| archive.read_task(trust)).transpose()?;
        let checkpoint = archive.read_bytes(CHECKPOINT_FILE).unwrap_or_default();
        let mut replay = Replay::new(archive, &manifest, initial_schema, trust.as_ref())?;
        replay.restore_checkpoint(&checkpoint, &manifest.steps);
        for step in &manifest.steps[replay.state.step_count..] {
            replay.repeat_step(step)?;
        }
        Ok(Self {
            replay,
            manifest,
            has_unrecorded_step: false,
        })
    }

    /// The latest model, with its settings. It has the schema of the latest sum.
    pub fn model(&self) -> &ModelFile {
        &self.replay.current.model
    }

    /// The latest model as devices get it: see [`Self::record_publication`].
    pub fn published_model(&self) -> &ModelFile {
        &self.replay.current.published_model
    }

    /// How the next model is published.
    pub fn publication(&self) -> Publication {
        self.replay.state.publication
    }

    /// Returns [`Self::published_model`] for a round with the schema `schema_digest`, or `None` if that needs
    /// [`Self::record_reshape`].
    pub fn find_published_model(&self, schema_digest: Digest) -> Option<&ModelFile> {
        Some(&self.replay.find_files(schema_digest)?.published_model)
    }

    /// The optimizer of the next sum.
    pub fn optimizer(&self) -> Optimizer {
        self.replay.state.optimizer
    }

    /// The number of sums that were applied.
    pub fn sum_count(&self) -> u64 {
        self.replay.state.sum_count
    }

    /// The round to record next, or `None` before [`Self::record_start`].
    pub fn next_round(&self) -> Option<RoundNumber> {
        self.replay.state.next_round
    }

    /// Whether `digest` is that of a published model of this lineage.
    pub fn has_model(&self, digest: ModelDigest) -> bool {
        self.replay.has_model(digest)
    }

    /// Sets the optimizer of later sums and the settings of later models. Another kind of optimizer starts
    /// without moments.
    pub fn record_configuration(
        &mut self,
        optimizer: Optimizer,
        settings: &str,
    ) -> Result<(), LineageError> {
        if (optimizer, settings) == (self.optimizer(), &self.replay.state.settings) {
            return Ok(());
        }
        let settings = settings.into();
        self.record_event(
            Event::Configuration {
                optimizer,
                settings,
            },
            &[],
            None,
        )
        .map(drop)
    }

    /// Sets the float type and the clipping of later published models. Adaptive clipping starts at the
    /// schema's `clip_norm`.
    pub fn record_publication(&mut self, publication: Publication) -> Result<(), LineageError> {
        if publication != self.publication() {
            if publication.clipping.is_some() {
                self.replay.current.schema.check_every_clip_norm()?;
            }
            self.record_event(Event::Publication { publication }, &[], None)?;
        }
        Ok(())
    }

    /// Prepares the lineage for rounds with `schema`, which the latest model must not have. The first
    /// sum with that schema completes the reshape. Returns the model to publish for those rounds.
    ///
    /// The reshaped model has the tensors of `template`. An element whose tensor name and index already exist
    /// keeps its value and its moments, and so does one that a recovery has removed. Without a `template`,
    /// every tensor stays and new elements are zero.
    pub fn record_reshape(
        &mut self,
        schema: &Schema,
        template: Option<&ModelFile>,
    ) -> Result<ModelFile, LineageError> {
        let template = match template {
            Some(template) => ModelFile::from_tensors(template.parse_tensors()?, "")?,
            None => build_zero_template(self.model(), schema)?,
        };
        let (digests, files) = ReshapeDigests::encode_files(schema, &template);
        let files = files
            .each_ref()
            .map(|(name, contents)| (name.clone(), &contents[..]));
        self.record_event(Event::Reshape(digests), &files, None)?;
        Ok((self.find_published_model(schema.digest()).cloned())
            .expect("the step has added the schema"))
    }

    /// Names the first round that is trained on this lineage.
    pub fn record_start(&mut self, round: RoundNumber) -> Result<(), LineageError> {
        self.record_event(Event::Start { round }, &[], None)
            .map(drop)
    }

    /// Records the next round, and applies and returns its mean. `trust` has the outcome's link, and `sum` is the
    /// result file of a published round. It gets the full check.
    pub fn record_outcome(
        &mut self,
        trust: &Trust,
        outcome: &VerifiedOutcome,
        sum: Option<&[u8]>,
    ) -> Result<Option<WeightedMean>, LineageError> {
        let (round, certificate) = (outcome.outcome().round(), outcome.certificate().to_bytes());
        let mut files = vec![(build_outcome_name(round), &certificate[..])];
        files.extend(sum.map(|sum| (build_sum_name(round), sum)));
        let event = sum.map_or(Event::Abort { round }, |_| Event::Sum { round });
        self.record_event(event, &files, Some(trust))
    }

    /// Whether [`crate::compute_run_privacy`] needs the member list of the round of `outcome`: its schema has noise,
    /// and the replicas have released its sum.
    pub fn needs_members(&self, outcome: &VerifiedOutcome) -> bool {
        let digest = outcome.round().task().parameters().schema_digest;
        let files = digest.and_then(|digest| self.replay.find_files(digest));
        find_released_set(outcome).is_some()
            && files.is_some_and(|files| files.schema.parameters().noise_multiplier > 0.0)
    }

    /// Stores the member list of `outcome`. Call it before [`Self::record_outcome`].
    pub fn store_members(
        &self,
        outcome: &VerifiedOutcome,
        encoded_list: &[u8],
    ) -> Result<(), LineageError> {
        let round = outcome.outcome().round();
        (outcome.verify_members(encoded_list))
            .map_err(|cause| LineageError::InvalidRound { round, cause })?;
        Ok((self.replay.archive).write_bytes(&build_members_name(round), encoded_list)?)
    }

    /// Records the rounds of `gap`, which the chain of `trust` has.
    pub fn record_gap(&mut self, trust: &Trust, gap: Gap) -> Result<(), LineageError> {
        let Gap {
            round, next_round, ..
        } = gap;
        self.record_event(Event::Gap { round, next_round }, &[], Some(trust))
            .map(drop)
    }

    /// Goes on without the next round, `round`. A verifier reports `reason`, and by default refuses every later model.
    pub fn record_skip(&mut self, round: RoundNumber, reason: String) -> Result<(), LineageError> {
        self.record_event(Event::Skip { round, reason }, &[], None)
            .map(drop)
    }

    /// Like [`Self::record_outcome`], in a simulation.
    pub fn record_simulated_sum(
        &mut self,
        round: RoundNumber,
        sum: &[i64],
        member_count: u32,
        round_model_digest: ModelDigest,
    ) -> Result<Option<WeightedMean>, LineageError> {
        let bytes = Vec::from_iter(sum.iter().map(|value| value.to_le_bytes()));
        let files = [(build_sum_name(round), bytes.as_flattened())];
        self.record_event(
            Event::SimulatedSum {
                round,
                member_count,
                round_model_digest,
            },
            &files,
            None,
        )
    }

    fn record_event(
        &mut self,
        event: Event,
        files: &[(String, &[u8])],
        trust: Option<&Trust>,
    ) -> Result<Option<WeightedMean>, LineageError> {
        let _lock = lock_file(&self.replay.archive.0)?;
        if self.has_unrecorded_step || self.replay.archive.read_manifest()? != self.manifest {
            return Err(LineageError::Changed(self.replay.archive.0.clone()));
        }
        if let Some(trust) = trust {
            self.record_chain(trust)?;
            self.record_specs(trust)?;
        }
        for (name, contents) in files {
            self.replay.archive.write_bytes(name, contents)?;
        }
        let parent_digest = self.model().digest();
        let recorded_files = (
            self.replay.current.clone(),
            self.replay.pending_reshapes.clone(),
        );
        let recorded_progress = (self.sum_count(), self.next_round());
        let mean = self.replay.apply_event(&event)?;
        let model_digest = self.model().digest();
        self.manifest.steps.push(Step {
            event,
            parent_digest,
            model_digest,
        });
        if let Err(error) = self.replay.archive.write_manifest(&self.manifest) {
            // A restart would not know the step's models, and would skip each round that was trained on one.
            (self.replay.current, self.replay.pending_reshapes) = recorded_files;
            (self.replay.state.sum_count, self.replay.state.next_round) = recorded_progress;
            self.has_unrecorded_step = true;
            return Err(error.into());
        }
        (self.replay.archive).write_bytes(CHECKPOINT_FILE, &self.replay.encode_checkpoint())?;
        Ok(mean)
    }

    /// The list only grows, so that every recorded round keeps its spec. A replay selects a spec by its digest.
    fn record_specs(&mut self, offered: &Trust) -> Result<(), LineageError> {
        let known = self.replay.trust.as_ref().ok_or(LineageError::Simulated)?;
        let mut versions = known.task.versions().to_vec();
        for version in offered.task.versions() {
            if (versions.iter()).all(|held| held.definition != version.definition) {
                versions.push(version.clone());
            }
        }
        if versions != known.task.versions() {
            let trust = known.for_versions(&versions).map_err(LineageError::Chain)?;
            self.replay.archive.write_task(&trust.task)?;
            self.replay.trust = Some(trust);
        }
        Ok(())
    }

    fn record_chain(&mut self, offered: &Trust) -> Result<(), LineageError> {
        let (known, chain) = (
            self.replay.trust.as_ref().ok_or(LineageError::Simulated)?,
            offered.task.to_chain(),
        );
        if known.task.to_chain() == chain {
            return Ok(());
        }
        match known.advance_to(&chain) {
            Ok(trust) => {
                self.replay
                    .archive
                    .write_bytes(CHAIN_FILE, &chain.to_bytes())?;
                self.replay.trust = Some(trust);
                Ok(())
            }
            Err(EpochError::Outdated { .. }) => Ok(()),
            Err(error) => Err(LineageError::Chain(error)),
        }
    }
}

/// The directory of rounds comes first, so that it marks the other files as those of an interrupted start.
fn create_archive(
    archive: &Archive,
    schema: &Schema,
    trust: Option<&Trust>,
    model: &ModelFile,
) -> Result<(), LineageError> {
    let model =
        ModelFile::from_tensors(model.parse_tensors()?, model.settings().unwrap_or_default())?;
    Weights::from_model(schema, &model)?;
    let is_empty =
        |path: &Path| fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none());
    let rounds = archive.resolve(ROUNDS_DIRECTORY);
    if !is_empty(&archive.0) && !is_empty(&rounds) {
        return Err(LineageError::Occupied(archive.0.clone()));
    }
    onesum_fs::create_durable_directory(&rounds)
        .map_err(|cause| FileError::new("create", &rounds, cause))?;
    archive.write_bytes(SCHEMA_FILE, schema.to_json().as_bytes())?;
    archive.write_bytes(INITIAL_MODEL_FILE, model.as_bytes())?;
    if let Some(trust) = trust {
        // An auditor of the archive gets no access to the service.
        let offline = Trust {
            url_key: trust.url_key.map(|_| UrlKey([0; 16])),
            ..trust.clone()
        };
        archive.write_bytes(TRUST_FILE, offline.to_toml().as_bytes())?;
        archive.write_task(&trust.task)?;
        archive.write_bytes(CHAIN_FILE, &trust.task.to_chain().to_bytes())?;
    }
    Ok(archive.write_manifest(&Manifest::new(trust.is_none()))?)
}
