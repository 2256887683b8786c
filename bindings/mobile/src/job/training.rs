//! What the app's training reads and writes, and the file that keeps its result until the upload has ended.

use std::collections::BTreeMap;
use std::sync::Arc;

use onesum_protocol::{ModelDigest, RoundNumber};
use onesum_tensors::{RawTensor, Schema, Tensor};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::rounds::CHANGE_KIND;
use crate::error::Result;
use crate::tensors::copy_values;
use crate::{DataType, ModelFile, OnesumError, Participant, QuantizedUpdate};

/// A change has at most 8 bytes for each value, and a header within this size.
const MAX_CHANGE_HEADER_BYTES: usize = 4 << 20;

/// The training of one round. Read the model, then set the change of each tensor and each of the schema's metrics.
#[derive(uniffi::Object)]
pub struct Training {
    round: RoundNumber,
    schema: Arc<Schema>,
    model: Option<Arc<ModelFile>>,
    tensors: Mutex<BTreeMap<String, Tensor<'static>>>,
    header: Mutex<ChangeHeader>,
}

/// The tensors are private data.
impl std::fmt::Debug for Training {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Training of round {}", self.round)
    }
}

/// The settings of the tensor file `ROUND.change`.
#[derive(Serialize, Deserialize)]
struct ChangeHeader {
    weight: u32,
    /// As bits, since JSON has no NaN.
    metrics: BTreeMap<String, u64>,
    model: ModelDigest,
    training_token: String,
}

/// A stored training result.
pub(super) struct Change {
    file: onesum_tensors::ModelFile,
    header: ChangeHeader,
}

#[uniffi::export]
impl Training {
    /// Returns the round's number.
    pub fn get_round(&self) -> u64 {
        self.round.0
    }

    /// Returns the round's model. It throws in a task without models.
    pub fn get_model(&self) -> Result<Arc<ModelFile>, OnesumError> {
        (self.model.clone())
            .ok_or_else(|| OnesumError::InvalidArgument("the task has no models".into()))
    }

    /// Returns the settings that the trainer has published with the model's tensors.
    pub fn get_settings(&self) -> Option<String> {
        self.model.as_ref()?.get_settings()
    }

    /// Returns the names of the tensors in the round's schema.
    pub fn list_tensor_names(&self) -> Vec<String> {
        let specs = self.schema.parameters().tensors.iter();
        specs.map(|spec| spec.name.clone()).collect()
    }

    /// Returns a tensor's shape in the round's schema. A reshape changes it.
    pub fn get_shape(&self, name: &str) -> Result<Vec<u32>, OnesumError> {
        let shape = self.find_spec(name)?.shape.iter();
        Ok(shape.map(|&length| length as u32).collect())
    }

    /// Copies the change of a tensor, in C order and the machine's byte order. Floats are converted to the schema's type.
    pub fn set_change_bytes(
        &self,
        name: String,
        data_type: DataType,
        elements: &[u8],
    ) -> Result<(), OnesumError> {
        let (spec, mut values) = (
            self.find_spec(&name)?,
            copy_values(&name, data_type, elements)?,
        );
        if values.element_count() != spec.shape.iter().product::<usize>() {
            return Err(OnesumError::InvalidUpdate(format!(
                "tensor {name:?} has {} elements, but its shape in round {} is {:?}",
                values.element_count(),
                self.round,
                spec.shape
            )));
        }
        if values.dtype() != spec.dtype {
            values = values.convert_floats(spec.dtype).unwrap_or(values);
        }
        let tensor = Tensor::new(&name, &spec.shape[..], values);
        self.tensors.lock().insert(name, tensor);
        Ok(())
    }

    /// Sets one of the schema's metrics, such as the training loss.
    pub fn set_metric(&self, name: String, value: f64) {
        self.header.lock().metrics.insert(name, value.to_bits());
    }

    /// Sets the update's weight, such as the number of examples. The default is 1, and a weight above the
    /// schema's `max_weight` counts as that.
    pub fn set_weight(&self, weight: u32) {
        self.header.lock().weight = weight.min(self.schema.parameters().max_weight);
    }
}

impl Training {
    pub(super) fn begin(
        participant: &Participant,
        round: RoundNumber,
        model: Option<ModelFile>,
    ) -> Result<Self> {
        let header = ChangeHeader {
            weight: 1,
            metrics: BTreeMap::new(),
            model: (model.as_ref()).map_or(ModelDigest::NONE, |model| model.file.digest()),
            training_token: participant.begin_training()?,
        };
        Ok(Self {
            round,
            schema: participant.load_round_schema(round)?,
            model: model.map(Arc::new),
            tensors: Mutex::default(),
            header: header.into(),
        })
    }

    /// Stores the result, unless it does not fit the schema. It frees the tensors.
    pub(super) fn store_change(&self, participant: &Participant) -> Result<()> {
        let tensors = Vec::from_iter(std::mem::take(&mut *self.tensors.lock()).into_values());
        let header = self.header.lock();
        // The app learns of a missing tensor now, and not at the upload time.
        (self.schema.check_inputs(&tensors, &header.decode_metrics()))
            .map_err(|error| OnesumError::InvalidUpdate(error.to_string()))?;
        let settings = serde_json::to_string(&*header).expect("every key is a string");
        let file = onesum_tensors::ModelFile::from_tensors(&tensors, &settings)
            .map_err(|error| OnesumError::InvalidUpdate(error.to_string()))?;
        // Opening the task deletes its temporary files.
        let _lock = participant.lock_directory()?;
        Ok((participant.store).write(self.round, CHANGE_KIND, file.as_bytes())?)
    }

    fn find_spec(&self, name: &str) -> Result<&onesum_tensors::TensorSpec> {
        (self.schema.parameters().tensors.iter())
            .find(|spec| spec.name == name)
            .ok_or_else(|| {
                OnesumError::InvalidUpdate(format!(
                    "tensor {name:?} is not in the schema of round {}",
                    self.round
                ))
            })
    }
}

impl Change {
    /// Returns nothing if the file is absent or damaged.
    pub(super) fn load(participant: &Participant, round: RoundNumber) -> Result<Option<Self>> {
        let value_count = participant.load_round_schema(round)?.dimension();
        let max_bytes = value_count * size_of::<f64>() + MAX_CHANGE_HEADER_BYTES;
        let bytes = participant.store.read(round, CHANGE_KIND, max_bytes)?;
        Ok(bytes.and_then(|bytes| {
            let file = onesum_tensors::ModelFile::from_bytes(bytes).ok()?;
            let header = serde_json::from_str(file.settings()?).ok()?;
            Some(Self { file, header })
        }))
    }

    pub(super) fn get_training_token(&self) -> String {
        self.header.training_token.clone()
    }

    pub(super) fn has_weight(&self) -> bool {
        self.header.weight > 0
    }

    pub(super) fn encode_update(
        &self,
        participant: &Participant,
        round: RoundNumber,
    ) -> Result<QuantizedUpdate> {
        let tensors = (self.file.parse_tensors())
            .and_then(|raw| {
                raw.iter()
                    .map(RawTensor::to_tensor)
                    .collect::<Result<Vec<_>, _>>()
            })
            .map_err(|error| OnesumError::InvalidUpdate(error.to_string()))?;
        let (weight, metrics) = (self.header.weight, self.header.decode_metrics());
        participant.encode_update(round, &tensors, &metrics, weight, self.header.model)
    }
}

impl ChangeHeader {
    fn decode_metrics(&self) -> BTreeMap<String, f64> {
        (self.metrics.iter())
            .map(|(name, &bits)| (name.clone(), f64::from_bits(bits)))
            .collect()
    }
}
