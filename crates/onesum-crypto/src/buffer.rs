//! Heap buffers for secret data: aligned for vector loads, and erased on drop.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use bytemuck::Pod;

const CACHE_LINE_SIZE: usize = 64;

/// It aligns itself inside an ordinary allocation. glibc cannot reuse a freed aligned block for an
/// equal request, which fragments the enclave's small locked heap.
pub(crate) struct Buffer<T> {
    /// Padding to the next cache line, and then the elements.
    bytes: Vec<u8>,
    padding_size: usize,
    element: PhantomData<T>,
}

impl<T: Pod> Buffer<T> {
    /// Allocates `length` zeros.
    pub fn new(length: usize) -> Self {
        let size = length * size_of::<T>();
        let mut bytes = vec![0; size + CACHE_LINE_SIZE];
        let padding_size = bytes.as_ptr().addr().wrapping_neg() % CACHE_LINE_SIZE;
        bytes.truncate(padding_size + size);
        Self {
            bytes,
            padding_size,
            element: PhantomData,
        }
    }
}

impl<T: Pod> Clone for Buffer<T> {
    fn clone(&self) -> Self {
        let mut copy = Self::new(self.len());
        copy.copy_from_slice(self);
        copy
    }
}

impl<T: Pod> Deref for Buffer<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        bytemuck::cast_slice(&self.bytes[self.padding_size..])
    }
}

impl<T: Pod> DerefMut for Buffer<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(&mut self.bytes[self.padding_size..])
    }
}

impl<T> Drop for Buffer<T> {
    fn drop(&mut self) {
        self.bytes.fill(0);
        zeroize::optimization_barrier(self.bytes.as_slice());
    }
}

/// Collects secret `items` into memory that is erased on drop, without an intermediate allocation.
pub(crate) fn collect_buffer<T: Pod>(items: impl ExactSizeIterator<Item = T>) -> Buffer<T> {
    let mut buffer = Buffer::new(items.len());
    for (element, item) in buffer.iter_mut().zip(items) {
        *element = item;
    }
    buffer
}
