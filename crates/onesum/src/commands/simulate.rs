//! `onesum simulate`: runs a scenario of simulated phones, or combines the results of its shards.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use onesum_protocol::RoundNumber;
use onesum_sim::checker::check_history_files;
use onesum_sim::report::{Report, merge_reports};
use onesum_sim::{RunOptions, Scenario, Shard, run_scenario};
use url::Url;

use crate::commands::{EXIT_GENERATOR_LIMITED, EXIT_ROUND_ABORTED};
use crate::{output, runtime};

/// The arguments that apply only to running a scenario.
const RUN_ARGUMENTS: [&str; 10] = [
    "scenario",
    "history",
    "overrides",
    "dry_run",
    "deployment",
    "trust",
    "enrolment_key",
    "urls",
    "shard",
    "start_round",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// Scenario file; contributing/simulation.md lists its keys
    #[arg(value_name = "SCENARIO.toml", required_unless_present_any = ["merge", "check"])]
    scenario: Option<PathBuf>,
    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Run the observers, and write every request and reply to this file, as JSON lines
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Override a scenario key with a TOML value, as in cluster.round_seconds=60; repeats
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Print the scenario with its defaults and overrides, and run nothing
    #[arg(long)]
    dry_run: bool,
    /// Load the running deployment in this directory instead of starting a cluster
    #[arg(long, value_name = "DIR", help_heading = "Running deployment")]
    deployment: Option<PathBuf>,
    /// Trust file
    #[arg(long, value_name = "FILE", help_heading = "Running deployment")]
    trust: Option<PathBuf>,
    /// The enrolment authority's private key, which enrols the simulated phones
    #[arg(long, value_name = "FILE", help_heading = "Running deployment")]
    enrolment_key: Option<PathBuf>,
    /// Aggregator URL; repeats
    #[arg(long = "url", value_name = "URL", help_heading = "Running deployment")]
    urls: Vec<Url>,
    /// Run only the phones whose index is I modulo N
    #[arg(long, value_name = "I/N", default_value_t = Shard::WHOLE, help_heading = "Several generators")]
    shard: Shard,
    /// Wait for this round instead of the next one to open
    #[arg(long, value_name = "ROUND", help_heading = "Several generators")]
    start_round: Option<RoundNumber>,
    /// Merge and check the reports of all shards of a run
    #[arg(long, value_name = "REPORT", num_args = 1.., conflicts_with_all = RUN_ARGUMENTS, help_heading = "Several generators")]
    merge: Vec<PathBuf>,
    /// Check the histories of all shards of a run against the promises
    #[arg(long, value_name = "HISTORY", num_args = 1.., conflicts_with_all = RUN_ARGUMENTS, conflicts_with = "merge", help_heading = "Several generators")]
    check: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if !arguments.check.is_empty() {
        return check_histories(&arguments);
    }
    let report = match &arguments.scenario {
        None => merge_reports(
            arguments
                .merge
                .iter()
                .map(|path| read_report(path))
                .collect::<Result<_, _>>()?,
        )?,
        Some(path) => {
            let scenario = load_scenario(path, &arguments)
                .with_context(|| format!("cannot use the scenario {}", path.display()))?;
            if arguments.dry_run {
                output::print_line(toml::to_string(&scenario)?)?;
                return Ok(ExitCode::SUCCESS);
            }
            // An unwritable path must fail before a long run, which must not leave an older report.
            write_report(&arguments, "")?;
            run_phones(scenario, &arguments)?
        }
    };
    output::print_line(&report)?;
    write_report(&arguments, &(serde_json::to_string_pretty(&report)? + "\n"))?;
    Ok(match report.passed {
        true => ExitCode::SUCCESS,
        false if report.failures.is_empty() => EXIT_GENERATOR_LIMITED.into(),
        false if report.has_only_aborts_as_failures() => EXIT_ROUND_ABORTED.into(),
        false => ExitCode::FAILURE,
    })
}

fn check_histories(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let report = check_history_files(&arguments.check)?;
    output::print_line(&report)?;
    write_report(arguments, &(serde_json::to_string_pretty(&report)? + "\n"))?;
    Ok(match report.violation_count {
        0 => ExitCode::SUCCESS,
        _ => ExitCode::FAILURE,
    })
}

fn load_scenario(path: &Path, arguments: &Arguments) -> anyhow::Result<Scenario> {
    let mut scenario = Scenario::load(path)?;
    for assignment in &arguments.overrides {
        scenario.apply_override(assignment)?;
    }
    let deployment = &mut scenario.deployment;
    for (setting, argument) in [
        (&mut deployment.directory, &arguments.deployment),
        (&mut deployment.trust, &arguments.trust),
        (&mut deployment.enrolment_key, &arguments.enrolment_key),
    ] {
        *setting = argument.clone().or(setting.take());
    }
    if !arguments.urls.is_empty() {
        deployment.urls.clone_from(&arguments.urls);
    }
    scenario.validate()?;
    Ok(scenario)
}

fn run_phones(scenario: Scenario, arguments: &Arguments) -> anyhow::Result<Report> {
    let count_phones = |phone_count| arguments.shard.list_phones(phone_count).count() as u64;
    let phone_count: u64 = scenario
        .list_phone_counts()
        .into_iter()
        .map(count_phones)
        .sum();
    let progress_bar =
        output::create_progress_bar("phones", phone_count * u64::from(scenario.round_count));
    let result = runtime::block_on(async {
        let progress_bar = progress_bar.clone();
        let options = RunOptions {
            program: std::env::current_exe().context("cannot locate the onesum binary")?,
            shard: arguments.shard,
            start_round: arguments.start_round,
            history_path: arguments.history.clone(),
            on_phone_submitted: Arc::new(move || progress_bar.inc(1)),
            shutdown: runtime::listen_for_shutdown()?,
        };
        Ok(run_scenario(scenario, options).await?)
    });
    progress_bar.finish_and_clear();
    result
}

fn read_report(path: &Path) -> anyhow::Result<Report> {
    let parse = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    parse().with_context(|| format!("cannot read the report {}", path.display()))
}

fn write_report(arguments: &Arguments, text: &str) -> anyhow::Result<()> {
    let Some(path) = &arguments.report else {
        return Ok(());
    };
    fs::write(path, text).with_context(|| format!("cannot write the report {}", path.display()))
}
