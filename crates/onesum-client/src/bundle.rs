//! A round's result as a directory that anyone can audit offline.
//!
//! Nothing in the directory is trusted. A bundle is read only if `sum.npy` has the values of the result
//! file, so the values that a user loads are the ones that an audit checks.

use std::fs::{self, DirEntry, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use onesum_fs::{get_parent_directory, sync_directory};
use onesum_protocol::catalogue::TaskVersions;
use onesum_protocol::{
    COMMITMENTS_HEADER, Certificate, CertificateError, Document, EpochChain, EpochError,
    MigrationRequired, Outcome, Receipt, RoundNumber, Task, Trust, VerificationError, Version,
    compute_max_opening_size, compute_max_record_size, compute_max_result_size_of_any_round,
    join_result, split_result,
};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::files::{MAX_SMALL_FILE_BYTES, parse_versioned_json, read_file, read_prefix};
use crate::result::{compute_list_size, verify_outcome};
use crate::{
    ClientError, FileError, ResultFiles, RoundResult, npy, read_versions_file, select_task,
};

const MANIFEST_FILE: &str = "bundle.json";
const EPOCHS_FILE: &str = "epochs.bin";
const OUTCOME_FILE: &str = "outcome.bin";
const PREVIOUS_OUTCOME_FILE: &str = "previous-outcome.bin";
const MEMBERS_FILE: &str = "members.bin";
const COMMITMENTS_FILE: &str = "commitments.bin";
const SUM_FILE: &str = "sum.npy";
const OPENING_FILE: &str = "opening.bin";
const RESULT_FILE: &str = "result.bin";
const TASK_FILE: &str = "task.bin";
const FILE_NAMES: [&str; 10] = [
    TASK_FILE,
    MANIFEST_FILE,
    EPOCHS_FILE,
    OUTCOME_FILE,
    PREVIOUS_OUTCOME_FILE,
    MEMBERS_FILE,
    COMMITMENTS_FILE,
    SUM_FILE,
    OPENING_FILE,
    RESULT_FILE,
];

/// Everything that the full audit of one round needs. It is unverified until [`Bundle::audit`].
#[derive(Clone, Debug)]
pub struct Bundle {
    /// The round that the files claim to describe.
    pub round: RoundNumber,
    /// The files, with the sum in its wire encoding.
    pub files: ResultFiles,
    /// The members' commitments, unless the round has none or they have expired.
    pub commitments: Option<Bytes>,
}

/// Why a directory cannot be read or written as a bundle.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum BundleError {
    #[error("{} is not a result bundle: it has no {MANIFEST_FILE}", .0.display())]
    NotABundle(PathBuf),
    #[error("{} exists and is neither an empty directory nor just a result bundle; choose another path", .0.display())]
    Occupied(PathBuf),
    #[error("{} is the working directory, which a bundle would replace; name a directory inside it", .0.display())]
    WorkingDirectory(PathBuf),
    #[error("{MANIFEST_FILE} has version {actual}, but its round has version {expected}")]
    WrongVersion { expected: u32, actual: u32 },
    #[error("the bundle has {OPENING_FILE}, which only a version 2 round has")]
    UnexpectedOpening,
    #[error("{SUM_FILE} differs from the certified sum in {RESULT_FILE}")]
    SumMismatch,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    /// The round's protocol version.
    version: u32,
    round: RoundNumber,
}

impl Bundle {
    /// Runs the full audit, and checks the inclusion of `receipt`. Blocks on the CPU.
    pub fn audit(
        &self,
        trust: &Trust,
        receipt: Option<&Receipt>,
    ) -> Result<RoundResult, ClientError> {
        if self.files.members.is_none() {
            return Err(ClientError::MissingFile("member list"));
        }
        let mut result = self.files.verify(trust, self.round, receipt)?;
        if let (Some(members), Some(document)) = (&result.members, &self.commitments) {
            result.outcome.audit_commitments(members, document)?;
            result.are_commitments_added = true;
        }
        Ok(result)
    }

