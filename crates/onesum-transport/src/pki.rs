//! A private certificate authority for the links between nodes.
//!
//! Certificates use ECDSA P-256, which every TLS stack accepts. They are valid from 1975 to 4096,
//! so no link depends on a clock. Only those of a [delegated](Authority::delegate_key) authority expire.
//!
//! A policy revokes a certificate by its serial number. A digest of the certificate would not do, since
//! its holder can compute a second valid ECDSA signature.

use std::cmp::Reverse;
use std::time::{Duration, UNIX_EPOCH};

pub use onesum_tls::SerialNumber;
use onesum_tls::read_serial_number;
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CidrSubnet, DnType,
    ExtendedKeyUsagePurpose, GeneralSubtree, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    NameConstraints, PKCS_ECDSA_P256_SHA256, RevokedCertParams, date_time_ymd,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, DnsName, UnixTime};
use zeroize::Zeroizing;

use crate::TransportError;

/// The common name of every [`CertificateUsage::Peer`] certificate, and of no other.
pub const PEER_COMMON_NAME: &str = "onesum peer";

/// Every root has this name, so that a cross certificate is self-issued and counts towards no path length.
const ROOT_COMMON_NAME: &str = "onesum authority";

/// The most cross certificates on one path. webpki accepts six intermediates, and a joined node's token is one.
const MAX_PATH_LENGTH: usize = 5;

/// An authority with its private key.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
    /// The certificates that follow each one that it issues.
    chain_pem: String,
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
    /// The certificate chain, leaf first.
    pub certificate_pem: String,
    /// The private key, in PKCS #8.
    pub private_key_pem: Zeroizing<String>,
}

impl Authority {
    /// Generates a root with a fresh key.
    pub fn generate() -> Result<Self, TransportError> {
        let key = generate_key()?;
        let parameters = build_authority_parameters(ROOT_COMMON_NAME);
        Ok(Self {
            certificate_pem: parameters.self_signed(&key)?.pem(),
            issuer: Issuer::new(parameters, key),
            chain_pem: String::new(),
        })
    }

    /// Restores a root from [`Self::to_pem`]: its private key, its certificate and its cross certificates.
    pub fn from_pem(pem: &str) -> Result<Self, TransportError> {
        let mut certificates = split_certificates(pem);
        Ok(Self {
            issuer: Issuer::new(
                build_authority_parameters(ROOT_COMMON_NAME),
                KeyPair::from_pem(pem)?,
            ),
            certificate_pem: certificates
                .next()
                .ok_or(TransportError::InvalidCertificate)?,
            chain_pem: certificates.collect(),
        })
    }

    /// Restores the delegated authority `name` from the result of [`Self::delegate_key`] and its key.
    pub fn from_delegation(
        name: &str,
        chain_pem: &str,
        private_key_pem: &str,
    ) -> Result<Self, TransportError> {
        Ok(Self {
            issuer: Issuer::new(
                build_authority_parameters(name),
                KeyPair::from_pem(private_key_pem)?,
            ),
            certificate_pem: split_certificates(chain_pem)
                .next()
                .ok_or(TransportError::InvalidCertificate)?,
            chain_pem: chain_pem.to_owned(),
        })
    }

    /// Returns the input of [`Self::from_pem`].
    pub fn to_pem(&self) -> Zeroizing<String> {
        let key = Zeroizing::new(self.issuer.key().serialize_pem());
        Zeroizing::new([key.as_str(), &self.certificate_pem, &self.chain_pem].concat())
    }

    /// Returns the authority's certificate.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Replaces the cross certificates, so that a peer that trusts only one of the `earlier` roots, which may be in
    /// any order, accepts what this root issues.
    ///
    /// Each root certifies its successor, newest first, because OpenSSL and the JDK try only one path. The roots
    /// beyond `MAX_PATH_LENGTH` certify the path's last key, for the verifiers that try alternatives.
    pub fn set_earlier_roots(&mut self, earlier: &[Self]) -> Result<(), TransportError> {
        let count_predecessors = |root: &Self| {
            let is_predecessor = |other: &&Self| other.is_named_in(&root.chain_pem);
            earlier.iter().filter(is_predecessor).count()
        };
        // In another order, the stolen key of a retired root would be valid under its successor.
        let mut roots = Vec::from_iter(earlier);
        roots.sort_by_cached_key(|root| Reverse(count_predecessors(root)));
        roots.insert(0, self);
        let mut chain_pem = String::new();
        for (index, signer) in roots[1..].iter().enumerate() {
            let subject = roots[index.min(MAX_PATH_LENGTH - 1)];
            let mut parameters = build_authority_parameters(ROOT_COMMON_NAME);
            let name = [subject.certificate_pem(), signer.certificate_pem()].concat();
            parameters.serial_number = Some(derive_serial_number(&name).to_vec().into());
            parameters.use_authority_key_identifier_extension = true;
            chain_pem += &(parameters.signed_by(subject.issuer.key(), &signer.issuer)?).pem();
        }
        self.chain_pem = chain_pem;
        Ok(())
    }

