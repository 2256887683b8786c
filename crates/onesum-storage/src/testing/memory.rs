//! A ledger and a blob backend in memory. Clones share their contents.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::ledger::Operation;
use crate::{
    Backend, BackendError, BlobName, CommitStatus, Ledger, LedgerError, LedgerId, Record,
    Transaction, Version,
};

/// A [`Ledger`] in memory.
#[derive(Clone, Default)]
pub struct MemoryLedger(Arc<Mutex<LedgerState>>);

#[derive(Clone, Default)]
struct LedgerState {
    records: BTreeMap<String, Record>,
    revision: i64,
    id: u64,
}

/// A blob [`Backend`] in memory.
#[derive(Clone)]
pub struct MemoryBackend {
    name: String,
    blobs: Arc<Mutex<BTreeMap<BlobName, Bytes>>>,
}

impl MemoryLedger {
    /// Returns an empty ledger.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns an independent copy of the current contents, like a backup. Its id is not this ledger's.
    pub fn create_snapshot(&self) -> Self {
        let mut state = self.0.lock().clone();
        state.id += 1;
        Self(Arc::new(Mutex::new(state)))
    }

    /// Replaces the contents with those of `snapshot`, and keeps the id. Later writes reuse versions,
    /// as they do in a restored database.
    pub fn restore_snapshot(&self, snapshot: &Self) {
        let restored = snapshot.0.lock().clone();
        let mut state = self.0.lock();
        (state.records, state.revision) = (restored.records, restored.revision);
    }
}

#[async_trait]
impl Ledger for MemoryLedger {
    async fn get(&self, key: &str) -> Result<Option<Record>, LedgerError> {
        Ok(self.0.lock().records.get(key).cloned())
    }

    async fn scan(&self, prefix: &str, start: &str) -> Result<Vec<Record>, LedgerError> {
        let state = self.0.lock();
        let records = state.records.range(start.max(prefix).to_owned()..);
        let records = records.take_while(|(key, _)| key.starts_with(prefix));
        Ok(records.map(|(_, record)| record.clone()).collect())
    }

    async fn commit(&self, transaction: Transaction) -> Result<CommitStatus, LedgerError> {
        transaction.validate()?;
        let mut state = self.0.lock();
        for condition in &transaction.conditions {
            if state
                .records
                .get(&condition.key)
                .map(|record| record.version)
                != condition.version
            {
                return Ok(CommitStatus::Conflict);
            }
        }
        state.revision += 1;
        let version = Version(state.revision);
        for operation in transaction.operations {
            if let Operation::Put { key, value } = operation {
                state.records.insert(
                    key.clone(),
                    Record {
                        key,
                        value,
                        version,
                    },
                );
            } else {
                state.records.retain(|key, _| !operation.writes_key(key));
            }
        }
        Ok(CommitStatus::Applied(version))
    }

    async fn read_id(&self) -> Result<LedgerId, LedgerError> {
        Ok(LedgerId::Memory(self.0.lock().id))
    }

    async fn maintain(&self) -> Result<(), LedgerError> {
        Ok(())
    }
}

impl MemoryBackend {
    /// Returns an empty backend. The backends of one store need distinct names.
    pub fn new(name: impl Into<String>) -> Self {
        let (name, blobs) = (name.into(), Arc::default());
        Self { name, blobs }
    }

    /// Returns an independent copy of the current contents, like a backup.
    pub fn create_snapshot(&self) -> Self {
        let snapshot = Self::new(&self.name);
        snapshot.restore_snapshot(self);
        snapshot
    }

    /// Replaces the contents with those of `snapshot`.
    pub fn restore_snapshot(&self, snapshot: &Self) {
        let blobs = snapshot.blobs.lock().clone();
        *self.blobs.lock() = blobs;
    }

    /// Deletes every blob, like a replaced disk.
    pub fn clear(&self) {
        self.blobs.lock().clear();
    }
}

#[async_trait]
impl Backend for MemoryBackend {
    fn get_name(&self) -> String {
        self.name.clone()
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        // Like a real backend, this does not retain the caller's buffer.
        self.blobs
            .lock()
            .insert(name.clone(), Bytes::copy_from_slice(&content));
        Ok(())
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        self.blobs
            .lock()
            .get(name)
            .cloned()
            .ok_or(BackendError::Missing)
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        let is_listed =
            |name: &&BlobName| std::path::Path::new(&name.directory).starts_with(directory);
        Ok(self
            .blobs
            .lock()
            .keys()
            .filter(is_listed)
            .cloned()
            .collect())
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        self.blobs.lock().remove(name);
        Ok(())
    }
}
