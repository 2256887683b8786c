//! One body's chunks, in memory or in the spill file, hashed as they fill.

use std::io;

use onesum_protocol::Digest;

use super::error::StagingError;
use super::pool::Slot;
use super::spill::{CHUNK_SIZE, SpillIndex};

/// A body that is still arriving. Bytes go into the last of its slot's buffers.
pub(super) struct PartialBody {
    slot: Slot,
    /// Where each chunk before the current one is.
    filled_chunks: Vec<ChunkLocation>,
    received_bytes: usize,
    hasher: blake3::Hasher,
}

/// A complete body with the signed digest.
pub(crate) struct StagedBody(Box<PartialBody>);

#[derive(Clone, Copy)]
enum ChunkLocation {
    Memory { buffer_index: usize },
    Spilled(SpillIndex),
}

impl PartialBody {
    pub fn new(slot: Slot) -> Self {
        Self {
            slot,
            filled_chunks: Vec::new(),
            received_bytes: 0,
            hasher: blake3::Hasher::new(),
        }
    }

    pub fn received_bytes(&self) -> usize {
        self.received_bytes
    }

    pub fn is_complete(&self) -> bool {
        self.received_bytes == self.slot.pool.upload_size()
    }

    /// Takes bytes from the front of `input` until it is empty, the body is complete, or memory is
    /// exhausted. In the last case, call [`Self::spill_chunk`] and continue.
    pub fn append(&mut self, input: &mut &[u8]) {
        while !input.is_empty() && !self.is_complete() {
            let chunk_start = self.filled_chunks.len() * CHUNK_SIZE;
            let chunk_size = CHUNK_SIZE.min(self.slot.pool.upload_size() - chunk_start);
            let (filled_size, buffer_index) = (
                self.received_bytes - chunk_start,
                self.slot.buffers.len() - 1,
            );
            if filled_size == chunk_size {
                if !self.slot.try_grow() {
                    return;
                }
                self.filled_chunks
                    .push(ChunkLocation::Memory { buffer_index });
                continue;
            }
            let chunk = &mut self.slot.buffers[buffer_index][..chunk_size];
            let (piece, rest) = input.split_at(input.len().min(chunk_size - filled_size));
            chunk[filled_size..][..piece.len()].copy_from_slice(piece);
            if filled_size + piece.len() == chunk_size {
                // BLAKE3 reaches its full SIMD width only on large, aligned input.
                self.hasher.update(chunk);
            }
            self.received_bytes += piece.len();
            *input = rest;
        }
    }

    /// Moves the current, filled chunk to the spill file. This blocks.
    pub fn spill_chunk(&mut self) -> io::Result<()> {
        let index = self
            .slot
            .pool
            .spill_file
            .write_chunk(self.get_current_buffer())?;
        self.filled_chunks.push(ChunkLocation::Spilled(index));
        Ok(())
    }

    /// Discards the received bytes, and keeps the slot.
    pub fn clear(&mut self) {
        for location in self.filled_chunks.drain(..) {
            if let ChunkLocation::Spilled(index) = location {
                self.slot.pool.spill_file.free(index);
            }
        }
        self.slot.release_shared_chunks();
        self.received_bytes = 0;
        self.hasher.reset();
    }

    /// Checks a complete body against `expected_digest`.
    pub fn finish(self: Box<Self>, expected_digest: Digest) -> Result<StagedBody, StagingError> {
        let is_intact =
            self.is_complete() && Digest::from(self.hasher.finalize()) == expected_digest;
        is_intact
            .then_some(StagedBody(self))
            .ok_or(StagingError::WrongDigest)
    }

    fn get_current_buffer(&self) -> &[u8] {
        &self.slot.buffers[self.slot.buffers.len() - 1]
    }
}

impl Drop for PartialBody {
    fn drop(&mut self) {
        self.clear();
    }
}

impl StagedBody {
    /// Returns chunk `chunk_index`. A spilled chunk is read into `scratch`, which blocks.
    pub fn read_chunk<'a>(
        &'a self,
        chunk_index: usize,
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        let body = &self.0;
        match body.filled_chunks.get(chunk_index) {
            Some(&ChunkLocation::Memory { buffer_index }) => Ok(&body.slot.buffers[buffer_index]),
            Some(&ChunkLocation::Spilled(index)) => {
                scratch.resize(CHUNK_SIZE, 0);
                body.slot.pool.spill_file.read_chunk(index, scratch)?;
                Ok(scratch)
            }
            None => {
                Ok(&body.get_current_buffer()[..body.received_bytes - chunk_index * CHUNK_SIZE])
            }
        }
    }

    /// Returns a full chunk if it is in memory.
    pub fn get_resident_chunk(&self, chunk_index: usize) -> Option<&[u8]> {
        match *self.0.filled_chunks.get(chunk_index)? {
            ChunkLocation::Memory { buffer_index } => Some(&self.0.slot.buffers[buffer_index]),
            ChunkLocation::Spilled(_) => None,
        }
    }
}
