//! Keeps a node from creating an empty SQLite ledger in place of one that it has used.
//!
//! An operator restores a snapshot by deleting the ledger's files and copying the snapshot there. If a
//! restarted node created a ledger in between, that ledger's write-ahead log would override the copy.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use onesum_fs::{create_durable_directory, get_parent_directory};
use onesum_protocol::Task;
use onesum_storage::{Ledger, LedgerConfig, open_existing_ledger, open_ledger};
use onesum_transport::ClientTls;

use crate::error::Result;

/// An empty file that shows that a node has opened the SQLite ledger of one task.
pub struct LedgerMarker(PathBuf);

impl LedgerMarker {
    /// `directory` must be writable by a confined node.
    pub fn new(directory: &Path, task: &Task) -> Self {
        Self(directory.join(format!("ledger-opened-{}", task.root().digest())))
    }

    /// Opens the ledger. Once the marker exists, this creates no file.
    pub async fn open_ledger(
        &self,
        config: &LedgerConfig,
        tls: &ClientTls,
    ) -> Result<Arc<dyn Ledger>> {
        Ok(match self.0.exists() {
            true => open_existing_ledger(config, Some(tls)).await?,
            false => open_ledger(config, Some(tls)).await?,
        })
    }

    /// Creates the marker if `ledger` has a file. A node with a full disk must still start.
    pub fn record_file(&self, ledger: &dyn Ledger) {
        let size = ledger
            .get_path()
            .and_then(|path| Some(path.metadata().ok()?.len()));
        if size > Some(0)
            && let Err(error) = create_durable_directory(get_parent_directory(&self.0))
                .and_then(|()| File::create(&self.0))
        {
            tracing::warn!(path = %self.0.display(), %error, "cannot create the ledger's marker");
        }
    }
}
