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

/// Names one task, and an aggregator's configuration.
#[derive(clap::Args)]
#[group(id = "operator")]
pub struct TaskArguments {
    /// The task's name, as `onesum task list` shows it
    #[arg(long, value_name = "NAME", default_value = onesum_protocol::FIRST_TASK_NAME)]
    pub task: String,
    #[command(flatten)]
    pub aggregator: super::node::Arguments,
}

impl TaskArguments {
    /// Like [`run_on_verified_ledger`], on that task's records.
    pub fn run_on_task<T>(
        &self,
        command: impl AsyncFnOnce(&VerifiedLedger<'_>) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        run_on_verified_ledger(&self.aggregator, async |ledger| {
            ledger.run_on_task(&self.task, command).await
        })
    }
}
