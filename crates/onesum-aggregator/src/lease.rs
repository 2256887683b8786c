//! Lets one node at a time do a duty. A lease only saves work: every duty is safe on several nodes.
//!
//! The leader, which writes the round's clock, holds every duty without a write. A holder shows that
//! it is working by writing the duty's record. If that stops while the duty is due, one other node
//! takes it over. Each outcome deletes the records, and so returns the duties to the leader.
//!
//! A holder that has stalled stops writing, but goes on with its attempt.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use onesum_runtime::{measure_stall, track_progress};
use onesum_state::ledger::{Duty, Head, LedgerView, ProcessId};
use onesum_state::retry::FailureLog;
use onesum_storage::{Ledger, Version};
use tokio::time::{sleep, timeout};

use crate::error::Result;
use crate::jitter::Jitter;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// How long a node waits for a renewal. It is random, so that nodes which cannot do the duty do not
/// keep passing the lease among themselves.
const LEASE_TIMEOUT: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(4);

/// An attempt without progress for this long has stalled, unless its steps transfer large blobs.
pub(crate) const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(1_500);

/// Each change of the holder multiplies the next one's stall timeout by this. A duty that is slow on
/// every node thus attracts only a few.
const STALL_TIMEOUT_FACTOR: u32 = 4;

pub(crate) struct Lease {
    pub duty: Duty,
    /// How long the first holder renews the lease after its last [`onesum_runtime::record_progress`].
    pub stall_timeout: Duration,
    pub process: ProcessId,
    pub ledger: Arc<dyn Ledger>,
    pub view: Arc<LedgerView>,
    pub jitter: Jitter,
    pub failures: FailureLog,
}

impl Lease {
    pub fn is_held(&self, head: &Head) -> bool {
        self.find_holder(head) == Some(self.process)
    }

    /// Waits until another process holds the lease.
    pub async fn wait_until_lost(&self) {
        let is_other = |holder| holder != self.process;
        (self
            .view
            .wait_for(|head| self.find_holder(head).is_some_and(is_other)))
        .await;
    }

    /// Acquires the lease and runs `attempt`, until that succeeds or its error is fatal. The caller
    /// drops the future once another node has done the work.
    pub async fn run_until_done<F: Future<Output = Result<()>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<()> {
        let (mut has_failed, mut stall_timeout) = (false, self.stall_timeout);
        loop {
            let result = async {
                let change_count = self.acquire().await?;
                has_failed &= change_count == 0;
                stall_timeout =
                    stall_timeout.saturating_mul(STALL_TIMEOUT_FACTOR.saturating_pow(change_count));
                let has_progress = move || measure_stall() < stall_timeout;
                let work = async {
                    tokio::select! {
                        biased;
                        result = attempt() => result,
                        // A node that has failed keeps trying, but lets another take over.
                        never = self.renew_while(has_progress), if !has_failed => match never {},
                    }
                };
                track_progress(work).await
            };
            match result.await {
                Ok(()) => return Ok(()),
                Err(error) => self.failures.back_off(self.duty.name(), error).await?,
            }
            has_failed = true;
        }
    }

    /// Returns once this process holds the lease, with how often the holder has changed meanwhile.
    pub async fn acquire(&self) -> Result<u32> {
        let mut head = self.view.wait_for(|_| true).await;
        let mut change_count = 0;
        while !self.is_held(&head) {
            let (holder, renewal) = (self.find_holder(&head), self.get_renewal(&head));
            let change = (self.view)
                .wait_for(|later| self.is_held(later) || self.get_renewal(later) != renewal);
            head = match timeout(self.jitter.draw_value(LEASE_TIMEOUT), change).await {
                Ok(later) => later,
                Err(_) => {
                    // The outcome may have changed meanwhile, but the lease has not.
                    let latest = self.view.wait_for(|_| true).await;
                    let takeover = latest.build_lease(self.duty, self.process);
                    let _read_back = self.ledger.commit(takeover).await?;
                    self.view.refresh().await?
                }
            };
            change_count += u32::from(self.find_holder(&head) != holder);
        }
        Ok(change_count)
    }

    /// Renews the lease whenever this process holds it.
    pub async fn renew_forever(&self) -> Infallible {
        self.renew_while(|| true).await
    }

    async fn renew_while(&self, has_progress: impl Fn() -> bool) -> Infallible {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let is_due = |head: &Head| self.is_held(head) && !self.is_renewed_by_clock(head);
            let head = self.view.wait_for(is_due).await;
            if !has_progress() {
                continue;
            }
            // A failure at most lets a second node start.
            let _ = (self
                .ledger
                .commit(head.build_lease(self.duty, self.process)))
            .await;
        }
    }

    fn find_holder(&self, head: &Head) -> Option<ProcessId> {
        let lease = head.leases.get(&self.duty);
        lease
            .map(|lease| lease.value.holder)
            .or(head.clock.value.leader)
    }

    /// Returns the version of the holder's latest renewal.
    fn get_renewal(&self, head: &Head) -> Option<Version> {
        match self.is_renewed_by_clock(head) {
            true => Some(head.clock.version),
            false => head.leases.get(&self.duty).map(|lease| lease.version),
        }
    }

    /// Maintenance is always due, so the leader's writes of the clock save it a record.
    fn is_renewed_by_clock(&self, head: &Head) -> bool {
        self.duty == Duty::Maintain && !head.leases.contains_key(&self.duty)
    }
}
