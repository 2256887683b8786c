//! Guarantees of differential privacy.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// What the sums can reveal about one device, in zero-concentrated differential privacy.
#[pyclass(frozen, module = "onesum")]
pub(crate) struct Guarantee(pub onesum_tensors::Guarantee);

#[pymethods]
impl Guarantee {
    /// The parameter rho. It is infinite without noise.
    #[getter]
    fn zcdp(&self) -> f64 {
        self.0.zcdp
    }

    /// Returns the epsilon of (epsilon, `delta`)-differential privacy that `zcdp` implies.
    fn compute_epsilon(&self, delta: f64) -> PyResult<f64> {
        (self.0.compute_epsilon(delta)).map_err(|error| PyValueError::new_err(error.to_string()))
    }

    fn __repr__(&self) -> String {
        format!("<onesum.Guarantee zcdp={}>", self.0.zcdp)
    }
}
