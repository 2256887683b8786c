//! What nodes and clients share of TLS: the choice of cipher suites, and the check for revoked certificates,
//! which a policy names by serial number.

mod cipher_suites;

use rustls::pki_types::CertificateDer;
use rustls::{CertificateError, Error};

pub use crate::cipher_suites::list_fastest_suites;

/// A certificate's serial number: big-endian, with leading zeros.
pub type SerialNumber = [u8; 20];

/// Fails if `is_revoked` holds for any certificate of a peer's chain.
pub fn check_revocations(
    leaf: &CertificateDer<'_>,
    intermediates: &[CertificateDer<'_>],
    is_revoked: impl Fn(&SerialNumber) -> bool,
) -> Result<(), Error> {
    let mut serial_numbers = (intermediates.iter().chain([leaf])).filter_map(read_serial_number);
    match serial_numbers.any(|serial_number| is_revoked(&serial_number)) {
        true => Err(CertificateError::Revoked.into()),
        false => Ok(()),
    }
}

/// Returns `None` for a malformed certificate, which no verifier accepts.
pub fn read_serial_number(certificate: &CertificateDer) -> Option<SerialNumber> {
    let (certificate, mut padded) = (
        webpki::EndEntityCert::try_from(certificate).ok()?,
        SerialNumber::default(),
    );
    for (target, byte) in padded
        .iter_mut()
        .rev()
        .zip(certificate.serial().iter().rev())
    {
        *target = *byte;
    }
    Some(padded)
}
