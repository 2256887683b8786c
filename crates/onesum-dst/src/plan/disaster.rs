//! The faults that only `onesum recover` ends, and those that meet a genesis or recovery.

use std::time::Duration;

use rand::RngExt;

use onesum_protocol::MIN_MEMBER_COUNT;

use super::{Fault, Planner, ReplicaDisk, Trigger, choose_weighted};
use crate::network::draw_log_uniform;

/// Ends epoch 0.
#[derive(Clone, Debug)]
pub struct Disaster {
    pub kind: DisasterKind,
    /// When each device submits an update whose round the disaster may end.
    pub submissions: Vec<Trigger>,
    /// The time from the halt to the recovery.
    pub operator_delay: Duration,
    /// The replicas that are down while the others sign the recovery.
    pub absent_indexes: Vec<usize>,
}

#[derive(Clone, Debug)]
pub enum DisasterKind {
    /// So many replicas lose their state at once that no quorum remains.
    QuorumLoss {
        start: Trigger,
        replica_indexes: Vec<usize>,
        disk: ReplicaDisk,
    },
    /// Every disk is reverted to `snapshot`, once a device has seen the main round's outcome.
    SnapshotRevert {
        snapshot: Trigger,
        /// The time from the revert until that device returns.
        witness_delay: Duration,
        /// Whether the hosts lose their memory, instead of having it reverted too.
        reboots_hosts: bool,
    },
    /// Every disk is lost after a backup, and the operator restores that.
    TotalLoss {
        start: Trigger,
        /// Whether they are lost again after a recovery, of which only the backup then knows.
        is_repeated: bool,
    },
}

/// The start of an epoch, which takes the place of the prefix.
#[derive(Clone, Debug)]
pub struct EpochStart {
    /// They start while the replicas sign the genesis or recovery.
    pub faults: Vec<Fault>,
    /// The phones of the first round.
    pub phone_count: u32,
}

impl Planner {
    pub(super) fn draw_disaster(&mut self) -> Disaster {
        let (replica_count, spare_count) = (
            self.group.count_replicas(),
            self.group.replica_set.spare_count(),
        );
        let kind = match self.rng.random() {
            true => DisasterKind::QuorumLoss {
                start: self.draw_trigger(0.5),
                replica_indexes: self.shuffle_replicas()[..self.choose(&[
                    spare_count + 1,
                    replica_count - 1,
                    replica_count,
                    replica_count,
                ])]
                    .to_vec(),
                disk: self.choose(&[ReplicaDisk::SameHost, ReplicaDisk::NewHost]),
            },
            false => DisasterKind::SnapshotRevert {
                snapshot: Trigger::AfterPrefix(self.draw_round_share(0.0..0.7)),
                witness_delay: self.draw_round_share(0.0..1.5),
                reboots_hosts: self.rng.random(),
            },
        };
        let kind = match kind {
            DisasterKind::QuorumLoss {
                start,
                replica_indexes,
                ..
            } if replica_indexes.len() == replica_count && self.rng.random_bool(0.7) => {
                DisasterKind::TotalLoss {
                    start,
                    is_repeated: self.rng.random(),
                }
            }
            kind => kind,
        };
        Disaster {
            kind,
            submissions: self.draw_list(3..8, |planner| planner.draw_trigger(0.2)),
            operator_delay: self.draw_round_share(0.0..3.0),
            absent_indexes: self.shuffle_replicas()
                [..choose_weighted(&mut self.rng, &[(0, 7), (1, 1), (spare_count, 2)])]
                .to_vec(),
        }
    }

    pub(super) fn draw_epoch_start(&mut self) -> EpochStart {
        let faults = self.draw_list(2..10, |planner| {
            let kind = match planner.rng.random_range(0..3) {
                0 => planner.draw_transient_fault(),
                1 => planner.draw_crash(&planner.group.list_aggregators()),
                _ => planner.draw_crash(&planner.group.list_replicas()),
            };
            Fault {
                kind,
                start: Trigger::AfterPrefix(draw_log_uniform(&mut planner.rng, 10.0..2_500.0)),
                duration: draw_log_uniform(&mut planner.rng, 10.0..2_000.0),
            }
        });
        EpochStart {
            faults,
            phone_count: choose_weighted(&mut self.rng, &[(3, 3), (MIN_MEMBER_COUNT, 1)]),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::plan::{GroupPlan, SeedPlan, get_group_index};

    /// Any change to the planner shifts the draws, and the rarest variant has about one seed in 300.
    #[test]
    fn the_seeds_of_ci_have_both_variants_of_each_disaster() {
        let variants: BTreeSet<_> = (0..1_200)
            .filter_map(|seed| {
                let group = GroupPlan::draw(get_group_index(seed));
                Some((
                    SeedPlan::draw(group, seed).disaster?,
                    group.count_replicas(),
                ))
            })
            .map(|(disaster, replica_count)| match disaster.kind {
                DisasterKind::QuorumLoss {
                    replica_indexes, ..
                } => ("quorum loss", replica_indexes.len() == replica_count),
                DisasterKind::SnapshotRevert { reboots_hosts, .. } => ("revert", reboots_hosts),
                DisasterKind::TotalLoss { is_repeated, .. } => ("total loss", is_repeated),
            })
            .collect();
        assert_eq!(variants.len(), 6, "{variants:?}");
    }
}
