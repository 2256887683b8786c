//! The server's Prometheus metrics.

use prometheus::core::Collector;
use prometheus::{Gauge, IntCounterVec, IntGauge, Opts, Registry, TextEncoder};

/// The `result` of a request that got a credential. Every other is an error code.
pub(crate) const ISSUED_LABEL: &str = "issued";

pub(crate) struct Metrics {
    registry: Registry,
    pub device_count: IntGauge,
    pub key_expiry: Gauge,
    pub requests: IntCounterVec,
}

impl Metrics {
    pub fn new() -> Self {
        let registry = Registry::new();
        let device_count = IntGauge::new("onesum_enrolled_devices", "Keys in the register");
        let key_expiry = Gauge::new(
            "onesum_enrolment_key_expiry_timestamp_seconds",
            "When the delegated key and its credentials expire",
        );
        let options = Opts::new("onesum_enrolments_total", "Enrolment requests, by result");
        let requests = register_metric(&registry, IntCounterVec::new(options, &["result"]));
        requests.with_label_values(&[ISSUED_LABEL]);
        Self {
            device_count: register_metric(&registry, device_count),
            key_expiry: register_metric(&registry, key_expiry),
            requests,
            registry,
        }
    }

    pub fn format_text(&self) -> String {
        (TextEncoder::new().encode_to_string(&self.registry.gather())).unwrap_or_default()
    }
}

fn register_metric<M: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<M>,
) -> M {
    let metric = metric.expect("the name is valid");
    (registry.register(Box::new(metric.clone()))).expect("the name is unique");
    metric
}
