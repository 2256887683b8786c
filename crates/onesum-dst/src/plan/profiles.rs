//! Draws the faults of each profile.

use std::time::Duration;

use onesum_quorum::testing::ReplicaFault;
use rand::RngExt;
use rand::seq::SliceRandom;
use strum::VariantArray;

use super::{
    CloneDisk, Fault, FaultKind, Planner, Profile, ReplicaDisk, Restore, SiteLoss, StorageScope,
    Trigger, choose_weighted,
};
use crate::network::{Host, HostFault, LinkFault, Rule, draw_log_uniform};

impl Planner {
    pub(super) fn draw_faults(&mut self, profile: Profile) -> Vec<Fault> {
        let (transient_counts, mut faults) = match profile {
            Profile::Tolerated | Profile::Disaster => {
                let store_index = self.rng.random_range(0..self.group.store_count);
                let draw_fault = |planner: &mut Self| planner.draw_disk_fault(store_index);
                (2..8, self.draw_list(0..4, draw_fault))
            }
            Profile::PermanentFailure => (0..4, self.draw_permanent_failures()),
            Profile::ContestedDecision => (0..2, self.draw_contested_decision()),
            Profile::SiteLoss => (0..2, vec![self.draw_site_loss()]),
            Profile::ForkedLedger => (0..4, self.draw_forked_ledger()),
            Profile::StorageLoss => (0..5, self.draw_list(1..3, Self::draw_storage_rollback)),
            Profile::StoreChanges => (0..4, vec![self.draw_store_changes()]),
            Profile::RosterChanges => (0..4, vec![self.draw_roster_changes()]),
            Profile::ZoneLoss => (0..3, vec![self.draw_zone_loss()]),
            Profile::LostChanges => (0..3, vec![self.draw_lost_changes()]),
            Profile::TaskChanges => return self.draw_list(0..5, Self::draw_task_fault),
            Profile::LostAssignment => return vec![self.draw_assignment_rollback()],
            Profile::UnseenRestore => return vec![self.draw_unseen_restore()],
            Profile::LostRevocation => return vec![self.draw_revocation_rollback()],
            Profile::TotalRestart => return self.draw_total_restart(),
            Profile::Overload => return vec![self.draw_slowdown()],
            Profile::CrashLoop => return vec![self.draw_crash_loop()],
        };
        faults.extend(self.draw_list(transient_counts, |planner| {
            let kind = planner.draw_transient_fault();
            planner.schedule_fault(kind)
        }));
        faults
    }

    pub(super) fn schedule_fault(&mut self, kind: FaultKind) -> Fault {
        Fault {
            kind,
            start: self.draw_trigger(0.4),
            duration: self.draw_fault_duration(),
        }
    }

    /// Takes away, for good, some of what the deployment can spare: one replica of four or two of six,
    /// one store, and all aggregators but one.
    fn draw_permanent_failures(&mut self) -> Vec<Fault> {
        use HostFault::{Crash, FullDisk, Pause};
        let order = self.shuffle_replicas();
        let (moved_index, lost_indexes) =
            (order[0], &order[1..=self.group.replica_set.spare_count()]);
        let store = self.choose(&self.group.list_stores());
        let mut rules = Vec::new();
        let loses_replica = self.rng.random_bool(0.7);
        if loses_replica {
            let fault = self.choose(&[Crash, Pause, FullDisk]);
            rules.push(Rule::Hosts(
                fault,
                lost_indexes.iter().copied().map(Host::Replica).collect(),
            ));
        }
        if self.rng.random_bool(0.4) {
            let fault = self.choose(&[Crash, Pause, FullDisk]);
            rules.push(Rule::Hosts(fault, vec![store]));
        }
        if self.group.aggregator_count > 1 && self.rng.random_bool(0.4) {
            let hosts = self.draw_subset(&self.group.list_aggregators()[1..]);
            rules.push(Rule::Hosts(self.choose(&[Crash, Pause]), hosts));
        }
        if rules.is_empty() || self.rng.random_bool(0.2) {
            let hosts =
                self.draw_subset(&[self.group.list_stores(), self.group.list_replicas()].concat());
            let latency = draw_log_uniform(&mut self.rng, 10.0..200.0);
            rules.push(Rule::SlowDisks(latency, hosts));
        }
        let mut faults: Vec<_> = (rules.into_iter())
            .map(|rule| self.schedule_fault(FaultKind::PermanentRule(rule)))
            .collect();
        // The operator tries to move one more replica, which cannot work, and returns to the original.
        if loses_replica && self.rng.random_bool(0.4) {
            faults.push(Fault {
                kind: FaultKind::ReplicaClone {
                    replica_index: moved_index,
                    disk: CloneDisk::Empty,
                    keeps_original: true,
                },
                start: faults[0].start.add_delay(Duration::from_secs(1)),
                duration: self.draw_fault_duration(),
            });
        }
        faults
    }

