//! The schemas that the records name. The stores hold all, and the ledger those that a round can still have,
//! so that the loss of either stops no task.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use onesum_protocol::{Digest, Trust};
use onesum_storage::{BlobError, BlobStore, Ledger, Transaction};

use crate::blobs::SCHEMAS;
use crate::error::Result;
use crate::ledger::keys;
use crate::task_record::{TaskRecord, TaskRecords};

/// Names the directory of a schema, among the first task's blobs.
pub fn build_schema_directory(schema_digest: Digest) -> String {
    format!("{SCHEMAS}/{:.32}", schema_digest.to_string())
}

impl TaskRecord {
    /// Lists the schemas of the last two specs, which only can have a round without an outcome.
    pub fn list_live_schemas(&self) -> impl Iterator<Item = Digest> {
        (self.versions.iter().rev().take(2))
            .filter(|_| !self.has_ended)
            .filter_map(|version| version.definition.spec.schema_digest)
    }
}

/// Copies each schema that a round of `records` can still have to `ledger` or to the first task's `blobs`, if
/// only the other has it.
pub async fn copy_schemas<'a>(
    ledger: &dyn Ledger,
    blobs: &BlobStore,
    records: impl IntoIterator<Item = &'a TaskRecord>,
) -> Result<()> {
    let digests = BTreeSet::from_iter(records.into_iter().flat_map(TaskRecord::list_live_schemas));
    if digests.is_empty() {
        return Ok(());
    }
    let (names, held) = (
        blobs.list(SCHEMAS).await?,
        list_ledger_schemas(ledger).await?,
    );
    for digest in digests {
        let (directory, [_, content_key]) = (
            build_schema_directory(digest),
            keys::build_schema_keys(digest),
        );
        match (
            names.iter().find(|name| name.directory == directory),
            held.contains(&digest),
        ) {
            (Some(name), false) => {
                let json = match blobs.get(name).await {
                    Err(BlobError::NotFound(_)) => continue,
                    json => json?,
                };
                store_ledger_schema(ledger, digest, json).await?;
            }
            (None, true) => {
                if let Some(record) = ledger.get(&content_key).await? {
                    blobs.put(&directory, record.value).await?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

pub(super) async fn store_ledger_schema(
    ledger: &dyn Ledger,
    digest: Digest,
    json: Bytes,
) -> Result<()> {
    let [name_key, content_key] = keys::build_schema_keys(digest);
    let put = Transaction::new()
        .put(name_key, Vec::new())
        .put(content_key, json);
    let _has_no_condition = ledger.commit(put).await?;
    Ok(())
}

/// Deletes the ledger's copy of each schema that only the finished rounds of `records` have.
pub(super) async fn delete_unused_schemas(
    ledger: &dyn Ledger,
    records: &TaskRecords,
) -> Result<()> {
    let versions = records.values().flat_map(|record| &record.versions);
    let mut unused =
        BTreeSet::from_iter(versions.filter_map(|one| one.definition.spec.schema_digest));
    for digest in records.values().flat_map(TaskRecord::list_live_schemas) {
        unused.remove(&digest);
    }
    if unused.is_empty() {
        return Ok(());
    }
    for &digest in list_ledger_schemas(ledger).await?.intersection(&unused) {
        let deletion = (keys::build_schema_keys(digest).into_iter())
            .fold(Transaction::new(), Transaction::delete);
        let _has_no_condition = ledger.commit(deletion).await?;
    }
    Ok(())
}

async fn list_ledger_schemas(ledger: &dyn Ledger) -> Result<BTreeSet<Digest>> {
    let records = ledger.scan(keys::SCHEMA_NAME_PREFIX, "").await?;
    let names =
        (records.iter()).filter_map(|record| record.key.strip_prefix(keys::SCHEMA_NAME_PREFIX));
    Ok(names.filter_map(|name| name.parse().ok()).collect())
}

/// Lists the schemas that `records` name and that the first task's `blobs` lack, each with the name of a task.
/// The trust file of `first_trust` stands for its own.
pub async fn list_missing_schemas(
    blobs: &BlobStore,
    first_trust: &Trust,
    records: &TaskRecords,
) -> Result<BTreeMap<Digest, String>> {
    let pinned_digest = first_trust
        .for_versions(&[])?
        .task
        .parameters()
        .schema_digest;
    let mut missing = BTreeMap::new();
    for record in records.values() {
        let digests = (record.versions.iter()).filter_map(|one| one.definition.spec.schema_digest);
        missing.extend(
            digests
                .filter(|&digest| Some(digest) != pinned_digest)
                .map(|digest| (digest, record.name().into())),
        );
    }
    let mut remove_listed = |names: Vec<onesum_storage::BlobName>| {
        let directories = BTreeSet::from_iter(names.into_iter().map(|name| name.directory));
        missing.retain(|&digest, _| !directories.contains(&build_schema_directory(digest)));
        missing.is_empty()
    };
    if !remove_listed(Vec::new()) {
        let listing = blobs.read_listing(SCHEMAS).await?;
        // After the archive has grown, a slow store may have the only copy.
        if !remove_listed(listing.names) && !listing.is_complete {
            remove_listed(blobs.list_every_store(SCHEMAS).await?);
        }
    }
    Ok(missing)
}
