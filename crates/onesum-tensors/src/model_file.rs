//! The file in which a trainer publishes a model. `spec/protocol.md` defines it.
//!
//! A *tensor file* is the one safetensors encoding of named tensors and their training settings. Its
//! digest is that of [`Model::Tensors`](crate::Model::Tensors), so a device gets the same digest from
//! the download and from the tensors that it trains on. Any other file has the digest of its bytes.
//!
//! Either way the digest determines every byte, so a server cannot vary even the order of the tensors.

use std::collections::HashMap;
use std::fmt;
use std::io::{self, Read};

use bytes::Bytes;
use onesum_protocol::ModelDigest;
use safetensors::SafeTensors;

use crate::safetensors::{format_header, format_with_metadata};
use crate::{
    DataType, RawTensor, RoundClipNorm, SafetensorsError, Tensor, hash_safetensors,
    parse_safetensors,
};

/// The size of the little-endian header length that opens a safetensors file.
const LENGTH_SIZE: usize = 8;

/// The format's limit on that length.
pub(crate) const MAX_HEADER_SIZE: u64 = 100_000_000;

const SETTINGS_KEY: &str = "onesum_settings";
const HEADER_START: &[u8] = br#"{"__metadata__":{"onesum_settings":"#;

/// How many bytes identify a tensor file.
const PREFIX_SIZE: usize = LENGTH_SIZE + HEADER_START.len();

/// A model's bytes, with the digest that this process computed from them.
#[derive(Clone)]
pub struct ModelFile {
    bytes: Bytes,
    digest: ModelDigest,
    settings: Option<String>,
}

/// Why tensors or bytes do not make a model file.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ModelFileError {
    #[error(transparent)]
    Safetensors(#[from] SafetensorsError),
    #[error(
        "the file has the metadata of a published model, but another encoding; use the file as it was downloaded"
    )]
    NotCanonical,
    #[error("only a safetensors file takes separate settings; any other file must contain its own")]
    SettingsWithoutTensors,
    #[error("clip_norm is {0}; expected 1e-30 to 1e30")]
    ClipNormOutOfRange(f64),
    #[error("{0} is not a float type; expected bfloat16, float16, float32 or float64")]
    NotFloatType(DataType),
}

