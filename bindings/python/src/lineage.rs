//! The state of `onesum.Trainer`, whose loop is in `python/onesum/trainer.py`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use numpy::PyReadonlyArray1;
use onesum_client::{ClientError, Gap, Wait};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{AbortReason, RoundNumber};
use onesum_tensors::WeightedMean;
use onesum_training::{HalfType, Publication, Training};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::client::Client;
use crate::errors::IntoPyResult;
use crate::results::{GAP_REASON, format_abort_reason, separate_gap};
use crate::runtime::{block_on, block_on_with_timeout};
use crate::schema::Schema;
use crate::training::ModelFile;
use crate::trust::Trust;

/// How a round's mean change moves the model.
#[pyclass(frozen, subclass, module = "onesum")]
pub(crate) struct Optimizer(onesum_training::Optimizer);

#[pymethods]
impl Optimizer {
    fn __repr__(&self) -> String {
        format!("onesum.{}", self.0)
    }
}

impl Optimizer {
    fn create(optimizer: onesum_training::Optimizer) -> PyResult<PyClassInitializer<Self>> {
        optimizer.check_ranges().into_py_result()?;
        Ok(Self(optimizer).into())
    }
}

/// Federated averaging: adds the mean change, with optional momentum.
#[pyclass(frozen, extends = Optimizer, module = "onesum")]
pub(crate) struct FedAvg;

#[pymethods]
impl FedAvg {
    #[new]
    #[pyo3(signature = (learning_rate = 1.0, *, momentum = 0.0))]
    fn new(learning_rate: f64, momentum: f64) -> PyResult<PyClassInitializer<Self>> {
        let optimizer = onesum_training::Optimizer::FedAvg {
            learning_rate,
            momentum,
        };
        Ok(Optimizer::create(optimizer)?.add_subclass(Self))
    }
}

/// Adam with bias correction. With a `beta1` of 0 it is RMSProp.
#[pyclass(frozen, extends = Optimizer, module = "onesum")]
pub(crate) struct FedAdam;

#[pymethods]
impl FedAdam {
    #[new]
    #[pyo3(signature = (learning_rate, *, beta1 = 0.9, beta2 = 0.99, epsilon = 1e-7))]
    fn new(
        learning_rate: f64,
        beta1: f64,
        beta2: f64,
        epsilon: f64,
    ) -> PyResult<PyClassInitializer<Self>> {
        let optimizer = onesum_training::Optimizer::FedAdam {
            learning_rate,
            beta1,
            beta2,
            epsilon,
        };
        Ok(Optimizer::create(optimizer)?.add_subclass(Self))
    }
}

/// Moves each model's clip norm towards the `quantile` of the updates' norms, from the schema's `clip_norm`.
/// The schema needs the metric `is_clipped`.
#[pyclass(frozen, module = "onesum")]
pub(crate) struct AdaptiveClipping(onesum_training::AdaptiveClipping);

#[pymethods]
impl AdaptiveClipping {
    #[new]
    #[pyo3(signature = (quantile = 0.5, *, learning_rate = 0.2))]
    fn new(quantile: f64, learning_rate: f64) -> PyResult<Self> {
        let clipping = onesum_training::AdaptiveClipping {
            quantile,
            learning_rate,
        };
        clipping
            .check_ranges()
            .map(|()| Self(clipping))
            .into_py_result()
    }

    fn __repr__(&self) -> String {
        let onesum_training::AdaptiveClipping {
            quantile,
            learning_rate,
        } = self.0;
        format!("onesum.AdaptiveClipping({quantile:?}, learning_rate={learning_rate:?})")
    }
}

/// A round that a trainer has recorded. Its sum was applied unless it has one of the two reasons.
#[pyclass(frozen, get_all, module = "onesum")]
#[derive(Debug, Default)]
pub(crate) struct TrainingStep {
    /// The round, or the first of a recovery's gap.
    round_number: u64,
    /// The number of members, or 0 if the outcome is lost.
    member_count: u32,
    /// Why the round has no sum.
    abort_reason: Option<&'static str>,
    /// Why the trainer could not apply the round's sum.
    skip_reason: Option<String>,
    /// The sum of the members' weights. With noise, it is an estimate.
    total_weight: u64,
    /// The weighted mean of each metric.
    metrics: BTreeMap<String, f64>,
    /// The standard error of each metric. It is an upper bound unless the schema has the metric `NAME_squared`.
    metric_standard_errors: BTreeMap<String, f64>,
}

