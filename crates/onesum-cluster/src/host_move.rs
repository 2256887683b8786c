//! `onesum move-host`: gives separate hosts new addresses.
//!
//! The authority issues certificates for those addresses, and writes one file that every host applies.
//! The deployment file changes last, so the command can be repeated.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use onesum_admin::{Admin, ConfigurationChange, StoreChange};
use onesum_state::ClusterAccess;
use onesum_state::retry::RETRY_INTERVAL;
use onesum_storage::{LedgerConfig, set_etcd_peer_url};
use onesum_transport::pki::CertificateUsage;
use tokio::time::sleep;

use crate::files::{self, Mode};
use crate::host::Location;
use crate::host_addresses::{AddressList, NodeAddress};
use crate::node_files::NodeWriter;
use crate::other_tasks::OtherTasks;
use crate::readiness::is_listening;
use crate::spec::DeploymentSpec;
use crate::storage_plan::build_store_address;
use crate::topology::Placement;
use crate::{ClusterError, Deployment, Host, OperatorStep, Role, layout};

/// How long the operator has to start a store at its new address.
const MOVE_TIMEOUT: Duration = Duration::from_secs(3600);

impl Deployment {
    /// Moves one host while the others serve. It tells etcd and the cluster map, and waits until the
    /// host's store answers at the new address. The `zone` and `roles` of `host` are ignored.
    pub async fn move_host(
        &mut self,
        host: &Host,
        request_step: &(dyn Fn(OperatorStep) + Sync),
    ) -> Result<(), ClusterError> {
        let (spec, moved) = self.plan_move(std::slice::from_ref(host))?;
        self.check_resolvable(&moved[0].host)?;
        let (mut access, _key_file) = self.configure_access()?;
        let admin = Admin::connect(&access).await?;
        admin.verify_ledger().await?;
        if let Some(member) = moved.iter().find(|node| node.role == Role::Etcd) {
            announce_etcd_member(&admin, &mut access, &spec, member).await?;
        }
        request_step(OperatorStep::SetAddresses(
            &self.write_move_files(&spec, &moved)?,
        ));
        if let Some(store) = moved.iter().find(|node| node.role == Role::Store) {
            move_store(&access, store).await?;
        }
        self.replace_spec(spec)
    }

    /// Writes the files that give stopped or lost `hosts` new addresses, and returns the one that every host
    /// applies. It reaches no node, so the storage must be formatted and restored afterwards.
    pub fn move_stopped_hosts(&mut self, hosts: &[Host]) -> Result<PathBuf, ClusterError> {
        let (spec, moved) = self.plan_move(hosts)?;
        let path = self.write_move_files(&spec, &moved)?;
        self.replace_spec(spec)?;
        Ok(path)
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

    /// Writes the certificates of the `moved` nodes, and the list of all addresses, whose path it returns.
    fn write_move_files(
        &self,
        spec: &DeploymentSpec,
        moved: &[Placement],
    ) -> Result<PathBuf, ClusterError> {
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
        let nodes = (spec.topology.nodes.iter()).map(|node| NodeAddress::describe(spec, node));
        let list = AddressList {
            task_id: self.trust.task.id().0,
            nodes: nodes.collect::<Result<_, _>>()?,
        };
        let path = self.authority_directory.join(layout::ADDRESSES_FILE);
        let text = files::format_toml(&path, &list)?;
        files::replace_files(std::slice::from_ref(&path), text.as_bytes(), Mode::Public)?;
        Ok(path)
    }
}

/// Lets aggregators and `access` use the new client URL of `member` beside the old ones, and has the
/// other members call its new peer URL.
async fn announce_etcd_member(
    admin: &Admin,
    access: &mut ClusterAccess,
    spec: &DeploymentSpec,
    member: &Placement,
) -> Result<(), ClusterError> {
    let NodeAddress { node, peer_url } = NodeAddress::describe(spec, member)?;
    let (LedgerConfig::Etcd { endpoints, .. }, Some(peer_url)) = (&mut access.ledger, peer_url)
    else {
        return Ok(());
    };
    let ledger = admin.verify_ledger().await?;
    let mut listed = ledger.fetch_map().await?.ledger_endpoints;
    if !listed.contains(&node.url.to_string()) {
        listed.push(node.url.to_string());
    }
    let change = ConfigurationChange {
        ledger_endpoints: Some(listed),
        ..ConfigurationChange::default()
    };
    ledger.configure(change).await?;
    set_etcd_peer_url(endpoints, &access.internal_tls, &node.name, &peer_url).await?;
    endpoints.push(node.url);
    Ok(())
}

/// Enters the address of `store` in the cluster map, once its disk is served there.
async fn move_store(access: &ClusterAccess, store: &Placement) -> Result<(), ClusterError> {
    let (address, deadline) = (build_store_address(store)?, Instant::now() + MOVE_TIMEOUT);
    let set_address = async || {
        let admin = Admin::connect(access).await?;
        let ledger = admin.verify_ledger().await?;
        let (id, map) = (store.get_store_id(), ledger.fetch_map().await?);
        // A store that `onesum remove-store` has dropped is in no map.
        if (map.stores.get(&id)).is_some_and(|known| known.address != address) {
            let change = StoreChange {
                address: Some(address.clone()),
                ..StoreChange::default()
            };
            ledger.set_store(id, change).await?;
        }
        Ok::<_, onesum_admin::AdminError>(())
    };
    loop {
        while !is_listening((store.host.address.as_str(), store.port)).await
            && Instant::now() < deadline
        {
            sleep(RETRY_INTERVAL).await;
        }
        match set_address().await {
            Err(error) if error.is_transient() && Instant::now() < deadline => {
                sleep(RETRY_INTERVAL).await
            }
            result => return Ok(result?),
        }
    }
}
