//! Keeps processes off a file copy of etcd, which has the cluster id of the original.
//!
//! A copy that runs beside the original has other addresses. So a process whose endpoints are all new
//! to the ledger contests the marks. An aggregator rewrites the record of endpoints before it clears
//! one, which shows that process whether the two share a ledger.

use onesum_storage::{CommitStatus, Transaction};

use super::marks::{LedgerMarks, NewEndpoints};
use crate::error::{AggregatorError, LedgerMismatch, Result};
use crate::ledger::{Head, StoredEndpoints};

impl LedgerMarks {
    /// Whether [`Self::admit_endpoints`] has nothing to check.
    pub fn has_admitted_endpoints(&self) -> bool {
        self.endpoint_admission.initialized() || self.ledger.list_endpoints().is_empty()
    }

    /// Records this process's endpoints, unless the ledger may be a copy. Returns whether that has
    /// adopted the ledger.
    pub async fn admit_endpoints(&self, policy: NewEndpoints) -> Result<bool> {
        if self.ledger.list_endpoints().is_empty() {
            return Ok(false);
        }
        let admission = || Box::pin(self.check_and_record_endpoints(policy));
        self.endpoint_admission
            .get_or_try_init(admission)
            .await
            .copied()
    }

    /// Shows a process that has contested a mark whether it shares this ledger.
    pub async fn answer_contest(&self) -> Result<()> {
        let urls = self.ledger.list_endpoints();
        if !urls.is_empty() {
            let stored = StoredEndpoints::read(&*self.ledger).await?;
            let _any_write_suffices = self
                .ledger
                .commit(stored.put_urls(Transaction::new(), urls))
                .await?;
        }
        Ok(())
    }

    async fn check_and_record_endpoints(&self, policy: NewEndpoints) -> Result<bool> {
        let urls = self.ledger.list_endpoints();
        let first = StoredEndpoints::read(&*self.ledger).await?;
        if urls.iter().all(|url| first.contains(url)) {
            return Ok(false);
        }
        let (first_version, mut is_idle) = (first.version(), None);
        loop {
            // This refuses the ledger of another task or release.
            let head = Head::read(&*self.ledger, &self.trust.task).await?;
            let stored = StoredEndpoints::read(&*self.ledger).await?;
            // Only an admitted process writes the record.
            let is_known =
                stored.version() != first_version || urls.iter().any(|url| stored.contains(url));
            let suspect_head = match head {
                Some(head) if !is_known && self.is_marked(&head).await? => Some(head),
                _ => None,
            };
            let transaction = match (&suspect_head, is_idle, policy) {
                (None, ..) => Transaction::new(),
                (Some(_), Some(true), NewEndpoints::AcceptIfIdle) => {
                    // The marks' models come first, since they do not count for a later generation.
                    let head = self
                        .restore_lost_records(&self.fetch_marks().await?)
                        .await?;
                    let mut lineage = head.get_lineage();
                    lineage.generation = lineage.generation.saturating_add(1);
                    head.build_lineage_change(lineage)
                }
                (_, Some(_), _) | (.., NewEndpoints::Refuse) => {
                    return Err(LedgerMismatch::OtherEndpoints.into());
                }
                (Some(head), None, _) => {
                    is_idle = Some(match self.require_idle_other_ledger(head).await {
                        Err(AggregatorError::OtherLedgerInUse) => false,
                        result => result.map(|()| true)?,
                    });
                    continue;
                }
            };
            let change = stored.put_urls(transaction, urls.clone());
            if self.ledger.commit(change).await? != CommitStatus::Conflict {
                return Ok(suspect_head.is_some());
            }
        }
    }

    /// Whether a mark names a ledger with the id and the generation of that of `head`. Fails if a mark
    /// excludes it.
    async fn is_marked(&self, head: &Head) -> Result<bool> {
        let marks = self.fetch_marks().await?;
        if let Some(mismatch) = self.find_mismatch(&marks).await? {
            return Err(mismatch.into());
        }
        Ok(
            (marks.values().filter_map(|held| self.open_mark(held).ok()?))
                .any(|marked| marked.lineage.generation == head.get_lineage().generation),
        )
    }
}
