//! A task in the catalogue, and the options that create or reshape one.

use onesum_client::TaskOptions;
use onesum_protocol::catalogue::TaskEntry;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::schema::Schema;
use crate::trust::Trust;

/// One task, as an aggregator describes it.
#[pyclass(frozen, get_all, module = "onesum")]
pub(crate) struct TaskInfo {
    /// A later task can take the name of one that has ended.
    name: String,
    /// The permanent id, in hexadecimal.
    id: String,
    /// `active`, `retiring` or `ended`.
    state: &'static str,
    /// The version of the latest spec, which is 1 before any reshape.
    version: u32,
    /// The first round that has the latest spec.
    first_round_number: u64,
    /// The last round of a retired task.
    last_round_number: Option<u64>,
    /// The duration of a round.
    round_seconds: u32,
    /// The latest spec.
    trust: Trust,
}

#[pymethods]
impl TaskInfo {
    fn __repr__(&self) -> String {
        let Self {
            name,
            state,
            version,
            ..
        } = self;
        format!("<onesum.TaskInfo name={name} state={state} version={version}>")
    }
}

impl TaskInfo {
    pub fn from_entry(
        file_trust: &std::sync::Arc<onesum_protocol::Trust>,
        entry: &TaskEntry,
    ) -> PyResult<Self> {
        let latest = entry.versions.last();
        Ok(Self {
            name: entry.name.clone(),
            id: entry.task_id.to_string(),
            state: entry.state.into(),
            version: latest.map_or(1, |latest| latest.definition.spec.version),
            first_round_number: latest.map_or(1, |latest| latest.first_round.0),
            last_round_number: entry.last_round.map(|round| round.0),
            round_seconds: entry.round_settings.round_seconds,
            trust: Trust::for_versions(file_trust, &entry.versions)?,
        })
    }
}

pub(crate) fn parse_task_options(
    dimension_or_schema: Option<&Bound<'_, PyAny>>,
    keywords: Option<&Bound<'_, PyDict>>,
) -> PyResult<TaskOptions> {
    let mut options = TaskOptions::default();
    if let Some(argument) = dimension_or_schema {
        match argument.cast::<Schema>() {
            Ok(schema) => options.schema = Some((*schema.get().0).clone()),
            Err(_) => options.dimension = Some(argument.extract()?),
        }
    }
    for (name, value) in keywords.into_iter().flatten() {
        match name.extract::<&str>()? {
            "value_bits" => options.value_bits = value.extract()?,
            "max_clients" => options.max_clients = value.extract()?,
            "min_member_count" => options.min_member_count = value.extract()?,
            "norm_bound" => options.norm_bound = value.extract()?,
            "selection_rate" => options.selection_rate = value.extract()?,
            "has_models" => options.has_models = value.extract()?,
            "round_seconds" => options.round_seconds = value.extract()?,
            "target_member_count" => options.target_member_count = value.extract()?,
            "max_round_seconds" => options.max_round_seconds = value.extract()?,
            "retained_rounds" => options.retained_rounds = value.extract()?,
            "arm" => {
                options.arm = (value.extract::<Option<&str>>()?)
                    .map(|text| parse_text("arm", text))
                    .transpose()?
            }
            "trainer_keys" => {
                let parse_keys = |texts: Vec<String>| {
                    texts
                        .iter()
                        .map(|text| parse_text("trainer_keys", text))
                        .collect()
                };
                options.trainer_keys = value.extract::<Option<_>>()?.map(parse_keys).transpose()?;
            }
            name => {
                return Err(PyTypeError::new_err(format!(
                    "{name} is not an option of a task"
                )));
            }
        }
    }
    Ok(options)
}

fn parse_text<T: std::str::FromStr<Err: std::fmt::Display>>(name: &str, text: &str) -> PyResult<T> {
    text.parse().map_err(|error| {
        PyValueError::new_err(format!("{name} has the invalid value {text:?}: {error}"))
    })
}
