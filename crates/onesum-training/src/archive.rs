//! The files of a lineage. Each is replaced atomically, and `lineage.json` names only files that are durable.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::{fs, io};

use onesum_client::{FileError, read_file, read_text_file, verify_outcome, write_file_atomically};
use onesum_protocol::catalogue::TaskVersions;
use onesum_protocol::{
    Digest, Document, EpochChain, ModelDigest, RoundNumber, Task, Trust, VerifiedOutcome,
};
use onesum_tensors::{ModelFile, Schema};
use serde::{Deserialize, Serialize};

use crate::reshape::ReshapeDigests;
use crate::{LineageError, Optimizer, Publication};

pub(crate) const MANIFEST_FILE: &str = "lineage.json";
pub(crate) const SCHEMA_FILE: &str = "schema.json";
pub(crate) const TRUST_FILE: &str = "trust.toml";
pub(crate) const CHAIN_FILE: &str = "epochs.bin";
pub(crate) const TASK_FILE: &str = "task.bin";
pub(crate) const INITIAL_MODEL_FILE: &str = "initial.safetensors";
pub(crate) const CHECKPOINT_FILE: &str = "checkpoint.bin";
pub(crate) const ROUNDS_DIRECTORY: &str = "rounds";

/// The trainer's loop stores the model of a round here as `ROUND-DIGEST`, from before it is published until the
/// round is recorded.
const PUBLISHED_DIRECTORY: &str = "published";

const VERSION: u32 = 3;
const PREVIOUS_VERSION: u32 = 2;

/// Above the largest model, sum and checkpoint, and a manifest of a million rounds.
const MAX_FILE_BYTES: usize = 1 << 30;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Manifest {
    version: u32,
    pub(crate) is_simulated: bool,
    /// The number of first steps that have the arithmetic of version 2.
    #[serde(default)]
    pub(crate) version_2_step_count: usize,
    pub(crate) steps: Vec<Step>,
}

/// An event, with the digests of the model before it and after it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Step {
    #[serde(flatten)]
    pub(crate) event: Event,
    pub(crate) parent_digest: ModelDigest,
    pub(crate) model_digest: ModelDigest,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub(crate) enum Event {
    Configuration {
        optimizer: Optimizer,
        settings: String,
    },
    Publication {
        publication: Publication,
    },
    Start {
        round: RoundNumber,
    },
    Reshape(ReshapeDigests),
    Sum {
        round: RoundNumber,
    },
    Abort {
        round: RoundNumber,
    },
    Gap {
        round: RoundNumber,
        next_round: RoundNumber,
    },
    Skip {
        round: RoundNumber,
        reason: String,
    },
    SimulatedSum {
        round: RoundNumber,
        member_count: u32,
        #[serde(default)]
        round_model_digest: ModelDigest,
    },
}

impl Event {
    /// Returns the round that the lineage records after this event, if the event changes it.
    pub(crate) fn get_next_round(&self) -> Option<RoundNumber> {
        match *self {
            Self::Start { round }
            | Self::Gap {
                next_round: round, ..
            } => Some(round),
            Self::Sum { round }
            | Self::SimulatedSum { round, .. }
            | Self::Abort { round }
            | Self::Skip { round, .. } => Some(round.next()),
            Self::Configuration { .. } | Self::Publication { .. } | Self::Reshape(_) => None,
        }
    }
}

impl Manifest {
    pub(crate) fn new(is_simulated: bool) -> Self {
        Self {
            version: VERSION,
            is_simulated,
            version_2_step_count: 0,
            steps: Vec::new(),
        }
    }
}

pub(crate) struct Archive(pub(crate) PathBuf);

impl Archive {
    pub(crate) fn resolve(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.join(name)
    }

    pub(crate) fn read_bytes(&self, name: &str) -> Result<Vec<u8>, FileError> {
        read_file(&self.resolve(name), MAX_FILE_BYTES)
    }

    pub(crate) fn write_bytes(&self, name: &str, contents: &[u8]) -> Result<(), FileError> {
        write_file_atomically(&self.resolve(name), contents)
    }

