//! The rule that a device never counts towards the wait of a rebooted service that has lost its receipt.
//!
//! The device keeps its latest receipt, and sends it with each request that counts. A revert that loses an
//! earlier receipt loses that one too.

use onesum_protocol::api::{LAST_RECEIPT_HEADER, encode_base64};
use onesum_protocol::{Receipt, Task};

use crate::{ClientError, DeviceStore, RollbackError};

/// Returns the header for each upload and confirmation, if the device has a receipt of `task`.
pub fn load_receipt_header(
    store: &dyn DeviceStore,
    task: &Task,
) -> Result<Option<(&'static str, String)>, ClientError> {
    let receipt = store.load_last_receipt(task)?;
    Ok(receipt.map(|receipt| (LAST_RECEIPT_HEADER, encode_base64(&receipt))))
}

/// Records the verified `receipt`, if it is the device's. A failure is ignored, since an error would hide
/// that the update is saved.
pub fn keep_receipt(store: &dyn DeviceStore, task: &Task, receipt: &Receipt) {
    if receipt.statement.device_id == store.device().id() {
        let _ = store.record_receipt(task, receipt);
    }
}

impl RollbackError {
    /// Whether the request with [`Self::select_evidence`] needs [`load_receipt_header`]. A round has its
    /// descriptor before it opens, so only a receipt proves that it has.
    pub fn needs_receipt(&self) -> bool {
        matches!(self, Self::LaterRoundOpened { .. })
    }
}
