//! Stores the schema of each spec, so that a device needs no file of its own when a task's tensors change.

use std::collections::BTreeMap;

use bytes::Bytes;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::catalogue::MAX_SCHEMA_BYTES;
use onesum_protocol::{Digest, EpochError, Task, Trust};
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

    /// Makes `schema` durable.
    pub async fn store_schema(&self, schema: &Schema) -> RequestResult<()> {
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

/// Parses `json`, which must be the schema of `task`.
pub(super) fn parse_schema(task: &Task, json: &str) -> RequestResult<Schema> {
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
    Ok(schema)
}

/// Fails if `schema` has less noise, or lets one device move the mean further, than the one in the trust file of
/// `first_trust`.
pub(super) fn check_pinned_schema(first_trust: &Trust, schema: &Schema) -> RequestResult<()> {
    let Some(Ok(pinned)) = first_trust.schema.as_deref().map(Schema::from_json) else {
        return Ok(());
    };
    let (pinned, parameters) = (pinned.parameters(), schema.parameters());
    let [pinned_clip, clip] = [pinned, parameters].map(|one| {
        let clips = one.tensors.iter().filter_map(|tensor| tensor.clip);
        clips.fold(one.clip, f64::max)
    });
    // Without a `clip_norm`, the clips bound the norm.
    let [pinned_norm, clip_norm] =
        [(pinned, pinned_clip), (parameters, clip)].map(|(one, clip)| {
            one.clip_norm
                .unwrap_or(clip * (schema.dimension() as f64).sqrt())
        });
    let weakened_setting = if parameters.noise_multiplier < pinned.noise_multiplier {
        "noise"
    } else if clip_norm > pinned_norm {
        pinned
            .clip_norm
            .or(parameters.clip_norm)
            .map_or("clip", |_| "clip_norm")
    } else if parameters.max_weight > pinned.max_weight {
        "max_weight"
    } else {
        return Ok(());
    };
    let error = EpochError::WeakerFirstTask(weakened_setting);
    Err(RequestError::new(ErrorCode::LimitExceeded, error))
}
