//! `FedAdam` on the mean of coarsely rounded updates, which has an error in every float.

use std::path::Path;

use onesum_protocol::SigningKey;

use super::*;

const LENGTH: usize = 4_000;
const LEARNING_RATE: f64 = 0.1;

/// Returns the step of each weight, in learning rates, after a round in which every member has sent `change`.
fn compute_steps(change: &[f64]) -> Vec<f64> {
    compute_steps_with_bias(change, 0.0)
}

/// Like [`compute_steps`], with `bias_change` as the change of a second tensor.
fn compute_steps_with_bias(change: &[f64], bias_change: f64) -> Vec<f64> {
    train_rounds(&[LENGTH], change, bias_change, 1, |_| ())
}

/// Returns the sum of each weight's steps in `round_count` rounds. Halfway, the trainer restarts, and
/// `prepare_restart` gets its directory.
fn train_rounds(
    shape: &[usize],
    change: &[f64],
    bias_change: f64,
    round_count: u8,
    prepare_restart: impl Fn(&Path),
) -> Vec<f64> {
    train_varying_rounds(shape, |_| change, bias_change, round_count, prepare_restart)
}

/// Like [`train_rounds`], with the change that `get_change` returns for each round's index.
fn train_varying_rounds<'a>(
    shape: &[usize],
    get_change: impl Fn(u8) -> &'a [f64],
    bias_change: f64,
    round_count: u8,
    prepare_restart: impl Fn(&Path),
) -> Vec<f64> {
    let text = json!({"version": 3, "value_bits": 9, "max_weight": 1, "clip": 1, "clip_norm": 1, "noise_multiplier": 0,
        "tensors": [{"name": "weights", "dtype": "float64", "shape": shape},
            {"name": "bias", "dtype": "float64", "shape": [1]}]});
    let schema = Schema::from_json(&text.to_string()).unwrap();
    let model = ModelFile::from_tensors(
        &[
            Tensor::new("weights", shape, vec![0_f32; LENGTH]),
            Tensor::new("bias", [1], vec![0_f32]),
        ],
        "",
    )
    .unwrap();
    let directory = TempDir::new().unwrap();
    let open_training = || Training::open(directory.path(), &schema, None, Some(&model)).unwrap();
    let mut training = open_training();
    training.record_configuration(ADAM, "").unwrap();
    training.record_start(RoundNumber::FIRST).unwrap();
    for round_index in 0..round_count {
        if round_index == round_count / 2 {
            drop(training);
            prepare_restart(directory.path());
            training = open_training();
        }
        let change = [
            Tensor::new("weights", shape, get_change(round_index)),
            Tensor::new("bias", [1], vec![bias_change]),
        ];
        let mut sum = vec![0; schema.dimension()];
        for index in 0..100 {
            let mut seed = [index; 32];
            seed[0] ^= round_index;
            let key = SigningKey::from_seed(&seed);
            let update = (schema.encode(&change, 1, &key, Model::Digest(model.digest()))).unwrap();
            (sum.iter_mut().zip(&update.values)).for_each(|(sum, &value)| *sum += i64::from(value));
        }
        let round = RoundNumber::FIRST.advance_by(round_index.into());
        (training.record_simulated_sum(round, &sum, 100, model.digest())).unwrap();
    }
    let Values::Float32(weights) = read_values(training.model(), "weights") else {
        unreachable!()
    };
    Vec::from_iter(
        weights
            .iter()
            .map(|&weight| f64::from(weight) / LEARNING_RATE),
    )
}

#[test]
fn a_weight_that_no_member_has_changed_stays() {
    for stride in [2, 100] {
        let is_changed = |index: usize| index.is_multiple_of(stride);
        let change = Vec::from_iter((0..LENGTH).map(|index| f64::from(is_changed(index)) * 0.02));
        for (index, step) in compute_steps(&change).into_iter().enumerate() {
            assert!(
                (step - f64::from(is_changed(index))).abs() < 1e-4,
                "weight {index} has moved by {step}"
            );
        }
    }
}

