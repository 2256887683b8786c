//! Derives the stage of each of a job's rounds from its files.
//!
//! | File | Written | Deleted |
//! |---|---|---|
//! | `ROUND.selection` | Once the reservation is granted | Once the app knows of the receipt |
//! | `ROUND.change` | After training | With the selection |
//! | `ROUND.repeated` | By release 0.5, before it replaced a change by zero | With the round |
//! | `ROUND.upload` | Before the upload's first request | With the round, once the app knows of its check |
//! | `ROUND.failed` | Once the app knows of a wrong result | With the round, after further such rounds |

use onesum_client::{FileError, Selection};
use onesum_protocol::RoundNumber;

use crate::error::Result;
use crate::model_file::MODEL_KIND;
use crate::upload::{MAX_RECORD_BYTES, RECORD_KIND};
use crate::{OnesumError, Participant, UploadInfo, UploadStatus};

const SELECTION_KIND: &str = "selection";
pub(super) const CHANGE_KIND: &str = "change";
const REPEATED_KIND: &str = "repeated";
const FAILED_KIND: &str = "failed";

const MAX_SELECTION_BYTES: usize = 4 << 10;

/// The latest rounds with a wrong result keep their files as evidence.
const MAX_FAILED_ROUND_COUNT: usize = 8;

#[derive(Clone, Copy)]
pub(super) enum Stage {
    /// The device has a reservation, and no upload yet.
    Selected(Selection),
    /// The upload is pending or refused.
    Uploading,
    /// The upload has a receipt of which the app may not know.
    Saved(UploadInfo),
    /// The upload has a receipt, and the result is not checked.
    Unchecked,
    /// The result is wrong.
    Failed,
}

/// What happens to a round's files once the app has had its event.
#[derive(Clone, Copy)]
pub(super) enum Cleanup {
    DeleteInputs(RoundNumber),
    DeleteRound(RoundNumber),
    KeepAsEvidence(RoundNumber),
}

/// Returns the rounds in ascending order, and deletes those that need nothing more.
pub(super) fn list_stages(participant: &Participant) -> Result<Vec<(RoundNumber, Stage)>> {
    let (mut stages, mut failed_count) = (Vec::new(), 0);
    for round in participant.store.list_rounds()?.into_iter().rev() {
        let stage = read_stage(participant, round)?.filter(|stage| {
            failed_count += usize::from(matches!(stage, Stage::Failed));
            !matches!(stage, Stage::Failed) || failed_count <= MAX_FAILED_ROUND_COUNT
        });
        match stage {
            Some(stage) => stages.insert(0, (round, stage)),
            None => participant.delete_round(round.0)?,
        }
    }
    Ok(stages)
}

/// Deletes the directory of a task whose rounds have ended, unless it has the evidence of a wrong result.
pub(super) fn delete_task(participant: &Participant) -> Result<()> {
    let directory = participant.store.get_directory();
    if participant.store.list_rounds()?.is_empty() {
        std::fs::remove_dir_all(directory)
            .map_err(|cause| FileError::new("delete", directory, cause))?;
    }
    Ok(())
}

pub(super) fn write_selection(participant: &Participant, selection: &Selection) -> Result<()> {
    let bytes = serde_json::to_vec(selection).expect("every field has a JSON representation");
    let _lock = participant.lock_directory()?;
    Ok((participant.store).write(selection.round, SELECTION_KIND, &bytes)?)
}

fn write_marker(participant: &Participant, round: RoundNumber, kind: &str) -> Result<()> {
    let _lock = participant.lock_directory()?;
    Ok(participant.store.write(round, kind, &[])?)
}

impl Cleanup {
    pub(super) fn apply(self, participant: &Participant) -> Result<()> {
        match self {
            // The selection goes last, so that a kill leaves no training data behind.
            Self::DeleteInputs(round) => [CHANGE_KIND, MODEL_KIND, SELECTION_KIND]
                .into_iter()
                .try_for_each(|kind| Ok(participant.store.delete(round, kind)?)),
            // The selection goes first, so that a kill does not revive the round.
            Self::DeleteRound(round) => {
                participant.store.delete(round, SELECTION_KIND)?;
                participant.delete_round(round.0)
            }
            Self::KeepAsEvidence(round) => write_marker(participant, round, FAILED_KIND),
        }
    }
}

fn read_stage(participant: &Participant, round: RoundNumber) -> Result<Option<Stage>> {
    let store = &participant.store;
    if store.contains(round, FAILED_KIND) {
        return Ok(Some(Stage::Failed));
    }
    let upload = match participant.describe_upload(round) {
        // A record that can be read and not decoded would stop the job for good.
        Err(OnesumError::Storage(_))
            if (store.read(round, RECORD_KIND, MAX_RECORD_BYTES)?)
                .is_some_and(|bytes| crate::record::Record::from_stored_bytes(&bytes).is_err()) =>
        {
            return Ok(None);
        }
        upload => upload?,
    };
    Ok(match upload {
        Some(upload) if upload.status != UploadStatus::Saved => Some(Stage::Uploading),
        Some(upload) if store.contains(round, SELECTION_KIND) => Some(Stage::Saved(UploadInfo {
            is_repeated: upload.is_repeated || store.contains(round, REPEATED_KIND),
            ..upload
        })),
        Some(_) => Some(Stage::Unchecked),
        None => (store.read(round, SELECTION_KIND, MAX_SELECTION_BYTES)?)
            .and_then(|bytes| serde_json::from_slice(&bytes).ok())
            .map(Stage::Selected),
    })
}
