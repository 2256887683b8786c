//! Short-lived blobs, each on two of any number of stores.
//!
//! Invariant: a put returns only once its blob is durable on two stores, in two zones if the stores span
//! two, or on the only store of the archive. The task cannot outlast that store, so a second one must not stop it.
//! The holders that it returns only save requests: a read goes on through every other store, so it
//! also finds a copy that a repair wrote, or that an earlier release placed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;

use super::fan_out::{FanOut, read_intact_copy};
use super::name::{name_content, parse_list_directory, validate_directory};
use super::store_client::StoreClient;
use super::store_list::StoreList;
use super::{BlobError, BlobName, StoreSet};
use crate::placement::{CHECKPOINT_COPY_COUNT, Requirement, compute_rank};
use crate::{ClusterMap, StoreId};

/// Immutable blobs on two stores each, so that a store's share of the writes falls as stores are added.
#[derive(Clone)]
pub struct CheckpointStore(StoreSet);

/// The number in the [`StoreId`] of each store that acknowledged a checkpoint. The default names none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holders(pub [Option<u16>; CHECKPOINT_COPY_COUNT]);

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
    /// The map under which it was placed.
    map: Option<Arc<ClusterMap>>,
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

    /// Returns once `content` is durable on two stores in two zones. It writes to another store only if
    /// one fails or is slow.
    pub async fn put(
        &self,
        directory: &str,
        content: Bytes,
    ) -> Result<WrittenCheckpoint, BlobError> {
        let name = name_content(directory, &content).await?;
        let stores = self.0.get_list()?;
        let mut targets = list_targets(&stores, &name, Holders::default());
        targets.sort_by_cached_key(|client| client.is_degraded());
        let (requirement, hedge_delay) = (stores.checkpoint_requirement, self.0.hedge_delay());
        let mut writes = FanOut::new(targets, hedge_delay.get_delay(), |client| {
            client.put(name.clone(), content.clone())
        });
        if let [sole_store] = &stores.archive[..] {
            writes.wait_for_prompt_successes(requirement).await;
            while !writes.is_met(requirement)
                && !(writes.successes.iter()).any(|(one, ())| one.id == sole_store.id)
            {
                (writes.wait_for_successes(writes.successes.len() + 1)).await?;
            }
        } else {
            writes.wait_until_met(requirement).await?;
        }
        hedge_delay.record_write(writes.first_success_duration.unwrap_or_default());
        let acknowledged = writes.successes.iter().map(|(client, ())| &**client);
        let holders = Holders::select(requirement, acknowledged.collect());
        let target_ids = writes.list_started_ids();
        writes.detach_remaining(content.len());
        Ok(WrittenCheckpoint {
            location: CheckpointLocation { name, holders },
            target_ids,
            map: stores.map.clone(),
        })
    }

    /// Returns whether the applied map [keeps the stores](ClusterMap::keeps_stores_of) of the map under
    /// which `checkpoint` was placed. Otherwise its copies may no longer satisfy a put.
    pub fn is_placement_current(&self, checkpoint: &WrittenCheckpoint) -> bool {
        (self.0.get_map().zip(checkpoint.map.as_ref()))
            .is_none_or(|(current, earlier)| current.keeps_stores_of(earlier))
    }

    /// Returns the content, checked against its digest. See [`BlobStore::get`](super::BlobStore::get).
    pub async fn get(&self, location: &CheckpointLocation) -> Result<Bytes, BlobError> {
        let hedge_delay = self.0.hedge_delay().get_delay();
        read_intact_copy(self.list_sources(location, 0)?, &location.name, hedge_delay).await
    }

    /// Returns the bytes in `range`, which no digest covers. Unless one holder is in their zone, readers
    /// with consecutive values of `reader_index` start at different holders.
    pub async fn get_range(
        &self,
        location: &CheckpointLocation,
        range: Range<usize>,
        reader_index: usize,
    ) -> Result<Bytes, BlobError> {
        let (name, hedge_delay) = (&location.name, self.0.hedge_delay().get_delay());
        let sources = self.list_sources(location, reader_index)?;
        let read = |client: Arc<StoreClient>| client.get_range(name.clone(), range.clone());
        let mut reads = FanOut::new(sources, hedge_delay, read);
        reads.wait_for_copy(name).await
    }

    /// Returns whether a store that answers and is not draining has a copy. That takes one request if a holder has.
    pub async fn has_copy(&self, location: &CheckpointLocation) -> Result<bool, BlobError> {
        let (name, hedge_delay) = (&location.name, self.0.hedge_delay().get_delay());
        let check = |client: Arc<StoreClient>| client.check_copy(name.clone());
        let (stores, mut sources) = (self.0.get_list()?, self.list_sources(location, 0)?);
        sources.retain(|client| !stores.is_draining(client));
        let mut checks = FanOut::new(sources, hedge_delay, check);
        Ok(checks.wait_for_successes(1).await.is_ok())
    }

    /// Writes copies until those that pass `check`, on stores that answer and are not draining, would
    /// satisfy a put. Returns how many it wrote. It asks only the holders if they have theirs.
    ///
    /// If only one zone answers, it fails, but first makes sure that two stores there have a copy.
    pub async fn restore_copies(
        &self,
        location: &CheckpointLocation,
        check: CopyCheck,
    ) -> Result<usize, BlobError> {
        let (name, hedge_delay) = (&location.name, self.0.hedge_delay().get_delay());
        validate_directory(&name.directory)?;
        let stores = self.0.get_list()?;
        let requirement = stores.checkpoint_requirement;
        let any_zones = Requirement::from_count(requirement.store_count);
        let mut targets = list_targets(&stores, name, location.holders);
        // A store whose disk has failed may still read from its cache, so others replace it if they can.
        let working = Vec::from_iter(targets.iter().filter(|one| !one.is_failing()).cloned());
        if requirement.is_met(&Vec::from_iter(working.iter().map(|client| &client.zone))) {
            targets = working;
        }
        // A copy that an earlier repair wrote is at the first store that then took it.
        let mut checks = FanOut::new(targets.clone(), hedge_delay, |client| {
            let name = name.clone();
            async move {
                match check {
                    CopyCheck::Presence => client.get_range(name, 0..1).await.map(drop),
                    CopyCheck::Digest => client.get(name).await.map(drop),
                }
            }
        });
        checks.wait_for_prompt_successes(requirement).await;
        if checks.is_met(requirement) {
            return Ok(0);
        }
        if !checks.is_met(any_zones) {
            checks.wait_for_prompt_successes(any_zones).await;
        }
        let holders = Vec::from_iter(checks.successes.drain(..).map(|(client, ())| client));
        drop(checks);
        let content = self.get(location).await?;
        targets.sort_by_cached_key(|client| client.is_degraded());
        let mut writes = FanOut::new(targets, hedge_delay, |client| {
            client.put(name.clone(), content.clone())
        });
        writes.count_holders(holders);
        let result = writes.wait_until_met(requirement).await;
        writes.wait_until_met(any_zones).await?;
        result.map(|()| writes.successes.len())
    }

    /// Deletes the copies that a put wrote. [`Self::delete_where`] finds any that this misses.
    pub async fn delete(&self, checkpoint: &WrittenCheckpoint) {
        let Ok(stores) = self.0.get_list() else {
            return;
        };
        let targets = (checkpoint.target_ids.iter()).filter_map(|&id| stores.find_client(id));
        // The store logs any failure.
        join_all(targets.map(|client| client.delete(checkpoint.location.name.clone()))).await;
    }

    /// Returns the names in `directory` and below it. It has every blob that was put, unless its holders
    /// have failed, or all but a slow one have lost it.
    pub async fn list(&self, directory: &str) -> Result<BTreeSet<BlobName>, BlobError> {
        Ok(self
            .list_copies(directory, false)
            .await?
            .into_keys()
            .collect())
    }

    /// Like [`Self::list`], but waits for a slow store until its call times out.
    pub async fn list_every_store(&self, directory: &str) -> Result<BTreeSet<BlobName>, BlobError> {
        Ok(self
            .list_copies(directory, true)
            .await?
            .into_keys()
            .collect())
    }

    /// Returns the names of [`Self::list`] whose listed copies, on stores that work and are not
    /// draining, would not satisfy a put. It takes one request for each store, however many blobs there are.
    pub async fn list_underreplicated(
        &self,
        directory: &str,
    ) -> Result<BTreeSet<BlobName>, BlobError> {
        let (mut copies, stores) = (
            self.list_copies(directory, false).await?,
            self.0.get_list()?,
        );
        copies.retain(|_, holders| {
            holders.retain(|client| !client.is_failing() && !stores.is_draining(client));
            let zones = Vec::from_iter(holders.iter().map(|client| &client.zone));
            !stores.checkpoint_requirement.is_met(&zones)
        });
        Ok(copies.into_keys().collect())
    }

    /// Returns the stores that list each name.
    async fn list_copies(
        &self,
        directory: &str,
        waits_for_slow_stores: bool,
    ) -> Result<BTreeMap<BlobName, Vec<Arc<StoreClient>>>, BlobError> {
        let directory = parse_list_directory(directory)?;
        let stores = self.0.get_list()?;
        let mut listings = FanOut::start_all(stores.clients.clone(), |client| {
            client.list(directory.to_owned())
        });
        listings.wait_for_successes(1).await?;
        (listings.wait_for_any_holder(stores.checkpoint_requirement)).await;
        match waits_for_slow_stores {
            true => listings.wait_for_all().await,
            false => listings.wait_for_remaining().await,
        }
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for (client, names) in listings.successes {
            for name in names {
                copies.entry(name).or_default().push(Arc::clone(&client));
            }
        }
        Ok(copies)
    }

    /// Deletes the blobs in `directory` that are `is_obsolete`, from each store that lists them, however
    /// slowly. A store that fails keeps the rest of its blobs, and delays no other's deletions.
    pub async fn delete_where(
        &self,
        directory: &str,
        is_obsolete: impl Fn(&BlobName) -> bool,
    ) -> Result<(), BlobError> {
        let directory = parse_list_directory(directory)?;
        let clients = self.0.get_list()?.clients.clone();
        let clean_store = async |client: &Arc<StoreClient>| {
            let mut names = client.clone().list(directory.to_owned()).await?;
            names.retain(&is_obsolete);
            for name in names {
                client.clone().delete(name).await?;
            }
            Ok(())
        };
        let results = join_all(clients.iter().map(clean_store)).await;
        let failures = (clients.iter().zip(results))
            .filter_map(|(client, result)| Some(client.describe_failure(result.err()?)));
        match Vec::from_iter(failures) {
            failures if failures.len() == clients.len() => Err(BlobError::Unavailable(failures)),
            _ => Ok(()),
        }
    }

    /// Orders all stores for a read: the holders first.
    fn list_sources(
        &self,
        location: &CheckpointLocation,
        reader_index: usize,
    ) -> Result<Vec<Arc<StoreClient>>, BlobError> {
        validate_directory(&location.name.directory)?;
        let stores = self.0.get_list()?;
        let mut sources = order_clients(&stores, &location.name, location.holders);
        let holder_count = sources.partition_point(|client| location.holders.contains(client));
        let (holders, others) = sources.split_at_mut(holder_count);
        holders.rotate_left(reader_index % holder_count.max(1));
        for clients in [holders, others] {
            self.0.sort_for_reading(clients);
        }
        Ok(sources)
    }
}