/// The error of the mean has a deviation of up to 1.3e-4.
#[test]
fn a_dense_change_within_the_threshold_still_moves_every_weight() {
    for value in [3e-4, 6e-4] {
        let steps = compute_steps(&[value; LENGTH]);
        let mean_step = steps.iter().sum::<f64>() / LENGTH as f64;
        assert!(
            mean_step > 0.8,
            "a change of {value} gives a mean step of {mean_step}"
        );
    }
}

/// One mean of this change is no larger than the error of other updates. Its sum over three rounds is.
#[test]
fn a_dense_change_that_nowhere_exceeds_the_error_moves_every_weight_within_four_rounds() {
    let steps = train_rounds(&[LENGTH], &[1e-4; LENGTH], 0.0, 4, |_| ());
    let mean_step = steps.iter().sum::<f64>() / LENGTH as f64;
    assert!(mean_step > 0.8, "the mean step is {mean_step}");
}

/// Known issue: `FedAdam` applies a change late if it is no larger than the rounding error of updates of `clip_norm` and `max_weight`. Such weights train more slowly than with exact means: at about 65% of the speed if their change is twice the actual error, and at 30% if it equals that error.
/// Remedy: Lower `clip_norm` or `max_weight`, raise `value_bits`, or use `FedAvg`.
#[test]
#[should_panic(expected = "known issue: the change is late")]
fn a_dense_change_that_nowhere_exceeds_the_error_moves_every_weight_at_once() {
    let mean_step = compute_steps(&[1e-4; LENGTH]).iter().sum::<f64>() / LENGTH as f64;
    assert!(mean_step > 0.8, "known issue: the change is late");
}

/// The change is over twice the actual error, and its magnitudes vary like those of an error.
#[test]
fn a_varied_dense_change_that_nowhere_exceeds_the_error_moves_its_weights_in_the_second_round() {
    let magnitudes = [2e-5, 4e-5, 7e-5, 1.2e-4, 2e-4];
    let signs = build_change(1.0, 1);
    let change = Vec::from_iter((0..LENGTH).map(|index| signs[index] * magnitudes[index % 5]));
    let steps = train_rounds(&[LENGTH], &change, 0.0, 2, |_| ());
    let directed_steps = (steps.iter().zip(&signs)).map(|(step, sign)| step * sign);
    let mean_step = directed_steps.sum::<f64>() / LENGTH as f64;
    assert!(mean_step > 0.5, "the mean step is {mean_step}");
}

/// The change is 0.6 deviations of the error, so Adam's first step has its sign for 73% of the weights.
#[test]
fn a_dense_change_below_the_error_moves_its_tensor_beside_a_large_change() {
    let steps = compute_steps_with_bias(&[7.7e-5; LENGTH], 0.9);
    let mean_step = steps.iter().sum::<f64>() / LENGTH as f64;
    assert!(mean_step > 0.3, "the mean step is {mean_step}");
}

/// Returns a change of `magnitude` with alternating signs in every `stride`-th weight.
fn build_change(magnitude: f64, stride: usize) -> Vec<f64> {
    Vec::from_iter((0..LENGTH).map(|index| match index % (2 * stride) {
        0 => magnitude,
        remainder if remainder == stride => -magnitude,
        _ => 0.0,
    }))
}

/// The change is 0.1 deviations of the error, which no single mean can tell from none. Its sum over 230 rounds can.
#[test]
fn a_dense_change_far_below_the_error_moves_its_tensor_beside_a_large_change() {
    const ROUND_COUNT: u8 = 255;
    let change = build_change(1.3e-5, 1);
    let steps = train_rounds(&[LENGTH], &change, 0.9, ROUND_COUNT, |_| ());
    let directed_steps = (steps.iter().zip(&change)).map(|(step, change)| step * change.signum());
    let mean_step = directed_steps.sum::<f64>() / LENGTH as f64 / f64::from(ROUND_COUNT);
    assert!(mean_step > 0.02, "the mean step is {mean_step}");
}

