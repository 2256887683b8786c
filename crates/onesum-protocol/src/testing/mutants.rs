//! Damaged inputs for decoders.

use rand::prelude::*;

/// Generates the same `count` damaged copies of `original` in every run, to fuzz a decoder.
pub fn generate_mutants(original: &[u8], count: usize) -> impl Iterator<Item = Vec<u8>> {
    let mut rng = StdRng::seed_from_u64(1);
    (0..count).map(move |_| mutate_bytes(original, &mut rng))
}

/// Applies one to three edits, which favour the values that break length and tag fields.
fn mutate_bytes(original: &[u8], rng: &mut StdRng) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..rng.random_range(1..=3) {
        let start = rng.random_range(0..=bytes.len());
        let end = rng.random_range(start..=bytes.len());
        let short_end = bytes.len().min(start + rng.random_range(1..=4));
        match rng.random_range(0..6) {
            0 => bytes[start..short_end].fill(*[0, 1, 2, 0x7f, 0xff].choose(rng).unwrap()),
            1 => rng.fill(&mut bytes[start..short_end]),
            2 => bytes.copy_within(start..end, rng.random_range(0..=start)),
            3 => bytes.extend_from_within(start..end),
            4 => drop(bytes.drain(start..end)),
            _ => bytes[start..short_end]
                .iter_mut()
                .for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
        }
    }
    bytes
}
