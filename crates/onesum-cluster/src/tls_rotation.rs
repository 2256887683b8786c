//! `onesum rotate-tls-authority`.
//!
//! Staging adds an authority to the policy, and gives every node certificates from it. Cross certificates lead
//! from each earlier authority to the new one, so a device or node that knows only an earlier one accepts it.
//! Retirement revokes every other authority. Each step can be repeated.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, slice};

use futures::future::join_all;
use onesum_fs::sync_parent_directory;
use onesum_transport::pki::{Authority, SerialNumber, parse_serial_number, split_certificates};
use onesum_transport::{build_client, is_certificate_error};
use tokio::time::sleep;
use zeroize::Zeroizing;

use crate::files::{self, Mode};
use crate::ledger_connection::POLL_INTERVAL;
use crate::node_files::NodeWriter;
use crate::topology::Placement;
use crate::{ClusterError, Deployment, LinkOptions, PolicyReport, layout};

/// Bounds a handshake with a node, and the wait until it has loaded files that were just written.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The extensions of an earlier authority's file, with its key and without.
const KEY_EXTENSION: &str = "key";
const CERTIFICATE_EXTENSION: &str = "pem";

impl Deployment {
    /// Replaces the authority's key, and writes new certificates for every node. It does so during a rotation too,
    /// since the key that the earlier call installed may be the stolen one.
    pub async fn stage_tls_authority(
        &mut self,
        options: &LinkOptions<'_>,
    ) -> Result<PolicyReport, ClusterError> {
        self.require_current_release()?;
        let staged_path = self
            .authority_directory
            .join(layout::STAGED_TLS_AUTHORITY_FILE);
        // The oldest valid authority verifies, by its cross certificates, what those between have issued.
        let mut certificates = self.list_valid_authorities()?;
        certificates.truncate(1);
        let current = self.tls_authority.certificate_pem().to_owned();
        self.store_earlier_authority(certificates.iter().all(|oldest| *oldest == current))?;
        // A policy may have the staged authority of an interrupted call, which has issued nothing.
        let mut staged = match staged_path.exists() {
            true => read_authority(&staged_path)?,
            false => Authority::generate()?,
        };
        staged.set_earlier_roots(&self.read_earlier_authorities()?)?;
        self.replace_authority_file(
            layout::STAGED_TLS_AUTHORITY_FILE,
            &staged.to_pem(),
            Mode::Secret,
        )?;
        certificates.extend([current, staged.certificate_pem().to_owned()]);
        certificates.dedup();
        let bundle = certificates.concat();
        let mut report = self
            .publish_policy(options, |policy| {
                policy.tls_authority = Some(bundle.clone())
            })
            .await?;
        self.replace_authority_file(layout::TLS_AUTHORITY_FILE, &bundle, Mode::Public)?;
        let key_path = self
            .authority_directory
            .join(layout::TLS_AUTHORITY_KEY_FILE);
        (fs::rename(&staged_path, &key_path).and_then(|()| sync_parent_directory(&key_path)))
            .map_err(files::map_io_error("rename", &staged_path))?;
        self.tls_authority = staged;
        report.written_paths = self.reissue_certificates(&self.list_certified_nodes()?)?;
        Ok(report)
    }

