//! Decides which volume each store of an earlier release is.
//!
//! A *candidate* is an address that an aggregator lists, that the ledger has added or that the operator
//! declares. Its id is the first of: the declared one; the one in its binding; the one that the ledger records
//! for its location; its index in `stores`. Each id must have exactly one candidate, with no evidence against it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use onesum_storage::{ClusterId, StoreAddress, StoreId};

use crate::binding::{Owner, RelativeLocation};
use crate::error::{ConversionError, Result};
use crate::store_contents::StoreContents;
use crate::store_records::StoreRecords;

pub(crate) struct Candidate {
    pub address: StoreAddress,
    pub relative_location: Option<RelativeLocation>,
    pub declared_id: Option<StoreId>,
    /// The stores, other than removed ones, that the ledger has added or found at this address.
    pub recorded_ids: BTreeSet<StoreId>,
    /// Its index in the `stores` of each aggregator that lists it.
    pub listed_ids: BTreeSet<StoreId>,
    pub contents: Result<StoreContents>,
}

/// What the candidates are compared with.
pub(crate) struct Evidence<'a> {
    pub records: &'a StoreRecords,
    pub owner: Owner<'a>,
    /// The cluster id of an interrupted migration, which may have written labels.
    pub cluster_id: Option<ClusterId>,
}

impl Candidate {
    /// Returns the contents, if the volume answers and an aggregator has used it.
    pub fn find_data(&self) -> Option<&StoreContents> {
        (self.contents.as_ref().ok()).filter(|contents| contents.is_used)
    }

    fn list_ids(&self) -> BTreeSet<StoreId> {
        let bound_ids = self.find_data().map(StoreContents::list_bound_ids);
        let sources = [
            BTreeSet::from_iter(self.declared_id),
            bound_ids.unwrap_or_default(),
            self.recorded_ids.clone(),
            self.listed_ids.clone(),
        ];
        (sources.into_iter().find(|ids| !ids.is_empty())).unwrap_or_default()
    }

    /// Says why this volume may not be store `id`.
    fn find_conflict(&self, id: StoreId, evidence: &Evidence) -> Option<String> {
        let contents = self.contents.as_ref().ok()?;
        if let Some(label) = contents.label
            && Some(label.cluster_id) != evidence.cluster_id
        {
            return Some(format!(
                "another migration or cluster has labelled it {label}"
            ));
        }
        let mismatch = contents.find_mismatch(id);
        if mismatch.is_some() || self.declared_id.is_some() || !contents.is_used {
            return mismatch;
        }
        let is_bucket = matches!(self.address, StoreAddress::Bucket { .. });
        let (location, records) = (self.relative_location.as_ref(), evidence.records);
        let first_location = (records.identities.get(&id))
            .map(|identity| &identity.first_location)
            .filter(|location| !location.is_empty());
        let mut bindings = contents.bindings.iter();
        let reason = if !(bindings.clone())
            .all(|one| one.belongs_to(&evidence.owner, location, is_bucket))
        {
            "it is bound to another ledger or epoch of this task, which may be in service"
        } else if !self.recorded_ids.is_empty() && !self.recorded_ids.contains(&id) {
            "the ledger has another store at that address"
        } else if first_location.is_some_and(|first_location| match contents.bindings.is_empty() {
            true => self.recorded_ids.is_empty(),
            false => !bindings.any(|one| one.first_location == *first_location),
        }) {
            "the ledger has recorded another volume for that store"
        } else if (records.tokens.get(&id))
            .is_some_and(|token| !contents.token_digests.contains(&token.digest))
        {
            "the store has moved, and this is an earlier copy"
        } else {
            return None;
        };
        Some(reason.to_owned())
    }
}

