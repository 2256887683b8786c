//! Carries each call between two hosts, with a random latency and under the active fault rules.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use onesum_quorum::testing::ReplicaFault;
use onesum_runtime::unwrap_joined;
use parking_lot::Mutex;
use rand::{Rng, RngExt};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::processor::{Processor, Work};
use crate::trace;

/// The latency of a request or a reply, in milliseconds.
const LATENCY_MS: Range<f64> = 1.0..12.0;
/// The latency of a write to a healthy disk, in milliseconds.
const DISK_LATENCY_MS: Range<f64> = 1.0..5.0;
/// The delay of a late request or reply, in milliseconds. The longest exceed every call's timeout.
const LATE_DELAY_MS: Range<f64> = 30.0..12_000.0;
/// The share of lost messages for which the caller gets no error, and must time out.
const SILENT_LOSS_SHARE: f64 = 0.15;

/// The source or the target of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Host {
    Aggregator(usize),
    Ledger,
    Store(usize),
    Replica(usize),
    Phone,
    RivalProposer,
    Operator,
}

/// A fault of one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum HostFault {
    /// The process is killed, and starts again when the fault ends.
    Crash,
    /// An aggregator gets SIGTERM. When the fault ends, it is killed if it still runs, and restarted.
    Drain,
    /// The process makes no progress. Requests to it wait.
    Pause,
    /// Every write fails.
    FullDisk,
    /// A replica lies in every reply that this concerns.
    #[strum(to_string = "lie {0:?}")]
    Lie(ReplicaFault),
    /// The first request of each release waits at the replica until the fault ends.
    DelayedRelease,
    /// Each request for a replica's signature on an outcome waits until the fault ends.
    DelayedOutcome,
}

/// A fault of one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum LinkFault {
    /// The call has no effect.
    LostRequest,
    /// The call takes effect, and the caller does not learn that.
    LostReply,
    /// The call takes effect late. Half of these calls fail at once.
    LateRequest,
    /// The call takes effect, and its reply is late.
    LateReply,
    /// A partition holds the request until the fault ends.
    PartitionedRequest,
    /// A partition holds the reply until the fault ends.
    PartitionedReply,
}

/// A fault with the hosts or the calls that it affects.
#[derive(Clone, Debug)]
pub enum Rule {
    Hosts(HostFault, Vec<Host>),
    /// Each write of these hosts takes up to this much longer.
    SlowDisks(Duration, Vec<Host>),
    /// The computation of these hosts takes this many times as long.
    SlowProcessors(u32, Vec<Host>),
    Links {
        fault: LinkFault,
        sources: Vec<Host>,
        targets: Vec<Host>,
        probability: f64,
    },
}

/// Ends its rule when it is dropped.
#[must_use]
pub struct RuleGuard {
    network: Network,
    rule_id: u64,
}

/// Why a call has no reply. It may have taken effect, or may take effect later.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the connection failed")]
pub struct ConnectionError;

/// The network, and the processors of its hosts. Clones share both.
#[derive(Clone, Default)]
pub struct Network(
    Arc<watch::Sender<State>>,
    Arc<Mutex<BTreeMap<Host, Processor>>>,
);

#[derive(Default)]
struct State {
    rules: BTreeMap<u64, Rule>,
    next_rule_id: u64,
    crash_counts: BTreeMap<Host, u32>,
}

impl Network {
    pub fn add_rule(&self, rule: Rule) -> RuleGuard {
        let rule_id = self.0.borrow().next_rule_id;
        self.0.send_modify(|state| {
            if let Rule::Hosts(HostFault::Crash, hosts) = &rule {
                (hosts.iter()).for_each(|&host| *state.crash_counts.entry(host).or_default() += 1);
            }
            state.rules.insert(rule_id, rule);
            state.next_rule_id += 1;
        });
        RuleGuard {
            network: self.clone(),
            rule_id,
        }
    }

    pub fn has_fault(&self, host: Host, fault: HostFault) -> bool {
        self.0.borrow().has_any_fault(host, &[fault])
    }

    /// Waits for as long as one durable write of `host` takes.
    pub async fn wait_for_disk(&self, host: Host) {
        let mut latency = draw_log_uniform(&mut rand::rng(), DISK_LATENCY_MS);
        for rule in self.0.borrow().rules.values() {
            if let Rule::SlowDisks(max_latency, hosts) = rule
                && hosts.contains(&host)
            {
                latency += max_latency.mul_f64(rand::random_range(0.5..1.0));
            }
        }
        sleep(latency).await;
    }

    /// Waits until the processor of `host` has done its earlier work and `work`.
    pub async fn run_work(&self, host: Host, work: Work) {
        let get_factor = |rule: &Rule| match rule {
            Rule::SlowProcessors(factor, hosts) if hosts.contains(&host) => *factor,
            _ => 1,
        };
        let slowdown: u32 = self.0.borrow().rules.values().map(get_factor).product();
        let done = (self.1.lock().entry(host).or_default()).add_work(work.get_cost() * slowdown);
        done.await;
    }