    /// Revokes every earlier authority. Fails if a node that answers still has a certificate from one.
    pub async fn retire_tls_authority(
        &mut self,
        options: &LinkOptions<'_>,
    ) -> Result<PolicyReport, ClusterError> {
        self.require_current_release()?;
        let current = self.tls_authority.certificate_pem().to_owned();
        let mut serial_numbers = Vec::new();
        for extension in [KEY_EXTENSION, CERTIFICATE_EXTENSION] {
            for path in self.list_earlier_files(extension)? {
                let pem = Zeroizing::new(files::read_text(&path)?);
                serial_numbers.push(parse_serial_number(&pem)?);
            }
        }
        // The first step stores the current authority there, before it replaces that.
        if serial_numbers.is_empty() || serial_numbers.contains(&parse_serial_number(&current)?) {
            return Err(ClusterError::NoNewTlsAuthority);
        }
        self.require_new_certificates(&serial_numbers).await?;
        self.open_certificate_records()
            .add_revoked(serial_numbers)?;
        let report = self
            .publish_policy(options, |policy| {
                policy.tls_authority = Some(current.clone())
            })
            .await?;
        // A device that is installed from now on never trusts the old authority.
        if let Some(pem) = &mut self.trust.tls_authority {
            pem.clone_from(&current);
            let path = self.directory.join(layout::TRUST_FILE);
            files::replace_files(&[path], self.trust.to_toml().as_bytes(), Mode::Secret)?;
        }
        self.replace_authority_file(layout::TLS_AUTHORITY_FILE, &current, Mode::Public)?;
        Ok(report)
    }

    /// Gives `nodes` new certificates, and returns their directories.
    pub(crate) fn reissue_certificates(
        &self,
        nodes: &[Placement],
    ) -> Result<Vec<PathBuf>, ClusterError> {
        let writer = NodeWriter {
            directory: &self.directory,
            spec: &self.spec,
            trust: &self.trust,
            tls_authority: &self.tls_authority,
            route: &mut |link| link.address,
        };
        let paths = nodes
            .iter()
            .map(|node| writer.reissue_certificates(node))
            .collect::<Result<_, _>>()?;
        files::sync_filesystem(&self.directory)?;
        Ok(paths)
    }

    /// Reissues every node's certificates if release 0.5 has given the authority sibling cross certificates, which
    /// OpenSSL and the JDK refuse. Returns the nodes' directories. It reaches no node, and can be repeated.
    pub fn convert_cross_certificates(&mut self) -> Result<Vec<PathBuf>, ClusterError> {
        if !self.tls_authority.has_sibling_certificates() {
            return Ok(Vec::new());
        }
        let mut earlier = self.read_earlier_authorities()?;
        earlier.retain(|root| root.certificate_pem() != self.tls_authority.certificate_pem());
        self.tls_authority.set_earlier_roots(&earlier)?;
        let paths = self.reissue_certificates(&self.list_certified_nodes()?)?;
        let pem = self.tls_authority.to_pem();
        self.replace_authority_file(layout::TLS_AUTHORITY_KEY_FILE, &pem, Mode::Secret)?;
        Ok(paths)
    }

    /// Records the current authority for its retirement. If a trust file or a join token may have no other root,
    /// it keeps the key too, for the cross certificates. Any other key would only lengthen every later chain.
    fn store_earlier_authority(&self, is_in_trust_files: bool) -> Result<(), ClusterError> {
        let certificate = self.tls_authority.certificate_pem();
        let issuer_path = self.authority_directory.join(layout::JOIN_ISSUER_KEY_FILE);
        let (extension, pem) = match is_in_trust_files || issuer_path.exists() {
            true => (KEY_EXTENSION, self.tls_authority.to_pem()),
            false => (CERTIFICATE_EXTENSION, certificate.to_owned().into()),
        };
        let name = hex::encode(parse_serial_number(certificate)?);
        let directory = layout::EARLIER_TLS_AUTHORITIES_DIRECTORY;
        let path = format!("{directory}/{name}.{extension}");
        self.replace_authority_file(&path, &pem, Mode::Secret)
    }

    fn read_earlier_authorities(&self) -> Result<Vec<Authority>, ClusterError> {
        let paths = self.list_earlier_files(KEY_EXTENSION)?;
        paths.iter().map(|path| read_authority(path)).collect()
    }

