//! The record of the stores that an operator has added and removed.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::Document;
use onesum_storage::{Ledger, StoreChanges};

use super::keys;
use super::versioned::Versioned;
use crate::error::Result;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StoreRecord(pub StoreChanges);

impl Document for StoreRecord {
    const NAME: &'static str = "store record";
    const MAGIC: [u8; 4] = *b"1SLT";
}

/// How many stores every node must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoreCount {
    /// The stores, less the added and plus the removed ones.
    pub initial_count: i64,
    /// The largest `archive_store_count` of any node.
    pub archive_count: u64,
}

impl Document for StoreCount {
    const NAME: &'static str = "store count record";
    const MAGIC: [u8; 4] = *b"1SLN";
}

/// Reads how the stores differ from those in the configuration.
pub async fn read_store_changes(ledger: &dyn Ledger) -> Result<StoreChanges> {
    match ledger.get(keys::STORES).await? {
        Some(record) => Ok(Versioned::<StoreRecord>::decode(&record)?.value.0),
        None => Ok(StoreChanges::default()),
    }
}
