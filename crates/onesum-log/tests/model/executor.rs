//! Runs the real state machine for the model, once per distinct record and request.
//!
//! The model names records, states and commands by number. An acknowledgement counts only if its
//! real signature verifies. Once a quorum's do, the certificate is signed again by the first quorum
//! of keys, so that the choice of signers does not multiply the records.

use std::collections::HashMap;

use onesum_log::*;
use onesum_protocol::*;

use crate::common::*;

pub type RecordId = u32;
pub type StateId = u16;
pub type CommandId = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProposalId {
    pub state: StateId,
    pub ballot: u8,
    pub command: CommandId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    /// `CastVote`, with the lock of the same command in this ballot.
    Vote(ProposalId, Option<u8>),
    Hold(ProposalId),
    Adopt(StateId),
    /// Restarts from the record, with this id for a new ballot key.
    Restart(u8),
    /// Gives the process the key of its index's member in this state, and keeps its votes.
    TakeMemberKey(StateId),
}

#[derive(Default)]
pub struct Executor {
    /// What every host permits.
    pub permitted_roster: Option<Roster>,
    /// The commands that create, reshape, retire and delete tasks.
    pub task_commands: Vec<Command>,
    pub processes: Vec<Process>,
    pub states: Vec<VerifiedState>,
    pub commands: Vec<Command>,
    record_ids: HashMap<Digest, RecordId>,
    state_ids: HashMap<Digest, StateId>,
    command_ids: HashMap<Digest, CommandId>,
    transitions: HashMap<(RecordId, Message), Option<RecordId>>,
    successors: HashMap<(StateId, CommandId), StateId>,
    round_commands: HashMap<StateId, Vec<CommandId>>,
    offer_commands: HashMap<(StateId, Vec<RecordId>, bool), Option<CommandId>>,
    recoveries: HashMap<(StateId, Vec<RecordId>), Option<Recovery>>,
}

/// The first state of a recovery, and its signers' records.
pub type Recovery = (StateId, Vec<RecordId>);

fn intern<T, Id: Copy + TryFrom<usize, Error: std::fmt::Debug>>(
    ids: &mut HashMap<Digest, Id>,
    values: &mut Vec<T>,
    digest: Digest,
    value: T,
) -> Id {
    *ids.entry(digest).or_insert_with(|| {
        values.push(value);
        Id::try_from(values.len() - 1).unwrap()
    })
}

impl Executor {
    pub fn get_process(&self, id: RecordId) -> &Process {
        &self.processes[id as usize]
    }

    pub fn get_state(&self, id: StateId) -> &VerifiedState {
        &self.states[usize::from(id)]
    }

    pub fn is_member(&self, record: RecordId, state: StateId) -> bool {
        let process = self.get_process(record);
        (self.get_state(state).state())
            .has_member(process.host.platform.index, process.replica.ballot_key())
    }

    pub fn insert_process(&mut self, process: Process) -> RecordId {
        let digest = Digest::hash_bytes(&process.disk);
        intern(&mut self.record_ids, &mut self.processes, digest, process)
    }

    pub fn insert_state(&mut self, state: VerifiedState) -> StateId {
        intern(&mut self.state_ids, &mut self.states, state.digest(), state)
    }

    /// Returns the id of `command`, if it applies to `state`.
    fn insert_command(&mut self, state: StateId, command: Command) -> Option<CommandId> {
        self.get_state(state).apply_command(&command).ok()?;
        Some(intern(
            &mut self.command_ids,
            &mut self.commands,
            command.digest(),
            command,
        ))
    }

    /// Returns the next record, unless the replica refuses or its acknowledgement does not count.
    pub fn send_message(&mut self, record: RecordId, message: Message) -> Option<RecordId> {
        if let Some(&next) = self.transitions.get(&(record, message)) {
            return next;
        }
        let next = (self.run_message(record, message)).map(|process| self.insert_process(process));
        self.transitions.insert((record, message), next);
        next
    }

