//! Selects a working etcd member for each request, and detects when it stops working.
//!
//! A fixed timeout cannot tell a slow request from a lost one. So while a request is pending,
//! small reads probe the cluster, and the request is abandoned only on evidence: another member
//! answers while the selected one does not, or the Raft term has changed, which may have dropped a
//! proposal. A lost leader then costs one election, and a large request is never duplicated.
//!
//! Each client ranks the members at random, and returns to its first choice once that works again.
//! Otherwise the leader, which answers first, would serve most watches.
//!
//! A member that missed the restore of a snapshot rejoins with its old data, and etcd does not notice.
//! So a member is compared with the others before it is selected.

use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, select_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status};

use super::member::Member;
use super::messages::{RangeRequest, RangeResponse, Request, ResponseHeader};

/// A selection older than this is probed again before a request uses it.
const SELECTION_LIFETIME: Duration = Duration::from_secs(1);
/// The interval between probes while a request is pending.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// How long the selected member is probed alone.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// A member is left only if its second probe takes this many times as long as another's probe.
const SLOWNESS_FACTOR: u32 = 20;
/// Bounds that second probe, so that a failed member of a slow cluster is left too. On a saturated
/// link, every probe takes about as long as the other's, so a multiple of that is allowed in any case.
const MAX_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_SLOWNESS_FACTOR: u32 = 4;
/// Limits that allowance after an outage, whose duration is part of the other probe's latency.
const MAX_LINK_LATENCY: Duration = Duration::from_secs(2);
/// The delay between the first probes of two members of consecutive ranks.
const RANK_DELAY: Duration = Duration::from_millis(50);
/// The interval between attempts to return to a member of a better rank.
const REBALANCE_INTERVAL: Duration = Duration::from_secs(5);
/// After this time without an answer from the other members, one is used without their agreement.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct Cluster {
    pub members: Vec<Member>,
    /// A key with a small value.
    pub probe_key: String,
    /// The indices of `members`, in this client's order of preference.
    ranking: Vec<usize>,
    selection: watch::Sender<Option<Selection>>,
    /// The last failure of each member's probe, for error messages.
    probe_failures: Mutex<Vec<Option<String>>>,
}

/// A member that reached a quorum at `probe_time`.
#[derive(Clone, Copy)]
struct Selection {
    member_index: usize,
    raft_term: u64,
    probe_time: Instant,
}

impl Selection {
    fn new(member_index: usize, header: ResponseHeader) -> Self {
        Self {
            member_index,
            raft_term: header.raft_term,
            probe_time: Instant::now(),
        }
    }
}

impl Cluster {
    /// `members` must not be empty.
    pub fn new(members: Vec<Member>, probe_key: String) -> Self {
        let mut ranking: Vec<_> = (0..members.len()).collect();
        ranking.shuffle(&mut rand::rng());
        Self {
            ranking,
            probe_failures: Mutex::new(vec![None; members.len()]),
            selection: watch::Sender::default(),
            members,
            probe_key,
        }
    }

    /// Sends `request` at most once. Waits without a timeout while no member reaches a quorum.
    pub async fn send_once<R: Request>(&self, request: R) -> Result<R::Response, Status> {
        (self.call_once(|member_index| self.members[member_index].send_request(request))).await
    }

    /// Sends the idempotent `request` until it gets a definite answer, without a timeout.
    pub async fn send_with_retries<R: Request>(&self, request: R) -> Result<R::Response, Status> {
        let call = |member_index: usize| self.members[member_index].send_request(request.clone());
        self.call_with_retries(call).await
    }

    /// Reads `probe_key` like [`Self::send_with_retries`]. The response also serves as a probe, so a
    /// client that does this regularly sends no other.
    pub async fn read_probe_key(&self) -> Result<RangeResponse, Status> {
        let read = |member_index: usize| async move {
            let request = RangeRequest::for_key(&*self.probe_key);
            let response = self.members[member_index].send_request(request).await?;
            self.replace_selection(
                member_index,
                Some(Selection::new(member_index, response.header)),
            );
            Ok(response)
        };
        self.call_with_retries(read).await
    }

    /// Runs `call` with the selected member's index until it gives a definite answer, without a timeout.
    pub async fn call_with_retries<T, F: Future<Output = Result<T, Status>>>(
        &self,
        call: impl Fn(usize) -> F,
    ) -> Result<T, Status> {
        loop {
            match self.call_once(&call).await {
                Err(status) if is_transient(&status) => sleep(RETRY_DELAY).await,
                response => return response,
            }
        }
    }

