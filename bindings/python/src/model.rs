//! The digest of what an update was trained on.

use numpy::prelude::*;
use onesum_protocol::{ModelDigest, Trust};
use onesum_tensors::{ModelHasher, check_model_file, check_model_shapes};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyMapping;

use crate::arrays::{borrow_element_bytes, convert_tensor, list_items};
use crate::errors::IntoPyResult;
use crate::training::{ModelFile, reject_model};

/// Returns the digest of named tensors with the training `settings`, or of a model file's contents.
#[pyfunction]
#[pyo3(signature = (model, *, settings = None))]
pub(crate) fn hash_model(model: &Bound<'_, PyAny>, settings: Option<&[u8]>) -> PyResult<String> {
    Ok(compute_digest(model, settings.unwrap_or_default())?.to_string())
}

/// Converts an argument that is `None`, a result of [`hash_model`], or an argument of it.
pub(crate) fn resolve_model(model: Option<&Bound<'_, PyAny>>) -> PyResult<ModelDigest> {
    let Some(model) = model else {
        return Ok(ModelDigest::NONE);
    };
    match model.extract::<&str>() {
        Ok(text) => text.parse().map_err(|_| {
            PyValueError::new_err(
                "model is a string, but not a digest; expected the result of hash_model",
            )
        }),
        Err(_) => compute_digest(model, &[]),
    }
}

/// Checks the tensors of an argument that [`resolve_model`] has accepted against the task's schema.
pub(crate) fn check_shapes(trust: &Trust, model: &Bound<'_, PyAny>) -> PyResult<()> {
    let result = if let Ok(tensors) = model.cast::<PyMapping>() {
        let get_shape = |(name, value)| Ok((name, convert_tensor(&value)?.0.shape().to_vec()));
        let shapes = list_items(tensors)?.into_iter().map(get_shape);
        check_model_shapes(trust, shapes.collect::<PyResult<Vec<_>>>()?)
    } else if let Ok(file) = model.cast::<ModelFile>() {
        check_model_file(trust, &file.get().0.as_bytes()[..])
    } else {
        check_model_file(trust, model.extract::<&[u8]>().unwrap_or_default())
    };
    result.map_err(reject_model)
}

/// Returns `None` for the digest of no model.
pub(crate) fn format_model(digest: ModelDigest) -> Option<String> {
    (digest != ModelDigest::NONE).then(|| digest.to_string())
}

fn compute_digest(model: &Bound<'_, PyAny>, settings: &[u8]) -> PyResult<ModelDigest> {
    if let Ok(tensors) = model.cast::<PyMapping>() {
        return hash_tensors(tensors, settings);
    }
    let file = model.cast::<ModelFile>().ok().map(|file| &file.get().0);
    match (
        file,
        file.map_or_else(|| model.extract::<&[u8]>(), |file| Ok(file.as_bytes())),
    ) {
        (Some(file), _) if settings.is_empty() => Ok(file.digest()),
        (_, Ok(contents)) if settings.is_empty() => {
            let hash_file = || onesum_tensors::ModelFile::hash_bytes(contents);
            model.py().detach(hash_file).map_err(reject_model)
        }
        (_, Ok(_)) => Err(PyValueError::new_err(
            "settings needs a model of named tensors; a model file must contain its settings",
        )),
        _ => Err(PyTypeError::new_err(format!(
            "model has type {}; expected a mapping of names to arrays, a ModelFile, or the bytes of a model file",
            model.get_type().name()?
        ))),
    }
}

fn hash_tensors(tensors: &Bound<'_, PyMapping>, settings: &[u8]) -> PyResult<ModelDigest> {
    let mut hasher = ModelHasher::default();
    for (name, value) in list_items(tensors)? {
        let (array, dtype) = convert_tensor(&value)?;
        let (shape, bytes) = (array.shape().to_vec(), borrow_element_bytes(&name, &array)?);
        let elements = bytes.as_slice()?;
        let add_tensor = || hasher.add_bytes(&name, &dtype, &shape, elements);
        tensors.py().detach(add_tensor).into_py_result()?;
    }
    Ok(hasher.finalize(settings))
}
