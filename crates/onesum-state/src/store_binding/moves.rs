//! Keeps a store that has moved from being used at its former location too.
//!
//! A bound store at a new location may be the same store under another name, or a copy. It gets a token
//! whose content is that location. Every name of the store shows it, and the original of a copy does not.

use onesum_storage::{StoreHandle, Transaction};

use super::binder::{MoveToken, StoreBinder};
use super::directories::TOKEN_DIRECTORY;
use crate::error::{AggregatorError, Result};
use crate::ledger::{DirectoryToken, Head, StoreIdentity, StoredToken};

impl StoreBinder {
    pub async fn inspect_move_token(
        &self,
        store: &StoreHandle,
        identity: Option<&StoreIdentity>,
        location: &str,
    ) -> Result<MoveToken> {
        let Some(identity) = identity.filter(|identity| {
            !self.needs_token(store) && identity.locations.iter().any(|other| other != location)
        }) else {
            return Ok(MoveToken::Current);
        };
        let stored = StoredToken::read(&*self.ledger, store.id()).await?;
        let digest = stored.value().map(|token| token.digest);
        // Any other token is that of a directory which had this id.
        let is_latest =
            |location: &&String| digest == Some(blake3::hash(location.as_bytes()).into());
        let Some(latest_location) = identity.locations.iter().find(is_latest) else {
            return Ok(MoveToken::Current);
        };
        let names = store.list(TOKEN_DIRECTORY).await?;
        Ok(match names.iter().any(|name| Some(name.digest) == digest) {
            true => MoveToken::Current,
            false if latest_location == location => MoveToken::Lost,
            false => MoveToken::Elsewhere,
        })
    }

    /// Writes the token of `location` to `store`, and adds its record to `transaction`.
    pub async fn write_move_token(
        &self,
        store: &StoreHandle,
        location: &str,
        transaction: Transaction,
    ) -> Result<Transaction> {
        let name = store
            .put(TOKEN_DIRECTORY, location.to_owned().into())
            .await?;
        let stored = StoredToken::read(&*self.ledger, store.id()).await?;
        let transaction = stored.put_change(transaction, &DirectoryToken::new(name.digest));
        let head =
            (Head::read(&*self.ledger, &self.task).await?).ok_or(AggregatorError::EmptyLedger)?;
        // A new version of the count makes every node inspect its stores.
        Ok(match &head.store_count {
            Some(count) => head.put_store_count(transaction, count.value),
            None => transaction,
        })
    }
}
