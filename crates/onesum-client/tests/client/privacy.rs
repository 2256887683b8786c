//! Updates with noise, and the device's privacy budget.

use std::sync::Arc;

use futures::future::join_all;
use onesum_client::{
    BudgetError, ClientError, DeviceFile, DeviceStore, PrivacyBudget, SubmitOptions, Update,
    prepare_upload,
};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Receipt, RoundNumber};
use onesum_tensors::{EncodedUpdate, Model, Schema, Tensor};
use tempfile::TempDir;

use crate::mock::{Mock, NODE_COUNT};

struct Phone {
    schema: Schema,
    fixture: Fixture,
    file: DeviceFile,
    _directory: TempDir,
}

pub fn build_schema(noise_multiplier: f64) -> Schema {
    let text = format!(
        r#"{{"version": 2, "value_bits": 16, "max_weight": 1, "clip": 1, "clip_norm": 1,
            "noise_multiplier": {noise_multiplier}, "min_member_count": 4000,
            "tensors": [{{"name": "w", "dtype": "float64", "shape": [8]}}]}}"#
    );
    Schema::from_json(&text).unwrap()
}

pub fn encode_value(schema: &Schema, store: &dyn DeviceStore, value: f64) -> EncodedUpdate {
    let (tensors, key) = (
        [Tensor::new("w", [8], vec![value; 8])],
        store.device().signing_key(),
    );
    schema.encode(&tensors, 1, key, Model::None).unwrap()
}

pub fn build_fixture(schema: &Schema, min_member_count: u32) -> Fixture {
    Fixture::with_parameters(|parameters| {
        parameters.dimension = schema.dimension() as u32;
        parameters.norm_bound = schema.select_norm_bound(None).ok().flatten();
        parameters.value_type = schema.value_type();
        parameters.schema_digest = Some(schema.digest());
        parameters.min_member_count = min_member_count;
    })
}

impl Phone {
    fn new() -> Self {
        let (schema, directory) = (build_schema(2.0), TempDir::new().unwrap());
        let fixture = build_fixture(&schema, 4_000);
        let path = directory.path().join("device.json");
        Self {
            file: DeviceFile::create(path, &fixture.derive_device(0)).unwrap(),
            schema,
            fixture,
            _directory: directory,
        }
    }

    fn encode_update(&self, value: f64) -> EncodedUpdate {
        encode_value(&self.schema, &self.file, value)
    }

    /// Returns whether the upload has the zero update instead.
    fn prepare_update(
        &self,
        round: u64,
        update: &(impl Update + ?Sized),
    ) -> Result<bool, ClientError> {
        let round = self.fixture.derive_round(RoundNumber(round));
        prepare_upload(&DeviceFile::open(self.file.path()).unwrap(), &round, update)
            .map(|upload| upload.is_repeated)
    }

    async fn submit_update(
        &self,
        mock: &Arc<Mock>,
        round: u64,
        value: f64,
    ) -> Result<Receipt, ClientError> {
        let options = SubmitOptions {
            round: Some(RoundNumber(round)),
            ..SubmitOptions::default()
        };
        let (device, update) = (Arc::new(self.file.clone()), self.encode_update(value));
        let client = mock.build_client(NODE_COUNT);
        client.submit(device, update, &options).await
    }
}

#[test]
fn fresh_noise_does_not_make_a_new_update_and_no_noise_joins_two_rounds() {
    let phone = Phone::new();
    let is_repeated = |round, update: &_| phone.prepare_update(round, update).unwrap();
    assert!(!is_repeated(1, &phone.encode_update(0.1)));
    assert!(!is_repeated(1, &phone.encode_update(0.1)));
    assert!(is_repeated(2, &phone.encode_update(0.1)));

    let invalid = phone.encode_update(f64::NAN);
    assert!(!is_repeated(2, &invalid));
    assert!(is_repeated(3, &invalid));
    assert!(!is_repeated(3, &phone.encode_update(f64::NAN)));
}

#[test]
fn a_device_refuses_the_round_that_would_exceed_its_budget() {
    let phone = Phone::new();
    let expected = phone.schema.compute_guarantee(3, 0.05).unwrap().zcdp;
    phone.prepare_update(1, &phone.encode_update(0.1)).unwrap();
    phone
        .file
        .set_privacy_budget(PrivacyBudget::new(1.3 * expected))
        .unwrap();
    // A second attempt in a round costs nothing.
    for (round, value) in [(2, 0.2), (3, 0.3), (3, 0.3), (3, 0.31)] {
        phone
            .prepare_update(round, &phone.encode_update(value))
            .unwrap();
    }
    let update = phone.encode_update(0.25);
    let result = phone.prepare_update(4, &update);
    assert!(matches!(
        result,
        Err(ClientError::PrivacyBudget(BudgetError::Exceeded { .. }))
    ));
    let spent = phone.file.compute_spent_privacy().unwrap();
    assert!((spent.zcdp - expected).abs() < 1e-12);

    phone
        .file
        .set_privacy_budget(PrivacyBudget::new(1.4 * expected))
        .unwrap();
    phone.prepare_update(5, &update).unwrap();
    for max_zcdp in [-1.0, f64::NAN, f64::INFINITY] {
        phone
            .file
            .set_privacy_budget(PrivacyBudget::new(max_zcdp))
            .unwrap_err();
    }
}