    /// Returns the trust with which to read and audit the bundle in `directory`, if that is of the task
    /// `name_or_id`. It has the bundle's specs.
    pub fn read_trust(
        directory: &Path,
        trust: &Trust,
        name_or_id: &str,
    ) -> Result<Trust, ClientError> {
        select_task(
            trust,
            name_or_id,
            &read_versions_file(&directory.join(TASK_FILE))?,
        )
    }

    /// Reads the bundle in `directory`. `task` comes from [`Self::read_trust`], and bounds the size of each file.
    pub fn read(directory: &Path, task: &Task) -> Result<Self, ClientError> {
        let read_optional =
            |name: &str, max_bytes| match read_file(&directory.join(name), max_bytes) {
                Err(error) if error.cause.kind() == io::ErrorKind::NotFound => Ok(None),
                result => result.map(|bytes| Some(Bytes::from(bytes))),
            };
        let manifest = read_optional(MANIFEST_FILE, MAX_SMALL_FILE_BYTES)?
            .ok_or_else(|| BundleError::NotABundle(directory.into()))?;
        let Manifest { version, round } = parse_manifest(directory, &manifest)?;
        if version > 1 && task.version() == Version::V1 {
            return Err(MigrationRequired.into());
        }
        let outcome = read_file(&directory.join(OUTCOME_FILE), MAX_SMALL_FILE_BYTES)?;
        let epochs = read_optional(EPOCHS_FILE, MAX_SMALL_FILE_BYTES)?;
        // With the wrong trust file, these errors say more than one about the sum's length would.
        match &epochs {
            Some(bytes) => check_first_link(task, bytes)?,
            None => drop(verify_outcome(task, round, &outcome)?),
        }
        let claimed = decode_outcome(&outcome)?;
        if version != claimed.version as u32 {
            let (expected, actual) = (claimed.version as u32, version);
            return Err(BundleError::WrongVersion { expected, actual }.into());
        }
        let task = find_round_spec(task, &claimed)?;
        let sum_path = directory.join(SUM_FILE);
        let sum = sum_path
            .exists()
            .then(|| npy::read_sum(&sum_path, task.parameters().dimension as usize));
        let opening = read_optional(OPENING_FILE, compute_max_opening_size(task))?;
        let sum = match (sum.transpose()?, opening, claimed.version) {
            (_, Some(_), Version::V1 | Version::V3) => {
                return Err(BundleError::UnexpectedOpening.into());
            }
            (values, None, Version::V3) => {
                // The start of a longer file still has the index, which may prove a fraud.
                let path = directory.join(RESULT_FILE);
                let result = (path.exists())
                    .then(|| read_prefix(&path, compute_max_indexed_size(task)).map(Bytes::from))
                    .transpose()?;
                check_values(task, &claimed, values, result.as_deref())?;
                result
            }
            (None, None, _) => None,
            (None, Some(_), _) => return Err(ClientError::MissingFile("sum")),
            (Some(_), None, Version::V2) => return Err(ClientError::MissingFile("opening")),
            (Some(values), opening, _) => {
                Some(join_result(&values, &opening.unwrap_or_default()).into())
            }
        };
        let files = ResultFiles {
            epochs,
            outcome: outcome.into(),
            previous_outcome: read_optional(PREVIOUS_OUTCOME_FILE, MAX_SMALL_FILE_BYTES)?,
            sum,
            inclusion_proof: None,
            members: read_optional(
                MEMBERS_FILE,
                compute_list_size(task.parameters().max_clients),
            )?,
        };
        // The outcome is unverified, so the task bounds its member count.
        let member_count = claimed.members.count.min(task.parameters().max_clients) as usize;
        let max_size = COMMITMENTS_HEADER.len() + member_count * compute_max_record_size(task);
        let commitments = read_optional(COMMITMENTS_FILE, max_size)?;
        Ok(Self {
            round,
            files,
            commitments,
        })
    }

