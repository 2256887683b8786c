//! Expands a label and an input into pseudorandom integers, with AES-256 in counter mode.

use std::convert::Infallible;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes256Enc, Block};
use bytemuck::{Pod, cast_slice_mut};
use hpke::rand_core::utils::next_word_via_fill;
use hpke::rand_core::{TryCryptoRng, TryRng};
use zeroize::Zeroizing;

use crate::buffer::Buffer;
use crate::constant_time::classify;
use crate::errors::RandomnessError;
use crate::simd::{MAX_LANES, Simd, dispatch};

const BLOCK_SIZE: usize = 16;

/// Counters that are written before they are encrypted in place. They stay in the first-level cache,
/// and are whole batches for each backend of `aes` on x86-64.
const BLOCKS_PER_PASS: usize = 960;

/// The most blocks in a part of [`read_streams`]. Three parts fit the first-level cache.
pub(crate) const MAX_PART_LENGTH: usize = 512;

/// Returns BLAKE3 `derive_key(label, concatenation of parts)`, and erases the hasher.
pub(crate) fn derive_digest(label: &str, parts: &[&[u8]]) -> [u8; 32] {
    let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(label));
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}

/// A deterministic random generator. It is zeroized on drop.
pub struct Keystream {
    cipher: Aes256Enc,
    nonce: u64,
    /// The number of bytes that were read or skipped.
    position: u64,
    /// The block at `position`, unless that is a multiple of [`BLOCK_SIZE`].
    block: Zeroizing<[u8; BLOCK_SIZE]>,
}

impl Keystream {
    /// The key is BLAKE3 `derive_key(label, input)`. Each `nonce` gives a separate stream.
    pub fn new(label: &str, input: &[u8], nonce: u64) -> Self {
        let key = Zeroizing::new(derive_digest(label, &[input]));
        Self {
            cipher: Aes256Enc::new((&*key).into()),
            nonce,
            position: 0,
            block: Zeroizing::default(),
        }
    }

    /// Overwrites `values` with the next little-endian integers.
    pub fn fill<T: Pod>(&mut self, values: &mut [T]) {
        self.write_bytes(cast_slice_mut(values));
    }

    /// Discards the next `size` bytes.
    pub(crate) fn skip_bytes(&mut self, size: usize) {
        self.position += size as u64;
        self.encrypt_current_block();
    }

    /// The `ctr` crate takes a fifth longer with 256-bit VAES. See journal/seed-check.md.
    fn write_bytes(&mut self, bytes: &mut [u8]) {
        let offset = self.position as usize % BLOCK_SIZE;
        let (head, rest) = bytes.split_at_mut(bytes.len().min((BLOCK_SIZE - offset) % BLOCK_SIZE));
        head.copy_from_slice(&self.block[offset..][..head.len()]);
        self.position += head.len() as u64;
        let (blocks, tail) = rest.as_chunks_mut();
        for blocks in blocks.chunks_mut(BLOCKS_PER_PASS) {
            let first_index = self.position / BLOCK_SIZE as u64;
            dispatch!(|simd| write_counters(simd, self.nonce, first_index, blocks));
            self.position += size_of_val(blocks) as u64;
            (self.cipher).encrypt_blocks(Block::cast_slice_from_core_mut(blocks));
        }
        if !tail.is_empty() {
            self.skip_bytes(tail.len());
            tail.copy_from_slice(&self.block[..tail.len()]);
        }
    }

    fn encrypt_current_block(&mut self) {
        *self.block = encode_counter(self.nonce, self.position / BLOCK_SIZE as u64);
        self.cipher.encrypt_block((&mut *self.block).into());
    }
}

