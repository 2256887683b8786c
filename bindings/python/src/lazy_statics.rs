//! Initializes the statics of PyO3 and rust-numpy at import.
//!
//! Both crates release the GIL while they initialize one. A child that another thread forks at that moment
//! inherits its lock, and would wait for it forever.

use std::path::PathBuf;

use pyo3::prelude::*;
use pyo3::types::PyMapping;

use crate::arrays::export_read_only;
use crate::errors::load_exception_classes;

/// Runs each kind of conversion that has such a static.
pub(crate) fn initialize_statics(py: Python<'_>) -> PyResult<()> {
    // rust-numpy panics if this import fails.
    py.import("numpy")?;
    export_read_only(py, vec![0_i64]);
    load_exception_classes(py);
    py.get_type::<PyMapping>();
    PathBuf::new().into_pyobject(py)?.extract::<PathBuf>()?;
    Ok(())
}
