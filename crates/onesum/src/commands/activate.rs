//! `onesum activate`: makes a restored, copied or moved ledger the task's.

use std::path::PathBuf;
use std::process::ExitCode;

use onesum_admin::{ActivationOptions, Admin};
use onesum_state::ClusterAccess;
use onesum_storage::LedgerId;

use super::revoke::read_device_ids;
use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The ledger that the task has used until now, as `onesum restore` prints it
    #[arg(long, value_name = "LEDGER_ID")]
    replace: LedgerId,
    /// Go on even if the ledger lacks the latest revoke commands
    #[arg(long)]
    accept_lost_revocations: bool,
    /// First revoke the devices in this file, one id per line; - is standard input
    #[arg(long, value_name = "FILE")]
    revoke: Option<PathBuf>,
    /// Go on even if the ledger and the stores lack the latest changes of the cluster map
    #[arg(long)]
    accept_lost_map: bool,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let revoked_devices = arguments
        .revoke
        .as_deref()
        .map(read_device_ids)
        .transpose()?;
    let access: ClusterAccess = arguments.aggregator.load_config()?;
    let options = ActivationOptions {
        accepts_lost_revocations: arguments.accept_lost_revocations,
        revoked_devices: revoked_devices.unwrap_or_default(),
        accepts_lost_map: arguments.accept_lost_map,
    };
    let is_activated = runtime::block_on(async {
        let admin = Admin::connect(&access).await?;
        Ok(admin.activate(&arguments.replace, options).await?)
    })?;
    print_line(match is_activated {
        true => "the task now uses this ledger; aggregators on any other ledger stop",
        false => "the task already uses this ledger",
    })?;
    Ok(ExitCode::SUCCESS)
}
