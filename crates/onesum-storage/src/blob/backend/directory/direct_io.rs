//! Sequential file I/O that bypasses the page cache where the file system allows.
//!
//! A checkpoint is written once and almost never read, so caching it only costs: page allocation,
//! a copy and eviction. `journal/checkpoint-writes.md` has the measurements.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};

use bytes::Bytes;

use crate::blob::buffer::{BLOCK_SIZE, BlobBuffer, HUGE_PAGE_SIZE};

/// A smaller transfer goes through the page cache.
pub const MIN_DIRECT_SIZE: usize = 256 << 10;

/// Writes `content` at the position of `file`, which should be a multiple of [`BLOCK_SIZE`].
pub fn write_content(mut file: &File, content: &[u8]) -> io::Result<()> {
    if content.len() < MIN_DIRECT_SIZE {
        return file.write_all(content);
    }
    let (blocks, tail) = content.split_at(content.len() - content.len() % BLOCK_SIZE);
    if blocks.as_ptr().addr().is_multiple_of(BLOCK_SIZE) {
        write_blocks(file, blocks)?;
    } else {
        let mut buffer = BlobBuffer::new(blocks.len().min(HUGE_PAGE_SIZE))?;
        for chunk in blocks.chunks(HUGE_PAGE_SIZE) {
            buffer[..chunk.len()].copy_from_slice(chunk);
            write_blocks(file, &buffer[..chunk.len()])?;
        }
    }
    file.write_all(tail)
}

/// Reads `size` bytes at the position of `file`. Unless they are its last, `size` must be a multiple
/// of [`BLOCK_SIZE`].
pub fn read_content(mut file: &File, size: usize) -> io::Result<Bytes> {
    if size < MIN_DIRECT_SIZE {
        let mut content = vec![0; size];
        file.read_exact(&mut content)?;
        return Ok(content.into());
    }
    let mut buffer = BlobBuffer::new(size.next_multiple_of(BLOCK_SIZE))?;
    let mut length = 0;
    while length < size {
        match run_direct(file, || file.read(&mut buffer[length..]))? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            count => length += count,
        }
    }
    Ok(buffer.into_bytes(size))
}

fn write_blocks(mut file: &File, mut blocks: &[u8]) -> io::Result<()> {
    while !blocks.is_empty() {
        match run_direct(file, || file.write(blocks))? {
            0 => return Err(ErrorKind::WriteZero.into()),
            count => blocks = &blocks[count..],
        }
    }
    Ok(())
}

/// Runs one `transfer` on `file` with `O_DIRECT`, or without it if the file system rejects the flag
/// or the alignment.
#[cfg(target_os = "linux")]
fn run_direct(file: &File, mut transfer: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    use rustix::fs::{OFlags, fcntl_setfl};

    if fcntl_setfl(file, OFlags::DIRECT).is_ok() {
        let result = transfer();
        fcntl_setfl(file, OFlags::empty())?;
        match result {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::InvalidInput | ErrorKind::Interrupted
                ) => {}
            result => return result,
        }
    }
    transfer()
}

#[cfg(not(target_os = "linux"))]
fn run_direct(_: &File, mut transfer: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    transfer()
}

#[cfg(test)]
mod tests {
    use std::io::Seek;

    use super::*;

    #[test]
    fn any_alignment_of_address_and_position_round_trips() {
        let size = HUGE_PAGE_SIZE + MIN_DIRECT_SIZE + 100;
        let mut source = BlobBuffer::new(size + 16).unwrap();
        blake3::Hasher::new().finalize_xof().fill(&mut source);
        // An unaligned position makes the kernel reject direct I/O, which exercises the fallback.
        for (address_offset, position) in [(0, 0), (16, 0), (0, 3), (16, 3)] {
            let content = &source[address_offset..][..size];
            let mut file = tempfile::tempfile().unwrap();
            write_content(&file, &source[..position]).unwrap();
            write_content(&file, content).unwrap();
            file.rewind().unwrap();
            assert_eq!(read_content(&file, position).unwrap(), source[..position]);
            assert!(read_content(&file, size).unwrap() == content);
            assert_eq!(
                read_content(&file, size).unwrap_err().kind(),
                ErrorKind::UnexpectedEof
            );
        }
    }
}
