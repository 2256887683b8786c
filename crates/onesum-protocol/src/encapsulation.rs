//! A member's mask seed and blinding, exported from one HPKE encapsulation (RFC 9180).
//!
//! The secrets are bound to the round and the device, so a copied encapsulation gives unrelated
//! ones. There is no ciphertext, so nothing can be invalid in a way that only the enclave sees.

use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;
use hpke::rand_core::CryptoRng;
use hpke::{Deserializable, HpkeError, Kem as _, OpModeR, OpModeS, Serializable};
use onesum_crypto::v1::{Blinding, MaskSeed};
use zeroize::Zeroizing;

use crate::codec::define_byte_string;
use crate::signing::{FIELD_MINUS_ONE, is_reduced};
use crate::{DeviceId, Round};

type Kem = hpke::kem::X25519HkdfSha256;
type Kdf = hpke::kdf::HkdfSha256;
type Aead = hpke::aead::ExportOnlyAead;

const INFO_PREFIX: &[u8] = b"onesum v1 member secrets";

define_byte_string!(
    /// An ephemeral X25519 public key.
    Encapsulation,
    32
);

impl Encapsulation {
    /// Whether the point is canonical and not of small order. Such a point always decapsulates.
    pub fn is_strong(&self) -> bool {
        /// The curve's points of small order. The twist has one more, [`FIELD_MINUS_ONE`].
        static CURVE_TORSION: LazyLock<[[u8; 32]; 8]> =
            LazyLock::new(|| EIGHT_TORSION.map(|point| point.to_montgomery().0));

        self.0[31] & 0x80 == 0
            && is_reduced(&self.0)
            && self.0 != FIELD_MINUS_ONE
            && !CURVE_TORSION.contains(&self.0)
    }
}

/// The two secrets that only a member and the enclave know.
pub struct MemberSecrets {
    /// The seed of the member's mask key.
    pub mask_seed: MaskSeed,
    /// The blinding of the member's commitment.
    pub blinding: Blinding,
}

impl MemberSecrets {
    /// Derives fresh secrets for one submission. They must never mask a second update.
    pub fn encapsulate(
        round: &Round,
        device_id: DeviceId,
        rng: &mut impl CryptoRng,
    ) -> Result<(Encapsulation, Self), EncapsulationError> {
        let public_key = Deserializable::from_bytes(&round.descriptor().round_public_key)?;
        let info = build_info(round, device_id);
        let (encapsulation, context) =
            hpke::setup_sender_with_rng::<Aead, Kdf, Kem>(&OpModeS::Base, &public_key, &info, rng)?;
        let secrets = Self::export(|label, output| context.export(label, output))?;
        Ok((Encapsulation(encapsulation.to_bytes().into()), secrets))
    }

    fn export(
        export: impl Fn(&[u8], &mut [u8]) -> Result<(), HpkeError>,
    ) -> Result<Self, EncapsulationError> {
        let mut mask_seed = Zeroizing::new([0; 32]);
        let mut blinding = Zeroizing::new([0; 64]);
        export(b"mask seed", mask_seed.as_mut())?;
        export(b"blinding", blinding.as_mut())?;
        Ok(Self {
            mask_seed: MaskSeed::from_bytes(*mask_seed),
            blinding: Blinding::from_uniform_bytes(&blinding),
        })
    }
}

/// The enclave's private key for one round. It is zeroized on drop.
#[derive(Clone)]
pub struct RoundSecretKey(<Kem as hpke::Kem>::PrivateKey);

impl RoundSecretKey {
    /// Derives the key with HPKE's `DeriveKeyPair`.
    pub fn derive(seed: &[u8; 32]) -> Self {
        Self(Kem::derive_keypair(seed).0)
    }

    /// Returns the descriptor's `round_public_key`.
    pub fn public_key(&self) -> [u8; 32] {
        Kem::sk_to_pk(&self.0).to_bytes().into()
    }

    /// Recovers a member's secrets. It cannot fail for a validated entry.
    pub fn decapsulate(
        &self,
        round: &Round,
        device_id: DeviceId,
        encapsulation: &Encapsulation,
    ) -> Result<MemberSecrets, EncapsulationError> {
        let encapsulation = Deserializable::from_bytes(&encapsulation.0)?;
        let info = build_info(round, device_id);
        let context =
            hpke::setup_receiver::<Aead, Kdf, Kem>(&OpModeR::Base, &self.0, &encapsulation, &info)?;
        MemberSecrets::export(|label, output| context.export(label, output))
    }
}

/// The key exchange met a small-order point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the HPKE key exchange failed: {0}")]
pub struct EncapsulationError(#[from] HpkeError);

fn build_info(round: &Round, device_id: DeviceId) -> Vec<u8> {
    [INFO_PREFIX, &round.descriptor_digest().0, &device_id.0].concat()
}
