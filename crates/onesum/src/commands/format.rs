//! `onesum format`: labels the stores of a new deployment, and creates its ledger.

use std::path::Path;
use std::process::ExitCode;

use onesum_admin::{Admin, FormatStatus, StoragePlan};
use onesum_state::ClusterAccess;
use onesum_storage::ClusterId;

use crate::output::print_line;
use crate::runtime;

pub fn run(arguments: super::node::Arguments) -> anyhow::Result<ExitCode> {
    let access: ClusterAccess = arguments.load_config()?;
    let plan = StoragePlan::load(Path::new(StoragePlan::FILE_NAME))?;
    let cluster_id = ClusterId::generate(&mut rand::rng());
    let status = runtime::block_on(async {
        Ok(Admin::create(&access)
            .await?
            .format(&plan, cluster_id)
            .await?)
    })?;
    onesum_cluster::cancel_pending_format("config.toml".as_ref())?;
    print_line(match status {
        FormatStatus::Formatted => "the ledger and the stores are formatted",
        FormatStatus::AlreadyFormatted => {
            "the ledger is already formatted, so no store was labelled; `onesum set-store --format` replaces a store's disk"
        }
    })?;
    Ok(ExitCode::SUCCESS)
}
