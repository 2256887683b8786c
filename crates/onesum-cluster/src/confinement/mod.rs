//! Keeps aggregators, stores and etcd members from the secrets on their host.
//!
//! These nodes are not trusted with privacy, and under `onesum up` they run as the enclaves' user.
//! Landlock limits each to its own files, and keeps it from tracing other processes. A seccomp
//! filter denies what Landlock covers only in recent kernels, or not at all.

mod file_rules;
mod hung_directories;
mod policy;
mod syscall_filter;

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use onesum_fs::{FileIdentity, Mount, read_mount};

pub use policy::AccessPolicy;

use crate::{ClusterError, files, secrets};

/// The result of [`confine_node`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Confinement {
    /// The kernel enforces the policy.
    Enforced,
    /// The kernel is older than Linux 5.13 or has Landlock disabled, so only file modes limit
    /// which files the node can open.
    Unsupported,
}

/// The directories that a confined node may write, as they were when it was confined.
#[derive(Debug)]
pub struct WritableDirectories(Vec<WritableDirectory>);

#[derive(Debug)]
struct WritableDirectory {
    path: PathBuf,
    /// The directory, if its modes denied it from the start. A restart would not change that.
    denied_identity: Option<FileIdentity>,
    /// The resolved path, and its file system.
    mount: Option<(PathBuf, Mount)>,
}

impl WritableDirectories {
    /// Identifies the directories of `policy`. Call it directly after [`confine_node`].
    pub fn identify(policy: &AccessPolicy) -> Self {
        let identify = |path: &PathBuf| WritableDirectory {
            path: path.clone(),
            denied_identity: FileIdentity::from_path(path)
                .ok()
                .filter(|_| is_denied(path)),
            mount: path.canonicalize().ok().zip(read_mount(path).ok()),
        };
        let hung = policy
            .hung_directories
            .iter()
            .map(|path| WritableDirectory {
                path: path.clone(),
                denied_identity: None,
                mount: None,
            });
        Self((policy.writable_directories.iter().map(identify).chain(hung)).collect())
    }

    /// Returns each directory by itself, so that the check of one that hangs delays no other.
    pub fn split_directories(self) -> impl Iterator<Item = Self> {
        self.0.into_iter().map(|directory| Self(vec![directory]))
    }

    /// Returns a path that now names a directory which the node may not open. A rule belongs to an
    /// inode and cannot be added later, so only a restart permits a replaced directory.
    pub fn find_replaced_directory(&self) -> Option<PathBuf> {
        (self.0.iter()).find_map(|one| one.detect_replacement().then(|| one.path.clone()))
    }
}

impl WritableDirectory {
    /// An unmount ends a rule, so the same disk needs a restart too when it returns. The directory below
    /// an unmounted disk is no replacement: a restart would write there.
    fn detect_replacement(&self) -> bool {
        let is_unmounted = |(target, original): &(PathBuf, Mount)| {
            self.path.canonicalize().is_ok_and(|path| path == *target)
                && read_mount(target).is_ok_and(|current| current.is_below(original))
        };
        FileIdentity::from_path(&self.path).is_ok_and(|current| {
            (self.denied_identity).is_none_or(|one| !one.is_same_file(&current))
        }) && is_denied(&self.path)
            && !self.mount.as_ref().is_some_and(is_unmounted)
    }
}

fn is_denied(path: &Path) -> bool {
    File::open(path).is_err_and(|error| error.kind() == ErrorKind::PermissionDenied)
}

/// Restricts the calling thread, and the threads and programs that it starts later, permanently.
/// Call it before starting any thread, with the node's directory as the working directory.
///
/// Fails if the thread can then still read a platform secret or a key of the authority. The
/// restrictions are in force after that error too.
pub fn confine_node(policy: &AccessPolicy) -> Result<Confinement, ClusterError> {
    let secret_paths = secrets::list_host_secrets(&policy.hung_directories)?;
    for directory in &policy.writable_directories {
        // A rule needs an existing directory, and a confined node cannot synchronize its ancestors.
        let result = files::create_private_directory(directory).and_then(|()| {
            onesum_fs::create_durable_directory(directory)
                .map_err(files::map_io_error("sync", directory))
        });
        // An aggregator can run while one store's disk is lost.
        if let Err(error) = result {
            tracing::warn!("{error}");
        }
    }
    let confinement = restrict_thread(policy)?;

    // Opening each secret takes every cause into account: kernel, user, modes, links and mounts.
    let readable_secret = secret_paths
        .into_iter()
        .find(|path| File::open(path).is_ok());
    match (readable_secret, confinement) {
        (None, _) => Ok(confinement),
        (Some(path), Confinement::Enforced) => Err(ClusterError::SecretInReadableDirectory(path)),
        (Some(path), Confinement::Unsupported) => Err(ClusterError::SecretWithoutLandlock(path)),
    }
}

fn restrict_thread(policy: &AccessPolicy) -> Result<Confinement, ClusterError> {
    let confinement = file_rules::apply_file_rules(policy).map_err(ClusterError::Landlock)?;
    syscall_filter::apply_syscall_filter().map_err(ClusterError::Seccomp)?;
    Ok(confinement)
}
