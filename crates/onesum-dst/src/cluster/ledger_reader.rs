//! Reads a ledger, a snapshot or a fork at once, and without any fault.

use onesum_protocol::{RoundNumber, Trust};
use onesum_quorum::SharedMembers;
use onesum_state::StateError;
use onesum_state::ledger::{Head, RoundLog, load_epochs};
use onesum_storage::testing::MemoryLedger;

pub struct LedgerReader<'a> {
    pub(super) ledger: MemoryLedger,
    pub(super) trust_file: &'a Trust,
}

impl LedgerReader<'_> {
    /// Returns the trust file at the ledger's epoch.
    pub async fn read_trust(&self) -> Result<Trust, StateError> {
        load_epochs(&self.ledger, self.trust_file).await
    }

    /// Returns `None` if the ledger is empty.
    pub async fn read_head(&self) -> Option<Head> {
        let task = self.read_trust().await.ok()?.task;
        Head::read(&self.ledger, &task).await.ok()?
    }

    pub async fn read_open_round(&self) -> Option<RoundNumber> {
        Some(self.read_head().await?.open_round())
    }

    pub async fn read_members(&self, round: RoundNumber) -> SharedMembers {
        let max_clients = self.trust_file.task.parameters().max_clients;
        let log = RoundLog::read(&self.ledger, round, max_clients).await;
        (log.expect("the memory ledger does not fail").members()).clone()
    }
}
