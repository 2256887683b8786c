//! `onesum replace-replica` and `onesum add-replicas`: replicas with new platform secrets enter the roster.
//!
//! A new replica runs beside the one that it replaces until the roster has changed, so a change that does not
//! finish costs nothing. Its public keys are recorded first, so a repeated call continues with the same secret.

use std::path::{Path, PathBuf};

use onesum_launcher::{Ceremony, LauncherError, measure_binary, record_recovery};
use onesum_protocol::{LinkKind, PublicKey, ReplicaSet, Roster, Trust};
use onesum_state::ReplicaAddresses;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::files::{self, Mode};
use crate::node_files::NodeWriter;
use crate::other_tasks::OtherTasks;
use crate::owners::{read_request, store_request};
use crate::process::NodeProcess;
use crate::topology::Placement;
use crate::{
    ClusterError, Deployment, Host, LinkOptions, OperatorStep, Role, layout, manifest, ports,
};

const MAX_REPLICA_COUNT: usize = 6;

/// What a change of replicas leaves for the operator of separate hosts.
#[derive(Clone, Debug)]
pub struct ReplicaChangeReport {
    /// The aggregators' address files.
    pub written_paths: Vec<PathBuf>,
    /// The name of the replica that was removed, and that of its separate host.
    pub removed: Option<(String, Option<String>)>,
}

/// The contents of [`layout::NEW_REPLICAS_FILE`], which exists while a change is unfinished.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NewReplicas {
    replica: Vec<NewReplica>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct NewReplica {
    platform_key: PublicKey,
    voting_key: PublicKey,
    node: Placement,
}

impl Deployment {
    /// Replaces replica `index`, which may be lost or compromised, by one that runs `binary`. A quorum
    /// of the others must be up. A deployment on separate hosts needs a `host`.
    pub async fn replace_replica(
        &mut self,
        index: u8,
        host: Option<&Host>,
        binary: &Path,
        options: &LinkOptions<'_>,
    ) -> Result<ReplicaChangeReport, ClusterError> {
        let replica_count = self.spec.topology.count_replicas();
        if usize::from(index) >= replica_count {
            return Err(ClusterError::InvalidOption(format!(
                "there is no replica {index}; expected an index below {replica_count}"
            )));
        }
        self.set_replicas(&[(index.into(), host)], binary, options)
            .await
    }

    /// Grows four replicas to six. All four must be members. A deployment on separate hosts needs two `hosts`.
    pub async fn add_replicas(
        &mut self,
        hosts: Option<&[Host; 2]>,
        binary: &Path,
        options: &LinkOptions<'_>,
    ) -> Result<ReplicaChangeReport, ClusterError> {
        let replica_count = self.spec.topology.count_replicas();
        if ReplicaSet::from_count(replica_count) != Ok(ReplicaSet::ThreeOfFour) {
            let reason = "the deployment already has six replicas";
            return Err(ClusterError::InvalidOption(reason.to_owned()));
        }
        let targets =
            [0, 1].map(|offset| (replica_count + offset, hosts.map(|hosts| &hosts[offset])));
        self.set_replicas(&targets, binary, options).await
    }

