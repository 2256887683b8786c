//! Valid uploads sum exactly, at the limits of the layout.

use rand::prelude::*;

use super::harness::*;
use crate::body::compute_syndromes;
use crate::buffer::Buffer;
use crate::executor::Executor;
use crate::shares::{Share, ShareSum};
use crate::*;
use crate::{Backend, Restart};

#[test]
fn extreme_values_of_every_width_sum_exactly() {
    for (dimension, value_bits, degree, row_length, seed_count) in [
        (1, 2, Degree::N16384, None, 4),
        (300, 8, Degree::N32768, Some(32), 6),
        (40_000, 12, Degree::N16384, Some(256), 6),
        (3000, 13, Degree::N16384, Some(512), 4),
        (3000, 23, Degree::N32768, Some(1024), 4),
        (20_000, 24, Degree::N32768, Some(64), 4),
    ] {
        let layout = create_layout(
            &create_integer_task(dimension, value_bits, 65_535),
            degree,
            true,
            row_length,
        );
        let (fixture, minimum) = (
            Fixture::with_layout(&layout, seed_count, value_bits),
            i32::MIN >> (32 - value_bits),
        );
        let updates = [
            fixture.values.clone(),
            vec![minimum; dimension],
            vec![!minimum; dimension],
            vec![0; dimension],
        ];
        let uploads = (0..).zip(&updates).map(|(index, values)| {
            fixture.build_upload(
                index,
                &CommittedUpdate::new(&fixture.table, values, &[], &[index; 32]).unwrap(),
                |_| (),
            )
        });
        let result = fixture.sum_uploads(&Vec::from_iter(uploads)).unmask();
        let sum = verify_result(&layout, &result.certified, &result.bytes).unwrap();
        assert!(
            sum.values
                .into_iter()
                .eq(fixture.values.iter().map(|value| i64::from(*value) - 1)),
            "{layout:?}"
        );
    }
}

#[test]
fn max_clients_members_at_both_ends_of_int32_sum_exactly() {
    for (dimension, max_clients, degree, permits_carry_code) in [
        (50_000, 40_000, Degree::N32768, true),
        (20_000, 500_000, Degree::N32768, false),
        (70_000, 1000, Degree::N16384, false),
    ] {
        let layout = create_layout(
            &create_integer_task(dimension, 32, max_clients),
            degree,
            permits_carry_code,
            None,
        );
        assert_eq!(layout.syndrome_length > 0, permits_carry_code);
        let fixture = Fixture::with_layout(&layout, 4, 32);
        let mixed = Vec::from_iter(fixture.values.iter().map(|value| (value >> 31) ^ i32::MAX));
        for values in [vec![i32::MIN; dimension], vec![i32::MAX; dimension], mixed] {
            let member = fixture.sum_uploads(&[fixture.build_upload(
                0,
                &fixture.commit_values(&values),
                |_| (),
            )]);
            let result = repeat_sum(&member, max_clients, RoundSums::add_sums).unmask();
            assert!(result.bytes.len() <= layout.compute_max_result_size());
            let sum = verify_result(&layout, &result.certified, &result.bytes).unwrap();
            assert!(
                sum.values.into_iter().eq(values
                    .iter()
                    .map(|value| i64::from(*value) * i64::from(max_clients)))
            );
        }
    }
}

#[test]
fn floats_with_scalars_and_carries_sum_exactly() {
    for value_range in [
        ValueRange::Floats {
            level: 2,
            scalar_count: 3,
            scalar_bound: 277,
        },
        ValueRange::NoisyFloats {
            level: 2,
            squared_radius: 3201,
            scalar_count: 3,
            scalar_bound: 290,
        },
    ] {
        let layout = Layout::new(
            &TaskShape {
                dimension: 150_000,
                max_clients: 40_000,
                value_range,
            },
            &LayoutOptions::default(),
        )
        .unwrap();
        let (fixture, bound) = (
            Fixture::with_layout(&layout, 4, 2),
            layout.scalar_bound() as i32,
        );
        let scalars = [3 * bound / 4, -bound / 4];
        let update =
            CommittedUpdate::new(&fixture.table, &fixture.values, &scalars, &[1; 32]).unwrap();
        let member = fixture.sum_uploads(&[fixture.build_upload(0, &update, |_| ())]);
        assert!(
            i64::from(scalars[0]) * 40_000 >= 1 << (layout.slot_bits - 1),
            "the scalar overflows its slot"
        );
        let result = repeat_sum(&member, 40_000, RoundSums::add_sums).unmask();
        let sum = verify_result(&layout, &result.certified, &result.bytes).unwrap();
        assert!(
            sum.values.into_iter().eq(fixture
                .values
                .iter()
                .map(|value| i64::from(*value) * 40_000))
        );
        assert_eq!(
            sum.scalars,
            [scalars[0], scalars[1], 0].map(|scalar| i64::from(scalar) * 40_000)
        );
    }
}

