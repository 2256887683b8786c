//! `onesum close`: ends a round's intake before its deadline.

use std::process::ExitCode;

use onesum_protocol::RoundNumber;

use super::operator::TaskArguments;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// The open round; its uploads in progress are refused. One that awaits its model is aborted.
    /// The next round inherits its remaining time
    round: RoundNumber,
    #[command(flatten)]
    task: TaskArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let round = arguments.round;
    arguments
        .task
        .run_on_task(async |ledger| Ok(ledger.close_round(round).await?))?;
    print_line(format_args!("round {round} is closed"))?;
    Ok(ExitCode::SUCCESS)
}
