//! This process's copy of one round's log of batches.
//!
//! Each process appends under its own keys, so appends never contend. The log is all of those
//! records in the order of their ledger versions. A device's first verdict stands: a batch with an
//! earlier member or a refused device is void, and so is one that would exceed `max_clients`. Every
//! reader skips its entries and its blobs. Its refusals stand, except those of members.
//!
//! Invariant: the copy is a prefix of the ledger's log, so all copies agree on which batches are void.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use onesum_protocol::api::{RefusalReason, RefusedUpload};
use onesum_protocol::{DeviceId, Digest, Document, Entry, MemberList, RoundNumber};
use onesum_quorum::{Exclusion, SharedMembers, Watermark};
use onesum_storage::{Ledger, Record, Transaction, Version};
use parking_lot::Mutex;

use super::keys;
use super::records::{Batch, BatchFile, Checkpoint, CoveredPrefix, ProcessId};
use super::versioned::Versioned;
use crate::error::{Result, StateError};

const REFUSAL_CHAIN_CONTEXT: &str = "onesum v4 refusal chain";

/// A copy of one round's log, with the members and checkpoints that its batches give.
pub struct RoundLog {
    round: RoundNumber,
    max_clients: u32,
    members: SharedMembers,
    state: Mutex<LogState>,
    is_complete: AtomicBool,
}

/// What a copy of the log says about a process's latest batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchStatus {
    /// The copy does not have it.
    Absent,
    /// Its entries are members, and its checkpoint is part of the round's sum.
    Accepted,
    /// It is in the log, but its entries and its checkpoint have no effect. This is final.
    Void,
}

/// A record of the log that added members.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AcceptedCommit {
    /// The indexes of its members in the round's list.
    pub member_indexes: Range<u32>,
    /// The process that appended the record.
    pub process: ProcessId,
    /// That of its checkpoint.
    pub attempt: u64,
    /// Its certified batches. Unlike the checkpoint, they are needed until the outcome.
    pub batch_file: BatchFile,
}

/// How much of a log a watermark covers. A greater extent includes a lesser one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Extent {
    /// The number of members that it covers.
    pub member_count: u32,
    /// Whether the round closed with exactly these members.
    pub is_final: bool,
    /// Zero if `is_final`, since a closed round excludes every other device.
    pub refusal_count: u32,
}

impl Extent {
    /// Returns the extent of a watermark with `member_count` and `exclusion`.
    pub fn new(member_count: u32, exclusion: Exclusion) -> Self {
        Self {
            member_count,
            is_final: exclusion.is_final(),
            refusal_count: exclusion.count_refusals(),
        }
    }
}

impl CoveredPrefix {
    pub(crate) fn to_extent(self) -> Extent {
        Extent::new(self.members.count, self.exclusion)
    }
}

#[derive(Default)]
struct LogState {
    /// The key and version of each record, in order.
    records: Vec<(String, Version)>,
    writers: BTreeMap<ProcessId, WriterState>,
    commits: Vec<AcceptedCommit>,
    /// Each refused device's first confirmed refusal, or else its first. The extent is the least that
    /// excludes the device.
    refusals: BTreeMap<DeviceId, (RefusedUpload, Extent)>,
    /// A hash chain over the ids of those devices, in the order of the log.
    refusal_chain: Vec<Digest>,
    /// The greatest extent of this log that the ledger has shown as covered.
    covered_extent: Extent,
}

#[derive(Clone, Copy, Default)]
struct WriterState {
    /// Void batches count too.
    batch_count: u32,
    is_last_batch_void: bool,
    /// With the version of its batch.
    last_accepted_checkpoint: Option<(Version, Checkpoint)>,
}

impl RoundLog {
    /// Returns an empty log that admits up to `max_clients` members.
    pub fn new(round: RoundNumber, max_clients: u32) -> Self {
        Self {
            round,
            max_clients,
            members: SharedMembers::default(),
            state: Mutex::default(),
            is_complete: false.into(),
        }
    }

    /// Reads a copy that no view keeps up to date.
    pub async fn read(ledger: &dyn Ledger, round: RoundNumber, max_clients: u32) -> Result<Self> {
        let mut records = ledger.scan(&keys::build_log_prefix(round), "").await?;
        records.sort_unstable_by_key(|record| record.version);
        let log = Self::new(round, max_clients);
        (records.into_iter()).try_for_each(|record| log.apply(record))?;
        Ok(log)
    }

    /// The round of the log.
    pub fn round(&self) -> RoundNumber {
        self.round
    }

    /// The members so far, in log order.
    pub fn members(&self) -> &SharedMembers {
        &self.members
    }

    /// Counts the members so far.
    pub fn count_members(&self) -> u32 {
        self.members.read().count()
    }

    /// Whether the round is closed and this copy holds all of its batches.
    pub fn is_complete(&self) -> bool {
        self.is_complete.load(Ordering::Acquire)
    }

    pub(crate) fn mark_complete(&self) {
        self.is_complete.store(true, Ordering::Release);
    }

