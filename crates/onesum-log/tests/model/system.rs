//! The hostile aggregator's steps, the faults, and the properties.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use onesum_log::{Command, VerifiedState};
use onesum_protocol::{Hashable, Roster, TaskRequest, TaskSpec};
use stateright::{Model, Property};

use crate::common::*;
use crate::executor::{CommandId, Executor, Message, ProposalId, RecordId, StateId};
use crate::progress::ProgressCheck;
use crate::scenario::{Fault, Scenario, Weakening};

pub const AGREEMENT: &str = "one state per log index";
pub const ONE_RELEASE: &str = "one release per round";
pub const ONE_OUTCOME: &str = "one outcome per round";
pub const PROGRESS: &str = "an honest aggregator can finish the round";
const COMPLETION: &str = "all faults occur and the last log index is decided";

const GENESIS: StateId = 0;
/// The ballot keys of restarted processes have ids from here on.
const RESTART_KEY_ID: u8 = 50;

/// A process. Its position in `System::slots` is the id of its first ballot key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Slot {
    platform: Platform,
    record: RecordId,
    is_running: bool,
    /// A hostile process signs everything, so its record never changes.
    is_hostile: bool,
}

impl Slot {
    fn is_available(&self) -> bool {
        self.is_running && !self.is_hostile
    }
}

/// The processes, and everything that the aggregator has collected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct System {
    slots: Vec<Slot>,
    /// For each proposal, a bit for each index that has acknowledged its current phase.
    acks: BTreeMap<ProposalId, u8>,
    locks: BTreeSet<ProposalId>,
    states: BTreeSet<StateId>,
    /// The commands that the aggregator can build for each state. Offers outlive their processes.
    commands: BTreeSet<(StateId, CommandId)>,
    fault_count: usize,
    recovery_attempts: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// The processes at these slots adopt the message's state, and handle the message.
    Send(Vec<usize>, Message),
    SignRecovery(Vec<usize>, StateId),
    InjectFault(Fault),
}

pub struct LogModel {
    scenario: Scenario,
    next_roster: Option<Roster>,
    initial_system: System,
    pub executor: Mutex<Executor>,
    pub progress: Mutex<ProgressCheck>,
}

impl LogModel {
    pub fn new(mut scenario: Scenario) -> Self {
        let (mut cluster, mut genesis) = Cluster::start(scenario.replica_count);
        let mut executor = Executor::default();
        if scenario.has_created_tasks {
            (genesis, executor.task_commands) = create_tasks(&mut cluster, &genesis);
            scenario.index_count += genesis.state().log_index;
        }
        let mut system = System::default();
        system.states.insert(executor.insert_state(genesis));
        for process in cluster.processes.into_iter().flatten() {
            let platform = process.host.platform;
            system.slots.push(Slot {
                platform,
                record: executor.insert_process(process),
                is_running: true,
                is_hostile: platform.index == 0 && scenario.has_hostile_replica,
            });
        }
        let next_roster = (scenario.roster_plan).map(|plan| build_roster(plan.generations));
        if let Some(plan) = scenario.roster_plan {
            for platform in list_platforms(plan.generations) {
                if system.slots.iter().all(|slot| slot.platform != platform) {
                    system
                        .start_process(&mut executor, platform, None)
                        .is_hostile = plan.is_hostile;
                }
            }
            if !plan.is_hostile || scenario.has_weakening(Weakening::NoPermit) {
                executor.permitted_roster.clone_from(&next_roster);
            }
        }
        let progress = ProgressCheck {
            allows_recovery: !scenario.limits_disk_losses,
            ..ProgressCheck::default()
        };
        Self {
            scenario,
            next_roster,
            initial_system: system,
            executor: Mutex::new(executor),
            progress: Mutex::new(progress),
        }
    }

    /// Adds each command that the aggregator could build from the processes as they are now.
    fn collect_commands(&self, executor: &mut Executor, system: &mut System) {
        let is_replayable = self.scenario.has_weakening(Weakening::ReplayableOffer);
        let is_new = |slot: &&Slot| {
            slot.platform.generation > 0 || slot.platform.index >= self.scenario.replica_count
        };
        let new_slots: Vec<_> = system
            .slots
            .iter()
            .filter(is_new)
            .filter(|slot| slot.is_running)
            .collect();
        for &state in &system.states {
            if executor.get_state(state).state().log_index >= self.scenario.index_count {
                continue;
            }
            let mut commands = executor.list_round_commands(state);
            for slot in (system.slots.iter()).filter(|slot| slot.is_running || is_replayable) {
                commands.extend(executor.build_offer_command(state, vec![slot.record], None));
            }
            if let Some(roster) = &self.next_roster {
                let records = new_slots.iter().map(|slot| slot.record).collect();
                commands.extend(executor.build_offer_command(state, records, Some(roster)));
            }
            (system.commands).extend(commands.into_iter().map(|command| (state, command)));
        }
    }

