//! A device's identity, the history that ties each of its updates to one round, its privacy budget and
//! its witnesses.

mod binding;
mod budget;
mod file;
mod generation;
mod history;
mod separation;
mod settlement;
mod witnesses;

use std::path::PathBuf;

use onesum_protocol::{Device, Outcome, Receipt, RoundNumber, Task, TaskId, Witness};
use parking_lot::Mutex;

pub use budget::{BudgetError, PrivacyBudget};
pub use file::{DeviceFile, WitnessFile};
pub use generation::TrainingToken;
pub use history::{Attempt, History};
pub use settlement::{
    AttemptStatus, Evidence, MAX_EVIDENCE_REQUEST_COUNT, MAX_SETTLEMENT_TIME, Settlement,
};
pub use witnesses::{MAX_WITNESS_COUNT, TaskView, WitnessUpdate, Witnesses};

use crate::witness::proves_outcome;
use crate::{ClientError, FileError};

/// Where a device's [`Witnesses`] live. Calls may block.
pub trait WitnessStore: Send + Sync + 'static {
    /// Returns the witness of `task`, as any process last recorded it.
    fn load_witness(&self, task: &Task) -> Result<Witness, ClientError>;

    /// See [`Witnesses::get_task_view`]. The default knows only the task's own witness, so it suits a device with one task.
    fn load_task_view(&self, task: &Task) -> Result<TaskView, ClientError> {
        let witness = self.load_witness(task)?;
        Ok(TaskView {
            latest_chain: witness.epochs.clone(),
            witness,
            is_name_reused: false,
        })
    }

    /// Applies [`Witnesses::update_witness`] atomically. The change is durable when this returns `Ok`.
    fn update_witness(&self, task: &Task, update: WitnessUpdate) -> Result<(), ClientError>;

    /// Applies [`Witnesses::update_witness_with_outcome`] and [`History::apply_outcome`]. The default ignores `outcome`.
    fn update_witness_with_outcome(
        &self,
        task: &Task,
        update: WitnessUpdate,
        _outcome: Option<&Outcome>,
    ) -> Result<(), ClientError> {
        self.update_witness(task, update)
    }

    /// See [`Witnesses::has_witnessed_outcome`]. The default knows only the present witness.
    fn has_witnessed_outcome(&self, task: &Task, round: RoundNumber) -> Result<bool, ClientError> {
        Ok(proves_outcome(&self.load_witness(task)?, task, round))
    }

    /// Like [`Self::has_witnessed_outcome`], for a task whose definition a recovery has lost. The default has none.
    fn has_witnessed_task_outcome(
        &self,
        _task_id: TaskId,
        _round: RoundNumber,
    ) -> Result<bool, ClientError> {
        Ok(false)
    }
}

/// Where a device's state lives. Calls may block.
pub trait DeviceStore: WitnessStore {
    /// The device's key and credential.
    fn device(&self) -> &Device;

    /// Returns every attempt recorded so far, by any process.
    fn load_history(&self) -> Result<History, ClientError>;

    /// Whether the device's [minimum separation](History::find_separation_conflict) admits `round`. The default has none.
    fn is_round_separated(&self, _task: &Task, _round: RoundNumber) -> Result<bool, ClientError> {
        Ok(true)
    }

    /// Applies [`History::push`] atomically. The attempt is durable when this returns `Ok`.
    fn record_attempt(&self, attempt: Attempt) -> Result<(), ClientError>;

    /// Applies [`History::apply_settlement`] atomically. With the default, no member list voids an attempt.
    fn record_settlement(&self, _settlement: &Settlement) -> Result<(), ClientError> {
        Ok(())
    }

    /// Returns [`Witnesses::get_last_receipt`], as any process last recorded it. The default has none, so
    /// its device confirms a service that has lost its receipt.
    fn load_last_receipt(&self, _task: &Task) -> Result<Option<Receipt>, ClientError> {
        Ok(None)
    }

