//! The values of a check-in: the schedule, a device's plan, and the published model.

use std::collections::BTreeMap;

use onesum_client::Selection;
use onesum_protocol::RoundNumber;
use onesum_tensors::RawTensor;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyByteArray, PyDict, PyMapping};

use crate::arrays::{borrow_element_bytes, convert_tensor, list_items};
use crate::device::Device;
use crate::model::format_model;

/// A model as a trainer publishes it and a device downloads it. It is accepted wherever a `model` is.
#[pyclass(frozen, module = "onesum")]
pub(crate) struct ModelFile(pub onesum_client::ModelFile);

#[pymethods]
impl ModelFile {
    /// `model` is named tensors, or the contents of a file. `settings` is any text, such as JSON, and
    /// needs tensors or a safetensors file. So do `dtype`, to which the floats are rounded, and `clip_norm`,
    /// which replaces the schema's in a round with this model.
    #[new]
    #[pyo3(signature = (model, *, settings = None, dtype = None, clip_norm = None))]
    pub fn new(
        model: &Bound<'_, PyAny>,
        settings: Option<&str>,
        dtype: Option<&str>,
        clip_norm: Option<f64>,
    ) -> PyResult<Self> {
        let file = match model.cast::<PyMapping>() {
            Ok(tensors) => encode_tensors(tensors, settings.unwrap_or_default())?,
            Err(_) => {
                let contents = model.extract::<&[u8]>()?.to_vec();
                (model.py()).detach(|| onesum_client::ModelFile::import(contents, settings))
            }
        };
        let mut file = convert_floats(model.py(), file.map_err(reject_model)?, dtype)?;
        if let Some(clip_norm) = clip_norm {
            file = file.with_clip_norm(clip_norm).map_err(reject_model)?;
        }
        Ok(Self(file))
    }

    /// The digest that this process computed from the file.
    #[getter]
    fn digest(&self) -> String {
        self.0.digest().to_string()
    }

    /// The training settings, or `None` unless the file is in the safetensors format.
    #[getter]
    fn settings(&self) -> Option<&str> {
        self.0.settings()
    }

    /// The clip norm that replaces the schema's in a round with this model, if any.
    #[getter]
    fn clip_norm(&self) -> Option<f64> {
        self.0.clip_norm()
    }

    /// Returns a writable copy of each tensor, with the floats in `dtype` if that is given. `bfloat16` and
    /// `float8` need the package `ml_dtypes`.
    #[pyo3(signature = (*, dtype = None))]
    fn load_tensors<'py>(
        &self,
        py: Python<'py>,
        dtype: Option<&str>,
    ) -> PyResult<Bound<'py, PyDict>> {
        let (numpy, tensors) = (py.import("numpy")?, PyDict::new(py));
        let file = convert_floats(py, self.0.clone(), dtype)?;
        for tensor in file.parse_tensors().map_err(reject_model)? {
            let dtype = match numpy.getattr_opt(&tensor.dtype)? {
                None if tensor.dtype.contains("float") => {
                    py.import("ml_dtypes")?.getattr(&tensor.dtype)?
                }
                _ => numpy.call_method1("dtype", (&tensor.dtype,))?,
            };
            let elements = PyByteArray::new(py, tensor.elements);
            let array = numpy.call_method1("frombuffer", (elements, dtype))?;
            tensors.set_item(tensor.name, array.call_method1("reshape", (tensor.shape,))?)?;
        }
        Ok(tensors)
    }

    /// Returns the whole file.
    fn to_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    fn __getnewargs__(&self) -> (&[u8],) {
        (self.to_bytes(),)
    }

    fn __repr__(&self) -> String {
        format!("<onesum.ModelFile digest={}>", self.digest())
    }
}

fn convert_floats(
    py: Python<'_>,
    file: onesum_client::ModelFile,
    dtype: Option<&str>,
) -> PyResult<onesum_client::ModelFile> {
    let Some(name) = dtype else {
        return Ok(file);
    };
    let dtype = (name.parse()).map_err(|_| {
        reject_model(format!(
            "dtype is {name:?}; expected bfloat16, float16, float32 or float64"
        ))
    })?;
    py.detach(|| file.convert_floats(dtype))
        .map_err(reject_model)
}

