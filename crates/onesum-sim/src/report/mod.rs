//! The report of a run: a JSON document, and its summary for people.
//!
//! `contributing/simulation.md` defines each measure.

mod cost;
mod distribution;
mod merge;
mod summary;
mod tasks;
mod traffic;

use std::time::Duration;

use onesum_protocol::{
    AbortReason, Digest, ENCLAVE_MEMORY_CAP_BYTES, ModelDigest, RoundNumber, Task,
};
use procfs::Current;
use serde::{Deserialize, Serialize};

pub use self::cost::{Component, ProcessUsage, ServerCost};
pub use self::distribution::Distribution;
pub use self::merge::{MergeError, merge_reports};
pub use self::tasks::{CreatedTasks, IdleCost, TaskReport};
pub(crate) use self::traffic::count_peak_uploads;
pub use self::traffic::{AttemptResultKind, Counts, PhoneBytes, ReceiptShare, Traffic};
use crate::checker::CheckReport;
use crate::plan::compute_upload_size;
use crate::soak::SoakReport;
use crate::workers::count_cores;
use crate::{OutcomeKind, Scenario, Shard};

/// The format version that this release reads and writes.
pub const REPORT_VERSION: u32 = 1;

/// A whole run, of one shard or of all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// See [`REPORT_VERSION`].
    pub version: u32,
    /// Whether `failures` is empty and the generator did not limit the run.
    pub passed: bool,
    /// Whether 0.1% or more of some round's phones were late because of the generator.
    #[serde(default)]
    pub is_limited_by_generator: bool,
    /// Every reason why the run failed.
    pub failures: Vec<String>,
    /// The generator's shortcuts and the limits of the measurement.
    pub notes: Vec<String>,
    /// The scenario, with its defaults and overrides.
    pub scenario: Scenario,
    /// The task that the rounds belong to.
    pub task: TaskSummary,
    /// The generator processes whose phones the report covers.
    pub generators: Vec<Generator>,
    /// All rounds together.
    pub overall: Overall,
    /// Each round that was checked.
    pub rounds: Vec<RoundReport>,
    /// The interval after the last result, in which the service only served downloads.
    pub download_interval: ServerCost,
    /// The tasks beside the first, if the scenario has any. Every other field describes the first.
    #[serde(default)]
    pub created_tasks: Option<CreatedTasks>,
    /// The check of the history against the promises, if the run kept one.
    pub check: Option<CheckReport>,
    /// Resources over time, if the scenario has long-lived nodes.
    pub soak: Option<SoakReport>,
    /// The evidence of corrupted replies, if the scenario has `faults.corrupted_replica`.
    pub corruption: Option<CorruptionReport>,
}

/// What became of one replica's corrupted replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CorruptionReport {
    /// The replica.
    pub replica_index: usize,
    /// The replies that the run's proxies altered.
    pub corrupted_count: u64,
    /// The replies of that replica that the aggregators counted as faulty, since they last started.
    pub detected_count: u64,
}

/// The size of the work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskSummary {
    /// The task's digest.
    pub digest: Digest,
    /// The number of values in an update.
    pub dimension: usize,
    /// The width of each value.
    pub value_bits: u32,
    /// The size of a masked update.
    pub upload_bytes: usize,
    /// The memory limit of each enclave replica.
    pub enclave_memory_cap_bytes: u64,
}

impl From<&Task> for TaskSummary {
    fn from(task: &Task) -> Self {
        let layout = task.layout();
        Self {
            digest: task.digest(),
            dimension: task.parameters().dimension as usize,
            value_bits: layout.value_bits(),
            upload_bytes: compute_upload_size(task),
            enclave_memory_cap_bytes: ENCLAVE_MEMORY_CAP_BYTES,
        }
    }
}

/// A generator process and its hardware.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generator {
    /// The phones that it ran.
    pub shard: Shard,
    /// Whether the service's processes ran on the same host.
    pub shares_host: bool,
    /// The CPU's model name.
    pub cpu_model: Option<String>,
    /// The hardware threads that the process may use.
    pub core_count: usize,
    /// The host's memory.
    pub memory_bytes: Option<u64>,
}

