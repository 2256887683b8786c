//! Reads and adds the masked parts of staged bodies.

use std::io;
use std::ops::Range;

use super::StagedUpload;
use crate::buffer::Buffer;
use crate::executor::Executor;
use crate::header::{Header, create_masked_hasher};
use crate::layout::Layout;
use crate::modular::Modulus;
use crate::simd::{Simd, dispatch};
use crate::tile::{MAX_ADDEND_COUNT, PackedTile, TILE_SIZE, Tile, add_packed_tiles, pack_tile};

/// Tiles in one read. Their sums stay in cache while every upload is added.
pub(super) const TILES_PER_READ: usize = 32;

/// Additions of a tile that make a job of about a millisecond.
const MIN_ADDITIONS_PER_JOB: usize = 16_384;

/// How many tiles ahead of its use a body is prefetched.
pub(super) const PREFETCH_DISTANCE: usize = 2;

/// Overwrites `output` with the sum of the bodies of `uploads`, of which there is at least one.
pub(super) fn add_bodies(
    executor: Executor,
    layout: &Layout,
    uploads: &[&dyn StagedUpload],
    output: &mut [PackedTile],
) -> io::Result<()> {
    let job_length = executor.get_job_length(
        layout.tile_count(),
        (MIN_ADDITIONS_PER_JOB / uploads.len()).max(TILES_PER_READ),
    );
    let jobs = output.chunks_mut(job_length).zip((0..).step_by(job_length));
    let results = executor.run_jobs(jobs, |(tiles, first_index)| {
        add_tile_range(layout, uploads, first_index, tiles)
    });
    results.into_iter().collect()
}

/// Whether the stored tiles of `upload` are still those that were validated.
pub(super) fn is_stored_intact(layout: &Layout, upload: &dyn StagedUpload) -> io::Result<bool> {
    let tile_count = layout.tile_count();
    let (mut hasher, mut scratch) = (create_masked_hasher(), Vec::new());
    for start in (0..tile_count).step_by(TILES_PER_READ) {
        let indices = start..tile_count.min(start + TILES_PER_READ);
        hasher.update(read_tiles(upload, indices, &mut scratch)?.as_flattened());
    }
    Ok(hasher.finalize() == upload.proven_upload().masked_digest)
}

pub(super) fn read_tiles<'a>(
    upload: &'a dyn StagedUpload,
    indices: Range<usize>,
    scratch: &'a mut Vec<u8>,
) -> io::Result<&'a [PackedTile]> {
    let (start, size) = (
        Header::SIZE + indices.start * TILE_SIZE,
        indices.len() * TILE_SIZE,
    );
    let bytes = upload.read_range(start..start + size, scratch)?;
    if bytes.len() != size {
        return Err(io::Error::other(format!(
            "read_range returned {} bytes; expected {size}",
            bytes.len()
        )));
    }
    Ok(bytes.as_chunks().0)
}

/// Writes the sum of the uploads' tiles from `first_index` on.
fn add_tile_range(
    layout: &Layout,
    uploads: &[&dyn StagedUpload],
    first_index: usize,
    output: &mut [PackedTile],
) -> io::Result<()> {
    let mut sums = Buffer::<Tile>::new(TILES_PER_READ);
    let mut scratches: [Vec<u8>; MAX_ADDEND_COUNT] = Default::default();
    for (output, start) in output
        .chunks_mut(TILES_PER_READ)
        .zip((first_index..).step_by(TILES_PER_READ))
    {
        let sums = &mut sums[..output.len()];
        sums.as_flattened_mut().fill(0);
        for uploads in uploads.chunks(MAX_ADDEND_COUNT) {
            let mut addends = [[].as_slice(); MAX_ADDEND_COUNT];
            for ((addend, upload), scratch) in addends.iter_mut().zip(uploads).zip(&mut scratches) {
                *addend = read_tiles(*upload, start..start + output.len(), scratch)?;
            }
            dispatch!(|simd| add_pass(simd, layout, start, sums, addends));
        }
        for (sum, packed) in sums.iter().zip(output) {
            dispatch!(|_simd| pack_tile(sum, packed));
        }
    }
    Ok(())
}

/// Adds several uploads at once, since one sequential read leaves memory bandwidth unused. An empty
/// addend counts as zero.
#[inline(always)]
fn add_pass<S: Simd>(
    simd: S,
    layout: &Layout,
    first_index: usize,
    sums: &mut [Tile],
    addends: [&[PackedTile]; MAX_ADDEND_COUNT],
) {
    for (offset, sum) in sums.iter_mut().enumerate() {
        let modulus = Modulus::new(simd, layout.get_tile_prime(first_index + offset));
        let tiles = addends.map(|tiles| tiles.get(offset).unwrap_or(&[0; TILE_SIZE]));
        add_packed_tiles(modulus, sum, tiles, PREFETCH_DISTANCE);
    }
}
