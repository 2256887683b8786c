//! The implementation of the cipher suites that is fastest on this processor. See `journal/ingest.md`.

use rustls::SupportedCipherSuite;
use rustls::crypto::aws_lc_rs;

/// Returns rustls's default suites.
///
/// AWS-LC uses the VAES instructions only with AVX-512, which Zen 3 lacks. ring uses them with AVX2.
pub fn list_fastest_suites() -> &'static [SupportedCipherSuite] {
    #[cfg(all(feature = "ring", target_arch = "x86_64"))]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
        return rustls::crypto::ring::DEFAULT_CIPHER_SUITES;
    }
    aws_lc_rs::DEFAULT_CIPHER_SUITES
}

#[cfg(all(test, feature = "ring"))]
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
