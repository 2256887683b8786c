//! `onesum move-host` and `replace-host`: give separate hosts new addresses, or rebuild a lost one.
//!
//! The authority issues certificates, and gives each host that calls a moved node the list of all addresses.
//! The deployment file changes only once the host runs, so the commands can be repeated.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use onesum_admin::{Admin, ConfigurationChange, StoreChange};
use onesum_fs::ignore_not_found;
use onesum_state::ClusterAccess;
use onesum_state::retry::RETRY_INTERVAL;
use onesum_storage::{
    ClusterMap, LedgerConfig, StoreRecord, Zone, has_etcd_member, replace_etcd_member,
    set_etcd_peer_url,
};
use onesum_transport::pki::CertificateUsage;
use tokio::time::sleep;
use url::Url;

use crate::files::{self, Mode};
use crate::host::Location;
use crate::host_addresses::{AddressList, NodeAddress};
use crate::node_files::NodeWriter;
use crate::other_tasks::OtherTasks;
use crate::owners::read_request;
use crate::readiness::is_listening;
use crate::spec::DeploymentSpec;
use crate::storage_plan::build_store_address;
use crate::topology::Placement;
use crate::{
    ClusterError, Deployment, Host, LinkOptions, OperatorStep, PolicyReport, Role, layout, manifest,
};

/// How long the operator has to start a store at its new address.
const MOVE_TIMEOUT: Duration = Duration::from_secs(3600);

impl Deployment {
    /// Moves one host while the others serve. It tells etcd and the cluster map, and waits until the
    /// host's store answers at the new address. Without a `zone`, the host keeps its own.
    pub async fn move_host(
        &mut self,
        host: &Host,
        request_step: &(dyn Fn(OperatorStep) + Sync),
    ) -> Result<(), ClusterError> {
        let (spec, moved) = self.plan_move(std::slice::from_ref(host))?;
        self.check_resolvable(&moved[0].host)?;
        let (mut access, _key_file) = self.configure_access()?;
        let admin = Admin::connect(&access).await?;
        let map = admin.verify_ledger().await?.fetch_map().await?;
        self.require_bucket_access(&map)?;
        if let Some(member) = moved.iter().find(|node| node.role == Role::Etcd) {
            let (endpoints, peer_url) =
                announce_etcd_member(&admin, &mut access, &spec, member).await?;
            set_etcd_peer_url(
                &endpoints,
                &access.internal_tls,
                &member.get_name(),
                &peer_url,
            )
            .await?;
        }
        request_step(OperatorStep::UpdateHosts(
            &self.write_move_files(&spec, &moved)?,
        ));
        if let Some(store) = moved.iter().find(|node| self.serves_store(node, &map)) {
            move_store(&access, store, host.zone.clone(), false).await?;
        }
        self.replace_spec(spec)
    }

