//! What a seed does, as a pure function of the seed.
//!
//! Consecutive seeds form a group, which shares a deployment and a prefix: the time until the
//! *main round* has its first members. Each seed continues from there with its own phones and faults.

mod actions;
mod disaster;
mod fault;
mod overload;
mod phones;
mod profiles;
mod tasks;

use std::ops::Range;
use std::time::Duration;

use onesum_aggregator::DEFAULT_COMMIT_INTERVAL_MS;
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, MIN_MEMBER_COUNT, ReplicaSet, RoundNumber};
use onesum_sim::derive_rng;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;

pub use self::actions::{Action, Script, WrongDisk};
pub use self::disaster::{Disaster, DisasterKind, EpochStart};
pub use self::fault::{CloneDisk, Fault, FaultKind, ReplicaDisk, Restore, SiteLoss, StorageScope};
pub use self::overload::OVERLOAD_START;
pub use self::phones::{PhonePlan, SecondUpload};
pub use self::tasks::{DiskLoss, TaskChange, TaskStep};
use crate::network::{Host, draw_log_uniform};

/// Store host `i` is in zone `i % ZONE_COUNT`, as are aggregator `i` and replica `i`.
pub const ZONE_COUNT: usize = 3;
/// The hosts on which a store can run: the most initial ones, and enough spare ones in each zone.
pub const STORE_HOST_COUNT: usize = (2 + actions::MAX_ACTION_COUNT) * ZONE_COUNT;
/// The groups from this one on also have operators' scripts, and six stores. Drawing those for the earlier
/// groups would change the plans of the seeds that find the mutations.
const FIRST_OPERATOR_GROUP: u64 = 24;
/// From this group on, the first two of each [`ROSTER_GROUP_INTERVAL`] have only [`Profile::RosterChanges`].
const FIRST_ROSTER_GROUP: u64 = 32;
const ROSTER_GROUP_INTERVAL: u64 = 16;
/// The two groups after those have only [`Profile::TaskChanges`].
const TASK_GROUP_OFFSETS: Range<u64> = 2..4;
/// Two in three groups from this one on have a delegate, who reshapes the task.
const FIRST_DELEGATE_GROUP: u64 = 35;
const GROUP_SIZE: u64 = 50;
/// One process would take 20 minutes for a whole group with roster or task scripts.
const LONG_SCRIPT_PART_SIZE: u64 = 10;
/// One in this many groups has six replicas.
const SIX_REPLICA_INTERVAL: u64 = 4;
/// The share of seeds in which the owners change the roster.
const ROSTER_CHANGE_SHARE: f64 = 0.15;
/// The share of seeds with an attacker who replays requests and forges chains.
const FORGER_SHARE: f64 = 0.2;
const PHONES_PER_SEED: Range<usize> = 16..32;
const BURSTS_PER_SEED: Range<usize> = 1..3;

/// No extension of a round under the floor starts after this, or after two durations if that is later.
const LAST_EXTENSION_START: Duration = Duration::from_secs(60);

/// The service extends a round under the floor by at most this many durations.
const MAX_EXTENSION_COUNT: u32 = 9;
/// It grants one for each this many members: twice their rate then reaches the floor in the longest round.
const MEMBERS_PER_EXTENSION: u32 = MIN_MEMBER_COUNT / (2 * (MAX_EXTENSION_COUNT + 1));
/// Bounds the phones that no plan lists, such as the one that gets a receipt after the faults.
const MAX_UNPLANNED_PHONE_COUNT: u32 = 8;