    fn list_earlier_files(&self, extension: &str) -> Result<Vec<PathBuf>, ClusterError> {
        let directory = self
            .authority_directory
            .join(layout::EARLIER_TLS_AUTHORITIES_DIRECTORY);
        let entries = onesum_fs::ignore_not_found(
            fs::read_dir(&directory).and_then(Result::<Vec<_>, _>::from_iter),
        );
        let paths = entries
            .map_err(files::map_io_error("read", &directory))?
            .into_iter()
            .flatten()
            .map(|entry| entry.path());
        // A killed write leaves a hidden temporary file with the same extension.
        let is_selected = |path: &PathBuf| {
            let name = path.file_stem().unwrap_or_default();
            hex::decode(name.as_encoded_bytes()).is_ok()
                && path.extension() == Some(extension.as_ref())
        };
        Ok(paths.filter(is_selected).collect())
    }

    /// Lists the certificates of the authorities that no retirement has begun to revoke, oldest first.
    fn list_valid_authorities(&self) -> Result<Vec<String>, ClusterError> {
        let revoked = self.open_certificate_records().list_revoked()?;
        let is_revoked =
            |pem: &String| parse_serial_number(pem).is_ok_and(|serial| revoked.contains(&serial));
        let certificates = self.list_authority_certificates()?.into_iter();
        Ok(certificates.filter(|pem| !is_revoked(pem)).collect())
    }

    /// Lists the authorities that nodes may accept. Only a complete retirement removes one.
    pub(crate) fn list_authority_certificates(&self) -> Result<Vec<String>, ClusterError> {
        let pem = files::read_text(&self.authority_directory.join(layout::TLS_AUTHORITY_FILE))?;
        Ok(split_certificates(&pem).collect())
    }

    fn replace_authority_file(
        &self,
        name: &str,
        text: &str,
        mode: Mode,
    ) -> Result<(), ClusterError> {
        files::replace_files(
            slice::from_ref(&self.authority_directory.join(name)),
            text.as_bytes(),
            mode,
        )
    }

    /// Fails if a node answers with a certificate that needs one of `old_authorities`.
    async fn require_new_certificates(
        &self,
        old_authorities: &[SerialNumber],
    ) -> Result<(), ClusterError> {
        let (mut access, _key_file) = self.configure_access()?;
        access.internal_tls.authority = self.authority_directory.join(layout::TLS_AUTHORITY_FILE);
        (access.internal_tls.revoked).add_serial_numbers(old_authorities.iter().copied());
        let (client, deadline) = (
            build_client(Some(&access.internal_tls))?,
            Instant::now() + PROBE_TIMEOUT,
        );
        let placements = self.list_certified_nodes()?;
        let nodes = placements.iter().map(|node| self.spec.describe_node(node));
        let nodes: Vec<_> = nodes.collect::<Result<_, _>>()?;
        loop {
            let probes = nodes.iter().map(async |node| {
                let result = client
                    .head(node.url.clone())
                    .timeout(PROBE_TIMEOUT)
                    .send()
                    .await;
                result
                    .is_err_and(|error| is_certificate_error(&error))
                    .then_some(node.name.as_str())
            });
            let names = Vec::from_iter(join_all(probes).await.into_iter().flatten());
            if names.is_empty() {
                return Ok(());
            } else if Instant::now() >= deadline {
                return Err(ClusterError::OldCertificates(names.join(", ")));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Reads the current authority. Up to release 0.4.0, its key file had no certificate.
pub(crate) fn read_tls_authority(authority_directory: &Path) -> Result<Authority, ClusterError> {
    let mut pem = Zeroizing::new(files::read_text(
        &authority_directory.join(layout::TLS_AUTHORITY_KEY_FILE),
    )?);
    if split_certificates(&pem).next().is_none() {
        let bundle = files::read_text(&authority_directory.join(layout::TLS_AUTHORITY_FILE))?;
        pem = Zeroizing::new(
            [
                pem.as_str(),
                &split_certificates(&bundle).next().unwrap_or_default(),
            ]
            .concat(),
        );
    }
    Ok(Authority::from_pem(&pem)?)
}

fn read_authority(path: &Path) -> Result<Authority, ClusterError> {
    Authority::from_pem(&Zeroizing::new(files::read_text(path)?))
        .map_err(|error| ClusterError::from_contents(path, error))
}