    /// Whether several roots certify this one directly, as release 0.5 arranged them.
    pub fn has_sibling_certificates(&self) -> bool {
        (split_certificates(&self.chain_pem).nth(1)).is_some_and(|pem| self.is_named_in(&pem))
    }

    /// Whether a certificate in `pem` has this root's key identifier, as its subject's or its issuer's.
    fn is_named_in(&self, pem: &str) -> bool {
        let parameters = build_authority_parameters(ROOT_COMMON_NAME);
        contains_bytes(pem, &parameters.key_identifier(self.issuer.key()))
    }

    /// Whether etcd accepts the certificates of an authority below this root. The roots of releases up to
    /// 0.4.0 have a path length of 0.
    pub fn can_delegate(&self) -> bool {
        !has_zero_path_length(&self.certificate_pem)
    }

    /// Makes `private_key_pem` the authority `name` for `networks`, each of which is a range such as
    /// `10.0.0.0/16`, or a DNS name with those below it. Returns its chain. Its serial number derives from `name`.
    pub fn delegate_key(
        &self,
        private_key_pem: &str,
        name: &str,
        networks: &[String],
    ) -> Result<String, TransportError> {
        let parse_network = |network: &String| match network.parse::<CidrSubnet>() {
            Ok(range) => Ok(GeneralSubtree::IpAddress(range)),
            Err(()) if DnsName::try_from(network.as_str()).is_ok() => {
                Ok(GeneralSubtree::DnsName(network.clone()))
            }
            Err(()) => Err(TransportError::InvalidNetwork(network.clone())),
        };
        // A kind of name without a subtree would be unrestricted. No host has either of these names.
        let mut permitted_subtrees = vec![
            GeneralSubtree::DnsName("invalid".to_owned()),
            GeneralSubtree::IpAddress(CidrSubnet::from_v4_prefix([0; 4], 32)),
        ];
        for network in networks {
            permitted_subtrees.push(parse_network(network)?);
        }
        let mut parameters = build_authority_parameters(name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.serial_number = Some(derive_serial_number(name).to_vec().into());
        parameters.use_authority_key_identifier_extension = true;
        parameters.name_constraints = Some(NameConstraints {
            permitted_subtrees,
            excluded_subtrees: Vec::new(),
        });
        let key = Zeroizing::new(KeyPair::from_pem(private_key_pem)?);
        Ok(parameters.signed_by(&*key, &self.issuer)?.pem() + &self.chain_pem)
    }

    /// Issues a certificate with a fresh key for `hosts`, which are DNS names or IP addresses.
    pub fn issue(
        &self,
        hosts: &[String],
        usage: CertificateUsage,
    ) -> Result<CertifiedKey, TransportError> {
        self.sign_leaf(CertificateParams::new(hosts)?, usage)
    }

    /// Like [`Self::issue`], for a certificate that expires after `lifetime`. Its serial number derives from
    /// `node_name`, so that one revocation covers every renewal. Fails if `host` is in none of the authority's networks.
    pub fn issue_expiring(
        &self,
        node_name: &str,
        host: &str,
        usage: CertificateUsage,
        lifetime: Duration,
    ) -> Result<CertifiedKey, TransportError> {
        let mut parameters = CertificateParams::new([host.to_owned()])?;
        parameters.serial_number = Some(derive_serial_number(node_name).to_vec().into());
        parameters.not_after =
            date_time_ymd(1970, 1, 1) + UNIX_EPOCH.elapsed().unwrap_or_default() + lifetime;
        let issued = self.sign_leaf(parameters, usage)?;
        match self.permits_names(&issued.certificate_pem) {
            Some(true) => Ok(issued),
            Some(false) => Err(TransportError::NameNotPermitted(host.to_owned())),
            None => Err(TransportError::InvalidCertificate),
        }
    }

    /// Whether a verifier finds the names of `leaf_pem` within this authority's name constraints.
    fn permits_names(&self, leaf_pem: &str) -> Option<bool> {
        let [authority, leaf] = [&self.certificate_pem, leaf_pem]
            .map(|pem| CertificateDer::from_pem_slice(pem.as_bytes()).ok());
        let (authority, leaf) = (authority?, leaf?);
        let (anchors, leaf) = (
            [webpki::anchor_from_trusted_cert(&authority).ok()?],
            webpki::EndEntityCert::try_from(&leaf).ok()?,
        );
        let algorithms =
            rustls::crypto::aws_lc_rs::default_provider().signature_verification_algorithms;
        let verify_usage = |usage| {
            leaf.verify_for_usage(
                algorithms.all,
                &anchors,
                &[],
                UnixTime::now(),
                usage,
                None,
                None,
            )
            .is_ok()
        };
        Some(
            [
                webpki::KeyUsage::server_auth(),
                webpki::KeyUsage::client_auth(),
            ]
            .into_iter()
            .any(verify_usage),
        )
    }

    fn sign_leaf(
        &self,
        mut parameters: CertificateParams,
        usage: CertificateUsage,
    ) -> Result<CertifiedKey, TransportError> {
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};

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
        Ok(CertifiedKey {
            certificate_pem: parameters.signed_by(&*key, &self.issuer)?.pem() + &self.chain_pem,
            private_key_pem: Zeroizing::new(key.serialize_pem()),
        })
    }
}