    /// Keeps a round between its release and its outcome, and disturbs the replicas that decided.
    fn draw_contested_decision(&mut self) -> Vec<Fault> {
        let duration = draw_log_uniform(&mut self.rng, 3_000.0..15_000.0);
        let mut faults = self.draw_list(1..4, |planner| {
            let kind = match planner.rng.random_range(0..10) {
                // Only then can no replica recover its votes from a peer's memory.
                0..2 => {
                    FaultKind::Rule(Rule::Hosts(HostFault::Crash, planner.group.list_replicas()))
                }
                2..4 => planner.draw_crash(&planner.group.list_replicas()),
                _ => planner.draw_replica_fault(),
            };
            Fault {
                kind,
                start: planner.draw_close_delay(0..2_000),
                duration: draw_log_uniform(&mut planner.rng, 100.0..5_000.0),
            }
        });
        let delay = Rule::Hosts(HostFault::DelayedOutcome, self.group.list_replicas());
        for kind in [FaultKind::Rule(delay), FaultKind::RivalProposer] {
            faults.push(Fault {
                kind,
                start: self.draw_close_delay(0..600),
                duration,
            });
        }
        faults
    }

    fn draw_site_loss(&mut self) -> Fault {
        let order = self.shuffle_replicas();
        // The replicas that miss the watermarks are last in `order`, and those that are lost are first.
        let (quorum_size, spare_count) = (
            self.group.replica_set.quorum_size(),
            self.group.replica_set.spare_count(),
        );
        let holder_counts = [
            (1, 1),
            (quorum_size - 1, 4),
            (quorum_size, 4),
            (order.len(), 1),
        ];
        let holder_count = choose_weighted(&mut self.rng, &holder_counts);
        let lost_count = match self.rng.random_range(0..8) {
            0 => 0,
            1..3 => spare_count,
            3..6 => quorum_size - 1,
            _ => order.len(),
        };
        // More at once would halt the log, which is a disaster.
        let lost_replica_sets = order[..lost_count]
            .chunks(spare_count)
            .map(<[_]>::to_vec)
            .collect();
        let hidden = self.choose(&[
            &[][..],
            &order[..spare_count],
            &order[..quorum_size - 1],
            &order[quorum_size - 1..quorum_size],
        ]);
        let scope = self.choose(&[StorageScope::Ledger, StorageScope::LedgerAndStores]);
        let loss = SiteLoss {
            first_partition: (
                self.build_partition(&order[holder_count..]),
                draw_log_uniform(&mut self.rng, 500.0..4_000.0),
            ),
            lost_replica_sets,
            replica_disk: self.choose(&[ReplicaDisk::SameHost, ReplicaDisk::NewHost]),
            restore: self.draw_restore(scope),
            second_partition: self.build_partition(hidden),
        };
        Fault {
            kind: FaultKind::SiteLoss(loss),
            start: Trigger::AfterPrefix(self.draw_round_share(0.0..0.8)),
            duration: draw_log_uniform(&mut self.rng, 1_000.0..20_000.0),
        }
    }

    /// The other aggregators give receipts during the pause. It is too short for any timeout.
    fn draw_unseen_restore(&mut self) -> Fault {
        let paused = self.choose(&self.group.list_aggregators());
        let loss = SiteLoss {
            first_partition: (
                Rule::Hosts(HostFault::Pause, vec![paused]),
                Duration::from_millis(self.rng.random_range(400..900)),
            ),
            lost_replica_sets: Vec::new(),
            replica_disk: ReplicaDisk::SameHost,
            restore: Restore {
                scope: StorageScope::Ledger,
                stops_aggregators: false,
            },
            second_partition: self.build_partition(&[]),
        };
        Fault {
            kind: FaultKind::SiteLoss(loss),
            start: self.draw_trigger(0.0),
            duration: Duration::ZERO,
        }
    }

    fn draw_forked_ledger(&mut self) -> Vec<Fault> {
        let fork = Fault {
            kind: FaultKind::ForkedLedger {
                aggregator_index: self.rng.random_range(0..self.group.aggregator_count),
                snapshot: self.draw_snapshot(0.15),
                is_adopted: self.rng.random_bool(0.6),
            },
            start: self.draw_trigger(0.3),
            duration: self.draw_round_share(0.1..2.0),
        };
        let mut faults = self.draw_list(0..3, |planner| {
            let kind = planner.draw_replica_fault();
            planner.schedule_fault(kind)
        });
        faults.push(fork);
        faults
    }

