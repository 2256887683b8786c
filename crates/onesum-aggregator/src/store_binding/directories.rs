//! Makes a store's path name one directory on all hosts.
//!
//! An empty directory may be a replaced disk, a missing mount or another host's own. So the ledger
//! names a *token*, a blob that a node must see before it uses the directory. Only a node that has seen
//! one may replace it, and only if no other node still sees it.

use std::collections::BTreeSet;
use std::time::Duration;

use onesum_storage::{CommitStatus, StoreHandle};
use tokio::time::sleep;

use super::binder::StoreBinder;
use crate::error::Result;
use crate::ledger::{DirectoryToken, StoredToken};

const TOKEN_DIRECTORY: &str = "tokens";

/// A node that sees the token clears a contest within this time, since it checks every 2 s.
const CONTEST_DURATION: Duration = Duration::from_secs(6);

impl StoreBinder {
    /// Whether `store` is a directory, and the ledger lets nodes on several hosts name it.
    pub(super) fn needs_token(&self, store: &StoreHandle) -> bool {
        store.path().is_some() && self.ledger.get_path().is_none()
    }

    /// Returns the ledger's record if `store` lacks its token. Otherwise it notes that node `node_name`
    /// sees the token.
    pub(super) async fn find_missing_token(
        &self,
        store: &StoreHandle,
        node_name: &str,
    ) -> Result<Option<StoredToken>> {
        let stored = StoredToken::read(&*self.ledger, store.id()).await?;
        let names = store.list(TOKEN_DIRECTORY).await?;
        let is_listed =
            |token: &&DirectoryToken| names.iter().any(|one| one.digest == token.digest);
        let Some(mut token) = stored.value().filter(is_listed).cloned() else {
            return Ok(Some(stored));
        };
        if token.observers.insert(node_name.to_owned()) | std::mem::take(&mut token.is_contested) {
            let _read_back = self.ledger.commit(stored.build_change(&token)).await?;
        }
        Ok(None)
    }

    /// Tries to make `store`, which lacks the token of `stored`, the ledger's directory.
    pub(super) async fn claim_directory(
        &self,
        store: &StoreHandle,
        node_name: &str,
        mut stored: StoredToken,
    ) -> Result<()> {
        if let Some(mut token) = stored.value().cloned() {
            if !token.observers.contains(node_name) {
                return Ok(());
            }
            if !std::mem::replace(&mut token.is_contested, true) {
                let status = self.ledger.commit(stored.build_change(&token)).await?;
                let CommitStatus::Applied(version) = status else {
                    return Ok(());
                };
                stored.record_change(token, version);
            }
            sleep(CONTEST_DURATION).await;
        }
        self.replace_token(store, node_name, &stored)
            .await
            .map(drop)
    }

    /// Writes a new token to `store`, and records it unless the record has changed since `stored`.
    pub(super) async fn replace_token(
        &self,
        store: &StoreHandle,
        writer_name: &str,
        stored: &StoredToken,
    ) -> Result<CommitStatus> {
        let previous_digest = stored.value().map_or([0; 32], |token| token.digest);
        let content = [&previous_digest, writer_name.as_bytes()].concat();
        let token = DirectoryToken {
            digest: store.put(TOKEN_DIRECTORY, content.into()).await?.digest,
            observers: BTreeSet::new(),
            is_contested: false,
        };
        Ok(self.ledger.commit(stored.build_change(&token)).await?)
    }
}
