//! Applies the addresses from `onesum move-host` to one host's files.
//!
//! It changes only keys that hold an address or a zone, so the operator's other edits and comments stay.

use std::path::{Path, PathBuf};
use std::slice;

use onesum_admin::StoragePlan;
use onesum_state::ReplicaAddresses;
use onesum_storage::{Zone, select_archive};
use serde::{Deserialize, Serialize};
use toml_edit::{Array, DocumentMut, Item, value};
use url::Url;

use crate::etcd::format_url;
use crate::files::{self, Mode};
use crate::spec::DeploymentSpec;
use crate::topology::Placement;
use crate::{ClusterError, Node, Role, layout, manifest};

/// The contents of [`layout::ADDRESSES_FILE`]. It holds no secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AddressList {
    pub nodes: Vec<NodeAddress>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NodeAddress {
    /// Where the other etcd members reach this one.
    pub peer_url: Option<String>,
    /// The zone that the operator has declared.
    pub zone: Option<Zone>,
    pub node: Node,
}

impl NodeAddress {
    pub fn describe(spec: &DeploymentSpec, placement: &Placement) -> Result<Self, ClusterError> {
        let peer_url = (placement.peer_port).map(|port| placement.host.build_url(port, true));
        Ok(Self {
            peer_url: peer_url.transpose()?.as_ref().map(format_url),
            zone: placement.host.zone.clone(),
            node: spec.describe_node(placement)?,
        })
    }
}

/// Gives the nodes in `host_directory` the addresses in `list_file`, and returns the paths that changed.
/// The call can be repeated. A running aggregator follows the replicas at once, and etcd after a restart.
pub(crate) fn set_host_addresses(
    host_directory: &Path,
    list_file: &[u8],
) -> Result<Vec<PathBuf>, ClusterError> {
    let list: AddressList = toml::from_slice(list_file)
        .map_err(|error| ClusterError::from_contents(layout::ADDRESSES_FILE.as_ref(), error))?;
    let mut nodes = manifest::read_manifest(host_directory)?;
    let mut contents = Vec::new();
    for node in &mut nodes {
        let Some(own) = list
            .nodes
            .iter()
            .find(|listed| listed.node.name == node.name)
        else {
            continue;
        };
        let path = host_directory
            .join(&node.name)
            .join(node.get_config_file_name());
        let text = files::read_toml_text(&path)?;
        if node.role == Role::Aggregator {
            contents.extend(list.format_aggregator_files(&path)?);
        }
        // The operator may have chosen another `listen` for a node that stays.
        let has_moved = node.url != own.node.url;
        let text = match node.role {
            Role::Etcd => list.edit_etcd_config(&text, own, has_moved),
            _ => (list.edit_config(&text, own, has_moved))
                .map_err(|error| ClusterError::from_contents(&path, error))?,
        };
        contents.push((path, text));
        if has_moved {
            *node = own.node.clone();
        }
    }
    contents.retain(|(path, text)| files::read_text(path).ok().as_ref() != Some(text));
    for (path, text) in &contents {
        files::replace_files(slice::from_ref(path), text.as_bytes(), Mode::Public)?;
    }
    // The manifest shows which nodes have moved, so it changes last.
    manifest::write_manifest(host_directory, nodes)?;
    files::sync_filesystem(host_directory)?;
    Ok(contents.into_iter().map(|(path, _)| path).collect())
}

impl AddressList {
    fn list_urls(&self, role: Role) -> Vec<Url> {
        let nodes = self.nodes.iter().filter(|listed| listed.node.role == role);
        nodes.map(|listed| listed.node.url.clone()).collect()
    }

