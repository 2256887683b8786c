//! Says which losses of a host or a zone a deployment survives. Only the constructors do I/O.

use std::collections::BTreeSet;
use std::path::Path;

use onesum_protocol::ReplicaSet;
use onesum_storage::{Zone, assess_store_loss};

use crate::deployment::find_authority_directory;
use crate::spec::DeploymentSpec;
use crate::storage_plan::plan_stores;
use crate::topology::{Placement, Topology};
use crate::{ClusterError, Role, files, layout};

/// A store that takes new checkpoints.
#[derive(Clone, Debug)]
pub struct StoreLocation {
    /// Such as `store-0`.
    pub name: String,
    /// The store's zone in the cluster map.
    pub zone: Zone,
    /// Whether the store holds results and certificates.
    pub is_archive: bool,
}

/// The hosts and zones of a deployment's nodes.
#[derive(Clone, Debug)]
pub struct FailureDomains {
    /// Without it, only the stores are known.
    topology: Option<Topology>,
    stores: Vec<StoreLocation>,
}

/// The hosts that are lost together.
#[derive(Clone, Copy)]
enum Domain<'a> {
    /// The machine of this node.
    Host(&'a Placement),
    Zone(&'a Zone),
}

/// What a loss does to the nodes of one role, in ascending order of harm.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    None,
    PausesIntake,
    LosesReceipts,
}

impl FailureDomains {
    /// Reads the nodes of the deployment in `directory`, with the stores of its plan.
    pub fn read(directory: &Path) -> Result<Self, ClusterError> {
        let path = find_authority_directory(directory)?.join(layout::DEPLOYMENT_FILE);
        Self::from_spec(files::read_toml(&path)?)
    }

    /// Knows only `stores`.
    pub fn from_stores(stores: Vec<StoreLocation>) -> Self {
        Self {
            topology: None,
            stores,
        }
    }

    /// Replaces the stores, such as with those of the current cluster map.
    pub fn with_stores(self, stores: Vec<StoreLocation>) -> Self {
        Self { stores, ..self }
    }

    /// Returns a sentence for each host or zone whose loss does harm, and one for the others.
    pub fn describe_losses(&self) -> Vec<String> {
        let nodes = self.list_nodes();
        if nodes.iter().any(|node| !node.host.is_separate_host()) {
            return vec!["The death of any process loses no receipt. The loss of the one host loses every receipt without an outcome.".to_owned()];
        }
        let machines = (nodes.iter().enumerate())
            .filter(|&(index, node)| {
                !nodes[..index]
                    .iter()
                    .any(|other| other.host.is_same_machine(&node.host))
            })
            .map(|(_, node)| (node.host.get_name(), Domain::Host(node)));
        let mut lines = self.describe_domains("host", machines.collect());

        let mut zones = BTreeSet::from_iter(self.stores.iter().map(|store| store.zone.clone()));
        zones.extend(nodes.iter().map(Placement::resolve_zone));
        // Without declared zones, each host is its own.
        if !zones
            .iter()
            .all(|zone| nodes.iter().any(|node| node.host.get_name() == zone.0))
        {
            let zones = zones
                .iter()
                .map(|zone| (zone.to_string(), Domain::Zone(zone)));
            lines.extend(self.describe_domains("zone", zones.collect()));
        }
        lines
    }

    fn from_spec(spec: DeploymentSpec) -> Result<Self, ClusterError> {
        let stores = plan_stores(&spec.topology)?
            .into_iter()
            .map(|store| StoreLocation {
                name: store.name.to_string(),
                zone: store.zone,
                is_archive: store.is_archive,
            });
        Ok(Self {
            stores: stores.collect(),
            topology: Some(spec.topology),
        })
    }

    fn list_nodes(&self) -> &[Placement] {
        self.topology
            .as_ref()
            .map_or(&[], |topology| &topology.nodes)
    }

    fn describe_domains(&self, kind: &str, domains: Vec<(String, Domain)>) -> Vec<String> {
        let describe_domain = |(name, domain): &(String, Domain)| {
            let effects = self.assess_loss(*domain);
            let worst_effect = effects.iter().map(|&(effect, _)| effect).max()?;
            let verdict = match worst_effect {
                Effect::None => return None,
                Effect::PausesIntake => "loses no receipt, but pauses intake",
                Effect::LosesReceipts => "can lose receipts",
            };
            let causes = effects
                .into_iter()
                .filter(|&(effect, _)| effect == worst_effect);
            let causes = Vec::from_iter(causes.map(|(_, cause)| cause)).join(", ");
            Some(format!(
                "The loss of {kind} {name} {verdict}: it has {causes}."
            ))
        };
        let mut lines = Vec::from_iter(domains.iter().filter_map(describe_domain));
        if lines.len() < domains.len() {
            let quantifier = if lines.is_empty() {
                "any one"
            } else {
                "any other"
            };
            lines.push(format!(
                "The loss of {quantifier} {kind} loses no receipt, and intake continues."
            ));
        }
        lines
    }

    /// Returns the effect on each role, with the count of its lost nodes.
    fn assess_loss(&self, domain: Domain) -> Vec<(Effect, String)> {
        let mut effects = vec![self.assess_stores(domain)];
        for (role, noun) in [
            (Role::Etcd, "etcd members"),
            (Role::Enclave, "replicas"),
            (Role::Aggregator, "aggregators"),
        ] {
            let nodes = Vec::from_iter(self.list_nodes().iter().filter(|node| node.role == role));
            let lost_count = nodes.iter().filter(|node| domain.contains(node)).count();
            let remaining_count = nodes.len() - lost_count;
            let effect = match role {
                _ if lost_count == 0 => Effect::None,
                // A commit is on a majority of the members.
                Role::Etcd if remaining_count <= nodes.len() / 2 => Effect::LosesReceipts,
                // Without a quorum of ballot keys, only a recovery continues the log.
                Role::Enclave
                    if ReplicaSet::from_count(nodes.len())
                        .is_ok_and(|replicas| lost_count > replicas.spare_count()) =>
                {
                    Effect::LosesReceipts
                }
                _ if remaining_count == 0 => Effect::PausesIntake,
                _ => Effect::None,
            };
            effects.push((effect, format!("{lost_count} of {} {noun}", nodes.len())));
        }
        effects
    }

    fn assess_stores(&self, domain: Domain) -> (Effect, String) {
        let is_lost = |store: &StoreLocation| match domain {
            Domain::Zone(zone) => store.zone == *zone,
            Domain::Host(_) => (self.list_nodes().iter())
                .any(|node| node.get_name() == store.name && domain.contains(node)),
        };
        let lost_stores = Vec::from_iter(self.stores.iter().filter(|store| is_lost(store)));
        let stores = Vec::from_iter(
            self.stores
                .iter()
                .map(|store| (&store.zone, store.is_archive)),
        );
        // A machine has at most one store, so the lost stores share a zone.
        let loss = (lost_stores.first()).map(|lost| {
            assess_store_loss(&stores, &lost.zone, |index| is_lost(&self.stores[index]))
        });
        let effect = match loss {
            Some(loss) if !loss.keeps_data => Effect::LosesReceipts,
            Some(loss) if !loss.keeps_writing => Effect::PausesIntake,
            _ => Effect::None,
        };
        (
            effect,
            format!("{} of {} stores", lost_stores.len(), stores.len()),
        )
    }
}

impl Domain<'_> {
    fn contains(self, node: &Placement) -> bool {
        match self {
            Self::Host(other) => other.host.is_same_machine(&node.host),
            Self::Zone(zone) => node.resolve_zone() == *zone,
        }
    }
}
