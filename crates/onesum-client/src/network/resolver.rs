//! Resolves host names, and lets a process that forks exclude the lookups.
//!
//! `getaddrinfo` holds locks of the C library. A child that is forked meanwhile inherits them, and never
//! resolves a name. For the same reason this module has counters instead of a lock.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use std::{io, thread, vec};

use hyper_util::client::legacy::connect::dns::Name;

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A longer lookup is waiting for a name server, and holds no lock meanwhile.
const LOOKUP_WAIT_TIMEOUT: Duration = Duration::from_secs(5);

static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
static PAUSE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Delays new lookups, and waits for the running ones. Call it before a fork.
pub fn pause_lookups() {
    PAUSE_COUNT.fetch_add(1, SeqCst);
    let started_at = Instant::now();
    while LOOKUP_COUNT.load(SeqCst) > 0 && started_at.elapsed() < LOOKUP_WAIT_TIMEOUT {
        thread::sleep(POLL_INTERVAL);
    }
}

/// Ends one [`pause_lookups`]. Call it in the parent.
pub fn resume_lookups() {
    let _ = PAUSE_COUNT.fetch_update(SeqCst, SeqCst, |count| count.checked_sub(1));
}

/// Discards the parent's lookups and pauses. Call it in the child.
pub fn reset_lookups() {
    LOOKUP_COUNT.store(0, SeqCst);
    PAUSE_COUNT.store(0, SeqCst);
}

pub(super) async fn resolve_name(name: Name) -> io::Result<vec::IntoIter<SocketAddr>> {
    let look_up = move || {
        loop {
            // Each side increments its counter before it reads the other's, so one of them waits.
            LOOKUP_COUNT.fetch_add(1, SeqCst);
            let result =
                (PAUSE_COUNT.load(SeqCst) == 0).then(|| (name.as_str(), 0).to_socket_addrs());
            LOOKUP_COUNT.fetch_sub(1, SeqCst);
            match result {
                Some(result) => return result,
                None => thread::sleep(POLL_INTERVAL),
            }
        }
    };
    tokio::task::spawn_blocking(look_up).await?
}
