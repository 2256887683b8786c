//! A device's witness for each task that it takes part in.

use onesum_protocol::api::{decode_base64, encode_base64};
use onesum_protocol::{Digest, RoundNumber, Task, Witness};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::RollbackError;
use crate::witness::proves_outcome;

/// A witness takes 1.2 kB, and 0.7 kB more for each of up to 64 epochs, so all take at most 1.6 MB.
pub const MAX_WITNESS_COUNT: usize = 32;

/// Changes a witness, or refuses to. It may run under a lock.
pub type WitnessUpdate<'a> = &'a dyn Fn(&mut Witness) -> Result<(), RollbackError>;

/// The witnesses of the [`MAX_WITNESS_COUNT`] tasks that changed last, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Witnesses(Vec<TaskWitness>);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TaskWitness {
    /// The digest of epoch 0.
    task_digest: Digest,
    #[serde(
        serialize_with = "serialize_witness",
        deserialize_with = "deserialize_witness"
    )]
    witness: Witness,
    /// The task digest and the last witnessed round of each earlier epoch that had a witnessed outcome.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    ended_epochs: Vec<(Digest, RoundNumber)>,
}

impl Witnesses {
    /// Returns the witness of `task`, which is empty at first.
    pub fn get_witness(&self, task: &Task) -> Witness {
        let entry = self.find_entry(task);
        entry.map(|entry| entry.witness.clone()).unwrap_or_default()
    }

    /// Whether the device has witnessed the outcome of `round`, or a later one of that round's epoch.
    pub fn has_witnessed_outcome(&self, task: &Task, round: RoundNumber) -> bool {
        let epoch_digest = task.for_round(round).digest();
        self.find_entry(task).is_some_and(|entry| {
            proves_outcome(&entry.witness, task, round)
                || (entry.ended_epochs.iter())
                    .any(|&(digest, last_round)| digest == epoch_digest && round <= last_round)
        })
    }

    pub(super) fn has_ended_epochs(&self) -> bool {
        self.0.iter().any(|entry| !entry.ended_epochs.is_empty())
    }

    fn find_entry(&self, task: &Task) -> Option<&TaskWitness> {
        (self.0.iter()).find(|entry| entry.task_digest == task.root().digest())
    }

    /// Applies `update` to the witness of `task`, and returns whether it changed. After an error it
    /// has not.
    pub fn update_witness(
        &mut self,
        task: &Task,
        update: WitnessUpdate,
    ) -> Result<bool, RollbackError> {
        let (task_digest, old_witness) = (task.root().digest(), self.get_witness(task));
        let mut witness = old_witness.clone();
        update(&mut witness)?;
        if witness == old_witness {
            return Ok(false);
        }
        let mut ended_epochs =
            (self.find_entry(task)).map_or_else(Vec::new, |entry| entry.ended_epochs.clone());
        let get_descriptor =
            |witness: &Witness| Some(witness.outcome.as_ref()?.statement.descriptor);
        if let Some(old) = get_descriptor(&old_witness)
            && get_descriptor(&witness).is_none_or(|new| new.task_digest != old.task_digest)
        {
            ended_epochs.push((old.task_digest, old.round));
        }
        self.0.retain(|entry| entry.task_digest != task_digest);
        self.0.push(TaskWitness {
            task_digest,
            witness,
            ended_epochs,
        });
        (self.0).drain(..self.0.len().saturating_sub(MAX_WITNESS_COUNT));
        Ok(true)
    }
}

fn serialize_witness<S: Serializer>(witness: &Witness, serializer: S) -> Result<S::Ok, S::Error> {
    encode_base64(witness).serialize(serializer)
}

fn deserialize_witness<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Witness, D::Error> {
    decode_base64(String::deserialize(deserializer)?).map_err(D::Error::custom)
}
