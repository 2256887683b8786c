//! Keeps secrets out of swap: their memory is locked, or the host has no swap.

use std::ops::Range;
use std::{fs, io, ptr};

use memmap2::MmapMut;
use rustix::mm::{MlockAllFlags, mlockall, munlock, munlockall};

/// More than the heap and the threads' stacks grow by while the enclave serves requests, in any task.
const WORKING_SET_BYTES: usize = 7 << 20;

/// Memory for secrets could not be locked on a host that has swap.
#[derive(Debug, thiserror::Error)]
#[error(
    "cannot lock the memory that holds secrets ({0}), and swap is on; raise RLIMIT_MEMLOCK to at least 8 MiB (`ulimit -l 8192`), or turn swap off"
)]
pub struct MemoryLockError(io::Error);

/// Returns whether `lock_result` is a success. A failure is an error only if the host has swap.
pub fn check_memory_lock(lock_result: io::Result<()>) -> Result<bool, MemoryLockError> {
    require_lock_or_no_swap(lock_result, rustix::system::sysinfo().totalswap > 0)
}

/// Makes all threads share one heap, which keeps the buffers of a query for the next one. Call it
/// before any other thread starts.
#[allow(unsafe_code, reason = "the allocator has no safe interface for this")]
pub(crate) fn configure_heap() {
    // SAFETY: `mallopt` only sets a parameter, and no other thread exists that could read it.
    #[cfg(target_env = "gnu")]
    unsafe {
        // Each further arena would reserve 64 MiB, which exceeds the cap.
        libc::mallopt(libc::M_ARENA_MAX, 1);
        // Only a cached challenge is larger, and a mapping of its own leaves no hole in the heap.
        libc::mallopt(libc::M_MMAP_THRESHOLD, 512 << 10);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 << 20);
        libc::mallopt(libc::M_TOP_PAD, 0);
    }
}

/// Locks every writable mapping of the process, and every future one.
pub(crate) fn lock_process_memory() -> io::Result<()> {
    mlockall(MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT)?;
    // An allocation past the limit now fails, which must not first happen during a round.
    if let Err(error) =
        unlock_read_only_mappings().and_then(|()| MmapMut::map_anon(WORKING_SET_BYTES))
    {
        munlockall()?;
        return Err(error);
    }
    Ok(())
}

/// They can never hold a secret, because the sandbox denies `mprotect`.
#[allow(
    unsafe_code,
    reason = "code and constants would use half of the default RLIMIT_MEMLOCK"
)]
fn unlock_read_only_mappings() -> io::Result<()> {
    let mappings = fs::read_to_string("/proc/self/maps")?;
    for range in mappings.lines().filter_map(parse_read_only_range) {
        // SAFETY: `munlock` does not access the memory, and fails if the range is not mapped.
        unsafe { munlock(ptr::without_provenance_mut(range.start), range.len()) }?;
    }
    Ok(())
}

/// Returns the addresses in one line of `/proc/self/maps`, if it maps a file without write access.
fn parse_read_only_range(line: &str) -> Option<Range<usize>> {
    let (addresses, fields) = line.split_once(' ')?;
    let (start, end) = addresses.split_once('-')?;
    let [start, end] = [start, end].map(|address| usize::from_str_radix(address, 16).ok());
    (fields.starts_with("r-") && fields.contains('/')).then_some(start?..end?)
}

fn require_lock_or_no_swap(
    lock_result: io::Result<()>,
    has_swap: bool,
) -> Result<bool, MemoryLockError> {
    match lock_result {
        Err(error) if has_swap => Err(MemoryLockError(error)),
        result => Ok(result.is_ok()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_lock_is_an_error_only_with_swap() {
        let fail_lock = || Err(io::ErrorKind::OutOfMemory.into());
        assert!(require_lock_or_no_swap(Ok(()), true).unwrap());
        assert!(!require_lock_or_no_swap(fail_lock(), false).unwrap());
        let error = require_lock_or_no_swap(fail_lock(), true).unwrap_err();
        assert!(error.to_string().contains("RLIMIT_MEMLOCK"));
    }
}
