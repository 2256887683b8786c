//! Reads the small files that users pass in, and writes files so that a crash leaves the old
//! contents or the new ones.

use std::fmt::Display;
use std::fs::File;
use std::io::ErrorKind::{IsADirectory, PermissionDenied};
use std::io::{self, Read};
use std::ops::Deref;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use onesum_protocol::catalogue::{TaskVersion, TaskVersions};
use onesum_protocol::{Document, FraudProof, ModelDigest, Receipt, SigningKey, Trust};
use rustix::fs::{FlockOperation, flock};
use rustix::io::retry_on_intr;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

/// Bounds a trust file, a receipt, a certificate or a manifest.
pub(crate) const MAX_SMALL_FILE_BYTES: usize = 1 << 20;

/// Bounds a fraud proof: a chain, the index of the largest result, and a row.
pub const MAX_FRAUD_PROOF_BYTES: usize = 4 << 20;

/// A file could not be read, parsed or written.
#[derive(Debug, thiserror::Error)]
#[error("cannot {action} {}: {cause}", path.display())]
pub struct FileError {
    action: &'static str,
    /// The file.
    pub path: PathBuf,
    /// The reason. Invalid contents have the kind [`io::ErrorKind::InvalidData`].
    pub cause: io::Error,
}

impl FileError {
    /// `action` completes "cannot ... PATH".
    pub fn new(action: &'static str, path: &Path, cause: io::Error) -> Self {
        // A trust file's text has the URL key, and a device file's the private key.
        let text = path.to_string_lossy();
        let is_contents =
            text.contains('\n') || text.trim_start().starts_with('{') || text.contains("url_key =");
        Self {
            action,
            path: match is_contents {
                true => "a file whose text seems to be given instead of its path".into(),
                false => path.into(),
            },
            cause,
        }
    }

    pub(crate) fn from_contents(path: &Path, reason: impl Display) -> Self {
        let cause = io::Error::new(io::ErrorKind::InvalidData, reason.to_string());
        Self::new("read", path, cause)
    }
}

/// Reads `trust.toml`.
pub fn read_trust_file(path: impl AsRef<Path>) -> Result<Trust, FileError> {
    let path = path.as_ref();
    let bytes = read_file(path, MAX_SMALL_FILE_BYTES)?;
    Trust::from_toml(decode_text(path, &bytes)?)
        .map_err(|error| FileError::from_contents(path, error))
}

/// Reads UTF-8 text of at most `max_bytes`, without its byte-order mark.
pub fn read_text_file(path: &Path, max_bytes: usize) -> Result<String, FileError> {
    Ok(decode_text(path, &read_file(path, max_bytes)?)?.to_owned())
}

/// Like [`read_text_file`], for standard input. Its owner may forbid opening it by a path.
pub fn read_standard_input(max_bytes: usize) -> Result<String, FileError> {
    let (path, mut bytes) = (Path::new("standard input"), Vec::new());
    (io::stdin()
        .take(max_bytes as u64 + 1)
        .read_to_end(&mut bytes))
    .map_err(|cause| FileError::new("read", path, cause))?;
    check_size(path, bytes.len() as u64, max_bytes)?;
    Ok(decode_text(path, &bytes)?.to_owned())
}

/// Reads a receipt. Its signature is not checked.
pub fn read_receipt_file(path: impl AsRef<Path>) -> Result<Receipt, FileError> {
    read_document(path.as_ref(), MAX_SMALL_FILE_BYTES)
}

/// Reads a fraud proof. It is unverified until [`FraudProof::verify`].
pub fn read_fraud_proof_file(path: impl AsRef<Path>) -> Result<FraudProof, FileError> {
    read_document(path.as_ref(), MAX_FRAUD_PROOF_BYTES)
}

fn read_document<T: Document>(path: &Path, max_bytes: usize) -> Result<T, FileError> {
    T::from_bytes(&read_file(path, max_bytes)?)
        .map_err(|error| FileError::from_contents(path, error))
}

/// Reads a private key, such as `authority/trainer.key`.
pub fn read_key_file(path: impl AsRef<Path>) -> Result<SigningKey, FileError> {
    let path = path.as_ref();
    let bytes = Zeroizing::new(read_file(path, MAX_SMALL_FILE_BYTES)?);
    SigningKey::from_file_bytes(&bytes).map_err(|error| FileError::from_contents(path, error))
}

/// Computes the [digest](crate::ModelFile::digest) of a model file of any format and size.
pub fn hash_model_file(path: impl AsRef<Path>) -> Result<ModelDigest, FileError> {
    let path = path.as_ref();
    File::open(path)
        .and_then(onesum_tensors::ModelFile::hash_reader)
        .map_err(|cause| FileError::new("read", path, cause))
}