/// Returns the candidate of each store that has not been removed.
pub(crate) fn select_stores<'a>(
    candidates: &'a [Candidate],
    evidence: &Evidence,
) -> Result<BTreeMap<StoreId, &'a Candidate>> {
    let records = evidence.records;
    let declared_ids = BTreeSet::from_iter(candidates.iter().filter_map(|one| one.declared_id));
    let (mut claims, mut conflicts) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for candidate in candidates {
        let mut ids = &candidate.list_ids() - &records.changes.removed;
        match candidate.declared_id {
            Some(id) if ids.is_empty() => conflicts.push(format!("{id} has been removed.")),
            Some(_) => {}
            None => ids = &ids - &declared_ids,
        }
        if ids.len() > 1 {
            conflicts.push(format!("{} may be {}.", candidate.address, join_ids(&ids)));
        }
        for id in ids {
            claims.entry(id).or_default().push(candidate);
        }
    }
    let mut stores = BTreeMap::new();
    for (id, mut claimants) in claims {
        // An added store that has moved is listed under its new URL, and the ledger keeps the old one.
        if claimants.iter().any(|one| !one.listed_ids.is_empty()) {
            claimants.retain(|one| !one.listed_ids.is_empty() || one.find_data().is_some());
        }
        match claimants[..] {
            [only] => conflicts.extend(
                (only.find_conflict(id, evidence))
                    .map(|reason| format!("{} may not be {id}: {reason}.", only.address)),
            ),
            _ => conflicts.push(format!("{id} has {} addresses.", claimants.len())),
        }
        stores.insert(id, claimants[0]);
    }
    if stores.keys().any(|id| !declared_ids.contains(id)) {
        conflicts.extend(compare_with_ledger(
            &stores.keys().copied().collect(),
            records,
        ));
    }
    match conflicts.is_empty() {
        true => Ok(stores),
        false => Err(ConversionError::AmbiguousStores {
            conflicts,
            candidates: candidates.iter().map(Candidate::to_string).collect(),
        }),
    }
}

/// Says how `ids` differ from the ledger's stores. The first build of 0.4.0 recorded no count.
fn compare_with_ledger(ids: &BTreeSet<StoreId>, records: &StoreRecords) -> Vec<String> {
    let missing_ids = &(&records.list_ids() - &records.changes.removed) - ids;
    let describe_store = |id: &StoreId| {
        let locations = records.identities.get(id).map(|one| &one.locations);
        let locations = Vec::from_iter(locations.into_iter().flatten());
        format!("{id} has no address. The ledger has seen it at {locations:?}.")
    };
    let mut conflicts = Vec::from_iter(missing_ids.iter().map(describe_store));
    match records.count_stores() {
        // A take-over leaves the records of the stores that it replaced.
        Some(count) if count == ids.len() as i64 => conflicts.clear(),
        Some(count) => conflicts.push(format!("The ledger has {count} stores, not {}.", ids.len())),
        None => {}
    }
    conflicts
}

fn join_ids(ids: &BTreeSet<StoreId>) -> String {
    Vec::from_iter(ids.iter().map(StoreId::to_string)).join(" or ")
}

impl fmt::Display for Candidate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: ", self.address)?;
        let sources = [
            ("declared", &BTreeSet::from_iter(self.declared_id)),
            ("listed", &self.listed_ids),
            ("recorded", &self.recorded_ids),
        ];
        for (source, ids) in sources.into_iter().filter(|(_, ids)| !ids.is_empty()) {
            write!(formatter, "{source} as {}, ", join_ids(ids))?;
        }
        match &self.contents {
            Err(error) => write!(formatter, "unreachable ({error})"),
            Ok(contents) if !contents.is_used => write!(formatter, "empty"),
            Ok(contents) if contents.has_other_task => write!(formatter, "used by another task"),
            Ok(contents) if contents.bindings.is_empty() => {
                write!(formatter, "used, without a binding")
            }
            Ok(contents) => write!(
                formatter,
                "bound as {}",
                join_ids(&contents.list_bound_ids())
            ),
        }
    }
}
