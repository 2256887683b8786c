//! The full audit of a round, and the comparison of its sum with the members' plain updates.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use onesum_client::{Client, ClientError, ResultFiles};
use onesum_protocol::api::RefusedUpload;
use onesum_protocol::{DeviceId, MemberList, Round, RoundNumber, Task, VerifiedOutcome};

use crate::discrepancy::{Discrepancy, compare_sums};
use crate::phone::Cohort;
use crate::plan::PhonePlan;
use crate::population::{IdPrefix, derive_device_id, extract_prefix};
use crate::update::UpdateSource;
use crate::workers::{Workers, measure_cpu_time};
use crate::{Scenario, Shard, SimulationError};

/// A result that passed the client library's full audit or, in a shard other than the first, all of
/// it but the validation of each entry.
pub(crate) struct Audit {
    pub outcome: VerifiedOutcome,
    pub members: MemberList,
    pub cpu_time: Duration,
    /// The devices that the service lists as refused.
    pub refused_devices: HashSet<DeviceId>,
    /// The comparison with the plain updates, unless the round was aborted.
    pub sum_check: Option<Result<(), Discrepancy>>,
}

/// Recomputes the sum of any members, of any shard, from the scenario alone.
pub(crate) struct PlainSums {
    scenario: Scenario,
    phone_indexes: HashMap<IdPrefix, u32>,
}

impl PlainSums {
    pub fn new(scenario: &Scenario) -> Self {
        let seed = scenario.seed;
        Self {
            scenario: scenario.clone(),
            phone_indexes: (0..scenario.phone_count)
                .map(|index| (extract_prefix(derive_device_id(seed, index)), index))
                .collect(),
        }
    }

    /// Returns `None` if the device is not a simulated one.
    pub fn find_phone_index(&self, device_id: DeviceId) -> Option<u32> {
        self.phone_indexes.get(&extract_prefix(device_id)).copied()
    }

    /// Compares `sum` with the sum of the members' updates, on the current rayon pool.
    pub fn check_sum(
        &self,
        round: &Round,
        members: impl Iterator<Item = DeviceId>,
        sum: &[i64],
    ) -> Result<(), Discrepancy> {
        let find_update = |device_id| {
            let phone_index =
                (self.find_phone_index(device_id)).ok_or(Discrepancy::UnknownMember(device_id))?;
            Ok(PhonePlan::name_update(
                &self.scenario,
                round.number(),
                phone_index,
            ))
        };
        let ids = members.map(find_update).collect::<Result<Vec<_>, _>>()?;
        let updates = UpdateSource::new(round.task(), self.scenario.seed);
        compare_sums(sum, &updates.sum_updates(&ids))
    }
}

/// Returns the update that the checker expects of the phone with `phone_index` in `round`.
pub fn derive_update(
    scenario: &Scenario,
    task: &Task,
    round: RoundNumber,
    phone_index: u32,
) -> Vec<i32> {
    let id = PhonePlan::name_update(scenario, round, phone_index);
    UpdateSource::new(task, scenario.seed).generate_update(id)
}

pub(crate) async fn audit_round(
    cohort: &Arc<Cohort>,
    client: &Client,
    workers: &Workers,
    outcome: &VerifiedOutcome,
    shard: Shard,
) -> Result<Audit, SimulationError> {
    // The simulator knows the updates, so it compares the sum with them and needs no commitments.
    let (files, cohort) = (client.download_files(outcome).await?, cohort.clone());
    let round = outcome.outcome().round();
    let refusals = client.fetch_refusals(round).await?;
    workers
        .run(move || audit_bundle(&cohort, round, files, &refusals, shard))
        .await
}

fn audit_bundle(
    cohort: &Cohort,
    round: RoundNumber,
    mut files: ResultFiles,
    refusals: &[RefusedUpload],
    shard: Shard,
) -> Result<Audit, SimulationError> {
    let fleet = &cohort.fleet;
    // Validating every entry is most of the audit, so one shard does it for all. The merge checks
    // that they saw the same outcome.
    let unaudited_list = files.members.take_if(|_| !shard.is_first());
    let (result, cpu_time) = measure_cpu_time(|| {
        let mut result = files.verify(&fleet.trust, round, None)?;
        if let Some(list) = unaudited_list {
            result.members = Some(
                result
                    .outcome
                    .verify_members(&list)
                    .map_err(ClientError::from)?,
            );
        }
        Ok(result)
    });
    let result = result.map_err(|cause| SimulationError::Audit { round, cause })?;
    let members = result.members.expect("a bundle holds the member list");

    let sum_check = result.sum.map(|sum| {
        let device_ids = members.entries().iter().map(|entry| entry.device_id());
        fleet
            .plain_sums
            .check_sum(result.outcome.round(), device_ids, sum.values())
    });
    Ok(Audit {
        outcome: result.outcome,
        members,
        cpu_time,
        refused_devices: refusals.iter().map(|refusal| refusal.device_id).collect(),
        sum_check,
    })
}
