//! The privacy that a training run has cost its devices, from the certified member lists in its archive.
//!
//! Invariant: a round whose members are unknown counts against every device.

use std::collections::HashMap;
use std::path::Path;

use onesum_client::read_trust_file;
use onesum_protocol::{DeviceId, MemberSet, RoundNumber, Trust, Verdict, VerifiedOutcome};
use onesum_tensors::{Guarantee, Schema};

use crate::LineageError;
use crate::archive::{Archive, Event, TRUST_FILE, build_members_name};

/// The service takes a model for at most this many rounds after the open one.
const MAX_UNRECORDED_ROUND_COUNT: usize = 64;

/// What the rounds of one lineage have cost the device that they cost most.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub struct RunPrivacy {
    /// That device's guarantee. Its zCDP is infinite if a round had no noise.
    pub guarantee: Guarantee,
    /// The rounds whose member lists were read.
    pub round_count: u64,
    /// The devices in those lists.
    pub device_count: u64,
    /// The most lists that have one device.
    pub max_rounds_per_device: u32,
    /// The least difference between the numbers of two rounds of one device, without the rounds of `gap` steps.
    pub min_separation: Option<u64>,
    /// The rounds that may have a sum, and have no member list in the archive. They include those that the trainer
    /// has given a model, and has not recorded.
    pub unlisted_rounds: Vec<RoundNumber>,
    /// The first round of each gap of a recovery. Nothing shows what a gap's rounds released, so they are not counted.
    pub gap_rounds: Vec<RoundNumber>,
}

struct Participation {
    zcdp: f64,
    round_count: u32,
    /// The number of recorded rounds up to the device's last one.
    last_position: u64,
}

/// Reads the archive in `directory`. The default of `trust` is the archive's copy. Blocks on the CPU and the disk.
pub fn compute_run_privacy(
    directory: &Path,
    trust: Option<&Trust>,
    dishonest_share: f64,
) -> Result<RunPrivacy, LineageError> {
    let archive = Archive(directory.into());
    // A running trainer deletes a round's model after it has recorded the round, so this is read first.
    let last_published_round = archive.find_last_published_round()?;
    let manifest = archive.read_manifest()?;
    if manifest.is_simulated {
        return Err(LineageError::Simulated);
    }
    let trust = match trust {
        Some(trust) => trust.clone(),
        None => read_trust_file(archive.resolve(TRUST_FILE))?,
    };
    let trust = archive.read_chain(&archive.read_task(&trust)?)?;
    let compute_cost =
        |schema: &Schema| Ok::<_, LineageError>(schema.compute_guarantee(1, dishonest_share)?.zcdp);
    let mut accountant = Accountant::default();
    // The most that a round of an unknown schema can have cost.
    let mut max_cost = compute_cost(&archive.read_schema()?)?;
    let mut next_round = None;
    for step in &manifest.steps {
        next_round = step.event.get_next_round().or(next_round);
        if let Event::Sum { .. } | Event::Abort { .. } | Event::Skip { .. } = step.event {
            accountant.recorded_round_count += 1;
        }
        match step.event {
            Event::Reshape(digests) => {
                let schema = archive.read_later_schema(digests.schema_digest)?;
                max_cost = max_cost.max(compute_cost(&schema)?);
            }
            Event::Sum { round } | Event::Abort { round } => {
                let outcome = archive.read_outcome(&trust.task, round)?;
                if find_released_set(&outcome).is_some() {
                    let cost = match outcome.round().task().parameters().schema_digest {
                        Some(digest) => compute_cost(&archive.find_schema(digest)?)?,
                        None => max_cost,
                    };
                    accountant.add_round(round, cost, read_members(&archive, &outcome)?);
                }
            }
            Event::Skip { round, .. } => accountant.add_round(round, max_cost, None),
            Event::Gap { round, .. } => accountant.gap_rounds.push(round),
            Event::SimulatedSum { .. } => return Err(LineageError::Simulated),
            Event::Configuration { .. } | Event::Publication { .. } | Event::Start { .. } => {}
        }
    }
    if let Some((first, last)) = next_round.zip(last_published_round) {
        for round in (first.0..=last.0).take(MAX_UNRECORDED_ROUND_COUNT) {
            accountant.add_round(RoundNumber(round), max_cost, None);
        }
    }
    Ok(accountant.into_report())
}

/// Returns the members whose sum the server can have learnt, which an aborted round can have too.
pub(crate) fn find_released_set(outcome: &VerifiedOutcome) -> Option<MemberSet> {
    let statement = outcome.outcome();
    match statement.verdict {
        Verdict::Published { .. } => Some(statement.members),
        Verdict::Aborted { released, .. } => released,
    }
}

/// Returns the devices whose updates the replicas have released, if the archive shows them.
fn read_members(
    archive: &Archive,
    outcome: &VerifiedOutcome,
) -> Result<Option<Vec<DeviceId>>, LineageError> {
    let (statement, round) = (outcome.outcome(), outcome.outcome().round());
    let name = build_members_name(round);
    if !archive.resolve(&name).exists() || find_released_set(outcome) != Some(statement.members) {
        return Ok(None);
    }
    let members = (outcome.verify_members(&archive.read_bytes(&name)?))
        .map_err(|cause| LineageError::InvalidRound { round, cause })?;
    Ok(Some(Vec::from_iter(
        members.entries().iter().map(|entry| entry.device_id()),
    )))
}

#[derive(Default)]
struct Accountant {
    devices: HashMap<DeviceId, Participation>,
    round_count: u64,
    /// The rounds that have a step of their own. A recovery's gap can include some, if its backup lacked them.
    recorded_round_count: u64,
    min_separation: Option<u64>,
    unlisted_rounds: Vec<RoundNumber>,
    unlisted_zcdp: f64,
    gap_rounds: Vec<RoundNumber>,
}

impl Accountant {
    fn add_round(&mut self, round: RoundNumber, zcdp: f64, members: Option<Vec<DeviceId>>) {
        let Some(members) = members else {
            self.unlisted_rounds.push(round);
            self.unlisted_zcdp += zcdp;
            return;
        };
        self.round_count += 1;
        let position = self.recorded_round_count;
        for device_id in members {
            let device = self.devices.entry(device_id).or_insert(Participation {
                zcdp: 0.0,
                round_count: 0,
                last_position: position,
            });
            if device.round_count > 0 {
                let separation = position.abs_diff(device.last_position);
                self.min_separation = Some(separation.min(self.min_separation.unwrap_or(u64::MAX)));
            }
            device.zcdp += zcdp;
            device.round_count += 1;
            device.last_position = position;
        }
    }

    fn into_report(self) -> RunPrivacy {
        let devices = self.devices.values();
        let max_zcdp = (devices.clone().map(|device| device.zcdp)).fold(0.0, f64::max);
        RunPrivacy {
            guarantee: Guarantee {
                zcdp: max_zcdp + self.unlisted_zcdp,
            },
            round_count: self.round_count,
            device_count: self.devices.len() as u64,
            max_rounds_per_device: devices.map(|device| device.round_count).max().unwrap_or(0),
            min_separation: self.min_separation,
            unlisted_rounds: self.unlisted_rounds,
            gap_rounds: self.gap_rounds,
        }
    }
}