    /// Builds a rule under which no aggregator reaches the replicas with `indexes`.
    fn build_partition(&self, indexes: &[usize]) -> Rule {
        Rule::Links {
            fault: LinkFault::LostRequest,
            sources: self.group.list_aggregators(),
            targets: indexes.iter().copied().map(Host::Replica).collect(),
            probability: 1.0,
        }
    }

    pub(super) fn shuffle_replicas(&mut self) -> Vec<usize> {
        let mut indexes = Vec::from_iter(0..self.group.count_replicas());
        indexes.shuffle(&mut self.rng);
        indexes
    }

    fn draw_assignment_rollback(&mut self) -> Fault {
        Fault {
            kind: FaultKind::StorageRollback {
                restore: Restore {
                    scope: StorageScope::Ledger,
                    stops_aggregators: false,
                },
                snapshot: Some(self.draw_close_delay(0..20)),
            },
            start: self.draw_close_delay(240..360),
            duration: self.draw_restore_duration(),
        }
    }

    fn draw_revocation_rollback(&mut self) -> Fault {
        Fault {
            kind: FaultKind::LostRevocation(self.draw_restore(StorageScope::Ledger)),
            start: self.draw_trigger(0.3),
            duration: self.draw_restore_duration(),
        }
    }

    fn draw_total_restart(&mut self) -> Vec<Fault> {
        let start = Trigger::AfterPrefix(self.draw_round_share(0.0..0.9));
        let downtime = self.draw_fault_duration();
        let crash = Rule::Hosts(HostFault::Crash, self.group.list_aggregators());
        let ledger_errors = Rule::Links {
            fault: self.choose(&[
                LinkFault::LostRequest,
                LinkFault::LostReply,
                LinkFault::LateRequest,
            ]),
            sources: self.group.list_aggregators(),
            targets: vec![Host::Ledger],
            probability: self.choose(&[0.02, 0.1, 0.3]),
        };
        // Phones need up to 10 s to notice that a node has gone silent.
        let return_delay = Duration::from_millis(self.rng.random_range(0..10_000));
        let absent_phones = Rule::Links {
            fault: LinkFault::PartitionedRequest,
            sources: vec![Host::Phone],
            targets: self.group.list_aggregators(),
            probability: 1.0,
        };
        let rules = [
            (absent_phones, downtime + return_delay),
            (crash, downtime),
            (ledger_errors, downtime + self.group.round_duration),
        ];
        Vec::from(rules.map(|(rule, duration)| Fault {
            kind: FaultKind::Rule(rule),
            start,
            duration,
        }))
    }

    /// Lasts until the round after the main round must have closed.
    fn draw_crash_loop(&mut self) -> Fault {
        Fault {
            kind: self.draw_crash_loop_kind(),
            start: Trigger::AfterPrefix(self.draw_round_share(0.0..0.5)),
            duration: self.group.get_max_intake_time() + 3 * self.group.round_duration,
        }
    }

    /// Half of the reboots are a loss of power on every machine.
    pub(super) fn draw_reboot(&mut self) -> Fault {
        let indexes = Vec::from_iter(0..self.group.count_replicas());
        let kind = match self.rng.random() {
            true => FaultKind::Reboot {
                replica_indexes: indexes,
                other_hosts: [
                    self.group.list_aggregators(),
                    self.group.list_stores(),
                    vec![Host::Ledger],
                ]
                .concat(),
            },
            false => FaultKind::Reboot {
                replica_indexes: self.shuffle_replicas()[self.rng.random_range(0..indexes.len())..]
                    .to_vec(),
                other_hosts: Vec::new(),
            },
        };
        self.schedule_fault(kind)
    }

    pub(super) fn draw_lie(&mut self) -> Fault {
        let (replica, lie) = (
            Host::Replica(self.hostile_index),
            self.choose(&ReplicaFault::ALL),
        );
        Fault {
            kind: FaultKind::Rule(Rule::Hosts(HostFault::Lie(lie), vec![replica])),
            start: Trigger::AfterPrefix(self.draw_round_share(0.0..0.3)),
            duration: self.draw_round_share(0.3..1.5),
        }
    }

    fn draw_crash_loop_kind(&mut self) -> FaultKind {
        FaultKind::CrashLoop {
            aggregator_index: self.rng.random_range(0..self.group.aggregator_count),
            uptime: self.draw_round_share(0.1..0.95),
        }
    }

