//! The public random matrix `Pi`, of 256 rows and `W` columns, and its product with secret rows.
//!
//! An entry is the sum of two keystream bits minus 1, so one byte, a pattern, holds one column of a
//! group of four matrix rows. Patterns index memory, and secrets never do.

use crate::buffer::Buffer;
use crate::executor::Executor;
use crate::keystream::Keystream;
use crate::packing::Segment;
use crate::simd::dispatch;
use crate::tile::TILE_LENGTH;

/// `R`, the rows of the matrix.
pub(crate) const PROJECTION_LENGTH: usize = 256;
pub(crate) const GROUP_LENGTH: usize = 4;
pub(crate) const GROUP_COUNT: usize = PROJECTION_LENGTH / GROUP_LENGTH;

/// The product of the matrix and one row of a message.
pub(crate) type Projection = [i64; PROJECTION_LENGTH];

/// The patterns of one stripe of the matrix, by group and then by column.
pub(crate) type MatrixStripe = [[u8; TILE_LENGTH]; GROUP_COUNT];

/// Projects one row for each of `projections`. `read_segment` takes a row's and a stripe's index.
///
/// For each band it adds each column to the bucket of its entries, and then combines the buckets.
/// That takes one addition for five entries, and no multiplication. See journal/projection.md.
pub(crate) fn write_projections(
    executor: Executor,
    stripe_count: usize,
    mut matrix: Keystream,
    read_segment: &(dyn Fn(usize, usize, &mut Segment) + Sync),
    projections: &mut [Projection],
) {
    let mut stripes = vec![[[0; TILE_LENGTH]; BAND_COUNT]; stripe_count];
    let mut patterns: MatrixStripe = [[0; TILE_LENGTH]; GROUP_COUNT];
    for indices in &mut stripes {
        matrix.fill(&mut patterns);
        dispatch!(|_simd| convert_patterns(&patterns, indices));
    }
    let job_length = executor
        .get_job_length(projections.len(), 1)
        .next_multiple_of(LANE_COUNT);
    let jobs = (0..)
        .step_by(job_length)
        .zip(projections.chunks_mut(job_length));
    executor.run_jobs(jobs, |(first_index, projections)| {
        let mut columns = Buffer::<[Lanes; TILE_LENGTH]>::new(stripe_count);
        let mut buckets = Buffer::<[Buckets; BANDS_PER_PASS]>::new(1);
        let mut segment = [0; TILE_LENGTH];
        for (batch_index, projections) in projections.chunks_mut(LANE_COUNT).enumerate() {
            for (stripe_index, columns) in columns.iter_mut().enumerate() {
                for lane in 0..projections.len() {
                    read_segment(
                        first_index + batch_index * LANE_COUNT + lane,
                        stripe_index,
                        &mut segment,
                    );
                    for (column, value) in columns.iter_mut().zip(&segment) {
                        column[lane] = *value;
                    }
                }
            }
            dispatch!(|_simd| project_columns(&stripes, &columns, &mut buckets[0], projections));
        }
    });
}

/// Message rows that are projected together: one cache line of a column.
const LANE_COUNT: usize = 8;

/// The matrix rows in a band, whose entries are the base-3 digits of a bucket's index.
const BAND_LENGTH: usize = 5;
const BAND_COUNT: usize = PROJECTION_LENGTH.div_ceil(BAND_LENGTH);

/// Bands that share each load of a column. Streaming the columns costs more than missing a bucket.
const BANDS_PER_PASS: usize = 13;

const _: () = assert!(BAND_COUNT.is_multiple_of(BANDS_PER_PASS));

type Lanes = [i64; LANE_COUNT];

/// 243 are used. With 256, an index needs no bounds check.
type Buckets = [Lanes; 256];

/// The bucket indices of one stripe of the matrix, by band and then by column.
type BucketIndices = [[u8; TILE_LENGTH]; BAND_COUNT];

/// `indices` must be zero before.
#[inline(always)]
fn convert_patterns(patterns: &MatrixStripe, indices: &mut BucketIndices) {
    for row_index in (0..PROJECTION_LENGTH).rev() {
        let low_bit = 1_u8 << (row_index % GROUP_LENGTH * 2);
        let patterns = &patterns[row_index / GROUP_LENGTH];
        for (index, pattern) in indices[row_index / BAND_LENGTH].iter_mut().zip(patterns) {
            *index = 3 * *index
                + u8::from(pattern & low_bit != 0)
                + u8::from(pattern & low_bit << 1 != 0);
        }
    }
}

#[inline(always)]
fn project_columns(
    stripes: &[BucketIndices],
    columns: &[[Lanes; TILE_LENGTH]],
    buckets: &mut [Buckets; BANDS_PER_PASS],
    projections: &mut [Projection],
) {
    for pass_index in 0..BAND_COUNT / BANDS_PER_PASS {
        buckets.as_flattened_mut().as_flattened_mut().fill(0);
        for (stripe, columns) in stripes.iter().zip(columns) {
            let bands: &[_; BANDS_PER_PASS] = &stripe.as_chunks().0[pass_index];
            for (column_index, &column) in columns.iter().enumerate() {
                for (buckets, indices) in buckets.iter_mut().zip(bands) {
                    add_lanes(&mut buckets[usize::from(indices[column_index])], column);
                }
            }
        }
        for (buckets, band_index) in buckets.iter_mut().zip(pass_index * BANDS_PER_PASS..) {
            let digit_sums = sum_buckets_by_digit(buckets);
            for ([negative, positive], index) in digit_sums
                .iter()
                .zip(band_index * BAND_LENGTH..PROJECTION_LENGTH)
            {
                for (lane, projection) in projections.iter_mut().enumerate() {
                    projection[index] = positive[lane].wrapping_sub(negative[lane]);
                }
            }
        }
    }
}

/// Returns, for each digit of an index, the sums of the buckets in which it is 0 and 2.
#[inline(always)]
fn sum_buckets_by_digit(buckets: &mut Buckets) -> [[Lanes; 2]; BAND_LENGTH] {
    let mut digit_sums = [[[0; LANE_COUNT]; 2]; BAND_LENGTH];
    for (digit_index, [negative, positive]) in digit_sums.iter_mut().enumerate().rev() {
        let stride = 3_usize.pow(digit_index as u32);
        for index in 0..stride {
            let (middle, high) = (buckets[index + stride], buckets[index + 2 * stride]);
            add_lanes(negative, buckets[index]);
            add_lanes(positive, high);
            add_lanes(&mut buckets[index], middle);
            add_lanes(&mut buckets[index], high);
        }
    }
    digit_sums
}

#[inline(always)]
fn add_lanes(sums: &mut Lanes, addends: Lanes) {
    for (sum, addend) in sums.iter_mut().zip(&addends) {
        *sum = sum.wrapping_add(*addend);
    }
}