    /// Checks that [`Self::write`] would destroy nothing at `directory` but an older bundle.
    pub fn check_destination(directory: &Path) -> Result<(), ClientError> {
        if let (Ok(destination), Ok(working_directory)) =
            (fs::canonicalize(directory), fs::canonicalize("."))
            && destination == working_directory
        {
            return Err(BundleError::WorkingDirectory(directory.into()).into());
        }
        let entries = fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let is_replaceable = match entries {
            Ok(entries) => entries.is_empty() || is_bundle(directory, &entries),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => true,
            Err(cause) if cause.kind() == io::ErrorKind::NotADirectory => false,
            Err(cause) => return Err(FileError::new("read", directory, cause).into()),
        };
        match is_replaceable {
            true => Ok(()),
            false => Err(BundleError::Occupied(directory.into()).into()),
        }
    }

    /// Writes the bundle to `directory`, in place of an older one. After a crash or an error, the
    /// older or the new bundle is there. `task` is that of the client's latest trust.
    pub fn write(&self, directory: &Path, task: &Task) -> Result<(), ClientError> {
        // A path such as `missing/../other` resolves only once its parents exist.
        fs::create_dir_all(get_parent_directory(directory))
            .map_err(|cause| FileError::new("write", directory, cause))?;
        Self::check_destination(directory)?;
        let claimed = decode_outcome(&self.files.outcome)?;
        let versions = (!task.versions().is_empty())
            .then(|| TaskVersions(task.versions().to_vec()).to_bytes());
        let task = find_round_spec(task, &claimed)?;
        let (sum, opening, result) = match (self.files.sum.as_deref(), claimed.version) {
            (None, _) => (None, None, None),
            (Some(result), Version::V3) => {
                (claimed.open_rows(task, result).ok(), None, Some(result))
            }
            (Some(result), _) => {
                let (sum, opening) = split_result(result, task.parameters().dimension as usize)
                    .map_err(VerificationError::from)?;
                (Some(sum), Some(opening), None)
            }
        };
        let manifest = Manifest {
            version: claimed.version as u32,
            round: self.round,
        };
        let manifest = serde_json::to_string_pretty(&manifest)
            .expect("integers have a JSON representation")
            + "\n";
        let files = [
            (MANIFEST_FILE, Some(manifest.as_bytes())),
            (TASK_FILE, versions.as_deref()),
            (EPOCHS_FILE, self.files.epochs.as_deref()),
            (OUTCOME_FILE, Some(&self.files.outcome[..])),
            (
                PREVIOUS_OUTCOME_FILE,
                self.files.previous_outcome.as_deref(),
            ),
            (MEMBERS_FILE, self.files.members.as_deref()),
            (COMMITMENTS_FILE, self.commitments.as_deref()),
            (OPENING_FILE, opening.filter(|bytes| !bytes.is_empty())),
            (RESULT_FILE, result),
        ];
        let files = files
            .into_iter()
            .filter_map(|(name, contents)| Some((name, contents?)));
        Ok(replace_directory(directory, files, sum.as_deref())
            .map_err(|cause| FileError::new("write", directory, cause))?)
    }
}

/// Exceeds the size of each result file of `task` whose index alone proves no fraud. Its rows may be wrong.
pub(crate) fn compute_max_indexed_size(task: &Task) -> usize {
    let layout = task.layout();
    compute_max_result_size_of_any_round(task) + layout.row_count() * layout.compute_max_row_size()
}

/// Whether `entries`, which are all those of `directory`, are the files of one round. Names alone could be another
/// program's.
fn is_bundle(directory: &Path, entries: &[DirEntry]) -> bool {
    let is_bundle_file = |entry: &DirEntry| {
        FILE_NAMES.iter().any(|name| entry.file_name() == *name)
            && entry.file_type().is_ok_and(|kind| kind.is_file())
    };
    let read = |name| read_file(&directory.join(name), MAX_SMALL_FILE_BYTES).ok();
    entries.iter().all(is_bundle_file)
        && read(MANIFEST_FILE).is_some_and(|bytes| parse_manifest(directory, &bytes).is_ok())
        && read(OUTCOME_FILE).is_some_and(|bytes| decode_outcome(&bytes).is_ok())
}