    fn send_message(
        &self,
        executor: &mut Executor,
        system: &mut System,
        slot_index: usize,
        message: Message,
    ) -> Option<()> {
        let Slot {
            record, platform, ..
        } = &mut system.slots[slot_index];
        let (Message::Vote(proposal, _) | Message::Hold(proposal)) = message else {
            *record = executor.send_message(*record, message)?;
            return Some(());
        };
        *record = executor.send_message(*record, Message::Adopt(proposal.state))?;
        let has_joined = executor.is_member(*record, GENESIS);
        if has_joined && self.scenario.has_weakening(Weakening::NoMembershipCheck) {
            *record = executor.send_message(*record, Message::TakeMemberKey(proposal.state))?;
        }
        *record = executor.send_message(*record, message)?;
        let signers = system.acks.remove(&proposal).unwrap_or(0) | 1 << platform.index;
        if (signers.count_ones() as usize) < system.count_needed_acks(executor, proposal.state) {
            system.acks.insert(proposal, signers);
        } else if !system.locks.insert(proposal)
            || self.scenario.has_weakening(Weakening::NoHoldPhase)
        {
            (system.states).insert(executor.apply_command(proposal.state, proposal.command));
        }
        Some(())
    }

    fn inject_fault(
        &self,
        executor: &mut Executor,
        system: &mut System,
        fault: Fault,
    ) -> Option<()> {
        let find_newest =
            |index| (system.slots.iter()).rposition(|slot| slot.platform.index == index);
        match fault {
            Fault::LoseDisk(index) => {
                let slot_index = find_newest(index)?;
                system.slots[slot_index].is_running = false;
                let is_derived = self.scenario.has_weakening(Weakening::DerivedBallotKey);
                let platform = system.slots[slot_index].platform;
                system.start_process(executor, platform, is_derived.then_some(slot_index));
                (!self.scenario.limits_disk_losses || system.has_healthy_quorum(executor))
                    .then_some(())?;
            }
            Fault::CopyDisk(index) => {
                let platform = system.slots[find_newest(index)?].platform;
                system.start_process(executor, platform, None);
            }
            Fault::CloneVolume(index) => system.slots.push(system.slots[find_newest(index)?]),
            Fault::RestartAll => {
                for (slot, key_id) in
                    (system.slots.iter_mut().zip(0..)).filter(|(slot, _)| slot.is_available())
                {
                    let new_key_id = RESTART_KEY_ID + key_id;
                    slot.record = match self.scenario.weakening {
                        Some(Weakening::VolatileVotes) => {
                            start_empty(executor, slot.platform, key_id)
                        }
                        Some(Weakening::VolatileBallotKey) => {
                            start_empty(executor, slot.platform, new_key_id)
                        }
                        _ => executor.send_message(slot.record, Message::Restart(new_key_id))?,
                    };
                }
            }
        }
        system.fault_count += 1;
        Some(())
    }

    /// Whether the certified states have at most one value for each key that `get_entry` returns.
    fn has_unique_values<K: Ord, V: Clone + Eq>(
        &self,
        system: &System,
        get_entry: impl Fn(&VerifiedState) -> Option<(K, V)>,
    ) -> bool {
        let (executor, mut values) = (self.executor.lock().unwrap(), BTreeMap::new());
        (system
            .states
            .iter()
            .filter_map(|&state| get_entry(executor.get_state(state))))
        .all(|(key, value)| *values.entry(key).or_insert_with(|| value.clone()) == value)
    }
}

