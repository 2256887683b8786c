//! The faults that only `onesum recover` ends, and those that meet the generation of a ratchet.

use std::time::Duration;

use rand::RngExt;

use onesum_protocol::{MIN_MEMBER_COUNT, REPLICA_COUNT};

use super::{Fault, Planner, ReplicaDisk, Trigger, choose_weighted, list_replicas};
use crate::network::draw_log_uniform;

/// Ends epoch 0.
#[derive(Clone, Debug)]
pub struct Disaster {
    pub kind: DisasterKind,
    /// When each device submits an update whose round the disaster may end.
    pub submissions: Vec<Trigger>,
    /// The time from the halt to the recovery.
    pub operator_delay: Duration,
    /// A replica that is down while the other three generate the new ratchet.
    pub absent_replica: Option<u8>,
}

#[derive(Clone, Debug)]
pub enum DisasterKind {
    /// Three or four replicas lose their state at once.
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
    /// They start while the replicas generate the ratchet.
    pub faults: Vec<Fault>,
    /// The phones of the first round.
    pub phone_count: u32,
}

impl Planner {
    pub(super) fn draw_disaster(&mut self) -> Disaster {
        let kind = match self.rng.random() {
            true => DisasterKind::QuorumLoss {
                start: self.draw_trigger(0.5),
                replica_indexes: self.shuffle_replicas()[self.choose(&[0, 1])..].to_vec(),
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
                disk: ReplicaDisk::SameHost,
            } if replica_indexes.len() == REPLICA_COUNT && self.rng.random_bool(0.7) => {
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
            absent_replica: (self.rng.random_bool(0.3))
                .then(|| self.rng.random_range(0..REPLICA_COUNT as u8)),
        }
    }

    pub(super) fn draw_epoch_start(&mut self) -> EpochStart {
        let faults = self.draw_list(2..10, |planner| {
            let kind = match planner.rng.random_range(0..3) {
                0 => planner.draw_transient_fault(),
                1 => planner.draw_crash(&planner.group.list_aggregators()),
                _ => planner.draw_crash(&list_replicas()),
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
                SeedPlan::draw(GroupPlan::draw(get_group_index(seed)), seed).disaster
            })
            .map(|disaster| match disaster.kind {
                DisasterKind::QuorumLoss {
                    replica_indexes, ..
                } => ("quorum loss", replica_indexes.len() == REPLICA_COUNT),
                DisasterKind::SnapshotRevert { reboots_hosts, .. } => ("revert", reboots_hosts),
                DisasterKind::TotalLoss { is_repeated, .. } => ("total loss", is_repeated),
            })
            .collect();
        assert_eq!(variants.len(), 6, "{variants:?}");
    }
}
