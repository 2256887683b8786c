//! The wait for evidence that the replicas' disks were not reverted, and the fence that follows a join.

use std::collections::BTreeSet;

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, DeviceId, Digest, Document, RoundNumber};
use onesum_storage::{Ledger, Transaction, Version};

use super::head::{Head, require_unchanged};
use super::keys;
use super::replica_records::{ConfirmationBatch, UnconfirmedStart};
use super::versioned::Versioned;
use crate::error::Result;

const NONCE_CONTEXT: &str = "onesum v4 confirmation nonce";

impl Head {
    /// Builds the transaction that fails the append of every batch whose certification has begun.
    pub fn build_repair_fence(&self) -> Transaction {
        self.require_open_round()
            .put(keys::REPAIR_FENCE, Vec::new())
    }

    /// Builds the transaction that has every node check the open round's blobs. It includes the repair fence,
    /// so that no batch is appended by a node that has not seen it.
    pub fn build_loss_notice(&self) -> Transaction {
        self.build_repair_fence().put(keys::LOSS_NOTICE, Vec::new())
    }

    /// Extends `transaction` to fail unless [`Self::repair_fence`] is `version`.
    pub fn require_repair_fence(transaction: Transaction, version: Option<Version>) -> Transaction {
        match version {
            Some(version) => transaction.require_version(keys::REPAIR_FENCE, version),
            None => transaction.require_absent(keys::REPAIR_FENCE),
        }
    }

    /// Builds the transaction that replaces or deletes the unconfirmed start, unless that has changed.
    /// It also deletes the devices' confirmations.
    pub fn build_unconfirmed_start(&self, start: Option<&UnconfirmedStart>) -> Transaction {
        let key = keys::UNCONFIRMED_START;
        let transaction =
            require_unchanged(self.require_open_round(), key, &self.unconfirmed_start)
                .delete_prefix(keys::CONFIRMATION_PREFIX);
        match start {
            Some(start) => transaction.put(key, start.to_bytes()),
            None => transaction.delete(key),
        }
    }

    /// Returns what devices sign during a wait. It follows from random values of the replicas' starts,
    /// so no snapshot holds a confirmation of a later start.
    pub fn find_confirmation_nonce(&self) -> Option<Digest> {
        let start = &self.unconfirmed_start.as_ref()?.value;
        Some(Digest::hash_in_context(
            NONCE_CONTEXT,
            &start.replica_starts,
        ))
    }

    /// Returns the round that devices compare with their witness. That is the open round, unless it can get
    /// no announcement before a wait ends. It is then the last announced one, which is closed.
    pub fn find_presented_round(&self) -> RoundNumber {
        let last_announced = self.pending_round().advance_by(DESCRIPTOR_LOOKAHEAD - 1);
        match self.unconfirmed_start {
            Some(_) => self.open_round().min(last_announced),
            None => self.open_round(),
        }
    }

    /// Builds the transaction that counts `device_ids` for `nonce`, unless this head's wait has ended.
    pub fn build_confirmation_batch(
        &self,
        nonce: Digest,
        device_ids: &BTreeSet<DeviceId>,
    ) -> Transaction {
        let batch = ConfirmationBatch(device_ids.clone()).to_bytes();
        let key = format!(
            "{}{}",
            keys::build_confirmation_prefix(nonce),
            Digest::hash_bytes(&batch)
        );
        require_unchanged(
            Transaction::new(),
            keys::UNCONFIRMED_START,
            &self.unconfirmed_start,
        )
        .put(key, batch)
    }

    /// Lists the devices that have confirmed this head's wait.
    pub async fn list_confirming_devices(&self, ledger: &dyn Ledger) -> Result<BTreeSet<DeviceId>> {
        let Some(nonce) = self.find_confirmation_nonce() else {
            return Ok(BTreeSet::new());
        };
        let mut device_ids = BTreeSet::new();
        for record in ledger
            .scan(&keys::build_confirmation_prefix(nonce), "")
            .await?
        {
            device_ids.extend(Versioned::<ConfirmationBatch>::decode(&record)?.value.0);
        }
        Ok(device_ids)
    }
}
