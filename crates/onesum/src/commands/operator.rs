//! What the commands with `--config` share.

use onesum_admin::{Admin, VerifiedLedger};
use onesum_state::ClusterAccess;

use crate::runtime;

/// Runs `command` on the ledger of the aggregator's configuration, if three replicas confirm that ledger.
pub fn run_on_verified_ledger<T>(
    aggregator: &super::node::Arguments,
    command: impl AsyncFnOnce(&VerifiedLedger<'_>) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let access: ClusterAccess = aggregator.load_config()?;
    runtime::block_on(async {
        let admin = Admin::connect(&access).await?;
        command(&admin.verify_ledger().await?).await
    })
}
