//! Makes the cost of a report independent of how often it is requested.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until};

/// The least time between the starts of two collections.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(20);

/// An encoded report that concurrent requests share. It is never stale: a request gets one whose
/// collection began after it arrived.
#[derive(Default)]
pub(crate) struct SharedReply {
    /// When the last collection began. Its holder does the next.
    last_start: Mutex<Option<Instant>>,
    /// The last report, and when its collection began.
    latest: watch::Sender<Option<(Instant, Bytes)>>,
}

impl SharedReply {
    /// Returns the next report, which `collect` builds unless another request is doing so.
    pub async fn get_or_collect(&self, collect: impl Future<Output = Bytes>) -> Bytes {
        let collection = async {
            let mut last_start = self.last_start.lock().await;
            if let Some(last_start) = *last_start {
                sleep_until(last_start + COLLECTION_INTERVAL).await;
            }
            let started_at = *last_start.insert(Instant::now());
            let report = collect.await;
            self.latest.send_replace(Some((started_at, report.clone())));
            report
        };
        tokio::select! {
            biased;
            Some(report) = self.wait_for_report(Instant::now()) => report,
            report = collection => report,
        }
    }

    async fn wait_for_report(&self, requested_at: Instant) -> Option<Bytes> {
        let mut receiver = self.latest.subscribe();
        let latest = receiver.wait_for(
            |latest| matches!(latest, Some((started_at, _)) if *started_at > requested_at),
        );
        Some(latest.await.ok()?.as_ref()?.1.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn concurrent_requests_share_a_collection_that_began_after_them() {
        let (reply, collection_count) = (SharedReply::default(), Cell::new(0));
        let request = || {
            reply.get_or_collect(async {
                collection_count.update(|count| count + 1);
                collection_count.get().to_string().into()
            })
        };
        assert_eq!(request().await, "1");
        assert_eq!(join_all((0..1_000).map(|_| request())).await, ["2"; 1_000]);
        assert_eq!(request().await, "3");
    }
}
