//! Finished rounds in the blob stores, behind bounded caches.
//!
//! When a round ends, all of its members ask for the same bytes at once. Each cache makes
//! concurrent requests share one read.

use std::hash::Hash;
use std::sync::Arc;

use bytes::Bytes;
use moka::future::{Cache, CacheBuilder};
use moka::policy::EvictionPolicy;
use onesum_protocol::{
    Certificate, Digest, Document, MemberList, Outcome, RoundNumber, Task, VerifiedOutcome,
};
use onesum_quorum::SharedMembers;
use onesum_runtime::run_blocking;
use onesum_state::blobs::{
    RESULTS, build_commitment_directory, build_outcome_directory, build_result_name,
    build_round_directory,
};
use onesum_state::certificates::find_latest_certificate;
use onesum_state::ledger::{Head, LedgerTrust, LedgerView};
use onesum_storage::{BlobError, BlobName, BlobStore};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use crate::error::{AggregatorError, Result};
use crate::lifecycle::Lifecycle;

const CACHED_OUTCOME_COUNT: u64 = 256;

/// The latest rounds have caches of their own, which requests for older rounds cannot displace.
const RECENT_ROUND_COUNT: u64 = 2;

/// A download pins its file in memory after the cache drops it, so this bounds what slow
/// downloads of old rounds can hold.
pub(crate) const MAX_LOADED_OLD_FILES: u64 = 8;
const CACHED_OLD_LIST_COUNT: u64 = 2;

/// The cached member lists, and one old list that is being decoded.
pub(crate) const MAX_DECODED_LIST_COUNT: u64 = RECENT_ROUND_COUNT + 1 + CACHED_OLD_LIST_COUNT + 1;

pub(crate) struct Archive {
    blobs: BlobStore,
    trust: LedgerTrust,
    view: Arc<LedgerView>,
    lifecycle: Arc<Lifecycle>,
    outcomes: Cache<RoundNumber, Arc<VerifiedOutcome>>,
    recent_files: Cache<Digest, Bytes>,
    old_files: Cache<Digest, OldFileSlot>,
    old_file_permits: Arc<Semaphore>,
    recent_lists: Cache<RoundNumber, Arc<MemberList>>,
    old_lists: Cache<RoundNumber, Arc<MemberList>>,
    /// Requests for old rounds thus take at most one core, and the memory of one list.
    old_list_decoder: Arc<Mutex<()>>,
    /// The members in this node's log of the latest closed round, until a request needs them.
    closed_members: parking_lot::Mutex<Option<SharedMembers>>,
}

/// Emptied on eviction. The cache drops an evicted value only when every thread has left its epoch,
/// which is too late for a value that holds a permit.
type OldFileSlot = Arc<parking_lot::Mutex<Option<Bytes>>>;

/// A file that returns its permit when the cache and the last download have dropped it.
pub(super) struct OldFile {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl OldFile {
    pub fn hold_permit(bytes: Bytes, permit: OwnedSemaphorePermit) -> Bytes {
        Bytes::from_owner(Self {
            bytes,
            _permit: permit,
        })
    }
}

impl AsRef<[u8]> for OldFile {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Archive {
    /// At most `old_file_count` files of old rounds are in memory, half of them in the cache.
    pub fn new(
        blobs: BlobStore,
        trust: LedgerTrust,
        view: Arc<LedgerView>,
        lifecycle: Arc<Lifecycle>,
        old_file_count: u64,
    ) -> Self {
        Self {
            blobs,
            trust,
            view,
            lifecycle,
            outcomes: configure_cache(CACHED_OUTCOME_COUNT).build(),
            // A sum and a member list for each recent round, and for the one being finalized.
            recent_files: configure_cache(2 * (RECENT_ROUND_COUNT + 1)).build(),
            old_files: configure_cache(old_file_count / 2)
                .eviction_listener(|_, slot: OldFileSlot, _| *slot.lock() = None)
                .build(),
            old_file_permits: Arc::new(Semaphore::new(old_file_count as usize)),
            recent_lists: configure_cache(RECENT_ROUND_COUNT + 1).build(),
            old_lists: configure_cache(CACHED_OLD_LIST_COUNT).build(),
            old_list_decoder: Arc::default(),
            closed_members: Default::default(),
        }
    }

    /// Durably stores an encoded sum or member list, and returns its digest.
    pub async fn store_result_file(&self, round: RoundNumber, bytes: Bytes) -> Result<Digest> {
        let digest = Digest(
            self.blobs
                .put(&build_round_directory(RESULTS, round), bytes.clone())
                .await?
                .digest,
        );
        self.recent_files.insert(digest, bytes).await;
        Ok(digest)
    }

    pub async fn store_certificate(&self, certificate: &Certificate<Outcome>) -> Result<()> {
        self.blobs
            .put(
                &build_outcome_directory(certificate.statement.round()),
                certificate.to_bytes().into(),
            )
            .await?;
        Ok(())
    }