/// The deployment and the prefix of a group.
#[derive(Clone, Copy, Debug)]
pub struct GroupPlan {
    pub aggregator_count: usize,
    pub replica_set: ReplicaSet,
    pub round_duration: Duration,
    pub commit_interval: Duration,
    pub max_clients: u32,
    /// If not, each seed begins with the first start of the deployment.
    pub has_prefix: bool,
    /// The small rounds that the prefix finishes.
    pub finished_round_count: u64,
    /// The full rounds after those. The prefix closes them, and each seed finalizes them.
    pub pending_round_count: u64,
    /// The members of the main round at the end of the prefix.
    pub initial_member_count: u32,
    /// Whether the trainer assigns a model to each round of the prefix.
    pub has_models: bool,
    pub norm_bound: Option<u64>,
    /// The stores of the first map, which are on the first hosts. The first three are the archive.
    pub store_count: usize,
    pub has_operator_scripts: bool,
    pub has_roster_scripts: bool,
    /// If so, the prefix publishes a round of a created task, and none of the first.
    pub has_task_scripts: bool,
    /// Whether each seed requests a reshape, or has a script that changes the tasks.
    pub has_delegate: bool,
    /// Whether a reshape precedes the prefix's rounds. Its first round is then within one of the main round.
    pub has_prefix_reshape: bool,
}

/// What follows the prefix.
pub struct SeedPlan {
    pub profile: Profile,
    pub disaster: Option<Disaster>,
    /// It follows the disaster, or else the first start. The fields below apply after it.
    pub epoch_start: Option<EpochStart>,
    /// When the prefix's [`HostFault::DelayedRelease`](crate::network::HostFault) ends.
    pub first_release: Trigger,
    pub phones: Vec<(Trigger, PhonePlan)>,
    pub faults: Vec<Fault>,
    /// The trainer's calls, each with the number of rounds from the open one to its round.
    pub assignments: Vec<(Trigger, u64)>,
    /// The delegate's request.
    pub reshape: Option<Trigger>,
    /// The script of [`Profile::TaskChanges`], beside which only `faults` apply.
    pub task_steps: Vec<TaskStep>,
}

/// A family of fault schedules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, clap::ValueEnum)]
#[strum(serialize_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum Profile {
    /// Faults that must abort no round. One store, and one replica at a time, may lose its disk.
    Tolerated,
    /// Some hosts never recover, and the others must finish every round.
    PermanentFailure,
    /// A rival proposer asks for votes while replicas restart, lose their state or are cloned.
    ContestedDecision,
    /// Replicas lose their state together with a rollback, between two partitions.
    SiteLoss,
    /// The quorum is lost or every disk is reverted. Tolerated faults follow in the next epoch.
    Disaster,
    /// One aggregator runs on a copy of the ledger.
    ForkedLedger,
    /// The ledger, all stores or both are rolled back, among faults that lose no disk.
    StorageLoss,
    /// The round after the main round gets a model. Near its first commit, the ledger is rolled
    /// back to before that assignment.
    LostAssignment,
    /// One aggregator misses both some writes and the restore that loses them.
    UnseenRestore,
    /// The ledger is rolled back to before a revocation.
    LostRevocation,
    /// All aggregators restart during the main round, while calls to the ledger fail.
    TotalRestart,
    /// One aggregator restarts repeatedly. Nothing else stops, so all time is intake time.
    CrashLoop,
    /// Phones arrive at three times the capacity of one aggregator or of the replicas.
    Overload,
    /// The operator adds, removes, moves, replaces and backs up stores. No round may abort.
    StoreChanges,
    /// A zone is destroyed directly after a receipt. No round may abort.
    ZoneLoss,
    /// The ledger is lost after changes of the stores, alone or with every store.
    LostChanges,
    /// The owners replace and add replicas, and rotate their keys and the receipt key. No round may abort.
    RosterChanges,
    /// Tasks are created, reshaped and retired. Disks are lost, and stale backups are restored.
    TaskChanges,
}

/// When something happens.
#[derive(Clone, Copy, Debug)]
pub enum Trigger {
    AfterPrefix(Duration),
    /// After the main round closes, so that short delays fall into its finalization.
    AfterClose(Duration),
}

pub fn get_group_index(seed: u64) -> u64 {
    seed / GROUP_SIZE
}