/// Every member has the same runs and noise, each with the norm that the projection lemma permits.
/// No device can find a proof for them, so only the mask is applied.
#[test]
fn max_clients_members_with_three_times_each_bound_sum_exactly() {
    let floats = create_float_task(700_000, 1, 1);
    for (task, degree, permits_carry_code) in [
        (
            create_integer_task(200_000, 32, 40_000),
            Degree::N32768,
            true,
        ),
        (
            create_integer_task(200_000, 32, 40_000),
            Degree::N32768,
            false,
        ),
        (
            create_integer_task(100_000, 32, 500_000),
            Degree::N16384,
            false,
        ),
        (floats, Degree::N32768, true),
        (floats, Degree::N16384, true),
    ] {
        let layout = create_layout(&task, degree, permits_carry_code, None);
        let (round, mut rng) = (
            RoundParameters::new(&layout, 4, &[1; 32], &[2; 32]).unwrap(),
            StdRng::seed_from_u64(1),
        );
        let spread_norm =
            |count: usize| (u128::from(3 * layout.run_bound).pow(2) / count as u128).isqrt() as i64;
        let carry_count = (u128::from(6 * u64::from(task.max_clients) * layout.run_bound).pow(2)
            >> (2 * layout.slot_bits)) as usize;
        // One value makes the message largest. Sums of just over half a slot make the most carries.
        for (nonzero_count, sign) in [(1, 1), (1, -1), (carry_count.max(2), 0)] {
            let sample_run = |_| {
                let mut run = vec![0; layout.run_length()];
                run[..nonzero_count].fill_with(|| {
                    spread_norm(nonzero_count)
                        * if sign == 0 {
                            *[-1, 1].choose(&mut rng).unwrap()
                        } else {
                            sign
                        }
                });
                run
            };
            let runs = Vec::from_iter((0..layout.run_count()).map(sample_run));
            let mut noise = Buffer::new(layout.block_count * layout.run_length());
            noise
                .iter_mut()
                .step_by(layout.run_length())
                .for_each(|value| *value = (3 * layout.noise_bound() as i64 * (sign | 1)) as i16);
            let mut total = ShareSum::new(round.layout());
            total.add_share(&Share::new(
                &UploadId::new(&round, b"", &[0; 32]),
                0,
                &[3; 32],
            ));
            let (slices, mut body) = (
                Vec::from_iter(runs.iter().map(Vec::as_slice)),
                vec![0; layout.body_size()],
            );
            BodyGenerator {
                round,
                executor: Executor::CurrentThread,
                runs: &slices,
                syndromes: &compute_syndromes(Executor::CurrentThread, &layout, &slices),
                total: total.clone(),
                noise,
            }
            .write_part(0, &mut body);
            let masked = repeat_sum(
                &MaskedSum {
                    round,
                    member_count: 1,
                    body,
                },
                task.max_clients,
                |sum, addend| sum.add_sum(addend).unwrap(),
            );
            let opened = masked
                .remove_mask(
                    Executor::CurrentThread,
                    &repeat_sum(&total, task.max_clients, ShareSum::add_sum),
                )
                .unwrap();
            let expected = runs
                .iter()
                .flatten()
                .map(|value| value * i64::from(task.max_clients));
            assert!(
                opened.values.iter().copied().eq(expected),
                "{nonzero_count} values of {layout:?}"
            );
            assert!(opened.is_bounded(&layout, task.max_clients));
        }
    }
}

