//! Downloads a round's published model, and reads it. It is stored only after its digest is checked.

use onesum_client::{RequestError, check_status};
use onesum_protocol::api::{build_model_file_path, compute_max_model_size};
use onesum_protocol::{ModelDigest, RoundNumber};
use onesum_tensors::RawTensor;

use crate::buffer::copy_to_output;
use crate::cursor::Cursor;
use crate::error::Result;
use crate::http::Exchange;
use crate::model::parse_model;
use crate::operation::Operation;
use crate::{HttpReply, OnesumError, Participant, Selection, Step};

pub(crate) const MODEL_KIND: &str = "model";

/// A downloaded model. It holds the whole file in native memory.
#[derive(Debug, uniffi::Object)]
pub struct ModelFile {
    pub(crate) file: onesum_client::ModelFile,
    path: String,
}

/// A tensor of a `ModelFile`.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct TensorInfo {
    /// The name.
    pub name: String,
    /// NumPy's name of the element type, such as `float32`.
    pub data_type: String,
    /// The length of each axis.
    pub shape: Vec<u64>,
    /// The size of the buffer that `copyTensor` fills.
    pub byte_count: u64,
}

#[uniffi::export]
impl ModelFile {
    /// Returns the digest that this device computed from the file, for `quantizeTensors`.
    pub fn get_digest(&self) -> String {
        self.file.digest().to_string()
    }

    /// Returns the file's path, for a runtime that loads it by itself. `deleteRound` deletes it.
    pub fn get_path(&self) -> String {
        self.path.clone()
    }

    /// Returns the training settings, if the trainer published tensors.
    pub fn get_settings(&self) -> Option<String> {
        self.file.settings().map(str::to_owned)
    }

    /// Lists the tensors in ascending order of name.
    pub fn list_tensors(&self) -> Result<Vec<TensorInfo>, OnesumError> {
        let describe = |tensor: RawTensor| TensorInfo {
            shape: tensor.shape.iter().map(|&length| length as u64).collect(),
            byte_count: tensor.elements.len() as u64,
            name: tensor.name,
            data_type: tensor.dtype,
        };
        Ok(self.parse_tensors()?.into_iter().map(describe).collect())
    }

    /// Returns the number of elements in one tensor.
    pub fn count_elements(&self, name: &str) -> Result<u64, OnesumError> {
        Ok(self.find_tensor(name)?.shape.iter().product::<usize>() as u64)
    }

    /// Fills `output` with the elements of one tensor, in C order.
    pub fn copy_tensor(&self, name: &str, output: &mut [u8]) -> Result<(), OnesumError> {
        copy_to_output(
            &format!("tensor {name:?}"),
            self.find_tensor(name)?.elements,
            output,
        )
    }

    /// Like `copyTensor`, with 4 bytes for each element of a float tensor that may be published in 16 bits.
    pub fn copy_tensor_as_float32(&self, name: &str, output: &mut [u8]) -> Result<(), OnesumError> {
        let tensor = self
            .find_tensor(name)?
            .to_tensor()
            .map_err(reject_argument)?;
        let values = (tensor
            .values
            .convert_floats(onesum_tensors::DataType::Float32))
        .ok_or_else(|| reject_argument(format!("tensor {name:?} has integers")))?;
        copy_to_output(&format!("tensor {name:?}"), values.as_bytes(), output)
    }
}

impl ModelFile {
    fn find_tensor(&self, name: &str) -> Result<RawTensor<'_>> {
        (self
            .parse_tensors()?
            .into_iter()
            .find(|tensor| tensor.name == name))
        .ok_or_else(|| reject_argument(format!("the model has no tensor {name:?}")))
    }

    fn parse_tensors(&self) -> Result<Vec<RawTensor<'_>>> {
        self.file.parse_tensors().map_err(reject_argument)
    }
}

#[uniffi::export]
impl Participant {
    /// Starts or continues a transfer that ends with `ModelDownloaded`.
    pub fn download_model(&self, selection: Selection) -> Result<Step, OnesumError> {
        let round = RoundNumber(selection.round);
        let digest = match parse_model(selection.announced_model)? {
            ModelDigest::NONE => return Err(reject_argument("the task has no models")),
            digest => digest,
        };
        self.request_model(
            self.create_cursor(Operation::Model { round, digest }),
            round,
            digest,
        )
    }

    /// Reads the model that `downloadModel` stored, and computes its digest again. It needs no network.
    pub fn open_model(&self, round: u64) -> Result<ModelFile, OnesumError> {
        let round = RoundNumber(round);
        let file = self.read_model(round)?.ok_or_else(|| {
            reject_argument(format!(
                "round {round} has no intact model; call downloadModel"
            ))
        })?;
        let path = self.store.build_path(round, MODEL_KIND);
        let path = path.to_string_lossy().into_owned();
        Ok(ModelFile { file, path })
    }
}

impl Participant {
    pub(crate) fn advance_model_download(
        &self,
        mut cursor: Cursor,
        round: RoundNumber,
        digest: ModelDigest,
        reply: Result<HttpReply, RequestError>,
    ) -> Result<Step> {
        let _lock = self.lock_directory()?;
        if self.has_model(round, digest)? {
            self.delete_own_prefix(&cursor, round, MODEL_KIND)?;
            return Ok(Step::ModelDownloaded { round: round.0 });
        }
        let Exchange { retry_after, reply } = Exchange::read(reply, self.get_model_size_limit())?;
        let checked = reply.and_then(|(status, body)| {
            // After 206 the stack has appended to the prefix, so the body is the whole file too.
            check_status(if status == 206 { 200 } else { status }, &body)?;
            let actual = onesum_client::ModelFile::hash_bytes(&body).ok();
            (actual == Some(digest))
                .then_some(body)
                .ok_or(RequestError::DigestMismatch)
        });
        match checked {
            Ok(body) => {
                self.store_download(round, MODEL_KIND, &body)?;
                Ok(Step::ModelDownloaded { round: round.0 })
            }
            Err(error) => {
                self.record_download_error(&mut cursor, round, MODEL_KIND, error, retry_after)?;
                self.request_model(cursor, round, digest)
            }
        }
    }

    pub(crate) fn request_model(
        &self,
        mut cursor: Cursor,
        round: RoundNumber,
        digest: ModelDigest,
    ) -> Result<Step> {
        if self.has_model(round, digest)? {
            return Ok(Step::ModelDownloaded { round: round.0 });
        }
        let (path, max_bytes) = (
            build_model_file_path(round, digest),
            self.get_model_size_limit(),
        );
        let request =
            self.build_download_request(&mut cursor, &path, round, MODEL_KIND, max_bytes)?;
        Ok(Step::Send { request })
    }

    fn has_model(&self, round: RoundNumber, digest: ModelDigest) -> Result<bool> {
        Ok((self.read_model(round)?).is_some_and(|file| file.digest() == digest))
    }

    fn read_model(&self, round: RoundNumber) -> Result<Option<onesum_client::ModelFile>> {
        let bytes = (self.store).read(round, MODEL_KIND, self.get_model_size_limit())?;
        Ok(bytes.and_then(|bytes| onesum_client::ModelFile::from_bytes(bytes).ok()))
    }

    fn get_model_size_limit(&self) -> usize {
        let task = self
            .load_specs()
            .map_or(self.trust.task.clone(), |trust| trust.task);
        (task.list_specs().into_iter().map(compute_max_model_size)).fold(0, usize::max)
    }
}

fn reject_argument(reason: impl ToString) -> OnesumError {
    OnesumError::InvalidArgument(reason.to_string())
}
