//! Serves the copy of the tasks that `onesum task` keeps in the authority's directory.

use std::sync::Arc;

use bytes::Bytes;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{Digest, Document};
use onesum_state::StateError;
use onesum_state::catalogue::{TaskHistory, list_changed_records};
use tokio::sync::Mutex;

use super::requests::CatalogueRequests;
use crate::lifecycle::Unready;
use crate::request_error::{RequestError, RequestResult, apply_storage_timeout};

pub(crate) struct HistoryReader {
    requests: Arc<CatalogueRequests>,
    /// The last reply, by the digest of its state. Requests thus cause one call to the replicas for each state.
    cached: Mutex<Option<(Digest, Bytes)>>,
}

impl HistoryReader {
    pub fn new(requests: Arc<CatalogueRequests>) -> Self {
        Self {
            requests,
            cached: Mutex::default(),
        }
    }

    /// Returns the encoded [`TaskHistory`] of the latest state that this node knows.
    pub async fn read_history(&self) -> RequestResult<Bytes> {
        let mut cached = apply_storage_timeout(self.cached.lock()).await?;
        let state = self.requests.quorum.get_state().ok_or(Unready::Starting)?;
        if let Some((_, body)) = cached
            .as_ref()
            .filter(|(digest, _)| *digest == state.digest())
        {
            return Ok(body.clone());
        }
        let (_, loaded) = self.requests.refresh_records().await?;
        if !list_changed_records(&loaded.records, state.certified()).is_empty() {
            let detail = "the catalogue lacks the latest change of a task";
            return Err(RequestError::new(ErrorCode::Unavailable, detail));
        }
        // Each certificate in the state is a witness, which would halt a task if no quorum held it.
        (apply_storage_timeout(self.requests.quorum.relay_state(&state)).await?)
            .map_err(StateError::from)?;
        let history = TaskHistory {
            certified: state.certified().clone(),
            records: loaded.records.values().cloned().collect(),
        };
        let (_, body) = cached.insert((state.digest(), history.to_bytes().into()));
        Ok(body.clone())
    }
}