    /// Whether this copy holds everything that `watermark` says of its round, the close included.
    /// A close without any further member replaces the refusals.
    pub fn covers_watermark(&self, watermark: &Watermark) -> bool {
        let is_closed = self.is_complete() && self.count_members() == watermark.members.count;
        (is_closed || self.can_stay_open(watermark))
            && matches_watermark(&self.members.read(), watermark)
    }

    /// Whether the round of `watermark` was open, and this copy begins with its refusals.
    pub fn can_stay_open(&self, watermark: &Watermark) -> bool {
        let refusal_count = watermark.exclusion.count_refusals();
        self.state.lock().find_exclusion(refusal_count) == Some(watermark.exclusion)
    }

    /// Returns the members and the exclusion of an `extent` that [`Self::get_extent`] returned.
    pub fn get_prefix(&self, extent: Extent) -> CoveredPrefix {
        let exclusion = match extent.is_final {
            true => Some(Exclusion::All),
            false => self.state.lock().find_exclusion(extent.refusal_count),
        };
        let members = self.members.read().to_prefix_set(extent.member_count);
        let (members, exclusion) = members.zip(exclusion).expect("the copy only grows");
        CoveredPrefix { members, exclusion }
    }

    /// Returns the extent of the whole copy.
    pub fn get_extent(&self) -> Extent {
        // Read before the members, which can still grow until the log is complete.
        let is_final = self.is_complete();
        // The lock keeps both counts at the same record.
        let state = self.state.lock();
        Extent {
            member_count: self.count_members(),
            is_final,
            refusal_count: if is_final {
                0
            } else {
                state.refusals.len() as u32
            },
        }
    }

    /// Returns the extent that a quorum of replicas has held a watermark of, according to the ledger.
    pub fn get_covered_extent(&self) -> Extent {
        self.state.lock().covered_extent
    }

    /// Returns the ledger version of the copy's last record.
    pub fn get_last_version(&self) -> Option<Version> {
        self.state
            .lock()
            .records
            .last()
            .map(|(_, version)| *version)
    }

    /// Counts the members that the round can still take.
    pub fn count_free_slots(&self) -> usize {
        self.max_clients.saturating_sub(self.count_members()) as usize
    }

    /// Whether the device is a member or was refused.
    pub fn has_verdict(&self, device_id: DeviceId) -> bool {
        (self.state.lock()).has_verdict(&self.members.read(), device_id)
    }

    /// Whether the device has a verdict, or can get none because the round is full.
    pub fn is_settled(&self, device_id: DeviceId) -> bool {
        self.count_free_slots() == 0 || self.has_verdict(device_id)
    }

    /// Whether a batch of `entries` would be accepted as the next record of this copy.
    pub fn can_accept(&self, entries: &[Entry]) -> bool {
        let (state, members) = (self.state.lock(), self.members.read());
        members.count() as usize + entries.len() <= self.max_clients as usize
            && !(entries.iter()).any(|entry| state.has_verdict(&members, entry.device_id()))
    }

    /// Lists each process's latest accepted checkpoint, the most recent first. Together they hold each
    /// member exactly once.
    pub fn list_checkpoints(&self) -> Vec<Checkpoint> {
        let by_version: BTreeMap<_, _> = (self.state.lock().writers.values())
            .filter_map(|writer| writer.last_accepted_checkpoint)
            .collect();
        by_version.into_values().rev().collect()
    }

    /// Lists the records that added members, in log order.
    pub fn list_commits(&self) -> Vec<AcceptedCommit> {
        self.state.lock().commits.clone()
    }

    /// Lists the records that added any member at `member_indexes`, in log order.
    pub fn find_commits(&self, member_indexes: &Range<u32>) -> Vec<AcceptedCommit> {
        let commits = &self.state.lock().commits;
        let start = commits.partition_point(|one| one.member_indexes.end <= member_indexes.start);
        (commits[start..].iter())
            .take_while(|commit| commit.member_indexes.start < member_indexes.end)
            .cloned()
            .collect()
    }

    /// Returns why the device's upload was refused, and the least extent that excludes the device.
    pub fn find_refusal(&self, device_id: DeviceId) -> Option<(RefusalReason, Extent)> {
        let (refusal, extent) = *self.state.lock().refusals.get(&device_id)?;
        Some((refusal.reason, extent))
    }

    /// Lists one refusal per device, by ascending id.
    pub fn list_refusals(&self) -> Vec<RefusedUpload> {
        (self.state.lock().refusals.values())
            .map(|(refusal, _)| *refusal)
            .collect()
    }

    /// Counts the records of `process`, which gives the index of its next one.
    pub fn count_batches(&self, process: ProcessId) -> u32 {
        self.get_writer(process).batch_count
    }

    /// Returns the status of a record of `process`, which must have appended no later one.
    pub fn get_batch_status(&self, process: ProcessId, batch_index: u32) -> BatchStatus {
        match self.get_writer(process) {
            writer if writer.batch_count <= batch_index => BatchStatus::Absent,
            writer if writer.is_last_batch_void => BatchStatus::Void,
            _ => BatchStatus::Accepted,
        }
    }

