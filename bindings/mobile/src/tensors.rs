//! Named tensors in, and their weighted mean out. `spec/quantization.md` defines the encoding.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use onesum_client::{DeviceStore, WitnessStore};
use onesum_protocol::{ModelDigest, RoundNumber};
use onesum_tensors::{EncodedUpdate, Model, Schema, Tensor, Values, bf16, f16};
use parking_lot::Mutex;

use crate::buffer::{copy_elements, copy_to_output};
use crate::error::Result;
use crate::model::parse_model;
use crate::{OnesumError, Participant, RoundResult};

/// An element type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, uniffi::Enum)]
#[allow(missing_docs, reason = "the names are NumPy's")]
pub enum DataType {
    Float16,
    Float32,
    Float64,
    Int32,
    Int64,
    Bfloat16,
}

impl From<DataType> for onesum_tensors::DataType {
    fn from(data_type: DataType) -> Self {
        match data_type {
            DataType::Float16 => Self::Float16,
            DataType::Float32 => Self::Float32,
            DataType::Float64 => Self::Float64,
            DataType::Int32 => Self::Int32,
            DataType::Int64 => Self::Int64,
            DataType::Bfloat16 => Self::BFloat16,
        }
    }
}

/// One device's tensors and metrics, in native memory.
#[derive(Default, uniffi::Object)]
pub struct TensorSet {
    tensors: Mutex<Vec<Tensor<'static>>>,
    metrics: Mutex<BTreeMap<String, f64>>,
}

#[uniffi::export]
impl TensorSet {
    /// Creates an empty set.
    #[uniffi::constructor]
    pub fn new() -> Self {
        Self::default()
    }

    /// Copies a tensor whose `elements` are in C order and the machine's byte order.
    pub fn add_tensor(
        &self,
        name: String,
        data_type: DataType,
        shape: Vec<u32>,
        elements: &[u8],
    ) -> Result<(), OnesumError> {
        let values = copy_values(&name, data_type, elements)?;
        let shape: Vec<_> = shape.into_iter().map(|length| length as usize).collect();
        self.tensors.lock().push(Tensor::new(name, shape, values));
        Ok(())
    }

    /// Sets one of the schema's metrics, such as the training loss.
    pub fn set_metric(&self, name: String, value: f64) {
        self.metrics.lock().insert(name, value);
    }
}

/// An update that is ready for `prepareUpdate`, in native memory.
#[derive(uniffi::Object)]
pub struct QuantizedUpdate(pub(crate) EncodedUpdate);

#[uniffi::export]
impl QuantizedUpdate {
    /// Returns the number of clipped values of each tensor that had any.
    pub fn get_clipped_counts(&self) -> HashMap<String, u64> {
        let counts = self.0.clipped_counts.iter();
        counts
            .map(|(name, count)| (name.clone(), *count as u64))
            .collect()
    }

    /// Returns why a schema with noise encoded zero in place of the training result, if it did.
    /// Upload the update all the same, and never send this to a server.
    pub fn get_invalid_reason(&self) -> Option<String> {
        self.0.invalid_reason.as_ref().map(ToString::to_string)
    }
}

/// The weighted mean of a round's tensors, in native memory.
#[derive(Debug, uniffi::Object)]
pub struct WeightedMean(onesum_tensors::WeightedMean);

#[uniffi::export]
impl WeightedMean {
    /// Returns the sum of the members' weights. If it is 0, the round has no mean and the tensors are
    /// zero.
    pub fn get_total_weight(&self) -> u64 {
        self.0.total_weight
    }

    /// Returns the weighted mean of each metric.
    pub fn get_metrics(&self) -> HashMap<String, f64> {
        self.0.metrics.clone().into_iter().collect()
    }

    /// Returns the standard error of each metric.
    pub fn get_metric_standard_errors(&self) -> HashMap<String, f64> {
        self.0.metric_standard_errors.clone().into_iter().collect()
    }

    /// Writes a tensor with the schema's type, or `float32` for `bfloat16`, in the layout that
    /// `addTensor` takes. `output` must have exactly the tensor's size.
    pub fn copy_tensor(&self, name: &str, output: &mut [u8]) -> Result<(), OnesumError> {
        let owner = format!("tensor {name:?}");
        match self.0.tensors.iter().find(|tensor| tensor.name == name) {
            Some(tensor) => copy_to_output(&owner, tensor.values.as_bytes(), output),
            None => Err(OnesumError::InvalidArgument(format!(
                "{owner} is not in the schema"
            ))),
        }
    }
}