#[pymethods]
impl TrainingStep {
    fn __repr__(&self) -> String {
        let Self {
            round_number,
            member_count,
            metrics,
            ..
        } = self;
        let reason = self
            .skip_reason
            .as_ref()
            .map(|_| "skipped")
            .or(self.abort_reason);
        let summary = reason.map_or_else(|| format!("metrics={metrics:?}"), String::from);
        format!(
            "<onesum.TrainingStep round_number={round_number} member_count={member_count} {summary}>"
        )
    }
}

impl TrainingStep {
    fn add_mean(&mut self, mean: Option<WeightedMean>) {
        if let Some(mean) = mean {
            (self.total_weight, self.metrics) = (mean.total_weight, mean.metrics);
            self.metric_standard_errors = mean.metric_standard_errors;
        }
    }
}

/// A model in training, with its archive. The mutex is locked only without the GIL.
#[pyclass(frozen, module = "onesum._native")]
pub(crate) struct Lineage(Mutex<Training>);

#[pymethods]
impl Lineage {
    /// A simulation has no `trust`. `None` keeps the recorded `optimizer` or `settings`.
    #[new]
    fn new(
        py: Python<'_>,
        directory: PathBuf,
        schema: &Schema,
        trust: Option<&Trust>,
        initial_model: Option<&ModelFile>,
        optimizer: Option<&Optimizer>,
        settings: Option<&str>,
    ) -> PyResult<Self> {
        let (trust, initial_model) = (
            trust.map(|trust| &*trust.0),
            initial_model.map(|model| &model.0),
        );
        let open = || {
            let mut training = Training::open(&directory, &schema.0, trust, initial_model)?;
            let optimizer = optimizer.map_or(training.optimizer(), |optimizer| optimizer.0);
            let settings = settings
                .or(training.model().settings())
                .unwrap_or_default()
                .to_owned();
            training
                .record_configuration(optimizer, &settings)
                .map(|()| Self(training.into()))
        };
        py.detach(open).into_py_result()
    }

    #[getter]
    fn model(&self, py: Python<'_>) -> ModelFile {
        ModelFile(py.detach(|| self.0.lock().model().clone()))
    }

    #[getter]
    fn published_model(&self, py: Python<'_>) -> ModelFile {
        ModelFile(py.detach(|| self.0.lock().published_model().clone()))
    }

    /// `None` keeps what is recorded, and the `dtype` "unchanged" publishes the model's own types.
    fn record_publication(
        &self,
        py: Python<'_>,
        dtype: Option<&str>,
        clipping: Option<&AdaptiveClipping>,
    ) -> PyResult<()> {
        let recorded = py.detach(|| self.0.lock().publication());
        let publication = Publication {
            float_type: match dtype {
                None => recorded.float_type,
                Some("unchanged") => None,
                Some("float16") => Some(HalfType::Float16),
                Some("bfloat16") => Some(HalfType::BFloat16),
                Some(name) => {
                    return Err(crate::training::reject_model(format!(
                        "published_dtype is {name:?}; expected float16, bfloat16 or unchanged"
                    )));
                }
            },
            clipping: clipping.map(|clipping| clipping.0).or(recorded.clipping),
        };
        py.detach(|| self.0.lock().record_publication(publication))
            .into_py_result()
    }

    #[getter]
    fn sum_count(&self, py: Python<'_>) -> u64 {
        py.detach(|| self.0.lock().sum_count())
    }

    #[getter]
    fn next_round_number(&self, py: Python<'_>) -> Option<u64> {
        py.detach(|| Some(self.0.lock().next_round()?.0))
    }

    /// Returns `published_model` for rounds with a schema, or `None` if that needs `record_reshape`.
    fn find_published_model(&self, py: Python<'_>, schema_digest: &str) -> Option<ModelFile> {
        let digest = schema_digest.parse().ok()?;
        py.detach(|| {
            self.0
                .lock()
                .find_published_model(digest)
                .cloned()
                .map(ModelFile)
        })
    }

    /// Returns the model to publish under `schema`.
    fn record_reshape(
        &self,
        py: Python<'_>,
        schema: &Schema,
        template: Option<&ModelFile>,
    ) -> PyResult<ModelFile> {
        let template = template.map(|template| &template.0);
        py.detach(|| self.0.lock().record_reshape(&schema.0, template))
            .map(ModelFile)
            .into_py_result()
    }

    fn record_start(&self, py: Python<'_>, round_number: u64) -> PyResult<()> {
        py.detach(|| self.0.lock().record_start(RoundNumber(round_number)))
            .into_py_result()
    }

