//! A device's witness for each task that it takes part in.

use onesum_protocol::api::{decode_base64, encode_base64};
use onesum_protocol::{
    Digest, Document, EpochChain, EpochError, Hashable, MAX_TASK_COUNT, Outcome,
    ROUNDS_PER_RECOVERY, Receipt, ReceiptStatement, RoundNumber, Task, TaskId, Witness,
    get_round_range,
};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::RollbackError;
use crate::witness::{is_in_chain, proves_outcome};

/// Every task of a deployment, and as many that have ended. A witness takes about 3 kB without its chain.
pub const MAX_WITNESS_COUNT: usize = 2 * MAX_TASK_COUNT;

/// Changes a witness, or refuses to. It may run under a lock.
pub type WitnessUpdate<'a> = &'a dyn Fn(&mut Witness) -> Result<(), RollbackError>;

/// What a device's witnesses say about one task.
#[derive(Clone, Debug, Default)]
pub struct TaskView {
    /// The task's own witness.
    pub witness: Witness,
    /// The latest chain that the device has verified in any task of the deployment.
    pub latest_chain: EpochChain,
    /// Whether the device has seen a certificate of a later task with the same name. This one has then ended.
    pub is_name_reused: bool,
}

/// The witnesses of the [`MAX_WITNESS_COUNT`] tasks that changed last, oldest first.
#[derive(Clone, Debug, Default)]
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
    /// Only in a file: the index of an earlier entry that has this one's chain, which `witness` then omits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    chain_index: Option<usize>,
    /// The name and the `created_task_count` of a created task, once the witness has had a certificate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin: Option<(String, u64)>,
    /// The epoch digest and the last witnessed round of each earlier epoch that had a witnessed outcome.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    ended_epochs: Vec<(Digest, RoundNumber)>,
    /// Device files before version 6 did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_receipt: Option<StoredReceipt>,
}

impl TaskWitness {
    fn belongs_to(&self, deployment_id: Digest) -> bool {
        let genesis = self.witness.epochs.links().first();
        genesis.is_some_and(|signed| signed.link.proposal.roster.deployment_id == deployment_id)
    }

    /// Whether the entry has a certificate of a task that took the name of `task`.
    ///
    /// A recovery from a backup can lose a task, revive its predecessor and lower `created_task_count`. So tasks are
    /// ordered by the latest recovery under which they are known to exist, and only then by that count.
    fn succeeds_task(&self, task: &Task, latest_chain: &EpochChain) -> bool {
        let (Some(own), Some((name, count))) = (task.definition(), &self.origin) else {
            return false;
        };
        if *name != own.spec.name || self.task_digest == task.id().0 {
            return false;
        }
        let own_recovery_count = (task.links().iter().chain(latest_chain.links()))
            .map(|signed| &signed.link)
            .filter(|link| {
                link.find_boundary(task.id()).is_some() || link.digest() == own.link_digest
            })
            .map(|link| link.proposal.recovery_count)
            .max();
        // An unknown link is later than every certificate of the device, or has none that the device accepts.
        own_recovery_count.is_some_and(|recovery_count| {
            let (rounds, round) = (get_round_range(recovery_count), self.find_last_round());
            round > *rounds.end() || (round >= *rounds.start() && *count > own.created_task_count)
        })
    }

    /// Returns the latest round of which the device has had a certificate or a receipt.
    fn find_last_round(&self) -> RoundNumber {
        let rounds = [
            (self.witness.outcome.as_ref()).map(|held| held.statement.round()),
            (self.witness.descriptor.as_ref()).map(|held| held.statement.round),
            (self.last_receipt.as_ref()).map(|held| held.0.statement.round),
        ];
        (rounds.into_iter().flatten())
            .chain(self.ended_epochs.iter().map(|&(_, round)| round))
            .fold(RoundNumber::FIRST, Ord::max)
    }

    /// Whether the entry is of a created task that may not exist, and holds nothing but a chain.
    fn is_unproven(&self, deployment_id: Digest) -> bool {
        self.belongs_to(deployment_id)
            && self.task_digest != deployment_id
            && self.origin.is_none()
            && self.last_receipt.is_none()
    }
}

impl Serialize for Witnesses {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().enumerate().map(|(index, entry)| {
            let (mut stored, chain) = (entry.clone(), &entry.witness.epochs);
            stored.chain_index =
                (self.0[..index].iter()).position(|earlier| earlier.witness.epochs == *chain);
            if stored.chain_index.is_some() {
                stored.witness.epochs = EpochChain::default();
            }
            stored
        }))
    }
}

