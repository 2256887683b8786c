//! Keeps the announcements of the next rounds in the ledger, so that rounds open and take uploads
//! while the enclave is down.

use std::collections::BTreeMap;
use std::sync::Arc;

use onesum_protocol::api::encode_base64;
use onesum_protocol::{Announcement, DESCRIPTOR_LOOKAHEAD, Document, Round, RoundNumber};
use parking_lot::RwLock;

use crate::error::Result;
use crate::ledger::{Head, Versioned, keys};
use crate::node::Node;

/// A verified announcement.
pub(crate) struct AnnouncedRound {
    pub round: Round,
    /// The announcement as the API serves it.
    pub encoded: String,
}

/// The announcements of rounds without an outcome.
#[derive(Default)]
pub(crate) struct Announcements(RwLock<BTreeMap<RoundNumber, Arc<AnnouncedRound>>>);

impl Announcements {
    pub fn get(&self, round: RoundNumber) -> Option<Arc<AnnouncedRound>> {
        self.0.read().get(&round).cloned()
    }
}

/// Runs until a fatal error.
pub(crate) async fn run_announcer(node: Arc<Node>) -> Result<()> {
    loop {
        node.view
            .wait_for(|head| find_unannounced_round(&node, head).is_some())
            .await;
        tokio::select! {
            // A leader does not start a read that it would abandon at once.
            biased;
            () = node.wait_for_turn() => if let Err(error) = fetch_until_complete(&node).await {
                node.back_off("announce", error).await?;
            },
            result = read_until_complete(&node) => result?,
        }
    }
}

impl Node {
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

    /// Asks the enclave, and puts its answer in the ledger.
    async fn fetch_announcement(
        &self,
        head: &Head,
        round: RoundNumber,
    ) -> Result<Arc<AnnouncedRound>> {
        let announcement = self.quorum.fetch_announcement(round).await?;
        let put = head
            .require_pending_round()
            .put(keys::build_announcement_key(round), announcement.to_bytes());
        // A conflict leaves the ledger without it. A node that needs it then asks the enclave.
        let _ = self.ledger.commit(put).await?;
        self.remember_announcement(head, &announcement)
    }

    async fn read_announcement(
        &self,
        head: &Head,
        round: RoundNumber,
    ) -> Result<Option<Arc<AnnouncedRound>>> {
        if let Some(announced) = self.announcements.get(round) {
            return Ok(Some(announced));
        }
        let Some(record) = self
            .ledger
            .get(&keys::build_announcement_key(round))
            .await?
        else {
            return Ok(None);
        };
        // One that names an enclave binary which has since left the trust file is fetched again.
        Ok(self
            .remember_announcement(head, &Versioned::decode(&record)?.value)
            .ok())
    }

    fn remember_announcement(
        &self,
        head: &Head,
        announcement: &Announcement,
    ) -> Result<Arc<AnnouncedRound>> {
        let round = announcement.verify(&self.settings.trust)?;
        let announced = Arc::new(AnnouncedRound {
            round,
            encoded: encode_base64(announcement),
        });
        let mut announcements = self.announcements.0.write();
        announcements.retain(|&round, _| round >= head.pending_round());
        announcements.insert(announced.round.number(), Arc::clone(&announced));
        Ok(announced)
    }
}

/// Follows the ledger, into which the leader puts the announcements.
async fn read_until_complete(node: &Node) -> Result<()> {
    while let Some((head, round)) = find_next_work(node) {
        match node.read_announcement(&head, round).await {
            Ok(Some(_)) => {}
            Ok(None) => drop(
                node.view
                    .wait_for(|later| later.read_at > head.read_at)
                    .await,
            ),
            Err(error) => node.back_off("announce", error).await?,
        }
    }
    Ok(())
}

async fn fetch_until_complete(node: &Node) -> Result<()> {
    while let Some((head, round)) = find_next_work(node) {
        // Another node may have reached the enclave although this one cannot.
        if node.read_announcement(&head, round).await?.is_some() {
            continue;
        }
        if let Some(certificate) = head.last_certificate() {
            // Replicas describe a round only within the lookahead of the last outcome they hold.
            node.quorum.relay_outcome(certificate).await?;
        }
        node.fetch_announcement(&head, round).await?;
    }
    Ok(())
}

fn find_next_work(node: &Node) -> Option<(Arc<Head>, RoundNumber)> {
    let head = node.view.head()?;
    find_unannounced_round(node, &head).map(|round| (head, round))
}

fn find_unannounced_round(node: &Node, head: &Head) -> Option<RoundNumber> {
    let end = head.pending_round().advance_by(DESCRIPTOR_LOOKAHEAD);
    (head.open_round().0..end.0)
        .map(RoundNumber)
        .find(|&round| node.announcements.get(round).is_none())
}
