//! Seeds from the test vectors of both protocol versions, and the keys that signed them.

use std::sync::LazyLock;

use onesum_protocol::Trust;
use onesum_protocol::testing::Fixture;
use serde_json::Value;

/// The vectors of versions 1 and 2.
pub static VECTORS: LazyLock<[Value; 2]> = LazyLock::new(|| {
    [
        include_str!("../../test-vectors/v1/protocol.json"),
        include_str!("../../test-vectors/v2/protocol.json"),
    ]
    .map(|text| serde_json::from_str(text).unwrap())
});

/// A fixture for each of [`list_trust_files`].
pub static FIXTURES: LazyLock<[Fixture; 3]> = LazyLock::new(|| {
    list_trust_files().map(|text| Fixture {
        trust: Trust::from_toml(text).unwrap(),
        ..Fixture::new(1)
    })
});

/// Returns a version 1 trust file, a version 2 one, and a migrated one.
pub fn list_trust_files() -> [&'static str; 3] {
    [(0, "trust"), (1, "trust"), (1, "migrated_trust")]
        .map(|(index, field)| VECTORS[index][field].as_str().unwrap())
}

/// Returns `field` of each version's published round.
pub fn list_published_documents(field: &str) -> [Vec<u8>; 2] {
    VECTORS
        .each_ref()
        .map(|vectors| decode_hex(&vectors["published"][field]))
}

/// Returns `field` of each case in the list `list_name` of the epoch vectors.
pub fn list_epoch_documents(list_name: &str, field: &str) -> Vec<Vec<u8>> {
    let vectors: Value =
        serde_json::from_str(include_str!("../../test-vectors/v2/epochs.json")).unwrap();
    let cases = vectors[list_name].as_array().unwrap();
    cases.iter().map(|case| decode_hex(&case[field])).collect()
}

/// Returns the bytes of a hexadecimal field.
pub fn decode_hex(field: &Value) -> Vec<u8> {
    hex::decode(field.as_str().unwrap()).unwrap()
}
