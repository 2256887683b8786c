//! The scenario file: what to run against, and how the phones behave.
//!
//! `contributing/simulation.md` lists every key. A [`Scenario`] from [`Scenario::load`] is within the
//! limits that the other modules rely on.

mod tables;
mod tasks;

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::Path;
use std::{fs, io};

use onesum_cluster::InitOptions;
use serde::{Deserialize, Serialize};

pub use self::tables::{
    Arrivals, ClusterSettings, DeploymentSettings, Downloads, Dropouts, FaultyPhones,
    GeneratorSettings, Links, MisbehavingPhones, Retries,
};
pub(crate) use self::tasks::TaskPlan;
pub use self::tasks::TaskSettings;
use crate::FaultSettings;

/// The most phones in a round.
const MAX_PHONE_COUNT: u32 = 5_000_000;
const MAX_ROUND_COUNT: u32 = 1_000_000;
const MAX_SECONDS: f64 = 86_400.0;
/// A round selects this many of the enrolled devices for each phone. One phone in 3,000 then has no selected device.
const SELECTED_COUNT_PER_PHONE: f64 = 8.0;

/// A whole run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The phones that are scheduled in each round, over all shards.
    pub phone_count: u32,
    /// The enrolled devices, among which each round selects its phones. Without it, every round has the same devices.
    pub enrolled_count: Option<u32>,
    /// The number of consecutive rounds.
    #[serde(default = "get_default_round_count")]
    pub round_count: u32,
    /// Determines devices, updates, links and behaviors.
    #[serde(default)]
    pub seed: u64,
    /// Any other outcome fails the run.
    #[serde(default)]
    pub expected_outcome: OutcomeKind,
    /// Whether the run, as the trainer, gives each round a model of its own.
    #[serde(default)]
    pub assign_models: bool,
    /// The cluster that the run starts, unless `deployment` names a running one.
    #[serde(default)]
    pub cluster: ClusterSettings,
    /// A running deployment.
    #[serde(default)]
    pub deployment: DeploymentSettings,
    /// The tasks that the run creates in its own cluster.
    #[serde(default)]
    pub tasks: TaskSettings,
    /// When phones start.
    #[serde(default)]
    pub arrivals: Arrivals,
    /// How fast phones send and receive.
    #[serde(default)]
    pub links: Links,
    /// Phones that vanish.
    #[serde(default)]
    pub dropouts: Dropouts,
    /// Phones that send more than one request for their update.
    #[serde(default)]
    pub retries: Retries,
    /// Phones that occupy the service and never finish their upload.
    #[serde(default)]
    pub misbehaving: MisbehavingPhones,
    /// Phones whose upload has a defect.
    #[serde(default)]
    pub faulty: FaultyPhones,
    /// Members that fetch the result.
    #[serde(default)]
    pub downloads: Downloads,
    /// The generator's own shortcuts and limits.
    #[serde(default)]
    pub generator: GeneratorSettings,
    /// The faults that the run injects into its own cluster.
    #[serde(default)]
    pub faults: FaultSettings,
}

/// How a round ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum OutcomeKind {
    /// The round has a sum.
    #[default]
    Published,
    /// The round has no sum.
    Aborted,
}

/// Why a scenario cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ScenarioError {
    #[error(transparent)]
    Read(#[from] io::Error),
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("the override {assignment:?} is invalid: {reason}")]
    Override { assignment: String, reason: String },
    #[error("generator.prove_ahead needs assign_models = true and generator.reuse_segments = true")]
    ProveAhead,
    #[error("downloads.model_bytes_per_value needs assign_models = true")]
    ModelDownloads,
    #[error("{key} is {value}; expected {minimum} to {maximum}")]
    OutOfRange {
        key: &'static str,
        value: String,
        minimum: String,
        maximum: String,
    },
}

