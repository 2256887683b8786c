//! Finds the store directories whose mounts do not answer, on which the confinement would block.

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use super::{AccessPolicy, restrict_thread};
use crate::{ClusterError, files};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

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

/// Returns once the file system of `path` has answered, also with an error.
fn probe_directory(path: PathBuf) -> Result<(), ClusterError> {
    // A thread that hangs outlives the node's confinement. These two calls need no access right.
    let _checked_by_the_node = restrict_thread(&AccessPolicy::default())?;
    let _ = rustix::fs::stat(&path);
    // A network file system may answer the first from its cache.
    let _ = rustix::fs::statfs(&path);
    Ok(())
}
