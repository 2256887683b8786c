//! The sequence of a ledger's commits, which a watch delivers.
//!
//! A restored ledger reuses versions. So each commit also writes a random id at [`COMMIT_ID_KEY`],
//! by which a reader can tell whether it has followed this history or one that a restore discarded.

use bytes::Bytes;
use parking_lot::Mutex;

use super::{Record, Version};

/// No transaction can name this key, and no read returns it.
pub(crate) const COMMIT_ID_KEY: &str = "";

/// A point in a ledger's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// Every write up to this version precedes the position, and no other does.
    pub version: Version,
    /// The id of the latest commit. A commit without a put may keep its predecessor's id, because an
    /// etcd that has exhausted its quota accepts deletions only.
    pub commit_id: CommitId,
}

/// Distinguishes a commit from all others, also from those of a ledger's copies. The default value
/// precedes the first commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommitId(pub(crate) u128);

/// Records as they were at one position.
#[derive(Clone, Debug)]
pub struct Snapshot {
    /// Where a watch continues.
    pub position: Position,
    /// The records of each requested prefix in turn, in ascending byte order.
    pub records: Vec<Record>,
}

/// The effect of one transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    /// The position after it. Its version is that of every record that it put.
    pub position: Position,
    /// One for each record that it put or deleted, in no particular order.
    pub changes: Vec<Change>,
}

/// A put or a deletion of one record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The whole key.
    pub key: String,
    /// `None` for a deletion.
    pub value: Option<Bytes>,
}

/// Makes each maintenance run discard only the history that preceded the previous run, so that a
/// watch which lags or reconnects can continue.
#[derive(Default)]
pub(crate) struct CompactionMargin(Mutex<Option<Version>>);

impl CommitId {
    pub(crate) fn generate() -> Self {
        Self(rand::random())
    }

    /// Sets the lowest bit to whether the commit deletes records, for a watch that can omit deletions.
    pub(crate) fn with_deletion_flag(self, has_deletion: bool) -> Self {
        Self(self.0 & !1 | u128::from(has_deletion))
    }

    pub(crate) fn has_deletion_flag(self) -> bool {
        self.0 & 1 == 1
    }

    pub(crate) fn to_bytes(self) -> Bytes {
        Bytes::copy_from_slice(&self.0.to_le_bytes())
    }

    /// Takes the value at [`COMMIT_ID_KEY`], if there is one.
    pub(crate) fn from_value(value: Option<&[u8]>) -> Self {
        let bytes = value.and_then(|value| value.try_into().ok());
        Self(bytes.map_or(0, u128::from_le_bytes))
    }
}

impl CompactionMargin {
    /// Takes the `current` version, and returns the first one from which a watch must stay possible.
    pub fn advance_to(&self, current: Version) -> Option<Version> {
        // A restore can lower the version.
        (self.0.lock().replace(current)).filter(|&previous| previous <= current)
    }
}

/// Groups the `changes` that follow `position` by their version, which must not decrease, and
/// advances `position` past them.
pub(crate) fn collect_commits(
    position: &mut Position,
    changes: impl IntoIterator<Item = (Version, Change)>,
) -> Vec<Commit> {
    let mut commits = Vec::new();
    let mut changes = changes.into_iter().peekable();
    while let Some(&(version, _)) = changes.peek() {
        position.version = version;
        let mut record_changes = Vec::new();
        while let Some((_, change)) = changes.next_if(|(next, _)| *next == version) {
            if change.key == COMMIT_ID_KEY {
                position.commit_id = CommitId::from_value(change.value.as_deref());
            } else {
                record_changes.push(change);
            }
        }
        commits.push(Commit {
            position: *position,
            changes: record_changes,
        });
    }
    commits
}
