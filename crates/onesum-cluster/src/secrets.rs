//! Finds a deployment's most valuable secrets on this machine. Two platform secrets expose every
//! later update, and the authority's keys defeat the member floor and the links' authentication.
//!
//! A directory that the process cannot list or enter, such as another user's, counts as empty.

use std::fs;
use std::path::{Path, PathBuf};

use crate::{ClusterError, files, layout};

/// Lists the secrets of the deployment whose node directory is the working directory. It does not
/// enter `hung_directories`.
pub(crate) fn list_host_secrets(
    hung_directories: &[PathBuf],
) -> Result<Vec<PathBuf>, ClusterError> {
    let parent = Path::new("..");
    let host_directory =
        fs::canonicalize(parent).map_err(files::map_io_error("resolve", parent))?;
    // A separate host's directory may still be where `init` wrote it.
    let deployment_directory = (host_directory.parent())
        .filter(|parent| parent.ends_with(layout::HOSTS_DIRECTORY))
        .and_then(Path::parent)
        .unwrap_or(&host_directory);
    let authority_directory = deployment_directory.join(layout::AUTHORITY_DIRECTORY);
    let authority_keys = [
        layout::ENROLMENT_KEY_FILE,
        layout::TLS_AUTHORITY_KEY_FILE,
        layout::TRAINER_KEY_FILE,
    ]
    .into_iter()
    .chain(layout::OWNER_KEY_FILES)
    .map(|name| authority_directory.join(name));
    // Resolving the links in such a path would hang too.
    let is_hung = |entry: &Path| {
        (hung_directories.iter()).any(|path| match path.strip_prefix(parent) {
            Ok(relative_path) => host_directory.join(relative_path).starts_with(entry),
            Err(_) => path.starts_with(entry),
        })
    };
    let node_directories = list_entries(&host_directory).filter(|entry| !is_hung(entry));
    Ok(list_platform_secrets(node_directories)
        .chain(list_original_secrets(deployment_directory))
        .chain(authority_keys.filter(|path| path.exists()))
        .collect())
}

/// Lists the platform secrets of separate hosts that are still where `init` wrote them.
pub(crate) fn list_original_secrets(
    deployment_directory: &Path,
) -> impl Iterator<Item = PathBuf> + use<> {
    list_entries(&deployment_directory.join(layout::HOSTS_DIRECTORY))
        .flat_map(|host_directory| list_platform_secrets(list_entries(&host_directory)))
}

fn list_platform_secrets(
    node_directories: impl Iterator<Item = PathBuf>,
) -> impl Iterator<Item = PathBuf> {
    node_directories
        .map(|node_directory| node_directory.join(layout::PLATFORM_SECRET_FILE))
        .filter(|path| path.exists())
}

fn list_entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| entry.path())
}
