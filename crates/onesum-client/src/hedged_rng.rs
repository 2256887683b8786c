//! The randomness of an upload, hedged against a generator that repeats or is predictable.
//!
//! Clones of a virtual machine can draw the same bytes. One mask over two updates would reveal their
//! difference, so the stream also depends on everything that is masked. If the bytes do repeat, the
//! same update in the same round gives the same upload, and any other gets an independent mask.

use onesum_crypto::Keystream;
use onesum_protocol::{Device, Digest, Round};
use rand::rand_core::CryptoRng;
use zeroize::Zeroizing;

/// Returns the keystream of (fresh bytes, device key, descriptor digest, update hash).
pub(crate) fn create_hedged_rng(
    system_rng: &mut impl CryptoRng,
    device: &Device,
    round: &Round,
    update_hash: Digest,
) -> Keystream {
    let mut input = Zeroizing::new([
        [0; 32],
        *device.signing_key().to_seed(),
        round.descriptor_digest().0,
        update_hash.0,
    ]);
    system_rng.fill_bytes(&mut input[0]);
    Keystream::new(
        "onesum v3 hedged upload randomness",
        input.as_flattened(),
        0,
    )
}
