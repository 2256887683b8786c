//! A device's update, and its Pedersen commitment to each row.
//!
//! **The addresses of the bucket sums depend on the update.** Nothing else here does.

use std::num::NonZeroUsize;
use std::sync::Arc;

use curve25519_dalek::Scalar;
use subtle::Choice;
use zeroize::Zeroizing;

use crate::body::{Syndrome, compute_syndromes};
use crate::buffer::{Buffer, collect_buffer};
use crate::cache::Cache;
use crate::clipping::{clip_run, sum_squares};
use crate::constant_time::{declassify_choice, is_less};
use crate::errors::UpdateError;
use crate::executor::Executor;
use crate::group::scalars::{Words, to_words};
use crate::group::{
    AddendTable, EncodedPoint, FixedBase, Generators, IDENTITY, MAX_DIGIT_BITS, Point,
    SecretMultiplier, count_bucket_multiplications, encode_points, sum_buckets,
    write_signed_digits,
};
use crate::keystream::{Keystream, derive_digest};
use crate::layout::Layout;
use crate::simd::dispatch;

/// A device's multiples of the generators. They are public, and depend only on the layout.
pub struct CommitmentTable {
    pub(crate) layout: Layout,
    digit_count: usize,
    digit_bits: u32,
    /// By slot, digit and column.
    addends: AddendTable,
    pub(crate) columns: SecretMultiplier,
    pub(crate) blinding_base: FixedBase,
    value_base: FixedBase,
}

impl CommitmentTable {
    /// Returns the table from a cache of this process's recent layouts.
    pub fn get_shared(layout: &Layout) -> Arc<Self> {
        Self::get_shared_with_threads(layout, NonZeroUsize::MIN)
    }

    /// Like [`Self::get_shared`]. It builds a missing table on up to `thread_count` threads.
    pub fn get_shared_with_threads(layout: &Layout, thread_count: NonZeroUsize) -> Arc<Self> {
        static TABLES: Cache<Layout, Arc<CommitmentTable>> = Cache::new(4);
        TABLES.get_or_compute(*layout, || {
            Arc::new(Self::with_threads(layout, thread_count))
        })
    }

    /// The layout that the table serves.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Builds the table. It takes 6 MB for 2,000,000 int32 values.
    pub fn new(layout: &Layout) -> Self {
        Self::with_threads(layout, NonZeroUsize::MIN)
    }

    /// Like [`Self::new`], on up to `thread_count` threads that end with the call.
    pub fn with_threads(layout: &Layout, thread_count: NonZeroUsize) -> Self {
        let slot_count = layout.runs_per_packed_run().min(layout.run_count());
        // A value plus its offset has one more bit than the value.
        let sum_bits = layout.shape.value_bits + 1;
        let count_multiplications = |digit_count: &u32| {
            let addend_count = slot_count * layout.row_length * *digit_count as usize;
            count_bucket_multiplications(addend_count, sum_bits.div_ceil(*digit_count))
        };
        let digit_count = (sum_bits.div_ceil(MAX_DIGIT_BITS)..=sum_bits.div_ceil(2))
            .min_by_key(count_multiplications)
            .expect("the range is not empty");
        let digit_bits = sum_bits.div_ceil(digit_count);
        let generators = Generators::get();
        let columns = &generators.columns[..layout.row_length];
        let exponents = Vec::from_iter((0..slot_count as u32).flat_map(|slot_index| {
            let slot_exponent = slot_index * layout.commitment_slot_bits();
            (0..digit_count).map(move |digit_index| slot_exponent + digit_index * digit_bits)
        }));
        let executor = Executor::for_device(layout, thread_count);
        Self {
            layout: *layout,
            digit_count: digit_count as usize,
            digit_bits,
            addends: AddendTable::from_shifts(executor, columns, &exponents),
            columns: SecretMultiplier::new(executor, columns),
            blinding_base: FixedBase::new(generators.blinding),
            value_base: FixedBase::new(generators.value),
        }
    }

    /// Returns the field multiplications in the row commitments of one update, for a roofline.
    pub fn count_multiplications(&self) -> usize {
        (self.layout.row_count() + 1)
            * count_bucket_multiplications(self.addends.len(), self.digit_bits)
    }

    /// Commits to each of `values` under its blinding, in constant time.
    pub(crate) fn commit_values<const COUNT: usize>(
        &self,
        values: [Scalar; COUNT],
        blindings: &[Words],
    ) -> [EncodedPoint; COUNT] {
        let mut points = [IDENTITY; COUNT];
        self.value_base
            .add_products(&mut points, &values.map(to_words));
        self.blinding_base.add_products(&mut points, blindings);
        let encodings = encode_points(&points);
        std::array::from_fn(|index| encodings[index])
    }