/// The change is 1.5 deviations in one of 100 weights. A restart without a checkpoint rebuilds the residuals.
#[test]
fn a_steady_sparse_change_within_the_threshold_moves_only_its_weights() {
    let change = build_change(2e-4, 100);
    let steps = train_rounds(&[LENGTH], &change, 0.9, 40, |_| ());
    for (index, (&step, &change)) in steps.iter().zip(&change).enumerate() {
        let is_expected = match change == 0.0 {
            true => step == 0.0,
            false => step * change.signum() > 1.0,
        };
        assert!(is_expected, "weight {index} has moved by {step}");
    }
    let remove_checkpoint = |path: &Path| fs::remove_file(path.join("checkpoint.bin")).unwrap();
    assert_eq!(
        train_rounds(&[LENGTH], &change, 0.9, 40, remove_checkpoint),
        steps
    );
}

/// Of each four rows of 100 floats, one has no change, and the others have 2.3, 20 and 0.6 deviations of the error.
fn build_row_change() -> Vec<f64> {
    Vec::from_iter((0..LENGTH).map(|index| [0.0, 3e-4, 2.6e-3, 7.7e-5][index / 100 % 4]))
}

#[test]
fn a_row_that_no_member_has_changed_stays_beside_rows_near_the_error() {
    let change = build_row_change();
    // The smallest change needs several rounds to outgrow the error.
    for (round_count, min_change) in [(1, 3e-4), (20, 7.7e-5)] {
        let steps = train_rounds(&[LENGTH / 100, 100], &change, 0.0, round_count, |_| ());
        for (index, (steps, change)) in steps.chunks(100).zip(change.chunks(100)).enumerate() {
            let mean_step = steps.iter().sum::<f64>() / 100.0;
            if change[0] == 0.0 {
                assert_eq!(steps, [0.0; 100], "row {index}");
            } else if change[0] >= min_change {
                assert!(mean_step > 0.8, "row {index} has moved by {mean_step}");
            }
        }
    }
}

/// Known issue: With `FedAdam`, weights that no device changed move by the rounding error if many other weights of their row change by about that error. A vector counts as one row, and so does a tensor whose rows have under 32 floats.
/// Remedy: Raise `value_bits`, use `FedAvg`, or give each word a row of its own.
#[test]
#[should_panic(expected = "known issue: an unchanged weight has moved")]
fn a_weight_that_no_member_has_changed_stays_in_a_vector_with_changes_near_the_error() {
    let step = compute_steps(&build_row_change())[0];
    assert!(
        step == 0.0,
        "known issue: an unchanged weight has moved, by {step}"
    );
}

/// The known issue's bound: the steps of those weights have no direction, so their sum grows with the root of the
/// number of rounds, and that of a changed weight with the number itself.
#[test]
fn unchanged_weights_in_a_vector_with_changes_near_the_error_do_not_drift() {
    const ROUND_COUNT: u8 = 36;
    let change = build_row_change();
    let steps = train_rounds(&[LENGTH], &change, 0.0, ROUND_COUNT, |_| ());
    let compute_mean = |value: f64, power| {
        let pairs = steps.iter().zip(&change).filter(|pair| *pair.1 == value);
        pairs.map(|(step, _)| step.powi(power)).sum::<f64>() / (LENGTH / 4) as f64
    };
    let (mean, deviation) = (compute_mean(0.0, 1), compute_mean(0.0, 2).sqrt());
    let round_count = f64::from(ROUND_COUNT);
    assert!(mean.abs() < 1.0, "the mean is {mean}");
    assert!(
        deviation < 1.25 * round_count.sqrt(),
        "the deviation is {deviation}"
    );
    assert!(compute_mean(3e-4, 1) > 0.9 * round_count);
}

/// Returns the steps of one round in which only the first row of 100 floats has the change `value`.
fn compute_steps_of_row_change(value: f64) -> Vec<f64> {
    let mut change = [0.0; LENGTH];
    change[..100].fill(value);
    train_rounds(&[LENGTH / 100, 100], &change, 0.0, 1, |_| ())
}

