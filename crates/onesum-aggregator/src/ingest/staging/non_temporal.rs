//! A copy that bypasses the cache, for bytes that are next read seconds later.
//!
//! An ordinary store first reads its cache line from memory, and evicts another.

#![allow(unsafe_code, reason = "journal/ingest-roofline.md has the gain")]

use std::marker::PhantomData;

/// Completes the current thread's [`copy_non_temporal`] calls when it is dropped. That waits for memory,
/// so one fence serves many copies.
#[derive(Default)]
pub(super) struct StoreFence(PhantomData<*const ()>);

#[cfg(target_arch = "x86_64")]
impl Drop for StoreFence {
    fn drop(&mut self) {
        // SAFETY: every x86-64 processor has SSE.
        unsafe { std::arch::x86_64::_mm_sfence() };
    }
}

/// Like `copy_from_slice`.
///
/// # Safety
///
/// Nothing may access `destination` until `_fence` has been dropped.
#[cfg(target_arch = "x86_64")]
pub(super) unsafe fn copy_non_temporal(destination: &mut [u8], source: &[u8], _fence: &StoreFence) {
    use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_stream_si128};

    #[repr(align(64))]
    struct CacheLine([__m128i; 4]);

    // SAFETY: a `CacheLine` has no padding, and any bytes are valid for it.
    let (prefix, lines, suffix) = unsafe { destination.align_to_mut::<CacheLine>() };
    let (source_prefix, source) = source.split_at(prefix.len());
    let (source_lines, source_suffix) = source.split_at(size_of_val(lines));
    prefix.copy_from_slice(source_prefix);
    suffix.copy_from_slice(source_suffix);
    for (line, bytes) in lines.iter_mut().zip(source_lines.as_chunks::<64>().0) {
        for (vector, bytes) in line.0.iter_mut().zip(bytes.as_chunks::<16>().0) {
            // SAFETY: both are references to 16 bytes, and `vector` is aligned. Nothing accesses it
            // again before the fence.
            unsafe { _mm_stream_si128(vector, _mm_loadu_si128(bytes.as_ptr().cast())) };
        }
    }
}

/// Like `copy_from_slice`.
///
/// # Safety
///
/// As on x86-64.
#[cfg(not(target_arch = "x86_64"))]
pub(super) unsafe fn copy_non_temporal(destination: &mut [u8], source: &[u8], _fence: &StoreFence) {
    destination.copy_from_slice(source);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_alignment_and_length_is_copied_exactly() {
        let source = Vec::from_iter(1..=200);
        for offset in 0..64 {
            for length in 0..=source.len() {
                let [mut actual, mut expected] = [[0; 300]; 2];
                let destination = &mut actual[offset..][..length];
                // SAFETY: the fence is dropped at the end of the statement.
                unsafe {
                    copy_non_temporal(destination, &source[..length], &StoreFence::default())
                };
                expected[offset..][..length].copy_from_slice(&source[..length]);
                assert_eq!(actual, expected);
            }
        }
    }
}
