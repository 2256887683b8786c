//! One snapshot of the records under `head/`, and the transactions that are conditional on it.

use std::collections::BTreeMap;

use onesum_protocol::{Certificate, Digest, Document, Hashable, Outcome, RoundNumber};
use onesum_storage::{Ledger, Record, Transaction, Version};
use tokio::time::Instant;

use super::records::Schedule;
use super::{Clock, DeadlineConfirmation, Versioned, keys};
use crate::AggregatorError;
use crate::error::Result;

#[derive(Clone, Debug)]
pub(crate) struct Head {
    pub schedule: Versioned<Schedule>,
    pub clock: Versioned<Clock>,
    pub last_outcome: Option<Versioned<Certificate<Outcome>>>,
    pub revocations_version: Option<Version>,
    /// The nodes that have recently taken uploads, by key.
    pub confirmations: BTreeMap<String, DeadlineConfirmation>,
    /// When the read began. The snapshot holds every write that had finished by then.
    pub read_at: Instant,
}

impl Head {
    /// Reads the head of the ledger of `task_digest`, or `None` if the ledger is empty.
    pub async fn read(ledger: &dyn Ledger, task_digest: Digest) -> Result<Option<Self>> {
        let read_at = Instant::now();
        let records = ledger.scan(keys::HEAD_PREFIX, "").await?;
        let find =
            |key: &str| -> Option<&Record> { records.iter().find(|record| record.key == key) };
        let Some((schedule, clock)) = find(keys::SCHEDULE).zip(find(keys::CLOCK)) else {
            return Ok(None);
        };
        let schedule = Versioned::<Schedule>::decode(schedule)?;
        if schedule.value.task_digest != task_digest {
            return Err(AggregatorError::WrongTask {
                ledger: schedule.value.task_digest,
                trust: task_digest,
            });
        }
        let confirmations = (records.iter())
            .filter(|record| record.key.starts_with(keys::CONFIRMATION_PREFIX))
            .map(|record| Ok((record.key.clone(), Versioned::decode(record)?.value)));
        Ok(Some(Self {
            confirmations: confirmations.collect::<Result<_>>()?,
            schedule,
            clock: Versioned::decode(clock)?,
            last_outcome: find(keys::OUTCOME).map(Versioned::decode).transpose()?,
            revocations_version: find(keys::REVOCATIONS).map(|record| record.version),
            read_at,
        }))
    }

    /// Builds the transaction that opens the first round in an empty ledger.
    pub fn build_initialization(task_digest: Digest, clock: Clock) -> Transaction {
        let schedule = Schedule {
            task_digest,
            open_round: RoundNumber::FIRST,
            first_intact_round: RoundNumber::FIRST,
        };
        put_schedule(
            Transaction::new().require_absent(keys::SCHEDULE),
            schedule,
            clock,
        )
    }

    /// Returns the member count of the latest outcome, or 0 before the first.
    pub fn count_last_members(&self) -> u32 {
        (self.last_certificate()).map_or(0, |last| last.statement.members.count)
    }

    pub fn open_round(&self) -> RoundNumber {
        self.schedule.value.open_round
    }

    pub fn last_certificate(&self) -> Option<&Certificate<Outcome>> {
        self.last_outcome.as_ref().map(|outcome| &outcome.value)
    }

    /// The first round without an outcome.
    pub fn pending_round(&self) -> RoundNumber {
        self.last_certificate()
            .map_or(RoundNumber::FIRST, |last| last.statement.round().next())
    }

    /// Whether this snapshot lacks a write that `other` holds. Versions alone do not show that,
    /// because a restore of etcd can raise its revision.
    pub fn is_behind(&self, other: &Self) -> bool {
        let get_progress = |head: &Self| (head.open_round(), head.clock.value.tick_count);
        self.clock.version < other.clock.version
            || get_progress(self) < get_progress(other)
            || self.pending_round() < other.pending_round()
    }

    /// The `previous_digest` of the pending round's outcome.
    pub fn compute_chain_digest(&self) -> Digest {
        self.last_certificate()
            .map_or_else(Digest::default, |last| last.statement.digest())
    }

    /// Starts a transaction that applies only while the open round is still open.
    pub fn require_open_round(&self) -> Transaction {
        Transaction::new().require_version(keys::SCHEDULE, self.schedule.version)
    }

    /// Starts a transaction that applies only while the pending round has no outcome. A late write
    /// therefore never recreates a key of a finished round.
    pub fn require_pending_round(&self) -> Transaction {
        match &self.last_outcome {
            Some(outcome) => Transaction::new().require_version(keys::OUTCOME, outcome.version),
            None => Transaction::new().require_absent(keys::OUTCOME),
        }
    }

    /// Builds the transaction that closes every round before `open_round`. This one write is the
    /// deadline: it makes every later batch of those rounds fail.
    pub fn build_close(&self, open_round: RoundNumber, clock: Clock) -> Transaction {
        put_schedule(
            self.require_open_round(),
            Schedule {
                open_round,
                ..self.schedule.value
            },
            clock,
        )
    }

    /// Like [`Self::build_close`], for rounds whose records a restored ledger may have lost.
    pub fn build_recovery(&self, open_round: RoundNumber, clock: Clock) -> Transaction {
        let schedule = Schedule {
            open_round,
            first_intact_round: open_round,
            ..self.schedule.value
        };
        put_schedule(self.require_open_round(), schedule, clock)
    }
}

fn put_schedule(transaction: Transaction, schedule: Schedule, clock: Clock) -> Transaction {
    transaction
        .put(keys::SCHEDULE, schedule.to_bytes())
        .put(keys::CLOCK, clock.to_bytes())
}
