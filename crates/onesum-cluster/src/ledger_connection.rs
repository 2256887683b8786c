//! Connects an operator's command to the ledger of a deployment, whose nodes may be stopped.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use onesum_state::ledger::read_map;
use onesum_state::{ClusterAccess, StateError};
use onesum_storage::{ClusterMap, Ledger, LedgerConfig, LedgerError, StoreAddress};
use onesum_transport::ClientTls;
use onesum_transport::pki::CertificateUsage;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::geteuid;
use tokio::time::sleep;

use crate::cluster::{build_node_command, build_startup_error};
use crate::process::{NodeProcess, set_credentials};
use crate::{
    Backend, ClusterError, Deployment, Node, Role, apply_pending_format, files, layout, manifest,
    ports, read_cluster_access,
};

/// How long etcd may take to start and elect a leader.
const ETCD_TIMEOUT: Duration = Duration::from_secs(30);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
const KEY_FILE_NAME: &str = "operator.pem";

/// Dropping it kills the etcd members that were started for it, and deletes its certificate.
pub(crate) struct LedgerConnection {
    /// Its paths are absolute.
    pub access: ClusterAccess,
    pub ledger: Arc<dyn Ledger>,
    _etcd_members: Vec<(String, NodeProcess)>,
    _key_file: Option<File>,
}

impl Deployment {
    /// Returns once etcd answers, or at once for SQLite. On one host, `program` starts the stopped
    /// etcd members.
    pub(crate) async fn connect_ledger(
        &self,
        program: &Path,
    ) -> Result<LedgerConnection, ClusterError> {
        let (access, _key_file) = self.configure_access()?;
        let mut members = Vec::new();
        self.start_stopped_nodes(program, Role::Etcd, &mut members)?;
        let deadline = Instant::now() + ETCD_TIMEOUT;
        let ledger = access.open_ledger().await?;
        while matches!(access.ledger, LedgerConfig::Etcd { .. })
            && let Err(StateError::Ledger(
                cause @ (LedgerError::Timeout(_) | LedgerError::Unavailable(_)),
            )) = read_map(&*ledger).await
        {
            let mut exited = members.iter().filter(|(_, process)| process.has_exited());
            if let Some((name, _)) = exited.nth(members.len() / 2) {
                return Err(build_startup_error(&self.directory, name));
            }
            if Instant::now() >= deadline {
                return Err(ClusterError::EtcdUnavailable(cause));
            }
            // A member that was still exiting held its ports at the previous attempt.
            self.start_stopped_nodes(program, Role::Etcd, &mut members)?;
            sleep(POLL_INTERVAL).await;
        }
        Ok(LedgerConnection {
            access,
            ledger,
            _etcd_members: members,
            _key_file,
        })
    }

    /// Formats the local backend of a deployment that has never been started.
    pub(crate) async fn format_local_storage(&self) -> Result<(), ClusterError> {
        match (
            self.spec.topology.backend,
            self.find_aggregator_directory()?,
        ) {
            (Backend::Local, Some(directory)) => {
                apply_pending_format(&directory.join(layout::CONFIG_FILE)).await
            }
            _ => Ok(()),
        }
    }

