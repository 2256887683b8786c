//! Offers one round its phones, and summarizes what they got.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use onesum_protocol::MIN_MEMBER_COUNT;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use crate::phone::{Fleet, Member};

/// The receipts of this first part of a round are left out of its rate, but not of its latencies.
const FILL_DURATION: Duration = Duration::from_secs(10);
/// A generator that delays a phone or its upload by more than this is short of CPU.
const MAX_GENERATOR_LAG: Duration = Duration::from_millis(500);
const TIMELINE_STEP_SECONDS: u64 = 2;
/// How long admitted phones may take after the last arrival.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(240);

#[derive(Clone, Copy)]
pub enum Arrivals {
    /// A phone starts whenever one of this many has its receipt.
    Concurrent(usize),
    /// Poisson arrivals at this rate per second, whatever the replies.
    Open(f64),
}

pub struct RoundReport {
    started_at: Instant,
    pub members: Vec<Member>,
    pub phone_count: usize,
    pub receipt_rate: f64,
    pub refusal_count: u64,
    /// The bodies that were sent, per member.
    pub body_ratio: f64,
    /// If so, the round did not measure the service alone.
    pub has_generator_lagged: bool,
}

/// Starts phones for at least `min_duration`, and until the round can be published. Phones that
/// are then waiting to get in are left out, except after a load that `is_carried`.
pub async fn offer_load(
    fleet: Arc<Fleet>,
    arrivals: Arrivals,
    min_duration: Duration,
    is_carried: bool,
) -> anyhow::Result<RoundReport> {
    let started_at = Instant::now();
    let (mut phones, mut members, mut phone_count) = (JoinSet::new(), Vec::new(), 0);
    let (mut arrival_at, mut max_lag) = (started_at, Duration::ZERO);
    while started_at.elapsed() < min_duration || members.len() < MIN_MEMBER_COUNT as usize {
        let has_room = !matches!(arrivals, Arrivals::Concurrent(count) if phones.len() >= count);
        tokio::select! {
            Some(result) = phones.join_next() => members.extend(result??),
            () = sleep_until(arrival_at), if has_room => {
                phones.spawn(fleet.clone().run_phone());
                phone_count += 1;
                if let Arrivals::Open(rate) = arrivals {
                    max_lag = max_lag.max(arrival_at.elapsed());
                    let gap_seconds = -(1.0 - rand::random::<f64>()).ln() / rate;
                    arrival_at += Duration::from_secs_f64(gap_seconds);
                }
            }
        }
    }
    let filled_at = started_at + FILL_DURATION;
    let is_measured = |member: &&Member| member.receipted_at >= filled_at;
    let receipt_rate =
        members.iter().filter(is_measured).count() as f64 / filled_at.elapsed().as_secs_f64();
    if !is_carried {
        fleet.stopped.cancel();
    }
    let results = timeout(DRAIN_TIMEOUT, phones.join_all()).await;
    fleet.stock.close();
    for result in results.context("admitted phones have no receipt")? {
        members.extend(result?);
    }
    let member_bytes = members.len() * fleet.placeholder.body.len();
    Ok(RoundReport {
        started_at,
        members,
        phone_count,
        receipt_rate,
        refusal_count: fleet.refusal_count.load(Ordering::Relaxed),
        body_ratio: fleet.sent_bytes.load(Ordering::Relaxed) as f64 / member_bytes as f64,
        has_generator_lagged: max_lag.max(fleet.stock.get_max_wait()) > MAX_GENERATOR_LAG,
    })
}

impl RoundReport {
    /// Lists the receipts of each [`TIMELINE_STEP_SECONDS`], with their median and longest latency.
    pub fn format_timeline(&self) -> String {
        let mut steps = BTreeMap::<_, Vec<_>>::new();
        for member in &self.members {
            let index = (member.receipted_at - self.started_at).as_secs() / TIMELINE_STEP_SECONDS;
            (steps.entry(index).or_default()).push(member.receipt_latency.as_secs_f64());
        }
        let format_step = |(index, mut latencies): (u64, Vec<f64>)| {
            latencies.sort_by(f64::total_cmp);
            let (second, count) = (index * TIMELINE_STEP_SECONDS, latencies.len());
            let (median, max) = (latencies[count / 2], latencies[count - 1]);
            format!("{second} s: {count} in {median:.1} to {max:.1} s; ")
        };
        steps.into_iter().map(format_step).collect()
    }

    pub fn compute_p99_seconds(&self, select_time: impl Fn(&Member) -> Duration) -> f64 {
        let mut times: Vec<_> = self.members.iter().map(select_time).collect();
        times.sort();
        times[times.len() * 99 / 100].as_secs_f64()
    }
}