    /// Writes new files for the lost host `name`, which `moved` may give a new address. It replaces the host's
    /// etcd member, waits until the host runs, formats its store, and revokes its earlier certificates.
    pub async fn replace_host(
        &mut self,
        name: &str,
        moved: Option<&Host>,
        options: &LinkOptions<'_>,
    ) -> Result<PolicyReport, ClusterError> {
        let lost = self.list_lost_nodes(name)?;
        let (spec, nodes) = match moved {
            Some(host) => self.plan_move(std::slice::from_ref(host))?,
            None => (self.spec.clone(), lost.clone()),
        };
        self.check_resolvable(&nodes[0].host)?;
        let (old_address, address) = (&lost[0].host.address, &nodes[0].host.address);
        let record = format!("{old_address} {address}\n");
        // The new host of an interrupted call keeps its etcd member and its certificates.
        let record_path =
            (self.authority_directory).join(format!("{}{name}", layout::REPLACEMENT_FILE_PREFIX));
        let earlier_record = ignore_not_found(fs::read_to_string(&record_path))
            .map_err(files::map_io_error("read", &record_path))?;
        // That call may have given the deployment file the new address.
        let has_record = earlier_record.as_ref().is_some_and(|earlier| {
            *earlier == record
                || (old_address == address && earlier.ends_with(&format!(" {address}\n")))
        });
        if !has_record || old_address != address {
            require_stopped_nodes(&lost, name).await?;
        }
        self.read_owner_keys(options.owner_key_files)?;
        let (mut access, _key_file) = self.configure_access()?;
        let admin = Admin::connect(&access).await?;
        let map = admin.verify_ledger().await?.fetch_map().await?;
        if moved.is_some() {
            self.require_bucket_access(&map)?;
        }
        let nodes = Vec::from_iter(
            (nodes.into_iter())
                .filter(|node| node.role != Role::Store || self.serves_store(node, &map)),
        );
        let is_started = has_started_replacement(&nodes, has_record).await?;
        let mut member_id = 0;
        if let Some(member) = nodes.iter().find(|node| node.role == Role::Etcd) {
            let (endpoints, peer_url) =
                announce_etcd_member(&admin, &mut access, &spec, member).await?;
            if !is_started {
                let name = member.get_name();
                let mut other_urls = Vec::new();
                for other in spec
                    .topology
                    .select_nodes(Role::Etcd)
                    .filter(|other| *other != member)
                {
                    other_urls.extend(NodeAddress::describe(&spec, other)?.peer_url);
                }
                let tls = &access.internal_tls;
                member_id =
                    replace_etcd_member(&endpoints, tls, &name, &peer_url, &other_urls).await?;
            }
        }
        if !is_started {
            (lost.iter()).try_for_each(|node| self.open_certificate_records().revoke_node(node))?;
            self.write_lost_nodes(&spec, &nodes, member_id)?;
            files::write_file(&record_path, &record, Mode::Public)?;
            files::sync_filesystem(&self.directory)?;
        }
        let mut names = vec![name.to_owned()];
        // An interrupted call may have given the hosts another address.
        if moved.is_some() || earlier_record.is_some() {
            names = self.write_address_lists(&spec, &nodes)?;
        }
        (options.request_step)(OperatorStep::UpdateHosts(&names));
        let deadline = Instant::now() + MOVE_TIMEOUT;
        for node in &nodes {
            wait_for_node(node, deadline).await;
            if node.role == Role::Store {
                let zone = moved.and_then(|host| host.zone.clone());
                move_store(&access, node, zone, true).await?;
            }
        }
        if let Some(member) = nodes.iter().find(|node| node.role == Role::Etcd) {
            wait_for_etcd_member(&access, &member.get_name(), deadline).await?;
        }
        self.replace_spec(spec)?;
        // This restarts the etcd members, which needs the new one for a quorum.
        let report = self.publish_policy(options, |_| ()).await?;
        fs::remove_file(&record_path).map_err(files::map_io_error("remove", &record_path))?;
        Ok(report)
    }

    /// Returns the nodes of host `name`. None may need a secret that the authority lacks.
    fn list_lost_nodes(&self, name: &str) -> Result<Vec<Placement>, ClusterError> {
        self.require_current_release()?;
        let mut nodes = self.spec.topology.nodes.clone();
        nodes.retain(|node| node.host.is_separate_host() && node.host.get_name() == name);
        let reject = |reason| Err(ClusterError::InvalidOption(reason));
        for node in &nodes {
            let node_name = node.get_name();
            if matches!(node.role, Role::Enclave | Role::Enrolment) {
                return reject(format!(
                    "the authority lacks the keys of {node_name}; restore its directory from a backup, or run `onesum replace-replica` for a replica"
                ));
            }
        }
        match nodes.is_empty() {
            true => reject(format!("the deployment has no separate host named {name}")),
            false => Ok(nodes),
        }
    }

    /// Whether `map` has the store server `node`, at its address or at that before the move. Its name is not enough:
    /// `remove-store` and `set-store` leave the deployment file as it is, and a plan may give the name to a bucket.
    fn serves_store(&self, node: &Placement, map: &ClusterMap) -> bool {
        let record = (map.stores.get(&node.get_store_id())).filter(|_| node.role == Role::Store);
        let Some(StoreRecord { address, .. }) = record else {
            return false;
        };
        let old_node =
            (self.spec.topology.select_nodes(Role::Store)).find(|old| old.index == node.index);
        let has_address =
            |node: &Placement| build_store_address(node).is_ok_and(|own| own == *address);
        let is_served = old_node.into_iter().chain([node]).any(has_address);
        if !is_served {
            tracing::warn!(
                "{} stays at {address}, which is not on this host",
                node.get_name()
            );
        }
        is_served
    }