    fn run_message(&self, record: RecordId, message: Message) -> Option<Process> {
        let mut process = self.get_process(record).clone();
        match message {
            Message::Vote(id, lock_ballot) => {
                let (state, command) = (
                    self.get_state(id.state),
                    &self.commands[usize::from(id.command)],
                );
                let roster = self.permitted_roster.as_ref();
                process.host.permit =
                    roster.map(|roster| state.state().propose_roster(roster).digest());
                let lock = lock_ballot.map(|ballot| forge_proof(state, ballot.into(), command));
                let request = build_vote_request(state, id.ballot.into(), command, lock);
                let vote = process.request_vote(&request).ok()?;
                let ack = Lock::to_ack(&self.build_proposal(id));
                vote.verify(&ack, &state.state().ballot_keys).ok()?;
            }
            Message::Hold(id) => {
                let (state, proposal) = (self.get_state(id.state), self.build_proposal(id));
                let lock = forge_proof(state, proposal.ballot_number, &proposal.command);
                let vote = process.request_vote(&Request::HoldLock(lock)).ok()?;
                (vote.verify(&Confirmation::to_ack(&proposal), &state.state().ballot_keys)).ok()?;
            }
            Message::Adopt(state) => {
                drop(process.send(&build_adoption(self.get_state(state))).ok()?)
            }
            Message::Restart(key_id) => process.restart(key_id),
            Message::TakeMemberKey(state) => {
                let index = usize::from(process.host.platform.index);
                let key_id = find_key_id(self.get_state(state).state().ballot_keys[index]?);
                *process.disk.last_chunk_mut()? = derive_ballot_seed(key_id);
                process.restart(key_id);
            }
        }
        Some(process)
    }

    fn build_proposal(&self, id: ProposalId) -> Proposal {
        Proposal {
            state_digest: self.get_state(id.state).digest(),
            ballot_number: id.ballot.into(),
            command: self.commands[usize::from(id.command)].clone(),
        }
    }

    /// Certifies the state after a decided `command`.
    pub fn apply_command(&mut self, state: StateId, command: CommandId) -> StateId {
        if let Some(&next) = self.successors.get(&(state, command)) {
            return next;
        }
        let held = self.get_state(state);
        let successor = held
            .apply_command(&self.commands[usize::from(command)])
            .unwrap();
        let next = self.insert_state(
            held.verify_later(&forge_certified_state(&successor))
                .unwrap(),
        );
        self.successors.insert((state, command), next);
        next
    }

    /// Lists those of two releases and two outcomes of task 0, and of `task_commands`, that apply to `state`.
    pub fn list_round_commands(&mut self, state: StateId) -> Vec<CommandId> {
        if !self.round_commands.contains_key(&state) {
            let held = self.get_state(state).clone();
            let (task_id, round) = (get_task_id(0), get_task(&held, 0).next_round);
            let outcomes = [1, 2].map(|list_id| Command::Outcome {
                outcome: describe_outcome(&held, 0, list_id).into(),
                seed_shares: forge_member_votes(&held, &SeedShare { task_id, round }),
            });
            let releases = [0, 1].map(|set_id| build_release(&held, 0, set_id));
            let ids = (releases.into_iter().chain(outcomes))
                .chain(self.task_commands.clone())
                .filter_map(|command| self.insert_command(state, command))
                .collect();
            self.round_commands.insert(state, ids);
        }
        self.round_commands[&state].clone()
    }

    /// Builds the change to `roster`, or else the join, from the offers that `records` would make.
    pub fn build_offer_command(
        &mut self,
        state: StateId,
        records: Vec<RecordId>,
        roster: Option<&Roster>,
    ) -> Option<CommandId> {
        let key = (state, records, roster.is_some());
        if let Some(&command) = self.offer_commands.get(&key) {
            return command;
        }
        let held = self.get_state(state).clone();
        let offers: Option<Vec<Offer>> = (key.1.iter())
            .map(|&record| self.get_process(record).clone().offer_key(&held).ok())
            .collect();
        let command = offers.and_then(|mut offers| {
            let command = match roster {
                Some(roster) if *roster == held.state().roster => return None,
                Some(roster) => build_roster_change(&held, roster.clone(), offers),
                None => Command::Join(offers.remove(0).into()),
            };
            self.insert_command(state, command)
        });
        self.offer_commands.insert(key, command);
        command
    }

    /// Has `records`, one for each index, sign a recovery from `base`.
    pub fn sign_recovery(&mut self, base: StateId, records: Vec<RecordId>) -> Option<Recovery> {
        let key = (base, records);
        if let Some(recovery) = self.recoveries.get(&key) {
            return recovery.clone();
        }
        let mut cluster = self.build_cluster(&key.1);
        let request = cluster.prepare_recovery(build_recovery_base(self.get_state(base), &[]), 1);
        let recovery = cluster.certify_recovery(&request).ok().map(|state| {
            let signers = cluster.processes.into_iter().flatten();
            (
                self.insert_state(state),
                signers.map(|signer| self.insert_process(signer)).collect(),
            )
        });
        self.recoveries.insert(key, recovery.clone());
        recovery
    }

    /// Gives each index's address to the last of `records` with that index.
    pub fn build_cluster(&self, records: &[RecordId]) -> Cluster {
        let mut cluster = Cluster {
            anchor: self.processes[0].config.anchor.clone(),
            processes: Default::default(),
        };
        for &record in records {
            let process = self.get_process(record).clone();
            let index = usize::from(process.host.platform.index);
            cluster.processes[index] = Some(process);
        }
        cluster
    }
}
