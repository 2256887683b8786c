//! Tasks with a schema that an earlier release created.

use onesum_client::npy;
use onesum_protocol::ModelDigest;
use onesum_tensors::{DecodeError, Schema, TaskMismatch, format_safetensors};

use crate::support::Workspace;

/// Earlier releases printed a mean without these fields.
fn remove_empty_metrics(text: String) -> String {
    (text.replace(", metrics: {}", "")).replace(", metric_standard_errors: {}", "")
}

#[test]
fn a_stored_schema_matches_its_task_and_decodes_the_same_mean() {
    let workspace = Workspace::new();
    onesum_testing::extract_fixture("v2/schema", &workspace.resolve(""));
    let schema = Schema::from_json(&workspace.read_text("schema.json")).unwrap();
    schema.check_task(&workspace.read_trust().task).unwrap();

    workspace.expect_success("verify bundle --trust task/trust.toml");
    let sum = npy::read_sum(&workspace.resolve("bundle/sum.npy"), schema.dimension()).unwrap();
    assert_eq!(
        schema.decode_for_model(&sum, Some(1_000), ModelDigest::NONE),
        Err(DecodeError::UnboundedWeight)
    );
    let mean = schema
        .accept_unbounded_weight(true)
        .decode_for_model(&sum, Some(1_000), ModelDigest::NONE)
        .unwrap();
    let expected = workspace.read_text("mean.txt");
    assert_eq!(remove_empty_metrics(format!("{mean:?}\n")), expected);

    workspace.expect_success(
        "verify bundle --trust task/trust.toml --schema schema.json --mean mean.safetensors \
         --accept-unbounded-weight",
    );
    let file = std::fs::read(workspace.resolve("mean.safetensors")).unwrap();
    assert_eq!(file, format_safetensors(&mean.tensors).unwrap());
}

#[test]
fn a_new_task_takes_its_norm_bound_from_the_new_schema() {
    let workspace = Workspace::new();
    onesum_testing::extract_fixture("v2/schema", &workspace.resolve(""));
    let text = (workspace.read_text("schema.json"))
        .replace("\"version\": 1", "\"version\": 2, \"noise_multiplier\": 0");
    workspace.write_file("schema.json", &text);
    workspace.expect_success("migrate task --abandon-unfinished-rounds");
    workspace.expect_success("init next --from task --schema schema.json");
    let trust = onesum_protocol::Trust::from_toml(&workspace.read_text("next/trust.toml")).unwrap();
    assert_eq!(
        Schema::from_json(&text).unwrap().check_task(&trust.task),
        Ok(())
    );
}

#[test]
fn a_mean_that_one_device_can_rescale_is_not_written_by_default() {
    let workspace = Workspace::new();
    onesum_testing::extract_fixture("v2/schema", &workspace.resolve(""));
    let command = "verify bundle --trust task/trust.toml --schema schema.json --mean mean";
    workspace.expect_failure(command, 1, "--accept-unbounded-weight");
    assert!(!workspace.resolve("mean").exists());
}

#[test]
fn a_schema_of_each_build_of_release_0_3_matches_its_task_and_decodes_the_same_mean() {
    for (fixture, states_noise) in [("v3/73a71b8-local", false), ("v3/dcf348c-cluster", true)] {
        let workspace = Workspace::new();
        onesum_testing::extract_fixture(fixture, &workspace.resolve(""));
        let schema = Schema::from_json(&workspace.read_text("schema.json")).unwrap();
        schema.check_task(&workspace.read_trust().task).unwrap();
        assert_eq!(Schema::from_json(&schema.to_json()).as_ref(), Ok(&schema));
        let sum = npy::read_sum(&workspace.resolve("bundle/sum.npy"), schema.dimension()).unwrap();
        let mean = schema
            .decode_for_model(&sum, Some(1_001), ModelDigest::NONE)
            .unwrap();
        let [actual, expected] =
            [format!("{mean:?}\n"), workspace.read_text("mean.txt")].map(remove_empty_metrics);
        assert_eq!(actual, expected);

        let rebuilt = Schema::new(schema.parameters().clone()).unwrap();
        let mismatch = rebuilt.check_task(&workspace.read_trust().task).err();
        let expected = match states_noise {
            true => TaskMismatch::Version2,
            false => TaskMismatch::NoNoiseMultiplier,
        };
        assert_eq!(mismatch, Some(expected));
        let command = "init next --schema schema.json";
        match states_noise {
            true => workspace.expect_success(command),
            false => workspace.expect_failure(command, 1, "no noise_multiplier"),
        };
    }
}

#[test]
fn a_new_task_is_refused_a_schema_that_no_aggregator_delivers() {
    let workspace = Workspace::with_deployment("");
    let tensors = Vec::from_iter((0..30_000).map(
        |index| serde_json::json!({"name": format!("layer.{index}"), "dtype": "float32", "shape": [1]}),
    ));
    let schema = serde_json::json!({
        "version": 2, "value_bits": 16, "max_weight": 1, "clip": 1, "noise_multiplier": 0, "tensors": tensors,
    });
    workspace.write_file("schema.json", schema.to_string());
    let expected_message = "without white space; the limit is 1048576";
    workspace.expect_failure("init next --schema schema.json", 1, expected_message);
    assert!(!workspace.resolve("next").exists());
}
