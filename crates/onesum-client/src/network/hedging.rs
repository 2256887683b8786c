//! Starts a small request at the next URL while an earlier one is silent, and takes the first reply.
//!
//! No attempt is cancelled for being slow, so the delay can be far shorter than a timeout: a slow link
//! costs a second small request, never a failure. Bodies are not hedged. They go to a URL that has just
//! answered.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Join, Ready, join, ready};
use futures::stream::FuturesUnordered;
use onesum_protocol::api::CURRENT_ROUND_PATH;
use tokio::time::{Instant, sleep_until};

use super::aggregators::Reply;
use super::failover::Failover;
use crate::{ClientError, RequestError};

/// What a dead URL costs. TCP, TLS and a request take three round trips, so a healthy URL is hedged
/// only above a round trip of 130 ms, and only on a new connection.
pub(super) const HEDGE_DELAY: Duration = Duration::from_millis(400);

/// After a slow reply, the delay is this many times its latency, up to the maximum. A slow link or a busy service
/// would otherwise get three connections for every request.
const HEDGE_LATENCY_FACTOR: u32 = 2;
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);

/// The least delay once [`MAX_ATTEMPT_COUNT`] requests in a row have timed out. The service is then more probably
/// saturated than each of those URLs dead, and every hedge would take one more of its connections.
const SILENT_SERVICE_HEDGE_DELAY: Duration = Duration::from_secs(6);

/// Bounds the requests of one operation at a service that is slow everywhere.
const MAX_ATTEMPT_COUNT: usize = 3;

/// The unanswered attempts of one operation, at most one for each URL.
pub(super) struct HedgedAttempts<F: Future> {
    /// How long a healthy server may hold a request.
    server_wait: Duration,
    replies: FuturesUnordered<Join<Ready<usize>, F>>,
    /// Each attempt's URL index and start, oldest first.
    starts: Vec<(usize, Instant)>,
}

impl<F: Future<Output = Result<Reply, RequestError>>> HedgedAttempts<F> {
    pub(super) fn new(server_wait: Duration) -> Self {
        Self {
            server_wait,
            replies: FuturesUnordered::new(),
            starts: Vec::new(),
        }
    }

    /// Calls `exchange` with a URL's index and its reply timeout until an attempt ends. Makes that
    /// attempt's URL the current one of `failover`, and returns its index. The other attempts stay.
    pub(super) async fn wait_for_reply(
        &mut self,
        failover: &mut Failover<'_>,
        exchange: impl Fn(usize, Duration) -> F,
    ) -> Result<(usize, F::Output), ClientError> {
        loop {
            let url_index = match self.starts.last() {
                _ if failover.policy.has_confirmed_reply() => {
                    return Err(failover.summarize_failures());
                }
                None => failover.wait_for_backoff().await?,
                Some(&(_, started_at)) => {
                    let is_idle = |index| self.starts.iter().all(|&(busy, _)| busy != index);
                    let hedge = (failover.find_next_url(is_idle))
                        .filter(|_| self.starts.len() < MAX_ATTEMPT_COUNT);
                    let wait_for_hedge = async {
                        let (url_index, ready_at) = hedge?;
                        let delay = self.server_wait + choose_hedge_delay(failover, url_index);
                        sleep_until(ready_at.max(started_at + delay)).await;
                        Some(url_index)
                    };
                    tokio::select! {
                        biased;
                        Some((url_index, result)) = self.replies.next() => {
                            self.finish_attempt(failover, url_index, result.is_ok());
                            failover.select_url(url_index);
                            return Ok((url_index, result));
                        }
                        Some(url_index) = wait_for_hedge => url_index,
                    }
                }
            };
            failover.select_url(url_index);
            let reply = exchange(url_index, failover.policy.get_reply_timeout());
            self.replies.push(join(ready(url_index), reply));
            self.starts.push((url_index, Instant::now()));
        }
    }

    fn finish_attempt(&mut self, failover: &Failover<'_>, url_index: usize, has_reply: bool) {
        for (_, started_at) in self.starts.extract_if(.., |(index, _)| *index == url_index) {
            if has_reply && self.server_wait.is_zero() {
                *failover.aggregators.reply_latency.lock() = started_at.elapsed();
            }
        }
    }
}

/// Attempts at URLs that have timed out are spread over their growing timeouts. During an outage of all,
/// one then starts every few seconds, instead of all at once after each timeout.
fn choose_hedge_delay(failover: &Failover<'_>, url_index: usize) -> Duration {
    let latency = *failover.aggregators.reply_latency.lock();
    let delay = (latency * HEDGE_LATENCY_FACTOR).clamp(HEDGE_DELAY, MAX_HEDGE_DELAY);
    let delay = (failover.policy.get_extended_timeout(url_index))
        .map_or(delay, |timeout| timeout / MAX_ATTEMPT_COUNT as u32);
    match failover.aggregators.timeout_count.load(Ordering::Relaxed) {
        ..MAX_ATTEMPT_COUNT => delay,
        _ => delay.max(SILENT_SERVICE_HEDGE_DELAY),
    }
}

impl Failover<'_> {
    /// Waits until a URL may get a request that cannot be hedged, and returns its index. Unless the URL
    /// is the only choice or has answered recently, a hedged request first finds one that answers.
    pub(super) async fn wait_for_url(&mut self) -> Result<usize, ClientError> {
        let (aggregators, has_choice) = (self.aggregators, self.policy.has_choice());
        let url_index = self.wait_for_backoff().await?;
        if !has_choice || aggregators.has_recent_reply(url_index) {
            return Ok(url_index);
        }
        self.policy.pin_url(url_index);
        let mut attempts = HedgedAttempts::new(Duration::ZERO);
        let exchange = |index, timeout| aggregators.get(index, CURRENT_ROUND_PATH, &[], timeout);
        loop {
            match attempts.wait_for_reply(self, exchange).await? {
                (url_index, Ok(_)) => return Ok(url_index),
                (_, Err(error)) => self.record_failure(error, None)?,
            }
        }
    }
}