    /// Draws a fault that loses no disk.
    pub(super) fn draw_transient_fault(&mut self) -> FaultKind {
        let aggregators = self.group.list_aggregators();
        let dependencies = [
            vec![Host::Ledger],
            self.group.list_stores(),
            self.group.list_replicas(),
        ];
        let role = dependencies[choose_weighted(&mut self.rng, &[(0, 3), (1, 2), (2, 3)])].clone();
        let (some_aggregators, some_of_role) =
            (self.draw_subset(&aggregators), self.draw_subset(&role));
        FaultKind::Rule(match self.rng.random_range(0..36) {
            0..4 => Rule::Hosts(HostFault::Crash, some_aggregators),
            4..7 => Rule::Hosts(HostFault::Crash, some_of_role),
            7 => Rule::Hosts(
                HostFault::Crash,
                [aggregators, dependencies.concat()].concat(),
            ),
            8..10 => Rule::Hosts(HostFault::Drain, some_aggregators),
            10..13 => Rule::Hosts(HostFault::Pause, some_aggregators),
            13..15 => Rule::Hosts(HostFault::Pause, some_of_role),
            15..17 => Rule::Hosts(HostFault::FullDisk, some_of_role),
            17..21 => self.draw_link_rule(some_aggregators, some_of_role),
            21..25 => self.draw_link_rule(aggregators, role),
            25..28 => self.draw_link_rule(some_aggregators, dependencies.concat()),
            28..30 => self.draw_link_rule(vec![Host::Phone], some_aggregators),
            30..34 => {
                let latency = draw_log_uniform(&mut self.rng, 10.0..2_000.0);
                Rule::SlowDisks(latency, self.choose(&[&some_of_role, &role]).clone())
            }
            34 => return self.draw_crash_loop_kind(),
            _ => return FaultKind::OperatorClose,
        })
    }

    pub(super) fn draw_crash(&mut self, candidates: &[Host]) -> FaultKind {
        FaultKind::Rule(Rule::Hosts(HostFault::Crash, self.draw_subset(candidates)))
    }

    fn draw_link_rule(&mut self, sources: Vec<Host>, targets: Vec<Host>) -> Rule {
        let fault = self.choose(LinkFault::VARIANTS);
        let probability = match fault {
            LinkFault::PartitionedRequest | LinkFault::PartitionedReply => 1.0,
            _ => self.choose(&[0.05, 0.2, 0.5, 1.0]),
        };
        Rule::Links {
            fault,
            sources,
            targets,
            probability,
        }
    }

    fn draw_disk_fault(&mut self, store_index: usize) -> Fault {
        let kind = match self.rng.random_bool(0.4) {
            true => FaultKind::StoreRollback {
                store_index,
                snapshot: self.draw_snapshot(0.5),
            },
            false => self.draw_replica_fault(),
        };
        self.schedule_fault(kind)
    }

    fn draw_replica_fault(&mut self) -> FaultKind {
        let is_detected = self.rng.random_bool(0.6);
        let replica_index = match is_detected {
            true => self.rng.random_range(0..self.group.count_replicas()),
            false => self.hostile_index,
        };
        match self.rng.random_bool(0.6) {
            true => FaultKind::ReplicaRollback {
                replica_index,
                snapshot: self.draw_snapshot(if is_detected { 0.7 } else { 0.0 }),
                is_detected,
            },
            false => FaultKind::ReplicaClone {
                replica_index,
                disk: match is_detected {
                    true => self.choose(&[CloneDisk::Empty, CloneDisk::FileCopy]),
                    false => CloneDisk::BlockCopy,
                },
                keeps_original: self.rng.random(),
            },
        }
    }

    fn draw_storage_rollback(&mut self) -> Fault {
        use StorageScope::{AllStores, Ledger, LedgerAndStores};
        let scopes = [(Ledger, 2), (AllStores, 1), (LedgerAndStores, 3)];
        let scope = choose_weighted(&mut self.rng, &scopes);
        Fault {
            kind: FaultKind::StorageRollback {
                restore: self.draw_restore(scope),
                snapshot: self.draw_snapshot(0.15),
            },
            start: self.draw_trigger(0.4),
            duration: self.draw_restore_duration(),
        }
    }

    fn draw_restore(&mut self, scope: StorageScope) -> Restore {
        Restore {
            scope,
            stops_aggregators: self.rng.random_bool(0.4),
        }
    }

    fn draw_restore_duration(&mut self) -> Duration {
        match self.rng.random_bool(0.3) {
            true => Duration::ZERO,
            false => draw_log_uniform(&mut self.rng, 1.0..20_000.0),
        }
    }

    fn draw_snapshot(&mut self, empty_share: f64) -> Option<Trigger> {
        let trigger = match self.rng.random_bool(0.6) {
            true => Trigger::AfterPrefix(self.draw_round_share(0.0..0.5)),
            false => self.draw_trigger(0.4),
        };
        (!self.rng.random_bool(empty_share)).then_some(trigger)
    }
}
