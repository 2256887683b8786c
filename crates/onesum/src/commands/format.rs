//! `onesum format`: labels the stores of a new deployment, and creates its ledger.

use std::path::Path;
use std::process::ExitCode;

use onesum_admin::{Admin, FormatStatus, StoragePlan};
use onesum_cluster::{apply_pending_format, cancel_pending_format};
use onesum_state::ClusterAccess;
use onesum_storage::ClusterId;

use crate::output::print_line;
use crate::runtime;

#[derive(clap::Args)]
pub struct Arguments {
    /// Do nothing unless this is the deployment's first start
    #[arg(long, hide = true)]
    if_pending: bool,
    #[command(flatten)]
    aggregator: super::node::Arguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if arguments.if_pending {
        let config_path = arguments.aggregator.get_config_path();
        runtime::block_on(async { Ok(apply_pending_format(config_path).await?) })?;
        return Ok(ExitCode::SUCCESS);
    }
    let access: ClusterAccess = arguments.aggregator.load_config()?;
    onesum_cluster::require_migrated_host(Path::new(".."))?;
    let plan = StoragePlan::load(Path::new(StoragePlan::FILE_NAME))?;
    let cluster_id = ClusterId::generate(&mut rand::rng());
    let status = runtime::block_on(async {
        Ok(Admin::create(&access)
            .await?
            .format(&plan, cluster_id)
            .await?)
    })?;
    cancel_pending_format("config.toml".as_ref())?;
    print_line(match status {
        FormatStatus::Formatted => "the ledger and the stores are formatted",
        FormatStatus::AlreadyFormatted => {
            "the ledger is already formatted, so no store was labelled; `onesum set-store --format` replaces a store's disk"
        }
    })?;
    Ok(ExitCode::SUCCESS)
}
