//! Sums of multiples of points by buckets, whose addresses depend on the digits.

use bytemuck::cast_slice_mut;

use super::digits::{combine_windows, split_public_scalars};
use super::lanes::{Lanes, MAX_LANE_COUNT, Vector, dispatch_lanes, split_rows};
use super::point::Point;
use super::scalars::{SCALAR_BITS, Words};
use super::table::{Addends, get_common_kernel};
use crate::buffer::Buffer;
use crate::simd::prefetch_line;

/// More buckets than those of this width leave the second-level cache.
pub(crate) const MAX_DIGIT_BITS: u32 = 12;

/// Returns the field multiplications of one row of [`sum_buckets`].
pub(crate) fn count_bucket_multiplications(addend_count: usize, digit_bits: u32) -> usize {
    7 * addend_count + (9 << digit_bits)
}

/// Returns the inner product of `scalars` and the concatenation of `parts`, in variable time.
pub(crate) fn multiply_public_scalars(parts: &[Addends], scalars: &[Words]) -> Point {
    let lane_count = dispatch_lanes!(get_common_kernel(parts), |L| L::LANE_COUNT);
    let count_windows = |digit_bits| SCALAR_BITS.div_ceil(digit_bits) as usize;
    let digit_bits = (3..=MAX_DIGIT_BITS)
        .min_by_key(|digit_bits| {
            count_windows(*digit_bits).next_multiple_of(lane_count)
                * count_bucket_multiplications(scalars.len(), *digit_bits)
        })
        .expect("the range is not empty");
    let digits = split_public_scalars(scalars, digit_bits, count_windows(digit_bits));
    combine_windows(&sum_buckets(parts, &digits, digit_bits), digit_bits)
}

/// Returns the inner product of each row of `digits` and the concatenation of `parts`.
///
/// No digit's magnitude may exceed `2^(digit_bits - 1)`. The instruction sequence is independent of
/// `digits`, but **the bucket addresses are not**.
#[inline(never)]
pub(crate) fn sum_buckets(parts: &[Addends], digits: &[i16], digit_bits: u32) -> Buffer<Point> {
    let row_length = parts.iter().map(|part| part.len()).sum::<usize>();
    let mut sums = Buffer::new(digits.len() / row_length);
    dispatch_lanes!(get_common_kernel(parts), |L| {
        let mut buckets = Buckets::<L>::new((1 << (digit_bits - 1)) + 1);
        let digits = digits.chunks(L::LANE_COUNT * row_length);
        for (digits, sums) in digits.zip(sums.chunks_mut(L::LANE_COUNT)) {
            buckets.fill_buckets(parts, split_rows(digits, row_length));
            buckets.sum_weighted().store_points(sums);
        }
    });
    sums
}

/// Each lane has its own buckets, so no two lanes write one address. They are ordered by the
/// magnitude of their digit, and then by lane.
struct Buckets<L: Lanes>(Buffer<L::Vector>);

impl<L: Lanes> Buckets<L> {
    /// The vectors that hold the words of one point.
    const STRIDE: usize = (4 * L::LIMB_COUNT).div_ceil(L::LANE_COUNT);

    fn new(count: usize) -> Self {
        Self(Buffer::new(count * L::LANE_COUNT * Self::STRIDE))
    }

    /// Sets each bucket to the sum of the addends whose digit has its magnitude.
    #[inline(always)]
    fn fill_buckets(&mut self, parts: &[Addends], rows: [&[i16]; MAX_LANE_COUNT]) {
        let buckets = &mut *self.0;
        Self::scatter_points(buckets, [0; MAX_LANE_COUNT], Point::create_identity());
        let (first, others) = buckets.split_at_mut(L::LANE_COUNT * Self::STRIDE);
        for other in others.chunks_exact_mut(first.len()) {
            other.copy_from_slice(first);
        }
        let (mut column, last_column) = (0, rows[0].len() - 1);
        for part in parts {
            for [plus, minus, cross] in part.cast_addends::<L>() {
                let mut indexes = [0; MAX_LANE_COUNT];
                for lane in 0..L::LANE_COUNT {
                    indexes[lane] = rows[lane][column].unsigned_abs().into();
                    let next_index = rows[lane][last_column.min(column + 1)].unsigned_abs();
                    let start = Self::locate_bucket(next_index.into(), lane);
                    let address = buckets.as_ptr().wrapping_add(start).cast::<u8>();
                    for offset in (0..Self::STRIDE * size_of::<L::Vector>()).step_by(64) {
                        prefetch_line(address.wrapping_add(offset));
                    }
                }
                let sign_mask =
                    L::collect_words(|lane| (i64::from(rows[lane][column]) >> 63) as u64);
                let addend = [
                    L::broadcast_limbs(plus),
                    L::broadcast_limbs(minus),
                    L::broadcast_limbs(cross),
                ];
                let sum = Self::gather_points(buckets, indexes).add_signed(sign_mask, addend);
                Self::scatter_points(buckets, indexes, sum);
                column += 1;
            }
        }
    }

    /// Returns the sum of each bucket times its magnitude.
    #[inline(always)]
    fn sum_weighted(&self) -> Point<L> {
        let (mut suffix_sum, mut total) = (Point::create_identity(), Point::create_identity());
        for index in (1..self.0.len() / (L::LANE_COUNT * Self::STRIDE)).rev() {
            suffix_sum =
                suffix_sum.add_point(Self::gather_points(&self.0, [index; MAX_LANE_COUNT]));
            total = total.add_point(suffix_sum);
        }
        total
    }

    #[inline(always)]
    fn locate_bucket(index: usize, lane: usize) -> usize {
        (index * L::LANE_COUNT + lane) * Self::STRIDE
    }

    #[inline(always)]
    fn gather_points(buckets: &[L::Vector], indexes: [usize; MAX_LANE_COUNT]) -> Point<L> {
        // The fifth element takes the padding of a bucket.
        let mut elements = [L::zeroed(); 5];
        let vectors: &mut [L::Vector] = cast_slice_mut(&mut elements);
        for lane in 0..L::LANE_COUNT {
            let bucket = &buckets[Self::locate_bucket(indexes[lane], lane)..][..Self::STRIDE];
            for part in 0..Self::STRIDE {
                vectors[part * L::LANE_COUNT + lane] = bucket[part];
            }
        }
        for part in 0..Self::STRIDE {
            L::Vector::transpose(&mut vectors[part * L::LANE_COUNT..][..L::LANE_COUNT]);
        }
        let [x, y, z, t, _] = elements;
        Point([x, y, z, t])
    }

    #[inline(always)]
    fn scatter_points(
        buckets: &mut [L::Vector],
        indexes: [usize; MAX_LANE_COUNT],
        Point([x, y, z, t]): Point<L>,
    ) {
        let mut elements = [x, y, z, t, t];
        let vectors: &mut [L::Vector] = cast_slice_mut(&mut elements);
        for part in 0..Self::STRIDE {
            L::Vector::transpose(&mut vectors[part * L::LANE_COUNT..][..L::LANE_COUNT]);
        }
        for lane in 0..L::LANE_COUNT {
            let bucket = &mut buckets[Self::locate_bucket(indexes[lane], lane)..][..Self::STRIDE];
            for part in 0..Self::STRIDE {
                bucket[part] = vectors[part * L::LANE_COUNT + lane];
            }
        }
    }
}
