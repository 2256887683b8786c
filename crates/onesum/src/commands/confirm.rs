//! `onesum confirm`: ends the wait for uploads that follows a reboot of the replicas' hosts.

use std::process::ExitCode;

use super::operator::run_on_verified_ledger;
use crate::output::print_line;

pub fn run(arguments: super::node::Arguments) -> anyhow::Result<ExitCode> {
    run_on_verified_ledger(&arguments, async |ledger| {
        Ok(ledger.confirm_replicas().await?)
    })?;
    print_line("the replicas' states are confirmed")?;
    Ok(ExitCode::SUCCESS)
}