/// Splits a non-empty range at the boundaries of groups, and a group with long scripts into several parts.
pub fn split_into_groups(seeds: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (get_group_index(seeds.start)..=get_group_index(seeds.end - 1)).flat_map(move |group_index| {
        let (group, start) = (GroupPlan::draw(group_index), group_index * GROUP_SIZE);
        let end = start.saturating_add(GROUP_SIZE).min(seeds.end);
        let part_size = match group.has_roster_scripts || group.has_task_scripts {
            true => LONG_SCRIPT_PART_SIZE,
            false => GROUP_SIZE,
        };
        (start.max(seeds.start)..end)
            .step_by(part_size as usize)
            .map(move |start| start..start.saturating_add(part_size).min(end))
    })
}

pub fn list_store_hosts() -> Vec<Host> {
    (0..STORE_HOST_COUNT).map(Host::Store).collect()
}

impl GroupPlan {
    pub fn draw(group_index: u64) -> Self {
        let rng = &mut derive_rng(group_index, "group plan", &[]);
        // With 8 members missing, the seed's own phones and faults decide whether the round publishes.
        let member_counts = [
            (0, 1),
            (10, 1),
            (MIN_MEMBER_COUNT - 8, 5),
            (MIN_MEMBER_COUNT, 18),
        ];
        let has_prefix = rng.random_bool(0.96);
        let [mut finished_round_count, pending_round_count] =
            [&[(0, 9), (1, 1)][..], &[(0, 1), (1, 12), (2, 7)]]
                .map(|counts| u64::from(has_prefix) * choose_weighted(rng, counts));
        let has_operator_scripts = group_index >= FIRST_OPERATOR_GROUP;
        let delegate_rng = &mut derive_rng(group_index, "delegate", &[]);
        let has_roster_scripts =
            group_index >= FIRST_ROSTER_GROUP && group_index % ROSTER_GROUP_INTERVAL < 2;
        let has_delegate =
            group_index >= FIRST_DELEGATE_GROUP && group_index % 3 != 1 && !has_roster_scripts;
        let has_prefix_reshape = has_delegate && has_prefix && delegate_rng.random_bool(0.75);
        if has_prefix_reshape {
            finished_round_count =
                DESCRIPTOR_LOOKAHEAD - pending_round_count - 1 + delegate_rng.random_range(0..3);
        }
        let plan = Self {
            has_task_scripts: false,
            has_delegate,
            has_prefix_reshape,
            max_clients: u16::MAX.into(),
            has_prefix,
            finished_round_count,
            pending_round_count,
            aggregator_count: choose_weighted(rng, &[(1, 1), (2, 4), (3, 6), (4, 1)]),
            round_duration: Duration::from_secs(choose_weighted(rng, &[(5, 4), (10, 5), (32, 1)])),
            commit_interval: Duration::from_millis(choose_weighted(rng, &[(100, 1), (500, 3)])),
            initial_member_count: choose_weighted(rng, &member_counts),
            has_models: rng.random_bool(0.5),
            norm_bound: rng.random_bool(0.5).then_some(1 << 20),
            store_count: ZONE_COUNT * (1 + usize::from(has_operator_scripts && rng.random())),
            has_operator_scripts,
            has_roster_scripts,
            replica_set: match group_index % SIX_REPLICA_INTERVAL {
                1 => ReplicaSet::FourOfSix,
                _ => ReplicaSet::ThreeOfFour,
            },
        };
        match group_index >= FIRST_ROSTER_GROUP
            && TASK_GROUP_OFFSETS.contains(&(group_index % ROSTER_GROUP_INTERVAL))
        {
            true => Self {
                has_task_scripts: true,
                has_delegate: true,
                has_prefix: true,
                has_prefix_reshape: false,
                has_models: false,
                finished_round_count: 0,
                pending_round_count: 0,
                initial_member_count: 0,
                replica_set: [ReplicaSet::ThreeOfFour, ReplicaSet::FourOfSix]
                    [group_index as usize % 2],
                ..plan
            },
            false => plan,
        }
    }

