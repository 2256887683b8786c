//! The adaptive clip norm through a reshape from a schema that applies a twentieth of it to one that applies all of it.
//!
//! Release 0.5.0 recorded the lineage in `version-2-clip-norm/`: a sum, eight aborts, that reshape, and two more sums.
//! No update was clipped. Never regenerate it.

use std::path::Path;

use super::version_2::copy_lineage;
use super::*;

/// The factor of the clip norm for each sum without a clipped update.
const DECAY: f64 = 1.9 / 2.1;
const RESHAPE_STEP_INDEX: usize = 11;

fn build_clipped_schema(clip_norm: f64) -> Schema {
    let text = json!({"version": 3, "value_bits": 32, "max_weight": 1, "clip": 0.25, "clip_norm": clip_norm,
        "noise_multiplier": 0, "metrics": {"is_clipped": 1},
        "tensors": [{"name": "weight", "dtype": "float32", "shape": [16]}]});
    Schema::from_json(&text.to_string()).unwrap()
}

fn edit_steps(directory: &Path, edit: impl FnOnce(&mut Vec<Value>)) {
    let path = directory.join("lineage.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    edit(manifest["steps"].as_array_mut().unwrap());
    fs::write(path, manifest.to_string()).unwrap();
}

#[track_caller]
fn assert_clip_norm(training: &Training, schema: &Schema, expected: f64) {
    let model = training.find_published_model(schema.digest()).unwrap();
    let actual = model.clip_norm().unwrap();
    // A published norm has 8 bits.
    assert!(
        (actual / expected - 1.0).abs() < 0.005,
        "the clip norm is {actual}; expected {expected}"
    );
    assert!(training.has_model(model.digest()));
}

#[test]
fn a_lineage_of_version_2_continues_with_the_applied_norm_at_any_step_of_its_reshape() {
    let (old_schema, new_schema) = (build_clipped_schema(20.0), build_clipped_schema(1.0));
    for step_count in RESHAPE_STEP_INDEX..=RESHAPE_STEP_INDEX + 3 {
        let directory = copy_lineage("version-2-clip-norm");
        let path = directory.path();
        edit_steps(path, |steps| steps.truncate(step_count));
        let trust = onesum_client::read_trust_file(path.join("trust.toml")).unwrap();
        let open_training = || Training::open(path, &old_schema, Some(&trust), None).unwrap();
        let mut training = open_training();
        if step_count == RESHAPE_STEP_INDEX {
            training.record_reshape(&new_schema, None).unwrap();
        }
        assert_clip_norm(&training, &new_schema, DECAY);
        let first_model = training.find_published_model(new_schema.digest()).cloned();

        training.record_configuration(MOMENTUM, "later").unwrap();
        assert_clip_norm(&open_training(), &new_schema, DECAY);
        fs::remove_file(path.join("checkpoint.bin")).unwrap();
        let training = open_training();
        assert_clip_norm(&training, &new_schema, DECAY);
        assert!(training.has_model(first_model.unwrap().digest()));
        let tensors = training.model().parse_tensors().unwrap();
        verify_model(&tensors, path, VerifyOptions::default()).unwrap();
    }
}

#[test]
fn the_sum_that_completes_the_reshape_keeps_the_applied_norm() {
    let (old_schema, new_schema) = (build_clipped_schema(20.0), build_clipped_schema(1.0));
    let build_tensors = |value| [Tensor::new("weight", [16], vec![value; 16])];
    let model = ModelFile::from_tensors(&build_tensors(0_f32), "").unwrap();
    let mut run = Run::with_model(Optimizer::DEFAULT, old_schema.clone(), &model);
    // Only release 0.5.0 records adaptive clipping for this schema.
    edit_steps(run.directory.path(), |steps| {
        let digest = &steps.last().unwrap()["model_digest"];
        let publication = json!({"clipping": {"quantile": 0.5, "learning_rate": 0.2}});
        steps.push(json!({"kind": "publication", "publication": publication,
            "parent_digest": digest, "model_digest": digest}));
    });
    run.training = run.reopen().unwrap();
    run.fixture = run.fixture.reshape_task(2, |spec| {
        spec.schema_digest = Some(new_schema.digest());
    });
    run.training.record_reshape(&new_schema, None).unwrap();
    assert_clip_norm(&run.training, &old_schema, 20.0);

    for (schema, sum_count) in [(&old_schema, 1), (&new_schema, 2), (&new_schema, 3)] {
        let model = run.training.find_published_model(schema.digest()).cloned();
        let (outcome, sum) = run.publish_change(schema, &build_tensors(0.01), &model.unwrap());
        run.record_outcome(outcome, Some(&sum)).unwrap();
        assert_clip_norm(&run.training, &new_schema, DECAY.powi(sum_count));
    }
}
