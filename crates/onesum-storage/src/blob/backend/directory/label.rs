//! The blocking reads and writes of a directory's label.

use std::io::{Read, Write};
use std::path::Path;

use onesum_fs::{create_durable_directory, ignore_not_found};

use super::root::{Root, is_staging_file};
use crate::volume::{LABEL_NAME, MAX_LABEL_SIZE};
use crate::{BackendError, LabelCondition, LabelMismatch, VolumeLabel};

/// A new ext4 file system has this directory.
const LOST_AND_FOUND: &str = "lost+found";

/// Returns the label of `root`. An absent root has none.
pub fn read_label(root: Option<&Root>) -> Result<Option<VolumeLabel>, BackendError> {
    let file = root.map(|root| ignore_not_found(root.open_file(LABEL_NAME.as_ref())));
    let Some(file) = file.transpose()?.flatten() else {
        return Ok(None);
    };
    let mut content = Vec::with_capacity(MAX_LABEL_SIZE);
    file.take(MAX_LABEL_SIZE as u64).read_to_end(&mut content)?;
    Ok(Some(VolumeLabel::decode_file(&content)?))
}

/// Implements [`Volume::write_label`](crate::Volume::write_label). A lock on the directory makes the
/// comparison and the rename one step for other writers of labels.
pub fn write_label(
    path: &Path,
    label: VolumeLabel,
    condition: LabelCondition,
) -> Result<(), BackendError> {
    if condition == LabelCondition::Empty {
        create_durable_directory(path)?;
    }
    let root = Root::open(path)?.ok_or_else(|| match condition {
        LabelCondition::Labelled(_) => LabelMismatch::Unlabelled.into(),
        _ => BackendError::Failed(format!("the directory {} is absent", path.display())),
    })?;
    root.acquire_lock()?;
    if condition.check_label(read_label(Some(&root))?, label)? {
        let mut entries = root.list_entries("".as_ref())?;
        entries.retain(|entry| entry != Path::new(LOST_AND_FOUND) && !is_staging_file(entry));
        if let Some(entry) = entries.iter().min() {
            return Err(BackendError::NotEmpty(entry.display().to_string()));
        }
    }
    // A repeated call writes again, since the first may have ended before it synchronized the label.
    let mut staging = root.create_staging_file("".as_ref())?;
    staging.file.write_all(label.encode_file().as_bytes())?;
    Ok(staging.persist(LABEL_NAME.as_ref(), &Default::default())?)
}

/// Makes a small durable write that leaves nothing, unless the directory awaits its label.
pub fn check_disk(path: &Path) -> Result<(), BackendError> {
    let root = Root::open(path)?;
    if let (Some(root), Some(label)) = (&root, read_label(root.as_ref())?) {
        let mut staging = root.create_staging_file("".as_ref())?;
        staging.file.write_all(label.encode_file().as_bytes())?;
        staging.file.sync_all()?;
    }
    Ok(())
}