    /// Describes a deployment without a prefix, for one large round.
    pub fn for_large_round(
        aggregator_count: usize,
        max_clients: u32,
        round_duration: Duration,
    ) -> Self {
        Self {
            aggregator_count,
            round_duration,
            commit_interval: Duration::from_millis(DEFAULT_COMMIT_INTERVAL_MS),
            max_clients,
            has_prefix: false,
            finished_round_count: 0,
            pending_round_count: 0,
            initial_member_count: 0,
            has_models: false,
            norm_bound: None,
            store_count: ZONE_COUNT,
            has_operator_scripts: false,
            has_roster_scripts: false,
            has_task_scripts: false,
            has_delegate: false,
            has_prefix_reshape: false,
            replica_set: ReplicaSet::ThreeOfFour,
        }
    }

    /// The longest intake time that the service allows a round.
    pub fn get_max_intake_time(&self) -> Duration {
        self.get_max_intake_time_after(0)
    }

    /// The same for a round that has inherited the time of `close_count` rounds that closed early.
    pub fn get_max_intake_time_after(&self, close_count: u32) -> Duration {
        let duration = self.round_duration * (1 + close_count);
        LAST_EXTENSION_START.max(2 * duration) + duration
    }

    /// The first round that has no outcome at the end of the prefix.
    pub fn get_first_pending_round(&self) -> RoundNumber {
        RoundNumber::FIRST.advance_by(self.finished_round_count)
    }

    fn get_main_round(&self) -> RoundNumber {
        RoundNumber(self.get_first_pending_round().0 + self.pending_round_count)
    }

    pub fn list_stores(&self) -> Vec<Host> {
        (0..self.store_count).map(Host::Store).collect()
    }

    pub fn count_replicas(&self) -> usize {
        self.replica_set.replica_count().into()
    }

    pub fn list_replicas(&self) -> Vec<Host> {
        (0..self.count_replicas()).map(Host::Replica).collect()
    }

    pub fn list_aggregators(&self) -> Vec<Host> {
        (0..self.aggregator_count).map(Host::Aggregator).collect()
    }
}

impl Trigger {
    fn add_delay(self, extra: Duration) -> Self {
        match self {
            Self::AfterPrefix(delay) => Self::AfterPrefix(delay + extra),
            Self::AfterClose(delay) => Self::AfterClose(delay + extra),
        }
    }
}

impl SeedPlan {
    /// Returns the longest time by which this seed's members can extend a round that is under the floor.
    pub fn compute_extension_time(&self, group: GroupPlan) -> Duration {
        self.compute_round_extension_time(group, group.get_main_round())
    }

    /// Like [`Self::compute_extension_time`], for one round. Only the main round has members of the prefix.
    pub fn compute_round_extension_time(&self, group: GroupPlan, round: RoundNumber) -> Duration {
        let has_initial_members = group.has_prefix && round == group.get_main_round();
        let initial_count =
            u32::from(has_initial_members) * (group.initial_member_count % MIN_MEMBER_COUNT);
        let member_count = initial_count + self.phones.len() as u32 + MAX_UNPLANNED_PHONE_COUNT;
        group.round_duration * MAX_EXTENSION_COUNT.min(member_count / MEMBERS_PER_EXTENSION)
    }

