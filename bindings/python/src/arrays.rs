//! Moves arrays between NumPy and Rust. An aligned array in C order and native byte order is read
//! directly; NumPy converts any other, so every memory layout gives the same values.

use std::ops::Range;

use numpy::prelude::*;
use numpy::{Element, PyArray1, PyArrayDyn, PyReadonlyArrayDyn, PyUntypedArray};
use onesum_crypto::UpdateError;
use onesum_protocol::{Digest, ModelDigest, Task, Update, UpdateNoise};
use onesum_tensors::{DataType, Tensor, Values, bf16, f16};
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyMapping;
use zeroize::Zeroizing;

use crate::errors::{InvalidUpdateError, TensorError};

/// A private copy of an update's values. Preparation reads them repeatedly, and a write by another
/// thread in between would make the upload contradict its commitment.
pub(crate) struct OwnedUpdate {
    pub values: Zeroizing<Box<[i32]>>,
    pub model_digest: ModelDigest,
    pub encoding: Encoding,
}

/// What a schema knows about the values that it encoded. A plain array has the default.
#[derive(Clone, Default)]
pub(crate) struct Encoding {
    exact_ranges: Vec<Range<usize>>,
    pub is_clipped: bool,
    source_hash: Option<Digest>,
    tensor_hash: Option<Digest>,
    is_evaluation: bool,
    noise: Option<UpdateNoise>,
}

impl Encoding {
    pub fn from_update(update: &impl Update) -> Self {
        Self {
            exact_ranges: update.exact_ranges().to_vec(),
            is_clipped: update.is_clipped(),
            source_hash: update.source_hash(),
            tensor_hash: update.tensor_hash(),
            is_evaluation: update.is_evaluation(),
            noise: update.noise(),
        }
    }
}

impl Update for OwnedUpdate {
    fn as_values(&self) -> &[i32] {
        &self.values
    }

    fn bound_model(&self) -> Option<ModelDigest> {
        Some(self.model_digest)
    }

    fn exact_ranges(&self) -> &[Range<usize>] {
        &self.encoding.exact_ranges
    }

    fn is_clipped(&self) -> bool {
        self.encoding.is_clipped
    }

    fn source_hash(&self) -> Option<Digest> {
        self.encoding.source_hash
    }

    fn tensor_hash(&self) -> Option<Digest> {
        self.encoding.tensor_hash
    }

    fn is_evaluation(&self) -> bool {
        self.encoding.is_evaluation
    }

    fn noise(&self) -> Option<UpdateNoise> {
        self.encoding.noise
    }
}

/// Accepts any integer type and shape, flattened in C order.
pub(crate) fn copy_values(
    update: &Bound<'_, PyAny>,
    task: &Task,
) -> PyResult<Zeroizing<Box<[i32]>>> {
    let original = convert_to_array(update)?;
    let dtype = original.dtype();
    if !matches!(dtype.kind(), b'i' | b'u') {
        return Err(InvalidUpdateError::new_err(format!(
            "the update has type {dtype}; expected integers, or the result of Schema.encode"
        )));
    }
    let array = borrow_array::<i32>(&original)?;
    let may_wrap = dtype.itemsize() + usize::from(dtype.kind() == b'u') > size_of::<i32>();
    if may_wrap {
        let is_wrapped = original.call_method1("__ne__", (&*array,))?;
        if is_wrapped.call_method0("any")?.is_truthy()? {
            let minimum = i32::MIN >> (i32::BITS - task.parameters().value_bits);
            let error = UpdateError::Range {
                index: is_wrapped.call_method0("argmax")?.extract()?,
                minimum,
                maximum: !minimum,
            };
            return Err(InvalidUpdateError::new_err(error.to_string()));
        }
    }
    Ok(Zeroizing::new(array.as_slice()?.into()))
}

/// A named array of one of the types that a schema supports.
pub(crate) struct BorrowedTensor<'py> {
    name: String,
    shape: Vec<usize>,
    array: TypedArray<'py>,
}

