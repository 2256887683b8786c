//! An honest aggregator that takes over with the real `Proposer`. It knows only the genesis and what
//! the honest replicas tell it, and hostile replicas do not answer.

use std::collections::HashMap;

use onesum_log::*;

use crate::common::*;
use crate::executor::{Executor, RecordId};

const MAX_DECISION_COUNT: usize = 12;
/// Above the `recovery_count` and the key ids that the hostile aggregator's steps use.
const RECOVERY_COUNT: u32 = 2;
const FIRST_KEY_ID: u8 = 100;

#[derive(Default)]
pub struct ProgressCheck {
    pub allows_recovery: bool,
    pub results: HashMap<Vec<RecordId>, bool>,
}

impl ProgressCheck {
    /// Whether every one of `records` that is in the roster joins, and task 0 gets an outcome.
    pub fn can_finish_round(&mut self, executor: &mut Executor, records: Vec<RecordId>) -> bool {
        let mut visited = vec![records];
        let result = loop {
            let records = visited.last().unwrap();
            if let Some(&result) = self.results.get(records) {
                break result;
            }
            match self.run_step(executor, records) {
                Some(Some(next)) if visited.len() < MAX_DECISION_COUNT => visited.push(next),
                result => break result == Some(None),
            }
        };
        (self.results).extend(visited.into_iter().map(|records| (records, result)));
        result
    }

    /// Makes one decision or recovery. Returns the next records, or `Some(None)` if none is needed.
    fn run_step(
        &self,
        executor: &mut Executor,
        records: &[RecordId],
    ) -> Option<Option<Vec<RecordId>>> {
        let state = (records.iter())
            .filter_map(|&record| executor.get_process(record).replica.state())
            .fold(executor.get_state(0), |latest, held| {
                match held.state().is_later_than(latest.state()) {
                    true => held,
                    false => latest,
                }
            })
            .clone();
        let (addressed, mut next): (Vec<RecordId>, Vec<RecordId>) =
            records.iter().partition(|&&record| {
                let voting_key = executor.get_process(record).config.voting_key.public_key();
                state
                    .state()
                    .roster
                    .authorities
                    .voting_keys
                    .contains(&voting_key)
            });
        let mut cluster = executor.build_cluster(&addressed);
        let mut offers = Vec::new();
        for process in cluster.iter_processes() {
            process.send(&build_adoption(&state)).ok()?;
            if !process.replica.is_member() {
                if process.replica.is_replaced() {
                    process.restart(FIRST_KEY_ID + process.host.platform.index);
                }
                offers.push(process.request_offer(state.digest()).ok()?);
            }
        }
        let task = get_task(&state, 0);
        if cluster.iter_processes().count() - offers.len() < state.replica_set().quorum_size() {
            self.allows_recovery.then_some(())?;
            let absent_indexes: Vec<u8> = (0..state.replica_set().replica_count())
                .filter(|&index| cluster.processes[usize::from(index)].is_none())
                .collect();
            (cluster.recover_log(build_recovery_base(&state, &absent_indexes), RECOVERY_COUNT))
                .ok()?;
        } else {
            let command = match offers.pop() {
                Some(offer) => Command::Join(offer.into()),
                None if task.has_outcome => return Some(None),
                None if task.release.is_none() => build_release(&state, 0, 0),
                None => cluster.build_outcome(&state, 0, 1),
            };
            // A completed roster change can lack its quorum until the new replicas have addresses.
            let mut proposer = Proposer::new(state.clone(), command);
            for _ in 0..2 {
                while cluster.deliver_calls(&mut proposer) {}
                proposer.handle_timeout();
            }
        }
        let processes = cluster.processes.into_iter().flatten();
        next.extend(processes.map(|process| executor.insert_process(process)));
        Some(Some(next))
    }
}
