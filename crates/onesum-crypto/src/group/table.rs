//! Tables of public affine points, in the limbs of one kernel.

use std::ops::Range;

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};

use super::encoding::{EncodedPoint, decode_lanes, raise_to_root_exponent};
use super::field::{CURVE_D, Field, HALF, ONE};
use super::lanes::{Kernel, Lanes, dispatch_lanes};
use super::point::Point;
use crate::buffer::Buffer;
use crate::executor::Executor;

/// The points of one job, which share one inversion.
const POINTS_PER_JOB: usize = 128;

/// An affine point as `[(y + x) / 2, (y - x) / 2, d * x * y]`.
pub(super) type Addend<L> = [<L as Lanes>::Limbs; 3];

/// A list of addends. Every operation on it uses the kernel that built it.
pub(crate) struct AddendTable {
    kernel: Kernel,
    words: Vec<u64>,
}

/// Consecutive addends of an [`AddendTable`].
#[derive(Clone, Copy)]
pub(crate) struct Addends<'a> {
    pub(super) kernel: Kernel,
    pub(super) words: &'a [u64],
}

impl AddendTable {
    /// Returns `None` if any encoding is invalid. Variable time.
    pub fn decode(kernel: Kernel, encodings: &[EncodedPoint]) -> Option<Self> {
        let mut words = vec![0; encodings.len() * count_addend_words(kernel)];
        dispatch_lanes!(kernel, |L| {
            let points = decode_lanes::<L>(encodings)?;
            let addends = cast_slice_mut(&mut words).chunks_mut(L::LANE_COUNT);
            for (Point([x, y, _, t]), addends) in points.iter().zip(addends) {
                store_addends([*x, *y, *t], L::splat(&HALF), L::splat(&CURVE_D), addends);
            }
            Some(())
        })?;
        Some(Self { kernel, words })
    }

    /// Returns `2^exponent * point`, by exponent and then by point.
    pub fn from_shifts(executor: Executor, points: &[Point], exponents: &[u32]) -> Self {
        let (kernel, mut order) = (Kernel::get_current(), Vec::from_iter(0..exponents.len()));
        order.sort_by_key(|index| exponents[*index]);
        Self::from_jobs(executor, kernel, points, exponents.len(), |points| {
            dispatch_lanes!(kernel, |L| {
                let count = points.len() / L::LANE_COUNT;
                let mut shifts = Buffer::<Point<L>>::new(exponents.len() * count);
                for (offset, points) in points.chunks(L::LANE_COUNT).enumerate() {
                    let (mut point, mut exponent) = (Point::<L>::load_points(points), 0);
                    for &index in &order {
                        point = point.multiply_by_power_of_two(exponents[index] - exponent);
                        (shifts[index * count + offset], exponent) = (point, exponents[index]);
                    }
                }
                normalize_points(&shifts)
            })
        })
    }

    /// Returns 1 to `multiple_count` times each point, by factor and then by point.
    pub(super) fn from_multiples(
        executor: Executor,
        points: &[Point],
        multiple_count: usize,
    ) -> Self {
        let kernel = Kernel::get_current();
        Self::from_jobs(executor, kernel, points, multiple_count, |points| {
            dispatch_lanes!(kernel, |L| {
                let count = points.len() / L::LANE_COUNT;
                let mut multiples = Buffer::<Point<L>>::new(multiple_count * count);
                for (offset, points) in points.chunks(L::LANE_COUNT).enumerate() {
                    multiples[offset] = Point::load_points(points);
                }
                for index in count..multiples.len() {
                    multiples[index] = multiples[index - count].add_point(multiples[index % count]);
                }
                normalize_points(&multiples)
            })
        })
    }

    /// `build_rows` returns the words of `row_count` rows of addends for a part of `points`, whose
    /// length is a multiple of every lane count.
    fn from_jobs(
        executor: Executor,
        kernel: Kernel,
        points: &[Point],
        row_count: usize,
        build_rows: impl Fn(&[Point]) -> Vec<u64> + Send + Sync,
    ) -> Self {
        assert!(
            points.len().is_multiple_of(super::lanes::MAX_LANE_COUNT),
            "the length of points is not a multiple of MAX_LANE_COUNT"
        );
        let jobs = executor.run_jobs(points.chunks(POINTS_PER_JOB), build_rows);
        let mut words = Vec::with_capacity(jobs.iter().map(Vec::len).sum());
        for row_index in 0..row_count {
            for rows in &jobs {
                let length = rows.len() / row_count;
                words.extend_from_slice(&rows[row_index * length..][..length]);
            }
        }
        Self { kernel, words }
    }