    /// Returns the unblinded commitment to each row of `runs`.
    ///
    /// One secret row is added to every row, and its commitment subtracted. Otherwise equal values
    /// would share a bucket, and the total time would show how many there are.
    fn commit_runs(
        &self,
        executor: Executor,
        runs: &[&[i32]],
        randomness: &[u8; 32],
    ) -> Buffer<Point> {
        const ROWS_PER_JOB: usize = 8;

        let row_count = self.layout.row_count();
        let mut offsets = Buffer::<i32>::new(self.addends.len() / self.digit_count);
        Keystream::new("onesum v3 commitment offset", randomness, 0).fill(&mut offsets);
        let commit_rows = |row_indexes| self.commit_rows(runs, &offsets, row_indexes);
        let jobs = executor.run_jobs(
            Vec::from_iter(0..=row_count).chunks(ROWS_PER_JOB),
            commit_rows,
        );
        let get_point = |index: usize| jobs[index / ROWS_PER_JOB][index % ROWS_PER_JOB];
        let correction = get_point(row_count).negate();
        collect_buffer((0..row_count).map(|index| get_point(index).add_point(correction)))
    }

    /// Commits to each row plus `offsets`. `examples/secret_flow.supp` names this function.
    #[inline(never)]
    fn commit_rows(
        &self,
        runs: &[&[i32]],
        offsets: &[i32],
        row_indexes: &[usize],
    ) -> Buffer<Point> {
        let (layout, row_count) = (&self.layout, self.layout.row_count());
        let mut digits = Buffer::<i16>::new(row_indexes.len() * self.addends.len());
        let mut sums = Buffer::<i64>::new(layout.row_length);
        for (&row_index, digits) in row_indexes
            .iter()
            .zip(digits.chunks_mut(self.addends.len()))
        {
            // The row after the last has no values, so its commitment is that of the offsets.
            let slots = if row_index < row_count {
                layout.get_row_slots(runs, row_index)
            } else {
                Vec::new()
            };
            let outputs = digits.chunks_mut(self.digit_count * layout.row_length);
            for (slot_index, (offsets, digits)) in
                offsets.chunks(layout.row_length).zip(outputs).enumerate()
            {
                let values = slots.get(slot_index).copied().unwrap_or_default();
                dispatch!(|_simd| {
                    for (sum, offset) in sums.iter_mut().zip(offsets) {
                        *sum = i64::from(offset >> (i32::BITS - layout.shape.value_bits));
                    }
                    for (sum, value) in sums.iter_mut().zip(values) {
                        *sum += i64::from(*value);
                    }
                    write_signed_digits(&mut sums, self.digit_bits, digits);
                });
            }
        }
        sum_buckets(&[self.addends.get_all()], &digits, self.digit_bits)
    }
}

/// An update with its unblinded row commitments, which are as secret as the update. They take most
/// of a device's time, and are independent of the round, so they serve every attempt.
#[derive(Clone)]
pub struct CommittedUpdate<'a> {
    pub(crate) table: &'a CommitmentTable,
    /// It also masks and proves each attempt.
    pub(crate) executor: Executor,
    pub(crate) runs: Vec<&'a [i32]>,
    pub(crate) syndromes: Vec<Syndrome>,
    pub(crate) points: Buffer<Point>,
    /// For each packed run.
    pub(crate) digests: Buffer<[u8; 32]>,
}

impl<'a> CommittedUpdate<'a> {
    /// Checks `values` and `scalars` against the layout of `table`, and commits to them.
    /// `randomness` must be secret. It affects only the addresses of the bucket sums.
    pub fn new(
        table: &'a CommitmentTable,
        values: &'a [i32],
        scalars: &'a [i32],
        randomness: &[u8; 32],
    ) -> Result<Self, UpdateError> {
        Self::with_threads(table, values, scalars, randomness, NonZeroUsize::MIN)
    }

    /// Like [`Self::new`]. This call and each attempt then use up to `thread_count` threads, which end
    /// with their call.
    pub fn with_threads(
        table: &'a CommitmentTable,
        values: &'a [i32],
        scalars: &'a [i32],
        randomness: &[u8; 32],
        thread_count: NonZeroUsize,
    ) -> Result<Self, UpdateError> {
        let runs = split_update(&table.layout, values, scalars)?;
        Ok(Self::from_runs(
            Executor::for_device(&table.layout, thread_count),
            table,
            runs,
            randomness,
        ))
    }

