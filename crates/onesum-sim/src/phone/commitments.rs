//! The row commitments of the phones' updates, which are most of a real phone's computation.

use std::sync::Arc;

use onesum_crypto::{CommitmentTable, CommittedUpdate};
use rayon::prelude::*;

use crate::update::{UpdateId, UpdateSource, VARIANT_COUNT};

/// Commits to updates. A large combined update takes its commitments from those of its variants.
pub(crate) struct UpdateCommitter {
    pub updates: UpdateSource,
    table: Arc<CommitmentTable>,
    /// By variant. It is empty unless updates are combined from packed runs.
    pool: Vec<CommittedUpdate<'static>>,
}

impl UpdateCommitter {
    /// Commits to the variants on the current rayon pool, if `has_combined_updates`.
    pub fn new(updates: UpdateSource, has_combined_updates: bool) -> Self {
        let table = CommitmentTable::get_shared(&updates.layout);
        let mut pool = Vec::new();
        if has_combined_updates && updates.has_packed_segments() {
            // A commitment borrows its table and values, which the process keeps until it exits.
            let table = &**Box::leak(Box::new(table.clone()));
            let commit_variant =
                |variant| commit_values(table, updates.generate_variant(variant).leak());
            pool.par_extend((0..VARIANT_COUNT).into_par_iter().map(commit_variant));
        }
        Self {
            updates,
            table,
            pool,
        }
    }

    /// Whether the commitments of the update `id` take no group operation.
    pub fn is_pooled(&self, id: UpdateId) -> bool {
        id.is_combined && !self.pool.is_empty()
    }

    pub fn use_update<T>(&self, id: UpdateId, action: impl FnOnce(&CommittedUpdate) -> T) -> T {
        if self.is_pooled(id) {
            let choose_variant = |segment| id.choose_variant(segment);
            return action(&CommittedUpdate::from_pool(&self.pool, choose_variant));
        }
        action(&commit_values(
            &self.table,
            &self.updates.generate_update(id),
        ))
    }
}

/// Commits to an update of the table's task, whose last values are any scalars.
fn commit_values<'a>(table: &'a CommitmentTable, update: &'a [i32]) -> CommittedUpdate<'a> {
    let (values, scalars) = update.split_at(table.layout().dimension());
    CommittedUpdate::new(table, values, scalars, &rand::random())
        .expect("a generated update is within its bounds")
}

#[cfg(test)]
mod tests {
    use onesum_protocol::RoundNumber;
    use onesum_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_pooled_commitment_is_of_the_update_that_the_checker_expects() {
        let updates = UpdateSource::new(&Fixture::new(1_000_001).trust.task, 7);
        let committer = UpdateCommitter::new(updates, true);
        let id = UpdateId {
            round: RoundNumber(3),
            phone_index: 17,
            is_combined: true,
        };
        assert!(committer.is_pooled(id));
        let values = committer.use_update(id, |update| update.list_runs().concat());
        assert!(values == updates.generate_update(id));
    }
}
