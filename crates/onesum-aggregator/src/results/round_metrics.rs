//! Decodes the metrics of a published sum, for the status page's learning curves.

use std::collections::BTreeMap;
use std::sync::Arc;

use moka::future::Cache;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{Digest, RoundNumber, VerifiedOutcome};
use onesum_runtime::run_blocking;
use onesum_tensors::Schema;
use serde::Serialize;
use tokio::sync::Mutex;

use super::archive::configure_cache;
use super::downloads::Downloads;
use crate::catalogue::Schemas;
use crate::request_error::{RequestError, RequestResult, apply_storage_timeout};

/// Above the default retention, so that each retained round is decoded once.
const MAX_CACHED_ROUND_COUNT: u64 = 512;

/// A round's means. Both maps are empty if its task has no metrics, or its members have no weight.
#[derive(Default, Serialize)]
pub(crate) struct RoundMetrics {
    metrics: BTreeMap<String, f64>,
    standard_errors: BTreeMap<String, f64>,
}

pub(crate) struct MetricReader {
    downloads: Arc<Downloads>,
    schemas: Arc<Schemas>,
    /// The schema in the task's trust file, which the stores need not have.
    own_schema: Option<Arc<str>>,
    /// The node's. Decoding takes several times a sum's size, so one round is decoded at a time.
    decoding_lock: Arc<Mutex<()>>,
    /// By the digest of the result file.
    cache: Cache<Digest, Arc<RoundMetrics>>,
}

impl MetricReader {
    pub fn new(
        downloads: Arc<Downloads>,
        schemas: Arc<Schemas>,
        own_schema: Option<&str>,
        decoding_lock: Arc<Mutex<()>>,
    ) -> Self {
        Self {
            downloads,
            schemas,
            own_schema: own_schema.map(Arc::from),
            decoding_lock,
            cache: configure_cache(MAX_CACHED_ROUND_COUNT).build(),
        }
    }

    pub async fn read_metrics(&self, round: RoundNumber) -> RequestResult<Arc<RoundMetrics>> {
        let file = self.downloads.find_sum(round).await?;
        if let Some(metrics) = self.cache.get(&file.digest).await {
            return Ok(metrics);
        }
        let guard = apply_storage_timeout(Arc::clone(&self.decoding_lock).lock_owned()).await?;
        if let Some(metrics) = self.cache.get(&file.digest).await {
            return Ok(metrics);
        }
        let outcome = Arc::clone(file.get_outcome());
        let metrics = Arc::new(match self.find_schema(&outcome).await? {
            Some(schema) if !schema.parameters().metrics.is_empty() => {
                let bytes = self.downloads.load_file(&file, None).await?;
                // The guard outlasts a cancelled request, as the computation does.
                let (decoded, _guard) =
                    run_blocking(move || (decode_metrics(&schema, &outcome, &bytes), guard)).await;
                decoded?
            }
            _ => RoundMetrics::default(),
        });
        self.cache.insert(file.digest, Arc::clone(&metrics)).await;
        Ok(metrics)
    }

    async fn find_schema(&self, outcome: &VerifiedOutcome) -> RequestResult<Option<Schema>> {
        let Some(digest) = outcome.round().task().parameters().schema_digest else {
            return Ok(None);
        };
        let parse_schema =
            |json: &str| (Schema::from_json(json).ok()).filter(|schema| schema.digest() == digest);
        if let Some(schema) = self.own_schema.as_deref().and_then(parse_schema) {
            return Ok(Some(schema));
        }
        let json = self.schemas.read_schema(digest).await?;
        Ok(json.and_then(|json| parse_schema(str::from_utf8(&json).ok()?)))
    }
}

fn decode_metrics(
    schema: &Schema,
    outcome: &VerifiedOutcome,
    result_file: &[u8],
) -> RequestResult<RoundMetrics> {
    let reject = |reason: String| {
        RequestError::new(
            ErrorCode::NotFound,
            format!("the sum has no mean: {reason}"),
        )
    };
    let sum = (outcome.verify_sum(result_file)).map_err(|error| reject(error.to_string()))?;
    let statement = outcome.outcome();
    let mean = schema
        .decode_for_model(
            &sum.into_values(),
            Some(statement.members.count),
            statement.model_digest,
        )
        .map_err(|error| reject(error.to_string()))?;
    Ok(match mean.total_weight {
        0 => RoundMetrics::default(),
        _ => RoundMetrics {
            metrics: mean.metrics,
            standard_errors: mean.metric_standard_errors,
        },
    })
}
