//! `onesum confirm`: ends the wait for uploads that follows a reboot of the replicas' hosts.

use std::process::ExitCode;

use onesum_admin::LedgerAdmin;

use crate::output::print_line;
use crate::runtime;

pub fn run(arguments: super::node::Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.load_config()?;
    runtime::block_on(async {
        Ok(LedgerAdmin::connect(&config)
            .await?
            .confirm_replicas()
            .await?)
    })?;
    print_line("the replicas' states are confirmed")?;
    Ok(ExitCode::SUCCESS)
}
