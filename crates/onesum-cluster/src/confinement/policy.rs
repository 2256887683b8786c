//! The files that each role needs.

use std::fs;
use std::path::{Path, PathBuf};

use onesum_admin::StoragePlan;
use onesum_aggregator::AggregatorConfig;
use onesum_enrolment::EnrolmentConfig;
use onesum_state::ReplicaAddresses;
use onesum_storage::{LedgerConfig, StoreConfig};
use onesum_transport::ServerConfig;
use url::Url;

use crate::node_files::get_host_path;
use crate::{files, layout};

/// What a node may access besides the system's libraries, TLS roots and resource limits.
#[derive(Clone, Debug, Default)]
pub struct AccessPolicy {
    pub(super) readable_paths: Vec<PathBuf>,
    pub(super) writable_directories: Vec<PathBuf>,
    /// The writable directories of stores, without which the node can start.
    pub(super) optional_directories: Vec<PathBuf>,
    /// Those that [`Self::exclude_hung_directories`] has taken out of `writable_directories`.
    pub(super) hung_directories: Vec<PathBuf>,
    /// The program that the process may replace itself with.
    pub(super) program: Option<PathBuf>,
    pub(super) resolves_names: bool,
}

impl AccessPolicy {
    /// Permits the files that an aggregator's config names. The cluster map adds none, because an
    /// aggregator can write the map. Call it in the node's directory.
    pub fn for_aggregator(config: &AggregatorConfig) -> Self {
        let mut policy = Self::for_server(&config.server, &config.staging.spill_directory);
        let client = &config.internal_tls;
        let own_files = [
            &config.trust,
            &config.receipt_key,
            &client.authority,
            &client.certificate,
            &client.private_key,
        ];
        policy.readable_paths.extend(own_files.map(Clone::clone));
        policy.allow_peers(&config.enclave_urls);
        // A rule needs an existing directory. In a read-only one, no command can add the file either.
        let _ = fs::create_dir(ReplicaAddresses::DIRECTORY);
        policy
            .readable_paths
            .push(ReplicaAddresses::DIRECTORY.into());
        let _ = fs::create_dir(layout::POLICY_DIRECTORY);
        policy.allow_policy_directory();
        if let Ok(Some(addresses)) = ReplicaAddresses::load(ReplicaAddresses::PATH.as_ref()) {
            policy.allow_peers(&addresses.enclave_urls);
        }
        match &config.ledger {
            LedgerConfig::Sqlite { path } => {
                policy.allow_directory(onesum_fs::get_parent_directory(path));
            }
            LedgerConfig::Etcd { endpoints, .. } => policy.allow_peers(endpoints),
        }
        policy.allow_peers(config.routes.values());
        policy.allow_peers(&list_planned_urls());
        for directory in list_store_directories(config) {
            policy.allow_directory(&directory);
            policy.optional_directories.push(directory);
        }
        for bucket in &config.buckets {
            policy
                .readable_paths
                .push(bucket.secret_access_key_file.clone());
            policy.readable_paths.extend(bucket.authority.clone());
            policy.resolves_names = true;
        }
        policy
    }

    /// Permits the files that a store's config names.
    pub fn for_store(config: &StoreConfig) -> Self {
        let mut policy = Self::for_server(&config.server, &config.directory);
        policy.allow_policy_directory();
        policy
    }

    /// Permits the files that an enrolment server's config names.
    pub fn for_enrolment_server(config: &EnrolmentConfig) -> Self {
        let mut policy = Self::for_server(&config.server, &config.directory);
        // A rule for a file would not cover its replacement.
        let directories = [&config.keys, &config.backend_token]
            .map(|path| onesum_fs::get_parent_directory(path).to_owned());
        policy.readable_paths.extend(directories);
        policy.allow_peers(&config.verify_url);
        policy
    }

    /// Permits running `program`, reading the member's directory and writing its data and policy directories.
    pub fn for_etcd(program: &Path) -> Self {
        let mut policy = Self {
            // Go reads the longest permitted listen queue from the second path.
            readable_paths: vec![".".into(), "/proc/sys/net/core/somaxconn".into()],
            writable_directories: vec![layout::DATA_DIRECTORY.into()],
            program: Some(program.to_owned()),
            resolves_names: true,
            ..Self::default()
        };
        policy.allow_policy_directory();
        policy
    }

