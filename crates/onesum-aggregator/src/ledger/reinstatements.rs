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
}

/// The highest [`SavedRevocations::revocation_count`] that a restore has applied. The lineage counts
/// those commands only once the ledger is adopted.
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

/// Adds `saved` to a ledger whose lineage counts `ledger_count` commands. Where one has revoked a
/// device and the other has reinstated it, the one with more commands applies.
pub(crate) async fn merge_revocations(
    ledger: &dyn Ledger,
    ledger_count: u64,
    saved: SavedRevocations<'_>,
) -> Result<()> {
    let restored_count = match ledger.get(keys::RESTORED_REVOCATIONS).await? {
        Some(record) => Versioned::<RestoredCount>::decode(&record)?.value.0,
        None => 0,
    };
    if saved.revocation_count <= ledger_count.max(restored_count) {
        let reinstated = read_reinstated_devices(ledger).await?;
        let mut revoked = saved.revoked_devices.to_vec();
        revoked.retain(|device_id| reinstated.binary_search(device_id).is_err());
        return write_revocations(ledger, &revoked, true).await;
    }
    write_revocations(ledger, saved.revoked_devices, true).await?;
    record_reinstatements(ledger, saved.reinstated_devices).await?;
    write_revocations(ledger, saved.reinstated_devices, false).await?;
    let count = RestoredCount(saved.revocation_count).to_bytes();
    let _unconditional = ledger
        .commit(Transaction::new().put(keys::RESTORED_REVOCATIONS, count))
        .await?;
    Ok(())
}
