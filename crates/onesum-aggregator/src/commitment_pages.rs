//! Copies the members' commitments from the batch files to the archive, in pages that audits download.
//!
//! The leader writes each page once a watermark covers its members, so the finalizer adds only the last.
//! A round that loses covered members is aborted, so a page of a published round has only one content.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use onesum_protocol::{COMMITMENTS_HEADER, Round};
use onesum_runtime::record_progress;
use onesum_state::blobs::{COMMITMENTS, build_commitment_directory, build_round_directory};
use onesum_state::ledger::{AcceptedCommit, LedgerView, ProcessId, RoundLog};
use onesum_state::retry::FailureLog;
use onesum_storage::BlobStore;

use crate::announcements::Announcements;
use crate::batches::{BatchStore, CONCURRENT_READ_COUNT};
use crate::error::{AggregatorError, Result};

pub(crate) struct PageStore {
    pub blobs: BlobStore,
    pub batches: Arc<BatchStore>,
}

impl PageStore {
    /// Stores the missing pages of the first `member_count` members of `log`. It ends at a page that cannot
    /// be built, because its batch file is lost or was written by an earlier release.
    pub async fn store_pages(
        &self,
        round: &Round,
        log: &RoundLog,
        member_count: u32,
    ) -> Result<()> {
        let stored = (self.blobs)
            .read_listing(&build_round_directory(COMMITMENTS, round.number()))
            .await?;
        for (member_indexes, index) in round
            .list_commitment_pages(member_count)
            .into_iter()
            .zip(0..)
        {
            let directory = build_commitment_directory(round.number(), index);
            if let Some(name) = stored.names.iter().find(|name| name.directory == directory) {
                if !stored.underreplicated_names.contains(name) {
                    continue;
                }
                // An earlier put has reached too few stores. Its copy spares the read of the batch files.
                if let Ok(page) = self.blobs.get(name).await {
                    self.blobs.put(&directory, page).await?;
                    record_progress();
                    continue;
                }
            }
            let Some(page) = self.build_page(round, log, member_indexes).await? else {
                tracing::warn!(round = %round.number(), page_index = index, "the batch files lack commitments, so audits cannot add those of this round");
                break;
            };
            self.blobs.put(&directory, page.into()).await?;
            record_progress();
        }
        Ok(())
    }

    async fn build_page(
        &self,
        round: &Round,
        log: &RoundLog,
        member_indexes: Range<u32>,
    ) -> Result<Option<Vec<u8>>> {
        let record_size = round.commitment_record_size();
        let read_records = async |commit: AcceptedCommit| {
            let Range { start, end } = commit.member_indexes;
            let [start, end] = [member_indexes.start, member_indexes.end]
                .map(|index| (index.clamp(start, end) - start) as usize * record_size);
            let file = self.batches.find_batch_file(log.round(), &commit).await;
            // The operator's abort then ends the wait, as for any unreadable batch file.
            let file = file.map_err(|error| AggregatorError::CheckpointUnreadable {
                round: log.round(),
                reason: error.to_string(),
            })?;
            record_progress();
            Result::<_>::Ok(
                file.and_then(|file| Some(file.commitment_records.get(start..end)?.to_vec())),
            )
        };
        let reads = Vec::from_iter(
            log.find_commits(&member_indexes)
                .into_iter()
                .map(read_records),
        );
        let mut reads = stream::iter(reads).buffered(CONCURRENT_READ_COUNT);
        let mut page =
            Vec::with_capacity(COMMITMENTS_HEADER.len() + member_indexes.len() * record_size);
        page.extend(COMMITMENTS_HEADER);
        while let Some(records) = reads.try_next().await? {
            let Some(records) = records else {
                return Ok(None);
            };
            page.extend(records);
        }
        Ok(Some(page))
    }
}

/// Stores the open round's full pages while this node leads.
pub(crate) struct PageWriter {
    pub process: ProcessId,
    pub pages: PageStore,
    pub view: Arc<LedgerView>,
    pub announcements: Arc<Announcements>,
    pub failures: FailureLog,
}

impl PageWriter {
    /// Runs until a fatal error.
    pub async fn run(self) -> Result<()> {
        let mut stored = None;
        loop {
            let growth = self.view.wait_for_value(|head| {
                let log = self.view.get_log(head.open_round()).ok()?;
                let round = self.announcements.get(log.round())?.round.clone();
                let covered_count = log.get_covered_extent().member_count;
                let member_count = covered_count - covered_count % round.commitment_page_length();
                let is_new = member_count > 0 && stored != Some((log.round(), member_count));
                (is_new && head.is_led_by(self.process)).then_some((round, log, member_count))
            });
            let (round, log, member_count) = growth.await;
            tokio::select! {
                biased;
                // The batch files are deleted then.
                _ = self.view.wait_for_outcome(log.round()) => {}
                result = self.pages.store_pages(&round, &log, member_count) => match result {
                    Ok(()) => stored = Some((log.round(), member_count)),
                    Err(error) => self.failures.back_off("store commitments", error).await?,
                },
            }
        }
    }
}
