//! A staged upload's validation query, which outlives the request that started it.

use std::sync::Arc;

use onesum_protocol::{IndexedReply, REPLICA_COUNT, ValidationQuery};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

/// Dropping the last clone cancels the query.
pub(crate) type SharedQuery = Arc<Mutex<Option<StartedQuery>>>;

pub(crate) struct StartedQuery {
    /// By replica index.
    pub queries: Arc<[ValidationQuery; REPLICA_COUNT]>,
    /// Those of different replicas, as many as an upload needs, or none if a query failed.
    pub replies: AbortOnDropHandle<Vec<IndexedReply>>,
}
