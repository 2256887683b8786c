//! Prometheus metrics. `docs/monitoring.md` lists them.

use onesum_protocol::api::{ErrorCode, Status};
use prometheus::core::Collector;
use prometheus::{
    Gauge, Histogram, HistogramOpts, IntCounter, IntCounterVec, Opts, Registry, TextEncoder,
};
use strum::VariantArray;

use crate::node::Node;

const LATENCY_BUCKETS_SECONDS: [f64; 12] = [
    0.025, 0.05, 0.1, 0.25, 0.5, 0.75, 1.0, 1.5, 2.0, 5.0, 10.0, 60.0,
];

/// The background steps that are retried after a failure.
const STEPS: [&str; 9] = [
    "add",
    "announce",
    "append",
    "checkpoint",
    "finalize",
    "maintain",
    "reconcile",
    "request",
    "schedule",
];

/// Counters and histograms. Gauges are read from the node's state when they are scraped.
pub(crate) struct Metrics {
    registry: Registry,
    pub committed_updates: IntCounter,
    pub append_conflicts: IntCounter,
    pub repaired_blobs: IntCounter,
    pub error_replies: IntCounterVec,
    pub step_failures: IntCounterVec,
    pub commit_seconds: Histogram,
    pub receipt_seconds: Histogram,
    pub finalization_seconds: Histogram,
}

impl Metrics {
    pub fn new() -> Self {
        let registry = Registry::new();
        #[cfg(target_os = "linux")]
        registry
            .register(Box::new(
                prometheus::process_collector::ProcessCollector::for_self(),
            ))
            .expect("the registry is empty");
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
            error_replies: add_counters(
                "onesum_error_replies_total",
                "Error replies.",
                "code",
                &error_codes,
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
}

impl Node {
    /// Formats all metrics in the Prometheus text format.
    pub fn encode_metrics(&self, status: &Status) -> String {
        let gauges = Registry::new();
        let add_labelled = |name, help, labels: &[(&str, String)], value: f64| {
            let options = labels
                .iter()
                .fold(Opts::new(name, help), |options, (label, value)| {
                    options.const_label(*label, value)
                });
            register(&gauges, Gauge::with_opts(options)).set(value);
        };
        let add = |name, help, value| add_labelled(name, help, &[], value);

        let usage = self.staging.measure_usage();
        add(
            "onesum_ready",
            "Whether this node takes uploads.",
            status.unready_reason.is_none().into(),
        );
        add(
            "onesum_leader",
            "Whether this node holds the lease.",
            self.is_leader().into(),
        );
        add(
            "onesum_ingress_limit_bytes_per_second",
            "The upload rate above which this node refuses new uploads, or 0 if it has no limit.",
            self.admission.get_limit_rate().unwrap_or_default(),
        );
        add(
            "onesum_staging_slots",
            "The most uploads that this node can hold.",
            self.staging.slot_count() as f64,
        );
        add(
            "onesum_staging_used_slots",
            "Uploads that are open, broken or queued.",
            usage.slot_count as f64,
        );
        add(
            "onesum_staging_memory_bytes",
            "Memory that holds bodies.",
            usage.memory_bytes as f64,
        );
        add(
            "onesum_staging_spill_bytes",
            "Spill space that holds bodies.",
            usage.spill_bytes as f64,
        );
        if let Some(open) = &status.open_round {
            add(
                "onesum_open_round",
                "The round that takes uploads.",
                open.round.0 as f64,
            );
            add(
                "onesum_open_round_members",
                "Members of the open round, at all nodes.",
                open.member_count.into(),
            );
        }
        if let Some(head) = self.view.head() {
            let round_count = head.open_round().0.saturating_sub(head.pending_round().0);
            add(
                "onesum_unfinalized_rounds",
                "Closed rounds without an outcome.",
                round_count as f64,
            );
        }
        if let Some(last) = status.outcomes.first() {
            add(
                "onesum_last_outcome_round",
                "The latest round with an outcome.",
                last.round.0 as f64,
            );
            add(
                "onesum_last_outcome_members",
                "Members of that round.",
                last.member_count.into(),
            );
            add(
                "onesum_last_outcome_aborted",
                "Whether that round was aborted.",
                last.abort_reason.is_some().into(),
            );
        }
        for (index, replica) in status.replicas.iter().enumerate() {
            let labels = [("replica", index.to_string())];
            add_labelled(
                "onesum_replica_up",
                "Whether an enclave replica can vote.",
                &labels,
                replica.error.is_none().into(),
            );
            if let Some(bytes) = replica.peak_memory_bytes {
                add_labelled(
                    "onesum_replica_peak_memory_bytes",
                    "A replica's peak resident memory.",
                    &labels,
                    bytes as f64,
                );
            }
        }
        for (index, store) in status.stores.iter().enumerate() {
            add_labelled(
                "onesum_store_up",
                "Whether a blob store takes writes.",
                &[("store", index.to_string())],
                store.error.is_none().into(),
            );
        }

        let families = [self.metrics.registry.gather(), gauges.gather()].concat();
        TextEncoder::new()
            .encode_to_string(&families)
            .expect("every family has a name and a sample")
    }
}

fn register<M: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<M>,
) -> M {
    let metric = metric.expect("metric names are valid constants");
    registry
        .register(Box::new(metric.clone()))
        .expect("each metric is registered once");
    metric
}
