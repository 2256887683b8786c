//! An approximate range check on a masked vector, from random projections.
//!
//! A sketch is [`ROW_COUNT`] random signed subset sums of the words, modulo 2^256. The sketch of an
//! upload minus that of its mask is the sketch of the update, whose slots are small and whose guard
//! bits are zero. A word that is not the difference of two such values fails each row with
//! probability at least 1/2. The constants are for 32-bit values and 65,535 clients.

use ethnum::U256;
use onesum_crypto::v1::WORD_SIZE;

pub const GUARD_BITS: u32 = 16;
const SLOT_BITS: u32 = 48;
const SLOT_COUNT: u32 = 5;

/// The device can try many bodies offline, so the soundness error must be 2^-128.
const ROW_COUNT: usize = 128;

/// Rows computed with one addition per word, through a bucket for each pattern of their bits.
const ROWS_PER_PASS: usize = 8;

/// Words per tile, so that all passes over a tile read it from the second-level cache.
const TILE_LENGTH: usize = 8192;

pub type Sketch = [U256; ROW_COUNT];

/// Projects `body` with the coefficients that `seed` expands to, in variable time in `seed` only.
pub fn compute_sketch(seed: &blake3::Hash, body: &[u8]) -> Sketch {
    let mut stream = blake3::Hasher::new_keyed(seed.as_bytes()).finalize_xof();
    let mut passes = vec![[U256::ZERO; 1 << ROWS_PER_PASS]; ROW_COUNT / ROWS_PER_PASS];
    let mut random_bytes = vec![0; TILE_LENGTH];
    let mut words = Vec::with_capacity(TILE_LENGTH);
    for tile in body.as_chunks::<WORD_SIZE>().0.chunks(TILE_LENGTH) {
        // One random sign per word keeps the subset sums of any honest update small.
        stream.fill(&mut random_bytes);
        words.clear();
        words.extend(tile.iter().zip(&random_bytes).map(|(&word, byte)| {
            let sign_mask = u128::from(byte & 1).wrapping_neg();
            let sign_mask = U256::from_words(sign_mask, sign_mask);
            (U256::from_le_bytes(word) ^ sign_mask).wrapping_sub(sign_mask)
        }));
        for buckets in &mut passes {
            stream.fill(&mut random_bytes);
            for (&word, &pattern) in words.iter().zip(&random_bytes) {
                let bucket = &mut buckets[usize::from(pattern)];
                *bucket = bucket.wrapping_add(word);
            }
        }
    }
    std::array::from_fn(|row| {
        let buckets = passes[row / ROWS_PER_PASS].iter().enumerate();
        let members = buckets.filter(|(pattern, _)| pattern >> (row % ROWS_PER_PASS) & 1 == 1);
        members.fold(U256::ZERO, |sum, (_, &bucket)| sum.wrapping_add(bucket))
    })
}

/// Returns the magnitude that a slot of an honest sketch exceeds with probability below 2^-50.
pub fn compute_slot_bound(word_count: usize) -> u64 {
    ((36 * word_count as u64).isqrt() + 1) << 31
}

/// The enclave's verdict. `mask_sketch` is the sketch of a zero update under the member's key.
pub fn is_in_range(body_sketch: &Sketch, mask_sketch: &Sketch, slot_bound: u64) -> bool {
    let offsets = (0..SLOT_COUNT).map(|slot| GUARD_BITS + slot * SLOT_BITS);
    let bias: U256 = offsets
        .clone()
        .map(|offset| U256::from(slot_bound) << offset)
        .sum();
    body_sketch.iter().zip(mask_sketch).all(|(body, &mask)| {
        let row = body.wrapping_sub(mask).wrapping_add(bias);
        let get_slot = |offset: u32| (row >> offset).as_u64() & ((1 << SLOT_BITS) - 1);
        row.trailing_zeros() >= GUARD_BITS
            && offsets
                .clone()
                .all(|offset| get_slot(offset) <= 2 * slot_bound)
    })
}
