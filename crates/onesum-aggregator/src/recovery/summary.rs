//! The content of a ledger mark, and its comparison with a ledger.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Document, ModelDigest, RoundNumber};
use onesum_storage::LedgerId;

use crate::error::LedgerMismatch;
use crate::ledger::{Head, Lineage};

/// Which ledger the task uses, and the acknowledged writes that no watermark covers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct LedgerSummary {
    pub ledger_id: LedgerId,
    pub lineage: Lineage,
    pub pending_round: RoundNumber,
    /// The models from `pending_round` on.
    pub models: BTreeMap<RoundNumber, ModelDigest>,
}

impl Document for LedgerSummary {
    const NAME: &'static str = "ledger summary";
    const MAGIC: [u8; 4] = *b"1SLU";
}

impl LedgerSummary {
    pub fn new(ledger_id: LedgerId, head: &Head) -> Self {
        let models = head.models.range(head.pending_round()..);
        Self {
            ledger_id,
            lineage: head.get_lineage(),
            pending_round: head.pending_round(),
            models: (models.map(|(&round, model)| (round, model.value.0))).collect(),
        }
    }

    /// Whether this summary holds every write of `other` that still matters.
    pub fn includes(&self, other: &Self) -> bool {
        (self.find_lost_models(other, self.pending_round)).is_ok_and(|models| models.is_empty())
            && (self.lineage.generation == other.lineage.generation)
    }

    /// Compares this summary of a ledger with an earlier one, `marked`. Returns the models from
    /// `first_round` on that the ledger lacks, or else the difference that only an operator can resolve.
    pub fn find_lost_models(
        &self,
        marked: &Self,
        first_round: RoundNumber,
    ) -> Result<BTreeMap<RoundNumber, ModelDigest>, LedgerMismatch> {
        let mut lost_models = BTreeMap::new();
        if marked.lineage.generation < self.lineage.generation {
            return Ok(lost_models);
        }
        if marked.lineage.generation > self.lineage.generation || marked.ledger_id != self.ledger_id
        {
            return Err(LedgerMismatch::OtherLedger);
        }
        if marked.lineage.revocation_count > self.lineage.revocation_count {
            let lost_count = marked.lineage.revocation_count - self.lineage.revocation_count;
            return Err(LedgerMismatch::LostRevocations(lost_count));
        }
        for (&round, &model) in marked.models.range(first_round..) {
            match self.models.get(&round) {
                None => drop(lost_models.insert(round, model)),
                Some(&stored) if stored == model => {}
                Some(_) => return Err(LedgerMismatch::OtherModel(round)),
            }
        }
        Ok(lost_models)
    }
}

#[cfg(test)]
mod tests {
    use onesum_quorum::MAX_LEDGER_MARK_BYTES;

    use super::*;
    use crate::models::MAX_LEAD_ROUND_COUNT;

    #[test]
    fn the_largest_summary_fits_in_a_mark() {
        let rounds = 0..=MAX_LEAD_ROUND_COUNT + onesum_protocol::DESCRIPTOR_LOOKAHEAD;
        let summary = LedgerSummary {
            ledger_id: LedgerId::Etcd {
                cluster_id: 0,
                key_prefix: "k".repeat(257),
            },
            lineage: Lineage::default(),
            pending_round: RoundNumber::FIRST,
            models: (rounds.map(|round| (RoundNumber(round), ModelDigest::NONE))).collect(),
        };
        assert!(summary.to_bytes().len() <= MAX_LEDGER_MARK_BYTES);
    }
}
