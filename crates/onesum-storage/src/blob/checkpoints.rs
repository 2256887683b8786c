//! Short-lived blobs, each on two of any number of stores.
//!
//! Invariant: a put returns only once its blob is durable on two stores, or on the only
//! store of the archive. The task cannot outlast that store, so a second one must not stop it.
//! The holders that it returns only save requests: a read goes on through every other store, so it
//! also finds a copy that a repair wrote, or that an earlier release placed.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;

use super::fan_out::{FanOut, read_intact_copy};
use super::name::{name_content, parse_list_directory, validate_directory};
use super::replica::Replica;
use super::store_set::Members;
use super::{BlobError, BlobName, StoreId, StoreSet};

/// The copies of a checkpoint, which survive the loss of any one store.
const COPY_COUNT: usize = 2;

/// Immutable blobs on two stores each, so that a store's share of the writes falls as stores are added.
#[derive(Clone)]
pub struct CheckpointStore(StoreSet);

/// The number in the [`StoreId`] of each store that acknowledged a checkpoint. The default names none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holders(pub [Option<u16>; COPY_COUNT]);

/// What a reader needs to find a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckpointLocation {
    /// Its name in each store.
    pub name: BlobName,
    /// The stores that are asked first.
    pub holders: Holders,
}

/// What [`CheckpointStore::restore_copies`] requires of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyCheck {
    /// Its first byte is readable, which takes one small request. A failed disk may still list it.
    Presence,
    /// Its content has its digest.
    Digest,
}

/// The result of [`CheckpointStore::put`].
#[derive(Clone, Debug)]
pub struct WrittenCheckpoint {
    /// Where its acknowledged copies are.
    pub location: CheckpointLocation,
    /// The holders, and the stores whose write failed or was slow and may still leave a copy.
    target_ids: Vec<StoreId>,
}

impl CheckpointStore {
    /// Uses every store of `stores`.
    pub fn new(stores: StoreSet) -> Self {
        Self(stores)
    }

    /// The stores that hold the checkpoints.
    pub fn stores(&self) -> &StoreSet {
        &self.0
    }

    /// Returns once `content` is durable on two stores. It writes to another only if one fails or is slow.
    pub async fn put(
        &self,
        directory: &str,
        content: Bytes,
    ) -> Result<WrittenCheckpoint, BlobError> {
        let name = name_content(directory, &content).await?;
        let members = self.0.get_members();
        let mut targets = list_targets(&members, &name, Holders::default());
        targets.sort_by_cached_key(|replica| replica.is_degraded());
        let (copy_count, hedge_delay) = (COPY_COUNT.min(targets.len()), self.0.hedge_delay());
        let mut writes = FanOut::start(targets, copy_count, hedge_delay.get_delay(), |replica| {
            replica.put_on_marked_disk(name.clone(), content.clone())
        });
        if let [sole_store] = members.archive() {
            writes.wait_for_prompt_successes(copy_count).await;
            while writes.successes.len() < copy_count
                && !(writes.successes.iter()).any(|(one, ())| one.id == sole_store.id)
            {
                (writes.wait_for_successes(writes.successes.len() + 1)).await?;
            }
        } else {
            writes.wait_for_successes(copy_count).await?;
        }
        hedge_delay.record_write(writes.first_success_duration.unwrap_or_default());
        let get_holder = |index: usize| {
            writes
                .successes
                .get(index)
                .map(|(replica, ())| replica.id.0)
        };
        let holders = Holders(std::array::from_fn(get_holder));
        let target_ids = writes.list_started_ids();
        writes.detach_remaining(content.len());
        Ok(WrittenCheckpoint {
            location: CheckpointLocation { name, holders },
            target_ids,
        })
    }

    /// Returns the content, checked against its digest. See [`BlobStore::get`](super::BlobStore::get).
    pub async fn get(&self, location: &CheckpointLocation) -> Result<Bytes, BlobError> {
        let hedge_delay = self.0.hedge_delay().get_delay();
        read_intact_copy(self.list_sources(location, 0)?, &location.name, hedge_delay).await
    }

    /// Returns the bytes in `range`, which no digest covers. Readers with consecutive values of
    /// `reader_index` start at different holders.
    pub async fn get_range(
        &self,
        location: &CheckpointLocation,
        range: Range<usize>,
        reader_index: usize,
    ) -> Result<Bytes, BlobError> {
        let (name, hedge_delay) = (&location.name, self.0.hedge_delay().get_delay());
        let sources = self.list_sources(location, reader_index)?;
        let read = |replica: Arc<Replica>| replica.get_range(name.clone(), range.clone());
        let mut reads = FanOut::start(sources, 1, hedge_delay, read);
        reads.wait_for_copy(name).await
    }

    /// Returns whether a store that answers and is not draining has a copy. That takes one request if a holder has.
    pub async fn has_copy(&self, location: &CheckpointLocation) -> Result<bool, BlobError> {
        let (name, hedge_delay) = (&location.name, self.0.hedge_delay().get_delay());
        let check = |replica: Arc<Replica>| replica.check_copy(name.clone());
        let (members, mut sources) = (self.0.get_members(), self.list_sources(location, 0)?);
        sources.retain(|replica| !members.is_draining(replica));
        let mut checks = FanOut::start(sources, 1, hedge_delay, check);
        Ok(checks.wait_for_successes(1).await.is_ok())
    }

