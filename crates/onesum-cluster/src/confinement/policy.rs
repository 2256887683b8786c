//! The files that each role needs.

use std::path::{Path, PathBuf};

use onesum_aggregator::AggregatorConfig;
use onesum_storage::{BackendConfig, LedgerConfig, StoreConfig};
use onesum_transport::ServerConfig;
use url::Url;

use crate::layout;
use crate::node_files::get_host_path;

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
    /// Permits the files that an aggregator's config names.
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
        policy.readable_paths.extend(config.challenge_key.clone());
        policy.allow_peers(&config.enclave_urls);
        match &config.ledger {
            LedgerConfig::Sqlite { path } => {
                policy.allow_directory(onesum_fs::get_parent_directory(path));
            }
            LedgerConfig::Etcd { endpoints, .. } => policy.allow_peers(endpoints),
        }
        for store in &config.stores {
            match store {
                BackendConfig::Directory { path } => {
                    policy.allow_directory(path);
                    policy.optional_directories.push(path.clone());
                }
                BackendConfig::Store { url } => policy.allow_peers([url]),
                BackendConfig::S3(bucket) => {
                    let paths = &mut policy.readable_paths;
                    paths.push(bucket.secret_access_key_file.clone());
                    paths.extend(bucket.authority.clone());
                    policy.resolves_names = true;
                }
            }
        }
        policy
    }

    /// Permits the files that a store's config names.
    pub fn for_store(config: &StoreConfig) -> Self {
        Self::for_server(&config.server, &config.directory)
    }

    /// Permits running `program`, reading the member's directory and writing its data directory.
    pub fn for_etcd(program: &Path) -> Self {
        Self {
            // Go reads the longest permitted listen queue from the second path.
            readable_paths: vec![".".into(), "/proc/sys/net/core/somaxconn".into()],
            writable_directories: vec![layout::DATA_DIRECTORY.into()],
            program: Some(program.to_owned()),
            resolves_names: true,
            ..Self::default()
        }
    }

    fn for_server(server: &ServerConfig, data_directory: &Path) -> Self {
        let mut policy = Self::default();
        if let Some(tls) = server.tls.clone() {
            policy.readable_paths = vec![tls.certificate, tls.private_key];
            policy.readable_paths.extend(tls.client_authority);
        }
        policy.allow_directory(data_directory);
        policy
    }

    fn allow_directory(&mut self, directory: &Path) {
        self.writable_directories.push(directory.to_owned());
        // A rule belongs to an inode, so only one on the parent covers a store directory that is
        // replaced while the aggregator runs.
        let shared_storage = get_host_path(layout::STORAGE_DIRECTORY);
        if directory.starts_with(&shared_storage)
            && !self.writable_directories.contains(&shared_storage)
        {
            self.writable_directories.push(shared_storage);
        }
    }

    fn allow_peers<'a>(&mut self, urls: impl IntoIterator<Item = &'a Url>) {
        self.resolves_names |= urls.into_iter().any(|url| url.domain().is_some());
    }
}