    /// Reads a round's archived certificate, if it has one. A restored backup may have added that of
    /// a forked epoch, which does not count.
    pub async fn find_certificate(
        &self,
        round: RoundNumber,
    ) -> Result<Option<Certificate<Outcome>>> {
        let names = self.blobs.list(&build_outcome_directory(round)).await?;
        self.select_certificate(round, names).await
    }

    /// Returns the certificate of this task among `names`, which are those of `round`.
    async fn select_certificate(
        &self,
        round: RoundNumber,
        names: Vec<BlobName>,
    ) -> Result<Option<Certificate<Outcome>>> {
        let mut result = Ok(None);
        for name in names {
            let certificate = match self.blobs.get(&name).await {
                Err(BlobError::NotFound(_)) => Err(AggregatorError::OutcomeLost(round)),
                Err(error) => Err(error.into()),
                Ok(content) => Certificate::<Outcome>::from_bytes(&content).map_err(Into::into),
            };
            match certificate {
                Ok(one) if one.verify(&self.trust.get().task).is_ok() => return Ok(Some(one)),
                Ok(_) => {}
                // A loss is final, so it must not replace the error of a store that may return.
                Err(error @ AggregatorError::OutcomeLost(_)) => result = result.and(Err(error)),
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Like [`Self::find_certificate`], but explains the lack of one.
    async fn read_certificate(&self, round: RoundNumber) -> Result<Certificate<Outcome>> {
        let listing = self
            .blobs
            .read_listing(&build_outcome_directory(round))
            .await?;
        if let Some(certificate) = self.select_certificate(round, listing.names).await? {
            return Ok(certificate);
        }
        let trust = self.trust.get();
        Err(match trust.task.find_gap(round) {
            // A store that did not answer may have the only copy.
            _ if !listing.is_complete => AggregatorError::OutcomeMissing(round),
            Some(epoch) if !self.has_later_certificate(round).await? => {
                let first_round = epoch.first_round;
                AggregatorError::RoundInGap { round, first_round }
            }
            _ => AggregatorError::OutcomeLost(round),
        })
    }

    /// Whether a later round of the epoch of `round` has a certificate, so that `round` had one too. A
    /// gap can begin too early, since a recovery does not read the stores.
    async fn has_later_certificate(&self, round: RoundNumber) -> Result<bool> {
        let task = &self.trust.get().task;
        let search = find_latest_certificate(&self.blobs, task, round.next(), false).await?;
        let has_certificate =
            (search.latest).is_some_and(|last| is_same_epoch(task, round, last.statement.round()));
        // A store that did not answer may have the only copy.
        (has_certificate || search.is_complete)
            .then_some(has_certificate)
            .ok_or(AggregatorError::OutcomeMissing(round))
    }

    /// Returns the outcome of a round before the pending round of `head`.
    pub async fn load_outcome(
        &self,
        head: &Head,
        round: RoundNumber,
    ) -> Result<Arc<VerifiedOutcome>> {
        let load = async {
            let certificate = match head.last_certificate() {
                Some(last) if last.statement.round() == round => last.clone(),
                _ => self.read_certificate(round).await?,
            };
            // The replicas keep their last certificate, but not the spec that a later one has replaced.
            let task = &head.trust.task;
            if task
                .for_descriptor(&certificate.statement.descriptor)
                .is_none()
                && (task.versions().last()).is_some_and(|latest| round < latest.first_round)
            {
                return Err(AggregatorError::OutcomeLost(round));
            }
            Ok(Arc::new(VerifiedOutcome::new(
                certificate,
                &self.trust.get().task,
                round,
            )?))
        };
        Ok(self
            .outcomes
            .try_get_with::<_, AggregatorError>(round, load)
            .await?)
    }

    /// Returns an encoded sum or member list.
    pub async fn load_result_file(
        &self,
        head: &Head,
        round: RoundNumber,
        digest: Digest,
    ) -> Result<Bytes> {
        let read_file = || async {
            match self.blobs.get(&build_result_name(round, digest)).await {
                Err(BlobError::NotFound(_)) => Err(self.explain_missing_result(round).await?),
                result => Ok(result?),
            }
        };
        if is_recent(head, round) {
            return Ok(self
                .recent_files
                .try_get_with::<_, AggregatorError>(digest, read_file())
                .await?);
        }
        self.load_old_file(digest, read_file).await
    }

    /// Returns the name of a page of commitments.
    pub async fn find_commitment_page(&self, round: RoundNumber, index: u32) -> Result<BlobName> {
        let directory = build_commitment_directory(round, index);
        let mut listing = self.blobs.read_listing(&directory).await?;
        listing.names.pop().ok_or(match listing.is_complete {
            true => AggregatorError::CommitmentsLost(round),
            false => AggregatorError::ListingIncomplete(directory),
        })
    }

    /// A page takes the memory of an old round's file, so an audit displaces no recent sum.
    pub async fn load_commitment_page(&self, name: &BlobName) -> Result<Bytes> {
        let read_file = || async { Ok(self.blobs.get(name).await?) };
        self.load_old_file(Digest(name.digest), read_file).await
    }

    async fn load_old_file<F: Future<Output = Result<Bytes>>>(
        &self,
        digest: Digest,
        read_file: impl Fn() -> F,
    ) -> Result<Bytes> {
        let load_file = || async {
            // The cache evicts lazily, and a file that it has yet to evict still holds a permit.
            self.old_files.run_pending_tasks().await;
            let permit = Arc::clone(&self.old_file_permits)
                .try_acquire_owned()
                .map_err(|_| AggregatorError::TooManyOldDownloads)?;
            let bytes = OldFile::hold_permit(read_file().await?, permit);
            Ok(OldFileSlot::new(Some(bytes).into()))
        };
        // A hit can run the pending eviction of its own file. A file that was just loaded is evicted
        // only by concurrent loads of other old files.
        for _ in 0..2 {
            let lookup = (self.old_files).try_get_with::<_, AggregatorError>(digest, load_file());
            if let Some(bytes) = lookup.await?.lock().clone() {
                return Ok(bytes);
            }
        }
        Err(AggregatorError::TooManyOldDownloads)
    }

    #[cfg(test)]
    pub fn has_old_file(&self, digest: Digest) -> bool {
        self.old_files.contains_key(&digest)
    }

    /// Explains why every store lacks a file of `round`. The round may have expired since the request's
    /// head was read.
    async fn explain_missing_result(&self, round: RoundNumber) -> Result<AggregatorError> {
        let head = self.view.refresh().await?;
        if head.retention.is_expired(round) || self.has_expired_in_gap(&head, round).await? {
            return Ok(AggregatorError::ResultExpired(round));
        }
        Ok(match self.lifecycle.is_started() {
            true => AggregatorError::ResultLost(round),
            false => AggregatorError::ResultMissing(round),
        })
    }

    /// Whether the outcome with which `round` expired is in a gap. A recovery on an old ledger has lost
    /// that boundary, and `head` counts no round in a gap.
    async fn has_expired_in_gap(&self, head: &Head, round: RoundNumber) -> Result<bool> {
        let expiry_round = round.advance_by(head.settings.retained_rounds);
        let task = &head.trust.task;
        if task.find_gap(expiry_round).is_none() || !is_same_epoch(task, round, expiry_round) {
            return Ok(false);
        }
        Ok(self.find_certificate(expiry_round).await?.is_some())
    }

    /// Keeps the members of a closed round's log. Otherwise every node would read the whole list from
    /// the same few stores as soon as the round has its outcome.
    pub fn keep_members(&self, members: SharedMembers) {
        *self.closed_members.lock() = Some(members);
    }

    /// Returns the members from [`Self::keep_members`], if they are those of `outcome`.
    async fn take_kept_members(&self, outcome: &Outcome) -> Option<MemberList> {
        let is_certified = |members: &mut SharedMembers| members.read().to_set() == outcome.members;
        let members = self.closed_members.lock().take_if(is_certified)?;
        Some(match Arc::try_unwrap(members) {
            Ok(members) => members.into_inner(),
            Err(members) => run_blocking(move || members.read().clone()).await,
        })
    }

    pub async fn load_members(
        &self,
        head: &Head,
        verified: &Arc<VerifiedOutcome>,
    ) -> Result<Arc<MemberList>> {
        let outcome = verified.outcome();
        let load = async {
            if let Some(members) = self.take_kept_members(outcome).await {
                return Ok(Arc::new(members));
            }
            let encoded_list = self
                .load_result_file(head, outcome.round(), outcome.list_digest)
                .await?;
            let verified = Arc::clone(verified);
            let guard = match is_recent(head, outcome.round()) {
                true => None,
                false => Some(Arc::clone(&self.old_list_decoder).lock_owned().await),
            };
            let decoding = run_blocking(move || {
                let _guard = guard;
                verified.verify_members(&encoded_list)
            });
            Ok(Arc::new(decoding.await?))
        };
        let lists = if is_recent(head, outcome.round()) {
            &self.recent_lists
        } else {
            &self.old_lists
        };
        Ok(lists
            .try_get_with::<_, AggregatorError>(outcome.round(), load)
            .await?)
    }
}

fn is_same_epoch(task: &Task, round: RoundNumber, other_round: RoundNumber) -> bool {
    task.for_round(round).epoch_digest() == task.for_round(other_round).epoch_digest()
}

pub(super) fn is_recent(head: &Head, round: RoundNumber) -> bool {
    round.advance_by(RECENT_ROUND_COUNT) >= head.pending_round()
}

/// The newest round is the most requested, so the default frequency-based admission is wrong here.
pub(super) fn configure_cache<K, V>(capacity: u64) -> CacheBuilder<K, V, Cache<K, V>>
where
    K: Hash + Eq + Send + Sync + 'static,
    V: Clone + Send + Sync + 'static,
{
    Cache::builder()
        .max_capacity(capacity)
        .eviction_policy(EvictionPolicy::lru())
}
