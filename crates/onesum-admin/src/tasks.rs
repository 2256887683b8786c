//! An operator's connection to each created task. It has the commands of the first task's connection.

use std::collections::BTreeMap;

use onesum_protocol::{FIRST_TASK_NAME, TaskId, TaskPosition};
use onesum_state::StateError;
use onesum_state::catalogue::{CatalogueWriter, TaskRecord, find_record, open_task, read_records};
use onesum_state::ledger::{Head, LedgerTrust, TaskLedger};

use crate::error::{AdminError, Result};
use crate::{Admin, VerifiedLedger};

impl Admin {
    /// The name of the task that this connection is for.
    pub fn task_name(&self) -> &str {
        (self.record.as_ref()).map_or(FIRST_TASK_NAME, TaskRecord::name)
    }

    /// Whether this is a created task that has ended, so that the replicas may have deleted its ledger mark.
    pub(crate) fn has_ended(&self) -> bool {
        self.record.as_ref().is_some_and(|record| record.has_ended)
    }

    /// Like [`Self::has_ended`], by the record that the ledger has now.
    pub(crate) async fn has_ended_since_connection(&self) -> Result<bool> {
        let Some(held) = &self.record else {
            return Ok(false);
        };
        let records = read_records(self.get_ledger()).await?;
        Ok(records
            .get(&held.compute_id())
            .is_some_and(|record| record.has_ended))
    }

    /// Reads the head of each created task that has one. It skips a task whose records are damaged.
    pub(crate) async fn read_created_heads(&self) -> Result<Vec<Head>> {
        let mut heads = Vec::new();
        let records = read_records(self.get_ledger()).await?;
        for record in records.values().filter(|record| !record.is_first_task()) {
            let trust = record.derive_trust(&self.trust)?;
            let ledger = TaskLedger::new(self.dependencies.ledger.clone(), trust.task.id());
            match Head::read(&ledger, &LedgerTrust::new(trust)).await {
                Err(StateError::Ledger(error)) => return Err(error.into()),
                head => heads.extend(head.ok().flatten()),
            }
        }
        Ok(heads)
    }

    /// Whether a witness has halted a created task, which only a recovery continues.
    pub async fn has_halted_task(&self) -> Result<bool> {
        Ok((self.read_created_heads().await?.iter())
            .any(|head| head.rollback.is_some() && !head.has_ended()))
    }

    /// Connects to the task of `record`, and gives it its head if no aggregator has. `self` is the first task's.
    pub(crate) async fn connect_task(&self, record: &TaskRecord) -> Result<Self> {
        let trust = record.derive_trust(&self.trust)?;
        let task = Self {
            record: Some(record.clone()),
            ..Self::new(
                self.dependencies.for_task(&trust),
                trust,
                self.receipt_key.clone(),
            )
        };
        let head = open_task(task.get_ledger(), task.get_blobs(), &task.trust, record).await?;
        head.map(|_| task).ok_or(AdminError::LinkPending)
    }
}

impl VerifiedLedger<'_> {
    /// Runs `command` on the task with the id `name_or_id`, or else on the latest with that name. It must not have ended.
    pub async fn run_on_task<T, E: From<AdminError>>(
        &self,
        name_or_id: &str,
        command: impl AsyncFnOnce(&VerifiedLedger<'_>) -> Result<T, E>,
    ) -> Result<T, E> {
        if name_or_id == FIRST_TASK_NAME || name_or_id == self.get_task().id().to_string() {
            return command(self).await;
        }
        let records = read_records(self.admin.get_ledger())
            .await
            .map_err(AdminError::from)?;
        let record = match find_record(&records, name_or_id) {
            None => Err(AdminError::UnknownTask(name_or_id.into())),
            Some(record) if record.has_ended => Err(AdminError::TaskEnded(name_or_id.into())),
            Some(record) => Ok(record),
        };
        let task = self.admin.connect_task(record?).await?;
        command(&task.verify_ledger().await?).await
    }

    /// Returns the task with every version that the ledger's catalogue has of it.
    pub(crate) async fn read_versioned_task(&self) -> Result<onesum_protocol::Task> {
        let trust = self.marks.trust.get();
        let records = read_records(self.admin.get_ledger()).await?;
        Ok(match records.get(&trust.task.id()) {
            Some(record) => record.derive_trust(&trust)?.task,
            None => trust.task.clone(),
        })
    }

    /// Returns the position of every task, including those that have ended.
    pub async fn list_task_positions(&self) -> Result<BTreeMap<TaskId, TaskPosition>> {
        // The state is read after the records, so a recorded task that it lacks has ended.
        let records = read_records(self.admin.get_ledger()).await?;
        let state = self.marks.quorum.fetch_state().await?;
        let ended = records.iter().filter_map(|(&task_id, record)| {
            let position = TaskPosition {
                creation_index: record.latest_definition().created_task_count,
                round: record.last_round?,
                has_ended: true,
            };
            Some((task_id, position))
        });
        let mut positions = BTreeMap::from_iter(ended);
        positions.extend(state.state().tasks.iter().map(|(&task_id, task)| {
            let plan = task.plan.as_ref();
            let position = TaskPosition {
                creation_index: plan.map_or(0, |plan| plan.definition.created_task_count),
                round: task.next_round,
                has_ended: false,
            };
            (task_id, position)
        }));
        let mut heads = self.admin.read_created_heads().await?;
        heads.push(self.read_head().await?);
        for head in heads {
            let position = positions.get_mut(&head.trust.task.id());
            if let Some(position) = position.filter(|position| !position.has_ended) {
                position.round = position.round.max(head.open_round());
            }
        }
        Ok(positions)
    }

    /// Lists every created task that the ledger, the stores or the replicas have, and records what they lack.
    /// A task that a recovery has dropped together with its link is left out, since nothing verifies its rounds.
    pub(crate) async fn list_created_tasks(&self) -> Result<Vec<TaskRecord>> {
        let writer = CatalogueWriter {
            trust: &self.marks.trust,
            ledger: self.admin.get_ledger(),
            blobs: self.admin.get_blobs(),
            quorum: &self.marks.quorum,
        };
        let records = writer.synchronize_records().await?;
        let trust = self.marks.trust.get();
        Ok(Vec::from_iter(records.into_values().filter(|record| {
            !record.is_first_task() && record.derive_trust(&trust).is_ok()
        })))
    }
}