    /// Applies [`Witnesses::record_receipt`] and [`History::apply_receipt`] atomically. The change is durable when this returns `Ok`.
    fn record_receipt(&self, _task: &Task, _receipt: &Receipt) -> Result<(), ClientError> {
        Ok(())
    }

    /// [`WitnessStore::update_witness`], then [`Self::record_attempt`]. A store may save both in one
    /// write, and neither after an error.
    fn record_upload(
        &self,
        task: &Task,
        update: WitnessUpdate,
        attempt: Attempt,
    ) -> Result<(), ClientError> {
        self.update_witness(task, update)?;
        self.record_attempt(attempt)
    }
}

/// A device whose history ends with the process, for simulations and tests. A real device that
/// forgot its history could put one update into two rounds.
#[derive(Debug)]
pub struct MemoryDevice {
    device: Device,
    history: Mutex<History>,
    witnesses: Mutex<Witnesses>,
}

impl MemoryDevice {
    /// Starts with an empty history.
    pub fn new(device: Device) -> Self {
        Self {
            device,
            history: Mutex::default(),
            witnesses: Mutex::default(),
        }
    }
}

impl WitnessStore for MemoryDevice {
    fn has_witnessed_task_outcome(
        &self,
        task_id: TaskId,
        round: RoundNumber,
    ) -> Result<bool, ClientError> {
        Ok(self
            .witnesses
            .lock()
            .has_witnessed_task_outcome(task_id, round))
    }

    fn has_witnessed_outcome(&self, task: &Task, round: RoundNumber) -> Result<bool, ClientError> {
        Ok(self.witnesses.lock().has_witnessed_outcome(task, round))
    }

    fn load_witness(&self, task: &Task) -> Result<Witness, ClientError> {
        Ok(self.witnesses.lock().get_witness(task))
    }

    fn load_task_view(&self, task: &Task) -> Result<TaskView, ClientError> {
        Ok(self.witnesses.lock().get_task_view(task))
    }

    fn update_witness(&self, task: &Task, update: WitnessUpdate) -> Result<(), ClientError> {
        self.update_witness_with_outcome(task, update, None)
    }

    fn update_witness_with_outcome(
        &self,
        task: &Task,
        update: WitnessUpdate,
        outcome: Option<&Outcome>,
    ) -> Result<(), ClientError> {
        (self.witnesses.lock()).update_witness_with_outcome(task, update, outcome)?;
        if let Some(outcome) = outcome {
            self.history.lock().apply_outcome(outcome);
        }
        Ok(())
    }
}

impl DeviceStore for MemoryDevice {
    fn device(&self) -> &Device {
        &self.device
    }

    fn load_history(&self) -> Result<History, ClientError> {
        Ok(self.history.lock().clone())
    }

    fn record_attempt(&self, attempt: Attempt) -> Result<(), ClientError> {
        self.history.lock().push(attempt)
    }

    fn record_settlement(&self, settlement: &Settlement) -> Result<(), ClientError> {
        self.history.lock().apply_settlement(settlement);
        Ok(())
    }

    fn load_last_receipt(&self, task: &Task) -> Result<Option<Receipt>, ClientError> {
        Ok(self.witnesses.lock().get_last_receipt(task))
    }

    fn record_receipt(&self, task: &Task, receipt: &Receipt) -> Result<(), ClientError> {
        self.witnesses.lock().record_receipt(task, receipt);
        self.history.lock().apply_receipt(&receipt.statement);
        Ok(())
    }
}

/// Why a device file is unusable.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum DeviceError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("{} has a key but no credential; enrol its public key and install the credential", .0.display())]
    NotEnrolled(PathBuf),
    #[error("the credential is for another key than the one in {}", .0.display())]
    KeyMismatch(PathBuf),
    #[error("{} was replaced by another device's file while it was in use", .0.display())]
    Replaced(PathBuf),
}
