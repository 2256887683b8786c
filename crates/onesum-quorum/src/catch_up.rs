//! Relays its peers' statuses to a member that has started or joined, so that it holds their watermarks.

use std::collections::BTreeSet;

use futures::StreamExt;
use onesum_enclave::message::{Refusal, Reply, Request, Role, Status};
use onesum_protocol::{Digest, PublicKey, Signed};

use crate::gather::ask_replicas;
use crate::{Quorum, ReplicaError};

impl Quorum {
    /// Gives the replica the statuses for its `boot_nonce` of the first peers that `is_eligible`
    /// accepts. If it refuses those, it gets every other combination as further statuses arrive.
    pub(crate) async fn catch_up(
        &self,
        replica_index: u8,
        boot_nonce: Digest,
        is_eligible: impl Fn(&Status) -> bool,
    ) -> Result<(), ReplicaError> {
        let peers = self.list_replicas().filter(|&index| index != replica_index);
        let mut pending = ask_replicas(peers, |index| self.fetch_member_status(index, boot_nonce));
        let (mut subsets, mut error) = (vec![Vec::new()], Refusal::NotCaughtUp.into());
        while let Some((_, reply)) = pending.next().await {
            let Some(signed) = (reply.ok().map(|reply| reply.status))
                .filter(|signed| signed.statement.is_admitted && is_eligible(&signed.statement))
            else {
                continue;
            };
            for mut statuses in subsets.clone() {
                statuses.push(signed.clone());
                if statuses.len() < self.peer_count() {
                    subsets.push(statuses);
                    continue;
                }
                let request = Request::CatchUp {
                    receipt_keys: self.list_adopted_keys(&statuses),
                    statuses,
                };
                match self.send_request(replica_index, request).await {
                    Ok(Reply::Role(Role::Voter)) => return Ok(()),
                    Ok(_) => {}
                    Err(refusal @ ReplicaError::Refused(_)) => error = refusal,
                    Err(error) => return Err(error),
                }
            }
        }
        Err(error)
    }

    /// Lists the known receipt keys, and the keys that sign a value in each of `statuses`. Those are more
    /// than the faulty replicas, so an aggregator has used such a key.
    fn list_adopted_keys(&self, statuses: &[Signed<Status>]) -> Vec<PublicKey> {
        let mut keys = (statuses
            .iter()
            .map(|signed| list_signers(&signed.statement)))
        .reduce(|left, right| &left & &right)
        .unwrap_or_default();
        keys.extend(self.list_receipt_keys());
        Vec::from_iter(keys)
    }
}

fn list_signers(status: &Status) -> BTreeSet<PublicKey> {
    let watermarks = status.tasks.values().flat_map(|task| &task.watermarks);
    (watermarks.map(|signed| signed.signer))
        .chain(status.ledger_marks.values().map(|signed| signed.signer))
        .collect()
}
