//! Keeps this process's stores equal to those in the ledger.

use onesum_storage::StoreSet;

use crate::error::Result;
use crate::ledger::{Head, LedgerView};
use crate::retry::FailureLog;

/// Applies each change that `onesum add-store` and `onesum remove-store` make. Never returns.
pub(crate) async fn follow_store_changes(
    stores: &StoreSet,
    view: &LedgerView,
    failures: &FailureLog,
) -> Result<()> {
    let get_version = |head: &Head| head.stores.as_ref().map(|record| record.version);
    let mut head = view.wait_for(|_| true).await;
    loop {
        // Only a change of this node's `stores` can make the ledger's changes invalid.
        if let Err(error) = stores.apply_changes(&head.get_store_changes()) {
            failures.report_failure("change stores", &error.into());
        }
        let version = get_version(&head);
        head = view.wait_for(|later| get_version(later) != version).await;
    }
}
