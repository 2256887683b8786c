//! Detects a change of a type's encoding, without a sample value.

use std::io::{self, Read};

use crate::Document;

const TRIAL_COUNT: u32 = 5_000;
/// Above the variant count of every enum.
const TAG_LIMIT: u8 = 32;

/// Returns the name and version of `T`, and a hash of which generated inputs it accepts and how much it reads.
/// The hash changes if a field or a variant is added, removed or resized, but not behind a field that rejects zeros.
///
/// Once a version is released, its hash must stay the same.
pub fn fingerprint_layout<T: Document>() -> String {
    let mut hasher = blake3::Hasher::new();
    for trial_index in 0..TRIAL_COUNT {
        let mut reader = GeneratedInput {
            random: blake3::Hasher::new()
                .update(&trial_index.to_le_bytes())
                .finalize_xof(),
            byte_count: 0,
        };
        let is_accepted = T::deserialize_reader(&mut reader).is_ok();
        hasher
            .update(&[is_accepted.into()])
            .update(&reader.byte_count.to_le_bytes());
    }
    format!(
        "{} {}: {}",
        T::NAME,
        T::VERSION,
        &hasher.finalize().to_hex()[..8]
    )
}

/// Gives a random tag to each read of one byte, 0 or 1 to each of a length's size, and zeros to any other.
struct GeneratedInput {
    random: blake3::OutputReader,
    byte_count: u64,
}

impl Read for GeneratedInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut random = [0; 2];
        self.random.fill(&mut random);
        buffer.fill(0);
        match (buffer.len(), random[0] % 4) {
            (1, 0) => buffer[0] = random[1] % TAG_LIMIT,
            (1 | 4, _) => buffer[0] = random[1] % 2,
            _ => {}
        }
        self.byte_count += buffer.len() as u64;
        Ok(buffer.len())
    }
}

#[cfg(test)]
mod tests {
    use borsh::{BorshDeserialize, BorshSerialize};

    use super::*;

    #[derive(BorshSerialize, BorshDeserialize)]
    struct Sample<T>(u64, Vec<Option<T>>);

    impl<T: BorshSerialize + BorshDeserialize> Document for Sample<T> {
        const NAME: &'static str = "sample";
        const MAGIC: [u8; 4] = *b"TEST";
    }

    #[test]
    fn a_nested_change_gives_another_fingerprint() {
        let original = fingerprint_layout::<Sample<u64>>();
        assert_ne!(original, fingerprint_layout::<Sample<u128>>());
        assert_ne!(original, fingerprint_layout::<Sample<(u64, bool)>>());
        assert_eq!(original, fingerprint_layout::<Sample<i64>>());
    }
}
