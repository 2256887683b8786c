//! The deployment's tasks: their records, and the requests with which delegates change them.

mod follower;
mod requests;

use std::sync::Arc;

use onesum_state::catalogue::TaskRecords;
use onesum_storage::Version;

pub(crate) use follower::CatalogueFollower;
pub(crate) use requests::CatalogueRequests;

/// The ledger's task records, as of one version.
pub(crate) struct LoadedRecords {
    /// The records include every change up to this `catalogue_version`.
    pub version: Option<Version>,
    pub records: TaskRecords,
}

/// `None` until the ledger has been read.
pub(crate) type RecordSender = tokio::sync::watch::Sender<Option<Arc<LoadedRecords>>>;
