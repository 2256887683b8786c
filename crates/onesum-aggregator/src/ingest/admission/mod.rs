//! Decides whether a new upload may start. One is refused if it would wait for this node: in a full
//! [`window`] after its last byte, or during [`congestion`] before it.
//!
//! Both limits are the node's, and each task has its part of them in [`shares`].
//!
//! An admitted upload is never slowed here. `journal/admission-window.md` has the measurements.

mod backlog;
mod congestion;
mod outage;
mod shares;
mod target;
mod window;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{DeviceId, RoundNumber};
use parking_lot::{Mutex, MutexGuard};

pub(crate) use self::backlog::ReplicaLoad;
use self::backlog::UploadId;
use self::congestion::CongestionProbe;
pub(crate) use self::congestion::Load;
pub(crate) use self::shares::MIN_WINDOW_SIZE;
use self::shares::ShareId;
use self::window::Window;

/// The limits that all tasks of a node share.
pub(crate) struct NodeAdmission {
    window: Mutex<Window>,
    congestion: CongestionProbe,
}

/// One task's access to a [`NodeAdmission`].
pub(crate) struct Admission {
    node: Arc<NodeAdmission>,
    share_id: ShareId,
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

impl NodeAdmission {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            window: Window::new().into(),
            congestion: CongestionProbe::default(),
        })
    }

    pub fn add_task(self: &Arc<Self>, upload_size: usize) -> Arc<Admission> {
        Arc::new(Admission {
            node: Arc::clone(self),
            share_id: self.window.lock().shares.add_share(upload_size),
            failed_devices: (RoundNumber::FIRST, HashSet::new()).into(),
        })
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
}

impl Admission {
    /// Returns why [`Self::try_admit`] would fail now.
    pub fn check_room(&self, upload_count: usize) -> Result<(), Overload> {
        self.lock_window_with_room(upload_count).map(drop)
    }

    /// Admits a new upload beside `upload_count` others. Drop the guard when its request has no
    /// more of the body. A device whose upload has failed gets none, or it could hold its share of the
    /// window with one bad upload after another.
    pub fn try_admit(
        self: &Arc<Self>,
        device_id: DeviceId,
        upload_count: usize,
    ) -> Result<Option<WindowGuard>, Overload> {
        let has_failed = self.failed_devices.lock().1.contains(&device_id);
        let mut window = self.lock_window_with_room(upload_count)?;
        Ok((!has_failed).then(|| self.build_guard(window.add_arrival(self.share_id))))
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
        self.build_guard(
            self.lock_window()
                .add_complete_upload(self.share_id, commit_interval),
        )
    }

    /// Takes the time since the ledger last answered, before a validation ends. If that is silent too,
    /// the cause is more likely this node's link or CPU than an outage of the replicas.
    pub fn record_view_age(&self, view_age: Duration) {
        self.lock_window().record_view_age(view_age);
    }

    /// Takes the replicas' load, before a validation ends.
    pub fn record_replica_load(&self, load: ReplicaLoad) {
        self.lock_window().backlog.replica_load = load;
    }

    /// Returns when a device that is refused now, for any lack of room, should retry.
    pub fn schedule_retry(&self, max_delay: Duration) -> Duration {
        self.lock_window().schedule_retry(self.share_id, max_delay)
    }

    pub fn compute_window_size(&self) -> usize {
        self.lock_window().compute_size(self.share_id)
    }

    fn lock_window(&self) -> MutexGuard<'_, Window> {
        self.node.window.lock()
    }

    fn lock_window_with_room(
        &self,
        upload_count: usize,
    ) -> Result<MutexGuard<'_, Window>, Overload> {
        if upload_count >= MIN_WINDOW_SIZE && !self.node.congestion.has_room(upload_count) {
            return Err(Overload::Congestion);
        }
        let mut window = self.lock_window();
        (window.has_room(self.share_id).then_some(window)).ok_or(Overload::FullWindow)
    }

    fn build_guard(self: &Arc<Self>, id: UploadId) -> WindowGuard {
        WindowGuard {
            admission: Arc::clone(self),
            id,
        }
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.lock_window().shares.remove_share(self.share_id);
    }
}

impl WindowGuard {
    /// Notes that a complete upload's validation has ended, which takes `min_duration` at idle replicas.
    pub fn record_validation(&self, min_duration: Duration) {
        (self.admission.lock_window()).record_validation(self.id, min_duration);
    }

    /// Removes a complete upload whose round closed during its validation. It counts as no verdict.
    pub fn abandon_upload(&self) {
        self.admission
            .lock_window()
            .abandon_upload(self.admission.share_id, self.id);
    }
}

impl Drop for WindowGuard {
    fn drop(&mut self) {
        self.admission
            .lock_window()
            .remove_upload(self.admission.share_id, self.id);
    }
}

#[cfg(test)]
mod tests;
