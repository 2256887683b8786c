//! Adds encoded bodies, residue by residue and symbol by symbol.

use std::io;
use std::ops::Range;

use crate::buffer::Buffer;
use crate::carry::{add_symbols, compute_encoded_size, decode_symbols, encode_symbols};
use crate::executor::Executor;
use crate::header::{Header, create_body_hasher};
use crate::layout::Layout;
use crate::masked_sum::SumError;
use crate::modular::Modulus;
use crate::simd::{Simd, dispatch};
use crate::tile::{
    MAX_ADDEND_COUNT, PackedTile, TILE_LENGTH, TILE_SIZE, Tile, add_packed_tiles, add_tile,
    is_canonical, pack_tile, unpack_tile,
};

/// Tiles in one read. Their sums stay in cache while every body is added.
const TILES_PER_READ: usize = 32;

/// About 20 ms of a batch's work. More threads would also wait for the same memory bandwidth, and
/// count that time as CPU time. See `journal/ingest-roofline.md`.
const TILE_ADDITIONS_PER_THREAD: usize = 1 << 18;

/// Tiles of a checkpoint that one job adds, in about 0.1 ms.
const MIN_TILES_PER_JOB: usize = 512;

/// How many tiles ahead of its use a body is prefetched.
const PREFETCH_DISTANCE: usize = 2;

/// A body that need not be contiguous in memory.
pub trait StagedBody: Sync {
    /// Returns exactly the bytes of the body in `range`, which is at most 64 KiB long. Unless they
    /// are contiguous in memory, it copies them to `scratch`.
    fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]>;
}

impl StagedBody for [u8] {
    fn read_range<'a>(&'a self, range: Range<usize>, _: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        self.get(range).ok_or(io::ErrorKind::UnexpectedEof.into())
    }
}

impl StagedBody for Vec<u8> {
    fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        self.as_slice().read_range(range, scratch)
    }
}

impl<T: StagedBody + ?Sized> StagedBody for &T {
    fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        T::read_range(self, range, scratch)
    }
}

impl Header {
    /// Whether `body` still has the header's digest. No other check notices a change after a
    /// [`crate::BodyValidator`], and a sum with such a body cannot be unmasked.
    pub fn matches_body(&self, body: &(impl StagedBody + ?Sized)) -> io::Result<bool> {
        const READ_SIZE: usize = 64 << 10;

        let size = self.id.round.layout.body_size();
        let (mut hasher, mut scratch) = (create_body_hasher(), Vec::new());
        for start in (0..size).step_by(READ_SIZE) {
            hasher.update(body.read_range(start..size.min(start + READ_SIZE), &mut scratch)?);
        }
        Ok(hasher.finalize() == self.body_digest)
    }
}

/// Overwrites `output` with `sum` plus `bodies`, which are all canonical.
pub(crate) fn write_sum(
    executor: Executor,
    layout: &Layout,
    sum: &[u8],
    bodies: &[impl StagedBody],
    output: &mut [u8],
) -> Result<(), SumError> {
    let bodies = Vec::from_iter(bodies.iter().map(|body| body as &dyn StagedBody));
    write_sum_of_trait_objects(executor, layout, sum, &bodies, output)
}

/// It is not generic, so that its kernels are compiled with this crate's optimization.
fn write_sum_of_trait_objects(
    executor: Executor,
    layout: &Layout,
    sum: &[u8],
    bodies: &[&dyn StagedBody],
    output: &mut [u8],
) -> Result<(), SumError> {
    let addition_count = (bodies.len() + 1) * layout.tile_count();
    let executor = executor.limit_job_count(addition_count.div_ceil(TILE_ADDITIONS_PER_THREAD));
    let (tiles, syndromes) = output.split_at_mut(layout.tiles_size());
    let job_length = executor.get_job_length(layout.tile_count(), TILES_PER_READ);
    let jobs = (tiles.as_chunks_mut().0.chunks_mut(job_length)).zip((0..).step_by(job_length));
    let results = executor.run_jobs(jobs, |(tiles, first_index)| {
        write_tile_sums(layout, sum.as_chunks().0, bodies, first_index, tiles)
    });
    results.into_iter().collect::<Result<(), _>>()?;

    let (size, mut scratch) = (compute_encoded_size(layout.syndrome_length), Vec::new());
    let [mut sums, mut addends] = [(); 2].map(|()| vec![0; layout.syndrome_length]);
    for run_index in 0..layout.coded_run_count() {
        let start = layout.tiles_size() + run_index * size;
        let mut is_canonical = decode_symbols(&sum[start..][..size], &mut sums);
        for body_index in 0..bodies.len() {
            is_canonical &= decode_symbols(
                read_body(bodies, body_index, start..start + size, &mut scratch)?,
                &mut addends,
            );
            add_symbols(&mut sums, &addends);
        }
        if !is_canonical {
            return Err(SumError::Encoding("symbol"));
        }
        encode_symbols(&sums, &mut syndromes[run_index * size..][..size]);
    }
    Ok(())
}

