//! An operator's commands. Each is a ledger write that the running aggregators act on.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onesum_protocol::{DeviceId, Digest, RoundNumber};
use onesum_quorum::SharedMembers;
use onesum_storage::{CommitStatus, Ledger, MAX_TRANSACTION_OPERATIONS, Transaction, open_ledger};

use crate::config::AggregatorConfig;
use crate::error::AggregatorError;
use crate::ledger::{Clock, Head, RoundLog, keys, read_revoked_devices};

/// An operator's connection to the ledger. Every command can be repeated after an error.
pub struct Admin {
    ledger: Arc<dyn Ledger>,
    task_digest: Digest,
}

impl Admin {
    /// Connects with an aggregator's configuration.
    pub async fn connect(config: &AggregatorConfig) -> Result<Self, AggregatorError> {
        let task_digest = config.load_trust()?.task.digest();
        Ok(Self::new(
            open_ledger(&config.ledger, Some(&config.internal_tls)).await?,
            task_digest,
        ))
    }

    /// Uses a ledger that the caller opened.
    pub fn new(ledger: Arc<dyn Ledger>, task_digest: Digest) -> Self {
        Self {
            ledger,
            task_digest,
        }
    }

    /// Permits a public abort of a closed round whose checkpoints are lost. If the finalizer can
    /// read them after all, it publishes the round instead.
    pub async fn abort_round(&self, round: RoundNumber) -> Result<(), AggregatorError> {
        loop {
            let head = self.read_head().await?;
            let head =
                head.filter(|head| (head.pending_round()..head.open_round()).contains(&round));
            let transaction = head
                .ok_or(AggregatorError::NotAbortable(round))?
                .require_pending_round();
            if self
                .ledger
                .commit(transaction.put(keys::build_abort_key(round), Bytes::new()))
                .await?
                != CommitStatus::Conflict
            {
                return Ok(());
            }
        }
    }

    /// Closes `round` before its deadline if it is open, and opens the next for `next_duration`.
    pub async fn close_round(
        &self,
        round: RoundNumber,
        next_duration: Duration,
    ) -> Result<(), AggregatorError> {
        while let Some(head) = self.read_head().await?
            && head.open_round() == round
        {
            let close = head.build_close(round.next(), Clock::start(next_duration));
            let _read_back = self.ledger.commit(close).await?;
        }
        Ok(())
    }

    /// Refuses the devices' uploads from now on. Updates that are already receipted stay.
    pub async fn revoke_devices(&self, device_ids: &[DeviceId]) -> Result<(), AggregatorError> {
        self.edit_revocations(device_ids, |transaction, key| {
            transaction.put(key, Bytes::new())
        })
        .await
    }

    /// Undoes [`Self::revoke_devices`].
    pub async fn reinstate_devices(&self, device_ids: &[DeviceId]) -> Result<(), AggregatorError> {
        self.edit_revocations(device_ids, Transaction::delete).await
    }

    /// Returns the revoked devices, in ascending order.
    pub async fn list_revoked_devices(&self) -> Result<Vec<DeviceId>, AggregatorError> {
        self.read_head().await?;
        read_revoked_devices(&*self.ledger, "").await
    }

    /// Returns the round that takes uploads.
    pub async fn read_open_round(&self) -> Result<RoundNumber, AggregatorError> {
        let head = self.read_head().await?;
        Ok(head.ok_or(AggregatorError::EmptyLedger)?.open_round())
    }

    /// Reads the members of a round without an outcome, in a task with `max_clients`.
    pub async fn read_members(
        &self,
        round: RoundNumber,
        max_clients: u32,
    ) -> Result<SharedMembers, AggregatorError> {
        let log = RoundLog::new(round, max_clients);
        log.catch_up(&*self.ledger).await?;
        Ok(Arc::clone(log.members()))
    }

    /// Fails if the ledger belongs to another task.
    pub(crate) async fn read_head(&self) -> Result<Option<Head>, AggregatorError> {
        Head::read(&*self.ledger, self.task_digest).await
    }

    async fn edit_revocations(
        &self,
        device_ids: &[DeviceId],
        edit: impl Fn(Transaction, String) -> Transaction,
    ) -> Result<(), AggregatorError> {
        self.read_head().await?;
        // A transaction may not write a key twice.
        let mut device_ids = device_ids.to_vec();
        device_ids.sort_unstable();
        device_ids.dedup();
        // Each device takes up to two operations: its own key and its shard's.
        for group in device_ids.chunks((MAX_TRANSACTION_OPERATIONS - 1) / 2) {
            let version_keys: BTreeSet<_> = (group.iter().copied())
                .map(keys::build_revocation_shard_key)
                .chain([keys::REVOCATIONS.into()])
                .collect();
            let notification = (version_keys.into_iter())
                .fold(Transaction::new(), |transaction, key| {
                    transaction.put(key, Bytes::new())
                });
            let transaction = group
                .iter()
                .copied()
                .map(keys::build_revocation_key)
                .fold(notification, &edit);
            let _unconditional = self.ledger.commit(transaction).await?;
        }
        Ok(())
    }
}
