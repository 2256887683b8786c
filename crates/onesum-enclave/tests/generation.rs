//! Explores every interleaving of a ratchet's generation on the real state machine.
//!
//! Any number of aggregators deliver any contribution that was ever made for a process, at any
//! time. Run with `--nocapture` for the number of states.

mod common;

use std::collections::{BTreeSet, HashMap, HashSet};

use Fault::{Duplicate, Restart, Wipe};
use common::*;
use onesum_enclave::Replica;
use onesum_enclave::message::{Contribution, Participant, Refusal, Reply, Request};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Digest, Signed};
use onesum_quorum::testing::recover_without;

#[test]
fn generation_finishes_from_every_state_despite_restarts() {
    for faults in [[Restart(0), Restart(0)], [Restart(0), Restart(1)]] {
        assert_eq!(Explorer::new(&FIXTURE).count_ratchets(&faults), 1);
    }
}

#[test]
fn lost_disks_and_second_processes_give_no_second_ratchet() {
    for faults in [&[Wipe(0), Wipe(1)][..], &[Duplicate(0)]] {
        assert_eq!(Explorer::new(&FIXTURE).count_ratchets(faults), 1);
    }
}

#[test]
#[ignore = "takes minutes"]
fn second_processes_with_other_faults_give_no_second_ratchet() {
    assert_eq!(
        Explorer::new(&FIXTURE).count_ratchets(&[Duplicate(0), Wipe(1)]),
        1
    );
    let fixture = recover_without(&FIXTURE, ROUND.next(), 3);
    assert_eq!(
        Explorer::new(&fixture).count_ratchets(&[Duplicate(0), Duplicate(1)]),
        1
    );
}

#[test]
fn second_ratchet_needs_every_participant_to_lose_its_disk() {
    let fixture = recover_without(&FIXTURE, ROUND.next(), 3);
    assert_eq!(
        Explorer::new(&fixture).count_ratchets(&[Wipe(0), Wipe(1)]),
        1
    );
    assert_eq!(
        Explorer::new(&fixture).count_ratchets(&[Wipe(0), Wipe(1), Wipe(2)]),
        2
    );
}

#[test]
fn contribution_goes_only_to_an_attested_participant_and_opens_only_in_its_start() {
    let fixture = recover_without(&FIXTURE, ROUND.next(), 3);
    let start_process = |index, boot_count| start_in_task(&fixture, index, boot_count, 0, None);
    let (recipient, peer) = (start_process(0, 0), start_process(1, 0));
    let own = inspect_replica(&recipient);
    let (identity, participant) = (own.identity, own.participant.unwrap());
    let request_offer = |identity, recipient| Request::OfferContribution {
        identity,
        recipient,
    };

    let mut unattested = identity.clone();
    unattested.statement.transfer_key[0] ^= 1;
    let refusal = expect_refusal(&peer, &request_offer(unattested, participant.clone()));
    assert!(matches!(refusal, Refusal::UntrustedRecipient(_)));
    let mut substituted = participant.clone();
    substituted.statement.generation_key[0] ^= 1;
    let other_epoch = inspect_replica(&start_replica(0, 0, None))
        .participant
        .unwrap();
    for invalid in [substituted, other_epoch] {
        let refusal = expect_refusal(&peer, &request_offer(identity.clone(), invalid));
        assert_eq!(refusal, Refusal::InvalidContribution);
    }
    assert_eq!(
        expect_refusal(&start_process(3, 0), &request_offer(identity, participant)),
        Refusal::AbsentFromGeneration
    );

    let contribution = fetch_contribution(&mut peer.clone(), &recipient);
    for (replica, peer_indexes) in [
        (&start_process(0, 1), &[1][..]),
        (&recipient, &[2]),
        (&recipient, &[1, 1]),
    ] {
        let contributions = peer_indexes
            .iter()
            .map(|&index| (index, contribution.clone()));
        let refusal = expect_refusal(replica, &build_accept(contributions.collect()));
        assert_eq!(refusal, Refusal::InvalidContribution);
    }
}

