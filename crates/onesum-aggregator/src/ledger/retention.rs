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

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Retention {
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

    pub fn is_expired(&self, round: RoundNumber) -> bool {
        Some(round) < self.first_retained_round
    }

    /// Raises the boundary to that of `pending_round`, and then drops the settings that have lapsed.
    /// Without a setting, no further round expires.
    pub fn advance_to(mut self, task: &Task, pending_round: RoundNumber) -> Self {
        let largest = self.settings.values().map(|one| one.retained_rounds).max();
        let boundary = largest.and_then(|count| task.count_back(pending_round, count));
        self.first_retained_round = self.first_retained_round.max(boundary);
        self.settings.retain(|_, setting| {
            setting.compute_age(task, pending_round) / 2 <= setting.retained_rounds
        });
        self
    }

    /// See [`MAX_DELETION_DELAY_ROUNDS`].
    pub fn permits_deletion(&self, task: &Task, pending_round: RoundNumber) -> bool {
        let largest = self.settings.values().map(|one| one.retained_rounds).max();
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
            let setting = RetentionSetting {
                retained_rounds,
                renewed_round: pending_round,
            };
            self.settings.insert(node_name.to_owned(), setting);
        }
        is_due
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
}
