//! The uploads in progress, by device: which get a slot, and which lose it.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onesum_protocol::{DeviceId, Entry, Round, RoundNumber, Task};
use onesum_state::ledger::{LedgerView, RoundLog};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::body::PartialBody;
use super::error::{EvictionCause, StagingError};
use super::pace::Pace;
use super::pool::{ChunkPool, Slot, Usage};
use super::spill::SpillFile;
use super::upload::{OpenUpload, UploadRequest, UploadWriter};
use super::waiting::{UploadKey, WaitingDevices};
use crate::error::Result;
use crate::staging_quotas::{StagingBudget, StagingQuota};

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// An upload that receives nothing for this long loses its prefix and its slot.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The minimum rate sends a whole body in this many rounds.
const MAX_UPLOAD_ROUND_COUNT: u32 = 2;

/// While slots are contended, an upload that is this far behind the minimum rate loses its slot.
const MAX_CONTENDED_LAG: Duration = Duration::from_secs(5);

/// Slots are contended after a refusal, and once fewer than one in this many are free. That is room
/// for the uploads that arrive until the next sweep, so none is refused for one that has stalled.
const CONTENDED_FREE_DIVISOR: usize = 8;

/// A suspended device gets a slot only if one in this many stays free.
const SPARE_FREE_DIVISOR: usize = 4;

pub(crate) struct Staging {
    pub(super) pool: Arc<ChunkPool>,
    /// It follows the cluster map, and is set before the first upload.
    round_duration: Mutex<Duration>,
    devices: Mutex<HashMap<UploadKey, DeviceState>>,
    /// Locked after `devices`.
    waiting: Mutex<WaitingDevices>,
    has_refused_since_sweep: AtomicBool,
}

enum DeviceState {
    Uploading(Arc<OpenUpload>),
    /// Its upload was too slow. It would otherwise take its slot back at once, and again after any
    /// timeout, so this lasts until the round closes. See `journal/slow-uploads.md`.
    Suspended,
}

impl Staging {
    /// Fails unless `budget` has room for one upload of `task`, and for `reserved_bytes`.
    pub fn new(
        spill_file: Arc<SpillFile>,
        budget: &Arc<StagingBudget>,
        reserved_bytes: u64,
        task: &Task,
    ) -> Result<Self> {
        let pool = Arc::new(ChunkPool::new(spill_file, budget, reserved_bytes, task)?);
        Ok(Self {
            pool,
            round_duration: Mutex::default(),
            devices: Mutex::default(),
            waiting: Mutex::default(),
            has_refused_since_sweep: false.into(),
        })
    }

    pub fn get_quota(&self) -> &StagingQuota {
        &self.pool.quota
    }

    /// The most uploads that can be open or queued at once.
    pub fn slot_count(&self) -> usize {
        self.pool.slot_count()
    }

    pub fn measure_usage(&self) -> Usage {
        self.pool.measure_usage()
    }

    #[cfg(test)]
    pub fn corrupt_spill_file(&self) {
        self.pool.spill_file.corrupt_chunks();
    }

    /// Starts or resumes the upload of `entry` at byte `offset`. A device has one upload per round
    /// here, so its earlier request, if any, fails with [`StagingError::Superseded`].
    pub async fn open_writer(
        &self,
        round: &Round,
        entry: &Entry,
        offset: usize,
    ) -> Result<UploadWriter, StagingError> {
        self.start_request(round, entry, offset)?
            .open_writer()
            .await
    }

    /// Whether the device has a slot, in which its next request would continue.
    pub fn has_open_upload(&self, round: RoundNumber, device_id: DeviceId) -> bool {
        let devices = self.devices.lock();
        matches!(devices.get(&(round, device_id)), Some(DeviceState::Uploading(upload)) if !upload.is_finished())
    }

    /// Whether the device is among the next to get a slot, provided that it returns within seconds.
    pub fn is_next_for_slot(&self, round: RoundNumber, device_id: DeviceId) -> bool {
        self.waiting.lock().is_at_front((round, device_id))
    }