impl Scenario {
    /// Reads and validates a scenario file. Its relative paths start at its own directory.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        let mut scenario = Self::from_toml(&fs::read_to_string(path)?)?;
        let DeploymentSettings {
            directory,
            trust,
            enrolment_key,
            trainer_key,
            delegate_key,
            aggregator_config,
            ..
        } = &mut scenario.deployment;
        for relative_path in [
            &mut scenario.cluster.directory,
            directory,
            trust,
            enrolment_key,
            trainer_key,
            delegate_key,
            aggregator_config,
        ]
        .into_iter()
        .flatten()
        {
            *relative_path = path.with_file_name(&relative_path);
        }
        Ok(scenario)
    }

    /// Parses and validates the text of a scenario file.
    pub fn from_toml(text: &str) -> Result<Self, ScenarioError> {
        let scenario: Self = toml::from_str(text)?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// Applies a TOML assignment such as `cluster.round_seconds = 60`. The result is not validated,
    /// since several assignments may be valid only together.
    pub fn apply_override(&mut self, assignment: &str) -> Result<(), ScenarioError> {
        let reject = |reason: &dyn Display| ScenarioError::Override {
            assignment: assignment.to_owned(),
            reason: reason.to_string().trim().to_owned(),
        };
        let mut table = toml::Table::try_from(&*self).map_err(|error| reject(&error))?;
        for (key, value) in assignment
            .parse::<toml::Table>()
            .map_err(|error| reject(&error))?
        {
            match (table.get_mut(&key), value) {
                (Some(toml::Value::Table(current)), toml::Value::Table(changes)) => {
                    current.extend(changes)
                }
                (_, value) => drop(table.insert(key, value)),
            }
        }
        *self = table.try_into().map_err(|error| reject(&error))?;
        Ok(())
    }

    /// Returns the retention of the run's own cluster. That of a running deployment is unknown.
    pub(crate) fn get_retained_rounds(&self) -> Option<u64> {
        let retained_rounds = self.cluster.retained_rounds;
        (!self.deployment.is_set())
            .then(|| retained_rounds.unwrap_or(InitOptions::DEFAULT.retained_rounds))
    }

    /// Returns the selection rate of a task that the run creates, if it has `enrolled_count`.
    pub(crate) fn compute_selection_rate(&self) -> Option<f64> {
        let selected_count = SELECTED_COUNT_PER_PHONE * f64::from(self.phone_count);
        Some((selected_count / f64::from(self.enrolled_count?)).clamp(1e-6, 1.0))
    }

    /// Drops the settings that may differ between the machines of one run.
    pub(crate) fn extract_workload(&self) -> Self {
        Self {
            cluster: ClusterSettings::default(),
            deployment: DeploymentSettings::default(),
            generator: GeneratorSettings {
                reuse_segments: self.generator.reuse_segments,
                unmodified_share: self.generator.unmodified_share,
                ..GeneratorSettings::default()
            },
            ..self.clone()
        }
    }

    /// Checks every value's range. The cluster checks its own table when it is created.
    pub fn validate(&self) -> Result<(), ScenarioError> {
        macro_rules! check {
            ($range:expr => $($first:ident $(.$rest:ident)?),+) => {
                $(check_range(concat!(stringify!($first) $(, ".", stringify!($rest))?), self.$first $(.$rest)?, $range)?;)+
            };
        }
        check!(1..=MAX_PHONE_COUNT => phone_count);
        check!(1..=MAX_ROUND_COUNT => round_count);
        check!(0.0..=1.0 =>
            arrivals.paced_window_share, arrivals.stampede_share, arrivals.rush_share,
            dropouts.before_upload_share, dropouts.during_upload_share, dropouts.silent_share,
            dropouts.one_byte_short_share, dropouts.after_upload_share,
            retries.broken_connection_share, retries.lost_reply_share, retries.duplicate_share, retries.heavy_share,
            misbehaving.stall_share, misbehaving.restart_share, misbehaving.resume_share,
            faulty.wrong_key_share, faulty.flipped_bit_share, faulty.wrong_commitment_share, faulty.wrong_opening_share,
            faulty.wrong_seed_share, faulty.damaged_envelope_share,
            faulty.oversized_noise_share, faulty.oversized_norm_share, faulty.wrong_model_share,
            downloads.member_share, downloads.verify_share, downloads.window_share,
            generator.unmodified_share, faults.deadline_share);
        check!(0.0..=MAX_SECONDS => arrivals.burst_seconds, generator.model_delay_seconds, faults.max_gap_seconds, faults.max_duration_seconds);
        check!(0.001..=MAX_SECONDS => misbehaving.interval_seconds);
        check!(0..=16 => faults.concurrency);
        check!(1.0..=MAX_SECONDS => generator.timeout_seconds);
        check!(0.001..=1e6 => links.median_uplink_mbit_s, links.downlink_ratio);
        check!(0.0..=3.0 => links.sigma);
        check!(1..=1 << 16 => links.write_bytes);
        check!(1..=1 << 24 => generator.max_active_phones);
        check!(0..=19 => generator.nice);
        check!(0..=10_000 => retries.heavy_repeat_count);
        check!(0..=8 => downloads.model_bytes_per_value);
        let enrolled_count = self.enrolled_count.unwrap_or(u32::MAX);
        check_range(
            "enrolled_count",
            enrolled_count,
            self.phone_count..=u32::MAX,
        )?;
        self.tasks.validate()?;
        if self.downloads.model_bytes_per_value > 0 && !self.assign_models {
            return Err(ScenarioError::ModelDownloads);
        }
        if self.generator.prove_ahead && !(self.assign_models && self.generator.reuse_segments) {
            return Err(ScenarioError::ProveAhead);
        }
        let replica_count = self
            .cluster
            .replica_count
            .unwrap_or(InitOptions::DEFAULT.replica_count);
        for (key, index) in [
            ("faults.down_replica", self.faults.down_replica),
            ("faults.corrupted_replica", self.faults.corrupted_replica),
        ] {
            check_range(key, index.unwrap_or(0), 0..=replica_count.saturating_sub(1))?;
        }
        if self.faults.down_replica.is_some() {
            // The loss of a second replica's state is outside the fault model.
            check_range(
                "with faults.down_replica, faults.concurrency",
                self.faults.concurrency,
                0..=0,
            )?;
        }

        // Shares such as 0.7 and 0.3 may add up to slightly more than 1 in binary.
        let check_total =
            |key, total: f64| check_range(key, (total * 1e9).round() / 1e9, 0.0..=1.0);
        check_total(
            "arrivals.stampede_share + arrivals.rush_share",
            self.arrivals.stampede_share + self.arrivals.rush_share,
        )?;
        check_total(
            "the sum of the shares in [dropouts], [retries], [misbehaving] and [faulty]",
            self.dropouts.sum_shares()
                + self.retries.sum_shares()
                + self.misbehaving.sum_shares()
                + self.faulty.sum_shares(),
        )
    }
}

fn get_default_round_count() -> u32 {
    1
}

fn check_range<T: PartialOrd + Display>(
    key: &'static str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), ScenarioError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(ScenarioError::OutOfRange {
        key,
        value: value.to_string(),
        minimum: range.start().to_string(),
        maximum: range.end().to_string(),
    })
}
