//! The device's proof, from its body to its claim.
//!
//! Invariant: no branch or address depends on a seed or the update, except through the proof, the
//! body and the decision to restart, which are public.

use bytemuck::bytes_of_mut;
use subtle::Choice;

use crate::attempt::UploadAttempt;
use crate::body::BodyGenerator;
use crate::buffer::{Buffer, collect_buffer};
use crate::carry::{CHECK_WORD_COUNT, CheckMatrix, DIGIT_FACTORS};
use crate::challenges::{Challenges, FingerprintWeights, Matrices};
use crate::claim::Claim;
use crate::column_weights::Columns;
use crate::constant_time::{compute_square_root, declassify, is_less};
use crate::executor::Executor;
use crate::group::scalars::{Row, Words, add_wrapping, convert_integer, sample_row, to_scalar};
use crate::group::{Point, encode_points};
use crate::header::create_body_hasher;
use crate::keystream::Keystream;
use crate::link::{
    GAMMA_COUNT, INTEGER_BIAS, add_packed_integers, compute_syndrome_shares, project_masks,
};
use crate::packing::Segment;
use crate::projection::{PROJECTION_LENGTH, Projection, write_projections};
use crate::proof::Proof;
use crate::range::{sample_range_pads, write_range_values};
use crate::seeds::compute_seed_digests;
use crate::shares::{Share, ShareSum};
use crate::sumcheck::prove_claim;
use crate::update::{CommitmentTable, CommittedUpdate};
use crate::words::{GAP_LENGTH, RANGE_COUNT, WordGroup, WordLayout};