impl Generator {
    pub(crate) fn describe_process(shard: Shard, shares_host: bool) -> Self {
        Self {
            shard,
            shares_host,
            cpu_model: procfs::CpuInfo::current()
                .ok()
                .and_then(|info| Some(info.model_name(0)?.to_owned())),
            core_count: count_cores(),
            memory_bytes: procfs::Meminfo::current().ok().map(|info| info.mem_total),
        }
    }
}

/// One round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundReport {
    /// The round.
    pub round: RoundNumber,
    /// How it ended.
    pub outcome: OutcomeKind,
    /// Why it was aborted.
    pub abort_reason: Option<AbortReason>,
    /// The digest of the certified outcome.
    pub outcome_digest: Digest,
    /// The model that the outcome certifies.
    #[serde(default)]
    pub model_digest: ModelDigest,
    /// The certified number of members, over all shards.
    pub member_count: u32,
    /// Whether the published sum equals the sum of all members' plain updates.
    pub is_sum_exact: bool,
    /// The number of failed checks.
    pub discrepancy_count: u64,
    /// The first of those.
    pub discrepancies: Vec<String>,
    /// The part of the round over which the phones were scheduled.
    pub window_seconds: f64,
    /// The CPU time of the full audit: the sum, and in the first shard every entry.
    pub audit_cpu_ms: f64,
    /// The measures that also exist for the whole run.
    #[serde(flatten)]
    pub measures: Measures,
}

/// All rounds together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overall {
    /// The server's CPU time in the download interval, per download.
    pub cpu_ms_per_download: Option<f64>,
    /// The worst round's peaks, and the totals of everything else.
    #[serde(flatten)]
    pub measures: Measures,
}

/// The measures of a round, or of several.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measures {
    /// From the deadline until the generator held the outcome certificate.
    pub deadline_to_result_ms: f64,
    /// The most upload requests that were open at once. Over shards, the sum of their peaks.
    pub peak_open_uploads: u64,
    /// From the previous result, or the start of the run, to this result.
    pub server: ServerCost,
    /// What the phones saw.
    pub traffic: Traffic,
}

impl Report {
    /// Starts a report that has no rounds.
    pub(crate) fn new(scenario: Scenario, task: &Task, generator: Generator) -> Self {
        let mut notes = Vec::new();
        if scenario.generator.reuse_segments {
            notes.push("Updates were combined from shared segments. Every complete upload had its own update, mask and proof.".to_owned());
        }
        if scenario.generator.prove_ahead {
            notes.push("Most uploads were proved while their round awaited its model, so the rounds had pauses between them.".to_owned());
        }
        if let Some(index) = scenario.faults.down_replica {
            notes.push(format!("Enclave replica {index} was down in every round."));
        }
        if scenario.tasks.count > 1 {
            notes.push(
                "The server CPU of the first task's rounds includes that of every other task."
                    .to_owned(),
            );
        }
        if !generator.shares_host {
            notes.push("Server CPU covers only the aggregators that answer at the URLs, and their memory is sampled once a second.".to_owned());
        }
        Self {
            version: REPORT_VERSION,
            passed: false,
            is_limited_by_generator: false,
            failures: Vec::new(),
            notes,
            scenario,
            task: task.into(),
            generators: vec![generator],
            overall: Overall::default(),
            rounds: Vec::new(),
            download_interval: ServerCost::default(),
            created_tasks: None,
            check: None,
            soak: None,
            corruption: None,
        }
    }

