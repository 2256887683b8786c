//! Encrypts a secret to one start of another replica, with HPKE (RFC 9180).
//!
//! The recipient's key exists for one start only, so a recorded transfer is useless afterwards,
//! even to someone who later steals the recipient's root secret. A second key is erased once the
//! recipient has the ratchet, so its later memory does not help either. The sender is authenticated by
//! its signature on the message that carries the ciphertext.

use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use rand::SeedableRng;
use rand::rngs::StdRng;
use zeroize::Zeroizing;

use crate::Secret;
use crate::message::EncryptedSecret;

type Kem = hpke::kem::X25519HkdfSha256;
type Kdf = hpke::kdf::HkdfSha256;
type Aead = hpke::aead::ChaCha20Poly1305;

const INFO: &[u8] = b"onesum v1 ratchet transfer";
const TRANSFER_KEY_CONTEXT: &str = "onesum v1 transfer key";
const EPHEMERAL_KEY_CONTEXT: &str = "onesum v1 transfer ephemeral key";
const PART_CONTEXT: &str = "onesum v3 transfer part";

/// Derives the public key whose ciphertexts `recipient_seed` decrypts.
pub(crate) fn derive_public_key(recipient_seed: &Secret) -> [u8; 32] {
    derive_key_pair(recipient_seed).1.to_bytes().into()
}

/// Returns `None` if `public_key` has small order.
fn encrypt_secret(
    secret: &Secret,
    public_key: &[u8; 32],
    sender_seed: &Secret,
) -> Option<EncryptedSecret> {
    // Derived, so that the state machine is deterministic. It repeats only with all its inputs.
    let inputs = Zeroizing::new([*public_key, *secret.as_bytes()]);
    let seed = sender_seed.derive_secret(EPHEMERAL_KEY_CONTEXT, inputs.as_flattened());
    let (encapsulation, ciphertext) = hpke::single_shot_seal_with_rng::<Aead, Kdf, Kem>(
        &OpModeS::Base,
        &Deserializable::from_bytes(public_key).ok()?,
        INFO,
        secret.as_bytes(),
        &[],
        &mut StdRng::from_seed(*seed.as_bytes()),
    )
    .ok()?;
    Some(EncryptedSecret {
        encapsulation: encapsulation.to_bytes().into(),
        ciphertext: ciphertext.try_into().ok()?,
    })
}

/// Returns `None` unless `encrypted` is for `recipient_seed`.
fn decrypt_secret(encrypted: &EncryptedSecret, recipient_seed: &Secret) -> Option<Secret> {
    let plaintext = hpke::single_shot_open::<Aead, Kdf, Kem>(
        &OpModeR::Base,
        &derive_key_pair(recipient_seed).0,
        &Deserializable::from_bytes(&encrypted.encapsulation).ok()?,
        INFO,
        &encrypted.ciphertext,
        &[],
    );
    borsh::from_slice(&Zeroizing::new(plaintext.ok()?)).ok()
}

/// Splits `secret` into one part for each of `public_keys`, so that decryption needs both.
pub(crate) fn encrypt_parts(
    secret: &Secret,
    public_keys: [&[u8; 32]; 2],
    sender_seed: &Secret,
) -> Option<[EncryptedSecret; 2]> {
    let inputs = Zeroizing::new([*public_keys[0], *public_keys[1], *secret.as_bytes()]);
    let mask = sender_seed.derive_secret(PART_CONTEXT, inputs.as_flattened());
    Some([
        encrypt_secret(&mask, public_keys[0], sender_seed)?,
        encrypt_secret(&(secret ^ &mask), public_keys[1], sender_seed)?,
    ])
}

/// Reverses [`encrypt_parts`].
pub(crate) fn decrypt_parts(
    parts: &[EncryptedSecret; 2],
    recipient_seeds: [&Secret; 2],
) -> Option<Secret> {
    let [mask, masked] = [0, 1].map(|index| decrypt_secret(&parts[index], recipient_seeds[index]));
    Some(&masked? ^ &mask?)
}

fn derive_key_pair(
    recipient_seed: &Secret,
) -> (
    <Kem as hpke::Kem>::PrivateKey,
    <Kem as hpke::Kem>::PublicKey,
) {
    let seed = recipient_seed.derive_secret(TRANSFER_KEY_CONTEXT, &[]);
    Kem::derive_keypair(seed.as_bytes())
}
