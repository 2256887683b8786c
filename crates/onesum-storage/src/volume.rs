//! Volumes, and the label that says which cluster a volume belongs to.
//!
//! Invariant: only a command writes a label, and a backend serves a request only from a volume that
//! has the label which the request names. So an empty, foreign or superseded disk fails every call.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng;

use crate::{Backend, BackendError, ParseError};

/// The label's file name or object key. No blob's path begins with `_`. The name has no leading dot,
/// so that a shell's `*` copies or deletes the label together with the blobs.
pub(crate) const LABEL_NAME: &str = "_label";
/// Precedes the label in its file, and names the file's format.
const LABEL_PREFIX: &str = "onesum volume label, version 1: ";
/// A longer file is not a label.
pub(crate) const MAX_LABEL_SIZE: usize = 256;

/// Whatever directory or bucket prefix is at one address at the time of each call.
#[async_trait]
pub trait Volume: Send + Sync + 'static {
    /// Returns the label, or `None` if there is none or the directory is absent.
    async fn read_label(&self) -> Result<Option<VolumeLabel>, BackendError>;

    /// Atomically and durably writes `label` if `condition` holds. It also succeeds if the volume
    /// already has `label`, so a caller can repeat it after a crash or a timeout.
    async fn write_label(
        &self,
        label: VolumeLabel,
        condition: LabelCondition,
    ) -> Result<(), BackendError>;

    /// Returns the blobs, without contacting the volume. A call fails with
    /// [`BackendError::WrongLabel`] unless the label is `expected`. `None` is for a backup, and for the
    /// migration of a store that predates labels.
    fn open_backend(&self, expected: Option<VolumeLabel>) -> Arc<dyn Backend>;
}

macro_rules! define_random_id {
    ($(#[$documentation:meta])* $name:ident, $noun:literal) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub [u8; 16]);

        impl $name {
            /// Draws a new id.
            pub fn generate(rng: &mut (impl Rng + ?Sized)) -> Self {
                let mut bytes = [0; 16];
                rng.fill_bytes(&mut bytes);
                Self(bytes)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                let bytes = hex::FromHex::from_hex(text);
                (bytes.map(Self)).map_err(|_| ParseError::new($noun, text, "32 hexadecimal digits"))
            }
        }
    };
}

define_random_id!(
    /// The random id of a deployment's storage. A recovery replaces it.
    ClusterId,
    "cluster id"
);

define_random_id!(
    /// The random id of one directory or bucket prefix.
    VolumeId,
    "volume id"
);

/// What a command writes to a volume when it formats that. Its text is `CLUSTER_ID/VOLUME_ID`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VolumeLabel {
    /// The cluster that owns the volume.
    pub cluster_id: ClusterId,
    /// The volume's id in that cluster's map.
    pub volume_id: VolumeId,
}

/// The state in which [`Volume::write_label`] must find a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LabelCondition {
    /// It has no label and no content. An absent directory is created.
    Empty,
    /// It has this label.
    Labelled(VolumeLabel),
    /// It exists and has no label. This is for the migration of a store that predates labels.
    Unlabelled,
}

/// How a volume's label differs from the one that a call requires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LabelMismatch {
    /// The volume is new, emptied or not mounted.
    #[error("the volume has no label")]
    Unlabelled,
    /// The volume has this label, of another cluster. Any label counts if the call requires none.
    #[error("the volume belongs to another cluster (its label is {0})")]
    OtherCluster(VolumeLabel),
    /// The volume has this label, of another store of the cluster or of one that has moved.
    #[error("the volume is another one of this cluster (its label is {0})")]
    OtherVolume(VolumeLabel),
    /// The label's file is damaged, or has an unknown format.
    #[error("the volume's file {LABEL_NAME} is not a label of this release")]
    Corrupt,
}

impl VolumeLabel {
    pub(crate) fn encode_file(&self) -> String {
        format!("{LABEL_PREFIX}{self}\n")
    }

    pub(crate) fn decode_file(content: &[u8]) -> Result<Self, LabelMismatch> {
        let text = str::from_utf8(content).ok();
        (text.and_then(|text| text.strip_prefix(LABEL_PREFIX)?.trim_end().parse().ok()))
            .ok_or(LabelMismatch::Corrupt)
    }
}

impl fmt::Display for VolumeLabel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.cluster_id, self.volume_id)
    }
}

impl FromStr for VolumeLabel {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let (cluster_id, volume_id) = (text.split_once('/'))
            .ok_or_else(|| ParseError::new("volume label", text, "CLUSTER_ID/VOLUME_ID"))?;
        Ok(Self {
            cluster_id: cluster_id.parse()?,
            volume_id: volume_id.parse()?,
        })
    }
}

impl LabelCondition {
    /// Checks the label `found` before a write of `label`. Returns whether the volume must be empty too.
    pub(crate) fn check_label(
        self,
        found: Option<VolumeLabel>,
        label: VolumeLabel,
    ) -> Result<bool, LabelMismatch> {
        match (self, found) {
            _ if found == Some(label) => Ok(false),
            (Self::Labelled(expected), _) => check_label(found, Some(expected)).map(|()| false),
            (_, Some(_)) => check_label(found, Some(label)).map(|()| false),
            (_, None) => Ok(self == Self::Empty),
        }
    }
}

/// Succeeds if `found` is `expected`.
pub(crate) fn check_label(
    found: Option<VolumeLabel>,
    expected: Option<VolumeLabel>,
) -> Result<(), LabelMismatch> {
    match (found, expected) {
        _ if found == expected => Ok(()),
        (None, _) => Err(LabelMismatch::Unlabelled),
        (Some(found), Some(expected)) if found.cluster_id == expected.cluster_id => {
            Err(LabelMismatch::OtherVolume(found))
        }
        (Some(found), _) => Err(LabelMismatch::OtherCluster(found)),
    }
}