    /// Returns how this process reaches the cluster, with the file that holds its certificate.
    ///
    /// On one host that is the first aggregator's config, which the operator may have edited. The
    /// aggregators of separate hosts are out of reach, so the authority issues a certificate.
    pub(crate) fn configure_access(&self) -> Result<(ClusterAccess, Option<File>), ClusterError> {
        if !self.spec.topology.has_separate_hosts() {
            let name = manifest::find_aggregator_name(&self.directory)?;
            let config_path = self.directory.join(name).join(layout::CONFIG_FILE);
            return Ok((read_cluster_access(&config_path)?, None));
        }
        let key_file = self.issue_operator_certificate()?;
        let key_path = PathBuf::from(format!("/proc/self/fd/{}", key_file.as_raw_fd()));
        let directory = files::make_absolute(&self.directory)?;
        let authority_directory = directory.join(layout::AUTHORITY_DIRECTORY);
        let mut buckets = self.spec.buckets.clone();
        for bucket in &mut buckets {
            for path in (bucket.authority.iter_mut()).chain([&mut bucket.secret_access_key_file]) {
                *path = authority_directory.join(&path);
            }
        }
        let access = ClusterAccess {
            trust: directory.join(layout::TRUST_FILE),
            receipt_key: authority_directory.join(layout::RECEIPT_KEY_FILE),
            enclave_urls: self.spec.list_urls(Role::Enclave)?,
            address_file: None,
            internal_tls: ClientTls {
                authority: authority_directory.join(layout::TLS_AUTHORITY_FILE),
                certificate: key_path.clone(),
                private_key: key_path,
                revoked: Default::default(),
            },
            ledger: self.spec.configure_ledger()?,
            zone: None,
            storage_root: None,
            buckets,
            routes: Default::default(),
        };
        Ok((access, Some(key_file)))
    }

    /// Fails if this process can write to no store of `map`, which a change of the map needs.
    pub(crate) fn require_bucket_access(&self, map: &ClusterMap) -> Result<(), ClusterError> {
        let has_only_buckets =
            (map.stores.values()).all(|store| matches!(store.address, StoreAddress::Bucket { .. }));
        if has_only_buckets
            && self.spec.topology.has_separate_hosts()
            && self.spec.buckets.is_empty()
        {
            let reason = "this command writes to the bucket; copy an aggregator's [[buckets]] table to authority/deployment.toml, and the files that it names to that directory";
            return Err(ClusterError::InvalidOption(reason.to_owned()));
        }
        Ok(())
    }

    /// Returns a file with a client certificate and its key. It is in memory, so a killed command
    /// leaves no key behind.
    fn issue_operator_certificate(&self) -> Result<File, ClusterError> {
        let issued =
            (self.tls_authority).issue(&["operator".to_owned()], CertificateUsage::Client)?;
        let write_file = || -> io::Result<File> {
            let mut file = File::from(memfd_create(KEY_FILE_NAME, MemfdFlags::CLOEXEC)?);
            file.write_all(issued.certificate_pem.as_bytes())?;
            file.write_all(issued.private_key_pem.as_bytes())?;
            Ok(file)
        };
        write_file().map_err(files::map_io_error("create", KEY_FILE_NAME.as_ref()))
    }

    /// On one host, starts the nodes of `role` that are neither running nor in `started`, and adds them there by name.
    /// Dropping them kills them.
    pub(crate) fn start_stopped_nodes(
        &self,
        program: &Path,
        role: Role,
        started: &mut Vec<(String, NodeProcess)>,
    ) -> Result<(), ClusterError> {
        if self.spec.topology.has_separate_hosts() {
            return Ok(());
        }
        for node in manifest::read_manifest(&self.directory)? {
            let is_started = started.iter().any(|(name, _)| *name == node.name);
            if node.role == role && !is_started && ports::check_ports(&node).is_ok() {
                started.push((node.name.clone(), self.start_node(program, &node)?));
            }
        }
        Ok(())
    }

    /// Starts `node` as the owner of its directory.
    pub(crate) fn start_node(
        &self,
        program: &Path,
        node: &Node,
    ) -> Result<NodeProcess, ClusterError> {
        let mut command = build_node_command(&self.directory, program, node)?;
        if let Some((user, group)) = find_node_owner(&self.directory.join(&node.name))? {
            // Under deploy/systemd, a replica reads the trust file through that file's group.
            let trust_path = self.directory.join(layout::TRUST_FILE);
            let trust_file =
                (trust_path.metadata()).map_err(files::map_io_error("read", &trust_path))?;
            let needs_trust_group = node.role == Role::Enclave && trust_file.gid() != 0;
            let extra_group = if needs_trust_group {
                trust_file.gid()
            } else {
                group
            };
            set_credentials(&mut command, user, group, extra_group);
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
