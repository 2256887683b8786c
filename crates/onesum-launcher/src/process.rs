//! The enclave's process: started under its memory cap, and never outliving the launcher.

use std::io::{self, PipeReader, PipeWriter};
use std::process::Stdio;

use onesum_protocol::ENCLAVE_MEMORY_CAP_BYTES;
use rustix::process::{self, Resource, Rlimit, Signal};
use tokio::process::{Child, Command};

use crate::binary::{BINARY_NAME, MeasuredBinary};

/// The most that Linux gives an unprivileged process by default.
const PIPE_BYTES: usize = 1 << 20;

/// The launcher's ends of the enclave's standard input and output.
pub(crate) struct Pipes {
    pub to_enclave: PipeWriter,
    pub from_enclave: PipeReader,
}

/// Starts the enclave with an empty environment, so that no variable can preload a library.
///
/// The kernel kills the enclave when the *calling thread* ends, even by SIGKILL.
#[allow(
    unsafe_code,
    reason = "a limit must be in force before the first instruction runs"
)]
pub(crate) fn spawn_enclave(binary: &MeasuredBinary) -> io::Result<(Child, Pipes)> {
    let (input, to_enclave) = io::pipe()?;
    let (from_enclave, output) = io::pipe()?;
    for pipe in [&to_enclave, &output] {
        // A user's pipes may have reached the host's limit. Each large frame then takes more wake-ups.
        let _ = rustix::pipe::fcntl_setpipe_size(pipe, PIPE_BYTES);
    }
    let mut command = Command::new(binary.to_path());
    command
        .arg0(BINARY_NAME)
        .env_clear()
        .current_dir("/")
        .stdin(input)
        .stdout(output)
        .stderr(Stdio::inherit())
        .kill_on_drop(true);
    // SAFETY: `restrict_child` makes only system calls. It takes no lock and does not allocate, so
    // it is safe between `fork` and `exec`.
    unsafe { command.pre_exec(restrict_child) };
    let pipes = Pipes {
        to_enclave,
        from_enclave,
    };
    Ok((command.spawn()?, pipes))
}

/// Reads the peak resident memory of a running process.
pub(crate) fn read_peak_memory_bytes(process_id: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    let field = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))?;
    let kibibytes: u64 = field.trim().strip_suffix(" kB")?.parse().ok()?;
    Some(kibibytes << 10)
}

fn restrict_child() -> io::Result<()> {
    let set_limit = |resource, limit| {
        let (current, maximum) = (limit, limit);
        process::setrlimit(resource, Rlimit { current, maximum })
    };
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    // The address space bounds resident and swapped memory together, and needs no privilege.
    set_limit(Resource::As, Some(ENCLAVE_MEMORY_CAP_BYTES))?;
    set_limit(Resource::Core, Some(0))?;
    set_limit(
        Resource::Memlock,
        process::getrlimit(Resource::Memlock).maximum,
    )?;
    Ok(())
}
