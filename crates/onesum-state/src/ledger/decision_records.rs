//! Reads and writes the [`Decisions`] of a ledger.
//!
//! A device has a record under `revoked/` or under `reinstated/`. A writer first raises the
//! [`DecisionClock`] above its versions, and then requires that record to be unchanged. So no write
//! replaces a later decision, and a writer that another has interrupted begins again.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use onesum_protocol::{DeviceId, Document};
use onesum_storage::{
    CommitStatus, Ledger, MAX_TRANSACTION_OPERATIONS, Record, Transaction, Version,
};

use super::decisions::{Baseline, DecisionVersion, Decisions, RevocationRecord};
use super::head::{Head, require_unchanged};
use super::keys;
use super::records::Lineage;
use super::revocations::{map_shards, read_shard_versions, write_fence};
use super::versioned::Versioned;
use crate::error::Result;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct DecisionClock {
    /// No decision in the ledger is later.
    latest: DecisionVersion,
    baseline: Option<Baseline>,
}

impl Document for DecisionClock {
    const NAME: &'static str = "decision clock";
    const MAGIC: [u8; 4] = *b"1SLE";
}

/// Reads every decision that was written before this call, or a later one of its device.
pub async fn read_decisions(ledger: &dyn Ledger) -> Result<Decisions> {
    let mut decisions = Decisions {
        baseline: (read_clock(ledger).await?).and_then(|clock| clock.value.baseline),
        ..Decisions::default()
    };
    let first_bytes = read_shard_versions(ledger).await?.into_keys();
    let read_shard = async |first_byte| {
        let records = read_device_records(ledger, first_byte).await?;
        let decode = |(device_id, is_revoked, record)| {
            let version = Versioned::decode(&record)?.value;
            Ok((
                device_id,
                RevocationRecord {
                    version,
                    is_revoked,
                },
            ))
        };
        records.into_iter().map(decode).collect::<Result<Vec<_>>>()
    };
    (decisions.devices).extend(
        map_shards(first_bytes, &read_shard)
            .await?
            .into_iter()
            .flatten(),
    );
    Ok(decisions)
}

/// Reads one shard from one snapshot: the reinstatements, and then the revocations, which are `true`.
async fn read_device_records(
    ledger: &dyn Ledger,
    first_byte: u8,
) -> Result<Vec<(DeviceId, bool, Record)>> {
    let [reinstated, revoked] =
        [keys::REINSTATED_PREFIX, keys::REVOKED_PREFIX].map(|one| format!("{one}{first_byte:02x}"));
    let records = ledger
        .read_snapshot(&[&reinstated, &revoked])
        .await?
        .records;
    let parse = |record: Record| {
        let (device_id, is_revoked) = parse_device_key(&record)?;
        Some((device_id, is_revoked, record))
    };
    Ok(records.into_iter().filter_map(parse).collect())
}

/// Whether a restore has changed devices, and has yet to count that as a command.
pub async fn has_uncounted_merge(ledger: &dyn Ledger) -> Result<bool> {
    Ok(ledger.get(keys::UNCOUNTED_MERGE).await?.is_some())
}

/// Records whether a restore has changed devices that no command counts yet.
pub async fn set_uncounted_merge(ledger: &dyn Ledger, is_set: bool) -> Result<()> {
    let change = match is_set {
        true => Transaction::new().put(keys::UNCOUNTED_MERGE, Bytes::new()),
        false => Transaction::new().delete(keys::UNCOUNTED_MERGE),
    };
    let _unconditional = ledger.commit(change).await?;
    Ok(())
}

/// Returns a version that no decision in the ledger exceeds.
pub async fn read_latest_version(ledger: &dyn Ledger) -> Result<DecisionVersion> {
    Ok((read_clock(ledger).await?).map_or_else(Default::default, |clock| clock.value.latest))
}