    /// Extends `transaction` to append `batch` after those of its process that this copy holds.
    /// However often the result is committed, it applies at most once.
    pub fn build_append(&self, transaction: Transaction, batch: &Batch) -> Transaction {
        let batch_index = self.count_batches(batch.process);
        let key = keys::build_batch_key(self.round, batch.process, batch_index);
        let transaction = transaction.require_absent(&key).put(key, batch.to_bytes());
        match self.state.lock().records.last() {
            // Without this, a process that outlived a restore of the ledger could leave a gap.
            Some((key, version)) => transaction.require_version(key, *version),
            None => transaction,
        }
    }

    /// Takes the round's coverage record, after every batch that precedes it. A late write can put
    /// one in a restored ledger, so it counts only if it names verdicts of this copy.
    pub(crate) fn apply_coverage(&self, record: &Record) -> Result<()> {
        let prefix @ CoveredPrefix { members, exclusion } = Versioned::decode(record)?.value;
        let mut state = self.state.lock();
        let has_members = self.members.read().to_prefix_set(members.count) == Some(members);
        let has_refusals = state.find_exclusion(exclusion.count_refusals()) == Some(exclusion);
        if has_members && (has_refusals || exclusion.is_final()) {
            state.covered_extent = state.covered_extent.max(prefix.to_extent());
        }
        Ok(())
    }

    /// Whether `records`, in the order of their versions, begin with those of this copy.
    pub(crate) fn is_prefix_of<'a>(&self, records: impl Iterator<Item = &'a Record>) -> bool {
        let state = self.state.lock();
        let own = state.records.iter().map(|(key, version)| (key, *version));
        let stored = records.map(|record| (&record.key, record.version));
        stored.take(own.len()).eq(own)
    }

    /// Adds the log's next record. One that this copy holds is ignored. Calls must not overlap.
    pub fn apply(&self, record: Record) -> Result<()> {
        if (self.state.lock().records.last()).is_some_and(|(_, version)| record.version <= *version)
        {
            return Ok(());
        }
        let batch: Batch = Versioned::decode(&record)?.value;
        let is_void = (batch.members.as_ref()).is_some_and(|new| !self.can_accept(&new.entries));
        let mut state = self.state.lock();
        let writer = state.writers.entry(batch.process).or_default();
        writer.batch_count += 1;
        writer.is_last_batch_void = is_void;
        if let Some(new) = batch.members.filter(|_| !is_void) {
            writer.last_accepted_checkpoint = Some((record.version, new.checkpoint));
            let mut members = self.members.write();
            state.commits.push(AcceptedCommit {
                member_indexes: members.count()..members.count() + new.entries.len() as u32,
                process: batch.process,
                attempt: new.checkpoint.attempt,
                batch_file: new.batch_file,
            });
            (new.entries.into_iter())
                .try_for_each(|entry| members.push(entry))
                .map_err(|error| StateError::CorruptRecord {
                    key: record.key.clone(),
                    reason: error.to_string(),
                })?;
        }
        for refusal in batch.refusals {
            state.add_refusal(&self.members.read(), refusal);
        }
        state.records.push((record.key, record.version));
        Ok(())
    }

    fn get_writer(&self, process: ProcessId) -> WriterState {
        let state = self.state.lock();
        state.writers.get(&process).copied().unwrap_or_default()
    }
}

impl LogState {
    fn add_refusal(&mut self, members: &MemberList, refusal: RefusedUpload) {
        let device_id = refusal.device_id;
        if !self.has_verdict(members, device_id) {
            let previous = self.refusal_chain.last().copied().unwrap_or_default();
            let input = [&previous.0[..], &device_id.0].concat();
            let digest = Digest(blake3::derive_key(REFUSAL_CHAIN_CONTEXT, &input));
            self.refusal_chain.push(digest);
            let count = self.refusal_chain.len() as u32;
            let extent = Extent::new(members.count(), Exclusion::Refused { count, digest });
            self.refusals.insert(device_id, (refusal, extent));
        } else if let Some((stored, _)) = self.refusals.get_mut(&device_id)
            && refusal.is_confirmed
            && !stored.is_confirmed
        {
            *stored = refusal;
        }
    }

    /// Returns the exclusion of the first `count` refused devices, if there are as many.
    fn find_exclusion(&self, count: u32) -> Option<Exclusion> {
        Some(match self.refusal_chain.get(..count as usize)?.last() {
            Some(&digest) => Exclusion::Refused { count, digest },
            None => Exclusion::None,
        })
    }

    fn has_verdict(&self, members: &MemberList, device_id: DeviceId) -> bool {
        members.find_index(device_id).is_some() || self.refusals.contains_key(&device_id)
    }
}

/// Whether `members` begins with the members of `watermark` and, if that is final, has no others.
pub fn matches_watermark(members: &MemberList, watermark: &Watermark) -> bool {
    let count = watermark.members.count;
    members.to_prefix_set(count) == Some(watermark.members)
        && (members.count() == count || !watermark.exclusion.is_final())
}
