//! The ledger's copy of the cluster map.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{Document, RoundNumber};
use onesum_storage::{ClusterMap, Ledger, Transaction};

use super::head::{Head, require_unchanged};
use super::keys;
use super::retention::Retention;
use super::versioned::decode_map;
use crate::error::Result;

/// Reads the map of any task's ledger, or `None` if the ledger has none.
pub async fn read_map(ledger: &dyn Ledger) -> Result<Option<ClusterMap>> {
    let record = ledger.get(keys::MAP).await?;
    (record.map(|record| Ok(Arc::unwrap_or_clone(decode_map(&record)?.value)))).transpose()
}

/// Returns the duration of a round that opens under `map`.
pub fn get_round_duration(map: &ClusterMap) -> Duration {
    Duration::from_secs(map.task.round_seconds.into())
}

impl Head {
    /// Returns the duration of a round that opens now.
    pub fn get_round_duration(&self) -> Duration {
        Duration::from_secs(self.settings.round_seconds.into())
    }

    /// Extends `transaction` to replace the map, and to fail if that has changed. It is for a ledger that
    /// may be outdated, and so records no boundary: this head's may follow from a superseded `retained_rounds`.
    pub fn put_map(&self, transaction: Transaction, map: &ClusterMap) -> Transaction {
        (self.require_same_map(transaction)).put(keys::MAP, map.encode())
    }

    /// Extends `transaction` to fail if the map has changed.
    pub fn require_same_map(&self, transaction: Transaction) -> Transaction {
        transaction.require_version(keys::MAP, self.map.version)
    }

    /// Builds the transaction that replaces the task's current map, unless that or the pending round has
    /// changed. It records the retention boundary, which a larger `retained_rounds` would otherwise lower.
    pub fn build_map_change(&self, map: &ClusterMap) -> Transaction {
        self.put_retention(
            self.put_map(self.require_pending_round(), map),
            self.retention,
        )
    }

    /// Builds the transaction that expires the results before `first_retained_round`, unless the
    /// retention record has changed.
    pub fn build_retention_raise(&self, first_retained_round: RoundNumber) -> Transaction {
        let raised = Retention {
            first_retained_round: Some(first_retained_round),
        };
        self.put_retention(
            Transaction::new(),
            self.get_recorded_retention().max(raised),
        )
    }

    /// Returns the boundary in the ledger's record. [`Self::retention`] is at least that.
    pub fn get_recorded_retention(&self) -> Retention {
        (self.retention_record.as_ref()).map_or_else(Retention::default, |record| record.value)
    }

    pub(super) fn put_retention(
        &self,
        transaction: Transaction,
        retention: Retention,
    ) -> Transaction {
        require_unchanged(transaction, keys::RETENTION, &self.retention_record)
            .put(keys::RETENTION, retention.to_bytes())
    }
}
