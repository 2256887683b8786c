//! The proposer, with competitors, lost messages and a hostile replica.

use onesum_log::*;
use onesum_protocol::*;

use crate::common::*;

#[test]
fn a_lock_is_completed_first_even_without_entries() {
    let (mut cluster, state) = Cluster::start(4);
    let locked = build_release(&state, 1, 1);
    cluster
        .get_process(2)
        .send(&Request::HoldLock(forge_proof(&state, 0, &locked)))
        .unwrap();
    // A later ballot prevents the completion by `HoldLock` alone.
    for index in [0, 1] {
        let request = build_vote_request(&state, 1, &build_release(&state, 0, index), None);
        cluster.get_process(index).send(&request).unwrap();
    }
    (cluster.iter_processes()).for_each(|process| process.host.has_entries = false);
    let decision = cluster
        .propose(&state, build_release(&state, 0, 0))
        .unwrap()
        .unwrap();
    assert_eq!(decision.command, Some(locked));
}

#[test]
fn a_proposer_that_is_behind_learns_the_state() {
    let (mut cluster, genesis) = Cluster::start(4);
    let state = cluster.finish_round(&genesis, 0);
    let result = cluster.propose(&genesis, build_release(&genesis, 0, 1));
    assert_eq!(
        result,
        Some(Ok(Decision {
            state,
            command: None
        }))
    );
}

#[test]
fn a_decision_needs_a_quorum_of_members() {
    for (replica_count, quorum_size) in [(4, 3), (6, 4)] {
        let (mut cluster, genesis) = Cluster::start(replica_count);
        cluster.processes[quorum_size..].fill(None);
        let state = cluster.finish_round(&genesis, 0);
        cluster.start_process(Platform::new(0, 0), 9);
        assert_eq!(cluster.propose(&state, build_release(&state, 0, 0)), None);
    }
}

#[test]
fn there_is_no_result_until_a_quorum_has_adopted_it() {
    let (mut cluster, genesis) = Cluster::start(4);
    let mut proposer = Proposer::new(genesis.clone(), build_release(&genesis, 0, 0));
    // `AdoptState`, `CastVote`, `HoldLock` and `SignState`.
    for _ in 0..4 {
        assert!(cluster.deliver_calls(&mut proposer));
    }
    // Neither a stopped replica nor an empty one counts.
    let stopped = cluster.processes[2].take();
    cluster.start_process(Platform::new(3, 0), 9);
    assert!(cluster.deliver_calls(&mut proposer));
    assert_eq!(proposer.get_result(), None);
    cluster.processes[2] = stopped;
    proposer.handle_timeout();
    assert!(cluster.deliver_calls(&mut proposer));
    assert_eq!(
        proposer
            .get_result()
            .unwrap()
            .unwrap()
            .state
            .state()
            .log_index,
        1
    );
}

/// A deterministic source of choices.
struct Random(Digest);

impl Random {
    fn choose_below(&mut self, bound: usize) -> usize {
        self.0 = Digest::hash_bytes(&self.0.0);
        usize::from(u16::from_le_bytes([self.0.0[0], self.0.0[1]])) % bound
    }
}

fn forge_response(random: &mut Random, state: &VerifiedState, recorded: &[Response]) -> Response {
    let mut lock: Lock = forge_proof(state, 8, &build_release(state, 0, 7));
    lock.proposal.ballot_number = 9;
    let ballot = Ballot {
        number: 9,
        ..forge_ballot(state, 8)
    };
    let acceptor = Box::new(Acceptor {
        ballot,
        vote: None,
        lock: Some(lock),
    });
    let mut later = state.certified().clone();
    later.state.log_index += 1;
    Response(match random.choose_below(6) {
        0 => Err(Refusal::Conflict(acceptor)),
        1 => Ok(Reply::Adopted {
            ballot_key: derive_ballot_key(0).public_key(),
            acceptor,
        }),
        2 => Err(Refusal::LaterState(later.into())),
        3 => Err(Refusal::OtherState),
        4 => Err(Refusal::InvalidPayload("false".to_owned())),
        _ => return recorded[random.choose_below(recorded.len())].clone(),
    })
}

#[test]
fn competing_proposers_agree_despite_lost_late_and_forged_responses() {
    let (initial_cluster, genesis) = Cluster::start(4);
    for seed in 0..40 {
        let (mut cluster, mut random) = (initial_cluster.clone(), Random(Digest([seed; 32])));
        let mut proposers = [0, 1, 2]
            .map(|set_id| Proposer::new(genesis.clone(), build_release(&genesis, 0, set_id)));
        let mut in_flight: Vec<(usize, Call, Option<Response>)> = Vec::new();
        let mut recorded = Vec::new();
        for step_count in 0.. {
            assert!(step_count < 5_000, "seed {seed} does not terminate");
            for (proposer_index, proposer) in proposers.iter_mut().enumerate() {
                in_flight.extend(
                    (proposer.take_calls().into_iter()).map(|call| (proposer_index, call, None)),
                );
            }
            if proposers
                .iter()
                .all(|proposer| proposer.get_result().is_some())
            {
                break;
            }
            if in_flight.is_empty() || random.choose_below(50) == 0 {
                proposers[random.choose_below(3)].handle_timeout();
                continue;
            }
            let (proposer_index, call, response) =
                in_flight.swap_remove(random.choose_below(in_flight.len()));
            match response {
                _ if random.choose_below(10) == 0 => {}
                Some(response) => proposers[proposer_index].handle_response(&call, response),
                None => {
                    let mut response =
                        Response(cluster.get_process(call.replica_index).send(&call.request));
                    recorded.push(response.clone());
                    if call.replica_index == 0 && random.choose_below(2) == 0 {
                        response = forge_response(&mut random, &genesis, &recorded);
                    }
                    in_flight.push((proposer_index, call, Some(response)));
                }
            }
        }
        let digests =
            proposers.map(|proposer| proposer.get_result().unwrap().unwrap().state.digest());
        assert_eq!(digests, [digests[0]; 3], "seed {seed}");
    }
}