    /// Derives the ratios, `overall`, the remaining failures and `passed` from the rounds.
    pub(crate) fn complete(&mut self) {
        let cpu_ms_per_download = self.download_interval.compute_cpu_ms_per_download();
        let mut overall = Measures::default();
        let mut member_count = 0;
        for round in &mut self.rounds {
            let measures = &mut round.measures;
            measures
                .server
                .compute_ratios(round.member_count.into(), cpu_ms_per_download);
            member_count += u64::from(round.member_count);
            overall.deadline_to_result_ms = overall
                .deadline_to_result_ms
                .max(measures.deadline_to_result_ms);
            overall.peak_open_uploads = overall.peak_open_uploads.max(measures.peak_open_uploads);
            overall.server.append_interval(&measures.server);
            overall.traffic += measures.traffic.clone();
        }
        overall.server.append_interval(&self.download_interval);
        overall
            .server
            .compute_ratios(member_count, cpu_ms_per_download);
        self.overall = Overall {
            cpu_ms_per_download,
            measures: overall,
        };

        if let Some(created_tasks) = &mut self.created_tasks {
            created_tasks.complete(member_count);
        }

        for failure in self.find_failures() {
            if !self.failures.contains(&failure) {
                self.failures.push(failure);
            }
        }
        let is_limited =
            (self.list_all_rounds()).any(|round| round.measures.traffic.is_limited_by_generator());
        self.is_limited_by_generator = is_limited;
        self.passed = self.failures.is_empty() && !self.is_limited_by_generator;
    }

    /// Lists the rounds of every task.
    pub fn list_all_rounds(&self) -> impl Iterator<Item = &RoundReport> {
        (self.rounds.iter()).chain(
            self.created_tasks
                .iter()
                .flat_map(CreatedTasks::list_rounds),
        )
    }

    /// Whether the run failed, and only because rounds were aborted.
    pub fn has_only_aborts_as_failures(&self) -> bool {
        let abort_count = self
            .list_all_rounds()
            .filter(|round| round.outcome == OutcomeKind::Aborted)
            .count();
        !self.failures.is_empty()
            && self.scenario.expected_outcome == OutcomeKind::Published
            && abort_count == self.failures.len()
    }

    /// The other tasks may run for longer than the first.
    fn get_whole_cost(&self) -> &ServerCost {
        (self.created_tasks.as_ref()).map_or(&self.overall.measures.server, |tasks| &tasks.server)
    }

    fn find_failures(&self) -> Vec<String> {
        let mut failures: Vec<_> = self
            .soak
            .iter()
            .flat_map(SoakReport::list_failures)
            .collect();
        failures.extend(list_round_failures(&self.rounds, &self.scenario));
        let created_tasks = self.created_tasks.iter();
        failures.extend(created_tasks.flat_map(|tasks| tasks.list_failures(&self.scenario)));
        if let Some(corruption) = self.corruption {
            // A restart resets an aggregator's metrics.
            let may_restart = self.scenario.faults.concurrency > 0;
            if corruption.corrupted_count == 0 || (corruption.detected_count == 0 && !may_restart) {
                failures.push(
                    "faults.corrupted_replica is set, but no aggregator detected a corrupted reply"
                        .to_owned(),
                );
            }
        }
        let max_bytes =
            (self.scenario.tasks.max_replica_bytes).unwrap_or(self.task.enclave_memory_cap_bytes);
        for (name, usage) in &self.get_whole_cost().processes {
            if usage.component == Component::Enclave && usage.peak_memory_bytes > Some(max_bytes) {
                failures.push(format!(
                    "{name} exceeded its memory cap of {max_bytes} bytes"
                ));
            }
        }
        failures
    }
}

fn list_round_failures(rounds: &[RoundReport], scenario: &Scenario) -> Vec<String> {
    let mut failures = Vec::new();
    for RoundReport {
        round,
        outcome,
        abort_reason,
        discrepancies,
        ..
    } in rounds
    {
        failures.extend(
            discrepancies
                .iter()
                .map(|discrepancy| format!("round {round}: {discrepancy}")),
        );
        if *outcome != scenario.expected_outcome {
            failures.push(match abort_reason {
                Some(reason) => format!("round {round} was aborted: {reason}"),
                None => {
                    format!("round {round} was published, but expected_outcome is \"aborted\"")
                }
            });
        }
    }
    failures
}

pub(crate) fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}
