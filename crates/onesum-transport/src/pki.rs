//! A private certificate authority for the links between nodes.
//!
//! Certificates use ECDSA P-256, which every TLS stack accepts. They are valid from 1975 to 4096,
//! so no link depends on a clock. A policy revokes one by its digest, and a revocation list by its serial number.

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256, RevokedCertParams, date_time_ymd,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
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

    /// Returns a revocation list in PEM, which has every certificate in `certificates_pem` and never expires.
    pub fn build_revocation_list(&self, certificates_pem: &str) -> Result<String, TransportError> {
        let (this_update, next_update) = (date_time_ymd(1975, 1, 1), date_time_ymd(4096, 1, 1));
        let describe_certificate = |certificate: CertificateDer| {
            Some(RevokedCertParams {
                serial_number: webpki::EndEntityCert::try_from(&certificate)
                    .ok()?
                    .serial()
                    .to_vec()
                    .into(),
                revocation_time: this_update,
                reason_code: None,
                invalidity_date: None,
            })
        };
        let revoked_certs: Option<Vec<_>> =
            CertificateDer::pem_slice_iter(certificates_pem.as_bytes())
                .map(|certificate| describe_certificate(certificate.ok()?))
                .collect();
        let revoked_certs = revoked_certs.ok_or(TransportError::InvalidCertificate)?;
        let list = CertificateRevocationListParams {
            this_update,
            next_update,
            crl_number: (revoked_certs.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs,
            key_identifier_method: KeyIdMethod::Sha256,
        };
        // The authority's certificate lacks this usage. etcd reads only the list's serial numbers.
        let mut parameters = build_authority_parameters();
        parameters.key_usages.push(KeyUsagePurpose::CrlSign);
        (list.signed_by(&Issuer::new(parameters, self.issuer.key())))
            .and_then(|list| list.pem())
            .map_err(TransportError::Certificate)
    }
}

/// Returns the digest by which a server [refuses](crate::RevokedCertificates) the first certificate in `pem`.
pub fn hash_certificate(pem: &str) -> Result<[u8; 32], TransportError> {
    let certificate = CertificateDer::from_pem_slice(pem.as_bytes());
    Ok(blake3::hash(&certificate.map_err(|_| TransportError::InvalidCertificate)?).into())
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