enum TypedArray<'py> {
    BFloat16(PyReadonlyArrayDyn<'py, i16>),
    Float16(PyReadonlyArrayDyn<'py, f16>),
    Float32(PyReadonlyArrayDyn<'py, f32>),
    Float64(PyReadonlyArrayDyn<'py, f64>),
    Int32(PyReadonlyArrayDyn<'py, i32>),
    Int64(PyReadonlyArrayDyn<'py, i64>),
}

impl<'py> BorrowedTensor<'py> {
    pub fn new(name: String, value: &Bound<'py, PyAny>) -> PyResult<Self> {
        let (array, type_name) = convert_tensor(value)?;
        let shape = array.shape().to_vec();
        let array = match parse_data_type(&name, &type_name)? {
            DataType::BFloat16 => TypedArray::BFloat16(borrow_array(&array)?),
            DataType::Float16 => TypedArray::Float16(borrow_array(&array)?),
            DataType::Float32 => TypedArray::Float32(borrow_array(&array)?),
            DataType::Float64 => TypedArray::Float64(borrow_array(&array)?),
            DataType::Int32 => TypedArray::Int32(borrow_array(&array)?),
            DataType::Int64 => TypedArray::Int64(borrow_array(&array)?),
        };
        Ok(Self { name, shape, array })
    }

    pub fn as_tensor(&self) -> PyResult<Tensor<'_>> {
        let values: Values<'_> = match &self.array {
            TypedArray::BFloat16(array) => {
                bytemuck::cast_slice::<_, bf16>(array.as_slice()?).into()
            }
            TypedArray::Float16(array) => array.as_slice()?.into(),
            TypedArray::Float32(array) => array.as_slice()?.into(),
            TypedArray::Float64(array) => array.as_slice()?.into(),
            TypedArray::Int32(array) => array.as_slice()?.into(),
            TypedArray::Int64(array) => array.as_slice()?.into(),
        };
        Ok(Tensor::new(&self.name, &self.shape[..], values))
    }
}

/// Hands the tensor's memory to NumPy.
pub(crate) fn export_tensor<'py>(
    py: Python<'py>,
    tensor: Tensor<'static>,
) -> PyResult<Bound<'py, PyAny>> {
    let array = match tensor.values {
        Values::BFloat16(values) => (values.iter().map(|value| value.to_f32()))
            .collect::<Vec<_>>()
            .into_pyarray(py)
            .into_any(),
        Values::Float16(values) => values.into_owned().into_pyarray(py).into_any(),
        Values::Float32(values) => values.into_owned().into_pyarray(py).into_any(),
        Values::Float64(values) => values.into_owned().into_pyarray(py).into_any(),
        Values::Int32(values) => values.into_owned().into_pyarray(py).into_any(),
        Values::Int64(values) => values.into_owned().into_pyarray(py).into_any(),
    };
    array.call_method1("reshape", (tensor.shape,))
}

/// Hands `values` to NumPy as a read-only array.
pub(crate) fn export_read_only<T: Element>(py: Python<'_>, values: Vec<T>) -> Py<PyArray1<T>> {
    let array = values.into_pyarray(py);
    array.readwrite().make_nonwriteable();
    array.unbind()
}

/// Calls `numpy.asarray`, which also takes scalars, lists and other libraries' CPU tensors.
pub(crate) fn convert_to_array<'py>(
    value: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyUntypedArray>> {
    if let Ok(array) = value.cast_exact::<PyUntypedArray>() {
        return Ok(array.clone());
    }
    let numpy = value.py().import("numpy")?;
    Ok(numpy.call_method1("asarray", (value,))?.cast_into()?)
}

/// Returns an array and the name of its element type, whatever its byte order. A PyTorch tensor may
/// require gradients or be on another device. NumPy has no `bfloat16`, so that array holds its bits.
pub(crate) fn convert_tensor<'py>(
    value: &Bound<'py, PyAny>,
) -> PyResult<(Bound<'py, PyUntypedArray>, String)> {
    let (py, bfloat16) = (value.py(), DataType::BFloat16.to_string());
    let mut value = value.clone();
    if value.hasattr("detach")? {
        value = value.call_method0("detach")?.call_method0("cpu")?;
        if value.getattr("dtype")?.str()? == "torch.bfloat16" {
            let bits = value.call_method1("view", (py.import("torch")?.getattr("int16")?,))?;
            return Ok((convert_to_array(&bits)?, bfloat16));
        }
    }
    let mut array = convert_to_array(&value)?;
    let type_name: String = array.dtype().getattr("name")?.extract()?;
    if type_name == bfloat16 {
        let byte_order = array.dtype().getattr("byteorder")?;
        let bits_type = numpy::dtype::<i16>(py).call_method1("newbyteorder", (byte_order,))?;
        array = (array.call_method1("view", (bits_type,))?).cast_into()?;
    }
    Ok((array, type_name))
}

/// Parses the element type of the tensor `name`.
pub(crate) fn parse_data_type(name: &str, type_name: &str) -> PyResult<DataType> {
    type_name.parse().map_err(|_| {
        let message = format!(
            "tensor {name:?} has type {type_name}; expected bfloat16, float16, float32, float64, int32 or int64"
        );
        TensorError::new_err((message, name.to_owned()))
    })
}

/// Borrows `array` as contiguous and aligned values of type `T`, and copies only if it must.
pub(crate) fn borrow_array<'py, T: Element>(
    array: &Bound<'py, PyUntypedArray>,
) -> PyResult<PyReadonlyArrayDyn<'py, T>> {
    if let Ok(typed) = array.cast::<PyArrayDyn<T>>()
        && array.is_c_contiguous()
        && typed.data().is_aligned()
    {
        return Ok(typed.try_readonly()?);
    }
    let py = array.py();
    let arguments = (array, numpy::dtype::<T>(py), ("C_CONTIGUOUS", "ALIGNED"));
    let array = py.import("numpy")?.call_method1("require", arguments)?;
    Ok(array.cast_into::<PyArrayDyn<T>>()?.try_readonly()?)
}

/// Borrows the little-endian elements of the tensor `name` in C order, and copies only if it must.
pub(crate) fn borrow_element_bytes<'py>(
    name: &str,
    array: &Bound<'py, PyUntypedArray>,
) -> PyResult<PyReadonlyArrayDyn<'py, u8>> {
    let (py, dtype) = (array.py(), array.dtype());
    // The bytes of an object are its address, and the name of a structured type omits its fields.
    if dtype.has_object() || dtype.has_fields() {
        let message = format!("tensor {name:?} has type {dtype}; expected a numeric type");
        return Err(TensorError::new_err((message, name.to_owned())));
    }
    let arguments = (array, dtype.call_method1("newbyteorder", ("<",))?);
    let elements = py
        .import("numpy")?
        .call_method1("ascontiguousarray", arguments)?;
    let bytes = elements
        .call_method0("ravel")?
        .call_method1("view", (numpy::dtype::<u8>(py),))?;
    borrow_array(&bytes.cast_into()?)
}

/// Returns the names and the unconverted values of `tensors`.
pub(crate) fn list_items<'py>(
    tensors: &Bound<'py, PyMapping>,
) -> PyResult<Vec<(String, Bound<'py, PyAny>)>> {
    let items = tensors.items()?.extract();
    items.map_err(|_| PyTypeError::new_err("every key of tensors must be a string"))
}
