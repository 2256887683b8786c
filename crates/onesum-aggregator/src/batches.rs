//! The certified batches of unfinished rounds, from which the replicas compute their sums.
//!
//! A replica keeps those sums only in memory, and a replacement has no round key of its predecessor.
//! Invariant: the stores hold all that any replica needs to add every member again. That is each
//! commit's batch file, and the envelopes that other replicas have forwarded.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use onesum_protocol::{DecodeError, Digest, Document, RoundNumber, UploadPrefix, decode_current};
use onesum_quorum::{BatchSource, Quorum, RoundMembers, SourceError, StoredBatch};
use onesum_runtime::run_blocking;
use onesum_state::blobs::{build_repair_directory, locate_batch_file};
use onesum_state::ledger::{AcceptedCommit, LedgerView, ProcessId};
use onesum_storage::{BlobError, CheckpointStore, CommitStatus, Ledger};

use crate::checkpoint_health::CheckpointHealth;
use crate::error::Result;

/// Batch files read at once.
pub(crate) const CONCURRENT_READ_COUNT: usize = 8;

/// Fewer new members wait for the next probe, since a request costs a replica as much as several of them.
const MIN_FEED_COUNT: u32 = 32;

/// The certified batches of one commit, in the order of their members.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BatchList {
    batches: Vec<StoredBatch>,
    /// Each member's record. A file of version 1 has none.
    pub commitment_records: Vec<u8>,
}

impl Document for BatchList {
    const NAME: &'static str = "batch file";
    const MAGIC: [u8; 4] = *b"1SBF";
    const VERSION: u8 = 2;

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.strip_prefix(b"1SBF\x01") {
            // Version 2 has appended a vector.
            Some(payload) => decode_current(&[b"1SBF\x02", payload, &0_u32.to_le_bytes()].concat()),
            None => decode_current(bytes),
        }
    }
}

/// `prefixes` are those of the members of `batches`.
pub(crate) fn encode_batch_file<'a>(
    batches: impl Iterator<Item = &'a StoredBatch>,
    prefixes: impl Iterator<Item = &'a UploadPrefix>,
) -> Bytes {
    let list = BatchList {
        batches: batches.cloned().collect(),
        commitment_records: Vec::from_iter(prefixes.map(UploadPrefix::to_commitment_record))
            .concat(),
    };
    list.to_bytes().into()
}

pub(crate) struct BatchStore {
    pub store: CheckpointStore,
    pub ledger: Arc<dyn Ledger>,
    pub view: Arc<LedgerView>,
    pub health: Arc<CheckpointHealth>,
}

impl BatchStore {
    /// Returns `None` if every store lacks the batch file of `commit`.
    pub async fn find_batch_file(
        &self,
        round: RoundNumber,
        commit: &AcceptedCommit,
    ) -> Result<Option<BatchList>> {
        let content = match self.store.get(&locate_batch_file(round, commit)).await {
            Err(BlobError::NotFound(name)) => {
                let head = self.view.wait_for(|_| true).await;
                let _repeated_by_monitor = self
                    .health
                    .announce_loss(&*self.ledger, &head, round, &name)
                    .await;
                self.health.report_loss(round);
                return Ok(None);
            }
            content => content?,
        };
        Ok(Some(
            run_blocking(move || BatchList::from_bytes(&content)).await?,
        ))
    }

    async fn read_batch_file(
        &self,
        round: RoundNumber,
        commit: AcceptedCommit,
    ) -> Result<Vec<StoredBatch>, SourceError> {
        let list = (self.find_batch_file(round, &commit).await).map_err(describe_error)?;
        let describe_loss =
            || describe_error(BlobError::NotFound(locate_batch_file(round, &commit).name));
        Ok(list.ok_or_else(describe_loss)?.batches)
    }
}

#[async_trait]
impl BatchSource for BatchStore {
    async fn list_rounds(&self) -> Result<Vec<RoundMembers>, SourceError> {
        let head = self.view.wait_for(|_| true).await;
        let logs = self.view.list_logs_from(head.pending_round()).into_iter();
        let rounds = logs.map(|log| RoundMembers {
            round: log.round(),
            members: Arc::clone(log.members()),
        });
        Ok(rounds.collect())
    }

    async fn fence_batches(&self) -> Result<(), SourceError> {
        let fence = self.view.wait_for(|_| true).await.build_repair_fence();
        match self.ledger.commit(fence).await.map_err(describe_error)? {
            // An older view may lack members that were committed before the fence.
            CommitStatus::Applied(_) => self.view.refresh().await.map(drop).map_err(describe_error),
            CommitStatus::Conflict => Err(describe_error("the round closed during the fence")),
        }
    }

    async fn load_batches(
        &self,
        round: RoundNumber,
        members: Range<u32>,
    ) -> Result<(u32, Vec<StoredBatch>), SourceError> {
        let commits = (self.view.get_log(round).map_err(describe_error)?).find_commits(&members);
        let first_index = (commits.first()).map_or(members.start, |one| one.member_indexes.start);
        let reads = Vec::from_iter(
            commits
                .into_iter()
                .map(|one| self.read_batch_file(round, one)),
        );
        let batches = stream::iter(reads).buffered(CONCURRENT_READ_COUNT);
        Ok((first_index, batches.try_concat().await?))
    }

    async fn load_repair(
        &self,
        round: RoundNumber,
        id: Digest,
    ) -> Result<Option<Bytes>, SourceError> {
        let directory = build_repair_directory(round, id);
        let mut result = Ok(None);
        for name in self.store.list(&directory).await.map_err(describe_error)? {
            match self.store.get(&name.into()).await {
                Ok(content) => return Ok(Some(content)),
                Err(BlobError::NotFound(_)) => {}
                Err(error) => result = Err(describe_error(error)),
            }
        }
        result
    }

    async fn store_repair(
        &self,
        round: RoundNumber,
        id: Digest,
        repair: Bytes,
    ) -> Result<(), SourceError> {
        let directory = build_repair_directory(round, id);
        let written = (self.store.put(&directory, repair).await).map_err(describe_error)?;
        // A command changes the map before it lists the blobs, so either it or this sees the other's write.
        self.view.refresh().await.map_err(describe_error)?;
        match self.store.is_placement_current(&written) {
            true => Ok(()),
            false => Err(describe_error("the stores changed during the write")),
        }
    }
}

fn describe_error(error: impl ToString) -> SourceError {
    SourceError(error.to_string())
}

/// Feeds the replicas while this node leads, so that only the last batches remain at the deadline.
pub(crate) struct Feeder {
    pub process: ProcessId,
    pub quorum: Quorum,
    pub batches: Arc<BatchStore>,
    pub view: Arc<LedgerView>,
}

impl Feeder {
    /// Never returns.
    pub async fn run(self) -> Result<()> {
        loop {
            self.view
                .wait_for(|head| head.is_led_by(self.process))
                .await;
            tokio::select! {
                biased;
                _ = self.view.wait_for(|head| !head.is_led_by(self.process)) => {}
                never = self.quorum.run_feeder(&*self.batches) => match never {},
                () = self.report_new_members() => {}
            }
        }
    }

    /// Never returns.
    async fn report_new_members(&self) {
        let mut reported = None;
        loop {
            let growth = self.view.wait_for_value(|head| {
                let log = self.view.get_log(head.open_round()).ok()?;
                Some((log.round(), log.count_members() / MIN_FEED_COUNT))
                    .filter(|size| Some(*size) != reported)
            });
            reported = Some(growth.await);
            self.quorum.wake_feeder();
        }
    }
}
