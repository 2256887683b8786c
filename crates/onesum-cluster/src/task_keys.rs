//! The URL, owner and trainer keys of a task, and their files in the authority's directory.

use std::path::Path;

use onesum_protocol::{OWNER_KEY_COUNT, PublicKey, SigningKey, UrlKey};

use crate::files::{self, Mode};
use crate::{ClusterError, layout};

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

    pub fn write_files(&self, authority_directory: &Path) -> Result<(), ClusterError> {
        let owner_keys = layout::OWNER_KEY_FILES.into_iter().zip(&self.owner_keys);
        for (name, key) in owner_keys.chain([(layout::TRAINER_KEY_FILE, &self.trainer_key)]) {
            let path = authority_directory.join(name);
            files::write_file(&path, key.to_file_bytes(), Mode::Secret)?;
        }
        let path = authority_directory.join(layout::URL_KEY_FILE);
        files::write_file(&path, self.url_key.0, Mode::Secret)
    }
}
