//! `onesum abort`: permits the public abort of a round whose checkpoints are lost for good.

use std::process::ExitCode;

use onesum_admin::Admin;
use onesum_protocol::RoundNumber;

use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// A closed round without an outcome
    round: RoundNumber,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (round, config) = (arguments.round, arguments.aggregator.load_config()?);
    runtime::block_on(async {
        let admin = Admin::connect(&config).await?;
        (admin
            .check_ledger(&config.enclave_urls, &config.internal_tls)
            .await)?;
        Ok(admin.abort_round(round).await?)
    })?;
    print_line(format_args!(
        "round {round} will be aborted if its checkpoints are still unreadable, and published otherwise"
    ))?;
    Ok(ExitCode::SUCCESS)
}
