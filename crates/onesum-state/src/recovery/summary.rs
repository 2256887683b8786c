//! The content of a ledger mark, and its comparison with a ledger.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    DecodeError, Document, ModelDigest, PublicKey, RoundNumber, Task, TaskDefinition, Witness,
};
use onesum_storage::LedgerId;

use super::marked_map::MarkedMap;
use super::marked_task::MarkedTask;
use crate::error::LedgerMismatch;
use crate::format::decode_with_optional_field;
use crate::ledger::{Head, Lineage};

/// Only the keys that sign the watermarks of the unfinished rounds matter, and those are kept first.
pub(crate) const MAX_EARLIER_KEY_COUNT: usize = onesum_protocol::DESCRIPTOR_LOOKAHEAD as usize;

/// How many rounds after the open one can have a model. They are part of every head.
pub const MAX_LEAD_ROUND_COUNT: u64 = 64;

/// Which ledger the task uses, and the acknowledged writes that no watermark covers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LedgerSummary {
    /// The id of the task's ledger.
    pub ledger_id: LedgerId,
    /// That ledger's generation and revoke commands.
    pub lineage: Lineage,
    /// The first round without an outcome.
    pub pending_round: RoundNumber,
    /// The models from `pending_round` on.
    pub models: BTreeMap<RoundNumber, ModelDigest>,
    /// One certificate of the witness that halted the epoch. Its chain would not fit in a mark.
    pub halt: Option<Witness>,
    /// Whether `onesum activate` is about to switch to another ledger. An aggregator on this one clears it.
    pub is_contested: bool,
    /// The keys that signed earlier marks. Watermarks under them count, also for a node
    /// whose trust file has retired one or has yet to list it.
    pub earlier_keys: Vec<PublicKey>,
    /// The current cluster map.
    pub map: MarkedMap,
    /// The results of every earlier round may have been deleted.
    pub first_retained_round: Option<RoundNumber>,
    /// `None` in a mark of an earlier release.
    pub task: Option<MarkedTask>,
}

impl Document for LedgerSummary {
    const NAME: &'static str = "ledger summary";
    const MAGIC: [u8; 4] = *b"1SLU";
    const VERSION: u8 = 7;

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_with_optional_field(bytes)
    }
}

/// What a ledger lacks, and gets back from a mark without an operator.
#[derive(Debug, Default)]
pub(crate) struct LostRecords {
    pub models: BTreeMap<RoundNumber, ModelDigest>,
    pub halt: Option<Witness>,
    pub map: Option<MarkedMap>,
    pub retained_rounds: Option<u64>,
    pub first_retained_round: Option<RoundNumber>,
}

impl LostRecords {
    pub fn is_empty(&self) -> bool {
        self.models.is_empty()
            && self.halt.is_none()
            && self.map.is_none()
            && self.retained_rounds.is_none()
            && self.first_retained_round.is_none()
    }

    /// Adds what another mark shows as lost.
    pub fn merge(&mut self, other: Self) {
        self.models.extend(other.models);
        self.halt = self.halt.take().or(other.halt);
        self.map =
            (self.map.take().into_iter().chain(other.map)).max_by_key(MarkedMap::get_version);
        self.first_retained_round = self.first_retained_round.max(other.first_retained_round);
    }
}

impl LedgerSummary {
    /// Summarizes `head` of the ledger `ledger_id`, uncontested and without earlier keys.
    pub fn new(ledger_id: LedgerId, head: &Head) -> Self {
        let models = head.models.range(head.pending_round()..);
        let summary = Self {
            ledger_id,
            lineage: head.get_lineage(),
            pending_round: head.pending_round(),
            models: (models.map(|(&round, model)| (round, model.value.0))).collect(),
            halt: (head.rollback.as_ref()).map(|witness| truncate_witness(&witness.value)),
            map: MarkedMap::new(&head.map.value),
            first_retained_round: head.retention.first_retained_round,
            task: Some(MarkedTask::new(head)),
            is_contested: false,
            earlier_keys: Vec::new(),
        };
        match head.trust.task.definition() {
            None => summary,
            Some(_) => summary.drop_shared_records(),
        }
    }

