//! `FedAdam` on the mean of coarsely rounded updates, which has an error in every float.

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
    let text = json!({"version": 3, "value_bits": 9, "max_weight": 1, "clip": 1, "clip_norm": 1, "noise_multiplier": 0,
        "tensors": [{"name": "weights", "dtype": "float64", "shape": [LENGTH]},
            {"name": "bias", "dtype": "float64", "shape": [1]}]});
    let schema = Schema::from_json(&text.to_string()).unwrap();
    let model = ModelFile::from_tensors(
        &[
            Tensor::new("weights", [LENGTH], vec![0_f32; LENGTH]),
            Tensor::new("bias", [1], vec![0_f32]),
        ],
        "",
    )
    .unwrap();
    let (change, mut sum) = (
        [
            Tensor::new("weights", [LENGTH], change),
            Tensor::new("bias", [1], vec![bias_change]),
        ],
        vec![0; schema.dimension()],
    );
    for index in 0..100 {
        let key = SigningKey::from_seed(&[index; 32]);
        let update = schema
            .encode(&change, 1, &key, Model::Digest(model.digest()))
            .unwrap();
        (sum.iter_mut().zip(&update.values)).for_each(|(sum, &value)| *sum += i64::from(value));
    }
    let directory = TempDir::new().unwrap();
    let mut training = Training::open(directory.path(), &schema, None, Some(&model)).unwrap();
    training.record_configuration(ADAM, "").unwrap();
    training.record_start(RoundNumber::FIRST).unwrap();
    (training.record_simulated_sum(RoundNumber::FIRST, &sum, 100, model.digest())).unwrap();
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
    for value in [1e-4, 3e-4, 6e-4] {
        let steps = compute_steps(&[value; LENGTH]);
        let mean_step = steps.iter().sum::<f64>() / LENGTH as f64;
        assert!(
            mean_step > 0.8,
            "a change of {value} gives a mean step of {mean_step}"
        );
    }
}

/// The change is 0.6 deviations of the error, so Adam's first step has its sign for 73% of the weights.
#[test]
fn a_dense_change_below_the_error_moves_its_tensor_beside_a_large_change() {
    let steps = compute_steps_with_bias(&[7.7e-5; LENGTH], 0.9);
    let mean_step = steps.iter().sum::<f64>() / LENGTH as f64;
    assert!(mean_step > 0.3, "the mean step is {mean_step}");
}

/// Known issue: With `FedAdam`, a tensor does not move while its mean change stays below 0.07 to 0.7 deviations of the rounding error, beside a tensor with a large change.
/// Remedy: Raise `value_bits`, or use `FedAvg`.
#[test]
#[should_panic(expected = "known issue: the change gave no step")]
fn a_dense_change_far_below_the_error_moves_its_tensor_beside_a_large_change() {
    let steps = compute_steps_with_bias(&[1.3e-5; LENGTH], 0.9);
    let mean_step = steps.iter().sum::<f64>() / LENGTH as f64;
    assert!(
        mean_step > 0.02,
        "known issue: the change gave no step: {mean_step}"
    );
}
