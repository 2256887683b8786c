//! Exhaustive searches over what the enclave adds to the log, on real replicas.
//!
//! The aggregator sends any request to any process, in any order. A process is identified by its
//! status, so each of its transitions runs only once.

use std::collections::{HashMap, HashSet};

use onesum_enclave::message::{Reply, Request, Role, Status, count_required_peers};
use onesum_log::VerifiedState;
use onesum_protocol::{Digest, Hashable};

use crate::common::*;
use crate::links::recover_copy;

#[test]
fn acknowledged_watermark_survives_joins_beside_the_removed_processes() {
    for (deployment, join_count) in [(&*FOUR, 2), (&*SIX, 1)] {
        for swap_epoch in 0..join_count {
            let result = WatermarkModel::new(deployment, join_count, Some(swap_epoch)).search(true);
            println!(
                "{} replicas, epoch {swap_epoch}: {result:?}",
                deployment.replicas.len()
            );
            assert!(result.has_admitted_all && !result.has_loss, "{result:?}");
        }
    }
}

#[test]
fn watermark_is_lost_if_a_quorum_spans_epochs_or_a_reader_counts_an_unadmitted_member() {
    assert!(WatermarkModel::new(&FOUR, 1, None).search(true).has_loss);
    assert!(
        WatermarkModel::new(&FOUR, 1, Some(0))
            .search(false)
            .has_loss
    );
}

/// Index `i` is replaced in epoch `i + 1`, and every process keeps running.
struct WatermarkModel {
    /// By epoch.
    states: Vec<VerifiedState>,
    /// The first members, and then each replacement after its offer.
    processes: Vec<Process>,
    /// The epoch in which the aggregator counts acknowledgements, or `None` for all at once.
    swap_epoch: Option<usize>,
}

/// Each local state that one process has reached, and the transitions between them.
struct Process {
    replicas: Vec<(TestReplica, Status)>,
    transitions: HashMap<(u8, Action), (u8, bool)>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Action {
    Adopt(usize),
    Swap,
    /// Each peer's process and local state.
    CatchUp(Vec<(usize, u8)>),
}

/// Each process's local state, and a bit for each index that has acknowledged the watermark.
type SystemState = (Vec<u8>, u8);

#[derive(Debug, Default)]
struct SearchResult {
    state_count: usize,
    /// Whether a reader can miss a watermark that a quorum acknowledged.
    has_loss: bool,
    /// Whether every replacement can catch up after such an acknowledgement.
    has_admitted_all: bool,
}

impl WatermarkModel {
    fn new(first: &Deployment, join_count: usize, swap_epoch: Option<usize>) -> Self {
        let (mut deployment, mut replicas) = (first.clone(), first.replicas.clone());
        let mut states = vec![first.state().clone()];
        for index in 0..join_count {
            let mut replacement = first.replicas[index].start_replacement(1);
            deployment.fetch_offer(&mut replacement);
            replicas.push(replacement.clone());
            deployment.join_replica(replacement);
            states.push(deployment.state().clone());
        }
        let create_process = |replica: TestReplica| Process {
            replicas: vec![(replica.clone(), replica.get_status())],
            transitions: HashMap::new(),
        };
        Self {
            states,
            processes: replicas.into_iter().map(create_process).collect(),
            swap_epoch,
        }
    }

    fn search(&mut self, needs_admission: bool) -> SearchResult {
        let replica_set = self.states[0].replica_set();
        let replica_count = usize::from(replica_set.replica_count());
        let initial: SystemState = (vec![0; self.processes.len()], 0);
        let (mut visited, mut pending) = (HashSet::from([initial.clone()]), vec![initial]);
        let mut result = SearchResult::default();
        while let Some((locals, acknowledged)) = pending.pop() {
            let statuses = self.list_statuses(&locals);
            if acknowledged.count_ones() as usize >= replica_set.quorum_size() {
                result.has_admitted_all |= statuses[replica_count..]
                    .iter()
                    .all(|status| status.is_admitted);
                result.has_loss |= (self.swap_epoch.unwrap_or(0)..self.states.len()).any(|epoch| {
                    let lacking = (statuses.iter())
                        .filter(|status| status.position.unwrap().epoch.number == epoch as u64)
                        .filter(|status| status.is_admitted || !needs_admission)
                        .filter(|status| {
                            status.tasks.values().any(|task| task.watermarks.is_empty())
                        });
                    lacking.count() > replica_set.spare_count()
                });
            }
            for process_index in 0..locals.len() {
                for action in
                    self.list_actions(&locals, process_index, count_required_peers(replica_set))
                {
                    let (mut next, replica_index) = (locals.clone(), process_index % replica_count);
                    let (local, is_acknowledged) =
                        self.apply_action(process_index, locals[process_index], action);
                    next[process_index] = local;
                    let successor = (
                        next,
                        acknowledged | u8::from(is_acknowledged) << replica_index,
                    );
                    if !visited.contains(&successor) {
                        visited.insert(successor.clone());
                        pending.push(successor);
                    }
                }
            }
        }
        result.state_count = visited.len();
        result
    }

