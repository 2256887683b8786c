//! A device's witness for each task that it takes part in.

use onesum_protocol::api::{decode_base64, encode_base64};
use onesum_protocol::{
    Digest, Document, Outcome, Receipt, ReceiptStatement, RoundNumber, Task, Witness,
};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::RollbackError;
use crate::witness::{is_in_chain, proves_outcome};

/// A witness takes 1.5 kB, and up to 2 kB more for each link.
pub const MAX_WITNESS_COUNT: usize = 32;

/// Changes a witness, or refuses to. It may run under a lock.
pub type WitnessUpdate<'a> = &'a dyn Fn(&mut Witness) -> Result<(), RollbackError>;

/// The witnesses of the [`MAX_WITNESS_COUNT`] tasks that changed last, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Witnesses(Vec<TaskWitness>);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TaskWitness {
    /// The task's id.
    task_digest: Digest,
    #[serde(
        serialize_with = "serialize_document",
        deserialize_with = "deserialize_document"
    )]
    witness: Witness,
    /// The epoch digest and the last witnessed round of each earlier epoch that had a witnessed outcome.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    ended_epochs: Vec<(Digest, RoundNumber)>,
    /// Device files before version 6 did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_receipt: Option<StoredReceipt>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct StoredReceipt(
    #[serde(
        serialize_with = "serialize_document",
        deserialize_with = "deserialize_document"
    )]
    Receipt,
);

impl Witnesses {
    /// Returns the witness of `task`, which is empty at first.
    pub fn get_witness(&self, task: &Task) -> Witness {
        let entry = self.find_entry(task);
        entry.map(|entry| entry.witness.clone()).unwrap_or_default()
    }

    /// Whether the device has witnessed the outcome of `round`, or a later one of that round's epoch.
    pub fn has_witnessed_outcome(&self, task: &Task, round: RoundNumber) -> bool {
        let epoch_digest = task.for_round(round).epoch_digest();
        self.find_entry(task).is_some_and(|entry| {
            proves_outcome(&entry.witness, task, round)
                || (entry.ended_epochs.iter())
                    .any(|&(digest, last_round)| digest == epoch_digest && round <= last_round)
        })
    }

    /// Returns the receipt of the latest round of `task` that the device has one of.
    pub fn get_last_receipt(&self, task: &Task) -> Option<Receipt> {
        Some(self.find_entry(task)?.last_receipt.clone()?.0)
    }

    /// Keeps the verified `receipt` if it is of the epoch `task` and the first of the latest round. Returns
    /// whether it was.
    pub fn record_receipt(&mut self, task: &Task, receipt: &Receipt) -> bool {
        let get_rank = |receipt: &Receipt| {
            let ReceiptStatement {
                task_digest, round, ..
            } = receipt.statement;
            (task_digest == task.digest() && round >= task.parameters().first_round)
                .then_some(round)
        };
        if get_rank(receipt) <= self.get_last_receipt(task).as_ref().and_then(get_rank)
            || Some(receipt.statement.round) < self.get_witness(task).epochs.find_first_round()
        {
            return false;
        }
        let entry = self.find_entry(task);
        self.replace_entry(TaskWitness {
            task_digest: task.id().0,
            witness: self.get_witness(task),
            ended_epochs: entry.map_or_else(Vec::new, |entry| entry.ended_epochs.clone()),
            last_receipt: Some(StoredReceipt(receipt.clone())),
        });
        true
    }

    fn find_entry(&self, task: &Task) -> Option<&TaskWitness> {
        (self.0.iter()).find(|entry| entry.task_digest == task.id().0)
    }

    /// Applies `update` to the witness of `task`, and returns whether it changed. After an error it
    /// has not.
    pub fn update_witness(
        &mut self,
        task: &Task,
        update: WitnessUpdate,
    ) -> Result<bool, RollbackError> {
        self.update_witness_with_outcome(task, update, None)
    }

    /// Like [`Self::update_witness`]. It also records that the round of the verified `outcome` has one, which
    /// the witness cannot hold once that round's epoch has ended.
    pub fn update_witness_with_outcome(
        &mut self,
        task: &Task,
        update: WitnessUpdate,
        outcome: Option<&Outcome>,
    ) -> Result<bool, RollbackError> {
        let (task_digest, old_witness) = (task.id().0, self.get_witness(task));
        let mut witness = old_witness.clone();
        update(&mut witness)?;
        let mut ended_epochs =
            (self.find_entry(task)).map_or_else(Vec::new, |entry| entry.ended_epochs.clone());
        let locate = |outcome: &Outcome| {
            (
                task.for_round(outcome.round()).epoch_digest(),
                outcome.round(),
            )
        };
        let locate_held = |witness: &Witness| {
            let held = (witness.outcome.as_ref()).filter(|held| is_in_chain(held, task))?;
            Some(locate(&held.statement))
        };
        let (held, mut has_changed) = (locate_held(&witness), witness != old_witness);
        for (epoch_digest, round) in [locate_held(&old_witness), outcome.map(locate)]
            .into_iter()
            .flatten()
        {
            if !(held.iter().chain(&ended_epochs))
                .any(|&(digest, last_round)| digest == epoch_digest && round <= last_round)
            {
                ended_epochs.retain(|&(digest, _)| digest != epoch_digest);
                ended_epochs.push((epoch_digest, round));
                has_changed = true;
            }
        }
        if !has_changed {
            return Ok(false);
        }
        self.replace_entry(TaskWitness {
            task_digest,
            witness,
            ended_epochs,
            last_receipt: self.get_last_receipt(task).map(StoredReceipt),
        });
        Ok(true)
    }

    fn replace_entry(&mut self, entry: TaskWitness) {
        self.0.retain(|old| old.task_digest != entry.task_digest);
        self.0.push(entry);
        (self.0).drain(..self.0.len().saturating_sub(MAX_WITNESS_COUNT));
    }
}

fn serialize_document<S: Serializer>(
    document: &impl Document,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    encode_base64(document).serialize(serializer)
}

fn deserialize_document<'de, T: Document, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    decode_base64(String::deserialize(deserializer)?).map_err(D::Error::custom)
}
