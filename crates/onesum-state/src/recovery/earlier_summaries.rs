//! The marks of earlier releases. `onesum migrate` runs without the replicas, so they hold such a mark
//! until the first aggregator has compared it with the migrated ledger.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Document, ModelDigest, PublicKey, RoundNumber, legacy};
use onesum_storage::{LedgerId, StoreId};

use super::marked_map::MarkedMap;
use super::summary::LedgerSummary;
use crate::error::LedgerMismatch;
use crate::ledger::{Lineage, LineageV1, LineageV2};

impl LedgerSummary {
    /// Decodes any version.
    pub fn decode(content: &[u8]) -> Result<Self, LedgerMismatch> {
        Self::from_bytes(content)
            .or_else(|_| SummaryV3::from_bytes(content).map(Self::from))
            .or_else(|_| SummaryV2::from_bytes(content).map(|old| old.0.extend(old.1)))
            .or_else(|_| {
                SummaryV1::from_bytes(content).map(|old| old.0.extend(Evidence::default()))
            })
            .map_err(|_| LedgerMismatch::UnknownFormat)
    }
}

/// The fields of version 1.
#[derive(BorshSerialize, BorshDeserialize)]
struct Progress<L> {
    ledger_id: LedgerId,
    lineage: L,
    pending_round: RoundNumber,
    models: BTreeMap<RoundNumber, ModelDigest>,
}

/// The fields that version 2 added.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Evidence {
    halt: Option<legacy::Witness>,
    is_contested: bool,
    earlier_keys: Vec<PublicKey>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SummaryV1(Progress<LineageV1>);

#[derive(BorshSerialize, BorshDeserialize)]
struct SummaryV2(Progress<LineageV2>, Evidence);

#[derive(BorshSerialize, BorshDeserialize)]
struct SummaryV3 {
    progress: Progress<Lineage>,
    evidence: Evidence,
    /// The name of the node with the largest `retained_rounds`, that value, and two fields that order settings.
    retention_setting: (String, u64, u64, bool),
    change_count: u64,
    removed_stores: BTreeSet<StoreId>,
}

impl Document for SummaryV1 {
    const NAME: &'static str = LedgerSummary::NAME;
    const MAGIC: [u8; 4] = LedgerSummary::MAGIC;
}

impl Document for SummaryV2 {
    const NAME: &'static str = LedgerSummary::NAME;
    const MAGIC: [u8; 4] = LedgerSummary::MAGIC;
    const VERSION: u8 = 2;
}

impl Document for SummaryV3 {
    const NAME: &'static str = LedgerSummary::NAME;
    const MAGIC: [u8; 4] = LedgerSummary::MAGIC;
    const VERSION: u8 = 3;
}

impl<L: Into<Lineage>> Progress<L> {
    fn extend(self, evidence: Evidence) -> LedgerSummary {
        LedgerSummary {
            ledger_id: self.ledger_id,
            lineage: self.lineage.into(),
            pending_round: self.pending_round,
            models: self.models,
            halt: evidence.halt.map(|old| old.0),
            is_contested: evidence.is_contested,
            earlier_keys: evidence.earlier_keys,
            map: MarkedMap::Unmigrated {
                change_count: 0,
                removed_stores: BTreeSet::new(),
                retained_rounds: 0,
            },
            first_retained_round: None,
            task: None,
        }
    }
}

impl From<SummaryV3> for LedgerSummary {
    fn from(old: SummaryV3) -> Self {
        Self {
            map: MarkedMap::Unmigrated {
                change_count: old.change_count,
                removed_stores: old.removed_stores,
                retained_rounds: old.retention_setting.1,
            },
            ..old.progress.extend(old.evidence)
        }
    }
}

#[cfg(test)]
mod tests {
    use onesum_protocol::Digest;
    use onesum_storage::testing::build_map;

    use super::*;

    #[test]
    fn other_store_changes_do_not_hide_a_removal_that_a_migrated_ledger_has_lost() {
        let ledger_id = LedgerId::Etcd {
            cluster_id: 7,
            key_prefix: "k".into(),
        };
        let decode_map = |change_count: u64, removed_ids: &[u16]| {
            let progress = (&ledger_id, Lineage::default(), 4_u64, 0_u32);
            let (evidence, setting) = ((0_u8, false, 0_u32), ("node", 9_u64, 3_u64, true));
            let fields = (
                *b"1SLU\x03",
                progress,
                evidence,
                setting,
                change_count,
                removed_ids,
            );
            LedgerSummary::decode(&borsh::to_vec(&fields).unwrap())
                .unwrap()
                .map
        };
        let mut map = build_map(ledger_id.clone(), &["a", "b", "c"], 3);
        map.version = 3;
        assert!(!decode_map(2, &[3]).has_change_missing_from(&map));
        assert!(decode_map(2, &[0]).has_change_missing_from(&map));
        assert!(decode_map(3, &[3]).has_change_missing_from(&map));
    }

    #[test]
    fn version_6_is_decoded_without_a_task() {
        let ledger_id = LedgerId::Etcd {
            cluster_id: 7,
            key_prefix: "k".into(),
        };
        let progress = (&ledger_id, Lineage::default(), 4_u64, 0_u32);
        let map = (0_u8, [1_u8; 16], 3_u64, [2_u8; 32]);
        let fields = (
            *b"1SLU\x06",
            progress,
            (0_u8, false, 0_u32),
            map,
            Some(2_u64),
        );
        let summary = LedgerSummary::decode(&borsh::to_vec(&fields).unwrap()).unwrap();
        assert_eq!(summary.map.get_version(), 3);
        assert_eq!(summary.first_retained_round, Some(RoundNumber(2)));
        assert_eq!(summary.task, None);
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