    /// Makes the next sweep evict the uploads that are too slow.
    pub fn record_refusal(&self) {
        self.has_refused_since_sweep.store(true, Relaxed);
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

    /// Sets the duration from which the minimum rate of each later upload follows.
    pub fn set_round_duration(&self, duration: Duration) {
        *self.round_duration.lock() = duration;
    }

    /// Sweeps periodically, and as soon as `view` shows that a round has closed. It never returns.
    pub async fn run_sweeper(&self, view: &LedgerView) -> Result<()> {
        let mut swept_round = RoundNumber::FIRST;
        loop {
            let head = view.wait_for(|_| true).await;
            let open_round = head.open_round();
            self.set_round_duration(head.get_round_duration());
            if let Ok(log) = view.get_log(open_round) {
                self.evict_decided_uploads(&log);
            }
            self.sweep(open_round);
            if std::mem::replace(&mut swept_round, open_round) != open_round {
                self.pool.release_unused_memory();
            }
            self.pool.release_contended_memory();
            let close = view.wait_for(|head| head.open_round() > open_round);
            let _ = timeout(SWEEP_INTERVAL, close).await;
        }
    }

    /// Removes the uploads of the devices that have a verdict in `log`, which another node may have given.
    fn evict_decided_uploads(&self, log: &RoundLog) {
        self.devices.lock().retain(|&(round, device_id), state| {
            let is_decided = round == log.round() && log.has_verdict(device_id);
            if is_decided && let DeviceState::Uploading(upload) = state {
                upload.evict(EvictionCause::Decided);
            }
            !is_decided
        });
    }

    /// Removes the uploads that are finished, idle, too slow, or of a round before `open_round`.
    pub fn sweep(&self, open_round: RoundNumber) {
        let is_contended = self.has_refused_since_sweep.swap(false, Relaxed)
            || self.count_free_slots() < self.slot_count() / CONTENDED_FREE_DIVISOR;
        self.waiting.lock().remove_expired(open_round);
        self.devices.lock().retain(|&(round, _), state| {
            let upload = match state {
                DeviceState::Uploading(upload) if upload.is_finished() => return false,
                DeviceState::Uploading(upload) => upload,
                DeviceState::Suspended => return round >= open_round,
            };
            let cause = (round < open_round).then_some(EvictionCause::RoundClosed);
            let Some(cause) = cause.or_else(|| check_progress(upload, is_contended)) else {
                return true;
            };
            upload.evict(cause);
            let is_suspended = matches!(cause, EvictionCause::TooSlow(_));
            if is_suspended {
                *state = DeviceState::Suspended;
            }
            is_suspended
        });
    }

    fn start_pace(&self, round: &Round) -> Pace {
        let max_duration = *self.round_duration.lock() * MAX_UPLOAD_ROUND_COUNT;
        Pace::new(round.upload_size() as f64 / max_duration.as_secs_f64())
    }

    /// The request starts under the lock of `devices`, so a sweep that removes its upload ends it.
    pub(super) fn start_request(
        &self,
        round: &Round,
        entry: &Entry,
        offset: usize,
    ) -> Result<UploadRequest, StagingError> {
        let key = (round.number(), entry.device_id());
        let mut devices = self.devices.lock();
        let upload = match devices.get(&key) {
            Some(DeviceState::Uploading(upload))
                if upload.entry() == entry && !upload.is_finished() =>
            {
                return upload.start_request(offset);
            }
            Some(DeviceState::Suspended)
                if self.count_free_slots() <= self.slot_count().div_ceil(SPARE_FREE_DIVISOR) =>
            {
                return Err(StagingError::Suspended);
            }
            // A client that cannot stop a body after an early reply first sends only the last byte.
            _ if offset > 0 && !self.has_free_slot_for(key) => return Err(self.refuse_slot(key)),
            _ if offset > 0 => return Err(StagingError::WrongOffset { received_bytes: 0 }),
            Some(DeviceState::Uploading(upload)) if !upload.is_finished() => {
                upload.replace_entry(*entry)
            }
            _ => {
                let body = PartialBody::new(self.acquire_slot(key)?, round.upload_size());
                OpenUpload::new(*entry, body, self.start_pace(round))
            }
        };
        let upload = Arc::new(upload);
        devices.insert(key, DeviceState::Uploading(Arc::clone(&upload)));
        upload.start_request(offset)
    }

    fn count_free_slots(&self) -> usize {
        (self.slot_count()).saturating_sub(self.measure_usage().slot_count)
    }

    fn has_free_slot_for(&self, key: UploadKey) -> bool {
        self.count_free_slots() > self.waiting.lock().count_reservations_before(key)
    }

    fn acquire_slot(&self, key: UploadKey) -> Result<Slot, StagingError> {
        let slot = (self.has_free_slot_for(key)).then(|| self.pool.try_acquire_slot());
        let slot = slot.flatten().ok_or_else(|| self.refuse_slot(key))?;
        self.waiting.lock().record_admission(key);
        Ok(slot)
    }

    fn refuse_slot(&self, key: UploadKey) -> StagingError {
        self.record_refusal();
        self.waiting.lock().record_refusal(key, self.slot_count());
        StagingError::Overloaded
    }
}

/// Returns why `upload` is too slow to keep its slot, if it is.
fn check_progress(upload: &OpenUpload, is_contended: bool) -> Option<EvictionCause> {
    if is_contended && upload.measure_lag() >= MAX_CONTENDED_LAG {
        return Some(EvictionCause::TooSlow(MAX_CONTENDED_LAG));
    }
    (upload.measure_idle_time() >= IDLE_TIMEOUT).then_some(EvictionCause::Idle(IDLE_TIMEOUT))
}
