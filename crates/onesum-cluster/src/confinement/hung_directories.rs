//! Finds the store directories whose mounts do not answer, on which the confinement would block.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use super::{AccessPolicy, WritableDirectories, restrict_thread};
use crate::{ClusterError, files};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// A directory has recovered after this many consecutive probes that each answer within [`RECOVERY_INTERVAL`].
const RECOVERY_PROBE_COUNT: usize = 5;
const RECOVERY_INTERVAL: Duration = Duration::from_secs(1);

impl AccessPolicy {
    /// Withdraws the access to each store directory whose file system does not answer within 5 s.
    pub fn exclude_hung_directories(&mut self) -> Result<(), ClusterError> {
        let mut probes = Vec::new();
        for directory in &self.optional_directories {
            let ((sender, receiver), path) = (mpsc::channel(), directory.clone());
            let thread = (thread::Builder::new()
                .spawn(move || drop(sender.send(probe_directory(path)))))
            .map_err(files::map_io_error("probe", directory))?;
            probes.push((directory, thread, receiver));
        }
        let deadline = Instant::now() + PROBE_TIMEOUT;
        for (directory, thread, receiver) in probes {
            match receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Err(RecvTimeoutError::Timeout) => {
                    let path = directory.display();
                    tracing::warn!("the directory {path} does not answer within {PROBE_TIMEOUT:?}");
                    self.writable_directories.retain(|other| other != directory);
                    self.hung_directories.push(directory.clone());
                }
                Ok(Err(error)) => return Err(error),
                Ok(Ok(())) | Err(RecvTimeoutError::Disconnected) => drop(thread.join()),
            }
        }
        Ok(())
    }
}

impl WritableDirectories {
    /// Whether a directory without a rule is still so slow that a restart might exclude it again.
    pub fn has_slow_directory(&self) -> bool {
        let is_slow = |path: &Path| {
            thread::sleep(RECOVERY_INTERVAL);
            let start_time = Instant::now();
            query_file_system(path);
            start_time.elapsed() > RECOVERY_INTERVAL
        };
        (self.0.iter().filter(|one| one.mount.is_none()))
            .any(|one| (0..RECOVERY_PROBE_COUNT).any(|_| is_slow(&one.path)))
    }
}

fn probe_directory(path: PathBuf) -> Result<(), ClusterError> {
    // A thread that hangs outlives the node's confinement. The query needs no access right.
    let _checked_by_the_node = restrict_thread(&AccessPolicy::default())?;
    query_file_system(&path);
    Ok(())
}

/// Returns once the file system of `path` has answered, also with an error.
fn query_file_system(path: &Path) {
    let _ = rustix::fs::stat(path);
    // A network file system may answer the first from its cache.
    let _ = rustix::fs::statfs(path);
}