    fn edit_config(
        &self,
        text: &str,
        own: &NodeAddress,
        has_moved: bool,
    ) -> Result<String, String> {
        let mut config: DocumentMut = text.parse().map_err(|error| format!("{error}"))?;
        let list_urls = |role| {
            value(Array::from_iter(
                self.list_urls(role).iter().map(Url::as_str),
            ))
        };
        let mut edits: Vec<(&[&str], Item)> = Vec::new();
        if let Some(address) = own.node.listen.first().filter(|_| has_moved) {
            edits.push((&["server", "listen"], value(address.to_string())));
        }
        if own.node.role == Role::Aggregator {
            edits.push((&["enclave_urls"], list_urls(Role::Enclave)));
            edits.push((&["ledger", "endpoints"], list_urls(Role::Etcd)));
            if let Some(zone) = &own.zone {
                config["zone"] = value(&zone.0);
            }
        }
        for (keys, new_item) in edits {
            let item = (keys.iter()).try_fold(config.as_item_mut(), |item, key| {
                item.as_table_like_mut()?.get_mut(key)
            });
            *item.ok_or_else(|| format!("it has no key {}", keys.join(".")))? = new_item;
        }
        Ok(config.to_string())
    }

    /// Returns the address file and the storage plan of the aggregator with `config_path`.
    fn format_aggregator_files(
        &self,
        config_path: &Path,
    ) -> Result<[(PathBuf, String); 2], ClusterError> {
        let [addresses_path, plan_path] = [ReplicaAddresses::PATH, StoragePlan::FILE_NAME]
            .map(|name| config_path.with_file_name(name));
        let addresses = ReplicaAddresses {
            enclave_urls: self.list_urls(Role::Enclave),
        };
        let mut plan: StoragePlan = files::read_toml(&plan_path)?;
        let list_zones =
            |plan: &StoragePlan| Vec::from_iter(plan.stores.iter().map(|store| store.zone.clone()));
        let old_zones = list_zones(&plan);
        for store in &mut plan.stores {
            // A bucket stays where it is.
            if let Some(listed) =
                (self.nodes.iter()).find(|listed| listed.node.name == store.name.to_string())
                && store.address.to_string().starts_with("https://")
            {
                let address = listed.node.url.as_str().parse();
                store.address =
                    address.map_err(|error| ClusterError::from_contents(&plan_path, error))?;
                store.zone = listed.zone.as_ref().unwrap_or(&store.zone).clone();
            }
        }
        if list_zones(&plan) != old_zones {
            let archive_count = plan.stores.iter().filter(|store| store.is_archive).count();
            let archive = select_archive(&list_zones(&plan), archive_count);
            for (store, is_archive) in plan.stores.iter_mut().zip(archive) {
                store.is_archive = is_archive;
            }
        }
        let addresses_text = files::format_toml(&addresses_path, &addresses)?;
        let plan_text = files::format_toml(&plan_path, &plan)?;
        Ok([(addresses_path, addresses_text), (plan_path, plan_text)])
    }

    fn edit_etcd_config(&self, text: &str, own: &NodeAddress, has_moved: bool) -> String {
        let members = (self.nodes.iter()).filter_map(|listed| {
            Some(format!(
                "{}={}",
                listed.node.name,
                listed.peer_url.as_ref()?
            ))
        });
        let mut settings = vec![("initial-cluster", Vec::from_iter(members).join(","))];
        if let (true, [client, peer], Some(peer_url)) =
            (has_moved, &own.node.listen[..], &own.peer_url)
        {
            settings.extend([
                ("listen-client-urls", format!("https://{client}")),
                ("listen-peer-urls", format!("https://{peer}")),
                ("advertise-client-urls", format_url(&own.node.url)),
                ("initial-advertise-peer-urls", peer_url.clone()),
            ]);
        }
        let edit_line = |line: &str| {
            let line_key = line.split_once(':').map(|(key, _)| key);
            match settings.iter().find(|(key, _)| Some(*key) == line_key) {
                Some((key, setting)) => format!("{key}: \"{setting}\"\n"),
                None => format!("{line}\n"),
            }
        };
        text.lines().map(edit_line).collect()
    }
}
