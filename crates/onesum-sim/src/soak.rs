//! Samples a long run's memory, file descriptors, ledger size and disk, and judges whether they are flat.
//!
//! Load and faults make each series noisy upwards, while a leak raises its floor. So the lower
//! quartile of the run's last quarter is compared with that of its second, the first being warm-up.
//! Memory is also held to a lower limit if it rises in every quarter.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::path::{Path, PathBuf};

use onesum_cluster::{Cluster, Role, layout};
use procfs::process::Process;
use serde::{Deserialize, Serialize};

use crate::faults::list_files;

/// Growth within this share is noise.
const MAX_GROWTH_SHARE: f64 = 0.1;
/// Memory that rises by more than this share and these bytes in each quarter has not levelled off.
const MAX_STEADY_GROWTH_SHARE: f64 = 0.03;
const MAX_STEADY_GROWTH_BYTES: u64 = 256 << 10;
/// etcd keeps five full log segments of 64 MB until its next snapshot, beside the one that it
/// writes and a preallocated one.
const MAX_ETCD_LOG_BYTES: u64 = 8 * 64_000_000;
/// Each store keeps one certificate per round, forever.
const MAX_CERTIFICATE_BYTES: u64 = 1_024;
/// With fewer samples, the quartiles mean nothing.
const MIN_SAMPLE_COUNT: usize = 40;

/// What a series measures.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Resource {
    /// A process's resident anonymous memory.
    MemoryBytes,
    /// A process's open file descriptors.
    FileDescriptors,
    /// SQLite's files, or an etcd member's database.
    LedgerBytes,
    /// An etcd member's write-ahead log. It grows until etcd's own limit, and must stay within that.
    EtcdLogBytes,
    /// Blobs other than certificates, sealed states and spill directories.
    DiskBytes,
    /// The number of those files.
    DiskFiles,
    /// A store's outcome certificates, per round so far. It must stay within one certificate's size.
    CertificateBytesPerRound,
}

/// One resource of one node over a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Series {
    /// The node, process or directory.
    pub name: String,
    /// What is measured.
    pub resource: Resource,
    /// The samples, at equal intervals.
    pub values: Vec<u64>,
}

/// Every series of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SoakReport {
    /// The series, by resource and name.
    pub series: Vec<Series>,
}

/// Collects samples.
#[derive(Default)]
pub(crate) struct SoakSampler(BTreeMap<(Resource, String), Vec<u64>>);

/// Where one sample is read. It is taken under the cluster's lock, and read without it.
pub(crate) struct SampleSources {
    processes: Vec<(String, u32)>,
    disks: Vec<(String, PathBuf)>,
}

impl SampleSources {
    /// Lists every disk, and the processes of `long_lived_nodes`.
    pub fn list(cluster: &Cluster, long_lived_nodes: &[String]) -> Self {
        let (mut processes, mut disks) = (Vec::new(), Vec::new());
        for node in cluster.get_nodes() {
            let name = &node.name;
            disks.push((name.clone(), cluster.get_data_directory(name)));
            if long_lived_nodes.contains(name) {
                processes.extend(cluster.get_pid(name).map(|pid| (name.clone(), pid)));
                let launcher_pid = cluster
                    .get_child_pid(name)
                    .filter(|_| node.role == Role::Enclave);
                processes.extend(launcher_pid.map(|pid| (format!("{name}-launcher"), pid)));
            }
        }
        let shared = std::fs::read_dir(cluster.get_directory().join(layout::STORAGE_DIRECTORY));
        let shared = shared.into_iter().flatten().flatten();
        disks
            .extend(shared.map(|entry| (entry.file_name().to_string_lossy().into(), entry.path())));
        Self { processes, disks }
    }
}

impl SoakSampler {
    pub fn take_sample(&mut self, sources: &SampleSources, open_round: u64) {
        for (name, pid) in &sources.processes {
            let Ok(process) = Process::new(*pid as i32) else {
                continue;
            };
            let memory_kib = process.status().ok().and_then(|status| status.rssanon);
            self.add_value(Resource::MemoryBytes, name, memory_kib.map(|kib| kib << 10));
            let descriptor_count = process.fd_count().ok().map(|count| count as u64);
            self.add_value(Resource::FileDescriptors, name, descriptor_count);
        }
        for (name, directory) in &sources.disks {
            let mut totals = BTreeMap::<_, u64>::new();
            for (path, metadata) in list_files(directory) {
                let resource = classify_file(name, &path);
                *totals.entry(resource).or_default() += metadata.len();
                if resource == Resource::DiskBytes {
                    *totals.entry(Resource::DiskFiles).or_default() += 1;
                }
            }
            totals
                .entry(Resource::CertificateBytesPerRound)
                .and_modify(|bytes| *bytes /= open_round);
            for (resource, total) in totals {
                self.add_value(resource, name, Some(total));
            }
        }
    }

    pub fn into_report(self) -> SoakReport {
        let series = self.0.into_iter().map(|((resource, name), values)| Series {
            name,
            resource,
            values,
        });
        SoakReport {
            series: series.collect(),
        }
    }

    fn add_value(&mut self, resource: Resource, name: &str, value: Option<u64>) {
        (self.0.entry((resource, name.to_owned())).or_default()).extend(value);
    }
}