    pub fn draw(group: GroupPlan, seed: u64) -> Self {
        let mut rng = derive_rng(seed, "seed plan", &[]);
        let script_weight = u32::from(group.has_operator_scripts);
        let profiles = [
            (Profile::Tolerated, 12),
            (Profile::PermanentFailure, 4),
            (Profile::ContestedDecision, 4),
            (Profile::SiteLoss, 6),
            (
                Profile::ForkedLedger,
                4 * u32::from(group.aggregator_count > 1),
            ),
            (Profile::LostRevocation, 1),
            (
                Profile::UnseenRestore,
                2 * u32::from(group.aggregator_count > 1),
            ),
            (Profile::StorageLoss, 7),
            (Profile::Disaster, 3 * u32::from(group.has_prefix)),
            (Profile::LostAssignment, 2 * u32::from(group.has_models)),
            (Profile::TotalRestart, 3),
            (
                Profile::CrashLoop,
                u32::from(group.aggregator_count > 1 && group.has_prefix),
            ),
            (Profile::Overload, u32::from(group.has_prefix)),
            (Profile::StoreChanges, 16 * script_weight),
            (Profile::ZoneLoss, 6 * script_weight),
            (Profile::LostChanges, 8 * script_weight),
        ];
        let profile = match (group.has_roster_scripts, group.has_task_scripts) {
            (true, _) => Profile::RosterChanges,
            (_, true) => Profile::TaskChanges,
            _ => choose_weighted(&mut rng, &profiles),
        };
        let hostile_index =
            derive_rng(seed, "hostile replica", &[]).random_range(0..group.count_replicas());
        let mut planner = Planner {
            group,
            hostile_index,
            rng,
        };
        let mut faults = planner.draw_faults(profile);
        if profile == Profile::TaskChanges {
            return Self {
                profile,
                disaster: None,
                epoch_start: None,
                first_release: Trigger::AfterPrefix(Duration::ZERO),
                phones: Vec::new(),
                faults,
                assignments: Vec::new(),
                reshape: None,
                task_steps: planner.draw_task_steps(),
            };
        }
        let keeps_results = !faults.iter().any(|fault| fault.kind.restores_stores());
        let mut phones = planner.draw_list(PHONES_PER_SEED, |planner| {
            (planner.draw_trigger(0.1), planner.draw_phone(keeps_results))
        });
        phones.extend(
            planner
                .draw_list(BURSTS_PER_SEED, Planner::draw_burst)
                .concat(),
        );
        faults.extend(planner.draw_list(0..3, Planner::draw_lie));
        if planner.rng.random_bool(ROSTER_CHANGE_SHARE) {
            faults.push(planner.schedule_fault(FaultKind::RosterChange));
        }
        if derive_rng(seed, "forger", &[]).random_bool(FORGER_SHARE) {
            faults.push(Fault {
                kind: FaultKind::Forger { hostile_index },
                start: Trigger::AfterPrefix(Duration::ZERO),
                duration: 2 * group.round_duration,
            });
        }
        let mut assignments = planner.draw_list(0..5, |planner| {
            (planner.draw_trigger(0.3), planner.choose(&[0, 0, 1, 1, 2]))
        });
        if profile == Profile::LostAssignment {
            assignments.push((planner.draw_close_delay(20..60), 0));
            phones.push((planner.draw_close_delay(200..260), PhonePlan::RELIABLE));
        }
        if profile == Profile::Overload {
            phones.extend(overload::list_crowd());
        }
        for fault in &faults {
            if let FaultKind::SiteLoss(_) | FaultKind::ForkedLedger { .. } = fault.kind {
                phones.extend(planner.draw_quick_phones(fault.start));
            }
            if let FaultKind::OperatorScript(script) = &fault.kind {
                for _ in 0..2 * script.actions.len() {
                    let delay = draw_log_uniform(&mut planner.rng, 1.0..30_000.0);
                    phones.extend(planner.draw_quick_phones(fault.start.add_delay(delay)));
                }
            }
        }
        Self {
            profile,
            disaster: (profile == Profile::Disaster).then(|| planner.draw_disaster()),
            epoch_start: (profile == Profile::Disaster || !group.has_prefix)
                .then(|| planner.draw_epoch_start()),
            first_release: match planner.rng.random_bool(0.7) {
                true => planner.draw_close_delay(0..100),
                false => planner.draw_trigger(0.0),
            },
            faults: match profile {
                Profile::Tolerated
                | Profile::ContestedDecision
                | Profile::SiteLoss
                | Profile::Disaster => {
                    [faults, planner.draw_list(0..2, Planner::draw_reboot)].concat()
                }
                _ => faults,
            },
            phones,
            assignments,
            reshape: group.has_delegate.then(|| planner.draw_trigger(0.5)),
            task_steps: Vec::new(),
        }
    }
}

struct Planner {
    group: GroupPlan,
    /// The one replica that may lie, or keep its ballot key when it is cloned or reverted.
    hostile_index: usize,
    rng: Xoshiro256PlusPlus,
}

impl Planner {
    fn draw_trigger(&mut self, after_close_share: f64) -> Trigger {
        match self.rng.random_bool(after_close_share) {
            true => Trigger::AfterClose(draw_log_uniform(&mut self.rng, 10.0..1_200.0)),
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
