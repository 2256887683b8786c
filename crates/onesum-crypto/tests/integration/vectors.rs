//! Pins `test-vectors/crypto.json`, and checks `test-vectors/layouts.json`. After a deliberate change
//! of format, run with `ONESUM_WRITE_VECTORS=1`. docs/cryptography.md describes the fields.

use onesum_crypto::*;
use serde_json::{Value, json};

use crate::harness::{CHALLENGE_SEED, CONTEXT, TestRound};
use crate::reference::{Model, read_layouts};

const TASKS: [(usize, u32, u32, Option<u64>); 6] = [
    (1, 2, 1000, None),
    (7, 32, 65_535, None),
    (1000, 32, 1000, None),
    (1500, 16, 60_000, Some(32_768)),
    (9000, 2, 1000, None),
    (163_840, 32, 65_535, None),
];

#[test]
fn layouts_match_those_of_the_script() {
    for row in read_layouts() {
        let [dimension, value_bits, max_clients, bound]: [u64; 4] =
            serde_json::from_value(row["task"].clone()).unwrap();
        let layout = Layout::new(
            dimension as usize,
            value_bits as u32,
            max_clients as u32,
            (bound > 0).then_some(bound),
        );
        assert_eq!(
            layout
                .as_ref()
                .ok()
                .map(|layout| layout.upload_size() as u64),
            row["upload_size"].as_u64(),
            "{row}"
        );
        if let Ok(layout) = layout {
            let expected = format!(
                "slot_bits: {}, slot_count: {}, prime_count: {}, block_count: {}, block_length: {} ",
                row["S"], row["L"], row["P"], row["B"], row["W"]
            );
            assert!(
                format!("{layout:?}").contains(&expected),
                "{layout:?} differs from {row}"
            );
            assert_eq!(
                RoundResult::get_max_encoded_size(&layout),
                row["max_result_size"],
                "{row}"
            );
        }
    }
}

#[test]
fn upload_and_reply_match_the_reference_on_every_backend() {
    for (dimension, value_bits, max_clients, norm_bound) in TASKS {
        let create_round = || TestRound::new(dimension, value_bits, max_clients, norm_bound);
        let round = create_round();
        let (model, values) = (
            Model::new(&round.layout, &CONTEXT),
            generate_update(&round.layout, 5, 2_654_435_761),
        );
        let clipped: Vec<_> = ClippedUpdate::new(&round.layout, &values, &[], &[0; 32])
            .unwrap()
            .values()
            .to_vec();
        let upload = round.prepare_honest(&values);
        let (body, commitment) = model.prepare_upload(&upload.id, &upload.seed, &clipped);
        let reply = model.compute_reply(&upload.id, &upload.seed, &body, &CHALLENGE_SEED);
        for backend in Backend::list_supported() {
            backend.run_scoped(|| {
                let round = create_round();
                let staged = round.stage_honest(&values);
                assert!(
                    staged.upload.body == body,
                    "{backend:?}, dimension {dimension}"
                );
                assert_eq!(staged.upload.claim.commitment.to_bytes(), commitment);
                assert!(*round.query_enclave(&staged.upload).unwrap().to_bytes() == reply);
                let sum = round.publish_sum([vec![&staged]]).verify_result().unwrap();
                assert!(
                    sum.into_iter()
                        .eq(clipped.iter().map(|value| i64::from(*value)))
                );
            });
        }
    }
}

#[test]
fn known_answers_are_unchanged() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../test-vectors/crypto.json"
    );
    let rounds = TASKS.map(|(dimension, value_bits, max_clients, bound)| {
        describe_round(&TestRound::new(dimension, value_bits, max_clients, bound))
    });
    let vectors = json!({"version": 2, "context": hex::encode(CONTEXT), "challenge_seed": hex::encode(CHALLENGE_SEED), "rounds": rounds});
    if std::env::var_os("ONESUM_WRITE_VECTORS").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(
        vectors,
        std::fs::read_to_string(path)
            .unwrap()
            .parse::<Value>()
            .unwrap()
    );
}

fn generate_update(layout: &Layout, start: i64, step: i64) -> Vec<i32> {
    let period = 1_i64 << layout.value_bits();
    (0..layout.dimension() as i64)
        .map(|index| ((start + index * step) % period - period / 2) as i32)
        .collect()
}

fn describe_round(round: &TestRound) -> Value {
    let layout = &round.layout;
    let describe_client = |(start, step)| {
        let values = generate_update(layout, start, step);
        let (update, staged) = (
            ClippedUpdate::new(layout, &values, &[], &[0; 32]).unwrap(),
            round.stage_honest(&values),
        );
        let (upload, mut key) = (&staged.upload, KeySum::default());
        key.add_seed(&Seed::from_bytes(upload.seed));
        let description = json!({
            "update_start": start,
            "update_step": step,
            "clipped_prefix": update.values().iter().take(4).collect::<Vec<_>>(),
            "key_material": hex::encode(*update.derive_key_material(&upload.seed, 1)),
            "id": hex::encode(upload.id),
            "seed": hex::encode(upload.seed),
            "key_digest": hex::encode(key.compute_digest()),
            "header": hex::encode(upload.get_header().to_bytes()),
            "y_prefix": hex::encode(&upload.body[Header::SIZE..][..16]),
            "h_prefix": hex::encode(&upload.body[upload.body.len() + layout.hash_padding_size() - 65_536..][..16]),
            "body_digest": hex::encode(upload.claim.body_digest),
            "commitment": hex::encode(upload.claim.commitment.to_bytes()),
            "reply_blake3": blake3::hash(&round.query_enclave(upload).unwrap().to_bytes()).to_string(),
        });
        (description, staged)
    };
    let (clients, staged): (Vec<_>, Vec<_>) = [(0, 2_654_435_761), (4_294_967_295, 2_246_822_519)]
        .into_iter()
        .map(describe_client)
        .unzip();
    let published = round.publish_sum([staged.iter().collect()]);
    json!({
        "dimension": layout.dimension(),
        "value_bits": layout.value_bits(),
        "max_clients": layout.max_clients(),
        "norm_bound": layout.norm_bound(),
        "clients": clients,
        "checkpoint_blake3": blake3::hash(&round.encode_checkpoint(&round.sum_batch(staged.iter().collect()))).to_string(),
        "commitment_sum": hex::encode(published.certified.commitment_sum.to_bytes()),
        "key_digest": hex::encode(published.certified.key_digest),
        "masked_sum_digest": hex::encode(published.certified.masked_sum_digest),
        "result_blake3": blake3::hash(&published.bytes).to_string(),
        "sum_prefix": published.verify_result().unwrap().iter().take(4).collect::<Vec<_>>(),
    })
}
