//! The cipher suites that are fastest on this processor. Decryption is a large part of the server's
//! CPU time per upload. See `journal/ingest.md`.

use rustls::crypto::aws_lc_rs;
use rustls::{CipherSuite, SupportedCipherSuite};

/// AES-128 has 10 rounds to AES-256's 14.
const PREFERRED_SUITES: [CipherSuite; 3] = [
    CipherSuite::TLS13_AES_128_GCM_SHA256,
    CipherSuite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
    CipherSuite::TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
];

/// Returns rustls's default suites, in order of preference.
pub(crate) fn select_cipher_suites() -> Vec<SupportedCipherSuite> {
    let mut suites = get_fastest_implementation().to_vec();
    suites.sort_by_key(|suite| !PREFERRED_SUITES.contains(&suite.suite()));
    suites
}

/// AWS-LC uses the VAES instructions only with AVX-512, which Zen 3 lacks. ring uses them with AVX2.
fn get_fastest_implementation() -> &'static [SupportedCipherSuite] {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
        return rustls::crypto::ring::DEFAULT_CIPHER_SUITES;
    }
    aws_lc_rs::DEFAULT_CIPHER_SUITES
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn both_implementations_offer_the_same_suites() {
        let list_names = |suites: &[SupportedCipherSuite]| -> Vec<_> {
            suites.iter().map(SupportedCipherSuite::suite).collect()
        };
        assert_eq!(
            list_names(rustls::crypto::ring::DEFAULT_CIPHER_SUITES),
            list_names(aws_lc_rs::DEFAULT_CIPHER_SUITES)
        );
    }
}