impl From<BlobName> for CheckpointLocation {
    /// Names no holder, as for a blob that a listing found.
    fn from(name: BlobName) -> Self {
        let holders = Holders::default();
        Self { name, holders }
    }
}

impl Holders {
    /// Selects the first of `clients` that meet `requirement`. A hedged write can have left a third copy.
    fn select(requirement: Requirement, mut clients: Vec<&StoreClient>) -> Self {
        let mut zones = Vec::new();
        Self(std::array::from_fn(|_| {
            let index = requirement.find_next(&zones, clients.iter().map(|client| &client.zone))?;
            let client = clients.remove(index);
            zones.push(&client.zone);
            Some(client.id.0)
        }))
    }

    fn contains(&self, client: &StoreClient) -> bool {
        self.0.contains(&Some(client.id.0))
    }
}

/// Orders the stores by their rank for `name`, after its `holders`.
fn order_clients(stores: &StoreList, name: &BlobName, holders: Holders) -> Vec<Arc<StoreClient>> {
    let mut clients = stores.clients.clone();
    clients.sort_by_cached_key(|client| {
        (
            !holders.contains(client),
            compute_rank(&name.digest, client.id),
        )
    });
    clients
}

/// Like [`order_clients`], for the stores that take new copies.
fn list_targets(stores: &StoreList, name: &BlobName, holders: Holders) -> Vec<Arc<StoreClient>> {
    let mut targets = order_clients(stores, name, holders);
    targets.retain(|client| !stores.is_draining(client));
    targets
}
