//! The directories whose own paths are known to be durable, so that a write need not synchronize their ancestors.
//!
//! No call renames a directory, and none can remove one that has a subdirectory. So a path stays durable
//! for as long as its directory exists. Another process may remove it and create it again, without having
//! synchronized its parent yet. The new directory then has another [`FileIdentity`].

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use onesum_fs::FileIdentity;
use parking_lot::Mutex;

/// A full cache is emptied. Each task adds two directories in a round.
const MAX_DIRECTORY_COUNT: usize = 4_096;

/// Birth times are coarse, so the successor of a younger directory could get its identity.
const MIN_DIRECTORY_AGE: Duration = Duration::from_secs(2);

pub struct DurableDirectories {
    identities: Mutex<HashMap<PathBuf, FileIdentity>>,
    min_age: Duration,
}

impl Default for DurableDirectories {
    fn default() -> Self {
        Self {
            identities: Mutex::default(),
            min_age: MIN_DIRECTORY_AGE,
        }
    }
}

impl DurableDirectories {
    /// Makes the entry at `path` durable. `sync_directory` opens, synchronizes and returns one of its ancestors.
    pub fn sync_ancestors(
        &self,
        path: &Path,
        mut sync_directory: impl FnMut(&Path) -> io::Result<File>,
    ) -> io::Result<()> {
        let mut synchronized = Vec::new();
        for directory in path.ancestors().skip(1) {
            let identity = FileIdentity::from_file(&sync_directory(directory)?)?;
            // Without a birth time, an identity is only an inode number, and those are reused at once.
            if identity.measure_age() < Some(self.min_age) {
                continue;
            }
            let is_same = |known: &FileIdentity| known.is_same_file(&identity);
            if self.identities.lock().get(directory).is_some_and(is_same) {
                break;
            }
            synchronized.push((directory.to_owned(), identity));
        }
        let mut identities = self.identities.lock();
        if identities.len() + synchronized.len() > MAX_DIRECTORY_COUNT {
            identities.clear();
        }
        identities.extend(synchronized);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const ALL_ANCESTORS: [&str; 4] = ["a/b/c", "a/b", "a", ""];

    /// Returns the directories that a write to `a/b/c` synchronizes. That of `failing_path` fails.
    fn list_syncs(cache: &DurableDirectories, root: &Path, failing_path: &str) -> Vec<String> {
        let mut paths = Vec::new();
        fs::create_dir_all(root.join(ALL_ANCESTORS[0])).unwrap();
        let _fails_at_failing_path = cache.sync_ancestors("a/b/c/blob".as_ref(), |path| {
            paths.push(path.to_str().unwrap().to_owned());
            match path == Path::new(failing_path) {
                true => Err(io::Error::other("the disk has failed")),
                false => File::open(root.join(path)),
            }
        });
        paths
    }

    #[test]
    fn ancestors_are_synchronized_up_to_the_first_durable_directory() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        if !FileIdentity::from_path(root).unwrap().has_birth_time() {
            return;
        }
        let create_cache = |min_age| DurableDirectories {
            min_age,
            ..Default::default()
        };
        let cache = create_cache(Duration::ZERO);
        assert_eq!(list_syncs(&cache, root, "a"), ALL_ANCESTORS[..3]);
        assert_eq!(list_syncs(&cache, root, "none"), ALL_ANCESTORS);
        assert_eq!(list_syncs(&cache, root, "none"), ALL_ANCESTORS[..1]);
        // The next write creates both directories again.
        fs::rename(root.join("a/b"), root.join("removed")).unwrap();
        assert_eq!(list_syncs(&cache, root, "none"), ALL_ANCESTORS[..3]);

        let cache = create_cache(Duration::MAX);
        for _ in 0..2 {
            assert_eq!(list_syncs(&cache, root, "none"), ALL_ANCESTORS);
        }
    }
}
