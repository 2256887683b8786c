//! Confines the process before it receives any secret.
//!
//! Afterwards it can use its standard streams, allocate memory that is not executable, draw random
//! bytes and exit. It cannot open a file or socket, start another thread or a program, or raise a limit.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use landlock::{ABI, Access, AccessFs, Ruleset, RulesetAttr, RulesetError, RulesetStatus};
use rustix::process::{self, DumpableBehavior, Resource, Rlimit};
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule,
};

use crate::memory_lock::{
    LockedMemory, MemoryLockError, lock_all_memory, lock_stacks_and_heap, require_lock_or_no_swap,
};
use crate::{MIN_WORKER_COUNT, Workers, count_workers};

const ZERO_LIMIT: Rlimit = Rlimit {
    current: Some(0),
    maximum: Some(0),
};

/// System calls that are allowed with any arguments. Both x86_64 and aarch64 have them all.
const UNCONDITIONAL_SYSCALLS: [libc::c_long; 16] = [
    libc::SYS_brk,
    libc::SYS_mremap,
    libc::SYS_munmap,
    libc::SYS_mlock2,
    libc::SYS_madvise,
    libc::SYS_getrandom,
    libc::SYS_futex,
    libc::SYS_restart_syscall,
    libc::SYS_exit_group,
    libc::SYS_exit,
    // The rest are for `abort` and the runtime's stack overflow handler.
    libc::SYS_getpid,
    libc::SYS_gettid,
    libc::SYS_rt_sigaction,
    libc::SYS_rt_sigprocmask,
    libc::SYS_rt_sigreturn,
    libc::SYS_sigaltstack,
];

/// The protections that depend on the host. The others are mandatory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SandboxReport {
    /// What cannot reach swap.
    pub locked_memory: LockedMemory,
    /// Whether Landlock denies file access, in addition to seccomp.
    pub is_landlock_enforced: bool,
}

/// Confines the calling process, which must have one thread, and starts its workers. It cannot be
/// undone. `has_swap` says whether the host has swap.
pub fn enter_sandbox(has_swap: bool) -> Result<(SandboxReport, Workers), SandboxError> {
    process::set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    process::setrlimit(Resource::Core, ZERO_LIMIT)?;
    let is_all_locked = lock_all_memory(has_swap);
    let maps = (!is_all_locked).then(|| File::open("/proc/self/maps"));
    let worker_count = match has_swap && !is_all_locked {
        true => MIN_WORKER_COUNT,
        false => count_workers(),
    };
    let is_landlock_enforced = deny_file_access()?;
    // A thread inherits the Landlock domain, and the filter then covers all threads at once.
    let workers = Workers::spawn_threads(worker_count).map_err(SandboxError::Thread)?;
    let locked_memory = match maps {
        None => LockedMemory::All,
        Some(maps) => {
            require_lock_or_no_swap(maps.and_then(lock_stacks_and_heap), has_swap)?;
            match has_swap {
                true => LockedMemory::Keys,
                false => LockedMemory::NoSwap,
            }
        }
    };
    let report = SandboxReport {
        locked_memory,
        is_landlock_enforced,
    };
    let filter = build_syscall_filter().map_err(seccompiler::Error::Backend)?;
    seccompiler::apply_filter_all_threads(&filter)?;
    Ok((report, workers))
}

/// Why the process could not be confined.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SandboxError {
    #[error("cannot restrict the process's dumps and limits: {0}")]
    Limit(#[from] rustix::io::Errno),
    #[error(transparent)]
    MemoryLock(#[from] MemoryLockError),
    #[error("cannot apply the Landlock ruleset: {0}")]
    Landlock(#[from] RulesetError),
    #[error("cannot start a worker thread: {0}")]
    Thread(io::Error),
    #[error("cannot install the seccomp filter; the kernel needs CONFIG_SECCOMP_FILTER: {0}")]
    Seccomp(#[from] seccompiler::Error),
}

fn deny_file_access() -> Result<bool, RulesetError> {
    let ruleset = Ruleset::default().handle_access(AccessFs::from_all(ABI::V5))?;
    Ok(ruleset.create()?.restrict_self()?.ruleset != RulesetStatus::NotEnforced)
}

fn build_syscall_filter() -> Result<BpfProgram, BackendError> {
    let require_argument = |index, operator, value: libc::c_int| {
        let condition =
            SeccompCondition::new(index, SeccompCmpArgLen::Dword, operator, value as u64);
        Ok(vec![SeccompRule::new(vec![condition?])?])
    };
    let own_id = process::getpid().as_raw_pid();
    let executable_bit = SeccompCmpOp::MaskedEq(libc::PROT_EXEC as u64);
    let mut rules = BTreeMap::from([
        (
            libc::SYS_read,
            require_argument(0, SeccompCmpOp::Eq, libc::STDIN_FILENO)?,
        ),
        (
            libc::SYS_write,
            require_argument(0, SeccompCmpOp::Le, libc::STDERR_FILENO)?,
        ),
        (libc::SYS_mmap, require_argument(2, executable_bit, 0)?),
        (
            libc::SYS_tgkill,
            require_argument(0, SeccompCmpOp::Eq, own_id)?,
        ),
    ]);
    rules.extend(UNCONDITIONAL_SYSCALLS.map(|number| (number, Vec::new())));
    // An error instead of a kill: C libraries make optional calls that differ between versions,
    // and they tolerate a failure.
    let denial = SeccompAction::Errno(libc::EPERM as u32);
    let architecture = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(rules, denial, SeccompAction::Allow, architecture)?.try_into()
}
