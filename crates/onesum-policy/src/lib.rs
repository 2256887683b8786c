//! Enforces the revoked certificates of a policy at a launcher, a store or an etcd member.
//!
//! A server takes a policy from any client, as soon as two owners have signed it. It does not wait for the log,
//! whose decisions the revoked aggregator could delay. No later policy or chain undoes a revocation.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use axum::Router;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use borsh::{BorshDeserialize, BorshSerialize};
use onesum_fs::{ignore_not_found, replace_file};
use onesum_protocol::{
    DecodeError, Document, EpochChain, EpochError, LinkChain, Policy, TrustAnchor,
};
use onesum_transport::RevokedCertificates;
use onesum_transport::pki::SerialNumber;
use parking_lot::Mutex;

/// The path to which a client posts a chain document with a policy.
pub const POLICY_PATH: &str = "/policy";

/// The latest chain that one server has accepted, and every certificate that a policy has revoked there.
pub struct PolicyGuard {
    anchor: TrustAnchor,
    path: PathBuf,
    record: Mutex<GuardRecord>,
    revoked: RevokedCertificates,
}

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct GuardRecord {
    chain: EpochChain,
    serial_numbers: BTreeSet<SerialNumber>,
}

impl Document for GuardRecord {
    const NAME: &'static str = "revocation record";
    const MAGIC: [u8; 4] = *b"2SPG";
}

impl PolicyGuard {
    /// Reads the record at `path`, if it exists, and adds its certificates to `revoked`.
    pub fn open(
        anchor: TrustAnchor,
        path: PathBuf,
        revoked: RevokedCertificates,
    ) -> io::Result<Self> {
        let record =
            ignore_not_found(fs::read(&path))?.map(|bytes| GuardRecord::from_bytes(&bytes));
        let record = record
            .transpose()
            .map_err(io::Error::other)?
            .unwrap_or_default();
        revoked.add_serial_numbers(record.serial_numbers.iter().copied());
        Ok(Self {
            anchor,
            path,
            record: Mutex::new(record),
            revoked,
        })
    }

    /// Returns the route of [`POLICY_PATH`].
    pub fn into_router(self) -> Router {
        Router::new()
            .route(POLICY_PATH, post(receive_chain))
            .with_state(Arc::new(self))
    }

    /// Returns the latest policy that was stored.
    pub fn get_policy(&self) -> Option<Policy> {
        (self.record.lock().chain.policy()).map(|signed| signed.policy.clone())
    }

    /// Verifies the chain `document`, enforces its policy's revocations, and then stores them.
    pub fn apply_chain(&self, document: &[u8]) -> Result<(), GuardError> {
        let (offered, mut record) = (EpochChain::from_bytes(document)?, self.record.lock());
        if offered == record.chain {
            return Ok(());
        }
        let links = LinkChain::new(self.anchor.clone()).verify_replacement(offered.links());
        (links
            .map_err(EpochError::from)?
            .with_policy(offered.policy()))
        .map_err(EpochError::from)?;
        record.chain.check_device_successor(&offered)?;
        let mut next = record.clone();
        // A command that failed may have delivered another policy with the same version.
        if let Some(signed) = offered
            .policy()
            .filter(|_| offered.rank() >= record.chain.rank())
        {
            next.serial_numbers
                .extend(&signed.policy.revoked_certificates);
        }
        next.chain = offered.keep_later_policy(&record.chain);
        self.revoked
            .add_serial_numbers(next.serial_numbers.iter().copied());
        if next != *record {
            replace_file(&self.path, &next.to_bytes())?;
            tracing::info!(revoked_count = next.serial_numbers.len(), "stored a policy");
            *record = next;
        }
        Ok(())
    }
}

/// Why a chain was not stored.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum GuardError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Chain(#[from] EpochError),
    #[error("the revocations are in force until a restart, but cannot be stored: {0}")]
    Storage(#[from] io::Error),
}

async fn receive_chain(State(guard): State<Arc<PolicyGuard>>, body: Bytes) -> (StatusCode, String) {
    match tokio::task::spawn_blocking(move || guard.apply_chain(&body)).await {
        Ok(Ok(())) => (StatusCode::NO_CONTENT, String::new()),
        Ok(Err(error @ GuardError::Storage(_))) => {
            (StatusCode::INTERNAL_SERVER_ERROR, error.to_string())
        }
        Ok(Err(error)) => (StatusCode::BAD_REQUEST, error.to_string()),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use onesum_protocol::SigningKey;
    use onesum_protocol::testing::Fixture;

    use super::*;

    fn revoke_certificate(fixture: &Fixture, byte: u8) -> Fixture {
        fixture.set_policy(|policy| policy.revoked_certificates = vec![[byte; 20]])
    }

    #[test]
    fn only_the_current_owners_revoke_and_a_revocation_outlasts_every_chain_and_a_restart() {
        let (fixture, directory) = (Fixture::new(1), tempfile::tempdir().unwrap());
        let open_guard = || {
            let (anchor, path) = (
                fixture.trust.to_anchor().unwrap(),
                directory.path().join("record"),
            );
            PolicyGuard::open(anchor, path, RevokedCertificates::default()).unwrap()
        };
        let replace_owners = |fixture: &Fixture| {
            fixture.change_roster(None, |next| {
                next.owner_keys = [1, 2, 3].map(|byte| SigningKey::from_seed(&[byte; 32]))
            })
        };
        let guard = open_guard();
        let apply = |chain: EpochChain| guard.apply_chain(&chain.to_bytes()).is_ok();
        let offer = |fixture: &Fixture| apply(fixture.trust.task.to_chain());

        let mut forged = fixture.sign_policy(|_| ());
        forged.policy.revoked_certificates.push([9; 20]);
        assert!(!apply(
            fixture.trust.task.to_chain().with_policy(Some(forged))
        ));
        assert!(!offer(&revoke_certificate(&Fixture::new(2), 9)));
        let current = revoke_certificate(&replace_owners(&fixture), 1);
        assert!(offer(&current));
        assert!(offer(&revoke_certificate(&replace_owners(&fixture), 3)));
        let by_old_owners =
            revoke_certificate(&fixture.set_policy(|policy| policy.version = 50), 9);
        assert!(!offer(&by_old_owners) && offer(&replace_owners(&by_old_owners)));
        assert!(offer(&revoke_certificate(
            &replace_owners(&fixture).recover(None, 1),
            2
        )));

        for guard in [&guard, &open_guard()] {
            assert_eq!(
                [1, 2, 3, 9].map(|byte| guard.revoked.list_serial_numbers().contains(&[byte; 20])),
                [true, true, true, false]
            );
        }
    }
}