    /// Waits until `host` has `fault`.
    pub async fn wait_for_fault(&self, host: Host, fault: HostFault) {
        self.wait_until(|state| state.has_any_fault(host, &[fault]))
            .await;
    }

    /// Waits until `host` has none of `faults`.
    pub async fn wait_for_recovery(&self, host: Host, faults: &[HostFault]) {
        self.wait_until(|state| !state.has_any_fault(host, faults))
            .await;
    }

    /// Runs `effect` at `target` and returns its output. It has no timeout, and dropping the future
    /// does not recall the request.
    pub async fn send_request<T: Send + 'static>(
        &self,
        source: Host,
        target: Host,
        effect: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, ConnectionError> {
        let drawn = self.0.borrow().draw_link_fault(source, target);
        let delivery = tokio::spawn(self.clone().deliver_request(target, drawn, effect));
        if let Some((fault, _)) = drawn {
            trace::record_request(format_args!("{source:?} -> {target:?}: {fault}"));
            trace::add_count(format!("calls with a {fault}"), 1);
            match fault {
                LinkFault::LateRequest if rand::random() => {
                    sleep_randomly(LATENCY_MS).await;
                    return Err(ConnectionError);
                }
                LinkFault::LostRequest | LinkFault::LostReply
                    if rand::random_bool(SILENT_LOSS_SHARE) =>
                {
                    return std::future::pending().await;
                }
                _ => {}
            }
        }
        unwrap_joined(delivery.await).await
    }

    async fn deliver_request<T>(
        self,
        target: Host,
        drawn: Option<(LinkFault, u64)>,
        effect: impl Future<Output = T>,
    ) -> Result<T, ConnectionError> {
        let count_crashes = || self.0.borrow().crash_counts.get(&target).copied();
        let initial_crash_count = count_crashes();
        sleep_randomly(LATENCY_MS).await;
        match drawn {
            Some((LinkFault::LostRequest, _)) => return Err(ConnectionError),
            Some((LinkFault::LateRequest, _)) => sleep_randomly(LATE_DELAY_MS).await,
            Some((LinkFault::PartitionedRequest, rule_id)) => self.wait_for_rule_end(rule_id).await,
            _ => {}
        }
        self.wait_for_recovery(target, &[HostFault::Pause]).await;
        // A crash closes the target's connections, with the requests in them.
        if self.has_fault(target, HostFault::Crash) || count_crashes() != initial_crash_count {
            return Err(ConnectionError);
        }
        let output = effect.await;
        sleep_randomly(LATENCY_MS).await;
        match drawn {
            Some((LinkFault::LostReply, _)) => return Err(ConnectionError),
            Some((LinkFault::LateReply, _)) => sleep_randomly(LATE_DELAY_MS).await,
            Some((LinkFault::PartitionedReply, rule_id)) => self.wait_for_rule_end(rule_id).await,
            _ => {}
        }
        Ok(output)
    }

    async fn wait_for_rule_end(&self, rule_id: u64) {
        self.wait_until(|state| !state.rules.contains_key(&rule_id))
            .await;
    }

    async fn wait_until(&self, predicate: impl FnMut(&State) -> bool) {
        // This fails only if the sender is dropped, and `self` holds it.
        let _ = self.0.subscribe().wait_for(predicate).await;
    }
}

impl State {
    fn has_any_fault(&self, host: Host, faults: &[HostFault]) -> bool {
        self.rules.values().any(|rule| match rule {
            Rule::Hosts(fault, hosts) => faults.contains(fault) && hosts.contains(&host),
            Rule::SlowDisks(..) | Rule::SlowProcessors(..) | Rule::Links { .. } => false,
        })
    }

    /// Returns the fault of one call, with the id of its rule.
    fn draw_link_fault(&self, source: Host, target: Host) -> Option<(LinkFault, u64)> {
        self.rules.iter().find_map(|(&rule_id, rule)| match rule {
            Rule::Links {
                fault,
                sources,
                targets,
                probability,
            } => {
                let is_affected = sources.contains(&source) && targets.contains(&target);
                (is_affected && rand::random_bool(*probability)).then_some((*fault, rule_id))
            }
            Rule::Hosts(..) | Rule::SlowDisks(..) | Rule::SlowProcessors(..) => None,
        })
    }
}

impl Drop for RuleGuard {
    fn drop(&mut self) {
        (self.network.0).send_modify(|state| drop(state.rules.remove(&self.rule_id)));
    }
}

/// Draws whole milliseconds from `range_ms`, uniformly in their logarithm.
pub fn draw_log_uniform(rng: &mut impl Rng, range_ms: Range<f64>) -> Duration {
    let logarithm = rng.random_range(range_ms.start.ln()..range_ms.end.ln());
    Duration::from_millis(logarithm.exp() as u64)
}

/// Sleeps for a log-uniform time in `range_ms`.
pub async fn sleep_randomly(range_ms: Range<f64>) {
    let duration = draw_log_uniform(&mut rand::rng(), range_ms);
    sleep(duration).await;
}
