//! Holds each body until it is complete and committed, within a fixed budget.
//!
//! An upload is admitted only with a slot, which guarantees room for all of it. Memory and spill
//! space are then taken as bytes arrive. So slow uploads cost little memory, and half-finished
//! uploads cannot deadlock. A broken upload's prefix stays for a while, so that it can resume.
//!
//! While uploads are being refused, one that is too slow to finish in any round loses its slot.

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
use pool::ChunkPool;
use upload::OpenUpload;
pub(crate) use upload::UploadWriter;

use crate::StagingConfig;
use crate::error::Result;

/// An upload that receives nothing for this long loses its prefix and its slot.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The idle timeout while other uploads are being turned away.
const CONTENDED_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// An upload is too slow if its mean rate would take more than this many rounds.
const MAX_UPLOAD_ROUND_COUNT: u32 = 2;

/// The share of a round for which the device of such an upload is refused. It would otherwise take
/// its slot back at once.
const SUSPENSION_ROUND_SHARE: f64 = 0.25;

type UploadKey = (RoundNumber, DeviceId);

pub(crate) struct Staging {
    pool: Arc<ChunkPool>,
    round_duration: Duration,
    uploads: Mutex<HashMap<UploadKey, Arc<OpenUpload>>>,
    /// Locked after `uploads`.
    suspended_until: Mutex<HashMap<UploadKey, Instant>>,
    has_refused_since_sweep: AtomicBool,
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
            uploads: Mutex::default(),
            suspended_until: Mutex::default(),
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
        self.find_or_admit(round, entry, offset)?
            .open_writer(offset)
            .await
    }

    /// Counts the bytes held for a device, and only those of `entry` if one is given.
    pub fn count_received_bytes(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
        entry: Option<&Entry>,
    ) -> usize {
        let uploads = self.uploads.lock();
        let upload = uploads
            .get(&(round, device_id))
            .filter(|upload| entry.is_none_or(|entry| upload.entry() == entry));
        upload.map_or(0, |upload| upload.count_received_bytes())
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
        let is_obsolete = |key: &UploadKey, upload: &mut Arc<OpenUpload>| {
            if key.0 < open_round || upload.is_finished() {
                return true;
            }
            if is_contended && self.is_too_slow(upload) {
                let suspension = self.round_duration.mul_f64(SUSPENSION_ROUND_SHARE);
                self.suspended_until.lock().insert(*key, now + suspension);
                return true;
            }
            upload.measure_idle_time() >= idle_timeout
        };
        let evicted: Vec<_> = self.uploads.lock().extract_if(is_obsolete).collect();
        self.suspended_until.lock().retain(|_, until| *until > now);
        for (_, upload) in evicted {
            upload.evict();
        }
    }

    fn is_too_slow(&self, upload: &OpenUpload) -> bool {
        let age = upload.admitted_at().elapsed();
        let expected_share = age.div_duration_f64(self.round_duration * MAX_UPLOAD_ROUND_COUNT);
        let received_share = upload.count_received_bytes() as f64 / self.pool.upload_size() as f64;
        age >= CONTENDED_IDLE_TIMEOUT && received_share < expected_share
    }

    fn find_or_admit(
        &self,
        round: RoundNumber,
        entry: &Entry,
        offset: usize,
    ) -> Result<Arc<OpenUpload>, StagingError> {
        let key = (round, entry.device_id());
        let mut uploads = self.uploads.lock();
        if let Some(upload) = uploads
            .get(&key)
            .filter(|upload| upload.entry() == entry && !upload.is_finished())
        {
            return Ok(Arc::clone(upload));
        }
        if offset > 0 {
            return Err(StagingError::WrongOffset { received_bytes: 0 });
        }
        if self.suspended_until.lock().contains_key(&key) {
            return Err(StagingError::Overloaded);
        }
        let mut admitted_at = Instant::now();
        if let Some(replaced) = uploads.remove(&key) {
            replaced.supersede();
            // Otherwise a device could hide its rate behind a new entry every few seconds.
            if !replaced.is_finished() {
                admitted_at = replaced.admitted_at();
            }
        }
        let Some(slot) = self.pool.try_acquire_slot() else {
            self.has_refused_since_sweep.store(true, Relaxed);
            return Err(StagingError::Overloaded);
        };
        Ok(Arc::clone(uploads.entry(key).or_insert(Arc::new(
            OpenUpload::new(*entry, slot, admitted_at),
        ))))
    }
}
