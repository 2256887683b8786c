//! Seeds from the test vectors of every protocol version, and the keys that signed them.

use std::sync::LazyLock;

use onesum_protocol::testing::Fixture;
use onesum_protocol::{Document, EpochChain, Trust};
use serde_json::Value;

/// The vectors of versions 1 to 3.
pub static VECTORS: LazyLock<[Value; 3]> = LazyLock::new(|| {
    [
        include_str!("../../test-vectors/v1/protocol.json"),
        include_str!("../../test-vectors/v2/protocol.json"),
        include_str!("../../test-vectors/protocol.json"),
    ]
    .map(|text| serde_json::from_str(text).unwrap())
});

/// The vectors of chains and witnesses, of versions 2 and 3.
pub static EPOCH_VECTORS: LazyLock<[Value; 2]> = LazyLock::new(|| {
    [
        include_str!("../../test-vectors/v2/epochs.json"),
        include_str!("../../test-vectors/epochs.json"),
    ]
    .map(|text| serde_json::from_str(text).unwrap())
});

/// A fixture for each of [`list_trust_files`]. The last has its genesis.
pub static FIXTURES: LazyLock<[Fixture; 4]> = LazyLock::new(|| {
    let mut trusts = list_trust_files().map(|text| Trust::from_toml(text).unwrap());
    let chain = EpochChain::from_bytes(&decode_hex(&VECTORS[2]["epochs"])).unwrap();
    trusts[3] = trusts[3].with_epochs(&chain).unwrap();
    trusts.map(|trust| Fixture::new(1).with_trust(trust))
});

/// Returns a trust file of version 1, one of version 2, a migrated one, and one of version 3.
pub fn list_trust_files() -> [&'static str; 4] {
    [
        (0, "trust"),
        (1, "trust"),
        (1, "migrated_trust"),
        (2, "trust"),
    ]
    .map(|(index, field)| VECTORS[index][field].as_str().unwrap())
}

/// Returns `field` of the published rounds of versions 1 and 2.
pub fn list_published_documents(field: &str) -> [Vec<u8>; 2] {
    [0, 1].map(|index| decode_hex(&VECTORS[index]["published"][field]))
}

/// Returns `field` of each case in the list `list_name` of `vectors`.
pub fn list_cases(vectors: &Value, list_name: &str, field: &str) -> Vec<Vec<u8>> {
    let cases = vectors[list_name].as_array().unwrap();
    cases.iter().map(|case| decode_hex(&case[field])).collect()
}

/// Returns the bytes of a hexadecimal field.
pub fn decode_hex(field: &Value) -> Vec<u8> {
    hex::decode(field.as_str().unwrap()).unwrap()
}
