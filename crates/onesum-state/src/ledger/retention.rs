//! The record of which rounds keep their results.
//!
//! The largest `retained_rounds` of any aggregator applies to all. The boundary that follows from
//! it is recorded before a result is deleted, and never moves back.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Document, RoundNumber, Task};

/// A new record may lack the setting of a node that is down. So nothing is deleted until it is this many
/// rounds old, or `retained_rounds` if that is less.
const MAX_DELETION_DELAY_ROUNDS: u64 = 20;

/// Bounds a ledger mark. A setting that returns under a truncated name lapses by itself.
const MAX_MARKED_NAME_LENGTH: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retention {
    /// The results of every earlier round have expired.
    first_retained_round: Option<RoundNumber>,
    /// By node name.
    settings: BTreeMap<String, RetentionSetting>,
    /// The pending round when a node first finished starting with this record.
    pub first_round: Option<RoundNumber>,
}

/// A running node renews its setting every `retained_rounds`, and it lapses after twice that. So a
/// removed node's setting applies for at least `retained_rounds` after its last round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct RetentionSetting {
    retained_rounds: u64,
    /// The pending round when the node last wrote the setting.
    renewed_round: RoundNumber,
}

/// What the replicas hold of a [`Retention`], so that no restore of the ledger lowers it.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LargestSetting {
    node_name: String,
    retained_rounds: u64,
    /// The latest `renewed_round` of any setting. It rises with each change of `retained_rounds`.
    pub last_round: u64,
    /// Whether a node has finished starting with the record.
    is_established: bool,
}

impl LargestSetting {
    /// Whether `marked` has a renewal or another value, which this record did not follow. A setting lapses
    /// without a later round, so within one round the smaller value is the later.
    pub fn has_lost(&self, marked: &Self) -> bool {
        self.last_round < marked.last_round
            || (self.last_round == marked.last_round
                && self.retained_rounds != marked.retained_rounds
                && (!self.is_established || self.retained_rounds > marked.retained_rounds))
    }
}

impl Document for Retention {
    const NAME: &'static str = "retention record";
    const MAGIC: [u8; 4] = *b"1SLK";
}

impl RetentionSetting {
    /// Counts the rounds outside gaps that have finished since the renewal.
    fn compute_age(&self, task: &Task, pending_round: RoundNumber) -> u64 {
        (task.count_rounds_before(pending_round))
            .saturating_sub(task.count_rounds_before(self.renewed_round))
    }
}

impl Retention {
    pub fn from_boundary(first_retained_round: Option<RoundNumber>) -> Self {
        Self {
            first_retained_round,
            ..Self::default()
        }
    }

    /// Raises the boundary to that of `other`, but not past `max_round`.
    pub fn raise_boundary(&mut self, other: &Self, max_round: RoundNumber) {
        let boundary = other.first_retained_round.min(Some(max_round));
        self.first_retained_round = self.first_retained_round.max(boundary);
    }

    /// Returns the largest `retained_rounds` of any node.
    pub fn get_retained_rounds(&self) -> Option<u64> {
        self.settings.values().map(|one| one.retained_rounds).max()
    }

    /// Returns the round with whose outcome `round` expires, if that is in a gap.
    pub fn find_expiry_in_gap(&self, task: &Task, round: RoundNumber) -> Option<RoundNumber> {
        let expiry_round = round.advance_by(self.get_retained_rounds()?);
        task.find_gap(expiry_round).map(|_| expiry_round)
    }

    pub fn is_expired(&self, round: RoundNumber) -> bool {
        Some(round) < self.first_retained_round
    }

    /// Raises the boundary to that of `pending_round`, and then drops the settings that have lapsed.
    /// Without a setting, no further round expires.
    pub fn advance_to(mut self, task: &Task, pending_round: RoundNumber) -> Self {
        let largest = self.get_retained_rounds();
        let boundary = largest.and_then(|count| task.count_back(pending_round, count));
        self.first_retained_round = self.first_retained_round.max(boundary);
        let last_round = self.find_largest_setting().last_round;
        self.settings.retain(|_, setting| {
            // Without its latest renewal, the record would look like a restored one.
            (setting.renewed_round.0 == last_round && Some(setting.retained_rounds) < largest)
                || setting.compute_age(task, pending_round) / 2 <= setting.retained_rounds
        });
        self
    }

