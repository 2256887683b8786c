//! What a ledger from before the cluster map recorded about its stores and settings.

use std::collections::{BTreeMap, BTreeSet};

use onesum_protocol::Document;
use onesum_state::ledger::{Versioned, keys};
use onesum_storage::{Ledger, StoreId, Transaction};

use crate::error::Result;
use crate::formats::{
    DirectoryToken, EndpointRecord, RetentionV1, StoreChanges, StoreCount, StoreIdentity,
};

const CHANGES_KEY: &str = "head/stores";
const COUNT_KEY: &str = "head/store-count";
const ENDPOINTS_KEY: &str = "endpoints";
const IDENTITY_PREFIX: &str = "stores/";
const TOKEN_PREFIX: &str = "directories/";

/// A release before 0.4 wrote at most `changes`.
#[derive(Default)]
pub(crate) struct StoreRecords {
    pub changes: StoreChanges,
    pub count: Option<StoreCount>,
    pub identities: BTreeMap<StoreId, StoreIdentity>,
    pub tokens: BTreeMap<StoreId, DirectoryToken>,
    pub endpoints: BTreeSet<String>,
    /// The largest setting of any node, or 0.
    pub retained_rounds: u64,
}

impl StoreRecords {
    pub async fn read(ledger: &dyn Ledger) -> Result<Self> {
        let endpoints: Option<EndpointRecord> = read_record(ledger, ENDPOINTS_KEY).await?;
        let retention: Option<RetentionV1> = read_record(ledger, keys::RETENTION).await?;
        let settings = retention
            .into_iter()
            .flat_map(|one| one.settings.into_values());
        Ok(Self {
            changes: read_record(ledger, CHANGES_KEY).await?.unwrap_or_default(),
            count: read_record(ledger, COUNT_KEY).await?,
            identities: read_per_store(ledger, IDENTITY_PREFIX).await?,
            tokens: read_per_store(ledger, TOKEN_PREFIX).await?,
            endpoints: endpoints.unwrap_or_default().0,
            retained_rounds: settings.map(|(count, _)| count).max().unwrap_or(0),
        })
    }

    /// Returns the version of the first map. The replicas' old mark counts the same changes, so it
    /// shows a ledger that has lost one.
    pub fn compute_map_version(&self) -> u64 {
        1 + (self.changes.added.len() + self.changes.removed.len()) as u64
    }

    /// Returns how many stores there are, if that is recorded.
    pub fn count_stores(&self) -> Option<i64> {
        let added_count = self.changes.added.len() as i64 - self.changes.removed.len() as i64;
        Some(self.count?.initial_count.saturating_add(added_count))
    }

    /// Lists every id that the ledger names, including those of removed stores.
    pub fn list_ids(&self) -> BTreeSet<StoreId> {
        let ids = self.identities.keys().chain(self.changes.added.keys());
        ids.chain(&self.changes.removed).copied().collect()
    }
}

/// Extends `transaction` to delete the records that the cluster map replaces.
pub(crate) fn delete_store_records(transaction: Transaction) -> Transaction {
    let keys = [
        CHANGES_KEY,
        COUNT_KEY,
        ENDPOINTS_KEY,
        "permit",
        "recovery-scope",
    ];
    let transaction = keys.into_iter().fold(transaction, Transaction::delete);
    ([IDENTITY_PREFIX, TOKEN_PREFIX, "disk-changes/"].into_iter())
        .fold(transaction, Transaction::delete_prefix)
}

pub(crate) async fn read_record<T: Document>(ledger: &dyn Ledger, key: &str) -> Result<Option<T>> {
    let record = ledger.get(key).await?;
    let record = record.as_ref().map(Versioned::decode).transpose()?;
    Ok(record.map(|record| record.value))
}

async fn read_per_store<T: Document>(
    ledger: &dyn Ledger,
    prefix: &str,
) -> Result<BTreeMap<StoreId, T>> {
    let mut values = BTreeMap::new();
    for record in ledger.scan(prefix, "").await? {
        if let Some(Ok(id)) = record.key.strip_prefix(prefix).map(str::parse) {
            values.insert(id, Versioned::decode(&record)?.value);
        }
    }
    Ok(values)
}
