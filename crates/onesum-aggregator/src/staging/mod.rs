//! Holds each body until it is complete and committed, within a fixed budget.
//!
//! An upload is admitted only with a slot, which guarantees room for all of it. Memory and spill
//! space are then taken as bytes arrive. So slow uploads cost little memory, and half-finished
//! uploads cannot deadlock. A broken upload's prefix stays for a while, so that it can resume.
//!
//! While uploads are being refused, one that is too slow to finish in any round loses its slot. Its
//! device is then suspended: it gets a slot only if that leaves half of all slots free.

mod body;
mod pool;
mod spill;
mod upload;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onesum_protocol::{DeviceId, Entry, RoundNumber};
use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) use body::StagedBody;
pub(crate) use pool::CHUNK_SIZE;
use pool::{ChunkPool, Slot};
pub(crate) use upload::UploadWriter;
use upload::{OpenUpload, UploadRequest};

use crate::StagingConfig;
use crate::error::Result;

/// An upload that receives nothing for this long loses its prefix and its slot.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The idle timeout while other uploads are being turned away.
const CONTENDED_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// An upload is too slow if its mean rate would take more than this many rounds.
const MAX_UPLOAD_ROUND_COUNT: u32 = 2;

/// The share of a round for which the device of such an upload is suspended. It would otherwise
/// take its slot back at once.
const SUSPENSION_ROUND_SHARE: f64 = 0.25;

type UploadKey = (RoundNumber, DeviceId);

pub(crate) struct Staging {
    pool: Arc<ChunkPool>,
    round_duration: Duration,
    devices: Mutex<HashMap<UploadKey, DeviceState>>,
    has_refused_since_sweep: AtomicBool,
}

enum DeviceState {
    Uploading(Arc<OpenUpload>),
    Suspended { until: Instant },
}

/// Why a body was not staged.
#[derive(Debug, thiserror::Error)]
pub(crate) enum StagingError {
    #[error("the aggregator's staging budget is used up")]
    Overloaded,
    #[error("the aggregator holds only the first {received_bytes} bytes of this upload")]
    WrongOffset { received_bytes: usize },
    #[error("the body stopped after {received_bytes} bytes")]
    Incomplete { received_bytes: usize },
    #[error("a later request for this device replaced this one")]
    Superseded,
    #[error("the upload was silent for too long or too slow, or its round closed")]
    Evicted,
    #[error("the body does not have the BLAKE3 digest that the entry names")]
    WrongDigest,
    #[error("the aggregator cannot write to its spill file: {0}")]
    Spill(#[from] std::io::Error),
}

impl Staging {
    pub fn new(
        config: &StagingConfig,
        upload_size: usize,
        round_duration: Duration,
    ) -> Result<Self> {
        let pool = Arc::new(ChunkPool::new(config, upload_size)?);
        Ok(Self {
            pool,
            round_duration,
            devices: Mutex::default(),
            has_refused_since_sweep: false.into(),
        })
    }

    /// The most uploads that can be open or queued at once.
    pub fn slot_count(&self) -> usize {
        self.pool.slot_count()
    }

    pub fn measure_usage(&self) -> pool::Usage {
        self.pool.measure_usage()
    }

    /// Starts or resumes the upload of `entry` at byte `offset`. A device has one upload per round
    /// here, so its earlier request, if any, fails with [`StagingError::Superseded`].
    pub async fn open_writer(
        &self,
        round: RoundNumber,
        entry: &Entry,
        offset: usize,
    ) -> Result<UploadWriter, StagingError> {
        self.start_request(round, entry, offset)?
            .open_writer()
            .await
    }

    /// Counts the bytes held for a device, and only those of `entry` if one is given.
    pub fn count_received_bytes(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
        entry: Option<&Entry>,
    ) -> usize {
        match self.devices.lock().get(&(round, device_id)) {
            Some(DeviceState::Uploading(upload))
                if entry.is_none_or(|entry| upload.entry() == entry) =>
            {
                upload.count_received_bytes()
            }
            _ => 0,
        }
    }

    /// Evicts the uploads that are finished, idle, too slow, or of a round before `open_round`.
    pub fn sweep(&self, open_round: RoundNumber) {
        let is_contended = self.has_refused_since_sweep.swap(false, Relaxed);
        let idle_timeout = if is_contended {
            CONTENDED_IDLE_TIMEOUT
        } else {
            IDLE_TIMEOUT
        };
        let now = Instant::now();
        self.devices.lock().retain(|&(round, _), state| {
            let upload = match state {
                DeviceState::Uploading(upload) => upload,
                DeviceState::Suspended { until } => return *until > now,
            };
            let is_obsolete = round < open_round || upload.is_finished();
            let is_too_slow = !is_obsolete && is_contended && self.is_too_slow(upload);
            if !is_obsolete && !is_too_slow && upload.measure_idle_time() < idle_timeout {
                return true;
            }
            upload.evict();
            if is_too_slow {
                let until = now + self.round_duration.mul_f64(SUSPENSION_ROUND_SHARE);
                *state = DeviceState::Suspended { until };
            }
            is_too_slow
        });
    }

    fn is_too_slow(&self, upload: &OpenUpload) -> bool {
        let (age, total_bytes) = upload.measure_slot_use();
        let expected_share = age.div_duration_f64(self.round_duration * MAX_UPLOAD_ROUND_COUNT);
        let received_share = total_bytes as f64 / self.pool.upload_size() as f64;
        age >= CONTENDED_IDLE_TIMEOUT && received_share < expected_share
    }

    /// The request starts under the lock of `devices`, so a sweep that removes its upload ends it.
    fn start_request(
        &self,
        round: RoundNumber,
        entry: &Entry,
        offset: usize,
    ) -> Result<UploadRequest, StagingError> {
        let key = (round, entry.device_id());
        let mut devices = self.devices.lock();
        let upload = match devices.get(&key) {
            Some(DeviceState::Uploading(upload))
                if upload.entry() == entry && !upload.is_finished() =>
            {
                return upload.start_request(offset);
            }
            _ if offset > 0 => return Err(StagingError::WrongOffset { received_bytes: 0 }),
            Some(DeviceState::Uploading(upload)) if !upload.is_finished() => {
                upload.replace_entry(*entry)
            }
            Some(DeviceState::Suspended { .. }) if !self.has_spare_slot() => {
                return Err(StagingError::Overloaded);
            }
            _ => OpenUpload::new(*entry, self.acquire_slot()?),
        };
        let upload = Arc::new(upload);
        devices.insert(key, DeviceState::Uploading(Arc::clone(&upload)));
        upload.start_request(offset)
    }

    /// Whether one more upload would leave half of the slots free.
    fn has_spare_slot(&self) -> bool {
        self.measure_usage().slot_count < self.slot_count() / 2
    }

    fn acquire_slot(&self) -> Result<Slot, StagingError> {
        self.pool.try_acquire_slot().ok_or_else(|| {
            self.has_refused_since_sweep.store(true, Relaxed);
            StagingError::Overloaded
        })
    }
}
