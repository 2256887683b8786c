//! Refuses the server certificates that the policy has revoked.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};

#[derive(Debug)]
pub(super) struct RevocationVerifier {
    pub inner: Arc<dyn ServerCertVerifier>,
    /// Serial numbers, with leading zeros.
    pub revoked: Vec<[u8; 20]>,
}

impl RevocationVerifier {
    fn is_revoked(&self, certificate: &CertificateDer<'_>) -> bool {
        fn trim_zeros(bytes: &[u8]) -> impl Iterator<Item = &u8> {
            bytes.iter().skip_while(|byte| **byte == 0)
        }
        webpki::EndEntityCert::try_from(certificate).is_ok_and(|parsed| {
            (self.revoked.iter()).any(|serial| trim_zeros(serial).eq(trim_zeros(parsed.serial())))
        })
    }
}

impl ServerCertVerifier for RevocationVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match intermediates
            .iter()
            .chain([leaf])
            .any(|certificate| self.is_revoked(certificate))
        {
            true => Err(CertificateError::Revoked.into()),
            false => (self.inner).verify_server_cert(leaf, intermediates, name, ocsp_response, now),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.inner).verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.inner).verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}
