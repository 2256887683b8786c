//! A private certificate authority for the links between nodes.
//!
//! Certificates use ECDSA P-256, which every TLS stack accepts. They are valid from 1975 to 4096,
//! so no link depends on a clock; to revoke one, replace the authority.

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use zeroize::Zeroizing;

use crate::TransportError;

/// The common name of every [`CertificateUsage::Peer`] certificate, and of no other.
pub const PEER_COMMON_NAME: &str = "onesum peer";

/// A self-signed authority with its private key.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

/// The side of a connection on which a certificate is accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CertificateUsage {
    /// Servers only: its holder cannot call another node.
    Server,
    /// Clients only.
    Client,
    /// Both sides between etcd members. No onesum server accepts it from a client.
    Peer,
}

/// A certificate and its private key.
pub struct CertifiedKey {
    /// The certificate.
    pub certificate_pem: String,
    /// The private key, in PKCS #8.
    pub private_key_pem: Zeroizing<String>,
}

impl Authority {
    /// Generates an authority with a fresh key.
    pub fn generate() -> Result<Self, TransportError> {
        let key = generate_key()?;
        let parameters = build_authority_parameters();
        let certificate = parameters
            .self_signed(&key)
            .map_err(TransportError::Certificate)?;
        Ok(Self {
            issuer: Issuer::new(parameters, key),
            certificate_pem: certificate.pem(),
        })
    }

    /// Restores an authority from its [`certificate_pem`](Self::certificate_pem) and
    /// [`private_key_pem`](Self::private_key_pem).
    pub fn from_pem(certificate_pem: &str, private_key_pem: &str) -> Result<Self, TransportError> {
        let key = KeyPair::from_pem(private_key_pem).map_err(TransportError::Certificate)?;
        Ok(Self {
            issuer: Issuer::new(build_authority_parameters(), key),
            certificate_pem: certificate_pem.to_owned(),
        })
    }

    /// Returns the authority's certificate.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Returns the authority's private key.
    pub fn private_key_pem(&self) -> Zeroizing<String> {
        Zeroizing::new(self.issuer.key().serialize_pem())
    }

    /// Issues a certificate with a fresh key for `hosts`, which are DNS names or IP addresses.
    pub fn issue(
        &self,
        hosts: &[String],
        usage: CertificateUsage,
    ) -> Result<CertifiedKey, TransportError> {
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};

        let mut parameters = CertificateParams::new(hosts).map_err(TransportError::Certificate)?;
        let common_name = match usage {
            CertificateUsage::Server | CertificateUsage::Client => "onesum node",
            CertificateUsage::Peer => PEER_COMMON_NAME,
        };
        (parameters.distinguished_name).push(DnType::CommonName, common_name);
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = match usage {
            CertificateUsage::Server => vec![ServerAuth],
            CertificateUsage::Client => vec![ClientAuth],
            CertificateUsage::Peer => vec![ServerAuth, ClientAuth],
        };
        let key = Zeroizing::new(generate_key()?);
        let certificate = parameters
            .signed_by(&*key, &self.issuer)
            .map_err(TransportError::Certificate)?;
        Ok(CertifiedKey {
            certificate_pem: certificate.pem(),
            private_key_pem: Zeroizing::new(key.serialize_pem()),
        })
    }
}

fn generate_key() -> Result<KeyPair, TransportError> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(TransportError::Certificate)
}

fn build_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters
        .distinguished_name
        .push(DnType::CommonName, "onesum authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}
