//! The ledger of release 0.5.0. This release decodes each of its records, so only the schedules' versions change.

use onesum_protocol::{Document, EpochChain};
use onesum_quorum::CertifiedState;
use onesum_state::ledger::{LinkRecord, Schedule, Versioned, keys};
use onesum_state::recovery::read_log_state;
use onesum_storage::{CommitStatus, Ledger, Record, Transaction, Version};

use crate::error::{ConversionError, Result};

/// What a migration needs of a ledger that release 0.5.0 or this one wrote.
#[derive(Debug)]
pub struct LedgerOf0_5 {
    /// The links that the ledger has.
    pub chain: EpochChain,
    /// The latest state of the replicas' log that the ledger has. It is not verified.
    pub log_state: Option<CertifiedState>,
    /// Whether a genesis, a recovery or a roster change is unfinished.
    pub has_pending_link: bool,
    /// Whether any task waits for a recovery.
    pub is_halted: bool,
    /// The schedules that have the earlier version. That of the first task is last.
    schedules: Vec<Record>,
    clock_version: Option<Version>,
}

impl LedgerOf0_5 {
    /// Returns `None` if the ledger is empty, or of a release before 0.5.0.
    pub async fn read(ledger: &dyn Ledger) -> Result<Option<Self>> {
        let version = (ledger.get(keys::SCHEDULE).await?).and_then(|one| find_version(&one));
        if !version.is_some_and(|one| (Schedule::VERSION_OF_0_5..=Schedule::VERSION).contains(&one))
        {
            return Ok(None);
        }
        let records = ledger.scan("", "").await?;
        let find_record = |key: &str| records.iter().find(|record| record.key == key);
        // A created task's keys have a prefix.
        let select_in_each_task =
            |key| (records.iter()).filter(move |record: &&Record| record.key.ends_with(key));
        let Some(links) = find_record(keys::LINKS) else {
            return Ok(None);
        };
        let links = Versioned::<LinkRecord>::decode(links)?.value;
        let mut schedules = Vec::from_iter(select_in_each_task(keys::SCHEDULE).cloned());
        schedules.retain(|record| find_version(record) == Some(Schedule::VERSION_OF_0_5));
        schedules.sort_by_key(|record| record.key == keys::SCHEDULE);
        Ok(Some(Self {
            has_pending_link: links.has_pending_link(),
            chain: links.chain,
            log_state: read_log_state(ledger).await?.map(|record| record.value),
            is_halted: select_in_each_task(keys::ROLLBACK).next().is_some(),
            schedules,
            clock_version: find_record(keys::CLOCK).map(|record| record.version),
        }))
    }

    /// Whether this release can use the ledger, and release 0.5.0 cannot.
    pub fn is_migrated(&self) -> bool {
        self.schedules.is_empty()
    }

    /// Whether an aggregator wrote the first task's clock since this was read.
    pub async fn has_clock_changed(&self, ledger: &dyn Ledger) -> Result<bool> {
        Ok(ledger.get(keys::CLOCK).await?.map(|record| record.version) != self.clock_version)
    }

    /// Gives each task to this release. The first is last, so no aggregator of this release runs before the end.
    pub async fn migrate_ledger(&self, ledger: &dyn Ledger) -> Result<()> {
        for record in &self.schedules {
            let mut value = record.value.to_vec();
            value[Schedule::MAGIC.len()] = Schedule::VERSION;
            let change = (Transaction::new().require_version(&record.key, record.version))
                .put(&record.key, value);
            if ledger.commit(change).await? == CommitStatus::Conflict {
                return Err(ConversionError::LedgerInUse);
            }
        }
        Ok(())
    }
}

fn find_version(schedule: &Record) -> Option<u8> {
    (schedule.value.strip_prefix(&Schedule::MAGIC)?.first()).copied()
}
