//! Encoded tensors in a task with a norm bound.

use onesum_client::{ClientError, MemoryDevice, prepare_upload};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Digest, MemberList, RoundNumber, Submission, split_result};
use onesum_tensors::{
    DataType, Model, Schema, SchemaParameters, Tensor, TensorSpec, Values, WeightedMean,
};

/// Returns the mean of a round of one member, and whether its update was clipped.
fn compute_mean(norm_bound: u64) -> Result<(WeightedMean, bool), ClientError> {
    // One step of a float is 1, and the integer takes several digits.
    let schema = Schema::new(SchemaParameters {
        value_bits: 16,
        max_weight: 1,
        clip: 32_767.0,
        tensors: vec![
            TensorSpec::new("bias", DataType::Float64, [2]),
            TensorSpec::new("count", DataType::Int64, []),
        ],
    })
    .unwrap();
    let fixture = Fixture::with_parameters(|parameters| {
        (parameters.dimension, parameters.value_bits) = (schema.dimension() as u32, 16);
        parameters.norm_bound = Some(norm_bound);
    });
    let (device, round) = (
        fixture.derive_device(0),
        fixture.derive_round(RoundNumber::FIRST),
    );
    let tensors = [
        Tensor::new("bias", [2], vec![6_000.0, -8_000.0]),
        Tensor::new("count", [], vec![32_768_i64 + 3_000]),
    ];
    let update = schema.encode(&tensors, 1, device.signing_key(), Model::None);
    let upload = prepare_upload(&MemoryDevice::new(device), &round, &update.unwrap())?;

    let (entry, is_clipped) = (upload.ticket.entry, upload.is_clipped);
    let mut members = MemberList::default();
    members.push(entry).unwrap();
    let submission = Submission {
        entry,
        body: upload.body.into(),
        is_clipped,
    };
    let (_, result) = fixture.publish_sum(&round, Digest::default(), &members, &[submission]);
    let (sum, _) = split_result(&result, schema.dimension()).unwrap();
    Ok((schema.decode(&sum).unwrap(), is_clipped))
}

#[test]
fn clipping_scales_the_floats_and_keeps_the_weight_and_the_integers() {
    for (norm_bound, expected_norm) in [(20_000, 10_000.0), (5_000, 4_000.0), (3_001, 77.0)] {
        let (mean, is_clipped) = compute_mean(norm_bound).unwrap();
        assert_eq!((mean.total_weight, is_clipped), (1, norm_bound < 20_000));
        assert_eq!(mean.tensors[1].values, vec![35_768_i64].into());
        let Values::Float64(bias) = &mean.tensors[0].values else {
            panic!("{mean:?}");
        };
        for (value, direction) in bias.iter().zip([0.6, -0.8]) {
            assert!((value - direction * expected_norm).abs() < 2.0, "{bias:?}");
        }
    }
}

#[test]
fn integers_that_alone_exceed_the_bound_are_an_error() {
    let error = compute_mean(3_000).unwrap_err();
    assert!(error.to_string().contains("norm_bound of 3000"), "{error}");
}
