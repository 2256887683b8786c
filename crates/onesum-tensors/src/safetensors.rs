//! Tensors in the safetensors file format.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};

use bytemuck::Pod;
use onesum_protocol::ModelDigest;
use safetensors::tensor::TensorView;
use safetensors::{Dtype, SafeTensors, View};

use crate::{DataType, ModelHasher, SafetensorsError, Tensor, Values};

/// Each element type of the format that NumPy or `ml_dtypes` has, with its name there.
const TYPE_NAMES: [(Dtype, &str); 16] = [
    (Dtype::BOOL, "bool"),
    (Dtype::U8, "uint8"),
    (Dtype::U16, "uint16"),
    (Dtype::U32, "uint32"),
    (Dtype::U64, "uint64"),
    (Dtype::I8, "int8"),
    (Dtype::I16, "int16"),
    (Dtype::I32, "int32"),
    (Dtype::I64, "int64"),
    (Dtype::F8_E4M3, "float8_e4m3fn"),
    (Dtype::F8_E5M2, "float8_e5m2"),
    (Dtype::BF16, "bfloat16"),
    (Dtype::F16, "float16"),
    (Dtype::F32, "float32"),
    (Dtype::F64, "float64"),
    (Dtype::C64, "complex64"),
];

/// A tensor of any element type, as a safetensors file holds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RawTensor<'a> {
    /// The unique name.
    pub name: String,
    /// NumPy's name of the element type.
    pub dtype: String,
    /// The length of each axis. A scalar has none.
    pub shape: Vec<usize>,
    /// The little-endian elements, in C order.
    pub elements: &'a [u8],
}

impl<'a> RawTensor<'a> {
    /// Interprets the elements, and copies them only if they are unaligned. Fails for a type that a
    /// schema cannot have.
    pub fn to_tensor(&self) -> Result<Tensor<'a>, SafetensorsError> {
        let values = match self.dtype.parse().map_err(|_| self.reject_type())? {
            DataType::BFloat16 => Values::BFloat16(cast_elements(self.elements)),
            DataType::Float16 => Values::Float16(cast_elements(self.elements)),
            DataType::Float32 => Values::Float32(cast_elements(self.elements)),
            DataType::Float64 => Values::Float64(cast_elements(self.elements)),
            DataType::Int32 => Values::Int32(cast_elements(self.elements)),
            DataType::Int64 => Values::Int64(cast_elements(self.elements)),
        };
        Ok(Tensor::new(&self.name, &self.shape[..], values))
    }

    fn reject_type(&self) -> SafetensorsError {
        SafetensorsError::UnsupportedType {
            name: self.name.clone(),
            dtype: self.dtype.clone(),
        }
    }
}

impl<'a> From<&'a Tensor<'_>> for RawTensor<'a> {
    fn from(tensor: &'a Tensor<'_>) -> Self {
        Self {
            name: tensor.name.clone(),
            dtype: tensor.values.dtype().to_string(),
            shape: tensor.shape.clone(),
            elements: tensor.values.as_bytes(),
        }
    }
}

/// Returns the tensors of a safetensors file, in ascending order of name.
pub fn parse_safetensors(file: &[u8]) -> Result<Vec<RawTensor<'_>>, SafetensorsError> {
    let mut views = SafeTensors::deserialize(file)?.tensors();
    views.sort_by(|(first, _), (second, _)| first.cmp(second));
    let tensors = views.into_iter().map(|(name, view)| {
        let entry = TYPE_NAMES.iter().find(|(dtype, _)| *dtype == view.dtype());
        let Some(&(_, dtype)) = entry else {
            let dtype = view.dtype().to_string();
            return Err(SafetensorsError::UnsupportedType { name, dtype });
        };
        Ok(RawTensor {
            name,
            dtype: dtype.into(),
            shape: view.shape().into(),
            elements: view.data(),
        })
    });
    tensors.collect()
}

/// Returns the contents of a safetensors file with `tensors`, whose names must differ.
pub fn format_safetensors<'a>(
    tensors: impl IntoIterator<Item = impl Into<RawTensor<'a>>>,
) -> Result<Vec<u8>, SafetensorsError> {
    format_with_metadata(tensors, None)
}

pub(crate) fn format_with_metadata<'a>(
    tensors: impl IntoIterator<Item = impl Into<RawTensor<'a>>>,
    metadata: Option<HashMap<String, String>>,
) -> Result<Vec<u8>, SafetensorsError> {
    Ok(safetensors::serialize(collect_views(tensors)?, metadata)?)
}

/// Returns the part of [`format_with_metadata`] that precedes the elements, without reading them.
pub(crate) fn format_header(
    tensors: Vec<RawTensor<'_>>,
    metadata: Option<HashMap<String, String>>,
) -> Result<Vec<u8>, SafetensorsError> {
    let views = (collect_views(tensors)?.into_iter()).map(|(name, view)| (name, HeaderView(view)));
    Ok(safetensors::serialize(views, metadata)?)
}

/// A tensor that has its true size in the header, and contributes no elements.
struct HeaderView<'a>(TensorView<'a>);

impl View for HeaderView<'_> {
    fn dtype(&self) -> Dtype {
        self.0.dtype()
    }

    fn shape(&self) -> &[usize] {
        self.0.shape()
    }

    fn data(&self) -> Cow<'_, [u8]> {
        Cow::default()
    }

    fn data_len(&self) -> usize {
        self.0.data_len()
    }
}

fn collect_views<'a>(
    tensors: impl IntoIterator<Item = impl Into<RawTensor<'a>>>,
) -> Result<BTreeMap<String, TensorView<'a>>, SafetensorsError> {
    let mut views = BTreeMap::new();
    for tensor in tensors.into_iter().map(Into::into) {
        let entry = TYPE_NAMES.iter().find(|(_, name)| *name == tensor.dtype);
        let &(dtype, _) = entry.ok_or_else(|| tensor.reject_type())?;
        let view = TensorView::new(dtype, tensor.shape, tensor.elements)?;
        if views.insert(tensor.name.clone(), view).is_some() {
            return Err(SafetensorsError::Duplicate(tensor.name));
        }
    }
    Ok(views)
}

/// Returns the digest of [`Model::Tensors`](crate::Model::Tensors) for the tensors of a safetensors
/// file. The file's metadata and the order of its tensors have no effect.
pub fn hash_safetensors(file: &[u8], settings: &[u8]) -> Result<ModelDigest, SafetensorsError> {
    let mut hasher = ModelHasher::default();
    for tensor in parse_safetensors(file)? {
        hasher
            .add_bytes(&tensor.name, &tensor.dtype, &tensor.shape, tensor.elements)
            .map_err(|_| SafetensorsError::Duplicate(tensor.name))?;
    }
    Ok(hasher.finalize(settings))
}

fn cast_elements<T: Pod>(bytes: &[u8]) -> Cow<'_, [T]> {
    bytemuck::try_cast_slice(bytes)
        .map_or_else(|_| bytemuck::pod_collect_to_vec(bytes).into(), Cow::from)
}
