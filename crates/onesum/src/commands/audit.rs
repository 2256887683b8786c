//! `onesum audit`: follows the outcome chain and fully audits each round on it.

use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use onesum_client::{ClientError, Wait};

use super::client_arguments::{ClientArguments, RoundRange, skip_expired};
use super::commitment_arguments::{CommitmentArguments, explain_audit_error};
use super::fraud_proof::FraudArguments;
use super::result_summary::{ResultSummary, print_gap};
use crate::progress::ProgressDisplay;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    range: RoundRange,
    /// Wait for rounds that have no outcome yet; without --to, never stop
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    commitments: CommitmentArguments,
    #[command(flatten)]
    fraud: FraudArguments,
    /// Print one JSON object per round
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let display = ProgressDisplay::start();
    let client = (arguments.commitments).configure_client(arguments.client.build_client(&display)?);
    let range = &arguments.range;
    let wait = if arguments.wait {
        Wait::UntilFinal
    } else {
        Wait::NonBlocking
    };
    range.check_order()?;
    let mut follower = client.follow_outcomes(range.from);
    runtime::block_on_current_thread(async {
        let mut audited_round = None;
        while let Some(outcome) = range.fetch_next_outcome(&mut follower, wait).await? {
            let outcome = match outcome {
                Ok(outcome) => outcome,
                Err(gap) => {
                    display.suspend(|| print_gap(&gap, arguments.json))?;
                    continue;
                }
            };
            let round = outcome.outcome().round();
            let audit = || client.audit_outcome(&outcome, None);
            let audit = skip_expired(client.retry_if_waiting(arguments.wait, audit).await);
            if let Err(ClientError::RoundInGap(gap)) = &audit {
                follower.skip_gap(gap);
                display.suspend(|| print_gap(gap, arguments.json))?;
                continue;
            }
            let audit = audit.map_err(|error| explain_audit_error(error, &arguments.fraud));
            let summary = match audit.with_context(|| format!("round {round}"))? {
                Some((result, _)) => {
                    audited_round = Some(round);
                    ResultSummary::from_result(&result)
                }
                None => {
                    let has_expired = |round| {
                        let client = &client;
                        client.retry_if_waiting(arguments.wait, move || {
                            client.has_round_expired(round)
                        })
                    };
                    if let Some(earlier_round) = audited_round.take()
                        && !has_expired(earlier_round).await?
                    {
                        bail!(
                            "round {round}: the aggregators say that it has expired, but they retain the earlier round {earlier_round}"
                        );
                    }
                    ResultSummary::from_outcome(&outcome)
                }
            };
            display.suspend(|| summary.print(arguments.json))?;
        }
        Ok(())
    })?;
    ensure!(
        follower.next_round() > range.from,
        "round {} has no outcome yet; add --wait to wait for it",
        range.from
    );
    Ok(ExitCode::SUCCESS)
}