    fn for_server(server: &ServerConfig, data_directory: &Path) -> Self {
        let mut policy = Self::default();
        if let Some(tls) = server.tls.clone() {
            for path in [tls.certificate, tls.private_key]
                .into_iter()
                .chain(tls.client_authority)
            {
                policy
                    .readable_paths
                    .extend(list_renewal_directories(&path));
                policy.readable_paths.push(path);
            }
        }
        // A rule for a certificate's file would not cover its replacement. A node's directory in a host's has
        // no other node's secret, which is unknown for a config file elsewhere.
        if get_host_path(layout::MANIFEST_FILE).exists() {
            policy.readable_paths.push(".".into());
        }
        policy.allow_directory(data_directory);
        policy
    }

    fn allow_policy_directory(&mut self) {
        if Path::new(layout::POLICY_DIRECTORY).exists() {
            self.allow_directory(layout::POLICY_DIRECTORY.as_ref());
        }
    }

    fn allow_directory(&mut self, directory: &Path) {
        self.writable_directories.push(directory.to_owned());
    }

    fn allow_peers<'a>(&mut self, urls: impl IntoIterator<Item = &'a Url>) {
        self.resolves_names |= urls.into_iter().any(|url| url.domain().is_some());
    }
}

/// Lists the directories of the TLS file at `path` and of its link's target, in which a renewal puts another file.
/// It omits one that is in the host's directory or contains that, since other nodes' secrets are there.
fn list_renewal_directories(path: &Path) -> Vec<PathBuf> {
    let (Ok(host_directory), Ok(target)) = (fs::canonicalize(".."), fs::canonicalize(path)) else {
        return Vec::new();
    };
    let directories =
        [path, &target].map(|path| fs::canonicalize(onesum_fs::get_parent_directory(path)));
    (directories.into_iter().flatten())
        .filter(|one| !one.starts_with(&host_directory) && !host_directory.starts_with(one))
        .filter(|one| {
            let is_dedicated = is_dedicated_directory(one);
            if !is_dedicated {
                tracing::warn!(
                    "a replacement of {} needs a restart, because {} has subdirectories or a deployment's files",
                    path.display(),
                    one.display()
                );
            }
            is_dedicated
        })
        .collect()
}

/// Whether `directory` is neither an authority's nor a replica's, and has no subdirectory, which a rule would also
/// cover. The versions of a Kubernetes volume, whose names start with `..`, do not count.
fn is_dedicated_directory(directory: &Path) -> bool {
    let is_permitted = |entry: fs::DirEntry| {
        let name = entry.file_name();
        name != layout::DEPLOYMENT_FILE
            && name != layout::PLATFORM_SECRET_FILE
            && (name.as_encoded_bytes().starts_with(b"..")
                || entry.file_type().is_ok_and(|kind| !kind.is_dir()))
    };
    fs::read_dir(directory).is_ok_and(|mut entries| entries.all(|one| one.is_ok_and(is_permitted)))
}

/// Lists the directories in which `config` lets the cluster map put a store.
///
/// A rule belongs to an inode. So the one on `storage_root` covers a store that is added or replaced
/// later, and each entry that is a link or a mount point needs its own.
fn list_store_directories(config: &AggregatorConfig) -> Vec<PathBuf> {
    let entries = (config.storage_root.iter())
        .flat_map(|root| fs::read_dir(root).into_iter().flatten().flatten())
        .filter(|entry| entry.file_type().is_ok_and(|kind| !kind.is_file()));
    (config
        .storage_root
        .iter()
        .chain(&config.store_directories)
        .cloned())
    .chain(entries.map(|entry| entry.path()))
    .collect()
}

/// Lists the store servers of the plan in the working directory. Only commands require a plan.
fn list_planned_urls() -> Vec<Url> {
    let plan = files::read_toml::<StoragePlan>(StoragePlan::FILE_NAME.as_ref());
    let stores = plan.into_iter().flat_map(|plan| plan.stores);
    stores
        .filter_map(|store| store.address.to_string().parse().ok())
        .collect()
}
