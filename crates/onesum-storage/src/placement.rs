//! Which stores get a blob, and which zone losses that survives. Nothing here does I/O.
//!
//! Invariant: a blob counts as stored only once its copies meet a [`Requirement`], which includes two
//! distinct zones whenever the eligible stores span two. Writes, copy checks and repairs share it.

use std::collections::BTreeSet;

use crate::{StoreId, Zone};

/// The copies of a checkpoint, which survive the loss of any one store.
pub(crate) const CHECKPOINT_COPY_COUNT: usize = 2;
/// Copies in this many zones survive the loss of any one zone.
const DURABLE_ZONE_COUNT: usize = 2;

/// What the stores that have answered a call must amount to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Requirement {
    pub store_count: usize,
    pub zone_count: usize,
}

/// What the stores can still do once they have lost one zone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ZoneLoss {
    /// The lost zone.
    pub zone: Zone,
    /// Whether every acknowledged checkpoint, result and certificate still has a copy.
    pub keeps_data: bool,
    /// Whether the other stores still acknowledge checkpoints and results, without a command.
    pub keeps_writing: bool,
}

impl Requirement {
    /// Requires `store_count` stores in any zones.
    pub fn from_count(store_count: usize) -> Self {
        Self {
            store_count,
            zone_count: 0,
        }
    }

    /// Returns the requirement of a checkpoint, given the zone of each store that takes new copies.
    pub fn for_checkpoint(zones: &[&Zone]) -> Self {
        Self {
            store_count: CHECKPOINT_COPY_COUNT.min(zones.len()),
            zone_count: DURABLE_ZONE_COUNT.min(count_zones(zones)),
        }
    }

    /// Returns the requirement of a blob in an archive of `archive_length` stores, given the zone of
    /// each that is not draining.
    pub fn for_archive(archive_length: usize, zones: &[&Zone]) -> Self {
        Self {
            store_count: archive_length / 2 + 1,
            zone_count: DURABLE_ZONE_COUNT.min(count_zones(zones)),
        }
    }

    /// Returns the least number of stores that one store in each of `zones` falls short by.
    pub fn count_missing(self, zones: &[&Zone]) -> usize {
        let missing_zone_count = self.zone_count.saturating_sub(count_zones(zones));
        (self.store_count.saturating_sub(zones.len())).max(missing_zone_count)
    }

    pub fn is_met(self, zones: &[&Zone]) -> bool {
        self.count_missing(zones) == 0
    }

    /// Returns the index of the first of `candidates` that brings `zones` closer to this requirement.
    /// There is one if `zones` falls short, and meets the requirement together with all `candidates`.
    pub fn find_next<'a>(
        self,
        zones: &[&'a Zone],
        candidates: impl IntoIterator<Item = &'a Zone>,
    ) -> Option<usize> {
        let missing_count = self.count_missing(zones);
        (candidates.into_iter())
            .position(|zone| self.count_missing(&[zones, &[zone]].concat()) < missing_count)
    }
}

/// Returns a store's rank for the blob with `digest`; the lowest comes first. This is rendezvous
/// hashing, so the share of a store that fails is spread over all others.
pub(crate) fn compute_rank(digest: &[u8; 32], id: StoreId) -> [u8; 32] {
    blake3::keyed_hash(digest, &id.0.to_le_bytes()).into()
}

/// Selects `archive_count` stores for the archive, evenly over the zones and otherwise in order.
/// `zones` has the zone of each store, and the result says for each whether it is selected.
pub fn select_archive(zones: &[Zone], archive_count: usize) -> Vec<bool> {
    let mut indices = Vec::from_iter(0..zones.len());
    indices.sort_by_cached_key(|&index| {
        (zones[..index].iter().filter(|&zone| *zone == zones[index])).count()
    });
    indices.truncate(archive_count);
    Vec::from_iter((0..zones.len()).map(|index| indices.contains(&index)))
}

/// Says for each zone, in the order of their names, what its loss does. `stores` yields the zone of
/// each store that is not draining, and whether that store is in the archive.
pub fn assess_zone_losses<'a>(stores: impl IntoIterator<Item = (&'a Zone, bool)>) -> Vec<ZoneLoss> {
    let stores = Vec::from_iter(stores);
    let zones = BTreeSet::from_iter(stores.iter().map(|&(zone, _)| zone));
    Vec::from_iter(
        zones
            .into_iter()
            .map(|zone| assess_store_loss(&stores, zone, |_| true)),
    )
}

/// Like [`assess_zone_losses`], for the loss of those stores of `zone` whose index meets `is_lost`.
pub fn assess_store_loss(
    stores: &[(&Zone, bool)],
    zone: &Zone,
    is_lost: impl Fn(usize) -> bool,
) -> ZoneLoss {
    let list_zones = |is_selected: &dyn Fn(bool, bool) -> bool| {
        let stores = stores.iter().enumerate();
        let selected = stores
            .filter(|&(index, store)| is_selected(store.1, store.0 == zone && is_lost(index)));
        Vec::from_iter(selected.map(|(_, store)| store.0))
    };
    let (all, all_left) = (list_zones(&|_, _| true), list_zones(&|_, is_lost| !is_lost));
    let archive = list_zones(&|is_archive, _| is_archive);
    let archive_left = list_zones(&|is_archive, is_lost| is_archive && !is_lost);
    // The only store of an archive acknowledges a checkpoint by itself.
    let takes_checkpoints =
        archive.len() == 1 || Requirement::for_checkpoint(&all).is_met(&all_left);
    ZoneLoss {
        zone: zone.clone(),
        keeps_data: !archive_left.is_empty(),
        keeps_writing: takes_checkpoints
            && Requirement::for_archive(archive.len(), &archive).is_met(&archive_left),
    }
}

fn count_zones(zones: &[&Zone]) -> usize {
    BTreeSet::from_iter(zones).len()
}
