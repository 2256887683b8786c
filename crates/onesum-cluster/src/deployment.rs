//! Changes to an existing deployment, made with the operator's keys.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use onesum_admin::{Admin, NewStore};
use onesum_protocol::{SigningKey, Trust};
use onesum_transport::pki::{Authority, CertificateUsage};
use zeroize::Zeroizing;

use crate::access::open_directory_volume;
use crate::host::Location;
use crate::node_files::NodeWriter;
use crate::other_tasks::OtherTasks;
use crate::owners::read_request;
use crate::shared_settings::copy_shared_settings;
use crate::spec::DeploymentSpec;
use crate::storage_plan::build_store_address;
use crate::tls_rotation::read_tls_authority;
use crate::topology::Placement;
use crate::{Backend, ClusterError, Host, Node, Role, files, layout, manifest};

/// A directory that [`create_deployment`](crate::create_deployment) wrote, locked for changes.
pub struct Deployment {
    pub(crate) directory: PathBuf,
    pub(crate) authority_directory: PathBuf,
    pub(crate) spec: DeploymentSpec,
    pub(crate) trust: Trust,
    pub(crate) tls_authority: Authority,
    _lock: files::FileLock,
}

impl Deployment {
    /// Opens the deployment in `directory`. Its nodes may be running.
    pub fn open(directory: &Path) -> Result<Self, ClusterError> {
        let authority_directory = find_authority_directory(directory)?;
        let _lock = files::try_lock(&authority_directory.join(layout::LOCK_FILE))?
            .ok_or_else(|| ClusterError::ConcurrentChange(directory.to_owned()))?;
        Ok(Self {
            directory: directory.to_owned(),
            spec: files::read_toml(&authority_directory.join(layout::DEPLOYMENT_FILE))?,
            trust: files::read_trust(directory)?,
            tls_authority: read_tls_authority(&authority_directory)?,
            authority_directory,
            _lock,
        })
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

    /// Reads the key that assigns a model to a round.
    pub fn read_trainer_key(&self) -> Result<SigningKey, ClusterError> {
        files::read_key(&self.authority_directory.join(layout::TRAINER_KEY_FILE))
    }

    /// Adds an aggregator with the shared settings of one whose config is in the deployment's
    /// directory, or else with those from `init`, and returns it with its host's directory.
    /// No other node changes, and a supervisor of that directory starts it.
    ///
    /// A deployment on separate hosts needs a new or existing `host`, whose `roles` are ignored.
    pub fn add_aggregator(&mut self, host: Option<&Host>) -> Result<(PathBuf, Node), ClusterError> {
        self.require_current_release()?;
        let location = self.locate_host(host)?;
        let (spec, placement) = self.place_node(self.spec.clone(), Role::Aggregator, location)?;
        let receipt_key =
            files::read_key(&self.authority_directory.join(layout::RECEIPT_KEY_FILE))?;
        let genesis = read_request(&self.authority_directory.join(layout::GENESIS_FILE))?;
        let source_directory = self.find_aggregator_directory()?;
        self.write_node(spec, &placement, |writer| {
            writer.write_aggregator(&placement, &receipt_key, &genesis)?;
            source_directory.map_or(Ok(()), |source_directory| {
                copy_shared_settings(
                    &source_directory,
                    &placement.resolve_directory(writer.directory),
                )
            })
        })
    }

    /// Removes the aggregator `name`, and deletes its files in the deployment's directory. It gets no
    /// later secret, and its port is free for another node. Returns the name of its separate host.
    ///
    /// On one host, a supervisor of the directory drains the aggregator.
    pub(crate) fn remove_aggregator_files(
        &mut self,
        name: &str,
    ) -> Result<Option<String>, ClusterError> {
        self.require_current_release()?;
        let mut spec = self.spec.clone();
        let placement = spec.topology.remove_aggregator(name)?;
        let config_path = placement
            .resolve_directory(&self.directory)
            .join(layout::CONFIG_FILE);
        if config_path
            .with_file_name(layout::PENDING_FORMAT_FILE)
            .exists()
        {
            return Err(ClusterError::InvalidOption(format!(
                "the first start of {name} formats the storage; remove it afterwards"
            )));
        }
        self.open_certificate_records().revoke_node(&placement)?;
        let host = &placement.host;
        let host_directory = host.resolve_directory(&self.directory);
        if (spec.topology.nodes.iter()).any(|node| node.host.directory == host.directory) {
            manifest::remove_from_manifest(&host_directory, name)?;
            files::remove_directory(&placement.resolve_directory(&self.directory))?;
        } else {
            files::remove_directory(&host_directory)?;
        }
        // The deployment file is last, so that the call can be repeated after a crash.
        self.replace_spec(spec)?;
        Ok(host.is_separate_host().then(|| host.get_name()))
    }

    /// Like [`Self::add_aggregator`], for a store. Its directory is labelled and it enters the cluster
    /// map, so running aggregators use it as soon as it answers. A quorum of replicas must answer. On one
    /// host, `program` starts stopped etcd members.
    pub async fn add_store(
        &mut self,
        program: &Path,
        host: Option<&Host>,
    ) -> Result<(PathBuf, Node), ClusterError> {
        self.require_current_release()?;
        let location = self.locate_host(host)?;
        self.check_new_store(&location)?;
        // A refusal of the host needs no ledger.
        self.place_node(self.spec.clone(), Role::Store, location.clone())?;
        let connection = self.connect_ledger(program).await?;
        let admin = Admin::connect(&connection.access).await?;
        let ledger = admin.verify_ledger().await?;
        let map = ledger.fetch_map().await?;
        self.require_bucket_access(&map)?;
        let is_removed = |node: &Placement| {
            node.role == Role::Store && !map.stores.contains_key(&node.get_store_id())
        };
        let mut spec = self.spec.clone();
        let store_count = spec.topology.select_nodes(Role::Store).count();
        (spec.topology.archive_store_count).get_or_insert(store_count);
        // A removed store keeps its port for as long as a supervisor runs it.
        (spec.topology.nodes)
            .retain(|node| !is_removed(node) || self.find_listed_node(node).is_ok());
        let (mut spec, mut placement) = self.place_node(spec, Role::Store, location)?;
        spec.topology.nodes.pop();

        // An interrupted call has entered the address under an id that the deployment file lacks.
        let address = build_store_address(&placement)?;
        let entered_id =
            (map.stores.iter()).find_map(|(id, store)| (store.address == address).then_some(*id));
        placement.index = entered_id.unwrap_or(map.next_store_id).0.into();
        if spec
            .topology
            .select_nodes(Role::Store)
            .any(|node| node.index == placement.index)
        {
            return Err(ClusterError::InvalidOption(format!(
                "the cluster map has {} at {address}; choose another host",
                placement.get_name()
            )));
        }
        spec.topology.check_copy_isolation(&placement, is_removed)?;
        if entered_id.is_none() {
            let directory = placement
                .resolve_directory(&self.directory)
                .join(layout::DATA_DIRECTORY);
            files::create_private_directory(&directory)?;
            let store = NewStore {
                address,
                zone: Some(placement.resolve_zone()),
                expected_id: Some(placement.get_store_id()),
                local_volume: Some(open_directory_volume(&directory)?),
            };
            ledger.add_store(store).await?;
        }
        spec.topology.nodes.push(placement.clone());
        self.write_node(spec, &placement, |writer| writer.write_store(&placement))
    }

    /// Returns the node at `placement` as its host's manifest lists it, which the operator may have edited.
    pub(crate) fn find_listed_node(&self, placement: &Placement) -> Result<Node, ClusterError> {
        let name = placement.get_name();
        let nodes = manifest::read_manifest(&placement.host.resolve_directory(&self.directory))?;
        (nodes.into_iter().find(|node| node.name == name)).ok_or(ClusterError::UnknownNode(name))
    }

    pub(crate) fn find_aggregator_directory(&self) -> Result<Option<PathBuf>, ClusterError> {
        self.spec.find_aggregator_directory(&self.directory)
    }

    pub(crate) fn write_trust_files(&self) -> Result<Vec<PathBuf>, ClusterError> {
        let paths = self.list_trust_paths();
        files::replace_files(&paths, self.trust.to_toml().as_bytes(), files::Mode::Secret)?;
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

    /// Returns `spec` with a further node, and that node.
    pub(crate) fn place_node(
        &self,
        mut spec: DeploymentSpec,
        role: Role,
        location: Location,
    ) -> Result<(DeploymentSpec, Placement), ClusterError> {
        let placement = spec.topology.add_node(role, location)?;
        OtherTasks::read(&self.authority_directory)?.check_replica_isolation(&placement)?;
        Ok((spec, placement))
    }

    fn check_new_store(&self, location: &Location) -> Result<(), ClusterError> {
        if self.spec.topology.backend == Backend::Local {
            let reason = "the local backend runs no store server; add a directory or a bucket with --config and --address";
            return Err(ClusterError::InvalidOption(reason.to_owned()));
        }
        self.check_resolvable(location)
    }

    /// Fails if running aggregators could not resolve the address of `location`.
    pub(crate) fn check_resolvable(&self, location: &Location) -> Result<(), ClusterError> {
        let has_name = |host: &Location| host.address.parse::<IpAddr>().is_err();
        let mut peers = (self.spec.topology.nodes.iter()).filter(|node| !node.role.is_public());
        if has_name(location) && !peers.any(|node| has_name(&node.host)) {
            let reason = "the aggregators reach every node by IP address, so their confinement denies DNS; give the host's IP address";
            return Err(ClusterError::InvalidOption(reason.to_owned()));
        }
        Ok(())
    }

    /// Writes the files of the node at `placement`, and then replaces the deployment's `spec`.
    pub(crate) fn write_node(
        &mut self,
        spec: DeploymentSpec,
        placement: &Placement,
        write_files: impl FnOnce(&mut NodeWriter) -> Result<(), ClusterError>,
    ) -> Result<(PathBuf, Node), ClusterError> {
        write_files(&mut NodeWriter {
            directory: &self.directory,
            spec: &spec,
            trust: &self.trust,
            tls_authority: &self.tls_authority,
            route: &mut |link| link.address,
        })?;
        let host_directory = placement.host.resolve_directory(&self.directory);
        let node = spec.describe_node(placement)?;
        manifest::append_to_manifest(&host_directory, node.clone())?;
        self.replace_spec(spec)?;
        Ok((host_directory, node))
    }

    /// Makes the earlier writes durable, and then `spec`.
    pub(crate) fn replace_spec(&mut self, spec: DeploymentSpec) -> Result<(), ClusterError> {
        files::sync_filesystem(&self.directory)?;
        let path = self.authority_directory.join(layout::DEPLOYMENT_FILE);
        let text = files::format_toml(&path, &spec)?;
        files::replace_files(&[path], text.as_bytes(), files::Mode::Public)?;
        self.spec = spec;
        Ok(())
    }

    /// Writes a server certificate for `names`, followed by its private key, to the new file
    /// `output`. A load balancer presents it to devices; it cannot authenticate to any node.
    pub fn issue_server_certificate(
        &self,
        names: &[String],
        output: &Path,
    ) -> Result<(), ClusterError> {
        if let Some(name) = names.iter().find(|name| !Location::is_valid_address(name)) {
            return Err(ClusterError::InvalidOption(format!(
                "{name:?} is not a DNS name or IP address"
            )));
        }
        let issued = self.tls_authority.issue(names, CertificateUsage::Server)?;
        let contents =
            Zeroizing::new([issued.certificate_pem.as_str(), &issued.private_key_pem].concat());
        files::write_new_file(output, &contents, files::Mode::Secret)
    }

    pub(crate) fn locate_host(&self, host: Option<&Host>) -> Result<Location, ClusterError> {
        let topology = &self.spec.topology;
        let reason = match (host, topology.has_separate_hosts()) {
            (None, false) => return Ok(Location::for_one_host()),
            (None, true) => {
                "the deployment has separate hosts; give the name and address of the node's host"
                    .to_owned()
            }
            (Some(_), false) => {
                "the deployment has one host, whose nodes listen on loopback; give no host"
                    .to_owned()
            }
            (Some(host), true) => {
                let location = Location::for_separate_host(host)?;
                let mut hosts = topology.nodes.iter().map(|node| &node.host);
                match hosts.find(|known| known.directory == location.directory) {
                    None => return Ok(location),
                    Some(known) if known.address == location.address => {
                        return Ok(Location {
                            listen: host.listen.unwrap_or(known.listen),
                            zone: location.zone.or_else(|| known.zone.clone()),
                            ..location
                        });
                    }
                    Some(known) => format!(
                        "host {} has the address {}, not {}",
                        host.name, known.address, host.address
                    ),
                }
            }
        };
        Err(ClusterError::InvalidOption(reason))
    }
}

pub(crate) fn find_authority_directory(directory: &Path) -> Result<PathBuf, ClusterError> {
    let path = directory.join(layout::AUTHORITY_DIRECTORY);
    match path.try_exists() {
        Ok(false) => Err(ClusterError::NoAuthority(path)),
        _ => Ok(path),
    }
}
