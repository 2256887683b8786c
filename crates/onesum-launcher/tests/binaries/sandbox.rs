//! Enters the enclave's sandbox and checks each restriction on each thread. A failed check exits with
//! a panic's status, 101. If all hold, the process allocates until the cap aborts it with SIGABRT.

use std::hint::black_box;
use std::os::unix::net::UnixDatagram;
use std::sync::{Arc, Barrier};
use std::{fs, io, net, panic, process, thread};

use onesum_protocol::ENCLAVE_MEMORY_CAP_BYTES;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const BLOCK_BYTES: usize = 1_000_000;

fn main() {
    assert_eq!(std::env::vars_os().count(), 0);
    let memory_limit = getrlimit(Resource::As);
    let (_, workers) = onesum_enclave::enter_sandbox(false).expect("the kernel supports seccomp");

    // The barrier puts one job on each thread. A panic on a worker would abort, as the cap does.
    panic::set_hook(Box::new(|info| {
        eprintln!("{info}");
        process::exit(101)
    }));
    let barrier = Arc::new(Barrier::new(workers.thread_count() + 1));
    let check_thread = move || {
        barrier.wait();
        check_restrictions(memory_limit);
    };
    workers.run_jobs(vec![check_thread; workers.thread_count() + 1]);

    let blocks: Vec<_> = (0..ENCLAVE_MEMORY_CAP_BYTES as usize / BLOCK_BYTES)
        .map(|_| black_box(vec![1_u8; BLOCK_BYTES]))
        .collect();
    panic!("allocated {} blocks without reaching the cap", blocks.len());
}

fn check_restrictions(memory_limit: Rlimit) {
    assert_denied("network socket", net::UdpSocket::bind("127.0.0.1:0"));
    assert_denied("local socket", UnixDatagram::unbound());
    assert_denied("file", fs::File::open("/proc/self/status"));
    assert_denied("directory", fs::read_dir("."));
    assert_denied(
        "limit",
        setrlimit(Resource::As, memory_limit).map_err(Into::into),
    );
    assert_denied("process", process::Command::new("/bin/true").status());
    assert!(thread::Builder::new().spawn(|| ()).is_err());
}

fn assert_denied<T>(resource: &str, result: io::Result<T>) {
    let kind = result.err().map(|error| error.kind());
    assert_eq!(kind, Some(io::ErrorKind::PermissionDenied), "{resource}");
}