    /// Fetches, verifies and records the round. `timeout` limits only the wait for its outcome. `reshape_model`
    /// gets the schema of a certified sum for which the lineage has no model.
    fn record_round(
        &self,
        py: Python<'_>,
        client: &Client,
        round_number: u64,
        timeout: f64,
        reshape_model: &Bound<'_, PyAny>,
    ) -> PyResult<TrainingStep> {
        let (client, round) = (client.get_inner(py)?, RoundNumber(round_number));
        let mut step = TrainingStep {
            round_number,
            ..TrainingStep::default()
        };
        let fetch = separate_loss(separate_gap(client.fetch_outcome(round, Wait::UntilFinal)));
        let outcome = match block_on_with_timeout(py, Some(timeout), fetch)? {
            Ok(Ok(outcome)) => outcome,
            Ok(Err(gap)) => return self.record_gap(py, &client, gap),
            Err(reason) => return self.record_skip(py, step, reason),
        };
        let (statement, mut sum) = (outcome.outcome(), None);
        step.member_count = statement.members.count;
        step.abort_reason = statement.verdict.abort_reason().map(format_abort_reason);
        if step.abort_reason.is_none() {
            if !py.detach(|| self.0.lock().has_model(statement.model_digest)) {
                let reason = format!(
                    "it was trained on model {} of another trainer",
                    statement.model_digest
                );
                return self.record_skip(py, step, reason);
            }
            let download = separate_gap(client.download_sum(&outcome));
            match block_on(py, separate_loss(download))? {
                Ok(Ok(bytes)) => sum = Some(bytes),
                Ok(Err(gap)) => return self.record_gap(py, &client, gap),
                Err(reason) => return self.record_skip(py, step, reason),
            }
            let spec = outcome.round().task();
            if let Some(digest) = spec.parameters().schema_digest
                && py.detach(|| self.0.lock().find_published_model(digest).is_none())
                && let Some(schema) = block_on(py, client.fetch_schema(spec))?
            {
                reshape_model.call1((Schema(schema),))?;
            }
        }
        // Without its list, the round counts against every device's privacy.
        if py.detach(|| self.0.lock().needs_members(&outcome))
            && let download = separate_gap(client.download_members(&outcome))
            && let Ok(Ok(list)) = block_on(py, separate_loss(download))?
        {
            (py.detach(|| self.0.lock().store_members(&outcome, &list))).into_py_result()?;
        }
        let record =
            || (self.0.lock()).record_outcome(&client.get_latest_trust(), &outcome, sum.as_deref());
        step.add_mean(py.detach(record).into_py_result()?);
        Ok(step)
    }

    /// Records a round of a simulation, which is aborted without members.
    fn record_simulated_round(
        &self,
        py: Python<'_>,
        round_number: u64,
        sum: PyReadonlyArray1<'_, i64>,
        member_count: u32,
        model: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<TrainingStep> {
        let model = crate::model::resolve_model(model)?;
        let mut step = TrainingStep {
            round_number,
            member_count,
            ..TrainingStep::default()
        };
        if member_count == 0 {
            let reason = format_abort_reason(AbortReason::TooFewMembers);
            step = self.record_skip(py, step, reason.into())?;
            return Ok(TrainingStep {
                abort_reason: Some(reason),
                skip_reason: None,
                ..step
            });
        }
        let (round, sum) = (RoundNumber(round_number), sum.as_slice()?);
        step.add_mean(
            py.detach(|| {
                self.0
                    .lock()
                    .record_simulated_sum(round, sum, member_count, model)
            })
            .into_py_result()?,
        );
        Ok(step)
    }
}

impl Lineage {
    fn record_gap(
        &self,
        py: Python<'_>,
        client: &onesum_client::Client,
        gap: Gap,
    ) -> PyResult<TrainingStep> {
        py.detach(|| self.0.lock().record_gap(&client.get_latest_trust(), gap))
            .into_py_result()?;
        Ok(TrainingStep {
            round_number: gap.round.0,
            abort_reason: Some(GAP_REASON),
            ..TrainingStep::default()
        })
    }

    fn record_skip(
        &self,
        py: Python<'_>,
        step: TrainingStep,
        reason: String,
    ) -> PyResult<TrainingStep> {
        py.detach(|| {
            self.0
                .lock()
                .record_skip(RoundNumber(step.round_number), reason.clone())
        })
        .into_py_result()?;
        Ok(TrainingStep {
            skip_reason: Some(reason),
            ..step
        })
    }
}

/// Separates the message of a file that the service no longer has from the errors of `fetch`.
async fn separate_loss<T>(
    fetch: impl Future<Output = Result<T, ClientError>>,
) -> Result<Result<T, String>, ClientError> {
    match fetch.await {
        Err(error)
            if matches!(
                error.code(),
                Some(ErrorCode::ResultExpired | ErrorCode::OutcomeLost)
            ) =>
        {
            Ok(Err(error.to_string()))
        }
        result => result.map(Ok),
    }
}
