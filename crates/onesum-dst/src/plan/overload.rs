//! A crowd of phones at one aggregator, while that node or the replicas are slow.

use std::time::Duration;

use rand::RngExt;

use super::{Fault, FaultKind, PhonePlan, Planner, Trigger};
use crate::network::{Host, Rule};
use crate::processor::Work;

/// The uploads per second that the slow hosts can take.
const CAPACITY: u32 = 30;
/// These start at once. Their late verdicts show the node its capacity.
const FIRST_PHONE_COUNT: usize = 80;
/// The time after the prefix at which the others begin to arrive, at three times [`CAPACITY`].
pub const OVERLOAD_START: Duration = Duration::from_secs(4);
const OVERLOAD_PHONE_COUNT: u32 = 300;
const SLOWDOWN_DURATION: Duration = Duration::from_secs(10);

impl Planner {
    pub(super) fn draw_slowdown(&mut self) -> Fault {
        let (hosts, cost) = match self.rng.random() {
            true => (vec![Host::Aggregator(0)], Work::Upload.get_cost()),
            // A quorum checks each upload. Slow replicas take half of `CAPACITY`.
            false => (
                self.group.list_replicas(),
                Work::UploadCheck.get_cost() * self.group.replica_set.quorum_size() as u32
                    / (2 * self.group.count_replicas() as u32),
            ),
        };
        let slowdown = (cost * CAPACITY).as_secs_f64().recip() as u32;
        Fault {
            kind: FaultKind::Rule(Rule::SlowProcessors(slowdown, hosts)),
            start: Trigger::AfterPrefix(Duration::ZERO),
            duration: SLOWDOWN_DURATION,
        }
    }
}

pub(super) fn list_crowd() -> impl Iterator<Item = (Trigger, PhonePlan)> {
    let phone = PhonePlan {
        knows_one_url: true,
        ..PhonePlan::RELIABLE
    };
    let interval = Duration::from_secs(1) / (3 * CAPACITY);
    let later_starts =
        (0..OVERLOAD_PHONE_COUNT).map(move |index| OVERLOAD_START + interval * index);
    (std::iter::repeat_n(Duration::ZERO, FIRST_PHONE_COUNT).chain(later_starts))
        .map(move |delay| (Trigger::AfterPrefix(delay), phone))
}
