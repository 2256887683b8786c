//! Stores the schema of each spec, so that a device needs no file of its own when a task's tensors change.

use std::collections::BTreeMap;

use bytes::Bytes;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::MAX_SCHEMA_BYTES;
use onesum_protocol::{Digest, Task};
use onesum_state::StateError;
use onesum_state::catalogue::build_schema_directory;
use onesum_storage::BlobStore;
use onesum_tensors::Schema;
use tokio::sync::Mutex;

use crate::request_error::{RequestError, RequestResult, apply_storage_timeout};

/// The schemas in memory take at most this much, apart from the latest.
const MAX_CACHED_BYTES: usize = 8 << 20;

pub(crate) struct Schemas {
    blobs: BlobStore,
    /// Held during a read, so that a fleet's requests for a new schema cause one.
    cached: Mutex<BTreeMap<Digest, Bytes>>,
}

impl Schemas {
    /// `blobs` is the first task's.
    pub fn new(blobs: BlobStore) -> Self {
        let cached = Mutex::default();
        Self { blobs, cached }
    }

    /// Makes `json` durable, if it is the schema of `task`.
    pub async fn store_schema(&self, task: &Task, json: &str) -> RequestResult<()> {
        if json.len() > MAX_SCHEMA_BYTES {
            let detail = format!(
                "the schema has {} bytes; the limit is {MAX_SCHEMA_BYTES}",
                json.len()
            );
            return Err(RequestError::new(ErrorCode::LimitExceeded, detail));
        }
        let reject = |reason: String| {
            RequestError::new(ErrorCode::BadRequest, format!("invalid schema: {reason}"))
        };
        let schema = Schema::from_json(json).map_err(|error| reject(error.to_string()))?;
        (schema.check_task(task)).map_err(|error| reject(error.to_string()))?;
        let directory = build_schema_directory(schema.digest());
        let writing = self.blobs.put(&directory, schema.to_compact_json().into());
        apply_storage_timeout(writing)
            .await?
            .map_err(StateError::from)?;
        Ok(())
    }

    /// Returns `None` if the stores have no schema with `digest`.
    pub async fn read_schema(&self, digest: Digest) -> RequestResult<Option<Bytes>> {
        let read_blob = async {
            let mut cached = self.cached.lock().await;
            if let Some(json) = cached.get(&digest) {
                return Ok(Some(json.clone()));
            }
            let Some(name) = self
                .blobs
                .list(&build_schema_directory(digest))
                .await?
                .pop()
            else {
                return Ok(None);
            };
            let json = self.blobs.get(&name).await?;
            if cached.values().map(Bytes::len).sum::<usize>() > MAX_CACHED_BYTES {
                cached.clear();
            }
            cached.insert(digest, json.clone());
            Ok::<_, StateError>(Some(json))
        };
        Ok(apply_storage_timeout(read_blob).await??)
    }
}
