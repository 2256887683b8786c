//! Checks `test-vectors/protocol.json`, whose fields `spec/protocol.md` describes.
//!
//! After a deliberate change of the format or the cases, regenerate the files with
//! `ONESUM_UPDATE_VECTORS=1 cargo test -p onesum-protocol vectors`.

use std::path::PathBuf;
use std::{env, fs};

use onesum_protocol::testing::Fixture;
use onesum_protocol::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::announcements::{self, AnnouncementInput};
use crate::case::{Case, Hex, assert_cases};
use crate::entries::{self, EntryInput, hash_entry_statement};
use crate::result_cases;
use crate::results::ResultInput;
use crate::rows::{self, FraudInput};
use crate::scenario::*;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Vectors {
    version: u32,
    trust: String,
    epochs: Hex,
    tasks: Value,
    round: Value,
    selection: Value,
    submission: Value,
    merkle: Value,
    published: Value,
    announcements: Vec<Case<AnnouncementInput>>,
    entries: Vec<Case<EntryInput>>,
    results: Vec<Case<ResultInput>>,
    frauds: Vec<Case<FraudInput>>,
}

#[test]
fn the_files_are_current_and_each_case_fails_at_its_step() {
    let json = serde_json::to_string_pretty(&build_vectors()).unwrap() + "\n";
    synchronize_file("protocol-members.bin", &PUBLISHED.members.to_bytes());
    synchronize_file("protocol-commitments.bin", &PUBLISHED.commitments);
    let stored = synchronize_file("protocol.json", json.as_bytes());

    let vectors: Vectors = serde_json::from_slice(&stored).unwrap();
    let trust = Trust::from_toml(&vectors.trust).unwrap();
    let trust = trust
        .with_epochs(&vectors.epochs.decode().unwrap())
        .unwrap();
    assert_cases(&vectors.announcements, &trust);
    assert_cases(&vectors.entries, &trust);
    assert_cases(&vectors.results, &trust);
    assert_cases(&vectors.frauds, &trust);
}

pub fn locate_file(name: &str) -> PathBuf {
    PathBuf::from_iter([env!("CARGO_MANIFEST_DIR"), "../../test-vectors", name])
}

/// Returns the stored file, which must equal `expected` unless regeneration is requested.
pub fn synchronize_file(name: &str, expected: &[u8]) -> Vec<u8> {
    let path = locate_file(name);
    if env::var_os("ONESUM_UPDATE_VECTORS").is_some() {
        fs::write(&path, expected).unwrap();
    }
    let stored = fs::read(&path).unwrap();
    assert!(
        stored == expected,
        "{name} differs from the code's output. If the change is deliberate, rerun with ONESUM_UPDATE_VECTORS=1"
    );
    stored
}

fn build_vectors() -> Vectors {
    let with_schema =
        Fixture::with_parameters(|parameters| parameters.schema_digest = Some(Digest([7; 32])));
    let with_floats = Fixture::with_replica_count(6, |parameters| {
        parameters.dimension = 1000;
        parameters.value_type = ValueType::Floats {
            level: 2,
            scalar_count: 3,
            scalar_bound: 1000,
        };
    });
    let with_noise = Fixture::with_parameters(|parameters| {
        parameters.dimension = 1000;
        parameters.value_type = ValueType::NoisyFloats {
            level: 2,
            squared_radius: 400,
            scalar_count: 3,
            scalar_bound: 1000,
        };
    });
    let describe_task = |fixture: &Fixture| {
        let task = &fixture.trust.task;
        json!({
            "trust": fixture.trust.to_toml(),
            "encoding": Hex(borsh::to_vec(task.parameters()).unwrap()),
            "digest": task.digest(),
            "layout": task.layout().list_parameters(),
            "spec_digest": task.spec_digest(),
        })
    };
    let describe_selection = |index| {
        let device_id = FIXTURE.derive_device(index).id();
        json!({"device_id": device_id, "selected": ROUND.is_selected(device_id)})
    };
    Vectors {
        version: 3,
        trust: FIXTURE.trust.to_toml(),
        epochs: Hex::encode(&ROUND.task().to_chain()),
        tasks: [&FIXTURE, &with_schema, &with_floats, &with_noise]
            .map(describe_task)
            .into(),
        round: json!({
            "descriptor": Hex(borsh::to_vec(ROUND.descriptor()).unwrap()),
            "descriptor_digest": ROUND.descriptor_digest(),
            "model": hex::encode(MODEL),
            "model_digest": ROUND.model_digest(),
            "model_assignment": Hex::encode(&FIXTURE.assign_model(ROUND.number(), ROUND.model_digest())),
        }),
        selection: (0..16).map(describe_selection).collect(),
        submission: describe_submission(),
        merkle: [0, 1, 2, 3, 6, 7].map(describe_tree).into(),
        published: describe_published_round(),
        announcements: announcements::build_cases(),
        entries: entries::build_cases(),
        results: result_cases::build_cases(),
        frauds: rows::build_cases(),
    }
}

fn describe_submission() -> Value {
    let device_index = find_first_selected();
    let device = FIXTURE.derive_device(device_index);
    let Submission { entry, body, .. } = prepare(&ROUND, device_index);
    let receipt = FIXTURE.sign_receipt(ROUND.number(), &entry);
    json!({
        "device_key_file": hex::encode(device.signing_key().to_file_bytes()),
        "credential": Hex::encode(device.credential()),
        "enrolment_digest": device.credential().enrolment.digest(),
        "upload": Hex(body),
        "entry_statement_digest": hash_entry_statement(&entry),
        "entry": Hex::encode(&entry),
        "entry_digest": entry.digest(),
        "receipt": Hex::encode(&receipt),
        "receipt_statement_digest": receipt.statement.digest(),
    })
}

/// Describes the tree over the first `leaf_count` members of the published round.
fn describe_tree(leaf_count: usize) -> Value {
    let list = build_list(PUBLISHED.members.entries()[..leaf_count].to_vec());
    let build_path = |entry: &Entry| list.prove_inclusion(entry.device_id()).unwrap().path;
    json!({
        "leaves": list.entries().iter().map(Entry::digest).collect::<Vec<_>>(),
        "root": list.to_set().root,
        "paths": list.entries().iter().map(build_path).collect::<Vec<_>>(),
    })
}

fn describe_published_round() -> Value {
    let sum = verify_outcome(&FIXTURE, PUBLISHED.outcome).verify_sum(&PUBLISHED.result);
    json!({
        "values": sum.unwrap().values(),
        "result": Hex(PUBLISHED.result.clone()),
        "outcome": Hex::encode(&FIXTURE.certify(PUBLISHED.outcome)),
        "outcome_digest": PUBLISHED.outcome.digest(),
    })
}