/// Happens at any time, to the first process of a replica index, in the order given.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Restart(u8),
    Wipe(u8),
    /// Starts an empty process beside the running one.
    Duplicate(u8),
}

/// An index into [`Explorer::states`].
type StateId = usize;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct System {
    processes: Vec<Process>,
    fault_count: usize,
    /// Every ratchet that a process has activated.
    ratchet_ids: BTreeSet<[u8; 32]>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Process {
    state: StateId,
    /// The states that other processes have had since this one started.
    senders: BTreeSet<StateId>,
}

struct ReplicaState {
    replica: Replica,
    index: u8,
    ratchet_id: Option<Digest>,
}

struct Explorer<'a> {
    fixture: &'a Fixture,
    states: Vec<ReplicaState>,
    ids_by_fingerprint: HashMap<u64, StateId>,
    starts: HashMap<(u8, usize, Option<StateId>), StateId>,
    transitions: HashMap<(StateId, Vec<StateId>), StateId>,
}

impl<'a> Explorer<'a> {
    fn new(fixture: &'a Fixture) -> Self {
        Self {
            fixture,
            states: Vec::new(),
            ids_by_fingerprint: HashMap::new(),
            starts: HashMap::new(),
            transitions: HashMap::new(),
        }
    }

    /// Returns the most ratchets that one execution activates. If all faults are restarts, it also
    /// checks that an honest aggregator can finish from every state.
    fn count_ratchets(&mut self, faults: &[Fault]) -> usize {
        let checks_liveness = faults.iter().all(|fault| matches!(fault, Restart(_)));
        let mut initial = System::default();
        for index in Participant::list_indexes(&self.fixture.trust.task) {
            let state = self.start_process(index, 0, None);
            initial.processes.push(Process {
                state,
                senders: BTreeSet::new(),
            });
        }
        self.record_states(&mut initial);
        let (mut visited, mut pending) = (HashSet::from([initial.clone()]), vec![initial]);
        while let Some(system) = pending.pop() {
            assert!(!checks_liveness || self.finish_generation(&system));
            for mut next in self.list_successors(&system, faults.get(system.fault_count)) {
                self.record_states(&mut next);
                if visited.insert(next.clone()) {
                    pending.push(next);
                }
            }
        }
        println!("{faults:?}: {} states", visited.len());
        let counts = visited.iter().map(|system| system.ratchet_ids.len());
        counts.max().unwrap()
    }

    fn list_successors(&mut self, system: &System, fault: Option<&Fault>) -> Vec<System> {
        let mut successors = Vec::new();
        for (position, process) in system.processes.iter().enumerate() {
            let next_states: BTreeSet<_> = (self.list_selections(&process.senders).into_iter())
                .map(|senders| self.deliver_contributions(process.state, senders))
                .filter(|state| *state != process.state)
                .collect();
            for state in next_states {
                let mut next = system.clone();
                next.processes[position].state = state;
                successors.push(next);
            }
        }
        if let Some(&(Restart(index) | Wipe(index) | Duplicate(index))) = fault {
            let (mut next, position) = (system.clone(), usize::from(index));
            next.fault_count += 1;
            let disk = (fault == Some(&Restart(index))).then_some(next.processes[position].state);
            let state = self.start_process(index, next.fault_count, disk);
            let process = Process {
                state,
                senders: BTreeSet::new(),
            };
            match fault {
                Some(Duplicate(_)) => next.processes.push(process),
                _ => next.processes[position] = process,
            }
            successors.push(next);
        }
        successors
    }

