//! `onesum rotate-receipt-key`.
//!
//! It has two steps, because a device refuses a receipt key that its trust file does not list. Staging only
//! adds to the trust file. Activation, which requires that, gives the aggregators the new key.
//! Both can be repeated, return the paths that they wrote, and affect a node at its next start.

use std::fs;
use std::path::PathBuf;

use onesum_protocol::SigningKey;

use crate::files::{self, Mode, replace_files};
use crate::{ClusterError, Deployment, Role, layout};

impl Deployment {
    /// Generates the next receipt key, unless one is staged, and adds it to the trust file.
    pub fn stage_receipt_key(&mut self) -> Result<Vec<PathBuf>, ClusterError> {
        self.require_current_release()?;
        let path = self.get_staged_key_path();
        if !path.exists() {
            files::write_new_file(&path, SigningKey::generate().to_file_bytes(), Mode::Secret)?;
        }
        let public_key = files::read_key(&path)?.public_key();
        if !self.trust.receipt_keys.contains(&public_key) {
            self.trust.receipt_keys.push(public_key);
        }
        self.write_trust_files()
    }

    /// Makes the staged receipt key that of every aggregator. The trust file keeps the old public
    /// key, so old receipts stay valid.
    pub fn activate_receipt_key(&mut self) -> Result<Vec<PathBuf>, ClusterError> {
        self.require_current_release()?;
        let staged_path = self.get_staged_key_path();
        let key = staged_path.exists().then(|| files::read_key(&staged_path));
        let key = key
            .transpose()?
            .filter(|key| self.trust.receipt_keys.contains(&key.public_key()))
            .ok_or_else(|| ClusterError::NotStaged("a new receipt key".into()))?;
        let paths = self.list_node_paths(Role::Aggregator, layout::RECEIPT_KEY_FILE);
        replace_files(&paths, &key.to_file_bytes(), Mode::Secret)?;
        let active_path = self.authority_directory.join(layout::RECEIPT_KEY_FILE);
        fs::rename(&staged_path, active_path)
            .map_err(files::map_io_error("rename", &staged_path))?;
        files::sync_filesystem(&self.directory)?;
        Ok(paths)
    }

    fn get_staged_key_path(&self) -> PathBuf {
        self.authority_directory
            .join(layout::STAGED_RECEIPT_KEY_FILE)
    }
}
