//! Reads the open round from the ledger of a deployment whose aggregators are stopped.

use std::path::Path;

use onesum_aggregator::AggregatorError;
use onesum_launcher::read_next_round;
use onesum_protocol::RoundNumber;

use crate::{ClusterError, Deployment, Role, layout};

impl Deployment {
    /// Returns the open round and its member count.
    pub(super) async fn read_open_round(
        &self,
        program: &Path,
    ) -> Result<(RoundNumber, u32), ClusterError> {
        let replica_rounds = self.read_replica_rounds();
        let is_unused = replica_rounds
            .iter()
            .all(|&next| next == Some(RoundNumber::FIRST));
        match self.read_ledger(program).await? {
            Some((round, member_count))
                if replica_rounds.iter().all(|&next| next <= Some(round)) =>
            {
                Ok((round, member_count))
            }
            None if is_unused => Ok((RoundNumber::FIRST, 0)),
            _ => Err(ClusterError::StaleLedger),
        }
    }

    /// Returns `None` for an empty ledger.
    async fn read_ledger(
        &self,
        program: &Path,
    ) -> Result<Option<(RoundNumber, u32)>, ClusterError> {
        let admin = &self.connect_ledger(program).await?.admin;
        let round = match admin.read_open_round().await {
            Err(AggregatorError::EmptyLedger) => return Ok(None),
            result => result.map_err(Box::new)?,
        };
        let max_clients = self.trust.task.parameters().max_clients;
        let members = admin.read_members(round, max_clients).await;
        Ok(Some((round, members.map_err(Box::new)?.read().count())))
    }

    /// Returns each replica's first round without an outcome, if its state is on this host.
    fn read_replica_rounds(&self) -> Vec<Option<RoundNumber>> {
        let replicas = self.spec.topology.select_nodes(Role::Enclave);
        replicas
            .map(|replica| {
                let directory = replica.resolve_directory(&self.directory);
                read_next_round(
                    &self.trust.task,
                    &directory.join(layout::PLATFORM_SECRET_FILE),
                    &directory.join(layout::DATA_DIRECTORY),
                )
            })
            .collect()
    }
}
