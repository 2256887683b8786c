//! The values of a submission: its round, its masked update and its receipt.

use std::sync::Arc;

use onesum_client::{DeviceFile, DeviceStore, ReplyTime};
use onesum_protocol::Document;
use pyo3::prelude::*;

use crate::device::Device;
use crate::errors::{IntoPyResult, VerificationError};
use crate::model::resolve_model;

/// The round that takes uploads, as attested enclave replicas announced it.
#[pyclass(frozen, module = "onesum")]
pub(crate) struct OpenRound(pub onesum_client::OpenRound, pub ReplyTime);

#[pymethods]
impl OpenRound {
    /// The round's number.
    #[getter]
    fn round_number(&self) -> u64 {
        self.0.round.number().0
    }

    /// The round's length.
    #[getter]
    fn duration_seconds(&self) -> f64 {
        self.0.duration.as_secs_f64()
    }

    /// The time to the deadline when the aggregator replied.
    #[getter]
    fn remaining_seconds(&self) -> f64 {
        self.0.remaining.as_secs_f64()
    }

    /// The number of values in an update of this round.
    #[getter]
    fn dimension(&self) -> u32 {
        self.0.round.task().parameters().dimension
    }

    /// Whether `device` is in the round's cohort, and far enough from its last round. Ask before training.
    fn is_selected(&self, py: Python<'_>, device: &Device) -> PyResult<bool> {
        let round = &self.0.round;
        let is_separated = py.detach(|| device.0.is_round_separated(round.task(), round.number()));
        Ok(is_separated.into_py_result()? && round.is_selected(device.get_device_id()))
    }

    /// Whether the round is paused until the trainer assigns its model. It accepts none until then.
    #[getter]
    fn is_awaiting_model(&self) -> bool {
        self.0.is_awaiting_model()
    }

    /// Whether the round admits updates that were trained on `model`. Ask before training.
    fn accepts_model(&self, model: Option<&Bound<'_, PyAny>>) -> PyResult<bool> {
        Ok(self.0.bind_model(resolve_model(model)?).is_ok())
    }

    fn __repr__(&self) -> String {
        let (number, seconds) = (self.round_number(), self.remaining_seconds());
        format!("<onesum.OpenRound round_number={number} remaining_seconds={seconds}>")
    }
}

/// A masked update that is tied to its round and ready for `Client.upload`.
#[pyclass(frozen, module = "onesum")]
pub(crate) struct PreparedUpload {
    pub inner: onesum_client::PreparedUpload,
    pub base_path: String,
    pub receipt_keys_header: (&'static str, String),
    pub last_receipt_header: Option<(&'static str, String)>,
    /// The device whose witness each send is checked against.
    pub device: Arc<DeviceFile>,
}

#[pymethods]
impl PreparedUpload {
    /// The only round that the upload can join.
    #[getter]
    fn round_number(&self) -> u64 {
        self.inner.ticket.round.0
    }

    /// The URL path of the upload's PUT request.
    #[getter]
    fn path(&self) -> String {
        format!("{}{}", self.base_path, self.inner.ticket.build_path())
    }

    /// The request's headers, apart from Content-Length.
    #[getter]
    fn headers(&self) -> Vec<(&'static str, String)> {
        let mut headers = self.inner.ticket.build_headers(0);
        headers.push(self.receipt_keys_header.clone());
        headers.extend(self.last_receipt_header.clone());
        headers
    }

    /// A copy of the request's body.
    #[getter]
    fn body(&self) -> &[u8] {
        &self.inner.body
    }

    /// Whether the update was scaled down to the task's `norm_bound`. Never send this to a server.
    #[getter]
    fn is_clipped(&self) -> bool {
        self.inner.is_clipped
    }

    /// Whether this is the zero update with noise, in place of tensors that may be in another round. Never
    /// send this to a server.
    #[getter]
    fn is_repeated(&self) -> bool {
        self.inner.is_repeated
    }
}

/// An aggregator's signed promise that an update is saved.
#[pyclass(frozen, eq, module = "onesum")]
pub(crate) struct Receipt {
    pub signed: onesum_protocol::Receipt,
    /// Whether the update was scaled down to the task's `norm_bound`. It is `None` unless `submit` or
    /// `upload` returned the receipt, and is not part of its bytes. Never send it to a server.
    #[pyo3(get)]
    pub is_clipped: Option<bool>,
    /// Whether the round has the zero update with noise, in place of tensors that may be in another round.
    /// It is `None` where `is_clipped` is. Never send it to a server.
    #[pyo3(get)]
    pub is_repeated: Option<bool>,
    /// The device that this process got the receipt for. It witnesses the round's result.
    pub device: Option<Arc<DeviceFile>>,
}

impl From<onesum_protocol::Receipt> for Receipt {
    fn from(signed: onesum_protocol::Receipt) -> Self {
        Self {
            signed,
            is_clipped: None,
            is_repeated: None,
            device: None,
        }
    }
}

impl PartialEq for Receipt {
    fn eq(&self, other: &Self) -> bool {
        self.signed == other.signed
    }
}

#[pymethods]
impl Receipt {
    /// Every call that takes a receipt checks its signature, so decoding does not.
    #[new]
    #[pyo3(signature = (data, is_clipped = None, is_repeated = None))]
    fn new(data: &[u8], is_clipped: Option<bool>, is_repeated: Option<bool>) -> PyResult<Self> {
        let receipt = onesum_protocol::Receipt::from_bytes(data);
        receipt
            .map(|signed| Self {
                is_clipped,
                is_repeated,
                ..signed.into()
            })
            .map_err(|error| VerificationError::new_err(error.to_string()))
    }

    /// The round that has the update.
    #[getter]
    fn round_number(&self) -> u64 {
        self.signed.statement.round.0
    }

    /// The member's pseudonym, in hexadecimal.
    #[getter]
    fn device_id(&self) -> String {
        self.signed.statement.device_id.to_string()
    }

    /// The contents of a receipt file, which `Receipt(data)` and `onesum verify` read.
    fn __bytes__(&self) -> Vec<u8> {
        self.signed.to_bytes()
    }

    fn __getnewargs__(&self) -> (Vec<u8>, Option<bool>, Option<bool>) {
        (self.__bytes__(), self.is_clipped, self.is_repeated)
    }

    fn __repr__(&self) -> String {
        let (number, device_id) = (self.round_number(), self.device_id());
        format!("<onesum.Receipt round_number={number} device_id={device_id}>")
    }
}
