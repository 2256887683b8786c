//! Checks that the aggregators have the memory for every task, since this release reserves more for some.

use onesum_aggregator::{
    AggregatorConfig, INITIAL_MAX_CONNECTIONS, MemoryLimit, StagingConfig, TaskDemand,
};
use onesum_state::catalogue::read_records;
use onesum_storage::Ledger;

use super::MigrationError;
use crate::{ClusterError, Deployment, files, measure_memory_share};

impl Deployment {
    /// Fails if an aggregator would not serve every task of `ledger`. It only warns of one whose limit is unknown.
    pub(super) async fn check_aggregator_memory(
        &self,
        ledger: &dyn Ledger,
    ) -> Result<(), ClusterError> {
        let (records, aggregators) = (read_records(ledger).await?, self.read_aggregator_files()?);
        let demand = TaskDemand::new(&self.trust, records.values());
        let mut is_any_limit_unknown = !aggregators.absent_paths.is_empty();
        for path in aggregators.paths {
            let config: AggregatorConfig = files::read_toml(&path)?;
            let limit = match config.memory_budget_bytes {
                Some(bytes) => MemoryLimit::Budget(bytes),
                None if self.spec.topology.has_separate_hosts() => {
                    is_any_limit_unknown = true;
                    continue;
                }
                None => MemoryLimit::HostShare(measure_memory_share(&self.directory)?),
            };
            let (max_connections, staging) = (config.server.max_connections, &config.staging);
            if let Err(error) = demand.check_settings(limit, max_connections, staging) {
                let remedy = match demand.find_sufficient_budget(max_connections, staging) {
                    Some(bytes) => format!("set memory_budget_bytes to {bytes} or more"),
                    None => error.to_string(),
                };
                return Err(MigrationError::MemoryShortage { path, remedy }.into());
            }
        }
        let default_staging = StagingConfig {
            memory_bytes: None,
            resident_bytes: None,
            spill_bytes: 0,
            spill_directory: Default::default(),
        };
        if is_any_limit_unknown
            && let Some(bytes) =
                demand.find_sufficient_budget(INITIAL_MAX_CONNECTIONS, &default_staging)
        {
            tracing::warn!(
                "cannot check the memory of the aggregators on separate hosts; with default settings, each needs a memory_budget_bytes of {bytes} to serve every task, or twice that memory without a budget"
            );
        }
        Ok(())
    }
}
