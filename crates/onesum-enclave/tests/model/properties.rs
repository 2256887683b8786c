//! What must hold in every state of the model.

use onesum_enclave::message::{Ack, Role};
use onesum_protocol::{MIN_MEMBER_COUNT, QUORUM_SIZE, REPLICA_COUNT};
use stateright::Property;

use crate::common::ROUND;
use crate::replicas::{Choice, Evidence, Message, Proposal, Replicas, StateId};
use crate::system::{Fault, Phase, Scenario, State, Weakening};

pub const AGREEMENT: &str = "each round decides at most one release and one outcome";
pub const LOCKING: &str =
    "a lock has the value of its ballot's other locks and of earlier decisions";
pub const VALIDITY: &str = "no vote is under the floor, or precedes the decision that it follows";
pub const DISCLOSURE: &str = "an abort names a set if and only if that set's release is decided";
pub const LIVENESS: &str = "an honest aggregator can certify an outcome with any three replicas";
pub const LOCKED: &str =
    "the last proposal is locked, and every process is a voter, after the faults";

/// What the honest aggregator proposes, and a ballot after all that scenarios use.
const HONEST_PROPOSAL: Proposal = Proposal(Choice::Abort(9), 9);

pub fn list_properties() -> Vec<Property<Scenario>> {
    vec![
        Property::always(AGREEMENT, |scenario: &Scenario, state| {
            let decisions = scenario.list_decisions(state);
            decisions
                .clone()
                .all(|left| (decisions.clone()).all(|right| !are_conflicting(left, right)))
        }),
        // It implies agreement, and fails some steps earlier.
        Property::always(LOCKING, |_, state: &State| {
            state.list_locks().all(|lock| {
                state.proofs.iter().all(|&(other, phase)| {
                    let is_binding =
                        other.1 == lock.1 || (other.1 < lock.1 && phase == Phase::Hold);
                    !(is_binding && are_conflicting(lock.0, other.0))
                })
            })
        }),
        Property::always(VALIDITY, |scenario: &Scenario, state: &State| {
            (state.acks.iter())
                .all(|(proposal, ..)| is_valid(proposal.0, scenario.list_decisions(state)))
        }),
        Property::always(DISCLOSURE, |scenario: &Scenario, state| {
            let decisions =
                (scenario.list_decisions(state)).filter(|choice| choice.round() == ROUND);
            let released_count = (decisions.clone().filter(|choice| !choice.is_outcome()))
                .find_map(Choice::released_count);
            (decisions.filter(|choice| choice.is_outcome()))
                .all(|abort| abort.released_count() == released_count)
        }),
        Property::always(LIVENESS, |scenario: &Scenario, state| {
            !scenario.checks_liveness || can_finish_round(scenario, state)
        }),
        Property::sometimes(LOCKED, |scenario: &Scenario, state: &State| {
            let replicas = scenario.replicas.lock().unwrap();
            usize::from(state.fault_count) == scenario.faults.len()
                && state
                    .list_locks()
                    .any(|lock| scenario.proposals.last() == Some(&lock))
                && (state.processes.iter())
                    .all(|process| replicas.get_state(process.id).role == Role::Voter)
        }),
    ]
}

fn are_conflicting(left: Choice, right: Choice) -> bool {
    left != right && (left.round(), left.is_outcome()) == (right.round(), right.is_outcome())
}

fn is_valid(choice: Choice, mut decisions: impl Iterator<Item = Choice>) -> bool {
    match choice {
        Choice::Set { count, .. } if u32::from(count) < MIN_MEMBER_COUNT => false,
        Choice::SecondAbort(count) => decisions.any(|decided| decided == Choice::Abort(count)),
        _ => choice.round() == ROUND || decisions.any(Choice::is_outcome),
    }
}

/// Runs an honest aggregator that has none of the hostile one's acknowledgements or proofs. It
/// catches up the latest process of each replica, after which any one of them may be down.
fn can_finish_round(scenario: &Scenario, state: &State) -> bool {
    let replicas = &mut scenario.replicas.lock().unwrap();
    let mut ids = [0; REPLICA_COUNT];
    for process in &state.processes {
        ids[usize::from(replicas.get_state(process.id).index)] = process.id;
    }
    register_replicas(&mut ids, replicas);
    // Two replacements at once admit each other only after an operator has stopped an old process.
    if scenario
        .faults
        .starts_with(&[Fault::Replace(0), Fault::Replace(1)])
        && ids[..2]
            .iter()
            .all(|&id| replicas.get_state(id).role != Role::Voter)
    {
        ids[0] = replicas.declare_predecessor_stopped(ids[0]);
        register_replicas(&mut ids, replicas);
    }
    let Proposal(own_choice, ballot) = HONEST_PROPOSAL;
    let ballot = if scenario.weakening == Some(Weakening::NoBallots) {
        0
    } else {
        ballot
    };
    (0..REPLICA_COUNT).all(|offset| {
        let quorum: [_; QUORUM_SIZE] =
            std::array::from_fn(|index| ids[(offset + index) % REPLICA_COUNT]);
        let locks = quorum
            .iter()
            .filter_map(|&id| replicas.get_state(id).outcome_lock);
        let lock = locks.max_by_key(|lock| lock.1);
        let proposal = Proposal(lock.map_or(own_choice, |lock| lock.0), ballot);
        let evidence = lock.map_or(Evidence::Release(Choice::NoSet), |lock| {
            Evidence::Lock(lock.1)
        });
        let vote = Message::Vote(proposal, Some(evidence));
        let mut messages = [vote, Message::Hold(proposal), Message::Redeem(proposal)].into_iter();
        messages
            .try_fold(quorum, |quorum, message| {
                broadcast_message(quorum, message, replicas)
            })
            .is_some()
    })
}

/// A restart takes two passes. A new generation waits for that, and then takes three.
fn register_replicas(ids: &mut [StateId; REPLICA_COUNT], replicas: &mut Replicas) {
    for index in (0..REPLICA_COUNT).cycle().take(5 * REPLICA_COUNT) {
        if replicas.get_state(ids[index]).role != Role::Voter {
            exchange_statuses(ids, index, replicas);
        }
    }
}

fn exchange_statuses(ids: &mut [StateId; REPLICA_COUNT], index: usize, replicas: &mut Replicas) {
    let mut peer_ids = [None; REPLICA_COUNT];
    for peer in (0..REPLICA_COUNT).filter(|peer| *peer != index) {
        if let Some((id, _)) = replicas.deliver_message(ids[peer], Message::Register(ids[index])) {
            ids[peer] = id;
        }
        peer_ids[peer] = Some(ids[peer]);
    }
    if let Some((id, _)) = replicas.deliver_message(ids[index], Message::CatchUp(peer_ids)) {
        ids[index] = id;
    }
}

/// Returns the next states if every replica grants `message`, with consistent acknowledgements.
fn broadcast_message(
    mut quorum: [StateId; QUORUM_SIZE],
    message: Message,
    replicas: &mut Replicas,
) -> Option<[StateId; QUORUM_SIZE]> {
    let mut acks = Vec::new();
    for id in &mut quorum {
        let (next_id, ack_id) = replicas.deliver_message(*id, message)?;
        *id = next_id;
        acks.extend(ack_id.map(|ack_id| replicas.acks[usize::from(ack_id)]));
    }
    Ack::are_consistent(&acks).then_some(quorum)
}