    pub fn len(&self) -> usize {
        self.get_all().len()
    }

    pub fn get_all(&self) -> Addends<'_> {
        Addends {
            kernel: self.kernel,
            words: &self.words,
        }
    }

    pub fn get_range(&self, range: Range<usize>) -> Addends<'_> {
        let word_count = count_addend_words(self.kernel);
        Addends {
            kernel: self.kernel,
            words: &self.words[range.start * word_count..range.end * word_count],
        }
    }
}

impl<'a> Addends<'a> {
    pub(super) fn len(self) -> usize {
        self.words.len() / count_addend_words(self.kernel)
    }

    /// `L` must belong to the table's kernel.
    #[inline(always)]
    pub(super) fn cast_addends<L: Lanes>(self) -> &'a [Addend<L>] {
        cast_slice(self.words)
    }
}

/// Returns the kernel of `parts`, which must not be empty.
pub(super) fn get_common_kernel(parts: &[Addends]) -> Kernel {
    let kernel = parts[0].kernel;
    assert!(
        parts.iter().all(|part| part.kernel == kernel),
        "the tables of parts have different kernels"
    );
    kernel
}

/// Adds to each of `sums` the addend at its index in each of `tables`.
pub(crate) fn add_tables(sums: &mut [Point], tables: &[Addends]) {
    if tables.is_empty() {
        return;
    }
    dispatch_lanes!(get_common_kernel(tables), |L| {
        for (index, sums) in sums.chunks_mut(L::LANE_COUNT).enumerate() {
            let mut sum = Point::<L>::load_points(sums);
            for table in tables {
                let addends = &table.cast_addends::<L>()[index * L::LANE_COUNT..][..sums.len()];
                let mut parts = [L::splat(&HALF), L::splat(&HALF), L::zeroed()];
                for (lane, addend) in addends.iter().enumerate() {
                    for (part, limbs) in parts.iter_mut().zip(addend) {
                        part.set_limbs(lane, limbs);
                    }
                }
                sum = sum.add_affine(parts);
            }
            sum.store_points(sums);
        }
    });
}

fn count_addend_words(kernel: Kernel) -> usize {
    dispatch_lanes!(kernel, |L| 3 * L::LIMB_COUNT)
}

/// Converts `points` to the words of their addends, with one inversion.
#[inline(always)]
fn normalize_points<L: Lanes>(points: &[Point<L>]) -> Vec<u64> {
    let (mut prefixes, mut product) = (Buffer::<L>::new(points.len()), L::splat(&ONE));
    for (prefix, point) in prefixes.iter_mut().zip(points) {
        (*prefix, product) = (product, product.multiply(point.0[2]));
    }
    // `p - 2` is `8 * (p - 5) / 8 + 3`.
    let power = raise_to_root_exponent(&[product])[0].square().square();
    let mut inverse = power.multiply(product).square().multiply(product);
    let mut words = vec![0; points.len() * L::LANE_COUNT * 3 * L::LIMB_COUNT];
    let addends = cast_slice_mut(&mut words).chunks_mut(L::LANE_COUNT);
    for (index, addends) in addends.enumerate().rev() {
        let ([x, y, z, t], factor) = (points[index].0, inverse.multiply(prefixes[index]));
        inverse = inverse.multiply(z);
        let (half, cross_factor) = (L::splat(&HALF), L::splat(&CURVE_D));
        store_addends(
            [x, y, t],
            factor.multiply(half),
            factor.multiply(cross_factor),
            addends,
        );
    }
    words
}

/// Overwrites `addends` with the first lanes. `factor` is `1 / 2Z`, and `cross_factor` is `d / Z`.
#[inline(always)]
fn store_addends<L: Lanes>(
    [x, y, t]: [L; 3],
    factor: L,
    cross_factor: L,
    addends: &mut [Addend<L>],
) {
    // `x` can be a negated product, which a subtraction does not accept.
    let (x, y) = (x.multiply(factor), y.multiply(factor));
    let parts = [y.add(x), y.subtract(x), t.multiply(cross_factor)];
    for (lane, addend) in addends.iter_mut().enumerate() {
        for (limbs, part) in addend.iter_mut().zip(&parts) {
            *limbs = part.get_limbs(lane);
        }
    }
}
