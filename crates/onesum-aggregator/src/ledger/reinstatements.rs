//! The devices whose revocation was undone, so that a backup can carry that to an older ledger.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use onesum_protocol::{DeviceId, Document};
use onesum_storage::{Ledger, MAX_TRANSACTION_OPERATIONS, Transaction};

use super::keys;
use super::revocations::write_revocations;
use super::versioned::Versioned;
use crate::error::Result;

/// The revocations of a backup.
#[derive(Clone, Copy, Default)]
pub(crate) struct SavedRevocations<'a> {
    pub revoked_devices: &'a [DeviceId],
    pub reinstated_devices: &'a [DeviceId],
    /// How many revoke commands they include.
    pub revocation_count: u64,
    /// Whether they are from before the ledger's epoch. A recovery can lose commands, so the ledger's
    /// count since then is of other commands than theirs.
    pub is_of_earlier_epoch: bool,
}

impl SavedRevocations<'_> {
    /// Whether they include commands that `ledger` lacked at its recovery, and has not had restored.
    pub async fn has_unrestored_commands(&self, ledger: &dyn Ledger) -> Result<bool> {
        Ok(self.is_of_earlier_epoch
            && (read_restored_count(ledger).await?)
                .is_some_and(|count| count < self.revocation_count))
    }
}

/// The ledger's count of commands when its epoch began, or the highest
/// [`SavedRevocations::revocation_count`] that a restore has applied since.
#[derive(BorshSerialize, BorshDeserialize)]
struct RestoredCount(u64);

impl Document for RestoredCount {
    const NAME: &'static str = "restored revocation count";
    const MAGIC: [u8; 4] = *b"1SLV";
}

/// Records that the devices are being reinstated. A later revocation leaves the records in place.
pub(crate) async fn record_reinstatements(
    ledger: &dyn Ledger,
    device_ids: &[DeviceId],
) -> Result<()> {
    for group in device_ids.chunks(MAX_TRANSACTION_OPERATIONS) {
        // A transaction may not write a key twice.
        let transaction = BTreeSet::from_iter(group).into_iter().fold(
            Transaction::new(),
            |transaction, device_id| {
                transaction.put(
                    format!("{}{device_id}", keys::REINSTATED_PREFIX),
                    Bytes::new(),
                )
            },
        );
        let _unconditional = ledger.commit(transaction).await?;
    }
    Ok(())
}

/// Reads the devices that have ever been reinstated, in ascending order.
pub(crate) async fn read_reinstated_devices(ledger: &dyn Ledger) -> Result<Vec<DeviceId>> {
    let records = ledger.scan(keys::REINSTATED_PREFIX, "").await?;
    let device_ids = (records.iter()).filter_map(|record| {
        record
            .key
            .strip_prefix(keys::REINSTATED_PREFIX)?
            .parse()
            .ok()
    });
    Ok(device_ids.collect())
}

/// Extends `transaction`, which begins an epoch, to record that the ledger has `count` commands.
pub(super) fn put_restored_count(transaction: Transaction, count: u64) -> Transaction {
    transaction.put(keys::RESTORED_REVOCATIONS, RestoredCount(count).to_bytes())
}

pub(crate) async fn read_restored_count(ledger: &dyn Ledger) -> Result<Option<u64>> {
    let record = ledger.get(keys::RESTORED_REVOCATIONS).await?;
    let count = record.as_ref().map(Versioned::<RestoredCount>::decode);
    Ok(count.transpose()?.map(|count| count.value.0))
}

/// Reads the devices that were revoked or reinstated since the ledger's epoch began.
async fn read_changed_devices(ledger: &dyn Ledger) -> Result<BTreeSet<DeviceId>> {
    let epoch_version = ledger.get(keys::EPOCHS).await?.map(|record| record.version);
    let mut device_ids = BTreeSet::new();
    for prefix in [keys::REVOKED_PREFIX, keys::REINSTATED_PREFIX] {
        let records = ledger.scan(prefix, "").await?;
        let changed = (records.iter()).filter(|record| Some(record.version) > epoch_version);
        device_ids.extend(
            changed.filter_map(|record| record.key.strip_prefix(prefix)?.parse::<DeviceId>().ok()),
        );
    }
    Ok(device_ids)
}

/// Adds `saved` to a ledger whose lineage counts `ledger_count` commands. Where one has revoked a
/// device and the other has reinstated it, the later epoch applies, and within an epoch the one with
/// more commands.
pub(crate) async fn merge_revocations(
    ledger: &dyn Ledger,
    ledger_count: u64,
    saved: SavedRevocations<'_>,
) -> Result<()> {
    let restored_count = read_restored_count(ledger).await?.unwrap_or(0);
    let (known_count, changed_devices) = match saved.is_of_earlier_epoch {
        true => (restored_count, read_changed_devices(ledger).await?),
        false => (restored_count.max(ledger_count), BTreeSet::new()),
    };
    let [mut revoked, reinstated] = [saved.revoked_devices, saved.reinstated_devices].map(|ids| {
        Vec::from_iter((ids.iter().copied()).filter(|id| !changed_devices.contains(id)))
    });
    if saved.revocation_count <= known_count {
        let reinstated = read_reinstated_devices(ledger).await?;
        revoked.retain(|device_id| reinstated.binary_search(device_id).is_err());
        return write_revocations(ledger, &revoked, true).await;
    }
    write_revocations(ledger, &revoked, true).await?;
    record_reinstatements(ledger, &reinstated).await?;
    write_revocations(ledger, &reinstated, false).await?;
    let count = put_restored_count(Transaction::new(), saved.revocation_count);
    let _unconditional = ledger.commit(count).await?;
    Ok(())
}