    async fn set_replicas(
        &mut self,
        targets: &[(usize, Option<&Host>)],
        binary: &Path,
        options: &LinkOptions<'_>,
    ) -> Result<ReplicaChangeReport, ClusterError> {
        self.require_current_release()?;
        if !self.accepts_measurement(measure_binary(binary)?)? {
            return Err(ClusterError::InvalidOption(format!(
                "the roster does not accept {}; pass the binary that the replicas run with --binary",
                binary.display()
            )));
        }
        let (mut spec, mut nodes) = (self.spec.clone(), Vec::new());
        for &(index, host) in targets {
            let location = self.locate_host(host)?;
            self.check_resolvable(&location)?;
            let node = spec.topology.set_replica(index, location)?;
            OtherTasks::read(&self.authority_directory)?.check_replica_isolation(&node)?;
            nodes.push(node);
        }
        let unfinished = self.read_unfinished_change(&nodes)?;
        let session = self.connect_replicas(options, &nodes).await?;
        let mut urls = self.configure_access()?.0.enclave_urls;
        self.route_replicas(&mut urls, &nodes)?;
        let replicas = match unfinished {
            Some(replicas) if replicas.iter().map(|replica| &replica.node).eq(&nodes) => {
                self.permit_last_recovery(&nodes, &session.admin.read_trust().await?)?;
                replicas
            }
            abandoned => {
                (session.admin.verify_ledger().await?.require_chain_room()).await?;
                (abandoned.iter().flatten())
                    .try_for_each(|replica| self.delete_node(&replica.node))?;
                self.write_new_replicas(&nodes, binary, &session.admin.read_trust().await?)?
            }
        };
        let old_node = self.spec.topology.find_replica(nodes[0].index).cloned();
        // The aggregators need the added replicas for the first quorum of the larger roster.
        if old_node.is_none() {
            let paths = self.write_address_files(&urls)?;
            (paths
                .iter()
                .filter(|_| self.spec.topology.has_separate_hosts()))
            .for_each(|path| (options.request_step)(OperatorStep::CopyFile(path)));
        }
        let _processes = self.start_new_replicas(&nodes, options)?;
        let edit_roster = |roster: &mut Roster| {
            for NewReplica {
                platform_key,
                voting_key,
                node,
            } in &replicas
            {
                set_element(&mut roster.platform_keys, node.index, *platform_key);
                set_element(&mut roster.authorities.voting_keys, node.index, *voting_key);
            }
        };
        self.change_roster(&session, options, edit_roster).await?;

        let mut written_paths = Vec::new();
        if let Some(old_node) = &old_node {
            written_paths = self.write_address_files(&urls)?;
            self.delete_node(old_node)?;
        }
        self.replace_spec(spec)?;
        let path = self.authority_directory.join(layout::NEW_REPLICAS_FILE);
        std::fs::remove_file(&path).map_err(files::map_io_error("delete", &path))?;
        Ok(ReplicaChangeReport {
            written_paths,
            removed: old_node.map(|node| {
                (
                    node.get_name(),
                    node.host.is_separate_host().then(|| node.host.get_name()),
                )
            }),
        })
    }

    /// Gives each of `nodes` its index in `urls`.
    pub(crate) fn route_replicas(
        &self,
        urls: &mut Vec<Url>,
        nodes: &[Placement],
    ) -> Result<(), ClusterError> {
        for node in nodes {
            set_element(urls, node.index, self.spec.describe_node(node)?.url);
        }
        Ok(())
    }

    /// Durably gives every aggregator the replicas' `urls`, and returns the files' paths.
    pub(crate) fn write_address_files(&self, urls: &[Url]) -> Result<Vec<PathBuf>, ClusterError> {
        let paths = self.list_node_paths(Role::Aggregator, ReplicaAddresses::PATH);
        let addresses = ReplicaAddresses {
            enclave_urls: urls.to_vec(),
        };
        let text = files::format_toml(ReplicaAddresses::PATH.as_ref(), &addresses)?;
        files::replace_files(&paths, text.as_bytes(), Mode::Public)?;
        Ok(paths)
    }

    /// Lists the deployment's nodes, and the new replicas of an unfinished change, which have certificates too.
    pub(crate) fn list_certified_nodes(&self) -> Result<Vec<Placement>, ClusterError> {
        let mut nodes = self.spec.topology.nodes.clone();
        let path = self.authority_directory.join(layout::NEW_REPLICAS_FILE);
        if path.exists() {
            let replicas = files::read_toml::<NewReplicas>(&path)?.replica;
            let new_nodes = replicas.into_iter().map(|replica| replica.node);
            nodes.extend(new_nodes.filter(|node| !self.spec.topology.nodes.contains(node)));
        }
        Ok(nodes)
    }

    /// Returns the replicas of an interrupted call for the indexes of `nodes`. One for other indexes is an error,
    /// since the roster may already have its replicas.
    fn read_unfinished_change(
        &self,
        nodes: &[Placement],
    ) -> Result<Option<Vec<NewReplica>>, ClusterError> {
        let path = self.authority_directory.join(layout::NEW_REPLICAS_FILE);
        if !path.exists() {
            return Ok(None);
        }
        let replicas = files::read_toml::<NewReplicas>(&path)?.replica;
        let is_finished = |replica: &NewReplica| self.spec.topology.nodes.contains(&replica.node);
        let Some(first) = replicas.iter().find(|replica| !is_finished(replica)) else {
            return Ok(None);
        };
        if first.node.index != nodes[0].index {
            return Err(ClusterError::InvalidOption(format!(
                "the command that adds {} is unfinished; repeat it first, with another host if that one is lost",
                first.node.get_name()
            )));
        }
        Ok(Some(replicas))
    }

