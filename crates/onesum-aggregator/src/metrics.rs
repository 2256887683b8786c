//! Prometheus metrics. `docs/reference/metrics.md` lists them.

use onesum_protocol::api::{ErrorCode, RefusalReason};
use onesum_quorum::Quorum;
pub(crate) use onesum_state::metered::register;
use prometheus::core::{Collector, Desc};
use prometheus::process_collector::ProcessCollector;
use prometheus::proto::{Counter, MetricFamily};
use prometheus::{
    Histogram, HistogramOpts, IntCounter, IntCounterVec, Opts, Registry, TextEncoder,
};
use rustix::time::{ClockId, clock_gettime};
use strum::VariantArray;

const CPU_METRIC_NAME: &str = "process_cpu_seconds_total";
const LATENCY_BUCKETS_SECONDS: [f64; 12] = [
    0.025, 0.05, 0.1, 0.25, 0.5, 0.75, 1.0, 1.5, 2.0, 5.0, 10.0, 60.0,
];

/// The background steps that are retried after a failure.
const STEPS: [&str; 17] = [
    "add",
    "announce",
    "append",
    "catalogue",
    "checkpoint",
    "delete task",
    "finalize",
    "maintain",
    "reconcile",
    "request",
    "retire",
    "revocations",
    "schedule",
    "scrub",
    "start task",
    "store",
    "validate",
];

/// Counters and histograms. Gauges are read from the node's state when they are scraped.
#[derive(Clone)]
pub(crate) struct Metrics {
    registry: Registry,
    pub committed_updates: IntCounter,
    pub append_conflicts: IntCounter,
    pub repaired_blobs: IntCounter,
    pub task_failures: IntCounter,
    pub error_replies: IntCounterVec,
    pub refused_uploads: IntCounterVec,
    pub step_failures: IntCounterVec,
    pub commit_seconds: Histogram,
    pub receipt_seconds: Histogram,
    pub finalization_seconds: Histogram,
}

#[derive(Clone)]
struct FalseReplies {
    quorum: Quorum,
    counts: IntCounterVec,
}

impl Collector for FalseReplies {
    fn desc(&self) -> Vec<&Desc> {
        self.counts.desc()
    }

    fn collect(&self) -> Vec<MetricFamily> {
        for index in 0..self.quorum.replica_count() as u8 {
            let counter = self.counts.with_label_values(&[index.to_string()]);
            counter.inc_by((self.quorum.count_false_replies(index)).saturating_sub(counter.get()));
        }
        self.counts.collect()
    }
}

impl Metrics {
    /// Adds the metrics of one task to `registry`.
    pub fn new(registry: Registry) -> Self {
        let add_counter = |name, help| register(&registry, IntCounter::new(name, help));
        // Every label value exists from the start, so that the first failure shows as an increase.
        let add_counters = |name, help, label, values: &[&str]| {
            let counters = register(
                &registry,
                IntCounterVec::new(Opts::new(name, help), &[label]),
            );
            values
                .iter()
                .for_each(|value| counters.with_label_values(&[value]).reset());
            counters
        };
        let add_histogram = |name, help| {
            register(
                &registry,
                Histogram::with_opts(
                    HistogramOpts::new(name, help).buckets(LATENCY_BUCKETS_SECONDS.into()),
                ),
            )
        };
        let error_codes: Vec<&str> = ErrorCode::VARIANTS.iter().map(Into::into).collect();
        let refusal_reasons: Vec<&str> = RefusalReason::VARIANTS.iter().map(Into::into).collect();
        Self {
            committed_updates: add_counter(
                "onesum_committed_updates_total",
                "Updates that this node committed.",
            ),
            append_conflicts: add_counter(
                "onesum_append_conflicts_total",
                "Batches that were void because they repeated a member or exceeded max_clients.",
            ),
            repaired_blobs: add_counter(
                "onesum_repaired_blobs_total",
                "Missing blob copies that this node restored.",
            ),
            task_failures: add_counter(
                "onesum_task_failures_total",
                "Fatal errors after which this node restarted the task.",
            ),
            error_replies: add_counters(
                "onesum_error_replies_total",
                "Error replies.",
                "code",
                &error_codes,
            ),
            refused_uploads: add_counters(
                "onesum_refused_uploads_total",
                "Uploads that failed validation at this node.",
                "reason",
                &refusal_reasons,
            ),
            step_failures: add_counters(
                "onesum_step_failures_total",
                "Failed steps that are retried.",
                "step",
                &STEPS,
            ),
            commit_seconds: add_histogram(
                "onesum_commit_seconds",
                "Time to add, store and append one batch.",
            ),
            receipt_seconds: add_histogram(
                "onesum_receipt_seconds",
                "Time from an upload's last byte to its receipt.",
            ),
            finalization_seconds: add_histogram(
                "onesum_finalization_seconds",
                "Time from a round's close to its outcome.",
            ),
            registry,
        }
    }

    /// Adds a metric that shows the false replies which `quorum` has counted.
    pub fn register_false_replies(&self, quorum: Quorum) {
        let options = Opts::new(
            "onesum_faulty_validation_replies_total",
            "Replies of a replica that this node or other replicas showed to be wrong.",
        );
        let counts = IntCounterVec::new(options, &["replica"]);
        register(
            &self.registry,
            counts.map(|counts| FalseReplies { quorum, counts }),
        );
    }

    pub fn gather(&self) -> Vec<MetricFamily> {
        self.registry.gather()
    }
}

/// The usual `process_` metrics. `ProcessCollector` alone truncates the CPU time to whole seconds.
struct ProcessMetrics(ProcessCollector);

impl Collector for ProcessMetrics {
    fn desc(&self) -> Vec<&Desc> {
        self.0.desc()
    }

    fn collect(&self) -> Vec<MetricFamily> {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        let mut counter = Counter::default();
        counter.set_value(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9);
        let mut families = self.0.collect();
        (families.iter_mut())
            .filter(|family| family.name() == CPU_METRIC_NAME)
            .flat_map(MetricFamily::mut_metric)
            .for_each(|metric| metric.set_counter(counter.clone()));
        families
    }
}

pub(crate) fn register_process_metrics(registry: &Registry) {
    registry
        .register(Box::new(ProcessMetrics(ProcessCollector::for_self())))
        .expect("the registry has no process metrics");
}

/// Returns a registry that gives each of its metrics the label `task`, unless it is the first task's.
pub(crate) fn create_task_registry(task_name: Option<&str>) -> Registry {
    let labels = task_name.map(|name| [("task".to_owned(), name.to_owned())].into());
    Registry::new_custom(None, labels).expect("the registry has no prefix")
}

/// Formats `families` in the Prometheus text format, which lists each name once.
pub(crate) fn encode_families(mut families: Vec<MetricFamily>) -> String {
    families.sort_by(|left, right| left.name().cmp(right.name()));
    families.dedup_by(|later, first| {
        let is_repeated = later.name() == first.name();
        if is_repeated {
            first.mut_metric().append(later.mut_metric());
        }
        is_repeated
    });
    TextEncoder::new()
        .encode_to_string(&families)
        .expect("every family has a name and a sample")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cpu_time_grows_between_two_scrapes() {
        let registry = Registry::new();
        register_process_metrics(&registry);
        let scrape_seconds = || {
            let mut families = registry.gather().into_iter();
            let family = families.find(|family| family.name() == CPU_METRIC_NAME);
            family.unwrap().get_metric()[0].get_counter().get_value()
        };
        let samples = [(); 3].map(|()| scrape_seconds());
        assert!(
            samples.is_sorted_by(|earlier, later| earlier < later),
            "{samples:?}"
        );
    }
}
