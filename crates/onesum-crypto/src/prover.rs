//! The device's side of the norm proof, in constant time.
//!
//! For each statement, `f = (mu_0, mu_1, v_1, ..., v_A)`. The device sends `w = v + u`, and the
//! masked products `p_j = sum(<f_a, f_(a + j)>) - o_j`.

use curve25519_dalek::Scalar;
use subtle::{Choice, ConstantTimeEq};

use crate::buffer::Buffer;
use crate::constant_time::{compute_square_root, is_less};
use crate::key::Seed;
use crate::layout::Layout;
use crate::projection::{PROJECTION_LENGTH, Projection};
use crate::scalar::{
    EncodedScalar, Limbs, ProductSum, ScaledSum, compute_inner_product, convert_to_scalar,
};
use crate::statement::{ShareRow, Statement};

/// The conditions under which a proof may be sent.
pub(crate) struct ProofStatus {
    /// No share is near enough to 0 or 2^64 to have wrapped. It depends only on `w`.
    pub are_shares_in_range: Choice,
    /// No gap is negative, and no projection exceeds its bound.
    pub are_projections_bounded: Choice,
}

/// Writes `w` and `p` to the start of `proof`.
pub(crate) fn write_proof(
    layout: &Layout,
    seed: &Seed,
    projections: &[Projection],
    proof: &mut [u8],
) -> ProofStatus {
    let (shares, products) = proof.split_at_mut(layout.shares_size());
    let mut shares = shares.chunks_exact_mut(size_of::<ShareRow>());
    let mut products = products.as_chunks_mut().0.iter_mut();
    let mut status = ProofStatus {
        are_shares_in_range: 1.into(),
        are_projections_bounded: 1.into(),
    };
    for statement in Statement::list(layout) {
        let mut rows = Buffer::<Projection>::new(statement.share_row_count());
        let (message_rows, gap_row) = rows.split_at_mut(statement.rows.len());
        message_rows.copy_from_slice(&projections[statement.rows.clone()]);
        status.are_projections_bounded &=
            fill_gap_row(&statement, message_rows.as_flattened(), &mut gap_row[0]);
        status.are_shares_in_range &= write_shares(&statement, seed, &rows, &mut shares);
        write_products(&statement, seed, &rows, &mut products);
    }
    status
}

/// The greedy decomposition of any gap has at most this many squares.
const GAP_LENGTH: usize = 10;

/// Completes the squared norm of `values` to the threshold. Returns whether they are within bounds.
fn fill_gap_row(statement: &Statement, values: &[i64], gap_row: &mut Projection) -> Choice {
    let squared_norm = multiply_integers(values, values).cast_unsigned();
    let mut gap = statement.threshold.wrapping_sub(squared_norm);
    for entry in &mut gap_row[..GAP_LENGTH] {
        let root = compute_square_root(gap);
        gap = gap.wrapping_sub(u128::from(root).pow(2));
        *entry = root.cast_signed();
    }
    let bound = statement.projection_bound.cast_signed();
    let signs = values.iter().fold(0, |signs, value| {
        signs | bound.wrapping_sub(*value) | bound.wrapping_add(*value)
    });
    (signs >> 63).ct_eq(&0) & !is_less(statement.threshold, squared_norm)
}

/// Returns whether every share is in `[V, 2^64 - V)`.
fn write_shares<'a>(
    statement: &Statement,
    seed: &Seed,
    rows: &[Projection],
    output: impl Iterator<Item = &'a mut [u8]>,
) -> Choice {
    let mut masks = statement.open_share_masks(seed);
    let bounds = std::iter::repeat_n(statement.projection_bound, statement.rows.len())
        .chain([statement.threshold.isqrt() as u64]);
    let mut signs = 0;
    for ((row, bound), output) in rows.iter().zip(bounds).zip(output) {
        masks.fill(output);
        for (value, bytes) in row.iter().zip(output.as_chunks_mut().0) {
            let share = u64::from_le_bytes(*bytes).wrapping_add_signed(*value);
            *bytes = share.to_le_bytes();
            signs |= share.wrapping_sub(bound) & !share.wrapping_add(bound);
        }
    }
    (signs >> 63).ct_eq(&0)
}

