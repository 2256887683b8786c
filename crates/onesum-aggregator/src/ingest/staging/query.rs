//! A staged upload's validation query, which outlives the request that started it.

use std::sync::Arc;

use onesum_protocol::{ValidationQuery, ValidationReply};
use onesum_quorum::QuorumError;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

/// A reply with the index of its replica.
pub(crate) type IndexedReply = (u8, ValidationReply);

/// Dropping the last clone cancels the query.
pub(crate) type SharedQuery = Arc<Mutex<Option<StartedQuery>>>;

pub(crate) struct StartedQuery {
    pub query: ValidationQuery,
    pub reply: AbortOnDropHandle<Result<IndexedReply, QuorumError>>,
}
