//! The model digest and the norm bound.

use onesum_mobile::{DataType, ModelHasher, TensorSet, hash_model};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{ModelDigest, RoundNumber};
use onesum_tensors::{Model, Tensor};

use crate::download::download_until;
use crate::support::{Publication, ROUND, TENSOR_NAME, generate_tensor};
use crate::{App, ELEMENT_COUNT, assert_error, generate_update};

#[test]
fn tensors_join_only_a_round_with_their_model() {
    let (app, tensor) = (App::create(), generate_tensor(ELEMENT_COUNT, 1));
    let (shape, elements) = (vec![ELEMENT_COUNT as u32], bytemuck::cast_slice(&tensor));
    let (hasher, tensors) = (ModelHasher::new(), TensorSet::new());
    hasher
        .add_tensor(TENSOR_NAME, DataType::Float32, shape.clone(), elements)
        .unwrap();
    tensors
        .add_tensor(TENSOR_NAME.into(), DataType::Float32, shape, elements)
        .unwrap();
    let model = Some(hasher.compute_digest(b"lr=1".into()));
    let update = app
        .launch()
        .quantize_tensors(&tensors, 1, model.clone(), None)
        .unwrap();
    let [expected, other] = [b"lr=1", b"lr=0"].map(|settings| {
        let tensors = &[Tensor::new(TENSOR_NAME, [ELEMENT_COUNT], &tensor[..])];
        Model::Tensors { tensors, settings }
            .compute_digest()
            .unwrap()
    });

    for announced in [other, ModelDigest::NONE] {
        let round = app.find_round_with_model(RoundNumber::FIRST, announced);
        assert_eq!(round.accepts_model(model.clone()), Ok(false));
        assert_error!(
            app.launch().prepare_update(&round, &update, None),
            WrongModel
        );
    }
    let round = app.find_round_with_model(ROUND, expected);
    let submission = app.save_upload(app.launch().prepare_update(&round, &update, None));
    download_until(
        &app,
        &Publication::new(&app.fixture, submission, expected),
        "nothing",
    );
    assert_eq!(
        app.launch()
            .verify_result(ROUND.0)
            .unwrap()
            .get_model_digest(),
        model
    );
}

#[test]
fn a_task_with_models_needs_one_from_the_device_and_one_from_the_trainer() {
    let (mut app, update) = (App::create(), generate_update(1));
    app.fixture.trust.has_models = Some(true);
    app.config.trust_toml = app.fixture.trust.to_toml();
    let prepare = |announced_model, model| {
        let round = app.find_round_with_model(ROUND, announced_model);
        (app.launch()).prepare_integers(&round, bytemuck::cast_slice(&update), None, model)
    };
    let model = Some(hash_model(b"file"));
    assert!(app.find_round(ROUND).is_awaiting_model());
    assert_error!(prepare(ModelDigest::NONE, None), InvalidArgument);
    assert_error!(prepare(ModelDigest::NONE, model.clone()), ModelPending);
    app.save_upload(prepare(ModelDigest::hash_model(b"file"), model));
}

#[test]
fn integers_can_name_a_model() {
    let (app, update) = (App::create(), generate_update(1));
    let digest = ModelDigest::hash_model(b"file");
    let round = app.find_round_with_model(ROUND, digest);
    let prepare = |model| {
        app.launch()
            .prepare_integers(&round, bytemuck::cast_slice(&update), None, model)
    };
    assert_error!(prepare(None), WrongModel);
    assert_error!(
        prepare(Some("model.bin".into())),
        InvalidArgument,
        "not a digest"
    );
    let submission = app.save_upload(prepare(Some(hash_model(b"file"))));
    let round = app.fixture.derive_round(ROUND).with_model(digest);
    assert!(round.validate_entry(&submission.entry).is_ok());
}

#[test]
fn clipping_is_reported_also_after_the_receipt() {
    for (seed, is_clipped) in [(1, false), (1_000_000, true)] {
        let mut app = App::create();
        app.fixture = Fixture::with_parameters(|parameters| {
            parameters.dimension = ELEMENT_COUNT as u32 + 1;
            parameters.norm_bound = Some(100_000);
        });
        (app.config.trust_toml, app.config.schema_json) = (app.fixture.trust.to_toml(), None);
        app.save_upload(app.prepare(ROUND, &generate_update(seed)));
        assert_eq!(
            app.launch().list_uploads().unwrap()[0].is_clipped,
            is_clipped
        );
    }
}
