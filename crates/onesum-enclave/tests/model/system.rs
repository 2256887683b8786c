//! The model: four replicas, their faults, and an aggregator that sends whatever it can build.
//!
//! Three reductions keep it finite and small. A new process catches up at once, from any two or
//! three peers. It receives each peer's registration reply as soon as there are two. And only a
//! process's first acknowledgement of a proposal is kept, since a later one knows no less.

use std::sync::Mutex;

use onesum_enclave::message::{Ack, MIN_PEER_COUNT, Role};
use onesum_protocol::QUORUM_SIZE;
use stateright::{Model, Property};

use crate::common::{ROUND, start_voters};
use crate::properties::list_properties;
use crate::replicas::{AckId, Choice, Evidence, Message, Proposal, Replicas, StateId};

/// Each names a replica index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Restart(u8),
    Wipe(u8),
    /// To any earlier disk of that replica.
    RollBack(u8),
    /// An empty process on another host, while the old one runs on.
    Replace(u8),
    /// A second process from a block-level copy of the host with any earlier disk, or an empty one.
    Clone(u8),
}

impl Fault {
    fn replica_index(self) -> u8 {
        let (Self::Restart(index)
        | Self::Wipe(index)
        | Self::RollBack(index)
        | Self::Replace(index)
        | Self::Clone(index)) = self;
        index
    }
}

/// A rule or an assumption that a negative control removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    QuorumOfTwo,
    /// Acknowledgements of superseded processes count.
    NoFencing,
    /// A lock counts as the decision.
    NoHold,
    /// The honest aggregator has only ballot 0.
    NoBallots,
    /// A rolled-back replica need not catch up before the next fault.
    OverlappingRollbacks,
    /// An outcome may follow a release that was only proposed.
    UndecidedRelease,
}

