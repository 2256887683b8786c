//! The lineage in `version-2/`, which release 0.5.0 recorded: two sums under `FedAdam` with a falling clip norm, coarse
//! rounding and untouched rows, six aborts, and a pending reshape. Never regenerate it.

use std::path::Path;

use super::*;

pub(crate) fn copy_lineage(name: &str) -> TempDir {
    let source = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/lineage")
        .join(name);
    let directory = TempDir::new().unwrap();
    for name in ["", "rounds"] {
        fs::create_dir_all(directory.path().join(name)).unwrap();
        for entry in fs::read_dir(source.join(name)).unwrap().map(Result::unwrap) {
            if entry.path().is_file() {
                fs::copy(
                    entry.path(),
                    directory.path().join(name).join(entry.file_name()),
                )
                .unwrap();
            }
        }
    }
    directory
}

#[test]
fn it_opens_from_its_checkpoint_or_by_a_replay_and_verifies_after_further_steps() {
    for absent_name in ["checkpoint.bin", "rounds/1.sum"] {
        let directory = copy_lineage("version-2");
        let path = |name| directory.path().join(name);
        let schema = Schema::from_json(&fs::read_to_string(path("schema.json")).unwrap()).unwrap();
        let trust = onesum_client::read_trust_file(path("trust.toml")).unwrap();
        let expected = ModelFile::from_bytes(fs::read(path("final.safetensors")).unwrap()).unwrap();
        let verify = || {
            let tensors = expected.parse_tensors().unwrap();
            verify_model(&tensors, directory.path(), VerifyOptions::default()).unwrap()
        };
        assert_eq!(verify().sum_count, 2);
        let manifest: Value =
            serde_json::from_slice(&fs::read(path("lineage.json")).unwrap()).unwrap();
        let last_step = manifest["steps"].as_array().unwrap().last().unwrap();
        let pending_digest = serde_json::from_value(last_step["schema_digest"].clone()).unwrap();

        fs::rename(path(absent_name), path("absent")).unwrap();
        for settings in ["first", "second"] {
            let mut training =
                Training::open(directory.path(), &schema, Some(&trust), None).unwrap();
            assert_eq!(
                training.model().parse_tensors().unwrap(),
                expected.parse_tensors().unwrap()
            );
            assert!(training.find_published_model(pending_digest).is_some());
            training.record_configuration(ADAM, settings).unwrap();
        }
        fs::rename(path("absent"), path(absent_name)).unwrap();
        assert_eq!(verify().sum_count, 2);
    }
}
