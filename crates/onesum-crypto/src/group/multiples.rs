//! Sums of multiples of fixed points, in constant time: each digit selects from a table in registers.

use std::iter::successors;

use super::digits::{combine_windows, split_scalars, write_signed_digits};
use super::field::HALF;
use super::lanes::{
    Kernel, Lanes, MAX_LANE_COUNT, MULTIPLE_COUNT, Vector, dispatch_lanes, split_rows,
};
use super::point::Point;
use super::scalars::Words;
use super::table::AddendTable;
use crate::buffer::{Buffer, collect_buffer};
use crate::executor::Executor;
use crate::simd::dispatch;

/// The width of a digit, and the number of digits in a scalar.
const DIGIT_BITS: u32 = MULTIPLE_COUNT.ilog2() + 1;
const DIGIT_COUNT: usize = 64;

/// Multiplies fixed points by secrets.
pub(crate) struct SecretMultiplier {
    kernel: Kernel,
    point_count: usize,
    /// The addends of 1 to 8 times each point: by point, by word, and then by factor.
    multiples: Vec<[u64; MULTIPLE_COUNT]>,
}

impl SecretMultiplier {
    /// The length of `points` is a multiple of 8.
    pub fn new(executor: Executor, points: &[Point]) -> Self {
        let table = AddendTable::from_multiples(executor, points, MULTIPLE_COUNT);
        let (addends, length) = (
            table.get_all(),
            table.get_range(0..points.len()).words.len(),
        );
        let get_words =
            |index| std::array::from_fn(|factor| addends.words[factor * length + index]);
        Self {
            kernel: addends.kernel,
            point_count: points.len(),
            multiples: (0..length).map(get_words).collect(),
        }
    }

    /// Returns the inner product of `scalars` and the first points.
    pub fn multiply_scalars(&self, executor: Executor, scalars: &[Words]) -> Point {
        let digits = split_scalars(scalars, DIGIT_BITS, DIGIT_COUNT);
        combine_windows(
            &self.sum_multiples(executor, &digits, scalars.len()),
            DIGIT_BITS,
        )
    }

    /// Returns the inner product of each row of `values` and the points. A magnitude above
    /// `2 * bound` gives an unspecified point.
    pub fn multiply_integer_rows(
        &self,
        executor: Executor,
        values: &[i64],
        bound: u128,
    ) -> Buffer<Point> {
        let row_length = self.point_count;
        let digit_count = (bound.ilog2() + 3).div_ceil(DIGIT_BITS) as usize;
        let mut digits = Buffer::new(digit_count * values.len());
        let mut quotients = collect_buffer(values.iter().copied());
        for (row, digits) in quotients
            .chunks_mut(row_length)
            .zip(digits.chunks_mut(digit_count * row_length))
        {
            dispatch!(|_simd| write_signed_digits(row, DIGIT_BITS, digits));
        }
        let windows = self.sum_multiples(executor, &digits, row_length);
        collect_buffer(
            windows
                .chunks(digit_count)
                .map(|windows| combine_windows(windows, DIGIT_BITS)),
        )
    }

    /// Returns the inner product of the first points and each row of `digits` from -8 to 8.
    fn sum_multiples(
        &self,
        executor: Executor,
        digits: &[i16],
        row_length: usize,
    ) -> Buffer<Point> {
        let mut sums = Buffer::new(digits.len() / row_length);
        let jobs =
            (digits.chunks(MAX_LANE_COUNT * row_length)).zip(sums.chunks_mut(MAX_LANE_COUNT));
        executor.run_jobs(jobs, |(digits, sums)| {
            dispatch_lanes!(self.kernel, |L| {
                let digits = digits.chunks(L::LANE_COUNT * row_length);
                for (digits, sums) in digits.zip(sums.chunks_mut(L::LANE_COUNT)) {
                    sum_lanes::<L>(&self.multiples, split_rows(digits, row_length))
                        .store_points(sums);
                }
            });
        });
        sums
    }
}

/// Multiplies one point by secrets, without doublings.
pub(crate) struct FixedBase(SecretMultiplier);

impl FixedBase {
    pub fn new(base: Point) -> Self {
        let powers = successors(Some(base), |point| {
            Some(point.multiply_by_power_of_two(DIGIT_BITS))
        });
        let powers = Vec::from_iter(powers.take(DIGIT_COUNT));
        Self(SecretMultiplier::new(Executor::CurrentThread, &powers))
    }

    /// Adds `factors[i] * base` to each `points[i]`.
    pub fn add_products(&self, points: &mut [Point], factors: &[Words]) {
        let (windows, count) = (
            split_scalars(factors, DIGIT_BITS, DIGIT_COUNT),
            factors.len(),
        );
        let get_digit = |index| windows[index % DIGIT_COUNT * count + index / DIGIT_COUNT];
        let digits = collect_buffer((0..windows.len()).map(get_digit));
        let products = (self.0).sum_multiples(Executor::CurrentThread, &digits, DIGIT_COUNT);
        for (point, product) in points.iter_mut().zip(products.iter()) {
            *point = point.add_point(*product);
        }
    }
}

/// Each lane has one of `rows`.
#[inline(always)]
fn sum_lanes<L: Lanes>(
    multiples: &[[u64; MULTIPLE_COUNT]],
    rows: [&[i16]; MAX_LANE_COUNT],
) -> Point<L> {
    let mut sum = Point::create_identity();
    let columns = multiples
        .chunks_exact(3 * L::LIMB_COUNT)
        .take(rows[0].len());
    for (column, multiples) in columns.enumerate() {
        let get_digit = |lane: usize| i64::from(rows[lane][column]);
        // It is -1 for a digit of 0.
        let get_index =
            |lane| (get_digit(lane) ^ get_digit(lane) >> 63) - (get_digit(lane) >> 63) - 1;
        // The barrier keeps the compiler from turning the masks into branches.
        let [sign_mask, zero_mask, indexes] = std::hint::black_box([
            L::collect_words(|lane| (get_digit(lane) >> 63) as u64),
            L::collect_words(|lane| (get_index(lane) >> 63) as u64),
            L::collect_words(|lane| get_index(lane) as u64 % MULTIPLE_COUNT as u64),
        ]);
        let selector = L::Vector::create_selector(indexes);
        let mut addend = [L::splat(&HALF), L::splat(&HALF), L::zeroed()];
        for (part, multiples) in addend.iter_mut().zip(multiples.chunks_exact(L::LIMB_COUNT)) {
            for (limb, candidates) in part.as_vectors_mut().iter_mut().zip(multiples) {
                *limb =
                    L::Vector::select(zero_mask, L::Vector::look_up(selector, candidates), *limb);
            }
        }
        sum = sum.add_signed(sign_mask, addend);
    }
    sum
}
