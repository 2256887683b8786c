//! What the commands with `--config` share.

use onesum_admin::{Admin, VerifiedLedger};
use onesum_state::ClusterAccess;

use crate::runtime;

/// Runs `command` on the ledger of the aggregator's configuration, if a quorum of replicas confirms that ledger.
pub fn run_on_verified_ledger<T>(
    aggregator: &super::node::Arguments,
    command: impl AsyncFnOnce(&VerifiedLedger<'_>) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    run_with_access(aggregator, async |ledger, _| command(ledger).await)
}

/// Like [`run_on_verified_ledger`], for a command that also uses the configuration.
pub fn run_with_access<T>(
    aggregator: &super::node::Arguments,
    command: impl AsyncFnOnce(&VerifiedLedger<'_>, &ClusterAccess) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let access: ClusterAccess = aggregator.load_config()?;
    runtime::block_on(async {
        let admin = Admin::connect(&access).await?;
        command(&admin.verify_ledger().await?, &access).await
    })
}
