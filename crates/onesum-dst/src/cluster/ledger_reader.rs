//! Reads a ledger, a snapshot or a fork at once, and without any fault.

use onesum_protocol::RoundNumber;
use onesum_quorum::SharedMembers;
use onesum_state::StateError;
use onesum_state::ledger::{Head, LedgerTrust, RoundLog};
use onesum_storage::testing::MemoryLedger;

use super::Cluster;

pub struct LedgerReader<'a> {
    pub(super) ledger: MemoryLedger,
    pub(super) cluster: &'a Cluster,
}

impl LedgerReader<'_> {
    /// Returns `None` if the ledger is empty.
    pub async fn read_head(&self) -> Option<Head> {
        let mut trust = self.cluster.ledger_trust.lock().clone();
        loop {
            match Head::read(&self.ledger, &trust).await {
                // The value saves verifying the same chain at each read, but is bound to one epoch.
                Err(StateError::EpochChanged) => {
                    trust = LedgerTrust::new((*self.cluster.trust_file).clone());
                    *self.cluster.ledger_trust.lock() = trust.clone();
                }
                result => return result.ok()?,
            }
        }
    }

    pub async fn read_open_round(&self) -> Option<RoundNumber> {
        Some(self.read_head().await?.open_round())
    }

    pub async fn read_members(&self, round: RoundNumber) -> SharedMembers {
        let max_clients = self.cluster.trust_file.task.parameters().max_clients;
        let log = RoundLog::read(&self.ledger, round, max_clients).await;
        (log.expect("the memory ledger does not fail").members()).clone()
    }
}
