//! A private certificate authority, with its files.

use std::fs;

use onesum_transport::pki::{Authority, CertificateUsage};
use onesum_transport::{ClientTls, ServerTls};
use tempfile::TempDir;

pub struct Certificates {
    pub client: ClientTls,
    /// Valid for 127.0.0.1, and requires a client certificate.
    pub server: ServerTls,
    _directory: TempDir,
}

impl Certificates {
    pub fn generate() -> Self {
        let directory = TempDir::new().unwrap();
        let write_file = |name: &str, pem: &str| {
            let path = directory.path().join(name);
            fs::write(&path, pem).unwrap();
            path
        };
        let authority = Authority::generate().unwrap();
        let hosts = ["127.0.0.1".to_owned()];
        let client = authority.issue(&hosts, CertificateUsage::Client).unwrap();
        let server = authority.issue(&hosts, CertificateUsage::Peer).unwrap();
        let authority_path = write_file("authority.pem", authority.certificate_pem());
        Self {
            client: ClientTls {
                authority: authority_path.clone(),
                certificate: write_file("client.pem", &client.certificate_pem),
                private_key: write_file("client.key", &client.private_key_pem),
                revoked: Default::default(),
            },
            server: ServerTls {
                certificate: write_file("server.pem", &server.certificate_pem),
                private_key: write_file("server.key", &server.private_key_pem),
                client_authority: Some(authority_path),
            },
            _directory: directory,
        }
    }

    /// Returns a client that trusts this authority, but has a certificate from `other`.
    pub fn get_foreign_client(&self, other: &Self) -> ClientTls {
        ClientTls {
            authority: self.client.authority.clone(),
            ..other.client.clone()
        }
    }
}
