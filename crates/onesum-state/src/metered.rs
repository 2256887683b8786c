//! Measures each call to a replica, a store or the ledger, below all retries, hedges and queues.
//!
//! A call counts until it ends, fails or is abandoned, so one that times out shows as slow.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_storage::{
    Backend, BackendError, BlobName, CommitStatus, CommitStream, Ledger, LedgerError, LedgerId,
    MemberHealth, Position, Record, Snapshot, StoreId, Transaction,
};
use parking_lot::Mutex;
use prometheus::{Histogram, HistogramOpts, IntGauge, Opts, Registry};
use tokio::time::Instant;

const CALL_BUCKETS_SECONDS: [f64; 10] = [0.002, 0.005, 0.01, 0.025, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0];

/// The metrics of the dependencies that it has wrapped.
#[derive(Clone, Default)]
pub struct CallMetrics {
    /// Holds the metrics of every wrapped dependency.
    pub registry: Registry,
    /// A store is opened again when the map changes its address or its volume.
    store_meters: Arc<Mutex<BTreeMap<StoreId, CallMeter>>>,
}

impl CallMetrics {
    pub(crate) fn meter_store(&self, id: StoreId, inner: Arc<dyn Backend>) -> Arc<dyn Backend> {
        let add_meter = || self.add_meter("store", "calls to a blob store", Some(id.0.into()));
        let meter = self
            .store_meters
            .lock()
            .entry(id)
            .or_insert_with(add_meter)
            .clone();
        Arc::new(Metered { inner, meter })
    }

    pub(crate) fn meter_ledger(&self, inner: Arc<dyn Ledger>) -> Arc<dyn Ledger> {
        let meter = self.add_meter("ledger", "reads and commits of the ledger", None);
        Arc::new(Metered { inner, meter })
    }

    pub(crate) fn add_meter(&self, name: &str, calls: &str, index: Option<usize>) -> CallMeter {
        CallMeter::register(&self.registry, name, calls, index)
    }
}

/// The duration of the calls to one dependency, and the number in flight.
#[derive(Clone)]
pub struct CallMeter {
    seconds: Histogram,
    pending_count: IntGauge,
}

impl CallMeter {
    /// Registers `onesum_{name}_call_seconds` and `onesum_{name}_pending_calls`, with `index` in the
    /// label `name`.
    pub fn register(registry: &Registry, name: &str, calls: &str, index: Option<usize>) -> Self {
        let build_options = |suffix: &str, help: String| {
            let labels = index.map(|index| (name.to_owned(), index.to_string()));
            Opts::new(format!("onesum_{name}_{suffix}"), help)
                .const_labels(labels.into_iter().collect())
        };
        let seconds = build_options("call_seconds", format!("Duration of {calls}."));
        let seconds = HistogramOpts::from(seconds).buckets(CALL_BUCKETS_SECONDS.into());
        let pending_count = build_options("pending_calls", format!("Unfinished {calls}."));
        Self {
            seconds: register(registry, Histogram::with_opts(seconds)),
            pending_count: register(registry, IntGauge::with_opts(pending_count)),
        }
    }

    /// Awaits `call`, and records its duration even if the future is dropped.
    pub async fn measure_call<T>(&self, call: impl Future<Output = T>) -> T {
        let _pending = self.start_call();
        call.await
    }

    /// Measures a call that ends when the result is dropped.
    pub fn start_call(&self) -> PendingCall<'_> {
        self.pending_count.inc();
        PendingCall {
            meter: self,
            started_at: Instant::now(),
        }
    }
}

/// A call from [`CallMeter::start_call`].
pub struct PendingCall<'a> {
    meter: &'a CallMeter,
    started_at: Instant,
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.meter.pending_count.dec();
        (self.meter.seconds).observe(self.started_at.elapsed().as_secs_f64());
    }
}

struct Metered<T: ?Sized> {
    inner: Arc<T>,
    meter: CallMeter,
}

#[async_trait]
#[deny(
    clippy::missing_trait_methods,
    reason = "a default would bypass the backend's own method"
)]
impl Backend for Metered<dyn Backend> {
    fn get_name(&self) -> String {
        self.inner.get_name()
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        self.meter.measure_call(self.inner.put(name, content)).await
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        self.meter.measure_call(self.inner.get(name)).await
    }

    async fn get_range(&self, name: &BlobName, range: Range<usize>) -> Result<Bytes, BackendError> {
        (self.meter.measure_call(self.inner.get_range(name, range))).await
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        self.meter.measure_call(self.inner.list(directory)).await
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        self.meter.measure_call(self.inner.delete(name)).await
    }
}

/// A watch, a check of the members and maintenance are long by design, and delay no receipt.
#[async_trait]
impl Ledger for Metered<dyn Ledger> {
    async fn get(&self, key: &str) -> Result<Option<Record>, LedgerError> {
        self.meter.measure_call(self.inner.get(key)).await
    }

    async fn scan(&self, prefix: &str, start: &str) -> Result<Vec<Record>, LedgerError> {
        (self.meter.measure_call(self.inner.scan(prefix, start))).await
    }

    async fn list_keys(
        &self,
        prefix: &str,
        max_count: NonZeroU16,
    ) -> Result<Vec<String>, LedgerError> {
        (self
            .meter
            .measure_call(self.inner.list_keys(prefix, max_count)))
        .await
    }

    async fn read_snapshot(&self, prefixes: &[&str]) -> Result<Snapshot, LedgerError> {
        (self.meter.measure_call(self.inner.read_snapshot(prefixes))).await
    }

    fn watch(&self, position: Position) -> CommitStream<'_> {
        self.inner.watch(position)
    }

    async fn commit(&self, transaction: Transaction) -> Result<CommitStatus, LedgerError> {
        (self.meter.measure_call(self.inner.commit(transaction))).await
    }

    async fn read_id(&self) -> Result<LedgerId, LedgerError> {
        self.meter.measure_call(self.inner.read_id()).await
    }

    async fn check_members(&self) -> Vec<MemberHealth> {
        self.inner.check_members().await
    }

    async fn move_leader(
        &self,
        leader_index: usize,
        successor_index: usize,
    ) -> Result<(), LedgerError> {
        self.inner.move_leader(leader_index, successor_index).await
    }

    fn count_received_bytes(&self) -> u64 {
        self.inner.count_received_bytes()
    }

    fn get_min_round_trip(&self) -> Duration {
        self.inner.get_min_round_trip()
    }

    async fn maintain(&self) -> Result<(), LedgerError> {
        self.inner.maintain().await
    }
}

/// Adds `metric` to `registry` and returns it. It panics on an invalid or repeated name.
pub fn register<M: prometheus::core::Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<M>,
) -> M {
    let metric = metric.expect("metric names are valid constants");
    registry
        .register(Box::new(metric.clone()))
        .expect("each metric is registered once");
    metric
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_call_is_pending_until_its_timeout_and_then_counts_as_that_slow() {
        let meter = CallMetrics::default().add_meter("store", "calls", Some(0));
        let call = meter.measure_call(async {
            assert_eq!(meter.pending_count.get(), 1);
            pending::<()>().await;
        });
        timeout(Duration::from_secs(3), call).await.unwrap_err();
        assert_eq!(meter.pending_count.get(), 0);
        assert_eq!(meter.seconds.get_sample_sum(), 3.0);
    }
}
