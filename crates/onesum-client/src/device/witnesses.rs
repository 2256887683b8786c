//! A device's witness for each task that it takes part in.

use onesum_protocol::api::{decode_base64, encode_base64};
use onesum_protocol::{Digest, Task, Witness};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::RollbackError;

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
}

impl Witnesses {
    /// Returns the witness of `task`, which is empty at first.
    pub fn get_witness(&self, task: &Task) -> Witness {
        let entry = (self.0.iter()).find(|entry| entry.task_digest == task.root().digest());
        entry.map(|entry| entry.witness.clone()).unwrap_or_default()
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
        self.0.retain(|entry| entry.task_digest != task_digest);
        self.0.push(TaskWitness {
            task_digest,
            witness,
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
