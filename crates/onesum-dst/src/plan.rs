//! What a seed does, as a pure function of the seed.
//!
//! Consecutive seeds form a group, which shares a deployment and a prefix: the time until the
//! *main round* has its first members. Each seed continues from there with its own phones and faults.

use std::ops::Range;
use std::time::Duration;

use onesum_protocol::{MIN_MEMBER_COUNT, REPLICA_COUNT};
use onesum_sim::{Behavior, derive_rng};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use strum::VariantArray;

use crate::network::{Host, HostFault, LinkFault, Rule, draw_log_uniform};

pub const STORE_COUNT: usize = 3;
const GROUP_SIZE: u64 = 50;
const PHONES_PER_SEED: Range<usize> = 16..32;
const BURSTS_PER_SEED: Range<usize> = 1..3;
const PHONES_PER_BURST: Range<usize> = 2..7;

/// No extension of a round under the floor starts after this, or after two durations if that is later.
const LAST_EXTENSION_START: Duration = Duration::from_secs(60);

/// The deployment and the prefix of a group.
#[derive(Clone, Copy, Debug)]
pub struct GroupPlan {
    pub aggregator_count: usize,
    pub round_duration: Duration,
    pub commit_interval: Duration,
    /// The small rounds before the main round.
    pub earlier_round_count: u64,
    /// The members of the main round at the end of the prefix.
    pub initial_member_count: u32,
    /// Whether the trainer assigns a model to each round of the prefix.
    pub has_models: bool,
    pub norm_bound: Option<u64>,
}

/// What follows the prefix.
pub struct SeedPlan {
    pub profile: Profile,
    pub phones: Vec<(Trigger, PhonePlan)>,
    pub faults: Vec<Fault>,
    /// The trainer's calls, each with the number of rounds from the open one to its round.
    pub assignments: Vec<(Trigger, u64)>,
}

/// A family of fault schedules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Profile {
    /// Faults that must abort no round. One store, and one replica at a time, may lose its disk.
    Tolerated,
    /// The ledger, all stores or both are rolled back, among faults that lose no disk.
    StorageLoss,
    /// The round after the main round gets a model. Near its first commit, the ledger is rolled
    /// back to before that assignment.
    LostAssignment,
    /// All aggregators restart during the main round, while calls to the ledger fail.
    TotalRestart,
    /// One aggregator restarts repeatedly. Nothing else stops, so all time is intake time.
    CrashLoop,
}

/// When something happens.
#[derive(Clone, Copy, Debug)]
pub enum Trigger {
    AfterPrefix(Duration),
    /// After the main round closes, so that short delays fall into its finalization.
    AfterClose(Duration),
}

