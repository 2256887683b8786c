//! Lets the tasks of a process share one remote call, where each needs only a result that is recent enough.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep_until};

/// The latest of a series of equivalent calls.
pub struct SharedCall<T>(Mutex<Option<Arc<Call<T>>>>);

struct Call<T> {
    scheduled_at: Instant,
    started_at: OnceLock<Instant>,
    result: OnceCell<T>,
}

impl<T> Default for SharedCall<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> SharedCall<T> {
    /// Returns the start and the result of a call that began after `since`, or after this function did.
    ///
    /// A new call starts at least `min_interval` after the previous one, and never waits for its end. Any
    /// caller's `call` may be the one that runs. If that caller is dropped, another's runs instead.
    pub async fn call_since(
        &self,
        since: Instant,
        min_interval: Duration,
        call: impl Future<Output = T>,
    ) -> (Instant, T) {
        let shared = self.select_call(since, min_interval);
        let result = shared.result.get_or_init(|| async {
            if shared.scheduled_at > Instant::now() {
                sleep_until(shared.scheduled_at).await;
            }
            shared.started_at.get_or_init(Instant::now);
            call.await
        });
        let result = result.await.clone();
        (*shared.started_at.wait(), result)
    }

    fn select_call(&self, since: Instant, min_interval: Duration) -> Arc<Call<T>> {
        let mut latest = self.0.lock();
        let scheduled_at = match latest.as_ref().map(|call| (call, call.started_at.get())) {
            Some((_, Some(&started_at))) if started_at <= since => started_at + min_interval,
            Some((call, _)) => return Arc::clone(call),
            None => Instant::now(),
        };
        Arc::clone(latest.insert(Arc::new(Call {
            scheduled_at,
            started_at: OnceLock::new(),
            result: OnceCell::new(),
        })))
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::{sleep, timeout};

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(10);

    #[tokio::test(start_paused = true)]
    async fn a_result_serves_only_callers_that_accept_its_start() {
        let (shared, before) = (SharedCall::default(), Instant::now());
        let call = async |since, value| shared.call_since(since, INTERVAL, async { value }).await;
        sleep(INTERVAL).await;
        let started_at = Instant::now();
        assert_eq!(call(before, 1).await, (started_at, 1));
        assert_eq!(call(before, 2).await, (started_at, 1));
        let (first, second) = tokio::join!(biased; call(started_at, 3), call(started_at, 4));
        assert_eq!([first, second], [(started_at + INTERVAL, 3); 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_caller_repeats_the_call_of_a_dropped_one() {
        let (shared, before) = (SharedCall::default(), Instant::now());
        sleep(INTERVAL).await;
        let (dropped, (_, value)) = tokio::join!(
            biased;
            timeout(INTERVAL, shared.call_since(before, INTERVAL, pending())),
            shared.call_since(before, INTERVAL, async { 1 })
        );
        assert!(dropped.is_err() && value == 1);
    }
}
