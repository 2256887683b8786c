//! `onesum recover`: continues a halted deployment in a new epoch.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use onesum_cluster::{Deployment, RecoveryOptions};
use onesum_protocol::REPLICA_COUNT;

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
    /// Begin the epoch without this replica, which may join later
    #[arg(long, value_name = "INDEX", value_parser = clap::value_parser!(u8).range(..REPLICA_COUNT as i64))]
    without_replica: Option<u8>,
    /// Recover although the deployment takes uploads, as it may after a snapshot was reverted
    #[arg(long)]
    force: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let program = std::env::current_exe().context("cannot find the onesum binary")?;
    let options = RecoveryOptions {
        owner_key_files: arguments.owner_key_files,
        absent_replica: arguments.without_replica,
        is_forced: arguments.force,
    };
    let deployment = Deployment::open(&arguments.directory)?;
    let task = runtime::block_on(async { Ok(deployment.recover(&program, &options).await?) })?;
    let gap = task.epoch().context("the recovery began no epoch")?.gap();
    print_line(format_args!(
        "Epoch {} begins with round {}, once the replicas have generated its keys.\n\
         The rounds from {} up to that one count as aborted, unless they have a certificate.\n\
         Running nodes follow by themselves, and devices keep their trust file.\n\
         With etcd and an S3 bucket, run `onesum restore --take-over-stores` next, unless this is a drill.",
        task.epoch_number(),
        gap.end,
        gap.start,
    ))?;
    Ok(ExitCode::SUCCESS)
}
