//! What the fuzz targets share. `contributing/fuzzing.md` says how to run them.

pub mod exchanges;
pub mod rounds;
pub mod vectors;

use std::fs;
use std::path::Path;

use onesum_protocol::Document;

/// Defines a target that passes each input to `$check_input`, after adding `$seeds` to its corpus.
///
/// Seeds are generated at each start, so they follow every change of a format.
#[macro_export]
macro_rules! define_target {
    ($seeds:expr, $check_input:expr) => {
        libfuzzer_sys::fuzz_target!(
            init: $crate::write_seeds(env!("CARGO_BIN_NAME"), $seeds),
            |input: &[u8]| $check_input(input)
        );
    };
}

/// Writes `seeds` to the corpus directory that cargo-fuzz uses for `target_name`.
pub fn write_seeds(target_name: &str, seeds: impl IntoIterator<Item = Vec<u8>>) {
    let directory = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/corpus")).join(target_name);
    fs::create_dir_all(&directory).unwrap();
    for (index, seed) in seeds.into_iter().enumerate() {
        fs::write(directory.join(format!("seed-{index}")), seed).unwrap();
    }
}

/// Decodes a document, and asserts that `input` is its only encoding in that version.
pub fn decode_canonical<T: Document>(input: &[u8]) -> Option<T> {
    let document = T::from_bytes(input).ok()?;
    let encoding = document.to_bytes();
    // A document of an earlier release may decode into the current version.
    let is_converted = encoding[..5] != input[..5];
    assert!(
        is_converted || encoding == input,
        "{} has two encodings",
        T::NAME
    );
    Some(document)
}
