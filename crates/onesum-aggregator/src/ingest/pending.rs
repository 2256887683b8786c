//! The complete uploads that await their verdict, by device. A retry waits for that verdict, and
//! so costs no second body or certification.

use std::collections::HashMap;
use std::sync::Arc;

use onesum_protocol::{DeviceId, Entry, Round, RoundNumber};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

type UploadKey = (RoundNumber, DeviceId);

#[derive(Default)]
pub(crate) struct PendingVerdicts(Mutex<HashMap<UploadKey, PendingVerdict>>);

#[derive(Clone)]
pub(crate) struct PendingVerdict {
    pub entry: Entry,
    pub upload_size: usize,
    /// Cancelled when the upload has a verdict or can get none.
    pub ended: CancellationToken,
}

/// Keeps an upload in [`PendingVerdicts`] until it is dropped.
pub(crate) struct PendingGuard {
    verdicts: Arc<PendingVerdicts>,
    key: UploadKey,
    ended: CancellationToken,
}

impl PendingVerdicts {
    /// Replaces any upload of the device that became complete concurrently.
    pub fn register_upload(self: &Arc<Self>, round: &Round, entry: Entry) -> PendingGuard {
        let (key, ended) = (
            (round.number(), entry.device_id()),
            CancellationToken::new(),
        );
        let verdict = PendingVerdict {
            entry,
            upload_size: round.upload_size(),
            ended: ended.clone(),
        };
        self.0.lock().insert(key, verdict);
        PendingGuard {
            verdicts: Arc::clone(self),
            key,
            ended,
        }
    }

    pub fn find_upload(&self, round: RoundNumber, device_id: DeviceId) -> Option<PendingVerdict> {
        self.0.lock().get(&(round, device_id)).cloned()
    }

    pub fn count_uploads(&self) -> usize {
        self.0.lock().len()
    }
}

impl Drop for PendingGuard {
    fn drop(&mut self) {
        let mut verdicts = self.verdicts.0.lock();
        self.ended.cancel();
        // A replacement that has not ended stays.
        if (verdicts.get(&self.key)).is_some_and(|verdict| verdict.ended.is_cancelled()) {
            verdicts.remove(&self.key);
        }
    }
}