/// Revokes or reinstates the devices, in several transactions if they are many. `choose_version` must
/// return a later version than its argument.
pub async fn write_command(
    ledger: &dyn Ledger,
    device_ids: &[DeviceId],
    is_revoked: bool,
    choose_version: impl Fn(DecisionVersion) -> DecisionVersion,
) -> Result<()> {
    // A transaction may not write a key twice.
    let device_ids = Vec::from_iter(BTreeSet::from_iter(device_ids.iter().copied()));
    let mut remaining = &device_ids[..];
    while !remaining.is_empty() {
        let (transaction, clock) = raise_clock(ledger, |clock| {
            clock.latest = choose_version(clock.latest);
        })
        .await?;
        let decision = RevocationRecord {
            version: clock.latest,
            is_revoked,
        };
        let mut decisions = remaining.iter().map(|&id| (id, decision));
        // The first devices share the clock's transaction, so one of two concurrent commands advances.
        let transaction = add_decisions(transaction, &mut decisions);
        if let CommitStatus::Applied(version) = ledger.commit(transaction).await? {
            let remaining_count =
                write_decisions(ledger, decisions, |start| require_clock(start, version)).await?;
            remaining = &remaining[remaining.len() - remaining_count..];
        }
    }
    write_fence(ledger).await
}

/// Gives the ledger each decision of `saved` that is later than its own.
pub async fn merge_decisions(ledger: &dyn Ledger, saved: &Decisions) -> Result<()> {
    let versions = saved.devices.values().map(|decision| decision.version);
    let latest = versions.fold(Default::default(), DecisionVersion::join);
    loop {
        let (transaction, _) =
            raise_clock(ledger, |clock| clock.latest = clock.latest.join(latest)).await?;
        let CommitStatus::Applied(version) = ledger.commit(transaction).await? else {
            continue;
        };
        let own = read_decisions(ledger).await?;
        let merged = own.merge(saved);
        let changes = (merged.devices.iter())
            .filter(|(device_id, decision)| own.devices.get(device_id) != Some(decision))
            .map(|(&device_id, &decision)| (device_id, decision));
        let changes = Vec::from_iter(changes).into_iter();
        if write_decisions(ledger, changes, |start| require_clock(start, version)).await? > 0 {
            continue;
        }
        // The baseline describes the devices that the ledger lacks, so it follows all others.
        let baseline = merged.baseline.clone();
        let (transaction, _) = raise_clock(ledger, |clock| {
            clock.baseline = baseline.max(clock.baseline.take());
        })
        .await?;
        if ledger.commit(transaction).await? != CommitStatus::Conflict {
            return write_fence(ledger).await;
        }
    }
}

/// Gives each record of an earlier build its version, and returns the lineage that `head` must get.
/// Those builds read only the keys, so they can go on after an interruption. Returns `None` if one
/// has run since `head`. Call it only for a ledger whose schedule has a format version below 4.
pub async fn migrate_decisions(ledger: &dyn Ledger, head: &Head) -> Result<Option<Lineage>> {
    let mut lineage = head.get_lineage();
    let current_version =
        DecisionVersion::from_command_count(head.pending_round(), lineage.commands.migrated_count);
    let epoch_version = ledger
        .get(keys::LEGACY_EPOCHS)
        .await?
        .map(|record| record.version);
    // Those builds left a reinstatement in place when they revoked the device again.
    let shards = map_shards(0..=u8::MAX, |first_byte| {
        read_device_records(ledger, first_byte)
    });
    let mut decisions = Decisions::default();
    for (device_id, is_revoked, record) in shards.await?.into_iter().flatten() {
        let version = if !record.value.is_empty() {
            Versioned::decode(&record)?.value
        } else if is_revoked || Some(record.version) > epoch_version {
            current_version
        } else {
            // The recovery may have lost a later revocation, which a backup has.
            DecisionVersion::default()
        };
        let decision = RevocationRecord {
            version,
            is_revoked,
        };
        decisions.devices.insert(device_id, decision);
    }
    let changes = decisions.devices.clone().into_iter();
    if write_decisions(ledger, changes, |start| head.require_same_clock(start)).await? > 0 {
        return Ok(None);
    }

    // An adoption or a restore can have raised the count without the commands.
    let has_all_commands =
        lineage.generation == 0 && ledger.get(keys::RESTORED_REVOCATIONS).await?.is_none();
    let shards = read_shard_versions(ledger).await?.into_keys().collect();
    let baseline = has_all_commands.then_some(Baseline {
        version: current_version,
        shards,
    });
    let (transaction, _) = raise_clock(ledger, |clock| {
        clock.latest = clock.latest.max(current_version);
        clock.baseline = baseline.or(clock.baseline.take());
    })
    .await?;
    let status = ledger.commit(head.require_same_clock(transaction)).await?;
    // The first build of 0.4.0 recorded the digest itself, and the replicas hold that one.
    if lineage.commands.uncounted_digest.is_none() {
        lineage.commands.record_uncounted_devices(&decisions);
    }
    Ok((status != CommitStatus::Conflict).then_some(lineage))
}

