//! Follows the service's rounds on the generator's own clock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use onesum_client::{Client, HttpTransport, OpenRound, Transport};
use onesum_protocol::api::{CURRENT_ROUND_PATH, ErrorCode, Problem};
use onesum_protocol::{ModelDigest, RoundNumber, Trust};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};
use url::Url;

use crate::SimulationError;
use crate::phone::{build_task_url, collect_body};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The next aggregator is asked if a poll has no reply for this long.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
const POLL_TIMEOUT: Duration = Duration::from_secs(3);
/// A run may start in a round that has been open for this long, or a quarter of its length if less.
const MAX_FRESH_AGE: Duration = Duration::from_secs(5);

/// A round, as the generator first saw it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Opening {
    pub round: RoundNumber,
    pub asked_at: Instant,
    pub seen_at: Instant,
    /// The time from `seen_at` to the deadline.
    pub window: Duration,
    pub duration: Duration,
    pub has_model: bool,
    pub selection_seed: [u8; 32],
}

impl Opening {
    fn from_reply(reply: &OpenRound, asked_at: Instant) -> Self {
        Self {
            round: reply.round.number(),
            asked_at,
            seen_at: Instant::now(),
            window: reply.remaining,
            duration: reply.duration,
            has_model: reply.announced_model != ModelDigest::NONE,
            selection_seed: reply.round.descriptor().selection_seed,
        }
    }

    /// Stands for the round that follows the last one of a retired task.
    fn after_last_round(asked_at: Instant) -> Self {
        Self {
            round: RoundNumber(u64::MAX),
            asked_at,
            seen_at: Instant::now(),
            window: Duration::ZERO,
            duration: Duration::ZERO,
            has_model: false,
            selection_seed: [0; 32],
        }
    }

    /// Bounds the wait for this round's end. An interrupted round may get a second duration.
    pub fn compute_time_limit(&self, timeout: Duration) -> Duration {
        2 * self.duration + timeout
    }

    fn is_fresh(&self) -> bool {
        self.duration.saturating_sub(self.window) <= MAX_FRESH_AGE.min(self.duration / 4)
    }
}

/// The end of a round's intake.
pub(crate) struct Closing {
    /// The last deadline that the service announced.
    pub deadline: Instant,
    pub next: Opening,
}

pub(crate) async fn fetch_opening(client: &Client) -> Result<Opening, SimulationError> {
    let asked_at = Instant::now();
    Ok(Opening::from_reply(
        &client.fetch_open_round().await?,
        asked_at,
    ))
}

/// Waits for `start_round` or, without one, for the first round that has only just opened.
pub(crate) async fn wait_for_first_round(
    client: &Client,
    poller: &RoundPoller,
    start_round: Option<RoundNumber>,
    overrun_timeout: Duration,
) -> Result<Opening, SimulationError> {
    let mut opening = fetch_opening(client).await?;
    let expected = start_round.unwrap_or(if opening.is_fresh() {
        opening.round
    } else {
        opening.round.next()
    });
    while opening.round < expected {
        tracing::info!(
            "waiting for round {expected}; round {} ends in {:.0} s",
            opening.round,
            opening.window.as_secs_f64()
        );
        opening = poller
            .wait_for_closing(opening, overrun_timeout)
            .await?
            .next;
    }
    if start_round.is_some() && (opening.round > expected || !opening.is_fresh()) {
        return Err(SimulationError::RoundPassed {
            expected,
            open: opening.round,
        });
    }
    Ok(opening)
}

/// Asks the aggregators for the open round in turn, and waits for none, so that one that is paused or stale
/// cannot hold up the phones.
pub(crate) struct RoundPoller {
    trust: Arc<Trust>,
    transport: HttpTransport,
    urls: Vec<Url>,
}

impl RoundPoller {
    pub fn new(trust: Arc<Trust>, urls: &[Url]) -> Result<Self, SimulationError> {
        Ok(Self {
            transport: HttpTransport::new(trust.tls_authority.as_deref(), urls)?,
            urls: urls.to_vec(),
            trust,
        })
    }

    /// Polls, more often as the deadline nears, until `accept` returns a value for some reply.
    pub async fn wait_for<T>(&self, accept: impl Fn(Opening) -> Option<T>) -> T {
        let poll_url = |url| async move { (url, timeout(POLL_TIMEOUT, self.poll_once(url)).await) };
        let (mut idle_urls, mut polls) = (VecDeque::from_iter(&self.urls), FuturesUnordered::new());
        let mut next_poll_at = Instant::now();
        loop {
            tokio::select! {
                () = sleep_until(next_poll_at), if !idle_urls.is_empty() => {
                    polls.extend(idle_urls.pop_front().map(poll_url));
                    next_poll_at = Instant::now() + HEDGE_DELAY;
                }
                Some((url, reply)) = polls.next() => {
                    let opening = reply.ok().flatten();
                    if let Some(value) = opening.and_then(&accept) {
                        return value;
                    }
                    let window = opening.map_or(Duration::ZERO, |opening| opening.window);
                    next_poll_at = Instant::now() + (window / 2).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
                    idle_urls.push_back(url);
                }
            }
        }
    }

    /// Waits until a round after `opening` is open.
    pub async fn wait_for_closing(
        &self,
        opening: Opening,
        overrun_timeout: Duration,
    ) -> Result<Closing, SimulationError> {
        let deadline = Mutex::new(opening.seen_at + opening.window);
        let polling = self.wait_for(|current| {
            if current.round == opening.round && !current.window.is_zero() {
                // The earliest time at which the reply was made: errors lengthen the result's delay.
                *deadline.lock() = current.asked_at + current.window;
            }
            (current.round > opening.round).then(|| Closing {
                deadline: *deadline.lock(),
                next: current,
            })
        });
        let time_limit = opening.compute_time_limit(overrun_timeout);
        timeout(time_limit, polling)
            .await
            .map_err(|_| SimulationError::Timeout {
                round: opening.round,
                awaited: "successor",
                timeout: time_limit,
            })
    }

    async fn poll_once(&self, url: &Url) -> Option<Opening> {
        let asked_at = Instant::now();
        let request = http::Request::get(build_task_url(&self.trust, url, CURRENT_ROUND_PATH)?)
            .body(None)
            .ok()?;
        let (head, body) = self.transport.send(request).await.ok()?.into_parts();
        let body = collect_body(body).await.ok()?;
        if serde_json::from_slice(&body)
            .is_ok_and(|problem: Problem| problem.code == ErrorCode::TaskRetired)
        {
            return Some(Opening::after_last_round(asked_at));
        }
        let reply = OpenRound::verify_reply(&self.trust, head.status.as_u16(), &body).ok()?;
        Some(Opening::from_reply(&reply, asked_at))
    }
}
