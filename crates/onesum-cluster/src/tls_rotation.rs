//! `onesum rotate-tls-authority`.
//!
//! Staging adds an authority to the policy, and gives every node certificates from it. Each earlier authority
//! certifies the new one, so a device or node that knows only an earlier one accepts those certificates.
//! Retirement revokes the old authority. Each step can be repeated.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, slice};

use futures::future::join_all;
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

impl Deployment {
    /// Begins a rotation, unless one is in progress, and writes new certificates for every node.
    pub async fn stage_tls_authority(
        &mut self,
        options: &LinkOptions<'_>,
    ) -> Result<PolicyReport, ClusterError> {
        self.require_current_release()?;
        let staged_path = self
            .authority_directory
            .join(layout::STAGED_TLS_AUTHORITY_FILE);
        let mut certificates = self.list_authority_certificates()?;
        if certificates.len() == 1 && !staged_path.exists() {
            files::write_new_file(
                &staged_path,
                &*self.generate_next_authority()?.to_pem(),
                Mode::Secret,
            )?;
        }
        let staged = staged_path
            .exists()
            .then(|| read_authority(&staged_path))
            .transpose()?;
        if let Some(staged) = &staged {
            certificates.truncate(1);
            certificates.push(staged.certificate_pem().to_owned());
        }
        let bundle = certificates.concat();
        let mut report = self
            .publish_policy(options, |policy| {
                policy.tls_authority = Some(bundle.clone())
            })
            .await?;
        if let Some(staged) = staged {
            self.replace_authority_file(layout::TLS_AUTHORITY_FILE, &bundle, Mode::Public)?;
            let key_path = self
                .authority_directory
                .join(layout::TLS_AUTHORITY_KEY_FILE);
            fs::rename(&staged_path, key_path)
                .map_err(files::map_io_error("rename", &staged_path))?;
            self.tls_authority = staged;
        }
        report.written_paths = self.reissue_certificates(&self.spec.topology.nodes)?;
        Ok(report)
    }

    /// Revokes the old authority. Fails if a node that answers still has a certificate from it.
    pub async fn retire_tls_authority(
        &mut self,
        options: &LinkOptions<'_>,
    ) -> Result<PolicyReport, ClusterError> {
        self.require_current_release()?;
        let current = self.tls_authority.certificate_pem().to_owned();
        let mut earlier = self.read_earlier_authorities()?;
        earlier.retain(|authority| authority.certificate_pem() != current);
        if earlier.is_empty()
            || self
                .authority_directory
                .join(layout::STAGED_TLS_AUTHORITY_FILE)
                .exists()
        {
            return Err(ClusterError::NoNewTlsAuthority);
        }
        let serial_numbers = earlier
            .iter()
            .map(|authority| parse_serial_number(authority.certificate_pem()));
        let serial_numbers: Vec<_> = serial_numbers.collect::<Result<_, _>>()?;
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

    /// Keeps the current key, with which each later rotation reaches the devices that know only this authority.
    fn generate_next_authority(&self) -> Result<Authority, ClusterError> {
        let name = hex::encode(parse_serial_number(self.tls_authority.certificate_pem())?);
        let path = format!("{}/{name}.key", layout::EARLIER_TLS_AUTHORITIES_DIRECTORY);
        self.replace_authority_file(&path, &self.tls_authority.to_pem(), Mode::Secret)?;
        let mut next = Authority::generate()?;
        for earlier in self.read_earlier_authorities()? {
            next.add_cross_certificate(&earlier)?;
        }
        Ok(next)
    }

    fn read_earlier_authorities(&self) -> Result<Vec<Authority>, ClusterError> {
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
        let key_paths =
            paths.filter(|path| path.extension().is_some_and(|extension| extension == "key"));
        key_paths.map(|path| read_authority(&path)).collect()
    }

    fn list_authority_certificates(&self) -> Result<Vec<String>, ClusterError> {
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
        let nodes = (self.spec.topology.nodes.iter()).map(|node| self.spec.describe_node(node));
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
