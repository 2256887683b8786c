//! An update of only a weight and metrics is identified by its model, so no refusal depends on its values.

use std::collections::BTreeMap;
use std::fs;

use onesum_client::{
    ClientError, DeviceFile, DeviceStore, ModelDigest, Update, prepare_upload, record_progress,
    verify_outcome,
};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Document, RoundNumber};
use onesum_tensors::{EncodedUpdate, Model, Schema, Tensor};
use tempfile::TempDir;

use crate::privacy::build_fixture;

const SCHEMA: &str = r#"{"version": 2, "value_bits": 16, "max_weight": 1, "clip": 1, "clip_norm": 1,
    "noise_multiplier": 0, "metrics": {"accuracy": 1},
    "tensors": [{"name": "w", "dtype": "float64", "shape": [1]}]}"#;

struct Phone {
    schema: Schema,
    fixture: Fixture,
    file: DeviceFile,
    directory: TempDir,
}

impl Phone {
    fn new() -> Self {
        let (schema, directory) = (Schema::from_json(SCHEMA).unwrap(), TempDir::new().unwrap());
        let fixture = build_fixture(&schema, 1_000);
        let path = directory.path().join("device.json");
        Self {
            file: DeviceFile::create(path, &fixture.derive_device(0)).unwrap(),
            schema,
            fixture,
            directory,
        }
    }

    fn encode_update(&self, model: u8, change: f64, accuracy: f64, weight: u32) -> EncodedUpdate {
        let tensors = [Tensor::new("w", [1], vec![change])];
        let metrics = BTreeMap::from([("accuracy".into(), accuracy)]);
        let (key, model) = (self.file.device().signing_key(), ModelDigest([model; 32]));
        (self.schema)
            .encode_with_metrics(&tensors, &metrics, weight, key, Model::Digest(model))
            .unwrap()
    }

    fn prepare_update(
        &self,
        round: u64,
        model: u8,
        update: &(impl Update + ?Sized),
    ) -> Result<(), ClientError> {
        let round = self.fixture.derive_round(RoundNumber(round));
        prepare_upload(
            &self.file,
            &round.with_model(ModelDigest([model; 32])),
            update,
        )
        .map(drop)
    }

    fn evaluate_model(&self, round: u64, model: u8, accuracy: f64) -> Result<(), ClientError> {
        self.prepare_update(round, model, &self.encode_update(model, 0.0, accuracy, 1))
    }
}

#[track_caller]
fn assert_reused(result: Result<(), ClientError>, expected_round: u64) {
    match result {
        Err(ClientError::UpdateReused { round, .. }) => assert_eq!(round.0, expected_round),
        result => panic!("expected UpdateReused, got {result:?}"),
    }
}

#[test]
fn equal_metrics_of_different_models_join_their_rounds() {
    let phone = Phone::new();
    for model in 1..=3 {
        phone.evaluate_model(model.into(), model, 0.15).unwrap();
    }
}

#[test]
fn a_model_is_evaluated_in_one_round_whatever_the_metrics() {
    let phone = Phone::new();
    phone.evaluate_model(1, 1, 0.15).unwrap();
    phone.evaluate_model(1, 1, 0.15).unwrap();
    for accuracy in [0.15, 0.2] {
        assert_reused(phone.evaluate_model(2, 1, accuracy), 1);
    }
    assert_reused(
        phone.prepare_update(2, 1, &phone.encode_update(1, 0.0, 0.15, 1).values[..]),
        1,
    );
    phone
        .prepare_update(2, 1, &phone.encode_update(1, 0.0, 0.15, 0))
        .unwrap();
    phone
        .prepare_update(3, 1, &phone.encode_update(1, 0.5, 0.15, 1))
        .unwrap();
}

#[test]
fn the_stored_values_of_an_evaluation_join_no_round_of_another_model() {
    let phone = Phone::new();
    let evaluation = phone.encode_update(1, 0.0, 0.15, 1);
    phone.prepare_update(1, 1, &evaluation).unwrap();
    assert_reused(phone.prepare_update(2, 2, &evaluation.values[..]), 1);
}

#[test]
fn equal_tensors_join_no_round_of_another_model() {
    // The second change is rounded to zero.
    for change in [0.5, 1e-20] {
        let phone = Phone::new();
        phone
            .prepare_update(1, 1, &phone.encode_update(1, change, 0.15, 1))
            .unwrap();
        assert_reused(
            phone.prepare_update(2, 2, &phone.encode_update(2, change, 0.2, 1)),
            1,
        );
    }
}

/// Release 0.4.0 recorded an evaluation as it does a plain array.
#[test]
fn an_earlier_attempt_with_equal_values_holds_only_its_own_model() {
    let phone = Phone::new();
    phone
        .prepare_update(1, 1, &phone.encode_update(1, 0.0, 0.15, 1).values[..])
        .unwrap();
    assert_reused(phone.evaluate_model(2, 1, 0.15), 1);
    phone.evaluate_model(2, 2, 0.15).unwrap();
}

#[test]
fn a_stale_evaluation_refuses_no_other_model() {
    let mut phone = Phone::new();
    phone.evaluate_model(1, 1, 0.1).unwrap();
    let copy = phone.directory.path().join("copy.json");
    fs::copy(phone.file.path(), &copy).unwrap();
    phone.file = DeviceFile::open(copy).unwrap();
    for _ in 0..2 {
        let result = phone.evaluate_model(2, 2, 0.15);
        assert!(
            matches!(result, Err(ClientError::StaleUpdate)),
            "{result:?}"
        );
        phone.file = (phone.file).with_training_token(phone.file.begin_training().unwrap());
    }
    phone.evaluate_model(3, 3, 0.15).unwrap();
}

#[test]
fn a_model_is_evaluated_again_after_a_certified_abort() {
    let phone = Phone::new();
    let (task, round) = (
        &phone.fixture.trust.task,
        phone.fixture.derive_round(RoundNumber::FIRST),
    );
    phone.evaluate_model(1, 1, 0.15).unwrap();
    let abort =
        (phone.fixture).build_aborted_outcome(&round, Default::default(), &Default::default());
    let outcome = verify_outcome(
        task,
        round.number(),
        &phone.fixture.certify(abort).to_bytes(),
    );
    record_progress(&phone.file, task, Some(&outcome.unwrap())).unwrap();
    phone.evaluate_model(2, 1, 0.15).unwrap();
    assert_reused(phone.evaluate_model(3, 1, 0.15), 2);
}
