//! `onesum abort`: permits the public abort of a round whose checkpoints are lost for good.

use std::process::ExitCode;

use onesum_protocol::RoundNumber;

use super::operator::run_on_verified_ledger;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// A closed round without an outcome
    round: RoundNumber,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let round = arguments.round;
    run_on_verified_ledger(&arguments.aggregator, async |ledger| {
        Ok(ledger.abort_round(round).await?)
    })?;
    print_line(format_args!(
        "round {round} will be aborted if its checkpoints are still unreadable, and published otherwise"
    ))?;
    Ok(ExitCode::SUCCESS)
}
