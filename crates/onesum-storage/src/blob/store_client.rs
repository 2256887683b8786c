//! The client of one store, with timeouts, digest checks and its recent health.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, RwLock, Semaphore};
use tokio::time::Instant;

use super::health::HealthKey;
use super::hedge::MIN_HEDGE_DELAY;
use super::name::{compute_digest, is_internal_blob};
use super::silence::SilenceTracker;
use super::{Backend, BackendError, BackendFailure, BlobName, MAX_BLOB_SIZE};
use crate::{StoreId, Zone};

/// Bounds a call, before the allowance for its content.
pub(super) const BASE_TIMEOUT: Duration = Duration::from_secs(10);
/// The slowest transfer that does not time out, in bytes per second.
const MIN_TRANSFER_RATE: u64 = 4 << 20;
/// The same for a command's write to a store that still answers. The command may run outside the data centre,
/// where all its writes share one slow link.
const MIN_COMMAND_WRITE_RATE: u64 = 16 << 10;
/// Bounds a listing, which may take many pages.
const LIST_TIMEOUT: Duration = Duration::from_secs(60);
/// For this time, a store that failed or was slow is tried last, and a slow one is not waited for.
/// One that fails promptly is waited for, since a full store must still list and delete.
const DEGRADED_DURATION: Duration = Duration::from_secs(5);
/// Bounds the content that calls retain after their caller has returned, in MiB. A call counts as
/// at least 1 MiB and at most the whole budget.
const BACKGROUND_BUDGET_MIB: u32 = 64;

pub(super) struct StoreClient {
    pub id: StoreId,
    /// The store's address.
    pub name: String,
    pub zone: Zone,
    backend: Arc<dyn Backend>,
    pub health_key: Mutex<HealthKey>,
    failing_until: Mutex<Instant>,
    slow_until: Mutex<Instant>,
    /// Whether no call has succeeded since the store was slow. It is tried last meanwhile, so that only
    /// the health checks wait for a store that is gone.
    is_unresponsive: AtomicBool,
    /// The latest failure of a write other than the health check's.
    write_error: Mutex<Option<BackendError>>,
    pub background_budget: Arc<Semaphore>,
    pub silence: SilenceTracker,
    /// Each write in flight holds its blob's lock for reading.
    write_locks: Mutex<HashMap<BlobName, Weak<RwLock<()>>>>,
}

impl StoreClient {
    pub fn new(id: StoreId, name: String, zone: Zone, backend: Arc<dyn Backend>) -> Self {
        Self {
            id,
            name,
            zone,
            backend,
            health_key: Mutex::default(),
            failing_until: Mutex::new(Instant::now()),
            slow_until: Mutex::new(Instant::now()),
            is_unresponsive: AtomicBool::default(),
            write_error: Mutex::default(),
            background_budget: Arc::new(Semaphore::new(BACKGROUND_BUDGET_MIB as usize)),
            silence: SilenceTracker::default(),
            write_locks: Mutex::default(),
        }
    }

    /// Returns the write of one copy. It counts as in flight from this call, not from its first
    /// poll, so that a later delete cannot overtake it.
    pub fn put(
        self: Arc<Self>,
        name: BlobName,
        content: Bytes,
    ) -> impl Future<Output = Result<(), BackendError>> + use<> {
        let lock = {
            let mut locks = self.write_locks.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let entry = locks.entry(name.clone()).or_default();
            let lock = entry.upgrade().unwrap_or_default();
            *entry = Arc::downgrade(&lock);
            lock
        };
        // This fails only if a delete of the same blob is concurrent, and then either order is valid.
        let guard = lock.try_read_owned().ok();
        async move {
            let _guard = guard;
            let timeout = get_transfer_timeout(content.len());
            let allowance = Duration::from_secs(content.len() as u64 / MIN_COMMAND_WRITE_RATE);
            let write = self.backend.put(&name, content);
            let result = if self.silence.is_enabled.load(Relaxed) {
                let call = async {
                    tokio::select! {
                        biased;
                        result = write => result,
                        error = self.wait_for_silence(&name.directory, timeout) => Err(error),
                    }
                };
                self.run_call(BASE_TIMEOUT + allowance, call).await
            } else {
                self.run_call(timeout, write).await
            };
            if result.is_err() && !is_internal_blob(&name) {
                *self.write_error.lock() = result.clone().err();
            }
            result
        }
    }

    pub fn take_write_error(&self) -> Option<BackendError> {
        self.write_error.lock().take()
    }

    /// Returns the content of this store's copy if it matches the digest in `name`.
    pub async fn get(self: Arc<Self>, name: BlobName) -> Result<Bytes, BackendError> {
        self.silence.check_read()?;
        // The size is unknown. Network backends detect a stalled transfer much sooner.
        let timeout = get_transfer_timeout(MAX_BLOB_SIZE);
        let content = self.run_call(timeout, self.backend.get(&name)).await?;
        if compute_digest(&content).await != name.digest {
            tracing::warn!(backend = self.name, blob = %name, "found a corrupt copy");
            return Err(BackendError::Corrupt);
        }
        Ok(content)
    }

