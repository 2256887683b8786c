//! The record of the URLs at which the task's processes have reached the ledger.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Document, Task};
use onesum_storage::{Ledger, Transaction, Version};

use super::epochs::build_epoch_start;
use super::head::require_unchanged;
use super::keys;
use super::records::Clock;
use super::versioned::Versioned;
use crate::error::Result;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct EndpointRecord(BTreeSet<String>);

impl Document for EndpointRecord {
    const NAME: &'static str = "endpoint record";
    const MAGIC: [u8; 4] = *b"1SEU";
}

/// Builds the transaction that opens the first round of an empty `ledger`, and records its endpoints.
pub fn build_ledger_start(ledger: &dyn Ledger, task: &Task, clock: Clock) -> Transaction {
    let start = build_epoch_start(None, task, clock);
    let record = EndpointRecord(ledger.list_endpoints().into_iter().collect());
    match record.0.is_empty() {
        true => start,
        false => start.put(keys::ENDPOINTS, record.to_bytes()),
    }
}

/// One read of the `EndpointRecord`.
pub struct StoredEndpoints(Option<Versioned<EndpointRecord>>);

impl StoredEndpoints {
    pub async fn read(ledger: &dyn Ledger) -> Result<Self> {
        let record = ledger.get(keys::ENDPOINTS).await?;
        Ok(Self(record.as_ref().map(Versioned::decode).transpose()?))
    }

    pub fn version(&self) -> Option<Version> {
        self.0.as_ref().map(|record| record.version)
    }

    pub fn contains(&self, url: &str) -> bool {
        self.0.iter().any(|record| record.value.0.contains(url))
    }

    /// Extends `transaction` to rewrite the record with `urls` added, unless it has changed.
    pub fn put_urls(&self, transaction: Transaction, urls: Vec<String>) -> Transaction {
        let mut record = (self.0.clone().map(|record| record.value)).unwrap_or_default();
        record.0.extend(urls);
        require_unchanged(transaction, keys::ENDPOINTS, &self.0)
            .put(keys::ENDPOINTS, record.to_bytes())
    }
}
