//! Expands a label and an input into pseudorandom integers, with AES-256 in counter mode.

use std::convert::Infallible;

use aes::Aes256Enc;
use aes::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use bytemuck::Pod;
use hpke::rand_core::utils::next_word_via_fill;
use hpke::rand_core::{TryCryptoRng, TryRng};
use zeroize::Zeroizing;

use crate::constant_time::classify;
use crate::errors::RandomnessError;

/// Returns BLAKE3 `derive_key(label, concatenation of parts)`, and erases the hasher.
pub(crate) fn derive_digest(label: &str, parts: &[&[u8]]) -> [u8; 32] {
    let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(label));
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}

/// A deterministic random generator. It is zeroized on drop.
pub struct Keystream(ctr::Ctr32BE<Aes256Enc>);

impl Keystream {
    /// The key is BLAKE3 `derive_key(label, input)`. Each `nonce` gives a separate 64 GiB stream.
    pub fn new(label: &str, input: &[u8], nonce: u64) -> Self {
        let key = Zeroizing::new(derive_digest(label, &[input]));
        let mut counter_block = [0; 16];
        counter_block[..8].copy_from_slice(&nonce.to_le_bytes());
        Self(KeyIvInit::new((&*key).into(), &counter_block.into()))
    }

    /// Overwrites `values` with the next little-endian integers.
    pub fn fill<T: Pod>(&mut self, values: &mut [T]) {
        self.0.write_keystream(bytemuck::cast_slice_mut(values));
    }

    /// Discards the next `size` bytes.
    pub(crate) fn skip_bytes(&mut self, size: usize) {
        self.0.seek(self.0.current_pos::<u64>() + size as u64);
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
