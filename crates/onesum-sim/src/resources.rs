//! CPU time and memory of the service's processes: from `/proc` on this host, else from the
//! aggregators' `/metrics` and `/v1/status`.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join, join_all};
use onesum_client::{HttpTransport, Transport, join_url};
use onesum_cluster::{ProcessEntry, Role};
use onesum_protocol::api::{STATUS_PATH, Status};
use parking_lot::Mutex;
use procfs::process::Process;
use url::Url;

use crate::phone::collect_body;
use crate::report::{Component, ProcessUsage};

/// A process that dies loses at most this much of its CPU time from the totals.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
/// If no aggregator answers, as on a saturated machine, an interval would seem to have taken no CPU time.
const MAX_SCRAPE_COUNT: usize = 10;

/// Where the figures come from.
pub(crate) enum Probe {
    /// Lists the current processes of a deployment on this host.
    Local(Box<dyn Fn() -> Vec<ProcessEntry> + Send + Sync>),
    Remote {
        transport: Box<HttpTransport>,
        urls: Vec<Url>,
    },
}

/// Totals for each process since the monitor first saw it, carried over restarts.
#[derive(Clone, Debug, Default)]
pub(crate) struct Snapshot(BTreeMap<String, ProcessUsage>);

impl Snapshot {
    /// Returns the CPU time since `earlier`, and the peak memory up to `self`.
    pub fn subtract(&self, earlier: &Self) -> BTreeMap<String, ProcessUsage> {
        let mut usages = self.0.clone();
        for (name, usage) in &mut usages {
            if let Some(earlier) = earlier.0.get(name) {
                combine_cpu(usage, earlier, |later, earlier| later - earlier);
            }
        }
        usages
    }
}

/// Samples a probe.
pub(crate) struct Monitor {
    probe: Probe,
    /// Held for a whole sample, so that readings are applied in the order they were taken.
    sampling: tokio::sync::Mutex<()>,
    totals: Mutex<Totals>,
}

impl Monitor {
    pub fn new(probe: Probe) -> Self {
        Self {
            probe,
            sampling: tokio::sync::Mutex::default(),
            totals: Mutex::default(),
        }
    }

