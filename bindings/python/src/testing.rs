//! Uploads that no honest device sends, to show that the service refuses them.

use std::sync::Arc;

use onesum_client::{ClientError, DeviceStore};
use onesum_protocol::testing::prepare_oversized_submission;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::arrays::copy_values;
use crate::device::Device;
use crate::errors::IntoPyResult;
use crate::schema::EncodedUpdate;
use crate::trust::Trust;
use crate::upload::{OpenRound, PreparedUpload};

/// Every task has room for the sum of this many updates, and so for one that is this much larger.
const MAX_FACTOR: u32 = onesum_protocol::MIN_MEMBER_COUNT;

/// Returns the upload of a hostile device, which scales `update` to `factor` times the task's norm
/// bound, as far as its values' range allows, and forges its proof. The update gets none of the protections of `Client.prepare_upload`.
#[pyfunction]
pub(crate) fn prepare_oversized_upload(
    py: Python<'_>,
    trust: &Trust,
    device: &Device,
    update: &EncodedUpdate,
    open_round: &OpenRound,
    factor: u32,
) -> PyResult<PreparedUpload> {
    if !(1..=MAX_FACTOR).contains(&factor) {
        let message = format!("factor is {factor}; expected 1 to {MAX_FACTOR}");
        return Err(PyValueError::new_err(message));
    }
    let round = (open_round.0.bind_model(update.model_digest)).into_py_result()?;
    update.schema.check_task(round.task()).into_py_result()?;
    let values = copy_values(update.values.bind(py), round.task())?;
    let submission =
        py.detach(|| prepare_oversized_submission(&round, device.0.device(), &values, factor));
    let base_path = trust.0.build_base_path().map_err(ClientError::from);
    Ok(PreparedUpload {
        inner: onesum_client::PreparedUpload::from_submission(&round, submission),
        base_path: base_path.into_py_result()?,
        receipt_keys_header: trust.0.build_receipt_keys_header(),
        last_receipt_header: None,
        device: Arc::clone(&device.0),
    })
}
