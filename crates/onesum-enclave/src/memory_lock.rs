//! Keeps secrets out of swap: their memory is locked, or the host has no swap.
//!
//! The default `RLIMIT_MEMLOCK` of 8 MiB cannot hold the buffers of a full-size round. Under such a
//! limit on a host with swap, each large buffer gets an unlocked mapping of its own, and everything
//! else is locked.

use std::fs::File;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{io, ptr};

use borsh::{BorshDeserialize, BorshSerialize};
use memmap2::MmapMut;
use onesum_protocol::ENCLAVE_MEMORY_CAP_BYTES;
use rustix::mm::{MlockAllFlags, MlockFlags, mlock_with, mlockall, munlockall};
use rustix::process::{Resource, getrlimit};

/// With [`LockedMemory::Keys`], an allocation of this size or more is not locked. Keys, ratchets,
/// seeds and the plaintext of a sealed state are smaller.
const MIN_UNLOCKED_BYTES: libc::c_int = 32 << 10;

/// With [`LockedMemory::Keys`], the limit must leave this much for the heap's growth.
const HEAP_RESERVE_BYTES: usize = 4 << 20;

/// The end of the locked part of the heap, or zero unless the heap is locked as it grows.
static LOCKED_HEAP_END: AtomicUsize = AtomicUsize::new(0);

/// What the process keeps out of swap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LockedMemory {
    /// Everything. `RLIMIT_MEMLOCK` covers the memory cap.
    All,
    /// The stacks and the small allocations, which hold every key and seed. The values that seeds
    /// expand to, their sums and the private weights of the checks can reach swap.
    Keys,
    /// The host has no swap. The stacks and the start of the heap are locked, as far as the limit allows.
    NoSwap,
}

/// Memory for secrets could not be locked on a host that has swap.
#[derive(Debug, thiserror::Error)]
#[error(
    "cannot lock the memory that holds secrets ({0}), and swap is on; raise RLIMIT_MEMLOCK to 64 MiB (`ulimit -l 65536`) or at least to 8 MiB, or turn swap off"
)]
pub struct MemoryLockError(io::Error);

/// Returns whether `lock_result` is a success. A failure is an error only if the host has swap.
pub fn check_memory_lock(lock_result: io::Result<()>) -> Result<bool, MemoryLockError> {
    require_lock_or_no_swap(lock_result, has_swap())
}

pub(crate) fn has_swap() -> bool {
    rustix::system::sysinfo().totalswap > 0
}

/// Locks all present and future memory if the limit allows that, and configures the heap accordingly.
/// Call it before any other thread starts.
pub(crate) fn lock_all_memory(has_swap: bool) -> bool {
    let limit = getrlimit(Resource::Memlock).current.unwrap_or(u64::MAX);
    let flags = MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT;
    // An allocation past an enforced limit would fail during a round. A privileged process has none.
    let is_locked = mlockall(flags).is_ok()
        && (limit >= ENCLAVE_MEMORY_CAP_BYTES || MmapMut::map_anon(limit as usize + 1).is_ok());
    if !is_locked {
        let _ = munlockall();
    }
    configure_heap(has_swap && !is_locked);
    is_locked
}

/// Locks each writable mapping that `maps`, the open `/proc/self/maps`, lists. Call it once every
/// thread has its stack.
pub(crate) fn lock_stacks_and_heap(maps: File) -> io::Result<()> {
    let heap_end = read_heap_end();
    for range in (io::read_to_string(maps)?.lines()).filter_map(parse_writable_range) {
        lock_range(range)?;
    }
    let reserve = MmapMut::map_anon(HEAP_RESERVE_BYTES)?;
    lock_range(reserve.as_ptr().addr()..reserve.as_ptr().addr() + reserve.len())?;
    LOCKED_HEAP_END.store(heap_end, Ordering::Relaxed);
    Ok(())
}

/// Locks what the heap has grown by since [`lock_stacks_and_heap`], as far as the limit allows.
pub(crate) fn lock_heap_growth() {
    let locked_end = LOCKED_HEAP_END.load(Ordering::Relaxed);
    if locked_end > 0
        && let heap_end = read_heap_end()
        && heap_end > locked_end
        && lock_range(locked_end..heap_end).is_ok()
    {
        LOCKED_HEAP_END.fetch_max(heap_end, Ordering::Relaxed);
    }
}

/// Makes all threads share one heap, which never shrinks. Unless `separates_buffers`, the heap keeps
/// the buffers of one upload for the next, since their page faults would more than double its time.
#[allow(unsafe_code, reason = "the allocator has no safe interface for this")]
fn configure_heap(separates_buffers: bool) {
    let min_mapped_bytes = match separates_buffers {
        true => MIN_UNLOCKED_BYTES,
        // Only a whole request or reply is larger, and a mapping of its own leaves no hole in the heap.
        false => 1536 << 10,
    };
    // SAFETY: `mallopt` only sets a parameter, and no other thread exists that could read it.
    #[cfg(target_env = "gnu")]
    unsafe {
        // Each further arena would reserve 64 MiB, which exceeds the cap.
        libc::mallopt(libc::M_ARENA_MAX, 1);
        libc::mallopt(libc::M_MMAP_THRESHOLD, min_mapped_bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, libc::c_int::MAX);
        libc::mallopt(libc::M_TOP_PAD, 0);
    }
}

#[allow(unsafe_code, reason = "the program break has no safe interface")]
fn read_heap_end() -> usize {
    // SAFETY: the kernel refuses a break of zero, and returns the present one.
    unsafe { libc::syscall(libc::SYS_brk, 0) as usize }
}

#[allow(unsafe_code, reason = "no safe interface locks a range of addresses")]
fn lock_range(range: Range<usize>) -> io::Result<()> {
    let start = ptr::without_provenance_mut(range.start);
    // SAFETY: `mlock2` does not access the memory, and fails if the range is not mapped.
    Ok(unsafe { mlock_with(start, range.len(), MlockFlags::ONFAULT) }?)
}

/// Returns the addresses in one line of `/proc/self/maps`, if that mapping is writable.
fn parse_writable_range(line: &str) -> Option<Range<usize>> {
    let (addresses, fields) = line.split_once(' ')?;
    let (start, end) = addresses.split_once('-')?;
    let [start, end] = [start, end].map(|address| usize::from_str_radix(address, 16).ok());
    fields.starts_with("rw").then_some(start?..end?)
}

pub(crate) fn require_lock_or_no_swap(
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