fn parse_manifest(directory: &Path, bytes: &[u8]) -> Result<Manifest, FileError> {
    let path = directory.join(MANIFEST_FILE);
    parse_versioned_json(&path, bytes, "bundle manifest", Version::V3 as u32)
}

/// The outcome is unverified. [`Bundle::audit`] verifies the same bytes.
fn decode_outcome(bytes: &[u8]) -> Result<Outcome, VerificationError> {
    Ok(Certificate::<Outcome>::from_bytes(bytes)?.statement)
}

fn find_round_spec<'a>(task: &'a Task, claimed: &Outcome) -> Result<&'a Task, VerificationError> {
    match claimed.version {
        Version::V3 if claimed.descriptor.task_id() != task.id() => {
            Err(CertificateError::WrongTask.into())
        }
        Version::V3 => {
            (task.for_descriptor(&claimed.descriptor)).ok_or(VerificationError::UnknownSpec)
        }
        Version::V1 | Version::V2 => Ok(task.list_specs().pop().unwrap_or(task)),
    }
}

/// A version 3 `result` that has no values is left for [`Bundle::audit`] to reject.
fn check_values(
    task: &Task,
    outcome: &Outcome,
    values: Option<Vec<i64>>,
    result: Option<&[u8]>,
) -> Result<(), ClientError> {
    match (
        values,
        result.map(|result| outcome.open_rows(task, result).ok()),
    ) {
        (Some(_), None) => Err(ClientError::MissingFile(RESULT_FILE)),
        (None, Some(Some(_))) => Err(ClientError::MissingFile(SUM_FILE)),
        (Some(values), Some(Some(expected))) if values != expected => {
            Err(BundleError::SumMismatch.into())
        }
        _ => Ok(()),
    }
}

fn check_first_link(task: &Task, encoded_chain: &[u8]) -> Result<(), ClientError> {
    let chain = EpochChain::from_bytes(encoded_chain).map_err(VerificationError::from)?;
    match chain.links().first() {
        Some(signed) if signed.link.proposal.roster.deployment_id != task.deployment_id() => {
            Err(ClientError::Epoch(EpochError::OtherTask))
        }
        _ => Ok(()),
    }
}

fn replace_directory<'a>(
    directory: &Path,
    files: impl Iterator<Item = (&'a str, &'a [u8])>,
    sum: Option<&[i64]>,
) -> io::Result<()> {
    // A rename needs the real directory, not a link to it or a path that ends in `.`.
    let directory = fs::canonicalize(directory).unwrap_or_else(|_| directory.into());
    let parent = get_parent_directory(&directory);
    let scratch = tempfile::tempdir_in(parent)?;
    let staged = scratch.path().join("new");
    fs::create_dir(&staged)?;
    for (name, contents) in files {
        let mut file = File::create_new(staged.join(name))?;
        file.write_all(contents)?;
        file.sync_all()?;
    }
    if let Some(values) = sum {
        let file = File::create_new(staged.join(SUM_FILE))?;
        npy::write_sum(&file, values)?;
        file.sync_all()?;
    }
    sync_directory(&staged)?;
    match directory.exists() {
        true => exchange_directories(&staged, &directory)?,
        false => fs::rename(&staged, &directory)?,
    }
    sync_directory(parent)
}

/// Moves `staged` to `target`, and the old `target` into the parent of `staged`.
fn exchange_directories(staged: &Path, target: &Path) -> io::Result<()> {
    match renameat_with(CWD, staged, CWD, target, RenameFlags::EXCHANGE) {
        // NFS has no atomic exchange.
        Err(Errno::INVAL | Errno::NOTSUP | Errno::NOSYS) => {
            let old = staged.with_file_name("old");
            fs::rename(target, &old)?;
            fs::rename(staged, target).or_else(|error| fs::rename(&old, target).and(Err(error)))
        }
        result => Ok(result?),
    }
}
