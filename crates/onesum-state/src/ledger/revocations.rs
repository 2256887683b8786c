//! The revoked devices, and this process's copy of them.
//!
//! The list can have a million ids, so it has a task of its own, and a change rereads only its
//! shard: the ids with the same first byte.
//!
//! A revocation is enforced from the next write of the *fence*. Each batch requires the version that the
//! fence had when its entries were checked. The list's own version would not do: a long command changes
//! it faster than a batch can be checked and appended.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use onesum_protocol::DeviceId;
use onesum_storage::{Ledger, Transaction, Version};
use parking_lot::{Mutex, RwLock};
use tokio::time::timeout;

use super::keys;
use super::view::LedgerView;
use crate::error::Result;
use crate::retry::FailureLog;

/// A command can change all 256 shards, and a batch can have 2,048 devices.
const CONCURRENT_READ_COUNT: usize = 32;

/// How long a refusal waits for a running command's fence before it writes one. Each fence makes all
/// nodes repeat an append.
const FENCE_DELAY: Duration = Duration::from_secs(2);

/// This process's copy of the revoked devices.
pub struct Revocations {
    ledger: Arc<dyn Ledger>,
    /// The ids in ascending order, by their first byte.
    shards: RwLock<BTreeMap<u8, Vec<DeviceId>>>,
    /// The shards' versions before they were last read.
    shard_versions: Mutex<BTreeMap<u8, Version>>,
    /// The copy holds every change up to this `revocations_version` of a head, and possibly later ones.
    loaded_version: Mutex<Option<Version>>,
}

impl Revocations {
    /// Returns an empty copy, without reading `ledger`.
    pub fn new(ledger: Arc<dyn Ledger>) -> Self {
        Self {
            ledger,
            shards: RwLock::default(),
            shard_versions: Mutex::default(),
            loaded_version: Mutex::default(),
        }
    }

    fn is_revoked(&self, device_id: DeviceId) -> bool {
        (self.shards.read().get(&device_id.0[0]))
            .is_some_and(|shard| shard.binary_search(&device_id).is_ok())
    }

    /// Counts the revoked devices in the copy.
    pub fn count_devices(&self) -> usize {
        self.shards.read().values().map(Vec::len).sum()
    }

    /// Returns those of `device_ids` that are revoked at `version` of the list, or at a later one.
    /// While the copy is behind, it reads their own records, so a slow load delays nobody.
    pub async fn find_revoked_devices(
        &self,
        device_ids: Vec<DeviceId>,
        version: Option<Version>,
    ) -> Result<BTreeSet<DeviceId>> {
        let check_device = |device_id| async move {
            let is_loaded = *self.loaded_version.lock() == version;
            let is_revoked = match is_loaded {
                true => self.is_revoked(device_id),
                false => (self
                    .ledger
                    .get(&keys::build_revocation_key(device_id))
                    .await?)
                    .is_some(),
            };
            Ok(is_revoked.then_some(device_id))
        };
        (stream::iter(device_ids).map(check_device))
            .buffer_unordered(CONCURRENT_READ_COUNT)
            .try_filter_map(futures::future::ok)
            .try_collect()
            .await
    }

    /// Extends `transaction` to fail unless the fence has `version`.
    pub fn require_fence(transaction: Transaction, version: Option<Version>) -> Transaction {
        match version {
            Some(version) => transaction.require_version(keys::REVOCATION_FENCE, version),
            None => transaction.require_absent(keys::REVOCATION_FENCE),
        }
    }

    /// Returns once a fence follows every revocation that was written before this call.
    pub async fn enforce_changes(&self, view: &LedgerView) -> Result<()> {
        let version = view.refresh().await?.revocations_version;
        let fence = view.wait_for(|head| head.revocation_fence >= version);
        if timeout(FENCE_DELAY, fence).await.is_err() {
            write_fence(&*self.ledger).await?;
        }
        Ok(())
    }

    /// Updates the copy after each change that `view` shows, until a fatal error.
    pub async fn follow_changes(&self, view: &LedgerView, failures: &FailureLog) -> Result<()> {
        let mut version = None;
        loop {
            let head = view.wait_for(|head| head.revocations_version != version);
            version = head.await.revocations_version;
            failures
                .retry_step("revocations", || self.load_changes())
                .await?;
            *self.loaded_version.lock() = version;
        }
    }

    /// Reads every change that finished before this call. Calls must not overlap.
    pub async fn load_changes(&self) -> Result<()> {
        let versions = read_shard_versions(&*self.ledger).await?;
        let known_versions = self.shard_versions.lock().clone();
        // A restore of the ledger can remove a shard.
        let changed: BTreeSet<u8> = (versions.keys().chain(known_versions.keys()).copied())
            .filter(|first_byte| known_versions.get(first_byte) != versions.get(first_byte))
            .collect();
        map_shards(changed, |first_byte| self.load_shard(first_byte)).await?;
        *self.shard_versions.lock() = versions;
        Ok(())
    }

    async fn load_shard(&self, first_byte: u8) -> Result<()> {
        let shard = read_shard(&*self.ledger, first_byte).await?;
        self.shards.write().insert(first_byte, shard);
        Ok(())
    }
}

/// Runs `read` for each of the shards `first_bytes`, and returns the results in their order. etcd visits
/// all remaining keys for each page of a scan, so one scan of a long list would exceed its timeout.
pub(crate) async fn map_shards<T, F: Future<Output = Result<T>>>(
    first_bytes: impl IntoIterator<Item = u8>,
    read: impl FnMut(u8) -> F,
) -> Result<Vec<T>> {
    let reads = Vec::from_iter(first_bytes.into_iter().map(read));
    (stream::iter(reads)
        .buffered(CONCURRENT_READ_COUNT)
        .try_collect())
    .await
}

pub(crate) async fn read_shard_versions(ledger: &dyn Ledger) -> Result<BTreeMap<u8, Version>> {
    let records = ledger.scan(keys::REVOCATION_SHARD_PREFIX, "").await?;
    let versions = records.iter().filter_map(|record| {
        let digits = record.key.strip_prefix(keys::REVOCATION_SHARD_PREFIX)?;
        Some((u8::from_str_radix(digits, 16).ok()?, record.version))
    });
    Ok(versions.collect())
}

/// Reads the revoked devices, in ascending order.
pub async fn read_revoked_devices(ledger: &dyn Ledger) -> Result<Vec<DeviceId>> {
    read_shards(
        ledger,
        read_shard_versions(ledger).await?.into_keys().collect(),
    )
    .await
}

/// Like [`read_revoked_devices`], for the ids that begin with one of `first_bytes`.
pub async fn read_shards(ledger: &dyn Ledger, first_bytes: BTreeSet<u8>) -> Result<Vec<DeviceId>> {
    Ok((map_shards(first_bytes, |first_byte| read_shard(ledger, first_byte)).await?).concat())
}

async fn read_shard(ledger: &dyn Ledger, first_byte: u8) -> Result<Vec<DeviceId>> {
    let prefix = format!("{}{first_byte:02x}", keys::REVOKED_PREFIX);
    let records = ledger.scan(&prefix, "").await?;
    let device_ids = records
        .iter()
        .filter_map(|record| record.key.strip_prefix(keys::REVOKED_PREFIX)?.parse().ok());
    Ok(device_ids.collect())
}

pub(crate) async fn write_fence(ledger: &dyn Ledger) -> Result<()> {
    let fence = Transaction::new().put(keys::REVOCATION_FENCE, Bytes::new());
    let _unconditional = ledger.commit(fence).await?;
    Ok(())
}
