//! `DIRECTORY/job-NAME`: the lock of a run, and what a job remembers besides its rounds.

use std::path::Path;
use std::time::Duration;

use onesum_client::{FileLock, add_jitter, lock_file, read_file};
use onesum_protocol::{Digest, RoundNumber};
use serde::{Deserialize, Serialize};

use super::FailureCause;
use crate::error::Result;
use crate::store::RoundStore;

const STATE_FILE: &str = "state.json";
/// Precedes the id of each task in which the job may have a round.
const TASK_FILE_PREFIX: &str = "task-";
const MAX_STATE_BYTES: usize = 4 << 10;

/// The backoff doubles with each run in a row that fails. Jitter adds up to as much again.
const FIRST_BACKOFF: Duration = Duration::from_secs(5);
const MAX_OUTAGE_BACKOFF: Duration = Duration::from_secs(30 * 60);
const MAX_BACKOFF: Duration = Duration::from_secs(12 * 3_600);

/// For a run that cannot open its directory, and so cannot count its failures.
const STATELESS_BACKOFF: Duration = Duration::from_secs(15 * 60);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct JobState {
    /// The runs in a row that have failed.
    pub(super) failure_count: u32,
    /// The aggregator of the latest request for an unfinished upload, which may hold part of it.
    pub(super) url_index: Option<usize>,
    /// The task and the latest round for which training has given nothing to upload.
    pub(super) empty_round: Option<(Digest, RoundNumber)>,
}

impl JobState {
    /// Draws the time to the next run, and counts the failure.
    pub(super) fn record_failure(&mut self, cause: FailureCause) -> Duration {
        let backoff = FIRST_BACKOFF.saturating_mul(2_u32.saturating_pow(self.failure_count));
        self.failure_count = self.failure_count.saturating_add(1);
        add_jitter(backoff.min(match cause {
            FailureCause::Unavailable => MAX_OUTAGE_BACKOFF,
            _ => MAX_BACKOFF,
        }))
    }
}

pub(super) fn draw_stateless_backoff() -> Duration {
    add_jitter(STATELESS_BACKOFF)
}

/// Excludes every other run of the job until it is dropped.
pub(super) struct StateFile {
    store: RoundStore,
    state: JobState,
    _lock: FileLock,
}

impl StateFile {
    pub(super) fn open(root_directory: &Path, task_name: &str) -> Result<Self> {
        let store = RoundStore::create(root_directory.join(format!("job-{task_name}")))?;
        let lock = lock_file(store.get_directory())?;
        store.delete_temporary_files()?;
        let bytes =
            read_file(&store.get_directory().join(STATE_FILE), MAX_STATE_BYTES).unwrap_or_default();
        Ok(Self {
            state: serde_json::from_slice(&bytes).unwrap_or_default(),
            store,
            _lock: lock,
        })
    }

    pub(super) fn get_state(&self) -> JobState {
        self.state
    }

    /// Records that the job has entered the task `task_id`, so that it finds its rounds once the name means another.
    pub(super) fn add_task(&self, task_id: Digest) -> Result<()> {
        if !self.list_tasks()?.contains(&task_id) {
            self.store
                .write_task_file(&format!("{TASK_FILE_PREFIX}{task_id}"), &[])?;
        }
        Ok(())
    }

    pub(super) fn list_tasks(&self) -> Result<Vec<Digest>> {
        let parse_id = |name: &String| name.strip_prefix(TASK_FILE_PREFIX)?.parse().ok();
        Ok(self
            .store
            .list_names()?
            .iter()
            .filter_map(parse_id)
            .collect())
    }

    pub(super) fn remove_task(&self, task_id: Digest) -> Result<()> {
        Ok(self
            .store
            .delete_with_prefix(&format!("{TASK_FILE_PREFIX}{task_id}"))?)
    }

    /// A failed write is ignored, so that a full disk does not hide the run's own error.
    pub(super) fn update_state<T>(&mut self, update: impl FnOnce(&mut JobState) -> T) -> T {
        let previous = self.state;
        let result = update(&mut self.state);
        if self.state != previous {
            let bytes = serde_json::to_vec(&self.state).expect("integers always serialize");
            let _ = self.store.write_task_file(STATE_FILE, &bytes);
        }
        result
    }
}
