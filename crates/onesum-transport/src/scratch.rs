//! The buffer in which a thread reads, decrypts and encrypts. Its connections take turns with it,
//! so it stays in cache, and a waiting connection holds no such memory.

use std::cell::Cell;

/// Holds a read of a burst, after the longest incomplete TLS message.
pub(crate) const SCRATCH_BYTES: usize = 192 << 10;

thread_local! {
    static IDLE_BUFFER: Cell<Option<Box<[u8]>>> = const { Cell::new(None) };
}

/// The current thread's buffer. Dropping it erases the plaintext and returns it to the thread.
pub(crate) struct Scratch {
    bytes: Box<[u8]>,
    plaintext_end: usize,
}

impl Scratch {
    pub(crate) fn acquire() -> Self {
        Self {
            bytes: (IDLE_BUFFER.take()).unwrap_or_else(|| vec![0; SCRATCH_BYTES].into()),
            plaintext_end: 0,
        }
    }

    /// Returns all [`SCRATCH_BYTES`] bytes, of which only [`Self::claim_plaintext`] erases any.
    pub(crate) fn get_bytes(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    /// Returns the first `size` bytes, and erases them on drop.
    pub(crate) fn claim_plaintext(&mut self, size: usize) -> &mut [u8] {
        self.plaintext_end = self.plaintext_end.max(size);
        &mut self.bytes[..size]
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.bytes[..self.plaintext_end].fill(0);
        zeroize::optimization_barrier(&*self.bytes);
        // This fails only while the thread exits, which frees the buffer instead.
        let _ = IDLE_BUFFER.try_with(|idle| idle.set(Some(std::mem::take(&mut self.bytes))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_user_gets_the_same_buffer_without_plaintext() {
        let mut scratch = Scratch::acquire();
        scratch.claim_plaintext(100).fill(7);
        scratch.claim_plaintext(10).fill(8);
        let address = scratch.get_bytes().as_ptr();
        drop(scratch);
        let mut scratch = Scratch::acquire();
        assert_eq!(scratch.get_bytes().as_ptr(), address);
        assert!(scratch.get_bytes().iter().all(|byte| *byte == 0));
    }
}
