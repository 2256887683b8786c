//! Keeps the announcements of the next rounds in the ledger, so that a round opens without waiting
//! for the enclave.

use std::collections::BTreeMap;
use std::sync::Arc;

use onesum_protocol::api::encode_base64;
use onesum_protocol::{Announcement, DESCRIPTOR_LOOKAHEAD, Round, RoundNumber};
use onesum_quorum::Quorum;
use onesum_runtime::record_progress;
use onesum_state::ledger::{Head, LedgerTrust, LedgerView, read_announcement};
use onesum_state::recovery::record_log_state;
use onesum_state::retry::FailureLog;
use onesum_storage::Ledger;
use parking_lot::RwLock;

use crate::error::Result;
use crate::lease::Lease;
use crate::replica_probe::ReplicaProbe;

/// A verified announcement.
pub(crate) struct AnnouncedRound {
    pub round: Round,
    /// The announcement as the API serves it.
    pub encoded: String,
    announcement: Announcement,
}

impl AnnouncedRound {
    /// Whether it is certified under the last link of `head`. A device takes any other for a rollback.
    pub fn has_last_link(&self, head: &Head) -> bool {
        Some(self.announcement.certificate.link_digest) == head.trust.task.link_digest()
    }
}

/// The announcements of rounds without an outcome.
pub(crate) struct Announcements {
    trust: LedgerTrust,
    ledger: Arc<dyn Ledger>,
    quorum: Quorum,
    rounds: RwLock<BTreeMap<RoundNumber, Arc<AnnouncedRound>>>,
}

impl Announcements {
    pub fn new(trust: LedgerTrust, ledger: Arc<dyn Ledger>, quorum: Quorum) -> Self {
        Self {
            trust,
            ledger,
            quorum,
            rounds: RwLock::default(),
        }
    }

    pub fn get(&self, round: RoundNumber) -> Option<Arc<AnnouncedRound>> {
        self.rounds.read().get(&round).cloned()
    }

    /// Returns the announcement of `round` from memory, the ledger or the enclave.
    pub async fn load_announcement(
        &self,
        head: &Head,
        round: RoundNumber,
    ) -> Result<Arc<AnnouncedRound>> {
        match self.read_announcement(head, round).await? {
            Some(announced) => Ok(announced),
            None => self.fetch_announcement(head, round).await,
        }
    }

    /// After each probe, replaces the announcements that a join or a link has outdated. A round's
    /// descriptor stays the same. Runs until a fatal error.
    pub async fn follow_membership(
        &self,
        probe: &ReplicaProbe,
        view: &LedgerView,
        failures: &FailureLog,
    ) -> Result<()> {
        let mut previous = None;
        loop {
            let report = probe.wait_for_report(previous.as_ref()).await;
            let head = view.wait_for(|_| true).await;
            if report.has_quorum()
                && let Err(error) = self.replace_outdated_announcements(&head).await
            {
                failures.back_off("announce", error).await?;
            }
            previous = Some(report);
        }
    }

    /// The open round comes first, since devices wait for it.
    async fn replace_outdated_announcements(&self, head: &Head) -> Result<()> {
        let is_outdated = |round| {
            (self.get(round))
                .is_some_and(|held| self.quorum.is_announcement_outdated(&held.announcement))
        };
        let end = head.pending_round().advance_by(DESCRIPTOR_LOOKAHEAD);
        let closed = head.pending_round().0..head.open_round().min(end).0;
        for round in (head.open_round().0..end.0).chain(closed).map(RoundNumber) {
            // Another node may have replaced it.
            if is_outdated(round) {
                self.read_stored_announcement(head, round).await?;
            }
            if is_outdated(round) {
                self.fetch_announcement(head, round).await?;
            }
        }
        Ok(())
    }

