//! Verifies another node's certificate against the current authorities and revocations.
//!
//! One authority signs for every node. An etcd member's certificate has both usages, since its
//! peers call each other, and must not open a replica or a store.

use std::sync::Arc;

use onesum_tls::check_revocations;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};

use crate::RevokedCertificates;
use crate::tls_files::TlsFiles;

#[derive(Debug)]
pub(crate) struct NodeVerifier {
    files: Arc<TlsFiles>,
    pub revoked: RevokedCertificates,
}

impl NodeVerifier {
    pub fn new(files: Arc<TlsFiles>, revoked: RevokedCertificates) -> Arc<Self> {
        Arc::new(Self { files, revoked })
    }

    /// Returns once a client's `chain` fails. The first check is for a resumed session, whose handshake has none.
    pub async fn wait_for_revocation(&self, chain: &[CertificateDer<'_>]) {
        let mut changes = self.revoked.subscribe();
        while let Some((leaf, intermediates)) = chain.split_first()
            && (self.verify_client_cert(leaf, intermediates, UnixTime::now())).is_ok()
            && changes.changed().await.is_ok()
        {}
    }

    /// Returns the authorities that are not revoked. Fails if a certificate of the chain is revoked.
    fn select_roots(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
    ) -> Result<RootCertStore, Error> {
        let is_revoked = |serial_number: &_| self.revoked.contains_serial_number(serial_number);
        check_revocations(leaf, intermediates, is_revoked)?;
        let (mut roots, contents) = (RootCertStore::empty(), self.files.get_contents());
        let authorities = contents
            .authorities
            .iter()
            .filter(|authority| check_revocations(authority, &[], is_revoked).is_ok());
        roots.add_parsable_certificates(authorities.cloned());
        Ok(roots)
    }

    fn get_algorithms(&self) -> &WebPkiSupportedAlgorithms {
        &self.files.provider.signature_verification_algorithms
    }
}

/// The methods that both verifier traits have.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls12_signature(message, certificate, signature, self.get_algorithms())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signature, self.get_algorithms())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.get_algorithms().supported_schemes()
        }
    };
}

impl ServerCertVerifier for NodeVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (roots, leaf) = (
            self.select_roots(leaf, intermediates)?,
            ParsedCertificate::try_from(leaf)?,
        );
        verify_server_cert_signed_by_trust_anchor(
            &leaf,
            &roots,
            intermediates,
            now,
            self.get_algorithms().all,
        )?;
        verify_server_name(&leaf, name)?;
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for NodeVerifier {
    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let roots = Arc::new(self.select_roots(leaf, intermediates)?);
        let builder = WebPkiClientVerifier::builder_with_provider(
            Arc::clone(&roots),
            Arc::clone(&self.files.provider),
        );
        // This fails only if every authority is revoked.
        let verifier = builder
            .build()
            .map_err(|_| CertificateError::UnknownIssuer)?;
        let verified = verifier.verify_client_cert(leaf, intermediates, now)?;
        let leaf = ParsedCertificate::try_from(leaf)?;
        match verify_server_cert_signed_by_trust_anchor(
            &leaf,
            &roots,
            intermediates,
            now,
            self.get_algorithms().all,
        ) {
            Ok(()) => Err(CertificateError::InvalidPurpose.into()),
            Err(_) => Ok(verified),
        }
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    implement_signature_checks!();
}