/// The updates have 0.1% to 0.5% of `clip_norm`. The smallest is below the deviation that large updates would have.
#[test]
fn a_row_that_no_member_has_changed_stays_if_updates_are_small() {
    for value in [1e-4, 2e-4, 5e-4] {
        let steps = compute_steps_of_row_change(value);
        let mean_step = steps[..100].iter().sum::<f64>() / 100.0;
        assert!(mean_step > 0.9, "{value} gives a mean step of {mean_step}");
        let moved_count = steps[100..].iter().filter(|&&step| step != 0.0).count();
        assert_eq!(moved_count, 0, "a change of {value}");
    }
}

/// The first row's large change makes the tensor sparse. The second row changes once, by 2 to 5 deviations, in round 4.
#[test]
fn a_row_above_the_error_moves_at_once_after_idle_rounds() {
    for value in [2.6e-4, 3.9e-4, 6.5e-4] {
        let mut changes = [[0.0; LENGTH]; 2];
        (changes.iter_mut()).for_each(|change| change[..100].fill(0.09));
        changes[1][100..200].fill(value);
        let get_change = |round_index| &changes[usize::from(round_index == 3)][..];
        let steps = train_varying_rounds(&[LENGTH / 100, 100], get_change, 0.0, 4, |_| ());
        let moved_counts = [&steps[..200], &steps[200..]]
            .map(|steps| steps.iter().filter(|&&step| step != 0.0).count());
        assert_eq!(moved_counts, [200, 0], "a change of {value}");
    }
}

#[test]
fn a_row_that_no_member_has_changed_stays_if_no_change_exceeds_the_error() {
    let steps = compute_steps_of_row_change(3e-6);
    let moved_count = steps[100..].iter().filter(|&&step| step != 0.0).count();
    assert_eq!(moved_count, 0);
}

/// The change is about half of the actual deviation of the error.
#[test]
fn a_steady_change_that_never_exceeds_the_error_moves_only_its_row() {
    let mut change = [0.0; LENGTH];
    change[..100].fill(2e-6);
    let steps = train_rounds(&[LENGTH / 100, 100], &change, 0.0, 40, |_| ());
    let mean_step = steps[..100].iter().sum::<f64>() / 100.0;
    assert!(mean_step > 1.0, "the mean step is {mean_step}");
    let moved_count = steps[100..].iter().filter(|&&step| step != 0.0).count();
    assert_eq!(moved_count, 0);
}

/// The error has a deviation of 1.3e-8, so most of its floats would round to a `float16` of 0.
#[test]
fn a_float16_row_that_no_member_has_changed_stays() {
    let shape = [LENGTH / 100, 100];
    let text = json!({"version": 3, "value_bits": 9, "max_weight": 1, "clip": 1e-4, "clip_norm": 1e-4, "noise_multiplier": 0,
        "tensors": [{"name": "weights", "dtype": "float16", "shape": shape}]});
    let schema = Schema::from_json(&text.to_string()).unwrap();
    let mut values = vec![f16::ZERO; LENGTH];
    let model = ModelFile::from_tensors(&[Tensor::new("weights", shape, &values[..])], "").unwrap();
    values[..100].fill(f16::from_f32(9e-6));
    let (change, mut sum) = (
        [Tensor::new("weights", shape, values)],
        vec![0; schema.dimension()],
    );
    for index in 0..100 {
        let key = SigningKey::from_seed(&[index; 32]);
        let update = (schema.encode(&change, 1, &key, Model::Digest(model.digest()))).unwrap();
        (sum.iter_mut().zip(&update.values)).for_each(|(sum, &value)| *sum += i64::from(value));
    }
    let directory = TempDir::new().unwrap();
    let mut training = Training::open(directory.path(), &schema, None, Some(&model)).unwrap();
    training.record_configuration(ADAM, "").unwrap();
    training.record_start(RoundNumber::FIRST).unwrap();
    (training.record_simulated_sum(RoundNumber::FIRST, &sum, 100, model.digest())).unwrap();
    let tensors = training.model().parse_tensors().unwrap();
    let (changed, unchanged) = tensors[0].elements.as_chunks::<2>().0.split_at(100);
    let moved_counts = [changed, unchanged]
        .map(|weights| weights.iter().filter(|&&weight| weight != [0; 2]).count());
    assert_eq!(moved_counts, [100, 0]);
}