    /// `member_id` is that of the new etcd member, if `nodes` have one.
    fn write_lost_nodes(
        &self,
        spec: &DeploymentSpec,
        nodes: &[Placement],
        member_id: u64,
    ) -> Result<(), ClusterError> {
        let mut writer = NodeWriter {
            directory: &self.directory,
            spec,
            trust: &self.trust,
            tls_authority: &self.tls_authority,
            route: &mut |link| link.address,
        };
        let receipt_key =
            files::read_key(&self.authority_directory.join(layout::RECEIPT_KEY_FILE))?;
        let genesis = read_request(&self.authority_directory.join(layout::GENESIS_FILE))?;
        let peer_urls = writer.route_etcd_peers()?;
        for node in nodes {
            match node.role {
                Role::Aggregator => writer.write_aggregator(node, &receipt_key, &genesis)?,
                Role::Store => writer.write_store(node)?,
                _ => {
                    writer.write_etcd_member(node, &peer_urls)?;
                    let directory = node.resolve_directory(&self.directory);
                    let path = directory.join(layout::ETCD_JOIN_FILE);
                    files::write_file(&path, format!("{member_id:x}"), Mode::Public)?;
                }
            }
            manifest::append_to_manifest(
                &node.host.resolve_directory(&self.directory),
                spec.describe_node(node)?,
            )?;
        }
        files::sync_filesystem(&self.directory)
    }

    /// Writes the files that give stopped or lost `hosts` new addresses and zones, and returns the names of the hosts
    /// that need them. It reaches no node, so the storage must be formatted and restored afterwards.
    pub fn move_stopped_hosts(&mut self, hosts: &[Host]) -> Result<Vec<String>, ClusterError> {
        let (spec, moved) = self.plan_move(hosts)?;
        // In a hosts file, a host without a zone is a zone of its own.
        for host in hosts.iter().filter(|host| host.zone.is_none()) {
            let mut nodes = moved
                .iter()
                .filter(|node| node.host.get_name() == host.name);
            if let Some(zone) = nodes.find_map(|node| node.host.zone.as_ref()) {
                return Err(ClusterError::InvalidOption(format!(
                    "host {0} was in zone {zone}, but has no zone in the hosts file; declare the zone of {0}",
                    host.name
                )));
            }
        }
        let names = self.write_move_files(&spec, &moved)?;
        self.replace_spec(spec)?;
        Ok(names)
    }

    /// Returns the deployment after the move, and the nodes of `hosts` in it.
    fn plan_move(&self, hosts: &[Host]) -> Result<(DeploymentSpec, Vec<Placement>), ClusterError> {
        self.require_current_release()?;
        let locations = hosts.iter().map(Location::for_separate_host);
        let (mut spec, locations) = (self.spec.clone(), locations.collect::<Result<Vec<_>, _>>()?);
        spec.topology.move_hosts(&locations)?;
        let mut moved = spec.topology.nodes.clone();
        moved.retain(|node| {
            (locations.iter()).any(|location| location.directory == node.host.directory)
        });
        let other_tasks = OtherTasks::read(&self.authority_directory)?;
        (moved.iter()).try_for_each(|node| other_tasks.check_replica_isolation(node))?;
        Ok((spec, moved))
    }

    /// Writes the certificates of the `moved` nodes, and the lists of addresses. Returns the hosts that get one.
    fn write_move_files(
        &self,
        spec: &DeploymentSpec,
        moved: &[Placement],
    ) -> Result<Vec<String>, ClusterError> {
        let writer = NodeWriter {
            directory: &self.directory,
            spec,
            trust: &self.trust,
            tls_authority: &self.tls_authority,
            route: &mut |link| link.address,
        };
        for node in moved {
            files::create_private_directory(&node.resolve_directory(&self.directory))?;
            let usage = match node.role {
                Role::Etcd => CertificateUsage::Peer,
                _ => CertificateUsage::Server,
            };
            writer.write_identity(node, usage)?;
        }
        files::sync_filesystem(&self.directory)?;
        self.write_address_lists(spec, moved)
    }

    /// Gives all addresses to the hosts of the `moved` nodes and of the nodes that call them. Returns those hosts.
    fn write_address_lists(
        &self,
        spec: &DeploymentSpec,
        moved: &[Placement],
    ) -> Result<Vec<String>, ClusterError> {
        let nodes = (spec.topology.nodes.iter()).map(|node| NodeAddress::describe(spec, node));
        let list = AddressList {
            nodes: nodes.collect::<Result<_, _>>()?,
        };
        let text = files::format_toml(layout::ADDRESSES_FILE.as_ref(), &list)?;
        let is_affected = |node: &&Placement| {
            moved.iter().any(|other| match node.role {
                _ if other == *node => true,
                Role::Aggregator => !other.role.is_public(),
                role => role == Role::Etcd && other.role == Role::Etcd,
            })
        };
        let mut names = BTreeSet::new();
        for node in spec.topology.nodes.iter().filter(is_affected) {
            let path = node
                .host
                .resolve_directory(&self.directory)
                .join(layout::ADDRESSES_FILE);
            files::replace_files(&[path], text.as_bytes(), Mode::Public)?;
            names.insert(node.host.get_name());
        }
        Ok(Vec::from_iter(names))
    }
}