    /// Lists every way to pick at most one of `senders` for each replica index.
    fn list_selections(&self, senders: &BTreeSet<StateId>) -> Vec<Vec<StateId>> {
        let mut selections = vec![Vec::new()];
        for index in 0..4 {
            let earlier_selections = selections.clone();
            for &sender in senders.iter().filter(|id| self.states[**id].index == index) {
                let append_sender = |earlier: &Vec<_>| [&earlier[..], &[sender]].concat();
                selections.extend(earlier_selections.iter().map(append_sender));
            }
        }
        selections
    }

    fn record_states(&self, system: &mut System) {
        let current: Vec<_> = system
            .processes
            .iter()
            .map(|process| process.state)
            .collect();
        for process in &mut system.processes {
            let own = &self.states[process.state];
            let peers = current
                .iter()
                .filter(|id| self.states[**id].index != own.index);
            process.senders.extend(peers);
            if let Some(ratchet_id) = own.ratchet_id {
                system.ratchet_ids.insert(ratchet_id.0);
                process.senders.clear();
            }
        }
    }

    /// Relays current contributions in two passes, and returns whether all are then active.
    fn finish_generation(&mut self, system: &System) -> bool {
        let mut states: Vec<_> = system
            .processes
            .iter()
            .map(|process| process.state)
            .collect();
        for position in (0..states.len()).chain(0..states.len()) {
            let mut senders = states.clone();
            let own = senders.remove(position);
            states[position] = self.deliver_contributions(own, senders);
        }
        states
            .iter()
            .all(|id| self.states[*id].ratchet_id.is_some())
    }

    /// The process draws its share at once, since it neither sends nor accepts anything before.
    fn start_process(&mut self, index: u8, boot_count: usize, disk: Option<StateId>) -> StateId {
        if let Some(&id) = self.starts.get(&(index, boot_count, disk)) {
            return id;
        }
        let state = disk.and_then(|id| self.states[id].replica.durable_state().cloned());
        let mut replica = start_in_task(self.fixture, index, boot_count as u8, 0, state);
        let recipient = start_in_task(self.fixture, index, 0, 0, None);
        fetch_contribution(&mut replica, &recipient);
        let id = self.insert_state(replica);
        self.starts.insert((index, boot_count, disk), id);
        id
    }

    fn deliver_contributions(&mut self, id: StateId, senders: Vec<StateId>) -> StateId {
        let key = (id, senders);
        if self.states[id].ratchet_id.is_some() {
            return id;
        }
        if let Some(&next_id) = self.transitions.get(&key) {
            return next_id;
        }
        let mut replica = self.states[id].replica.clone();
        let contributions = (key.1.iter().map(|sender| &self.states[*sender])).map(|peer| {
            (
                peer.index,
                fetch_contribution(&mut peer.replica.clone(), &replica),
            )
        });
        replica.handle_request(&build_accept(contributions.collect()));
        let next_id = self.insert_state(replica);
        self.transitions.insert(key, next_id);
        next_id
    }

    fn insert_state(&mut self, replica: Replica) -> StateId {
        let entry = self.ids_by_fingerprint.entry(compute_fingerprint(&replica));
        *entry.or_insert_with(|| {
            let reply = inspect_replica(&replica);
            self.states.push(ReplicaState {
                replica,
                index: reply.identity.statement.replica_index,
                ratchet_id: reply.status.map(|status| status.statement.ratchet_id),
            });
            self.states.len() - 1
        })
    }
}

fn fetch_contribution(sender: &mut Replica, recipient: &Replica) -> Signed<Contribution> {
    let own = inspect_replica(recipient);
    let request = Request::OfferContribution {
        identity: own.identity,
        recipient: own.participant.unwrap(),
    };
    match sender.handle_request(&request) {
        Reply::Contribution(contribution) => contribution,
        reply => panic!("expected a contribution, got {reply:?}"),
    }
}

fn build_accept(contributions: Vec<(u8, Signed<Contribution>)>) -> Request {
    Request::AcceptContributions {
        contributions,
        previous_outcome: None,
    }
}
