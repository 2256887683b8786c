//! Records the devices that confirm a wait in the ledger, where every node can count them.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{DeviceConfirmation, DeviceId, Digest, EntryError};
use onesum_runtime::run_blocking;
use onesum_state::ledger::{Head, LedgerView, Revocations};
use onesum_storage::{CommitStatus, Ledger};
use parking_lot::Mutex;

use crate::error::Result;
use crate::request_error::{RequestError, RequestResult};

/// Bounds a record to 32 KiB.
const MAX_BATCH_LENGTH: usize = 2_048;

pub(crate) struct DeviceConfirmations {
    pub ledger: Arc<dyn Ledger>,
    pub view: Arc<LedgerView>,
    pub revocations: Arc<Revocations>,
    /// The nonce and the device of each request that waits for `recorded`.
    pub queued: Mutex<Vec<(Digest, DeviceId)>>,
    /// The latest nonce, and the devices that this process has recorded for it. Its holder writes one
    /// record for all queued requests.
    pub recorded: tokio::sync::Mutex<(Digest, BTreeSet<DeviceId>)>,
}

impl DeviceConfirmations {
    /// Returns once the device counts durably, or the wait of its nonce needs no more.
    pub async fn record_confirmation(&self, confirmation: DeviceConfirmation) -> RequestResult<()> {
        let (head, nonce) = (self.view.refresh().await?, confirmation.nonce);
        if head.find_confirmation_nonce() != Some(nonce) || head.rollback.is_some() {
            return Ok(());
        }
        let task = head.trust.task.clone();
        let device_id = run_blocking(move || confirmation.verify(&task))
            .await
            .map_err(|error| match error {
                EntryError::InvalidSignature => Problem::new(
                    ErrorCode::InvalidSignature,
                    "the device did not sign this nonce for this task",
                ),
                error => error.into(),
            })?;
        let revoked =
            (self.revocations).find_revoked_devices(vec![device_id], head.revocations_version);
        if !revoked.await?.is_empty() {
            let detail = "the operator has revoked this device";
            return Err(RequestError::new(ErrorCode::Revoked, detail));
        }
        Ok(self.write_batch(&head, nonce, device_id).await?)
    }

    async fn write_batch(&self, head: &Head, nonce: Digest, device_id: DeviceId) -> Result<()> {
        self.queued.lock().push((nonce, device_id));
        let (recorded_nonce, recorded) = &mut *self.recorded.lock().await;
        if mem::replace(recorded_nonce, nonce) != nonce {
            recorded.clear();
        }
        // A request whose device is lost here with a failed write still writes its own.
        let queued = mem::take(&mut *self.queued.lock());
        let others = (queued.into_iter()).filter_map(|(other, id)| (other == nonce).then_some(id));
        let batch: BTreeSet<_> = ([device_id].into_iter().chain(others))
            .filter(|id| !recorded.contains(id))
            .take(MAX_BATCH_LENGTH)
            .collect();
        if batch.is_empty()
            || recorded.len() >= head.get_open_parameters().min_member_count as usize
        {
            return Ok(());
        }
        let write = head.build_confirmation_batch(nonce, &batch);
        if self.ledger.commit(write).await? != CommitStatus::Conflict {
            recorded.extend(batch);
        }
        Ok(())
    }
}
