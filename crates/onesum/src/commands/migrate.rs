//! `onesum migrate`: upgrades a stopped deployment of an earlier release.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use onesum_cluster::{Deployment, MigrationOptions, MigrationReport, Release, layout};

use super::init::{ModelArguments, PolicyArguments};
use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory from `onesum init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    policy: PolicyArguments,
    #[command(flatten)]
    models: ModelArguments,
    /// Declare the rounds that release 0.1.0 cannot finish a public gap; their receipts get no result
    #[arg(long)]
    abandon_unfinished_rounds: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let program = std::env::current_exe().context("cannot find the onesum binary")?;
    let options = MigrationOptions {
        min_member_count: arguments.policy.min_member_count,
        norm_bound: arguments.policy.norm_bound,
        has_models: arguments.models.get_choice(),
        abandons_unfinished_rounds: arguments.abandon_unfinished_rounds,
    };
    let deployment = Deployment::open(&arguments.directory)?;
    let report = runtime::block_on(async { Ok(deployment.migrate(&program, &options).await?) })?;
    print_report(&arguments.directory, &report)?;
    Ok(ExitCode::SUCCESS)
}

fn print_report(directory: &Path, report: &MigrationReport) -> anyhow::Result<()> {
    let hosts_directory = directory.join(layout::HOSTS_DIRECTORY);
    for path in &report.written_paths {
        let instruction = match path.starts_with(&hosts_directory) {
            true => "; copy it to its host",
            false => "",
        };
        print_line(format_args!("wrote {}{instruction}", path.display()))?;
    }
    let task = &report.trust.task;
    if let Some(epoch) = task.epoch() {
        print_line(format_args!(
            "The rounds from {} count as aborted, up to the new epoch's first.",
            epoch.gap_start
        ))?;
    }
    print_line(match report.trust.has_models {
        Some(true) => "The task has models: each round waits until the trainer assigns one.",
        _ => "The task has no models, and refuses a trainer's assignment; --models changes that.",
    })?;
    if task.parameters().schema_digest.is_some()
        && matches!(report.old_release, Release::V0_1 | Release::V0_2)
    {
        print_line(
            "The task keeps its version 1 schema, with which one device can rescale the mean, and no migration can change that.\n\
             Set \"version\": 2 and a clip_norm in a copy of the schema, create a task with\n\
             `onesum init NEW_DIR --from DIR --schema COPY --base-port PORT`, and move the devices to it.",
        )?;
    }
    let show_path = |name| directory.join(name).display().to_string();
    let trust_path = show_path(layout::TRUST_FILE);
    if matches!(report.old_release, Release::V0_2 | Release::V0_3) {
        print_line(
            "After the start, results wait for min_member_count devices, as after a reboot. If no replica's disk was reverted to a snapshot, `onesum confirm` ends that.",
        )?;
    }
    print_line(match report.old_release {
        Release::V0_1 => format!(
            "{} Start every node, and give {trust_path} to every device.\n\
             Delete every backup and snapshot of an enclave-N/data: release 0.1.0 could release its rounds again.",
            match report.needs_recovery {
                true => "Uploads continue only after `onesum recover`, once the nodes are up.".to_owned(),
                false => format!(
                    "Uploads continue in round {}, once all four replicas are up.",
                    task.parameters().first_round
                ),
            }
        ),
        _ if report.needs_recovery => format!(
            "Start every node, run `onesum recover`, and give {trust_path} to every device."
        ),
        Release::V0_2 => format!(
            "Start every node; the open round goes on. Give {trust_path} to every device."
        ),
        Release::V0_3 if report.has_empty_ledger => format!(
            "The ledger is empty. Start every node, and run `onesum restore` if it was lost, or `onesum recover` if the task has never run. Give {trust_path} to every device."
        ),
        Release::V0_4 if report.has_empty_ledger => format!(
            "The ledger is empty. Start every node, and run `onesum restore` if it was lost. Give {trust_path} to every device."
        ),
        Release::V0_3 | Release::V0_4 => format!(
            "Start every node; the open round goes on. Devices need {trust_path}, unless they have the trust file from `onesum upgrade-enclave`."
        ),
        Release::Current if report.written_paths.is_empty() && report.had_old_ledger => {
            "The ledger is migrated. For separate hosts, copy any file under hosts/ to its host. Start every node.".to_owned()
        }
        Release::Current if report.written_paths.is_empty() => format!(
            "{0} is up to date. For separate hosts, copy any file under hosts/ to its host.\n\
             This command does not see those hosts. If one has the enclave binary of an earlier release, run\n\
             `onesum upgrade-enclave {0}` and `onesum upgrade-enclave {0} --activate`, which write its files again.",
            directory.display()
        ),
        Release::Current => format!("Start every node, and give {trust_path} to every device."),
    })
}
