//! Runs code that handles secrets on a part of the stack that is locked, and erased afterwards.
//!
//! Moves and hash states leave copies on the stack that no destructor erases. The launcher's
//! threads and buffers exceed the default `RLIMIT_MEMLOCK`, so it cannot lock all of its memory.

use std::io;
use std::ptr;

use onesum_enclave::{MemoryLockError, check_memory_lock};
use zeroize::zeroize_stack;

/// Several times what deriving the keys and signing need, also without optimization.
const LOCKED_STACK_BYTES: usize = 256 << 10;

/// Runs `operation`, which must neither return a secret nor put one on the heap.
#[allow(unsafe_code, reason = "no safe interface locks a range of the stack")]
#[inline(never)]
pub(crate) fn run_on_locked_stack<T>(operation: impl FnOnce() -> T) -> Result<T, MemoryLockError> {
    // This maps the range, on a stack that grows on demand.
    zeroize_stack::<LOCKED_STACK_BYTES>();
    let frame_marker = 0_u8;
    let start = ptr::from_ref(&frame_marker)
        .wrapping_sub(LOCKED_STACK_BYTES)
        .cast();
    // SAFETY: `mlock` does not change the memory's contents, and fails if the range is not mapped.
    check_memory_lock(match unsafe { libc::mlock(start, LOCKED_STACK_BYTES) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    })?;
    let result = call_in_new_frame(operation);
    zeroize_stack::<LOCKED_STACK_BYTES>();
    // SAFETY: as for `mlock`.
    unsafe { libc::munlock(start, LOCKED_STACK_BYTES) };
    Ok(result)
}

#[inline(never)]
fn call_in_new_frame<T>(operation: impl FnOnce() -> T) -> T {
    operation()
}