fn write_products<'a>(
    statement: &Statement,
    seed: &Seed,
    rows: &[Projection],
    output: impl Iterator<Item = &'a mut EncodedScalar>,
) {
    let mask_rows = statement.sample_mask_rows(seed);
    let [first, second] = [0, 1].map(|index| MaskRow::new(&mask_rows[index]));
    let masks = statement.sample_product_masks(seed);
    for ((mask, lag), output) in masks.iter().zip(1_usize..).zip(output) {
        let shifted_rows = rows.get(lag..).unwrap_or_default();
        let mut product = convert_to_scalar(multiply_integers(
            rows.as_flattened(),
            shifted_rows.as_flattened(),
        ));
        product += match lag.checked_sub(2) {
            Some(index) => first.multiply_row(&rows[index]),
            None => compute_inner_product(PROJECTION_LENGTH, |index| {
                [first.limbs[index], second.limbs[index]]
            }),
        };
        if let Some(row) = rows.get(lag - 1) {
            product += second.multiply_row(row);
        }
        *output = (product - Scalar::from_bytes_mod_order(*mask)).to_bytes();
    }
}

/// Returns the inner product of the common prefix. It is exact for projections within their bounds.
fn multiply_integers(left: &[i64], right: &[i64]) -> i128 {
    left.iter().zip(right).fold(0, |sum, (left, right)| {
        sum.wrapping_add(i128::from(*left) * i128::from(*right))
    })
}

/// `mu_0` or `mu_1`.
struct MaskRow {
    limbs: Buffer<Limbs>,
    /// The product with the bias that makes a projection unsigned.
    bias_product: Scalar,
}

impl MaskRow {
    fn new(scalars: &[EncodedScalar; PROJECTION_LENGTH]) -> Self {
        let mut row = Self {
            limbs: Buffer::new(PROJECTION_LENGTH),
            bias_product: Scalar::ZERO,
        };
        for (limbs, bytes) in row.limbs.iter_mut().zip(scalars) {
            *limbs = Limbs::from_bytes(bytes);
        }
        row.bias_product = row.multiply_row(&[0; PROJECTION_LENGTH]);
        row
    }

    fn multiply_row(&self, row: &Projection) -> Scalar {
        let mut sum = ScaledSum::default();
        for (limbs, value) in self.limbs.iter().zip(row) {
            sum.add_product(limbs, (value ^ i64::MIN).cast_unsigned());
        }
        ProductSum::from(sum).reduce() - self.bias_product
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_statement() -> Statement {
        let [values, _] = Statement::list(&Layout::new(1 << 20, 32, 1000, None).unwrap());
        values
    }

    #[test]
    fn gap_is_filled_exactly_unless_a_projection_is_too_large() {
        let statement = create_statement();
        let bound = statement.projection_bound.cast_signed();
        for (values, expected) in [
            (vec![1], true),
            (vec![bound, -bound, 12_345], true),
            (vec![bound; 232], true),
            ([vec![bound; 232], vec![1]].concat(), false),
            (vec![bound + 1], false),
            (vec![-bound - 1], false),
        ] {
            let mut gap_row = [0; PROJECTION_LENGTH];
            assert_eq!(
                bool::from(fill_gap_row(&statement, &values, &mut gap_row)),
                expected
            );
            let total = multiply_integers(&values, &values)
                .wrapping_add(multiply_integers(&gap_row, &gap_row));
            assert!(!expected || total.cast_unsigned() == statement.threshold);
        }
    }

    #[test]
    fn share_range_is_half_open() {
        let (statement, seed) = (create_statement(), Seed::from_bytes([1; 32]));
        let bound = statement.projection_bound;
        let mut mask = [0_u64];
        statement.open_share_masks(&seed).fill(&mut mask);
        for share in [
            0,
            bound - 1,
            bound,
            1 << 63,
            !bound,
            bound.wrapping_neg(),
            u64::MAX,
        ] {
            let mut row = [0; PROJECTION_LENGTH];
            row[0] = share.wrapping_sub(mask[0]).cast_signed();
            let mut output = [0; size_of::<ShareRow>()];
            let is_in_range =
                write_shares(&statement, &seed, &[row], [&mut output[..]].into_iter());
            assert_eq!(
                bool::from(is_in_range),
                (bound..bound.wrapping_neg()).contains(&share)
            );
        }
    }
}
