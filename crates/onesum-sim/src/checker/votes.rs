//! The authentic votes of one round, wherever they were seen.

use std::collections::{BTreeMap, BTreeSet};

use onesum_protocol::{Digest, Hashable};

/// The votes on one of a round's two decisions.
#[derive(Default)]
pub(super) struct VoteTally {
    voters: BTreeMap<Digest, BTreeSet<u8>>,
    /// Statements that took effect, whether or not their votes were seen.
    decided: BTreeSet<Digest>,
}

impl VoteTally {
    pub fn add_votes(
        &mut self,
        statement: &impl Hashable,
        signer_indexes: impl IntoIterator<Item = u8>,
        quorum_size: usize,
    ) {
        let voters = self.voters.entry(statement.digest()).or_default();
        voters.extend(signer_indexes);
        if voters.len() >= quorum_size {
            self.mark_decided(statement);
        }
    }

    pub fn mark_decided(&mut self, statement: &impl Hashable) {
        self.decided.insert(statement.digest());
    }

    /// Describes each conflict. `noun` names the decision in the plural.
    pub fn describe_conflicts(&self, noun: &str) -> Vec<String> {
        let mut seen = BTreeSet::new();
        let voters = self.voters.values().flatten();
        let double_voters: BTreeSet<_> = voters.filter(|&&index| !seen.insert(index)).collect();
        let decided_count = self.decided.len();
        double_voters
            .iter()
            .map(|index| format!("replica {index} voted for two different {noun}"))
            .chain((decided_count > 1).then(|| format!("{decided_count} {noun} were certified")))
            .collect()
    }
}
