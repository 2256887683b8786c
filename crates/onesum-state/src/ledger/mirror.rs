//! Turns snapshots and commits into the view's head and logs, and refuses any that would undo a write.

use std::collections::BTreeMap;
use std::sync::Arc;

use onesum_protocol::RoundNumber;
use onesum_storage::{Change, Commit, Record, StoreSet};
use tokio::time::Instant;

use super::head::Head;
use super::keys::{self, RoundKey};
use super::links::LedgerTrust;
use super::view::LedgerView;
use crate::error::{Result, StateError};

/// The records that a [`Mirror`] needs.
pub(crate) const MIRRORED_PREFIXES: [&str; 2] = [keys::HEAD_PREFIX, keys::ROUND_PREFIX];

/// After an error, only [`Self::apply_snapshot`] may be called.
pub(crate) struct Mirror<'a> {
    trust: &'a LedgerTrust,
    stores: &'a StoreSet,
    view: &'a LedgerView,
    head_records: BTreeMap<String, Record>,
}

impl<'a> Mirror<'a> {
    pub fn new(trust: &'a LedgerTrust, stores: &'a StoreSet, view: &'a LedgerView) -> Self {
        Self {
            trust,
            stores,
            view,
            head_records: BTreeMap::new(),
        }
    }

    /// Takes the `records` of a read that began at `read_at`. Returns `false` if the ledger is empty.
    pub(crate) fn apply_snapshot(
        &mut self,
        records: Vec<Record>,
        read_at: Instant,
    ) -> Result<bool> {
        let (head_records, mut round_records): (Vec<_>, Vec<_>) =
            (records.into_iter()).partition(|record| record.key.starts_with(keys::HEAD_PREFIX));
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
            if key.starts_with(keys::HEAD_PREFIX) {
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

    /// Returns `None` only if the view has no head either. The stores follow the head's map.
    fn decode_head(&self, read_at: Instant) -> Result<Option<Head>> {
        let records: Vec<_> = self.head_records.values().collect();
        let head = Head::decode(self.trust, &records, read_at)?;
        let is_rewound =
            |previous: Arc<Head>| head.as_ref().is_none_or(|head| head.is_behind(&previous));
        if self.view.head().is_some_and(is_rewound) {
            return Err(StateError::LedgerRewound);
        }
        if let Some(head) = &head
            && self.stores.get_map().as_ref() != Some(&head.map.value)
        {
            self.stores.apply_map(&head.map.value)?;
        }
        Ok(head)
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
