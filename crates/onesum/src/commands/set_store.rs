//! `onesum set-store`: moves a store, or replaces its disk.

use std::process::ExitCode;

use onesum_admin::StoreChange;
use onesum_storage::{StoreAddress, StoreId, Zone};

use super::operator::run_with_access;
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// The store's name in `onesum status`, such as store-3
    #[arg(value_name = "STORE")]
    id: StoreId,
    /// A directory (relative to storage_root), a store server's URL, or s3://BUCKET[/PREFIX]@ENDPOINT [default: unchanged]
    #[arg(long, required_unless_present_any = ["format", "zone"])]
    address: Option<StoreAddress>,
    /// Replace the store's disk with the empty one at the address
    #[arg(long)]
    format: bool,
    /// The store's zone [default: unchanged]
    #[arg(long)]
    zone: Option<Zone>,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let id = arguments.id;
    let change = StoreChange {
        address: arguments.address,
        zone: arguments.zone,
        is_formatted: arguments.format,
    };
    let map = run_with_access(&arguments.aggregator, async |ledger, access| {
        if let Some(address) = change.address.as_ref().filter(|_| !change.is_formatted) {
            onesum_migrate::label_waiting_store(access, id, address).await?;
        }
        Ok(ledger.set_store(id, change).await?)
    })?;
    print_line(format_args!(
        "{id} is at {}; run `onesum repair` before you change another store",
        map.get_store(id)?.address
    ))?;
    Ok(ExitCode::SUCCESS)
}
