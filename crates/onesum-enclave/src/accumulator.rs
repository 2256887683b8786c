//! The running sums over one round's members. Entries themselves are not kept.
//!
//! An accumulator is a function of the member list alone, so it is never stored: after a restart,
//! an aggregator sends the entries again.

use std::collections::BTreeSet;

use onesum_protocol::{
    Entry, InvalidEntry, MemberAccumulator, MemberSet, ModelDigest, Round, RoundSecretKey,
};

use crate::device_set::DeviceSet;
use crate::message::{MAX_APPEND_COUNT, Refusal};
use crate::{WORKER_COUNT, Workers};

/// The entries of one thread's job. Shorter signature batches cost more for each entry.
const JOB_ENTRY_COUNT: usize = MAX_APPEND_COUNT.div_ceil(WORKER_COUNT + 1);

/// The sums over at most `max_clients` distinct devices that signed one model.
#[derive(Clone)]
pub(crate) struct Accumulator {
    device_ids: DeviceSet,
    sums: MemberAccumulator,
}

impl Accumulator {
    pub fn new(round: Round, round_key: RoundSecretKey) -> Self {
        let max_clients = round.task().parameters().max_clients;
        Self {
            device_ids: DeviceSet::new(max_clients as usize, round.descriptor_digest()),
            sums: MemberAccumulator::new(round, round_key),
        }
    }

    pub fn sums(&self) -> &MemberAccumulator {
        &self.sums
    }

    pub fn to_set(&self) -> MemberSet {
        self.sums.to_set()
    }

    /// Adds all of `entries`, or none of them.
    pub fn append_entries(
        &mut self,
        model_digest: ModelDigest,
        entries: &[Entry],
        workers: &Workers,
    ) -> Result<(), Refusal> {
        let pinned_digest = self.sums.round().model_digest();
        if model_digest != pinned_digest {
            return Err(Refusal::OtherModel(pinned_digest));
        }
        self.check_new_devices(entries)?;
        let build_job = |entries: &[Entry]| {
            let (round, round_key) = (self.sums.round().clone(), self.sums.round_key().clone());
            let entries = entries.to_vec();
            move || round_key.sum_entries(&round, &entries)
        };
        let results = workers.run_jobs(entries.chunks(JOB_ENTRY_COUNT).map(build_job).collect());
        let mut job_sums = Vec::new();
        for result in results {
            let sums = result.map_err(|InvalidEntry { index, source }| Refusal::InvalidEntry {
                index: (job_sums.len() * JOB_ENTRY_COUNT + index) as u32,
                reason: source.to_string(),
            })?;
            job_sums.push(sums);
        }
        for sums in &job_sums {
            self.sums.add_sums(sums);
        }
        for entry in entries {
            self.device_ids.insert(entry.device_id());
        }
        Ok(())
    }

    fn check_new_devices(&self, entries: &[Entry]) -> Result<(), Refusal> {
        if entries.len() > MAX_APPEND_COUNT {
            return Err(Refusal::Malformed(format!(
                "the request has {} entries; the limit is {MAX_APPEND_COUNT}",
                entries.len()
            )));
        }
        let count = (self.device_ids.len() + entries.len()) as u32;
        let task = self.sums.round().task();
        if count > task.parameters().max_clients {
            return Err(Refusal::from_member_count(count, task));
        }
        let mut new_ids = BTreeSet::new();
        (entries.iter().map(Entry::device_id))
            .find(|id| self.device_ids.contains(id) || !new_ids.insert(*id))
            .map_or(Ok(()), |id| Err(Refusal::DuplicateDevice(id)))
    }
}
