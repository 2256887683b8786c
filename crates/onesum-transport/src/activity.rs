//! Tracks what one connection is doing, and so whether it may be evicted.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::burst_socket::ExpectedBytes;
use crate::eviction::ConnectionClass::{
    self, LongResponse, Opening, Queued, Requesting, Silent, Uploading, WaitingForPeer,
};
use crate::eviction::{BUSY_GRACE_PERIOD, ClassGuard, Evictor};

/// How long a connection may be idle before it is the first to be evicted.
const IDLE_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// The connection of a request. The server adds it to every request's extensions.
#[derive(Clone)]
pub struct ConnectionHandle(pub(crate) Arc<Activity>);

impl ConnectionHandle {
    /// Reserves the connection for a download, until that response ends. Returns
    /// `false` if that would leave too few connections for uploads; then refuse the request.
    #[must_use]
    pub fn try_start_long_response(&self) -> bool {
        self.try_reserve_connection(true)
    }

    /// The same for a long poll, which also leaves some connections for downloads.
    #[must_use]
    pub fn try_start_long_poll(&self) -> bool {
        self.try_reserve_connection(false)
    }

    fn try_reserve_connection(&self, is_download: bool) -> bool {
        let Some(_admission) = self.0.evictor.try_admit_long_response(is_download) else {
            return false;
        };
        self.0.set_class(LongResponse);
        true
    }

    /// Exempts the connection from eviction until the response ends. Call this only once the request
    /// has shown a credential.
    pub fn start_upload(&self) {
        self.0.record_upload();
    }

    /// Returns a token whose cancellation closes the connection at once.
    pub fn get_close_token(&self) -> CancellationToken {
        self.0.evictor.evicted.clone()
    }
}

/// The request state of one connection.
pub(crate) struct Activity {
    pub(crate) evictor: Evictor,
    pub(crate) expected_bytes: ExpectedBytes,
    phase: Mutex<Phase>,
    class_guard: Mutex<ClassGuard>,
}

enum Phase {
    Idle {
        _guard: ClassGuard,
    },
    Handling,
    /// hyper has the whole response, but has not yet written all of it to the socket.
    Flushing,
}

impl Activity {
    pub(crate) fn new(evictor: Evictor, expected_bytes: ExpectedBytes) -> Arc<Self> {
        let _guard = evictor.join_class(WaitingForPeer, IDLE_GRACE_PERIOD);
        Arc::new(Self {
            phase: Mutex::new(Phase::Idle { _guard }),
            class_guard: Mutex::new(evictor.join_class(Silent, Duration::ZERO)),
            evictor,
            expected_bytes,
        })
    }

    pub(crate) fn is_idle(&self) -> bool {
        matches!(*self.phase.lock(), Phase::Idle { .. })
    }

    pub(crate) fn get_class(&self) -> ConnectionClass {
        self.class_guard.lock().class
    }

    /// Records that the connection has sent its first bytes, and waits for its handshake.
    pub(crate) fn record_queued(&self) {
        self.set_class(Queued);
    }

    /// Records that the handshake starts. The wait for it does not count as the peer's idle time.
    pub(crate) fn record_handshake_turn(&self) {
        self.restart_idle_time();
        self.set_class(Opening);
    }

    pub(crate) fn record_first_read(&self) {
        self.set_class(Opening);
    }

    /// Marks the connection as handling a request until the guard is dropped.
    pub(crate) fn start_request(self: &Arc<Self>) -> RequestGuard {
        // A pipelined request can start before the previous response is flushed.
        if matches!(*self.phase.lock(), Phase::Flushing) {
            self.end_request_class();
        }
        *self.phase.lock() = Phase::Handling;
        RequestGuard(Arc::clone(self))
    }

    /// Records that the handler has accepted the current request's body.
    pub(crate) fn record_upload(&self) {
        self.set_class(Uploading);
    }

    pub(crate) fn record_flush(&self) {
        if matches!(*self.phase.lock(), Phase::Flushing) {
            self.record_idle();
        }
    }

    /// Records that the connection has no request, and waits for its peer to send one or to close.
    pub(crate) fn record_idle(&self) {
        self.restart_idle_time();
        self.end_request_class();
    }

    fn restart_idle_time(&self) {
        let _guard = self.evictor.join_class(WaitingForPeer, IDLE_GRACE_PERIOD);
        *self.phase.lock() = Phase::Idle { _guard };
    }

    /// A series of short requests does not renew the grace period.
    fn end_request_class(&self) {
        if self.get_class() != Requesting {
            self.set_class(Requesting);
        }
    }

    fn set_class(&self, class: ConnectionClass) {
        *self.class_guard.lock() = self.evictor.join_class(class, BUSY_GRACE_PERIOD);
    }
}

/// Lives from a request's headers until hyper has taken the last byte of its response.
pub(crate) struct RequestGuard(Arc<Activity>);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        *self.0.phase.lock() = Phase::Flushing;
    }
}