/// Returns a state with an active and an ended task, and one command of each kind that applies to it.
fn create_tasks(cluster: &mut Cluster, genesis: &VerifiedState) -> (VerifiedState, Vec<Command>) {
    let mut state = cluster.decide(genesis, build_delegation(genesis));
    let [task_id, ended_id] = ["a.active", "a.ended"].map(|name| {
        state = cluster.decide(&state, build_creation(&state, build_spec(name)));
        state.state().find_task(name).unwrap()
    });
    let build_retirement = |task_id| {
        build_task_change(TaskRequest::Retire {
            task_id,
            version: 1,
        })
    };
    state = cluster.decide(&state, build_retirement(ended_id));
    while !state.state().tasks[&ended_id].has_ended() {
        state = cluster.decide(&state, build_next_abort_command(&state, ended_id));
    }
    cluster.adopt_state(&state);
    let spec = TaskSpec {
        version: 2,
        ..build_spec("a.active")
    };
    // Its release of task 0 competes with those that are proposed alone.
    let mut group = vec![
        build_release(&state, 0, 1),
        build_next_abort_command(&state, task_id),
    ];
    group.sort_by_key(Command::find_round_task);
    let commands = vec![
        Command::Group(group),
        build_creation(&state, build_spec("a.new")),
        build_task_change(TaskRequest::Reshape { task_id, spec }),
        build_retirement(task_id),
        Command::DeleteTask(ended_id),
    ];
    (state, commands)
}

fn start_empty(executor: &mut Executor, platform: Platform, key_id: u8) -> RecordId {
    let anchor = executor.get_process(0).config.anchor.clone();
    executor.insert_process(Process::start_empty(&anchor, platform, key_id))
}

impl System {
    /// Starts an empty process, with a new ballot key or with that of the slot `key_slot`.
    fn start_process(
        &mut self,
        executor: &mut Executor,
        platform: Platform,
        key_slot: Option<usize>,
    ) -> &mut Slot {
        let key_id = key_slot.unwrap_or(self.slots.len()) as u8;
        self.slots.push(Slot {
            platform,
            record: start_empty(executor, platform, key_id),
            is_running: true,
            is_hostile: false,
        });
        self.slots.last_mut().unwrap()
    }

    fn count_needed_acks(&self, executor: &Executor, state: StateId) -> usize {
        let is_hostile_member =
            |slot: &&Slot| slot.is_hostile && executor.is_member(slot.record, state);
        executor.get_state(state).replica_set().quorum_size()
            - self.slots.iter().filter(is_hostile_member).count()
    }

    fn find_latest_state(&self, executor: &Executor) -> StateId {
        let get_position = |&state: &StateId| {
            let state = executor.get_state(state).state();
            (state.recovery_count, state.log_index)
        };
        self.states
            .iter()
            .copied()
            .max_by_key(get_position)
            .unwrap()
    }

    /// Lists the record of the newest honest process of each platform.
    fn list_addressed_records(&self) -> Vec<RecordId> {
        let is_newest = |(slot_index, slot): &(usize, &Slot)| {
            (self.slots[slot_index + 1..].iter()).all(|later| later.platform != slot.platform)
        };
        (self.slots.iter().enumerate().filter(is_newest))
            .filter_map(|(_, slot)| slot.is_available().then_some(slot.record))
            .collect()
    }

    /// Whether a quorum of the latest state's members has adopted a state in which they are members.
    fn has_healthy_quorum(&self, executor: &Executor) -> bool {
        let latest = self.find_latest_state(executor);
        let is_healthy = |&record: &RecordId| {
            executor.is_member(record, latest) && executor.get_process(record).replica.is_member()
        };
        let healthy_count = self
            .list_addressed_records()
            .into_iter()
            .filter(is_healthy)
            .count();
        healthy_count >= executor.get_state(latest).replica_set().quorum_size()
    }

    /// Lists the groups of `size` slots with distinct indexes that satisfy `predicate`, by index.
    fn list_groups(&self, size: usize, predicate: impl Fn(&Slot) -> bool) -> Vec<Vec<usize>> {
        let mut groups = vec![Vec::new()];
        for index in 0..6 {
            let shorter_count = groups.len();
            for (slot_index, slot) in self.slots.iter().enumerate() {
                if slot.platform.index == index && predicate(slot) {
                    groups.extend_from_within(..shorter_count);
                    (groups.iter_mut().rev().take(shorter_count))
                        .for_each(|group| group.push(slot_index));
                }
            }
        }
        groups.retain(|group| group.len() == size);
        groups
    }
}

impl Model for LogModel {
    type State = System;
    type Action = Action;

    fn init_states(&self) -> Vec<System> {
        let mut system = self.initial_system.clone();
        self.collect_commands(&mut self.executor.lock().unwrap(), &mut system);
        vec![system]
    }