impl<'de> Deserialize<'de> for Witnesses {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut entries = Vec::<TaskWitness>::deserialize(deserializer)?;
        if entries.len() > MAX_WITNESS_COUNT {
            return Err(D::Error::custom(format!(
                "it has over {MAX_WITNESS_COUNT} witnesses"
            )));
        }
        for index in 0..entries.len() {
            if let Some(chain_index) = entries[index].chain_index.take() {
                let earlier = (entries[..index].get(chain_index)).ok_or_else(|| {
                    D::Error::custom(format!(
                        "the chain_index of witness {index} names no earlier one"
                    ))
                })?;
                entries[index].witness.epochs = earlier.witness.epochs.clone();
            }
        }
        Ok(Self(entries))
    }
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

    /// Returns the witness of `task`, with what those of its deployment's other tasks add.
    pub fn get_task_view(&self, task: &Task) -> TaskView {
        let witness = self.get_witness(task);
        let siblings = (self.0.iter()).filter(|entry| entry.belongs_to(task.deployment_id()));
        let chains = siblings.clone().map(|entry| &entry.witness.epochs);
        let latest_chain = chains
            .chain([&witness.epochs])
            .max_by_key(|chain| chain.rank())
            .cloned()
            .unwrap_or_default();
        TaskView {
            is_name_reused: siblings
                .into_iter()
                .any(|entry| entry.succeeds_task(task, &latest_chain)),
            latest_chain,
            witness,
        }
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

    /// Like [`Self::has_witnessed_outcome`], for a task of which only the id is known.
    pub fn has_witnessed_task_outcome(&self, task_id: TaskId, round: RoundNumber) -> bool {
        let mut entries = self.0.iter();
        (entries.find(|entry| entry.task_digest == task_id.0)).is_some_and(|entry| {
            let held = (entry.witness.outcome.as_ref()).map(|held| held.statement.round());
            let ended = entry.ended_epochs.iter().map(|&(_, last_round)| last_round);
            // Each recovery begins a range of its own, and a created task's outcomes have no gap within one.
            let get_recovery_count = |round: RoundNumber| round.0.div_ceil(ROUNDS_PER_RECOVERY);
            held.into_iter().chain(ended).any(|last_round| {
                round <= last_round && get_recovery_count(round) == get_recovery_count(last_round)
            })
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
            || Some(receipt.statement.round)
                < self.get_witness(task).epochs.find_first_round_of(task.id())
        {
            return false;
        }
        self.update_entry(task, |entry| {
            entry.last_receipt = Some(StoredReceipt(receipt.clone()))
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
        let old_witness = self.get_witness(task);
        let mut witness = old_witness.clone();
        update(&mut witness)?;
        // A task that names a link of a fork cannot take the latest chain, so only this check refuses that fork.
        if witness != old_witness
            && let Err(error) =
                (self.get_task_view(task).latest_chain).check_device_successor(&witness.epochs)
            && !matches!(error, EpochError::Outdated { .. })
        {
            return Err(RollbackError::Epoch(error));
        }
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
        self.update_entry(task, |entry| {
            (entry.witness, entry.ended_epochs) = (witness, ended_epochs)
        });
        Ok(true)
    }

    /// Applies `update` to the entry of `task`, and makes it the latest.
    fn update_entry(&mut self, task: &Task, update: impl FnOnce(&mut TaskWitness)) {
        let mut entry = self
            .find_entry(task)
            .cloned()
            .unwrap_or_else(|| TaskWitness {
                task_digest: task.id().0,
                witness: Witness::default(),
                chain_index: None,
                origin: None,
                ended_epochs: Vec::new(),
                last_receipt: None,
            });
        update(&mut entry);
        let Witness {
            epochs,
            outcome,
            descriptor,
        } = &entry.witness;
        if entry.origin.is_none()
            && (outcome.is_some() || descriptor.is_some() || !entry.ended_epochs.is_empty())
        {
            entry.origin =
                (task.definition()).map(|own| (own.spec.name.clone(), own.created_task_count));
        }
        // A catalogue can invent any number of tasks, which must not displace the witnesses of real ones.
        self.0.retain(|old| {
            let is_redundant = old.is_unproven(task.deployment_id())
                && (old.witness.epochs.rank() <= epochs.rank());
            old.task_digest != entry.task_digest && !is_redundant
        });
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