    /// Writes copies until two stores that answer and are not draining have one that passes
    /// `check`, and returns how many it wrote. It asks only the holders if they have theirs.
    pub async fn restore_copies(
        &self,
        location: &CheckpointLocation,
        check: CopyCheck,
    ) -> Result<usize, BlobError> {
        let (name, hedge_delay) = (&location.name, self.0.hedge_delay().get_delay());
        validate_directory(&name.directory)?;
        let mut targets = list_targets(&self.0.get_members(), name, location.holders);
        let copy_count = COPY_COUNT.min(targets.len());
        // A store whose disk has failed may still read from its cache, so others replace it if they can.
        let working = Vec::from_iter(targets.iter().filter(|one| !one.is_failing()).cloned());
        if working.len() >= copy_count {
            targets = working;
        }
        // A copy that an earlier repair wrote is at the first store that then took it.
        let mut checks = FanOut::start(targets.clone(), copy_count, hedge_delay, |replica| {
            let name = name.clone();
            async move {
                match check {
                    CopyCheck::Presence => replica.get_range(name, 0..1).await.map(drop),
                    CopyCheck::Digest => replica.get(name).await.map(drop),
                }
            }
        });
        checks.wait_for_prompt_successes(copy_count).await;
        let has_copy =
            |target: &Replica| checks.successes.iter().any(|(one, ())| one.id == target.id);
        targets.retain(|target| !has_copy(target));
        let missing_count = copy_count.saturating_sub(checks.successes.len());
        drop(checks);
        if missing_count == 0 {
            return Ok(0);
        }
        let content = self.get(location).await?;
        targets.sort_by_cached_key(|replica| replica.is_degraded());
        let mut writes = FanOut::start(targets, missing_count, hedge_delay, |replica| {
            replica.put_on_marked_disk(name.clone(), content.clone())
        });
        writes.wait_for_successes(missing_count).await?;
        Ok(missing_count)
    }

    /// Deletes the copies that a put wrote. [`Self::delete_where`] finds any that this misses.
    pub async fn delete(&self, checkpoint: &WrittenCheckpoint) {
        let members = self.0.get_members();
        let targets = (checkpoint.target_ids.iter()).filter_map(|&id| members.find_replica(id));
        // The replica logs any failure.
        join_all(targets.map(|replica| replica.delete(checkpoint.location.name.clone()))).await;
    }

    /// Returns the names in `directory` and below it, in all stores that answer promptly.
    pub async fn list(&self, directory: &str) -> Result<BTreeSet<BlobName>, BlobError> {
        let directory = parse_list_directory(directory)?;
        let mut listings = FanOut::start_all(self.0.get_members().replicas.clone(), |replica| {
            replica.list(directory.to_owned())
        });
        listings.wait_for_successes(1).await?;
        listings.wait_for_remaining().await;
        Ok((listings.successes.into_iter().flat_map(|(_, names)| names)).collect())
    }

    /// Deletes the blobs in `directory` that are `is_obsolete`, from each store that lists them, however
    /// slowly. A store that fails keeps the rest of its blobs, and delays no other's deletions.
    pub async fn delete_where(
        &self,
        directory: &str,
        is_obsolete: impl Fn(&BlobName) -> bool,
    ) -> Result<(), BlobError> {
        let directory = parse_list_directory(directory)?;
        let replicas = self.0.get_members().replicas.clone();
        let clean_store = async |replica: &Arc<Replica>| {
            let mut names = replica.clone().list(directory.to_owned()).await?;
            names.retain(&is_obsolete);
            for name in names {
                replica.clone().delete(name).await?;
            }
            Ok(())
        };
        let results = join_all(replicas.iter().map(clean_store)).await;
        let failures = (replicas.iter().zip(results))
            .filter_map(|(replica, result)| Some(replica.describe_failure(result.err()?)));
        match Vec::from_iter(failures) {
            failures if failures.len() == replicas.len() => Err(BlobError::Unavailable(failures)),
            _ => Ok(()),
        }
    }

    /// Orders all stores for a read: the holders first, and a degraded holder after the other.
    fn list_sources(
        &self,
        location: &CheckpointLocation,
        reader_index: usize,
    ) -> Result<Vec<Arc<Replica>>, BlobError> {
        validate_directory(&location.name.directory)?;
        let mut sources = order_replicas(&self.0.get_members(), &location.name, location.holders);
        let holder_count = sources.partition_point(|replica| location.holders.contains(replica));
        let (holders, others) = sources.split_at_mut(holder_count);
        holders.rotate_left(reader_index % holder_count.max(1));
        for replicas in [holders, others] {
            replicas.sort_by_cached_key(|replica| replica.is_degraded());
        }
        Ok(sources)
    }
}

impl Holders {
    fn contains(&self, replica: &Replica) -> bool {
        self.0.contains(&Some(replica.id.0))
    }
}

/// Orders the stores by rendezvous hashing of `name`, after its `holders`. The share of a store that
/// fails is thus spread over all others.
fn order_replicas(members: &Members, name: &BlobName, holders: Holders) -> Vec<Arc<Replica>> {
    let mut replicas = members.replicas.clone();
    replicas.sort_by_cached_key(|replica| {
        let score = blake3::keyed_hash(&name.digest, &replica.id.0.to_le_bytes());
        (!holders.contains(replica), *score.as_bytes())
    });
    replicas
}

/// Like [`order_replicas`], for the stores that take new copies.
fn list_targets(members: &Members, name: &BlobName, holders: Holders) -> Vec<Arc<Replica>> {
    let mut targets = order_replicas(members, name, holders);
    targets.retain(|replica| !members.is_draining(replica));
    targets
}
