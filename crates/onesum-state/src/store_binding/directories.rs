//! Makes a store's path name one directory on all hosts.
//!
//! An empty directory may be a replaced disk, a missing mount or another host's own. So the ledger
//! names a *token*, a blob that a process must see before it uses the directory. Only an operator
//! replaces it, since every node that would still see it may be down.

use onesum_storage::{CommitStatus, StoreHandle};

use super::binder::StoreBinder;
use crate::error::Result;
use crate::ledger::{DirectoryToken, StoredToken};

pub const TOKEN_DIRECTORY: &str = "tokens";

impl StoreBinder {
    /// Whether `store` is a directory, and the ledger lets nodes on several hosts name it.
    pub fn needs_token(&self, store: &StoreHandle) -> bool {
        store.path().is_some() && self.ledger.get_path().is_none()
    }

    /// Returns the ledger's record, which may be absent, if `store` needs a token and lacks it.
    pub async fn find_missing_token(&self, store: &StoreHandle) -> Result<Option<StoredToken>> {
        if !self.needs_token(store) {
            return Ok(None);
        }
        let stored = StoredToken::read(&*self.ledger, store.id()).await?;
        let names = store.list(TOKEN_DIRECTORY).await?;
        let is_listed =
            |token: &&DirectoryToken| names.iter().any(|one| one.digest == token.digest);
        let Some(token) = stored.value().filter(is_listed) else {
            return Ok(Some(stored));
        };
        if !token.observers.is_empty() {
            let change = stored.build_change(&DirectoryToken::new(token.digest));
            let _repeated_by_next_check = self.ledger.commit(change).await?;
        }
        Ok(None)
    }

    /// Writes a new token to `store`, and records it unless the record has changed since `stored`.
    pub async fn replace_token(
        &self,
        store: &StoreHandle,
        writer_name: &str,
        stored: &StoredToken,
    ) -> Result<CommitStatus> {
        let previous_digest = stored.value().map_or([0; 32], |token| token.digest);
        let content = [&previous_digest, writer_name.as_bytes()].concat();
        let token = DirectoryToken::new(store.put(TOKEN_DIRECTORY, content.into()).await?.digest);
        Ok(self.ledger.commit(stored.build_change(&token)).await?)
    }
}
