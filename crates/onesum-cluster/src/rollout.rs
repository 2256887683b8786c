//! Rotation of the receipt key and upgrade of the enclave binary.
//!
//! Each has two steps, because a device refuses what its trust file does not list. Staging only
//! adds to the trust file. Activation, which requires that, gives nodes the new key or binary.
//! Both can be repeated, return the paths that they wrote, and affect a node at its next start.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use onesum_launcher::{read_compatible_binary, read_enclave_binary};
use onesum_protocol::{Digest, SigningKey};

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
        add_if_absent(
            &mut self.trust.receipt_keys,
            files::read_key(&path)?.public_key(),
        );
        self.write_trust_files()
    }

    /// Makes the staged receipt key that of every aggregator. The trust file keeps the old public
    /// key, so old receipts stay valid. The challenge key, which the same hosts held, is replaced too.
    pub fn activate_receipt_key(&mut self) -> Result<Vec<PathBuf>, ClusterError> {
        self.require_current_release()?;
        let staged_path = self.get_staged_key_path();
        let key = staged_path.exists().then(|| files::read_key(&staged_path));
        let key = key
            .transpose()?
            .filter(|key| self.trust.receipt_keys.contains(&key.public_key()))
            .ok_or_else(|| ClusterError::NotStaged("a new receipt key".into()))?;
        let mut paths = self.list_node_paths(Role::Aggregator, layout::RECEIPT_KEY_FILE);
        replace_files(&paths, &key.to_file_bytes(), Mode::Secret)?;
        let node_paths = self.list_node_paths(Role::Aggregator, layout::CHALLENGE_KEY_FILE);
        let authority_path = self.authority_directory.join(layout::CHALLENGE_KEY_FILE);
        replace_files(
            &[&node_paths[..], &[authority_path]].concat(),
            &SigningKey::generate().to_file_bytes(),
            Mode::Secret,
        )?;
        paths.extend(node_paths);
        let active_path = self.authority_directory.join(layout::RECEIPT_KEY_FILE);
        fs::rename(&staged_path, active_path)
            .map_err(files::map_io_error("rename", &staged_path))?;
        files::sync_filesystem(&self.directory)?;
        Ok(paths)
    }

    /// Adds the measurement of `binary` to the trust file. Before a migration, the earlier release
    /// can still read that file.
    pub fn stage_enclave_binary(&mut self, binary: &Path) -> Result<Vec<PathBuf>, ClusterError> {
        self.add_measurement(&read_enclave_binary(binary)?);
        self.write_trust_files()
    }

    /// Whether the files are those of an earlier release.
    pub fn needs_migration(&self) -> bool {
        self.trust.has_models.is_none() || self.spec.version != layout::FormatVersion::CURRENT
    }

    pub(crate) fn require_current_release(&self) -> Result<(), ClusterError> {
        match self.needs_migration() {
            true => Err(ClusterError::MigrationRequired(self.directory.clone())),
            false => Ok(()),
        }
    }

    /// Makes the staged `binary` that of every replica.
    pub fn activate_enclave_binary(&self, binary: &Path) -> Result<Vec<PathBuf>, ClusterError> {
        self.require_current_release()?;
        let contents = read_compatible_binary(binary)?;
        let measurement = Digest::hash_bytes(&contents);
        if !self.trust.measurements.contains(&measurement) {
            return Err(ClusterError::NotStaged(format!(
                "the measurement of {}",
                binary.display()
            )));
        }
        self.install_enclave_binary(&contents)
    }

    pub(crate) fn has_incompatible_enclave_binary(&self) -> bool {
        let paths = self.list_node_paths(Role::Enclave, layout::ENCLAVE_BINARY_FILE);
        (paths.iter()).any(|path| path.exists() && read_compatible_binary(path).is_err())
    }

    pub(crate) fn add_measurement(&mut self, binary: &[u8]) {
        add_if_absent(&mut self.trust.measurements, Digest::hash_bytes(binary));
    }

    pub(crate) fn install_enclave_binary(
        &self,
        contents: &[u8],
    ) -> Result<Vec<PathBuf>, ClusterError> {
        let paths = self.list_node_paths(Role::Enclave, layout::ENCLAVE_BINARY_FILE);
        replace_files(&paths, contents, Mode::Executable)?;
        Ok(paths)
    }

    pub(crate) fn write_trust_files(&self) -> Result<Vec<PathBuf>, ClusterError> {
        let paths = self.list_trust_paths();
        replace_files(&paths, self.trust.to_toml().as_bytes(), Mode::Secret)?;
        Ok(paths)
    }

    /// Lists the deployment's own trust file last, so that it is never ahead of a host's.
    pub(crate) fn list_trust_paths(&self) -> Vec<PathBuf> {
        let nodes = self.spec.topology.nodes.iter();
        let host_directories: BTreeSet<_> = nodes
            .map(|node| node.host.resolve_directory(&self.directory))
            .filter(|directory| *directory != self.directory)
            .collect();
        (host_directories.iter().chain([&self.directory]))
            .map(|directory| directory.join(layout::TRUST_FILE))
            .collect()
    }

    pub(crate) fn list_node_paths(&self, role: Role, file_name: &str) -> Vec<PathBuf> {
        let nodes = self.spec.topology.select_nodes(role);
        nodes
            .map(|node| node.resolve_directory(&self.directory).join(file_name))
            .collect()
    }

    fn get_staged_key_path(&self) -> PathBuf {
        self.authority_directory
            .join(layout::STAGED_RECEIPT_KEY_FILE)
    }
}

fn add_if_absent<T: PartialEq>(items: &mut Vec<T>, item: T) {
    if !items.contains(&item) {
        items.push(item);
    }
}