async fn read_clock(ledger: &dyn Ledger) -> Result<Option<Versioned<DecisionClock>>> {
    let record = ledger.get(keys::DECISION_CLOCK).await?;
    record.as_ref().map(Versioned::decode).transpose()
}

/// Builds the transaction that applies `edit` to the clock unless that changes first.
async fn raise_clock(
    ledger: &dyn Ledger,
    edit: impl FnOnce(&mut DecisionClock),
) -> Result<(Transaction, DecisionClock)> {
    let old = read_clock(ledger).await?;
    let unchanged = require_unchanged(Transaction::new(), keys::DECISION_CLOCK, &old);
    let mut clock = old.map(|old| old.value).unwrap_or_default();
    edit(&mut clock);
    Ok((unchanged.put(keys::DECISION_CLOCK, clock.to_bytes()), clock))
}

fn require_clock(transaction: Transaction, version: Version) -> Transaction {
    transaction.require_version(keys::DECISION_CLOCK, version)
}

/// Writes `decisions` until the condition of `require` fails. Returns how many it has not written.
async fn write_decisions(
    ledger: &dyn Ledger,
    mut decisions: impl ExactSizeIterator<Item = (DeviceId, RevocationRecord)>,
    require: impl Fn(Transaction) -> Transaction,
) -> Result<usize> {
    while let remaining_count @ 1.. = decisions.len() {
        let transaction = add_decisions(require(Transaction::new()), &mut decisions);
        if ledger.commit(transaction).await? == CommitStatus::Conflict {
            return Ok(remaining_count);
        }
    }
    Ok(0)
}

/// Moves as many `decisions` as fit into `transaction`, which has up to two conditions and operations.
fn add_decisions(
    transaction: Transaction,
    decisions: &mut impl Iterator<Item = (DeviceId, RevocationRecord)>,
) -> Transaction {
    let mut transaction = transaction.put(keys::REVOCATIONS, Bytes::new());
    let (mut operation_count, mut shard_keys) = (3, BTreeSet::new());
    // Each device takes two operations, and a third for a new shard.
    while operation_count + 3 <= MAX_TRANSACTION_OPERATIONS
        && let Some((device_id, decision)) = decisions.next()
    {
        let mut device_keys = [
            keys::build_reinstatement_key(device_id),
            keys::build_revocation_key(device_id),
        ];
        device_keys.rotate_left(decision.is_revoked.into());
        let [own_key, opposite_key] = device_keys;
        transaction = (transaction.put(own_key, decision.version.to_bytes())).delete(opposite_key);
        let is_new_shard = shard_keys.insert(keys::build_revocation_shard_key(device_id));
        operation_count += 2 + usize::from(is_new_shard);
    }
    (shard_keys.into_iter()).fold(transaction, |transaction, key| {
        transaction.put(key, Bytes::new())
    })
}

/// Returns the device of `record`, and whether that is a revocation.
fn parse_device_key(record: &Record) -> Option<(DeviceId, bool)> {
    let revoked_id = record.key.strip_prefix(keys::REVOKED_PREFIX);
    let digits = revoked_id.or_else(|| record.key.strip_prefix(keys::REINSTATED_PREFIX))?;
    Some((digits.parse().ok()?, revoked_id.is_some()))
}
