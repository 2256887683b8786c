//! Times encoding and decoding of two million floats: `cargo bench -p onesum-tensors --bench codec`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use onesum_protocol::{ModelDigest, SigningKey};
use onesum_tensors::{Model, Schema, SchemaParameters, Tensor, TensorSpec, Values, f16};

const ELEMENT_COUNT: usize = 2_000_000;
const RUN_COUNT: usize = 21;

fn main() {
    let device_key = SigningKey::generate();
    let floats = || (0..ELEMENT_COUNT).map(|index| (index as f64).sin());
    let singles = Values::from(floats().map(|value| value as f32).collect::<Vec<_>>());
    for (values, noise_multiplier) in [
        (
            Values::from(floats().map(f16::from_f64).collect::<Vec<_>>()),
            0.0,
        ),
        (singles.clone(), 0.0),
        (Values::from(floats().collect::<Vec<_>>()), 0.0),
        (singles, 5.0),
    ] {
        let dtype = values.dtype();
        let tensors = vec![TensorSpec::new("weights", dtype, [ELEMENT_COUNT])];
        let schema = Schema::new(SchemaParameters {
            value_bits: 32,
            max_weight: 1_000,
            clip: 1.0,
            clip_norm: Some(100.0),
            noise_multiplier,
            min_member_count: Some(20_000),
            tensors,
            metrics: Default::default(),
        })
        .unwrap();
        let tensors = [Tensor::new("weights", [ELEMENT_COUNT], values)];
        let encode = || {
            schema
                .encode(black_box(&tensors), 500, &device_key, Model::None)
                .unwrap()
        };
        let sum: Vec<i64> = encode().values.into_iter().map(i64::from).collect();
        let decode = || {
            schema
                .decode_for_model(black_box(&sum), None, ModelDigest::NONE)
                .unwrap()
        };
        println!(
            "{dtype}, noise_multiplier {noise_multiplier}: encode {:.1?}, decode {:.1?}",
            measure_median(encode),
            measure_median(decode)
        );
    }
}

fn measure_median<T>(operation: impl Fn() -> T) -> Duration {
    let mut times = [(); RUN_COUNT].map(|()| {
        let started_at = Instant::now();
        black_box(operation());
        started_at.elapsed()
    });
    times.sort();
    times[RUN_COUNT / 2]
}
