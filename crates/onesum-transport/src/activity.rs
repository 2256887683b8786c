//! Tracks what one connection is doing, and so whether it may be evicted.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::burst_socket::ExpectedBytes;
use crate::eviction::EvictionReason::{NotUploading, WaitingForPeer};
use crate::eviction::{EvictionGuard, Evictor};

/// How long an idle connection is safe from eviction: enough for a new one to send its request.
pub(crate) const IDLE_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// How long a busy connection is safe from eviction without an upload. A download resumes by range.
pub(crate) const DOWNLOAD_GRACE_PERIOD: Duration = Duration::from_secs(10);

/// The request state of one connection.
pub(crate) struct Activity {
    pub(crate) evictor: Evictor,
    pub(crate) expected_bytes: ExpectedBytes,
    state: Mutex<State>,
}

struct State {
    phase: Phase,
    /// Outlasts every request but an upload, so that a series of short ones does not renew it.
    download_eviction: Option<EvictionGuard>,
}

enum Phase {
    Idle {
        _eviction: EvictionGuard,
    },
    Handling,
    /// hyper has the whole response, but has not yet written all of it to the socket.
    Flushing,
}

impl Activity {
    pub(crate) fn new(evictor: Evictor, expected_bytes: ExpectedBytes) -> Arc<Self> {
        let _eviction = evictor.allow_eviction(WaitingForPeer, IDLE_GRACE_PERIOD);
        Arc::new(Self {
            evictor,
            expected_bytes,
            state: Mutex::new(State {
                phase: Phase::Idle { _eviction },
                download_eviction: None,
            }),
        })
    }

    pub(crate) fn is_idle(&self) -> bool {
        matches!(self.state.lock().phase, Phase::Idle { .. })
    }

    /// Marks the connection as handling a request until the guard is dropped.
    pub(crate) fn start_request(self: &Arc<Self>) -> RequestGuard {
        let mut state = self.state.lock();
        state.phase = Phase::Handling;
        state.download_eviction.get_or_insert_with(|| {
            (self.evictor).allow_eviction(NotUploading, DOWNLOAD_GRACE_PERIOD)
        });
        RequestGuard(Arc::clone(self))
    }

    /// Records that the handler has accepted the current request's body.
    pub(crate) fn record_upload(&self) {
        self.state.lock().download_eviction = None;
    }

    pub(crate) fn record_flush(&self) {
        let mut state = self.state.lock();
        if matches!(state.phase, Phase::Flushing) {
            let _eviction = (self.evictor).allow_eviction(WaitingForPeer, IDLE_GRACE_PERIOD);
            state.phase = Phase::Idle { _eviction };
        }
    }
}

/// Lives from a request's headers until hyper has taken the last byte of its response.
pub(crate) struct RequestGuard(Arc<Activity>);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.state.lock().phase = Phase::Flushing;
    }
}
