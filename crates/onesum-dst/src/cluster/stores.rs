//! The hosts on which a store can run, and the connections to their disks.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_storage::testing::MemoryBackend;
use onesum_storage::{
    Backend, BackendError, BlobName, LabelCondition, StoreAddress, Volume, VolumeLabel, Zone,
};
use tokio::time::timeout;

use super::links::{FULL_DISK_MESSAGE, Link};
use crate::network::HostFault;
use crate::plan::{STORE_HOST_COUNT, ZONE_COUNT};
use crate::processor::Work;

/// The timeout of a silent store, as in the client of a store server.
const STORE_TIMEOUT: Duration = Duration::from_secs(10);

/// Nothing resolves the address.
pub fn build_store_address(host_index: usize) -> StoreAddress {
    let address = format!("http://{host_index}.store.invalid").parse();
    address.expect("the URL is valid")
}

/// Reverses [`build_store_address`].
pub fn find_store_host(address: &StoreAddress) -> usize {
    (0..STORE_HOST_COUNT)
        .find(|&index| build_store_address(index) == *address)
        .expect("every address is that of a store host")
}

/// Returns the zone of the store host, aggregator or replica with `index`.
pub fn build_zone(index: usize) -> Zone {
    Zone(format!("zone-{}", index % ZONE_COUNT))
}

/// The disk of a store host, which a request reaches only over the link.
pub(super) struct VolumeLink(pub Arc<Link>, pub MemoryBackend);

struct StoreLink(Arc<Link>, Arc<dyn Backend>);

impl Link {
    async fn call_store<T: Debug + Send + 'static>(
        &self,
        request: String,
        effect: impl Future<Output = Result<T, BackendError>> + Send + 'static,
    ) -> Result<T, BackendError> {
        (timeout(STORE_TIMEOUT, self.send_request(request, effect)).await)
            .map_err(|_| BackendError::Timeout(STORE_TIMEOUT))?
            .map_err(|error| BackendError::Failed(error.to_string()))?
    }

    async fn write_store(
        self: &Arc<Self>,
        request: String,
        write: impl Future<Output = Result<(), BackendError>> + Send + 'static,
    ) -> Result<(), BackendError> {
        let link = self.clone();
        let effect = async move {
            if link.has_fault(HostFault::FullDisk) {
                return Err(BackendError::Failed(FULL_DISK_MESSAGE.into()));
            }
            (link.cluster.network.run_work(link.target, Work::StoreWrite)).await;
            write.await?;
            link.cluster.network.wait_for_disk(link.target).await;
            Ok(())
        };
        self.call_store(request, effect).await
    }
}

#[async_trait]
impl Volume for VolumeLink {
    async fn read_label(&self) -> Result<Option<VolumeLabel>, BackendError> {
        let disk = self.1.clone();
        let read = async move { disk.read_label().await };
        self.0.call_store("read the label".into(), read).await
    }

    async fn write_label(
        &self,
        label: VolumeLabel,
        condition: LabelCondition,
    ) -> Result<(), BackendError> {
        let disk = self.1.clone();
        let write = async move { disk.write_label(label, condition).await };
        self.0.write_store(format!("label {label}"), write).await
    }

    fn open_backend(&self, expected: Option<VolumeLabel>) -> Arc<dyn Backend> {
        Arc::new(StoreLink(self.0.clone(), self.1.open_backend(expected)))
    }
}

#[async_trait]
impl Backend for StoreLink {
    fn get_name(&self) -> String {
        self.1.get_name()
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        let (request, store, name) = (format!("put {name}"), self.1.clone(), name.clone());
        let write = async move { store.put(&name, content).await };
        self.0.write_store(request, write).await
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        let (request, store, name) = (format!("get {name}"), self.1.clone(), name.clone());
        let read = async move { store.get(&name).await };
        self.0.call_store(request, read).await
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        let (store, directory) = (self.1.clone(), directory.to_owned());
        let request = format!("list {directory}");
        let list = async move { store.list(&directory).await };
        self.0.call_store(request, list).await
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        let (request, store, name) = (format!("delete {name}"), self.1.clone(), name.clone());
        let delete = async move { store.delete(&name).await };
        self.0.call_store(request, delete).await
    }
}
