//! The record that a store of the archive was formatted or has joined it, and that no repair has completed since.
//!
//! A blob is acknowledged by a majority of the archive, so all stores but one have every blob, unless
//! one of them was emptied. The ledger names neither model files nor the results of a gap, so only this
//! record shows that a silent store may have their last copy.

use onesum_storage::{Transaction, Version};

use crate::Admin;
use crate::error::Result;

/// Its presence is the record. It has no value.
const UNREPAIRED_KEY: &str = "archive/unrepaired";

impl Admin {
    pub(crate) async fn record_unrepaired_store(&self) -> Result<()> {
        let record = Transaction::new().put(UNREPAIRED_KEY, Vec::new());
        let _has_no_condition = self.get_ledger().commit(record).await?;
        Ok(())
    }

    pub(crate) async fn read_unrepaired_version(&self) -> Result<Option<Version>> {
        Ok((self.get_ledger().get(UNREPAIRED_KEY).await?).map(|record| record.version))
    }

    /// Call it after a complete repair that began with the record at `version`.
    pub(crate) async fn record_repair(&self, version: Version) -> Result<()> {
        let deletion = Transaction::new().require_version(UNREPAIRED_KEY, version);
        let _kept_after_another_format =
            (self.get_ledger().commit(deletion.delete(UNREPAIRED_KEY))).await?;
        Ok(())
    }
}
