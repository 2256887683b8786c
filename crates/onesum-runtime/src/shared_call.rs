//! Lets the tasks of a process share one remote call, where each needs only a result that is recent enough.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};

/// The latest of a series of equivalent calls.
pub struct SharedCall<T>(Mutex<Option<Arc<Call<T>>>>);

struct Call<T> {
    started_at: OnceLock<Instant>,
    result: SetOnce<T>,
}

impl<T> Default for SharedCall<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone + Send + Sync + 'static> SharedCall<T> {
    /// Returns the start and the result of a call that began after `since`, or after this function did.
    ///
    /// A new call starts at least `min_interval` after the previous one, and never waits for its end. Any
    /// caller's `call` may be the one that runs. It runs once and to its end, whichever callers are dropped,
    /// so it must have a timeout.
    pub async fn call_since(
        &self,
        since: Instant,
        min_interval: Duration,
        call: impl Future<Output = T> + Send + 'static,
    ) -> (Instant, T) {
        let shared = self.select_call(since, min_interval, call);
        let result = shared.result.wait().await.clone();
        (*shared.started_at.wait(), result)
    }

    fn select_call(
        &self,
        since: Instant,
        min_interval: Duration,
        call: impl Future<Output = T> + Send + 'static,
    ) -> Arc<Call<T>> {
        let mut latest = self.0.lock();
        let scheduled_at = match latest.as_ref().map(|held| (held, held.started_at.get())) {
            Some((_, Some(&started_at))) if started_at <= since => started_at + min_interval,
            Some((held, _)) => return Arc::clone(held),
            None => Instant::now(),
        };
        let shared = Arc::new(Call {
            started_at: OnceLock::new(),
            result: SetOnce::new(),
        });
        *latest = Some(Arc::clone(&shared));
        drop(latest);
        let running = Arc::clone(&shared);
        tokio::spawn(async move {
            if scheduled_at > Instant::now() {
                sleep_until(scheduled_at).await;
            }
            running.started_at.get_or_init(Instant::now);
            let _only_writer = running.result.set(call.await);
        });
        shared
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(10);

    #[tokio::test(start_paused = true)]
    async fn a_result_serves_only_callers_that_accept_its_start() {
        let (shared, before) = (SharedCall::default(), Instant::now());
        let call = async |since, value| {
            shared
                .call_since(since, INTERVAL, async move { value })
                .await
        };
        sleep(INTERVAL).await;
        let started_at = Instant::now();
        assert_eq!(call(before, 1).await, (started_at, 1));
        assert_eq!(call(before, 2).await, (started_at, 1));
        let (first, second) = tokio::join!(biased; call(started_at, 3), call(started_at, 4));
        assert_eq!([first, second], [(started_at + INTERVAL, 3); 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_call_of_a_dropped_caller_is_not_repeated() {
        let (shared, before) = (SharedCall::default(), Instant::now());
        sleep(INTERVAL).await;
        let slow_call = async {
            sleep(2 * INTERVAL).await;
            1
        };
        let (dropped, (_, value)) = tokio::join!(
            biased;
            timeout(INTERVAL, shared.call_since(before, INTERVAL, slow_call)),
            shared.call_since(before, INTERVAL, async { 2 })
        );
        assert!(dropped.is_err() && value == 1);
    }
}
