//! Certificates and bodies for the tests of streams.

use std::fs;

use onesum_transport::pki::{Authority, CertificateUsage};
use onesum_transport::{ClientTls, ServerTls};

/// The files of a server at 127.0.0.1, and of a client that trusts it.
pub struct TestIdentity {
    pub server: ServerTls,
    pub client: ClientTls,
    _directory: tempfile::TempDir,
}

impl TestIdentity {
    pub fn generate() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let authority = Authority::generate().unwrap();
        let names = ["127.0.0.1".to_owned()];
        let issued = authority.issue(&names, CertificateUsage::Server).unwrap();
        let write_file = |name: &str, content: &str| {
            let path = directory.path().join(name);
            fs::write(&path, content).unwrap();
            path
        };
        let server = ServerTls {
            certificate: write_file("server.pem", &issued.certificate_pem),
            private_key: write_file("server.key", &issued.private_key_pem),
            client_authority: None,
        };
        let client = ClientTls {
            authority: write_file("authority.pem", authority.certificate_pem()),
            certificate: server.certificate.clone(),
            private_key: server.private_key.clone(),
            revoked: Default::default(),
        };
        Self {
            server,
            client,
            _directory: directory,
        }
    }
}

/// The period of 251 bytes divides no buffer size, so a lost or repeated buffer shows.
pub fn build_body(size: usize) -> Vec<u8> {
    (0..size).map(|index| (index % 251) as u8).collect()
}
