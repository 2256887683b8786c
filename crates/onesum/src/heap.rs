//! Keeps a node's resident memory near what it has in use.
//!
//! glibc gives threads separate arenas, and each arena keeps its own peak. A burst of connections
//! peaks in different arenas each time, so resident memory otherwise climbs for hundreds of rounds
//! to many times what is in use. `journal/soak.md` has the measurements.

use std::time::Duration;
use std::{io, thread};

const TRIM_INTERVAL: Duration = Duration::from_secs(10);

/// Starts a thread that returns freed memory to the operating system until the process exits.
pub fn start_heap_trimmer() -> io::Result<()> {
    let trim_forever = || {
        loop {
            thread::sleep(TRIM_INTERVAL);
            trim_heap();
        }
    };
    let builder = thread::Builder::new().name("heap-trimmer".into());
    builder.spawn(trim_forever).map(drop)
}

/// Makes all threads share the main arena, the only one whose end a trim releases. This suits a
/// process whose threads seldom allocate at once. Call it before any other thread starts.
#[allow(unsafe_code, reason = "the allocator has no safe interface for this")]
pub fn use_single_arena() {
    // SAFETY: `mallopt` only sets a parameter, and no other thread exists that could read it.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Makes the memory that glibc keeps independent of the core count and of past peaks. By default it
/// has 8 arenas per core, each of which keeps up to 64 MiB that no trim releases.
/// `journal/overload.md` has the measurements. Call it before any other thread starts.
#[allow(unsafe_code, reason = "the allocator has no safe interface for this")]
pub fn configure_for_aggregator() {
    // SAFETY: as in `use_single_arena`.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 8);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 << 20);
    }
}

#[allow(unsafe_code, reason = "the allocator has no safe interface for this")]
fn trim_heap() {
    // SAFETY: `malloc_trim` takes each arena's lock, and releases only pages of free chunks.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::FileExt;

    use super::*;

    /// Below the size at which glibc maps a block separately.
    const BLOCK_SIZE: usize = 96 << 10;

    #[allow(
        unsafe_code,
        reason = "the standard library does not give the page size"
    )]
    fn is_resident(address: usize) -> bool {
        // SAFETY: `sysconf` only reads a constant.
        let page_size = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
        let mut entry = [0; 8];
        let page_map = File::open("/proc/self/pagemap").unwrap();
        page_map
            .read_exact_at(&mut entry, address as u64 / page_size * 8)
            .unwrap();
        u64::from_ne_bytes(entry) >> 63 == 1
    }

    #[test]
    fn freed_blocks_between_live_ones_are_released() {
        let mut blocks: Vec<_> = (0..512).map(|_| vec![1_u8; BLOCK_SIZE]).collect();
        let mut freed_addresses = Vec::new();
        for run in blocks.chunks_mut(32) {
            for block in &mut run[1..] {
                freed_addresses.push(std::mem::take(block).as_ptr().addr() + BLOCK_SIZE / 2);
            }
        }
        trim_heap();
        let resident_count = freed_addresses
            .iter()
            .filter(|&&address| is_resident(address))
            .count();
        assert!(
            resident_count < freed_addresses.len() / 2,
            "{resident_count}"
        );
    }
}
