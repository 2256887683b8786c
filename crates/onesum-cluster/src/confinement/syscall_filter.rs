//! Denies the system calls that reach other files and processes despite Landlock.

use std::collections::BTreeMap;

use libc::{c_int, c_long};
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule,
};

// These are the same on every architecture, and the `libc` crate lacks them for some.
const SYS_FCHMODAT2: c_long = 452;
const SYS_SETXATTRAT: c_long = 463;
const SYS_REMOVEXATTRAT: c_long = 466;
const SYS_FILE_SETATTR: c_long = 469;
const FS_IOC_FSSETXATTR: c_int = 0x401c_5820;
/// The bits of a socket's type that are not flags.
const SOCKET_TYPE_MASK: c_int = 0xf;
/// On x86-64, each call has a second number with this bit set.
const X32_SYSCALL_BIT: c_long = 0x4000_0000;

const DENIED_SYSCALLS: &[c_long] = &[
    // Landlock restricts truncation only from Linux 6.2, and never modes, owners, times or
    // attributes. A descriptor that is open for reading suffices to change those.
    libc::SYS_truncate,
    libc::SYS_fchmodat,
    SYS_FCHMODAT2,
    libc::SYS_fchownat,
    libc::SYS_setxattr,
    libc::SYS_lsetxattr,
    SYS_SETXATTRAT,
    libc::SYS_fchmod,
    libc::SYS_fchown,
    libc::SYS_fsetxattr,
    libc::SYS_removexattr,
    libc::SYS_lremovexattr,
    libc::SYS_fremovexattr,
    libc::SYS_utimensat,
    SYS_REMOVEXATTRAT,
    SYS_FILE_SETATTR,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_utime,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_utimes,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_futimesat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_chmod,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_chown,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_lchown,
    // These take their flags or operations from memory, which a filter cannot read.
    libc::SYS_openat2,
    libc::SYS_io_uring_setup,
];

pub(super) fn apply_syscall_filter() -> Result<(), seccompiler::Error> {
    seccompiler::apply_filter(&build_filter()?)
}

fn build_filter() -> Result<BpfProgram, BackendError> {
    // A Unix socket could reach a service manager, which starts unconfined processes. A resolver
    // that cannot reach nscd or systemd-resolved through one uses the hosts file and DNS.
    let is_other_family = [libc::AF_INET, libc::AF_INET6, libc::AF_NETLINK]
        .map(|family| compare_argument(0, SeccompCmpOp::Ne, family));
    let is_other_family = is_other_family.into_iter().collect::<Result<_, _>>()?;
    // The runtime needs a stream pair. A datagram pair could also send to any path.
    let datagram_types = [libc::SOCK_DGRAM, libc::SOCK_RAW];
    let flag_requests = [libc::FS_IOC_SETFLAGS as c_int, FS_IOC_FSSETXATTR];
    let mut rules = BTreeMap::from([
        (libc::SYS_socket, vec![SeccompRule::new(is_other_family)?]),
        (
            libc::SYS_socketpair,
            match_bits(1, SOCKET_TYPE_MASK, datagram_types)?,
        ),
        (libc::SYS_ioctl, match_bits(1, !0, flag_requests)?),
        (libc::SYS_openat, match_truncation_without_write_access(2)?),
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_open, match_truncation_without_write_access(1)?),
    ]);
    rules.extend(DENIED_SYSCALLS.iter().map(|&number| (number, Vec::new())));
    if cfg!(target_arch = "x86_64") {
        let aliases = rules.clone().into_iter();
        rules.extend(aliases.map(|(number, rules)| (number | X32_SYSCALL_BIT, rules)));
    }
    let denial = SeccompAction::Errno(libc::EACCES as u32);
    let architecture = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(rules, SeccompAction::Allow, denial, architecture)?.try_into()
}

/// Landlock checks an open for writing on every kernel, but `O_TRUNC` works with any access mode.
fn match_truncation_without_write_access(
    flags_index: u8,
) -> Result<Vec<SeccompRule>, BackendError> {
    let values = [libc::O_RDONLY, libc::O_ACCMODE].map(|mode| mode | libc::O_TRUNC);
    match_bits(flags_index, libc::O_ACCMODE | libc::O_TRUNC, values)
}

/// Matches a call whose argument has one of `values` in the bits of `mask`.
fn match_bits(
    argument_index: u8,
    mask: c_int,
    values: [c_int; 2],
) -> Result<Vec<SeccompRule>, BackendError> {
    let build_rule = |value| {
        let operator = SeccompCmpOp::MaskedEq(mask as u64);
        SeccompRule::new(vec![compare_argument(argument_index, operator, value)?])
    };
    values.into_iter().map(build_rule).collect()
}

fn compare_argument(
    index: u8,
    operator: SeccompCmpOp,
    value: c_int,
) -> Result<SeccompCondition, BackendError> {
    SeccompCondition::new(index, SeccompCmpArgLen::Dword, operator, value as u64)
}