fn read_body<'a>(
    bodies: &[&'a dyn StagedBody],
    body_index: usize,
    range: Range<usize>,
    scratch: &'a mut Vec<u8>,
) -> Result<&'a [u8], SumError> {
    let size = range.len();
    let check_size = |bytes: &'a [u8]| match bytes.len() {
        actual if actual == size => Ok(bytes),
        actual => Err(io::Error::other(format!(
            "read_range returned {actual} bytes; expected {size}"
        ))),
    };
    (bodies[body_index].read_range(range, scratch))
        .and_then(check_size)
        .map_err(|source| SumError::Read { body_index, source })
}

/// Writes the tiles of `sum` plus `bodies`, from `first_index` on.
fn write_tile_sums(
    layout: &Layout,
    sum: &[PackedTile],
    bodies: &[&dyn StagedBody],
    first_index: usize,
    output: &mut [PackedTile],
) -> Result<(), SumError> {
    let mut sums = Buffer::<Tile>::new(TILES_PER_READ.min(output.len()));
    let mut scratches: [Vec<u8>; MAX_ADDEND_COUNT] = Default::default();
    for (output, start) in
        (output.chunks_mut(TILES_PER_READ)).zip((first_index..).step_by(TILES_PER_READ))
    {
        let sums = &mut sums[..output.len()];
        let range = start * TILE_SIZE..(start + output.len()) * TILE_SIZE;
        for (packed, tile) in sum[start..].iter().zip(sums.iter_mut()) {
            dispatch!(|_simd| unpack_tile(packed, tile));
        }
        for first_body_index in (0..bodies.len()).step_by(MAX_ADDEND_COUNT) {
            let mut addends = [[].as_slice(); MAX_ADDEND_COUNT];
            for ((addend, scratch), body_index) in
                (addends.iter_mut().zip(&mut scratches)).zip(first_body_index..bodies.len())
            {
                *addend = read_body(bodies, body_index, range.clone(), scratch)?
                    .as_chunks()
                    .0;
            }
            dispatch!(|simd| add_pass(simd, layout, start, sums, addends));
        }
        for (tile, packed) in sums.iter().zip(output) {
            dispatch!(|_simd| pack_tile(tile, packed));
        }
    }
    Ok(())
}

/// Adds several bodies at once, since one sequential read leaves memory bandwidth unused. An empty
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

/// Adds `addends` to `sums`. Both are the bytes of a body from the tile at `offset` to a later tile,
/// or to its end. It fails, and leaves `sums` meaningless, only if `addends` are not canonical.
pub(crate) fn add_encoded_range(
    executor: Executor,
    layout: &Layout,
    offset: usize,
    sums: &mut [u8],
    addends: &[u8],
) -> Result<(), SumError> {
    let tiles_size = sums.len().min(layout.tiles_size() - offset);
    let (tiles, syndromes) = sums.split_at_mut(tiles_size);
    let job_length = executor.get_job_length(tiles_size / TILE_SIZE, MIN_TILES_PER_JOB);
    let jobs = (tiles.as_chunks_mut().0.chunks_mut(job_length)).zip((0..).step_by(job_length));
    let verdicts = executor.run_jobs(jobs, |(sums, index)| {
        let addends = &addends.as_chunks().0[index..];
        dispatch!(|simd| add_checked_tiles(simd, layout, offset / TILE_SIZE + index, sums, addends))
    });
    if verdicts.contains(&false) {
        return Err(SumError::Encoding("residue"));
    }
    let size = compute_encoded_size(layout.syndrome_length).max(1);
    let [mut left, mut right] = [(); 2].map(|()| vec![0; layout.syndrome_length]);
    for (sum, addend) in syndromes
        .chunks_mut(size)
        .zip(addends[tiles_size..].chunks(size))
    {
        if !(decode_symbols(sum, &mut left) && decode_symbols(addend, &mut right)) {
            return Err(SumError::Encoding("symbol"));
        }
        add_symbols(&mut left, &right);
        encode_symbols(&left, sum);
    }
    Ok(())
}

/// Returns whether `addends` are canonical.
#[inline(always)]
fn add_checked_tiles<S: Simd>(
    simd: S,
    layout: &Layout,
    first_index: usize,
    sums: &mut [PackedTile],
    addends: &[PackedTile],
) -> bool {
    let [mut left, mut right] = [[0; TILE_LENGTH]; 2];
    for ((sum, addend), tile_index) in sums.iter_mut().zip(addends).zip(first_index..) {
        let modulus = Modulus::new(simd, layout.get_tile_prime(tile_index));
        unpack_tile(addend, &mut right);
        if !is_canonical(modulus, &right) {
            return false;
        }
        unpack_tile(sum, &mut left);
        add_tile(modulus, &mut left, &right);
        pack_tile(&left, sum);
    }
    true
}
