//! Pins `test-vectors/format3.json`, whose fields `spec/upload-format-3.md` describes. After a
//! deliberate change of format, run with `ONESUM_WRITE_VECTORS=1`.

use serde_json::{Value, json};

use super::harness::*;
use super::layouts::parse_task;
use crate::*;

/// Larger encodings are listed only by their hash.
const MAX_LISTED_SIZE: usize = 50_000;

fn describe_bytes(bytes: &[u8], is_listed: bool) -> Value {
    let hex = (is_listed && bytes.len() <= MAX_LISTED_SIZE).then(|| hex::encode(bytes));
    json!({"size": bytes.len(), "blake3": blake3::hash(bytes).to_string(), "hex": hex})
}

fn describe_certified(certified: &CertifiedResult) -> Value {
    json!({
        "member_count": certified.member_count,
        "row_sums_digest": hex::encode(certified.row_sums_digest),
        "rows_digest": hex::encode(certified.rows_digest),
    })
}

fn describe_round(task: Value, seed_count: usize, value_bits: u32) -> Value {
    let layout = create_default_layout(&parse_task(&task));
    let fixture = Fixture::with_layout(&layout, seed_count, 1);
    let mut all_seeds = Vec::new();
    let build_upload = |(device_index, step): (u8, i64)| {
        let period = 1 << value_bits;
        let indexes = 0..(layout.dimension() + layout.scalar_count()) as i64;
        let values =
            Vec::from_iter(indexes.map(|index| (index * step % period - period / 2) as i32));
        let (values, scalars) = values.split_at(layout.dimension());
        let update = CommittedUpdate::new(&fixture.table, values, scalars, &[0; 32]).unwrap();
        let attempt = fixture.start_attempt(device_index, &update);
        let seeds = attempt.seeds.iter().chain(attempt.private_seed.iter());
        all_seeds.push(Vec::from_iter(seeds.map(hex::encode)));
        fixture.build_upload(device_index, &update, |_| ())
    };
    let steps = [(0, 2_654_435_761), (1, 2_246_822_519)];
    let uploads = steps.map(build_upload);
    let describe_device = |((device_index, step), upload): ((u8, i64), &Upload)| {
        let header = upload.parse_proof().to_header();
        let bytes = [&upload.envelopes.concat()[..], &upload.proof, &upload.body].concat();
        json!({
            "device_id": hex::encode([device_index]),
            "update_step": step,
            "seeds": all_seeds[usize::from(device_index)],
            "upload_id": hex::encode(upload.id.digest),
            "header": hex::encode(header.to_bytes()),
            "header_digest": hex::encode(header.compute_digest()),
            "upload": describe_bytes(&bytes, device_index == 0),
        })
    };
    let sums = fixture.sum_uploads(&uploads);
    let result = sums.unmask();
    let sum = verify_result(&layout, &result.certified, &result.bytes).unwrap();
    let (forged, certified) =
        testing::forge_result(&layout, &result.certified, &result.bytes, |values| {
            values[0] += 1
        });
    let Err(ResultError::Fraud { proof, .. }) = verify_result(&layout, &certified, &forged) else {
        panic!("the forged result gives no fraud proof");
    };
    json!({
        "task": task,
        "seed_count": seed_count,
        "update_bits": value_bits,
        "parameters": layout.list_parameters(),
        "round_digest": hex::encode(fixture.round.digest),
        "devices": Vec::from_iter(steps.into_iter().zip(&uploads).map(describe_device)),
        "checkpoint_blake3": blake3::hash(&encode_checkpoint(&sums.masked)).to_string(),
        "release_blake3": Vec::from_iter(sums.releases.iter().map(|release| blake3::hash(&release.to_bytes()).to_string())),
        "certified": describe_certified(&result.certified),
        "result": describe_bytes(&result.bytes, true),
        "sum_prefix": sum.values[..4],
        "scalars": sum.scalars,
        "fraud": {"certified": describe_certified(&certified), "proof": describe_bytes(&proof, true)},
    })
}

#[test]
fn known_answers_are_unchanged() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../test-vectors/format3.json"
    );
    let rounds = [
        (
            json!({"dimension": 7, "max_clients": 65_535, "value_bits": 32}),
            4,
            32,
        ),
        (
            json!({"dimension": 600, "max_clients": 1000, "value_bits": 16, "norm_bound": 32_768}),
            6,
            11,
        ),
        (
            json!({"dimension": 400_000, "max_clients": 40_000, "value_bits": 32, "norm_bound": 1_u64 << 36}),
            4,
            20,
        ),
        (
            json!({"dimension": 4000, "max_clients": 40_000, "value_bits": 32}),
            4,
            20,
        ),
        (
            json!({"dimension": 5000, "max_clients": 40_000, "level": 2, "scalar_count": 3, "scalar_bound": 274}),
            4,
            2,
        ),
        (
            json!({"dimension": 200_000, "max_clients": 40_000, "value_bits": 32}),
            4,
            32,
        ),
    ];
    let vectors = json!({"version": 3, "rounds": rounds.map(|(task, seed_count, value_bits)| describe_round(task, seed_count, value_bits))});
    if std::env::var_os("ONESUM_WRITE_VECTORS").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    assert!(
        vectors
            == std::fs::read_to_string(path)
                .unwrap()
                .parse::<Value>()
                .unwrap()
    );
}
