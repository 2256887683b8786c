//! `onesum close`: ends a round's intake before its deadline.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use onesum_admin::Admin;
use onesum_aggregator::AggregatorConfig;
use onesum_protocol::RoundNumber;

use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The open round; its uploads in progress are refused. One that awaits its model is aborted.
    /// The next round inherits its remaining time
    round: RoundNumber,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config: AggregatorConfig = arguments.aggregator.load_config()?;
    let (round, duration) = (
        arguments.round,
        Duration::from_secs(config.round_seconds.into()),
    );
    runtime::block_on(async {
        let admin = Admin::connect(&config).await?;
        let open_round = admin.read_open_round().await?;
        (admin
            .check_ledger(&config.enclave_urls, &config.internal_tls)
            .await)?;
        ensure!(
            round <= open_round,
            "round {round} has not opened; the open round is {open_round}"
        );
        Ok(admin.close_round(round, duration).await?)
    })?;
    print_line(format_args!("round {round} is closed"))?;
    Ok(ExitCode::SUCCESS)
}
