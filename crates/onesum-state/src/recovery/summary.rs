//! The content of a ledger mark, and its comparison with a ledger.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Document, ModelDigest, PublicKey, RoundNumber, Witness};
use onesum_storage::{LedgerId, StoreId};

use crate::error::LedgerMismatch;
use crate::ledger::{Head, LargestSetting, Lineage, LineageV1, LineageV2};

/// Only the keys that sign the watermarks of the unfinished rounds matter, and those are kept first.
pub const MAX_EARLIER_KEY_COUNT: usize = onesum_protocol::DESCRIPTOR_LOOKAHEAD as usize;

/// How many rounds after the open one can have a model. They are part of every head.
pub const MAX_LEAD_ROUND_COUNT: u64 = 64;

const MAX_REMOVED_STORE_COUNT: usize = 64;

/// Which ledger the task uses, and the acknowledged writes that no watermark covers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LedgerSummary {
    pub ledger_id: LedgerId,
    pub lineage: Lineage,
    pub pending_round: RoundNumber,
    /// The models from `pending_round` on.
    pub models: BTreeMap<RoundNumber, ModelDigest>,
    /// One certificate of the witness that halted the epoch. Its chain would not fit in a mark.
    pub halt: Option<Witness>,
    /// Whether `onesum restore` is about to adopt another ledger. An aggregator on this one clears it.
    pub is_contested: bool,
    /// The keys that signed earlier marks. Watermarks under them count, also for a node
    /// whose trust file has retired one or has yet to list it.
    pub earlier_keys: Vec<PublicKey>,
    pub retention: LargestSetting,
    /// How many stores have been added, plus how many removed.
    pub store_change_count: u64,
    /// The removed stores with the highest ids.
    pub removed_stores: BTreeSet<StoreId>,
}

impl Document for LedgerSummary {
    const NAME: &'static str = "ledger summary";
    const MAGIC: [u8; 4] = *b"1SLU";
    const VERSION: u8 = 3;
}

/// The fields of [`LedgerSummary`] before `retention`, with an earlier lineage.
#[derive(BorshSerialize, BorshDeserialize)]
struct LedgerSummaryV2 {
    ledger_id: LedgerId,
    lineage: LineageV2,
    pending_round: RoundNumber,
    models: BTreeMap<RoundNumber, ModelDigest>,
    halt: Option<Witness>,
    is_contested: bool,
    earlier_keys: Vec<PublicKey>,
}

impl Document for LedgerSummaryV2 {
    const NAME: &'static str = LedgerSummary::NAME;
    const MAGIC: [u8; 4] = LedgerSummary::MAGIC;
    const VERSION: u8 = 2;
}

impl From<LedgerSummaryV2> for LedgerSummary {
    fn from(old: LedgerSummaryV2) -> Self {
        Self {
            ledger_id: old.ledger_id,
            lineage: old.lineage.into(),
            pending_round: old.pending_round,
            models: old.models,
            halt: old.halt,
            is_contested: old.is_contested,
            earlier_keys: old.earlier_keys,
            retention: LargestSetting::default(),
            store_change_count: 0,
            removed_stores: BTreeSet::new(),
        }
    }
}

/// The fields of [`LedgerSummary`] before `halt`.
#[derive(BorshSerialize, BorshDeserialize)]
struct LedgerSummaryV1(
    LedgerId,
    LineageV1,
    RoundNumber,
    BTreeMap<RoundNumber, ModelDigest>,
);

impl Document for LedgerSummaryV1 {
    const NAME: &'static str = LedgerSummary::NAME;
    const MAGIC: [u8; 4] = LedgerSummary::MAGIC;
}

impl From<LedgerSummaryV1> for LedgerSummary {
    fn from(LedgerSummaryV1(ledger_id, lineage, pending_round, models): LedgerSummaryV1) -> Self {
        Self {
            ledger_id,
            lineage: lineage.into(),
            pending_round,
            models,
            halt: None,
            is_contested: false,
            earlier_keys: Vec::new(),
            retention: LargestSetting::default(),
            store_change_count: 0,
            removed_stores: BTreeSet::new(),
        }
    }
}

/// What a ledger lacks, and gets back from a mark without an operator.
#[derive(Debug, Default)]
pub struct LostRecords {
    pub models: BTreeMap<RoundNumber, ModelDigest>,
    pub halt: Option<Witness>,
    pub retention: Option<LargestSetting>,
}

impl LostRecords {
    pub fn is_empty(&self) -> bool {
        self.models.is_empty() && self.halt.is_none() && self.retention.is_none()
    }
}

impl LedgerSummary {
    pub fn new(ledger_id: LedgerId, head: &Head) -> Self {
        let models = head.models.range(head.pending_round()..);
        let changes = head.get_store_changes();
        Self {
            ledger_id,
            lineage: head.get_lineage(),
            pending_round: head.pending_round(),
            models: (models.map(|(&round, model)| (round, model.value.0))).collect(),
            halt: (head.rollback.as_ref()).map(|witness| truncate_witness(&witness.value)),
            retention: head.get_recorded_retention().find_largest_setting(),
            store_change_count: (changes.added.len() + changes.removed.len()) as u64,
            removed_stores: (changes
                .removed
                .into_iter()
                .rev()
                .take(MAX_REMOVED_STORE_COUNT))
            .collect(),
            is_contested: false,
            earlier_keys: Vec::new(),
        }
    }

    /// Decodes any version.
    pub fn decode(content: &[u8]) -> Result<Self, LedgerMismatch> {
        (LedgerSummaryV1::from_bytes(content).map(Self::from))
            .or_else(|_| LedgerSummaryV2::from_bytes(content).map(Self::from))
            .or_else(|_| Self::from_bytes(content))
            .map_err(|_| LedgerMismatch::UnknownFormat)
    }