    /// Returns all of `range` of this store's copy. A copy that is too short is corrupt.
    pub async fn get_range(
        self: Arc<Self>,
        name: BlobName,
        range: Range<usize>,
    ) -> Result<Bytes, BackendError> {
        self.silence.check_read()?;
        let size = range.len();
        let read = self.backend.get_range(&name, range);
        let content = self.run_call(get_transfer_timeout(size), read).await?;
        (content.len() == size)
            .then_some(content)
            .ok_or(BackendError::Corrupt)
    }

    /// Succeeds if this store has a copy of `name`, whose directory should hold few other blobs.
    pub async fn check_copy(self: Arc<Self>, name: BlobName) -> Result<(), BackendError> {
        let names = self.list_small_directory(&name.directory).await?;
        (names.contains(&name).then_some(())).ok_or(BackendError::Missing)
    }

    /// Like [`Self::list`], with the timeout of a single request.
    pub async fn list_small_directory(
        &self,
        directory: &str,
    ) -> Result<Vec<BlobName>, BackendError> {
        self.silence.check_read()?;
        self.run_call(BASE_TIMEOUT, self.backend.list(directory))
            .await
    }

    pub async fn list(self: Arc<Self>, directory: String) -> Result<Vec<BlobName>, BackendError> {
        self.silence.check_read()?;
        self.run_call(LIST_TIMEOUT, self.backend.list(&directory))
            .await
    }

    /// Deletes the copy after this process's writes of it, which would otherwise recreate it.
    pub async fn delete(self: Arc<Self>, name: BlobName) -> Result<(), BackendError> {
        let call = async {
            if let Some(lock) = self.get_write_lock(&name) {
                drop(lock.write().await);
            }
            self.backend.delete(&name).await
        };
        self.run_call(BASE_TIMEOUT, call).await
    }

    /// Returns whether this process has a write of `name` in flight.
    pub fn is_writing(&self, name: &BlobName) -> bool {
        self.get_write_lock(name).is_some()
    }

    pub fn is_degraded(&self) -> bool {
        self.is_slow() || self.is_failing() || self.is_unresponsive.load(Relaxed)
    }

    pub fn is_failing(&self) -> bool {
        Instant::now() < *self.failing_until.lock()
    }

    pub fn is_slow(&self) -> bool {
        Instant::now() < *self.slow_until.lock()
    }

    pub fn mark_slow(&self) {
        *self.slow_until.lock() = Instant::now() + DEGRADED_DURATION;
        self.is_unresponsive.store(true, Relaxed);
    }

    /// Reserves the budget for a background call that retains `content_size` bytes.
    pub fn reserve_background(&self, content_size: usize) -> Option<OwnedSemaphorePermit> {
        let size_mib = content_size
            .div_ceil(1 << 20)
            .clamp(1, BACKGROUND_BUDGET_MIB as usize);
        let budget = self.background_budget.clone();
        budget.try_acquire_many_owned(size_mib as u32).ok()
    }

    pub fn describe_failure(&self, error: BackendError) -> BackendFailure {
        let (id, name) = (self.id, self.name.clone());
        BackendFailure { id, name, error }
    }

    /// Lists `directory` after each `interval`, and returns the error of the first listing that fails.
    async fn wait_for_silence(&self, directory: &str, interval: Duration) -> BackendError {
        loop {
            tokio::time::sleep(interval).await;
            if let Err(error) = apply_timeout(BASE_TIMEOUT, self.backend.list(directory)).await {
                return error;
            }
        }
    }

    fn get_write_lock(&self, name: &BlobName) -> Option<Arc<RwLock<()>>> {
        self.write_locks.lock().get(name)?.upgrade()
    }

    async fn run_call<T>(
        &self,
        timeout: Duration,
        call: impl Future<Output = Result<T, BackendError>>,
    ) -> Result<T, BackendError> {
        let start_time = Instant::now();
        let result = apply_timeout(timeout, call).await;
        let failure = (result.as_ref().err()).filter(|error| !error.is_absent_copy());
        self.silence.record_call(failure, start_time.elapsed());
        if let Some(error) = failure {
            if !self.is_slow() && !self.is_failing() {
                let error = self.describe_failure(error.clone());
                tracing::warn!(backend = self.name, %error, "blob backend failed");
            }
            *self.failing_until.lock() = Instant::now() + DEGRADED_DURATION;
            if start_time.elapsed() >= MIN_HEDGE_DELAY {
                self.mark_slow();
            }
        } else {
            self.is_unresponsive.store(false, Relaxed);
        }
        result
    }
}

pub(super) async fn apply_timeout<T>(
    timeout: Duration,
    call: impl Future<Output = Result<T, BackendError>>,
) -> Result<T, BackendError> {
    let result = tokio::time::timeout(timeout, call).await;
    result.unwrap_or(Err(BackendError::Timeout(timeout)))
}

/// Returns the time allowed for storing or fetching `content_size` bytes.
pub(super) fn get_transfer_timeout(content_size: usize) -> Duration {
    BASE_TIMEOUT + Duration::from_secs(content_size as u64 / MIN_TRANSFER_RATE)
}
