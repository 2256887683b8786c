//! One node's operating-system process.
//!
//! No node outlives the process that started it: dropping a [`NodeProcess`] kills it, and the
//! kernel kills it if this process dies first.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::sync::{Mutex, PoisonError, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, mem, thread};

use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, kill_process, kill_process_group,
    set_parent_process_death_signal, waitid,
};

use crate::ClusterError;

/// A child that leads its own process group, so that a signal can reach a launcher and its enclave
/// together, and a terminal's Ctrl-C reaches only the supervisor.
///
/// The child is reaped only when this value is consumed, so its pid cannot be reused before then.
pub(crate) struct NodeProcess {
    child: Child,
    is_reaped: bool,
}

impl NodeProcess {
    pub fn spawn(mut command: Command) -> Result<Self, ClusterError> {
        command.process_group(0);
        bind_lifetime_to_parent(&mut command);
        let program = command.get_program().into();
        let child = spawn_on_permanent_thread(command)
            .map_err(|cause| ClusterError::Spawn { program, cause })?;
        Ok(Self {
            child,
            is_reaped: false,
        })
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn has_exited(&self) -> bool {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        !matches!(
            waitid(WaitId::Pid(Pid::from_child(&self.child)), options),
            Ok(None)
        )
    }

    /// Sends `signal` to the process and its children.
    pub fn signal_group(&self, signal: Signal) {
        // This fails only if every member has exited, and then the signal has nothing left to do.
        let _ = kill_process_group(Pid::from_child(&self.child), signal);
    }

    /// Asks the process to drain and exit, even if it is paused.
    pub fn request_exit(&self) {
        let _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
        self.signal_group(Signal::CONT);
    }

    /// Kills whatever remains of the process group, and returns how the process ended.
    pub fn kill(mut self) -> Option<ExitStatus> {
        self.kill_and_reap()
    }

    fn kill_and_reap(&mut self) -> Option<ExitStatus> {
        if !self.is_reaped {
            let pid = self.get_pid();
            let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"));
            self.signal_group(Signal::KILL);
            self.is_reaped = true;
            children
                .unwrap_or_default()
                .split_whitespace()
                .for_each(wait_for_exit);
        }
        self.child.wait().ok()
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.kill_and_reap();
    }
}

/// Starts `command` in this process's group. It is killed when the calling thread ends.
pub(crate) fn spawn_child(mut command: Command) -> Result<tokio::process::Child, ClusterError> {
    bind_lifetime_to_parent(&mut command);
    let program = command.get_program().into();
    (tokio::process::Command::from(command).spawn())
        .map_err(|cause| ClusterError::Spawn { program, cause })
}

/// Asks `child` to exit, and kills it after `exit_timeout`.
pub(crate) async fn stop_child(child: &mut tokio::process::Child, exit_timeout: Duration) {
    // Each call fails only if the child has exited.
    if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid.cast_signed())) {
        let _ = kill_process(pid, Signal::TERM);
    }
    if tokio::time::timeout(exit_timeout, child.wait())
        .await
        .is_err()
    {
        let _ = child.kill().await;
    }
}

/// Waits briefly until the killed process `pid`, which is not a child, has released its ports and files.
fn wait_for_exit(pid: &str) {
    const EXIT_TIMEOUT: Duration = Duration::from_secs(5);
    let is_running =
        |status: String| !status.contains("(zombie)") || !status.contains("Threads:\t1\n");
    let start_time = Instant::now();
    while fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(is_running)
        && start_time.elapsed() < EXIT_TIMEOUT
    {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Has `command` run as `user` and `group`, with the one supplementary group `extra_group`.
#[allow(
    unsafe_code,
    reason = "the standard library cannot set supplementary groups"
)]
pub(crate) fn set_credentials(command: &mut Command, user: u32, group: u32, extra_group: u32) {
    // SAFETY: `setgroups` reads one group id from a live local, and the others take no pointer.
    let change_credentials = move || match unsafe {
        libc::setgroups(1, &extra_group) == 0 && libc::setgid(group) == 0 && libc::setuid(user) == 0
    } {
        true => Ok(()),
        false => Err(io::Error::last_os_error()),
    };
    // SAFETY: the closure makes the calls that `CommandExt::uid` makes between fork and exec. It
    // runs before the request of the parent-death signal, which a change of user would clear.
    unsafe { command.pre_exec(change_credentials) };
}

#[allow(
    unsafe_code,
    reason = "only the child can request its parent-death signal"
)]
fn bind_lifetime_to_parent(command: &mut Command) {
    let parent = getpid();
    let request_death_signal = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died before the request took effect.
        if getppid() != Some(parent) {
            return Err(io::ErrorKind::Interrupted.into());
        }
        Ok(())
    };
    // SAFETY: the closure makes two system calls and neither allocates nor locks, so it is safe
    // between fork and exec.
    unsafe { command.pre_exec(request_death_signal) };
}

/// The kernel sends the parent-death signal when the *thread* that forked exits, so every node is
/// forked from one thread that never does.
fn spawn_on_permanent_thread(command: Command) -> io::Result<Child> {
    type Request = (Command, mpsc::Sender<io::Result<Child>>);
    /// The id of the process that has the thread. The child of a `fork` lacks it.
    static SPAWNER: Mutex<Option<(u32, mpsc::Sender<Request>)>> = Mutex::new(None);
    let start_spawner = || {
        let (sender, requests) = mpsc::channel::<Request>();
        thread::spawn(move || {
            for (mut command, reply) in requests {
                reply
                    .send(command.spawn())
                    .expect("the requester waits for the reply");
            }
        });
        (std::process::id(), sender)
    };
    let sender = {
        let mut spawner = SPAWNER.lock().unwrap_or_else(PoisonError::into_inner);
        // The parent's channel may have been in use at the fork, so it is not dropped.
        mem::forget(spawner.take_if(|(pid, _)| *pid != std::process::id()));
        spawner.get_or_insert_with(start_spawner).1.clone()
    };
    let (reply, child) = mpsc::channel();
    sender
        .send((command, reply))
        .expect("the spawner never exits");
    child.recv().expect("the spawner answers every request")
}
