//! Tells the round clock that this node kept a device out through no fault of the device.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Default)]
pub(crate) struct UploadLosses(AtomicBool);

impl UploadLosses {
    /// Notes that an upload was refused as overloaded, or that its body was lost in staging.
    pub fn record_loss(&self) {
        self.0.store(true, Relaxed);
    }

    /// Returns whether there was a loss since the last call.
    pub fn take_loss(&self) -> bool {
        self.0.swap(false, Relaxed)
    }
}
