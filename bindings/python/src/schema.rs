//! Quantization of named tensors.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use numpy::PyArray1;
use numpy::prelude::*;
use onesum_client::DeviceStore;
use onesum_protocol::ModelDigest;
use onesum_tensors::{DEFAULT_DISHONEST_SHARE, Model, SchemaParameters, TensorSpec};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyDict, PyMapping};

use crate::arrays::{
    BorrowedTensor, Encoding, borrow_array, convert_tensor, convert_to_array, export_read_only,
    export_tensor, list_items, parse_data_type,
};
use crate::device::Device;
use crate::errors::{IntoPyResult, InvalidUpdateError, SchemaError};
use crate::model::{format_model, resolve_model};
use crate::privacy::Guarantee;
use crate::results::RoundResult;
use crate::trust::Trust;

/// The names, types, shapes and clipping ranges of a model's tensors.
#[pyclass(frozen, eq, module = "onesum")]
#[derive(PartialEq)]
pub(crate) struct Schema(pub Arc<onesum_tensors::Schema>);

#[pymethods]
impl Schema {
    #[new]
    #[pyo3(signature = (
        tensors, *, clip, max_weight, noise_multiplier, clip_norm = None, min_member_count = None,
        metrics = None, value_bits = None, clips = None, max_magnitudes = None,
    ))]
    #[allow(clippy::too_many_arguments, reason = "they are keyword arguments")]
    fn new(
        tensors: &Bound<'_, PyMapping>,
        clip: f64,
        max_weight: u32,
        noise_multiplier: f64,
        clip_norm: Option<f64>,
        min_member_count: Option<u32>,
        metrics: Option<BTreeMap<String, f64>>,
        value_bits: Option<u32>,
        clips: Option<HashMap<String, f64>>,
        max_magnitudes: Option<HashMap<String, u64>>,
    ) -> PyResult<Self> {
        let mut clips = clips.unwrap_or_default();
        let mut max_magnitudes = max_magnitudes.unwrap_or_default();
        let mut specs = Vec::new();
        for (name, value) in list_items(tensors)? {
            let (array, type_name) = convert_tensor(&value)?;
            specs.push(TensorSpec {
                clip: clips.remove(&name),
                max_magnitude: max_magnitudes.remove(&name),
                ..TensorSpec::new(&name, parse_data_type(&name, &type_name)?, array.shape())
            });
        }
        if let Some(name) = clips.keys().chain(max_magnitudes.keys()).min() {
            return Err(SchemaError::new_err(format!(
                "clips or max_magnitudes has the name {name:?}, which is not in tensors"
            )));
        }
        let parameters = SchemaParameters {
            value_bits: value_bits.unwrap_or(i32::BITS),
            max_weight,
            clip,
            clip_norm,
            noise_multiplier,
            min_member_count,
            tensors: specs,
            metrics: metrics.unwrap_or_default(),
        };
        let schema = onesum_tensors::Schema::new(parameters).into_py_result()?;
        Ok(Self(Arc::new(match value_bits {
            Some(_) => schema,
            None => schema.limit_upload_size(),
        })))
    }

    /// Parses the text of a schema file. One of version 1 decodes only with `accept_unbounded_weight`,
    /// since one device can rescale or void its mean.
    #[staticmethod]
    #[pyo3(signature = (text, accept_unbounded_weight = false))]
    fn from_json(text: &str, accept_unbounded_weight: bool) -> PyResult<Self> {
        Ok(Self(
            onesum_tensors::Schema::from_json(text)
                .into_py_result()?
                .accept_unbounded_weight(accept_unbounded_weight)
                .into(),
        ))
    }

    /// Formats the text of a schema file.
    fn to_json(&self) -> String {
        self.0.to_json()
    }

    /// The number of values in an update.
    #[getter]
    fn dimension(&self) -> usize {
        self.0.dimension()
    }

    /// The shape of each tensor, by name.
    #[getter]
    fn shapes(&self) -> BTreeMap<&str, &[usize]> {
        let tensors = self.0.parameters().tensors.iter();
        tensors
            .map(|spec| (&spec.name[..], &spec.shape[..]))
            .collect()
    }

    /// The largest weight of one update.
    #[getter]
    fn max_weight(&self) -> u32 {
        self.0.parameters().max_weight
    }

    /// The precision of a float within its clip, at `max_weight`, including the sign.
    #[getter]
    fn value_bits(&self) -> u32 {
        self.0.parameters().value_bits
    }

    /// The Euclidean norm to which `encode` scales down the floats of a longer update, if any.
    #[getter]
    fn clip_norm(&self) -> Option<f64> {
        self.0.parameters().clip_norm
    }

    /// The noise in a sum of `min_member_count` updates, as a multiple of `clip_norm * max_weight`.
    #[getter]
    fn noise_multiplier(&self) -> f64 {
        self.0.parameters().noise_multiplier
    }

    /// The name and the clip of each metric.
    #[getter]
    fn metrics(&self) -> BTreeMap<String, f64> {
        self.0.parameters().metrics.clone()
    }

    /// Returns the guarantee of a device that takes part in `round_count` rounds, in each of which
    /// `dishonest_share` of `min_member_count` members add no noise.
    #[pyo3(signature = (round_count, *, dishonest_share = DEFAULT_DISHONEST_SHARE))]
    fn compute_guarantee(&self, round_count: u32, dishonest_share: f64) -> PyResult<Guarantee> {
        let guarantee = self.0.compute_guarantee(round_count, dishonest_share);
        (guarantee.map(Guarantee)).map_err(|error| PyValueError::new_err(error.to_string()))
    }

    /// The digest that a task pins, in hexadecimal.
    #[getter]
    fn digest(&self) -> String {
        self.0.digest().to_string()
    }

    /// Raises `SchemaMismatchError` unless a spec of the task of `trust` has this schema.
    fn check_task(&self, trust: &Trust) -> PyResult<()> {
        onesum_client::find_spec(&trust.0.task, |spec| self.0.check_task(spec)).into_py_result()
    }

    /// Matches `tensors` and `metrics` by name, then clips, weights, rounds and flattens them, and adds
    /// the schema's noise. Equal arguments give an equal update before noise.
    ///
    /// `model` is what the device trained on. It is `None` only if no server sent anything.
    #[pyo3(signature = (tensors, *, weight, device, model, metrics = None))]
    fn encode(
        &self,
        tensors: &Bound<'_, PyMapping>,
        weight: i64,
        device: &Device,
        model: Option<&Bound<'_, PyAny>>,
        metrics: Option<BTreeMap<String, f64>>,
    ) -> PyResult<EncodedUpdate> {
        let py = tensors.py();
        // With noise, no weight is too large.
        let has_noise = self.noise_multiplier() > 0.0;
        let weight = if has_noise {
            weight.min(u32::MAX.into())
        } else {
            weight
        };
        let weight = u32::try_from(weight).map_err(|_| {
            let max_weight = self.max_weight();
            InvalidUpdateError::new_err(format!(
                "the weight is out of range; expected 0 to the schema's max_weight of {max_weight}"
            ))
        })?;
        let model = Model::Digest(resolve_model(model)?);
        let arrays = list_items(tensors)?
            .into_iter()
            .map(|(name, value)| BorrowedTensor::new(name, &value))
            .collect::<PyResult<Vec<_>>>()?;
        let tensors = arrays.iter().map(BorrowedTensor::as_tensor);
        let tensors = tensors.collect::<PyResult<Vec<_>>>()?;
        let device_key = device.0.device().signing_key();
        let metrics = metrics.unwrap_or_default();
        let update = py
            .detach(|| (self.0).encode_with_metrics(&tensors, &metrics, weight, device_key, model));
        let update = update.into_py_result()?;
        Ok(EncodedUpdate {
            schema: Arc::clone(&self.0),
            model_digest: update.model_digest(),
            encoding: Encoding::from_update(&update),
            invalid_reason: update.invalid_reason.map(|error| error.to_string()),
            values: export_read_only(py, update.values.into_vec()),
            clipped_counts: update.clipped_counts.into_py_dict(py)?.unbind(),
        })
    }

    /// Returns the members' weighted mean from a result of this schema's task.
    fn decode(&self, py: Python<'_>, result: PyRef<'_, RoundResult>) -> PyResult<WeightedMean> {
        (result
            .spec
            .iter()
            .try_for_each(|spec| self.0.check_encoding(spec)))
        .into_py_result()?;
        self.decode_array(
            result.sum()?.bind(py),
            Some(result.as_super().member_count()),
            (result.as_super().statement).map_or(ModelDigest::NONE, |outcome| outcome.model_digest),
        )
    }

    /// Like `decode`, for an int64 array such as a bundle's `sum.npy`. It does not know the task.
    /// `model` is the round's, whose own clip norm scales the floats, or `None`. The standard errors depend
    /// on `member_count`, whose default is the least count that explains the sum.
    #[pyo3(signature = (sum, *, model, member_count = None))]
    fn decode_sum(
        &self,
        sum: &Bound<'_, PyAny>,
        model: Option<&Bound<'_, PyAny>>,
        member_count: Option<u32>,
    ) -> PyResult<WeightedMean> {
        self.decode_array(sum, member_count, resolve_model(model)?)
    }

    fn __reduce__<'py>(this: &Bound<'py, Self>) -> PyResult<(Bound<'py, PyAny>, (String, bool))> {
        let arguments = (this.get().to_json(), this.get().0.check_decoding().is_ok());
        Ok((this.getattr("from_json")?, arguments))
    }

    fn __repr__(&self) -> String {
        let (digest, dimension) = (self.digest(), self.dimension());
        format!("<onesum.Schema digest={digest} dimension={dimension}>")
    }
}