#[uniffi::export]
impl Participant {
    /// Checks the tensors against the schema, then clips, weights and rounds them, and adds the
    /// schema's noise. The same tensors are recognized in a second round.
    ///
    /// `model` is the digest that this device computed before training, never one from a server. It is
    /// null only if the tensors depend on nothing that a server sent.
    ///
    /// The schema is that of `round`, or else of the round after the latest outcome that the device has seen.
    #[uniffi::method(default(round = None))]
    pub fn quantize_tensors(
        &self,
        tensors: &TensorSet,
        weight: u32,
        model: Option<String>,
        round: Option<u64>,
    ) -> Result<Arc<QuantizedUpdate>, OnesumError> {
        let task = self.load_specs()?.task;
        let round = match round {
            Some(round) => RoundNumber(round),
            None => (self.witnesses.load_witness(&task)?.outcome)
                .map_or(RoundNumber::FIRST, |last| last.statement.round().next()),
        };
        let (metrics, tensors) = (tensors.metrics.lock(), tensors.tensors.lock());
        let update = self.encode_update(round, &tensors, &metrics, weight, parse_model(model)?);
        update.map(Arc::new)
    }
}

impl Participant {
    /// Returns the schema of `round`, after checking that it belongs to the round's spec.
    pub(crate) fn load_round_schema(&self, round: RoundNumber) -> Result<Arc<Schema>> {
        let task = self.load_specs()?.task;
        // The rounds before a migration from version 1 name no schema.
        let spec = if task.versions().is_empty() {
            &task
        } else {
            task.for_round(round)
        };
        let schema = require_schema(self.load_schema(spec))?;
        (schema.check_task(spec)).map_err(|error| OnesumError::InvalidConfig(error.to_string()))?;
        Ok(schema)
    }

    pub(crate) fn encode_update(
        &self,
        round: RoundNumber,
        tensors: &[Tensor<'_>],
        metrics: &BTreeMap<String, f64>,
        weight: u32,
        model: ModelDigest,
    ) -> Result<QuantizedUpdate> {
        let (schema, file) = (self.load_round_schema(round)?, self.open_device()?);
        let key = file.device().signing_key();
        (schema.encode_with_metrics(tensors, metrics, weight, key, Model::Digest(model)))
            .map(QuantizedUpdate)
            .map_err(|error| OnesumError::InvalidUpdate(error.to_string()))
    }
}

#[uniffi::export]
impl RoundResult {
    /// Divides the sum by the total weight that it contains. A version 1 schema needs
    /// `acceptUnboundedWeight`, since one device can rescale or void its mean.
    #[uniffi::method(default(accept_unbounded_weight = false))]
    pub fn decode_mean(
        &self,
        accept_unbounded_weight: bool,
    ) -> Result<Arc<WeightedMean>, OnesumError> {
        let schema = Arc::unwrap_or_clone(require_schema(self.schema.clone())?);
        let schema = schema.accept_unbounded_weight(accept_unbounded_weight);
        let model = parse_model(self.get_model_digest())?;
        match schema.decode_for_model(self.get_sum()?, Some(self.get_member_count()), model) {
            Ok(mean) => Ok(Arc::new(WeightedMean(mean))),
            Err(error) => Err(OnesumError::InvalidUpdate(error.to_string())),
        }
    }
}

pub(crate) fn copy_values(
    name: &str,
    data_type: DataType,
    elements: &[u8],
) -> Result<Values<'static>> {
    let owner = &format!("tensor {name:?}");
    Ok(match data_type {
        DataType::Float16 => copy_elements::<f16>(owner, elements)?.into(),
        DataType::Float32 => copy_elements::<f32>(owner, elements)?.into(),
        DataType::Float64 => copy_elements::<f64>(owner, elements)?.into(),
        DataType::Int32 => copy_elements::<i32>(owner, elements)?.into(),
        DataType::Int64 => copy_elements::<i64>(owner, elements)?.into(),
        DataType::Bfloat16 => copy_elements::<bf16>(owner, elements)?.into(),
    })
}

fn require_schema(schema: Option<Arc<Schema>>) -> Result<Arc<Schema>> {
    let message = "tensors need the round's schema; create the task with one, run findRound or checkIn first, or set schemaJson";
    schema.ok_or_else(|| OnesumError::InvalidConfig(message.into()))
}