    /// Waits until requests go to another member than that at `member_index`.
    pub async fn wait_for_other_member(&self, member_index: usize) {
        let is_other = |selection: &Option<Selection>| {
            selection.is_some_and(|selection| selection.member_index != member_index)
        };
        // This fails only if the sender is dropped, and `self` holds it.
        let _ = self.selection.subscribe().wait_for(is_other).await;
    }

    /// Regularly selects the member of the best rank that answers promptly. Pending requests stay
    /// with their member. Never returns.
    pub async fn run_rebalancer(&self) {
        loop {
            sleep(REBALANCE_INTERVAL).await;
            let Some(current) = *self.selection.borrow() else {
                continue;
            };
            for &member_index in self
                .ranking
                .iter()
                .take_while(|&&index| index != current.member_index)
            {
                let probe = self.members[member_index].probe_quorum(&self.probe_key);
                // The first probe may have to connect.
                if self.check_member(member_index).await.is_ok()
                    && let Ok(Ok(header)) = timeout(HEDGE_DELAY, probe).await
                {
                    self.replace_selection(
                        current.member_index,
                        Some(Selection::new(member_index, header)),
                    );
                    break;
                }
            }
        }
    }

    /// Returns [`Self::check_member`] of each member. That takes one read from each if their revisions
    /// are equal, since no comparison could then tell them apart.
    pub async fn check_members(&self) -> Vec<Result<ResponseHeader, Status>> {
        let probes = (self.members.iter()).map(|member| member.probe_quorum(&self.probe_key));
        let results = join_all(probes).await;
        let mut revisions = results.iter().flatten().map(|header| header.revision);
        let first_revision = revisions.next();
        if revisions.all(|revision| Some(revision) == first_revision) {
            return results;
        }
        let compare_member = async |(member_index, result): (usize, Result<_, Status>)| {
            result?;
            self.check_member(member_index).await
        };
        join_all(results.into_iter().enumerate().map(compare_member)).await
    }

    /// Probes one member. Fails, and leaves it, if a majority of the members have another history.
    pub async fn check_member(&self, member_index: usize) -> Result<ResponseHeader, Status> {
        let probe = |index: usize| self.members[index].probe_quorum(&self.probe_key);
        let header = probe(member_index).await?;
        // Within one history, the revision of consecutive linearizable reads never falls.
        let is_same_history = async |peer_index| {
            let peer_revision = probe(peer_index).await.ok()?.revision;
            let later_revision = probe(member_index).await.ok()?.revision;
            Some((header.revision..=later_revision).contains(&peer_revision))
        };
        let peer_indices = (0..self.members.len()).filter(|&index| index != member_index);
        let mut comparisons = FuturesUnordered::from_iter(peer_indices.map(is_same_history));
        let is_outvoted = async {
            let mut opposed_count = 0;
            while let Some(comparison @ (None | Some(false))) = comparisons.next().await {
                opposed_count += usize::from(comparison.is_some());
                if opposed_count > self.members.len() / 2 {
                    return true;
                }
            }
            false
        };
        if timeout(COMPARISON_TIMEOUT, is_outvoted).await != Ok(true) {
            return Ok(header);
        }
        self.replace_selection(member_index, None);
        Err(Status::unavailable(format!(
            "{}: its data differs from that of the other members, as after a restore without it; replace this member",
            self.members[member_index].url
        )))
    }

    /// Whether the selected member has reached a quorum in the last `max_age`.
    pub fn has_answered_within(&self, max_age: Duration) -> bool {
        (self.selection.borrow()).is_some_and(|selection| selection.probe_time.elapsed() < max_age)
    }

    /// Returns that of the selected member's probes, or zero.
    pub fn get_min_round_trip(&self) -> Duration {
        let member_index = self
            .selection
            .borrow()
            .map(|selection| selection.member_index);
        member_index.map_or(Duration::ZERO, |index| {
            self.members[index].min_round_trip.get_duration()
        })
    }

    /// Call it after a timeout: the connection for requests can fail while probes succeed.
    pub fn reset_connections(&self) {
        self.members.iter().for_each(Member::reset_connection);
    }

    /// Returns why the members that failed their last probe did so.
    pub fn get_probe_failures(&self) -> Vec<String> {
        self.probe_failures
            .lock()
            .iter()
            .flatten()
            .cloned()
            .collect()
    }

