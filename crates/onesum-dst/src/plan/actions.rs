//! Draws what an operator does to the storage, the replicas and the keys of a running deployment.

use std::time::Duration;

use rand::RngExt;

use super::{Fault, FaultKind, Planner, Trigger, ZONE_COUNT, choose_weighted};
use crate::network::draw_log_uniform;

/// The most actions of one script. Each takes at most one of the spare store hosts.
pub const MAX_ACTION_COUNT: usize = 5;

/// Actions that one operator takes in turn.
#[derive(Clone, Debug)]
pub struct Script {
    pub actions: Vec<Action>,
    /// Whether no round is released before the script's end, at which all aggregators restart, or
    /// before a loss of the ledger. The closed rounds then need their checkpoints after every action.
    pub delays_releases: bool,
    /// The times at which a second operator changes a setting in the map.
    pub configuration_delays: Vec<Duration>,
}

/// A procedure of the manual, or a mistake that must cause no harm. `selector` selects one of the
/// stores or zones that exist by then.
#[derive(Clone, Copy, Debug, strum::Display, strum::EnumCount)]
#[strum(serialize_all = "snake_case")]
pub enum Action {
    AddStore {
        zone_index: usize,
    },
    RemoveStore {
        selector: usize,
        /// Whether its disk is destroyed before the command.
        is_lost: bool,
    },
    /// Copies a store's disk to another host, and runs `set-store`. The original keeps running.
    MoveStore {
        selector: usize,
        /// Whether the store takes writes between the copy and the command.
        is_live_copy: bool,
        /// Whether the store is then copied back, and moved to its first address.
        returns: bool,
    },
    ReplaceDisk {
        selector: usize,
    },
    /// A store runs on `disk` for `duration`, and then on its own again.
    MountWrongDisk {
        selector: usize,
        disk: WrongDisk,
        duration: Duration,
    },
    /// Destroys a zone's stores directly after a receipt. Its replicas lose their disks too, unless
    /// a quorum cannot spare them. They and its aggregators are down for `downtime`, after which the operator formats new disks.
    LoseZone {
        selector: usize,
        downtime: Duration,
    },
    WriteBackup,
    /// Restores the latest backup into a deployment that has lost nothing.
    RestoreBackup,
    /// Rolls the ledger back to the script's start, or wipes it.
    LoseLedger {
        is_wiped: bool,
    },
    /// Writes a backup, wipes the ledger and every store, and restores the backup.
    LoseStorage,
    /// Gives an index to a replica with new keys. Each aggregator learns its address at another time.
    ReplaceReplica {
        selector: usize,
        /// Whether the old replica's disk is destroyed first. Otherwise it keeps running.
        is_lost: bool,
    },
    /// Grows a roster of four to six.
    AddReplicas,
    /// Stages a key, restarts each aggregator with it, and retires the others.
    RotateReceiptKey,
    RotateOwnerKeys,
}

/// A disk that a store must not use.
#[derive(Clone, Copy, Debug, strum::VariantArray)]
pub enum WrongDisk {
    /// The mount is missing.
    Empty,
    /// It has blobs, and no label.
    Unlabelled,
    /// It belongs to another deployment.
    OtherCluster,
    /// It is a copy of another store of this deployment.
    OtherStore,
}

impl Planner {
    /// Draws changes of the stores that must abort no round and lose no result.
    pub(super) fn draw_store_changes(&mut self) -> Fault {
        let actions = self.draw_list(1..MAX_ACTION_COUNT + 1, Self::draw_store_change);
        self.schedule_script(actions)
    }

    pub(super) fn draw_zone_loss(&mut self) -> Fault {
        let actions = vec![self.draw_zone_action()];
        self.schedule_script(actions)
    }

    pub(super) fn draw_roster_changes(&mut self) -> Fault {
        let actions = self.draw_list(1..MAX_ACTION_COUNT, |planner| {
            let replacement = Action::ReplaceReplica {
                selector: planner.rng.random::<u16>().into(),
                is_lost: planner.rng.random(),
            };
            let actions = [
                (replacement, 4),
                (
                    Action::AddReplicas,
                    3 * u32::from(planner.group.count_replicas() == 4),
                ),
                (Action::RotateReceiptKey, 2),
                (Action::RotateOwnerKeys, 2),
                (planner.draw_zone_action(), 2),
            ];
            choose_weighted(&mut planner.rng, &actions)
        });
        self.schedule_script(actions)
    }

    /// Draws changes of the stores, and then a loss of the ledger that holds them.
    pub(super) fn draw_lost_changes(&mut self) -> Fault {
        let mut actions = self.draw_list(1..MAX_ACTION_COUNT - 1, Self::draw_store_change);
        let losses = [
            (Action::LoseLedger { is_wiped: false }, 2),
            (Action::LoseLedger { is_wiped: true }, 1),
            (Action::LoseStorage, 1),
        ];
        actions.push(choose_weighted(&mut self.rng, &losses));
        actions.extend(self.draw_list(0..2, Self::draw_store_change));
        self.schedule_script(actions)
    }

    fn schedule_script(&mut self, actions: Vec<Action>) -> Fault {
        let script = Script {
            actions,
            delays_releases: self.rng.random_bool(0.7),
            configuration_delays: self.draw_list(0..3, |planner| {
                draw_log_uniform(&mut planner.rng, 1.0..8_000.0)
            }),
        };
        Fault {
            kind: FaultKind::OperatorScript(script),
            start: Trigger::AfterPrefix(self.draw_round_share(0.0..0.8)),
            duration: Duration::ZERO,
        }
    }

    fn draw_zone_action(&mut self) -> Action {
        Action::LoseZone {
            selector: self.rng.random_range(0..ZONE_COUNT),
            downtime: self.draw_fault_duration(),
        }
    }

    fn draw_store_change(&mut self) -> Action {
        let selector = self.rng.random::<u16>().into();
        let actions = [
            (
                Action::AddStore {
                    zone_index: selector % ZONE_COUNT,
                },
                2,
            ),
            (
                Action::RemoveStore {
                    selector,
                    is_lost: self.rng.random(),
                },
                4,
            ),
            (
                Action::MoveStore {
                    selector,
                    is_live_copy: self.rng.random(),
                    returns: self.rng.random_bool(0.3),
                },
                4,
            ),
            (Action::ReplaceDisk { selector }, 3),
            (
                Action::MountWrongDisk {
                    selector,
                    disk: self.choose(strum::VariantArray::VARIANTS),
                    duration: self.draw_fault_duration(),
                },
                3,
            ),
            (self.draw_zone_action(), 2),
            (Action::WriteBackup, 2),
            (Action::RestoreBackup, 1),
        ];
        choose_weighted(&mut self.rng, &actions)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::plan::{GroupPlan, SeedPlan, get_group_index};

    #[test]
    fn the_seeds_of_ci_have_every_action() {
        let faults = (0..1_700)
            .flat_map(|seed| SeedPlan::draw(GroupPlan::draw(get_group_index(seed)), seed).faults);
        let mut names = BTreeSet::new();
        for fault in faults {
            if let FaultKind::OperatorScript(script) = fault.kind {
                names.extend(script.actions.iter().map(Action::to_string));
            }
        }
        assert_eq!(
            names.len(),
            <Action as strum::EnumCount>::COUNT,
            "{names:?}"
        );
    }
}