    pub(crate) fn read_manifest(&self) -> Result<Manifest, FileError> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }

        self.parse_text(MANIFEST_FILE, |text| match serde_json::from_str(text)? {
            Header { version: VERSION } => serde_json::from_str(text),
            Header {
                version: PREVIOUS_VERSION,
            } => serde_json::from_str(text).map(|manifest: Manifest| Manifest {
                version: VERSION,
                version_2_step_count: manifest.steps.len(),
                ..manifest
            }),
            Header { version } => Err(serde::de::Error::custom(format!(
                "it has format version {version}, which this release cannot read"
            ))),
        })
    }

    pub(crate) fn write_manifest(&self, manifest: &Manifest) -> Result<(), FileError> {
        let text =
            serde_json::to_string_pretty(manifest).expect("every field has a JSON representation");
        self.write_bytes(MANIFEST_FILE, (text + "\n").as_bytes())
    }

    pub(crate) fn read_schema(&self) -> Result<Schema, FileError> {
        self.parse_text(SCHEMA_FILE, Schema::from_json)
    }

    /// Reads the schema of a reshape.
    pub(crate) fn read_later_schema(&self, digest: Digest) -> Result<Schema, FileError> {
        let name = build_schema_name(digest);
        Some(self.parse_text(&name, Schema::from_json)?)
            .filter(|schema| schema.digest() == digest)
            .ok_or_else(|| self.reject_digest(&name))
    }

    /// Reads the first schema or that of a reshape.
    pub(crate) fn find_schema(&self, digest: Digest) -> Result<Schema, FileError> {
        match self.read_schema()? {
            schema if schema.digest() == digest => Ok(schema),
            _ => self.read_later_schema(digest),
        }
    }

    pub(crate) fn read_outcome(
        &self,
        task: &Task,
        round: RoundNumber,
    ) -> Result<VerifiedOutcome, LineageError> {
        verify_outcome(task, round, &self.read_bytes(&build_outcome_name(round))?)
            .map_err(|cause| LineageError::InvalidRound { round, cause })
    }

    /// Returns the last round for which the trainer has stored a model to publish.
    pub(crate) fn find_last_published_round(&self) -> Result<Option<RoundNumber>, FileError> {
        let path = self.resolve(PUBLISHED_DIRECTORY);
        let entries = match fs::read_dir(&path).and_then(Result::<Vec<_>, _>::from_iter) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(|cause| FileError::new("read", &path, cause))?,
        };
        let parse_round = |entry: &fs::DirEntry| {
            (entry.file_name().to_str()?.split_once('-')?.0.parse().ok()).map(RoundNumber)
        };
        Ok(entries.iter().filter_map(parse_round).max())
    }

    pub(crate) fn read_initial_model(&self) -> Result<ModelFile, LineageError> {
        Ok(ModelFile::from_bytes(self.read_bytes(INITIAL_MODEL_FILE)?)?)
    }

    /// Returns the trust of the archive's task, which is of the deployment of `trust`.
    pub(crate) fn read_task(&self, trust: &Trust) -> Result<Trust, LineageError> {
        let versions = onesum_client::read_versions_file(&self.resolve(TASK_FILE))?;
        trust.for_versions(&versions).map_err(LineageError::Chain)
    }

    /// Stores the specs of `task`, if it has any besides the trust file's.
    pub(crate) fn write_task(&self, task: &Task) -> Result<(), FileError> {
        match task.versions() {
            [] => Ok(()),
            versions => self.write_bytes(TASK_FILE, &TaskVersions(versions.to_vec()).to_bytes()),
        }
    }

    /// Returns `trust` at the archive's chain.
    pub(crate) fn read_chain(&self, trust: &Trust) -> Result<Trust, LineageError> {
        let chain = EpochChain::from_bytes(&self.read_bytes(CHAIN_FILE)?)
            .map_err(|error| self.reject_file(CHAIN_FILE, error))?;
        trust.with_epochs(&chain).map_err(LineageError::Chain)
    }

    pub(crate) fn reject_file(&self, name: &str, reason: impl Display) -> FileError {
        let cause = io::Error::new(io::ErrorKind::InvalidData, reason.to_string());
        FileError::new("read", &self.resolve(name), cause)
    }

    pub(crate) fn reject_digest(&self, name: &str) -> FileError {
        self.reject_file(name, "its contents do not have the digest in its name")
    }

    fn parse_text<T, E: Display>(
        &self,
        name: &str,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T, FileError> {
        parse(&read_text_file(&self.resolve(name), MAX_FILE_BYTES)?)
            .map_err(|error| self.reject_file(name, error))
    }
}

pub(crate) fn build_schema_name(digest: Digest) -> String {
    format!("schema-{digest}.json")
}

pub(crate) fn build_template_name(digest: ModelDigest) -> String {
    format!("template-{digest}.safetensors")
}

pub(crate) fn build_outcome_name(round: RoundNumber) -> String {
    format!("{ROUNDS_DIRECTORY}/{round}.outcome")
}

pub(crate) fn build_sum_name(round: RoundNumber) -> String {
    format!("{ROUNDS_DIRECTORY}/{round}.sum")
}

pub(crate) fn build_members_name(round: RoundNumber) -> String {
    format!("{ROUNDS_DIRECTORY}/{round}.members")
}
