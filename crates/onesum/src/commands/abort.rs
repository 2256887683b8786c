//! `onesum abort`: permits the public abort of a round whose checkpoints are lost for good.

use std::process::ExitCode;

use onesum_protocol::RoundNumber;

use super::operator::TaskArguments;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// A closed round without an outcome
    round: RoundNumber,
    #[command(flatten)]
    task: TaskArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let round = arguments.round;
    arguments
        .task
        .run_on_task(async |ledger| Ok(ledger.abort_round(round).await?))?;
    print_line(format_args!(
        "round {round} will be aborted if its checkpoints are still unreadable, and published otherwise"
    ))?;
    Ok(ExitCode::SUCCESS)
}
