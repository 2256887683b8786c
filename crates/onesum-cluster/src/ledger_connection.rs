//! Connects an operator's command to the ledger of a deployment, whose nodes may be stopped.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use onesum_admin::Admin;
use onesum_aggregator::{AggregatorConfig, AggregatorError};
use onesum_storage::{LedgerConfig, LedgerError, open_ledger};
use onesum_transport::ClientTls;
use onesum_transport::pki::CertificateUsage;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::geteuid;
use tokio::time::sleep;

use crate::cluster::{build_node_command, build_startup_error};
use crate::process::NodeProcess;
use crate::{ClusterError, Deployment, Node, Role, files, layout, manifest, ports};

/// How long etcd may take to start and elect a leader.
const ETCD_TIMEOUT: Duration = Duration::from_secs(30);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
const KEY_FILE_NAME: &str = "operator.pem";

/// Dropping it kills the etcd members that were started for it, and deletes its certificate.
pub(crate) struct LedgerConnection {
    pub admin: Admin,
    /// The replicas accept it too.
    pub tls: ClientTls,
    _etcd_members: Vec<(String, NodeProcess)>,
    _key_file: File,
}

impl Deployment {
    /// Returns once the ledger answers. On one host, `program` starts the stopped etcd members.
    pub(crate) async fn connect_ledger(
        &self,
        program: &Path,
    ) -> Result<LedgerConnection, ClusterError> {
        // It is in memory, so a killed command leaves no key behind.
        let key_file = memfd_create(KEY_FILE_NAME, MemfdFlags::CLOEXEC).map_err(io::Error::from);
        let key_file =
            File::from(key_file.map_err(files::map_io_error("create", KEY_FILE_NAME.as_ref()))?);
        let ((ledger, tls), members) = match self.spec.topology.has_separate_hosts() {
            true => (self.configure_remote_ledger(&key_file)?, Vec::new()),
            false => (
                self.read_ledger_config()?,
                self.start_stopped_nodes(program, Role::Etcd)?,
            ),
        };
        let uses_etcd = matches!(ledger, LedgerConfig::Etcd { .. });
        let deadline = Instant::now() + ETCD_TIMEOUT;
        loop {
            let cause = match self.open_admin(&ledger, &tls).await {
                Err(AggregatorError::Ledger(
                    cause @ (LedgerError::Timeout(_) | LedgerError::Unavailable(_)),
                )) if uses_etcd => cause,
                result => {
                    return Ok(LedgerConnection {
                        admin: result.map_err(Box::new)?,
                        tls,
                        _etcd_members: members,
                        _key_file: key_file,
                    });
                }
            };
            let mut exited = members.iter().filter(|(_, process)| process.has_exited());
            if let Some((name, _)) = exited.nth(members.len() / 2) {
                return Err(build_startup_error(&self.directory, name));
            }
            if Instant::now() >= deadline {
                return Err(ClusterError::EtcdUnavailable(cause));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn open_admin(
        &self,
        ledger: &LedgerConfig,
        tls: &ClientTls,
    ) -> Result<Admin, AggregatorError> {
        let admin = Admin::new(open_ledger(ledger, Some(tls)).await?, self.trust.clone());
        match admin.read_trust().await {
            // `migrate` expects the ledger of another task or release. Any other caller's next read fails.
            Ok(_) | Err(AggregatorError::WrongTask { .. } | AggregatorError::UnmigratedLedger) => {
                Ok(admin)
            }
            Err(error) => Err(error),
        }
    }

    /// Reads the first aggregator's settings on one host, which the operator may have edited. Returns
    /// them with the directory to which their paths are relative.
    pub(crate) fn read_aggregator_config(
        &self,
    ) -> Result<(AggregatorConfig, PathBuf), ClusterError> {
        let nodes = manifest::read_manifest(&self.directory)?;
        let aggregator = nodes.iter().find(|node| node.role == Role::Aggregator);
        let aggregator = aggregator.ok_or_else(|| {
            let path = self.directory.join(layout::MANIFEST_FILE);
            ClusterError::from_contents(&path, "it lists no aggregator")
        })?;
        let directory = self.directory.join(&aggregator.name);
        Ok((
            files::read_toml(&directory.join(layout::CONFIG_FILE))?,
            directory,
        ))
    }

    fn read_ledger_config(&self) -> Result<(LedgerConfig, ClientTls), ClusterError> {
        let (config, directory) = self.read_aggregator_config()?;
        let ledger = match config.ledger {
            LedgerConfig::Sqlite { path } => {
                let path = directory.join(path);
                if let Some((user, group)) = find_node_owner(&directory)? {
                    create_missing_file(&path, user, group)
                        .map_err(files::map_io_error("create", &path))?;
                }
                LedgerConfig::Sqlite { path }
            }
            etcd @ LedgerConfig::Etcd { .. } => etcd,
        };
        let tls = ClientTls {
            authority: directory.join(config.internal_tls.authority),
            certificate: directory.join(config.internal_tls.certificate),
            private_key: directory.join(config.internal_tls.private_key),
        };
        Ok((ledger, tls))
    }

    /// The aggregators' files are on their hosts, so this issues a certificate into `key_file`.
    fn configure_remote_ledger(
        &self,
        mut key_file: &File,
    ) -> Result<(LedgerConfig, ClientTls), ClusterError> {
        let issued =
            (self.tls_authority).issue(&["operator".to_owned()], CertificateUsage::Client)?;
        let key_path = PathBuf::from(format!("/proc/self/fd/{}", key_file.as_raw_fd()));
        [&issued.certificate_pem, &issued.private_key_pem]
            .into_iter()
            .try_for_each(|pem| key_file.write_all(pem.as_bytes()))
            .map_err(files::map_io_error("write", &key_path))?;
        let tls = ClientTls {
            authority: self.authority_directory.join(layout::TLS_AUTHORITY_FILE),
            certificate: key_path.clone(),
            private_key: key_path,
        };
        let members = self.spec.topology.select_nodes(Role::Etcd);
        let endpoints = members.map(|member| member.host.build_url(member.port, true));
        let ledger = LedgerConfig::Etcd {
            endpoints: endpoints.collect::<Result<_, _>>()?,
            key_prefix: self.spec.aggregator.resolve_key_prefix(),
        };
        Ok((ledger, tls))
    }

    /// Starts the nodes of `role` that are not running, and returns their names. Dropping them kills them.
    pub(crate) fn start_stopped_nodes(
        &self,
        program: &Path,
        role: Role,
    ) -> Result<Vec<(String, NodeProcess)>, ClusterError> {
        let nodes = manifest::read_manifest(&self.directory)?.into_iter();
        nodes
            .filter(|node| node.role == role && ports::check_ports(node).is_ok())
            .map(|node| Ok((node.name.clone(), self.start_node(program, &node)?)))
            .collect()
    }

    /// Starts `node` as the owner of its directory.
    pub(crate) fn start_node(
        &self,
        program: &Path,
        node: &Node,
    ) -> Result<NodeProcess, ClusterError> {
        let mut command = build_node_command(&self.directory, program, node)?;
        if let Some((user, group)) = find_node_owner(&self.directory.join(&node.name))? {
            command.uid(user).gid(group);
        }
        NodeProcess::spawn(command)
    }
}

/// Returns the user and group of the node in `directory`, if root runs this command for another user.
/// That user could not replace a file that root has created.
fn find_node_owner(directory: &Path) -> Result<Option<(u32, u32)>, ClusterError> {
    let owner = (directory.metadata()).map_err(files::map_io_error("read", directory))?;
    Ok((geteuid().is_root() && owner.uid() != 0).then(|| (owner.uid(), owner.gid())))
}

/// Creates an empty file and its parents, as far as they are missing. SQLite takes that file for a new
/// database, and gives its own files the same owner.
fn create_missing_file(path: &Path, user: u32, group: u32) -> io::Result<()> {
    let missing_paths = Vec::from_iter(path.ancestors().take_while(|path| !path.exists()));
    for &missing_path in missing_paths.iter().rev() {
        match missing_path == path {
            true => drop(File::create_new(path)?),
            false => std::fs::create_dir(missing_path)?,
        }
        chown(missing_path, Some(user), Some(group))?;
    }
    Ok(())
}