impl ModelFile {
    /// Encodes `tensors`, in any order, with the training `settings`.
    pub fn from_tensors<'a>(
        tensors: impl IntoIterator<Item = impl Into<RawTensor<'a>>>,
        settings: &str,
    ) -> Result<Self, ModelFileError> {
        let bytes = format_with_metadata(tensors, Some(build_metadata(settings)))?;
        Ok(Self {
            digest: hash_safetensors(&bytes, settings.as_bytes())?,
            bytes: bytes.into(),
            settings: Some(settings.into()),
        })
    }

    /// Takes a file unchanged, as a device does.
    pub fn from_bytes(bytes: impl Into<Bytes>) -> Result<Self, ModelFileError> {
        let bytes = bytes.into();
        let (digest, settings) = inspect_file(&bytes)?;
        Ok(Self {
            bytes,
            digest,
            settings,
        })
    }

    /// Takes a trainer's file. A safetensors file becomes a tensor file, which keeps no metadata but
    /// the settings: `settings` if given, and otherwise those that the file has.
    pub fn import(bytes: impl Into<Bytes>, settings: Option<&str>) -> Result<Self, ModelFileError> {
        let bytes = bytes.into();
        if is_safetensors(&bytes) {
            let own_settings = read_settings(&bytes)?;
            let settings = settings.unwrap_or(&own_settings);
            return Self::from_tensors(parse_safetensors(&bytes)?, settings);
        }
        match settings {
            Some(_) => Err(ModelFileError::SettingsWithoutTensors),
            None => Self::from_bytes(bytes),
        }
    }

    /// Computes [`Self::digest`] of a borrowed file.
    pub fn hash_bytes(bytes: &[u8]) -> Result<ModelDigest, ModelFileError> {
        Ok(inspect_file(bytes)?.0)
    }

    /// [`Self::hash_bytes`] of everything that `reader` yields. Only a tensor file is held in memory.
    pub fn hash_reader(mut reader: impl Read) -> io::Result<ModelDigest> {
        let mut bytes = Vec::new();
        (reader.by_ref().take(PREFIX_SIZE as u64)).read_to_end(&mut bytes)?;
        if !is_tensor_file(&bytes) {
            return ModelDigest::hash_reader(bytes.chain(reader));
        }
        reader.read_to_end(&mut bytes)?;
        Self::hash_bytes(&bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }

    /// The digest that a device signs, and that a trainer assigns to a round.
    pub fn digest(&self) -> ModelDigest {
        self.digest
    }

    /// The whole file.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The training settings, if this is a tensor file. They lack the line of [`Self::clip_norm`].
    pub fn settings(&self) -> Option<&str> {
        let settings = self.settings.as_deref()?;
        let (_, own) = RoundClipNorm::split_settings(settings.as_bytes());
        Some(&settings[settings.len() - own.len()..])
    }

    /// The clip norm that replaces the schema's in a round with this model.
    pub fn clip_norm(&self) -> Option<f64> {
        RoundClipNorm::from_digest(self.digest).map(RoundClipNorm::get)
    }

    /// Returns the same tensors and settings with a [`RoundClipNorm`].
    pub fn with_clip_norm(&self, clip_norm: f64) -> Result<Self, ModelFileError> {
        let rounded =
            RoundClipNorm::new(clip_norm).ok_or(ModelFileError::ClipNormOutOfRange(clip_norm))?;
        let settings = rounded.join_settings(self.settings().unwrap_or_default());
        Self::from_tensors(self.parse_tensors()?, &settings)
    }

    /// Returns the model with every float tensor of 16 bits or more in `dtype`. A finite value beyond that
    /// type's range becomes its largest. Unless nothing changes, the result has another digest.
    pub fn convert_floats(&self, dtype: DataType) -> Result<Self, ModelFileError> {
        if matches!(dtype, DataType::Int32 | DataType::Int64) {
            return Err(ModelFileError::NotFloatType(dtype));
        }
        let (mut tensors, mut converted) = (self.parse_tensors()?, Vec::new());
        tensors.retain(|raw| {
            let values =
                (raw.to_tensor().ok()).and_then(|tensor| tensor.values.convert_floats(dtype));
            values
                .map(|values| converted.push(Tensor::new(&raw.name, &raw.shape[..], values)))
                .is_none()
        });
        tensors.extend(converted.iter().map(RawTensor::from));
        Self::from_tensors(tensors, self.settings.as_deref().unwrap_or_default())
    }

    /// Returns the tensors in ascending order of name. Fails unless this is a safetensors file.
    pub fn parse_tensors(&self) -> Result<Vec<RawTensor<'_>>, SafetensorsError> {
        parse_safetensors(&self.bytes)
    }

    /// Encodes the tensors with only the metadata `format: pt`, without which Hugging Face Accelerate refuses
    /// a file that has any. The result has neither the settings nor this file's digest.
    pub fn export_for_pytorch(&self) -> Result<Vec<u8>, SafetensorsError> {
        format_with_metadata(
            self.parse_tensors()?,
            Some([("format".into(), "pt".into())].into()),
        )
    }
}

impl fmt::Debug for ModelFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (digest, size) = (self.digest, self.bytes.len());
        write!(formatter, "ModelFile({digest}, {size} bytes)")
    }
}

/// Returns the digest, and the settings of a tensor file.
fn inspect_file(bytes: &[u8]) -> Result<(ModelDigest, Option<String>), ModelFileError> {
    if !is_tensor_file(bytes) {
        return Ok((ModelDigest::hash_model(bytes), None));
    }
    let settings = read_settings(bytes)?;
    // Parsing checks that the header accounts for every later byte, so it determines the encoding.
    let header = format_header(parse_safetensors(bytes)?, Some(build_metadata(&settings)))?;
    if !bytes.starts_with(&header) {
        return Err(ModelFileError::NotCanonical);
    }
    Ok((
        hash_safetensors(bytes, settings.as_bytes())?,
        Some(settings),
    ))
}

fn build_metadata(settings: &str) -> HashMap<String, String> {
    [(SETTINGS_KEY.into(), settings.into())].into()
}

/// A safetensors file without settings has empty ones.
fn read_settings(bytes: &[u8]) -> Result<String, SafetensorsError> {
    let (_, header) = SafeTensors::read_metadata(bytes)?;
    let settings = (header.metadata().as_ref()).and_then(|fields| fields.get(SETTINGS_KEY));
    Ok(settings.cloned().unwrap_or_default())
}

/// Whether `bytes` start as a safetensors file does. A truncated one is thus an error, not another format.
fn is_safetensors(bytes: &[u8]) -> bool {
    (bytes.split_first_chunk()).is_some_and(|(length, header)| {
        u64::from_le_bytes(*length) <= MAX_HEADER_SIZE && header.starts_with(b"{")
    })
}

fn is_tensor_file(bytes: &[u8]) -> bool {
    bytes.get(LENGTH_SIZE..PREFIX_SIZE) == Some(HEADER_START)
}