    /// For load generators: takes each packed run `g` from `pool[choose_index(g)]`, with no group
    /// operation, no transform and no copy of a value.
    ///
    /// With a joint bound, the caller must ensure that every such combination is within it.
    ///
    /// # Panics
    ///
    /// If an index is outside `pool`, or the updates have different layouts.
    pub fn from_pool(pool: &[Self], mut choose_index: impl FnMut(usize) -> usize) -> Self {
        let mut update = pool[0].clone();
        let layout = &update.table.layout;
        for index in 0..layout.packed_run_count() {
            let source = &pool[choose_index(index)];
            assert_eq!(
                source.table.layout, *layout,
                "the updates of pool have different layouts"
            );
            let rows = index * layout.rows_per_run()..(index + 1) * layout.rows_per_run();
            let (runs, _) = layout.locate_row(rows.start);
            update.runs[runs.clone()].copy_from_slice(&source.runs[runs.clone()]);
            if let Some(syndromes) = source.syndromes.get(runs.clone()) {
                update.syndromes[runs].clone_from_slice(syndromes);
            }
            update.points[rows.clone()].copy_from_slice(&source.points[rows]);
            update.digests[index] = source.digests[index];
        }
        update
    }

    /// Lists the values of each run, without padding. The scalars are the last run of a layout that has them.
    pub fn list_runs(&self) -> &[&'a [i32]] {
        &self.runs
    }

    /// Each value must fit `value_bits`.
    pub(crate) fn from_runs(
        executor: Executor,
        table: &'a CommitmentTable,
        runs: Vec<&'a [i32]>,
        randomness: &[u8; 32],
    ) -> Self {
        let hash_runs = |(runs, digest): (&[&[i32]], &mut [u8; 32])| {
            let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key("onesum v3 update"));
            for run in runs {
                hasher
                    .update(&(run.len() as u64).to_le_bytes())
                    .update(bytemuck::cast_slice(run));
            }
            *digest = hasher.finalize().into();
        };
        let packed_runs = runs.chunks(table.layout.runs_per_packed_run());
        let mut digests = Buffer::new(packed_runs.len());
        executor.run_jobs(packed_runs.zip(digests.iter_mut()), hash_runs);
        Self {
            table,
            executor,
            points: table.commit_runs(executor, &runs, randomness),
            syndromes: compute_syndromes(executor, &table.layout, &runs),
            digests,
            runs,
        }
    }
}

impl Layout {
    /// Returns the error of [`CommittedUpdate::new`] for a wrong length or, in a layout of integers,
    /// a value outside its range. The time does not depend on valid values.
    pub fn check_update(&self, values: &[i32]) -> Result<(), UpdateError> {
        // With scalars, `value_bits` only follows from the bound, so the bound is the error to report.
        match self.shape.check_update(values) {
            Err(UpdateError::Range { .. }) if self.scalar_run_count > 0 => Ok(()),
            result => result,
        }
    }

    /// Scales each run of `values` whose norm exceeds [`Self::run_bound`] down to it, with unbiased
    /// rounding and in constant time. Other runs are unchanged.
    ///
    /// A device must call it on rounded floats. The aggregator knows the rotation and supplies the
    /// model, so an upload that is missing after [`UpdateError::RunNorm`] would reveal one bit.
    ///
    /// `rounding_key` must be secret.
    pub fn clip_runs(&self, values: &mut [i32], rounding_key: &[u8; 32]) {
        self.clip_runs_with_threads(values, rounding_key, NonZeroUsize::MIN);
    }

    /// Like [`Self::clip_runs`], on up to `thread_count` threads that end with the call.
    pub fn clip_runs_with_threads(
        &self,
        values: &mut [i32],
        rounding_key: &[u8; 32],
        thread_count: NonZeroUsize,
    ) {
        let runs = (0_u64..).zip(values.chunks_mut(self.values_per_run));
        Executor::for_device(self, thread_count).run_jobs(runs, |(run_index, run)| {
            let parts = [&rounding_key[..], &run_index.to_le_bytes()];
            let run_key = Zeroizing::new(derive_digest("onesum v3 run clipping", &parts));
            clip_run(run, self.run_bound, &run_key);
        });
    }
}

/// Returns the runs of a valid update. The time does not depend on valid values.
fn split_update<'a>(
    layout: &Layout,
    values: &'a [i32],
    scalars: &'a [i32],
) -> Result<Vec<&'a [i32]>, UpdateError> {
    if scalars.len() > layout.scalar_count() {
        return Err(UpdateError::ScalarCount {
            actual: scalars.len(),
            maximum: layout.scalar_count(),
        });
    }
    let mut runs = Vec::from_iter(values.chunks(layout.values_per_run));
    runs.resize(layout.run_count() - layout.scalar_run_count, &[]);
    runs.resize(layout.run_count(), scalars);
    let bounded_parts = if layout.has_joint_bound {
        &[values][..]
    } else {
        &runs
    };
    let is_excessive =
        (bounded_parts.iter().enumerate()).fold(Choice::from(0), |is_excessive, (index, run)| {
            is_excessive
                | is_less(
                    u128::from(layout.get_run_bound(index)).pow(2),
                    sum_squares(run),
                )
        });
    let is_excessive = declassify_choice(is_excessive);
    layout.check_update(values)?;
    if is_excessive {
        return Err(UpdateError::RunNorm {
            run_bound: layout.run_bound,
        });
    }
    Ok(runs)
}
