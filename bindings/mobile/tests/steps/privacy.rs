//! Repeated tensors and restored directories, in a task with noise.

use std::fs;

use onesum_mobile::{DataType, OnesumError, Step, TensorSet};
use onesum_protocol::RoundNumber;
use onesum_tensors::{Schema, SchemaParameters};

use crate::support::{
    ROUND, TENSOR_NAME, build_schema, enrol_participant, expect_request, generate_tensor,
};
use crate::{App, ELEMENT_COUNT, assert_error};

fn create_noisy_app() -> App {
    let parameters = SchemaParameters {
        clip_norm: Some(1.0),
        noise_multiplier: 5.0,
        ..build_schema(ELEMENT_COUNT).parameters().clone()
    };
    let app = App::create_with_schema(Schema::new(parameters).unwrap());
    enrol_participant(&app.launch(), &app.fixture);
    app
}

fn prepare_tensor(
    app: &App,
    round: RoundNumber,
    seed: u32,
    weight: u32,
) -> Result<Step, OnesumError> {
    let (participant, tensors) = (app.launch(), TensorSet::new());
    let (token, elements) = (
        participant.begin_training()?,
        generate_tensor(ELEMENT_COUNT, seed),
    );
    let shape = vec![ELEMENT_COUNT as u32];
    tensors.add_tensor(
        TENSOR_NAME.into(),
        DataType::Float32,
        shape,
        bytemuck::cast_slice(&elements),
    )?;
    let update = participant.quantize_tensors(&tensors, weight, None)?;
    participant.prepare_update(&app.find_round(round), &update, Some(token))
}

#[test]
fn repeated_tensors_are_replaced_under_any_weight() {
    let app = create_noisy_app();
    for (round, weight) in [(ROUND, 5), (ROUND.next(), 6)] {
        assert_eq!(
            expect_request(prepare_tensor(&app, round, 1, weight)).method,
            "PUT"
        );
    }
    let uploads = app.launch().list_uploads().unwrap();
    assert_eq!(
        Vec::from_iter(uploads.iter().map(|upload| upload.is_repeated)),
        [false, true]
    );
}

#[test]
fn restored_directory_has_no_budget_until_it_is_renewed() {
    let app = create_noisy_app();
    app.launch().set_privacy_budget(100.0, None).unwrap();
    let [path, backup] =
        ["device.json", "backup"].map(|name| format!("{}/{name}", app.config.directory));
    fs::copy(&path, &backup).unwrap();
    prepare_tensor(&app, ROUND, 1, 5).unwrap();
    fs::rename(backup, path).unwrap();

    assert_error!(
        prepare_tensor(&app, ROUND.next(), 2, 5),
        PrivacyBudgetExceeded,
        "restored"
    );
    app.launch().renew_privacy_budget().unwrap();
    expect_request(prepare_tensor(&app, ROUND.next(), 2, 5));
}
