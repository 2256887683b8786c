//! `onesum suspects`: ranks the devices that may have caused commitment-mismatch aborts.

use std::process::ExitCode;

use anyhow::Context;
use onesum_client::{Client, SuspectFinder, SuspectReport, Wait};
use onesum_protocol::{AbortReason, Entry, RoundNumber, Verdict};
use serde_json::json;

use super::client_arguments::{ClientArguments, RoundRange, skip_expired};
use crate::output::print_line;
use crate::progress::ProgressDisplay;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    range: RoundRange,
    /// Clear no device for joining a published round; finds one that is faulty only at times
    #[arg(long)]
    ignore_published: bool,
    /// The most suspects to list
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: usize,
    /// Print only the id of each device that is the only suspect in some round, for `onesum revoke --file`
    #[arg(long, conflicts_with_all = ["json", "limit"])]
    isolated: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

/// The member lists that were read.
#[derive(Default)]
struct Survey {
    finder: SuspectFinder,
    aborted_rounds: Vec<RoundNumber>,
    published_count: usize,
    expired_count: usize,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let display = ProgressDisplay::start();
    let client = arguments.client.build_client(&display)?;
    let survey = runtime::block_on_current_thread(survey_rounds(&client, &arguments, &display))?;
    display.show_step("ranking the suspects".into());
    let report = survey.finder.rank_suspects();
    display.finish();
    if arguments.isolated {
        let mut isolated = report.suspects.iter().filter(|suspect| suspect.is_isolated);
        isolated.try_for_each(|suspect| print_line(suspect.device_id))?;
    } else if arguments.json {
        print_json(&survey, &report, arguments.limit)?;
    } else {
        print_table(&survey, &report, arguments.limit)?;
    }
    Ok(ExitCode::SUCCESS)
}

async fn survey_rounds(
    client: &Client,
    arguments: &Arguments,
    display: &ProgressDisplay,
) -> anyhow::Result<Survey> {
    let mut follower = arguments.range.follow_outcomes(client)?;
    let (mut aborted, mut published) = (Vec::new(), Vec::new());
    while let Some(outcome) = arguments
        .range
        .fetch_next_outcome(&mut follower, Wait::NonBlocking)
        .await?
    {
        display.show_step(format!(
            "reading the outcome of round {}",
            outcome.outcome().round()
        ));
        match outcome.outcome().verdict {
            Verdict::Aborted(AbortReason::CommitmentMismatch) => aborted.push(outcome),
            Verdict::Published { .. } if !arguments.ignore_published => published.push(outcome),
            _ => {}
        }
    }

    let mut survey = Survey::default();
    for outcome in aborted.iter().chain(&published) {
        let round = outcome.outcome().round();
        let is_published = matches!(outcome.outcome().verdict, Verdict::Published { .. });
        if is_published && survey.aborted_rounds.is_empty() {
            break;
        }
        let members = skip_expired(client.fetch_members(outcome).await);
        let Some(members) = members.with_context(|| format!("round {round}"))? else {
            survey.expired_count += 1;
            continue;
        };
        let device_ids = members.entries().iter().map(Entry::device_id);
        if is_published {
            survey.finder.add_published_round(device_ids);
            survey.published_count += 1;
        } else {
            survey.finder.add_aborted_round(round, device_ids);
            survey.aborted_rounds.push(round);
        }
    }
    Ok(survey)
}

fn print_json(survey: &Survey, report: &SuspectReport, limit: usize) -> anyhow::Result<()> {
    let suspects = report.suspects.iter().take(limit).map(|suspect| {
        json!({
            "device_id": suspect.device_id,
            "abort_count": suspect.abort_count,
            "isolated": suspect.is_isolated,
            "log_odds": suspect.log_odds,
        })
    });
    print_line(json!({
        "aborted_rounds": survey.aborted_rounds,
        "published_round_count": survey.published_count,
        "expired_round_count": survey.expired_count,
        "unexplained_rounds": report.unexplained_rounds,
        "suspect_count": report.suspects.len(),
        "suspects": suspects.collect::<Vec<_>>(),
    }))
}

fn print_table(survey: &Survey, report: &SuspectReport, limit: usize) -> anyhow::Result<()> {
    print_line(format_args!(
        "rounds: {} aborted for a commitment mismatch, {} published and used, {} expired\nsuspects: {}",
        survey.aborted_rounds.len(),
        survey.published_count,
        survey.expired_count,
        report.suspects.len(),
    ))?;
    if !report.suspects.is_empty() {
        print_line(format_args!("{:32}  aborts  log odds", "device"))?;
    }
    for suspect in report.suspects.iter().take(limit) {
        let note = if suspect.is_isolated {
            "  the only suspect in some round"
        } else {
            ""
        };
        print_line(format_args!(
            "{}  {:6}  {:8.1}{note}",
            suspect.device_id, suspect.abort_count, suspect.log_odds
        ))?;
    }
    if let Some(round) = report.unexplained_rounds.first() {
        print_line(format_args!(
            "every member of round {round} also joined a published round; run again with --ignore-published"
        ))?;
    }
    Ok(())
}
