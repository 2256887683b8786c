//! The model that a device signs, and the trainer's assignment of it.

use std::sync::Arc;
use std::time::Duration;

use onesum_client::{
    ClientError, DeviceStore, MemoryDevice, SubmitOptions, Update, prepare_upload,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{ModelDigest, RoundNumber};
use onesum_tensors::{
    DataType, EncodedUpdate, Model, Schema, SchemaParameters, Tensor, TensorSpec,
};

use crate::mock::{Fault, Mock, NODE_COUNT};

const UPDATE: [i32; 3] = [1, -2, 3];
const MODEL: ModelDigest = ModelDigest([1; 32]);
const OTHER_MODEL: ModelDigest = ModelDigest([2; 32]);

struct Scenario {
    mock: Arc<Mock>,
    device: Arc<MemoryDevice>,
    round: Option<RoundNumber>,
}

impl Scenario {
    /// Assigns `models` to the rounds from 1 on.
    async fn new(models: &[ModelDigest]) -> Self {
        let mock = Mock::new(3);
        let scenario = Self {
            device: mock.build_device(),
            mock,
            round: None,
        };
        let rounds = (1..).zip(models);
        for (round, &model) in rounds.filter(|&(_, &model)| model != ModelDigest::NONE) {
            scenario.assign_model(round, model).await.unwrap();
        }
        scenario
    }

    async fn assign_model(&self, round: u64, model: ModelDigest) -> Result<(), ClientError> {
        let client = self.mock.build_client(NODE_COUNT);
        client
            .assign_model(RoundNumber(round), model, &self.mock.fixture.trainer_key)
            .await
    }

    /// Returns the round that saved the update.
    async fn submit(
        &self,
        update: impl Update + Send + 'static,
        model: ModelDigest,
    ) -> Result<u64, ClientError> {
        let options = SubmitOptions {
            round: self.round,
            model,
            ..SubmitOptions::default()
        };
        let client = self.mock.build_client(NODE_COUNT);
        let receipt = client.submit(self.device.clone(), update, &options).await?;
        Ok(receipt.statement.round.0)
    }

    fn encode_update(&self, model: ModelDigest) -> EncodedUpdate {
        let schema = Schema::new(SchemaParameters {
            value_bits: 16,
            max_weight: 1,
            clip: 1.0,
            clip_norm: None,
            noise_multiplier: 0.0,
            min_member_count: None,
            metrics: Default::default(),
            tensors: vec![TensorSpec::new("bias", DataType::Float64, [2])],
        });
        let tensors = [Tensor::new("bias", [2], vec![0.1, 0.7])];
        let key = self.device.device().signing_key();
        schema
            .unwrap()
            .encode(&tensors, 1, key, Model::Digest(model))
            .unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn a_round_with_another_model_leaves_the_update_unused() {
    for (announced, own) in [
        (OTHER_MODEL, MODEL),
        (ModelDigest::NONE, MODEL),
        (MODEL, ModelDigest::NONE),
    ] {
        let scenario = Scenario::new(&[announced, own]).await;
        let error = scenario.submit(UPDATE, own).await.unwrap_err();
        assert!(matches!(error, ClientError::WrongModel { .. }), "{error}");
        assert_eq!(scenario.mock.count_requests("/updates/"), 0);
        assert_eq!(scenario.device.load_history().unwrap().attempts(), []);

        scenario.mock.close_round();
        assert_eq!(scenario.submit(UPDATE, own).await.unwrap(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn the_model_of_a_skipped_round_does_not_matter() {
    let mut scenario = Scenario::new(&[OTHER_MODEL, MODEL]).await;
    scenario.round = Some(RoundNumber(2));
    assert_eq!(scenario.submit(UPDATE, MODEL).await.unwrap(), 2);

    let scenario = Scenario::new(&[OTHER_MODEL, MODEL]).await;
    scenario.mock.set_remaining_time(Duration::from_millis(500));
    assert_eq!(scenario.submit(UPDATE, MODEL).await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_used_update_is_refused_under_another_model() {
    let scenario = Scenario::new(&[MODEL, OTHER_MODEL]).await;
    let fault = Fault::MisreportAs(ErrorCode::WrongModel);
    scenario.mock.inject_times("/updates/", 2, fault);
    let error = scenario.submit(UPDATE, MODEL).await.unwrap_err();
    assert!(matches!(error, ClientError::Refused(_)), "{error}");

    // The server saved the update, and now announces another model for the same round.
    let round = scenario.mock.fixture.derive_round(RoundNumber::FIRST);
    scenario
        .mock
        .state
        .lock()
        .models
        .insert(round.number(), OTHER_MODEL);
    for error in [
        scenario.submit(UPDATE, OTHER_MODEL).await.unwrap_err(),
        prepare_upload(&*scenario.device, &round.with_model(OTHER_MODEL), &UPDATE).unwrap_err(),
    ] {
        assert!(
            matches!(error, ClientError::InconsistentModel { bound: MODEL, .. }),
            "{error}"
        );
    }

    scenario.mock.close_round();
    let error = scenario.submit(UPDATE, OTHER_MODEL).await.unwrap_err();
    assert!(matches!(error, ClientError::UpdateReused { .. }), "{error}");
    assert_eq!(scenario.mock.count_requests("PUT /updates/"), 1);
}

#[tokio::test(start_paused = true)]
async fn encoded_tensors_are_submitted_only_under_their_own_model() {
    let scenario = Scenario::new(&[ModelDigest::NONE, MODEL, OTHER_MODEL]).await;
    let update = scenario.encode_update(MODEL);
    let result = scenario
        .submit(update.values.clone(), ModelDigest::NONE)
        .await;
    assert!(matches!(
        result,
        Err(ClientError::WrongModel { own: MODEL, .. })
    ));
    let result = scenario.submit(update.clone(), OTHER_MODEL).await;
    assert!(matches!(result, Err(ClientError::InconsistentModel { .. })));

    scenario.mock.close_round();
    let round = scenario.mock.fixture.derive_round(RoundNumber(2));
    let ticket = prepare_upload(&*scenario.device, &round, &update.values)
        .unwrap()
        .ticket;
    round
        .with_model(MODEL)
        .validate_entry(&ticket.entry)
        .unwrap();
    assert_eq!(scenario.submit(update, ModelDigest::NONE).await.unwrap(), 2);

    scenario.mock.close_round();
    let result = scenario
        .submit(scenario.encode_update(OTHER_MODEL), OTHER_MODEL)
        .await;
    assert!(matches!(result, Err(ClientError::UpdateReused { .. })));
}

#[tokio::test(start_paused = true)]
async fn an_assignment_fails_over_and_a_refusal_is_final() {
    let scenario = Scenario::new(&[]).await;
    let mock = &scenario.mock;
    mock.inject_once("node0", Fault::LoseReply);
    mock.inject_once("node1", Fault::Hang);
    scenario.assign_model(1, MODEL).await.unwrap();
    let open = mock.build_client(1).fetch_open_round().await.unwrap();
    assert_eq!(open.announced_model, MODEL);
    assert_eq!(open.round.model_digest(), ModelDigest::NONE);

    let error = scenario.assign_model(1, OTHER_MODEL).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::ModelConflict));
    let client = mock.build_client(1);
    let result = client
        .assign_model(RoundNumber(2), MODEL, &mock.fixture.receipt_key)
        .await;
    assert!(result.unwrap_err().to_string().contains("trainer_keys"));
    mock.inject_always("/99/model", Fault::Reject(ErrorCode::RoundNotOpen, None));
    let result = scenario.assign_model(99, MODEL).await;
    assert!(matches!(result, Err(ClientError::Refused(_))));
    // A second aggregator has confirmed the conflict.
    assert_eq!(mock.count_requests("/model"), 6);
}
