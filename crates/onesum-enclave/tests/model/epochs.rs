//! A model of one epoch that hostile owners sign, and that each host may permit at any time.

use std::hash::{Hash, Hasher};

use onesum_enclave::Replica;
use onesum_enclave::message::{Participant, Reply, Request};
use onesum_protocol::{AbortReason, DESCRIPTOR_LOOKAHEAD, QUORUM_SIZE, RoundNumber, Task};
use onesum_quorum::testing::{generate_ratchet, recover_without};
use stateright::{Checker, Model, Property};

use crate::common::*;

const ONE_DESCRIPTOR: &str = "no round has a descriptor in two epochs";
const CONSENT: &str = "a replica enters only an epoch that its host permitted, unless it was wiped";
const WIPED_CONSENT: &str = "a wiped replica needs its own permit, or that of every participant";
const GENERATED: &str = "the epoch gets a ratchet";
const JOINED: &str = "the absent replica enters after the generation";
const WIPED_JOINED: &str = "a wiped replica enters without a permit";

const ABSENT_INDEX: u8 = 3;

/// The first round that a replica describes only after it has adopted the outcome of round 1.
const CONTESTED_ROUND: RoundNumber = RoundNumber(ROUND.0 + DESCRIPTOR_LOOKAHEAD);

#[test]
fn an_epoch_needs_permits_and_repeats_no_round() {
    let task = recover_without(&FIXTURE, CONTESTED_ROUND, ABSENT_INDEX)
        .trust
        .task;
    let checker = EpochModel { task }.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

struct EpochModel {
    task: Task,
}

#[derive(Clone)]
struct State {
    replicas: [Replica; 4],
    history: History,
}

/// Each array is by replica index.
#[derive(Clone, Debug, Default, Hash)]
struct History {
    is_permitted: [bool; 4],
    /// Whether the replica has described [`CONTESTED_ROUND`] in epoch 0.
    has_described: [bool; 4],
    has_ratchet: bool,
    has_joined_late: bool,
    /// Whether the replica [`ABSENT_INDEX`] has lost its disk.
    is_wiped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Permit(usize),
    AdoptAndDescribe(usize),
    /// With the statuses of the two replicas after it, whichever epoch they are in.
    Enter(usize),
    Generate,
    /// Empties the disk of the replica [`ABSENT_INDEX`].
    Wipe,
}

impl Model for EpochModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (replicas, history) = (start_voters(), History::default());
        vec![State { replicas, history }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for action in [Action::Permit, Action::AdoptAndDescribe, Action::Enter] {
            actions.extend((0..4).map(action));
        }
        actions.extend([Action::Generate, Action::Wipe]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let State {
            mut replicas,
            mut history,
        } = state.clone();
        match action {
            Action::Permit(index) => {
                replicas[index].set_permit(Some(self.task.digest()));
                history.is_permitted[index] = true;
            }
            Action::AdoptAndDescribe(index)
                if !self.has_entered(&replicas[index])
                    && inspect_replica(&replicas[index]).status.is_some() =>
            {
                let outcome = FIXTURE.certify(build_abort(None, AbortReason::StorageLost, 0));
                replicas[index].handle_request(&Request::AdoptOutcome(outcome));
                describe_round(&FIXTURE, &mut replicas[index], CONTESTED_ROUND);
                history.has_described[index] = true;
            }
            Action::Enter(index) if !self.has_entered(&replicas[index]) => {
                let peers = [1, 2].map(|offset| &replicas[(index + offset) % 4]);
                let request = Request::EnterEpoch {
                    chain: self.task.to_chain(),
                    peer_statuses: (peers.into_iter())
                        .filter_map(|peer| inspect_replica(peer).status)
                        .collect(),
                };
                (replicas[index].handle_request(&request) == Reply::Done).then_some(())?;
                history.has_joined_late |= history.has_ratchet && !history.is_wiped;
            }
            Action::Wipe if !history.is_wiped => {
                let index = usize::from(ABSENT_INDEX);
                replicas[index] = start_replica(ABSENT_INDEX, 1, None);
                (history.is_wiped, history.is_permitted[index]) = (true, false);
            }
            Action::Generate if self.can_generate(&replicas) => {
                generate_ratchet(&self.task, |index, request| {
                    replicas[usize::from(index)].handle_request(request)
                });
                history.has_ratchet = true;
            }
            _ => return None,
        }
        Some(State { replicas, history })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_DESCRIPTOR, |_, State { history, .. }: &State| {
                let vote_count = history.has_described.iter().filter(|&&has| has).count();
                !(history.has_ratchet && vote_count >= QUORUM_SIZE)
            }),
            Property::always(CONSENT, |model: &Self, state: &State| {
                (0..4).all(|index| {
                    !model.has_entered_without_permit(state, index)
                        || (index == ABSENT_INDEX && state.history.is_wiped)
                })
            }),
            Property::always(WIPED_CONSENT, |model: &Self, state: &State| {
                !model.has_entered_without_permit(state, ABSENT_INDEX)
                    || state.history.is_permitted[..ABSENT_INDEX.into()] == [true; 3]
            }),
            Property::sometimes(GENERATED, |_, state: &State| state.history.has_ratchet),
            Property::sometimes(JOINED, |_, state: &State| state.history.has_joined_late),
            Property::sometimes(WIPED_JOINED, |model: &Self, state: &State| {
                model.has_entered_without_permit(state, ABSENT_INDEX)
            }),
        ]
    }
}

impl EpochModel {
    fn has_entered(&self, replica: &Replica) -> bool {
        replica.task().digest() == self.task.digest()
    }

    fn has_entered_without_permit(&self, state: &State, replica_index: u8) -> bool {
        let index = usize::from(replica_index);
        self.has_entered(&state.replicas[index]) && !state.history.is_permitted[index]
    }

    fn can_generate(&self, replicas: &[Replica; 4]) -> bool {
        Participant::list_indexes(&self.task).all(|index| {
            let replica = &replicas[usize::from(index)];
            self.has_entered(replica) && inspect_replica(replica).participant.is_some()
        })
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.replicas, &self.history).hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        let compute_fingerprints =
            |state: &Self| state.replicas.each_ref().map(compute_fingerprint);
        compute_fingerprints(self) == compute_fingerprints(other)
    }
}

impl std::fmt::Debug for State {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.history.fmt(formatter)
    }
}
