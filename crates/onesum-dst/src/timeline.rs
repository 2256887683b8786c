//! Records when rounds opened and closed, and checks how long each stayed open.
//!
//! Intake time stops during an outage, so it never exceeds virtual time. The lower bounds therefore
//! hold under any fault, and the upper bound only while some node can always take uploads.

use std::collections::BTreeMap;
use std::time::Duration;

use onesum_protocol::RoundNumber;
use tokio::time::Instant;

#[derive(Default)]
pub struct Timeline {
    rounds: BTreeMap<RoundNumber, RoundTimes>,
    running_aggregator_count: usize,
    last_aggregator_stop: Option<Instant>,
}

struct RoundTimes {
    opened_at: Instant,
    closed_at: Option<Instant>,
    has_receipt: bool,
    /// Whether an operator's command or a loss of storage may close the round early.
    may_close_early: bool,
    /// Each time that no aggregator ran while the round had members.
    total_outages: Vec<std::ops::Range<Instant>>,
}

impl Timeline {
    /// Returns whether `round` is later than every round before.
    pub fn record_open_round(&mut self, round: RoundNumber, now: Instant) -> bool {
        if self.rounds.range(round..).next().is_some() {
            return false;
        }
        if let Some(previous) = self.rounds.values_mut().next_back() {
            previous.closed_at = Some(now);
        }
        let times = RoundTimes {
            opened_at: now,
            closed_at: None,
            has_receipt: false,
            may_close_early: false,
            total_outages: Vec::new(),
        };
        self.rounds.insert(round, times);
        true
    }

    /// Starts again with the first round of an epoch.
    pub fn forget_rounds(&mut self) {
        self.rounds.clear();
    }

    pub fn record_receipt(&mut self, round: RoundNumber) {
        self.rounds
            .entry(round)
            .and_modify(|times| times.has_receipt = true);
    }

    pub fn permit_early_close(&mut self, round: RoundNumber) {
        self.rounds
            .entry(round)
            .and_modify(|times| times.may_close_early = true);
    }

    pub fn record_aggregator_start(&mut self, now: Instant) {
        if self.running_aggregator_count == 0
            && let Some(stopped_at) = self.last_aggregator_stop
            && let Some(times) = self.rounds.values_mut().next_back()
            && times.has_receipt
        {
            times.total_outages.push(stopped_at..now);
        }
        self.running_aggregator_count += 1;
    }

    pub fn record_aggregator_stop(&mut self, now: Instant) {
        self.running_aggregator_count -= 1;
        self.last_aggregator_stop = Some(now);
    }

    /// Describes each round that closed before its deadline, or that did not leave devices three
    /// quarters of `round_duration` after a restart of all aggregators.
    /// That extension ends at two durations.
    pub fn list_early_closes(&self, round_duration: Duration) -> Vec<String> {
        let mut next_grid_point = None;
        let describe_close = |(round, times): (_, &RoundTimes)| {
            // The lag behind the grid counts towards a round, up to a fifth of it.
            let grid_point = next_grid_point
                .unwrap_or(times.opened_at)
                .min(times.opened_at);
            next_grid_point = Some(grid_point + round_duration);
            let lag = times.opened_at - grid_point;
            let deadline = times.opened_at + round_duration - lag.min(round_duration / 5);
            let closed_at = times.closed_at.filter(|_| !times.may_close_early)?;
            if closed_at < deadline {
                let remaining = deadline - closed_at;
                return Some(format!(
                    "round {round} closed {remaining:?} before its deadline"
                ));
            }
            let outage = (times.total_outages.iter()).rfind(|outage| outage.start < deadline)?;
            let expected = (round_duration * 3 / 4).min(deadline + round_duration - outage.end);
            let actual = closed_at - outage.end;
            (actual < expected).then(|| {
                format!(
                    "round {round} closed {actual:?} after a total restart; expected {expected:?}"
                )
            })
        };
        self.rounds.iter().filter_map(describe_close).collect()
    }

    /// Describes each round that was open for longer than its limit.
    pub fn list_late_closes(
        &self,
        get_limit: impl Fn(RoundNumber) -> Duration,
        now: Instant,
    ) -> Vec<String> {
        let describe_close = |(&round, times): (_, &RoundTimes)| {
            let limit = get_limit(round);
            let open_time = times.closed_at.unwrap_or(now) - times.opened_at;
            (open_time > limit).then(|| {
                format!("round {round} stayed open for {open_time:?}; the limit is {limit:?}")
            })
        };
        self.rounds.iter().filter_map(describe_close).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_DURATION: Duration = Duration::from_secs(100);

    /// Round 1 has a receipt. Its only aggregator is down between the two times of `outage_seconds`.
    fn build_timeline(outage_seconds: Option<(u64, u64)>, close_seconds: u64) -> Timeline {
        let (mut timeline, start) = (Timeline::default(), Instant::now());
        let to_instant = |seconds| start + Duration::from_secs(seconds);
        timeline.record_aggregator_start(start);
        timeline.record_open_round(RoundNumber(1), start);
        timeline.record_receipt(RoundNumber(1));
        if let Some((stop_seconds, restart_seconds)) = outage_seconds {
            timeline.record_aggregator_stop(to_instant(stop_seconds));
            timeline.record_aggregator_start(to_instant(restart_seconds));
        }
        timeline.record_open_round(RoundNumber(2), to_instant(close_seconds));
        timeline
    }

    #[test]
    fn a_close_one_second_before_the_earliest_time_fails() {
        let cases = [(None, 100), (Some((80, 90)), 165), (Some((80, 190)), 200)];
        for (outage_seconds, earliest_seconds) in cases {
            let count_violations = |close_seconds| {
                build_timeline(outage_seconds, close_seconds)
                    .list_early_closes(ROUND_DURATION)
                    .len()
            };
            assert_eq!(count_violations(earliest_seconds), 0);
            assert_eq!(count_violations(earliest_seconds - 1), 1);
        }
    }

    #[test]
    fn a_round_that_never_closes_is_late() {
        let (timeline, limit) = (build_timeline(None, 100), 2 * ROUND_DURATION);
        let list_violations =
            |elapsed| timeline.list_late_closes(|_| limit, Instant::now() + elapsed);
        assert!(list_violations(limit).is_empty());
        assert!(list_violations(2 * limit)[0].starts_with("round 2 stayed open"));
    }
}
