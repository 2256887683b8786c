//! Has the kernel kill this process if it is paused while it may hold SQLite's write lock.
//!
//! Nothing else can release that lock, for which every other process waits, and a crash loses no
//! commit. While the process runs, a thread keeps postponing the signal, so a slow disk kills nothing.

use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;

/// The longest pause inside a commit that a process survives.
const MAX_PAUSE: Duration = Duration::from_secs(10);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct PauseTimer(Arc<Mutex<State>>);

struct State {
    timer: KillTimer,
    is_armed: bool,
}

/// Disarms the timer on drop.
pub(super) struct ArmedTimer<'a>(&'a PauseTimer);

impl PauseTimer {
    pub fn create() -> io::Result<Self> {
        let state = Arc::new(Mutex::new(State {
            timer: KillTimer::create()?,
            is_armed: false,
        }));
        let weak_state = Arc::downgrade(&state);
        (thread::Builder::new().name("pause-timer".into()))
            .spawn(move || renew_until_dropped(&weak_state))?;
        Ok(Self(state))
    }

    /// At most one result may exist at a time.
    pub fn arm(&self) -> ArmedTimer<'_> {
        self.0.lock().set_armed(true);
        ArmedTimer(self)
    }
}

impl Drop for ArmedTimer<'_> {
    fn drop(&mut self) {
        self.0.0.lock().set_armed(false);
    }
}

impl State {
    fn set_armed(&mut self, is_armed: bool) {
        self.is_armed = is_armed;
        self.timer.set_delay(MAX_PAUSE * u32::from(is_armed));
    }
}

fn renew_until_dropped(state: &Weak<Mutex<State>>) {
    loop {
        thread::sleep(RENEWAL_INTERVAL);
        let Some(state) = state.upgrade() else {
            return;
        };
        let mut state = state.lock();
        if state.is_armed {
            state.set_armed(true);
        }
    }
}

/// A POSIX timer that sends SIGKILL, which also ends a stopped process. It holds the timer's id.
#[cfg(target_os = "linux")]
struct KillTimer(usize);

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix has no POSIX timers")]
impl KillTimer {
    fn create() -> io::Result<Self> {
        // SAFETY: `sigevent` is a C struct, for which all zeros are valid.
        let mut event: libc::sigevent = unsafe { std::mem::zeroed() };
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGKILL);
        let mut id = std::ptr::null_mut();
        // SAFETY: both pointers are to live local variables, and the call keeps neither.
        match unsafe { libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut id) } {
            0 => Ok(Self(id as usize)),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Sends the signal after the whole seconds of `delay`, or never if they are zero.
    fn set_delay(&self, delay: Duration) {
        // SAFETY: `itimerspec` is a C struct, for which all zeros are valid.
        let mut setting: libc::itimerspec = unsafe { std::mem::zeroed() };
        setting.it_value.tv_sec = delay.as_secs() as _;
        // SAFETY: the timer exists until `self` is dropped, and the old value may be null. With a valid
        // timer and setting, the call cannot fail.
        unsafe { libc::timer_settime(self.0 as _, 0, &setting, std::ptr::null_mut()) };
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix has no POSIX timers")]
impl Drop for KillTimer {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is not used afterwards.
        unsafe { libc::timer_delete(self.0 as _) };
    }
}

/// Nodes run only on Linux, and macOS has no POSIX timers.
#[cfg(not(target_os = "linux"))]
struct KillTimer;

#[cfg(not(target_os = "linux"))]
impl KillTimer {
    fn create() -> io::Result<Self> {
        Ok(Self)
    }

    fn set_delay(&self, _: Duration) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A failure kills the test program.
    #[test]
    fn a_running_process_outlives_an_armed_and_a_disarmed_timer() {
        let timers = [(); 2].map(|()| PauseTimer::create().unwrap());
        let _armed = timers[0].arm();
        drop(timers[1].arm());
        thread::sleep(MAX_PAUSE + RENEWAL_INTERVAL);
    }
}
