//! Sets of three volumes of each kind.

use std::any::Any;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use onesum_storage::testing::{MemoryVolumes, build_map};
use onesum_storage::{
    Backend, BlobError, BlobStore, BucketConfig, ClusterId, ClusterMap, LabelCondition, LedgerId,
    StoreAddress, StoreConfig, StoreOptions, StoreServer, StoreSet, Volume, VolumeId, VolumeLabel,
    VolumeOpener,
};
use onesum_transport::{ServerConfig, ServerTls};
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use url::Url;

use super::minio::MinioServer;
use super::tls::Certificates;

/// The label of the first store in a map from [`build_map`].
pub const LABEL: VolumeLabel = VolumeLabel {
    cluster_id: ClusterId([0xc1; 16]),
    volume_id: VolumeId([0; 16]),
};

/// Three empty, unlabelled volumes, and a map of them.
pub struct Volumes {
    pub map: ClusterMap,
    pub opener: VolumeOpener,
    /// The parent of the directories `0`, `1` and `2`, if the volumes are those.
    pub directory: Option<TempDir>,
    _servers: Box<dyn Any>,
}

/// A store server on a loopback port. Dropping it closes its connections at once.
pub struct RunningStore {
    pub address: SocketAddr,
    pub url: Url,
    _task: AbortOnDropHandle<Result<(), BlobError>>,
}

impl Volumes {
    pub async fn start_memory() -> Self {
        let addresses = ["0", "1", "2"].map(|path| path.parse().unwrap());
        Self::new(addresses, MemoryVolumes::new().opener(), None, ())
    }

    pub async fn start_directories() -> Self {
        let directory = TempDir::new().unwrap();
        let opener = VolumeOpener::new(Some(directory.path()), &[], None).unwrap();
        let addresses = ["0", "1", "2"].map(|path| path.parse().unwrap());
        Self::new(addresses, opener, Some(directory), ())
    }

    pub async fn start_stores() -> Self {
        let (directory, certificates) = (TempDir::new().unwrap(), Certificates::generate());
        let mut servers = Vec::new();
        for name in ["0", "1", "2"] {
            servers.push(
                RunningStore::start(&directory.path().join(name), Some(&certificates.server)).await,
            );
        }
        let opener = VolumeOpener::new(None, &[], Some(&certificates.client)).unwrap();
        let addresses = std::array::from_fn(|index| servers[index].get_address());
        Self::new(addresses, opener, Some(directory), (servers, certificates))
    }

    pub async fn start_s3() -> Self {
        let server = MinioServer::start().await;
        let opener = VolumeOpener::new(None, std::slice::from_ref(&server.config), None).unwrap();
        // One prefix of another, which must not make their objects overlap.
        let addresses = ["task1", "task10/", "/tasks/2"].map(|key_prefix| {
            StoreAddress::from_bucket(&server.config.endpoint, &server.config.bucket, key_prefix)
        });
        Self::new(addresses, opener, None, server)
    }

    pub async fn format(self) -> Self {
        format_stores(&self.map, &self.opener).await;
        self
    }

    pub fn open_volumes(&self) -> Vec<Arc<dyn Volume>> {
        let stores = self.map.stores.values();
        (stores.map(|store| self.opener.open(&store.address).unwrap())).collect()
    }

    pub fn open_backends(&self) -> Vec<Arc<dyn Backend>> {
        (self.open_volumes().iter().zip(self.map.stores.values()))
            .map(|(volume, store)| volume.open_backend(Some(self.map.get_label(store))))
            .collect()
    }

    pub fn open_store(&self) -> BlobStore {
        open_archive(&self.map, &self.opener)
    }

    fn new(
        addresses: [StoreAddress; 3],
        opener: VolumeOpener,
        directory: Option<TempDir>,
        servers: impl Any,
    ) -> Self {
        Self {
            map: build_archive_map(&addresses),
            opener,
            directory,
            _servers: Box::new(servers),
        }
    }
}

impl RunningStore {
    pub async fn start(directory: &Path, tls: Option<&ServerTls>) -> Self {
        let config = StoreConfig {
            server: ServerConfig::new("127.0.0.1:0".parse().unwrap(), tls.cloned()),
            directory: directory.into(),
        };
        let server = StoreServer::bind(&config).await.unwrap();
        let address = server.get_local_address();
        let scheme = if tls.is_some() { "https" } else { "http" };
        Self {
            address,
            url: format!("{scheme}://{address}/").parse().unwrap(),
            _task: AbortOnDropHandle::new(tokio::spawn(server.serve(CancellationToken::new()))),
        }
    }

    /// Like [`Self::start`], on a directory with [`LABEL`].
    pub async fn start_formatted(directory: &Path, tls: Option<&ServerTls>) -> Self {
        format_directory(directory).await;
        Self::start(directory, tls).await
    }

    pub fn get_address(&self) -> StoreAddress {
        self.url.as_str().parse().unwrap()
    }
}

/// Returns a map whose archive is one or three `addresses`, each in its own zone.
pub fn build_archive_map(addresses: &[StoreAddress]) -> ClusterMap {
    let zones = &["a", "b", "c"][..addresses.len()];
    let mut map = build_map(LedgerId::Memory(0), zones, zones.len());
    for (store, address) in map.stores.values_mut().zip(addresses) {
        store.address = address.clone();
    }
    map
}

pub async fn format_stores(map: &ClusterMap, opener: &VolumeOpener) {
    for store in map.stores.values() {
        let (volume, label) = (opener.open(&store.address).unwrap(), map.get_label(store));
        (volume.write_label(label, LabelCondition::Empty).await).unwrap();
    }
}

pub fn open_archive(map: &ClusterMap, opener: &VolumeOpener) -> BlobStore {
    BlobStore::new(StoreSet::open(map, opener.clone(), StoreOptions::default()).unwrap())
}

/// Returns an archive of the root of one bucket, which should have [`LABEL`].
pub fn open_bucket_archive(config: &BucketConfig) -> BlobStore {
    let address = StoreAddress::from_bucket(&config.endpoint, &config.bucket, "");
    let opener = VolumeOpener::new(None, std::slice::from_ref(config), None).unwrap();
    open_archive(&build_archive_map(&[address]), &opener)
}

/// Opens a directory's path, or the URL of a store server without TLS.
pub fn open_volume(address: &str) -> Arc<dyn Volume> {
    let opener = VolumeOpener::new(None, &[], None).unwrap();
    opener.open(&address.parse().unwrap()).unwrap()
}

/// Gives the directory at `path` the label [`LABEL`], and opens it.
pub async fn format_directory(path: &Path) -> Arc<dyn Backend> {
    let volume = open_volume(path.to_str().unwrap());
    (volume.write_label(LABEL, LabelCondition::Empty).await).unwrap();
    volume.open_backend(Some(LABEL))
}

/// Returns the count of files in and below `path`, other than labels.
pub fn count_files(path: &Path) -> usize {
    let entries = std::fs::read_dir(path)
        .into_iter()
        .flatten()
        .map(|entry| entry.unwrap().path())
        .filter(|path| !path.ends_with("_label"));
    entries
        .map(|path| if path.is_dir() { count_files(&path) } else { 1 })
        .sum()
}
