//! `onesum revoke`: refuses devices' later uploads, admits them again, or lists them.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use clap::ArgGroup;
use onesum_admin::Admin;
use onesum_client::{read_standard_input, read_text_file};
use onesum_protocol::DeviceId;
use onesum_state::ClusterAccess;

use super::operator::run_on_verified_ledger;
use crate::output::print_line;
use crate::runtime;

/// About a million ids.
const MAX_FILE_BYTES: usize = 32 << 20;

#[derive(clap::Args)]
#[command(group = ArgGroup::new("devices").required(true).multiple(true))]
pub struct Arguments {
    /// 32 hexadecimal digits each
    #[arg(value_name = "DEVICE_ID", group = "devices")]
    device_ids: Vec<DeviceId>,
    /// Read ids from a file, one per line, as `onesum suspects --isolated` prints them; - is standard input
    #[arg(long, value_name = "FILE", group = "devices")]
    file: Option<PathBuf>,
    /// Admit the devices again
    #[arg(long)]
    undo: bool,
    /// Print the ids of the revoked devices, and change nothing
    #[arg(long, group = "devices", conflicts_with_all = ["device_ids", "file", "undo"])]
    list: bool,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut device_ids = arguments.device_ids;
    if let Some(path) = &arguments.file {
        device_ids.extend(read_device_ids(path)?);
    }
    device_ids.sort_unstable();
    device_ids.dedup();
    if arguments.list {
        return print_revoked_devices(&arguments.aggregator.load_config()?);
    }
    run_on_verified_ledger(&arguments.aggregator, async |ledger| {
        if arguments.undo {
            ledger.reinstate_devices(&device_ids).await?;
            print_line(format_args!("devices reinstated: {}", device_ids.len()))
        } else {
            ledger.revoke_devices(&device_ids).await?;
            print_line(format_args!("devices revoked: {}", device_ids.len()))
        }
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Also prints the list of a ledger that is not the task's, which shows what a restore has lost.
fn print_revoked_devices(access: &ClusterAccess) -> anyhow::Result<ExitCode> {
    runtime::block_on(async {
        let admin = Admin::connect(access).await?;
        (admin.list_revoked_devices().await?.into_iter()).try_for_each(print_line)?;
        (admin.verify_ledger().await).context("this list may be incomplete")?;
        Ok(ExitCode::SUCCESS)
    })
}

pub(super) fn read_device_ids(path: &Path) -> anyhow::Result<Vec<DeviceId>> {
    let (path, text) = if path == "-" {
        (
            Path::new("standard input"),
            read_standard_input(MAX_FILE_BYTES)?,
        )
    } else {
        (path, read_text_file(path, MAX_FILE_BYTES)?)
    };
    (1..)
        .zip(text.lines().map(str::trim))
        .filter(|(_, line)| !line.is_empty())
        .map(|(number, line)| {
            line.parse().ok().with_context(|| {
                let path = path.display();
                format!("{path}: line {number} is not a device id; expected 32 hexadecimal digits")
            })
        })
        .collect()
}
