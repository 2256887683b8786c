//! The authority's record of the certificates that it has issued to each node, and of those that it has revoked.
//!
//! With it, the owners can revoke a certificate whose host is lost. Each file has one hexadecimal serial number a line.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use hex::FromHex;
use onesum_fs::ignore_not_found;
use onesum_transport::pki::{CertificateUsage, SerialNumber, parse_serial_number};

use crate::files::{self, Mode};
use crate::topology::Placement;
use crate::{ClusterError, Deployment, Role, layout};

const REVOKED_FILE: &str = "revoked";
const TOKENS_FILE: &str = "join-tokens";

pub(crate) struct CertificateRecords<'a> {
    deployment_directory: &'a Path,
}

impl Deployment {
    pub(crate) fn open_certificate_records(&self) -> CertificateRecords<'_> {
        CertificateRecords::new(&self.directory)
    }
}

impl<'a> CertificateRecords<'a> {
    pub fn new(deployment_directory: &'a Path) -> Self {
        Self {
            deployment_directory,
        }
    }

    pub fn add_certificate(
        &self,
        node: &Placement,
        usage: CertificateUsage,
        pem: &str,
    ) -> Result<(), ClusterError> {
        // An earlier release kept no record of the certificate that the new one replaces.
        let serial_numbers = self
            .read_own_certificate(node, usage)?
            .into_iter()
            .chain([parse_serial_number(pem)?]);
        self.extend_record(&build_file_name(&node.get_name(), usage), serial_numbers)
    }

    /// Lists the known certificates with `usage` of `node`.
    pub fn list_certificates(
        &self,
        node: &Placement,
        usage: CertificateUsage,
    ) -> Result<BTreeSet<SerialNumber>, ClusterError> {
        let mut serial_numbers = self.read_record(&build_file_name(&node.get_name(), usage))?;
        serial_numbers.extend(self.read_own_certificate(node, usage)?);
        Ok(serial_numbers)
    }

    /// Marks each known certificate of `node` as revoked.
    pub fn revoke_node(&self, node: &Placement) -> Result<(), ClusterError> {
        (list_usages(node.role, true).into_iter())
            .try_for_each(|usage| self.add_revoked(self.list_certificates(node, usage)?))
    }

    /// Lists the certificates of the node `name`, which the deployment may no longer have.
    pub fn list_recorded(&self, name: &str) -> Result<BTreeSet<SerialNumber>, ClusterError> {
        let mut serial_numbers = BTreeSet::new();
        for usage in [
            CertificateUsage::Server,
            CertificateUsage::Client,
            CertificateUsage::Peer,
        ] {
            serial_numbers.extend(self.read_record(&build_file_name(name, usage))?);
        }
        Ok(serial_numbers)
    }

    /// Every later policy that concerns TLS revokes `serial_numbers`.
    pub fn add_revoked(
        &self,
        serial_numbers: impl IntoIterator<Item = SerialNumber>,
    ) -> Result<(), ClusterError> {
        self.extend_record(REVOKED_FILE, serial_numbers)
    }

    pub fn list_revoked(&self) -> Result<BTreeSet<SerialNumber>, ClusterError> {
        self.read_record(REVOKED_FILE)
    }

    pub fn add_token(&self, serial_number: SerialNumber) -> Result<(), ClusterError> {
        self.extend_record(TOKENS_FILE, [serial_number])
    }

    pub fn list_tokens(&self) -> Result<BTreeSet<SerialNumber>, ClusterError> {
        self.read_record(TOKENS_FILE)
    }

    fn read_own_certificate(
        &self,
        node: &Placement,
        usage: CertificateUsage,
    ) -> Result<Option<SerialNumber>, ClusterError> {
        let path = node
            .resolve_directory(self.deployment_directory)
            .join(get_file_stem(usage));
        let pem = read_optional_text(&path.with_extension("pem"))?;
        Ok(pem.and_then(|pem| parse_serial_number(&pem).ok()))
    }

    fn read_record(&self, file_name: &str) -> Result<BTreeSet<SerialNumber>, ClusterError> {
        let path = self.locate_record(file_name);
        let text = read_optional_text(&path)?.unwrap_or_default();
        let serial_numbers: Result<_, _> = text
            .split_whitespace()
            .map(SerialNumber::from_hex)
            .collect();
        serial_numbers.map_err(|error| ClusterError::from_contents(&path, error))
    }

    /// The caller makes the write durable with [`files::sync_filesystem`].
    fn extend_record(
        &self,
        file_name: &str,
        added: impl IntoIterator<Item = SerialNumber>,
    ) -> Result<(), ClusterError> {
        let (path, mut serial_numbers) =
            (self.locate_record(file_name), self.read_record(file_name)?);
        serial_numbers.extend(added);
        let text = String::from_iter(
            serial_numbers
                .iter()
                .map(|serial| hex::encode(serial) + "\n"),
        );
        files::create_private_directory(&path.with_file_name(""))?;
        files::write_file(&path, text, Mode::Public)
    }

    fn locate_record(&self, file_name: &str) -> PathBuf {
        let directory = self.deployment_directory.join(layout::AUTHORITY_DIRECTORY);
        directory
            .join(layout::CERTIFICATES_DIRECTORY)
            .join(file_name)
    }
}

/// Lists the certificates that a node of `role` has.
pub(crate) fn list_usages(role: Role, has_public_tls: bool) -> Vec<CertificateUsage> {
    let has_server = role != Role::Etcd && (has_public_tls || !role.is_public());
    let usages = [
        (CertificateUsage::Server, has_server),
        (CertificateUsage::Client, role == Role::Aggregator),
        (CertificateUsage::Peer, role == Role::Etcd),
    ];
    usages
        .into_iter()
        .filter_map(|(usage, has_usage)| has_usage.then_some(usage))
        .collect()
}

/// Returns the name, without an extension, of a node's certificate and key for `usage`.
pub(crate) fn get_file_stem(usage: CertificateUsage) -> &'static str {
    match usage {
        CertificateUsage::Server => "server",
        CertificateUsage::Client => "client",
        CertificateUsage::Peer => "peer",
    }
}

fn build_file_name(node_name: &str, usage: CertificateUsage) -> String {
    format!("{node_name}.{}", get_file_stem(usage))
}

fn read_optional_text(path: &Path) -> Result<Option<String>, ClusterError> {
    ignore_not_found(fs::read_to_string(path)).map_err(files::map_io_error("read", path))
}