    /// Asks the enclave, and puts its answer in the ledger.
    async fn fetch_announcement(
        &self,
        head: &Head,
        round: RoundNumber,
    ) -> Result<Arc<AnnouncedRound>> {
        let links = self.trust.bind_quorum(&self.quorum)?;
        let announcement = self.quorum.fetch_announcement(round).await?;
        if Some(announcement.certificate.link_digest) != links.trust.task.link_digest() {
            // A device that gets the announcement asks any node for its link.
            record_log_state(&*self.ledger, &self.trust, &self.quorum).await?;
        }
        if self.get(round).is_some() {
            // Uploads for the outdated keys are refused, so a failed write must not keep them in service.
            self.remember_announcement(head, announcement.clone())?;
        }
        let put = head.build_announcement(round, &announcement);
        // A conflict leaves the ledger without it. A node that needs it then asks the enclave.
        let _ = self.ledger.commit(put).await?;
        self.remember_announcement(head, announcement)
    }

    async fn read_announcement(
        &self,
        head: &Head,
        round: RoundNumber,
    ) -> Result<Option<Arc<AnnouncedRound>>> {
        match self.get(round) {
            Some(announced) => Ok(Some(announced)),
            None => self.read_stored_announcement(head, round).await,
        }
    }

    async fn read_stored_announcement(
        &self,
        head: &Head,
        round: RoundNumber,
    ) -> Result<Option<Arc<AnnouncedRound>>> {
        let stored = read_announcement(&*self.ledger, round).await?;
        // One under an earlier link does not verify, and is fetched again.
        Ok(stored.and_then(|announcement| self.remember_announcement(head, announcement).ok()))
    }

    fn remember_announcement(
        &self,
        head: &Head,
        announcement: Announcement,
    ) -> Result<Arc<AnnouncedRound>> {
        let announced = Arc::new(AnnouncedRound {
            round: announcement.verify(&self.trust.get())?,
            encoded: encode_base64(&announcement),
            announcement,
        });
        let mut announcements = self.rounds.write();
        announcements.retain(|&round, _| round >= head.pending_round());
        announcements.insert(announced.round.number(), Arc::clone(&announced));
        Ok(announced)
    }
}

/// Loads every announcement within the lookahead.
pub(crate) struct Announcer {
    pub lease: Lease,
    pub announcements: Arc<Announcements>,
    pub view: Arc<LedgerView>,
    pub failures: FailureLog,
}

impl Announcer {
    /// Runs until a fatal error.
    pub async fn run(self) -> Result<()> {
        loop {
            (self
                .view
                .wait_for(|head| self.find_unannounced_round(head).is_some()))
            .await;
            tokio::select! {
                biased;
                result = self.lease.run_until_done(|| self.fetch_until_complete()) => result?,
                result = self.read_until_complete() => result?,
            }
        }
    }

    /// Follows the ledger, into which the lease's holder puts the announcements.
    async fn read_until_complete(&self) -> Result<()> {
        while let Some((head, round)) = self.find_missing_announcement() {
            if self.lease.is_held(&head) {
                self.lease.wait_until_lost().await;
                continue;
            }
            match self.announcements.read_announcement(&head, round).await {
                Ok(Some(_)) => {}
                Ok(None) => drop(self.view.wait_for_next_head(&head).await),
                Err(error) => self.failures.back_off("announce", error).await?,
            }
        }
        Ok(())
    }

    async fn fetch_until_complete(&self) -> Result<()> {
        let announcements = &self.announcements;
        while let Some((head, round)) = self.find_missing_announcement() {
            // Another node may have reached the enclave although this one cannot.
            if announcements
                .read_announcement(&head, round)
                .await?
                .is_some()
            {
                continue;
            }
            announcements.fetch_announcement(&head, round).await?;
            record_progress();
        }
        Ok(())
    }

    fn find_missing_announcement(&self) -> Option<(Arc<Head>, RoundNumber)> {
        let head = self.view.head()?;
        self.find_unannounced_round(&head)
            .map(|round| (head, round))
    }

    fn find_unannounced_round(&self, head: &Head) -> Option<RoundNumber> {
        let end = head.pending_round().advance_by(DESCRIPTOR_LOOKAHEAD);
        // `onesum close` can pass the lookahead.
        (head.open_round().0.min(end.0 - 1)..end.0)
            .map(RoundNumber)
            .find(|&round| {
                head.links.has_epoch_link()
                    && !head.is_after_end(round)
                    && self.announcements.get(round).is_none()
            })
    }
}
