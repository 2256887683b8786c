//! The client certificates that a server refuses, although its authority has signed them.

use std::collections::BTreeSet;

use tokio::sync::watch;

/// The BLAKE3 digests of revoked certificates, each over its DER. Clones share them.
#[derive(Clone, Default)]
pub struct RevokedCertificates(watch::Sender<BTreeSet<[u8; 32]>>);

impl RevokedCertificates {
    /// Revokes `digests`. The server closes their connections at once, also during a request.
    pub fn add_digests(&self, digests: impl IntoIterator<Item = [u8; 32]>) {
        self.0.send_if_modified(|held| {
            let old_count = held.len();
            held.extend(digests);
            held.len() > old_count
        });
    }

    /// Whether the certificate with `digest` is revoked.
    pub fn contains_digest(&self, digest: &[u8; 32]) -> bool {
        self.0.borrow().contains(digest)
    }

    /// Returns once the certificate with `digest` is revoked, and never for a client without one.
    pub(crate) async fn wait_for_revocation(&self, digest: Option<[u8; 32]>) {
        let Some(digest) = digest else {
            return std::future::pending().await;
        };
        let _sender_is_alive = self
            .0
            .subscribe()
            .wait_for(|held| held.contains(&digest))
            .await
            .map(drop);
    }
}
