//! `onesum recover` and `onesum permit`: continue a halted deployment in a new epoch.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use onesum_cluster::layout::EPOCHS_FILE;
use onesum_cluster::{Deployment, RecoveryOptions, permit_epoch};
use onesum_protocol::{REPLICA_COUNT, Task};

use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory from `onesum init`; on separate hosts, its etcd members and replicas must be running
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// An owner's key that is not in DIR/authority; two are needed in all
    #[arg(long = "owner-key", value_name = "FILE")]
    owner_key_files: Vec<PathBuf>,
    /// Declare this replica lost, and begin the epoch without it; it may join later
    #[arg(long, value_name = "INDEX", value_parser = clap::value_parser!(u8).range(..REPLICA_COUNT as i64))]
    without_replica: Option<u8>,
    /// Recover although the deployment takes uploads, as it may after a snapshot was reverted
    #[arg(long)]
    force: bool,
}

#[derive(clap::Args)]
pub struct PermitArguments {
    /// The authority's epochs.bin, for a waiting `onesum recover` or for a replica that was absent from it
    #[arg(value_name = "FILE")]
    epochs_file: PathBuf,
    /// The replica's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let program = std::env::current_exe().context("cannot find the onesum binary")?;
    let options = RecoveryOptions {
        owner_key_files: arguments.owner_key_files,
        absent_replica: arguments.without_replica,
        is_forced: arguments.force,
    };
    let deployment = Deployment::open(&arguments.directory)?;
    let request_permits = |path: &Path| {
        let request = format!(
            "Copy {} to each replica's host, and run `onesum permit FILE --config enclave-N/config.toml` there.\n\
             This command waits for that, for up to an hour.",
            path.display()
        );
        print_line(request).unwrap_or_else(|error| tracing::warn!("{error:#}"));
    };
    let recovery = async {
        Ok(deployment
            .recover(&program, &options, request_permits)
            .await?)
    };
    let report = runtime::block_on(recovery)?;
    print_line(describe_epoch(&report.task)?)?;
    print_line("Running nodes follow by themselves, and devices keep their trust file.")?;
    if let Some(index) = arguments.without_replica {
        print_line(format_args!(
            "If replica {index} returns with its state and `onesum status` says that it has no permit, run `onesum permit` on its host with the authority's {EPOCHS_FILE}."
        ))?;
    }
    if !report.excluded_stores.is_empty() {
        print_line(
            "These stores are not yet in the recovered cluster. Unless another deployment uses them, run this with an aggregator's config, adding --format for an empty store:",
        )?;
    }
    for (id, address) in &report.excluded_stores {
        let address = shlex::try_quote(&address.to_string())?.into_owned();
        print_line(format_args!(
            "  onesum set-store {id} --address {address} --config CONFIG"
        ))?;
    }
    Ok(ExitCode::SUCCESS)
}

pub fn run_permit(arguments: PermitArguments) -> anyhow::Result<ExitCode> {
    let task = permit_epoch(&arguments.config, &arguments.epochs_file)?;
    print_line(describe_epoch(&task)?)?;
    print_line("The replica may now enter that epoch.")?;
    Ok(ExitCode::SUCCESS)
}

fn describe_epoch(task: &Task) -> anyhow::Result<String> {
    let gap = task.epoch().context("the task has no epoch")?.gap();
    Ok(format!(
        "Epoch {} begins with round {}.\n\
         The rounds from {} up to that one count as aborted, unless they have a certificate.",
        task.epoch_number(),
        gap.end,
        gap.start,
    ))
}
