//! Blob names, and the rules that make them safe as file paths, URL paths and object keys.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use onesum_runtime::run_blocking;

use super::{BlobError, MAX_BLOB_SIZE};

const MAX_SEGMENT_COUNT: usize = 8;
/// Shorter than a digest in hexadecimal, so that no directory can collide with a blob.
const MAX_SEGMENT_LENGTH: usize = 63;
/// Content up to this many bytes is hashed in less time than a switch of threads takes.
const MAX_INLINE_HASH_SIZE: usize = 64 << 10;
/// Holds the blobs that health checks rewrite.
pub(super) const HEALTH_DIRECTORY: &str = "health-check";
/// Holds each body of the cluster map, in a directory that is named after its version.
pub(super) const MAP_DIRECTORY: &str = "cluster-map";

/// The location of a blob, displayed and stored as `directory/hex(digest)`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BlobName {
    /// Up to 8 segments separated by `/`. A segment has 1 to 63 ASCII letters, digits, `-`, `_` or
    /// `.`, and begins with a letter or digit.
    pub directory: String,
    /// The BLAKE3 hash of the content.
    pub digest: [u8; 32],
}

impl fmt::Display for BlobName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.directory, hex::encode(self.digest))
    }
}

impl FromStr for BlobName {
    type Err = BlobError;

    fn from_str(path: &str) -> Result<Self, BlobError> {
        let parse_path = || {
            let (directory, digest) = path.rsplit_once('/')?;
            validate_directory(directory).ok()?;
            let name = Self {
                directory: directory.to_owned(),
                digest: hex::FromHex::from_hex(digest).ok()?,
            };
            // Upper-case digits would give one blob a second path.
            (name.to_string() == path).then_some(name)
        };
        parse_path().ok_or_else(|| BlobError::InvalidName(path.to_owned()))
    }
}

/// Checks the rules of [`BlobName::directory`].
pub(super) fn validate_directory(directory: &str) -> Result<(), BlobError> {
    let is_valid_segment = |segment: &str| {
        segment.len() <= MAX_SEGMENT_LENGTH
            && segment.starts_with(|first: char| first.is_ascii_alphanumeric())
            && (segment.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
    };
    let mut segments = directory.split('/');
    if segments.clone().count() <= MAX_SEGMENT_COUNT && segments.all(is_valid_segment) {
        Ok(())
    } else {
        Err(BlobError::InvalidName(directory.to_owned()))
    }
}

/// Returns the directory to list, without a trailing `/`. The empty string is the root.
pub(super) fn parse_list_directory(directory: &str) -> Result<&str, BlobError> {
    let directory = directory.strip_suffix('/').unwrap_or(directory);
    if !directory.is_empty() {
        validate_directory(directory)?;
    }
    Ok(directory)
}

/// Returns the name under which `content` is stored in `directory`, if both are valid.
pub(super) async fn name_content(directory: &str, content: &Bytes) -> Result<BlobName, BlobError> {
    validate_directory(directory)?;
    if content.len() > MAX_BLOB_SIZE {
        return Err(BlobError::TooLarge(content.len()));
    }
    Ok(BlobName {
        directory: directory.to_owned(),
        digest: compute_digest(content).await,
    })
}

/// Returns the digest of `content` without blocking a worker thread.
pub(super) async fn compute_digest(content: &Bytes) -> [u8; 32] {
    if content.len() <= MAX_INLINE_HASH_SIZE {
        return blake3::hash(content).into();
    }
    let content = content.clone();
    run_blocking(move || blake3::hash(&content).into()).await
}

/// Returns whether `name` belongs to one store instead of the archive, whose listings omit it.
pub(super) fn is_internal_blob(name: &BlobName) -> bool {
    is_internal_directory(&name.directory)
}

pub(super) fn is_internal_directory(directory: &str) -> bool {
    let top_directory = directory.split('/').next();
    matches!(top_directory, Some(HEALTH_DIRECTORY | MAP_DIRECTORY))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_round_trips_through_its_path() {
        let name = BlobName {
            directory: "checkpoints/7/a1-2".into(),
            digest: [0xab; 32],
        };
        assert_eq!(
            name.to_string(),
            format!("checkpoints/7/a1-2/{}", "ab".repeat(32))
        );
        assert_eq!(name.to_string().parse(), Ok(name));
    }

    #[test]
    fn invalid_paths_are_rejected() {
        let digest = "ab".repeat(32);
        let deep = ["a"; MAX_SEGMENT_COUNT + 1].join("/");
        for directory in [
            "", "/a", "a/", "a//b", "..", "a/../b", ".a", "a\\b", "a%2f", "é", &deep, &digest,
        ] {
            let path = format!("{directory}/{digest}");
            assert_eq!(path.parse::<BlobName>(), Err(BlobError::InvalidName(path)));
        }
        for file_name in ["", "ab", &digest.to_uppercase(), &format!("{digest}00")] {
            assert!(format!("a/{file_name}").parse::<BlobName>().is_err());
        }
    }
}
