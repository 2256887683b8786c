//! Keeps the announcements of the next rounds in the ledger, so that a round opens without waiting
//! for the enclave.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use onesum_protocol::api::encode_base64;
use onesum_protocol::{
    Announcement, DESCRIPTOR_LOOKAHEAD, EnclaveIdentity, Round, RoundNumber, Trust,
};
use onesum_quorum::Quorum;
use onesum_state::ledger::{Head, LedgerView, read_announcement, read_ratchet_id};
use onesum_state::retry::FailureLog;
use onesum_storage::Ledger;
use parking_lot::RwLock;
use tokio::time::Instant;

use crate::error::Result;
use crate::lease::{Lease, record_progress};
use crate::probes::ReplicaProbe;

/// A verified announcement.
pub(crate) struct AnnouncedRound {
    pub round: Round,
    /// The announcement as the API serves it.
    pub encoded: String,
    identities: Vec<EnclaveIdentity>,
}

/// The announcements of rounds without an outcome.
pub(crate) struct Announcements {
    trust: Trust,
    ledger: Arc<dyn Ledger>,
    quorum: Quorum,
    rounds: RwLock<BTreeMap<RoundNumber, Arc<AnnouncedRound>>>,
    /// When this node learned that the epoch has announced a round, or for another reason gets no new ratchet.
    first_announced_at: OnceLock<Instant>,
}

impl Announcements {
    pub fn new(trust: Trust, ledger: Arc<dyn Ledger>, quorum: Quorum) -> Self {
        Self {
            trust,
            ledger,
            quorum,
            rounds: RwLock::default(),
            first_announced_at: OnceLock::new(),
        }
    }

    pub fn get(&self, round: RoundNumber) -> Option<Arc<AnnouncedRound>> {
        self.rounds.read().get(&round).cloned()
    }

    /// Whether this node knew before `instant` that the epoch gets no new ratchet.
    pub fn has_announced_before(&self, instant: Instant) -> bool {
        (self.first_announced_at.get()).is_some_and(|announced_at| *announced_at < instant)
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

    /// Has the replicas generate the epoch's ratchet, unless the ledger forbids that.
    /// Replicas that all lost their disks would otherwise give an announced round a second key.
    pub async fn generate_ratchet(&self, head: &Head) -> Result<()> {
        if !self.check_permission(head).await? {
            return Ok(());
        }
        if let Some(certificate) = head.last_certificate() {
            self.quorum.observe_outcome(certificate);
        }
        Ok(self.quorum.generate_ratchet().await?)
    }

    /// Returns whether the ledger permits a generation. Each replica also needs its own permit.
    async fn check_permission(&self, head: &Head) -> Result<bool> {
        let is_permitted = self.first_announced_at.get().is_none()
            && head.ratchet.is_none()
            && !self.has_announced_round(head).await?;
        if !is_permitted {
            self.first_announced_at.get_or_init(Instant::now);
        }
        Ok(is_permitted)
    }

    /// Binds this node's calls to the ledger's ratchet, which it records first if the ledger has none.
    /// Returns `false` if `head` is too old for that.
    async fn bind_ratchet(&self, head: &Head) -> Result<bool> {
        let mut ratchet_id = head.ratchet.as_ref().map(|record| record.value.0);
        if ratchet_id.is_none() {
            let record = head.build_ratchet_record(self.quorum.fetch_ratchet_id().await?);
            let _read_back = self.ledger.commit(record).await?;
            ratchet_id = read_ratchet_id(&*self.ledger).await?;
        }
        Ok(ratchet_id
            .inspect(|id| self.quorum.require_ratchet(*id))
            .is_some())
    }

    async fn has_announced_round(&self, head: &Head) -> Result<bool> {
        let task = &self.trust.task;
        let first_round = task.parameters().first_round;
        if head.pending_round() > first_round {
            return Ok(true);
        }
        for offset in 0..DESCRIPTOR_LOOKAHEAD {
            let round = first_round.advance_by(offset);
            if let Some(announcement) = read_announcement(&*self.ledger, round).await?
                && announcement.certificate.statement.task_digest == task.digest()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// After each probe, replaces the announcements that attest a binary which a replica no longer runs.
    /// A round's descriptor stays the same. Runs until a fatal error.
    pub async fn follow_upgrades(
        &self,
        probe: &ReplicaProbe,
        view: &LedgerView,
        failures: &FailureLog,
    ) -> Result<()> {
        let mut report = None;
        loop {
            report = Some(probe.wait_for_report(report.as_ref()).await);
            let head = view.wait_for(|_| true).await;
            if let Err(error) = self.replace_outdated_announcements(&head).await {
                failures.back_off("announce", error).await?;
            }
        }
    }

    async fn replace_outdated_announcements(&self, head: &Head) -> Result<()> {
        let is_outdated = |round| {
            self.get(round).is_some_and(|announced| {
                (announced.identities.iter()).any(|identity| self.quorum.has_other_binary(identity))
            })
        };
        for round in (0..DESCRIPTOR_LOOKAHEAD).map(|offset| head.open_round().advance_by(offset)) {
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
        let announcement = self.quorum.fetch_announcement(round).await?;
        let put = head.build_announcement(round, &announcement);
        // A conflict leaves the ledger without it. A node that needs it then asks the enclave.
        let _ = self.ledger.commit(put).await?;
        self.remember_announcement(head, &announcement)
    }

    async fn read_announcement(
        &self,
        head: &Head,
        round: RoundNumber,
    ) -> Result<Option<Arc<AnnouncedRound>>> {
        if let Some(announced) = self.get(round) {
            return Ok(Some(announced));
        }
        let Some(announcement) = read_announcement(&*self.ledger, round).await? else {
            return Ok(None);
        };
        // One that names an enclave binary which has since left the trust file is fetched again.
        Ok(self.remember_announcement(head, &announcement).ok())
    }

    fn remember_announcement(
        &self,
        head: &Head,
        announcement: &Announcement,
    ) -> Result<Arc<AnnouncedRound>> {
        let round = announcement.verify(&self.trust)?;
        if round.task().digest() == self.trust.task.digest() {
            self.first_announced_at.get_or_init(Instant::now);
        }
        let announced = Arc::new(AnnouncedRound {
            round,
            encoded: encode_base64(announcement),
            identities: (announcement
                .identities
                .iter()
                .map(|signed| signed.statement))
            .collect(),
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
        // Every node, and not only the lease's holder, must report replicas that get no ratchet as lost.
        let head = self.view.wait_for(|_| true).await;
        let check_permission = || self.announcements.check_permission(&head);
        self.failures
            .retry_step("announce", check_permission)
            .await?;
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
            announcements.generate_ratchet(&head).await?;
            if announcements.bind_ratchet(&head).await? {
                announcements.fetch_announcement(&head, round).await?;
                record_progress();
            } else {
                self.view.refresh().await?;
            }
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
        // `onesum close` can pass the lookahead, and only an announcement begins the generation.
        (head.open_round().0.min(end.0 - 1)..end.0)
            .map(RoundNumber)
            .find(|&round| self.announcements.get(round).is_none())
    }
}
