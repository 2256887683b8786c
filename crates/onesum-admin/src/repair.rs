//! `onesum repair`: restores the missing copies of results, certificates, checkpoints and the map.

use std::collections::BTreeSet;

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, RoundNumber};
use onesum_state::blobs::{
    CATALOGUE, RESULTS, list_archive_directories, list_round_blobs, needs_repair, parse_round,
};
use onesum_state::ledger::{RoundLog, build_task_prefix};
use onesum_state::recovery::archive_log_state;
use onesum_storage::{
    BlobError, BlobName, BlobStore, CheckpointLocation, CheckpointStore, CopyCheck, RepairReport,
};

use crate::VerifiedLedger;
use crate::error::Result;

/// How thoroughly [`VerifiedLedger::repair_stores`] looks for bad copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairMode {
    /// Compares listings, which finds missing copies.
    List,
    /// Reads every copy, which also finds corrupt ones.
    Scrub,
}

impl VerifiedLedger<'_> {
    /// Copies each result and certificate of every task to every store of the archive that lacks an intact copy, and
    /// gives each blob of an unfinished round its two copies. It is safe during a round.
    pub async fn repair_stores(&self, mode: RepairMode) -> Result<RepairReport> {
        let unrepaired_version = self.admin.read_unrepaired_version().await?;
        let (mut total, blobs) = (self.repair_task(mode).await?, self.admin.get_blobs());
        for record in self.list_created_tasks().await? {
            let task = self.admin.connect_task(&record).await?;
            let mut report = task.verify_ledger().await?.repair_task(mode).await?;
            for name in report
                .unrecoverable
                .iter_mut()
                .chain(&mut report.unreadable)
            {
                name.directory
                    .insert_str(0, &build_task_prefix(record.compute_id()));
            }
            add_report(&mut total, report);
        }
        add_report(
            &mut total,
            repair_directory(blobs, CATALOGUE, mode, |_| true).await?,
        );
        let head = self.read_head().await?;
        // A failure shows below, with its store.
        if let Err(error) = archive_log_state(&*self.marks.ledger, blobs).await {
            tracing::debug!(%error, "cannot write the log's state to the stores");
        }
        // This also reaches the stores outside the archive, and its errors name their remedies.
        let mut failures = self.marks.stores.write_map(&head.map.value).await?;
        failures.retain(|failure| Some(failure.id) != head.map.value.find_draining_store());
        let mut names = BTreeSet::from_iter(total.unreachable_backends);
        names.retain(|name| failures.iter().all(|failure| failure.name != *name));
        total.unreachable_backends =
            (failures.iter().map(ToString::to_string).chain(names)).collect();
        if let Some(version) = unrepaired_version
            && total.is_complete()
            && total.unreachable_draining_store.is_none()
        {
            self.admin.record_repair(version).await?;
        }
        Ok(total)
    }

    /// Repairs the blobs of this connection's task.
    async fn repair_task(&self, mode: RepairMode) -> Result<RepairReport> {
        let (head, blobs) = (self.fetch_head().await?, self.admin.get_blobs());
        // The stores are ahead of a ledger that was lost or rolled back.
        let results = blobs.list(RESULTS).await?;
        let last_round =
            (results.iter().filter_map(parse_round)).fold(head.pending_round(), Ord::max);
        let mut total = self.repair_checkpoints().await?;
        for directory in list_archive_directories(blobs, &head.trust.task, last_round).await? {
            let is_needed = |name: &_| needs_repair(&head, name);
            add_report(
                &mut total,
                repair_directory(blobs, &directory, mode, is_needed).await?,
            );
        }
        Ok(total)
    }

    /// Reads every copy in any mode: these blobs are few, have only two copies, and no scrubber reads them.
    async fn repair_checkpoints(&self) -> Result<RepairReport> {
        let store = CheckpointStore::new(self.marks.stores.clone());
        let (mut report, mut absent) = (RepairReport::default(), Vec::new());
        for location in self.list_unfinished_blobs(&store).await? {
            match store.restore_copies(&location, CopyCheck::Digest).await {
                Ok(copied_count) => report.copied_count += copied_count,
                Err(error) => absent.push((location, error)),
            }
        }
        // A running aggregator may have superseded a checkpoint since it was listed.
        let current = self.list_unfinished_blobs(&store).await?;
        for (location, error) in absent.into_iter().filter(|(one, _)| current.contains(one)) {
            match error {
                BlobError::NotFound(_) => report.unrecoverable.push(location.name),
                _ => report.failed_count += 1,
            }
        }
        Ok(report)
    }

    /// Lists the checkpoints, batches and envelopes that the rounds without an outcome need.
    async fn list_unfinished_blobs(
        &self,
        store: &CheckpointStore,
    ) -> Result<Vec<CheckpointLocation>> {
        let head = self.read_head().await?;
        let (task, mut locations) = (self.read_versioned_task().await?, Vec::new());
        // No round past the lookahead has been announced, so none has members.
        let rounds = (head.pending_round().0..=head.open_round().0).map(RoundNumber);
        for round in rounds.take(DESCRIPTOR_LOOKAHEAD as usize) {
            let max_clients = task.for_round(round).parameters().max_clients;
            let log = RoundLog::read(&*self.marks.ledger, round, max_clients).await?;
            locations.extend(list_round_blobs(store, &log).await?);
        }
        Ok(locations)
    }
}

async fn repair_directory(
    blobs: &BlobStore,
    directory: &str,
    mode: RepairMode,
    is_needed: impl Fn(&BlobName) -> bool,
) -> Result<RepairReport> {
    let mut report = match mode {
        RepairMode::List => blobs.repair_where(directory, is_needed).await?,
        RepairMode::Scrub => blobs.scrub_where(directory, is_needed).await?,
    };
    report.unrecoverable = select_listed(blobs, report.unrecoverable).await?;
    Ok(report)
}

fn add_report(total: &mut RepairReport, report: RepairReport) {
    total.copied_count += report.copied_count;
    total.failed_count += report.failed_count;
    total.unreachable_draining_store =
        (total.unreachable_draining_store).or(report.unreachable_draining_store);
    (total.unreachable_backends).extend(report.unreachable_backends);
    total.unreadable.extend(report.unreadable);
    total.unrecoverable.extend(report.unrecoverable);
}

/// Drops the names that a running aggregator has deleted since they were listed.
async fn select_listed(blobs: &BlobStore, names: Vec<BlobName>) -> Result<Vec<BlobName>> {
    let mut listed = Vec::new();
    for name in names {
        let listing = blobs.read_listing(&name.directory).await?;
        if listing.names.contains(&name) || !listing.is_complete {
            listed.push(name);
        }
    }
    Ok(listed)
}
