//! The URL, owner and trainer keys of a task, and their files in the authority's directory.

use std::path::Path;
use std::{fs, io};

use onesum_protocol::{OWNER_KEY_COUNT, PublicKey, SigningKey, UrlKey};

use crate::{ClusterError, files, layout};

pub(crate) struct TaskKeys {
    pub url_key: UrlKey,
    pub owner_keys: [SigningKey; OWNER_KEY_COUNT],
    pub trainer_key: SigningKey,
}

impl TaskKeys {
    pub fn generate() -> Self {
        Self {
            url_key: UrlKey::generate(),
            owner_keys: std::array::from_fn(|_| SigningKey::generate()),
            trainer_key: SigningKey::generate(),
        }
    }

    pub fn list_owner_public_keys(&self) -> Vec<PublicKey> {
        self.owner_keys.iter().map(SigningKey::public_key).collect()
    }

    /// Durably writes each key whose file is absent, and returns the keys that the files hold.
    pub fn store_if_absent(&self, authority_directory: &Path) -> Result<Self, ClusterError> {
        let store_key = |name, key: &SigningKey| {
            let path = authority_directory.join(name);
            create_if_absent(&path, &key.to_file_bytes())?;
            files::read_key(&path)
        };
        let mut owner_keys = self.owner_keys.clone();
        for (name, key) in layout::OWNER_KEY_FILES.into_iter().zip(&mut owner_keys) {
            *key = store_key(name, key)?;
        }
        Ok(Self {
            owner_keys,
            trainer_key: store_key(layout::TRAINER_KEY_FILE, &self.trainer_key)?,
            url_key: store_url_key(
                &authority_directory.join(layout::URL_KEY_FILE),
                self.url_key,
            )?,
        })
    }
}

fn store_url_key(path: &Path, key: UrlKey) -> Result<UrlKey, ClusterError> {
    create_if_absent(path, &key.0)?;
    let bytes = fs::read(path).map_err(files::map_io_error("read", path))?;
    let stored_key = bytes.try_into().map(UrlKey);
    stored_key.map_err(|_| ClusterError::from_contents(path, "a URL key has 16 bytes"))
}

fn create_if_absent(path: &Path, contents: &[u8]) -> Result<(), ClusterError> {
    match onesum_fs::create_new_file(path, contents) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result.map_err(files::map_io_error("write", path)),
    }
}