    /// See `MAX_DELETION_DELAY_ROUNDS`.
    pub fn permits_deletion(&self, task: &Task, pending_round: RoundNumber) -> bool {
        let largest = self.get_retained_rounds();
        self.first_round
            .zip(largest)
            .is_some_and(|(first_round, largest)| {
                let age = (task.count_rounds_before(pending_round))
                    .saturating_sub(task.count_rounds_before(first_round));
                age >= largest.min(MAX_DELETION_DELAY_ROUNDS)
            })
    }

    pub fn has_setting(&self, node_name: &str, retained_rounds: u64) -> bool {
        (self.settings.get(node_name))
            .is_some_and(|setting| setting.retained_rounds == retained_rounds)
    }

    /// Sets or renews the `retained_rounds` of node `node_name`. Returns `false` if neither is due.
    pub fn renew_setting(
        &mut self,
        node_name: &str,
        retained_rounds: u64,
        task: &Task,
        pending_round: RoundNumber,
    ) -> bool {
        let is_due = self.settings.get(node_name).is_none_or(|setting| {
            setting.retained_rounds != retained_rounds
                || setting.compute_age(task, pending_round) >= retained_rounds
        });
        if is_due {
            self.insert_setting(node_name, retained_rounds, pending_round);
        }
        is_due
    }

    /// Makes the record follow a setting that it [has lost](LargestSetting::has_lost), with the larger
    /// of the two values.
    pub fn restore_setting(&mut self, marked: &LargestSetting) {
        let (own, round) = (
            self.find_largest_setting(),
            RoundNumber(marked.last_round).next(),
        );
        let larger = std::cmp::max_by_key(&own, marked, |one| one.retained_rounds);
        self.insert_setting(&larger.node_name, larger.retained_rounds, round);
    }

    fn insert_setting(&mut self, node_name: &str, retained_rounds: u64, round: RoundNumber) {
        let old = self.find_largest_setting();
        let mut setting = RetentionSetting {
            retained_rounds,
            renewed_round: round,
        };
        self.settings.insert(node_name.to_owned(), setting);
        let is_changed = self.find_largest_setting().retained_rounds != old.retained_rounds;
        setting.renewed_round =
            round.max(RoundNumber(old.last_round).advance_by(is_changed.into()));
        self.settings.insert(node_name.to_owned(), setting);
    }

    pub fn find_largest_setting(&self) -> LargestSetting {
        let largest = (self.settings.iter()).max_by_key(|(_, setting)| setting.retained_rounds);
        let rounds = self.settings.values().map(|one| one.renewed_round.0);
        largest.map_or_else(LargestSetting::default, |(name, setting)| LargestSetting {
            node_name: name.chars().take(MAX_MARKED_NAME_LENGTH).collect(),
            retained_rounds: setting.retained_rounds,
            last_round: rounds.max().unwrap_or_default(),
            is_established: self.first_round.is_some(),
        })
    }

    /// Takes the later boundary, and each node's larger setting.
    pub fn merge(&mut self, other: &Self) {
        self.first_retained_round = self.first_retained_round.max(other.first_retained_round);
        for (node_name, &setting) in &other.settings {
            let own = self.settings.entry(node_name.clone()).or_insert(setting);
            if (own.retained_rounds, own.renewed_round)
                < (setting.retained_rounds, setting.renewed_round)
            {
                *own = setting;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use onesum_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn the_largest_setting_applies_until_it_lapses() {
        let task = Fixture::new(1).trust.task;
        let mut retention = Retention::default();
        retention.renew_setting("removed", 10, &task, RoundNumber::FIRST);
        for round in (1..=30).map(RoundNumber) {
            retention = retention.advance_to(&task, round);
            retention.renew_setting("running", 2, &task, round);
            let expected_count = if round.0 <= 23 { 10 } else { 2 };
            let expected = task.count_back(round, expected_count);
            assert_eq!(retention.first_retained_round, expected, "round {round}");
        }
    }

    #[test]
    fn the_lapse_of_a_smaller_setting_is_no_loss() {
        let task = Fixture::new(1).trust.task;
        let mut retention = Retention::default();
        retention.renew_setting("running", 100, &task, RoundNumber::FIRST);
        retention.renew_setting("removed", 2, &task, RoundNumber(10));
        let marked = retention.find_largest_setting();
        let later = retention.advance_to(&task, RoundNumber(50));
        assert!(!later.find_largest_setting().has_lost(&marked));
    }
}
