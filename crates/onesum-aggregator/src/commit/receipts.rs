//! The only place where receipts are signed.
//!
//! A receipt is derived from the ledger's log or from a certified member list, never from the
//! progress of a request. So a receipt cannot precede its commit, and every node gives the same one.
//! Until the outcome, each final answer waits for a watermark that implies it.

use std::sync::Arc;

use futures::FutureExt;
use onesum_protocol::api::RefusalReason;
use onesum_protocol::{
    DeviceId, Entry, Receipt, ReceiptStatement, RoundNumber, Signed, SigningKey, Task,
};
use onesum_quorum::Exclusion;
use onesum_state::StateError;
use onesum_state::ledger::{Extent, Head, LedgerView, RoundLog};
use tokio::time::Instant;

use super::watermarks::{Coverage, Watermarks};
use crate::error::{AggregatorError, Result};
use crate::ledger_checks::{Absence, LedgerChecks};
use crate::results::Archive;

pub(crate) struct Receipts {
    pub task: Task,
    pub receipt_key: SigningKey,
    pub view: Arc<LedgerView>,
    pub ledger_checks: Arc<LedgerChecks>,
    pub watermarks: Arc<Watermarks>,
    pub archive: Arc<Archive>,
}

/// A device's standing in a round.
pub(crate) enum Membership {
    Member(Box<Receipt>),
    /// Not a member in this node's view, but the round may still take it.
    Undecided,
    /// Final: an upload of the device failed validation.
    Refused(RefusalReason),
    /// Final: the round is closed without the device.
    Closed,
    /// Final: the round reached `max_clients` without the device.
    Full,
    /// The round is after the open round in this node's view.
    NotOpen,
    /// The round's member list has passed its retention.
    Expired,
}

impl Receipts {
    /// Looks the device up in this node's current view, without reading the ledger.
    pub async fn find_membership(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
    ) -> Result<Membership> {
        loop {
            // The view drops a log only after it publishes the head with the round's outcome, so
            // fetching the log first leaves no moment at which neither is seen.
            let log = self.view.get_log(round);
            let head = (self.view.head()).ok_or(StateError::RoundNotLoaded(round))?;
            if round > head.open_round() {
                return Ok(Membership::NotOpen);
            }
            if round < head.pending_round() {
                return self.search_archive(&head, round, device_id).await;
            }
            if head.lost_rounds.contains(&round) {
                return Err(AggregatorError::RoundRecovering(round));
            }
            if let Some(membership) = self.search_log(&*log?, device_id).await? {
                return Ok(membership);
            }
        }
    }

    /// Like [`Self::find_membership`], but gives an answer that is not final only after it has
    /// read the ledger, and compared it with the replicas.
    pub async fn find_current_membership(
        &self,
        round: RoundNumber,
        device_id: DeviceId,
    ) -> Result<Membership> {
        match self.find_membership(round, device_id).await? {
            Membership::Undecided | Membership::NotOpen => {
                let check = (self.ledger_checks).wait_for_check(Absence::Record, Instant::now());
                tokio::try_join!(self.view.refresh(), check.map(Ok))?;
                self.find_membership(round, device_id).await
            }
            decided => Ok(decided),
        }
    }

    async fn search_archive(
        &self,
        head: &Head,
        round: RoundNumber,
        device_id: DeviceId,
    ) -> Result<Membership> {
        if head.retention.is_expired(round) {
            return Ok(Membership::Expired);
        }
        let outcome = self.archive.load_outcome(head, round).await?;
        let members = self.archive.load_members(head, &outcome).await?;
        Ok(members
            .find_entry(device_id)
            .map_or(Membership::Closed, |entry| self.sign_receipt(round, entry)))
    }

    /// Returns `None` if the round got its outcome meanwhile.
    async fn search_log(&self, log: &RoundLog, device_id: DeviceId) -> Result<Option<Membership>> {
        let was_complete = log.is_complete();
        let refusal = log.find_refusal(device_id);
        let (member, member_count) = {
            let members = log.members().read();
            let index = members.find_index(device_id);
            (
                index.zip(members.find_entry(device_id).copied()),
                members.count(),
            )
        };
        let extent = match (member, refusal) {
            (Some((index, _)), _) => Extent::new(index + 1, Exclusion::None),
            (_, Some((_, extent))) => extent,
            _ if was_complete => Extent::new(member_count, Exclusion::All),
            _ if member_count >= self.task.for_round(log.round()).parameters().max_clients => {
                Extent::new(member_count, Exclusion::None)
            }
            _ => return Ok(Some(Membership::Undecided)),
        };
        let coverage = self.watermarks.wait_for_extent(log, extent).await;
        match (coverage, member) {
            (Coverage::Durable, Some((_, entry))) => {
                Ok(Some(self.sign_receipt(log.round(), &entry)))
            }
            (Coverage::Durable, None) => Ok(Some(match refusal {
                Some((reason, _)) => Membership::Refused(reason),
                None if was_complete => Membership::Closed,
                None => Membership::Full,
            })),
            (Coverage::LedgerBehind, _) => Err(AggregatorError::RoundRecovering(log.round())),
            (Coverage::RoundFinished, _) => Ok(None),
        }
    }

    fn sign_receipt(&self, round: RoundNumber, entry: &Entry) -> Membership {
        let statement = ReceiptStatement::new(&self.task, round, entry);
        Membership::Member(Box::new(Signed::sign(statement, &self.receipt_key)))
    }
}