    pub async fn sample_forever(&self) -> ! {
        loop {
            self.take_snapshot().await;
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Samples every process. One that cannot be read keeps its last figures.
    pub async fn take_snapshot(&self) -> Snapshot {
        let _sampling = self.sampling.lock().await;
        let mut readings: Vec<_> = match &self.probe {
            Probe::Local(list_processes) => list_processes().iter().flat_map(read_node).collect(),
            Probe::Remote { transport, urls } => {
                let mut readings = Vec::new();
                for _ in 0..MAX_SCRAPE_COUNT {
                    let scrapes = urls.iter().map(|url| scrape_aggregator(transport, url));
                    readings.extend(join_all(scrapes).await.into_iter().flatten().flatten());
                    if !readings.is_empty() {
                        break;
                    }
                }
                readings
            }
        };
        readings.extend(
            read_process(std::process::id() as i32, Component::Generator)
                .map(|(usage, _)| ("generator".to_owned(), usage)),
        );
        let mut totals = self.totals.lock();
        readings
            .into_iter()
            .for_each(|(name, reading)| totals.apply_reading(name, reading));
        totals.snapshot.clone()
    }
}

#[derive(Default)]
struct Totals {
    snapshot: Snapshot,
    last_readings: BTreeMap<String, ProcessUsage>,
}

impl Totals {
    fn apply_reading(&mut self, name: String, reading: ProcessUsage) {
        let Some(last) = self.last_readings.insert(name.clone(), reading) else {
            self.snapshot.0.insert(name, reading);
            return;
        };
        let mut increase = reading;
        // A counter that went down belongs to a restarted process.
        if reading.cpu_seconds >= last.cpu_seconds {
            combine_cpu(&mut increase, &last, |later, earlier| later - earlier);
        }
        self.snapshot.0.entry(name).and_modify(|total| {
            combine_cpu(total, &increase, |total, increase| total + increase);
            total.peak_memory_bytes = total.peak_memory_bytes.max(reading.peak_memory_bytes);
        });
    }
}

fn combine_cpu(usage: &mut ProcessUsage, other: &ProcessUsage, combine: fn(f64, f64) -> f64) {
    let combine = |left: Option<f64>, right: Option<f64>| {
        left.zip(right).map(|(left, right)| combine(left, right))
    };
    usage.cpu_seconds = combine(usage.cpu_seconds, other.cpu_seconds);
    usage.kernel_seconds = combine(usage.kernel_seconds, other.kernel_seconds);
}

/// Reads a node's process and, for an enclave, also its parent, which is the launcher.
fn read_node(entry: &ProcessEntry) -> Vec<(String, ProcessUsage)> {
    let component = match entry.role {
        Role::Aggregator => Component::Aggregator,
        Role::Enclave => Component::Enclave,
        Role::Store => Component::Store,
        Role::Etcd => Component::Etcd,
        // It takes no part in a round.
        Role::Enrolment => return Vec::new(),
    };
    let Some((usage, parent_pid)) = read_process(entry.pid as i32, component) else {
        return Vec::new();
    };
    let mut readings = vec![(entry.name.clone(), usage)];
    if entry.role == Role::Enclave {
        readings.extend(
            read_process(parent_pid, Component::Launcher)
                .map(|(usage, _)| (format!("{}-launcher", entry.name), usage)),
        );
    }
    readings
}

/// Returns the process's figures and its parent's id.
fn read_process(pid: i32, component: Component) -> Option<(ProcessUsage, i32)> {
    let process = Process::new(pid).ok()?;
    let stat = process.stat().ok()?;
    let convert_ticks = |ticks: u64| Some(ticks as f64 / procfs::ticks_per_second() as f64);
    let usage = ProcessUsage {
        component,
        cpu_seconds: convert_ticks(stat.utime + stat.stime),
        kernel_seconds: convert_ticks(stat.stime),
        peak_memory_bytes: process
            .status()
            .ok()?
            .vmhwm
            .map(|kibibytes| kibibytes * 1024),
    };
    Some((usage, stat.ppid))
}

async fn scrape_aggregator(
    transport: &HttpTransport,
    url: &Url,
) -> Option<Vec<(String, ProcessUsage)>> {
    let fetch = |path| async move {
        let request = http::Request::get(join_url(url, path)).body(None).ok()?;
        collect_body(transport.send(request).await.ok()?.into_body())
            .await
            .ok()
    };
    let (metrics, status) =
        tokio::time::timeout(SCRAPE_TIMEOUT, join(fetch("/metrics"), fetch(STATUS_PATH)))
            .await
            .ok()?;
    let metrics = String::from_utf8(metrics?.into()).ok()?;
    let status: Status = serde_json::from_slice(&status?).ok()?;
    let aggregator = ProcessUsage {
        component: Component::Aggregator,
        cpu_seconds: find_metric(&metrics, "process_cpu_seconds_total"),
        kernel_seconds: None,
        peak_memory_bytes: find_metric(&metrics, "process_resident_memory_bytes")
            .map(|bytes| bytes as u64),
    };
    let enclaves = status.replicas.iter().enumerate().map(|(index, replica)| {
        let usage = ProcessUsage {
            component: Component::Enclave,
            cpu_seconds: None,
            kernel_seconds: None,
            peak_memory_bytes: replica.peak_memory_bytes,
        };
        (format!("enclave-{index}"), usage)
    });
    Some(
        enclaves
            .chain([(status.node.clone(), aggregator)])
            .collect(),
    )
}

/// Finds a sample without labels in Prometheus's text format.
fn find_metric(metrics: &str, name: &str) -> Option<f64> {
    metrics.lines().find_map(|line| {
        line.strip_prefix(name)?
            .strip_prefix(' ')?
            .split(' ')
            .next()?
            .parse()
            .ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn totals_carry_over_a_restart() {
        let mut totals = Totals::default();
        let mut apply = |seconds, bytes| {
            let reading = ProcessUsage {
                component: Component::Store,
                cpu_seconds: Some(seconds),
                kernel_seconds: None,
                peak_memory_bytes: Some(bytes),
            };
            totals.apply_reading("store-0".to_owned(), reading);
            totals.snapshot.clone()
        };
        let start = apply(10.0, 5);
        apply(14.0, 9);
        let usage = apply(1.0, 2).subtract(&start)["store-0"];
        assert_eq!(
            (usage.cpu_seconds, usage.peak_memory_bytes),
            (Some(5.0), Some(9))
        );
    }

    #[test]
    fn a_metric_is_found_by_its_whole_name() {
        let metrics = "# TYPE cpu counter\ncpu_limit 9\ncpu 1.5e1 1700000000\n";
        assert_eq!(find_metric(metrics, "cpu"), Some(15.0));
        assert_eq!(find_metric(metrics, "memory"), None);
    }
}
