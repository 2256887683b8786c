//! `onesum rotate-receipt-key`.
//!
//! Staging adds a key to the policy, which devices and running aggregators follow. Activation, which requires
//! that, gives the aggregators the key for their next start. Retirement ends the receipts of every other key.
//! Each step can be repeated, and returns the paths that it wrote.

use std::fs;
use std::path::PathBuf;

use onesum_protocol::{Policy, PublicKey, SigningKey};

use crate::files::{self, Mode, replace_files};
use crate::{ClusterError, Deployment, LinkOptions, Role, layout};

impl Deployment {
    /// Generates the next receipt key, unless one is staged, and adds it to the policy and the trust files.
    pub async fn stage_receipt_key(
        &mut self,
        options: &LinkOptions<'_>,
    ) -> Result<Vec<PathBuf>, ClusterError> {
        let session = self.connect_replicas(options, &[]).await?;
        let key = files::read_or_generate_key(&self.get_staged_key_path())?.public_key();
        let add_key = |policy: &mut Policy| policy.add_receipt_key(key);
        session.change_policy(add_key).await?;
        self.list_staged_key()
    }

    /// Stages a new receipt key in place of any other, which an interrupted activation may have given to a node.
    pub(crate) fn replace_staged_key(&self) -> Result<SigningKey, ClusterError> {
        let (paths, key) = ([self.get_staged_key_path()], SigningKey::generate());
        replace_files(&paths, &key.to_file_bytes(), Mode::Secret)?;
        Ok(key)
    }

    /// Adds the staged key, which the policy must have, to the trust files. That permits its activation.
    pub(crate) fn list_staged_key(&mut self) -> Result<Vec<PathBuf>, ClusterError> {
        let public_key = files::read_key(&self.get_staged_key_path())?.public_key();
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
            .ok_or(ClusterError::NoStagedReceiptKey)?;
        let paths = self.list_node_paths(Role::Aggregator, layout::RECEIPT_KEY_FILE);
        replace_files(&paths, &key.to_file_bytes(), Mode::Secret)?;
        let active_path = self.authority_directory.join(layout::RECEIPT_KEY_FILE);
        fs::rename(&staged_path, active_path)
            .map_err(files::map_io_error("rename", &staged_path))?;
        files::sync_filesystem(&self.directory)?;
        Ok(paths)
    }

    /// Makes each task's open round the last in which receipts count of the keys before the active one. Devices then
    /// refuse an aggregator that has not restarted since the activation.
    ///
    /// Returns the active key. Fails unless that has replaced another, and has no successor itself.
    pub async fn retire_receipt_keys(
        &self,
        options: &LinkOptions<'_>,
    ) -> Result<PublicKey, ClusterError> {
        let session = self.connect_replicas(options, &[]).await?;
        let active_path = self.authority_directory.join(layout::RECEIPT_KEY_FILE);
        let active_key = files::read_key(&active_path)?.public_key();
        let mut policy = session.refresh_trust().await?.draft_policy();
        policy.add_receipt_key(active_key);
        let is_newest = matches!(&policy.receipt_keys[..], [_, .., last] if last.key == active_key);
        if !is_newest || self.get_staged_key_path().exists() {
            return Err(ClusterError::ReceiptKeyNotActivated);
        }
        let positions = session
            .admin
            .verify_ledger()
            .await?
            .list_task_positions()
            .await?;
        let retire_keys = |policy: &mut Policy| {
            policy.add_receipt_key(active_key);
            policy.retire_receipt_keys(active_key, &positions);
        };
        session.change_policy(retire_keys).await?;
        Ok(active_key)
    }

    fn get_staged_key_path(&self) -> PathBuf {
        self.authority_directory
            .join(layout::STAGED_RECEIPT_KEY_FILE)
    }
}
