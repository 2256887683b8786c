//! Checks `test-vectors/protocol.json`, whose fields `docs/protocol.md` describes.
//!
//! After a deliberate change of the format or the cases, regenerate the files with
//! `ONESUM_UPDATE_VECTORS=1 cargo test -p onesum-protocol vectors`.

use std::path::PathBuf;
use std::{env, fs};

use hpke::aead::ExportOnlyAead;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Kem as _, OpModeR};
use onesum_crypto::{ClippedUpdate, Seed, prepare_upload};
use onesum_protocol::testing::{Fixture, derive_seed};
use onesum_protocol::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::announcements::{self, AnnouncementInput};
use crate::case::{Case, Hex, assert_cases};
use crate::entries::{self, EntryInput, hash_entry_statement};
use crate::results::ResultInput;
use crate::scenario::*;
use crate::{result_cases, version_1};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Vectors {
    version: u32,
    trust: String,
    tasks: Value,
    round: Value,
    selection: Value,
    submission: Value,
    merkle: Value,
    sums: Value,
    published: Value,
    announcements: Vec<Case<AnnouncementInput>>,
    entries: Vec<Case<EntryInput>>,
    results: Vec<Case<ResultInput>>,
    migrated_trust: String,
    migrated_results: Vec<Case<ResultInput>>,
}

#[test]
fn the_files_are_current_and_each_case_fails_at_its_step() {
    let json = serde_json::to_string_pretty(&build_vectors()).unwrap() + "\n";
    synchronize_file("protocol-members.bin", &PUBLISHED.members.to_bytes());
    synchronize_file("protocol-opening.bin", &PUBLISHED.opening);
    let stored = synchronize_file("protocol.json", json.as_bytes());

    let vectors: Vectors = serde_json::from_slice(&stored).unwrap();
    let trust = Trust::from_toml(&vectors.trust).unwrap();
    assert_cases(&vectors.announcements, &trust);
    assert_cases(&vectors.entries, &trust);
    assert_cases(&vectors.results, &trust);
    assert_cases(
        &vectors.migrated_results,
        &Trust::from_toml(&vectors.migrated_trust).unwrap(),
    );
}

/// Returns the stored file, which must equal `expected` unless regeneration is requested.
pub fn synchronize_file(name: &str, expected: &[u8]) -> Vec<u8> {
    let path: PathBuf = [env!("CARGO_MANIFEST_DIR"), "../../test-vectors", name]
        .iter()
        .collect();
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
    let describe_task = |task: &Task| json!({"parameters": task, "encoding": Hex(borsh::to_vec(task.parameters()).unwrap()), "digest": task.digest()});
    let describe_selection = |index| {
        let device_id = FIXTURE.derive_device(index).id();
        json!({"device_id": device_id, "selected": ROUND.is_selected(device_id)})
    };
    let sums: [&[i64]; 6] = [
        &[0],
        &[-1, 0, -1],
        &[1, -2, 300],
        &[127, -128],
        &[128],
        &[-1 << 51, (1 << 51) - 1],
    ];
    Vectors {
        version: 2,
        trust: FIXTURE.trust.to_toml(),
        tasks: [
            ROUND.task(),
            &with_schema.trust.task,
            &version_1::MIGRATED.trust.task,
        ]
        .map(describe_task)
        .into(),
        round: json!({
            "descriptor": Hex(borsh::to_vec(ROUND.descriptor()).unwrap()),
            "descriptor_digest": ROUND.descriptor_digest(),
            "model": hex::encode(MODEL),
            "model_digest": ROUND.model_digest(),
            "model_assignment": Hex::encode(&FIXTURE.assign_model(ROUND.number(), ROUND.model_digest())),
            "round_ikm": hex::encode(derive_seed("round", ROUND.number().0)),
        }),
        selection: (0..16).map(describe_selection).collect(),
        submission: describe_submission(),
        merkle: [0, 1, 2, 3, 6, 7].map(describe_tree).into(),
        sums: sums
            .map(|values| json!({"values": values, "encoding": Hex(encode_sum(values))}))
            .into(),
        published: describe_published_round(),
        announcements: announcements::build_cases(),
        entries: entries::build_cases(),
        results: result_cases::build_cases(),
        migrated_trust: version_1::MIGRATED.trust.to_toml(),
        migrated_results: version_1::build_cases(),
    }
}

fn describe_submission() -> Value {
    let device_index = find_first_selected();
    let device = FIXTURE.derive_device(device_index);
    let Submission { entry, body, .. } = prepare(&ROUND, device_index);

    // The library does not expose the exports, so derive them from the specification and show that
    // they reproduce the body and the commitment.
    let info = [
        b"onesum v2 member seed",
        &ROUND.descriptor_digest().0[..],
        &ROUND.model_digest().0,
        &device.id().0,
    ]
    .concat();
    let context = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, X25519HkdfSha256>(
        &OpModeR::Base,
        &X25519HkdfSha256::derive_keypair(&derive_seed("round", ROUND.number().0)).0,
        &hpke::Deserializable::from_bytes(&entry.encapsulation.0).unwrap(),
        &info,
    )
    .unwrap();
    let mut seed = [0; 32];
    context.export(b"seed", &mut seed).unwrap();
    let update = build_update(device_index);
    let clipped = ClippedUpdate::new(ROUND.task().layout(), &update, &[], &[0; 32]).unwrap();
    let id = [&device.id().0[..], &entry.encapsulation.0].concat();
    let mut expected_body = vec![0; body.len()];
    let claim = prepare_upload(
        &ROUND.to_parameters(),
        &id,
        Seed::from_bytes(seed),
        &clipped,
        &mut expected_body,
    )
    .unwrap();
    assert_eq!(
        (claim.commitment.to_bytes(), &expected_body),
        (entry.commitment, &body)
    );

    let random_bytes = derive_seed("randomness", device_index);
    let inputs = [
        random_bytes,
        *device.signing_key().to_seed(),
        ROUND.descriptor_digest().0,
        ROUND.model_digest().0,
    ];
    let randomness = blake3::derive_key("onesum v2 hedged randomness", inputs.as_flattened());
    let ephemeral_ikm = clipped.derive_key_material(&randomness, 0);
    assert_eq!(
        RoundSecretKey::derive(&ephemeral_ikm).public_key(),
        entry.encapsulation.0
    );

    let receipt = FIXTURE.sign_receipt(ROUND.number(), &entry);
    json!({
        "device_key_file": hex::encode(device.signing_key().to_file_bytes()),
        "credential": Hex::encode(device.credential()),
        "enrolment_digest": device.credential().enrolment.digest(),
        "update": update,
        "random_bytes": hex::encode(random_bytes),
        "ephemeral_ikm": hex::encode(ephemeral_ikm),
        "hpke_info": Hex(info),
        "seed": hex::encode(seed),
        "body_blake3": Digest::hash_bytes(&body),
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
    let release = PUBLISHED.outcome.to_release().unwrap();
    json!({
        "values": PUBLISHED.sum,
        "sum": Hex(encode_sum(&PUBLISHED.sum)),
        "release": Hex::encode(&FIXTURE.certify(release)),
        "release_digest": release.digest(),
        "outcome": Hex::encode(&FIXTURE.certify(PUBLISHED.outcome)),
        "outcome_digest": PUBLISHED.outcome.digest(),
    })
}
