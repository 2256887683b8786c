//! `onesum confirm`: ends the wait for uploads that follows a reboot of the replicas' hosts.

use std::process::ExitCode;

use super::operator::run_on_verified_ledger;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// Confirm only this task [default: every task]
    #[arg(long, value_name = "NAME")]
    task: Option<String>,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    run_on_verified_ledger(&arguments.aggregator, async |ledger| {
        Ok(match &arguments.task {
            Some(name) => {
                ledger
                    .run_on_task(name, async |task| task.confirm_replicas().await)
                    .await
            }
            None => ledger.confirm_all_tasks().await,
        }?)
    })?;
    print_line("the replicas' states are confirmed")?;
    Ok(ExitCode::SUCCESS)
}