    async fn call_once<T, F: Future<Output = Result<T, Status>>>(
        &self,
        call: impl FnOnce(usize) -> F,
    ) -> Result<T, Status> {
        let selection = *self.selection.borrow();
        let selection = match selection {
            Some(selection) if selection.probe_time.elapsed() < SELECTION_LIFETIME => selection,
            previous => self.select_member(previous).await,
        };
        tokio::select! {
            biased;
            response = call(selection.member_index) => response.inspect_err(|status| {
                if is_transient(status) {
                    self.replace_selection(selection.member_index, None);
                }
            }),
            cause = self.wait_for_failover(selection) => {
                let member = &self.members[selection.member_index];
                member.reset_connection();
                Err(Status::unavailable(format!("{}: {cause}", member.url)))
            }
        }
    }

    /// Returns why a request to `selection` may never be answered.
    async fn wait_for_failover(&self, selection: Selection) -> &'static str {
        loop {
            sleep(PROBE_INTERVAL).await;
            let latest = *self.selection.borrow();
            let current = match latest {
                // Concurrent requests share their probes.
                Some(latest)
                    if latest.member_index == selection.member_index
                        && latest.probe_time.elapsed() < PROBE_INTERVAL =>
                {
                    latest
                }
                _ => self.select_member(Some(selection)).await,
            };
            if current.raft_term != selection.raft_term {
                return "the leader changed";
            }
            if current.member_index != selection.member_index {
                return "the member stopped responding";
            }
        }
    }

    /// Probes the members, `previous` first, until one reaches a quorum, and records it for later requests.
    async fn select_member(&self, previous: Option<Selection>) -> Selection {
        let probes = self.ranking.iter().zip(0..).map(|(&member_index, rank)| {
            let delay = match previous {
                Some(previous) if previous.member_index == member_index => Duration::ZERO,
                Some(_) => HEDGE_DELAY + rank * RANK_DELAY,
                None => rank * RANK_DELAY,
            };
            Box::pin(async move {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                let start_time = Instant::now();
                let is_in_use = previous.is_some_and(|one| one.member_index == member_index);
                (
                    self.wait_for_quorum(member_index, is_in_use).await,
                    start_time.elapsed(),
                )
            })
        });
        let ((mut selection, latency), ..) = select_all(probes).await;
        // A stall of the whole cluster, or of this process, ends for all members at once. Within one
        // term, losing that race is no evidence against the previous member: it gets another probe.
        // On loaded machines that probe gets longer, since a slow member still applies its request.
        let time_limit = (SLOWNESS_FACTOR * latency)
            .clamp(HEDGE_DELAY, MAX_CONFIRMATION_TIMEOUT)
            .max(MIN_SLOWNESS_FACTOR * latency.min(MAX_LINK_LATENCY));
        if let Some(previous) = previous
            && previous.member_index != selection.member_index
            && previous.raft_term == selection.raft_term
            && let Ok(confirmed) = timeout(
                time_limit,
                self.wait_for_quorum(previous.member_index, true),
            )
            .await
        {
            selection = confirmed;
        }
        self.replace_selection(previous.unwrap_or(selection).member_index, Some(selection));
        selection
    }

    /// Records `replacement`, unless a member other than that at `member_index` has been selected meanwhile.
    fn replace_selection(&self, member_index: usize, replacement: Option<Selection>) {
        self.selection.send_if_modified(|selection| {
            let is_replaced = selection.is_none_or(|current| current.member_index == member_index);
            if is_replaced {
                *selection = replacement;
            }
            is_replaced
        });
    }

    /// A member that `is_in_use` is compared with the others only after a failure.
    async fn wait_for_quorum(&self, member_index: usize, is_in_use: bool) -> Selection {
        let mut needs_comparison = !is_in_use || self.probe_failures.lock()[member_index].is_some();
        loop {
            let result = match std::mem::replace(&mut needs_comparison, true) {
                true => self.check_member(member_index).await,
                false => (self.members[member_index].probe_quorum(&self.probe_key)).await,
            };
            let failure = result
                .as_ref()
                .err()
                .map(|status| status.message().to_owned());
            self.probe_failures.lock()[member_index] = failure;
            if let Ok(header) = result {
                return Selection::new(member_index, header);
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Returns whether the member or its connection failed, rather than the request.
fn is_transient(status: &Status) -> bool {
    matches!(
        status.code(),
        Code::Unavailable
            | Code::Unknown
            | Code::Internal
            | Code::Cancelled
            | Code::DeadlineExceeded
    )
}
