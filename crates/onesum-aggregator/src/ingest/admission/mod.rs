//! Decides whether a new upload may start. One is refused if it would wait for this node: in a full
//! [`window`] after its last byte, or during [`congestion`] before it.
//!
//! An admitted upload is never slowed here. `journal/admission-window.md` has the measurements.

mod backlog;
mod congestion;
mod outage;
mod target;
mod window;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{DeviceId, RoundNumber};
use parking_lot::Mutex;

pub(crate) use self::backlog::ReplicaLoad;
use self::backlog::UploadId;
use self::congestion::CongestionProbe;
pub(crate) use self::congestion::Load;
pub(crate) use self::window::MIN_WINDOW_SIZE;
use self::window::Window;

pub(crate) struct Admission {
    window: Mutex<Window>,
    congestion: CongestionProbe,
    /// Those of the latest round with a failed upload.
    failed_devices: Mutex<(RoundNumber, HashSet<DeviceId>)>,
}

/// Keeps an upload in the window until it is dropped.
pub(crate) struct WindowGuard {
    admission: Arc<Admission>,
    id: UploadId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Overload {
    #[error("the aggregator has as many uploads as it can finish in time")]
    FullWindow,
    #[error("the aggregator's link or CPU is saturated")]
    Congestion,
}

impl Admission {
    pub fn new(upload_size: usize) -> Self {
        Self {
            window: Window::new(upload_size).into(),
            congestion: CongestionProbe::default(),
            failed_devices: (RoundNumber::FIRST, HashSet::new()).into(),
        }
    }

    /// Admits a new upload beside `upload_count` others. Drop the guard when its request has no
    /// more of the body. A device whose upload has failed gets none, or it could hold its share of the
    /// window with one bad upload after another.
    pub fn try_admit(
        self: &Arc<Self>,
        device_id: DeviceId,
        upload_count: usize,
    ) -> Result<Option<WindowGuard>, Overload> {
        if upload_count >= MIN_WINDOW_SIZE && !self.congestion.has_room(upload_count) {
            return Err(Overload::Congestion);
        }
        let has_failed = self.failed_devices.lock().1.contains(&device_id);
        let mut window = self.window.lock();
        if window.is_full() {
            return Err(Overload::FullWindow);
        }
        Ok((!has_failed).then(|| self.build_guard(window.add_arrival())))
    }

    /// Notes that a request with a valid entry ended without a complete body.
    pub fn record_failed_upload(&self, round: RoundNumber, device_id: DeviceId) {
        let mut failed_devices = self.failed_devices.lock();
        if round > failed_devices.0 {
            *failed_devices = (round, HashSet::new());
        }
        failed_devices.1.insert(device_id);
    }

    /// Adds an upload that has become complete, and may wait `commit_interval` for its commit to start.
    /// Drop the guard when it has its verdict.
    pub fn track_verdict(self: &Arc<Self>, commit_interval: Duration) -> WindowGuard {
        self.build_guard(self.window.lock().add_complete_upload(commit_interval))
    }

    /// Takes the time since the ledger last answered, before a validation ends. If that is silent too,
    /// the cause is more likely this node's link or CPU than an outage of the replicas.
    pub fn record_view_age(&self, view_age: Duration) {
        self.window.lock().record_view_age(view_age);
    }

    /// Takes the replicas' load, before a validation ends.
    pub fn record_replica_load(&self, load: ReplicaLoad) {
        self.window.lock().backlog.replica_load = load;
    }

    /// Returns when a device that is refused now, for any lack of room, should retry.
    pub fn schedule_retry(&self, max_delay: Duration) -> Duration {
        self.window.lock().schedule_retry(max_delay)
    }

    pub fn compute_window_size(&self) -> usize {
        self.window.lock().compute_size()
    }

    /// Probes for congestion with cheap requests to two independent peers. It never returns.
    pub async fn run_probe<F: Future, S: Future>(
        &self,
        ask_first_peer: impl Fn() -> F,
        ask_second_peer: impl Fn() -> S,
        measure_load: impl Fn() -> Load,
    ) -> ! {
        (self
            .congestion
            .run(ask_first_peer, ask_second_peer, measure_load))
        .await
    }

    fn build_guard(self: &Arc<Self>, id: UploadId) -> WindowGuard {
        WindowGuard {
            admission: Arc::clone(self),
            id,
        }
    }
}

impl WindowGuard {
    /// Notes that a complete upload's validation has ended, which takes `min_duration` at idle replicas.
    pub fn record_validation(&self, min_duration: Duration) {
        (self.admission.window.lock()).record_validation(self.id, min_duration);
    }

    /// Removes a complete upload whose round closed during its validation. It counts as no verdict.
    pub fn abandon_upload(&self) {
        self.admission.window.lock().abandon_upload(self.id);
    }
}

impl Drop for WindowGuard {
    fn drop(&mut self) {
        self.admission.window.lock().remove_upload(self.id);
    }
}

#[cfg(test)]
mod tests;