    fn list_statuses(&self, locals: &[u8]) -> Vec<&Status> {
        (self.processes.iter().zip(locals))
            .map(|(process, local)| &process.replicas[usize::from(*local)].1)
            .collect()
    }

    /// A member that has yet to catch up is shown each set of `peer_count` other processes.
    fn list_actions(&self, locals: &[u8], process_index: usize, peer_count: usize) -> Vec<Action> {
        let mut actions: Vec<_> = (0..self.states.len())
            .map(Action::Adopt)
            .chain([Action::Swap])
            .collect();
        if self.list_statuses(locals)[process_index].role == Role::Starting {
            let masks = (0_u32..1 << locals.len()).filter(|mask| {
                mask.count_ones() as usize == peer_count && mask >> process_index & 1 == 0
            });
            actions.extend(masks.map(|mask| {
                let peers = locals.iter().copied().enumerate();
                Action::CatchUp(peers.filter(|(index, _)| mask >> index & 1 == 1).collect())
            }));
        }
        actions
    }

    /// Returns the next local state, and whether the process acknowledged the watermark.
    fn apply_action(&mut self, process_index: usize, local: u8, action: Action) -> (u8, bool) {
        let (process, key) = (&self.processes[process_index], (local, action));
        if let Some(known) = process.transitions.get(&key) {
            return *known;
        }
        let (mut replica, status) = process.replicas[usize::from(local)].clone();
        let request = match &key.1 {
            Action::Adopt(epoch) => build_adoption(self.states[*epoch].certified()),
            Action::Swap => {
                let epoch = self
                    .swap_epoch
                    .map_or(status.position.unwrap().epoch, |epoch| {
                        onesum_enclave::message::EpochId::from_state(self.states[epoch].state())
                    });
                let is_four = replica.platform().trust.task.id() == FOUR.task_id();
                let deployment = if is_four { &*FOUR } else { &*SIX };
                build_swap(epoch, None, &sign_watermark(deployment, ROUND, 1))
            }
            Action::CatchUp(peers) => replica.build_catch_up(
                (peers.iter())
                    .map(|&(index, local)| &self.processes[index].replicas[usize::from(local)].0),
            ),
        };
        let is_acknowledged = matches!(replica.handle_request(&request), Reply::Watermark(Some(_)));
        let (process, status) = (&mut self.processes[process_index], replica.get_status());
        let known_index = process
            .replicas
            .iter()
            .position(|(_, known)| *known == status);
        let next = known_index.unwrap_or_else(|| {
            process.replicas.push((replica, status));
            process.replicas.len() - 1
        });
        process
            .transitions
            .insert(key, (next as u8, is_acknowledged));
        (next as u8, is_acknowledged)
    }
}

/// One member meets its own deployment's recovery, one without it, and two recovered copies.
#[test]
fn member_leaves_its_log_only_for_a_recovery_that_its_host_permitted() {
    let (mut own, mut without) = (FOUR.clone(), FOUR.clone());
    let link_request = own.prepare_link(own.to_recovery_base(&[]), 1);
    without.begin_log(without.to_recovery_base(&[0]), 2);
    let states = [
        own.sign_link(&link_request),
        without.state().certified().clone(),
        recover_copy(&FOUR, 1).state().certified().clone(),
        recover_copy(&FOUR, 3).state().certified().clone(),
    ];
    let proposals = (states.each_ref()).map(|state| state.links[1].link.proposal.digest());
    let sign_request = Request::Log(onesum_log::Request::SignLink(Box::new(link_request)));

    // Each item has the replica, and whether it has signed the first of `states`.
    let mut pending = vec![(FOUR.replicas[0].clone(), false)];
    let (mut visited, mut adopted_indexes) = (HashSet::new(), HashSet::new());
    while let Some((replica, has_signed)) = pending.pop() {
        let (status, permits) = (replica.get_status(), &replica.platform().evidence.permits);
        let permit = permits.unused;
        let were_permitted = proposals.map(|digest| permits.recoveries.contains(&digest));
        if !visited.insert((
            status.position.unwrap().state_digest,
            status.role,
            permit,
            were_permitted,
            has_signed,
        )) {
            continue;
        }
        pending.push((replica.restart(), has_signed));
        for permit in proposals.map(Some).into_iter().chain([None::<Digest>]) {
            let mut permitted = replica.clone();
            permitted.set_permit(permit);
            pending.push((permitted, has_signed));
        }
        let mut signer = replica.clone();
        let is_signed = is_accepted(&signer.handle_request(&sign_request));
        assert!(!is_signed || has_signed || permit == Some(proposals[0]));
        pending.push((signer, has_signed || is_signed));
        for (index, state) in states.iter().enumerate() {
            let mut next = replica.clone();
            next.handle_request(&build_adoption(state));
            if next.get_status().position != status.position && !status.tasks.is_empty() {
                assert!(were_permitted[index], "state {index}");
                adopted_indexes.insert(index);
            }
            pending.push((next, has_signed));
        }
    }
    println!("{} states", visited.len());
    assert_eq!(adopted_indexes.len(), states.len());
}