fn encode_tensors(
    tensors: &Bound<'_, PyMapping>,
    settings: &str,
) -> PyResult<Result<onesum_client::ModelFile, onesum_client::ModelFileError>> {
    let mut arrays = Vec::new();
    for (name, value) in list_items(tensors)? {
        let (array, dtype) = convert_tensor(&value)?;
        let shape = numpy::PyUntypedArrayMethods::shape(&array).to_vec();
        arrays.push((borrow_element_bytes(&name, &array)?, name, dtype, shape));
    }
    let mut raw_tensors = Vec::new();
    for (elements, name, dtype, shape) in &arrays {
        raw_tensors.push(RawTensor {
            name: name.clone(),
            dtype: dtype.clone(),
            shape: shape.clone(),
            elements: elements.as_slice()?,
        });
    }
    Ok((tensors.py()).detach(|| onesum_client::ModelFile::from_tensors(raw_tensors, settings)))
}

pub(crate) fn reject_model(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

/// What a device does next. Each time counts from the check-in, and is `None` if it does not apply.
#[pyclass(frozen, module = "onesum")]
pub(crate) struct CheckIn(pub onesum_client::CheckIn);

impl CheckIn {
    pub fn get_selection(&self) -> Option<&Selection> {
        match &self.0 {
            onesum_client::CheckIn::Selected(selection) => Some(selection),
            onesum_client::CheckIn::ReturnAfter(_) => None,
        }
    }

    pub fn require_selection(&self) -> PyResult<&Selection> {
        self.get_selection().ok_or_else(|| {
            PyValueError::new_err("check_in has no round; check in again after return_in_seconds")
        })
    }
}

#[pymethods]
impl CheckIn {
    /// Whether a round selects the device, has its model, and leaves the device enough time.
    #[getter]
    fn is_selected(&self) -> bool {
        self.get_selection().is_some()
    }

    /// That round.
    #[getter]
    fn round_number(&self) -> Option<u64> {
        Some(self.get_selection()?.round.0)
    }

    /// The time to its opening, or 0 if it is open.
    #[getter]
    fn opens_in_seconds(&self) -> Option<f64> {
        Some(self.get_selection()?.opens_in.as_secs_f64())
    }

    /// The time to the start of the upload. It leaves room for a second one.
    #[getter]
    fn upload_in_seconds(&self) -> Option<f64> {
        Some(self.get_selection()?.upload_in.as_secs_f64())
    }

    /// The time to its deadline.
    #[getter]
    fn deadline_in_seconds(&self) -> Option<f64> {
        Some(self.get_selection()?.deadline_in.as_secs_f64())
    }

    /// The time to the next check-in of a device that is not selected, and otherwise 0.
    #[getter]
    fn return_in_seconds(&self) -> f64 {
        match self.0 {
            onesum_client::CheckIn::Selected(_) => 0.0,
            onesum_client::CheckIn::ReturnAfter(delay) => delay.as_secs_f64(),
        }
    }

    fn __repr__(&self) -> String {
        match self.round_number() {
            Some(number) => format!("<onesum.CheckIn round_number={number}>"),
            None => format!(
                "<onesum.CheckIn return_in_seconds={}>",
                self.return_in_seconds()
            ),
        }
    }
}

/// The coming rounds and their models, as one aggregator reports them.
#[pyclass(frozen, module = "onesum")]
pub(crate) struct Schedule(pub onesum_client::Schedule);

#[pymethods]
impl Schedule {
    /// The round that takes uploads, or awaits its model.
    #[getter]
    fn open_round_number(&self) -> u64 {
        self.0.open_round().0
    }

    /// The first round without an outcome.
    #[getter]
    fn pending_round_number(&self) -> u64 {
        self.0.pending_round.0
    }

    /// Whether results wait for devices to call `check_in` or `fetch_open_round`, after a reboot of the
    /// replicas' hosts.
    #[getter]
    fn needs_confirmation(&self) -> bool {
        self.0.needs_confirmation
    }

    /// The usual length of a round.
    #[getter]
    fn round_seconds(&self) -> f64 {
        self.0.round_duration.as_secs_f64()
    }

    /// The model digest of each round from `pending_round_number` on that has one.
    #[getter]
    fn model_digests(&self) -> BTreeMap<u64, String> {
        (self.0.models.iter())
            .filter_map(|(round, &digest)| Some((round.0, format_model(digest)?)))
            .collect()
    }

    /// The time to the deadline of the open round, and of each later one that is announced.
    #[getter]
    fn deadlines_in_seconds(&self) -> BTreeMap<u64, f64> {
        (self.0.rounds().iter())
            .map(|scheduled| (scheduled.round.0, scheduled.deadline_in.as_secs_f64()))
            .collect()
    }

    /// Whether `device` is in the round's cohort, or `None` if the round has closed or is not announced.
    fn is_selected(&self, round_number: u64, device: &Device) -> Option<bool> {
        (self.0).is_selected(RoundNumber(round_number), device.get_device_id())
    }

    fn __repr__(&self) -> String {
        format!(
            "<onesum.Schedule open_round_number={}>",
            self.open_round_number()
        )
    }
}
