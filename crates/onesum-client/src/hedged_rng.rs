//! The randomness of an upload, hedged against a generator that repeats or is predictable.
//!
//! Clones of a virtual machine can draw the same bytes. One mask over two updates would reveal their
//! difference, so the stream also depends on everything that is masked. If the bytes do repeat, the
//! same update in the same round gives the same upload, and any other gets an independent mask.

use std::convert::Infallible;

use onesum_protocol::{Device, Digest, Round};
use rand::rand_core::utils::next_word_via_fill;
use rand::rand_core::{CryptoRng, TryCryptoRng, TryRng};
use zeroize::Zeroizing;

const CONTEXT: &str = "onesum v1 hedged encapsulation randomness";

/// The BLAKE3 output stream of (fresh bytes, device key, descriptor digest, update hash).
pub(crate) struct HedgedRng(Zeroizing<blake3::OutputReader>);

impl HedgedRng {
    pub(crate) fn new(
        system_rng: &mut impl CryptoRng,
        device: &Device,
        round: &Round,
        update_hash: Digest,
    ) -> Self {
        let mut fresh_bytes = Zeroizing::new([0; 32]);
        system_rng.fill_bytes(&mut *fresh_bytes);
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(CONTEXT));
        hasher
            .update(&*fresh_bytes)
            .update(&*device.signing_key().to_seed())
            .update(&round.descriptor_digest().0)
            .update(&update_hash.0);
        Self(Zeroizing::new(hasher.finalize_xof()))
    }
}

impl TryRng for HedgedRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(output);
        Ok(())
    }
}

impl TryCryptoRng for HedgedRng {}
