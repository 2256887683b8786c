//! A plain sum with its blindings, and the two conditions under which it is the committed one.

use crate::executor::Executor;
use crate::group::scalars::{Words, add_words, sample_wide_weights, subtract_words, widen_weight};
use crate::group::{AddendTable, EncodedPoint, Generators, Kernel, multiply_public_scalars};
use crate::keystream::Keystream;
use crate::layout::Layout;
use crate::result::CertifiedResult;

/// A job's reduction takes about as long as folding this many rows.
const MIN_ROWS_PER_JOB: usize = 16;

/// It contains neither the key nor the noise.
#[derive(Clone)]
pub(crate) struct OpenedSum {
    /// `W` values for each run.
    pub values: Vec<i64>,
    /// One canonical scalar for each row.
    pub blindings: Vec<Words>,
}

impl OpenedSum {
    pub fn list_runs(&self, layout: &Layout) -> Vec<&[i64]> {
        self.values.chunks(layout.run_length()).collect()
    }

    pub fn is_bounded(&self, layout: &Layout, member_count: u32) -> bool {
        self.values
            .chunks(layout.run_length())
            .all(|run| is_bounded(layout, member_count, run))
    }

    /// Checks one combination of all rows. Its weights follow from `certified`, which must cover
    /// this sum and `row_sums`. The sum must be bounded.
    pub fn opens_commitments(
        &self,
        executor: Executor,
        layout: &Layout,
        certified: &CertifiedResult,
        row_sums: &[u8],
    ) -> bool {
        let digests = [certified.row_sums_digest, certified.rows_digest];
        let weights = sample_wide_weights(
            &mut Keystream::new("onesum v3 row weights", digests.as_flattened(), 0),
            layout.row_count(),
        );
        let runs = self.list_runs(layout);
        let terms = (weights.iter().enumerate()).map(|(index, weight)| {
            (
                layout.get_row_slots(&runs, index),
                self.blindings[index],
                *weight,
            )
        });
        is_opening(executor, layout, terms.collect(), row_sums.as_chunks().0)
    }
}

/// Whether `values` can be part of one run in a sum of `member_count` uploads, at most `max_clients`.
///
/// Each value must fit its slot of the commitment. Otherwise a carry into the next slot would give
/// other values the same commitment.
pub(crate) fn is_bounded(layout: &Layout, member_count: u32, values: &[i64]) -> bool {
    let (largest, squared_norm) = values.iter().fold((0, 0_u128), |(largest, sum), value| {
        (
            value.unsigned_abs().max(largest),
            sum.saturating_add(u128::from(value.unsigned_abs()).pow(2)),
        )
    });
    largest < 1 << (layout.commitment_slot_bits() - 1)
        && squared_norm <= u128::from(layout.get_sum_bound(member_count)).pow(2)
}

/// Whether the combination of `rows`, each with its blinding and its weight, opens that of `commitments`.
pub(crate) fn is_opening(
    executor: Executor,
    layout: &Layout,
    rows: Vec<(Vec<&[i64]>, Words, u128)>,
    commitments: &[EncodedPoint],
) -> bool {
    let kernel = Kernel::get_current();
    let Some(points) = AddendTable::decode(kernel, commitments) else {
        return false;
    };
    let negated_weights = Vec::from_iter(
        rows.iter()
            .map(|(_, _, weight)| subtract_words([0; 4], widen_weight(*weight))),
    );
    let jobs = rows.chunks(executor.get_job_length(rows.len(), MIN_ROWS_PER_JOB));
    let mut scalars = vec![[0; 4]; layout.row_length + 1];
    for folded in executor.run_jobs(jobs, |rows| layout.fold_rows(rows.iter().cloned())) {
        for (sum, addend) in scalars.iter_mut().zip(folded.iter()) {
            *sum = add_words(*sum, *addend);
        }
    }
    scalars.extend(negated_weights);
    let [columns, blinding, _] = Generators::list_addends(kernel, layout.row_length);
    multiply_public_scalars(&[columns, blinding, points.get_all()], &scalars).is_identity()
}
