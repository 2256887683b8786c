//! Keeps two nodes from committing the same device at once, which would void a whole batch.
//!
//! Before a node stores a batch, it writes the batch's devices to the ledger and reads the other
//! nodes' claims. A device that another node claimed first is left for a later batch, by when it is
//! usually a member. Claims only save work: the log alone decides who is a member.

use std::collections::HashSet;
use std::time::Duration;

use onesum_protocol::{DeviceId, Document};
use onesum_storage::CommitStatus;
use tokio::time::timeout;

use crate::error::Result;
use crate::ledger::{Claim, Head, Versioned, keys};
use crate::node::Node;

/// The longest that a batch waits for its claim.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(250);

impl Node {
    /// Replaces this process's claim in the open round of `head`, and returns the devices of all
    /// earlier claims. A ledger that is slow or fails shows none; the append will report it.
    pub(super) async fn claim_devices(
        &self,
        head: &Head,
        device_ids: Vec<DeviceId>,
    ) -> HashSet<DeviceId> {
        match timeout(CLAIM_TIMEOUT, self.try_claim(head, Claim { device_ids })).await {
            Ok(Ok(claimed_ids)) => claimed_ids,
            Ok(Err(_)) | Err(_) => HashSet::new(),
        }
    }

    async fn try_claim(&self, head: &Head, claim: Claim) -> Result<HashSet<DeviceId>> {
        let round = head.open_round();
        let key = keys::build_claim_key(round, self.id);
        let put = head.require_open_round().put(key, claim.to_bytes());
        let mut claimed_ids = HashSet::new();
        if let CommitStatus::Applied(version) = self.ledger.commit(put).await? {
            let prefix = keys::build_claims_prefix(round);
            let records = self.ledger.scan(&prefix, "").await?;
            for record in records.iter().filter(|record| record.version < version) {
                claimed_ids.extend(Versioned::<Claim>::decode(record)?.value.device_ids);
            }
        }
        Ok(claimed_ids)
    }
}