#[test]
fn every_backend_and_thread_count_produce_and_accept_the_same_upload() {
    let fixture = Fixture::with_short_rows();
    let update = CommittedUpdate::with_threads(
        &fixture.table,
        &fixture.values,
        &[],
        &[1; 32],
        3.try_into().unwrap(),
    )
    .unwrap();
    let expected = [fixture.build_upload(0, &update, |_| ())];
    let expected_result = fixture.sum_uploads(&expected).unmask().bytes;
    for backend in Backend::list_supported() {
        assert!(
            backend.run_scoped(|| fixture.build_valid_upload(0)) == expected[0],
            "{}",
            backend.name()
        );
        assert!(
            backend.run_scoped(|| fixture.sum_uploads(&expected).unmask().bytes) == expected_result,
            "{}",
            backend.name()
        );
    }
}

#[test]
fn pooled_commitments_and_regenerated_parts_equal_a_fresh_upload() {
    let fixture = Fixture::new();
    let negated = Vec::from_iter(fixture.values.iter().map(|value| -value));
    let pool = [
        fixture.commit_values(&fixture.values),
        fixture.commit_values(&negated),
    ];
    let update = CommittedUpdate::from_pool(&pool, |index| index % 2);
    let (upload, values) = (
        fixture.build_upload(0, &update, |_| ()),
        update.list_runs().concat(),
    );
    assert!(
        values != fixture.values
            && upload == fixture.build_upload(0, &fixture.commit_values(&values), |_| ())
    );
    let generator = fixture.start_attempt(0, &update).create_body_generator();
    for part_count in [0, 5, usize::MAX] {
        let mut body = vec![0; fixture.layout.body_size()];
        for range in fixture.layout.split_body(part_count) {
            generator.write_part(range.start, &mut body[range]);
        }
        assert!(body == upload.body, "part_count {part_count}");
    }
}

#[test]
fn invalid_updates_are_refused_before_any_commitment() {
    let fixture = Fixture::with_short_rows();
    let get_error = |values: &[i32], scalars: &[i32]| {
        CommittedUpdate::new(&fixture.table, values, scalars, &[0; 32]).err()
    };
    let mut values = vec![0; fixture.values.len()];
    assert!(matches!(
        get_error(&values[1..], &[]),
        Some(UpdateError::Length { .. })
    ));
    assert_eq!(
        get_error(&values, &[1]),
        Some(UpdateError::ScalarCount {
            actual: 1,
            maximum: 0
        })
    );
    values[0] = NORM_BOUND;
    assert_eq!(get_error(&values, &[]), None);
    values[1] = 1;
    assert_eq!(
        get_error(&values, &[]),
        Some(UpdateError::RunNorm {
            run_bound: NORM_BOUND as u64
        })
    );
    values[1] = 1 << 19;
    assert!(matches!(
        get_error(&values, &[]),
        Some(UpdateError::Range { index: 1, .. })
    ));
}

#[test]
fn an_attempt_that_exceeds_a_threshold_restarts_and_erases_its_body() {
    let fixture = Fixture::with_short_rows();
    let (update, mut body) = (
        fixture.commit_values(&[3 * NORM_BOUND]),
        vec![1; fixture.layout.body_size()],
    );
    assert_eq!(
        fixture
            .start_attempt(0, &update)
            .prepare_upload(&mut body)
            .err(),
        Some(Restart)
    );
    assert!(body.iter().all(|byte| *byte == 0));
}

#[test]
fn checkpoints_and_row_sums_decode_to_the_same_sum_and_invalid_row_sums_are_refused() {
    let fixture = Fixture::with_short_rows();
    let (round, layout) = (&fixture.round, &fixture.layout);
    let sums = fixture.sum_uploads(&[0, 1].map(|index| fixture.build_valid_upload(index)));
    let (checkpoint, row_sums) = (encode_checkpoint(&sums.masked), sums.row_sums.to_bytes());
    let decoded = RoundSums {
        masked: MaskedSum::from_checkpoint(round, &checkpoint).unwrap(),
        row_sums: RowSums::from_bytes(layout, &row_sums).unwrap(),
        ..sums.clone()
    };
    assert!(decoded.unmask().bytes == sums.unmask().bytes);
    for bytes in [&row_sums[32..], &vec![0xff; row_sums.len()]] {
        assert_eq!(
            RowSums::from_bytes(layout, bytes).err(),
            Some(Rejection::Encoding)
        );
    }
    let header = fixture.build_valid_upload(0).parse_proof().to_header();
    assert_eq!(
        RowSums::new(layout).add_member(&header, &row_sums),
        Err(Rejection::Damaged)
    );
}