fn classify_file(disk_name: &str, path: &Path) -> Resource {
    match path {
        _ if path.starts_with("member/wal") => Resource::EtcdLogBytes,
        _ if path.starts_with("member") || disk_name == "ledger" => Resource::LedgerBytes,
        _ if path.starts_with("outcomes") => Resource::CertificateBytesPerRound,
        _ => Resource::DiskBytes,
    }
}

impl Series {
    /// Returns the lower quartile of each quarter of the run, if it has enough samples.
    fn compute_floors(&self) -> Option<[u64; 4]> {
        let quarter_size = self.values.len() / 4;
        (self.values.len() >= MIN_SAMPLE_COUNT).then(|| {
            std::array::from_fn(|index| {
                let mut quarter = self.values[index * quarter_size..][..quarter_size].to_vec();
                *quarter.select_nth_unstable(quarter_size / 4).1
            })
        })
    }

    fn find_growth(&self) -> Option<String> {
        let [_, early, _, late] = self.compute_floors()?;
        let allow_growth = |slack| early + slack + (early as f64 * MAX_GROWTH_SHARE) as u64;
        let limit = match self.resource {
            Resource::MemoryBytes | Resource::LedgerBytes => allow_growth(2 << 20),
            Resource::DiskBytes => allow_growth(1 << 20),
            Resource::FileDescriptors | Resource::DiskFiles => allow_growth(10),
            Resource::EtcdLogBytes => MAX_ETCD_LOG_BYTES,
            Resource::CertificateBytesPerRound => MAX_CERTIFICATE_BYTES,
        };
        let Self { name, resource, .. } = self;
        (late > limit).then(|| {
            format!("{resource} of {name} grew from {early} to {late}; the limit is {limit}")
        })
    }

    fn find_steady_growth(&self) -> Option<String> {
        let [_, early, middle, late] = self.compute_floors()?;
        let has_risen = |before: u64, after: u64| {
            after
                > before
                    + MAX_STEADY_GROWTH_BYTES
                    + (before as f64 * MAX_STEADY_GROWTH_SHARE) as u64
        };
        let Self { name, resource, .. } = self;
        (*resource == Resource::MemoryBytes && has_risen(early, middle) && has_risen(middle, late))
            .then(|| format!("{resource} of {name} kept rising: {early}, {middle}, then {late}"))
    }
}

impl SoakReport {
    /// Describes each series that is not flat.
    pub fn list_failures(&self) -> Vec<String> {
        let mut failures: Vec<_> = (self.series.iter())
            .filter_map(|series| series.find_growth().or_else(|| series.find_steady_growth()))
            .collect();
        if self
            .series
            .iter()
            .all(|series| series.compute_floors().is_none())
        {
            failures.push(format!(
                "a soak needs {MIN_SAMPLE_COUNT} samples; raise round_count"
            ));
        }
        failures
    }
}

impl Display for SoakReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            output,
            "Resources: the lower quartile in each quarter of the run, and the peak"
        )?;
        for series in &self.series {
            let Some(floors) = series.compute_floors() else {
                continue;
            };
            write!(
                output,
                "  {:<28}{:<20}",
                series.resource.to_string(),
                series.name
            )?;
            for value in floors.iter().chain(series.values.iter().max()) {
                write!(output, "{value:>11}")?;
            }
            writeln!(output)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_failures(resource: Resource, value_at: impl Fn(u64) -> u64, count: u64) -> Vec<String> {
        let series = vec![Series {
            name: "aggregator-0".into(),
            resource,
            values: (0..count).map(value_at).collect(),
        }];
        SoakReport { series }.list_failures()
    }

    #[test]
    fn warm_up_and_bursts_are_flat() {
        let count_descriptors =
            |index: u64| index.min(100) + if index.is_multiple_of(3) { index } else { 0 };
        assert!(list_failures(Resource::FileDescriptors, count_descriptors, 1_000).is_empty());
    }

    #[test]
    fn a_slow_leak_under_bursts_is_not() {
        let count_descriptors = |index: u64| 40 + index / 20 + index % 3 * 500;
        assert_eq!(
            list_failures(Resource::FileDescriptors, count_descriptors, 1_000).len(),
            1
        );
        let count_bytes = |index: u64| 30_000_000 + index * 20_000;
        assert_eq!(
            list_failures(Resource::MemoryBytes, count_bytes, 1_000).len(),
            1
        );
    }

    #[test]
    fn memory_must_level_off() {
        for (floors_mb, expected_failure_count) in [
            ([12, 16, 17, 19], 1),
            ([116, 143, 152, 158], 1),
            ([73, 85, 82, 90], 0),
            ([60, 150, 160, 161], 0),
        ] {
            let count_bytes = |index: u64| floors_mb[index as usize / 250] * 1_000_000;
            let failures = list_failures(Resource::MemoryBytes, count_bytes, 1_000);
            assert_eq!(failures.len(), expected_failure_count, "{floors_mb:?}");
        }
    }

    #[test]
    fn a_short_run_proves_nothing() {
        assert_eq!(list_failures(Resource::DiskBytes, |_| 1, 39).len(), 1);
    }
}
