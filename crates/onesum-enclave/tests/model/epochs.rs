//! A model of one epoch that hostile owners sign, and that each host may permit at any time.

use std::hash::{Hash, Hasher};

use onesum_enclave::Replica;
use onesum_enclave::message::{Participant, Reply, Request};
use onesum_protocol::{AbortReason, DESCRIPTOR_LOOKAHEAD, QUORUM_SIZE, RoundNumber, Task};
use onesum_quorum::testing::{generate_ratchet, recover_without};
use stateright::{Checker, Model, Property};

use crate::common::*;

const ONE_DESCRIPTOR: &str = "no round has a descriptor in two epochs";
const CONSENT: &str = "a replica enters only an epoch that it, or every participant, permitted";
const GENERATED: &str = "the epoch gets a ratchet";
const JOINED: &str = "the absent replica enters without a permit";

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
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Permit(usize),
    AdoptAndDescribe(usize),
    /// With the statuses of the two replicas after it, whichever epoch they are in.
    Enter(usize),
    Generate,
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
        actions.push(Action::Generate);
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
            Action::AdoptAndDescribe(index) if !self.has_entered(&replicas[index]) => {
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
                let is_permitted = state.history.is_permitted;
                let has_consent = is_permitted[..ABSENT_INDEX.into()] == [true; 3];
                (state.replicas.iter().zip(is_permitted)).all(|(replica, is_permitted)| {
                    is_permitted || has_consent || !model.has_entered(replica)
                })
            }),
            Property::sometimes(GENERATED, |_, state: &State| state.history.has_ratchet),
            Property::sometimes(JOINED, |model: &Self, state: &State| {
                let index = usize::from(ABSENT_INDEX);
                model.has_entered(&state.replicas[index]) && !state.history.is_permitted[index]
            }),
        ]
    }
}

impl EpochModel {
    fn has_entered(&self, replica: &Replica) -> bool {
        replica.task().digest() == self.task.digest()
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