impl Schema {
    fn decode_array(
        &self,
        sum: &Bound<'_, PyAny>,
        member_count: Option<u32>,
        model: ModelDigest,
    ) -> PyResult<WeightedMean> {
        let (py, array) = (sum.py(), convert_to_array(sum)?);
        let dtype = array.dtype();
        if (dtype.kind(), dtype.itemsize(), array.ndim()) != (b'i', size_of::<i64>(), 1) {
            return Err(PyValueError::new_err(format!(
                "sum has type {dtype} and shape {:?}; expected a one-dimensional int64 array",
                array.shape()
            )));
        }
        let array = borrow_array::<i64>(&array)?;
        let values = array.as_slice()?;
        let mean = py.detach(|| self.0.decode_for_model(values, member_count, model));
        let mean = mean.into_py_result()?;
        let tensors = PyDict::new(py);
        for tensor in mean.tensors {
            tensors.set_item(tensor.name.clone(), export_tensor(py, tensor)?)?;
        }
        Ok(WeightedMean {
            tensors: tensors.unbind(),
            total_weight: mean.total_weight,
            metrics: mean.metrics,
            metric_standard_errors: mean.metric_standard_errors,
        })
    }
}

/// Quantized tensors, ready for `Client.submit`.
#[pyclass(frozen, module = "onesum")]
pub(crate) struct EncodedUpdate {
    pub schema: Arc<onesum_tensors::Schema>,
    pub model_digest: ModelDigest,
    pub encoding: Encoding,
    /// Why a schema with noise encoded zero in place of the training result, if it did. Submit the
    /// update all the same, and never send this to a server.
    #[pyo3(get)]
    invalid_reason: Option<String>,
    /// The update's integers, as a read-only array.
    #[pyo3(get)]
    pub values: Py<PyArray1<i32>>,
    /// For each tensor that had values beyond its clip, their number.
    #[pyo3(get)]
    clipped_counts: Py<PyDict>,
}

#[pymethods]
impl EncodedUpdate {
    /// Whether the floats were scaled down to the schema's `clip_norm`. Never send this to a server.
    #[getter]
    fn is_clipped(&self) -> bool {
        self.encoding.is_clipped
    }

    /// The digest of the schema that encoded it.
    #[getter]
    fn schema_digest(&self) -> String {
        self.schema.digest().to_string()
    }

    /// The digest of the model that `encode` was given.
    #[getter(model_digest)]
    fn get_model_digest(&self) -> Option<String> {
        format_model(self.model_digest)
    }
}

/// The weighted mean of a round's updates.
#[pyclass(frozen, get_all, module = "onesum")]
pub(crate) struct WeightedMean {
    /// The tensors, with the schema's order, types and shapes.
    tensors: Py<PyDict>,
    /// The sum of the members' weights. If it is 0, the round has no mean and the tensors are zero.
    /// With noise, it is an estimate.
    total_weight: u64,
    /// The weighted mean of each metric.
    metrics: BTreeMap<String, f64>,
    /// The standard error of each metric. It is an upper bound unless the schema has the metric `NAME_squared`.
    metric_standard_errors: BTreeMap<String, f64>,
}