#[test]
fn a_device_with_a_budget_refuses_weaker_settings() {
    let mut phone = Phone::new();
    let max_zcdp = phone.schema.compute_guarantee(3, 0.05).unwrap().zcdp;
    phone
        .file
        .set_privacy_budget(PrivacyBudget::new(max_zcdp))
        .unwrap();
    let update = phone.encode_update(0.1);
    let result = phone.prepare_update(1, &update.values[..]);
    assert!(matches!(
        result,
        Err(ClientError::PrivacyBudget(BudgetError::NoNoise))
    ));

    // With a quarter of the members, one round would cost four.
    phone.fixture = build_fixture(&phone.schema, 1_000);
    let result = phone.prepare_update(1, &update);
    assert!(matches!(result, Err(ClientError::ForeignSchema)));

    // The other members of this task add less noise.
    phone.fixture = build_fixture(&build_schema(0.01), 4_000);
    assert!(matches!(
        phone.prepare_update(1, &update),
        Err(ClientError::ForeignSchema)
    ));
    assert_eq!(phone.file.load_history().unwrap().attempts(), []);
}

#[test]
fn an_update_without_noise_is_refused_by_a_task_of_another_schema() {
    let mut phone = Phone::new();
    phone.schema = build_schema(0.0);
    let mut parameters = phone.schema.parameters().clone();
    parameters.clip_norm = Some(2.0);
    phone.fixture = build_fixture(&Schema::new(parameters).unwrap(), 4_000);
    let update = phone.encode_update(0.1);
    for result in [
        phone.prepare_update(1, &update),
        phone.prepare_update(1, &update.values),
    ] {
        assert!(
            matches!(result, Err(ClientError::ForeignSchema)),
            "{result:?}"
        );
    }
    assert_eq!(phone.file.load_history().unwrap().attempts(), []);
}

#[test]
fn a_task_whose_floor_is_below_that_of_the_noise_is_refused() {
    let mut phone = Phone::new();
    for (min_member_count, is_refused) in [(3_999, true), (4_000, false)] {
        phone.fixture = build_fixture(&phone.schema, min_member_count);
        let result = phone.prepare_update(1, &phone.encode_update(0.1));
        assert_eq!(result.is_err(), is_refused, "{result:?}");
    }
}

/// A bound near the norm of the noise would admit a small update more often than a large one.
#[test]
fn a_task_with_another_norm_bound_is_refused_whatever_the_update() {
    let mut phone = Phone::new();
    let expected = phone.schema.select_norm_bound(None).unwrap().unwrap();
    for norm_bound in [expected / 100, expected - 1] {
        phone.fixture = Fixture::with_parameters(|parameters| {
            *parameters = phone.fixture.trust.task.parameters().clone();
            parameters.norm_bound = Some(norm_bound);
        });
        for value in [0.0, 1.0] {
            let result = phone.prepare_update(1, &phone.encode_update(value));
            assert!(
                matches!(result, Err(ClientError::ForeignSchema)),
                "{result:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_rerun_has_the_same_receipt_and_requests_for_a_valid_and_an_invalid_result() {
    let request_counts = [0.1, f64::NAN].map(async |value| {
        let phone = Phone::new();
        let mock = Mock::with_fixture(build_fixture(&phone.schema, 4_000));
        let receipt = phone.submit_update(&mock, 1, value).await.unwrap();
        assert_eq!(phone.submit_update(&mock, 1, value).await.unwrap(), receipt);
        let result = phone.submit_update(&mock, 1, 0.2).await;
        assert!(matches!(result, Err(ClientError::ConflictingUpdate(_))));
        mock.close_round();
        assert_eq!(phone.submit_update(&mock, 1, value).await.unwrap(), receipt);
        mock.count_requests("")
    });
    let request_counts = join_all(request_counts).await;
    assert_eq!(request_counts[0], request_counts[1]);
}

#[test]
fn a_budget_of_exactly_some_rounds_admits_that_many() {
    let phone = Phone::new();
    for round in 1..=45 {
        let update = phone.encode_update(f64::from(round) / 200.0);
        let prepare_within = |round_count| {
            let max_zcdp = phone
                .schema
                .compute_guarantee(round_count, 0.05)
                .unwrap()
                .zcdp;
            phone
                .file
                .set_privacy_budget(PrivacyBudget::new(max_zcdp))
                .unwrap();
            phone.prepare_update(round.into(), &update)
        };
        assert!(matches!(
            prepare_within(round - 1),
            Err(ClientError::PrivacyBudget(BudgetError::Exceeded { .. }))
        ));
        prepare_within(round).unwrap();
    }
}

#[test]
fn a_round_without_noise_leaves_no_guarantee() {
    let phone = Phone::new();
    phone
        .prepare_update(1, &vec![1; phone.schema.dimension()])
        .unwrap();
    assert_eq!(
        phone.file.compute_spent_privacy().unwrap().zcdp,
        f64::INFINITY
    );

    // A later budget still limits the rounds with noise.
    phone
        .file
        .set_privacy_budget(PrivacyBudget::new(100.0))
        .unwrap();
    phone.prepare_update(2, &phone.encode_update(0.1)).unwrap();
    assert_eq!(
        phone.file.compute_spent_privacy().unwrap().zcdp,
        f64::INFINITY
    );
}
