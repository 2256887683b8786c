//! RFC 9180's `SetupBaseR` for the many members of one round.
//!
//! The hpke crate derives the receiver's public key again for each member, and has only a portable
//! X25519. This takes under half its time, with AWS-LC's X25519: see journal/entry-cost.md.
//! Invariant: it gives the same secrets as [`RoundSecretKey::decapsulate`], and refuses the same points.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use hkdf::{Hkdf, HkdfExtract};
use hpke::{HpkeError, Serializable};
use sha2::Sha256;
use zeroize::{Zeroize, Zeroizing};

use crate::encapsulation::build_info;
use crate::{DeviceId, Encapsulation, EncapsulationError, MemberSecrets, Round, RoundSecretKey};

/// A round's private key, prepared for repeated use. It is zeroized on drop.
pub struct Decapsulator {
    private_key: PrivateKey,
    public_key: [u8; 32],
    psk_id_hash: [u8; HASH_SIZE],
}

impl Decapsulator {
    /// Prepares `round_key`.
    pub fn new(round_key: &RoundSecretKey) -> Self {
        let mut key_bytes = Zeroizing::new([0; 32]);
        round_key.0.write_exact(key_bytes.as_mut());
        Self {
            private_key: PrivateKey::from_private_key(&X25519, key_bytes.as_ref())
                .expect("any 32 bytes are an X25519 private key"),
            public_key: round_key.public_key(),
            psk_id_hash: HPKE_SUITE.hash_public_input(b"psk_id_hash", &[]),
        }
    }

    /// Recovers a member's secrets. It cannot fail for a validated entry.
    pub fn decapsulate(
        &self,
        round: &Round,
        device_id: DeviceId,
        encapsulation: &Encapsulation,
    ) -> Result<MemberSecrets, EncapsulationError> {
        let shared_secret = self.derive_shared_secret(encapsulation)?;
        let exporter = self.derive_exporter(&shared_secret, &build_info(round, device_id));
        MemberSecrets::export(|context, output| {
            HPKE_SUITE.expand(&exporter, b"sec", context, output);
            Ok(())
        })
    }

    /// `Decap`, section 4.1. `agree` refuses an all-zero result, as section 7.1.4 requires.
    fn derive_shared_secret(&self, encapsulation: &Encapsulation) -> Result<Secret, HpkeError> {
        let peer_key = UnparsedPublicKey::new(&X25519, encapsulation.0);
        let extract = |point: &[u8]| Ok(KEM_SUITE.extract_key(&[], b"eae_prk", point));
        let key = agree(&self.private_key, peer_key, HpkeError::DecapError, extract)?;
        let context = [encapsulation.0, self.public_key];
        Ok(KEM_SUITE.expand_secret(&key, b"shared_secret", context.as_flattened()))
    }

    /// `KeySchedule`, section 5.1, as far as the exporter secret. Base mode has no pre-shared key.
    fn derive_exporter(&self, shared_secret: &Secret, info: &[u8]) -> Hkdf<Sha256> {
        const BASE_MODE: &[u8] = &[0];
        let info_hash = HPKE_SUITE.hash_public_input(b"info_hash", info);
        let context = [BASE_MODE, &self.psk_id_hash, &info_hash].concat();
        let key = HPKE_SUITE.extract_key(shared_secret.as_ref(), b"secret", &[]);
        let exporter_secret = HPKE_SUITE.expand_secret(&key, b"exp", &context);
        Hkdf::from_prk(exporter_secret.as_ref()).expect("the secret has the size of a hash")
    }
}

const HASH_SIZE: usize = 32;

type Secret = Zeroizing<[u8; HASH_SIZE]>;

const VERSION_LABEL: &[u8] = b"HPKE-v1";

/// DHKEM(X25519, HKDF-SHA256).
const KEM_SUITE: Suite = Suite(b"KEM\x00\x20");

/// The same KEM, HKDF-SHA256, and export only.
const HPKE_SUITE: Suite = Suite(b"HPKE\x00\x20\x00\x01\xff\xff");

/// A `suite_id`, with section 4's `LabeledExtract` and `LabeledExpand`.
#[derive(Clone, Copy)]
struct Suite(&'static [u8]);

impl Suite {
    fn hash_public_input(self, label: &[u8], input: &[u8]) -> [u8; HASH_SIZE] {
        self.start_extraction(&[], label, input).finalize().0.into()
    }

    fn extract_key(self, salt: &[u8], label: &[u8], input: &[u8]) -> Hkdf<Sha256> {
        let (mut key_bytes, key) = self.start_extraction(salt, label, input).finalize();
        key_bytes.as_mut_slice().zeroize();
        key
    }

    fn start_extraction(self, salt: &[u8], label: &[u8], input: &[u8]) -> HkdfExtract<Sha256> {
        let mut extraction = HkdfExtract::new(Some(salt));
        for part in [VERSION_LABEL, self.0, label, input] {
            extraction.input_ikm(part);
        }
        extraction
    }

    fn expand_secret(self, key: &Hkdf<Sha256>, label: &[u8], context: &[u8]) -> Secret {
        let mut secret = Secret::default();
        self.expand(key, label, context, secret.as_mut());
        secret
    }

    fn expand(self, key: &Hkdf<Sha256>, label: &[u8], context: &[u8], output: &mut [u8]) {
        let length = (output.len() as u16).to_be_bytes();
        key.expand_multi_info(&[&length, VERSION_LABEL, self.0, label, context], output)
            .expect("the longest output has 64 bytes");
    }
}
