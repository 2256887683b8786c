//! Turns snapshots and commits into the view's head and logs, and refuses any that would undo a write,
//! or whose rounds have an unknown spec.

use std::collections::BTreeMap;
use std::sync::Arc;

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, RoundNumber};
use onesum_storage::{Change, Commit, Record, StoreSet};
use tokio::time::Instant;

use super::head::Head;
use super::keys::{self, RoundKey};
use super::links::LedgerTrust;
use super::view::LedgerView;
use crate::error::{Result, StateError};

/// After an error, only [`Self::apply_snapshot`] may be called.
pub(crate) struct Mirror<'a> {
    trust: &'a LedgerTrust,
    stores: &'a StoreSet,
    view: &'a LedgerView,
    /// The key of the task's record, which has its specs. It is in `head_records`.
    catalogue_key: String,
    head_records: BTreeMap<String, Record>,
}

impl<'a> Mirror<'a> {
    pub fn new(trust: &'a LedgerTrust, stores: &'a StoreSet, view: &'a LedgerView) -> Self {
        Self {
            trust,
            stores,
            view,
            catalogue_key: keys::build_catalogue_key(trust.root().id()),
            head_records: BTreeMap::new(),
        }
    }

    /// Lists the prefixes of the records that a snapshot must have.
    pub(crate) fn list_prefixes(&self) -> [&str; 3] {
        [keys::HEAD_PREFIX, &self.catalogue_key, keys::ROUND_PREFIX]
    }

    /// Takes the `records` of a read that began at `read_at`. Returns `false` if the ledger is empty.
    pub(crate) fn apply_snapshot(
        &mut self,
        records: Vec<Record>,
        read_at: Instant,
    ) -> Result<bool> {
        let (head_records, mut round_records): (Vec<_>, Vec<_>) =
            (records.into_iter()).partition(|record| self.is_head_key(&record.key));
        self.head_records = (head_records.into_iter())
            .map(|record| (record.key.clone(), record))
            .collect();
        let Some(head) = self.decode_head(read_at)? else {
            return Ok(false);
        };
        round_records.sort_unstable_by_key(|record| record.version);
        for log in self.view.list_logs_from(head.pending_round()) {
            let prefix = keys::build_log_prefix(log.round());
            let stored = (round_records.iter()).filter(|record| record.key.starts_with(&prefix));
            if !log.is_prefix_of(stored) {
                return Err(StateError::LedgerRewound);
            }
        }
        for record in round_records {
            self.put_round_record(head.pending_round(), record)?;
        }
        self.view.publish_head(head);
        Ok(true)
    }

    /// Takes the commit after the last snapshot or commit.
    pub(crate) async fn apply_commit(&mut self, commit: Commit) -> Result<()> {
        let previous = self.view.wait_for(|_| true).await;
        let version = commit.position.version;
        let (mut has_head_changed, mut round_changes) = (false, Vec::new());
        for Change { key, value } in commit.changes {
            let record = value.map(|value| Record {
                key: key.clone(),
                value,
                version,
            });
            if self.is_head_key(&key) {
                has_head_changed = true;
                match record {
                    Some(record) => self.head_records.insert(key, record),
                    None => self.head_records.remove(&key),
                };
            } else if let Some((round, kind)) = keys::parse_round_key(&key) {
                // The announcer waits for a new head before it reads an announcement again.
                has_head_changed |= kind == RoundKey::Announcement;
                round_changes.push((round, kind, record));
            }
        }
        let head = match has_head_changed {
            true => self.decode_head(previous.read_at)?,
            false => None,
        };
        let pending_round = head.as_ref().unwrap_or(&previous).pending_round();
        for (round, kind, record) in round_changes {
            match record {
                Some(record) => self.put_round_record(pending_round, record)?,
                // Only a round's outcome deletes its log.
                None if kind == RoundKey::Log && round >= pending_round => {
                    return Err(StateError::LedgerRewound);
                }
                None => {}
            }
        }
        if let Some(head) = head {
            self.view.publish_head(head);
        }
        Ok(())
    }

    fn is_head_key(&self, key: &str) -> bool {
        key.starts_with(keys::HEAD_PREFIX) || key == self.catalogue_key
    }

    /// Returns `None` only if the view has no head either. The stores follow the head's map.
    fn decode_head(&self, read_at: Instant) -> Result<Option<Head>> {
        let records: Vec<_> = self.head_records.values().collect();
        let head = Head::decode(self.trust, &records, read_at)?;
        let is_rewound =
            |previous: Arc<Head>| head.as_ref().is_none_or(|head| head.is_behind(&previous));
        if self.view.head().is_some_and(is_rewound) {
            return Err(StateError::LedgerRewound);
        }
        head.iter().try_for_each(|head| self.check_specs(head))?;
        if let Some(head) = &head
            && self.stores.get_map().as_ref() != Some(&head.map.value)
        {
            self.stores.apply_map(&head.map.value)?;
        }
        Ok(head)
    }

    /// Fails once a round of `head` has been described with a spec that the view's process was not built for.
    /// A round's `max_clients` decides which of its batches are void, so no record of it may be applied.
    ///
    /// A round is described by an outcome, seven rounds before it opens. A restart for its spec thus interrupts
    /// no finalization and few uploads.
    fn check_specs(&self, head: &Head) -> Result<()> {
        let (held, recorded) = (
            self.trust.file().task.versions(),
            head.trust.task.versions(),
        );
        let shared_count = (held.iter().zip(recorded))
            .take_while(|(a, b)| a == b)
            .count();
        let last_described = head.pending_round().advance_by(DESCRIPTOR_LOOKAHEAD - 1);
        let is_outdated = (held[shared_count..].iter().chain(&recorded[shared_count..]))
            .any(|version| version.first_round <= last_described.max(head.open_round()));
        match is_outdated {
            true => Err(StateError::Reshaped(recorded.to_vec())),
            false => Ok(()),
        }
    }

    fn put_round_record(&self, pending_round: RoundNumber, record: Record) -> Result<()> {
        match keys::parse_round_key(&record.key).filter(|(round, _)| *round >= pending_round) {
            Some((round, RoundKey::Log)) => self.view.get_or_create_log(round).apply(record)?,
            Some((round, RoundKey::Coverage)) => {
                self.view.get_or_create_log(round).apply_coverage(&record)?
            }
            Some((_, RoundKey::Announcement)) | None => {}
        }
        Ok(())
    }
}