    /// Only the first task's mark names the revoke commands and the map. That task compares them before
    /// any other starts, and only its mismatch has a remedy.
    fn drop_shared_records(mut self) -> Self {
        self.lineage.commands = Default::default();
        self.map = MarkedMap::Stored {
            cluster_id: self
                .map
                .get_cluster_id()
                .unwrap_or(onesum_storage::ClusterId([0; 16])),
            version: 0,
            digest: [0; 32],
        };
        self
    }

    /// Whether this can be a summary of `task`. A mark of an earlier release names no task.
    pub(crate) fn is_of_task(&self, task: &Task) -> bool {
        let compute_id =
            |definition: Option<&TaskDefinition>| definition.map(TaskDefinition::compute_id);
        (self.task.iter()).all(|marked| {
            compute_id(marked.first_definition.as_ref()) == compute_id(task.definition())
        })
    }

    /// Whether this summary can stand for `other`: it holds every write that still matters.
    pub fn includes(&self, other: &Self) -> bool {
        self.has_records_of(other, self.pending_round)
            && self.lineage.generation == other.lineage.generation
            && !self.is_contested
            && (other.task.iter()).all(|task| self.task.iter().any(|own| own.includes(task)))
    }

    /// Whether [`Self::find_lost_records`] finds no difference.
    pub(crate) fn has_records_of(&self, marked: &Self, first_round: RoundNumber) -> bool {
        (self.find_lost_records(marked, first_round)).is_ok_and(|lost| lost.is_empty())
    }

    /// Compares this summary of a ledger with an earlier one, `marked`. Returns what the ledger lacks: the halt,
    /// the map, the retention boundary, and the models from `first_round` on. The error is a difference that
    /// only an operator can resolve.
    pub(crate) fn find_lost_records(
        &self,
        marked: &Self,
        first_round: RoundNumber,
    ) -> Result<LostRecords, LedgerMismatch> {
        let mut lost = LostRecords::default();
        // Only a new epoch ends a halt, so it also passes to a ledger of a later generation.
        if marked.measure_halt() > self.measure_halt() {
            lost.halt = marked.halt.clone();
        }
        lost.first_retained_round = self.find_lost_boundary(marked);
        if marked.lineage.generation < self.lineage.generation {
            return Ok(lost);
        }
        let cluster_ids = self.map.get_cluster_id().zip(marked.map.get_cluster_id());
        if marked.lineage.generation > self.lineage.generation
            || marked.ledger_id != self.ledger_id
            || cluster_ids.is_some_and(|(own_id, marked_id)| own_id != marked_id)
        {
            return Err(LedgerMismatch::OtherLedger(marked.ledger_id.clone()));
        }
        let lost_count = (self.lineage.commands).count_lost_commands(&marked.lineage.commands);
        if lost_count > 0 {
            return Err(LedgerMismatch::LostRevocations(lost_count));
        }
        let marked_version = marked.map.get_version();
        match (&self.map, &marked.map) {
            // A summary does not list the stores, so `lacks_migrated_change` makes this comparison.
            (_, MarkedMap::Unmigrated { .. }) => {}
            (MarkedMap::Stored { version, .. }, _) if *version > marked_version => {}
            (MarkedMap::Stored { version, .. }, _) if *version == marked_version => {
                if self.map != marked.map {
                    return Err(LedgerMismatch::OtherMap(marked_version));
                }
            }
            _ => lost.map = Some(marked.map.clone()),
        }
        for (&round, &model) in marked.models.range(first_round..) {
            match self.models.get(&round) {
                None => drop(lost.models.insert(round, model)),
                Some(&stored) if stored == model => {}
                Some(_) => return Err(LedgerMismatch::OtherModel(round)),
            }
        }
        Ok(lost)
    }

    /// Whether the ledger of `head`, which this summarizes, was migrated without a change of the stores
    /// that `marked` counts.
    pub(crate) fn lacks_migrated_change(&self, marked: &Self, head: &Head) -> bool {
        marked.lineage.generation == self.lineage.generation
            && marked.map.has_change_missing_from(&head.map.value)
    }

    /// Returns the retention boundary of `marked`, if it is later than this one.
    pub(crate) fn find_lost_boundary(&self, marked: &Self) -> Option<RoundNumber> {
        (marked.first_retained_round).filter(|&round| Some(round) > self.first_retained_round)
    }

    /// Orders halts, so that merging the witnesses of two gives one that is below neither.
    fn measure_halt(&self) -> Option<(bool, Option<RoundNumber>)> {
        (self.halt.as_ref()).map(|witness| (witness.outcome.is_some(), witness.find_last_round()))
    }
}