#[derive(Clone, Copy, Debug)]
pub struct PhonePlan {
    pub behavior: Behavior,
    /// An upload that the phone sends at the same time, with its own order of aggregators.
    pub second_upload: Option<SecondUpload>,
    /// The time between the two halves of each upload.
    pub upload_duration: Duration,
    pub fetches_result: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum SecondUpload {
    Duplicate,
    /// Another entry of the same device, with the defect of this behavior.
    Faulty(Behavior),
}

#[derive(Clone, Debug)]
pub struct Fault {
    pub kind: FaultKind,
    pub start: Trigger,
    pub duration: Duration,
}

/// A rollback restores the disk as it was at `snapshot`, or an empty disk if that is `None`.
#[derive(Clone, Debug)]
pub enum FaultKind {
    Rule(Rule),
    CrashLoop {
        aggregator_index: usize,
        uptime: Duration,
    },
    OperatorClose,
    StoreRollback {
        store_index: usize,
        snapshot: Option<Trigger>,
    },
    ReplicaRollback {
        replica_index: usize,
        snapshot: Option<Trigger>,
    },
    /// A second instance runs beside the replica, from a copy of its host or on a new, empty one.
    ReplicaClone {
        replica_index: usize,
        is_empty: bool,
    },
    StorageRollback {
        scope: StorageScope,
        snapshot: Option<Trigger>,
        stops_aggregators: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum StorageScope {
    Ledger,
    AllStores,
    LedgerAndStores,
}

pub fn get_group_index(seed: u64) -> u64 {
    seed / GROUP_SIZE
}

/// Splits a non-empty range at the boundaries of groups.
pub fn split_into_groups(seeds: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (get_group_index(seeds.start)..=get_group_index(seeds.end - 1)).map(move |group_index| {
        let start = group_index * GROUP_SIZE;
        start.max(seeds.start)..start.saturating_add(GROUP_SIZE).min(seeds.end)
    })
}

pub fn list_stores() -> Vec<Host> {
    (0..STORE_COUNT).map(Host::Store).collect()
}

fn list_replicas() -> Vec<Host> {
    (0..REPLICA_COUNT).map(Host::Replica).collect()
}

impl GroupPlan {
    pub fn draw(group_index: u64) -> Self {
        let rng = &mut derive_rng(group_index, "group plan", &[]);
        // With 8 members missing, the seed's own phones and faults decide whether the round publishes.
        let member_counts = [
            (0, 1),
            (10, 1),
            (MIN_MEMBER_COUNT - 8, 3),
            (MIN_MEMBER_COUNT, 5),
        ];
        Self {
            aggregator_count: choose_weighted(rng, &[(1, 1), (2, 4), (3, 6), (4, 1)]),
            round_duration: Duration::from_secs(choose_weighted(rng, &[(5, 4), (10, 5), (32, 1)])),
            commit_interval: Duration::from_millis(choose_weighted(rng, &[(100, 1), (500, 3)])),
            earlier_round_count: rng.random_range(0..=2),
            initial_member_count: choose_weighted(rng, &member_counts),
            has_models: rng.random_bool(0.5),
            norm_bound: rng.random_bool(0.5).then_some(1 << 20),
        }
    }

    /// The longest intake time that the service allows a round.
    pub fn get_max_intake_time(&self) -> Duration {
        LAST_EXTENSION_START.max(2 * self.round_duration) + self.round_duration
    }

    pub fn list_aggregators(&self) -> Vec<Host> {
        (0..self.aggregator_count).map(Host::Aggregator).collect()
    }
}

impl PhonePlan {
    pub const RELIABLE: Self = Self {
        behavior: Behavior::Reliable,
        second_upload: None,
        upload_duration: Duration::ZERO,
        fetches_result: false,
    };
}

impl StorageScope {
    pub fn includes_ledger(self) -> bool {
        self != Self::AllStores
    }

    pub fn includes_stores(self) -> bool {
        self != Self::Ledger
    }
}

impl SeedPlan {
    pub fn draw(group: GroupPlan, seed: u64) -> Self {
        let mut rng = derive_rng(seed, "seed plan", &[]);
        let profiles = [
            (Profile::Tolerated, 18),
            (Profile::StorageLoss, 8),
            (Profile::LostAssignment, 1),
            (Profile::TotalRestart, 3),
            (Profile::CrashLoop, u32::from(group.aggregator_count > 1)),
        ];
        let profile = choose_weighted(&mut rng, &profiles);
        let mut planner = Planner { group, rng };
        let mut faults = planner.draw_faults(profile);
        let keeps_results = !(faults.iter()).any(|fault| {
            matches!(fault.kind, FaultKind::StorageRollback { scope, .. } if scope.includes_stores())
        });
        let mut phones = planner.draw_list(PHONES_PER_SEED, |planner| {
            (planner.draw_trigger(0.1), planner.draw_phone(keeps_results))
        });
        phones.extend(
            planner
                .draw_list(BURSTS_PER_SEED, Planner::draw_burst)
                .concat(),
        );
        // The fault model allows one such replica.
        faults.extend(planner.draw_list(0..2, Planner::draw_validation_fault));
        let mut assignments = planner.draw_list(0..5, |planner| {
            (planner.draw_trigger(0.3), planner.choose(&[0, 0, 1, 1, 2]))
        });
        if profile == Profile::LostAssignment {
            assignments.push((planner.draw_close_delay(20..60), 0));
            phones.push((planner.draw_close_delay(200..260), PhonePlan::RELIABLE));
        }
        Self {
            profile,
            phones,
            faults,
            assignments,
        }
    }
}

struct Planner {
    group: GroupPlan,
    rng: Xoshiro256PlusPlus,
}

impl Planner {
    fn draw_faults(&mut self, profile: Profile) -> Vec<Fault> {
        let kinds = match profile {
            Profile::Tolerated => {
                let store_index = self.rng.random_range(0..STORE_COUNT);
                [
                    self.draw_list(2..8, Self::draw_transient_fault),
                    self.draw_list(0..4, |planner| planner.draw_disk_fault(store_index)),
                ]
            }
            Profile::StorageLoss => [
                self.draw_list(0..5, Self::draw_transient_fault),
                self.draw_list(1..3, Self::draw_storage_rollback),
            ],
            Profile::LostAssignment => return vec![self.draw_assignment_rollback()],
            Profile::TotalRestart => return self.draw_total_restart(),
            Profile::CrashLoop => return vec![self.draw_crash_loop()],
        };
        let schedule_fault = |kind| Fault {
            kind,
            start: self.draw_trigger(0.4),
            duration: self.draw_fault_duration(),
        };
        kinds.into_iter().flatten().map(schedule_fault).collect()
    }

    fn draw_assignment_rollback(&mut self) -> Fault {
        Fault {
            kind: FaultKind::StorageRollback {
                scope: StorageScope::Ledger,
                snapshot: Some(self.draw_close_delay(0..20)),
                stops_aggregators: false,
            },
            start: self.draw_close_delay(240..360),
            duration: self.draw_fault_duration(),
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

    fn draw_validation_fault(&mut self) -> Fault {
        let replica = self.choose(&list_replicas());
        Fault {
            kind: FaultKind::Rule(Rule::Hosts(HostFault::CorruptValidation, vec![replica])),
            start: Trigger::AfterPrefix(self.draw_round_share(0.0..0.3)),
            duration: self.draw_round_share(0.3..1.0),
        }
    }

    fn draw_crash_loop_kind(&mut self) -> FaultKind {
        FaultKind::CrashLoop {
            aggregator_index: self.rng.random_range(0..self.group.aggregator_count),
            uptime: self.draw_round_share(0.1..0.95),
        }
    }

    /// Draws a fault that loses no disk.
    fn draw_transient_fault(&mut self) -> FaultKind {
        let aggregators = self.group.list_aggregators();
        let dependencies = [vec![Host::Ledger], list_stores(), list_replicas()];
        let role = dependencies[choose_weighted(&mut self.rng, &[(0, 3), (1, 2), (2, 3)])].clone();
        let (some_aggregators, some_of_role) =
            (self.draw_subset(&aggregators), self.draw_subset(&role));
        FaultKind::Rule(match self.rng.random_range(0..32) {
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
            30 => return self.draw_crash_loop_kind(),
            _ => return FaultKind::OperatorClose,
        })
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

    fn draw_disk_fault(&mut self, store_index: usize) -> FaultKind {
        let replica_index = self.rng.random_range(0..REPLICA_COUNT);
        let snapshot = self.draw_snapshot(0.5);
        match self.rng.random_range(0..5) {
            0..2 => FaultKind::StoreRollback {
                store_index,
                snapshot,
            },
            2..4 => FaultKind::ReplicaRollback {
                replica_index,
                snapshot,
            },
            _ => FaultKind::ReplicaClone {
                replica_index,
                is_empty: snapshot.is_none(),
            },
        }
    }

    fn draw_storage_rollback(&mut self) -> FaultKind {
        use StorageScope::{AllStores, Ledger, LedgerAndStores};
        FaultKind::StorageRollback {
            scope: choose_weighted(
                &mut self.rng,
                &[(Ledger, 2), (AllStores, 1), (LedgerAndStores, 3)],
            ),
            snapshot: self.draw_snapshot(0.15),
            stops_aggregators: self.rng.random_bool(0.6),
        }
    }

    fn draw_snapshot(&mut self, empty_share: f64) -> Option<Trigger> {
        let trigger = match self.rng.random_bool(0.6) {
            true => Trigger::AfterPrefix(self.draw_round_share(0.0..0.5)),
            false => self.draw_trigger(0.4),
        };
        (!self.rng.random_bool(empty_share)).then_some(trigger)
    }

    fn draw_phone(&mut self, keeps_results: bool) -> PhonePlan {
        let behaviors = [
            (Behavior::Reliable, 4),
            (Behavior::Unmodified, 2),
            (Behavior::SendsDuplicate, 2),
            (Behavior::BreaksConnection, 1),
            (Behavior::DropsOutDuringUpload, 1),
        ];
        let behavior = choose_weighted(&mut self.rng, &behaviors);
        PhonePlan {
            behavior,
            second_upload: self.draw_second_upload(behavior),
            upload_duration: self.draw_upload_duration(),
            fetches_result: self.rng.random_bool(0.1) && keeps_results,
        }
    }

    /// Draws faulty and racing phones that upload at the same time, so that they share batches.
    fn draw_burst(&mut self) -> Vec<(Trigger, PhonePlan)> {
        let (start, upload_duration) = (self.draw_trigger(0.2), self.draw_upload_duration());
        self.draw_list(PHONES_PER_BURST, |planner| {
            let behaviors = [
                (planner.draw_invalid_behavior(), 5),
                (Behavior::WrongModel, 1),
                (Behavior::RacesInvalidUpload, 3),
                (Behavior::RacesWrongModel, 1),
                (Behavior::SendsDuplicate, 2),
            ];
            let behavior = choose_weighted(&mut planner.rng, &behaviors);
            let phone = PhonePlan {
                behavior,
                second_upload: planner.draw_second_upload(behavior),
                upload_duration,
                fetches_result: false,
            };
            (start, phone)
        })
    }

    fn draw_second_upload(&mut self, behavior: Behavior) -> Option<SecondUpload> {
        match behavior {
            Behavior::SendsDuplicate => Some(SecondUpload::Duplicate),
            Behavior::RacesInvalidUpload => {
                Some(SecondUpload::Faulty(self.draw_invalid_behavior()))
            }
            Behavior::RacesWrongModel => Some(SecondUpload::Faulty(Behavior::WrongModel)),
            _ => (behavior.is_faulty() && self.rng.random_bool(0.3))
                .then_some(SecondUpload::Duplicate),
        }
    }

    /// Only a wrong commitment passes the proof's check and makes a batch fail, so it is the most frequent.
    fn draw_invalid_behavior(&mut self) -> Behavior {
        let behaviors = [
            (Behavior::WrongKey, 1),
            (Behavior::FlippedBit, 1),
            (Behavior::WrongCommitment, 4),
            (Behavior::OversizedNoise, 1),
            (Behavior::OversizedNorm, 1),
        ];
        choose_weighted(&mut self.rng, &behaviors)
    }

    fn draw_upload_duration(&mut self) -> Duration {
        let max_upload_ms = self.group.round_duration.as_millis() as f64 / 2.0;
        draw_log_uniform(&mut self.rng, 20.0..max_upload_ms)
    }

    fn draw_trigger(&mut self, after_close_share: f64) -> Trigger {
        match self.rng.random_bool(after_close_share) {
            true => Trigger::AfterClose(draw_log_uniform(&mut self.rng, 10.0..800.0)),
            false => Trigger::AfterPrefix(self.draw_round_share(0.0..1.2)),
        }
    }

    fn draw_close_delay(&mut self, delay_ms: Range<u64>) -> Trigger {
        Trigger::AfterClose(Duration::from_millis(self.rng.random_range(delay_ms)))
    }

    fn draw_fault_duration(&mut self) -> Duration {
        draw_log_uniform(&mut self.rng, 100.0..20_000.0)
    }

    fn draw_round_share(&mut self, shares: Range<f64>) -> Duration {
        let duration_ms = self.group.round_duration.as_millis() as f64;
        Duration::from_millis((duration_ms * self.rng.random_range(shares)) as u64)
    }

    /// Draws one host in half of all calls, and otherwise any positive number.
    fn draw_subset(&mut self, hosts: &[Host]) -> Vec<Host> {
        let max_count = self.choose(&[1, hosts.len()]);
        let count = self.rng.random_range(1..=max_count);
        hosts.sample(&mut self.rng, count).copied().collect()
    }

    fn draw_list<T>(
        &mut self,
        lengths: Range<usize>,
        draw_item: impl Fn(&mut Self) -> T,
    ) -> Vec<T> {
        (0..self.rng.random_range(lengths))
            .map(|_| draw_item(self))
            .collect()
    }

    fn choose<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.rng).expect("items is not empty")
    }
}

fn choose_weighted<T: Copy>(rng: &mut Xoshiro256PlusPlus, items: &[(T, u32)]) -> T {
    let item = items.choose_weighted(rng, |(_, weight)| *weight);
    item.expect("a weight is positive").0
}
