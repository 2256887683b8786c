//! Leaves each TLS 1.3 record's plaintext where it was decrypted.
//!
//! rustls 0.23 decrypts a record in the caller's buffer, and then copies the plaintext to a new
//! allocation. These cipher suites wrap the provider's, and give rustls the plaintext's location to
//! copy in its place. Framing, keys, nonces and authentication stay with rustls and the provider.
//! `journal/direct-body.md` has the gain.

use std::sync::LazyLock;

use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter,
    Tls13AeadAlgorithm, UnsupportedOperationError,
};
use rustls::{ConnectionTrafficSecrets, ContentType, SupportedCipherSuite, Tls13CipherSuite};

use crate::cipher_suites::select_cipher_suites;

/// The address and the length of a plaintext, which replace the record's spent 16-byte tag.
#[derive(Clone, Copy)]
pub(crate) struct Location {
    address: usize,
    length: usize,
}

impl Location {
    const SIZE: usize = 2 * size_of::<usize>();

    /// Decodes what rustls delivers as the application data of a TLS 1.3 record.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (address, length) = bytes.split_first_chunk()?;
        Some(Self {
            address: usize::from_ne_bytes(*address),
            length: usize::from_ne_bytes(length.try_into().ok()?),
        })
    }

    /// Returns the plaintext, if it is within `input`.
    pub(crate) fn find_plaintext(self, input: &[u8]) -> Option<&[u8]> {
        let offset = self.address.checked_sub(input.as_ptr().addr())?;
        input.get(offset..)?.get(..self.length)
    }

    fn write_bytes(self, bytes: &mut [u8]) {
        let (address, length) = bytes.split_at_mut(size_of::<usize>());
        address.copy_from_slice(&self.address.to_ne_bytes());
        length.copy_from_slice(&self.length.to_ne_bytes());
    }
}

/// Returns [`select_cipher_suites`], in which those of TLS 1.3 deliver a [`Location`] for each record.
pub(crate) fn list_in_place_suites() -> &'static [SupportedCipherSuite] {
    static SUITES: LazyLock<Vec<SupportedCipherSuite>> =
        LazyLock::new(|| select_cipher_suites().into_iter().map(wrap_suite).collect());
    &SUITES
}

/// rustls takes only static suites, so this leaks. It runs once for each suite.
fn wrap_suite(suite: SupportedCipherSuite) -> SupportedCipherSuite {
    let Some(inner) = suite.tls13() else {
        return suite;
    };
    SupportedCipherSuite::Tls13(Box::leak(Box::new(Tls13CipherSuite {
        common: CipherSuiteCommon { ..inner.common },
        hkdf_provider: inner.hkdf_provider,
        aead_alg: Box::leak(Box::new(InPlaceAlgorithm(inner.aead_alg))),
        quic: None,
    })))
}

struct InPlaceAlgorithm(&'static dyn Tls13AeadAlgorithm);

impl Tls13AeadAlgorithm for InPlaceAlgorithm {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        self.0.encrypter(key, iv)
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        Box::new(InPlaceDecrypter(self.0.decrypter(key, iv)))
    }

    fn key_len(&self) -> usize {
        self.0.key_len()
    }

    fn extract_keys(
        &self,
        key: AeadKey,
        iv: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        self.0.extract_keys(key, iv)
    }
}

struct InPlaceDecrypter(Box<dyn MessageDecrypter>);

impl MessageDecrypter for InPlaceDecrypter {
    fn decrypt<'a>(
        &mut self,
        mut record: InboundOpaqueMessage<'a>,
        sequence_number: u64,
    ) -> Result<InboundPlainMessage<'a>, rustls::Error> {
        let (record_address, record_size) = (record.payload.as_ptr().addr(), record.payload.len());
        let borrowed = InboundOpaqueMessage::new(record.typ, record.version, &mut record.payload);
        let message = self.0.decrypt(borrowed, sequence_number)?;
        let (address, length) = (message.payload.as_ptr().addr(), message.payload.len());
        (record.typ, record.version) = (message.typ, message.version);

        // rustls must see an empty record, since it limits how many may follow each other.
        if length == 0 {
            return Ok(record.into_plain_message_range(0..0));
        }
        if address != record_address || length + Location::SIZE > record_size {
            let detail = "the provider's plaintext does not start its record, or overlaps the tag";
            return Err(rustls::Error::General(detail.into()));
        }
        if record.typ != ContentType::ApplicationData {
            return Ok(record.into_plain_message_range(0..length));
        }
        let tag_range = record_size - Location::SIZE..record_size;
        Location { address, length }.write_bytes(&mut record.payload[tag_range.clone()]);
        Ok(record.into_plain_message_range(tag_range))
    }
}