/// Reads the first `block_count` blocks of all `streams`, part by part, so that their counters are written once.
/// `consume` gets the index of a part's first block, that of the stream, and the part.
///
/// # Panics
///
/// If `streams` is empty, or unless all have one nonce and are at their start.
pub(crate) fn read_streams(
    streams: &[&Keystream],
    block_count: usize,
    mut consume: impl FnMut(usize, usize, &[u128]),
) {
    let nonce = streams[0].nonce;
    assert!(
        (streams.iter()).all(|stream| (stream.nonce, stream.position) == (nonce, 0)),
        "streams have different nonces, or one was read before"
    );
    let mut buffer = Buffer::<u128>::new(2 * MAX_PART_LENGTH);
    let (counters, words) = buffer.split_at_mut(MAX_PART_LENGTH);
    for start in (0..block_count).step_by(MAX_PART_LENGTH) {
        let length = MAX_PART_LENGTH.min(block_count - start);
        let (counters, words) = (
            cast_slice_mut(&mut counters[..length]),
            &mut words[..length],
        );
        dispatch!(|simd| write_counters(simd, nonce, start as u64, counters));
        for (stream_index, stream) in streams.iter().enumerate() {
            let output = Block::cast_slice_from_core_mut(cast_slice_mut(words));
            (stream.cipher)
                .encrypt_blocks_b2b(Block::cast_slice_from_core(counters), output)
                .expect("counters and words have one length");
            consume(start, stream_index, words);
        }
    }
}

#[inline(always)]
fn encode_counter(nonce: u64, index: u64) -> [u8; BLOCK_SIZE] {
    bytemuck::cast([nonce.to_le_bytes(), index.to_be_bytes()])
}

/// Among 256 counters only the last byte changes, so a vector addition gives the next four.
#[inline(always)]
fn write_counters<S: Simd>(
    simd: S,
    nonce: u64,
    mut index: u64,
    mut blocks: &mut [[u8; BLOCK_SIZE]],
) {
    const GROUP_LENGTH: usize = MAX_LANES * size_of::<u32>() / BLOCK_SIZE;

    let step: [u32; MAX_LANES] =
        bytemuck::cast([encode_counter(0, GROUP_LENGTH as u64); GROUP_LENGTH]);
    while !blocks.is_empty() {
        let run;
        (run, blocks) = blocks.split_at_mut(blocks.len().min(256 - index as usize % 256));
        let mut words: [u32; MAX_LANES] =
            bytemuck::cast([0, 1, 2, 3].map(|offset| encode_counter(nonce, index + offset)));
        index += run.len() as u64;
        let (groups, rest) = run.as_chunks_mut::<GROUP_LENGTH>();
        for group in groups {
            *group = bytemuck::cast(words);
            for start in (0..MAX_LANES).step_by(S::LANES) {
                let sum = simd.add(simd.load(&words[start..]), simd.load(&step[start..]));
                simd.store(&mut words[start..], sum);
            }
        }
        for (block, index) in rest.iter_mut().rev().zip((0..index).rev()) {
            *block = encode_counter(nonce, index);
        }
    }
}

impl TryRng for Keystream {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        self.fill(output);
        Ok(())
    }
}

impl TryCryptoRng for Keystream {}

/// Private weights come from here and never from a caller, who might pass on a value of the aggregator's.
pub(crate) fn draw_randomness() -> Result<Zeroizing<[u8; 32]>, RandomnessError> {
    let mut randomness = Zeroizing::new([0; 32]);
    getrandom::fill(&mut *randomness).map_err(RandomnessError)?;
    classify(&mut *randomness);
    Ok(randomness)
}

#[cfg(test)]
mod tests {
    use aes::cipher::{KeyIvInit, StreamCipher};
    use rand::prelude::*;

    use super::*;
    use crate::Backend;

    #[test]
    fn reads_and_skips_of_any_size_match_the_ctr_crate_on_every_backend() {
        const NONCE: u64 = 0x0102_0304_0506_0708;

        // The third byte of the counter changes within this size.
        let (key, mut expected) = (derive_digest("test", &[b"input"]), vec![0; 1_200_000]);
        ctr::Ctr64BE::<Aes256Enc>::new(&key.into(), &encode_counter(NONCE, 0).into())
            .apply_keystream(&mut expected);
        for backend in Backend::list_supported() {
            let (mut rng, mut rest) = (StdRng::seed_from_u64(1), &expected[..]);
            let mut keystream = Keystream::new("test", b"input", NONCE);
            while !rest.is_empty() {
                let max_size: usize = [5, 40, 300, 40_000][rng.random_range(..4_usize)];
                let part = rest
                    .split_off(..rng.random_range(..max_size).min(rest.len()))
                    .unwrap();
                if part.len() < 1_000 && rng.random_ratio(1, 4) {
                    keystream.skip_bytes(part.len());
                } else {
                    let mut actual = vec![0xff; part.len()];
                    backend.run_scoped(|| keystream.fill::<u8>(&mut actual));
                    assert!(actual == part, "{} bytes remain", rest.len());
                }
            }
        }
    }
}