/// Keeps the outcome of `witness`, or else its descriptor.
fn truncate_witness(witness: &Witness) -> Witness {
    Witness {
        outcome: witness.outcome.clone(),
        descriptor: (witness.descriptor.clone()).filter(|_| witness.outcome.is_none()),
        ..Witness::default()
    }
}

#[cfg(test)]
mod tests {
    use onesum_protocol::testing::{Fixture, fingerprint_layout};
    use onesum_protocol::{
        Digest, MAX_TASK_NAME_LENGTH, MAX_TRAINER_KEY_COUNT, MemberList, RoundSettings,
        TaskDefinition, TaskSpec, ValueType,
    };
    use onesum_quorum::{MAX_CREATED_MARK_BYTES, MAX_LEDGER_MARK_BYTES};

    use super::*;
    use crate::ledger::{CommandHistory, DecisionVersion};

    /// More than a published outcome exceeds an aborted one by.
    const MAX_VERDICT_BYTES: usize = 160;

    #[test]
    fn the_largest_summary_fits_in_a_mark() {
        let rounds = 0..=MAX_LEAD_ROUND_COUNT + onesum_protocol::DESCRIPTOR_LOOKAHEAD;
        let fixture = Fixture::with_replica_count(6, |_| {});
        let round = fixture.derive_round(RoundNumber::FIRST);
        let outcome =
            fixture.build_aborted_outcome(&round, Digest::default(), &MemberList::default());
        // The epochs of the task, and as many of a fork.
        let mut commands = CommandHistory::from_count(0, Some(Digest::default()));
        (0..130).for_each(|epoch| {
            commands.add_command(DecisionVersion::Command { epoch, sequence: 1 })
        });
        let summary = LedgerSummary {
            ledger_id: LedgerId::Etcd {
                cluster_id: 0,
                key_prefix: "k".repeat(257),
            },
            lineage: Lineage {
                generation: 0,
                commands,
            },
            pending_round: RoundNumber::FIRST,
            models: (rounds.map(|round| (RoundNumber(round), ModelDigest::NONE))).collect(),
            halt: Some(Witness {
                outcome: Some(fixture.certify(outcome)),
                ..Witness::default()
            }),
            is_contested: false,
            earlier_keys: vec![fixture.receipt_key.public_key(); MAX_EARLIER_KEY_COUNT],
            // Release 0.4.0 listed at most 64 removed stores.
            map: MarkedMap::Unmigrated {
                retained_rounds: 0,
                change_count: 0,
                removed_stores: (0..64).map(onesum_storage::StoreId).collect(),
            },
            first_retained_round: Some(RoundNumber::FIRST),
            task: Some(MarkedTask {
                first_definition: None,
                settings: RoundSettings {
                    target_member_count: Some(1),
                    max_round_seconds: Some(1),
                    ..RoundSettings::new(1, 1)
                },
                map_version: 1,
            }),
        };
        assert!(summary.to_bytes().len() + MAX_VERDICT_BYTES <= MAX_LEDGER_MARK_BYTES);
        let name = "n".repeat(MAX_TASK_NAME_LENGTH);
        let spec = TaskSpec {
            trainer_keys: vec![fixture.receipt_key.public_key(); MAX_TRAINER_KEY_COUNT],
            norm_bound: Some(1),
            value_type: ValueType::NoisyFloats {
                level: 1,
                squared_radius: 1,
                scalar_count: 1,
                scalar_bound: 1,
            },
            schema_digest: Some(Digest::default()),
            arm: Some(format!("{name}:0-1").parse().unwrap()),
            ..TaskSpec::from_parameters(&name, round.task().parameters())
        };
        let mut created = summary.drop_shared_records();
        created.task.as_mut().unwrap().first_definition =
            Some(TaskDefinition::for_first_task(Digest::default(), spec));
        let created_size = created.to_bytes().len();
        assert!(
            created_size + MAX_VERDICT_BYTES <= MAX_CREATED_MARK_BYTES,
            "{created_size}"
        );
    }

    #[test]
    fn no_format_changes_without_its_version() {
        let actual = fingerprint_layout::<LedgerSummary>();
        assert_eq!(actual, "ledger summary 7: 1330258f");
    }
}
