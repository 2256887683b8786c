//! A node's certificate, key and authorities, which follow their files without a restart.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::client::ResolvesClientCert;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{RootCertStore, SignatureScheme};

use crate::TransportError;

/// A handshake checks the files for a change if the last check is older than this.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(crate) struct TlsFiles {
    paths: TlsPaths,
    pub provider: Arc<CryptoProvider>,
    state: Mutex<LoadState>,
}

#[derive(Debug)]
pub(crate) struct TlsPaths {
    pub certificate: PathBuf,
    pub private_key: PathBuf,
    pub authority: Option<PathBuf>,
}

#[derive(Debug)]
pub(crate) struct TlsContents {
    identity: Arc<CertifiedKey>,
    pub authorities: Vec<CertificateDer<'static>>,
}

#[derive(Debug)]
struct LoadState {
    contents: Arc<TlsContents>,
    /// Of the last attempt, which may have failed.
    versions: Option<Vec<FileVersion>>,
    check_time: Instant,
}

/// The inode, the size and the time of the last change.
type FileVersion = (u64, u64, i64, i64);

impl TlsFiles {
    /// Reads the files and checks that the key matches the certificate.
    pub fn open(
        paths: TlsPaths,
        provider: Arc<CryptoProvider>,
    ) -> Result<Arc<Self>, TransportError> {
        let state = Mutex::new(LoadState {
            versions: paths.read_versions(),
            contents: paths.read_contents(&provider)?.into(),
            check_time: Instant::now(),
        });
        Ok(Arc::new(Self {
            paths,
            provider,
            state,
        }))
    }

    /// Returns the last contents that were valid. A copy in progress can make the files invalid for a moment.
    pub fn get_contents(&self) -> Arc<TlsContents> {
        let mut state = self.state.lock();
        if state.check_time.elapsed() >= CHECK_INTERVAL {
            state.check_time = Instant::now();
            let versions = self.paths.read_versions();
            if versions.is_some() && versions != state.versions {
                state.versions = versions;
                match self.paths.read_contents(&self.provider) {
                    Ok(contents) => state.contents = contents.into(),
                    Err(error) => tracing::warn!("kept the earlier TLS files: {error}"),
                }
            }
        }
        Arc::clone(&state.contents)
    }
}

impl ResolvesServerCert for TlsFiles {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(Arc::clone(&self.get_contents().identity))
    }
}

impl ResolvesClientCert for TlsFiles {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(Arc::clone(&self.get_contents().identity))
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl TlsPaths {
    /// Returns `None` unless every path is a regular file.
    fn read_versions(&self) -> Option<Vec<FileVersion>> {
        let read_version = |path| {
            let file = fs::metadata(path).ok().filter(fs::Metadata::is_file)?;
            Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
        };
        let paths = [&self.certificate, &self.private_key].into_iter();
        paths.chain(&self.authority).map(read_version).collect()
    }

    fn read_contents(&self, provider: &CryptoProvider) -> Result<TlsContents, TransportError> {
        let mut authorities = Vec::new();
        if let Some(path) = &self.authority {
            authorities = read_certificates(path)?;
            for authority in &authorities {
                (RootCertStore::empty().add(authority.clone())).map_err(map_tls_error(path))?;
            }
        }
        let read_identity = |chain| {
            let key = PrivateKeyDer::from_pem_file(&self.private_key)
                .map_err(map_pem_error(&self.private_key))?;
            CertifiedKey::from_der(chain, key, provider).map_err(map_tls_error(&self.private_key))
        };
        // A key's file has its chain too, so the pair stays usable if only that file was replaced.
        let identity = read_identity(read_certificates(&self.certificate)?)
            .or_else(|error| read_identity(read_certificates(&self.private_key).or(Err(error))?))?;
        Ok(TlsContents {
            identity: identity.into(),
            authorities,
        })
    }
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TransportError> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(map_pem_error(path))?;
    if certificates.is_empty() {
        return Err(map_pem_error(path)(pem::Error::NoItemsFound));
    }
    Ok(certificates)
}

fn map_pem_error(path: &Path) -> impl FnOnce(pem::Error) -> TransportError {
    |cause| TransportError::Pem {
        path: path.to_owned(),
        cause,
    }
}

fn map_tls_error(path: &Path) -> impl FnOnce(rustls::Error) -> TransportError {
    |cause| TransportError::Tls {
        path: path.to_owned(),
        cause,
    }
}
