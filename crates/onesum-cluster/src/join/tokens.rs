//! `onesum create-join-token`, and the revocation of tokens and joined nodes.

use std::fs;
use std::path::{Path, PathBuf};
use std::slice;
use std::time::Duration;

use onesum_protocol::Document;
use onesum_transport::pki::{
    SerialNumber, derive_serial_number, generate_key_pem, parse_serial_number,
};
use zeroize::Zeroizing;

use super::{Grant, JoinToken, SignedGrant, generate_name_suffix};
use crate::enrolment_servers::get_unix_seconds;
use crate::files::{self, Mode};
use crate::{Backend, ClusterError, Deployment, Role, layout};

/// What a join token permits.
pub struct TokenOptions {
    /// The address ranges and DNS domains in which a node may have its address.
    pub networks: Vec<String>,
    /// How long new nodes can join. A node that has joined renews its certificates afterwards too.
    pub validity: Duration,
    /// The lifetime of a node's certificates.
    pub certificate_seconds: u32,
}

impl Deployment {
    /// Writes a token to the new file `output`, and returns its name. The first token also gives each aggregator
    /// the issuer key, whose paths are returned.
    pub fn create_join_token(
        &self,
        options: &TokenOptions,
        output: &Path,
    ) -> Result<(String, Vec<PathBuf>), ClusterError> {
        self.require_current_release()?;
        let reject = |reason: &str| Err(ClusterError::InvalidOption(reason.to_owned()));
        if self.spec.topology.backend != Backend::Cluster || !self.spec.aggregator.tls {
            return reject(
                "an aggregator can join only a deployment with the cluster backend and TLS",
            );
        } else if !self.tls_authority.can_delegate() {
            return reject(
                "the TLS authority of an earlier release cannot certify a token; run `onesum rotate-tls-authority` first",
            );
        } else if output.exists() {
            return Err(ClusterError::AlreadyExists(output.to_owned()));
        }
        let key_path = self.authority_directory.join(layout::JOIN_ISSUER_KEY_FILE);
        let key = match key_path.exists() {
            true => Zeroizing::new(files::read_text(&key_path)?),
            false => generate_key_pem()?,
        };
        let name = format!("join-{}", generate_name_suffix());
        let grant = Grant {
            chain_pem: self
                .tls_authority
                .delegate_key(&key, &name, &options.networks)?,
            token_name: name.clone(),
            node: None,
            expires_at: get_unix_seconds().saturating_add(options.validity.as_secs()),
            certificate_seconds: options.certificate_seconds,
            root_serial_number: parse_serial_number(self.tls_authority.certificate_pem())?,
        };
        let records = self.open_certificate_records();
        let token = JoinToken {
            signed: SignedGrant::sign(grant, &key),
            tls_authority: self.tls_authority.certificate_pem().to_owned(),
            revoked_certificates: Vec::from_iter(records.list_revoked()?),
        };
        records.add_token(derive_serial_number(&name))?;
        files::sync_filesystem(&self.directory)?;
        let mut written_paths = Vec::new();
        if !key_path.exists() {
            written_paths = self.list_node_paths(Role::Aggregator, layout::JOIN_ISSUER_KEY_FILE);
            files::replace_files(&written_paths, key.as_bytes(), Mode::Secret)?;
            files::replace_files(slice::from_ref(&key_path), key.as_bytes(), Mode::Secret)?;
        }
        // The token is last, so that none exists whose issuer key an interruption has lost.
        files::write_new_file(
            output,
            Zeroizing::new(hex::encode(token.to_bytes()) + "\n"),
            Mode::Secret,
        )?;
        Ok((name, written_paths))
    }

    /// Returns the serial number of `name`, if that is a token of this deployment or a node under one.
    pub(crate) fn find_joined_serial_number(
        &self,
        name: &str,
    ) -> Result<Option<SerialNumber>, ClusterError> {
        let tokens = self.open_certificate_records().list_tokens()?;
        let is_token = |name: &str| tokens.contains(&derive_serial_number(name));
        let is_node = (name.rsplit_once('-')).is_some_and(|(token, suffix)| {
            is_token(token) && suffix.len() == generate_name_suffix().len()
        });
        Ok((is_token(name) || is_node).then(|| derive_serial_number(name)))
    }

    /// Marks every token as revoked, and deletes the issuer key, which each permanent aggregator has had.
    pub(crate) fn revoke_join_tokens(&self) -> Result<(), ClusterError> {
        let (records, key_path) = (
            self.open_certificate_records(),
            self.authority_directory.join(layout::JOIN_ISSUER_KEY_FILE),
        );
        records.add_revoked(records.list_tokens()?)?;
        onesum_fs::ignore_not_found(fs::remove_file(&key_path))
            .map_err(files::map_io_error("remove", &key_path))?;
        Ok(())
    }
}
