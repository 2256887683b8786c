//! The loop that repeats a conditional write until the ledger needs no further one.

use std::sync::Arc;

use onesum_storage::{Ledger, Transaction};

use super::head::Head;
use super::links::LedgerTrust;
use crate::error::{Result, StateError};

/// Each conflict is another writer's progress, so only a defect or a flood of writers reaches this.
const MAX_ATTEMPT_COUNT: usize = 64;

/// Reads the head, and commits the transaction that `plan_step` returns for it, until that is `None`.
/// Returns that last head.
///
/// `plan_step` also runs after a successful commit, so it must recognize its own write. After an
/// error, any of its transactions may still apply.
pub async fn run_transaction<
    E: From<StateError>,
    F: Future<Output = Result<Option<Transaction>, E>>,
>(
    ledger: &dyn Ledger,
    trust: &LedgerTrust,
    mut plan_step: impl FnMut(Arc<Head>) -> F,
) -> Result<Arc<Head>, E> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let head = Arc::new(Head::read_required(ledger, trust).await?);
        let Some(transaction) = plan_step(head.clone()).await? else {
            return Ok(head);
        };
        let _next_head_shows_status =
            (ledger.commit(transaction).await).map_err(StateError::from)?;
    }
    Err(StateError::LedgerContended.into())
}