    /// Lets the replicas of an interrupted call follow the authority's last recovery, which may have happened since.
    fn permit_last_recovery(&self, nodes: &[Placement], trust: &Trust) -> Result<(), ClusterError> {
        let path = self.authority_directory.join(layout::RECOVERY_FILE);
        let request = path.exists().then(|| read_request(&path)).transpose()?;
        let Some(request) = request.filter(|request| request.is_in_chain(trust)) else {
            return Ok(());
        };
        for directory in nodes
            .iter()
            .map(|node| node.resolve_directory(&self.directory))
        {
            let secret_path = directory.join(layout::PLATFORM_SECRET_FILE);
            if !secret_path.exists() {
                store_request(&directory.join(layout::MISSED_RECOVERY_FILE), &request)?;
                continue;
            }
            match record_recovery(&secret_path, &request.to_proposal()) {
                Err(LauncherError::RecoveryCountPermitted { .. }) => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// Generates the secrets of `nodes`, and durably writes their directories and then their public keys.
    /// Each may follow the log of `trust`, and no recovered copy's.
    fn write_new_replicas(
        &self,
        nodes: &[Placement],
        binary: &Path,
        trust: &Trust,
    ) -> Result<Vec<NewReplica>, ClusterError> {
        let ceremony = Ceremony::generate(MAX_REPLICA_COUNT);
        let writer = NodeWriter {
            directory: &self.directory,
            spec: &self.spec,
            trust: &self.trust,
            tls_authority: &self.tls_authority,
            route: &mut |link| link.address,
        };
        let recovery = (trust
            .task
            .links()
            .iter()
            .map(|signed| &signed.link.proposal))
        .rfind(|proposal| proposal.kind != LinkKind::RosterChange);
        for node in nodes {
            let directory = node.resolve_directory(&self.directory);
            files::remove_directory(&directory)?;
            writer.write_enclave(node, &ceremony, binary, None)?;
            if let Some(proposal) = recovery {
                record_recovery(&directory.join(layout::PLATFORM_SECRET_FILE), proposal)?;
            }
        }
        files::sync_filesystem(&self.directory)?;
        let replica = Vec::from_iter(nodes.iter().map(|node| NewReplica {
            platform_key: ceremony.platform_keys()[node.index],
            voting_key: ceremony.voting_keys()[node.index],
            node: node.clone(),
        }));
        let (paths, record) = (
            [self.authority_directory.join(layout::NEW_REPLICAS_FILE)],
            NewReplicas { replica },
        );
        files::replace_files(
            &paths,
            files::format_toml(&paths[0], &record)?.as_bytes(),
            Mode::Public,
        )?;
        Ok(record.replica)
    }

    /// Lists `nodes` in their hosts' manifests, so that a supervisor starts them. On a stopped host, it runs them itself.
    fn start_new_replicas(
        &self,
        nodes: &[Placement],
        options: &LinkOptions,
    ) -> Result<Vec<NodeProcess>, ClusterError> {
        let mut processes = Vec::new();
        for placement in nodes {
            let (node, host_directory) = (
                self.spec.describe_node(placement)?,
                placement.host.resolve_directory(&self.directory),
            );
            // An earlier call's directory may have moved to its separate host.
            if placement.resolve_directory(&self.directory).exists() {
                manifest::append_to_manifest(&host_directory, node.clone())?;
            }
            if placement.host.is_separate_host() || self.is_host_running()? {
                (options.request_step)(OperatorStep::StartNode(&host_directory, &node));
            } else {
                processes.push(self.start_node(options.program, &node)?);
            }
        }
        Ok(processes)
    }

    /// Whether a supervisor or another service manager runs the nodes of the one host.
    fn is_host_running(&self) -> Result<bool, ClusterError> {
        let mut nodes = manifest::read_manifest(&self.directory)?.into_iter();
        Ok(
            files::try_lock(&self.directory.join(layout::LOCK_FILE))?.is_none()
                || nodes.any(|node| {
                    node.role == Role::Aggregator && ports::check_ports(&node).is_err()
                }),
        )
    }

    /// Drops `node` from its host's manifest, which makes a supervisor stop it, and deletes its files.
    fn delete_node(&self, node: &Placement) -> Result<(), ClusterError> {
        let host_directory = node.host.resolve_directory(&self.directory);
        manifest::remove_from_manifest(&host_directory, &node.get_name())?;
        files::remove_directory(&node.resolve_directory(&self.directory))?;
        let _has_other_files = std::fs::remove_dir(host_directory);
        Ok(())
    }
}

/// Replaces the element at `index`, or appends `value` if `index` is the length.
fn set_element<T>(elements: &mut Vec<T>, index: usize, value: T) {
    match elements.get_mut(index) {
        Some(element) => *element = value,
        None => elements.push(value),
    }
}