    fn actions(&self, system: &System, actions: &mut Vec<Action>) {
        let (scenario, executor) = (&self.scenario, self.executor.lock().unwrap());
        actions.extend(
            scenario
                .faults
                .get(system.fault_count)
                .copied()
                .map(Action::InjectFault),
        );
        for &state in &system.states {
            let size = match scenario.has_single_acks {
                true => 1,
                false => system.count_needed_acks(&executor, state),
            };
            let groups = system.list_groups(size, Slot::is_available);
            let mut messages =
                Vec::from_iter(scenario.has_single_acks.then_some(Message::Adopt(state)));
            for &(_, command) in system.commands.range((state, 0)..=(state, CommandId::MAX)) {
                let proposals = (0..scenario.ballot_count).map(|ballot| ProposalId {
                    state,
                    ballot,
                    command,
                });
                let locks = proposals
                    .clone()
                    .filter(|proposal| system.locks.contains(proposal));
                for proposal in proposals {
                    if system.locks.contains(&proposal) {
                        messages.push(Message::Hold(proposal));
                    } else {
                        messages.push(Message::Vote(proposal, None));
                        messages.extend(
                            locks
                                .clone()
                                .map(|lock| Message::Vote(proposal, Some(lock.ballot))),
                        );
                    }
                }
            }
            for message in messages {
                actions.extend(
                    groups
                        .iter()
                        .map(|group| Action::Send(group.clone(), message)),
                );
            }
            let held = executor.get_state(state);
            if system.recovery_attempts < scenario.max_recovery_attempts
                && held.state().log_index < scenario.index_count
            {
                let groups = system
                    .list_groups(held.replica_set().replica_count().into(), |slot| {
                        slot.is_running
                    });
                actions.extend(
                    groups
                        .into_iter()
                        .map(|group| Action::SignRecovery(group, state)),
                );
            }
        }
    }

    fn next_state(&self, previous: &System, action: Action) -> Option<System> {
        let (executor, mut system) = (&mut *self.executor.lock().unwrap(), previous.clone());
        match action {
            Action::Send(group, message) => {
                for slot_index in group {
                    self.send_message(executor, &mut system, slot_index, message)?;
                }
            }
            Action::SignRecovery(group, base) => {
                let records = group
                    .iter()
                    .map(|&slot_index| system.slots[slot_index].record);
                let (state, records) = executor.sign_recovery(base, records.collect())?;
                for (slot_index, record) in group.into_iter().zip(records) {
                    if !system.slots[slot_index].is_hostile {
                        system.slots[slot_index].record = record;
                    }
                }
                system.recovery_attempts += u8::from(system.states.insert(state));
            }
            Action::InjectFault(fault) => self.inject_fault(executor, &mut system, fault)?,
        }
        if (&system.states, system.fault_count) != (&previous.states, previous.fault_count) {
            self.collect_commands(executor, &mut system);
        }
        Some(system)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |model: &Self, system| {
                model.has_unique_values(system, |held| {
                    Some((
                        (held.state().recovery_count, held.state().log_index),
                        held.digest(),
                    ))
                })
            }),
            Property::always(ONE_RELEASE, |model: &Self, system| {
                model.has_unique_values(system, |held| {
                    let task = get_task(held, 0);
                    Some((task.next_round, task.release??.digest()))
                })
            }),
            Property::always(ONE_OUTCOME, |model: &Self, system| {
                model.has_unique_values(system, |held| {
                    let outcome = &held.certified().outcomes.get(&get_task_id(0))?.statement;
                    Some((outcome.descriptor.round, *outcome))
                })
            }),
            Property::always(PROGRESS, |model: &Self, system: &System| {
                // The other controls break agreement, after which progress has no meaning.
                let is_checked = matches!(
                    model.scenario.weakening,
                    None | Some(Weakening::VolatileBallotKey | Weakening::ReplayableOffer)
                );
                let (executor, records) = (
                    &mut model.executor.lock().unwrap(),
                    system.list_addressed_records(),
                );
                !is_checked
                    || model
                        .progress
                        .lock()
                        .unwrap()
                        .can_finish_round(executor, records)
            }),
            Property::sometimes(COMPLETION, |model: &Self, system: &System| {
                let (scenario, executor) = (&model.scenario, model.executor.lock().unwrap());
                let latest = executor
                    .get_state(system.find_latest_state(&executor))
                    .state();
                system.fault_count == scenario.faults.len()
                    && latest.log_index == scenario.index_count
                    && (latest.recovery_count > 0) == (scenario.max_recovery_attempts > 0)
                    && (executor.permitted_roster.iter()).all(|roster| *roster == latest.roster)
            }),
        ]
    }
}
