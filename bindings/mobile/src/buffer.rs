//! Arrays cross the boundary as borrowed bytes in the machine's byte order, never as lists.

use bytemuck::Pod;

use crate::OnesumError;
use crate::error::Result;

/// Copies the elements in `bytes`, which may be misaligned, and which another thread of the app may
/// write to. An update that changed during its preparation would contradict its commitment.
pub(crate) fn copy_elements<T: Pod>(owner: &str, bytes: &[u8]) -> Result<Vec<T>> {
    if !bytes.len().is_multiple_of(size_of::<T>()) {
        return Err(OnesumError::InvalidUpdate(format!(
            "{owner} has {} bytes; expected a multiple of the element size, {}",
            bytes.len(),
            size_of::<T>()
        )));
    }
    Ok(bytemuck::pod_collect_to_vec(bytes))
}

/// Fills the whole of the caller's buffer.
pub(crate) fn copy_to_output(owner: &str, bytes: &[u8], output: &mut [u8]) -> Result<()> {
    if output.len() != bytes.len() {
        return Err(OnesumError::InvalidArgument(format!(
            "the output buffer has {} bytes, but {owner} has {}",
            output.len(),
            bytes.len()
        )));
    }
    output.copy_from_slice(bytes);
    Ok(())
}
