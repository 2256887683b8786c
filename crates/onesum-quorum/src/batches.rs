//! The certified batches that an aggregator stores, and how the client reads them back.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use onesum_enclave::message::{MAX_APPEND_COUNT, count_max_batches};
use onesum_protocol::{CertifiedBatch, Digest, Entry, MemberList, RoundNumber};
use parking_lot::RwLock;

use crate::ReplicaError;
use crate::repair::Repair;

/// The loads that the feeds of all replicas share. Each has about 256 members, or 1.5 MB.
const MAX_CACHED_LOAD_COUNT: usize = 8;

/// A round's member list, which grows while the round is open.
pub type SharedMembers = Arc<RwLock<MemberList>>;

/// A certified batch, with the forwarded envelopes that its signers needed. It must be durable before
/// its members get their receipts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredBatch {
    /// The certificate, the summed rows and the members.
    pub certified: CertifiedBatch,
    pub(crate) repairs: Vec<Repair>,
}

impl StoredBatch {
    /// Lists the members' entries, in order.
    pub fn list_entries(&self) -> impl Iterator<Item = &Entry> {
        self.certified.list_entries()
    }

    /// Counts the members.
    pub fn count_members(&self) -> u32 {
        self.certified.members.len() as u32
    }
}

impl From<CertifiedBatch> for StoredBatch {
    fn from(certified: CertifiedBatch) -> Self {
        Self {
            certified,
            repairs: Vec::new(),
        }
    }
}

/// A round without an outcome.
#[derive(Clone, Debug)]
pub struct RoundMembers {
    /// The round.
    pub round: RoundNumber,
    /// Its members, in the order of its batches.
    pub members: SharedMembers,
}

/// The storage of batches and repairs could not be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SourceError(pub String);

/// The aggregator's storage of the unfinished rounds' batches and repairs.
#[async_trait]
pub trait BatchSource: Send + Sync {
    /// Lists every round that has members and no outcome, in ascending order.
    async fn list_rounds(&self) -> Result<Vec<RoundMembers>, SourceError>;

    /// Returns once no batch that was certified before this call can be added to a round, and
    /// [`Self::list_rounds`] has those that were added.
    async fn fence_batches(&self) -> Result<(), SourceError>;

    /// Returns consecutive batches that hold at least `members`, after the index of their first member.
    async fn load_batches(
        &self,
        round: RoundNumber,
        members: Range<u32>,
    ) -> Result<(u32, Vec<StoredBatch>), SourceError>;

    /// Returns any value that was stored under `id`.
    async fn load_repair(
        &self,
        round: RoundNumber,
        id: Digest,
    ) -> Result<Option<Bytes>, SourceError>;

    /// Keeps `repair` until the round's outcome. It is durable on return. A value that was stored
    /// under `id` before may be replaced, and must be if it is damaged.
    async fn store_repair(
        &self,
        round: RoundNumber,
        id: Digest,
        repair: Bytes,
    ) -> Result<(), SourceError>;
}

/// The batches that were loaded last, each after its round and the index of its first member.
#[derive(Default)]
pub(crate) struct BatchCache(tokio::sync::Mutex<VecDeque<Load>>);

struct Load {
    round: RoundNumber,
    first_index: u32,
    batches: Vec<Arc<StoredBatch>>,
}

impl BatchCache {
    /// Returns as many of the batches of `indexes` as one request takes. The list is empty if no batch
    /// starts at `indexes.start`, which must be below `indexes.end`.
    pub async fn load_batches(
        &self,
        source: &dyn BatchSource,
        round: &RoundMembers,
        indexes: Range<u32>,
    ) -> Result<Vec<Arc<StoredBatch>>, ReplicaError> {
        let mut loads = self.0.lock().await;
        let mut cached = loads.iter().filter(|load| load.round == round.round);
        if let Some(batches) = cached.find_map(|load| load.select_batches(round, &indexes)) {
            return Ok(batches);
        }
        let end = (indexes.end).min(indexes.start.saturating_add(MAX_APPEND_COUNT as u32));
        let (first_index, batches) = source.load_batches(round.round, indexes.start..end).await?;
        let load = Load {
            round: round.round,
            first_index,
            batches: batches.into_iter().map(Arc::new).collect(),
        };
        let batches = load.select_batches(round, &indexes);
        if batches.as_ref().is_some_and(Vec::is_empty) {
            // A restored ledger has the same members in other batches, so the cached ones are outdated.
            loads.clear();
        }
        loads.truncate(MAX_CACHED_LOAD_COUNT - 1);
        loads.push_front(load);
        batches.ok_or(ReplicaError::MembersUnavailable)
    }
}

impl Load {
    /// Returns `None` unless the batches have the member at `indexes.start`, and agree with the list.
    fn select_batches(
        &self,
        round: &RoundMembers,
        indexes: &Range<u32>,
    ) -> Option<Vec<Arc<StoredBatch>>> {
        let list = round.members.read();
        let max_end = (indexes.end).min(indexes.start.saturating_add(MAX_APPEND_COUNT as u32));
        let (mut selected, mut end) = (Vec::new(), self.first_index);
        for batch in &self.batches {
            let start = end;
            end = start.checked_add(batch.count_members())?;
            if end <= indexes.start {
                continue;
            }
            if end > max_end || selected.len() >= count_max_batches(batch.certified.row_sums.len())
            {
                break;
            }
            let entries = list.entries().get(start as usize..end as usize)?;
            if !batch.list_entries().eq(entries) || (selected.is_empty() && start > indexes.start) {
                return None;
            }
            if start < indexes.start {
                return Some(Vec::new());
            }
            selected.push(Arc::clone(batch));
        }
        (!selected.is_empty()).then_some(selected)
    }
}