#[derive(Default)]
pub struct Scenario {
    pub proposals: Vec<Proposal>,
    /// In this order, each at any time.
    pub faults: Vec<Fault>,
    pub weakening: Option<Weakening>,
    /// Whether the aggregator may end a round by sending its outcome.
    pub can_adopt_outcomes: bool,
    /// Sends replica 2 only the first proposal and replica 3 only the second, so that their quorums
    /// share just the faulty replicas, and has no lock of the last ballot held. An admitted
    /// generation registers its first restart at once, at two peers that admitted it.
    pub is_reduced: bool,
    /// Whether no vote is requested before the last fault.
    pub are_faults_first: bool,
    pub checks_liveness: bool,
    pub replicas: Mutex<Replicas>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub processes: Vec<Process>,
    pub fault_count: u8,
    /// Sorted, and only for phases without a proof.
    pub acks: Vec<(Proposal, Phase, AckId)>,
    /// Sorted. Which replicas signed a proof makes no difference afterwards.
    pub proofs: Vec<(Proposal, Phase)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Phase {
    Vote,
    Hold,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Process {
    pub id: StateId,
    /// Earlier states, kept only while a later fault can restore one of their disks.
    history: Vec<StateId>,
    /// By replica index, the processes that registered this process's claim, with their states then.
    registered_by: [Option<(usize, StateId)>; 4],
}

/// Each names a process first.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Send(usize, Message),
    /// Registers a candidate at the second process.
    Register(usize, usize),
    /// Applies the next fault, with this disk.
    Inject(usize, Option<StateId>),
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut replicas = self.replicas.lock().unwrap();
        let processes = start_voters().map(|replica| Process {
            id: replicas.insert_state(replica),
            ..Process::default()
        });
        vec![State {
            processes: processes.into(),
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let replicas = self.replicas.lock().unwrap();
        let get_role = |process: &Process| &replicas.get_state(process.id).role;
        let is_claim_due = self.weakening != Some(Weakening::OverlappingRollbacks)
            && state
                .processes
                .iter()
                .any(|process| *get_role(process) == Role::Starting);
        for (position, process) in state.processes.iter().enumerate() {
            match get_role(process) {
                Role::Starting | Role::Learner => {
                    list_catch_ups(state, position, &replicas, actions)
                }
                _ if is_claim_due => {}
                Role::Candidate(_) => actions.extend(
                    (0..state.processes.len()).map(|peer| Action::Register(position, peer)),
                ),
                Role::Voter
                    if self.are_faults_first
                        && usize::from(state.fault_count) < self.faults.len() => {}
                Role::Voter => {
                    let mut messages = self.list_messages(state);
                    if self.is_reduced {
                        let index = replicas.get_state(process.id).index;
                        messages.retain(|&message| self.is_in_reduced_model(index, message));
                    }
                    actions.extend(
                        messages
                            .into_iter()
                            .map(|message| Action::Send(position, message)),
                    );
                }
            }
        }
        if !is_claim_due {
            self.list_faults(state, &replicas, actions);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let replicas = &mut self.replicas.lock().unwrap();
        match action {
            Action::Send(position, message) => {
                self.send_message(state, position, message, replicas)
            }
            Action::Register(position, peer) => {
                self.register_claim(state, position, peer, replicas)
            }
            Action::Inject(position, disk) => {
                Some(self.inject_fault(state, position, disk, replicas))
            }
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        list_properties()
    }
}

impl Scenario {
    /// Lists the choices for which the aggregator can get a key or public votes.
    pub fn list_decisions(&self, state: &State) -> impl Iterator<Item = Choice> + Clone {
        let is_lock_enough = self.weakening == Some(Weakening::NoHold);
        (state.proofs.iter())
            .filter(move |(_, phase)| *phase == Phase::Hold || is_lock_enough)
            .map(|(proposal, _)| proposal.0)
    }

    fn list_messages(&self, state: &State) -> Vec<Message> {
        let decisions = self.list_decisions(state);
        let mut messages: Vec<_> = state.list_locks().map(Message::Hold).collect();
        let releases = self.list_confirmed_releases(state);
        for &proposal in &self.proposals {
            messages.push(Message::Vote(proposal, None));
            if proposal.0.is_outcome() {
                messages.extend(
                    (releases.iter())
                        .map(|&release| Message::Vote(proposal, Some(Evidence::Release(release)))),
                );
            }
            let earlier_locks = state
                .list_locks()
                .filter(|lock| lock.0 == proposal.0 && lock.1 < proposal.1);
            messages.extend(
                earlier_locks.map(|lock| Message::Vote(proposal, Some(Evidence::Lock(lock.1)))),
            );
        }
        if self.can_adopt_outcomes {
            messages.extend(
                decisions
                    .filter(|choice| choice.is_outcome())
                    .map(Message::Adopt),
            );
        }
        messages
    }

    /// A scenario that proposes no release in round 1 starts after the decision to release nothing.
    fn list_confirmed_releases(&self, state: &State) -> Vec<Choice> {
        let mut releases: Vec<_> = (self.proposals.iter().map(|proposal| proposal.0))
            .filter(|choice| !choice.is_outcome() && choice.round() == ROUND)
            .collect();
        if releases.is_empty() {
            releases.push(Choice::NoSet);
        } else if self.weakening != Some(Weakening::UndecidedRelease) {
            releases.retain(|release| {
                self.list_decisions(state)
                    .any(|decided| decided == *release)
            });
        }
        releases
    }

    fn is_in_reduced_model(&self, replica_index: u8, message: Message) -> bool {
        match message {
            Message::Hold(lock) if lock.1 == self.proposals[1].1 => false,
            Message::Hold(proposal) | Message::Vote(proposal, _) => {
                replica_index < 2 || proposal == self.proposals[usize::from(replica_index) - 2]
            }
            _ => true,
        }
    }

    fn list_faults(&self, state: &State, replicas: &Replicas, actions: &mut Vec<Action>) {
        let (past_faults, [fault, ..]) = self.faults.split_at(state.fault_count.into()) else {
            return;
        };
        let is_stale = |fault: &Fault| {
            let process = &state.processes[usize::from(fault.replica_index())];
            matches!(fault, Fault::RollBack(_))
                && replicas.get_state(process.id).role != Role::Voter
        };
        if self.weakening != Some(Weakening::OverlappingRollbacks)
            && past_faults.iter().any(is_stale)
        {
            return;
        }
        let position = usize::from(fault.replica_index());
        let process = &state.processes[position];
        let all_disks = process
            .history
            .iter()
            .chain([&process.id])
            .copied()
            .map(Some);
        let disks = match fault {
            Fault::Restart(_) => vec![Some(process.id)],
            Fault::Wipe(_) | Fault::Replace(_) => vec![None],
            Fault::RollBack(_) => all_disks.collect(),
            Fault::Clone(_) => all_disks.chain([None]).collect(),
        };
        actions.extend(disks.into_iter().map(|disk| Action::Inject(position, disk)));
    }

    fn inject_fault(
        &self,
        state: &State,
        position: usize,
        disk: Option<StateId>,
        replicas: &mut Replicas,
    ) -> State {
        let mut state = state.clone();
        let fault = self.faults[usize::from(state.fault_count)];
        state.fault_count += 1;
        let host = u8::from(matches!(fault, Fault::Replace(_)));
        let id = replicas.start_replica(fault.replica_index(), state.fault_count, host, disk);
        if let Fault::Replace(_) | Fault::Clone(_) = fault {
            state.processes.push(Process {
                id,
                ..Process::default()
            });
        } else {
            self.set_process_state(&mut state, position, id);
            state.processes[position].registered_by = [None; 4];
        }
        if !self.may_restore(&state, position) {
            state.processes[position].history.clear();
        }
        state
    }

    fn send_message(
        &self,
        state: &State,
        position: usize,
        message: Message,
        replicas: &mut Replicas,
    ) -> Option<State> {
        let (id, ack_id) = replicas.deliver_message(state.processes[position].id, message)?;
        let ack = match (message, ack_id) {
            (Message::Vote(proposal, _), Some(ack_id)) => Some((proposal, Phase::Vote, ack_id)),
            (Message::Hold(proposal), Some(ack_id)) => Some((proposal, Phase::Hold, ack_id)),
            _ => None,
        };
        let new_ack = ack.filter(|&(proposal, phase, ack_id)| {
            let get_signer = |ack: Ack| {
                (
                    ack.vote.replica_index,
                    ack.incarnations[usize::from(ack.vote.replica_index)],
                )
            };
            let signer = get_signer(replicas.acks[usize::from(ack_id)]);
            !state.proofs.contains(&(proposal, phase))
                && state
                    .list_acks(proposal, phase, replicas)
                    .all(|known| get_signer(known) != signer)
        });
        if id == state.processes[position].id && new_ack.is_none() {
            return None;
        }
        let mut state = state.clone();
        self.set_process_state(&mut state, position, id);
        if let Some(ack @ (proposal, phase, _)) = new_ack {
            state.acks.push(ack);
            state.acks.sort();
            let acks: Vec<_> = state.list_acks(proposal, phase, replicas).collect();
            if self.contains_quorum(&[], &acks) {
                state.acks.retain(|ack| (ack.0, ack.1) != (proposal, phase));
                state.proofs.push((proposal, phase));
                state.proofs.sort();
            }
        }
        Some(state)
    }

    /// Whether some of `others` extend `chosen` to a proof.
    fn contains_quorum(&self, chosen: &[Ack], others: &[Ack]) -> bool {
        if chosen.len() == QUORUM_SIZE - usize::from(self.weakening == Some(Weakening::QuorumOfTwo))
        {
            return self.weakening == Some(Weakening::NoFencing) || Ack::are_consistent(chosen);
        }
        others.iter().enumerate().any(|(position, next)| {
            (chosen.iter()).all(|ack| ack.vote.replica_index != next.vote.replica_index)
                && self.contains_quorum(&[chosen, &[*next]].concat(), &others[position + 1..])
        })
    }

    fn register_claim(
        &self,
        state: &State,
        position: usize,
        peer: usize,
        replicas: &mut Replicas,
    ) -> Option<State> {
        let (id, peer_id) = (state.processes[position].id, state.processes[peer].id);
        let mut registered_by = state.processes[position].registered_by;
        let peer_index = replicas.get_state(peer_id).index;
        if peer_index == replicas.get_state(id).index
            || registered_by[usize::from(peer_index)].is_some()
        {
            return None;
        }
        let (peer_id, _) = replicas.deliver_message(peer_id, Message::Register(id))?;
        let mut state = state.clone();
        self.set_process_state(&mut state, peer, peer_id);
        registered_by[usize::from(peer_index)] = Some((peer, peer_id));
        if registered_by.iter().flatten().count() >= MIN_PEER_COUNT {
            let peer_ids = registered_by.map(|registrar| Some(registrar?.1));
            let (next_id, _) = replicas.deliver_message(id, Message::CatchUp(peer_ids))?;
            self.set_process_state(&mut state, position, next_id);
            if replicas.get_state(next_id).role != replicas.get_state(id).role {
                state.processes[position].registered_by = [None; 4];
                let restart_counts = [id, next_id].map(|id| match &replicas.get_state(id).role {
                    Role::Candidate(claim) => Some(claim.statement.incarnation.restart_count),
                    _ => None,
                });
                if self.is_reduced && restart_counts == [Some(0), Some(1)] {
                    for (peer, _) in registered_by.into_iter().flatten().take(MIN_PEER_COUNT) {
                        state = self.register_claim(&state, position, peer, replicas)?;
                    }
                }
                return Some(state);
            }
        }
        state.processes[position].registered_by = registered_by;
        Some(state)
    }

    fn set_process_state(&self, state: &mut State, position: usize, id: StateId) {
        let previous_id = std::mem::replace(&mut state.processes[position].id, id);
        if previous_id != id && self.may_restore(state, position) {
            state.processes[position].history.push(previous_id);
        }
    }

    fn may_restore(&self, state: &State, position: usize) -> bool {
        self.faults[state.fault_count.into()..].iter().any(|fault| {
            matches!(*fault, Fault::RollBack(index) | Fault::Clone(index) if usize::from(index) == position)
        })
    }
}

impl State {
    pub fn list_locks(&self) -> impl Iterator<Item = Proposal> {
        (self.proofs.iter().filter(|proof| proof.1 == Phase::Vote)).map(|proof| proof.0)
    }

    fn list_acks(
        &self,
        proposal: Proposal,
        phase: Phase,
        replicas: &Replicas,
    ) -> impl Iterator<Item = Ack> {
        (self
            .acks
            .iter()
            .filter(move |ack| (ack.0, ack.1) == (proposal, phase)))
        .map(|ack| replicas.acks[usize::from(ack.2)])
    }
}

/// Offers the process at `position` the current statuses of every two or three peers.
fn list_catch_ups(state: &State, position: usize, replicas: &Replicas, actions: &mut Vec<Action>) {
    let get_index = |process: &Process| usize::from(replicas.get_state(process.id).index);
    let own_index = get_index(&state.processes[position]);
    let mut selections = vec![[None; 4]];
    for peer in (state.processes.iter()).filter(|peer| get_index(peer) != own_index) {
        for mut peer_ids in selections.clone() {
            if peer_ids[get_index(peer)].replace(peer.id).is_none() {
                selections.push(peer_ids);
            }
        }
    }
    selections.retain(|peer_ids| peer_ids.iter().flatten().count() >= MIN_PEER_COUNT);
    let to_action = |peer_ids| Action::Send(position, Message::CatchUp(peer_ids));
    actions.extend(selections.into_iter().map(to_action));
}