/// The prover's intermediate values, in order. Tests alter them to build invalid uploads.
#[cfg_attr(not(test), allow(dead_code))]
pub(crate) enum Step<'a> {
    Secrets {
        total: &'a mut ShareSum,
        noise: &'a mut [i16],
    },
    Body(&'a mut [u8]),
    RowCommitments(&'a mut [Point]),
    /// The entries of the word rows, without their gaps.
    Words(&'a mut [i64], &'a Matrices),
    /// The same, with their gaps.
    Gaps(&'a mut [i64]),
    AuxiliaryRows {
        rows: &'a mut [Row],
        points: &'a mut [Point],
    },
    LinkValues(&'a mut Proof),
    Fingerprints(&'a mut Proof, &'a FingerprintWeights),
    FoldedRows {
        rows: &'a mut [Row],
        weights: &'a [u128],
    },
}

/// Writes `body`, and returns the proof and whether the two may be sent.
pub(crate) fn run_prover(
    attempt: &UploadAttempt,
    body: &mut [u8],
    observe_step: &mut dyn FnMut(Step),
) -> (Proof, Choice) {
    let (id, update) = (&attempt.id, attempt.update);
    let (layout, table, executor) = (&id.round.layout, update.table, update.executor);
    let mut randomness = attempt.expand_private_seed("onesum v3 proof randomness");
    let shares = Vec::from_iter(
        (attempt.seeds.iter().enumerate()).map(|(index, seed)| Share::new(id, index, seed)),
    );
    let mut total = ShareSum::new(layout);
    shares.iter().for_each(|share| total.add_share(share));
    let mut message = attempt.attach_noise(total);
    let mut proof = write_header(attempt, &mut message, body, observe_step);

    let matrices = Matrices::derive(&proof.to_header());
    let (check_matrix, groups) = (
        matrices.build_check_matrix(),
        WordLayout::new(layout).list_groups(),
    );
    let mut entries = compute_words(&message, &matrices, check_matrix.as_ref());
    observe_step(Step::Words(&mut entries, &matrices));
    let mut is_sendable = write_gaps(&groups, &mut entries);
    observe_step(Step::Gaps(&mut entries));
    let range_pads = sample_range_pads(&mut randomness, layout.row_length);
    let (mut rows, mut points) = commit_auxiliary_rows(
        executor,
        table,
        &groups,
        &entries,
        &range_pads,
        &mut randomness,
    );
    observe_step(Step::AuxiliaryRows {
        rows: &mut rows,
        points: &mut points,
    });
    let pad_blinding = sample_row(&mut randomness, 1);
    let pad_sum = shares
        .iter()
        .map(|share| to_scalar(share.fingerprint_pad[0]))
        .sum();
    proof.auxiliary_commitments = encode_points(&points);
    proof
        .auxiliary_commitments
        .extend(table.commit_values([pad_sum], &pad_blinding));

    let challenges = Challenges::derive(&proof);
    let columns = Columns::new(layout, &challenges);
    is_sendable &= write_range_values(&challenges, &entries, &range_pads, &mut proof.range_values);
    declassify(bytes_of_mut(&mut proof.range_values));
    write_masked_integers(&challenges, &shares, &entries, &mut proof);
    write_shares(executor, &challenges, &columns, &shares, &mut proof);
    observe_step(Step::LinkValues(&mut proof));

    let weights = FingerprintWeights::derive(&proof, &challenges);
    proof.fingerprints = shares
        .iter()
        .map(|share| share.compute_fingerprint(&weights))
        .collect();
    declassify(&mut proof.fingerprints);
    observe_step(Step::Fingerprints(&mut proof, &weights));

    rows.splice(
        0..0,
        fold_update(
            update,
            &message.total.blindings,
            &challenges.packed_run_weights,
        ),
    );
    observe_step(Step::FoldedRows {
        rows: &mut rows,
        weights: &challenges.packed_run_weights,
    });
    let claim = Claim::derive(
        &proof,
        &challenges,
        &weights,
        &columns,
        check_matrix.as_ref(),
    );
    prove_claim(
        executor,
        table,
        &claim,
        rows,
        to_scalar(pad_blinding[0]),
        &mut randomness,
        &mut proof,
    );
    (proof, is_sendable)
}

/// Writes `body`, and returns a proof that has only the header's digests and the row commitments.
pub(crate) fn write_header(
    attempt: &UploadAttempt,
    message: &mut BodyGenerator,
    body: &mut [u8],
    observe_step: &mut dyn FnMut(Step),
) -> Proof {
    let (id, update) = (&attempt.id, attempt.update);
    let (layout, table, mut proof) = (&id.round.layout, update.table, Proof::allocate(id));
    assert_eq!(
        body.len(),
        layout.body_size(),
        "the length of body is not body_size"
    );
    observe_step(Step::Secrets {
        total: &mut message.total,
        noise: &mut message.noise,
    });
    message.write_part(0, body);
    observe_step(Step::Body(body));
    let mut points = update.points.clone();
    table
        .blinding_base
        .add_products(&mut points, &message.total.blindings);
    observe_step(Step::RowCommitments(&mut points));
    proof.seed_digests = compute_seed_digests(id, &attempt.seeds);
    proof.body_digest = create_body_hasher().update(body).finalize().into();
    proof.row_commitments = encode_points(&points);
    proof
}

/// Returns the entries of the word rows, with zeros for the gaps.
fn compute_words(
    message: &BodyGenerator,
    matrices: &Matrices,
    check_matrix: Option<&CheckMatrix>,
) -> Buffer<i64> {
    let layout = &message.round.layout;
    let (words, projections) = (WordLayout::new(layout), project_runs(message, matrices));
    let mut entries = Buffer::new(words.word_row_count() * layout.row_length);
    for (run_index, projection) in projections.iter().enumerate() {
        entries[words.locate_run(run_index)..][..PROJECTION_LENGTH].copy_from_slice(projection);
    }
    if let Some(matrix) = check_matrix {
        let mut check_words = Buffer::new(message.runs.len());
        let jobs = message.runs.iter().zip(check_words.iter_mut());
        (message.executor).run_jobs(jobs, |(run, words)| *words = matrix.project_run(run));
        for (run_index, check_words) in check_words.iter().enumerate() {
            entries[words.locate_run(run_index) + words.check_offset..][..CHECK_WORD_COUNT]
                .copy_from_slice(check_words);
        }
    }
    entries
}

/// Returns `Pi * x` for each run.
///
/// If the values have at most 16 bits, a projection fits 32. Two runs then share each 64-bit lane.
fn project_runs(message: &BodyGenerator, matrices: &Matrices) -> Buffer<Projection> {
    let layout = &message.round.layout;
    let (run_count, is_paired) = (layout.projected_run_count(), layout.shape.value_bits <= 16);
    let lane_count = if is_paired {
        run_count.div_ceil(2)
    } else {
        run_count
    };
    let read_segment = |run_index, stripe_index, segment: &mut Segment| {
        message.read_segment(run_index, stripe_index, segment);
        if lane_count + run_index < run_count {
            let mut second = [0; _];
            message.read_segment(lane_count + run_index, stripe_index, &mut second);
            for (value, second) in segment.iter_mut().zip(second) {
                *value = value.wrapping_add(second << 32);
            }
        }
    };
    let mut projections = Buffer::<Projection>::new(run_count);
    let (firsts, seconds) = projections.split_at_mut(lane_count);
    write_projections(
        message.executor,
        layout.stripe_count(),
        matrices.open_projection_matrix(),
        &read_segment,
        firsts,
    );
    for (first, second) in firsts
        .as_flattened_mut()
        .iter_mut()
        .zip(seconds.as_flattened_mut())
    {
        let low = i64::from(*first as i32);
        (*first, *second) = (low, first.wrapping_sub(low) >> 32);
    }
    projections
}

/// Fills each group up to its threshold, and returns whether none exceeds it.
pub(crate) fn write_gaps(groups: &[WordGroup], entries: &mut [i64]) -> Choice {
    let mut are_bounded = Choice::from(1);
    let mut squared_norms = Buffer::<u128>::new(groups.len());
    for (index, group) in groups.iter().enumerate() {
        squared_norms[group.leader_index.unwrap_or(index)] += entries[group.words.clone()]
            .iter()
            .map(|word| i128::from(*word).pow(2).cast_unsigned())
            .sum::<u128>();
    }
    // A group with a leader has a threshold and a sum of 0, and so a gap of zeros.
    for (group, &squared_norm) in groups.iter().zip(squared_norms.iter()) {
        let is_bounded = !is_less(group.threshold, squared_norm);
        let mut gap =
            group.threshold.wrapping_sub(squared_norm) * u128::from(is_bounded.unwrap_u8());
        for entry in &mut entries[group.words.end..][..GAP_LENGTH] {
            let root = compute_square_root(gap);
            (*entry, gap) = (root.cast_signed(), gap - u128::from(root).pow(2));
        }
        are_bounded &= is_bounded;
    }
    are_bounded
}

/// Returns the word rows and the rows of range pads, each with its blinding last, and their commitments.
fn commit_auxiliary_rows(
    executor: Executor,
    table: &CommitmentTable,
    groups: &[WordGroup],
    entries: &[i64],
    range_pads: &[Words],
    randomness: &mut Keystream,
) -> (Vec<Row>, Buffer<Point>) {
    let row_length = table.layout.row_length;
    let max_threshold = groups
        .iter()
        .map(|group| group.threshold)
        .fold(0, u128::max);
    let word_points = table
        .columns
        .multiply_integer_rows(executor, entries, max_threshold.isqrt());
    let mut points = Buffer::new(word_points.len() + range_pads.len() / row_length);
    points[..word_points.len()].copy_from_slice(&word_points);
    for (point, pads) in points[word_points.len()..]
        .iter_mut()
        .zip(range_pads[..RANGE_COUNT].chunks(row_length))
    {
        *point = table.columns.multiply_scalars(executor, pads);
    }
    let blindings = sample_row(randomness, points.len());
    table.blinding_base.add_products(&mut points, &blindings);
    let words = collect_buffer(entries.iter().map(|entry| convert_integer((*entry).into())));
    let append_blinding = |(values, blinding): (&[Words], &Words)| {
        let mut row = Row::new(row_length + 1);
        row[..row_length].copy_from_slice(values);
        row[row_length] = *blinding;
        row
    };
    let rows = words
        .chunks(row_length)
        .chain(range_pads.chunks(row_length));
    (
        rows.zip(blindings.iter()).map(append_blinding).collect(),
        points,
    )
}

/// Writes `w`.
fn write_masked_integers(
    challenges: &Challenges,
    shares: &[Share],
    entries: &[i64],
    proof: &mut Proof,
) {
    let layout = proof.id.round.layout;
    let words = WordLayout::new(&layout);
    let projection_forms = (0..layout.projected_run_count() * GAMMA_COUNT).map(|index| {
        (
            &challenges.gammas[index % GAMMA_COUNT][..],
            words.locate_run(index / GAMMA_COUNT),
        )
    });
    let check_forms = (0..layout.coded_run_count()).flat_map(|run_index| {
        let start = words.locate_run(run_index) + words.check_offset;
        (start..start + CHECK_WORD_COUNT)
            .step_by(DIGIT_FACTORS.len())
            .map(|start| (&DIGIT_FACTORS[..], start))
    });
    for (index, (weights, start)) in projection_forms.chain(check_forms).enumerate() {
        let product: i128 = weights
            .iter()
            .zip(&entries[start..])
            .map(|(weight, word)| i128::from(*weight) * i128::from(*word))
            .sum();
        let [low, high] = bytemuck::cast(product + INTEGER_BIAS);
        proof.masked_integers[index] = shares.iter().fold([low, high, 0], |sum, share| {
            add_wrapping(sum, share.masks[index])
        });
    }
    declassify(&mut proof.masked_integers);
}

/// Writes `t_j` and `s_j`.
fn write_shares(
    executor: Executor,
    challenges: &Challenges,
    columns: &Columns,
    shares: &[Share],
    proof: &mut Proof,
) {
    let round = proof.id.round;
    let (layout, combinations) = (&round.layout, challenges.matrices.sample_combinations());
    let keys = Vec::from_iter(shares.iter().map(|share| &*share.key));
    proof
        .link_shares
        .copy_from_slice(&project_masks(executor, &round, columns, &keys));
    proof.syndrome_shares.clear();
    for (share, residues) in shares
        .iter()
        .zip(proof.link_shares.chunks_mut(layout.tiles_per_stripe()))
    {
        add_packed_integers(layout, &share.masks, 0, -1, residues);
        proof
            .syndrome_shares
            .extend_from_slice(&compute_syndrome_shares(layout, &combinations, share));
    }
    declassify(&mut proof.link_shares);
    declassify(&mut proof.syndrome_shares);
}

/// Returns the rows of the combination of the packed runs, each with its blinding last.
fn fold_update(update: &CommittedUpdate, blindings: &[Words], weights: &[u128]) -> Vec<Row> {
    let layout = &update.table.layout;
    let fold_rows = |first_index| {
        let terms = (first_index..).step_by(layout.rows_per_run()).zip(weights);
        layout.fold_rows(terms.map(|(index, weight)| {
            (
                layout.get_row_slots(&update.runs, index),
                blindings[index],
                *weight,
            )
        }))
    };
    update
        .executor
        .run_jobs(0..layout.rows_per_run(), fold_rows)
}