/// Generates a private key for [`Authority::delegate_key`].
pub fn generate_key_pem() -> Result<Zeroizing<String>, TransportError> {
    Ok(Zeroizing::new(
        Zeroizing::new(generate_key()?).serialize_pem(),
    ))
}

/// Returns a revocation list of `serial_numbers` in DER, which every etcd release reads. etcd does not check
/// a list's signature, so a fresh key signs it.
pub fn build_revocation_list(
    serial_numbers: impl IntoIterator<Item = SerialNumber>,
) -> Result<Vec<u8>, TransportError> {
    let (this_update, next_update) = (date_time_ymd(1975, 1, 1), date_time_ymd(4096, 1, 1));
    let describe_certificate = |serial_number: SerialNumber| RevokedCertParams {
        serial_number: serial_number.to_vec().into(),
        revocation_time: this_update,
        reason_code: None,
        invalidity_date: None,
    };
    let list = CertificateRevocationListParams {
        this_update,
        next_update,
        crl_number: 1.into(),
        issuing_distribution_point: None,
        revoked_certs: serial_numbers
            .into_iter()
            .map(describe_certificate)
            .collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    let mut parameters = build_authority_parameters(ROOT_COMMON_NAME);
    parameters.key_usages.push(KeyUsagePurpose::CrlSign);
    Ok(list
        .signed_by(&Issuer::new(parameters, generate_key()?))?
        .der()
        .to_vec())
}

/// Returns each certificate of `pem` as a PEM text of its own.
pub fn split_certificates(pem: &str) -> impl Iterator<Item = String> {
    const FIRST_LINE: &str = "-----BEGIN CERTIFICATE-----";
    const LAST_LINE: &str = "-----END CERTIFICATE-----";
    let bodies = pem
        .split(FIRST_LINE)
        .skip(1)
        .filter_map(|rest| rest.split_once(LAST_LINE));
    bodies.map(|(body, _)| format!("{FIRST_LINE}{}{LAST_LINE}\n", body.replace('\r', "")))
}

/// Returns the serial number of the first certificate in `pem`.
pub fn parse_serial_number(pem: &str) -> Result<SerialNumber, TransportError> {
    let certificate = CertificateDer::from_pem_slice(pem.as_bytes()).ok();
    (certificate.as_ref().and_then(read_serial_number)).ok_or(TransportError::InvalidCertificate)
}

/// Whether the root in `pem` permits no authority below it, as those of releases up to 0.4.0 do.
pub fn has_zero_path_length(pem: &str) -> bool {
    const PATH_LENGTH_ZERO: [u8; 8] = [0x30, 6, 1, 1, 0xff, 2, 1, 0];
    contains_bytes(pem, &PATH_LENGTH_ZERO)
}

/// Whether the encoding of any certificate in `pem` contains `bytes`.
fn contains_bytes(pem: &str, bytes: &[u8]) -> bool {
    (CertificateDer::pem_slice_iter(pem.as_bytes()).flatten())
        .any(|der| der.windows(bytes.len()).any(|window| window == bytes))
}

/// Returns the serial number of the certificates of the delegated authority or joined node `name`.
pub fn derive_serial_number(name: &str) -> SerialNumber {
    let digest = blake3::derive_key("onesum v3 serial number", name.as_bytes());
    let mut serial_number: SerialNumber = std::array::from_fn(|index| digest[index]);
    // RFC 5280 permits a positive integer of 20 bytes.
    serial_number[0] &= 0x7f;
    serial_number
}

fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn build_authority_parameters(common_name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    (parameters.distinguished_name).push(DnType::CommonName, common_name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}