    /// Whether this summary can stand for `other`: it holds every write that still matters.
    pub fn includes(&self, other: &Self) -> bool {
        self.has_records_of(other, self.pending_round)
            && self.lineage.generation == other.lineage.generation
            && !self.is_contested
    }

    /// Whether [`Self::find_lost_records`] finds no difference.
    pub fn has_records_of(&self, marked: &Self, first_round: RoundNumber) -> bool {
        (self.find_lost_records(marked, first_round)).is_ok_and(|lost| lost.is_empty())
    }

    /// Compares this summary of a ledger with an earlier one, `marked`. Returns the halt, the retention and the models
    /// from `first_round` on that the ledger lacks, or else the difference that only an operator can resolve.
    pub fn find_lost_records(
        &self,
        marked: &Self,
        first_round: RoundNumber,
    ) -> Result<LostRecords, LedgerMismatch> {
        let mut lost = LostRecords::default();
        // Only a new epoch ends a halt, so it also passes to a ledger of a later generation.
        if marked.measure_halt() > self.measure_halt() {
            lost.halt = marked.halt.clone();
        }
        if self.retention.has_lost(&marked.retention) {
            lost.retention = Some(marked.retention.clone());
        }
        if marked.lineage.generation < self.lineage.generation {
            return Ok(lost);
        }
        if marked.lineage.generation > self.lineage.generation || marked.ledger_id != self.ledger_id
        {
            return Err(LedgerMismatch::OtherLedger);
        }
        let lost_count = (self.lineage.commands).count_lost_commands(&marked.lineage.commands);
        if lost_count > 0 {
            return Err(LedgerMismatch::LostRevocations(lost_count));
        }
        let has_lost_removal = self.removed_stores.len() < MAX_REMOVED_STORE_COUNT
            && !marked.removed_stores.is_subset(&self.removed_stores);
        if has_lost_removal || marked.store_change_count > self.store_change_count {
            return Err(LedgerMismatch::LostStoreChanges);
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
    use onesum_protocol::{Digest, MemberList};
    use onesum_quorum::MAX_LEDGER_MARK_BYTES;

    use super::*;
    use crate::ledger::{CommandHistory, DecisionVersion, Retention};

    /// More than a published outcome exceeds an aborted one by.
    const MAX_VERDICT_BYTES: usize = 160;

    #[test]
    fn the_largest_summary_fits_in_a_mark() {
        let rounds = 0..=MAX_LEAD_ROUND_COUNT + onesum_protocol::DESCRIPTOR_LOOKAHEAD;
        let fixture = Fixture::new(1);
        let round = fixture.derive_round(RoundNumber::FIRST);
        let outcome =
            fixture.build_aborted_outcome(&round, Digest::default(), &MemberList::default());
        let mut retention = Retention::default();
        let (name, task) = ("\u{10000}".repeat(1_000), &fixture.trust.task);
        retention.renew_setting(&name, 1, task, RoundNumber::FIRST);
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
            retention: retention.find_largest_setting(),
            store_change_count: 0,
            removed_stores: (0..).map(StoreId).take(MAX_REMOVED_STORE_COUNT).collect(),
        };
        assert!(summary.to_bytes().len() + MAX_VERDICT_BYTES <= MAX_LEDGER_MARK_BYTES);
    }

    #[test]
    fn other_store_changes_do_not_hide_a_lost_removal() {
        let ledger_id = LedgerId::Etcd {
            cluster_id: 7,
            key_prefix: "k".into(),
        };
        let content = borsh::to_vec(&(*b"1SLU\x01", ledger_id, [0_u64; 3], 0_u32)).unwrap();
        let mut summary = LedgerSummary::decode(&content).unwrap();
        summary.store_change_count = 2;
        let mut marked = summary.clone();
        marked.removed_stores.insert(StoreId(0));
        let error = summary.find_lost_records(&marked, RoundNumber::FIRST);
        assert_eq!(error.unwrap_err(), LedgerMismatch::LostStoreChanges);
        assert!(marked.includes(&summary));
    }

    #[test]
    fn no_format_changes_without_its_version() {
        let actual = fingerprint_layout::<LedgerSummary>();
        assert_eq!(actual, "ledger summary 3: b42f762f");
        let actual = fingerprint_layout::<LedgerSummaryV2>();
        assert_eq!(actual, "ledger summary 2: 30a68b50");
    }

    #[test]
    fn earlier_versions_are_decoded_and_a_later_version_is_refused() {
        let ledger_id = LedgerId::Etcd {
            cluster_id: 7,
            key_prefix: "k".into(),
        };
        let counters = [2_u64, 3, 4].map(u64::to_le_bytes).concat();
        let encoded_id = borsh::to_vec(&ledger_id).unwrap();
        let mut content = [b"1SLU\x01", &encoded_id[..], &counters, &[0; 4]].concat();
        let summary = LedgerSummary::decode(&content).unwrap();
        assert_eq!(summary.ledger_id, ledger_id);
        assert_eq!(summary.lineage.commands.migrated_count, 3);

        let lineage = (2_u64, 0_u64, Some([9_u8; 32]));
        let fields = (
            *b"1SLU\x02",
            &ledger_id,
            lineage,
            4_u64,
            0_u32,
            0_u8,
            true,
            0_u32,
        );
        let summary = LedgerSummary::decode(&borsh::to_vec(&fields).unwrap()).unwrap();
        assert_eq!(
            summary.lineage.commands.uncounted_digest,
            Some(Digest([9; 32]))
        );
        assert!(summary.is_contested);

        content[4] = LedgerSummary::VERSION + 1;
        let error = LedgerSummary::decode(&content).unwrap_err();
        assert_eq!(error, LedgerMismatch::UnknownFormat);
    }
}