/// Replaces the file at `path`, with mode 0600. The contents are durable on return.
pub fn write_file_atomically(path: &Path, contents: &[u8]) -> Result<(), FileError> {
    onesum_fs::replace_file(path, contents).map_err(|cause| FileError::new("write", path, cause))
}

/// An exclusive lock. It is released explicitly, since closing the file would leave it to any child
/// that was forked meanwhile.
#[derive(Debug)]
pub struct FileLock(File);

impl Deref for FileLock {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        let _ = flock(&self.0, FlockOperation::Unlock);
    }
}

/// Waits for an exclusive lock on the file or directory at `path`, which lasts until the returned
/// handle is dropped or the process ends.
pub fn lock_file(path: &Path) -> Result<FileLock, FileError> {
    let lock = || loop {
        // NFS locks only a file that is open for writing, which a directory or a read-only file cannot be.
        let file = match File::options().read(true).write(true).open(path) {
            Err(error) if matches!(error.kind(), IsADirectory | PermissionDenied) => {
                File::open(path)
            }
            result => result,
        }?;
        // `File::lock` always fails on Android.
        retry_on_intr(|| flock(&file, FlockOperation::LockExclusive))?;
        let file = FileLock(file);
        // If the previous holder renamed a new file over this one, the lock protects nothing.
        if file.metadata()?.ino() == path.metadata()?.ino() {
            return Ok(file);
        }
    };
    lock().map_err(|cause| FileError::new("lock", path, cause))
}

/// Reads at most the first `max_bytes`.
pub(crate) fn read_prefix(path: &Path, max_bytes: usize) -> Result<Vec<u8>, FileError> {
    let read = || {
        let file = File::open(path)?;
        let mut bytes = Vec::with_capacity(file.metadata()?.len().min(max_bytes as u64) as usize);
        file.take(max_bytes as u64).read_to_end(&mut bytes)?;
        Ok(bytes)
    };
    read().map_err(|cause| FileError::new("read", path, cause))
}

/// Reads a whole file, unless it is longer than `max_bytes`.
pub fn read_file(path: &Path, max_bytes: usize) -> Result<Vec<u8>, FileError> {
    // A pipe has no length, so only reading shows its size.
    check_size(
        path,
        path.metadata().map_or(0, |metadata| metadata.len()),
        max_bytes,
    )?;
    let bytes = read_prefix(path, max_bytes + 1)?;
    check_size(path, bytes.len() as u64, max_bytes)?;
    Ok(bytes)
}

fn check_size(path: &Path, size: u64, max_bytes: usize) -> Result<(), FileError> {
    if size > max_bytes as u64 {
        let reason = format!("it exceeds the limit of {max_bytes} bytes");
        return Err(FileError::from_contents(path, reason));
    }
    Ok(())
}

/// Parses a JSON object once its `version` field is known to be from 1 to `max_version`.
pub(crate) fn parse_versioned_json<T: DeserializeOwned>(
    path: &Path,
    bytes: &[u8],
    format_name: &str,
    max_version: u32,
) -> Result<T, FileError> {
    #[derive(Deserialize)]
    struct Header {
        version: u32,
    }

    let text = decode_text(path, bytes)?;
    let reject =
        |error| FileError::from_contents(path, format!("it is not a valid {format_name}: {error}"));
    let Header { version } = serde_json::from_str(text).map_err(reject)?;
    if !(1..=max_version).contains(&version) {
        let reason = format!(
            "it has format version {version}, which this release cannot read; upgrade onesum"
        );
        return Err(FileError::from_contents(path, reason));
    }
    serde_json::from_str(text).map_err(reject)
}

/// Decodes UTF-8 and drops a byte-order mark.
fn decode_text<'a>(path: &Path, bytes: &'a [u8]) -> Result<&'a str, FileError> {
    let text = str::from_utf8(bytes).map_err(|error| {
        FileError::from_contents(path, format!("it is not UTF-8 text ({error})"))
    })?;
    Ok(text.trim_start_matches('\u{feff}'))
}

/// Reads a file with [`TaskVersions`]. A missing file stands for the trust file's task without a reshape.
pub fn read_versions_file(path: &Path) -> Result<Vec<TaskVersion>, FileError> {
    match read_file(path, MAX_SMALL_FILE_BYTES) {
        Err(error) if error.cause.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        bytes => (TaskVersions::from_bytes(&bytes?).map(|versions| versions.0))
            .map_err(|error| FileError::from_contents(path, error)),
    }
}
