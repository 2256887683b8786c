//! Lets one node at a time finalize the pending round, since each attempt reads every checkpoint.
//!
//! The leader starts without a write. A finalizer that takes long writes a lease and renews it. If
//! that stops, one other node takes the lease over.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::RoundNumber;
use onesum_storage::{Ledger, Version};
use tokio::time::{sleep, timeout};

use crate::error::Result;
use crate::jitter::Jitter;
use crate::ledger::{Head, LedgerView, ProcessId};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// How long a node waits for a renewal. It is random, so that nodes which cannot finalize do not
/// keep passing the lease among themselves.
const LEASE_TIMEOUT: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(4);

pub(crate) struct FinalizerElection {
    pub process: ProcessId,
    pub ledger: Arc<dyn Ledger>,
    pub view: Arc<LedgerView>,
    pub jitter: Jitter,
}

impl FinalizerElection {
    /// Whether this process is the finalizer in `head`.
    pub(super) fn is_elected(&self, head: &Head) -> bool {
        match &head.finalizer {
            Some(lease) => lease.value.holder == self.process,
            None => head.is_led_by(self.process),
        }
    }

    /// Waits until the lease of `head` changes or this process is elected. If neither happens in
    /// time, it tries to take the lease.
    pub(super) async fn wait_or_take_over(&self, head: &Head) -> Result<()> {
        let change = (self.view)
            .wait_for(|later| self.is_elected(later) || get_version(later) != get_version(head));
        if timeout(self.jitter.draw_value(LEASE_TIMEOUT), change)
            .await
            .is_err()
        {
            let _read_back = self
                .ledger
                .commit(head.build_finalizer_lease(self.process))
                .await?;
            self.view.refresh().await?;
        }
        Ok(())
    }

    /// Renews the lease while this process is the finalizer of `round`. It never returns.
    pub(super) async fn renew_lease(&self, round: RoundNumber) -> Result<()> {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let is_held = |head: &Head| head.pending_round() == round && self.is_elected(head);
            let head = self.view.wait_for(is_held).await;
            // A failure at most lets a second node start.
            let _ = self
                .ledger
                .commit(head.build_finalizer_lease(self.process))
                .await;
        }
    }
}

fn get_version(head: &Head) -> Option<Version> {
    head.finalizer.as_ref().map(|lease| lease.version)
}