#[test]
fn every_degree_gives_the_exact_sum_of_max_clients_extreme_updates() {
    for (degree, value_bits) in Degree::ALL.into_iter().zip([8, 32, 32, 32]) {
        let layout = create_layout(
            &create_integer_task(700, value_bits, 65_535),
            degree,
            true,
            None,
        );
        let fixture = Fixture::with_layout(&layout, 6, 1);
        let values = Vec::from_iter(
            fixture
                .values
                .iter()
                .map(|sign| (i32::MAX ^ sign) >> (32 - value_bits)),
        );
        let member = fixture.sum_uploads(&[fixture.build_upload(
            0,
            &fixture.commit_values(&values),
            |_| (),
        )]);
        let result = repeat_sum(&member, 65_535, RoundSums::add_sums).unmask();
        let sum = verify_result(&layout, &result.certified, &result.bytes).unwrap();
        assert!(
            sum.values
                .into_iter()
                .eq(values.iter().map(|value| i64::from(*value) * 65_535)),
            "{degree:?}"
        );
    }
}

/// Each bound is far above the other in one of the two tasks.
#[test]
fn floats_and_scalars_each_have_their_own_bound() {
    for scalar_bound in [5, 5000] {
        let layout = create_default_layout(&create_float_task(100, 300, scalar_bound));
        let fixture = Fixture::with_layout(&layout, 4, 1);
        let bounds = [layout.run_bound() as i32, scalar_bound as i32];
        let get_error = |[value, scalar]: [i32; 2]| {
            let values = [&[value][..], &[0; 99]].concat();
            CommittedUpdate::new(&fixture.table, &values, &[scalar], &[0; 32]).err()
        };
        let check_proof = |[value, scalar]: &[i32; 2]| {
            let mut runs: Vec<&[i32]> = vec![&[]; layout.run_count()];
            (runs[0], runs[layout.run_count() - 1]) =
                (std::slice::from_ref(value), std::slice::from_ref(scalar));
            let update =
                CommittedUpdate::from_runs(Executor::CurrentThread, &fixture.table, runs, &[0; 32]);
            fixture.collect_verdicts(&fixture.build_upload(0, &update, |_| ()))
        };
        assert_eq!((get_error(bounds), check_proof(&bounds)), (None, ACCEPTED));
        let (index, run_bound) = (usize::from(bounds[1] < bounds[0]), layout.run_bound());
        let mut excessive = bounds;
        excessive[index] += 1;
        assert_eq!(
            get_error(excessive),
            Some(UpdateError::RunNorm { run_bound })
        );
        excessive[index] = 3 * bounds[index];
        assert_eq!(check_proof(&excessive), INVALID_PROOF);
    }
}

#[test]
fn extreme_values_are_exact_in_the_largest_layout() {
    let task = create_integer_task(MAX_DIMENSION, 32, MAX_CLIENTS);
    let fixture = Fixture::with_layout(&create_default_layout(&task), 4, 1);
    let values = Vec::from_iter(
        [i32::MIN, i32::MAX, 0]
            .into_iter()
            .cycle()
            .take(MAX_DIMENSION),
    );
    let update = CommittedUpdate::with_threads(
        &fixture.table,
        &values,
        &[],
        &[1; 32],
        4.try_into().unwrap(),
    );
    let sums = fixture.sum_uploads(&[fixture.build_upload(0, &update.unwrap(), |_| ())]);
    let result = parallel::unmask(&sums.masked, &sums.releases, 1, &sums.row_sums).unwrap();
    let sum = parallel::verify_result(&fixture.layout, &result.certified, &result.bytes).unwrap();
    assert!(sum.values.into_iter().eq(values.into_iter().map(i64::from)));
}