async fn require_stopped_nodes(nodes: &[Placement], host_name: &str) -> Result<(), ClusterError> {
    for node in nodes {
        if is_listening((node.host.address.as_str(), node.port)).await {
            return Err(ClusterError::InvalidOption(format!(
                "{} is running; stop host {host_name} and empty its directory first",
                node.get_name()
            )));
        }
    }
    Ok(())
}

/// Whether one of `nodes` runs at its new address. That is an error without `has_record`, which says that an
/// interrupted call has revoked the lost host's certificates and written the files for this address.
async fn has_started_replacement(
    nodes: &[Placement],
    has_record: bool,
) -> Result<bool, ClusterError> {
    for node in nodes {
        let (name, address) = (node.get_name(), &node.host.address);
        if !is_listening((address.as_str(), node.port)).await {
            continue;
        } else if !has_record {
            return Err(ClusterError::InvalidOption(format!(
                "the port of {name} is in use at {address}; stop that host and empty its directory first"
            )));
        }
        return Ok(true);
    }
    Ok(false)
}

/// Lets aggregators and `access` use the client URL of `member` in `spec` beside the old ones. Returns the
/// endpoints of `access`, and the member's peer URL.
async fn announce_etcd_member(
    admin: &Admin,
    access: &mut ClusterAccess,
    spec: &DeploymentSpec,
    member: &Placement,
) -> Result<(Vec<Url>, String), ClusterError> {
    let NodeAddress { node, peer_url, .. } = NodeAddress::describe(spec, member)?;
    let (LedgerConfig::Etcd { endpoints, .. }, Some(peer_url)) = (&mut access.ledger, peer_url)
    else {
        return Err(ClusterError::UnknownNode(node.name));
    };
    let ledger = admin.verify_ledger().await?;
    let mut listed = ledger.fetch_map().await?.ledger_endpoints;
    if !listed.contains(&node.url.to_string()) {
        listed.push(node.url.to_string());
        let change = ConfigurationChange {
            ledger_endpoints: Some(listed),
            ..ConfigurationChange::default()
        };
        ledger.configure(change).await?;
    }
    if !endpoints.contains(&node.url) {
        endpoints.push(node.url);
    }
    Ok((endpoints.clone(), peer_url))
}

async fn wait_for_node(node: &Placement, deadline: Instant) {
    while !is_listening((node.host.address.as_str(), node.port)).await && Instant::now() < deadline
    {
        sleep(RETRY_INTERVAL).await;
    }
}

/// A host that lacks its update listens for a moment with the data of a removed member, so its port proves nothing.
async fn wait_for_etcd_member(
    access: &ClusterAccess,
    name: &str,
    deadline: Instant,
) -> Result<(), ClusterError> {
    let LedgerConfig::Etcd { endpoints, .. } = &access.ledger else {
        return Ok(());
    };
    while !has_etcd_member(endpoints, &access.internal_tls, name).await? {
        if Instant::now() >= deadline {
            return Err(ClusterError::RestartTimeout(name.to_owned()));
        }
        sleep(RETRY_INTERVAL).await;
    }
    Ok(())
}

/// Enters the address of `store`, and any new `zone`, in the cluster map, once its disk is served there. With `is_formatted`, that disk is new.
async fn move_store(
    access: &ClusterAccess,
    store: &Placement,
    zone: Option<Zone>,
    is_formatted: bool,
) -> Result<(), ClusterError> {
    let (address, deadline) = (build_store_address(store)?, Instant::now() + MOVE_TIMEOUT);
    let set_address = async || {
        let admin = Admin::connect(access).await?;
        let ledger = admin.verify_ledger().await?;
        let (id, map) = (store.get_store_id(), ledger.fetch_map().await?);
        // A store that `onesum remove-store` has dropped is in no map.
        let has_changed = |known: &StoreRecord| {
            known.address != address || zone.as_ref().is_some_and(|zone| *zone != known.zone)
        };
        if (map.stores.get(&id)).is_some_and(|known| is_formatted || has_changed(known)) {
            let change = StoreChange {
                address: Some(address.clone()),
                zone: zone.clone(),
                is_formatted,
            };
            ledger.set_store(id, change).await?;
        }
        Ok::<_, onesum_admin::AdminError>(())
    };
    loop {
        wait_for_node(store, deadline).await;
        match set_address().await {
            Err(error) if error.is_transient() && Instant::now() < deadline => {
                sleep(RETRY_INTERVAL).await
            }
            result => return Ok(result?),
        }
    }
}
